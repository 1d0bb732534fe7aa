"""How an answer that may be an estimate is laid out, and what its client is told of it.

Bounds follow all the query's own columns, since tools such as Superset take those by their places.
"""

from collections.abc import Mapping
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from foresum.gateway.postgres import types
from foresum.gateway.postgres.messages import Heading
from foresum.model.job import Request
from foresum.model.snapshot import Manifest, bound_names
from foresum.model.success import uncovered


class Shape(NamedTuple):
    names: list[str]
    measures: list[int]
    has_bounds: bool = False
    """Whether each measure's bounds are added."""
    sides: Mapping[int, str] = {}
    """As in `Translation`."""

    @property
    def _bounded(self) -> list[int]:
        return [place for place in self.measures if self.has_bounds and place not in self.sides]

    def headings(self, kinds: list[pa.DataType]) -> list[Heading]:
        own = (
            _of_bound(name, kind) if place in self.sides else types.heading(name, kind)
            for place, (name, kind) in enumerate(zip(self.names, kinds, strict=True))
        )
        added = bound_names(self.names, self._bounded).items()
        return [*own, *(_of_bound(name, kinds[place]) for place, pair in added for name in pair)]

    def rows(self, cells: pa.Table, is_exact: bool) -> pa.Table:
        own = [(self.sides.get(place, "v"), place) for place in range(len(self.names))]
        added = [(side, place) for place in self._bounded for side in ("lo", "hi")]
        estimated = () if is_exact else self.measures
        for place in () if self.has_bounds else estimated:
            cells = _without_unbounded(cells, place)
        return cells.select([f"{x if at in estimated else 'v'}{at}" for x, at in own + added])


def _without_unbounded(cells: pa.Table, place: int) -> pa.Table:
    """A value with an open bound may be far off, and by itself would pass for an estimate."""
    is_bounded = pc.and_(cells[f"lo{place}"].is_valid(), cells[f"hi{place}"].is_valid())
    rows = pc.if_else(is_bounded, pa.arange(0, len(cells)), None)
    name = f"v{place}"
    return cells.set_column(cells.column_names.index(name), name, cells[name].take(rows))


def _of_bound(name: str, kind: pa.DataType) -> Heading:
    """A number's bounds may need more digits than it has."""
    if pa.types.is_integer(kind) or pa.types.is_decimal(kind):
        return Heading(name, types.NUMERIC.oid, -1)
    return types.heading(name, pa.float64() if pa.types.is_floating(kind) else kind)


def notice_of(request: Request, manifest: Manifest) -> str:
    """Empty for an exact answer."""
    if manifest.exact:
        return ""
    if manifest.is_enough:
        how = f"within its error target at {100 * manifest.confidence:g}% confidence"
        how += f", but for {' and '.join(rest)}" if (rest := uncovered(request, manifest)) else ""
    else:
        how = "not ready: the job reached a limit first, so it may be far off or lack rows"
    return f"this answer of job {manifest.job} is an estimate, and is {how}"
