"""Early answers for joins on an id that is no table's key, on a real cluster."""

from contextlib import suppress

import duckdb
import pyarrow as pa
import pytest

import foresum
from foresum.bench.calibration import Bench, misses_too_often
from foresum.bench.calibration_cases import SUITES
from foresum.model.config import Limits
from foresum.model.synopses.shards import heavy_list
from foresum.model.tuning import PlannerTuning, RollupTuning, Tuning
from foresum.synopses.shards import dealing

TUNING = Tuning(
    planner=PlannerTuning(quick_scan=0), rollups=RollupTuning(least_sharded_rows=0, total_budget=9)
)
TABLES = {
    "shown": "SELECT * EXCLUDE value, (hash(auction_id) % 90000)::INT AS user_id "
    "FROM events WHERE NOT is_click",
    "clicks": "SELECT if(value % 200 = 7, 77, auction_id) AS auction_id, ts, value "
    "FROM events WHERE is_click AND value % 2 = 1",
    "sales": "SELECT auction_id AS lot, ts, price FROM shown",
}
JOINED = "count(value) / count(*) FROM shown s LEFT JOIN clicks USING (auction_id)"
QUERIES = {
    "a rate": f"SELECT country, {JOINED} GROUP BY 1",
    "a series": f"SELECT s.ts::DATE, {JOINED} WHERE s.ts >= '2026-01-02' GROUP BY 1",
    "keys": "SELECT count(DISTINCT auction_id) FROM shown JOIN clicks USING (auction_id)",
}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    (folder := tmp_path_factory.mktemp("thin") / "events").mkdir()
    SUITES["auctions"].write(folder)
    return folder


@pytest.fixture(scope="module")
def duck(folder):
    duck = duckdb.connect()
    duck.execute(f"CREATE VIEW events AS FROM '{folder}/*.parquet'")
    for name, sql in TABLES.items():
        duck.execute(f"CREATE VIEW {name} AS {sql}; COPY {name} TO '{folder}-{name}.parquet'")
    return duck


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=3, tuning=TUNING, limits=Limits(lookup_mb=1)) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def db(cluster, duck, folder):
    with foresum.connect(cluster.url) as db:
        for name in TABLES:
            db.add_table(name, f"{folder}-{name}.parquet", seed=1).wait()
        for name in TABLES:  # each has since come to share an id, and the others' large keys
            db.table(name).wait()
        yield db


def assert_is_early_and_right(db, duck, sql):
    job = db.submit(sql, error=0.7, confidence=0.99999, seed=1, reuse=False)
    early, wanted = job.wait_ready(), duck.sql(sql).fetchall()
    assert not early.exact, [event.text for event in job.log()]
    assert job.verify(early.version) == []
    lows, highs = early.low.columns[-1].to_pylist(), early.high.columns[-1].to_pylist()
    assert all(low <= row[-1] <= high for low, row, high in zip(lows, wanted, highs, strict=True))
    assert job.result().columns[-1].to_pylist() == pytest.approx([row[-1] for row in wanted])


@pytest.mark.parametrize("name", QUERIES)
def test_a_join_on_a_shared_id_is_ready_early_with_nothing_declared(db, duck, name):
    assert_is_early_and_right(db, duck, f"{QUERIES[name]} ORDER BY 1")


def test_an_id_that_no_table_shares_is_learned_from_a_job(db, duck):
    sql = "SELECT sum(price) FROM (FROM sales "
    sql += "QUALIFY row_number() OVER (PARTITION BY lot ORDER BY ts, price) = 1)"
    assert db.submit(sql, error=0.7).wait_ready().exact
    db.table("sales").wait()
    assert_is_early_and_right(db, duck, sql)


def test_a_purge_takes_a_common_id_from_other_tables_and_early_answers_return(
    cluster, db, duck, folder
):
    def files_with(key):
        """A list of marks is in order, and this one's neighbour keeps a chance match out."""
        marks = dealing.marks(dealing.hashes(pa.array([key, 0, -1]))).tolist()
        pairs = [heavy_list({marks[0], other}) for other in marks[1:]]
        (node,) = (node for node in cluster.nodes if node.role == "coordinator")
        found = []
        for path in node.folder.rglob("*"):
            with suppress(OSError):
                data = path.read_bytes() if path.is_file() else b""
                found += [path] * any(pair in data for pair in pairs)
        return found

    db.submit("SELECT max(price) FROM shown").result()  # it outlives the purge, and pins a synopsis
    assert files_with(77)
    duck.execute("CREATE OR REPLACE VIEW clicks AS " + TABLES["clicks"] + " AND value % 200 <> 7")
    duck.execute(f"COPY clicks TO '{folder}-clicks.parquet'")
    db.purge("clicks")
    assert files_with(77) == []
    for name in "clicks", "shown", "clicks":
        db.table(name).wait()
    next(node for node in cluster.nodes if node.role == "worker").kill()
    assert_is_early_and_right(db, duck, f"{QUERIES['a rate']} ORDER BY 1")


def test_bounds_from_thin_shards_hold(folder):
    bench = Bench("auctions", folder)
    trials = [bench.trial_of_waves(case, "thin slices", n) for n, case in enumerate(bench.cases)]
    assert sum(trial.ready is not None for trial in trials) > 5
    assert not misses_too_often([trial.ready for trial in trials if trial.ready])
