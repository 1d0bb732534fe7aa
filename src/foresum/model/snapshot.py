"""A published answer, as it is stored and sent."""

from collections.abc import Mapping, Sequence
from itertools import accumulate
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct, field

from foresum.model.arrow.export import distinct
from foresum.model.arrow.scales import unmarked
from foresum.model.codec import ChunkSet, decode
from foresum.model.job import Request
from foresum.model.synopses.rollup import Demand


class Page(Struct, frozen=True, array_like=True):
    """Some rows of a large answer, stored as an Arrow IPC blob."""

    blob: str
    rows: int
    size: int = 0
    """In bytes, where that was recorded."""


class Answer(Struct, frozen=True):
    """The rows of a snapshot and what may be said of them."""

    cells: pa.Table
    """Column `v{i}` is output i. Unless the answer is exact, a measure also has `lo{i}` and
    `hi{i}`, and a bare SUM or COUNT has `sub{i}`. Rows in `pages` follow these."""
    headline: list[int]
    """Row numbers."""
    ready: bool
    pages: list[Page] = []
    waiting_on: str = ""
    """In plain words, what keeps it from being ready."""
    in_doubt: list[int] = []
    """The rows that may yet leave the LIMIT or HAVING."""
    contenders: pa.Table | None = None
    """Rows that may yet enter it, laid out as `cells`."""
    unseen: float | None = 0.0
    """The largest share that a group with no row here could have. None is unlimited."""
    omitted: int = 0
    """How many groups were seen, and have no row only because an early answer is cut short."""


class Run(Struct, frozen=True):
    """An immutable partial aggregate over exactly `chunks`, each counted once and whole."""

    chunks: ChunkSet
    state: pa.Table


class ChunkStates(NamedTuple):
    """Of one table. Its other chunks are unread."""

    scanned: ChunkSet
    sampled: ChunkSet
    pruned: ChunkSet

    @classmethod
    def joint(cls, stages: Sequence["Manifest"]) -> "ChunkStates":
        """A chunk is scanned once no stage needs more of it, and until then counts as sampled.

        An exact stage needs none of those that it left unread.
        """
        scanned = read = ChunkSet().union(*(stage.scanned for stage in stages))
        pruned = ChunkSet().union(*(stage.pruned for stage in stages))
        for stage in (stage for stage in stages if not stage.exact):
            scanned, read = scanned & (stage.scanned | stage.pruned), read | stage.sampled
            pruned &= stage.pruned
        return cls(scanned, read - scanned, pruned - read)

    def paths(self, paths: dict[int, str]) -> dict[str, list[str]]:
        """The table's `paths`, by chunk id, dealt into scanned, sampled, pruned and unread."""
        sets = self._asdict() | {"unread": ChunkSet(paths) - ChunkSet().union(*self)}
        return {state: [paths[chunk] for chunk in ids] for state, ids in sets.items()}


class ShardList(Struct, frozen=True):
    """The shards behind a snapshot. Each was counted whole and once, over the same chunks."""

    generation: str
    total: int
    """How many shards the generation has."""
    chunks: ChunkSet
    """They are `sampled` until every shard is counted, and `scanned` from then on."""
    counted: ChunkSet
    """The numbers of the shards."""


class StageSnapshot(Struct, frozen=True):
    """Where one aggregation of a job stood, when the job's snapshot was made from it."""

    name: str
    table: str
    """Its name."""
    request: Request
    lookups: dict[str, str]
    """These two are the stage's own. Earlier stages' results are in them."""
    manifest: "Manifest"
    has_rows: bool
    """Whether `manifest` keeps its answer, as it does a small exact one while the job runs."""


class _Pointing(Struct):
    blocks: dict[int, list[int]]


class _Basis(Struct):
    """As much of an estimator's as a client needs."""

    pointing: _Pointing | None = None


MOST_NAMED = 20


class Manifest(Struct, frozen=True):
    """One snapshot. Stored as a blob, which the ledger names."""

    job: str
    version: int
    table: str
    """The blob id of the table's version. Its chunks in none of the sets below are unread."""
    names: list[str]
    measures: list[int]
    subtotals: list[int]
    """These two list output numbers."""
    answer: Answer
    exact: bool
    confidence: float
    scanned: ChunkSet
    sampled: ChunkSet
    pruned: ChunkSet
    cost: float
    elapsed: float
    """Seconds since submit."""
    basis: bytes = b""
    """The estimator's record of which samples it read, from which it can be recomputed."""
    resume: Run | None = None
    """The run over `scanned`, where it is small, for the job's next owner."""
    format: int = 1
    stale: tuple[str, ...] = ()
    """The job's own, which the coordinator adds as it publishes."""
    rolled: ChunkSet = field(default_factory=ChunkSet)
    """Those of `scanned` that were counted from rollups."""
    demand: Demand | None = None
    """In a job's first snapshot, if a rollup could serve it."""
    checked: float | None = None
    absent: tuple[str, ...] = ()
    aside: dict[str, int] = {}
    """These three are the job's own, like `stale`."""
    reused: bool = False
    """Whether it is a copy of another job's."""
    laid: ChunkSet = field(default_factory=ChunkSet)
    """Those of `scanned` that were counted from shards."""
    stages: list[StageSnapshot] = []
    """If it has several, or a query over them. The sets above are then theirs taken together."""
    moves: int = 0
    """How many versions the job had `left`. It rises where the count of chunks starts again."""
    fragments: int = 0
    """How many it was run as, if it joins or numbers rows. Its `stages` are then its scans."""
    shards: ShardList | None = None
    """Set if the answer rests on any shard."""
    rehomed: int = 0
    """So many of the last `moves` changed only holders or samples, and voided nothing."""

    @property
    def chunks(self) -> ChunkStates:
        return ChunkStates(self.scanned, self.sampled, self.pruned)

    @property
    def row_groups(self) -> dict[int, list[int]]:
        """By id, those that were read of sampled chunks. An empty list is the whole chunk."""
        basis = decode(self.basis, _Basis) if self.basis and not self.fragments else _Basis()
        return basis.pointing.blocks if basis.pointing else {}

    @property
    def table_names(self) -> dict[str, str]:
        """Of its large tables, by version. That of a job with no stages is left empty."""
        own = {self.table: ""} if self.table else {}
        return own | {stage.manifest.table: stage.table for stage in self.stages}

    def by_table(self) -> dict[str, ChunkStates]:
        """By version."""
        stages = [stage.manifest for stage in self.stages]
        return {
            version: self.chunks
            if version == self.table
            else ChunkStates.joint([stage for stage in stages if stage.table == version])
            for version in self.table_names
        }

    def counts(self) -> dict[str, int]:
        """How many chunks are scanned, sampled and pruned, in all its tables."""
        tables = self.by_table().values()
        return {state: sum(len(getattr(t, state)) for t in tables) for state in ChunkStates._fields}

    @property
    def grade(self) -> str:
        return "exact" if self.exact else "ready" if self.answer.ready else "estimate"

    @property
    def is_enough(self) -> bool:
        """For a job that is to stop when ready. With no measure, nothing would mark an estimate."""
        return self.answer.ready and bool(self.measures)

    @property
    def warnings(self) -> tuple[str, ...]:
        """What every client is told with its rows."""
        names = ", ".join(self.absent[:MOST_NAMED]) + " and more" * (len(self.absent) > MOST_NAMED)
        unseen = f"it lacks any file that has come only to workers which are absent: {names}"
        aside = (f"it lacks files of {t} that were set aside: {n}" for t, n in self.aside.items())
        return *self.stale, *[unseen] * bool(self.absent and not self.stale), *aside

    @property
    def num_rows(self) -> int:
        return len(self.answer.cells) + sum(page.rows for page in self.answer.pages)

    def pages_to(self, limit: int | None) -> list[Page]:
        """The pages that the first `limit` rows reach into."""
        pages = self.answer.pages
        starts = accumulate((page.rows for page in pages), initial=len(self.answer.cells))
        return [p for p, at in zip(pages, starts, strict=False) if limit is None or at < limit]

    def paths_by_state(self, paths: Mapping[str, dict[int, str]]) -> dict[str, list[str]]:
        """As `ChunkStates.paths`, for all its tables together. `paths` are by version."""
        tables = [states.paths(paths[version]) for version, states in self.by_table().items()]
        states = *ChunkStates._fields, "unread"
        return {state: [path for table in tables for path in table[state]] for state in states}

    def values(self, cells: pa.Table) -> pa.Table:
        return self._part(cells, "v", list(range(len(self.names))))

    def low(self, cells: pa.Table) -> pa.Table:
        return self._part(cells, "lo", self.measures)

    def high(self, cells: pa.Table) -> pa.Table:
        return self._part(cells, "hi", self.measures)

    def subtotal(self, cells: pa.Table) -> pa.Table:
        return self._part(cells, "sub", self.subtotals)

    def with_bounds(self, cells: pa.Table, always: bool = False) -> pa.Table:
        """The values. Unless exact, each measure `x` is followed by `x_low` and `x_high`.

        `always` gives an exact answer those columns too, of the types that an estimate's have.
        An estimate with no measure has a column `is_estimate` in their place.
        """
        names, columns, sides = [], [], bound_names(self.names, self.measures)
        for i, name in enumerate(self.names):
            names.append(name)
            columns.append(value := cells[f"v{i}"])
            if i in self.measures and (always or not self.exact):
                names += sides[i]
                columns += _enclosing(value) if self.exact else (cells[f"lo{i}"], cells[f"hi{i}"])
        if not (self.exact or self.measures):
            names.append(distinct([*names, "is_estimate"])[-1])
            columns.append(pa.repeat(True, len(cells)))
        return unmarked(pa.table(columns, names))

    def _part(self, cells: pa.Table, prefix: str, outputs: list[int]) -> pa.Table:
        """An exact value is its own bounds and its own subtotal."""
        part = unmarked(cells.select([f"{'v' if self.exact else prefix}{i}" for i in outputs]))
        return part.rename_columns([self.names[i] for i in outputs]) if outputs else part


def bound_names(names: list[str], measures: list[int]) -> dict[int, tuple[str, str]]:
    """By a measure's place. They give way to the query's own names."""
    wanted = [f"{names[place]}_{side}" for place in measures for side in ("low", "high")]
    free = distinct([*names, *wanted])[len(names) :]
    return dict(zip(measures, zip(free[::2], free[1::2], strict=True), strict=True))


def _enclosing(exact: pa.ChunkedArray) -> tuple[pa.ChunkedArray, pa.ChunkedArray]:
    """Bounds of a number are doubles, which stand apart only where none of them is the number."""
    kind = exact.type
    if not (pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind)):
        return exact, exact
    near = exact.cast(pa.float64(), safe=False)
    if pa.types.is_floating(kind):
        return near, near
    is_same = pc.and_(pc.less(pc.abs(near), 2.0**53), not getattr(kind, "scale", 0))
    slack = pc.if_else(is_same, 0.0, pc.multiply(pc.abs(near), 2.0**-50))
    return pc.subtract(near, slack), pc.add(near, slack)
