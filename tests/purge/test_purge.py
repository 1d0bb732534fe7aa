"""A planted value is erased from every node's folder and from new backups."""

import threading
from contextlib import suppress

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from click.testing import CliRunner

import foresum
from faults.decoding import files_with, holds
from foresum.bench.oracle import is_same
from foresum.cli import main
from foresum.cluster.operate import backup
from foresum.model.tuning import RollupTuning, Tuning
from tests.waiting import eventually

PLANTED = "zz.plant3d@example.com"
BY_TEAM = "SELECT team, sum(spend) AS spend FROM people GROUP BY 1"
KEPT = "SELECT count(*) AS n FROM other"


def write(folder, number, is_planted=False, rows=60_000, **more):
    """The value is the greatest address, a rare team, and in the rows that weigh most."""
    random, planted = np.random.default_rng(number), 300 * is_planted

    def column(pattern, count):
        names = [pattern.format(n) for n in random.integers(count, size=rows)]
        return names + [PLANTED] * planted

    columns = {
        "email": column("person{}@example.com", 5000),
        "team": column("team{}", 12),
        "spend": [*random.integers(1000, size=rows).tolist(), *[10**6] * planted],
        "noise": random.random(rows + planted),
        "more_noise": random.random(rows + planted),
    }
    folder.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns | more), folder / f"{number}.parquet")


def spread_it(db):
    """Into results of each kind, a query's text, a parameter, a system table and an error."""
    jobs = [
        db.submit(BY_TEAM),
        db.submit(BY_TEAM),
        db.submit("SELECT email, team, sum(noise) AS n FROM people GROUP BY ALL"),
        db.submit(f"SELECT sum(spend) FROM people WHERE email = '{PLANTED}'"),
        db.submit("SELECT count(DISTINCT team) FROM people WHERE email = ?", params=[PLANTED]),
        db.submit("SELECT max(email) FROM people WHERE spend > (SELECT avg(spend) FROM people)"),
        db.submit("FROM people ORDER BY spend DESC LIMIT 5"),
        db.submit("SELECT max(sql) FROM system.jobs"),
    ]
    db.submit("SELECT 1").result()
    for job in jobs:
        job.result()
    failing = db.submit("SELECT sum(IF(spend > 5000, email, '1')::INT) FROM people")
    with pytest.raises(foresum.Error, match=PLANTED):
        failing.result()
    db.table("people").wait()
    return [*jobs, failing]


def is_right(db, files):
    truth = duckdb.sql(BY_TEAM.replace("people", f"'{files}/*.parquet'")).to_arrow_table()
    return is_same(BY_TEAM, db.submit(BY_TEAM).result(), truth)


def backup_holds_it(cluster, path):
    backup(cluster.config, path)
    return holds(path.read_bytes(), PLANTED.encode())


def places(cluster):
    """The kinds of file that hold it."""
    return {path.split("/")[1] for path in files_with(PLANTED, cluster.folder)}


def test_three_coordinators_under_load_with_one_of_them_and_a_worker_down(tmp_path):
    files = tmp_path / "people"
    for number in range(8):
        write(files, number, is_planted=number < 6)
    write(tmp_path / "other", 0)
    with (
        foresum.LocalCluster(coordinators=3, workers=3, planners=1) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        db.add_table("people", files).wait()
        db.add_table("other", tmp_path / "other").wait()
        old, kept = spread_it(db), db.submit(KEPT)
        assert places(cluster) >= {"packs", "blobs", "etcd"}
        assert backup_holds_it(cluster, tmp_path / "before.tar")
        coordinator = cluster.nodes[2]
        worker = next(n for n in cluster.nodes[3:] if files_with(PLANTED, n.folder))
        coordinator.kill()
        worker.kill()

        stop, failures, counts = threading.Event(), [], []

        def load():
            while not stop.wait(0.2):
                try:
                    counts.append(db.submit(KEPT, reuse=False).result()["n"].to_pylist())
                    with suppress(foresum.NotFound):
                        db.submit(BY_TEAM, reuse=False).result()
                except foresum.Error as error:
                    failures.append(error)

        (thread := threading.Thread(target=load)).start()
        try:
            (files / "0.parquet").unlink()
            for number in range(1, 6):
                write(files, number)
            info = db.purge("people")
        finally:
            stop.set()
            thread.join()
        assert not failures
        assert counts
        assert counts == [[60_000]] * len(counts)
        assert (info.working, info.absent) == ((), (coordinator.name, worker.name))
        assert info.removed.jobs >= len(old)
        assert {"samples", "rollups"} <= info.removed.packs.keys()
        dirty = {path.split("/")[0] for path in files_with(PLANTED, cluster.folder)}
        assert dirty == {coordinator.name, worker.name}
        assert not backup_holds_it(cluster, tmp_path / "after.tar")

        coordinator.start()
        worker.start()
        eventually(lambda: not (now := db.last_purge("people")).working + now.absent)
        assert files_with(PLANTED, cluster.folder) == []

        for job in old:
            with pytest.raises(foresum.NotFound):
                db.job(job.id)
        assert db.job(kept.id).result()["n"].to_pylist() == [60_000]
        for node in cluster.nodes[:3]:  # what is left of their logs is enough to start from
            node.kill()
        for node in cluster.nodes[:3]:
            node.start()
        cluster.wait()
        db.table("people").wait()
        assert is_right(db, files)


@pytest.fixture(scope="module")
def lone():
    tuning = Tuning(rollups=RollupTuning(least_sharded_rows=1, total_budget=2))
    with foresum.LocalCluster(workers=2, planners=1, tuning=tuning) as cluster:
        yield cluster


@pytest.fixture
def db(lone):
    with foresum.connect(lone.url) as db:
        yield db
        for table in db.tables():
            table.drop()


def test_the_next_build_learns_nothing_from_the_jobs_that_are_to_go(lone, db, tmp_path):
    for number in range(4):
        write(tmp_path, number)
    table = db.add_table("people", tmp_path).wait()
    sql = f"SELECT team, sum(spend) FILTER (WHERE email <> '{PLANTED}') FROM people GROUP BY 1"
    for _ in range(3):
        db.submit(sql, reuse=False).result()
    db.purge("people")
    table.wait()
    assert files_with(PLANTED, lone.folder) == []


@pytest.mark.parametrize("source", ["people JOIN teams USING (team)", "teams"])
def test_another_table_and_its_jobs_keep_no_rollup_that_quotes_a_purged_job(
    lone, db, tmp_path, source
):
    def rollups_serve(sql):
        (job := db.submit(sql, reuse=False)).result()
        return bool(job.snapshot().manifest.rolled)

    for number in range(4):
        write(tmp_path, number)
    table = db.add_table("people", tmp_path).wait()
    if source == "teams":
        db.submit("CREATE VIEW teams AS FROM people").result()
    else:
        db.upload("teams", pa.table({"team": [f"team{n}" for n in range(12)]}))
    sql = "SELECT team, sum(spend) FILTER (WHERE email <> '{}') FROM {} GROUP BY 1"
    doomed, own = sql.format(PLANTED, source), sql.format("person1@example.com", "people")
    for each in [doomed, own] * 3:
        db.submit(each, reuse=False).result()
    table.wait()
    assert rollups_serve(doomed)
    answer = (kept := db.submit(BY_TEAM)).result()
    db.purge("teams")
    assert files_with(PLANTED, lone.folder) == []
    assert not backup_holds_it(lone, tmp_path / "after.tar")
    assert db.job(kept.id).result() == answer
    assert not db.job(kept.id).verify()
    (tmp_path / "after.tar").unlink()
    table.wait()
    assert rollups_serve(own)
    assert is_right(db, tmp_path)
    assert files_with(PLANTED, lone.folder) == []
    db.purge("people")  # later tests count its jobs


@pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting|bounds are void)")
@pytest.mark.parametrize(
    "rest",
    [
        "WHERE hash(email, tags) % 3 = 1",
        "WHERE spend > (SELECT avg(spend + len(tags)) FROM events)",
    ],
)
def test_a_job_that_waits_for_a_worker_holds_up_no_purge_of_another_table(lone, db, rest):
    for number in range(4):  # shards cannot store a list, so they do not stand in for these files
        write(lone.nodes[1 + number % 2].folder / "chunks/events", number, tags=[[1]] * 60_000)
    table = db.add_table("events", "workers:events").wait()
    db.upload("teams", pa.table({"team": [f"team{n}" for n in range(12)]}))
    doomed = f"SELECT team, sum(spend) FILTER (email <> '{PLANTED}') FROM events"
    for _ in range(4):
        db.submit(f"{doomed} JOIN teams USING (team) GROUP BY 1", reuse=False).result()
    table.wait()
    sql = f"SELECT team, sum(spend) AS spend FROM events {rest} GROUP BY 1"
    lone.nodes[2].kill()
    try:
        eventually(lambda: len(db.pool().workers) == 1)
        job = db.submit(sql)
        eventually(lambda: "waiting for" in db.job(job.id).progress.message)
        assert files_with(PLANTED, lone.nodes[0].folder)
        db._transport.write("POST", "/v1/tables/teams/purge")
        eventually(lambda: not db.last_purge("teams").working)
        assert files_with(PLANTED, lone.nodes[0].folder) == []
    finally:
        lone.nodes[2].start()
    files = f"'{lone.folder}/*/chunks/events/*.parquet'"
    assert is_same(sql, job.result(120), duckdb.sql(sql.replace("events", files)).to_arrow_table())
    assert not job.verify()


def test_a_job_that_waits_for_its_turn_holds_up_no_purge_of_another_table(lone, db, tmp_path):
    for number in range(4):
        write(tmp_path, number)
    table = db.add_table("events", tmp_path).wait()
    db.upload("teams", pa.table({"team": [f"team{n}" for n in range(12)]}))
    doomed = f"SELECT team, sum(spend) FILTER (email <> '{PLANTED}') FROM events"
    for _ in range(4):
        db.submit(f"{doomed} JOIN teams USING (team) GROUP BY 1", reuse=False).result()
    table.wait()
    db.submit("CREATE TABLE busy AS FROM range(100000)").result()
    db.set_group("everyone", running_jobs=1)
    endless = db.submit("SELECT max(hash(a.range, b.range, c.range)) FROM busy a, busy b, busy c")
    try:
        job = db.submit(sql := "SELECT team, sum(spend) AS spend FROM events GROUP BY 1")
        assert files_with(PLANTED, lone.nodes[0].folder)
        db._transport.write("POST", "/v1/tables/teams/purge")
        eventually(lambda: not db.last_purge("teams").working)
        assert job.refresh().awaits == "turn" and files_with(PLANTED, lone.nodes[0].folder) == []
    finally:
        endless.cancel()
        db.set_group("everyone", running_jobs=None)
    truth = duckdb.sql(sql.replace("events", f"'{tmp_path}/*.parquet'")).to_arrow_table()
    assert is_same(sql, job.result(120), truth)


def test_a_lone_coordinator_and_files_on_a_worker_that_is_down(lone, db, tmp_path):
    up, down = (node.folder / "chunks/people" for node in lone.nodes[1:])
    for number in range(4):
        write(up, number, is_planted=True)
        write(down, 4 + number)
    db.add_table("people", "workers:people", pinned=True).wait()
    old = spread_it(db)
    assert places(lone) >= {"packs", "blobs", "ledger.sqlite-wal"}
    assert any("packs/shard" in path for path in files_with(PLANTED, lone.folder))
    lone.nodes[2].kill()
    for number in range(4):
        write(up, number)

    run = CliRunner(env={"FORESUM_URL": lone.url}).invoke
    said = " ".join(run(main, ["tables", "purge", "people"]).output.split())
    assert f"jobs {len(old)} " in said
    assert all(f"packs of {kind}" in said for kind in ("samples", "rollups", "shards"))
    assert "to be cleaned when they return: worker-1." in said
    assert {path.split("/")[0] for path in files_with(PLANTED, lone.folder)} <= {"worker-1"}
    lone.nodes[2].start()
    eventually(
        lambda: "disk is clean" in run(main, ["tables", "purge", "people", "--status"]).output
    )
    assert files_with(PLANTED, lone.folder) == []
    assert not backup_holds_it(lone, tmp_path / "after.tar")
    table = db.table("people").refresh().wait()
    assert (table.info.rows, table.info.pinned) == (8 * 60_000, True)


def test_a_build_and_a_large_job_that_are_under_way_leave_nothing(lone, db, tmp_path):
    for number in range(6):
        write(tmp_path, number, is_planted=True, rows=200_000)
    db.add_table("people", tmp_path, pinned=True)
    job = db.submit("SELECT email, noise, sum(spend) FROM people GROUP BY ALL")
    eventually(lambda: any(lone.folder.glob("*/held/*/*")) or job.refresh().state != "running")
    for number in range(1, 6):
        (tmp_path / f"{number}.parquet").unlink()
    write(tmp_path, 0, rows=100)
    assert db.purge("people").removed.jobs == 1
    assert files_with(PLANTED, lone.folder) == []
    with pytest.raises(foresum.NotFound):
        job.result()


def test_a_dropped_table_and_a_replaced_upload_leave_nothing(lone, db, tmp_path):
    write(tmp_path / "people", 9, is_planted=True)
    write(tmp_path / "other", 0)
    db.add_table("people", tmp_path / "people").wait()
    db.add_table("other", tmp_path / "other")
    db.upload("names", pa.table({"team": ["team1"], "lead": [PLANTED]}))
    joined = "SELECT lead, count(*) FROM other JOIN names USING (team) GROUP BY 1"
    for sql in BY_TEAM, joined:
        db.submit(sql).result()
    db.upload("names", pa.table({"team": ["team1"], "lead": ["ann"]}), replace=True)
    db.table("people").drop()
    assert db.purge("people").removed.jobs == 1
    assert files_with(PLANTED, lone.folder)
    assert db.purge("NAMES").removed.jobs == 1
    assert files_with(PLANTED, lone.folder) == []
    assert db.submit(joined).result()["lead"].to_pylist() == ["ann"]


def test_a_warning_that_quotes_the_value_goes_too(lone, db, tmp_path):
    (tmp_path / "a.csv").write_text("id,n\n1,1\n2,2\n")
    (tmp_path / "b.csv").write_text(f"id,n\n{PLANTED},3\n4,4\n")
    with pytest.warns(UserWarning, match=PLANTED):
        db.add_table("notes", tmp_path)
    (tmp_path / "b.csv").write_text("id,n\n4,4\n")
    db.purge("notes")
    assert files_with(PLANTED, lone.folder) == []
    assert db.submit("SELECT sum(n) AS n FROM notes").result()["n"].to_pylist() == [7]


def test_a_purge_that_could_not_be_whole_is_refused(lone, db, tmp_path):
    for number in range(2):
        write(tmp_path, number, rows=100)
    db.add_table("small", tmp_path, pinned=True)
    job = db.submit("SELECT count(*) FROM small")
    job.result()
    with pytest.raises(foresum.NotFound, match="no table smal,"):
        db.purge("smal")
    (tmp_path / "0.parquet").write_bytes(b"half written")
    with pytest.raises(foresum.TableError, match=r"0\.parquet"):
        db.purge("small")
    with pytest.raises(foresum.NotFound, match="has not been purged"):
        db.last_purge("small")
    db.job(job.id).result()
