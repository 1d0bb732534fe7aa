"""Cells and merge trees on a simulated pool: what reaches the planner, and what faults cost."""

from collections import Counter
from itertools import cycle
from math import inf
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from foresum.coordinator.pool.cells import relays_of
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.machine import CLASSES, Hello
from foresum.model.messages.cells import CellReport
from foresum.model.messages.tasks import Held, Report
from foresum.model.synopses.placement import host_of
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.tuning import CellTuning, PlannerTuning, Tuning
from foresum.planner.cells.scheduler import CellJob
from foresum.planner.packs.collecting import RunCollector
from foresum.planner.packs.merging import MergeTree
from foresum.planner.shards import cells as shard_cells
from foresum.scheduler.machines import Cell
from foresum.scheduler.pool import DuplicateBudget
from foresum.synopses.samples.holders import spread
from foresum.wire import Link
from foresum.worker.network.relay import Relay
from foresum.worker.network.uplinks import Uplinks
from simulation import faults
from simulation.cluster import Cluster, layer_of, table_of
from simulation.counting import Counting, Query
from simulation.network import End
from simulation.planners import PlannerNode
from simulation.scale import placed_shards
from simulation.workers import Machine, Runner
from simulation.world import World

KEYS = 40_000
QUERIES = {
    "scan": Query(needs=None),
    "keys": Query(cpu=0.3, needs=150, rows=KEYS, groups=KEYS, moments=KEYS),
    "sample": Query(depth=1),
}


class Listening(PlannerNode):
    def __init__(self, *args, **options):
        self.taken, self.told = Counter(), Counter()
        super().__init__(*args, **options)

    def sent(self, message):
        super().sent(message)
        self.told[type(message).__name__] += 1

    def heard(self, message):
        super().heard(message)
        self.taken["beats"] += isinstance(message, Report | CellReport)
        for outcome in message.outcomes if isinstance(message, Report | CellReport) else ():
            made = (getattr(outcome, name, None) for name in ("run", "moments", "table"))
            self.taken["outcomes"] += 1
            self.taken["rows"] += sum(len(getattr(m, "state", m)) for m in filter(None, made))


class Watched(Cluster):
    planner_kind, shrink = Listening, 1

    @property
    def node(self):
        return self.world.nodes["c0.p0"]

    @property
    def cells(self):
        return [cell for cell in self.node.planner.pool.cells.values() if cell.riders]

    def events(self, job):
        return [event.text for event in self.node.planner.story(job.job.id).events]

    def finish(self, sql, **ask):
        job = self.submit(Request(sql, **ask))
        self.settle(120)
        return job.snapshots[job.progress.version]


@pytest.fixture
def pool(request):
    def start(workers=32, copies=0, size=8, shards=0, coordinators=1, planners=1, seed=1, **tuned):
        machines = [Machine(f"w{n:02}", CLASSES["standard"]) for n in range(workers)]
        tuning = Tuning(PlannerTuning(**tuned), cells=CellTuning(size))
        names, world = [m.name for m in machines], World(seed, tuning)
        table = table_of([64_000_000] * 384, lambda: tuple(world.random.sample(names, copies)))
        packs = [*layer_of(table, 0, 2, 50_000), *layer_of(table, 1, 64, 300_000)]
        synopsis = Synopsis(table.summaries, None, spread(packs, dict.fromkeys(names, 1.0)))
        if shards:
            synopsis = replace(
                synopsis, shards=placed_shards(table, shards, dict.fromkeys(names, 1))
            )
        installed = (load := Counting(table, synopsis, QUERIES)).installed()
        installed.__enter__()
        request.addfinalizer(lambda: installed.__exit__(None, None, None))
        cluster = Watched(world, load, machines, coordinators, planners)
        world.run(world.now + 1)
        return cluster

    return start


def test_a_small_pool_has_no_cells(pool):
    cluster = pool(workers=31)
    assert cluster.finish("scan").exact
    assert not cluster.node.planner.pool.cells and not cluster.node.told["Delegation"]


@pytest.mark.parametrize("copies", [0, 2])
def test_a_scan_through_cells_takes_far_fewer_messages_and_little_longer(pool, copies):
    def cost(size):
        cluster = pool(workers=64, copies=copies, size=size)
        last, node = cluster.finish("scan"), cluster.node
        orders = sum(node.told[kind] for kind in ("Assign", "Recall", "Forget", "Delegation"))
        return orders + node.taken["outcomes"], last.elapsed, last.cost

    grouped, flat = cost(16), cost(64)
    assert grouped[0] < 0.6 * flat[0] and grouped[1] < 1.15 * flat[1]
    assert grouped[2] == pytest.approx(flat[2], rel=0.1)


@pytest.mark.parametrize(("workers", "size"), [(16, 32), (64, 32), (64, 8)])
def test_the_rows_that_reach_a_planner_do_not_grow_with_the_pool(pool, workers, size):
    cluster = pool(workers, size=size)
    job = cluster.submit(Request("keys"))
    cluster.settle(120)
    assert any(s.answer.ready and s.scanned and not s.exact for s in job.snapshots.values())
    assert cluster.node.taken["rows"] <= 12 * KEYS


@pytest.mark.parametrize("least_standing", [0, 1000])
def test_a_read_of_shards_is_one_message_each_way_for_a_cell(pool, monkeypatch, least_standing):
    monkeypatch.setattr(shard_cells, "LEAST_STANDING", least_standing)
    cluster = pool(shards=128)
    assert cluster.finish("scan").shards and not cluster.node.told["Assign"]
    assert cluster.node.taken["outcomes"] == 4 and cluster.node.told["Delegation"] == 2 * 4


@pytest.mark.parametrize("fault", ["slow", "damaged", "dead"])
def test_the_other_holders_stand_in_for_a_member_that_does_not_read_its_shards(pool, fault):
    calm, cluster = pool(shards=128).finish("scan"), pool(shards=128)
    name = min(cluster.machines.keys() - cluster.node.planner.pool.cells.keys())
    if fault == "dead":
        cluster.world.after(calm.elapsed / 2, None, cluster.world.nodes[name].kill)
    cluster.machines[name].slow_until = 1000 * (fault == "slow")
    cluster.machines[name].lost_shards.update(range(128 * (fault == "damaged")))
    last = cluster.finish("scan")
    assert last.shards and last.elapsed < 4 * calm.elapsed and 0 < cluster.node.told["Assign"] <= 8


@pytest.mark.parametrize("jobs", [1, 12])
@pytest.mark.parametrize("shards", [0, 128])
def test_a_cell_whose_members_are_all_stuck_costs_only_time(pool, monkeypatch, shards, jobs):
    cluster, perform = pool(shards=shards), Runner._perform
    stuck = {rider.name for rider in cluster.cells[0].riders}
    for shard, holders in enumerate(cluster.load.synopsis.shards.holders if shards else ()):
        if stuck.issuperset(holders):
            stuck.remove(holders[shard % 2])

    def perform_slowly(runner, step):
        seconds, result = perform(runner, step)
        return seconds + 1e6 * (runner._node.name in stuck), result

    monkeypatch.setattr(Runner, "_perform", perform_slowly)
    asked = [cluster.submit(Request("scan", seed=n), f"user{n}") for n in range(jobs)]
    cluster.settle(300)
    assert all(job.progress.state == "exact" for job in asked)


def test_a_job_with_a_budget_is_assigned_to_single_workers(pool):
    cluster = pool()
    assert cluster.finish("scan", deadline=100).exact
    assert cluster.node.told["Assign"] >= 32


@pytest.mark.parametrize("copies", [0, 2])
@pytest.mark.parametrize("fault", faults.GROUP_FAULTS)
def test_under_load_a_fault_in_a_cell_holds_up_no_answer_for_three_seconds(pool, fault, copies):
    cluster, users = pool(copies=copies), cycle("abcdefgh")
    jobs = [cluster.submit(Request("sample"), next(users), 0.5 * n) for n in range(6)]
    cluster.world.run(cluster.world.now + 1.1)
    fault(cluster, 8.0)
    cluster.settle(120)
    assert all(job.snapshots[job.progress.version].exact for job in jobs)
    assert max(min(s.elapsed for s in job.snapshots.values()) for job in jobs) < 3


def test_only_relays_have_links_to_a_planner_and_only_they_beat(pool):
    cluster = pool(workers=64)
    cluster.world.run(cluster.world.now + 5)
    before = cluster.node.taken["beats"]
    cluster.world.run(cluster.world.now + 10)
    assert len(cluster.node.planner.pool.usable(cluster.world.now)) == 64
    assert len(cluster.cells) == 8 and len(cluster.node.ends) == 1 + 2 * 8
    assert cluster.node.taken["beats"] - before == 8 * 20


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_lost_relay_takes_no_task_of_its_members_with_it(pool, fault):
    cluster = pool()
    old, job = cluster.cells[0], cluster.submit(Request("scan", deadline=100))
    members = {machine for machine in old.riders if machine.name != old.relay}
    cluster.world.run(cluster.world.now + 0.5)
    assert all(machine.tasks for machine in members)
    relay = cluster.world.nodes[old.relay]
    relay.pause(60) if fault == "pause" else relay.kill()
    cluster.world.run(cluster.world.now + 1.1)
    [new] = {machine.cell for machine in members}
    assert new.riders == members and new.relay != old.relay
    cluster.world.run(cluster.world.now + 6)
    assert job.snapshots[job.progress.version].exact
    troubles = [text for text in cluster.events(job) if "lost" in text or "silent" in text]
    assert troubles and all(old.relay in text for text in troubles)


def test_work_that_is_delegated_to_a_paused_relay_is_soon_assigned_anew(pool):
    cluster = pool()
    cluster.world.nodes[(old := cluster.cells[0]).relay].pause(60)
    job = cluster.submit(Request("scan"))
    cluster.world.run(cluster.world.now + 2.5)
    assert not cluster.node.planner.pool.has(old)
    cluster.world.run(cluster.world.now + 6)
    assert job.snapshots[job.progress.version].exact


def test_the_relays_of_a_cell_share_the_planners(pool):
    cluster = pool(workers=128, size=32, coordinators=2, planners=2)
    pools = [cluster.world.nodes[name].planner.pool for name in cluster.planners]
    used = [cell for each in pools for cell in each.cells.values() if cell.riders]
    assert len(used) == len({cell.relay for cell in used}) == 4 * 4
    assert sum(len(cell.riders) for cell in used) == 4 * 128
    assert cluster.finish("scan").exact


@pytest.mark.parametrize(("since", "is_kept"), [(1.0, True), (30.0, False)])
def test_a_relay_that_has_lately_been_late_is_waited_for_longer(pool, since, is_kept):
    cluster = pool()
    world, cell = cluster.world, cluster.cells[0]
    for outage, rest in (0.95, since), (1.7, 0.0):
        world.run(cell.heard + 0.49)
        world.cuts.add((cell.relay, "c0.p0"))
        world.run(world.now + outage)
        world.cuts.clear()
        world.run(world.now + rest)
    assert cluster.node.planner.pool.has(cell) == is_kept


@pytest.mark.parametrize("seed", range(1, 7))
def test_a_crowd_waits_for_a_shards_silent_holders_and_scans_no_file(pool, seed):
    cluster = pool(shards=128, seed=seed)
    relays, holders = cluster.node.planner.pool.cells, cluster.load.synopsis.shards.holders
    for name in next(own for own in holders if not relays.keys() & own):
        cluster.world.nodes[name].pause(4)  # a lone job would turn to the files after 2 s
    jobs = [cluster.submit(Request("scan"), user) for user in "abcdefgh"]
    cluster.settle(120)
    assert all(job.snapshots[job.progress.version].shards for job in jobs)


def test_a_crowd_spares_the_relays_and_one_job_does_not(pool):
    cluster = pool(shards=128)
    known = cluster.node.planner.pool
    jobs = [cluster.submit(Request("scan"), f"user {n}") for n in range(12)]
    while not known.is_crowded and cluster.unfinished():
        cluster.world.run(cluster.world.now + 0.001)
    assert {name for name, m in known.machines.items() if m.cpu < 0.6} == known.cells.keys()
    cluster.settle(120)
    assert all(job.snapshots[job.progress.version].shards for job in jobs)
    assert cluster.finish("scan").exact and {m.cpu for m in known.machines.values()} == {0.6}


def crowd_on_shards(cluster):
    """Gives when the jobs ended, in order."""
    jobs = [cluster.submit(Request("scan"), f"user {n}") for n in range(14)]
    cluster.settle(300)
    assert all(job.snapshots[job.progress.version].shards for job in jobs)
    return sorted(job.snapshots[job.progress.version].elapsed for job in jobs)


def test_a_crowd_moves_the_shards_of_a_member_that_falls_behind(pool, monkeypatch):
    monkeypatch.setattr(shard_cells, "LEAST_STANDING", 0)
    cluster = pool(shards=128)
    known = cluster.node.planner.pool
    name = min(cluster.machines.keys() - known.cells.keys())
    known.duplicates.spend(10**9)
    cluster.machines[name].slow_until = inf
    assert crowd_on_shards(cluster)[7] < 4.5
    assert known.machines[name].behind_until


def test_a_member_that_was_slow_in_one_crowd_is_given_less_of_the_next(pool, monkeypatch):
    monkeypatch.setattr(shard_cells, "LEAST_STANDING", 0)
    cluster = pool(shards=128)
    known = cluster.node.planner.pool
    slow, *others = map(known.machines.get, sorted(cluster.machines.keys() - known.cells.keys()))
    known.duplicates.spend(10**9)
    cluster.machines[slow.name].slow_until = inf
    crowd_on_shards(cluster)
    cluster.world.run(cluster.world.now + 60)
    assert slow.cpu == 0.6
    for number in range(12):
        cluster.submit(Request("scan"), f"user {number}")
    while not known.is_crowded:
        cluster.world.run(cluster.world.now + 0.001)
    assert slow.speed < min(machine.speed for machine in others) / 2


@pytest.mark.parametrize(
    ("seed", "duplicates"), [(0, "later"), (1, "never"), (4, "always"), (4, "alone")]
)
def test_each_shard_counts_once_though_nodes_fail_while_shards_are_moved(
    pool, monkeypatch, seed, duplicates
):
    """A cell moves only its last member's reads, so the slow three must not all be in one.

    Duplicates usually end a job before anything is moved. So nodes fail once among those alone, and
    once with so little patience that moves race them.
    """
    monkeypatch.setattr(shard_cells, "LEAST_STANDING", 0)
    cluster = pool(
        shards=64, seed=seed, **({"move_patience": 0.1} if duplicates == "always" else {})
    )
    world, known = cluster.world, cluster.node.planner.pool
    if duplicates in ("later", "never"):
        known.duplicates.spend(10**9)  # or duplicates may leave nothing to move
    for name in world.random.sample(sorted(cluster.machines), 3):
        cluster.machines[name].slow_until = world.now + 8
    jobs = [cluster.submit(Request("scan"), f"user {n}") for n in range(12)]

    def is_due():
        reads = [job.output.shards for job in cluster.node.planner.jobs.values()]
        doubled = (a for read in reads for a in read.attempts.values() if not a.is_trusted)
        is_racing = any(isinstance(attempt.machine, Cell) for attempt in doubled)
        is_moved = any(machine.behind_until for machine in known.machines.values())
        return {"always": is_moved and is_racing, "alone": is_racing}.get(duplicates, is_moved)

    while not is_due():
        assert cluster.unfinished(), "nothing was moved, or nothing duplicated"
        world.run(world.now + 0.01)
    if duplicates == "later":
        known.duplicates = DuplicateBudget(world.tuning.planner, known.machines)
    world.nodes[world.random.choice(sorted(known.cells))].kill()
    world.nodes[world.random.choice(sorted(cluster.machines.keys() - known.cells))].pause(2)
    cluster.settle(300)
    assert all(job.snapshots[job.progress.version].exact for job in jobs)


def test_in_a_crowd_a_relays_orders_share_their_writes(pool, monkeypatch):
    cluster, post, writes = pool(shards=128), End.post, Counter()
    monkeypatch.setattr(End, "post", lambda end, data: (writes.update([key]), post(end, data)))
    key = "shared"
    shared = crowd_on_shards(cluster)
    monkeypatch.setattr(Relay, "_delay_of", lambda *_: 0.0)
    key = "apart"
    apart = crowd_on_shards(cluster)
    assert writes["shared"] < writes["apart"] - 14 * 32 / 2 and shared[-1] < 1.15 * apart[-1]


def test_a_members_beat_shares_the_write_of_its_ping(pool, monkeypatch):
    cluster, post, writes = pool(), End.post, Counter()
    cluster.world.run(cluster.world.now + 2)
    monkeypatch.setattr(
        End, "post", lambda e, data: (writes.update([(e.node, e.far.node)]), post(e, data))
    )
    cluster.world.run(cluster.world.now + 10)
    [cell, *_], nodes = cluster.cells, cluster.world.nodes
    name = min(m.name for m in cell.riders if m.name not in cluster.node.planner.pool.cells)
    assert writes[nodes[name], nodes[cell.relay]] == pytest.approx(10 / CellTuning().beat, abs=1)
    assert len(cluster.node.planner.pool.usable(cluster.world.now)) == 32


def test_relays_learn_their_members_speeds_and_tell_the_planner(pool):
    cluster = pool(shards=128)
    known = cluster.node.planner.pool
    name = min(cluster.machines.keys() - known.cells.keys())
    known.duplicates.spend(10**9)
    for _ in range(4):
        cluster.machines[name].slow_until = cluster.world.now + 0.5
        cluster.finish("scan")
    ratios = sorted((machine.speed_ratio, name) for name, machine in known.machines.items())
    assert ratios[0][1] == name and ratios[0][0] < 0.75 < ratios[1][0]


def test_when_all_relays_fall_silent_only_a_few_are_given_up(pool):
    cluster = pool(workers=64)
    before = set(cluster.cells)
    cluster.world.cuts |= {(name, "c0.p0") for name in cluster.machines}
    cluster.world.run(cluster.world.now + 5)
    assert len(before) == 8 and len(before - set(cluster.cells)) == 2


def test_a_relay_that_drains_finishes_its_work_and_has_a_successor(pool):
    cluster = pool()
    job = cluster.submit(Request("scan"))
    cluster.world.run(cluster.world.now + 0.5)
    node = cluster.world.nodes[(old := cluster.cells[0]).relay]
    node.later(0.0, node.process.drain)
    cluster.settle(60)
    assert job.snapshots[job.progress.version].exact
    assert not any("lost" in text for text in cluster.events(job))
    assert any(cell.members & old.members and not cell.draining for cell in cluster.cells)


def test_a_worker_that_reaches_no_relay_dials_the_planner(pool):
    cluster = pool()
    hub, relays = cluster.node.process._hub, cluster.node.planner.pool.cells
    name = min(cluster.machines.keys() - relays.keys())
    cluster.world.cuts |= {(name, relay) for relay in relays}
    cluster.world.run(cluster.world.now + 8)
    assert isinstance(hub.lines[name], Link)
    cluster.world.cuts.clear()
    cluster.world.run(cluster.world.now + 3)
    assert not isinstance(hub.lines[name], Link) and cluster.finish("scan").exact


def test_a_pool_that_has_shrunk_gives_up_its_cells(pool):
    cluster = pool()
    for name in list(cluster.machines)[10:]:
        cluster.world.nodes[name].kill()
    assert cluster.finish("scan").exact
    cluster.world.run(cluster.world.now + 8)
    assert not cluster.node.planner.pool.cells and len(cluster.node.ends) == 1 + 10


def test_one_more_cell_changes_few_workers_relays_and_relays_lie_on_different_hosts():
    kinds = cycle([CLASSES["fast"], *[CLASSES["cheap"]] * 4])
    hellos = [Hello(f"w{n}", f"host{n // 8}:{n}", next(kinds)) for n in range(993)]
    before, after = relays_of(hellos[:-1], 32), relays_of(hellos[::-1], 32)
    assert sum(before[name] != after[name] for name in before) < 200
    fast = {hello.address for hello in hellos if hello.machine.name == "fast"}
    assert all(own[0] in fast and len(set(map(host_of, own))) == 4 for own in after.values())


def test_a_bug_in_a_scheduler_costs_time_and_not_the_job(pool, monkeypatch):
    def fail_once(job, now):
        monkeypatch.setattr(CellJob, "step", step)
        raise KeyError

    cluster, step, logged = pool(), CellJob.step, []
    monkeypatch.setattr(CellJob, "step", fail_once)
    monkeypatch.setattr("foresum.worker.network.relay.log.exception", logged.append)
    assert cluster.finish("scan").exact and logged


def test_a_run_that_is_lost_and_found_again_is_merged_only_once(monkeypatch):
    run, started = Held("r", "w", ChunkSet([1]), 1), []
    monkeypatch.setattr(MergeTree, "start", lambda _, parts, now: started.extend(parts))
    runs = SimpleNamespace(on_held=[], held={run.id: run})
    collector = RunCollector(Mock(tuning=Tuning(), machines=range(100)), runs)
    for offer in 2 * runs.on_held:
        offer(run)
    collector.collect(print, 0.0)
    assert [part.value for part in started] == [run]


def test_a_member_pings_only_a_relay_that_has_sent_it_nothing_lately(pool, monkeypatch):
    cluster, pings, probe = pool(shards=128), Counter(), Uplinks._probe
    world, key = cluster.world, "idle"
    monkeypatch.setattr(Uplinks, "_probe", lambda *args: (pings.update([key]), probe(*args))[1])
    world.run(world.now + 5)
    key = "busy"
    for n in range(20):
        cluster.submit(Request("scan"), f"user {n}", 0.25 * n)
    world.run(world.now + 5)
    assert pings["idle"] > 8 * 32 and pings["busy"] < pings["idle"] / 3


def test_a_relay_merges_small_runs_itself(pool, monkeypatch):
    monkeypatch.setattr(MergeTree, "task", Mock(side_effect=AssertionError))
    cluster = pool(shards=128)
    assert cluster.finish("scan").exact and cluster.node.taken["outcomes"] == 4
    assert not MergeTree.task.called
