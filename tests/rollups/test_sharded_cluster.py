"""Sharded rollups as a client meets them: chosen from its jobs, on a real cluster."""

import shutil
from pathlib import Path

import duckdb
import pytest

import foresum
from foresum.bench.oracle import is_same
from foresum.model.tuning import CellTuning, PlannerTuning, RollupTuning, Tuning
from tests.waiting import eventually

FILES, ROWS = 24, 20_000
COLUMNS = """TIMESTAMP '2026-10-22' + to_milliseconds(n * 1080) AS ts,
    (hash(n, 1) % 20000)::BIGINT AS user_id, (hash(n, 2) % 20)::INTEGER AS shop_id,
    'item ' || hash(n, 3) % 30 AS item, hash(n, 4) % 9000 / 997 AS score,
    (hash(n, 5) % 5000)::BIGINT AS cents"""
BY_ITEM = """SELECT shop_id, item, sum(cents) AS cents, count(*) AS n FROM events
    WHERE score > {} AND ts >= '2026-10-23 {}' GROUP BY ALL"""
RAGGED = BY_ITEM.format(3, "09:41")


def write(folder, number, columns=COLUMNS):
    rows = f"SELECT {columns} FROM range({number * ROWS}, {(number + 1) * ROWS}) r(n)"
    duckdb.execute(f"COPY ({rows}) TO '{folder}/{number:02}.parquet'")


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("events")
    for number in range(FILES):
        write(folder, number)
    return folder


@pytest.fixture(scope="module")
def cluster():
    """Its workers form cells, and hold all but the smallest runs."""
    sizes = {"least_sharded_rows": 0, "sharded_payback": 0, "least_shards": 4}
    rollups = RollupTuning(
        total_budget=9, sharded_budget=2, budget=0, follows_traffic=False, **sizes
    )
    planner = PlannerTuning(quick_scan=0, few_senders=2)
    tuning = Tuning(planner, rollups=rollups, cells=CellTuning(2, 2, member_rows=100))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parents[1] / "tables/hasty"))
        with foresum.LocalCluster(workers=3, planners=1, tuning=tuning) as cluster:
            yield cluster


@pytest.fixture(scope="module")
def db(cluster, data):
    with foresum.connect(cluster.url) as db:
        db.add_table("events", data, seed=1).wait()
        learn(db)
        yield db


def learn(db):
    for score in range(2, 8):
        db.submit(BY_ITEM.format(score, "00:00")).result()
    db.table("events").wait()


def is_from_totals(db, data, sql=RAGGED):
    """The answer must be DuckDB's, and must verify."""
    job = db.submit(sql, reuse=False)
    truth = duckdb.sql(sql.replace("events", f"'{data}/*.parquet'")).to_arrow_table()
    assert is_same(sql, job.result(), truth) and job.verify() == []
    log = " ".join(event.text for event in job.log())
    return "from the sharded rollup by" in log and "from their files" not in log


def covered(db):
    return {row["kind"]: row["progress"] for row in db.system("synopses")}.get("sharded rollups")


def segments(cluster):
    return {path for node in cluster.nodes for path in node.folder.glob("packs/shard*")}


def of_totals(cluster):
    return {path for path in segments(cluster) if b"_state _rows" in path.read_bytes()}


def test_they_are_chosen_for_the_jobs_that_read_shards(db, data):
    assert covered(db) == 1
    assert is_from_totals(db, data)
    assert is_from_totals(db, data, "SELECT item, count_if(score >= 5) AS n FROM events GROUP BY 1")
    assert not is_from_totals(db, data, BY_ITEM.format(3.1, "00:00"))


def test_they_follow_the_files(db, data):
    write(data, FILES)
    write(data, 13, COLUMNS.replace("% 5000", "% 7"))
    (data / "00.parquet").unlink()
    db.table("events").refresh()
    is_from_totals(db, data)
    db.table("events").wait()
    assert is_from_totals(db, data)


def test_jobs_do_without_lost_segments_until_they_are_made_again(cluster, db, data):
    for path in of_totals(cluster):
        path.unlink()
    is_from_totals(db, data)
    eventually(lambda: db.table("events").wait() and is_from_totals(db, data))


def test_a_lost_workers_copies_are_made_again(cluster, db, data):
    def is_repaired():
        names = [path.name for path in of_totals(cluster)]
        return all(names.count(name) >= 2 for name in names)

    node = next(node for node in cluster.nodes if any(node.folder.glob("packs/shard*")))
    node.kill()
    shutil.rmtree(node.folder / "packs")
    assert is_from_totals(db, data)
    eventually(is_repaired)
    node.start()


def test_a_purge_erases_them(cluster, db, data):
    before = of_totals(cluster)
    db.purge("events")
    assert before and before.isdisjoint(segments(cluster))
    db.table("events").wait()
    learn(db)
    assert is_from_totals(db, data)
