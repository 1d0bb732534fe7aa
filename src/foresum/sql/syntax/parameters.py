"""Each parameter's mark becomes a constant of the type that DuckDB's driver would bind.

Text stays a bare literal, as it adapts to the other operand in both. A bare number would adapt too,
which a bound one does not: `tiny * 100` overflows where `tiny * ?` is an INTEGER. So a number is
cast, except where its type cannot matter. There it stays bare, for later passes to recognise.
"""

import re
from collections.abc import Iterator, Mapping

from foresum.engine import literal, quote
from foresum.model.sql.parameters import Parameter, Parameters, Typed, integer_type
from foresum.sql.syntax.mistake import Mistake
from foresum.sql.syntax.parse import Node, place, walk

_PLAIN_NUMBER = re.compile(r"-?\d{1,18}(\.\d{1,18})?")
_LONG = re.compile(r"-?[0-9]{1,18}")


def has_marks(node: Node) -> bool:
    return any(map(_is_mark, walk(node)))


def fill(sql: str, query: Node, params: Parameters) -> str:
    """`sql` with a constant for each parameter in its tree."""
    named = params.items() if isinstance(params, Mapping) else enumerate(params, 1)
    values = {str(name).lower(): value for name, value in named}
    marks = {place(node): node for node in filter(_is_mark, walk(query))}
    counts, compared, sought, keys = (
        {place(node) for parent in walk(query) for node in find(parent) if node}
        for find in (_counts, _compared, _sought, _like_keys)
    )
    items = (item for node in walk(query) for item in node.get("select_list", ())) if keys else ()
    text, shown = sql.encode(), {item["identifier"].lower() for item in filter(_is_mark, items)}
    for mark in sorted(marks.values(), key=lambda n: -n["query_location"]):
        name, start = mark["identifier"].lower(), mark["query_location"]
        if name not in values:
            raise Mistake(f"Parameter {name} has no value.", start)
        value = values[name]
        is_bare = start in counts or (_is_whole(value) and (start in compared or start in sought))
        try:
            constant = _constant(value, is_bare)
        except ValueError as error:
            raise Mistake(f"Parameter {name} is malformed: {error}.", start) from None
        if start in keys - counts:  # DuckDB seeks no key in a subquery, nor takes one for a key.
            marked = f"CASE WHEN {literal(name)} IS NOT NULL THEN {constant} END"
            constant = marked if name in shown else f"(SELECT {constant})"
        is_container = start in sought - keys and isinstance(value, list | str | Typed)
        padded = f" {constant} " if is_container else f"({constant})"
        rest = text[start + mark["query_location_length"] :]
        text = text[:start] + padded.encode() + rest
    if spare := values.keys() - {mark["identifier"].lower() for mark in marks.values()}:
        raise Mistake(f"The query has no place for parameter {min(spare)}.")
    return text.decode()


def _is_mark(node: Node) -> bool:
    return node.get("class") == "PARAMETER"


def _counts(node: Node) -> Iterator[Node | None]:
    """The children that are a position, a number of rows or a quantile's share."""
    yield from node.get("group_expressions", ())
    if node.get("type") == "ORDER_MODIFIER":
        yield from (order["expression"] for order in node["orders"])
    if node.get("type") == "LIMIT_MODIFIER":
        yield from (node["limit"], node["offset"])
    if node.get("function_name", "").lower().startswith("quantile") and node["arguments"]:
        share = node["arguments"][-1]["expression"]
        yield from (share, *(item["expression"] for item in share.get("arguments", ())))


def _like_keys(node: Node) -> Iterator[Node]:
    """The marks whose constants could spell a key of grouping sets, and so be null where it is."""
    keys = (
        [*node["select_list"], *node["group_expressions"]] if node.get("group_sets", ())[1:] else []
    )
    items = (key for key in keys if _is_mark(key) or key not in node["group_expressions"])
    if any(item["class"] in ("PARAMETER", "CONSTANT") for item in items):
        yield from filter(_is_mark, walk(node | {"from_table": None, "where_clause": None}))


def _compared(node: Node) -> Iterator[Node]:
    if node.get("class") in ("COMPARISON", "BETWEEN"):
        yield from (node[key] for key in ("left", "right", "lower", "upper") if key in node)
    if node.get("type") in ("COMPARE_IN", "COMPARE_NOT_IN"):
        yield from node["children"][1:]


def _sought(node: Node) -> Iterator[Node]:
    """The list in `x IN ?` or `x = ANY(?)`. In brackets, the first would be a list's one item."""
    if node.get("function_name") in ("contains", "unnest") and node["arguments"]:
        yield node["arguments"][0]["expression"]


def _is_whole(value: Parameter) -> bool:
    items = value if isinstance(value, list) else [value]
    return all(_is_long(item) or (type(item) is int and abs(item) < 2**63) for item in items)


def _is_long(value: Parameter) -> bool:
    if not (isinstance(value, Typed) and value.type.upper() == "BIGINT"):
        return False
    return isinstance(value.value, str) and bool(_LONG.fullmatch(value.value))


def _constant(value: Parameter, is_bare: bool = False) -> str:
    match value:
        case None:
            return "NULL"
        case bool():
            return str(value).lower()
        case int():
            return str(value) if is_bare else f"CAST({value} AS {integer_type(value)})"
        case float():
            return repr(value) if "e" in repr(value) else f"{value}e0"
        case str():
            return _text(value)
        case list():
            return _list(list(value), is_bare)
    return _typed(value, is_bare)


def _text(value: str) -> str:
    """SQL text cannot hold a NUL."""
    parts = list(map(literal, value.split("\0")))
    return parts[0] if len(parts) == 1 else f"concat({', chr(0), '.join(parts)})"


def _list(items: list[Parameter], is_bare: bool) -> str:
    """If any item is text, all are."""
    has_text = any(isinstance(item, str) for item in items)
    constants = (
        f"CAST({_constant(item)} AS VARCHAR)"
        if has_text and not isinstance(item, str)
        else _constant(item, is_bare)
        for item in items
    )
    return f"[{', '.join(constants)}]"


def _typed(typed: Typed, is_bare: bool) -> str:
    match typed.type.upper(), typed.value:
        case kind, str(text) if kind.startswith("DECIMAL") and _PLAIN_NUMBER.fullmatch(text):
            return text if is_bare else f"CAST({text} AS {kind})"  # a number has a known range
        case _, str(text) if _is_long(typed):
            return text if is_bare else f"CAST({text} AS BIGINT)"
        case kind, str(text):
            return f"CAST({_text(text)} AS {kind})"
        case kind, None:
            return "NULL" if is_bare else f"CAST(NULL AS {kind})"
        case "LIST", list(items):
            return _list(items, is_bare)
        case "MAP", [list() as keys, list() as values]:
            return f"map({_constant(keys)}, {_constant(values)})"
        case "STRUCT", dict(fields):
            pairs = (f"{quote(name)} := {_constant(value)}" for name, value in fields.items())
            return f"struct_pack({', '.join(pairs)})" if fields else "map()"
    raise ValueError(f"the value of a {typed.type} has another form")
