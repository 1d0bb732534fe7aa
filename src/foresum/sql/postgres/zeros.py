"""A division by zero fails, as it does in Postgres. DuckDB's gives an infinity or a NaN.

Every divisor is checked. DuckDB also divides on rows that Postgres passes over, so the check has
*guards*: conditions without which the quotient cannot reach the answer. In a subquery or a view
these include its reader's. A guard that cannot be told is left out, which may fail a statement that
Postgres answers, but never lets an infinity through.
"""

import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import pairwise, takewhile
from operator import is_not

from foresum.sql.postgres.binding import is_constant, loose_shape
from foresum.sql.postgres.origins import Stored
from foresum.sql.postgres.readers import carried_down, carried_in, is_only_given, sole_leaf, uses
from foresum.sql.postgres.reading import (
    COMPARISONS,
    LITERALS,
    Reading,
    form_of,
    operands,
    with_operands,
)
from foresum.sql.syntax.drafting import is_aggregate, leaves
from foresum.sql.syntax.parse import Node, aggregates, table_key, walk

_UNREPEATED = "SUBQUERY", "STAR", "LAMBDA", "unnest", "generate_series"
MOST_BESIDE = 8
"""Of the quotients among one's guards, as each of those repeats the others."""


def due(reading: Reading) -> list[Node]:
    """The quotients whose divisors may be zero."""
    return _quotients(reading, reading.query)


def is_check(divisor: Node) -> bool:
    failures = [check["then_expr"] for check in divisor.get("case_checks", ())]
    if list(map(form_of, failures)) != ["//"]:
        return False
    return bool(operands(failures[0])[0].get("literal", {}).get("text") == "1")


def checked(reading: Reading, quotients: Iterable[Node]) -> Iterator[tuple[Node, Node]]:
    """Each with its replacement. Copies of a group's key must stay alike."""
    twins = defaultdict[object, list[Node]](list)
    for node in quotients:
        select = id(reading.select_of(node))
        twins[(select, loose_shape(node)) if _may_be_key(reading, node) else id(node)].append(node)
    for alike in twins.values():
        first, *others = (_guards(reading, node) for node in alike)
        shapes = [set(map(loose_shape, each)) for each in others]
        shared = [x for x in first if all(loose_shape(x) in each for each in shapes)]
        yield from ((node, _checked(reading, node, shared)) for node in alike)


def _needs_check(reading: Reading, node: Node) -> bool:
    return form_of(node) == "/" and _may_be_zero(reading, operands(node)[-1])


def _may_be_zero(reading: Reading, divisor: Node) -> bool:
    if form_of(divisor) == "CAST" and reading.value(divisor) is None:
        scale = divisor["type_expr"]["children"]
        may_round = "INT" in divisor["type_expr"]["type_name"].upper() or bool(scale)
        return may_round or _may_be_zero(reading, divisor["child"])
    if form_of(divisor) == "nullif":
        return not any(_is_zero(reading.value(x)) for x in operands(divisor)[1:])
    if (value := reading.value(divisor)) is None:
        return form_of(divisor) not in LITERALS
    return _is_zero(value)


def _is_zero(value: object) -> bool:
    return bool(re.fullmatch(r"\s*[+-]?[0.]+(e.*)?\s*", str(value), re.I))


def _around(reading: Reading, node: Node) -> list[Node]:
    """It and the expressions around it. The last is a whole item or clause."""
    return [node, *takewhile(lambda x: "class" in x, reading.above(node))]


def _is_of_rows(reading: Reading, node: Node) -> bool:
    around, select = _around(reading, node), reading.select_of(node)
    return _is_filter(select, around[-1]) or any(map(is_aggregate, around))


def _is_filter(select: Node, clause: Node) -> bool:
    joins = _joins(select.get("from_table", {}))
    return any(x is clause for x in (select.get("where_clause"), *(y["condition"] for y in joins)))


def _may_be_key(reading: Reading, node: Node) -> bool:
    select = reading.select_of(node)
    is_grouped = "from_table" in select and aggregates(select)
    return is_grouped and not (_folds(node) or _is_of_rows(reading, node))


def _guards(reading: Reading, node: Node) -> list[Node]:
    """Copies of conditions that hold wherever the quotient matters."""
    guards, room = list[Node](), MOST_BESIDE
    is_of_groups = not _is_of_rows(reading, node)
    for guard in filter(_is_repeatable, _conditions(reading, node, _around(reading, node)[-1])):
        quotients = _quotients(reading, guard)
        keys = (x for x in quotients if reading.has(x) and _may_be_key(reading, x))
        if len(quotients) <= room and not (is_of_groups and any(keys)):
            guards.append(_unless_zero(reading, guard, quotients))
            room -= len(quotients)
    return guards


def _unless_zero(reading: Reading, guard: Node, quotients: list[Node]) -> Node:
    """It holds if it divides by zero itself, or two quotients could each excuse the other."""
    if not quotients:
        return guard
    kept = {id(y) for x in walk(guard) for check in x.get("case_checks", ()) for y in walk(check)}
    kept |= {id(y) for x in walk(guard) if form_of(x) == "CASE" for y in walk(x["else_expr"])}
    divisors = [operands(x)[1] for x in quotients if id(x) not in kept]
    tests = "".join(f" OR _{n + 1} = 0" for n in range(len(divisors)))
    return reading.write(f"_0{tests}", *map(reading.copy, (guard, *divisors)))


def _conditions(reading: Reading, node: Node, value: Node | None) -> list[Node]:
    """Under which it matters. `value` is what its query's reader must use for that, if anything."""
    select, clause = reading.select_of(node), _around(reading, node)[-1]
    guards = _within_clause(reading, node)
    if "from_table" not in select or "pivots" in select["from_table"]:
        return guards
    is_item = any(clause is item for item in select["select_list"])
    is_filter = _is_filter(select, clause)
    if not (is_item or is_filter) and any(x is clause for x in walk(select["from_table"])):
        return guards  # as in the arguments of a table function
    joins = _joins(select["from_table"])
    if is_filter and clause is not select["where_clause"] and not _is_one_inner(joins):
        return guards
    asked = _asked_for(reading, select, value if is_item else None)
    is_early = _is_of_rows(reading, node) or not _folds(node)
    if is_early and len(select["group_sets"]) > 1:
        asked = []  # a row is in groups that lack its keys too
    guards += (x for x in asked if not (is_early and _folds(x)))
    if is_item and not _is_of_rows(reading, node):
        guards += _of_outer_row(reading, select)
    if _is_of_rows(reading, node) or not (clause is select["having"] or _folds(node)):
        guards += _tests_of_keys(select)
    if is_filter and joins and form_of(node) == "/":
        guards = [x for x in guards + _beside(reading, select, clause) if not _is_key(reading, x)]
    return guards


def _of_outer_row(reading: Reading, query: Node) -> list[Node]:
    """If it gives a value for each row of an outer query, when that value matters."""
    value = next(reading.above(query), {})
    if value.get("subquery_type") != "SCALAR" or value["subquery"]["node"] is not query:
        return []
    outer = reading.select_of(value)
    if "from_table" not in outer or (aggregates(outer) and not _is_of_rows(reading, value)):
        return []
    conditions = _conditions(reading, value, _around(reading, value)[-1])
    return carried_in(reading, outer, query, list(filter(_is_repeatable, conditions)))


def _within_clause(reading: Reading, node: Node) -> list[Node]:
    guards = list[Node]()
    for inner, outer in pairwise(_around(reading, node)):
        if is_aggregate(inner) or inner.get("class") == "WINDOW" or form_of(outer) == "LAMBDA":
            break  # what surrounds an aggregate or a window keeps no row from it
        if condition := outer.get("filter") or outer.get("filter_expr"):
            is_argument = any(inner is x for x in operands(outer))
            guards += [condition] * is_argument
        elif form_of(outer) == "CONJUNCTION":
            others = [x for x in outer["children"] if x is not inner]
            if outer["type"] == "CONJUNCTION_OR":
                others = [reading.write("_0 IS NOT TRUE", x) for x in others]
            guards += others
        elif form_of(outer) == "OPERATOR_COALESCE":  # DuckDB works out a repeated part beforehand
            earlier = takewhile(partial(is_not, inner), outer["children"])
            guards += [reading.write("_0 IS NULL", x) for x in earlier]
        elif form_of(outer) == "CASE" and form_of(node) != "/":  # DuckDB heeds its own CASE
            for check in takewhile(lambda x: x["when_expr"] is not inner, outer["case_checks"]):  # noqa: B023
                if check["then_expr"] is inner:
                    guards.append(check["when_expr"])
                    break
                guards.append(reading.write("_0 IS NOT TRUE", check["when_expr"]))
    return guards


def _asked_for(reading: Reading, query: Node, value: Node | None) -> list[Node]:
    """The conditions on its own rows under which its reader has a use for this value."""
    if (key := (id(query), id(value))) not in reading.asked_for:
        reading.asked_for[key] = _followed(reading, query, value)
    return reading.asked_for[key]


def _followed(reading: Reading, query: Node, value: Node | None) -> list[Node]:
    if not (leaf := sole_leaf(reading, query)):
        return []

    def carried(conditions: list[Node]) -> list[Node]:
        return carried_down(reading, leaf, query, list(filter(_is_repeatable, conditions)))

    if (reader := reading.select_of(leaf))["from_table"] is not leaf:
        return carried(_of_joined(reader, leaf))
    kept = carried(_terms(reader["where_clause"]))
    found = uses(reading, reader, value) if value and is_only_given(reading, query, value) else None
    if found is None:
        return kept + carried(_asked_for(reading, reader, None) + _tests_of_keys(reader))
    if value and not aggregates(query):
        # DuckDB filters first anyway, and a rollup of the value then serves any other filter.
        kept = [term for term in kept if _columns(term) & _columns(value)]
    ways = list[Node]()
    for use, handed_on in found:
        own = carried(_conditions(reading, use, handed_on or _around(reading, use)[-1]))
        if not own:
            return kept
        ways.append(_joined(reading, "AND", own))
    ways = list({loose_shape(x): x for x in ways}.values())
    return [*kept, _joined(reading, "OR", ways)]


def _of_joined(reader: Node, leaf: Node) -> list[Node]:
    """The comparisons that keep this table's rows from the answer, whichever side it is on."""
    joins = _joins(reader["from_table"])
    is_plain = all(x["ref_type"] not in ("ASOF", "POSITIONAL") for x in joins)
    own = next((x for x in joins if x["left"] is leaf or x["right"] is leaf), None)
    if not (is_plain and own) or any(x["join_type"] in ("SEMI", "ANTI") for x in joins):
        return []
    may_drop = own["join_type"] in ("INNER", "LEFT" if own["right"] is leaf else "RIGHT")
    terms = _terms(reader["where_clause"]) + _terms(own["condition"]) * may_drop

    def fails_on_null(term: Node) -> bool:
        is_strict = form_of(term) in COMPARISONS and "DISTINCT" not in term["type"]
        first, *rest = operands(term) if is_strict else [term]
        return is_strict and "column_names" in first and all(map(is_constant, rest))

    return list(filter(fails_on_null, terms))


def _columns(part: Node) -> set[str]:
    return {table_key(x["column_names"][-1]) for x in walk(part) if "column_names" in x}


def _joined(reading: Reading, word: str, parts: list[Node]) -> Node:
    template = f" {word} ".join(f"_{n}" for n in range(len(parts)))
    return reading.write(template or "false", *parts)


def _joins(source: Node) -> list[Node]:
    is_join = source.get("type") == "JOIN"
    return [source, *_joins(source["left"]), *_joins(source["right"])] if is_join else []


def _is_one_inner(joins: list[Node]) -> bool:
    return [(x["join_type"], x["ref_type"] == "ASOF") for x in joins] == [("INNER", False)]


def _beside(reading: Reading, select: Node, clause: Node) -> list[Node]:
    """The other conditions of an inner join, which each engine tries in an order of its own."""
    joins = _joins(select["from_table"])
    if not _is_one_inner(joins) or len(list(leaves(select["from_table"]))) != 2:
        return []
    items = set(map(id, select["select_list"]))

    def names_item(term: Node) -> bool:
        return any(id(x) in items for node in walk(term) for x in reading.origins.sources(node))

    clauses = (x for x in (select["where_clause"], joins[0]["condition"]) if x is not clause)
    return [term for x in clauses for term in _terms(x) if not names_item(term)]


def _is_key(reading: Reading, term: Node) -> bool:
    """Whether it equates columns of two tables, which keeps Postgres from no row of either."""
    sides = operands(term) if term.get("type") == "COMPARE_EQUAL" else []
    sources = (source for side in sides for source in reading.origins.sources(side))
    names = [tuple(map(table_key, x.get("column_names", ())[:-1])) for x in sides]
    tables = [x.table for x in sources if isinstance(x, Stored)]
    return len(tables) == 2 and (len({*tables}) == 2 or (all(names) and len({*names}) == 2))


def _terms(condition: Node | None) -> list[Node]:
    if condition and condition["type"] == "CONJUNCTION_AND":
        return list(condition["children"])
    return [condition] if condition else []


def _is_repeatable(part: Node) -> bool:
    return not any(form_of(x) in _UNREPEATED for x in walk(part))


def _quotients(reading: Reading, part: Node) -> list[Node]:
    return [x for x in walk(part) if _needs_check(reading, x)]


def _folds(node: Node) -> bool:
    return any(is_aggregate(x) or form_of(x) == "GROUPING_FUNCTION" for x in walk(node))


def _tests_of_keys(select: Node) -> list[Node]:
    """The terms of its HAVING that Postgres moves to its WHERE. DuckDB's may name an item."""
    having = select["having"] if len(select["group_sets"]) < 2 else None
    items = {table_key(item["alias"]) for item in select["select_list"]}

    def is_of_keys(term: Node) -> bool:
        columns = (x for x in walk(term) if form_of(x) == "COLUMN_REF")
        return not (_folds(term) or any(table_key(x["column_names"][0]) in items for x in columns))

    return list(filter(is_of_keys, _terms(having)))


def _unchecked(reading: Reading, node: Node, part: Node) -> Node:
    """A copy for the node's check, whose quotients have none. Not if one may be a group's key."""
    quotients = _quotients(reading, part)
    may_be_key = not _is_of_rows(reading, node) and any(_may_be_key(reading, x) for x in quotients)
    return reading.copy(part) if quotients and not may_be_key else part


def _checked(reading: Reading, node: Node, guards: list[Node]) -> Node:
    """`//` fails on a zero. A null that is divided by one does not."""
    divisor, tested = operands(node)[1], [_unchecked(reading, node, x) for x in operands(node)]
    tests = "".join(f" AND _{n + 3}" for n in range(len(guards)))
    chosen = f"CASE WHEN _1 = 0 AND _0 IS NOT NULL{tests} THEN 1 // _1 ELSE _2 END"
    new = reading.write(chosen, *tested, divisor, *guards, most=math.inf)  # a lambda has no bounds
    return with_operands(reading.changes.get(id(node), node), {id(divisor): new})
