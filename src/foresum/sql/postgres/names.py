"""Names that Postgres looks up otherwise. These are settled before any rule runs.

To Postgres the item `bid::int` is called `bid`, and `"K"` is another name than `k`.
"""

import re
from collections.abc import Iterator
from itertools import pairwise

from foresum.engine import quote
from foresum.model.sql.lexing import STORED, tokens_in
from foresum.model.sql.writing import PUBLIC
from foresum.sql.postgres.binding import loose_shape
from foresum.sql.postgres.functions import SHARED
from foresum.sql.postgres.origins import leaf_name, output_name, spelled
from foresum.sql.postgres.reading import Reading, Rule, form_of
from foresum.sql.syntax.drafting import leaves, outermost
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import (
    Node,
    is_table,
    may_name_public,
    place,
    position,
    table_key,
    walk,
)

_PADDED = {"LEFT": ["right"], "RIGHT": ["left"], "FULL": ["left", "right"]}


def name_sought_items(reading: Reading) -> bool:
    """Give an item Postgres's name for it, if the query uses that name. False if none needs it."""
    nodes, is_changed = list(walk(reading.query)), False
    for select in (node for node in nodes if "select_list" in node):
        own, items = set(map(id, walk(select))), select["select_list"]
        outside = (node for node in nodes if "column_names" in node and id(node) not in own)
        sought = {table_key(node["column_names"][-1]) for node in (*_keys(select), *outside)}
        sought -= set(map(output_name, items))
        for item in items if all(item["class"] != "STAR" for item in items) else ():
            if not output_name(item) and table_key(name := _name_of(reading, item)) in sought:
                is_key = table_key(name) in map(output_name, _keys(select))
                outer = (reading.origins.is_outer(x, select) for x in _called(name, item))
                if not is_key and any(outer):
                    continue  # DuckDB would take the item for that column
                item["alias"], is_changed = name, True
                sought.remove(table_key(name))
    return is_changed


def name_series(reading: Reading) -> None:
    """Its column keeps its name if a rule gives its rows by another function."""
    tables = (x for x in walk(reading.query) if x.get("type") == "TABLE_FUNCTION")
    for table in (x for x in tables if form_of(x["function"]) == "generate_series"):
        table["alias"] = table["alias"] or "generate_series"


def _called(name: str, item: Node) -> Iterator[Node]:
    return (node for node in walk(item) if node.get("column_names") == [name])


def qualify_keys(reading: Reading) -> bool:
    """In a HAVING's copy of a group's key, DuckDB would take a column for an item of that name."""
    is_changed = False
    for select in [node for node in walk(reading.query) if node.get("having")]:
        items = dict(enumerate(select["select_list"], 1))
        keys = (items.get(position(key) or 0, key) for key in select["group_expressions"])
        aliases = {table_key(item["alias"]) for item in items.values()}
        for node in list(_within(select["having"], set(map(loose_shape, keys)))):
            match node.get("column_names"):
                case [name] if table_key(name) in aliases:
                    is_changed |= _qualify(reading, node, select)
    return is_changed


def qualify_outer_columns(reading: Reading) -> bool:
    """In `SELECT 9 AS i, i + 1`, DuckDB would take an outer query's `i` for the first item."""
    is_changed = False
    for select in [node for node in walk(reading.query) if node is not reading.query]:
        for item in select.get("select_list", ())[1:]:
            for column in [node for node in walk(item) if "column_names" in node]:
                if outer := reading.origins.hidden(column):
                    is_changed |= _qualify(reading, column, outer)
    return is_changed


def _qualify(reading: Reading, column: Node, select: Node) -> bool:
    if (table := reading.origins.holder(select, name := column["column_names"][0])) == "":
        what = "Over Postgres, an item that has this column's name"
        raise unsupported(what, place(column), "Name the item otherwise.")
    if table:
        column["column_names"] = [table, name]
    return bool(table)


def _within(condition: Node, shapes: set[bytes]) -> Iterator[Node]:
    for part in outermost(condition, lambda node: loose_shape(node) in shapes):
        yield from walk(part)


def put_keys_first(reading: Reading) -> bool:
    """To Postgres, the `*` of a join by USING or NATURAL begins with its keys."""
    is_changed, nodes = False, list(walk(reading.query))
    unread = {id(x["subquery"]["node"]) for x in nodes if x.get("subquery_type") == "EXISTS"}
    for select in reversed([x for x in nodes if "select_list" in x and id(x) not in unread]):
        stars = [x for x in select["select_list"] if x["class"] == "STAR" and _is_plain(x)]
        if not stars or select["from_table"]["type"] != "JOIN":
            continue
        given, meant = (
            [name for name, _ in reading.origins.joined(select["from_table"], are_keys_first)]
            for are_keys_first in (False, True)
        )
        starts = (meant[:n] for n in range(len(meant) + 1))
        keys = next(
            x for x in starts if x == meant or [*x, *(n for n in given if n not in x)] == meant
        )
        if any(not key or meant.count(key) > 1 for key in keys):
            raise unsupported("Over Postgres, * of this join", place(stars[0]), "Name the columns.")
        for star in stars if keys else ():
            at = list(map(id, select["select_list"])).index(id(star))
            names = [reading.write(quote(reading.origins.spelling(select, key))) for key in keys]
            rest = [reading.write(f"* EXCLUDE ({', '.join(map(quote, keys))})")]
            select["select_list"][at : at + 1] = names + rest * (sorted(given) != sorted(keys))
            reading.note_new_items()
            is_changed = True
    return is_changed


def _is_plain(star: Node) -> bool:
    extras = "relation_name", "exclude_list", "replace_list", "rename_list", "columns"
    return not any(map(star.get, (*extras, "qualified_exclude_list")))


def has_public(sql: str) -> bool:
    """Whether `parse` has had that schema to resolve."""
    pairs = pairwise(tokens_in(sql) if may_name_public(sql) else ())
    return any((a.name.lower(), b.text) == (PUBLIC, ".") or STORED in b.before for a, b in pairs)


def other_cases(reading: Reading) -> Iterator[tuple[Node, Node]]:
    """Each key that DuckDB would take for an item in another case, with what means the column."""
    for select in (node for node in walk(reading.query) if "select_list" in node):
        aliased = [item for item in select["select_list"] if item["alias"]]
        for key in _keys(select):
            alike = [item for item in aliased if output_name(item) == output_name(key)]
            names = {_folded(reading, item["alias"]) for item in alike}
            if len(names) > 1:
                raise _ambiguous(key)
            is_itself = all(output_name(item | {"alias": ""}) == output_name(key) for item in alike)
            if not (is_itself or _folded(reading, key["column_names"][0]) in names):
                yield key, reading.write("coalesce(_0)", dict(key))
        if select is not reading.query:
            names = {_folded(reading, item["alias"]) for item in aliased}
            if len(set(map(table_key, names))) < len(names):
                raise _ambiguous(aliased[0])
            _require_apart(reading, select, aliased)
    for table in filter(is_table, walk(reading.query)):
        name = quote(_folded(reading, table["table_name"]))
        ctes = re.findall(rf"({re.escape(name)})\s*(?:AS\s*)?\(", reading.sql, re.I)
        if set(ctes) - {name} and reading.origins.cte(table)[0]:
            raise _ambiguous(table)


def _require_apart(reading: Reading, select: Node, aliased: list[Node]) -> None:
    """Of `spend` and `"Spend"` in a subquery, DuckDB gives the first for either name."""
    own = set(map(id, walk(select))) if aliased else set()
    for item in aliased:
        key, name = output_name(item), _folded(reading, item["alias"])
        alike = (x for each, xs in reading.origins.columns(select) if each == key for x in xs[:1])
        if any(other is not item and spelled(other) != name for other in alike):
            outside = (x for x in walk(reading.query) if "column_names" in x and id(x) not in own)
            if any(table_key(column["column_names"][-1]) == key for column in outside):
                raise _ambiguous(item)


def _ambiguous(node: Node) -> Exception:
    what = "Over Postgres, using two names that differ only in case"
    return unsupported(what, place(node), "Name them apart.")


def _folded(reading: Reading, name: str) -> str:
    return name if quote(name) in reading.sql else table_key(name)


def _keys(select: Node) -> Iterator[Node]:
    """The bare names in its ORDER BY and DISTINCT ON, where an item comes before a column."""
    for each in select["modifiers"]:
        terms = (term["expression"] for term in each.get("orders", ()))
        keys = (*terms, *each.get("distinct_on_targets", ()))
        yield from (key for key in keys if len(key.get("column_names", ())) == 1)


def _name_of(reading: Reading, item: Node) -> str:
    match form := form_of(item):
        case "COLUMN_REF":
            return str(item["column_names"][-1])
        case "CAST" | "COLLATE":
            return _name_of(reading, item["child"])
        case "count_star":
            return "count"
        case "CASE":
            return _name_of(reading, item["else_expr"])
        case "ARRAY_EXTRACT" | "ARRAY_SLICE":
            return _name_of(reading, item["children"][0])
        case "SUBQUERY" if item["subquery_type"] == "SCALAR":
            inner = item["subquery"]["node"].get("select_list")
            return str(inner[0]["alias"] or _name_of(reading, inner[0])) if inner else ""
    return form if form in SHARED and reading.written(item).startswith(form) else ""


def _whole_row(reading: Reading, node: Node) -> None:
    """To DuckDB it is never null, even where an outer join has found no match."""
    if reading.origins.is_row(node):
        joins = (each for each in walk(reading.query) if each.get("join_type") in _PADDED)
        sides = (join[side] for join in joins for side in _PADDED[join["join_type"]])
        padded = {leaf_name(leaf) for side in sides for leaf in leaves(side)}
        name = table_key(node["column_names"][0])
        if "NULL" in form_of(next(reading.above(node))) or name in padded:
            what = "Over Postgres, a whole row that may be null"
            raise unsupported(what, place(node), "Name one of its columns.")


RULES: dict[str, Rule] = {"COLUMN_REF": _whole_row}
