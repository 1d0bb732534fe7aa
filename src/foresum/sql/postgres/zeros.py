"""A division by zero fails, as it does in Postgres. DuckDB's gives an infinity or a NaN.

DuckDB also divides on rows that Postgres passes over, such as those that a FILTER leaves out. So a
divisor is checked only under the conditions that lead Postgres to it. A subquery's or a view's is
not checked at all, as Postgres works out only those of its values that the reader comes to.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import pairwise, takewhile
from operator import is_not

from foresum.sql.postgres.binding import loose_shape
from foresum.sql.postgres.reading import LITERALS, Reading, form_of, operands, with_operands
from foresum.sql.syntax.drafting import is_aggregate
from foresum.sql.syntax.parse import Node, is_table, modifier, table_key, walk

_UNREPEATED = "SUBQUERY", "STAR", "LAMBDA", "unnest", "generate_series"


def checked(reading: Reading) -> Iterator[tuple[Node, Node]]:
    """Each quotient, with its replacement. Those that may be a group's key must stay alike."""
    keys = defaultdict[bytes, list[tuple[Node, list[Node] | None]]](list)
    for node in walk(reading.query):
        if form_of(node) == "/" and _may_be_zero(reading, operands(node)[1]):
            if _is_of_rows(reading, node):
                if (guards := _guards(reading, node)) is not None:
                    yield node, _checked(reading, node, guards)
            else:
                keys[loose_shape(node)].append((node, _guards(reading, node)))
    for twins in keys.values():
        shapes = {None if own is None else tuple(map(loose_shape, own)) for _, own in twins}
        if len(shapes) == 1 and None not in shapes:
            yield from ((node, _checked(reading, node, guards or [])) for node, guards in twins)


def _may_be_zero(reading: Reading, divisor: Node) -> bool:
    if form_of(divisor) == "CAST" and reading.value(divisor) is None:
        return _may_be_zero(reading, divisor["child"])
    if form_of(divisor) == "nullif":
        return not any(_is_zero(reading.value(x)) for x in operands(divisor)[1:])
    if (value := reading.value(divisor)) is None:
        return form_of(divisor) not in LITERALS
    return _is_zero(value) and not reading.is_quoted(divisor)


def _is_zero(value: object) -> bool:
    return bool(re.fullmatch(r"[+-]?[0.]+(e.*)?", str(value), re.I))


def _is_of_rows(reading: Reading, node: Node) -> bool:
    around = [node, *takewhile(lambda x: "class" in x, reading.above(node))]
    is_filter = reading.select_of(node).get("where_clause") is around[-1]
    return is_filter or any(map(is_aggregate, around))


def _guards(reading: Reading, node: Node) -> list[Node] | None:
    """What holds on each row that Postgres divides on. None if that is not known."""
    guards, around = list[Node](), [node, *reading.above(node)]
    is_folded = False  # what surrounds an aggregate or a window keeps no row from it
    for inner, outer in pairwise(around):
        is_folded |= is_aggregate(inner) or inner.get("class") == "WINDOW"
        if form_of(outer) in _UNREPEATED or ("cte_map" in outer and _stops_early(outer)):
            return None
        if "cte_map" in inner and id(inner) not in map(id, outer.get("children", ())):
            return None
        if "from_table" in outer:
            if not _is_planned_alike(reading, outer, inner):
                return None
            if _is_of_rows(reading, node) or not (inner is outer["having"] or _folds(node)):
                guards += (tests := _tests_of_keys(outer))
                if _may_read_items(outer, tests):
                    return None
        elif is_folded:
            continue
        elif outer.get("filter") or outer.get("filter_expr"):
            condition = outer.get("filter") or outer["filter_expr"]
            guards += [condition] * (inner is not condition)
        elif form_of(outer) == "CONJUNCTION":
            others = [x for x in outer["children"] if x is not inner]
            if outer["type"] == "CONJUNCTION_OR":
                others = [reading.write("_0 IS NOT TRUE", x) for x in others]
            guards += others
        elif form_of(outer) == "OPERATOR_COALESCE":  # DuckDB works out a repeated part beforehand
            earlier = takewhile(partial(is_not, inner), outer["children"])
            guards += [reading.write("_0 IS NULL", x) for x in earlier if _can_guard(x)]
    is_repeatable = not any(form_of(x) in _UNREPEATED for x in walk(node))
    return guards if is_repeatable and all(map(_can_guard, guards)) else None


def _can_guard(condition: Node) -> bool:
    """A quotient's own check could be circular."""
    return not any(form_of(x) in ("/", *_UNREPEATED) for x in walk(condition))


def _folds(node: Node) -> bool:
    return any(is_aggregate(x) or form_of(x) == "GROUPING_FUNCTION" for x in walk(node))


def _tests_of_keys(select: Node) -> list[Node]:
    """The terms of its HAVING that Postgres moves to its WHERE."""
    having = select["having"] if len(select["group_sets"]) < 2 else None
    terms = having["children"] if having and having["type"] == "CONJUNCTION_AND" else [having]
    return [term for term in terms if term and not _folds(term)]


def _may_read_items(select: Node, tests: list[Node]) -> bool:
    """DuckDB lets a HAVING name an item, which no row has."""
    columns = (x for test in tests for x in walk(test) if form_of(x) == "COLUMN_REF")
    names = {table_key(column["column_names"][0]) for column in columns}
    return any(table_key(item["alias"]) in names for item in select["select_list"])


def _stops_early(query: Node) -> bool:
    return bool(modifier(query, "LIMIT") and not modifier(query, "ORDER"))


def _is_planned_alike(reading: Reading, select: Node, clause: Node) -> bool:
    """Each engine has its own order for the conditions of joins, of subqueries and of views."""
    source = select["from_table"]
    if any(x is clause for x in walk(source)) or "pivots" in source:
        return False
    if clause is not select["where_clause"]:
        return True
    is_stored = is_table(source) and not reading.origins.cte(source)[0]
    return is_stored and not reading.view(table_key(source["table_name"]))


def _checked(reading: Reading, node: Node, guards: list[Node]) -> Node:
    """`//` fails on a zero. A null that is divided by one does not."""
    dividend, divisor = operands(node)
    tests = "".join(f" AND _{n + 2}" for n in range(len(guards)))
    chosen = f"CASE WHEN _1 = 0 AND _0 IS NOT NULL{tests} THEN 1 // _1 ELSE _1 END"
    new = reading.write(chosen, dividend, divisor, *guards)
    return with_operands(reading.changes.get(id(node), node), {id(divisor): new})
