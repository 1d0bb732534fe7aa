"""What can go wrong. Each fault picks its own victim, lasts `seconds`, and then mends itself."""

from collections.abc import Callable
from typing import cast

from simulation.cluster import Cluster
from simulation.owners import LEDGER
from simulation.workers import Worker

FAULTS: list[Callable[[Cluster, float], None]] = []


GROUP_FAULTS: list[Callable[[Cluster, float], None]] = []
"""These are drawn as well, in pools that have cells."""


def cell_fault(cause: Callable[[Cluster, float], None]) -> Callable[[Cluster, float], None]:
    GROUP_FAULTS.append(cause)
    return cause


def fault(cause: Callable[[Cluster, float], None]) -> Callable[[Cluster, float], None]:
    FAULTS.append(cause)
    return cause


@fault
def kill_worker(cluster: Cluster, seconds: float) -> None:
    _kill(cluster, _worker(cluster).name, seconds)


@fault
def kill_owner(cluster: Cluster, seconds: float) -> None:
    _kill(cluster, cluster.any_coordinator().name, seconds)


@fault
def kill_planner(cluster: Cluster, _: float) -> None:
    cluster.world.nodes[cluster.world.random.choice(cluster.planners)].kill()


@fault
def pause_worker(cluster: Cluster, seconds: float) -> None:
    _worker(cluster).pause(seconds)


@fault
def pause_owner(cluster: Cluster, seconds: float) -> None:
    cluster.any_coordinator().pause(seconds)


@fault
def pause_planner(cluster: Cluster, seconds: float) -> None:
    cluster.world.nodes[cluster.world.random.choice(cluster.planners)].freeze(seconds)


@fault
def slow_worker(cluster: Cluster, seconds: float) -> None:
    machine = _worker(cluster).machine
    machine.slow_until = max(machine.slow_until, cluster.world.now + seconds)


@fault
def slow_executors(cluster: Cluster, seconds: float) -> None:
    planner = cluster.world.nodes[cluster.world.random.choice(cluster.planners)]
    planner.slow_until = cluster.world.now + seconds


@fault
def fill_disk(cluster: Cluster, seconds: float) -> None:
    _set(cluster, _worker(cluster).machine, "is_full", True, seconds, back=False)


@fault
def drain_worker(cluster: Cluster, seconds: float) -> None:
    worker = _worker(cluster)
    worker.later(0.0, worker.process.drain)
    cluster.world.after(seconds, None, _kill, cluster, worker.name, 0.1)


@fault
def slow_network(cluster: Cluster, seconds: float) -> None:
    _set(cluster, cluster.world, "delay", 0.3, seconds, back=0.001)


@fault
def cut_worker(cluster: Cluster, seconds: float) -> None:
    _cut(cluster, _worker(cluster).name, [*cluster.planners, *cluster.machines], seconds)


@fault
def cut_owner(cluster: Cluster, seconds: float) -> None:
    """Its planners keep their workers, so they go on beside the job's next owner."""
    _cut(cluster, cluster.any_coordinator().name, [LEDGER, *cluster.coordinators], seconds)


@fault
def close_link(cluster: Cluster, _: float) -> None:
    worker = _worker(cluster)
    if worker.ends:
        end = cluster.world.random.choice(list(worker.ends))
        end = cluster.world.random.choice([end, end.far])
        end.node.later(0.0, end.abort)


@fault
def trouble_ledger(cluster: Cluster, seconds: float) -> None:
    def mend() -> None:
        cluster.quorum.troubles -= 1

    cluster.quorum.troubles += 1
    cluster.world.after(seconds, None, mend)


@fault
def usurp(cluster: Cluster, _: float) -> None:
    """A coordinator wrongly takes a job's owner for dead."""
    coordinator = cluster.any_coordinator()
    coordinator.later(0.0, coordinator.adopt, cluster.world.random.choice([*cluster.checker.jobs]))


@fault
def lose_held_run(cluster: Cluster, _: float) -> None:
    if held := _worker(cluster).held:
        del held[cluster.world.random.choice(list(held))]


@fault
def lose_packs(cluster: Cluster, _: float) -> None:
    chance, synopsis = cluster.world.random, cluster.load.synopsis
    if synopsis and synopsis.packs:
        pack = chance.choice(synopsis.packs)
        for name in pack.holders[: chance.randint(1, 2)]:
            cluster.machines[name].lost_packs.add(pack.id)


def lose_shard(cluster: Cluster, _: float) -> None:
    """It is drawn as well, for tables that have shards."""
    assert cluster.load.synopsis and cluster.load.synopsis.shards
    chance = cluster.world.random
    shard, holders = chance.choice(list(enumerate(cluster.load.synopsis.shards.holders)))
    for name in holders[: chance.randint(1, 2)]:
        cluster.machines[name].lost_shards.add(shard)


@fault
def spoil_chunk(cluster: Cluster, _: float) -> None:
    chance = cluster.world.random
    chunk = chance.choice(cluster.load.table.chunks)
    readers = chunk.holders or list(cluster.machines)
    for name in chance.sample(readers, chance.choice([1, 1, len(readers)])):
        cluster.machines[name].unreadable.add(chunk.id)
        cluster.checker.spoil(chunk.id, name)


@fault
def cancel_job(cluster: Cluster, _: float) -> None:
    cluster.cancel(cluster.world.random.choice(list(cluster.checker.jobs.values())))


@cell_fault
def kill_relay(cluster: Cluster, seconds: float) -> None:
    _kill(cluster, _cell(cluster)[0], seconds)


@cell_fault
def pause_relay(cluster: Cluster, seconds: float) -> None:
    cluster.world.nodes[_cell(cluster)[0]].pause(seconds)


@cell_fault
def cut_relay(cluster: Cluster, seconds: float) -> None:
    relay, *members = _cell(cluster)
    _cut(cluster, relay, cluster.world.random.choice([members, cluster.planners]), seconds)


@cell_fault
def kill_cell(cluster: Cluster, seconds: float) -> None:
    for name in _cell(cluster):
        _kill(cluster, name, seconds)


@cell_fault
def pause_cell(cluster: Cluster, seconds: float) -> None:
    for name in _cell(cluster):
        cluster.world.nodes[name].pause(seconds)


@cell_fault
def cut_cell(cluster: Cluster, seconds: float) -> None:
    inside = _cell(cluster)
    others = [name for name in [*cluster.planners, *cluster.machines] if name not in inside]
    paths = {path for a in inside for b in others for path in ((a, b), (b, a))}
    cluster.world.cuts |= paths
    cluster.world.after(seconds, None, cluster.world.cuts.difference_update, paths)


def _cell(cluster: Cluster) -> list[str]:
    """The members of one that has work, if any has. The first is its relay."""
    pools = [cluster.world.nodes[name].planner.pool for name in cluster.planners]
    cells = [cell for pool in pools for cell in pool.cells.values() if cell.riders]
    if not cells:
        return [_worker(cluster).name]
    cell = cluster.world.random.choice([cell for cell in cells if cell.tasks] or cells)
    return [cell.relay, *sorted({rider.name for rider in cell.riders} - {cell.relay})]


def _worker(cluster: Cluster) -> Worker:
    return cast(Worker, cluster.world.nodes[cluster.world.random.choice(list(cluster.machines))])


def _kill(cluster: Cluster, name: str, seconds: float) -> None:
    world = cluster.world
    world.nodes[name].kill(quietly=name in cluster.machines and world.random.random() < 0.3)
    world.after(seconds, None, cluster.start, name)


def _set(cluster: Cluster, on: object, name: str, to: object, seconds: float, back: object) -> None:
    setattr(on, name, to)
    cluster.world.after(seconds, None, setattr, on, name, back)


def _cut(cluster: Cluster, name: str, others: list[str], seconds: float) -> None:
    """One way, the other or both, from all the others or from some."""
    world, chance = cluster.world, cluster.world.random
    share = chance.choice([0.5, 1])
    outward = {(name, other) for other in others if other != name and chance.random() < share}
    inward = {(other, name) for _, other in outward}
    paths = chance.choice([outward, inward, outward | inward])
    world.cuts |= paths
    world.after(seconds, None, world.cuts.difference_update, paths)
