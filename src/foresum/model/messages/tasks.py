"""What a planner asks of a worker, and what comes back.

A planner pushes `Assign`, `Recall`, `Urgency` and `Forget`. A worker pushes `Report`, with the
outcomes for all of that planner's jobs in one frame. Nothing is retried on a link: when it closes,
both ends forget the tasks that were on it. `model.messages.custody` recovers what those had made.
"""

from typing import Literal

import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace

from foresum.model.causes import Cause
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.job import Allowance
from foresum.model.messages.exchange import FragmentTask, TaskOutput
from foresum.model.plan import Plan
from foresum.model.snapshot import Page, Run
from foresum.model.synopses.excerpt import Hashing
from foresum.model.synopses.rollup import Derivation, Rollup
from foresum.model.synopses.shards import Sharding
from foresum.model.synopses.synopsis import Pack, View
from foresum.model.table import Chunk, Column, Layout

Lane = Literal["early", "sweep"]
Stage = Literal["total", "finish", "window", "answer"]
"""Of reducing large state. See `fold.reducing`."""
ALL_ROWS = 1 << 62
ROW_BYTES, USUAL_ROW_BYTES = 32, 128


def fits(rows: int, size: int, most: int) -> bool:
    """Whether a run may be sent whole. Up to a usual width, only its rows count."""
    return rows <= most and size <= most * USUAL_ROW_BYTES


def weight(table: pa.Table) -> int:
    """Its rows, as they count against `inline_rows`: a wide row counts as several."""
    return max(len(table), int(table.nbytes) // ROW_BYTES)


class JobSpec(Struct, frozen=True):
    """What a worker knows of a job."""

    user: str
    submitted: float
    plan: Plan
    layout: Layout
    lookups: dict[str, str]
    """Blob ids, by relation name."""
    partitions: int
    """How many key partitions a held run has."""
    lineage: str = ""
    """A digest of all that a scanned run depends on, besides its chunks."""
    is_racing: bool = False
    """Whether its files keep being deleted, so that those still to be read must be held open."""
    allowance: Allowance = Allowance()
    awaits: str = ""
    """The lineage of its table, if that has no samples yet and they might make it ready."""


def fragment_spec(user: str, submitted: float, time_zone: str) -> JobSpec:
    """For a job of fragments. It has no plan or layout, as each task brings its own SQL."""
    plan = Plan("", (), None, (), (), (), time_zone=time_zone)
    return JobSpec(user, submitted, plan, Layout("parquet", ()), {}, 1)


class Scan(Struct, frozen=True, tag=True):
    """Count these chunks in full, in about this order. Only chunks of one task share a run."""

    chunks: list[Chunk]
    report_every: float
    """The seconds that results may wait to be combined. At 0, each chunk is a run of its own."""
    inline_rows: int
    """A run with more rows than this is held on the worker. At 0, all are expected to be."""
    kept_rows: int = 0
    """Until it is due to be reported, a run may stay in memory and grow to so many."""


class Read(Struct, frozen=True, tag=True):
    """Aggregate the sample rows of these packs. It may be split by pack."""

    packs: list[Pack]
    rate: float
    skip: ChunkSet
    """Chunks whose rows are left out."""
    by_chunk: bool = False
    """Whether each chunk's moments are kept apart."""
    by_group: bool = True
    predict: float | None = None
    """Give the variances that a sample at this rate would have, instead of this one's own."""
    only: pa.Table | None = None
    """The keys of the groups wanted, if not all are."""
    clues: tuple[str, ...] = ()
    """Conditions to weigh one at a time, by chunk, in place of the query's own filter."""
    unsigned: tuple[int, ...] = ()
    """The terms that the summaries prove are never negative."""
    depth: int = 0
    """The one that `rate` stands for. Two can have the same rate."""
    controls: tuple[str, ...] = ()
    """Expressions whose totals are known, to be added up by chunk too."""
    within: tuple[int, ...] = ()
    """The only conjuncts of the filter that apply to those."""
    is_aiming: bool = False
    """Whether it is for pointers, which read the ranking sample in shapes of their own."""
    inline_rows: int = ALL_ROWS
    """A result with more rows than this is held on the worker."""
    fanout: int = 0
    """It stands for `Plan.fanout`, as the summaries may give a lesser one."""


class Probe(Struct, frozen=True, tag=True):
    """Aggregate random blocks of chunks that have no stored sample. It may be split by chunk."""

    chunks: list[Chunk]
    seed: int
    stride: int
    """One block is drawn from each run of this many."""
    most_groups: int = 2000
    """For each chunk. A probe that meets more gives nothing back."""
    unsigned: tuple[int, ...] = ()
    inline_rows: int = ALL_ROWS

    def share(self, chunk: Chunk) -> float:
        """Of its blocks, that are read."""
        return 1 / self.stride


class PointerRead(Read, frozen=True, kw_only=True):
    """List the blocks that these packs' rows point at. See `estimate.pointers.measure`."""

    seed: int


class BlockProbe(Probe, frozen=True, kw_only=True):
    """Total some groups in each of the blocks that pointers have chosen."""

    only: pa.Table
    blocks: dict[int, tuple[int, list[int]]]
    """By chunk id: how many blocks it has, and those to read. With none listed, all are."""

    def share(self, chunk: Chunk) -> float:
        count, chosen = self.blocks.get(chunk.id, (1, []))
        return len(chosen) / max(count, 1) or 1.0

    def choose(self, chunk: Chunk, blocks: int) -> list[int]:
        count, chosen = self.blocks.get(chunk.id, (1, []))
        if chosen and (count != blocks or not 0 <= min(chosen) <= max(chosen) < blocks):
            raise QueryError(f"{chunk.path} has other row groups than its summary says")
        return chosen or list(range(blocks))

    def part(self, chunks: list[Chunk]) -> "BlockProbe":
        return replace(self, chunks=chunks, blocks={c.id: self.blocks[c.id] for c in chunks})


def is_for_pointers(task: Read | Probe) -> bool:
    return isinstance(task, PointerRead | BlockProbe) or (isinstance(task, Read) and task.is_aiming)


class KeySpan(Struct, frozen=True):
    """Which ids to list for some distinct counts: those with keys from `low` up to `high`."""

    hashing: Hashing
    aggregates: tuple[int, ...]
    low: int
    high: int
    only: pa.Table | None = None
    """The keys of groups that have a `low` and a `high` of their own."""

    @property
    def ends(self) -> tuple[int, int]:
        """Of all groups together."""
        spans = [(self.low, self.high)] if self.high > self.low else []
        if self.only is not None and len(
            own := self.only.filter(pc.field("high") > pc.field("low"))
        ):
            spans.append((int(pc.min(own["low"]).as_py()), int(pc.max(own["high"]).as_py())))
        return min(low for low, _ in spans), max(high for _, high in spans)


class KeyRead(Read, frozen=True, kw_only=True):
    """List each group's ids in these packs of a key sample."""

    span: KeySpan


class KeyProbe(Probe, frozen=True, kw_only=True):
    """The same from chunks' files, where the sample lacks them or is thin."""

    span: KeySpan


class ExtremesRead(Read, frozen=True, kw_only=True):
    """Find each group's best values of these aggregates in packs of extremes, and the edges."""

    aggregates: tuple[int, ...]


class CoverRead(Read, frozen=True, kw_only=True):
    """Total the rows and `controls` by chunk, under as much of the filter as the rollup has."""

    rollup: Rollup

    @property
    def chunks(self) -> ChunkSet:
        return ChunkSet().union(*(pack.chunks for pack in self.packs)) - self.skip


class RollupRead(Struct, frozen=True, tag=True):
    """Count those of `chunks` that these packs of a rollup hold. It may be split by pack."""

    packs: list[Pack]
    chunks: ChunkSet
    rollup: Rollup
    derivations: list[Derivation]
    """By aggregate."""
    inline_rows: int = 0
    """A run with more rows than this is held on the worker."""
    files: dict[str, list[Chunk]] = {}
    """By pack, those of the chunks that any worker can check to be unchanged, with a `stat`."""


class TotalledSpan(Struct, frozen=True, array_like=True):
    name: str
    chunks: ChunkSet
    """These are whole blocks of the span."""
    shards: ChunkSet
    """These have all their rows."""


class ShardedTotals(Struct, frozen=True):
    """The rows of a sharded rollup that stand for some chunks."""

    name: str
    rollup: Rollup
    derivations: list[Derivation]
    columns: tuple[Column, ...]
    """The job reads these of its segments."""
    spans: tuple[TotalledSpan, ...]
    program: bytes = b""

    @property
    def chunks(self) -> ChunkSet:
        return ChunkSet().union(*(span.chunks for span in self.spans))

    @property
    def shards(self) -> ChunkSet:
        return ChunkSet().union(*(span.shards for span in self.spans))


class ShardRead(Struct, frozen=True, tag=True):
    """Count the rows of `chunks` that lie in these shards. Runs are labelled as in `units`."""

    generation: str
    spans: tuple[str, ...]
    """Together they have all of `chunks`. Their other chunks must be masked."""
    chunks: ChunkSet
    shards: list[int] = []
    sole_key: str = ""
    """The sharding's key, if the job counts nothing but these spans. A light key's rows are then
    all in one unit, so a distinct count need not list it, and a top N may drop it."""
    is_apart: bool = False
    """Whether each shard is to be a run of its own. Otherwise there is one run."""
    digest: Sharding | None = None
    """If this is set, the outcome has `digests`, but for runs that do not fit in memory."""
    inline_rows: int = 0
    """A run with more rows than this is held on the worker, under the spec's lineage."""
    files: list[Chunk] = []
    """The worker must check that these are unchanged, with a `stat`."""
    size: int = 0
    rows: int = 0
    """These two are about how much it will read, for the worker's queue."""
    program: bytes = b""
    """What `segments.translate` gave for the plan. Without it, each worker translates the plan."""
    scouts: int = 0
    """If this is set the run is empty, and its digest lists the most extreme groups, up to so many
    for each shard. See `synopses.shards.scouting`."""
    work: float = 0.0
    """The seconds of a full core that the planner expects each shard to be worth, if it says."""
    may_spare: bool = False
    """Whether runs with no digest serve only this job's exact answer. They may then leave out rows
    that add nothing to it."""
    totals: ShardedTotals | None = None
    """Each shard's part of these is counted too. A shard is then no sample of the table, and only
    the merge of all of them means anything."""


class ShardRecount(Struct, frozen=True, tag=True):
    """Count the rows of these files that each batch of shards has, without any segment."""

    chunks: list[Chunk]
    sharding: Sharding
    batches: list[ChunkSet]


class Held(Struct, frozen=True, array_like=True):
    """A run that stays on a worker, cut into the job's key partitions; or a read's table."""

    id: str
    worker: str
    chunks: ChunkSet
    """Empty if a reduce or a read made it."""
    rows: int
    size: int = 0
    """In bytes."""
    peak: int = ALL_ROWS
    """At most so many of its rows are in any one partition."""
    spare: str = ""
    """Another worker that has a copy."""


class Gather(Struct, frozen=True, tag=True):
    """Merge `span` key partitions of some disjoint runs, from `partition` on, into one run."""

    held: list[Held]
    partition: int
    span: int
    inline_rows: int = -1
    """With more rows than this, it is held. Only a whole run that is not thinned may be sent."""
    brackets: dict[str, pa.Table] = {}
    """By section: thin its quantiles' values to these, or a top N's groups."""
    sketch_rows: int = 0
    """If set, make no run, but sketch what is to be thinned in so many rows."""


class Reduce(Struct, frozen=True, tag=True):
    """Put some key partitions of runs that are disjoint and cover the table through a stage."""

    partition: int
    held: list[Held]
    span: int = 1
    """How many partitions, from `partition` on."""
    stage: Stage = "finish"
    inline: dict[str, pa.Table] = {}
    """By section, the same partitions of what the planner folded itself."""
    inline_rows: int = 0
    """The most that a digest of `total` or `finish` may have."""
    low: bytes | None = None
    high: bytes | None = None
    """In the `answer` stage, the range of sort keys."""
    step: int = 0
    """Which of the plan's `steps` the stage belongs to."""
    brackets: dict[str, pa.Table] = {}
    """In a top N's first stage, as in a `Gather`. A run that was not thinned then adds no part of a
    group that the others have dropped."""
    restarts: int = 0
    """How often the job has begun stages again. Earlier pages are no part of its answer."""
    lineage: str = ""
    """A digest of all that its inputs depend on, if the job's next owner may take its outcome."""


Measure = Read | KeyRead | ExtremesRead | CoverRead | PointerRead | Probe | KeyProbe | BlockProbe
"""The tasks whose result is a table."""


class Merge(Gather, frozen=True, kw_only=True):
    """Make one of some disjoint runs, or of the tables that parts of one read gave."""

    runs: list[Run]
    tables: list[pa.Table]
    """These two are the inputs that are not held."""
    like: Measure | None
    """For tables, the read, without its packs or chunks."""


Repeatable = Scan | Measure | ShardRecount
"""What a snapshot is verified with."""
Task = Scan | Measure | RollupRead | ShardRead | Merge | Gather | Reduce | FragmentTask


class Assign(Struct, frozen=True, tag=True):
    job: str
    """The job's id and epoch."""
    number: int
    """Names the task within the job."""
    lane: Lane
    task: Task
    spec: JobSpec | None = None
    """Sent with the job's first task on this link."""
    peers: dict[str, str] = {}
    """The addresses of the other workers that the task may need to fetch from."""
    stretch: float = 1.0
    """How many times less often than usual the worker should report while it is busy."""
    urgent: bool | None = None
    need: float = 0.0
    """These two are as in `Urgency`. Without the first, only the early lane is urgent."""


class Urgency(Struct, frozen=True, tag=True):
    """Where all of a job's tasks on a worker now stand in its queue, whatever their lane."""

    job: str
    is_urgent: bool
    """Whether the job is not yet ready."""
    need: float
    """About how many seconds of the whole pool it needs to be ready, or if it is, to be exact."""


class Recall(Struct, frozen=True, tag=True):
    """Give up to `count` chunks back from the unstarted end of a scan, or drop any other task."""

    job: str
    number: int
    count: int
    spares_begun: bool = False
    """If so, a read of shards is `Released` if it is still queued, and otherwise goes on."""


class Forget(Struct, frozen=True, tag=True):
    """Drop the job's tasks and held runs."""

    job: str
    is_over: bool = True
    """If not, the runs stay for a while, for the job's next owner."""


Order = Assign | Recall | Urgency | Forget


class Prefetch(Struct, frozen=True, tag=True):
    """Keep a pack in memory for reads to come. It is for no job, and nothing is reported."""

    pack: Pack
    peers: dict[str, str]


class Recount(Struct, frozen=True):
    """From a coordinator: redo a task. The reply is the state of its run, or its moments."""

    is_cancellable = True
    plan: Plan
    layout: Layout
    lookups: dict[str, str]
    """Blob ids, by relation name."""
    task: Repeatable
    peers: dict[str, str]
    redrawn: list[bytes] | None = None
    """If its one pack is no longer stored, each chunk's rows of it. See `synopses.redrawing`."""
    view: View | None = None
    """That pack's."""


class CellWaits(Struct, frozen=True):
    """Where a delegated task's time has gone so far, along its critical path in the cell."""

    parts: dict[str, float]
    slowest: tuple[float, str]


class Outcome(Struct, frozen=True, kw_only=True, tag=True):
    job: str
    number: int
    seconds: float = 0.0
    """The machine time that it took, throttling included."""
    waited: float = 0.0
    """The rest of its time on the worker: in the queue, paused, or fetching and storing."""
    cpu: float = 0.0
    bytes_read: int = 0
    """These two are its share of what its slices used, before any throttling."""
    in_cell: CellWaits | None = None
    """Only a relay sets it."""


class Scanned(Outcome, frozen=True):
    """Some chunks of a scan. Exactly one of the first two is set.

    From a group, its `seconds` are those that the chunks would take at full speed.
    """

    run: Run | None = None
    held: Held | None = None
    classes: dict[str, ChunkSet] = {}
    """From a group: the chunks that each class of machine scanned."""


class Released(Outcome, frozen=True):
    """The answer to every `Recall` of a scan. These chunks will not be reported."""

    chunks: ChunkSet
    late: list[str] | None = None
    """Set if a group hands them back unasked: those of its members that are late."""


class Measured(Outcome, frozen=True):
    """The result of a `Read` or `Probe`. One of the first two is set, unless it has no items."""

    moments: pa.Table | None = None
    held: Held | None = None
    items: list[str | int] | None = None
    """From a group: the ids of the packs or chunks in it. The task goes on while any is left."""


class Merged(Outcome, frozen=True):
    """What a `Merge` made. Exactly one of the three is set."""

    run: Run | None = None
    table: pa.Table | None = None
    held: Held | None = None

    @property
    def value(self) -> Run | Held | pa.Table:
        return self.run or self.held or self.table


class RolledUp(Outcome, frozen=True):
    """The run that a `RollupRead` made. Its fields are as in `Measured`."""

    run: Run | None = None
    held: Held | None = None
    items: list[str | int] | None = None


class ShardsCounted(Outcome, frozen=True):
    """The runs that a `ShardRead` made. A shard is in none if a segment is missing or damaged."""

    runs: list[Run] = []
    held: list[Held] = []
    digests: list[Run] = []
    """What an estimate needs of those runs, in tables of a bounded size."""


class Gathered(Outcome, frozen=True):
    """What a `Gather` made: a run, a held run, or sketches by section."""

    run: Run | None = None
    held: Held | None = None
    sketches: dict[str, pa.Table] = {}


class Reduced(Outcome, frozen=True):
    """What a `Reduce` made, or a task of a graph's last fragment."""

    digest: pa.Table | None
    """What the planner needs of it to finish the answer, unless that is too large."""
    pages: list[Page] = []
    """Its rows of the answer, already durable."""
    held: Held | None = None
    """What the next stage needs of it, unless this is the last."""
    marks: tuple[bytes, ...] = ()
    """Evenly spaced sort keys of `held`, if the answer can be sorted in ranges."""
    stage: Stage = "finish"


class Produced(Outcome, frozen=True):
    """The output that a `RunFragment` has left on its worker, or all that `FindOutputs` found."""

    outputs: list[TaskOutput]


class Holding(Outcome, frozen=True):
    """The runs that a worker has found or copied. See `model.messages.custody`."""

    held: list[Held]
    reduces: list[Reduce] = []
    """The tasks of earlier owners whose outcomes it has or will have, without their inputs."""


class Failed(Outcome, frozen=True):
    """A scan goes on without `chunk`, if one is named. Otherwise the task is over."""

    kind: Literal["query", "chunk", "missing", "disk", "transient", "internal"]
    """The query can never succeed; this worker cannot read `chunk`; the packs or held runs in
    `missing` cannot be had; the query has outgrown this worker's
    disk; the machine has a fault, which may pass; or the worker met a bug."""
    message: str
    chunk: int | None = None
    missing: list[str] = []
    unreached: list[str] = []
    """The holders that did not answer, and so may still have their runs."""
    may_recur: bool = False
    """Whether a transient fault names nothing that is away, and so may be the task's own doing."""
    cause: Cause = ""
    """Of a fault of the query's."""


class Report(Struct, frozen=True):
    """Also the heartbeat: sent each quarter second while the link has work, else each second."""

    outcomes: list[
        Scanned
        | Released
        | Measured
        | RolledUp
        | ShardsCounted
        | Merged
        | Gathered
        | Reduced
        | Holding
        | Produced
        | Failed
    ]
    early_backlog: float
    sweep_backlog: float
    """These two are the predicted seconds of queued work, from all planners: what a new small job
    would wait for, and the rest."""
    draining: bool = False
    urgent_backlog: float = 0.0
    """The part of both that a job which is not ready should expect to wait for."""
    users: int = 0
    """How many have work queued."""
    spent: dict[str, float] = {}
    """By job, the price of the machine time that this link's tasks took since the last report."""
    read_backlog: float = 0.0
    """The part of the `early_backlog` that even a read of a rollup would wait for."""
    pace: float = 0.0
    """In crowds, the predicted seconds that it gets done in a second. It is 0 if unknown."""


class SinceProgress(Struct, frozen=True):
    """Asks a worker for the seconds since it last saw any of its table work make progress."""
