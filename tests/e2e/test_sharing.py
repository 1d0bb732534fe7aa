"""An operator shares the pool out, and its users see where they stand and what they spent."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from click.testing import CliRunner

import foresum
from foresum.cli import main
from tests.waiting import eventually

SCAN = "SELECT region, count(*) AS n FROM events WHERE auction_id % 7 > 0 GROUP BY 1 ORDER BY 1"
RUNAWAY = """SELECT max(a.bid_cpm * b.bid_cpm) FROM events a JOIN events b
ON a.region = b.region AND a.auction_id < b.auction_id"""


@pytest.fixture
def member(shared_cluster, db, request):
    """A user of its own, in a group of its own, which both have the test's name."""
    db.set_group(name := request.node.name[:40], users=[name], weight=2)
    with foresum.connect(shared_cluster.url, name) as connection:
        connection.name = name
        yield connection
    db.drop_group(name)


def postgres(cluster, user, **options):
    return psycopg.connect(cluster.postgres_url, user=user, autocommit=True, **options)


def test_a_runaway_is_stopped_and_the_job_behind_it_then_runs(db, member, true_answer):
    db.set_group(member.name, running_jobs=1)
    runaway, behind = member.submit(RUNAWAY), member.submit(SCAN, reuse=False, label="report")
    with pytest.raises(foresum.QueryError, match="nothing"):
        member.submit("SELECT nothing FROM events")
    mistaken = member.submit("SELECT sum(region::INT) FROM events")
    assert "number 1 in line" in behind.refresh().message
    (row,) = member.system("groups")
    assert (row["name"], row["running"], row["queued"]) == (member.name, 1, 2)
    eventually(lambda: runaway.refresh().cost)
    db.set_group(member.name, job_cost=runaway.progress.cost / 2)
    with pytest.raises(foresum.JobStopped, match="credits for a job"):
        runaway.result()
    db.set_group(member.name, job_cost=None)
    with pytest.raises(foresum.JobStopped, match="Conversion"):
        mistaken.result()
    again = member.submit(SCAN, reuse=False, label="report")
    assert again.result().to_pylist() == true_answer(SCAN).to_pylist()
    cost = again.refresh().cost + (behind.refresh().cost or 0)
    again.delete()
    usage = (
        "SELECT user_name, group_name, sum(cost) FROM system.usage WHERE label <> '' GROUP BY ALL"
    )
    (found,) = member.submit(usage).result().to_pylist()
    assert list(found.values()) == [member.name, member.name, pytest.approx(cost, rel=0.2)]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a rename marks it as made")
def test_an_upload_is_still_free_of_its_groups_limits_once_it_is_renamed(db, member):
    db.set_group(member.name, deadline=600)
    member.upload("free_rates", {"x": [1]})
    member.submit("ALTER TABLE free_rates RENAME TO old_free_rates").result()
    (job := member.submit("SELECT sum(x) FROM old_free_rates")).result()
    member.table("old_free_rates").drop()
    assert job.compiled().job.request.deadline is None


def test_builds_are_booked_too(db):
    eventually(
        lambda: any(x["label"] == "build of events" and x["cost"] for x in db.system("usage"))
    )


def test_only_an_operator_changes_a_group_and_the_log_says_so(shared_cluster, db, member):
    with pytest.raises(foresum.Denied):
        member.set_group(member.name, weight=1000)
    with pytest.raises(foresum.QueryError, match="error cannot be set"):
        db.set_group(member.name, settings={"error": "2"})
    with pytest.raises(foresum.NotFound):
        db.drop_group("never made")
    words = ["groups", "set", member.name, "--weight", "none", "--daily-cost", "7"]
    assert CliRunner().invoke(main, [*words, "--url", shared_cluster.url]).exit_code == 0
    assert member.groups() == {member.name: foresum.Group(daily_cost=7)}
    listed = CliRunner().invoke(main, ["groups", "list", "--url", shared_cluster.url]).output
    assert "daily_cost 7" in listed
    assert '"daily_cost":7' in db.audit(action="set_group", outcome="ok")["detail"][0].as_py()


def test_a_connection_begins_with_its_groups_settings(shared_cluster, db, member):
    db.set_group(member.name, settings={"error": "0.05", "seed": "1"})
    with postgres(shared_cluster, member.name, options="-c foresum.seed=2") as pg:
        pg.execute("RESET ALL")
        shown = [pg.execute(f"SHOW foresum.{x}").fetchone()[0] for x in ("error", "seed")]
        assert shown == ["0.05", "2"]


def test_postgres_tools_list_and_cancel_a_statement(shared_cluster):
    with (
        postgres(shared_cluster, "ann", application_name="board") as busy,
        postgres(shared_cluster, "ann") as own,
        postgres(shared_cluster, "bob") as other,
        ThreadPoolExecutor(1) as thread,
    ):
        (pid,) = busy.execute("SELECT pg_backend_pid()").fetchone()
        running = thread.submit(busy.execute, RUNAWAY)
        listing = f"SELECT usename, application_name, state FROM pg_stat_activity WHERE pid = {pid}"
        eventually(lambda: own.execute(listing).fetchall() == [("ann", "board", "active")])
        cancel = f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid='{pid}'"
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            other.execute(cancel)
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="whole items"):
            own.execute(f"SELECT count(pg_cancel_backend({pid}))")
        assert own.execute(cancel).fetchall() == [(True,)]
        with pytest.raises(psycopg.errors.QueryCanceled):
            running.result()
        assert own.execute("SELECT pg_cancel_backend(%s)", [pid]).fetchall() == [(False,)]


def test_explain_says_that_it_cannot_size_a_join_of_few_keys(shared_cluster, db):
    (huge,) = db.submit(f"EXPLAIN {RUNAWAY}").result().to_pylist()
    assert huge["cost"] is huge["seconds_to_exact"] is None and "e+10 pairs" in huge["plan"]
    keyed = RUNAWAY.replace("<", "=")
    assert db.submit(f"EXPLAIN {keyed}").result()["cost"][0].is_valid
    shown = CliRunner().invoke(main, ["explain", RUNAWAY, "--url", shared_cluster.url])
    assert "cannot be told" in shown.output


def test_any_kind_of_job_runs_once_its_turn_comes(db, member, true_answer):
    queries = [
        "SELECT count(*) AS n FROM events a JOIN events b USING (auction_id) WHERE a.won",
        "PIVOT (SELECT region, device FROM events) ON device USING count(*) ORDER BY region",
        "SELECT count(*) AS n FROM events WHERE bid_cpm > (SELECT avg(bid_cpm) FROM events)",
        "SELECT max(r) AS r FROM (SELECT rank() OVER (ORDER BY auction_id) AS r FROM events)",
    ]
    db.set_group(member.name, running_jobs=1)
    runaway, jobs = member.submit(RUNAWAY), [member.submit(sql, reuse=False) for sql in queries]
    making = member.submit(f"CREATE TABLE in_turn AS {SCAN}")
    assert {job.refresh().awaits for job in (*jobs, making)} == {"turn"}
    runaway.cancel()
    for job, sql in zip(jobs, queries, strict=True):
        assert job.result().to_pylist() == true_answer(sql).to_pylist()
        assert job.verify() == []
    making.result()
    assert member.table("in_turn").info.rows == 4
    member.table("in_turn").drop()
