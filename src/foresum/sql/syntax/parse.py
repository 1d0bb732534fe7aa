"""Text to DuckDB's own syntax tree, and back.

The tree is DuckDB's JSON form of a SELECT, so a query means here just what it means there.
Parsing binds nothing and opens no file. A node is a dict, whose `class` (for an expression) or
`type` (for a query or a table) says what it is.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from hashlib import sha256
from itertools import takewhile
from string import ascii_lowercase, ascii_uppercase
from typing import Any, NamedTuple

import msgspec

from foresum.engine import Engine, literal
from foresum.model.catalog.schemas import is_reserved
from foresum.model.sql.lexing import STORED
from foresum.model.sql.writing import DATABASE, PUBLIC
from foresum.sql.syntax.functions import AGGREGATES
from foresum.sql.syntax.mistake import Mistake, unsupported

Node = dict[str, Any]

GIVEN_SCHEMAS = ("information_schema", "system")
_ASCII_LOWER = str.maketrans(ascii_uppercase, ascii_lowercase)
MOST_KEPT_TEXT = 1 << 20
_serialized: dict[str, str] = {}
"""The last query's tree, as JSON. It is named, bound, and then searched for what it reads."""
_HAS_SCHEMA = re.compile(rf'"schema_name":"[^"]|"column_names":\["(?i:{PUBLIC}|{DATABASE})",')
_PUBLIC = re.compile(rf'(?i)\b{PUBLIC}"?\s*\.')
_GROUPING = "GROUPING_FUNCTION"
_CLAUSES = ("DISTINCT", "ORDER", "LIMIT")
OTHER_STATEMENTS = (
    "The exceptions are CREATE, DROP, INSERT, DELETE, TRUNCATE, ALTER, DESCRIBE, SHOW TABLES, "
    "EXPLAIN and COPY (query) TO 'folder'."
)


def parse(engine: Engine, sql: str) -> Node:
    """The one query in `sql`."""
    if "\0" in sql:
        raise Mistake("The query holds a NUL character.")
    if (text := _serialized.get(sql)) is None:
        text = engine.text(f"json_serialize_sql({literal(sql)})")
        _serialized.clear()
        if len(text) <= MOST_KEPT_TEXT:
            _serialized[sql] = text
    tree = msgspec.json.decode(text)
    if tree["error"] and tree["error_type"] == "not implemented":
        raise unsupported("A statement other than SELECT", hint=OTHER_STATEMENTS)
    if tree["error"]:
        at = int(tree["position"]) if "position" in tree else None
        raise Mistake(f"Parser Error: {tree['error_message']}", at)
    if len(tree["statements"]) != 1:
        raise Mistake(f"Expected one statement, but found {len(tree['statements'])}.")
    query: Node = tree["statements"][0]["node"]
    if _HAS_SCHEMA.search(text) or STORED in sql:
        _join_names(query, sql.encode())
    return query


def may_name_public(sql: str) -> bool:
    """If so, DuckDB can read only the text that its tree gives."""
    return bool(_PUBLIC.search(sql))


class _Scope(NamedTuple):
    """What a name may mean at some place."""

    levels: tuple[list[Node], ...] = ()
    """The tables and subqueries of each FROM, from the nearest on."""
    ctes: Mapping[str, Node] = {}


def _scoped(node: Node, scope: _Scope) -> Iterator[tuple[Node, _Scope]]:
    """Each table and column."""
    if is_table(node) or "column_names" in node:
        yield node, scope
    for entry in node["cte_map"]["map"] if "cte_map" in node else ():
        yield from _scoped(entry, scope)
        scope = scope._replace(ctes={**scope.ctes, table_key(entry["key"]): entry})
    if "from_table" in node:
        scope = scope._replace(levels=(list(_sources(node["from_table"])), *scope.levels))
    elif "sample" in node and "alias" in node and scope.levels:  # it is unknown within itself
        others = [source for source in scope.levels[0] if source is not node]
        scope = scope._replace(levels=(others, *scope.levels[1:]))
    for child in children({key: value for key, value in node.items() if key != "cte_map"}):
        yield from _scoped(child, scope)


def _sources(source: Node) -> Iterator[Node]:
    if source["type"] == "JOIN":
        yield from (*_sources(source["left"]), *_sources(source["right"]))
    yield source


def _join_names(query: Node, text: bytes) -> None:
    """A table in a schema gets the one name that it is stored under, and its own as its alias."""
    found, paths = list(_scoped(query, _Scope())), dict[int, list[str]]()
    uses, hidden = defaultdict[int, list[Node]](list), set[str]()
    for table, scope in (each for each in found if is_table(each[0])):
        *above, name = table["qualified_name"]["path"]
        if text.endswith(STORED.encode(), 0, min(table["query_location"], len(text))):
            above = [PUBLIC]
        cte, schema = scope.ctes.get(table_key(name)), table_key((above or [PUBLIC])[-1])
        is_placed = [table_key(each) for each in above[:-1]] in ([], [DATABASE])
        if cte and not above:
            uses[id(cte)].append(table)
        elif is_placed and (schema == PUBLIC or not is_reserved(schema)):
            paths[id(table)] = [] if table["alias"] else [schema, table_key(name)]
            _rename(table, name if schema == PUBLIC else f"{above[-1]}.{name}")
            hidden |= {table_key(name)} if cte and schema == PUBLIC else set()
    for column, scope in (each for each in found if len(each[0].get("column_names", ())) > 2):
        _drop_schema(column, scope, paths)
    ctes = (x for node in walk(query) if "cte_map" in node for x in node["cte_map"]["map"])
    for cte in [cte for cte in ctes if table_key(cte["key"]) in hidden] if hidden else ():
        cte["key"] = f"{cte['key']} (with)"
        for table in uses[id(cte)]:
            _rename(table, cte["key"])


def _rename(table: Node, name: str) -> None:
    if name != table["table_name"]:
        table["alias"] = table["alias"] or table["table_name"]
    table |= {"table_name": name, "qualified_name": {"path": [name]}}
    table |= {"schema_name": "", "catalog_name": ""}


def _drop_schema(column: Node, scope: _Scope, paths: Mapping[int, list[str]]) -> None:
    """If it begins with those of a table. It must then still mean that one."""
    names = column["column_names"][table_key(column["column_names"][0]) == DATABASE :]
    path, alike = list(map(table_key, names[:2])), list[Node]()
    for level in scope.levels if names[2:] else ():
        alike += (x for x in level if table_key(x["alias"] or x.get("table_name", "")) == path[1])
        if any(paths.get(id(source)) == path for source in level):
            if alike[1:]:
                why = f"Several tables are named {names[1]}. Give each an alias."
                raise Mistake(why, place(column))
            column["column_names"] = names[1:]
            return


def unparse(engine: Engine, query: Node) -> str:
    tree = msgspec.json.encode({"error": False, "statements": [{"node": query}]})
    inner: dict[str, str] = {}
    if _GROUPING.encode() in tree or tree.count(b'_MODIFIER"') > 1:
        for node in walk(copy := msgspec.json.decode(tree)):
            inner |= _bracketed(engine, node)
            _list_keys(engine, node)
        tree = msgspec.json.encode(copy)
    text = engine.text(f"json_deserialize_sql({literal(tree.decode())})")
    for stand_in, query_text in inner.items():
        text = text.replace(stand_in, query_text)
    return text


def _bracketed(engine: Engine, query: Node) -> dict[str, str]:
    """DuckDB would print `(... LIMIT 5) ORDER BY x` without its brackets.

    So the query within them gives way to a stand-in. This gives its text, by that one's.
    """
    modifiers = query.get("modifiers", ())
    ranks = [_CLAUSES.index(each["type"].partition("_")[0]) for each in modifiers]
    if not (at := max((i for i in range(1, len(ranks)) if ranks[i] <= ranks[i - 1]), default=0)):
        return {}
    text = unparse(engine, query | {"modifiers": modifiers[:at], "cte_map": {"map": []}})
    stand_in = f"SELECT '{sha256(text.encode()).hexdigest()}'"
    outer = parse(engine, stand_in) | {"modifiers": modifiers[at:], "cte_map": query["cte_map"]}
    query.clear()
    query |= outer
    return {stand_in: f"({text})"}


def _list_keys(engine: Engine, select: Node) -> None:
    """In each `GROUPING()`, as the keys may first come in another order once sets are spelt out."""
    if len(select.get("group_sets", ())) < 2:
        return
    items = select["select_list"]
    keys = [_behind_position(key, items) for key in select["group_expressions"]]
    if not any(_bare_groupings(select)):
        return
    if not _are_listable(engine, select, keys):  # a set of them all keeps their order, if first
        select["group_sets"].sort(key=lambda members: len(members) < len(keys))
        return
    name_items(engine, [item for item in items if any(_bare_groupings(item))])
    for call in list(_bare_groupings(select)):
        call["children"] = [key | {"alias": ""} for key in keys]


def _are_listable(engine: Engine, select: Node, keys: list[Node]) -> bool:
    """A star hides which item a position means, and no argument can name a key's second coming."""
    if all(key is own for key, own in zip(keys, select["group_expressions"], strict=True)):
        return True
    if any(map(_has_star, select["select_list"])) or any(_bare_groupings({"keys": keys})):
        return False
    texts = {table_key(_text_of(engine, key | {"alias": ""})) for key in keys}
    return len(texts) == len(keys)


def _text_of(engine: Engine, item: Node) -> str:
    text = unparse(engine, parse(engine, "SELECT 1") | {"select_list": [item]})
    return text.removeprefix("SELECT ")


def _behind_position(key: Node, items: list[Node]) -> Node:
    value = key.get("literal", {})
    is_position = value.get("kind") == "INTEGER" and 0 < int(value["text"]) <= len(items)
    return items[int(value["text"]) - 1] if is_position else key


def _bare_groupings(node: Node) -> Iterator[Node]:
    if node.get("type") == _GROUPING and not node["children"]:
        yield node
    for child in children(node):
        if "cte_map" not in child:
            yield from _bare_groupings(child)


def keep_names(engine: Engine, query: Node, will_change: Callable[[Node], bool]) -> bool:
    """A column with no alias is named by its text, so give it that one. False if there is none."""
    items = (item for node in walk(query) for item in node.get("select_list", ()))
    return name_items(engine, [item for item in items if not item["alias"] and will_change(item)])


def name_items(engine: Engine, items: list[Node]) -> bool:
    unnamed = [i for i in items if not (i["alias"] or "column_names" in i or _has_star(i))]
    for item, text in zip(unnamed, [_text_of(engine, i) for i in unnamed], strict=True):
        item["alias"] = text
    return bool(unnamed)


def _has_star(node: Node) -> bool:
    inner = (child for child in children(node) if "cte_map" not in child)
    return node.get("class") == "STAR" or any(map(_has_star, inner))


def children(node: Node) -> Iterator[Node]:
    for value in node.values():
        if type(value) is dict:
            yield value
        elif type(value) is list:
            yield from children(dict(enumerate(value)))  # type: ignore[arg-type]


def walk(node: Node) -> Iterator[Node]:
    """Every node, parents first. A node may be changed before its children are visited."""
    stack = [node]
    while stack:
        top = stack.pop()
        yield top
        stack += reversed(list(children(top)))


def place(node: Node) -> int | None:
    return node.get("query_location")


def table_key(name: str) -> str:
    """Equal just where DuckDB sees one name. Past ASCII it minds case, and would try a file."""
    return name.translate(_ASCII_LOWER)


def stored_name(table: Node) -> str:
    """A table that is given at submit has its schema in its name."""
    *schema, name = table["qualified_name"]["path"]
    if not schema:
        return str(name)
    if len(schema) > 1 or table_key(schema[0]) not in GIVEN_SCHEMAS:
        raise unsupported(f"The qualified table name {'.'.join([*schema, name])}", place(table))
    return table_key(f"{schema[0]}.{name}")


def is_table(node: Node, name: str | None = None) -> bool:
    """Whether this names a stored table, and the given one if any is."""
    return node.get("type") == "BASE_TABLE" and (
        name is None or table_key(node["table_name"]) == table_key(name)
    )


def aggregates(select: Node) -> bool:
    """Whether this SELECT itself makes groups of its rows."""

    def has_call(node: Node) -> bool:
        if node.get("class") == "FUNCTION" and node["function_name"].lower() in AGGREGATES:
            return True
        return "cte_map" not in node and any(map(has_call, children(node)))

    return bool(
        select["group_sets"]
        or select["having"]
        or select["aggregate_handling"] == "FORCE_AGGREGATES"
        or any(map(has_call, select["select_list"] + select["modifiers"]))
        or has_call(select["qualify"] or {})
    )


def unnested(node: Node) -> Node | None:
    """If this is `x = ANY(list)` or its like, the call of `unnest` that DuckDB reads that as."""
    if node.get("subquery_type") != "ANY":
        return None
    select = node["subquery"]["node"]
    if select["type"] != "SELECT_NODE" or select["from_table"]["type"] != "EMPTY":
        return None
    call: Node = select["select_list"][0]
    clauses = ("where_clause", "having", "qualify", "modifiers", "group_sets")
    is_bare = len(select["select_list"]) == 1 and not any(select[key] for key in clauses)
    is_unnest = call.get("function_name") == "unnest" and len(call["arguments"]) == 1
    return call if is_bare and is_unnest else None


def modifier(select: Node, kind: str) -> Node | None:
    return next((m for m in select["modifiers"] if m["type"] == f"{kind}_MODIFIER"), None)


def placed(select: Node) -> list[Node]:
    """Its items before any star, whose positions are plain to see."""
    return list(takewhile(lambda item: not _has_star(item), select["select_list"]))


def position(node: Node) -> int | None:
    """The column that it names in GROUP BY or ORDER BY, from 1, if it is a whole number."""
    is_whole = node["class"] == "CONSTANT" and node["literal"]["kind"] == "INTEGER"
    return int(node["literal"]["text"]) if is_whole else None
