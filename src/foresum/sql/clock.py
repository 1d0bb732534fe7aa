"""Each name for the present becomes the moment of the submit, unless it is the analyst's own."""

from collections.abc import Iterator
from contextlib import suppress
from datetime import UTC, datetime

from foresum.model.errors import QueryError
from foresum.sql.drafting import Drafter, become, is_aggregate, leaves, outermost
from foresum.sql.functions import CLOCKS
from foresum.sql.parse import Node, aggregates, children, is_table, table_key, walk


def stop_clock(drafter: Drafter, query: Node, now: float) -> None:
    uses = [(node, name) for node in walk(query) if (name := _clock_named(node))]
    words = {name for node, name in uses if "column_names" in node}
    own = {id(node) for word in words for node in _own_uses(drafter, query, word, False)}
    items = {id(item) for node in walk(query) for item in node.get("select_list", ())}
    for node, name in {id(node): (node, name) for node, name in uses}.values():
        if id(node) not in own:
            moment = f"TIMESTAMPTZ '{datetime.fromtimestamp(now, UTC)}'"
            if CLOCKS[name] == "TIME":
                moment = f"CAST({moment} AS TIMESTAMP)"
            written = node.get("column_names", [""])[0] * (id(node) in items)
            constant = drafter.value(f"CAST({moment} AS {CLOCKS[name]})")
            become(node, constant | {"alias": node["alias"] or written})


def _clock_named(node: Node) -> str | None:
    if node.get("class") == "FUNCTION":
        name = node["function_name"].lower()
    elif not (name := _word(node)).startswith(("current_", "local")):
        return None
    return name if name in CLOCKS else None


def _word(node: Node) -> str:
    return table_key(".".join(node.get("column_names", ())))


def _own_uses(drafter: Drafter, node: Node, word: str, is_known: bool) -> Iterator[Node]:
    """Those in whose scope a column, an alias or a lambda's parameter has this name."""
    if is_known and _word(node) == word:
        yield node
    inner = list(children(node))
    if node.get("type") == "SELECT_NODE":
        is_known = any(_offers(drafter, s, word) for s in leaves(node["from_table"]))
        yield from _own_uses(drafter, node["from_table"], word, is_known)
        late = {key: node[key] for key in ("having", "qualify")}
        yield from _own_uses(drafter, late, word, _is_late_own(drafter, node, word, is_known))
        for call in outermost(late, is_aggregate):
            yield from _own_uses(drafter, call, word, is_known)
        for item in node["select_list"]:
            yield from _own_uses(drafter, item, word, is_known)
            is_known = is_known or table_key(item["alias"]) == word
        inner = list(children(node | dict.fromkeys(("from_table", "select_list", *late))))
    elif node.get("type") == "SET_OPERATION_NODE" and _shows(drafter, node, word):
        yield from _own_uses(drafter, {"modifiers": node["modifiers"]}, word, True)
    elif node.get("syntax_type") == "LAMBDA_KEYWORD":
        is_known = is_known or any(_word(part) == word for part in walk(node["lhs"]))
    for child in inner:
        yield from _own_uses(drafter, child, word, is_known)


def _is_late_own(drafter: Drafter, select: Node, word: str, is_column: bool) -> bool:
    """In HAVING and QUALIFY, an alias hides a column that is no key, and the clock hides the alias.

    A column that the groups show as it is must be a key, however GROUP BY names it.
    """
    items, keys = select["select_list"], select["group_expressions"]
    aliases = [item["alias"] for item in items]
    aliases += [each["key"] for item in items for each in item.get("replace_list", ())]
    if not aggregates(select) or word not in map(table_key, aliases):
        return is_column
    names = {table_key(each.get("column_names", [""])[-1]) for each in (*items, *keys)}
    stars = (item for item in items if item["class"] == "STAR")
    is_key = word in names or any(_is_in_star(drafter, select, star, word) for star in stars)
    return (is_column and is_key) or word in map(_word, keys)


def _is_in_star(drafter: Drafter, select: Node, star: Node, word: str) -> bool:
    with drafter.open(), suppress(QueryError):  # it is correlated, or shows nothing
        shown = drafter.columns(drafter.query("SELECT _0 FROM _1", star, select["from_table"]))
        replaced = {table_key(each["key"]) for each in star["replace_list"]}
        return word in {table_key(column.name) for column in shown} - replaced
    return True


def _offers(drafter: Drafter, source: Node, word: str) -> bool:
    names = list(source.get("column_name_alias", ()))
    if source["type"] == "PIVOT":
        return any(_offers(drafter, leaf, word) for leaf in leaves(source["source"]))
    if is_table(source):
        large = drafter.large(source)
        names += [column.name for column in drafter.layouts[large].columns] if large else []
        names += [
            name for rows in drafter.lookups_of(source).values() for name in rows.column_names
        ]
    is_shown = source["type"] == "SUBQUERY" and _shows(drafter, source["subquery"]["node"], word)
    return is_shown or word in map(table_key, names)


def _shows(drafter: Drafter, query: Node, word: str) -> bool:
    if query["type"] != "SELECT_NODE":
        return any(_shows(drafter, arm, word) for arm in query["children"])
    items = query["select_list"]
    if word in (table_key(i["alias"] or i.get("column_names", [""])[-1]) for i in items):
        return True
    has_star = any(item["class"] == "STAR" for item in items)
    return has_star and any(_offers(drafter, s, word) for s in leaves(query["from_table"]))
