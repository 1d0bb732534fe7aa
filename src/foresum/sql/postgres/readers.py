"""The query that reads a subquery or a CTE, and its conditions in the terms of what it reads."""

from collections.abc import Iterator

from foresum.engine import quote
from foresum.sql.postgres.origins import leaf_name, named
from foresum.sql.postgres.reading import MOST_REPEATED, Reading, form_of
from foresum.sql.syntax.drafting import become, is_aggregate
from foresum.sql.syntax.parse import Node, is_table, table_key, walk

_UNMOVED = "/", "SUBQUERY", "STAR", "unnest", "generate_series", "GROUPING_FUNCTION"


def sole_reader(reading: Reading, query: Node) -> Node | None:
    """If it is read once, by a SELECT that reads nothing else."""

    def reads(leaf: Node) -> bool:
        if is_table(leaf):
            return reading.origins.cte(leaf)[0] is query
        return "class" not in leaf and leaf.get("subquery", {}).get("node") is query

    match list(filter(reads, walk(reading.query))) if "select_list" in query else []:
        case [leaf] if (reader := reading.select_of(leaf)).get("from_table") is leaf:
            return reader
    return None


def uses(reading: Reading, reader: Node, value: Node | None) -> Iterator[tuple[Node, Node | None]]:
    """Each column or star that reads the value. A star hands it on. With no value, any item."""
    if value is None:
        yield reader["select_list"][0], None
        return
    for node in (x for x in walk(reader["where_clause"] or {}) if "column_names" in x):
        if any(x is value for x in reading.origins.sources(node)):
            yield node, None
    is_given = any(x is value for _, each in reading.origins.columns(reader) for x in each)
    for item in reader["select_list"]:
        if form_of(item) == "STAR" and is_given and not (item["columns"] or item["expr"]):
            yield item, value
        for node in (x for x in walk(item) if "column_names" in x):
            if reading.select_of(node) is reader:
                yield from ((node, None) for x in reading.origins.sources(node) if x is value)


def carried_down(
    reading: Reading, reader: Node, query: Node, conditions: list[Node]
) -> list[Node] | None:
    """Copies in which each column is what the query gives for it. None if one cannot be so."""
    copies, leaf = list(map(reading.copy, conditions)), reader["from_table"]
    nodes = [node for copy in copies for node in walk(copy) if "class" in node]
    if len(nodes) > MOST_REPEATED or any(is_aggregate(x) or x["class"] == "WINDOW" for x in nodes):
        return None
    for column in (node for node in nodes if "column_names" in node):
        *table, name = map(table_key, column["column_names"])
        if table not in ([], [leaf_name(leaf)]) or not (new := _given(reading, leaf, query, name)):
            return None
        become(column, new)
    return copies


def _given(reading: Reading, leaf: Node, query: Node, name: str) -> Node | None:
    items = set(map(id, query["select_list"]))
    match named(reading.origins.joined(leaf), name):
        case [dict(item)] if id(item) in items:
            parts = list(walk(item))
            sources = (x for part in parts for x in reading.origins.sources(part))
            if any(form_of(x) in _UNMOVED or x.get("class") == "WINDOW" for x in parts):
                return None
            return reading.copy(item) if items.isdisjoint(map(id, sources)) else None
        case [source] if query["from_table"]["type"] != "JOIN":  # a star gives it
            own = named(reading.origins.joined(query["from_table"]), name)
            return reading.write(quote(name)) if own == [source] else None
    return None
