"""Stand-ins for all that runs DuckDB, which record what was counted and compute nothing.

A state is the list of the chunks that went into it, repeats and all, and moments are the list of
what was sampled. Nothing here refuses a double count, so one reaches the snapshot and is seen.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from copy import copy
from dataclasses import dataclass
from itertools import chain
from math import inf
from typing import Any, NamedTuple

import numpy as np

from foresum import fold, scan
from foresum.estimate import Estimate, Ranking
from foresum.model.codec import ChunkSet
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer, Manifest, Run
from foresum.model.synopsis import Pack, Synopsis
from foresum.model.table import Chunk, Table
from foresum.model.tasks import Probe, Read, Reduced
from foresum.planner import checkpoint, computations
from foresum.worker.work import Partition
from simulation.patching import patched
from simulation.world import require

REFERENCE_BYTES = 64_000_000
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
    pruned: int = 0
    """So many of the first chunks are."""
    rereads: bool = True
    """Whether each round reads the samples again."""


@dataclass(frozen=True, slots=True)
class State:
    counted: tuple[int, ...]
    rows: int
    partitions: tuple[int, ...] = ()
    """Which key partitions these rows are of, if they were split."""

    def __len__(self) -> int:
        return self.rows

    @property
    def nbytes(self) -> int:
        return 16 * self.rows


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

    @contextmanager
    def installed(self) -> Iterator[None]:
        with (
            patched(computations, compile_query=self.compile, Estimator=self.estimator),
            patched(checkpoint, save=_copy_of_last, load=_copy_of_last),
            patched(scan, fuse_key=lambda plan: plan.table),
            patched(fold, empty=self.empty, merge=self.merge, split=self.split, join=self.join),
            patched(fold, finish=self.finish, finish_digests=self.finish_digests),
        ):
            yield

    def use_time_zone(self, zone: str) -> None:
        """The one method of an engine that is called outside the stand-ins."""

    def compile(self, _: object, request: Any, table: str, *__: object) -> Plan:
        return Plan(table, (), request.sql, (), (), ())

    def query(self, plan: Plan) -> Query:
        return self.queries[str(plan.filter)]

    def estimator(self, _: object, plan: Plan, *__: object) -> "Guesser":
        return Guesser(self.query(plan), self.table, self.synopsis)

    def empty(self, *_: object) -> Run:
        return Run(ChunkSet(), State((), 0))

    def merge(self, _: object, plan: Plan, runs: list[Run]) -> Run:
        places = {run.state.partitions for run in runs}
        require(len(places) == 1, "different partitions were merged: {}", places)
        rows = min(sum(len(run.state) for run in runs), self.query(plan).groups)
        counted = tuple(chain.from_iterable(run.state.counted for run in runs))
        cut = places.pop()
        state = State(counted, rows, cut if cut and len(cut) < self._partitions else ())
        return Run(ChunkSet.union(ChunkSet(), *(run.chunks for run in runs)), state)

    def split(self, _: object, __: Plan, run: Run, count: int) -> list[Run]:
        counted, rows, self._partitions = run.state.counted, len(run.state), count
        rows //= len(run.state.partitions) or count
        return [Run(run.chunks, State(counted, rows, (part,))) for part in range(count)]

    def join(self, states: list[State]) -> State:
        require(len({state.counted for state in states}) == 1, "parts of several runs were joined")
        places = tuple(chain.from_iterable(state.partitions for state in states))
        return State(states[0].counted, sum(map(len, states)), places)

    def finish(self, _: object, __: Plan, run: Run, *___: object) -> Answer:
        return Answer(Cells([run.state]), [], True)

    def finish_digests(self, _: object, __: Plan, parts: list[Reduced], *___: object) -> Answer:
        places = [place for part in parts for place in part.digest.partitions]
        require(places == list(range(self._partitions)), "the partitions are {}", places)
        return Answer(Cells([part.digest for part in parts]), [], True)

    def scan(self, plan: Plan, chunks: list[Chunk]) -> Run:
        query, ids = self.query(plan), tuple(chunk.id for chunk in chunks)
        return Run(ChunkSet(ids), State(ids, min(query.rows * len(ids), query.groups)))

    def cost(self, plans: list[Plan], chunks: list[Chunk]) -> tuple[float, int]:
        queries, size = list(map(self.query, plans)), sum(chunk.size for chunk in chunks)
        cpu = sum(query.cpu for query in queries)
        if len(plans) > 1:
            cpu = min(cpu, FUSED_CPU + FUSED_CPU_EACH * len(plans))
        share = min(sum(query.share for query in queries), 0.6)
        return cpu * size / REFERENCE_BYTES, int(share * size)

    def measure(self, plan: Plan, task: Read | Probe) -> Any:
        return _names(task)

    def reduce(self, plan: Plan, runs: list[Run]) -> Partition:
        counted = tuple(chain.from_iterable(run.state.counted for run in runs))
        places = {run.state.partitions for run in runs}
        require(len(places) == 1, "different partitions were folded: {}", places)
        return Partition(State(counted, 1, places.pop()), [])

    def verify(self, sql: str, manifest: Manifest) -> None:
        cells, listed = manifest.answer.cells, list(manifest.scanned)
        for state in [*cells.states, *([manifest.resume.state] if manifest.resume else [])]:
            counted = sorted(state.counted)
            require(counted == listed, "it lists {} but counted {}", listed, counted)
        sampled = sorted(cells.sampled)
        require(sampled == list(manifest.sampled), "its samples are of {}", sampled)


class Guesser:
    """In place of the estimator. It is ready once it has its samples and its chunks."""

    def __init__(self, query: Query, table: Table, synopsis: Synopsis | None) -> None:
        self._query, self._table = query, table
        self._packs = synopsis.packs if synopsis else []
        self.pruned = table.everything[: query.pruned] if query.pruned else ChunkSet()
        self.is_hopeless, self.is_wide = query.needs is None, False
        wanted = table.ids[query.pruned :]
        self._order = wanted[np.argsort(wanted * 7919 % 10007, kind="stable")]
        self._depth = 0
        self._for: ChunkSet | None = None
        self._tasks: list[Read | Probe] = []
        self._awaited: set[str | int] = set()
        self._layers = 0
        """How many have been asked for."""
        self._spans: list[ChunkSet] = []
        self._is_whole = True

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
        self._tasks, self._awaited = tasks, {name for task in tasks for name in _names(task)}
        return tasks

    def receive(self, task: Read | Probe, moments: Any) -> None:
        require(moments == _names(task), "the moments of {} were given for another task", moments)
        self._settle(task)
        if isinstance(task, Probe):
            self._spans.append(ChunkSet(moments))
        else:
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
        ready = self._is_whole and not (deepen or self.is_hopeless or self._needed(run))
        cells = Cells([run.state], tuple(chain.from_iterable(spans)))
        return Estimate(
            Answer(cells, [], ready), ChunkSet.union(ChunkSet(), *spans), b"", deepen, 1
        )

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


def _names(task: Read | Probe) -> list[Any]:
    items: list[Pack] | list[Chunk] = task.packs if isinstance(task, Read) else task.chunks
    return [item.id for item in items]
