"""One user's query must not hold up or exhaust the coordinator that others share."""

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


def busiest(cluster) -> psutil.Process:
    """The executor that is using most CPU: a grandchild of the planner."""
    front, *others = cluster.nodes[0].pids
    processes = [psutil.Process(pid) for pid in others]
    executors = [p for p in processes if front in [q.pid for q in p.parents()[2:3]]]
    return max(executors, key=lambda process: process.cpu_percent(0.1))


@pytest.mark.parametrize("deadline", [None, 10])
def test_an_endless_outer_query_holds_up_nobody_and_its_process_ends_with_it(
    cluster, db, true_answer, deadline
):
    job = db.submit(ENDLESS, deadline=deadline)
    eventually(lambda: job.refresh().message == "finishing on the coordinator")
    executor = busiest(cluster)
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
