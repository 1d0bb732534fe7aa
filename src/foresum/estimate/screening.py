"""On a worker: a sample's rows without those whose texts fail the filter.

DuckDB tries a pattern on every row of a pack, though most of its texts repeat. Here it is tried
once on each. The query still has its whole filter, so a row that is in doubt is kept.
"""

from functools import partial

import numpy as np
import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.model.messages.tasks import Read
from foresum.model.plan import Plan
from foresum.model.shortcuts import PRUNING
from foresum.sql import Expr, read_expressions
from foresum.sql.expressions.ends import only_column
from foresum.sql.expressions.expression import conjoin, conjuncts
from foresum.synopses.samples.loan import Screen

LEAST_REPEATS = 8
QUICK = {"=", "<>", "<", "<=", ">", ">=", "IN", "NOT IN", "IS NULL", "IS NOT NULL"}
QUICK |= {"AND", "OR", "NOT"}
"""DuckDB needs no help with these."""


def screens_for(engine: Engine, plan: Plan, task: Read) -> dict[str, Screen]:
    """By column. There are none for a read that also totals rows outside the filter."""
    if not plan.filter or task.controls or task.clues or not PRUNING.applies_to(plan):
        return {}
    by_column = dict[str, list[Expr]]()
    for condition in conjuncts(*read_expressions(engine, [plan.filter])):
        if (name := only_column(condition)) and any(map(_is_slow, condition.walk())):
            by_column.setdefault(name, []).append(condition)
    engine.use_time_zone(plan.time_zone)
    return {name: partial(_may_pass, engine, name, conjoin(own)) for name, own in by_column.items()}


def _is_slow(part: Expr) -> bool:
    return part.kind in ("call", "form") or (part.kind == "operator" and part.text not in QUICK)


def _may_pass(
    engine: Engine, name: str, condition: Expr, texts: pa.ChunkedArray
) -> pa.ChunkedArray:
    flags = []
    for own in texts.chunks:
        may_pass = np.ones(len(own.dictionary), np.bool_)
        if LEAST_REPEATS * len(may_pass) <= len(own):
            values = pa.table({"v": own.dictionary, "place": np.arange(len(may_pass))})
            place = quote(f"{name} place")
            rows = f"(SELECT v AS {quote(name)}, place AS {place} FROM _values) AS t"
            sql = f"SELECT {place} FROM {rows} WHERE NOT TRY({condition.sql})"
            may_pass[engine.query(sql, _values=values)[0].to_numpy()] = False
        flags.append(pa.array(may_pass).take(own.indices).fill_null(True))
    return pa.chunked_array(flags, pa.bool_())
