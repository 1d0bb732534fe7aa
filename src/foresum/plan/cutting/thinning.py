"""Keep only the right rows of an ASOF join that some left row takes, so a hot key can be split.

A row that wins among all the right rows also wins in any share of them that has it. So tasks may
each thin a share, and the join then reads only their winners.
"""

from foresum.plan.carrying import carrier
from foresum.plan.expressions import Expr, Namer, columns_in, compared
from foresum.plan.printer import to_sql
from foresum.plan.tree import Filter, Join, Project, Received, Rel, Window, is_first


def thinning_sql(fragment: Rel, rows: Received, fresh: Namer) -> str | None:
    """Gives `Input.thinning_sql`, if only the right side of an ASOF join reads those rows."""
    uses = sum(isinstance(r, Received) and r.exchange == rows.exchange for r in fragment.walk())
    for join in fragment.walk() if uses == 1 and not rows.is_whole else ():
        if not (isinstance(join, Join) and join.is_asof):
            continue
        keys = _keys_in(rows, join.inputs[1], [pair.right for pair in join.pairs])
        if keys and all(carrier(column.type) == column.type for column in columns_in(keys)):
            pairs = [pair._replace(right=x) for pair, x in zip(join.pairs, keys, strict=True)]
            matched = Join([join.inputs[0], rows], "INNER", pairs, [], is_asof=True)
            winners = Project([matched], {fresh(x.type): x for x in keys})
            tests = (compared(c, "IS NOT DISTINCT FROM", x).sql for c, x in winners.items.items())
            return f"FROM {rows.relation} SEMI JOIN ({to_sql(winners)}) ON {' AND '.join(tests)}"
    return None


def _keys_in(rows: Received, side: Rel, keys: list[Expr]) -> list[Expr] | None:
    """The keys in terms of the received rows, if the side has each of their values."""
    match side:
        case Project():
            return _keys_in(rows, side.inputs[0], [x.given(side.items) for x in keys])
        case Filter(inputs=[Window() as window]) if _keeps_one_of_each(side, window, keys):
            return _keys_in(rows, window.inputs[0], keys)
    return keys if side is rows else None


def _keeps_one_of_each(rel: Filter, window: Window, keys: list[Expr]) -> bool:
    numbers = [column for column, call in window.calls.items() if call.name == "row_number"]
    return set(keys) <= set(window.partition) and rel.conditions in ([is_first(c)] for c in numbers)
