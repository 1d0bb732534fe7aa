"""A coordinator that is far slower than the others hands on its leadership and its jobs."""

import asyncio

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3

import foresum
from faults.inject import slowed
from foresum.client import slow
from foresum.coordinator.jobs.failure_detector import BEAT_SECONDS, RECOVERY_SECONDS, Beat, Verdicts
from foresum.ledger import EtcdLedger
from foresum.ledger.pace import CALL_SLACK, Pace, Vitals, ailing, laggards, slow_to_answer
from tests.ledger.rig import insist
from tests.waiting import eventually


@pytest.mark.parametrize(
    ("milliseconds", "found"),
    [
        ({"a": 1, "b": 20}, "b"),
        ({"a": 50, "b": 150}, ""),
        ({"a": 0.1, "b": 3}, ""),
        ({"a": 900}, ""),
        ({"a": 1, "b": 1, "c": 50, "d": 50}, "cd"),
        ({"a": 1, "b": 50, "c": 50, "d": 50}, ""),
    ],
)
def test_only_a_minority_that_is_far_behind_is_named(milliseconds, found):
    assert laggards({n: each / 1000 for n, each in milliseconds.items()}, CALL_SLACK) == set(found)


def test_none_is_named_while_all_are_strained_or_for_a_short_stall():
    calm, far, strained, stalled = ([seconds] * 9 for seconds in (0.002, 0.06, 0.06, 0.9))
    assert slow_to_answer({"a": far + far, "b": far + stalled}) == {"b"}
    assert not slow_to_answer({"a": calm + strained, "b": calm + stalled})
    assert not slow_to_answer({"a": calm, "b": calm + stalled[:4]})


def test_late_calls_prove_nothing_in_a_crowd_or_to_one_that_is_itself_stalling(tmp_path):
    well = Vitals(0.001, 0.001)
    vitals = {"a": well, "b": well, "c": well, "d": Vitals(0.04, 0.001), "e": Vitals(0.001, 0.1)}
    pace = Pace(None, dict.fromkeys("bc"), tmp_path / "probe")
    pace._calls = {"b": [0.002] * 9, "c": [0.05] * 9}
    assert pace.slow(ailing(vitals)) == set("cde")
    pace.is_busy = lambda: True
    assert pace.slow(ailing(vitals)) == set("de")
    pace._lateness.extend([0.04] * 5)
    assert not pace.slow(ailing(vitals))


def hear(verdicts, seconds, **named):
    for _ in range(int(seconds / BEAT_SECONDS)):
        for name, others in named.items():
            verdicts.hear(name, Beat(True, True, slow=frozenset(others)))
    return verdicts.slow


def test_a_verdict_takes_a_majority_and_some_time_and_outlasts_a_short_recovery():
    verdicts = Verdicts("a", list("abc"))
    assert not hear(verdicts, 60, a="c", b="", c="a"), "one bad link makes neither end slow"
    for _ in range(20):
        assert not hear(verdicts, 1, a="c", b="c", c="") | hear(verdicts, 1, a="", b="", c="")
    assert hear(verdicts, 3, a="c", b="c", c="") == {"c"}
    assert hear(verdicts, RECOVERY_SECONDS - 1, a="", b="", c="") == {"c"}
    assert not hear(verdicts, 2, a="", b="", c="")


def test_a_slow_coordinator_works_again_if_the_quorum_needs_it():
    verdicts = Verdicts("a", list("abc"))
    assert hear(verdicts, 3, a="c", b="c", c="") == {"c"}
    assert not hear(verdicts, 3, a="c", c="")


def test_a_coordinator_whose_own_beats_do_not_arrive_still_learns_that_it_is_named():
    hear(verdicts := Verdicts("c", list("abc")), 1, a="c", b="c")
    assert verdicts.is_named("c")


async def leads(member):
    ledger = EtcdLedger(member.etcd_client, None)
    try:
        status = await insist(lambda: ledger.request("maintenance/status", {}))
        return status.get("leader") == status["header"]["member_id"]
    finally:
        await ledger.close()


def test_a_slow_leader_loses_its_lead_its_jobs_and_its_clients(tmp_path, monkeypatch):
    monkeypatch.setattr(slow, "_asked", {})
    pq.write_table(pa.table({"x": range(100)}), tmp_path / "t.parquet")
    sql = "SELECT sum(x) FROM t WHERE sin(x) < 2"
    with foresum.LocalCluster(None, 3, 1, planners=1) as cluster:
        (db := foresum.connect(cluster.url)).add_table("t", tmp_path / "t.parquet", samples=False)
        members = cluster.config.coordinators
        member = next(each for each in members if asyncio.run(leads(each)))
        node, worker = cluster.nodes[members.index(member)], cluster.nodes[-1]
        url = f"http://{member.host}:{member.port}"
        worker.kill()  # so that jobs stay running
        job = db.job(foresum.connect(url).submit(sql, reuse=False).id)
        with slowed(node.pids):
            eventually(lambda: urllib3.request("GET", f"{url}/health").json()["slow"])
            eventually(lambda: not asyncio.run(leads(member)) and job.refresh().owner != node.name)
            eventually(lambda: db.submit(sql, reuse=False) and slow._asked)
            jobs = [foresum.connect(cluster.url).submit(sql, reuse=False) for _ in range(12)]
            assert node.name not in {each.progress.owner for each in jobs}
            eventually(
                lambda: foresum.connect(url).submit(sql, reuse=False).progress.owner != node.name
            )
            assert urllib3.request("GET", f"{url}/health?quick=true").status == 503
            worker.start()
            assert {each.wait_exact(120).values[0][0].as_py() for each in (job, *jobs)} == {4950}
            with psycopg.connect(host=member.host, port=member.port, user="local") as postgres:
                assert postgres.execute("SELECT count(*) FROM t").fetchall() == [(100,)]
