"""A batch of a table, and those of its rows that meet some conditions."""

from collections.abc import Callable, Sequence
from functools import cache, partial

import numpy as np

from foresum.native import Codes, Flags, compiled
from foresum.scan.decode import Bounds, ParquetChunk, Unsupported, Vector
from foresum.scan.decode.vector import constant, counting

MOST_KEPT = 48
"""Of the vectors that have been computed for some rows."""


class Batch:
    """Its columns are decoded when they are first asked for."""

    def __init__(
        self,
        count: int,
        read: Callable[[str], Vector],
        bounds: Callable[[str], Bounds | None] = lambda _: None,
    ) -> None:
        self.count, self.bounds = count, cache(bounds)
        self._read = read
        self._columns: dict[str, Vector] = {}
        self._declined: set[str] = set()

    def column(self, name: str) -> Vector:
        if name in self._declined:
            raise Unsupported("a column that has been declined")
        if name not in self._columns:
            known = self.bounds(name)
            if known and known.low == known.high and not known.has_nulls:
                self._columns[name] = constant(known.low, self.count)
            else:
                self._declined.add(name)
                self._columns[name] = self._read(name)
                self._declined.remove(name)
        return self._columns[name]


def batch_of(file: ParquetChunk, groups: list[int]) -> Batch:
    count = sum(file.rows[number] for number in groups)
    return Batch(count, partial(file.read, groups=groups), partial(file.bounds, groups=groups))


class Node:
    """An expression. Equal ones are the same object, so their results are shared."""

    def evaluate(self, rows: "Rows") -> Vector:
        raise NotImplementedError

    def verdict(self, batch: Batch) -> bool | None:
        """True if the footer shows that it holds for every row, and False if for none."""
        return None


class Rows:
    """There is at least one."""

    def __init__(self, batch: Batch, chosen: Codes | None = None) -> None:
        self.batch, self._chosen = batch, chosen
        self.count = batch.count if chosen is None else len(chosen)
        self._kept: dict[Node, Vector] = {}
        self._last: tuple[Node, Rows | None] | None = None

    @property
    def places(self) -> Codes:
        """In the batch."""
        return counting(self.count) if self._chosen is None else self._chosen

    def column(self, name: str) -> Vector:
        whole = self.batch.column(name)
        return whole if self._chosen is None else whole.take(self._chosen)

    def value(self, node: Node) -> Vector:
        vector = self._kept.pop(node, None) or node.evaluate(self)
        self._kept[node] = vector
        if len(self._kept) > MOST_KEPT:
            del self._kept[next(iter(self._kept))]
        return vector

    def meeting(self, conditions: Sequence[Node]) -> "Rows | None":
        """None if no row does. It is quickest if like conditions come one after another."""
        verdicts = [condition.verdict(self.batch) for condition in conditions]
        rows = None if False in verdicts else self
        for condition, verdict in zip(conditions, verdicts, strict=True):
            if rows and not verdict:
                rows = rows._narrowed(condition)
        return rows

    def _narrowed(self, condition: Node) -> "Rows | None":
        if self._last and self._last[0] is condition:
            return self._last[1]
        codes, values, has_nulls = self.value(condition)
        passes = values.astype(np.bool_, copy=False)
        if not has_nulls and passes[1:].all():
            return self
        chosen = np.empty(self.count, np.uint32)
        count = _select(codes, passes, self.places, chosen) if passes.any() else 0
        self._last = condition, Rows(self.batch, chosen[:count]) if count else None
        return self._last[1]


@compiled
def _select(codes: Codes, passes: Flags, rows: Codes, out: Codes) -> int:
    count = np.uint64(0)
    for i in range(len(codes)):
        out[count] = rows[i]
        count += np.uint64(passes[codes[i]])
    return int(count)
