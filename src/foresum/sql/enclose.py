"""A query that cannot be flattened runs whole, at the end, over the groups.

Its one aggregation of the table is found and planned. In the tree, that SELECT is replaced by
one over `_all_groups`, and DuckDB prints the rest as it was written.
"""

from collections.abc import Callable

from foresum.engine import quote
from foresum.model.plan import Order
from foresum.model.table import Column
from foresum.sql.bind import no_rows
from foresum.sql.block import Block, Tangled
from foresum.sql.choices import settle_finished
from foresum.sql.drafting import Drafter, become
from foresum.sql.expression import conjoin
from foresum.sql.flatten import Flattener
from foresum.sql.mistake import unsupported
from foresum.sql.parse import Node, aggregates, is_table, modifier, parse, place, walk
from foresum.sql.read import sort_key
from foresum.sql.scalars import keep_steady

_STAND_IN = "stands for the groups"
"""Marks the empty query that holds their place meanwhile, as rewrites may copy it."""


def enclose(
    drafter: Drafter, query: Node, table: str, flattener: Flattener, untie: Callable[[Block], Block]
) -> tuple[Block, str]:
    """The aggregation, and the whole query as SQL over its groups. `untie` is for its windows."""
    cores = {id(n): n for n in walk(query) if _reads_rows(n, table) and _makes_groups(n)}
    if not cores:
        hint = "Aggregate its rows, as with count(*) or GROUP BY, before any UNION or subquery."
        raise unsupported(f"A query that does not aggregate {table}", hint=hint)
    hint = "Use one CTE twice, or FILTER, ROLLUP or a window."
    twice = f"Reading {table} more than once"
    core, *others = cores.values()
    if others:
        raise unsupported(twice, place(others[0]["from_table"]), hint)
    try:
        block = flattener.select(core)
    except Tangled:
        raise unsupported(twice, place(core["from_table"]), hint) from None
    with drafter.open():
        block.require_named(columns := drafter.columns(core))
        become(core, drafter.query(no_rows(columns)) | {_STAND_IN: True})
        for node in walk(query):
            if is_table(node, table):
                raise unsupported(twice, place(node), hint)
        keep_steady(drafter, query)
        settle_finished(drafter, query)
    groups = parse(drafter.engine, over_groups(untie(block), columns, "_all_groups"))
    for stand_in in [node for node in walk(query) if _STAND_IN in node]:
        become(stand_in, groups)
    return block, drafter.sql(query)


def _makes_groups(select: Node) -> bool:
    return aggregates(select) or any(modifier(select, kind) for kind in ("DISTINCT", "LIMIT"))


def _reads_rows(node: Node, table: str) -> bool:
    """Whether this is a SELECT whose FROM gives rows of the table that are not yet aggregated."""

    def gives_rows(source: Node) -> bool:
        if source["type"] == "JOIN":
            return gives_rows(source["left"]) or gives_rows(source["right"])
        if source["type"] == "SUBQUERY":
            inner = source["subquery"]["node"]
            return _reads_rows(inner, table) and not _makes_groups(inner)
        return is_table(source, table)

    return node.get("type") == "SELECT_NODE" and gives_rows(node["from_table"])


def over_groups(block: Block, columns: list[Column], groups: str) -> str:
    """All that the block does to the relation `groups`. Rows that tie go by their keys."""
    assert block.cut
    # Our names for the columns come first, as the analyst's could hide `k0` or `a0`.
    items = ", ".join(f"{b.value.sql} AS v{i}" for i, b in enumerate(block.columns))
    sql = f"SELECT {'DISTINCT ' * block.is_distinct}{items} FROM {groups}"
    if block.having:
        sql += f" WHERE {conjoin(block.having).sql}"
    if block.qualify:
        sql += f" QUALIFY {conjoin(block.qualify).sql}"
    ties = [f"v{i}" for i in range(len(columns))] if block.is_distinct else block.cut.names
    keys = [sort_key(Order(s.value.sql, s.descending, s.nulls_first)) for s in block.order]
    if (block.order or block.is_limited) and (keys or ties):
        sql += f" ORDER BY {', '.join([*keys, *ties])}"
    if block.is_limited:
        sql += f" LIMIT {'ALL' if block.limit is None else block.limit} OFFSET {block.offset}"
    names = (f"v{i} AS {quote(column.name)}" for i, column in enumerate(columns))
    return f"SELECT {', '.join(names)} FROM ({sql})"
