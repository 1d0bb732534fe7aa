"""One user's query must not hold up or exhaust the coordinator that others share."""

from contextlib import suppress

import psutil
import pytest

import foresum
from foresum.bench.oracle import is_same
from foresum.model.config import Limits
from tests.waiting import eventually

SMALL = "SELECT device, sum(price_micros) AS n FROM events GROUP BY 1"
ENDLESS = """WITH g AS (SELECT user_id % 5000 AS k, count(*) AS n FROM events GROUP BY 1)
             SELECT sum(sin(a.k * b.n + c.k * d.n)) FROM g a, g b, g c, g d"""
LIMITS = Limits(result_mb=1, planner_memory_mb=256, worker_memory_mb=512)


@pytest.fixture(scope="module")
def cluster(ad_log):
    with foresum.LocalCluster(workers=2, planners=1, limits=LIMITS) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("events", ad_log, samples=False)
        yield cluster


@pytest.fixture
def db(cluster, true_answer):
    """Whatever a test does, the coordinator must go on with the planner that it had."""
    with foresum.connect(cluster.url) as db:
        witness = db.submit(SMALL, reuse=False)
        witness.result()
        yield db
        assert is_same(SMALL, db.submit(SMALL, reuse=False).result(), true_answer(SMALL))
        assert witness.log()


def descendants(cluster, generation: int) -> list[psutil.Process]:
    """Of the front process: 1 is its planner, 2 the fork server and 3 the executors."""
    processes = [psutil.Process(cluster.nodes[0].pids[0])]
    for _ in range(generation):
        processes = [child for process in processes for child in process.children()]
    return processes


@pytest.mark.parametrize("generation", [3, 2], ids=["executors", "their parent"])
def test_jobs_are_exact_though_executors_are_killed_under_them(
    cluster, db, true_answer, generation
):
    for _ in range(3):
        jobs = [db.submit(SMALL, reuse=False) for _ in range(6)]
        for process in descendants(cluster, generation):
            with suppress(psutil.NoSuchProcess):
                process.kill()
        assert all(is_same(SMALL, job.result(), true_answer(SMALL)) for job in jobs)


@pytest.mark.parametrize("deadline", [None, 10])
def test_an_endless_outer_query_holds_up_nobody_and_its_process_ends_with_it(
    cluster, db, true_answer, deadline
):
    job = db.submit(ENDLESS, deadline=deadline)
    eventually(lambda: job.refresh().message == "finishing on the coordinator")
    executor = max(descendants(cluster, 3), key=lambda process: process.cpu_percent(0.1))
    assert is_same(SMALL, db.submit(SMALL, reuse=False).result(), true_answer(SMALL))
    if deadline is None:
        assert executor.is_running()
        job.cancel()
    eventually(lambda: not executor.is_running())
    eventually(lambda: job.refresh().state == ("stopped" if deadline else "cancelled"))


def test_a_huge_constant_ends_only_its_own_query(db):
    with pytest.raises(foresum.Error, match=r"memory"):
        db.submit("SELECT count(*) FROM events WHERE latency_ms < len(range(2000000000))").result()


def test_a_long_text_is_parsed_and_compiled_away_from_the_front(db, true_answer):
    sql = "SELECT count(*) AS n FROM events WHERE "
    sql += " OR ".join(f"latency_ms = {2 * number}" for number in range(200))
    job = db.submit(sql)
    assert is_same(sql, job.result(), true_answer(sql))
    assert job.plan().columns == ("latency_ms",)
    with pytest.raises(foresum.QueryError, match="Parser Error"):
        db.submit(sql + " OR")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT user_id % 5000 AS k, repeat(min(device), 200) FROM events GROUP BY 1",
        """WITH g AS (SELECT user_id % 999 AS k, count(*) AS n FROM events GROUP BY 1)
           SELECT a.k, b.k, a.n * b.n FROM g a, g b""",
    ],
    ids=["groups", "outer query"],
)
def test_the_result_limit_covers_answers_that_are_made_on_the_coordinator(db, sql):
    with pytest.raises(foresum.Error, match="larger than the limit of 1 MB"):
        db.submit(sql).result()
