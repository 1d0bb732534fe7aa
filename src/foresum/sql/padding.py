"""`lookup LEFT JOIN large` keeps lookup rows that match in no chunk, which no one scan can know.

So its rows are taken as two arms: the inner join, and the lookup rows for which no match EXISTS,
padded with nulls. The second needs only the distinct keys of the large table, which are a stage.
"""

from copy import deepcopy

from foresum.engine import quote
from foresum.sql.bind import no_rows
from foresum.sql.drafting import Drafter, as_subquery, become, is_subquery, leaves, outermost, slots
from foresum.sql.join import shared_names
from foresum.sql.mistake import unsupported
from foresum.sql.parse import Node, place, table_key, walk
from foresum.sql.qualify import Binding, Scope
from foresum.sql.relations import visible

_PADDED = {"LEFT": "right", "RIGHT": "left"}
"""The side that may be null, by the kind of join."""


def is_padded(drafter: Drafter, join: Node) -> bool:
    """Whether the side that may be null has a large table's rows, and is not lateral."""
    side = _PADDED.get(join["join_type"])
    is_plain = join["ref_type"] in ("REGULAR", "NATURAL") and not join["alias"]
    if not (side and is_plain and drafter.rows_in(join[side])):
        return False
    return drafter.binds(drafter.query("FROM _0", join[side]))


def padded_arms(drafter: Drafter, whole: Node, offered: list[Binding]) -> list[Node]:
    """`whole` selects the join's columns, as each arm does. In `offered` they are `t`'s."""
    matched, unmatched, join = deepcopy(whole), deepcopy(whole), deepcopy(whole["from_table"])
    matched["from_table"]["join_type"] = "INNER"
    large = join[side := _PADDED[join["join_type"]]]
    for leaf in leaves(unmatched["from_table"][side]):
        if drafter.binds(rows := drafter.query("FROM _0", leaf)):  # a lateral one follows the rest
            nothing = drafter.query(no_rows(drafter.columns(rows)))
            become(
                leaf, as_subquery({"alias": leaf["alias"] or leaf.get("table_name", "")}, nothing)
            )
    sides = (drafter.columns(drafter.query("FROM _0", join[each])) for each in ("left", "right"))
    if keys := shared_names(join, *([column.name for column in each] for each in sides)):
        names = [quote(f"its match {i}") for i in range(len(keys))]
        items = (f"{quote(key)} AS {name}" for key, name in zip(keys, names, strict=True))
        own = (Scope(offered, {}).reached_by(key)[0].value.sql for key in keys)
        ties = " AND ".join(f"{a} = {b}" for a, b in zip(names, own, strict=True))
        match = drafter.query(f"FROM (SELECT {', '.join(items)} FROM _0) WHERE {ties}", large)
        unmatched = drafter.query("FROM _0 AS t", unmatched)
    else:
        _keep_names(drafter, join, unmatched, offered)
        match = drafter.query("FROM _0 WHERE _1", large, join["condition"] or drafter.value("true"))
    unmatched["where_clause"] = absent = drafter.value("NOT EXISTS (SELECT 1)")
    next(outermost(absent, is_subquery))["subquery"]["node"] = match
    return [matched, unmatched]


def _keep_names(drafter: Drafter, join: Node, host: Node, offered: list[Binding]) -> None:
    """In the EXISTS, the large side is nearer. So `host` reads what that would hide from the ON."""
    large = join[_PADDED[join["join_type"]]]
    relations = {table_key(leaf["alias"]) for leaf in visible(large)}
    nearer = relations | {table_key(b.name) for b in offered if b.relation in relations}

    def is_hidden(node: Node) -> bool:
        first, *rest = map(table_key, node.get("column_names") or [""])
        full = [b for b in offered if rest and b.relation == first and b.is_named(rest[0])]
        meant = full or Scope(offered, {}).reached_by(first)
        if first not in nearer or not meant:
            return False
        onward = offered[offered.index(meant[0]) :]  # a USING's column stands before its source
        return next(b.relation for b in onward if b.relation) not in relations

    condition = {"on": join["condition"]}
    for each in outermost(condition, is_subquery):
        if any(map(is_hidden, walk(each["subquery"]))) and not drafter.binds(
            each["subquery"]["node"]
        ):
            raise unsupported(
                "A subquery in this ON, with a name that both sides have,", place(each)
            )
    if uses := list(outermost(condition, is_hidden)):
        values = drafter.query(f"SELECT {', '.join(slots(uses, 0, '_on'))}", *uses)
        host["from_table"] = drafter.source("_0 JOIN _1 ON true", host["from_table"], values)
        for i, use in enumerate(uses):
            become(use, drafter.value(f"_on{i}") | {"alias": use["alias"]})
