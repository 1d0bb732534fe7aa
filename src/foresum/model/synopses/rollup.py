"""Rollups, and what a query asks of one.

A rollup stands in for a chunk's rows. It has a row for each combination of its keys' values, with
the exact state of its measures, so a query that can tell rows apart only by those keys gets the
same partial result from it as from a scan.
"""

from msgspec import Struct

from foresum.model.plan import Aggregate, Function
from foresum.model.synopses.excerpt import Use
from foresum.model.synopses.shards import Footprint
from foresum.model.table import Column

WHOLE = 2**40
"""The width of a bucket that holds a whole chunk."""
UNITS = {86_400: "day", 3600: "hour", 60: "minute"}
"""The other widths, in seconds. Buckets are cut in UTC."""


class Rollup(Struct, frozen=True, tag=True):
    keys: tuple[Column, ...]
    ranged: tuple[Column, ...]
    """Times and counters. Each row holds one value of its bucket in place of them all."""
    bucketed: str
    width: int
    """That ranged column has buckets of this width, and the others a bucket a chunk."""
    measures: tuple[Aggregate, ...]
    """A sum is kept as an average is, with its count."""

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


class Derivation(Struct, frozen=True, array_like=True):
    """How one aggregate does come from a rollup."""

    measure: int | None
    """Its place among the rollup's. With none, the aggregate's argument is a function of keys."""
    condition: str | None = None
    """On the keys, for a row to count."""
    padding: str | None = None
    """On the keys, for a row to count as a zero instead, as in `CASE ... ELSE 0`."""
