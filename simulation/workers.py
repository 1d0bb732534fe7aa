"""A worker: the real process, with stand-ins for its executors, its disk and its packs."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, cast

from foresum import fold
from foresum.model import pieces
from foresum.model.codec import encode
from foresum.model.config import Config
from foresum.model.errors import ChunkError, Unavailable
from foresum.model.machine import MachineClass
from foresum.model.messages.custody import CopyRuns
from foresum.model.messages.exchange import FragmentTask
from foresum.model.messages.labels import RunLabel
from foresum.model.messages.tasks import (
    Gather,
    Held,
    Merge,
    Probe,
    Read,
    Reduce,
    RollupRead,
    Scan,
    ShardRead,
    weight,
)
from foresum.model.pieces import Fetch, Lease, Piece, PiecesMissing, RunRows, job_lease
from foresum.model.snapshot import Page, Run
from foresum.pieces.fetching import Caller, Wanted
from foresum.worker import costs, node
from foresum.worker.storage import custody
from foresum.worker.storage.transfers import caller_of
from foresum.worker.work import (
    Abort,
    Inputs,
    Pause,
    Product,
    Result,
    Resume,
    ShardRuns,
    Slice,
    Store,
    Work,
)
from simulation.network import Network, Process
from simulation.workload import Workload
from simulation.world import this_node

SLOWDOWN = 20
ROW_BYTES = 16


@dataclass
class Machine:
    """What outlives a worker process."""

    name: str
    kind: MachineClass
    slow_until: float = 0.0
    unreadable: set[int] = field(default_factory=set)
    lost_packs: set[str] = field(default_factory=set)
    lost_shards: set[int] = field(default_factory=set)
    is_full: bool = False
    """Whether its steps fail, as on a full disk."""


class Worker(Process):
    def __init__(self, network: Network, config: Config, machine: Machine, load: Workload) -> None:
        super().__init__(network, machine.name, machine.name)
        self.machine, self.load = machine, load
        self.held: dict[str, str] = {}
        """The job of each run that it has."""
        self.labels: dict[str, RunLabel] = {}
        self.within(self._boot, config)

    @property
    def is_idle(self) -> bool:
        """Whether it keeps nothing for any job."""
        is_leading = not self.process._relay.is_idle
        return self.process._core.is_idle and not (self.held or is_leading)

    def fill(self) -> None:
        """It stands for its own executors."""

    def close(self) -> None:
        self.world.after(0.0, None, self.kill)

    def _boot(self, config: Config) -> None:
        kind, executors = self.machine.kind, cast(Any, self)
        self.process = node.Worker(config, self.name, Path(), kind, Path(), executors)
        self.create_task(self.process.run(f"{self.host.address}:0"))


class Fetched(pieces.Fetched, frozen=True):
    absent_bytes: int = 0


class PieceServer:
    def __init__(self, _: object) -> None:
        self._node = cast(Worker, this_node())
        self.readers: dict[type, object] = {}
        self.openers: dict[str, object] = {}

    async def serve(self, request: Fetch) -> Fetched:
        """The `end` of a request's selection says how large its reply is."""
        missing = [id for id in request.ids if id not in self._node.held]
        return Fetched([], missing=missing, absent_bytes=cast(RunRows, request.select).end)

    async def pieces_of(self, lease: Lease) -> list[Piece]:
        return [Piece(id, 0, 0, encode(self._node.labels[id])) for id in self._ids(lease)]

    async def remove(self, _: Lease, ids: list[str]) -> None:
        for id in ids:
            self._node.held.pop(id, None)

    def release(self, lease: Lease) -> None:
        for id in self._ids(lease):
            del self._node.held[id], self._node.labels[id]

    def has_jobs(self) -> bool:
        return bool(self._node.held)

    def _ids(self, lease: Lease) -> list[str]:
        return [id for id, job in self._node.held.items() if job_lease(job) == lease]


class Transfers:
    """Runs are fetched over real links, as so many bytes. Packs and pages are only looked for."""

    def __init__(self, host: node.Worker) -> None:
        self._host, self._node, self._world = host, cast(Worker, this_node()), this_node().world

    async def prepare(self, work: Work) -> Inputs:
        task, lacking, unreached = work.task, [], []
        if isinstance(task, Read):
            lacking = [pack.id for pack in task.packs if not self._can_have(work, pack)]
        elif isinstance(task, Gather | Reduce):
            runs = defaultdict[str, list[Held]](list)
            for run in task.held:
                runs[run.worker].append(run)
            fetches = [self._fetch(work, task, holder, held) for holder, held in runs.items()]
            replies = dict(zip(runs, await asyncio.gather(*fetches), strict=True))
            unreached = [holder for holder, missing in replies.items() if missing is None]
            lacking = [id for missing in replies.values() for id in missing or ()]
            lacking += [run.id for holder in unreached for run in runs[holder]]
        if lacking:
            kind = type(task).__name__.lower()
            self._world.note("a pack was lacking" if kind == "read" else f"a {kind} lacked a run")
            raise PiecesMissing("some inputs cannot be had", lacking, unreached)
        return Inputs({}, [])

    async def prefetch(self, _: object) -> None:
        self._world.note("a pack was fetched ahead")

    async def store(self, order: Store) -> list[Page]:
        await asyncio.sleep(4 * self._world.latency())
        if self._node.machine.is_full:
            raise Unavailable("the pages were not stored")
        pages = order.partition.pages
        return [Page(path.read_bytes().hex(), rows) for path, rows in pages]  # named by content

    def _can_have(self, work: Work, pack: Any) -> bool:
        me, world = self._node.name, self._world
        keepers = [name for name in pack.holders if name in work.peers and world.answers(me, name)]
        return any(pack.id not in world.nodes[name].machine.lost_packs for name in [me, *keepers])

    async def _fetch(
        self, work: Work, task: Gather | Reduce, holder: str, held: list[Held]
    ) -> list[str] | None:
        """The ids of the runs that the holder lacks, or None if it cannot be reached."""

        async def ignore(_: pieces.Fetched) -> None:
            """The rows are absent."""

        if holder == self._node.name:
            return [run.id for run in held if run.id not in self._node.held]
        part = min(task.span / work.job.spec.partitions, 1.0)
        size = int(part * ROW_BYTES * sum(run.rows for run in held))
        held = [run for run in held if run.id not in self._node.held]
        wanted = [Wanted(r.id, [*filter(None, (holder, r.spare))], size // len(held)) for r in held]
        fetcher, lease = self._host.pieces.fetcher, job_lease(work.job.name)
        try:
            await fetcher.fetch(caller_of(work), lease, wanted, RunRows(0, size), ignore)
        except PiecesMissing as missing:
            return None if missing.unreached else missing.ids
        return []


class Custody(custody.Custody):
    """A copy is fetched over a real link, as so many bytes."""

    async def _has_room(self, order: CopyRuns) -> bool:
        return not this_node().machine.is_full

    async def _copy(self, order: CopyRuns, run: Held) -> None:
        async def keep(reply: pieces.Fetched) -> None:
            if not reply.missing:
                here.held[run.id], here.labels[run.id] = order.job, RunLabel(run, "")

        here, wanted = this_node(), [Wanted(run.id, [run.worker], run.size)]
        caller, rows = Caller(order.peers), RunRows(0, ROW_BYTES * run.rows)
        await self._pieces.fetcher.fetch(caller, job_lease(order.job), wanted, rows, keep)


class Runner:
    def __init__(self, *parts: Any) -> None:
        self._finished: Callable[[Slice, Result], object] = parts[-1]
        self._node = cast(Worker, this_node())
        self._load = self._node.load
        self._computing: dict[Slice, tuple[float, Result]] = {}
        self._paused: dict[Slice, tuple[float, Result]] = {}
        """With each slice's result, when it will finish, and for how long it has yet to run."""

    def start(self, begun: Slice) -> None:
        self._compute(begun, *self._perform(begun))

    def steer(self, order: Pause | Resume | Abort) -> None:
        if isinstance(order, Pause):
            due, result = self._computing.pop(order.slice)
            self._paused[order.slice] = due - self._node.world.now, result
        elif isinstance(order, Resume):
            self._compute(order.slice, *self._paused.pop(order.slice))
        else:
            slices = self._paused if order.slice in self._paused else self._computing
            self._compute(order.slice, 0.0, slices.pop(order.slice)[1])

    def _compute(self, begun: Slice, seconds: float, result: Result) -> None:
        stint = self._computing[begun] = self._node.world.now + seconds, result
        self._node.later(max(seconds, 0.0), self._finish, begun, stint)

    def _finish(self, ended: Slice, stint: tuple[float, Result]) -> None:
        if self._computing.get(ended) is stint:
            self._finished(ended, self._computing.pop(ended)[1])

    def _perform(self, step: Slice) -> tuple[float, Result]:
        """How long the step runs for, and its result."""
        work, machine = step.works[0], self._node.machine
        if isinstance(work.task, Scan):
            cpu, size = self._load.cost([w.job.spec.plan for w in step.works], step.chunks)
        else:
            cpu, size = costs.predict(machine.kind, work) * machine.kind.cpu, 0
        cpu *= self._node.world.random.uniform(0.8, 1.2)
        slow_for = max(0.0, machine.slow_until - self._node.world.now) * machine.kind.cpu
        cpu += min(cpu * SLOWDOWN, slow_for) * (1 - 1 / SLOWDOWN)
        error: Exception | None = OSError("the disk is full") if machine.is_full else None
        for chunk in work.task.chunks if isinstance(work.task, Probe) else step.chunks:
            if chunk.id in machine.unreadable or self._node.name not in (
                chunk.holders or [self._node.name]
            ):
                error = ChunkError(f"cannot read {chunk.path}")
                error.chunk = chunk.id
        products = [] if error else [self._product(w, step) for w in step.works]
        return cpu, Result(cpu, size, products, error)

    def _product(self, work: Work, step: Slice) -> Product:
        task, spec, load = work.task, work.job.spec, self._load
        if isinstance(task, Reduce):
            partition = load.reduce(spec, task, self._node.name)
            self._keep(work, partition.held)
            return partition
        if isinstance(task, ShardRead):
            return self._count_shards(work, task)
        if isinstance(task, Read | Probe):
            made = self._send_or_hold(work, load.measure(spec.plan, task))
        elif isinstance(task, RollupRead):
            ids = [id for pack in task.packs for id in pack.chunks & task.chunks]
            made = self._send_or_hold(
                work, load.scan(spec.plan, [load.table.by_id[i] for i in ids])
            )
        elif isinstance(task, Merge):
            made = self._send_or_hold(work, load.combine(spec, task))
        elif isinstance(task, Gather):
            made = load.gather(spec, task, self._node.name)
        else:
            assert isinstance(task, Scan)
            made = load.scan(spec.plan, step.chunks)
            if work.run is not None:
                made = fold.merge(load.engine, spec.plan, [work.run, made])
            if len(made.state) > min(0 if work.is_reporting else task.kept_rows, load.most_inline):
                made = self._send_or_hold(work, made)
        self._keep(work, made)
        return made

    def _count_shards(self, work: Work, task: ShardRead) -> ShardRuns:
        machine, load = self._node.machine, cast(Any, self._load)
        shards = [shard for shard in task.shards if shard not in machine.lost_shards]
        if len(shards) < len(task.shards):
            self._node.world.note("a shard was lacking")
        if not shards:
            return ShardRuns([], [], [])
        run = load.count_shards(work.job.spec.plan, task, shards)
        if task.scouts:  # as in the product, their blank run is never held
            return ShardRuns([run], [], [run])
        made, digests = self._send_or_hold(work, run), [run] if task.digest else []
        self._keep(work, made)
        if isinstance(made, Held):
            return ShardRuns([], [made], digests)
        return ShardRuns([cast(Run, made)], [], digests)

    def _send_or_hold(self, work: Work, made: Any) -> Product:
        assert not isinstance(work.task, FragmentTask)
        load, most = self._load, work.task.inline_rows
        if not isinstance(made, Run):
            return made if weight(made) <= most else load.hold_table(made, self._node.name)
        is_small = weight(made.state) <= most and len(made.state) <= load.most_inline
        is_sent = is_small or not len(made.state)
        return made if is_sent else load.hold(work.job.spec, made, self._node.name)

    def _keep(self, work: Work, made: object) -> None:
        if isinstance(made, Held):
            self._node.held[made.id] = work.job.name
            is_counted = isinstance(work.task, Scan | ShardRead)
            self._node.labels[made.id] = RunLabel(made, work.job.spec.lineage * is_counted)
