"""Division, rounding and casts of numbers.

Postgres's `numeric` has any number of digits, and DuckDB has no such type. So a cast to a bare
`numeric` keeps its operand in a type that holds it: a float stays a DOUBLE. A `numeric` that is
held in a DOUBLE may lie just under the tie or the whole number that it stands for, so it is nudged
by its last bits before it is rounded.
"""

import math
import re
from collections.abc import Iterator
from contextlib import suppress
from decimal import Decimal
from fractions import Fraction

from foresum.model.sql.parameters import Typed
from foresum.model.sql.types import INTEGERS
from foresum.sql.postgres.digits import checked_dividend
from foresum.sql.postgres.kinds import AS_NUMERIC, WHOLE, Kind, kind_of
from foresum.sql.postgres.reading import (
    COMPARISONS,
    Reading,
    Rule,
    form_of,
    operands,
    refusing,
    with_operands,
)
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place, walk

DIGITS, PLACES, MOST_DIGITS = 18, 3, 38
"""DuckDB's bare DECIMAL has the first two. A product of such decimals overflows at 18 digits."""
LEAST_PLACES = 12
FEW_PLACES = 8
LAST_BITS = 2.0**-51
_SIX_DIGITS, _FIFTEEN_DIGITS = "printf('%.5e', _0)", "printf('%.14e', _0)"
"""Postgres keeps so many of a `real` and a `float8` that it casts to `numeric`."""
_PRINTED = {"FLOAT[]": _SIX_DIGITS, "DOUBLE[]": _FIFTEEN_DIGITS}
_UNLESS_TINY = f"""CASE WHEN abs(round(TRY_CAST(_0 AS DOUBLE), {DIGITS}) - TRY_CAST(_0 AS DOUBLE))
    > abs(TRY_CAST(_0 AS DOUBLE)) / 1e12 THEN _0 || ' has too many places. Cast it to float8'
    ELSE _0 END"""
"""A text whose first twelve digits would not survive fails its cast."""
figures_of = r"trim(regexp_replace(CAST({} AS VARCHAR), '[eE].*|\D', '', 'g'), '0')".format
_UNLESS_LONG = f"""CASE WHEN length(_0) > {DIGITS} AND length({figures_of("_0")}) > 17
    AND {figures_of("_0")} <> {figures_of(f"TRY_CAST(_0 AS DECIMAL({MOST_DIGITS}, {DIGITS}))")}
    THEN _0 || ' has too many places. State them, or cast it to float8' ELSE {_UNLESS_TINY} END"""
"""So does one that would lose any digit, unless a float may have been printed so."""
_MOST_TESTED = 20
"""Those tests repeat the text nine times, so one of more expressions is named once."""
_DECIMAL = re.compile(r"DECIMAL\((\d+),(\d+)\)")


def numeric_items(reading: Reading) -> list[Node]:
    """The items that a cast makes `numeric`. Unless it is told so, SQLAlchemy rounds them."""

    def has_cast(item: Node) -> bool:
        parts = (
            part for node in walk(item) if "class" in node for part in (node, reading.origin(node))
        )
        return any(part.get("type_expr", {}).get("type_name") == "DECIMAL" for part in parts)

    items = (item for node in walk(reading.query) for item in node.get("select_list", ()))
    return [item for item in items if has_cast(item) and kind_of(reading, item) == Kind.NUMERIC]


def _divide(reading: Reading, node: Node) -> Node | None:
    constants = [part for part in operands(node) if form_of(part) == "CONSTANT"]
    # Constants come first, as their kinds are known without binding the query.
    if not all(kind_of(reading, part) in WHOLE for part in (*constants, *operands(node))):
        new, dividend = _of_decimals(reading, *operands(node)), checked_dividend(reading, node)
        return with_operands(new or node, {id(operands(node)[0]): dividend}) if dividend else new
    match list(map(reading.whole, constants)):
        case [int(x), int(y)] if y and x % y == 0:
            return reading.write("_0 // _1", *constants)
    outer = next(reading.above(node))
    may_be_numeric = any("HUGE" in reading.type_of(part) for part in operands(node))
    is_floored = form_of(outer) == "floor" and not may_be_numeric  # as Grafana writes
    if reading.is_tools or (
        (is_floored or form_of(outer) == "trunc") and len(operands(outer)) == 1
    ):
        return reading.write("_0 // _1", *operands(node))
    hint = (
        "Postgres would drop the fraction, and Foresum's other clients keep it. "
        "Write a // b or trunc(a / b) to drop it, or a::float8 / b to keep it."
    )
    raise unsupported("Over Postgres, / between integers", place(node), hint)


def _of_decimals(reading: Reading, *parts: Node) -> Node | None:
    """DuckDB divides the floats nearest to 0.3 and 0.1. Those of 3 and 1 are exact."""
    if not reading.may_have_decimals or max(kind_of(reading, x) for x in parts) != Kind.NUMERIC:
        return None
    scales = [_scale(reading, part) for part in parts]
    if any(is_in_double(reading, part) for part in parts) or not 0 < max(scales) <= LEAST_PLACES:
        return None
    whole = [
        f"{'round' * bool(scale)}(CAST(_{n} AS DOUBLE) * {10 ** max(scales)})"
        for n, scale in enumerate(scales)
    ]
    return reading.write(AS_NUMERIC.format(" / ".join(whole)), *parts)


def _multiply(reading: Reading, node: Node) -> Node | None:
    """Two texts that are cast have 36 places between them, which leaves no room for 10 * 10."""
    parts, wide = operands(node), f"DECIMAL({MOST_DIGITS},{DIGITS})"
    if not all(any(map(is_bare, walk(reading.origin(x)))) for x in parts):
        return None
    if set(map(reading.type_of, parts)) != {wide}:
        return None
    a, b = (f"CAST(_{n} AS DECIMAL({MOST_DIGITS}, {DIGITS // 2}))" for n in range(2))
    hint = "Write a cast of each factor to float8."
    refusal = refusing("_0", f"A product with over {DIGITS} places", hint, wide)
    return reading.write(
        f"""CASE WHEN {a} = _0 AND {b} = _1 THEN {a} * {b}
        WHEN abs(_0 * _1) < 0.001 AND round(_0 * _1, {DIGITS}) <> _0 * _1 THEN {refusal}
        ELSE CAST(_0 * _1 AS {wide}) END""",
        *parts,
    )


def _scale(reading: Reading, number: Node) -> int:
    for value in filter(Decimal.is_finite, _numbers(_constant(reading, number))):
        return max(0, -int(value.normalize().as_tuple().exponent))
    return int(found[2]) if (found := _DECIMAL.fullmatch(reading.type_of(number))) else 0


def _round(reading: Reading, node: Node) -> Node | None:
    if not 0 < len(parts := operands(node)) < 3:
        return None
    name, kind = form_of(node), kind_of(reading, parts[0])
    if (name, kind, len(parts)) == ("round", Kind.FLOAT, 1):
        return reading.write("round_even(CAST(_0 AS DOUBLE), 0)", *parts)
    if not _is_inexact_numeric(reading, parts[0]):
        return None
    if len(parts) == 1:
        return reading.write(f"{name}({_nudged(name, 0)})", *parts)
    places = reading.whole(parts[1])
    return reading.write(f"{name}({_nudged(name, 9 if places is None else places)}, _1)", *parts)


def _nudged(rounding: str, places: int) -> str:
    """By no more than a ten-thousandth of the last place, so that a large number stays as it is."""
    most = f"1e{-4 - max(-20, min(places, 40))}"
    if rounding in ("round", "trunc"):
        return f"_0 + greatest(least(_0 * {LAST_BITS!r}, {most}), -{most})"
    return f"_0 {'+' if rounding == 'floor' else '-'} least(abs(_0) * {LAST_BITS!r}, {most})"


def is_in_double(reading: Reading, node: Node) -> bool:
    return reading.type_of(node) == "DOUBLE"


def _percentile(reading: Reading, node: Node) -> Node | None:
    """DuckDB gives one that lies between two decimals only their places."""
    if not (parts := operands(node)):
        return None
    is_ordered = len(node["arguments"]) == 1 < len(parts)  # as Postgres spells it
    key = parts[is_ordered]
    if not (is_ordered or any(map(is_bare, walk(reading.origin(key))))):
        return None
    if not reading.type_of(key).startswith(("DECIMAL", "FLOAT")):
        return None
    return with_operands(node, {id(key): reading.write("CAST(_0 AS DOUBLE)", key)})


def _choice(reading: Reading, node: Node) -> Node | None:
    """Among decimals, DuckDB may round a constant to the places of another. A zero adds places."""
    parts = operands(node)
    fractions = (re.fullmatch(r"-?\d*\.(\d{1,18})", reading.text(part) or "") for part in parts)
    if not (places := max((len(found[1]) for found in fractions if found), default=0)):
        return None
    decimals = [part for part in parts if reading.type_of(part).startswith("DECIMAL")]
    if form_of(node) in ("lag", "lead") and parts[0].get("literal", {}).get("kind") == "NUMERIC":
        decimals.append(parts[0])
    wider = {id(part): reading.write(f"_0 + 0.{'0' * places}", part) for part in decimals}
    return with_operands(node, wider) if wider else None


def _cast(reading: Reading, node: Node) -> Node | None:
    target, child = node["type_expr"], node["child"]
    match target["type_name"].upper(), target["children"]:
        case "FLOAT", _ if reading.written(target) == "float":
            return _recast(reading, node, "DOUBLE")
        case "LIST", [item] if reading.written(item) == "float":
            return _recast(reading, node, "DOUBLE[]")
        case "LIST", [item] if is_bare(item):
            values = list(_numbers([reading.value(part) for part in (child, *operands(child))]))
            is_read = any(
                form_of(part)
                not in ("", "CONSTANT", "PARAMETER", "list_value", "ARRAY_CONSTRUCTOR")
                for part in walk(child)
            )
            return _recast(reading, node, f"{'DOUBLE' if is_read else _holding(values)}[]")
        case "LIST", [{"type_name": "DECIMAL"}] if reading.full_type_of(child) in _PRINTED:
            printed = _PRINTED[reading.full_type_of(child)].replace("_0", "_item")
            texts = reading.write(f"list_transform(_0, lambda _item: {printed})", child)
            return node | {"child": texts}
        case "BIT", _ if "(" in reading.written(target):
            hint = "Write bin, or & with a mask."
            raise unsupported("Over Postgres, a cast to so many bits", place(target), hint)
        case "DECIMAL", []:
            return _bare_cast(reading, node)
        case "DECIMAL", _ if reading.type_of(child) == "FLOAT":
            return node | {"child": reading.write(_SIX_DIGITS, child)}
        case "DECIMAL", [_, *scale]:
            return _to_places(reading, node, next(map(reading.whole, scale), 0) or 0)
        case name, _ if re.fullmatch(r"U?(TINY|SMALL|BIG|HUGE)?INT(EGER|[248])?", name):
            if text := written_long(reading, child):
                return node | {"child": text}
            if whole := made_whole(reading, child):
                return node | {"child": whole}
    return None


def _to_places(reading: Reading, cast: Node, places: int) -> Node | None:
    """Past its 15th digit, DuckDB would show a DOUBLE's binary fraction.

    A value that may be estimated is cast by its text only if it has so many places. A `numeric`
    is first cut to 15 digits only if eight of them are spare, as that may carry it up to a tie.
    """
    if text := written_long(reading, child := cast["child"]):
        return cast | {"child": text}
    if not is_in_double(reading, child):
        return None
    nudged = _nudged("round", places)
    if not reading.is_table and places <= FEW_PLACES:
        return cast | {"child": reading.write(nudged, child)}
    shown = _FIFTEEN_DIGITS
    if kind_of(reading, child) != Kind.FLOAT:
        size, whole = (7 - places, nudged) if places <= FEW_PLACES else (14, "_0")
        shown = f"CASE WHEN abs(_0) < 1e{size} THEN {shown} ELSE CAST({whole} AS VARCHAR) END"
    return cast | {"child": reading.write(shown, child)}


def written_long(reading: Reading, number: Node) -> Node | None:
    """The text of a `numeric` constant, if DuckDB would take that for a float."""
    origin = reading.origin(number)
    if reading.is_quoted(origin) or not isinstance(text := _constant(reading, origin), str):
        return None
    is_long = "e" in text.lower() or len(text) > MOST_DIGITS
    for value in (
        x for x in _numbers(text) if is_long and x.is_finite() and abs(x.adjusted()) < 400
    ):
        where_given = "{}" if origin is number else "CASE WHEN _0 IS NOT NULL THEN {} END"
        return reading.write(where_given.format(f"'{value:f}'"), number)
    return None


def made_whole(reading: Reading, number: Node) -> Node | None:
    """If DuckDB would round it otherwise as it becomes an integer."""
    is_rounded = form_of(number) in ROUNDINGS and len(operands(number)) == 1
    if is_rounded or not _is_inexact_numeric(reading, number):
        return None
    return reading.write(f"round({_nudged('round', 0)})", number)


def _bare_cast(reading: Reading, node: Node) -> Node | None:
    value = _constant(reading, child := node["child"])
    is_real = form_of(child) == "PARAMETER" and reading.may_have_reals
    is_real = is_real and reading.type_of(child) == "FLOAT"
    value = f"{value:.15g}" if isinstance(value, float) else value  # as Postgres casts a float
    if not is_real and (constant := list(_numbers(value))):
        type = _deciding(reading, node, constant[0]) or _holding(constant)
        if type != "DOUBLE" and (text := written_long(reading, child)):
            return _recast(reading, node | {"child": text}, type)
        return None if type == "DECIMAL" else _recast(reading, node, type)
    if (type := reading.type_of(child)) == "FLOAT":
        return reading.write(AS_NUMERIC.format(_SIX_DIGITS), child)
    if type == "DOUBLE":
        is_cut = reading.is_table and kind_of(reading, child) == Kind.FLOAT
        return reading.write(AS_NUMERIC.format(_FIFTEEN_DIGITS if is_cut else "_0"), child)
    if type.startswith("DECIMAL"):  # a bare name could be taken for an alias
        return reading.write("+_0", child) if "column_names" in child else child
    if type in (*INTEGERS, "BOOLEAN"):
        return _recast(reading, node, f"DECIMAL({MOST_DIGITS if 'HUGE' in type else 20}, 0)")
    operand = "_0" if type != "VARCHAR" else _UNLESS_TINY if node["try_cast"] else _UNLESS_LONG
    return _recast(reading, node, f"DECIMAL({MOST_DIGITS}, {DIGITS})", operand) if type else None


def _recast(reading: Reading, cast: Node, type: str, operand: str = "_0") -> Node:
    new = reading.write(operand, cast["child"], most=_MOST_TESTED)
    new = reading.write(f"CAST(_0 AS {type})", new)
    return new | {"try_cast": cast["try_cast"]}


def _is_inexact_numeric(reading: Reading, node: Node) -> bool:
    return kind_of(reading, node) == Kind.NUMERIC and is_in_double(reading, node)


def was_text(cast: Node) -> bool:
    """Whether a view has it for a text's cast to a bare `numeric`."""
    texts = (x.get("literal", {}).get("text", "") for x in walk(cast["child"]))
    is_tested = form_of(cast["child"]) in ("CASE", "ARRAY_EXTRACT")  # if it is named once
    return is_tested and any(" has too many places" in x for x in texts)


def is_bare(type: Node) -> bool:
    return type.get("type_name") == "DECIMAL" and not type["children"]


def _constant(reading: Reading, node: Node) -> object:
    """JDBC writes a parameter as `('0.5'::numeric)`, which the query may cast again."""
    is_cast = node["class"] == "CAST" and is_bare(node["type_expr"])
    return _constant(reading, node["child"]) if is_cast else reading.value(node)


def _numbers(value: object) -> Iterator[Decimal]:
    value = value.value if isinstance(value, Typed) else value
    if isinstance(value, list):
        for item in value:
            yield from _numbers(item)
    else:
        with suppress(ArithmeticError):
            yield Decimal(str(value))


def _holding(numbers: list[Decimal]) -> str:
    if not all(number.is_finite() for number in numbers):
        return "DOUBLE"
    places = max([PLACES, *(-int(number.as_tuple().exponent) for number in numbers)])
    digits = places + max([1, *(number.adjusted() + 1 for number in numbers)])
    if digits > MOST_DIGITS:
        return "DOUBLE"
    is_short = digits <= DIGITS and places == PLACES
    return "DECIMAL" if is_short else f"DECIMAL({max(digits, DIGITS + 1)}, {places})"


def _deciding(reading: Reading, cast: Node, value: Decimal) -> str | None:
    """The type of a long fraction that is only compared, with just the places that decide that.

    DuckDB compares in one decimal of 38 digits, so 28 places leave no room for a large number. But
    exact numbers cannot tell apart two fractions that lie between the same two of their values.
    """
    outer = next(reading.above(cast))
    if form_of(outer) == "-" and len(operands(outer)) == 1:
        return _deciding(reading, outer, value)
    if form_of(outer) not in COMPARISONS or _holding([value]) == "DOUBLE":
        return None
    if (written := -int(value.as_tuple().exponent)) <= DIGITS:
        return None
    first, *rest = operands(outer)
    others, scale = rest if first is cast else [first], 0
    for other in others:
        decimal = _DECIMAL.fullmatch(type := reading.type_of(other))
        if not (decimal or type in INTEGERS):
            return None
        scale = max(scale, int(decimal[2]) if decimal else 0)
    places = max(scale + 1, LEAST_PLACES)
    while (units := Fraction(value) * 10**places).denominator > 1:
        step = 10 ** (places - scale)
        if math.floor(units) % step and math.ceil(units) % step:
            break
        places += 1
    return f"DECIMAL({MOST_DIGITS}, {places})" if places < written else None


def _long_fraction(reading: Reading, node: Node) -> Node | None:
    """One that has no cast."""
    text = "" if reading.is_quoted(node) else reading.text(node) or ""
    if not re.fullmatch(rf"-?\d*\.\d{{{DIGITS + 1},}}", text):
        return None
    type = _deciding(reading, node, Decimal(text))
    return reading.write(f"CAST({text} AS {type})") if type else None


def _constant_number(reading: Reading, node: Node) -> Node | None:
    return _exponent(reading, node) or _long_fraction(reading, node)


def _shift(reading: Reading, node: Node) -> Node | None:
    """Postgres counts places modulo the width, and keeps the sign."""
    value, count = operands(node)
    places = "_1"
    if not 0 <= (known if (known := reading.whole(count)) is not None else -1) < 32:
        if (kind := kind_of(reading, value)) not in WHOLE:
            return None
        is_long = kind == Kind.BIGINT
        if not (is_long and "HUGE" in reading.type_of(value)):
            places = f"(_1 & {63 if is_long else 31})::INT"
    if form_of(node) == "<<":
        narrow = "CAST(_0 AS INTEGER)" if "31" in places else "_0"
        return None if places == "_1" else reading.write(f"{narrow} << {places}", value, count)
    shifted = f"CASE WHEN _0 < 0 THEN ~((~_0) >> {places}) ELSE _0 >> {places} END"
    return reading.write(shifted, value, count)


def _exponent(reading: Reading, node: Node) -> Node | None:
    """`1e6` is exact to Postgres. To DuckDB it is a float, and makes one of a decimal beside it."""
    text, outer = node["literal"].get("text", ""), next(reading.above(node))
    if node["literal"]["kind"] != "NUMERIC" or "e" not in text.lower():
        return None
    if abs(Decimal(text).adjusted()) > DIGITS or len(plain := f"{Decimal(text):f}") > DIGITS:
        return None
    if form_of(outer) not in (*"+-*%", *COMPARISONS):
        return reading.write(plain) if "." in plain and form_of(outer) == "CAST" else None
    types = [reading.type_of(part).partition("(")[0] for part in operands(outer)]
    if {"DECIMAL", *(INTEGERS if "." in plain else ())}.isdisjoint(types) and (
        any(types) or "." not in plain
    ):
        return None
    return reading.write(f"CAST({plain} AS DECIMAL({DIGITS + 1}, {len(plain.partition('.')[2])}))")


def _neighbour(reading: Reading, node: Node) -> Node | None:
    """DuckDB casts the default to the value's type. Postgres takes one that holds both."""
    if len(node["arguments"]) != 3:
        return None
    value, _, default = operands(node)[:3]
    if form_of(default) == "CONSTANT" and kind_of(reading, default) <= Kind.INTEGER:
        return _choice(reading, node)
    if reading.type_of(value) == reading.type_of(default) != "":
        return None
    widened = reading.write("CASE WHEN true THEN _0 ELSE _1 END", value, default)
    placed = _choice(reading, node) if not reading.type_of(default) else None
    return placed or with_operands(node, {id(value): widened})


CHOICES = "CASE", "OPERATOR_COALESCE", "greatest", "least"
ROUNDINGS = "round", "trunc", "floor", "ceil", "ceiling"
RULES: dict[str, Rule] = dict.fromkeys(ROUNDINGS, _round)
RULES |= dict.fromkeys(CHOICES, _choice)
RULES |= dict.fromkeys(("lag", "lead"), _neighbour)
RULES |= {"*": _multiply, "/": _divide, ">>": _shift, "<<": _shift, "CAST": _cast}
RULES |= {"CONSTANT": _constant_number, "PARAMETER": _long_fraction}
RULES |= {"quantile_cont": _percentile, "median": _percentile}
