"""What it takes to expire jobs, and who does it."""

import threading
import time
from unittest.mock import MagicMock

import foresum
from foresum.coordinator import retention
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.excess import Kept, excess
from foresum.coordinator.jobs.store import Status
from foresum.ledger import Record
from foresum.model.codec import encode
from foresum.model.config import Limits
from foresum.model.job import Job, Progress
from tests.durability.rig import COUNT

ENDED = Progress("only", state="exact", ended=1.0)


def job_of(id):
    return Job(id, "ann", 0.0, COUNT, "", None)


async def keep(ledger, count):
    for id in map(str, range(count)):
        records = {rules.JOB + id: encode(job_of(id)), rules.PROGRESS + id: encode(ENDED)}
        await ledger.commit({}, records)


def test_a_version_is_listed_once_and_charged_to_the_newest_job_that_has_it():
    ids = list(map(str, range(300)))
    view = {kind + id: Record(b"", int(id)) for id in ids for kind in (rules.JOB, rules.PROGRESS)}
    roots = {rules.JOB + id: ["old" if int(id) < 100 else "new"] for id in ids}
    parts = {root: MagicMock() for root in ("old", "new")}
    for root, listing in parts.items():
        listing.__iter__.return_value = ["shared", f"only {root}"]
    kept = Kept(view, {id: Status(job_of(id), ENDED) for id in ids}, roots, parts)
    sizes = dict.fromkeys(["shared", "only old", "only new"], 400_000)
    assert excess(kept, sizes, Limits(kept_mb=1), 300) == ids[:100][::-1]
    assert [listing.__iter__.call_count for listing in parts.values()] == [1, 1]


async def test_jobs_are_chosen_off_the_loop_and_go_in_few_commits(start, ledger, monkeypatch):
    await keep(ledger, 260)
    node, threads = await start(kept_jobs=10, kept_seconds=0), []

    def choose(*facts):
        threads.append(threading.current_thread())
        return excess(*facts)

    monkeypatch.setattr(retention, "excess", choose)
    before = await ledger.revision()
    await node.retention.expire()
    assert node.store.jobs.keys() == set(map(str, range(250, 260)))
    assert len(await ledger.list(rules.DELETED)) == 250
    assert await ledger.revision() - before == 10
    await node.retention.expire()
    assert not await ledger.list(rules.DELETED)
    assert await ledger.revision() - before == 21  # one raises the fence
    assert len(threads) == 2 and threading.current_thread() not in threads


async def test_only_the_leader_expires_jobs_and_its_heir_need_not_wait(start, ledger):
    await keep(ledger, 5)
    heir = await start(kept_jobs=1, kept_seconds=0.05)
    heir.is_leader, before = False, await ledger.revision()
    for _ in range(2):
        await heir.retention.expire()
        time.sleep(0.06)
    assert await ledger.revision() == before
    heir.is_leader = True
    await heir.retention.expire()
    assert heir.store.jobs.keys() == {"4"}


def test_jobs_expire_from_etcd_while_the_first_coordinator_is_down(tmp_path):
    limits = Limits(kept_jobs=2, kept_seconds=0)
    cluster = foresum.LocalCluster(tmp_path, 3, 1, planners=1, gateways=0, limits=limits)
    with cluster, foresum.connect(cluster.url) as db:
        cluster.nodes[0].kill()
        for number in range(2 * rules.AT_ONCE + 5):
            db.query(f"SELECT {number}")
        deadline = time.monotonic() + 4 * retention.SWEEP_SECONDS
        while len(db.jobs()) > 2:
            assert time.monotonic() < deadline
            time.sleep(0.5)
        assert len(db.jobs()) == 2
