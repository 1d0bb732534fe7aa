"""A *fork* is a part of a FROM clause whose rows no one scan can give, but several *arms* do.

There are two: a UNION ALL that has a large table's rows, and an outer join that pads them. Above
a fork, the query is flattened as if the fork were one table, so it means what it would mean there.
"""

from typing import NamedTuple

from foresum.engine import quote
from foresum.model.table import Column, Layout
from foresum.sql.block import Block
from foresum.sql.drafting import Drafter, become, clauses, is_aggregate, is_sorted, outermost
from foresum.sql.expression import column
from foresum.sql.flatten import Flattener
from foresum.sql.holistic import JOINED, LISTS
from foresum.sql.mistake import unsupported
from foresum.sql.padding import is_padded, padded_arms
from foresum.sql.parse import Node, modifier, place, position, table_key, walk
from foresum.sql.qualify import Binding, Scope
from foresum.sql.relations import Lookups


class Arms(NamedTuple):
    queries: list[Node]
    """Each has the columns of `layout`."""
    layout: Layout
    flattener: Flattener


def fork_in(drafter: Drafter, source: Node) -> Node | None:
    """The outermost, if the rows of large tables come only through it."""
    if source["type"] == "JOIN":
        large = [source[side] for side in ("left", "right") if drafter.rows_in(source[side])]
        if len(large) != 1:
            return None
        return source if is_padded(drafter, source) else fork_in(drafter, large[0])
    if source["type"] != "SUBQUERY" or not drafter.rows_in(source):
        return None
    inner: Node = source["subquery"]["node"]
    return fork_in(drafter, inner["from_table"]) if inner["type"] == "SELECT_NODE" else inner


def arms_of(drafter: Drafter, select: Node, fork: Node) -> Arms:
    """`select` is above the fork, and reads no other large table."""
    tables = drafter.lookups_of(select)
    reader = Lookups(drafter.engine, tables, Layout("parquet", ()))
    is_join = fork["type"] == "JOIN"
    if not drafter.binds(drafter.query("FROM _0", fork)):
        raise unsupported("A LATERAL union of large tables' rows, or outer join to them,")
    if not is_join and not fork["setop_type"].startswith("UNION"):
        raise unsupported(f"{fork['setop_type']} ALL of large tables' rows")
    whole, offered = (
        reader.spread(fork, lambda _, name: column("t", name)) if is_join else (fork, [])
    )
    columns = drafter.columns(drafter.query("FROM _0", whole))
    if is_join:
        arms = padded_arms(drafter, whole, offered)
    else:
        _require_one_order(select, fork)
        named, arms = zip(drafter.columns(fork), columns, strict=True), fork["children"]
        offered = [Binding("", c.name, column("t", own.name), is_column=True) for c, own in named]
    by_name = fork.get("setop_type") == "UNION_BY_NAME"
    layout = Layout("parquet", tuple(columns))
    flattener = _OverFork(fork, offered, layout, Lookups(drafter.engine, tables, layout))
    return Arms([_typed(drafter, arm, columns, by_name) for arm in arms], layout, flattener)


def _require_one_order(select: Node, union: Node) -> None:
    """Arms that are each sorted give an order that no sort key states."""
    for call in outermost(clauses(select), is_aggregate) if not modifier(union, "ORDER") else ():
        name = call["function_name"].lower()
        if name in (*LISTS, *JOINED) and not call["order_bys"]["orders"] and is_sorted(union):
            raise unsupported(f"{name} over sorted arms", place(call), "Give it an ORDER BY.")


def _typed(drafter: Drafter, arm: Node, columns: list[Column], by_name: bool) -> Node:
    """With these names and types."""
    own, items = drafter.columns(drafter.query("FROM _0", arm)), []
    named = {table_key(each.name): each for each in own}
    for i, wanted in enumerate(columns):
        found = named.get(table_key(wanted.name)) if by_name else own[i]
        value = quote(found.name) if found else "NULL"
        is_alike = found and found.type == wanted.type
        items.append(f"{value}{f'::{wanted.type}' * (not is_alike)} AS {quote(wanted.name)}")
    return drafter.query(f"SELECT {', '.join(items)} FROM _0", arm)


class _OverFork(Flattener):
    def __init__(self, fork: Node, offered: list[Binding], layout: Layout, lookups: Lookups):
        super().__init__("", layout, lookups)
        self._fork, self._offered = fork, offered

    def select(self, node: Node) -> Block:
        if node is not self._fork:
            return super().select(node)
        block = Block(self._offered)
        return self._finish(node | {"qualify": None}, block, Scope(self._offered, {}).qualify)

    def _source(self, node: Node) -> Block:
        return Block(self._offered) if node is self._fork else super()._source(node)

    def _reads_table(self, node: Node) -> bool:
        return any(each is self._fork for each in walk(node))


def limit_above(drafter: Drafter, union: Node) -> bool:
    """A LIMIT of a UNION ALL of rows moves to a SELECT of them, and from there into each arm."""
    limit = modifier(union, "LIMIT")
    rows = union | {"modifiers": [each for each in union["modifiers"] if each is not limit]}
    if not (limit and union["setop_type"].startswith("UNION") and drafter.rows_of(rows)):
        return False
    if any(limit[end] and position(limit[end]) is None for end in ("limit", "offset")):
        return False
    become(union, drafter.query("FROM _0", rows) | {"modifiers": [limit]})
    return True
