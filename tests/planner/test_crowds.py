"""Several analysts at once, on a simulated pool with two workers of each class."""

from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from statistics import fmean

import pytest
from msgspec.structs import replace

from foresum.model.job import Request
from foresum.model.machine import CLASSES, STANDARD_POOL
from foresum.model.messages.tasks import Read, RollupRead
from foresum.model.synopses.synopsis import Synopsis
from foresum.scheduler.dispatch import Dispatcher
from simulation.cluster import Cluster, layer_of, table_of
from simulation.counting import Counting, Query
from simulation.meter import Lenient
from simulation.workers import Machine
from simulation.world import World

QUERIES = {
    "broad": Query(share=0.0),
    "short": Query(share=0.0, needs=10, rereads=False),
    "long": Query(share=0.0, needs=100, rereads=False),
}


class LenientCluster(Cluster):
    checker_kind = Lenient


def ready_in(sql: str, at: float, others: list[tuple[str, str]], seed: int = 1) -> float:
    """The seconds that bob waits. The others, by user and query, all come at the start.

    Only the first schedule is played to its end, as that takes a minute.
    """
    table = table_of([64_000_000] * 200)
    packs = [replace(pack, holders=("fast0", "fast1")) for pack in layer_of(table, 0, 2, 10_000)]
    load = Counting(table, Synopsis(table.summaries, None, packs), QUERIES)
    machines = [Machine(f"{kind.name}{n}", kind) for kind in STANDARD_POOL for n in range(2)]
    with load.installed():
        cluster = Cluster(World(seed), load, machines, 1, 2)
        for user, other in others:
            cluster.submit(Request(other), user, after=0.1)
        history = cluster.submit(Request(sql), "bob", after=at)
        if seed == 1:
            cluster.settle(300)
        while not (history.progress and history.progress.first_ready):
            assert cluster.world.now < 300
            cluster.world.run(cluster.world.now + 0.25)
    return history.snapshots[history.progress.first_ready].elapsed


def test_a_job_that_needs_half_the_table_does_not_queue_behind_ready_jobs():
    crowd = [(f"user{n}", "broad") for n in range(20)]
    assert ready_in("long", 0.5, crowd) < 1.6 * ready_in("long", 0.5, [])


def test_a_short_job_passes_long_ones():
    crowd = [(f"user{n}", "long") for n in range(5)]
    assert ready_in("short", 0.5, crowd) < ready_in("short", 0.5, []) + 0.3


def flood_delay(seed: int) -> float:
    """How many times as long bob waits."""
    flood = [("flooder", "short")] * 150
    return ready_in("long", 4.0, flood, seed) / ready_in("long", 4.0, [], seed)


@pytest.fixture(scope="module")
def flood_delays():
    with ProcessPoolExecutor(4, get_context("spawn")) as pool:
        return list(pool.map(flood_delay, range(1, 13)))


def test_a_flood_hardly_delays_another_analyst(flood_delays):
    assert fmean(flood_delays) < 1.6


@pytest.mark.xfail(raises=AssertionError, reason="about one schedule in five takes longer")
def test_a_flood_hardly_delays_another_analyst_in_any_schedule(flood_delays):
    assert max(flood_delays) < 1.6
    assert all(flood_delay(seed) < 1.6 for seed in range(13, 41))


def test_jobs_that_wait_for_a_lost_chunk_do_not_starve_their_users_next():
    holders = iter([("gone",)] + [("fast",)] * 9)
    table = table_of([64_000_000] * 10, lambda: next(holders))
    load = Counting(
        table, None, {"stuck": Query(0.001, 0.0, needs=None), "free": Query(needs=None, pruned=1)}
    )
    with load.installed():
        cluster = LenientCluster(World(1), load, [Machine("fast", CLASSES["fast"])])
        stuck = [cluster.submit(Request("stuck"), after=0.1) for _ in range(60)]
        free = cluster.submit(Request("free"), after=1.0)
        while free.progress is None or (
            free.progress.state == "running" and cluster.world.now < 60
        ):
            cluster.world.run(cluster.world.now + 0.25)
    assert free.progress.state == "exact"
    assert {history.progress.message for history in stuck} == {
        "waiting for one of gone to read 0.parquet"
    }


def test_a_crowd_that_waits_for_rollups_reads_no_samples_meanwhile(monkeypatch):
    def send_and_note(self, machine, lane, task, *rest):
        kinds.append(type(task))
        return send(self, machine, lane, task, *rest)

    kinds, send, table = [], Dispatcher.send, table_of([64_000_000] * 20)
    monkeypatch.setattr(Dispatcher, "send", send_and_note)
    packs = [replace(pack, holders=("w",)) for pack in layer_of(table, 0, 1, 1_000_000)]
    load = Counting(table, Synopsis(table.summaries, None, packs), {"q": Query(is_rolled=True)})
    load.rollup = [replace(pack, id=f"r{pack.id}", part="rollup") for pack in packs]
    with load.installed():
        cluster = LenientCluster(World(1), load, [Machine("w", CLASSES["slow"])], 1, 4)
        for n in range(20):
            cluster.submit(Request("q"), f"user{n}", after=0.5)
        cluster.settle(60)
    assert kinds.count(RollupRead) == 20
    assert kinds.count(Read) == 0
