"""Columns that a subquery computes and nothing reads.

DuckDB never evaluates them, so a rewrite must not either: one may hold a cast that fails. The
search goes by names, and takes a column to be read wherever it cannot tell.
"""

from collections.abc import Iterator

from foresum.sql.drafting import clauses, leaves, outermost
from foresum.sql.parse import Node, children, modifier, position, table_key, walk

Names = frozenset[str]


def unread_columns(query: Node) -> dict[int, Names]:
    """By the id of each query in this one."""
    found: dict[int, Names] = {}

    def visit(node: Node, names: Names) -> None:
        if "cte_map" not in node:
            for child in children(node):
                visit(child, Names())
            return
        names = names & _computed(node) - _sorted_or_filtered(node)
        found[id(node)] = found.get(id(node), names) & names
        visit(clauses(node), Names())
        for arm in node.get("children", ()):
            visit(arm, Names())
        if "from_table" in node:
            below = unread_below(node, names)
            inner = {id(leaf["subquery"]["node"]): leaf for leaf in _subqueries(node)}
            for each in outermost(node["from_table"], lambda part: "cte_map" in part):
                visit(each, _within(inner[id(each)], below) if id(each) in inner else Names())

    visit(query, Names())
    return found


def unread_below(select: Node, unread: Names) -> Names:
    """Of the columns of its FROM, given those of its own."""
    source, items = select["from_table"], select["select_list"]
    read = [item for item in items if item["class"] != "STAR" and name_of(item) not in unread]
    parts = {"items": read, "rest": clauses(select, "select_list"), "on": list(_joining(source))}
    names, stars = _mentioned(parts), [item for item in items if item["class"] == "STAR"]
    tables = {table_key(leaf.get("alias", "")) for leaf in leaves(source)} | {"unnamed_subquery"}
    ties = {id(n) for each in walk(parts) if each.get("class") == "WINDOW" for n in _ties(each)}
    for node in walk(parts):
        is_whole = node.get("class") in ("STAR", "POSITIONAL_REFERENCE") and id(node) not in ties
        is_row = table_key(".".join(node.get("column_names", "."))) in tables
        if is_whole or is_row or node.get("ref_type") == "NATURAL":
            return Names()
    if any(star["columns"] or star["replace_list"] or star["rename_list"] for star in stars):
        return Names()
    computed = Names().union(*(_computed(leaf) for leaf in _subqueries(select)))
    return (computed & unread if stars else computed) - names


def unread_items(select: Node, unread: Names) -> list[Node]:
    """Of those columns, the ones that no later item reads by its alias."""
    items = select["select_list"]
    named = ((i, item) for i, item in enumerate(items) if name_of(item) in unread)
    return [item for i, item in named if name_of(item) not in _mentioned({"later": items[i + 1 :]})]


def name_of(item: Node) -> str:
    return table_key(item["alias"] or item.get("column_names", [""])[-1])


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
    last = [sort["expression"] for sort in window["orders"][1:][-1:]]
    return walk({"rows": [each for each in last if each.get("function_name") == "row"]})


def _mentioned(node: Node) -> Names:
    lists = (each.get(key, ()) for each in walk(node) for key in ("column_names", "using_columns"))
    return Names(table_key(name) for names in lists for name in names)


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


def _sorted_or_filtered(query: Node) -> Names:
    """Its columns that it may read itself. A sort by position is taken for a broken tie."""
    if query["type"] != "SELECT_NODE" or modifier(query, "DISTINCT"):
        return _computed(query)
    items = query["select_list"]
    places = (position(key) for key in query["group_expressions"])
    keys = [name_of(item) for at in places if at for item in items[at - 1 : at]]
    return _mentioned(clauses(query, "select_list")) | Names(keys)
