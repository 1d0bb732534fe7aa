"""The query that reads a subquery or a CTE, and its conditions in the terms of what it reads."""

from collections.abc import Iterator

from foresum.engine import quote
from foresum.model.sql.types import INTEGERS
from foresum.sql.postgres.origins import Source, Stored, leaf_name, named
from foresum.sql.postgres.reading import MOST_REPEATED, Reading, form_of
from foresum.sql.syntax.drafting import become, is_aggregate, leaves
from foresum.sql.syntax.parse import Node, aggregates, is_table, table_key, walk

_UNMOVED = "/", "SUBQUERY", "STAR", "unnest", "generate_series", "GROUPING_FUNCTION"


def sole_reader(reading: Reading, query: Node) -> Node | None:
    """If it is read once, by a SELECT that reads nothing else."""
    leaf = sole_leaf(reading, query)
    return reader if leaf and (reader := reading.select_of(leaf))["from_table"] is leaf else None


def sole_leaf(reading: Reading, query: Node) -> Node | None:
    """Its one place in a FROM, if each of its rows stands alone.

    Under a LIMIT or a window, a row that the reader leaves out can still change the others.
    An arm of a union has that union's place.
    """

    def reads(leaf: Node) -> bool:
        if is_table(leaf):
            return reading.origins.cte(leaf)[0] is query
        return "class" not in leaf and leaf.get("subquery", {}).get("node") is query

    kinds = {each["type"] for each in query["modifiers"] if each.get("distinct_on_targets") != []}
    if kinds - {"ORDER_MODIFIER"} or any(x.get("class") == "WINDOW" for x in _own(query)):
        return None
    if union := _union_of(reading, query):
        return sole_leaf(reading, union)
    found = list(filter(reads, walk(reading.query)))
    return found[0] if len(found) == 1 else None


def _union_of(reading: Reading, arm: Node) -> Node | None:
    """Or the INTERSECT or EXCEPT that it is an arm of."""
    outer = next(reading.above(arm), {})
    return outer if "setop_type" in outer and any(x is arm for x in outer["children"]) else None


def is_only_given(reading: Reading, query: Node, value: Node) -> bool:
    """Whether the query has no use of its own for this item, as it has for a key."""
    union: Node | None = query
    while union and (union := _union_of(reading, union)):
        if union["modifiers"] or not (union["setop_type"] == "UNION" and union["setop_all"]):
            return False
    if query["modifiers"] or (aggregates(query) and not any(map(is_aggregate, walk(value)))):
        return False
    is_item = any(value is item for item in query["select_list"])
    return not (is_item and any(_reads(reading, x, value) for x in _own(query)))


def uses(reading: Reading, reader: Node, value: Node) -> list[tuple[Node, Node | None]] | None:
    """Each column or star that reads the value, or None if there may be other ways to.

    A star comes with the value, which it hands on.
    """
    found: list[tuple[Node, Node | None]] = []
    for node in _own(reader):
        if form_of(node) in ("STAR", "POSITIONAL_REFERENCE"):
            is_item = any(node is item for item in reader["select_list"])
            if not is_item or node.get("columns", True) or node["expr"] or node["rename_list"]:
                return None
            found.append((node, value))
        elif "column_names" in node and not reading.origins.sources(node):
            return None
        elif _reads(reading, node, value):
            if reading.select_of(node) is not reader:
                return None
            found.append((node, None))
        elif node.get("schema"):  # `x.abs()`
            return None
    return found


def carried_down(reading: Reading, leaf: Node, query: Node, conditions: list[Node]) -> list[Node]:
    """Copies in which each column is what the query gives for it, of those that can be so."""

    def is_carried(copy: Node) -> bool:
        nodes = [node for node in walk(copy) if "class" in node]
        if len(nodes) > MOST_REPEATED or any(map(_is_of_many, nodes)):
            return False
        for column in (node for node in nodes if "column_names" in node):
            *table, name = map(table_key, column["column_names"])
            new = _given(reading, leaf, query, name) if table in ([], [leaf_name(leaf)]) else None
            if not new:
                return False
            become(column, new)
        return True

    return list(filter(is_carried, map(reading.copy, conditions)))


def carried_in(reading: Reading, outer: Node, query: Node, conditions: list[Node]) -> list[Node]:
    """Copies that a subquery can test, of conditions on its outer row.

    There are none unless it reads that row already, and has no use of its own for its value.
    """
    own = {leaf_name(leaf) for leaf in leaves(query["from_table"])}
    columns = (x for x in _own(query) if "column_names" in x)
    tables = (tuple(map(table_key, x["column_names"][:-1])) for x in columns)
    if query["modifiers"] or all(not table or table[-1] in own for table in tables):
        return []

    def is_carried(copy: Node) -> bool:
        nodes = [node for node in walk(copy) if "class" in node]
        if any(_is_of_many(x) or form_of(x) == "/" for x in nodes):
            return False
        for column in (node for node in nodes if "column_names" in node):
            *table, name = map(table_key, column["column_names"])
            holder = table[0] if len(table) == 1 else reading.origins.holder(outer, name)
            if table[1:] or not holder or holder in own:
                return False
            become(column, reading.write(f"{quote(holder)}.{quote(name)}"))
        return True

    return list(filter(is_carried, map(reading.copy, conditions)))


def _is_of_many(node: Node) -> bool:
    return is_aggregate(node) or node["class"] == "WINDOW" or form_of(node) == "GROUPING_FUNCTION"


def _own(select: Node) -> Iterator[Node]:
    """All that is in it, but for its FROM, its WITH and its arms."""
    others = "from_table", "cte_map", "children"
    return walk({key: x for key, x in select.items() if key not in others})


def _reads(reading: Reading, node: Node, value: Node) -> bool:
    return "column_names" in node and any(x is value for x in reading.origins.sources(node))


def _given(reading: Reading, leaf: Node, query: Node, name: str) -> Node | None:
    items = set(map(id, query["select_list"]))
    sources = named(reading.origins.joined(leaf), name)
    if _union_of(reading, query):
        name, sources = _in_arm(reading, leaf, query, name)
    match sources:
        case [dict(item)] if id(item) in items:
            parts = list(walk(item))
            read = (x for part in parts for x in reading.origins.sources(part))
            if any(form_of(x) in _UNMOVED or x.get("class") == "WINDOW" for x in parts):
                return None
            return reading.copy(item) if items.isdisjoint(map(id, read)) else None
        case [_, *_] if query["from_table"]["type"] != "JOIN":  # a star gives it
            own = named(reading.origins.joined(query["from_table"]), name)
            return reading.write(quote(name)) if own == sources else None
    return None


def _in_arm(reading: Reading, leaf: Node, arm: Node, name: str) -> tuple[str, list[Source] | None]:
    """The arm's own name and sources for a column, if the union cannot change its values."""
    columns, own = reading.origins.joined(leaf), reading.origins.columns(arm)
    is_by_name = any("NAME" in x.get("setop_type", "") for x in reading.above(arm))
    at = next((n for n, (each, _) in enumerate(columns) if each == name), None)
    if is_by_name or at is None or len(own) != len(columns):
        return name, None
    return own[at] if _are_alike(reading, columns[at][1]) else (name, None)


def _are_alike(reading: Reading, sources: list[Source]) -> bool:
    """Whether a test gives the same for each as for the type that unites them."""
    stored = [reading.type_of(x) for x in sources if isinstance(x, Stored)]
    parts = [x for x in sources if not isinstance(x, Stored)]
    fractions = ["DECIMAL" for x in parts if x.get("literal", {}).get("kind") == "NUMERIC"]
    types = filter(None, (*stored, *fractions, *reading.types_apart(parts)))
    return len({"INTEGER" if x in INTEGERS else x.partition("(")[0] for x in types}) < 2
