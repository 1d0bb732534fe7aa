"""A HAVING on a count, tested on the groups that are whole before they are moved."""

import re
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.fold.state import integers
from foresum.model.errors import QueryError
from foresum.model.plan import Plan
from foresum.model.shortcuts import FLOORS

_OPERAND = re.compile(r"\b([ak]\d+|SELECT)\b")


class Floor(NamedTuple):
    """A condition that reads just one of a plan's aggregates, which is a count."""

    aggregate: int
    sql: str

    def are_refused(
        self, engine: Engine, rows: pa.Table, is_whole: npt.NDArray[np.bool_]
    ) -> npt.NDArray[np.bool_]:
        """Says which rows of state fail it. A row that `is_whole` is all of its group."""
        counts, name = (
            pa.chunked_array([integers(rows, f"n{self.aggregate}")]),
            f"a{self.aggregate}",
        )
        sql = f"SELECT {name} FROM _counts WHERE ({self.sql}) IS NOT true"
        try:
            refused = engine.query(sql, _counts=pa.table({name: counts.unique()}))[0]
        except QueryError:  # The finish fails too, unless that count is only part of a group's.
            return np.zeros_like(is_whole)
        return np.asarray(is_whole & pc.is_in(counts, refused).to_numpy())


def floor_of(plan: Plan) -> Floor | None:
    if not (plan.having and plan.keys and FLOORS.applies_to(plan)):
        return None
    operands = set(_OPERAND.findall(plan.having))
    counts = (i for i, each in enumerate(plan.aggregates) if each.function == "count")
    own = (i for i in counts if operands == {f"a{i}"} and plan.aggregates[i].type == "BIGINT")
    return next((Floor(i, plan.having) for i in own), None)
