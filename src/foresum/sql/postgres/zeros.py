"""A division by zero fails, as it does in Postgres. DuckDB's gives an infinity or a NaN.

DuckDB also divides on rows that Postgres passes over, such as those that a FILTER leaves out. So a
divisor is checked only under the conditions that lead Postgres to it. In a subquery these include
its reader's. Where they cannot be told, as in a view, `finite` looks at the answer instead.
"""

import math
import re
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import pairwise, takewhile
from operator import is_not

from foresum.sql.postgres.binding import loose_shape
from foresum.sql.postgres.origins import Stored
from foresum.sql.postgres.readers import carried_down, sole_reader, uses
from foresum.sql.postgres.reading import LITERALS, Reading, form_of, operands, with_operands
from foresum.sql.syntax.drafting import is_aggregate, leaves
from foresum.sql.syntax.parse import Node, aggregates, is_table, modifier, table_key, walk

_UNREPEATED = "SUBQUERY", "STAR", "LAMBDA", "unnest", "generate_series"
MOST_BESIDE = 8
"""Of the quotients among one's conditions, as each of those repeats the others."""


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


def _around(reading: Reading, node: Node) -> list[Node]:
    """It and the expressions around it. The last is a whole item or clause."""
    return [node, *takewhile(lambda x: "class" in x, reading.above(node))]


def _is_of_rows(reading: Reading, node: Node) -> bool:
    around = _around(reading, node)
    is_filter = reading.select_of(node).get("where_clause") is around[-1]
    return is_filter or any(map(is_aggregate, around))


def _guards(reading: Reading, node: Node) -> list[Node] | None:
    """What holds on each row that Postgres divides on. None if that is not known."""
    guards = _conditions(reading, node, _around(reading, node)[-1])
    if guards is None or not all(map(_is_repeatable, (node, *guards))):
        return None
    if sum(len(_quotients(x)) for x in guards) > MOST_BESIDE:
        return None
    copies = [_unchecked(reading, node, x) for x in guards]  # or the checks would be circular
    is_circular = any(x is copy and _quotients(x) for x, copy in zip(guards, copies, strict=True))
    return None if is_circular else copies


def _conditions(reading: Reading, node: Node, value: Node | None) -> list[Node] | None:
    """Under which Postgres comes to it. `value` is what its query's reader must use, if any."""
    select, clause = reading.select_of(node), _around(reading, node)[-1]
    is_item = any(clause is item for item in select.get("select_list", ()))
    guards = _within_clause(reading, node)
    if guards is None or (asked := _asked_for(reading, select, value if is_item else None)) is None:
        return None
    if "from_table" not in select:
        return guards
    is_of_rows = _is_of_rows(reading, node)
    if any(map(_folds, asked)) and (is_of_rows or not _folds(node)):
        return None
    if is_of_rows or not (clause is select["having"] or _folds(node)):
        guards += (tests := _tests_of_keys(select))
        if _may_read_items(select, tests):
            return None
    source = select["from_table"]
    if "pivots" in source:
        return None
    is_filter = clause is select["where_clause"] or any(x is clause for x in walk(source))
    if is_filter and form_of(node) == "/":
        return _beside_joins(reading, select, clause, guards + asked)
    return guards + asked


def _within_clause(reading: Reading, node: Node) -> list[Node] | None:
    guards = list[Node]()
    is_folded = False  # what surrounds an aggregate or a window keeps no row from it
    for inner, outer in pairwise(_around(reading, node)):
        is_folded |= is_aggregate(inner) or inner.get("class") == "WINDOW"
        if form_of(outer) in _UNREPEATED:
            return None
        if is_folded:
            continue
        if condition := outer.get("filter") or outer.get("filter_expr"):
            guards += [condition] * (inner is not condition)
        elif form_of(outer) == "CONJUNCTION":
            others = [x for x in outer["children"] if x is not inner]
            if outer["type"] == "CONJUNCTION_OR":
                others = [reading.write("_0 IS NOT TRUE", x) for x in others]
            guards += others
        elif form_of(outer) == "OPERATOR_COALESCE":  # DuckDB works out a repeated part beforehand
            earlier = takewhile(partial(is_not, inner), outer["children"])
            plain = (x for x in earlier if _is_repeatable(x) and not _quotients(x))
            guards += [reading.write("_0 IS NULL", x) for x in plain]
    return guards


def _asked_for(reading: Reading, query: Node, value: Node | None) -> list[Node] | None:
    """The conditions on its own rows under which its reader has Postgres work out this value."""
    if (key := (id(query), id(value))) in reading.unfollowed:
        return None
    if (conditions := _followed(reading, query, value)) is None:
        reading.unfollowed.add(key)
    return conditions


def _followed(reading: Reading, query: Node, value: Node | None) -> list[Node] | None:
    around = [query, *reading.above(query)]
    if any(_stops_early(x) for x in around if "cte_map" in x):
        return None
    if all(id(x) in map(id, outer.get("children", ())) for x, outer in pairwise(around)):
        return []
    if not (reader := sole_reader(reading, query)):
        return None
    for use, handed_on in uses(reading, reader, value):
        *_, clause = chain = _around(reading, use)
        if any(form_of(x) == "CASE" for x in chain[1:]):
            continue
        if (own := _conditions(reading, use, handed_on or (value and clause))) is not None:
            own += _terms(reader["where_clause"]) * (clause is not reader["where_clause"])
            if all(map(_is_repeatable, own)):
                return carried_down(reading, reader, query, own)
    return None


def _beside_joins(
    reading: Reading, select: Node, clause: Node, guards: list[Node]
) -> list[Node] | None:
    """With the other conditions on its tables. Each engine has its own order for a subquery's."""
    tables = list(leaves(source := select["from_table"]))
    if not all(is_table(x) and not reading.origins.cte(x)[0] for x in tables):
        return None
    if any(reading.view(table_key(x["table_name"])) for x in tables):
        return None
    if len(tables) == 1:
        return guards
    joins = [x for x in walk(source) if x.get("type") == "JOIN"]
    clauses = (x for x in (select["where_clause"], *(x["condition"] for x in joins)))
    terms = [term for x in clauses if x is not clause for term in _terms(x)]
    terms = [term for term in terms if not _is_key(reading, term)]
    is_inner = all(x["join_type"] == "INNER" and x["ref_type"] != "ASOF" for x in joins)
    if (terms or clause is not select["where_clause"]) and not (is_inner and len(tables) == 2):
        return None
    columns = (x for term in terms for x in walk(term) if "column_names" in x)
    if any(isinstance(x, dict) for column in columns for x in reading.origins.sources(column)):
        return None  # it names an item
    return [term for term in guards if not _is_key(reading, term)] + terms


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


def _quotients(part: Node) -> list[Node]:
    return [x for x in walk(part) if form_of(x) == "/"]


def _folds(node: Node) -> bool:
    return any(is_aggregate(x) or form_of(x) == "GROUPING_FUNCTION" for x in walk(node))


def _tests_of_keys(select: Node) -> list[Node]:
    """The terms of its HAVING that Postgres moves to its WHERE."""
    having = select["having"] if len(select["group_sets"]) < 2 else None
    return [term for term in _terms(having) if not _folds(term)]


def _may_read_items(select: Node, tests: list[Node]) -> bool:
    """DuckDB lets a HAVING name an item, which no row has."""
    columns = (x for test in tests for x in walk(test) if form_of(x) == "COLUMN_REF")
    names = {table_key(column["column_names"][0]) for column in columns}
    return any(table_key(item["alias"]) in names for item in select["select_list"])


def _stops_early(query: Node) -> bool:
    return bool(modifier(query, "LIMIT") and not modifier(query, "ORDER"))


def _unchecked(reading: Reading, node: Node, part: Node) -> Node:
    """A copy for the node's check, whose quotients have none. Not if one may be a group's key."""
    select, quotients = reading.select_of(node), _quotients(part)
    is_grouped = "from_table" in select and aggregates(select) and not _is_of_rows(reading, node)
    may_be_key = is_grouped and not all(map(_folds, quotients))
    return reading.copy(part) if quotients and not may_be_key else part


def _checked(reading: Reading, node: Node, guards: list[Node]) -> Node:
    """`//` fails on a zero. A null that is divided by one does not."""
    divisor, tested = operands(node)[1], [_unchecked(reading, node, x) for x in operands(node)]
    tests = "".join(f" AND _{n + 3}" for n in range(len(guards)))
    chosen = f"CASE WHEN _1 = 0 AND _0 IS NOT NULL{tests} THEN 1 // _1 ELSE _2 END"
    new = reading.write(chosen, *tested, divisor, *guards, most=math.inf)  # a lambda has no bounds
    return with_operands(reading.changes.get(id(node), node), {id(divisor): new})
