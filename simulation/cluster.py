"""A whole simulated cluster, and the analysts who use it."""

import random
from collections.abc import Callable
from functools import partial
from typing import cast

import pyarrow as pa
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.config import Config, Member
from foresum.model.job import ANSWERS_EDITION, Job, Request
from foresum.model.synopses.synopsis import Pack
from foresum.model.table import Chunk, Layout, Table
from simulation.checker import Checker, History
from simulation.network import Network
from simulation.owners import Coordinator, Quorum
from simulation.planners import PlannerNode
from simulation.workers import Machine, Worker
from simulation.workload import Workload
from simulation.world import World, require

RESUBMIT = 1.0
BYTES_S = 125e6
STARTING = 1e-4
"""By then every planner exists."""


def table_of(sizes: list[int], holders: Callable[[], tuple[str, ...]] = tuple) -> Table:
    chunks = [Chunk(i, f"{i}.parquet", "", size, holders()) for i, size in enumerate(sizes)]
    return Table("t", Layout("parquet", ()), chunks, pa.table({}))


def layer_of(table: Table, layer: int, packs: int, rows: int) -> list[Pack]:
    """They have no holders yet. `rows` is for each pack."""
    ids, count = list(table.by_id), len(table.chunks)
    spans = [ChunkSet(ids[count * p // packs : count * (p + 1) // packs]) for p in range(packs)]
    empty = Pack("", "estimate", layer, ChunkSet(), rows, 40 * rows, ())
    return [replace(empty, id=f"pack-{layer}-{p}", chunks=s) for p, s in enumerate(spans) if s]


class Cluster:
    planner_kind: Callable[..., PlannerNode] = PlannerNode
    checker_kind = Checker
    shrink = 32
    hold_seconds = 0.0
    """For which a job's record waits for its answer."""

    def __init__(
        self,
        world: World,
        load: Workload,
        machines: list[Machine],
        coordinators: int = 1,
        planners_each: int = 1,
    ) -> None:
        """Make it within `load.installed()`."""
        self.world, self.load, self.checker = world, load, self.checker_kind(world, load)
        self.network, self.quorum = (
            Network(world, BYTES_S, self.shrink),
            Quorum(world, self.checker),
        )
        self.machines = {machine.name: machine for machine in machines}
        self.coordinators = [f"c{n}" for n in range(coordinators)]
        self.planners = [f"{c}.p{n}" for c in self.coordinators for n in range(planners_each)]
        members = (Member(name, self.network.host(name).address) for name in self.coordinators)
        self._config = Config(tuple(members), planners_each, tuning=world.tuning)
        random.seed(world.random.random())
        for name in [*self.coordinators, *self.machines]:
            self.start(name)
        world.run(world.now + STARTING)

    def start(self, name: str) -> None:
        """Start a coordinator or a worker with nothing in memory, unless it is running."""
        network, config, nodes = self.network, self._config, self.world.nodes
        if name in nodes and nodes[name].is_alive:
            return
        if name in self.machines:
            Worker(network, config, self.machines[name], self.load)
        else:
            spawn = partial(
                self.planner_kind, network, config, load=self.load, checker=self.checker
            )
            member = config.coordinators[self.coordinators.index(name)]
            Coordinator(network, config, member, self.quorum, spawn)

    def submit(self, request: Request, user: str = "ann", after: float = 0.0) -> History:
        id = f"j{len(self.checker.jobs)}"
        job = Job(id, user, self.world.now + after, request, "t", None, edition=ANSWERS_EDITION)
        history = self.checker.jobs[id] = History(job)
        self.world.after(after, None, self._try_to_submit, history)
        return history

    def cancel(self, history: History) -> None:
        history.was_cancelled = True
        coordinator = self.any_coordinator()
        coordinator.later(0.0, coordinator.cancel, history.job.id)

    def any_coordinator(self) -> Coordinator:
        return cast(Coordinator, self.world.nodes[self.world.random.choice(self.coordinators)])

    def unfinished(self) -> list[str]:
        jobs = self.checker.jobs.items()
        return [id for id, job in jobs if not job.progress or job.progress.state == "running"]

    def leftovers(self) -> list[str]:
        """The nodes that still keep something for a job."""
        nodes = self.world.nodes
        workers = [nodes[name] for name in self.machines if nodes[name].is_alive]
        planners = [nodes[name] for name in self.planners if nodes[name].is_alive]
        busy = [worker.name for worker in workers if not worker.is_idle]
        return busy + [node.name for node in planners if node.planner.jobs]

    def settle(self, seconds: float) -> None:
        """Liveness: within so long every job ends, and then leaves nothing behind."""
        give_up = self.world.now + seconds
        while (late := self.unfinished() or self.leftovers()) and self.world.now < give_up:
            self.world.run(self.world.now + 0.25)
        require(not late, "{} did not finish", late)

    def _try_to_submit(self, history: History) -> None:
        """A client that has no answer tries again, at any coordinator."""
        if history.progress is None:
            coordinator = self.any_coordinator()
            submit = partial(coordinator.submit, seconds=self.hold_seconds)
            coordinator.later(self.world.latency(), submit, history.job)
            self.world.after(RESUBMIT, None, self._try_to_submit, history)
