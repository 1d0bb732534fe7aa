"""The type that Postgres gives to operands of different types, where DuckDB would pick another.

An operator that has a `real` and any other number works in doubles. A choice among values, such as
a `coalesce`, is a double if one of them is, and otherwise a `real`. DuckDB goes by its own types,
in which `round(2)` is an integer and an epoch is a DOUBLE.
"""

from copy import deepcopy

from foresum.model.sql.types import INTEGERS
from foresum.sql.postgres.binding import is_constant
from foresum.sql.postgres.kinds import Kind, kind_of
from foresum.sql.postgres.origins import Stored
from foresum.sql.postgres.reading import (
    COMPARISONS,
    Reading,
    Rule,
    form_of,
    operands,
    with_operands,
)
from foresum.sql.syntax.drafting import become
from foresum.sql.syntax.parse import Node, unnested, walk

_DOUBLE = "CAST(_0 AS DOUBLE)"


def split_lists(reading: Reading) -> bool:
    """Postgres gives only the constants of an IN one type, and compares the rest one by one."""
    lists = [x for x in walk(reading.query) if x.get("type") == "COMPARE_IN"]
    is_changed = False
    for node in reversed(lists):
        sought, *items = operands(node)
        constants = list(filter(is_constant, items))
        if form_of(sought) in ("row", "STAR") or len(constants) == len(items) or len(items) < 2:
            continue
        if not (constants or reading.is_quoted(sought) or reading.may_have_reals):
            continue
        alone = [x for x in items if len(constants) < 2 or not is_constant(x)]
        tests = [reading.write("_0 = _1", deepcopy(sought), x) for x in alone]
        if len(constants) > 1:
            tests.append(node | {"children": [sought, *constants], "alias": ""})
        become(
            node, reading.write("_0 OR _0", sought) | {"children": tests, "alias": node["alias"]}
        )
        is_changed = True
    if is_changed:
        reading.note_new_items()
    return is_changed


def _resolved(reading: Reading, node: Node, parts: list[Node], is_choice: bool) -> Node | None:
    if not reading.may_have_reals or all(map(reading.is_plain_number, parts)):
        return None
    reals = [x for x in parts if reading.type_of(x) == "FLOAT"]
    rest = [x for x in parts if reals and reading.type_of(x) != "FLOAT"]
    others = [x for x in rest if Kind.UNTYPED < kind_of(reading, x) < Kind.OTHER]
    if is_choice and all(kind_of(reading, x) < Kind.FLOAT for x in others):
        numerics = (x for x in others if kind_of(reading, x) == Kind.NUMERIC)
        new = {id(x): reading.write("CAST(_0 AS FLOAT)", x) for x in numerics}
    else:
        new = {id(x): reading.write(_DOUBLE, x) for x in reals if others}
    return with_operands(node, new) if new else None


def _operator(reading: Reading, node: Node) -> Node | None:
    return _resolved(reading, node, operands(node), False)


def _choice(reading: Reading, node: Node) -> Node | None:
    return _resolved(reading, node, operands(node), True)


def _listed(reading: Reading, node: Node) -> Node | None:
    sought, *items = operands(node)
    is_array = len(items) > 1 and all(map(is_constant, items))
    return _resolved(reading, node, [sought, *items], is_array)


def _neighbour(reading: Reading, node: Node) -> Node | None:
    """DuckDB casts the default to the value's type, so an integer is left to another rule."""
    if len(node["arguments"]) != 3 or reading.type_of(operands(node)[0]) in ("", *INTEGERS):
        return None
    return _resolved(reading, node, operands(node)[:3:2], True)


def _of_doubles(reading: Reading, node: Node) -> Node | None:
    """Postgres has no form of it for a `real`."""
    if len(parts := operands(node)) != 1 or not reading.may_have_reals:
        return None
    if reading.type_of(parts[0]) != "FLOAT":
        return None
    return with_operands(node, {id(parts[0]): reading.write(_DOUBLE, *parts)})


def _nullif(reading: Reading, node: Node) -> Node | None:
    """A `real` is widened only to be compared."""
    if (widened := _operator(reading, node)) and reading.type_of(operands(node)[0]) == "FLOAT":
        return reading.write(f"CASE WHEN {_DOUBLE} = _1 THEN NULL ELSE _0 END", *operands(node))
    if widened:
        return reading.write("nullif(CAST(_0 AS DOUBLE), CAST(_1 AS DOUBLE))", *operands(node))
    return None


def widen_sought(reading: Reading, node: Node) -> Node | None:
    """For IN, ANY and ALL. Widening a `real` that is sought among reals does no harm."""
    if node["subquery_type"] != "ANY" or not reading.may_have_reals:
        return None
    value, call = node["child"], unnested(node)
    if call and any(map(reading.is_quoted, operands(call))):
        return None
    if form_of(value) == "row":
        is_equality = node["comparison_type"] == "COMPARE_EQUAL"  # `comparisons` has the others
        wide = widened_fields(reading, node) if is_equality and not call else {}
        return node | {"child": with_operands(value, wide)} if wide else None
    if reading.type_of(value) != "FLOAT":
        if not Kind.UNTYPED < kind_of(reading, value) < Kind.OTHER:
            return None
        among = operands(call) if call else reading.origins.among(node)
        if {"FLOAT", "FLOAT[]"}.isdisjoint(map(reading.full_type_of, among)):
            return None
    return node | {"child": reading.write(_DOUBLE, value)}


def widened_fields(reading: Reading, subquery: Node) -> dict[int, Node]:
    """By its `id`, each number of a sought row that is a `real`, or is sought among them."""
    fields, wide = operands(subquery["child"]), {}
    for at, field in enumerate(fields if reading.may_have_reals else ()):
        parts = [field, *reading.origins.among(subquery, at)]
        parts = [x for x in parts if not reading.is_plain_number(x)]
        types = [reading.type_of(x) for x in parts if isinstance(x, Stored)]
        types += reading.types_apart([x for x in parts if not isinstance(x, Stored)])
        if "FLOAT" in types and not reading.is_quoted(field):
            wide[id(field)] = reading.write(_DOUBLE, field)
    return wide


RULES: dict[str, Rule] = dict.fromkeys((*COMPARISONS, *"+-*/"), _operator)
RULES |= dict.fromkeys(("CASE", "OPERATOR_COALESCE", "greatest", "least"), _choice)
RULES |= dict.fromkeys(("floor", "ceil", "ceiling", "trunc", "sign"), _of_doubles)
RULES |= {"ARRAY_CONSTRUCTOR": _choice, "COMPARE_IN": _listed, "COMPARE_NOT_IN": _listed}
RULES |= {"lag": _neighbour, "lead": _neighbour, "nullif": _nullif}
