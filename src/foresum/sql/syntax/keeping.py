"""The query of the rows that a DELETE keeps: just those which its condition does not select.

A WHERE is more than a boolean. Each of its ANDed terms guards the others from the rows on which
they would fail, a `COLUMNS` makes a term of each column, and a null counts as false. None of that
holds beneath a NOT. So the condition is taken apart as a WHERE is, and only its terms are negated.
"""

from collections.abc import Iterator, Mapping
from copy import deepcopy

from foresum.engine import Engine, quote
from foresum.model.table import Column
from foresum.sql.syntax.drafting import Drafter, become, conditions, no_rows, outermost
from foresum.sql.syntax.mistake import pointing_into, unsupported
from foresum.sql.syntax.parse import Node, parse, place, unparse, walk


def kept_rows(engine: Engine, selecting: str, types: Mapping[str, str]) -> str:
    """`selecting` is `SELECT ... FROM table WHERE ...`, and must bind. `types` are the table's.

    A subquery becomes a join, which no CASE can guard. So each term that has one gets an arm of a
    union: the rows that pass the terms before it, and not that one.
    """
    drafter, query = Drafter(engine, {}), parse(engine, selecting)
    table, whole = query["from_table"], conditions(query["where_clause"])
    with pointing_into(selecting):
        terms = [x for term in whole for x in _expanded(drafter, term, table, types)]
    joining = [_by_equalities(drafter, term) for term in terms if _has_subquery(term)]
    plain = [term for term in terms if not _has_subquery(term)]
    steps = list(joining)
    if plain and terms[1:]:  # a term that fails is passed over, until all the others have held
        tries = [drafter.value("coalesce(TRY(_0 IS TRUE), true)", term) for term in plain]
        steps.insert(0, _all(drafter, tries))
    if plain:
        last = _all(drafter, plain)
        steps[-1:] = [drafter.value("CASE WHEN _0 THEN _1 END", steps[-1], last) if steps else last]
    arms = (
        _all(drafter, [*steps[:at], drafter.value("CASE WHEN _0 THEN false ELSE true END", step)])
        for at, step in enumerate(steps)
    )
    rows = parse(engine, "SELECT *") | {"from_table": table}
    return " UNION ALL ".join(unparse(engine, rows | {"where_clause": arm}) for arm in arms)


def _all(drafter: Drafter, terms: list[Node]) -> Node:
    return drafter.value("true AND true") | {"children": terms} if terms[1:] else terms[0]


def _has_subquery(term: Node) -> bool:
    return any(node.get("class") == "SUBQUERY" for node in walk(term))


def _stars(term: Node) -> list[Node]:
    """Those by which DuckDB repeats it. One that is unpacked gives a call its arguments instead."""
    found = outermost(term, lambda node: node.get("type") in ("STAR", "OPERATOR_UNPACK"))
    return [node for node in found if node["type"] == "STAR"]


def _expanded(
    drafter: Drafter, term: Node, table: Node, types: Mapping[str, str]
) -> Iterator[Node]:
    if not (stars := _stars(term)):
        yield term
        return
    name = quote(table["alias"] or table["table_name"])
    rows = no_rows([Column(*each) for each in types.items()])
    listed = drafter.columns(drafter.query(f"SELECT _0 FROM ({rows}) AS {name}", stars[0]))
    parts = [node for node in walk(stars[0]) if node.get("class") == "STAR"]
    is_of_struct = any(x["relation_name"] and quote(x["relation_name"]) != name for x in parts)
    if is_of_struct or any(x["replace_list"] or x["rename_list"] for x in parts):
        raise unsupported("This COLUMNS in a DELETE", place(stars[0]), "Name the columns.")
    for column in listed:
        for star in _stars(copy := deepcopy(term)):
            become(star, drafter.value(f"{name}.{quote(column.name)}"))
        yield copy


def _by_equalities(drafter: Drafter, term: Node) -> Node:
    """With EXISTS for the IN of a row, which tries all pairs of rows to tell null from false."""
    if term["class"] == "CONJUNCTION":
        return term | {"children": [_by_equalities(drafter, each) for each in term["children"]]}
    if term.get("subquery_type") != "ANY" or term["comparison_type"] != "COMPARE_EQUAL":
        return term
    row, query = term["child"], term["subquery"]["node"]
    if row.get("function_name") != "row" or _has_one_column(query):
        return term
    fields = [each["expression"] for each in row["arguments"]]
    names = [f'"field {number}"' for number in range(len(fields))]
    tests = " AND ".join(f"_{number} = {name}" for number, name in enumerate(names, 1))
    rows = f'_0 AS "rows sought"({", ".join(names)})'
    return drafter.value(f"EXISTS (SELECT 1 FROM {rows} WHERE {tests})", query, *fields)


def _has_one_column(query: Node) -> bool:
    """If so, it has structs, whose nulls are equal."""
    while "setop_type" in query:
        query = query["children"][0]
    first, *others = query["select_list"]
    return not others and first["class"] != "STAR"
