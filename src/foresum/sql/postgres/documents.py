"""Members of JSON, as text.

Postgres gives a member as it is written. DuckDB parses it and writes it again, with no spaces and
with `1.5` for `1.50`. So a member that may have changed is cut out of the document's own text.
"""

from functools import reduce

from foresum.engine import literal
from foresum.model.sql.types import INTEGERS
from foresum.sql.postgres.reading import Reading, Rule, form_of, operands, refusing, with_operands
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place

MOST_DEPTH = 12
_STRING = r'"(?:[^"\\]|\\.)*"'
_NESTED = reduce(
    lambda inner, _: rf'[[{{](?:{_STRING}|[^]["{{}}]{inner and "|"}{inner})*[]}}]',
    range(MOST_DEPTH),
    "",
)
_ITEMS = literal(rf"{_STRING}|{_NESTED}|[^]{{}}[\s,:]+")
_ITEMS = rf"regexp_extract_all(regexp_replace(_text, '^\s*.', ''), {_ITEMS})"
"""Of an array, its members. Of an object, its keys and members in turn."""
_BY_KEY = f"{_ITEMS}[1 - 2 * list_position(list_reverse(json_keys(_text)), _1)]"
"""Of a key that is there twice, Postgres reads the last and DuckDB the first."""
_BY_PLACE = f"{_ITEMS}[CAST(_1 AS BIGINT) + CAST(_1 >= 0 AS BIGINT)]"
_BY_PLACE = rf"CASE WHEN regexp_matches(_text, '^\s*\[') THEN {_BY_PLACE} END"
_MAY_DIFFER = r"'^([[{]|-?\d+[.eE]|-0)'"
_AS_POINTER = """CASE WHEN left(_0, 1) IN ('', '/', '$')
    THEN '/' || replace(replace(_0, '~', '~0'), '/', '~1') ELSE _0 END"""


def _written(reading: Reading, node: Node) -> Node | None:
    """The text of the member that a chain of arrows leads to. None if a key is DuckDB's own."""
    document, key = _step(node)
    text, type = reading.text(key), reading.type_of(key)
    if type in INTEGERS or (reading.whole(key) is not None and not reading.is_quoted(key)):
        member = _BY_PLACE
    elif type == "VARCHAR" or (text is not None and not text.startswith(("/", "$"))):
        member = _BY_KEY
    else:
        return None
    if _is_arrow(document):
        outer = _written(reading, document)
    else:
        outer = reading.write("CAST(CAST(_0 AS JSON) AS VARCHAR)", document)
    if form_of(key) in ("CONSTANT", "PARAMETER"):
        return outer and reading.write(
            f"list_transform([_0], lambda _text: {member})[1]", outer, key
        )
    return outer and reading.write(member.replace("_text", "_0"), outer, key)


def _step(node: Node) -> list[Node]:
    return [node["lhs"], node["expr"]] if _is_arrow(node) else operands(node)


def _is_arrow(node: Node) -> bool:
    return node.get("syntax_type") == "SINGLE_ARROW"


def _as_written(reading: Reading, node: Node, respelled: Node, plain: str) -> Node | None:
    """`plain` makes text of a member. What was cut out is held against what DuckDB has parsed."""
    if not (written := _written(reading, node)):
        return None
    hint = "Write json_extract_string, which reads the first and spells it anew."
    refusal = refusing(
        "coalesce(_text, '')", f"JSON with a key twice or over {MOST_DEPTH} levels", hint
    )
    parsed = plain.format("_text")
    text = f"CASE WHEN regexp_matches(_text, {_MAY_DIFFER}) THEN _text ELSE {parsed} END"
    document, *keys = _step(node)
    while _is_arrow(document):
        document, *keys = *_step(document), *keys
    doubts = "".join(
        f""" OR len(string_split(CAST(_2 AS VARCHAR), '"' || _{n} || '"')) > 2"""
        for n, key in enumerate(keys, 3)
        if reading.is_quoted(key) or reading.type_of(key) == "VARCHAR"
    )
    doubts += " OR (_0 = '0' AND contains(CAST(_2 AS VARCHAR), '-0'))"
    checked = f"""list_transform([[_1, _0]], lambda _both: list_transform(_both[:1], lambda _text:
        CASE WHEN try({parsed}) IS NOT DISTINCT FROM _both[2]
        THEN {text} ELSE {refusal} END)[1])[1]"""
    chosen = f"CASE WHEN regexp_matches(_0, {_MAY_DIFFER}){doubts} THEN {checked} ELSE _0 END"
    return reading.write(chosen, respelled | {"alias": ""}, written, document, *keys)


def _field(reading: Reading, node: Node) -> Node | None:
    """DuckDB takes an empty key for the whole document, and some others for paths."""
    _, key = operands(node)
    if (reading.text(key) or "").startswith(("/", "$")):
        hint = "Write json_extract_string, in whose path a key may be quoted."
        raise unsupported("Over Postgres, a key that begins with / or $", place(key), hint)
    meant = node
    if reading.text(key) == "" or reading.type_of(key) == "VARCHAR":
        meant = with_operands(node, {id(key): reading.write(_AS_POINTER, key)})
    return _as_written(reading, node, meant, "({} ->> '$')")


def _path(reading: Reading, node: Node) -> Node | None:
    if len(parts := operands(node)) != 2 or not reading.is_quoted(parts[1]):
        return None
    if (reading.text(parts[1]) or "").lstrip("-").isdecimal():  # it may stand for a place
        return None
    return _as_written(reading, node, node, "({} ->> '$')")


def _cast(reading: Reading, node: Node) -> Node | None:
    target = node["type_expr"]
    if target["type_name"].upper() not in ("TEXT", "VARCHAR") or target["children"]:
        return None
    if not _is_arrow(node["child"]):
        return None
    return _as_written(reading, node["child"], node, "CAST(json({}) AS VARCHAR)")


RULES: dict[str, Rule] = {"->>": _field, "json_extract_path_text": _path, "CAST": _cast}
