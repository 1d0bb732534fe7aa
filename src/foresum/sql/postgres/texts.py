"""Patterns, substrings, and values that are turned into text."""

import re
from collections.abc import Iterator, Mapping, Sequence

from foresum.engine import literal
from foresum.model.sql.types import INTEGERS, decimal_scale
from foresum.model.sql.writing import bounded_text, length_in
from foresum.sql.postgres.inexact import as_cast
from foresum.sql.postgres.kinds import Kind, holds_numerics, items_of, kind_of
from foresum.sql.postgres.numbers import (
    CHOICES,
    MOST_DIGITS,
    ROUNDINGS,
    is_bare,
    is_in_double,
    was_text,
    written_long,
)
from foresum.sql.postgres.origins import Source, Stored, named
from foresum.sql.postgres.patterns import PART, Pattern, agreeing
from foresum.sql.postgres.reading import (
    FLOATS,
    Reading,
    Rule,
    form_of,
    operands,
    refusing,
    with_operands,
)
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place, table_key, walk

_TEXTS = "VARCHAR", "TEXT", "BPCHAR", "CHAR"
_PADDED = re.compile(r"n?char(acter)?\b(?!\s+varying)|bpchar\s*\(")
_UNHELD_LIMIT = re.compile(
    r"cast\(null as (bit|interval\s+\w.*"
    r"|(n?char(acter)?|bit|timestamp\s*\(\s*[1245]\s*\))\s*\[.*)\)"
)
"""A declared column whose type implies a limit that no INSERT would hold it to."""
_LIKES = {"~~": "like", "~~*": "ilike", "!~~": "not_like", "!~~*": "not_ilike"}
_INTERVAL_TEXT = r"""regexp_replace(regexp_replace(replace(CAST(_0 AS VARCHAR), ' month', ' mon'),
    '(-1 (year|mon|day))( |$)', '\1s\3', 'g'), '(-\d+ [a-z]+ )(\d)', '\1+\2', 'g')"""
_FLOAT_TEXT = r"""replace(regexp_replace(regexp_replace(CAST(_0 AS VARCHAR), '\.0$', ''),
    '-?nan', 'NaN'), 'inf', 'Infinity')"""
_NO_TEXT = refusing("_0", "Turning so small or large a numeric into text", "State its places.")
_CAST_TEXT = f"""CASE WHEN contains(CAST(_0 AS VARCHAR), 'e') THEN {_NO_TEXT}
    ELSE {_FLOAT_TEXT} END"""
_KEEPING_PLACES = {*"+-*%", "CAST", "mod", "abs", "nullif", "sum", "min", "max", "mode"}
_KEEPING_PLACES |= {"first_value", "last_value", "nth_value"}
_SIMILAR = {"%": ".*", "_": ".", ".": r"\.", "^": r"\^", "$": r"\$"}
_BY_LINE = r"\(\?\w*m"
_UNSURE = r"\\[bB]", r"^(\\.|[^\\])*(\||\)[*+?{]|[*+?}]\?)"
"""What a pattern that is not a constant must not have: for a test, and if its match is used."""


def _like(reading: Reading, node: Node) -> Node | None:
    """In Postgres a backslash escapes, unless the query names another character."""
    pattern = reading.text(operands(node)[-1])
    if pattern is not None and "\\" not in pattern:
        return None
    return reading.write(rf"{_LIKES[form_of(node)]}_escape(_0, _1, '\')", *operands(node))


def _similar(reading: Reading, node: Node) -> Node | None:
    if not reading.written(node).startswith("similar"):
        return None
    text, pattern, *escape = operands(node)
    if escape or (written := reading.text(pattern)) is None:
        what = "Over Postgres, SIMILAR TO with an escape, or with a pattern that is not a constant,"
        raise unsupported(what, place(node), "Write ~ with a regular expression.")
    regular = "".join(_SIMILAR.get(part, part) for part in PART.findall(written))
    return reading.write(f"regexp_full_match(_0, {literal(regular)}, 's')", text)


def _regular(reading: Reading, node: Node) -> Node | None:
    """In Postgres a dot matches a line's end too, and `\\&` stands for the whole match."""
    name, parts = form_of(node), operands(node)
    is_item = any(node is item for item in reading.select_of(node).get("select_list", ()))
    if is_item and reading.written(node).startswith("regexp_matches"):
        hint = "Write text ~ pattern for a test, or regexp_extract for the match."
        raise unsupported("Over Postgres, a column of regexp_matches", place(node), hint)
    if len(parts) < (count := 3 if name == "regexp_replace" else 2):
        return None
    pattern, slots = _parts(reading, parts[1]), [f"_{n}" for n in range(min(len(parts), 9))]
    flags = reading.text(parts[count]) if parts[count:] else ""
    if not set(flags or "").isdisjoint("nmp"):
        hint = "Start the pattern with (?m) for ^ and $ to match at each line."
        raise unsupported("Over Postgres, a flag for lines", place(parts[count]), hint)
    is_by_line = bool(re.match(_BY_LINE, "".join(pattern or ())))
    if (
        (pattern is None or "." in pattern)
        and re.fullmatch("[gic]*", str(flags))
        and not is_by_line
    ):
        slots[count : count + 1] = [f"'{flags}s'"]
    put = reading.text(parts[2]) if count == 3 else ""
    numbers: Mapping[int, int] = {}
    if pattern is None and reading.type_of(parts[1]) == "VARCHAR":
        unsure = literal("|".join(_UNSURE[: 1 if name == "regexp_matches" else 2]))
        why = "A pattern with choices or \\b that is not a constant", "Write it as one quoted text."
        slots[1] = f"CASE WHEN regexp_matches(_1, {unsure}) THEN {refusing('_1', *why)} ELSE _1 END"
    elif pattern and name != "regexp_matches":
        read = range(1, 10) if put is None else map(int, re.findall(r"\\([1-9])", put))
        text, numbers, may_trail, _ = _agreeing(reading, parts[1], flags or "", {*read}, put)
        adds_text = put is None or bool(re.sub(r"\\[1-9&]", "", put))
        if may_trail and (count == 2 or (adds_text and (flags is None or "g" in flags))):
            what = "Over Postgres, finding every match of a pattern that may match no text"
            raise unsupported(what, place(parts[1]), "Write + in place of *.")
        slots[1] = literal(text) if text != "".join(pattern) else slots[1]
    escapes = {f"\\{old}": f"\\{new}" for old, new in numbers.items()} | {r"\&": r"\0"}
    if put and (new := re.sub(r"\\.", lambda x: escapes.get(x[0], x[0]), put)) != put:
        slots[2] = literal(new)
    if name == "regexp_split_to_array":
        edges = "CASE WHEN _1 IS NULL THEN NULL WHEN _0 = '' THEN ['']"
        return reading.write(f"{edges} ELSE {name}({', '.join(slots)}) END", *parts)
    is_same = all(slot.startswith("_") for slot in slots)
    return None if is_same else reading.write(f"{name}({', '.join(slots)})", *parts)


def _parts(reading: Reading, pattern: Node) -> list[str] | None:
    """Of a regular expression, if it is a constant."""
    if (text := reading.text(pattern)) is None:
        return None
    if {r"\b", r"\B"} & set(parts := PART.findall(text)):
        hint = r"It is not a word's edge there. Write (^|\W) or (\W|$)."
        raise unsupported(r"Over Postgres, \b in a regular expression", place(pattern), hint)
    return parts


def _agreeing(
    reading: Reading, pattern: Node, flags: str, read: set[int], put: str | None = ""
) -> Pattern:
    """Groups get other numbers only if what is `put` in a match's place can be given them too."""
    if found := agreeing(reading.text(pattern) or "", flags, read):
        moved = [new for old, new in found.numbers.items() if old in read and old != new]
        if not moved or (put is not None and max(moved) < 10):
            return found
    what = "Over Postgres, a pattern whose first match may not be the one that Postgres takes"
    hint = "Write alternatives that do not overlap, and [^x]* in place of .*? before an x."
    raise unsupported(what, place(pattern), hint)


def _substring(reading: Reading, node: Node) -> Node | None:
    """A start before the text uses up some of the length. DuckDB counts it from the end."""
    if not 1 < len(parts := operands(node)) < 4:
        return None
    start = parts[1]
    is_quoted = start.get("literal", {}).get("kind") == "STRING"
    is_pattern = is_quoted or (reading.text(start) is not None and reading.whole(start) is None)
    if is_pattern and form_of(node) == "substring" and len(parts) == 2:
        group = int("(" in (_parts(reading, start) or ()))
        sought, numbers, _, optional = _agreeing(reading, start, "", {group} - {0})
        if optional.get(group):
            what = "Over Postgres, substring of a group that may be either empty or left out"
            raise unsupported(what, place(start), "Write + in place of * within the group.")
        flags = "''" if re.match(_BY_LINE, sought) else "'s'"
        found = f"regexp_extract(_0, {literal(sought)}, {numbers.get(group, group)}, {flags})"
        found = f"nullif({found}, '')" if group in optional else found
        return reading.write(f"CASE WHEN regexp_matches(_0, _1, {flags}) THEN {found} END", *parts)
    if (reading.whole(start) or 0) > 0:
        return None
    if reading.type_of(start) == "VARCHAR":
        what = "Over Postgres, substring with a pattern that is not a constant"
        raise unsupported(what, place(node), "Write regexp_extract.")
    length = ", CASE WHEN _1 >= 1 THEN _2 WHEN _1 + _2 < 1 THEN 0 ELSE _1 + _2 - 1 END"
    call = f"substring(_0, CASE WHEN _1 < 1 THEN 1 ELSE _1 END{length * (len(parts) == 3)})"
    return reading.write(re.sub("_[12]", r"CAST(\g<0> AS BIGINT)", call), *parts)


def _cast(reading: Reading, node: Node) -> Node | None:
    target = node["type_expr"]
    for item in target["children"] if target["type_name"].upper() == "LIST" else ():
        if item["type_name"].upper() == "VARCHAR" and item["children"]:
            what = "Over Postgres, an array of texts of a stated length"
            raise unsupported(what, place(item), "Write text[].")
    if reading.is_table and _UNHELD_LIMIT.fullmatch(reading.written(node)):
        hint = "Write text, boolean, interval or timestamp, or an array of those."
        raise unsupported("Over Postgres, a column of this type", place(target), hint)
    if target["type_name"].upper() not in _TEXTS:
        return None
    length = _stated_length(reading, target)
    if _PADDED.match(reading.written(target)) and length and length > 1:
        hint = f"Write varchar({length}), or rpad for its blanks."
        raise unsupported(f"Over Postgres, char({length})", place(target), hint)
    spelled = _spelled(reading, node["child"])
    if length is None:
        return spelled
    return reading.write(f"left(CAST(_0 AS VARCHAR), {length})", spelled or node["child"])


def _stated_length(reading: Reading, target: Node) -> int | None:
    if target["children"]:
        return reading.whole(target["children"][0])
    written = reading.written(target)
    return 1 if _PADDED.match(written) or written == '"char"' else None


def bounded_columns(reading: Reading) -> Iterator[tuple[str, Source, str]]:
    """Of the query's own, each text of a stated length, with its name if any, item and kind."""
    for name, sources in reading.origins.columns(reading.query):
        if length := _common_length(reading, sources):
            yield name, sources[0], bounded_text(length)


def _common_length(reading: Reading, sources: Sequence[Source]) -> int | None:
    lengths = {_length(reading, source) for source in sources}
    return lengths.pop() if len(lengths) == 1 else None


def _length(reading: Reading, text: Source) -> int | None:
    if isinstance(text, Stored):
        if view := reading.view(text.table):
            return _common_length(view, named(view.origins.columns(view.query), text.column) or ())
        return length_in(reading.made.get(text.table, {}).get(table_key(text.column), ""))
    if form_of(text) == "CAST" and text["type_expr"]["type_name"].upper() in _TEXTS:
        return _stated_length(reading, text["type_expr"])
    return _common_length(reading, reading.origins.sources(text))


def _concatenate(reading: Reading, node: Node) -> Node | None:
    parts, is_operator = operands(node), form_of(node) == "||"
    types = set(map(reading.type_of, parts))
    if is_operator and "BLOB" in types and any(map(reading.is_quoted, parts)):
        what = "Over Postgres, joining bytes to a quoted text"
        raise unsupported(what, place(node), "Write a cast of the text to bytea.")
    if is_operator and ("LIST" in types or types - {""} == {"BLOB"}):
        return None
    spelled = [
        reading.write("left(CAST(_0 AS VARCHAR), 1)", part)
        if not is_operator and reading.type_of(part) == "BOOLEAN"
        else _spelled(reading, part)
        for part in parts
    ]
    new = {id(part): text for part, text in zip(parts, spelled, strict=True) if text}
    return with_operands(node, new) if new else None


def _spelled(reading: Reading, value: Node) -> Node | None:
    """As Postgres's text, if DuckDB's would differ."""
    if (type := reading.type_of(value)) == "LIST":
        hint = "Write array_to_string or to_json."
        raise unsupported("Over Postgres, turning an array into text", place(value), hint)
    if long := written_long(reading, value):
        return long
    if type == "BLOB":
        return reading.write(r"'\x' || lower(hex(_0))", value)
    if type == "INTERVAL":
        return reading.write(_INTERVAL_TEXT, value)
    origin, is_float = reading.origin(value), type == "FLOAT" or is_in_double(reading, value)
    if kind_of(reading, value) == Kind.NUMERIC:
        places = [*map(reading.whole, operands(origin)[1:]), 0][0]
        if form_of(origin) in ROUNDINGS and places is not None:
            number = "CAST(_0 AS VARCHAR)" if is_float else "_0"  # which has no stray digits
            digits = f"DECIMAL({MOST_DIGITS}, {max(places, 0)})"
            return reading.write(f"CAST(CAST({number} AS {digits}) AS VARCHAR)", value)
        is_cast = form_of(origin) == "CAST" and is_bare(origin["type_expr"])
        if is_cast and reading.type_of(origin["child"]) in INTEGERS:  # a constant is given places
            is_constant = reading.value(origin["child"]) is not None
            whole = "CAST(_0 AS HUGEINT)" if is_constant else "_0"
            return reading.write(f"CAST({whole} AS VARCHAR)", value)
        is_parsed = is_cast and reading.type_of(origin["child"]) in ("", "VARCHAR")
        if is_parsed and reading.text(origin["child"]) is not None:
            return reading.write("CAST(_0 AS VARCHAR)", origin["child"])
        varies = form_of(origin) in ROUNDINGS or _mixes_places(reading, origin)
        if cut := as_cast(reading, value):
            return reading.write(_CAST_TEXT, cut)
        hint = "State its places, as in round(x, 2)::text."
        if varies and not is_float and _varies_only_at_zero(reading, value):
            refusal = refusing("_0", "Turning this zero into text", hint)
            text = r"regexp_replace(CAST(_0 AS VARCHAR), '^(-?)\.', '\10.')"
            return reading.write(f"CASE WHEN _0 = 0 THEN {refusal} ELSE {text} END", value)
        if is_parsed or varies or is_float:
            raise unsupported("Over Postgres, turning this numeric into text", place(value), hint)
        if re.fullmatch(r"DECIMAL\((\d+),\1\)|-?\.\d+", type or reading.text(value) or ""):
            return reading.write("replace(CAST(_0 AS VARCHAR), '.', '0.')", value)
    return reading.write(_float_text(type), value) if is_float else None


def _float_text(type: str) -> str:
    """Postgres turns to an exponent sooner than DuckDB does."""
    text = "CAST(abs(_0) AS VARCHAR)"
    power = f"strpos({text}, '.') - 2"
    figures = rf"regexp_replace(replace({text}, '.', ''), '^(\d)(\d*?)0*$', '\1.\2')"
    return f"""CASE WHEN {power} >= {15 if type == "DOUBLE" else 6}
        THEN if(_0 < 0, '-', '') || rtrim({figures}, '.') || printf('e+%02d', {power})
        ELSE {_FLOAT_TEXT} END"""


def _varies_only_at_zero(reading: Reading, value: Node) -> bool:
    """As `sum(coalesce(price, 0))` does. Any other value of it has the places of `price`."""
    if (
        form_of(total := reading.origin(value)) not in ("sum", "min", "max")
        or len(operands(total)) != 1
    ):
        return False
    if form_of(choice := reading.origin(operands(total)[0])) not in ("CASE", "OPERATOR_COALESCE"):
        return False
    rest = [part for part in operands(choice) if reading.whole(part) != 0]
    return not _differ(reading, rest) and _places(reading, rest) == _places(reading, [value])


def spelled_items(reading: Reading, items: Node) -> Node | None:
    """An array as one of Postgres's texts, if DuckDB's would differ."""
    type = reading.full_type_of(items)
    if (type == "DOUBLE[]" and holds_numerics(reading, items)) or (
        type.startswith("DECIMAL") and _items_differ(reading, items)
    ):
        hint = "State their places, as in x::numeric(12, 2)[]."
        raise unsupported("Over Postgres, turning these numerics into text", place(items), hint)
    text = {f"{each}[]": _float_text(each) for each in FLOATS} | {"INTERVAL[]": _INTERVAL_TEXT}
    text["BOOLEAN[]"] = "left(CAST(_0 AS VARCHAR), 1)"
    if type not in text:
        return None
    each = text[type].replace("_0", "_item")
    return reading.write(f"list_transform(_0, lambda _item: {each})", items)


def _items_differ(reading: Reading, array: Node) -> bool:
    """Whether Postgres may give its numbers different places."""
    items = list(items_of(reading, array))
    places = {place for own, item in items for place in _places(own, [item])}
    return len(places) > 1 or any(_differ(own, [item]) for own, item in items)


def _to_json(reading: Reading, node: Node) -> Node | None:
    """DuckDB would write a `numeric` as a float, without its last zeros."""
    if len(parts := operands(node)) != 1:
        return None
    type = reading.full_type_of(parts[0])
    if type in ("FLOAT[]", "DOUBLE[]") or re.fullmatch(r"DECIMAL[^[]*\[\]", type):
        items = spelled_items(reading, parts[0]) or parts[0]
        text = "CAST(_item AS VARCHAR)"
        each = f"""coalesce(regexp_replace({text}, '.*[Ny]$', '"\\0"'), 'null')"""
        joined = f"array_to_string(list_transform(_0, lambda _item: {each}), ',')"
        return reading.write(f"CAST('[' || {joined} || ']' AS JSON)", items)
    if kind_of(reading, parts[0]) != Kind.NUMERIC:
        return None
    number = _spelled(reading, parts[0]) or parts[0]
    return reading.write("CAST(CAST(_0 AS VARCHAR) AS JSON)", number)


def _mixes_places(reading: Reading, number: Node) -> bool:
    """Whether Postgres may give it other places than its type has.

    It keeps those of a text that is cast, and of the number that is chosen.
    """
    form, parts = form_of(number), operands(number)
    if form in (*CHOICES, "lag", "lead"):
        return _differ(reading, parts if form in CHOICES else parts[: len(number["arguments"]) : 2])
    if form == "CAST" and not is_bare(number["type_expr"]):
        return was_text(number) or any(map(is_bare, number["type_expr"]["children"]))
    if form == "CAST" and reading.type_of(parts[0]) in ("", "VARCHAR"):
        return _places(reading, parts) != _places(reading, [number]) or not reading.text(parts[0])
    if form in ROUNDINGS:  # DuckDB's adds no places
        stated = [*map(reading.whole, parts[1:]), 0][0]
        return stated is None or stated > max(_places(reading, parts[:1]), default=0)
    if form in ("ARRAY_EXTRACT", "unnest") and reading.type_of(parts[0]) == "LIST":
        return _items_differ(reading, parts[0])
    if form in _KEEPING_PLACES:
        return any(_mixes_places(reading, x) for x in parts[: 1 if form == "nullif" else None])
    if not (sources := reading.origins.sources(number)) and "column_names" in number:
        calls = (x for x in walk(reading.query) if form_of(x) == "unnest")
        arrays = (x for call in calls if reading.is_table_function(call) for x in operands(call))
        return any(_items_differ(reading, array) for array in arrays)  # it may be an item of one
    return _differ(reading, sources)


def _differ(reading: Reading, numbers: Sequence[Source]) -> bool:
    """Whether Postgres may give them different places."""
    for column in (each for each in numbers if isinstance(each, Stored)):
        view = reading.view(column.table)
        if view and _differ(view, named(view.origins.columns(view.query), column.column) or []):
            return True
    parts = [each for each in numbers if isinstance(each, dict)]
    for origin in map(reading.origin, parts):
        is_chosen = len(numbers) > 1 and any(map(is_bare, walk(origin)))
        if is_chosen or _mixes_places(reading, origin):
            return True
    return len(_places(reading, parts)) > 1


def _places(reading: Reading, numbers: Sequence[Source]) -> set[int]:
    types = {type.rstrip("[]") for type in map(reading.full_type_of, numbers) if type}
    texts = (reading.text(each) for each in numbers if isinstance(each, dict))
    return {*map(decimal_scale, types), *(len(text.partition(".")[2]) for text in texts if text)}


def _format(reading: Reading, node: Node) -> None:
    if operands(node) and "{" not in (reading.text(operands(node)[0]) or ""):
        hint = "Write concat or printf."
        raise unsupported("Over Postgres, format with no {} in its text", place(node), hint)


def _hexadecimal(reading: Reading, node: Node) -> Node | None:
    if len(parts := operands(node)) != 1:
        return None
    is_short = kind_of(reading, parts[0]) == Kind.INTEGER
    return reading.write(f"lower(to_hex(_0{' & 4294967295' * is_short}))", *parts)


def _joined(reading: Reading, node: Node) -> Node | None:
    """To Postgres a null separator is an empty one."""
    if len(node["arguments"]) != 2 or reading.text(separator := operands(node)[1]) is not None:
        return None
    return with_operands(node, {id(separator): reading.write("coalesce(_0, '')", separator)})


def _trim(reading: Reading, node: Node) -> Node | None:
    """DuckDB would take off every kind of space."""
    parts = operands(node)
    return reading.write(f"{form_of(node)}(_0, ' ')", *parts) if len(parts) == 1 else None


def _overlay(reading: Reading, node: Node) -> Node | None:
    """After a negative length, Postgres repeats some of the text. DuckDB passes it over."""
    if len(parts := operands(node)) != 4 or (reading.whole(parts[3]) or 0) > 0:
        return None
    rest = "CASE WHEN _2::INT + _3::INT < 1 THEN 1 ELSE _2::INT + _3::INT END"
    repeated = f"substring(_0, 1, _2::INT - 1) || _1 || substring(_0, {rest})"
    return reading.write(
        f"CASE WHEN _3::INT < 0 THEN {repeated} ELSE overlay(_0, _1, _2, _3) END", *parts
    )


def _split_part(reading: Reading, node: Node) -> Node | None:
    """To Postgres an empty delimiter splits nothing."""
    if len(parts := operands(node)) != 3 or reading.text(parts[1]):
        return None
    whole = "CASE WHEN _2 IN (1, -1) THEN _0 WHEN _2 IS NOT NULL THEN left(_0, 0) END"
    return reading.write(f"CASE WHEN _1 = '' THEN {whole} ELSE split_part(_0, _1, _2) END", *parts)


RULES: dict[str, Rule] = dict.fromkeys(_LIKES, _like)
RULES |= dict.fromkeys(("regexp_matches", "regexp_replace", "regexp_split_to_array"), _regular)
RULES |= dict.fromkeys(("substring", "substr"), _substring)
RULES |= dict.fromkeys(("||", "concat", "concat_ws"), _concatenate)
RULES |= dict.fromkeys(("trim", "ltrim", "rtrim"), _trim) | {"split_part": _split_part}
RULES |= {"string_agg": _joined, "overlay": _overlay}
RULES |= dict.fromkeys(("to_json", "array_to_json"), _to_json)
RULES |= {"regexp_full_match": _similar, "CAST": _cast, "format": _format, "to_hex": _hexadecimal}
