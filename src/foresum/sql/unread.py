"""Columns that a subquery computes and nothing reads.

DuckDB never evaluates them, so a rewrite must not either: one may hold a cast that fails. The
search goes by names, and takes a column to be read wherever it cannot tell.
"""

import re
from collections.abc import Iterator

from foresum.model.errors import QueryError
from foresum.sql.drafting import Drafter, clauses, is_aggregate, leaves, outermost
from foresum.sql.parse import Node, children, modifier, position, table_key, walk

Names = frozenset[str]

_REPEAT = re.compile(r"(.+)[_:]\d+")
"""DuckDB's name for a subquery's second column of one name."""


def unread_columns(drafter: Drafter, query: Node) -> dict[int, Names]:
    """By the id of each query in this one."""
    found: dict[int, Names] = {}

    def visit(node: Node, names: Names) -> None:
        if "cte_map" not in node:
            for child in children(node):
                visit(child, Names())
            return
        names = names and names & _computed(node) - _sorted_or_filtered(drafter, node)
        found[id(node)] = found.get(id(node), names) & names
        visit(clauses(node), Names())
        for arm in node.get("children", ()):
            visit(arm, Names())
        if "from_table" in node:
            reader = _as_select(node) if node["from_table"].get("groups") else node
            inner = {id(leaf["subquery"]["node"]): leaf for leaf in _subqueries(reader)}
            below = unread_below(reader, names if reader is node else Names()) if inner else Names()
            for each in outermost(node["from_table"], lambda part: "cte_map" in part):
                visit(each, _within(inner[id(each)], below) if id(each) in inner else Names())

    visit(query, Names())
    return found


def _as_select(host: Node) -> Node:
    """A PIVOT that has a GROUP BY reads only what it names."""
    pivot = host["from_table"]
    keys = [{"column_names": [name]} for name in pivot["groups"]]
    named = {"keys": keys, "on": pivot["pivots"], "using": pivot["aggregates"]}
    return host | {"select_list": [], "from_table": pivot["source"], "where_clause": named}


def unread_below(select: Node, unread: Names) -> Names:
    """Of the columns of its FROM, given those of its own."""
    source, items = select["from_table"], select["select_list"]
    idle = set(map(id, unread_items(select, unread)))
    read = [item for item in items if item["class"] != "STAR" and id(item) not in idle]
    parts = {"items": read, "rest": clauses(select, "select_list"), "on": list(_joining(source))}
    stars = [item for item in items if item["class"] == "STAR"]
    names = _mentioned(parts | {"stars": stars})
    tables = {table_key(leaf.get("alias", "")) for leaf in leaves(source)}
    ties = {id(n) for each in walk(parts) if each.get("class") == "WINDOW" for n in _ties(each)}
    for node in walk(parts):
        is_whole = node.get("class") in ("STAR", "POSITIONAL_REFERENCE") and id(node) not in ties
        name = table_key(".".join(node.get("column_names", ".")))
        is_row = name in tables or re.fullmatch(r"unnamed_subquery\d*", name)
        if is_whole or is_row or node.get("ref_type") == "NATURAL":
            return Names()
    if any(star[part] for star in stars for part in ("columns", "replace_list", "rename_list")):
        return Names()
    computed = Names().union(*(_computed(leaf) for leaf in _subqueries(select)))
    return (computed & (unread | _excluded(select, stars)) if stars else computed) - names


def _excluded(select: Node, stars: list[Node]) -> Names:
    """What all these stars leave out, unless a subquery may have a second column of that name."""
    names = Names.intersection(*(Names(map(table_key, star["exclude_list"])) for star in stars))
    for leaf in _subqueries(select):
        own = list(map(name_of, leaf["subquery"]["node"].get("select_list", ())))
        if not own or "" in own or leaf["column_name_alias"]:
            return Names()
        names = Names(name for name in names if own.count(name) < 2)
    return names


def unread_items(select: Node, unread: Names) -> list[Node]:
    """Of those columns, the ones that no item that is read uses by its alias.

    Within an aggregate, no name can be the alias of another.
    """
    found, unread_calls = [], unread
    for item in reversed(select["select_list"] if unread else ()):
        if name_of(item) in (unread_calls if any(outermost(item, is_aggregate)) else unread):
            found.append(item)
        else:
            unread -= _mentioned(item)
            unread_calls -= _mentioned({"parts": list(_beside_calls(item))})
    return found


def _beside_calls(item: Node) -> Iterator[Node]:
    """Its names, stars and subqueries that are in no aggregate."""
    kinds = "COLUMN_REF", "STAR", "SUBQUERY"
    parts = outermost(item, lambda node: is_aggregate(node) or node.get("class") in kinds)
    return (part for part in parts if not is_aggregate(part))


def name_of(item: Node) -> str:
    """Nothing, if it may stand for several columns."""
    if _may_spread(item):
        return ""
    return table_key(item["alias"] or item.get("column_names", [""])[-1])


def _may_spread(node: Node) -> bool:
    name = node.get("function_name", "").lower()
    if node.get("class") == "STAR" or name == "unnest":
        return True
    is_closed = "cte_map" in node or node.get("type") == "OPERATOR_UNPACK"
    return not is_closed and any(map(_may_spread, children(node)))


def _subqueries(select: Node) -> list[Node]:
    """Those in its FROM whose columns' names can be followed."""
    found = (leaf for leaf in leaves(select["from_table"]) if leaf["type"] == "SUBQUERY")
    return [leaf for leaf in found if not leaf["column_name_alias"] or _renamed(leaf)]


def _renamed(table: Node) -> dict[str, str]:
    """By each of a subquery's own names, its alias. Nothing, unless each is one column's."""
    aliases = table.get("column_name_alias") if table.get("type") == "SUBQUERY" else None
    query = table["subquery"]["node"] if aliases else {}
    own = list(map(name_of, query.get("select_list", ())))
    if not aliases or "" in own or len(set(own)) < len(own):
        return {}
    return dict(zip(own, map(table_key, aliases), strict=False))


def _within(table: Node, unread: Names) -> Names:
    """The same columns, as that subquery names them."""
    renamed = _renamed(table)
    return Names(own for own in unread | renamed.keys() if renamed.get(own, own) in unread)


def _joining(source: Node) -> Iterator[Node]:
    """The parts of a FROM that may read a column of another part."""
    if source["type"] == "JOIN":
        yield {key: value for key, value in source.items() if key != "left"}
        yield from _joining(source["left"])


def _ties(window: Node) -> Iterator[Node]:
    """What `ties.py` has added."""
    lists = window["orders"], window["arg_orders"]
    last = [sort["expression"] for sorts in lists for sort in sorts[1:][-1:]]
    return walk({"rows": [each for each in last if each.get("function_name") == "row"]})


def _mentioned(node: Node) -> Names:
    names: list[str] = []
    for each in walk(node):
        names += [*each.get("column_names", ()), *each.get("using_columns", ())]
        names.append(each.get("relation_name", ""))  # `z.*` may be of a struct
    return _with_originals(names)


def _with_originals(names: list[str]) -> Names:
    found = list(filter(None, names))
    for name in found:
        if repeat := _REPEAT.fullmatch(name):
            found.append(repeat[1])
    return Names(map(table_key, found))


def _computed(query: Node) -> Names:
    """The names that it, or a query in it, gives to anything but a stored column."""
    items = [item for node in walk(query) for item in node.get("select_list", ())]
    names = {name_of(item) for item in items if item["class"] not in ("COLUMN_REF", "CONSTANT")}
    names |= {table_key(each["key"]) for item in items for each in item.get("replace_list", ())}
    for node in reversed(list(walk(query))):
        for item in reversed(node.get("select_list", ())):
            if names & _mentioned(item):
                names.add(name_of(item))
        names |= {alias for own, alias in _renamed(node).items() if own in names}
    return Names(names - {""})


def _sorted_or_filtered(drafter: Drafter, query: Node) -> Names:
    """Its columns that it may read itself."""
    if query["type"] != "SELECT_NODE" or modifier(query, "DISTINCT"):
        return _computed(query)
    items, rest = query["select_list"], clauses(query, "select_list")
    sorts = [sort["expression"] for sort in (modifier(query, "ORDER") or {"orders": []})["orders"]]
    keys = [*query["group_expressions"], *sorts]
    if any(key["class"] == "STAR" for key in keys):
        return _computed(query)
    names, places = list(map(name_of, items)), list(filter(None, map(position, keys)))
    used = []
    if query["aggregate_handling"] == "FORCE_AGGREGATES":
        if any(item["class"] == "STAR" for item in items):
            return _computed(query)
        used = [name_of(item) for item in items if not any(outermost(item, is_aggregate))]
    if places and any(map(_may_spread, items[: max(places)])):
        try:
            names = [column.name for column in drafter.columns(query)]
        except QueryError:  # it is correlated
            return _computed(query)
    used += [name for at in places for name in names[at - 1 : at]]
    return _mentioned(rest) | _with_originals(used)
