"""Stand-ins for all that runs DuckDB, which record what was counted and compute nothing.

A state is the list of the chunks that went into it, repeats and all, and moments are the list of
what was sampled. Nothing here refuses a double count, so one reaches the snapshot and is seen.
"""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from copy import copy
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain
from math import inf
from types import SimpleNamespace
from typing import Any, NamedTuple, cast

import numpy as np
import pyarrow as pa
from msgspec import structs

from foresum import fold, scan
from foresum.estimate import Estimate, Ranking
from foresum.estimate.shards import Forecast
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import (
    BlockProbe,
    Gather,
    Held,
    JobSpec,
    Merge,
    Probe,
    Read,
    Reduce,
    Reduced,
    RollupRead,
    ShardRead,
    Stage,
)
from foresum.model.plan import Output, Plan
from foresum.model.snapshot import Answer, Manifest, Run
from foresum.model.synopses.rollup import Rollup
from foresum.model.synopses.synopsis import Pack, Synopsis
from foresum.model.table import Chunk, Table
from foresum.model.units import shards_in, units_of
from foresum.planner.compute import checkpoint, computations
from foresum.planner.shards import reads as shard_reads
from foresum.planner.shards import waves as shard_waves
from foresum.planner.shards.routes import ShardRoutes
from foresum.planner.stage import RunningStage
from foresum.synopses.access import Paths
from foresum.synopses.bids import Inquiry
from foresum.synopses.shards import access, scouting
from simulation import operating
from simulation.patching import patched
from simulation.sharding import as_chunks, parts_of
from simulation.world import require

REFERENCE_BYTES, WAVE_CHUNKS = 64_000_000, 1000
FUSED_CPU, FUSED_CPU_EACH = 0.09, 0.0011
"""What a shared scan of a reference chunk takes, and what each job in it adds."""


@dataclass(frozen=True)
class Query:
    """How a query behaves."""

    cpu: float = 0.025
    """For a reference chunk."""
    share: float = 0.15
    """Of a chunk's bytes, that it reads."""
    depth: int = 0
    """The layer of the sample that it must read down to."""
    needs: int | None = 0
    """The top-ranked chunks that it must scan to be ready. At None, it never is."""
    rows: int = 10
    """Of a run over one chunk."""
    groups: int = 10
    """The most rows of any run."""
    moments: int = 10
    """The rows that a read gives."""
    pruned: int = 0
    """So many of the first chunks are."""
    is_covered: bool = False
    """Whether that is known only once a read has come back."""
    rereads: bool = True
    """Whether each round reads the samples again."""
    stages: tuple[Stage, ...] = ("finish",)
    has_quantile: bool = False
    is_scouted: bool = False
    is_rolled: bool = False
    """Whether it reads the `rollup`, for the chunks that it has."""
    is_cheap: bool = False
    """Whether its exact answer costs too little for deeper reads to pay."""
    waves: int = 0
    """Of row groups that pointers choose, once its deepest sample is read."""


NARROWED = b"the winners"


@dataclass(frozen=True, slots=True)
class State:
    counted: tuple[int, ...]
    rows: int
    partitions: range | None = None
    """Which key partitions these rows are of, unless all."""
    stages: int = 0
    """How many of the reduce they have been through."""
    is_narrowed: bool = False
    """Whether it has only the groups that scouts chose."""

    def __len__(self) -> int:
        return self.rows

    @property
    def nbytes(self) -> int:
        return 16 * self.rows

    def get_total_buffer_size(self) -> int:
        return self.nbytes


@dataclass(frozen=True, slots=True)
class Moments:
    names: list[Any]
    """Of the packs or chunks that went into them."""
    rows: int

    def __len__(self) -> int:
        return self.rows

    @property
    def nbytes(self) -> int:
        return 64 * self.rows


class Cells(NamedTuple):
    states: list[State]
    sampled: tuple[int, ...] = ()
    """The chunks whose first layer or probe was used."""
    nbytes: int = 0


class Counting:
    most_inline = inf

    def __init__(self, table: Table, synopsis: Synopsis | None, queries: dict[str, Query]) -> None:
        """`queries` are by their SQL, which is only a name."""
        self.engine = self
        self.table, self.synopsis, self.queries = table, synopsis, queries
        self.rollup: list[Pack] = []
        self._held: dict[str, State] = {}
        self._tables: dict[str, Moments] = {}

    @contextmanager
    def installed(self) -> Iterator[None]:
        with (
            operating.installed(),
            patched(shard_waves, **self._waves),
            patched(ShardRoutes, _is_worth_scouting=lambda own, *_: self._is_scouted(own)),
            patched(scouting, is_safe=lambda *_: True, narrowed=self._narrowed),
            patched(shard_reads, contest_of=self._may_be_scouted),
            patched(RunningStage, _adopt=self._checked(RunningStage._adopt)),
            patched(computations, compile_query=self.compile, Estimator=self.estimator),
            patched(computations, _prepare=partial(self._prepare, computations._prepare)),
            patched(computations, columns_read=lambda _, __, tables, ___: tables),
            patched(checkpoint, save=_copy_of_last, load=_copy_of_last),
            patched(scan, fuse_key=lambda plan: plan.table),
            patched(fold, empty=self.empty, merge=self.merge, split=self.split, select=self.select),
            patched(fold, stages_of=lambda plan: self.query(plan).stages),
            patched(fold, thinnable=lambda plan: self.query(plan).has_quantile),
            patched(fold, find_brackets=self.find_brackets),
            patched(fold, finish=self.finish, finish_digests=self.finish_digests),
        ):
            yield

    def use_time_zone(self, zone: str) -> None:
        """The one method of an engine that is called outside the stand-ins."""

    def compile(self, _: object, request: Any, table: str, *__: object) -> Plan:
        return Plan(table, (), request.sql, (), (), (Output("n", "n", is_measure=True),))

    def _prepare(self, usual: Any, *args: Any) -> computations.Prepared:
        engine, source, plan, scanned, quick = args
        if self.synopsis and self.synopsis.shards:
            pruned = self._pruned_at_once(plan)
            wanted = self.table.everything - pruned - scanned
            inquiry = Inquiry(engine, plan, self.table, self.synopsis, wanted, pruned)
            if path := access.choose(inquiry, wanted)[0]:
                progress = computations.Progress(None, [], False, False)
                return computations.Prepared(plan, pruned, progress, Paths(shards=path))
            source = replace(source, synopsis=structs.replace(self.synopsis, shards=None))
        chunks = ChunkSet().union(*(pack.chunks for pack in self.rollup)) - scanned
        if not (self.query(plan).is_rolled and chunks):
            return cast(computations.Prepared, usual(engine, source, plan, scanned, quick))
        packs = [pack for pack in self.rollup if pack.chunks.intersect(chunks)]
        paths = Paths([RollupRead(packs, chunks, Rollup((), (), "", 1, ()), [])])
        return computations.Prepared(
            plan, ChunkSet(), computations.Progress(None, [], False, False), paths
        )

    def query(self, plan: Plan) -> Query:
        return self.queries[str(plan.filter)]

    def estimator(self, _: object, plan: Plan, *__: object) -> "Guesser":
        return Guesser(self.query(plan), self.table, self.synopsis)

    def empty(self, *_: object) -> Run:
        return Run(ChunkSet(), State((), 0))

    def merge(self, _: object, plan: Plan, runs: list[Run]) -> Run:
        states = [run.state for run in runs]
        require(all(state.partitions is None for state in states), "a part of a run was sent")
        chunks = ChunkSet.union(ChunkSet(), *(run.chunks for run in runs))
        return Run(chunks, self._merged(plan, states))

    def split(self, _: object, __: Plan, run: Run, ___: int) -> list[fold.Block]:
        return [fold.Block("groups", run.state)]

    def select(self, blocks: list[fold.Block], first: int, end: int) -> dict[str, State]:
        return {b.section: replace(b.rows, partitions=range(first, end)) for b in blocks}

    def find_brackets(
        self, _: object, plan: Plan, sketches: list[dict[str, State]], rest: list[fold.Block]
    ) -> dict[str, State]:
        states = [*(each["values"] for each in sketches), *(block.rows for block in rest)]
        counted = self._chunks_in(self._merged(plan, states))
        wanted = self.table.ids[self.query(plan).pruned :].tolist()
        if self.query(plan).is_covered:  # some may have been scanned before they could be pruned
            wanted = sorted({*wanted, *counted})
        require(counted == wanted, "brackets were found from {}", counted)
        return {"values": State((), 1)}

    def finish(self, _: object, __: Plan, run: Run, *___: object) -> Answer:
        return Answer(Cells([run.state]), [], True)

    def finish_digests(self, _: object, __: Plan, parts: list[Reduced], *___: object) -> Answer:
        digests: list[Any] = [part.digest for part in parts]
        self._require_tiling(digests)
        return Answer(Cells(digests), [], True)

    def hold(self, spec: JobSpec, run: Run, worker: str) -> Held:
        id = f"run-{len(self._held)}"
        self._held[id] = run.state
        return Held(id, worker, run.chunks, len(run.state), run.state.nbytes)

    def hold_table(self, table: Moments, worker: str) -> Held:
        id = f"table-{len(self._tables)}"
        self._tables[id] = table
        return Held(id, worker, ChunkSet(), len(table), table.nbytes)

    def combine(self, spec: JobSpec, task: Merge) -> Run | Moments:
        if task.like is None:
            held = [Run(run.chunks, self._held[run.id]) for run in task.held]
            return self.merge(None, spec.plan, [*task.runs, *held])
        tables = [*task.tables, *(self._tables[run.id] for run in task.held)]
        return Moments([name for table in tables for name in table.names], len(tables[0]))

    def gather(self, spec: JobSpec, task: Gather, worker: str) -> Run | Held | dict[str, State]:
        state = self._fold(spec, task, [self._held[run.id] for run in task.held])
        if task.sketch_rows:
            return {"values": state}
        if task.brackets:
            state = replace(state, rows=state.rows // 100 + 1)
        run = Run(ChunkSet.union(ChunkSet(), *(run.chunks for run in task.held)), state)
        return run if len(state) <= task.inline_rows else self.hold(spec, run, worker)

    def reduce(self, spec: JobSpec, task: Reduce, worker: str) -> fold.Partition:
        stages, self._partitions = self.query(spec.plan).stages, spec.partitions
        states = [*(self._held[run.id] for run in task.held), *task.inline.values()]
        done = stages.index(task.stage)
        require({state.stages for state in states} == {done}, "stages were mixed or skipped")
        if done:
            self._require_tiling(states)
            require(len({tuple(sorted(s.counted)) for s in states}) == 1, "partitions differ")
            states = [State(states[0].counted, sum(map(len, states)))]
        wanted = range(task.partition, task.partition + task.span)
        state = replace(self._fold(spec, task, states), partitions=wanted, stages=done + 1)
        digest = replace(state, rows=1)
        if task.stage == stages[-1]:
            return fold.Partition(digest, [], stage=task.stage)
        held = self.hold(spec, Run(ChunkSet(), state), worker)
        is_small = len(state) <= task.inline_rows
        return fold.Partition(digest if is_small else None, [], held, stage=task.stage)

    def _merged(self, plan: Plan, states: list[State]) -> State:
        counted = tuple(chain.from_iterable(state.counted for state in states))
        return State(counted, min(sum(map(len, states)), self.query(plan).groups))

    def _fold(self, spec: JobSpec, task: Gather | Reduce, states: list[State]) -> State:
        """The task's partitions of them all."""
        wanted, wholes = range(task.partition, task.partition + task.span), []
        for state in states:
            has = state.partitions or range(spec.partitions)
            require(wanted[0] in has and wanted[-1] in has, "a run lacks partitions {}", wanted)
            wholes.append(replace(state, rows=state.rows * spec.partitions // len(has)))
        whole = self._merged(spec.plan, wholes)
        rows, is_all = whole.rows * task.span // spec.partitions, task.span == spec.partitions
        return State(whole.counted, rows, None if is_all else wanted)

    def _require_tiling(self, states: list[State]) -> None:
        places = [place for state in states for place in state.partitions or ()]
        require(places == list(range(self._partitions)), "the partitions are {}", places)

    def scan(self, plan: Plan, chunks: list[Chunk]) -> Run:
        query, ids = self.query(plan), tuple(chunk.id for chunk in chunks)
        return Run(ChunkSet(ids), State(ids, min(query.rows * len(ids), query.groups)))

    def _pruned_at_once(self, plan: Plan) -> ChunkSet:
        query = self.query(plan)
        return ChunkSet(self.table.ids[: 0 if query.is_covered else query.pruned].tolist())

    def count_shards(self, plan: Plan, task: ShardRead, shards: list[int]) -> Run:
        query = self.query(plan)
        chunks = ChunkSet() if task.scouts else task.chunks - self._pruned_at_once(plan)
        rows = query.rows * len(chunks) * len(shards) // self._shard_count
        rows = 0 if task.scouts else min(rows + 1, query.groups)
        state = State(parts_of(shards, chunks), rows, is_narrowed=task.program == NARROWED)
        return Run(units_of(shards), state)

    def _is_scouted(self, routes: ShardRoutes) -> bool:
        return self._may_be_scouted(routes._context.plan)

    def _may_be_scouted(self, plan: Plan) -> bool:
        return self.query(plan).is_scouted

    def _checked(self, adopt: Any) -> Any:
        def checked(stage: RunningStage, run: Held) -> bool:
            is_taken, state = adopt(stage, run), self._held.get(run.id)
            is_narrowed = state is not None and state.is_narrowed
            require(not (is_taken and is_narrowed), "a new owner took the narrowed {}", run.id)
            return bool(is_taken)

        return checked

    def _narrowed(self, *args: Any) -> tuple[bytes, int]:
        _, plan, _, reports, others = args
        assert self.synopsis and self.synopsis.shards
        known = self.synopsis.shards.chunks.union(*(run.chunks for run in others))
        missing = self.table.everything[self.query(plan).pruned :] - known
        require(not missing, "the winners were chosen without {}", missing)
        shards = sorted(shard for each in reports for shard in shards_in(each.chunks))
        require(shards == list(range(self._shard_count)), "the scouts reported {}", shards)
        return NARROWED, 1

    @property
    def _waves(self) -> dict[str, Any]:
        """Small waves, so that tables of a few shards have several."""
        if all(query.needs is None for query in self.queries.values()):
            return {}
        return {
            "FIRST_WAVE": 1,
            "can_estimate": lambda plan, *_: self.query(plan).needs is not None,
            "estimate_wave": self._estimate_wave,
        }

    def _estimate_wave(self, *args: Any) -> tuple[Estimate, Forecast, Run]:
        """A job that reads deep samples needs as many further waves, or else those samples."""
        _, _, plan, chunks, runs, digests, _ = args
        query, exact = self.query(plan), self.merge(None, plan, runs)
        shards = [shard for each in digests for shard in shards_in(each.chunks)]
        require(len(shards) == len(set(shards)), "a shard was estimated twice: {}", shards)
        missing = self.table.everything[query.pruned :] - chunks - exact.chunks
        require(not missing, "an estimate lacks {}", missing)
        answer = Answer(Cells([exact.state], tuple(chunks)), [], len(shards) > query.depth)
        forecast = Forecast(0, (0, 0)) if query.needs else Forecast(1)
        return Estimate(answer, chunks, b"", not answer.ready, 1), forecast, exact

    @property
    def _shard_count(self) -> int:
        return self.synopsis.shards.sharding.count if self.synopsis and self.synopsis.shards else 0

    def _chunks_in(self, state: State) -> list[int]:
        return as_chunks(state.counted, self._shard_count)

    def cost(self, plans: list[Plan], chunks: list[Chunk]) -> tuple[float, int]:
        queries, size = list(map(self.query, plans)), sum(chunk.size for chunk in chunks)
        cpu = sum(query.cpu for query in queries)
        if len(plans) > 1:
            cpu = min(cpu, FUSED_CPU + FUSED_CPU_EACH * len(plans))
        share = min(sum(query.share for query in queries), 0.6)
        return cpu * size / REFERENCE_BYTES, int(share * size)

    def measure(self, plan: Plan, task: Read | Probe) -> Any:
        if isinstance(task, BlockProbe):
            require(task.blocks == _blocks(_names(task), task.seed), "other row groups are read")
        return Moments(_names(task), self.query(plan).moments)

    def verify(self, sql: str, manifest: Manifest) -> None:
        cells, listed = manifest.answer.cells, list(manifest.scanned)
        for state in [*cells.states, *([manifest.resume.state] if manifest.resume else [])]:
            counted = self._chunks_in(state)
            require(counted == listed, "it lists {} but counted {}", listed, counted)
        empty = self.table.ids[: self.queries[sql].pruned].tolist()
        require(manifest.pruned <= ChunkSet(empty), "it pruned {}", manifest.pruned)
        late = manifest.pruned & manifest.shards.chunks if manifest.shards else ()
        sampled = sorted(chunk for chunk in cells.sampled if chunk not in late)
        require(sampled == list(manifest.sampled), "its samples are of {}", sampled)


class Guesser:
    """In place of the estimator. It is ready once it has its samples and its chunks."""

    def __init__(self, query: Query, table: Table, synopsis: Synopsis | None) -> None:
        self._query, self._table = query, table
        self._packs = synopsis.packs if synopsis else []
        self._empty = table.everything[: query.pruned] if query.pruned else ChunkSet()
        self.pruned = ChunkSet() if query.is_covered else self._empty
        self.is_hopeless, self.is_wide = query.needs is None, False
        wanted = table.ids[len(self.pruned) :]
        self._order = wanted[np.argsort(wanted * 7919 % 10007, kind="stable")]
        self._depth = 0
        self._for: ChunkSet | None = None
        self._tasks: list[Read | Probe] = []
        self._awaited: set[str | int] = set()
        self._layers = 0
        """How many have been asked for."""
        self._spans: list[ChunkSet] = []
        self._is_whole = True
        self._waves = self._waves_sent = 0

    def wants(self, scanned: ChunkSet) -> list[Read | Probe]:
        if self._awaited:
            is_untouched = len(self._awaited) == sum(len(_names(task)) for task in self._tasks)
            require(
                is_untouched and scanned == self._for, "a round went on without all its samples"
            )
            return self._tasks
        if scanned != self._for and (self._query.rereads or not self._is_whole):
            self._layers, self._spans, self._is_whole = 0, [], True
        self._for, live = scanned, self._table.everything - self.pruned - scanned
        layers, self._layers = range(self._layers, self._depth + 1), self._depth + 1
        packs = [p for p in self._packs if p.layer in layers and p.chunks.intersect(live)]
        tasks: list[Read | Probe] = [Read(packs, 1.0, scanned)] if packs else []
        if not self._packs and 0 in layers and live and not self.is_hopeless:
            tasks.append(Probe([self._table.by_id[chunk] for chunk in live], 0, 6))
        stride = max(2, len(live) // WAVE_CHUNKS)
        if self._waves_sent < self._waves and (ids := list(live)[self._waves % 2 :: stride]):
            chunks, blocks = [self._table.by_id[id] for id in ids], _blocks(ids, self._waves)
            tasks.append(BlockProbe(chunks, self._waves, 1, only=pa.table({}), blocks=blocks))
        self._waves_sent = self._waves
        self._tasks, self._awaited = tasks, {name for task in tasks for name in _names(task)}
        return tasks

    def receive(self, task: Read | Probe, moments: Any) -> None:
        require(
            Counter(moments.names) == Counter(_names(task)), "these are another task's: {}", moments
        )
        self._settle(task)
        self.pruned = self._empty
        self._order = self._order[~np.isin(self._order, self.pruned.to_array())]
        if type(task) is Probe:
            self._spans.append(ChunkSet(moments.names))
        elif isinstance(task, Read):
            self._spans += [pack.chunks for pack in task.packs if pack.layer == 0]

    def lose(self, task: Read | Probe) -> None:
        self._settle(task)
        self._is_whole = False

    def regain(self) -> None:
        require(not self._awaited, "lost packs were regained during a round")

    def estimate(self, run: Run) -> Estimate:
        require(run.chunks == self._for and not self._awaited, "an estimate lacks its samples")
        spans = [span - run.chunks - self.pruned for span in self._spans]
        deepen = bool(self._packs) and self._depth < self._query.depth and not self.is_hopeless
        self._depth += deepen
        if self._packs and self._waves < self._query.waves and not (deepen or self.is_hopeless):
            self._waves, deepen = self._waves + 1, True
        ready = self._is_whole and not (deepen or self.is_hopeless or self._needed(run))
        cells = Cells([run.state], tuple(chain.from_iterable(spans)))
        return Estimate(
            Answer(cells, [], ready), ChunkSet.union(ChunkSet(), *spans), b"", deepen, 1
        )

    def heed(self, row_cpu: float | None, may_leave_shards: bool) -> None:
        """Every other query would leave its shards, and half of those would go back."""
        self.weighs_files = may_leave_shards and (self._query.needs or 0) % 2 == 1
        share = 0.3 if (self._query.needs or 0) % 4 == 1 else 1.0
        self.prices = SimpleNamespace(favours_files=lambda _: True, shards_share=lambda: share)

    def is_dear(self, *_: object) -> bool:
        if self._query.is_cheap:  # they will not be sent
            self._awaited, self._is_whole = set(), False
        return self._query.is_cheap

    def rank(self, run: Run, away: ChunkSet) -> Ranking:
        order = self._order[~np.isin(self._order, run.chunks.to_array(), kind="table")]
        order = order[np.argsort(np.isin(order, away.to_array()), kind="stable")]
        return Ranking(order, np.ones(len(order)), max(1, self._needed(run)))

    def _needed(self, run: Run) -> int:
        return len(ChunkSet(self._order[: self._query.needs].tolist()) - run.chunks)

    def _settle(self, task: Read | Probe) -> None:
        names = _names(task)
        require(self._awaited.issuperset(names), "some of {} were sampled twice", names)
        self._awaited.difference_update(names)


def _copy_of_last(*arguments: object) -> object:
    """A copy of a guesser is its checkpoint."""
    guesser = copy(arguments[-1])
    vars(guesser).update({k: copy(v) for k, v in vars(guesser).items() if type(v) in (list, set)})
    return guesser


def _blocks(chunks: list[int], wave: int) -> dict[int, tuple[int, list[int]]]:
    return {id: (8, [(id + wave) % 8]) for id in chunks}


def _names(task: Read | Probe) -> list[Any]:
    items: list[Pack] | list[Chunk] = task.packs if isinstance(task, Read) else task.chunks
    return [item.id for item in items]
