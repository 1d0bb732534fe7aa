"""How large rollups would be, judged from a few chunks.

Each column is hashed once. A set of columns then has the sum of its members' hashes, and its groups
are counted among the rows whose sum is small. That takes about a nanosecond a row for each set.
"""

import math
from collections.abc import Iterable, Iterator

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.plan import Aggregate
from foresum.model.sql.types import FLOATS, is_moment
from foresum.model.synopses.rollup import Measure
from foresum.model.table import Chunk, Layout
from foresum.scan.columns import filtered
from foresum.scan.source import ChunkSource
from foresum.synopses.rollups.layout import can_measure

Hashes = npt.NDArray[np.uint32]
Measured = tuple[Aggregate, float, float]
"""A measure with its types, its bytes in a row, and the share of rows that have a value."""

MOST_CELLS, MEASURED_ROWS = 48_000_000, 65_536
"""The hashes that are kept of all chunks together, and the rows that a measure is tried on."""
THINNING, COMPARED_ROWS, MEASURED_AT_ONCE = 8, 30_000, 64
FEW_GROUPS = 64
"""Fewer tell too little of the rest."""
PROJECTED_THINNINGS = (32, 4000), (THINNING, FEW_GROUPS), (1, 0)
"""Each is tried until one leaves so many groups."""
ROW_BYTES, KEY_BYTES, COUNT_BYTES = 1.0, 0.15, 0.6
"""What a stored row takes for its count and place, for each key, and for one more count."""


class Survey:
    def __init__(
        self,
        engine: Engine,
        source: ChunkSource,
        layout: Layout,
        chunks: list[Chunk],
        keys: list[str],
        sample: pa.Table | None = None,
    ) -> None:
        """`keys` is the SQL of all that may be grouped by. They are tried on the `sample`, if there
        is one, and then only measures are tried on the chunks."""
        self._engine, self._source, self._layout, self._chunks = engine, source, layout, chunks
        hashed = [f"(hash({sql}, {i}) >> 32)::UINTEGER AS h{i}" for i, sql in enumerate(keys)]
        most = MOST_CELLS // len(chunks) // max(len(keys), 1)
        outputs = ", ".join([*hashed, "true"])
        if sample is None:
            tables = [self._select(chunk, outputs, most) for chunk in chunks]
        else:
            tables = [engine.query(f"SELECT {outputs} FROM _sample AS t", _sample=sample)]
        self.rows = max(1, sum(map(len, tables)))
        self._hashes = [
            {key: table[i].to_numpy() for i, key in enumerate(keys)} for table in tables
        ]
        self._known: dict[frozenset[str], float] = {}

    def ratios(self, sets: Iterable[frozenset[str]]) -> dict[frozenset[str], float]:
        """For each set of keys, its groups as a share of the rows."""
        sets = list(sets)
        for keys, hashes in self._sums(set(sets) - self._known.keys()):
            self._known[keys] = self._known.get(keys, 0) + (_count(hashes) if keys else 1)
        return {each: min(1.0, self._known[each] / self.rows) for each in sets}

    def projected(
        self, sets: Iterable[frozenset[str]], counts: list[float]
    ) -> dict[frozenset[str], list[float]]:
        """As `ratios` of a sample, if it had each of these numbers of rows."""
        return {
            keys: [min(1.0, groups / max(count, 1)) for groups, count in pairs]
            for keys, hashes in self._sums(set(sets))
            for pairs in [
                zip(_projected(hashes, np.divide(counts, self.rows)), counts, strict=True)
            ]
        }

    def _sums(self, sets: set[frozenset[str]]) -> Iterator[tuple[frozenset[str], Hashes]]:
        """Each set's hashes, for each chunk."""
        uses = {key: sum(key in each for each in sets) for key in self._hashes[0]}
        lists = sorted(tuple(sorted(each, key=lambda k: (-uses[k], k))) for each in sets)
        for hashes in self._hashes:
            sums: dict[tuple[str, ...], Hashes] = {}  # of the last list's beginnings
            for keys in lists:
                sums = {
                    start: total for start, total in sums.items() if keys[: len(start)] == start
                }
                for n in range(len(sums), len(keys)):
                    total = hashes[keys[n]]
                    sums[keys[: n + 1]] = total + sums[keys[:n]] if n else total
                yield frozenset(keys), sums[keys] if keys else np.zeros(1, np.uint32)

    def follows(self, key: str, other: str | None) -> bool:
        """Whether `key` seems to have one value for each of `other`, or for each chunk."""
        for hashes in self._hashes:
            step = max(1, len(hashes[key]) // COMPARED_ROWS)
            own, others = (
                hashes[key][::step],
                hashes[other][::step] if other else np.zeros(1, np.uint32),
            )
            if _distinct(own + others) > _distinct(others):
                return False
        return True

    def measures(self, measures: Iterable[Measure]) -> dict[Measure, Measured]:
        """Leaves out those that a rollup cannot have."""
        values = {each: filtered(each.argument, each.filter) for each in measures}
        distinct, tried = sorted(set(values.values())), dict[str, tuple[int, float]]()
        for start in range(0, len(distinct), MEASURED_AT_ONCE):
            tried |= self._try(distinct[start : start + MEASURED_AT_ONCE])
        return {
            measure: found
            for measure, value in values.items()
            if value in tried and (found := self._measure(measure, *tried[value]))
        }

    def _try(self, values: list[str]) -> dict[str, tuple[int, float]]:
        """For each that can be computed, its distinct values and the share of rows that have one.

        They share a query, as each query parses the file's whole footer.
        """
        outputs = ", ".join(f"hash({value}), {value} IS NULL" for value in values)
        try:
            rows = self._select(self._chunks[0], outputs, MEASURED_ROWS)
        except QueryError:
            half = len(values) // 2
            return self._try(values[:half]) | self._try(values[half:]) if half else {}
        return {
            value: (len(hashes.unique()), 1 - float(nulls.to_numpy().sum()) / max(len(rows), 1))
            for value, hashes, nulls in zip(
                values, rows.columns[::2], rows.columns[1::2], strict=True
            )
        }

    def _measure(self, measure: Measure, distinct: int, filled: float) -> Measured | None:
        """It is typed over only the columns that it may name, as a table may have thousands."""
        columns, text = self._layout.columns, measure.argument.lower().replace('""', '"')
        named = [column for column in columns if column.name.lower() in text] or columns[:1]
        try:
            nulls = [f"NULL::{c.type} AS {quote(c.name)}" for c in named]
            outputs = f"any_value({measure.argument}), {measure.function}({measure.argument})"
            found = self._engine.describe(f"SELECT {outputs} FROM (SELECT {', '.join(nulls)}) AS t")
        except QueryError:
            return None
        kind, result = (column.type for column in found)
        if not can_measure(measure.function, kind):
            return None
        size = _value_bytes(measure.function, kind, distinct)
        size += COUNT_BYTES * (measure.function == "avg" and filled < 1)
        return (
            Aggregate(measure.function, measure.argument, kind, result, measure.filter),
            size,
            filled,
        )

    def _select(self, chunk: Chunk, outputs: str, limit: int) -> pa.Table:
        columns = [c.name for c in self._layout.columns if f"t.{quote(c.name)}" in outputs]
        with self._source.open(self._engine, self._layout, [chunk], columns) as rows:
            sql = f"SELECT {outputs} FROM {rows.sql} AS t LIMIT {limit}"
            return self._engine.query(sql, **rows.tables)


def _count(hashes: Hashes) -> float:
    return THINNING * _distinct(np.compress(hashes < 2**32 // THINNING, hashes))


def _projected(hashes: Hashes, growths: np.ndarray) -> list[float]:
    """The groups that so many times the rows would have.

    New ones come at the rate of those that were met once. That number grows as a falling power of
    the rows. Those that were met twice reveal the power, and those met three times its fall.
    """
    for factor, least in PROJECTED_THINNINGS:
        thin = np.compress(hashes <= (2**32 - 1) // factor, hashes)
        if len(sizes := np.unique(thin, return_counts=True)[1]) >= least:
            break
    once, twice, thrice = (int(np.count_nonzero(sizes == times)) for times in (1, 2, 3))
    power = 1 - 2 * twice / (once + 1)
    fall = (
        max((1 - power) * (2 - 3 * thrice / (twice + 1) - power), 0) if thrice > FEW_GROUPS else 0
    )
    logs = np.log(np.maximum(growths, 1))
    steps = logs[:, None] * np.linspace(0, 1, 50)
    more = len(sizes) + once * logs * np.exp(power * steps - fall * steps**2 / 2).mean(axis=1)
    times, groups = np.unique(sizes, return_counts=True)
    fewer = (1 - (1 - np.minimum(growths, 1)[:, None]) ** times) @ groups
    return list(map(float, factor * np.where(growths > 1, more, fewer)))


def _distinct(hashes: Hashes) -> int:
    return int(np.count_nonzero(np.diff(np.sort(hashes)))) + 1


def _value_bytes(function: str, kind: str, distinct: int) -> float:
    if function == "count":
        return COUNT_BYTES
    if kind in FLOATS and distinct > 1000:
        return (4.0 if kind == "FLOAT" else 7.5) + 2 * (function == "avg")
    if is_moment(kind) and kind != "DATE":
        return 5.0
    return math.log2(distinct + 1) / 8 + (0.9 if distinct > 2 else 0.4)
