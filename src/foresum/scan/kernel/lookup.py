"""Any expression of one operand, evaluated by DuckDB once for each value that is met.

The results are kept for the life of the process. Times have too many values for that, so a function
that `sql.ends` knows to be constant in a step, of a minute or a quarter of an hour, is evaluated
once for each. That is done at both ends of the step, and if they differ the kernel declines.
Other operands whose values hardly repeat are evaluated afresh for each batch.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.model.errors import OutOfMemory, QueryError
from foresum.native import Codes, Int64s
from foresum.scan.decode import (
    Numbering,
    Texts,
    Unsupported,
    Vector,
    arrow_type,
    from_arrow,
    to_arrow,
)
from foresum.scan.decode.vector import constant, counting, take
from foresum.scan.kernel.nodes import Column
from foresum.scan.kernel.rows import Node, Rows

MOST_VALUES = 100_000
"""With more, the values are taken never to repeat."""
STEPS_AHEAD = 512
"""Steps of time are evaluated so many at once, as the next batch will want the next ones."""
MOST_STEPS = 4096
"""That are looked up to learn whether a batch lies in one bucket, which spares its decoding."""


class Recipe(NamedTuple):
    query: str
    """It gives `value` for each `x` of the table `operands`."""
    kind: str
    """This is the operand's type."""
    zone: str
    step: int
    """The step is in the unit of the operand's type. It is 1 for all but times."""


class Memo:
    def __init__(self, engine: Engine, recipe: Recipe, texts: Texts) -> None:
        self._engine, self.recipe, self._texts, self.step = engine, recipe, texts, recipe.step
        self._kind = arrow_type(engine, recipe.kind, recipe.zone)
        self._is_full = False
        self._forget()

    def __len__(self) -> int:
        return len(self._codes)

    def _forget(self) -> None:
        self._operands, self._results = Numbering(), Numbering()
        self._codes: Codes = np.zeros(0, np.uint32)
        """The number of each operand's result. Null is 0 in both."""
        self._dtype = np.dtype(np.int64)

    def codes(self, steps: Int64s) -> Codes:
        """Of the results for null, and then for each of these."""
        numbers = self._operands.number(steps)
        if len(self._codes) < len(self._operands):
            try:
                self._learn()
            except BaseException:
                self._forget()
                raise
        return np.append(self._codes[0], take(self._codes, numbers))

    def vector(self, codes: Codes, has_nulls: bool) -> Vector:
        return Vector(codes, self._results.values.view(self._dtype), has_nulls).compacted()

    def is_futile_for(self, values: Int64s) -> bool:
        """Whether they, with those that it has met, are too many to keep their results."""
        may_fill = not self._is_full and len(self._operands) + len(values) > MOST_VALUES
        for start in range(0, len(values), MOST_VALUES) if may_fill else ():
            self._operands.number(values[start : start + MOST_VALUES])
            if len(self._operands) > MOST_VALUES:
                self._is_full = True
                self._forget()
                break
        return self._is_full

    def apply(self, operand: Vector) -> Vector:
        """Without keeping anything."""
        result = self._results_of(counting(len(operand.values)), operand.whole_values())
        has_nulls = not result.codes[0 if operand.has_nulls else 1 :].all()
        return Vector(take(result.codes, operand.codes), result.values, has_nulls)

    def _learn(self) -> None:
        known = len(self._codes)
        if self.step > 1 and len(self._operands) <= MOST_VALUES:
            blocks = np.unique(self._operands.values[max(known, 1) :] // STEPS_AHEAD)[:8]
            self._operands.number((blocks[:, None] * STEPS_AHEAD + np.arange(STEPS_AHEAD)).ravel())
        steps = self._operands.values
        if len(steps) > MOST_VALUES or (
            self.step > 1 and np.abs(steps).max() >= 2**62 // self.step
        ):
            raise Unsupported("an operand with too many values, or an endless time")
        fresh = counting(len(steps))[known:]
        codes = self._evaluate(fresh, steps * self.step)
        if self.step > 1 and (codes != self._evaluate(fresh, (steps + 1) * self.step - 1)).any():
            raise Unsupported("a bucket of time that ends within a step")
        self._codes = np.append(self._codes, codes)

    def _results_of(self, chosen: Codes, operands: Int64s) -> Vector:
        values = operands.view(np.float64) if pa.types.is_floating(self._kind) else operands
        try:
            asked = to_arrow(Vector(chosen, values, True), self._kind, self._texts)
            found = self._engine.query(self.recipe.query, operands=pa.table([asked], ["x"]))[0]
        except OutOfMemory:
            raise
        except QueryError as error:
            raise Unsupported("a value on which an expression fails") from error
        return from_arrow(found, self._texts)

    def _evaluate(self, chosen: Codes, operands: Int64s) -> Codes:
        result = self._results_of(chosen, operands)
        self._dtype = result.values.dtype
        codes = self._results.number(result.by_row()[1:].view(np.int64))
        codes[result.codes == 0] = 0
        return codes


@dataclass(eq=False)
class Lookup(Node):
    operand: Node
    memo: Memo

    def evaluate(self, rows: Rows) -> Vector:
        if self.memo.step > 1 and (whole := self._from_footer(rows)):
            return whole
        operand = rows.value(self.operand)
        steps = operand.whole_values()[1:]
        if self.memo.step > 1:
            steps = steps // self.memo.step
        elif self.memo.is_futile_for(steps):
            return self.memo.apply(operand)
        codes = self.memo.codes(steps)
        has_nulls = not codes[0 if operand.has_nulls else 1 :].all()
        return self.memo.vector(take(codes, operand.codes), has_nulls)

    def _from_footer(self, rows: Rows) -> Vector | None:
        known = isinstance(self.operand, Column) and rows.batch.bounds(self.operand.name)
        if not known or known.has_nulls:
            return None
        first, last = known.low // self.memo.step, known.high // self.memo.step
        if last - first > MOST_STEPS:
            return None
        codes = self.memo.codes(np.arange(first, last + 1))[1:]
        if not codes[0] or (codes != codes[0]).any():
            return None
        values = self.memo.vector(codes[:1], False).by_row()
        return constant(values[1], rows.count, values.dtype.type)
