"""A job of several stages keeps the promises that any job does."""

import shutil

import pytest
from click.testing import CliRunner

import foresum
from foresum.cli import main
from foresum.cluster import operate
from tests.sql.messy import difference
from tests.waiting import eventually

SIDE_BY_SIDE = (
    "WITH a AS (SELECT device, sum(bid_cpm) AS x FROM events GROUP BY 1), "
    "b AS (SELECT device, count(*) AS n FROM {} GROUP BY 1) "
    "SELECT device, x / n AS ratio FROM a JOIN b USING (device) ORDER BY 1"
)
IN_TURN = (
    "SELECT device, count(*) AS n FROM {} WHERE user_id IN "
    "(SELECT user_id FROM events WHERE clicked) OR won GROUP BY 1 ORDER BY 1"
)
BOTH = pytest.mark.parametrize("sql", [SIDE_BY_SIDE, IN_TURN], ids=["side by side", "in turn"])


def half_done(job):
    return next(s for s in job.snapshots(timeout=120) if s.stages[0].exact)


@BOTH
def test_another_coordinator_resumes_each_stage(cluster, db, duck, hold, sql):
    hold(2)
    job = db.submit(sql.format("older"), reuse=False)
    before, owner = half_done(job), job.refresh().owner
    node = next(node for node in cluster.nodes if node.name == owner)
    node.kill()
    try:
        eventually(lambda: job.refresh().owner != owner)
        hold()
        after = list(job.snapshots(after=before.version, timeout=120))
        assert not any(event.text.startswith("stage 1") for event in job.log())
    finally:
        node.start()
        cluster.wait()
    assert after[-1].exact
    assert after[-1].cost >= before.cost > 0
    assert not difference(after[-1].values, duck.sql(sql.format("older")).to_arrow_table(), True)
    assert job.verify() == job.verify(before.version) == []


def test_a_cancel_stops_every_stage_and_keeps_the_snapshots(db, hold):
    hold(1, 2)
    job = db.submit(SIDE_BY_SIDE.format("older"), reuse=False)
    first = next(job.snapshots(timeout=120))
    job.cancel()
    eventually(lambda: sum("it was cancelled" in event.text for event in job.log()) == 2)
    assert job.snapshot(first.version).values == first.values


@BOTH
def test_a_repeat_is_reused_and_outlives_the_first(check, sql):
    first, second = (check(sql.format("older"), seed=7) for _ in range(2))
    assert second.snapshot().reused
    first.delete()
    assert second.verify() == []


def test_all_stages_read_the_version_of_the_submit(db, folders, hold, tmp_path):
    first, second, *_ = sorted(folders["older"].glob("*.parquet"))
    for file in folders["older"].glob("*.parquet"):
        shutil.copy(file, tmp_path)
    table = db.add_table("growing", tmp_path, samples=False, accept_duplicates=True)
    rows = table.info.rows
    sql = (
        "SELECT count(*), (SELECT count(latency_ms) FROM growing) FROM growing WHERE latency_ms > "
        "(SELECT min(latency_ms * 0) FROM events WHERE won)"
    )
    hold(1, 2)
    job = db.submit(sql)
    shutil.copy(first, tmp_path / "new.parquet")
    table.refresh()
    hold()
    assert list(job.result(120).to_pylist()[0].values()) == [rows, rows]
    assert db.submit(sql).result(120)[0][0].as_py() == table.info.rows > rows
    (tmp_path / second.name).unlink()
    found = db.submit(sql).result(120).to_pylist()[0]
    assert list(found.values()) == [table.refresh().info.rows] * 2
    table.drop()


def test_a_repeat_over_more_files_takes_each_stages_runs(db, folders, tmp_path):
    *files, last = sorted(folders["older"].glob("*.parquet"))
    for file in files:
        shutil.copy(file, tmp_path)
    table = db.add_table("longer", tmp_path, samples=False, accept_duplicates=True)
    sql = "SELECT count(*) AS n FROM longer UNION ALL SELECT count(latency_ms) FROM longer"

    def takes_runs():
        shutil.copy(last, tmp_path / f"{table.info.chunks}.parquet")
        rows, job = table.refresh().info.rows, db.submit(sql)
        assert job.result(120)["n"].to_pylist() == [rows, rows]
        return sum("chunks from the last job" in event.text for event in job.log()) == 2

    eventually(takes_runs)
    table.drop()


def test_a_deadline_stops_it_with_its_best_answer(db, hold):
    hold(1, 2)
    job = db.submit(SIDE_BY_SIDE.format("older"), deadline=3)
    with pytest.raises(foresum.Error, match="deadline of 3 s"):
        job.result(120)


@pytest.mark.parametrize(
    "rows",
    ["(SELECT sum(bid_cpm) AS n FROM older), (SELECT count(*) FROM events)", "(SELECT 7 AS n)"],
)
def test_a_deadline_stops_its_last_step_too(db, rows):
    job = db.submit(f"SELECT max(hash(range, n)) FROM {rows}, range(1e14::BIGINT)", deadline=2)
    with pytest.raises(foresum.Error, match="deadline of 2 s"):
        job.result(60)
    assert job.progress.state == "stopped"


def test_its_stages_share_a_max_cost(db):
    job = db.submit(SIDE_BY_SIDE.format("older"), max_cost=1e-9)
    with pytest.raises(foresum.Error, match="had its share of the max_cost"):
        job.result(120)


def test_explain_shows_each_stage(cluster, check):
    job = check(
        "SELECT count(*) FROM events WHERE ts > (SELECT min(ts) FROM older) + INTERVAL 29 DAY"
    )
    shown = CliRunner().invoke(main, ["explain", "--job", job.id, "--url", cluster.url]).output
    assert "Plan of stage 1\n  read      older (ts)" in shown
    assert "Plan of stage 2\n  read      events (ts)" in shown
    assert "2026-11-01 00:00" in shown
    assert "stage 2: the answer is exact" in shown


def test_a_backup_has_views_made_tables_and_staged_jobs(cluster, db, check, tmp_path):
    db.submit("CREATE TABLE kept AS SELECT device, count(*) AS n FROM older GROUP BY 1").result(120)
    db.submit("CREATE VIEW most AS SELECT max(n) AS n FROM kept").result(120)
    job, most = check(IN_TURN.format("older")), db.submit("FROM most").result(120)
    operate.backup(cluster.config, tmp_path / "backup")
    with foresum.LocalCluster(workers=1, planners=1, gateways=1) as other:
        operate.restore(other.config, tmp_path / "backup")
        with foresum.connect(other.url) as restored:
            assert restored.submit("FROM most", reuse=False).result(120) == most
            assert restored.job(job.id).verify() == []
