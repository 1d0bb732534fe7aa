"""Rollups, and what a query asks of one.

A rollup stands in for a chunk's rows. It has a row for each combination of its keys' values, with
the exact state of its measures, so a query that can tell rows apart only by those keys gets the
same partial result from it as from a scan.
"""

from msgspec import Struct

from foresum.model.plan import Aggregate, Function
from foresum.model.synopses.excerpt import Use
from foresum.model.table import Column

WHOLE = 2**40
"""The width of a bucket that holds a whole chunk."""
UNITS = {86_400: "day", 3600: "hour", 60: "minute"}
"""The other widths, in seconds. Buckets are cut in UTC."""
BLOCK_WIDTHS = 86_400, 3600
"""A sharded rollup has buckets of one of these."""


class Bins(Struct, frozen=True, array_like=True):
    """A float as a key. It compares with each multiple of `step` from `low` to `high` as it did."""

    column: str
    step: float
    low: float
    high: float
    """Each of the three is a power of two, but for its sign, or zero. So none quotes a job."""

    def __or__(self, other: "Bins") -> "Bins":
        ends = min(self.low, other.low), max(self.high, other.high)
        return Bins(self.column, min(self.step, other.step), *ends)

    def serves(self, other: "Bins") -> bool:
        return self.column == other.column and self | other == self


class Rollup(Struct, frozen=True, tag=True):
    keys: tuple[Column, ...]
    ranged: tuple[Column, ...]
    """Times and counters. Each row holds one value of its bucket in place of them all."""
    bucketed: str
    width: int
    """That ranged column has buckets of this width, and the others a bucket a chunk."""
    measures: tuple[Aggregate, ...]
    """A sum is kept as an average is, with its count."""
    bins: tuple[Bins, ...] = ()
    """One for each key that is a float."""

    @property
    def layers(self) -> int:
        return 1

    @property
    def title(self) -> str:
        names = [column.name for column in self.keys]
        names += [f"{UNITS[self.width]} of {self.bucketed}"] if self.bucketed else []
        return f"the rollup by {', '.join(names) or 'chunk'}"

    def width_of(self, column: str) -> int:
        return self.width if column == self.bucketed else WHOLE


class Measure(Struct, frozen=True, array_like=True):
    function: Function
    argument: str
    filter: str | None = None

    @classmethod
    def of(cls, aggregate: Aggregate) -> "Measure":
        return cls(aggregate.function, aggregate.argument, aggregate.filter)


class Way(Struct, frozen=True, array_like=True):
    """How one aggregate could come from a rollup that has these keys and this measure."""

    keys: tuple[str, ...]
    measure: Measure | None


class Footprint(Struct, frozen=True, array_like=True):
    """What a job asks of a table's shards. Designs are chosen from those of recent jobs."""

    columns: tuple[str, ...]
    precise: tuple[str, ...]
    """This is no longer used. It keeps its place for the jobs that earlier releases stored."""
    conditions: tuple[tuple[str, str], ...]
    """The parts of its filter that read one column and cannot fail, each after that column."""
    share: float
    """This share of the table's chunks was not pruned."""
    unrolled: float = 1.0
    """No rollup served this share of those."""


class Demand(Struct, frozen=True, array_like=True):
    """What a rollup would need to serve a job. Rollups are chosen from those of recent jobs."""

    table: str
    """As `demand_key` names it."""
    keys: tuple[str, ...]
    aggregates: tuple[tuple[Way, ...], ...]
    """Any one way will do for each."""
    share: float
    """Of the table's chunks, that were not pruned."""
    left: tuple[tuple[str, int, float], ...]
    """For a bucketed column and a width, the share that would still be scanned. The first is for
    a rollup with no buckets, and holds for any that is not listed. None is listed if no rollup
    could serve the job."""
    uses: tuple[Use, ...] = ()
    """What excerpts would need to serve it."""
    footprint: Footprint | None = None
    joined: tuple[str, ...] = ()
    """Thin shards by these columns would give it an early answer."""
    bins: tuple[Bins, ...] = ()
    """Each float among its keys, or those of its ways, would need these."""
    cuts: tuple[tuple[str, int, int], ...] = ()
    """For a bucketed column and a width, the job would split about so many of the table's buckets.
    It is -1 if it would split some in every chunk."""


class Derivation(Struct, frozen=True, array_like=True):
    """How one aggregate does come from a rollup."""

    measure: int | None
    """Its place among the rollup's. With none, the aggregate's argument is a function of keys."""
    condition: str | None = None
    """On the keys, for a row to count."""
    padding: str | None = None
    """On the keys, for a row to count as a zero instead, as in `CASE ... ELSE 0`."""
