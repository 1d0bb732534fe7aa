"""Any HAVING or top N, applied to the groups that are whole before they are moved.

It finishes those groups as the answer will. `leaders` and `floors` are quicker where they apply.
"""

import re

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.fold.answer import answer_sql, select_sql, typed_groups
from foresum.fold.floors import floor_of
from foresum.fold.leaders import race_of
from foresum.fold.values import groups
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.plan import Plan
from foresum.model.shortcuts import SIFTING
from foresum.model.snapshot import Run

MOST_WANTED = 10_000
_SUBQUERY = re.compile(r"\bSELECT\b")


def can_sift(plan: Plan) -> bool:
    is_top = plan.limit is not None and plan.limit + plan.offset <= MOST_WANTED
    if not (plan.keys and (is_top or plan.having) and SIFTING.applies_to(plan)):
        return False
    texts = [plan.having or "", *(x.sql for x in plan.order), *(x.sql for x in plan.outputs)]
    return not (
        race_of(plan) or (floor_of(plan) and not is_top) or any(map(_SUBQUERY.search, texts))
    )


def sifted(engine: Engine, plan: Plan, rows: pa.Table, key: str, spread: pa.Array) -> pa.Table:
    """Gives those rows of state whose value of `key` may be in the answer.

    These are all the rows of each value that is neither null nor `spread`, and none is repeated.
    """
    is_whole = pc.and_(rows[key].is_valid(), pc.invert(pc.is_in(rows[key], spread)))
    relation = typed_groups(plan, "_groups")
    if plan.limit is None:
        sql = select_sql(plan, relation, ["_place"])
    else:
        top = replace(plan, limit=plan.limit + plan.offset, offset=0)
        sql = answer_sql(top, relation, ["_place"])
    try:
        whole = groups(engine, plan, Run(ChunkSet(), rows.filter(is_whole)))
        placed = whole.append_column("_place", pa.arange(0, len(whole)))
        kept = whole[key].take(engine.query(sql, _groups=placed)["_place"])
    except QueryError:  # The finish then says whether the query fails.
        return rows
    return rows.filter(pc.or_(pc.invert(is_whole), pc.is_in(rows[key], kept.combine_chunks())))
