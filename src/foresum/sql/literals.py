"""In grouping sets, a literal that spells a key is that key, and so is null wherever the key is.

That holds only for what the analyst wrote. So before any rewrite adds literals, each such key and
all that spells it is put in a form that has the same value, and that nothing else has. So are
scalar subqueries, as their values will be written in their place.
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from itertools import islice

from foresum.model.errors import QueryError
from foresum.sql.alike import is_same
from foresum.sql.drafting import Drafter, become, clauses, is_aggregate, outermost, shape
from foresum.sql.parse import Node, modifier, place, position, table_key, walk


def mark_literal_keys(drafter: Drafter, query: Node, filled: Mapping[range, str]) -> None:
    """`filled` has the bytes that stand for each parameter, which spells only itself."""

    def spelling(node: Node) -> object:
        starts = [place(part) or 0 for part in walk(node) if part.get("class") == "CONSTANT"]
        return shape(node), *(name for at in starts for span, name in filled.items() if at in span)

    selects = {id(node): node for node in walk(query) if len(node.get("group_sets", ())) > 1}
    for select in selects.values():
        keys = _keys(drafter, select)
        literals = [spelling(key) for key in keys if _is_literal(key)]
        for node, number in list(_uses(select, keys, literals, spelling)) if literals else ():
            _mark(drafter, node, f"key {number}")
        _mark_scalars(drafter, select, keys)


def _mark_scalars(drafter: Drafter, select: Node, keys: list[Node]) -> None:
    """Only if a key has something that the value of one could spell."""
    if not any(_is_scalar(n) or _is_cast_literal(n) for key in keys for n in walk(key)):
        return
    found = outermost(_late(select), lambda n: _is_scalar(n) or is_aggregate(n))
    numbers = dict[bytes, int]()
    for node in list(filter(_is_scalar, found)):
        with drafter.open():
            if drafter.reads_large(node) and drafter.binds(node["subquery"]["node"]):
                _mark(drafter, node, f"scalar {numbers.setdefault(shape(node), len(numbers))}")


def _late(select: Node) -> Node:
    """Its keys and all that is above them, but for a LIMIT."""
    sorts = [each for each in select["modifiers"] if each["type"] != "LIMIT_MODIFIER"]
    return clauses(select, "where_clause") | {"modifiers": sorts}


def _mark(drafter: Drafter, node: Node, label: str) -> None:
    form = drafter.value(f"CASE WHEN '{label}' IS NOT NULL THEN _0 END", node | {"alias": ""})
    become(node, form | {"alias": node["alias"]})


def _is_scalar(node: Node) -> bool:
    return node.get("subquery_type") == "SCALAR"


def _is_cast_literal(node: Node) -> bool:
    return node.get("class") == "CAST" and _is_literal(node)


def _is_literal(node: Node) -> bool:
    if node["class"] == "CAST":
        return _is_literal(node["child"])
    return bool(node["class"] == "CONSTANT" and node["literal"]["kind"] != "NULL_LITERAL")


def _keys(drafter: Drafter, select: Node) -> list[Node]:
    """As they are written, in GROUP BY or in the item that it names."""
    items, keys = select["select_list"], list[Node]()
    aliased = {table_key(item["alias"]): item for item in items}
    aliased |= {name: value for item in items for name, value in _replaced(item).items()}
    for key in select["group_expressions"]:
        if (at := position(key)) is not None:
            keys += islice(_shown(drafter, select), at - 1, at) if 0 < at < 2**31 else ()
        elif len(key.get("column_names", ())) == 1:
            item = aliased.get(table_key(key["column_names"][0]))
            if item and "column_names" not in item and not _columns(drafter, select, key):
                keys.append(item)
        else:
            keys.append(key)
    return [key for key in keys if key["class"] != "STAR"]


def _shown(drafter: Drafter, select: Node) -> Iterator[Node]:
    """What gives each of its columns."""
    for item in select["select_list"]:
        if not any(outermost(item, lambda node: node.get("class") == "STAR")):
            yield item
        elif names := _columns(drafter, select, item):
            yield from (_replaced(item).get(name, item) for name in names)
        else:
            return


def _replaced(item: Node) -> dict[str, Node]:
    return {table_key(each["key"]): each["value"] for each in item.get("replace_list", ())}


def _columns(drafter: Drafter, select: Node, item: Node) -> list[str]:
    """Empty unless its FROM offers all that the item names."""
    with drafter.open(), suppress(QueryError):
        alone = drafter.query("SELECT _0 FROM _1", item, select["from_table"])
        return [table_key(column.name) for column in drafter.columns(alone)]
    return []


def _uses(
    select: Node, keys: list[Node], literals: list[object], spelling: Callable[[Node], object]
) -> Iterator[tuple[Node, int]]:
    """DuckDB looks from the outside in, but not in a key, an aggregate, a subquery or a type."""
    sorts = [sort["expression"] for sort in (modifier(select, "ORDER") or {}).get("orders", ())]
    sorts += (modifier(select, "DISTINCT") or {}).get("distinct_on_targets", ())
    due = [*select["select_list"], *filter(None, (select["having"], select["qualify"]))]
    due += [each for each in (*sorts, *select["group_expressions"]) if position(each) is None]
    for node in due:
        if _is_literal(node) and spelling(node) in literals:
            yield node, literals.index(spelling(node))
        elif not (is_aggregate(node) or any(is_same(select, node, key) for key in keys)):
            parts = {
                name: part for name, part in node.items() if name not in ("class", "type_expr")
            }
            due += outermost(parts, lambda part: "class" in part)
