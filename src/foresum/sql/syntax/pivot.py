"""A PIVOT with no list becomes an aggregation with a FILTER for each of its columns.

So it is one stage like any other, with early bounds. DuckDB still chooses the columns' names.
A stage before it finds the values.
"""

from collections.abc import Callable
from copy import deepcopy
from itertools import product

from foresum.engine import literal, quote
from foresum.sql.syntax.drafting import Drafter, as_subquery, become, is_aggregate, outermost, slots
from foresum.sql.syntax.mistake import Mistake, unsupported
from foresum.sql.syntax.parse import Node, place

MOST_COLUMNS = 1000

Values = list[str | None]


def unlisted(drafter: Drafter, pivot: Node) -> list[Node]:
    """For each ON that has no list, the query of its values."""
    template = (
        "SELECT DISTINCT CAST(_0 AS VARCHAR) AS value FROM _1 WHERE _0 IS NOT NULL "
        f"ORDER BY 1 LIMIT {MOST_COLUMNS + 1}"
    )
    return [
        drafter.query(template, deepcopy(on["pivot_expressions"][0]), pivot["source"])
        for on in pivot["pivots"]
        if on["pivot_enum"]
    ]


def lower(drafter: Drafter, pivot: Node, found: Callable[[], Values]) -> None:
    """`found` gives the values of each of `unlisted`, in turn."""
    if any(len(on["pivot_expressions"]) != 1 for on in pivot["pivots"]):
        raise unsupported("PIVOT on a tuple", place(pivot), "Write ON a, b.")
    lists = [found() if on["pivot_enum"] else _listed(drafter, on) for on in pivot["pivots"]]
    for on, values in zip(pivot["pivots"], lists, strict=True):
        if on["pivot_enum"]:
            constants = (drafter.value(literal(value or "")) for value in values or [""])
            on["entries"] = [{"values": [], "star_expr": c, "alias": ""} for c in constants]
            on["pivot_enum"] = ""
    measures = pivot["aggregates"] = pivot["aggregates"] or [drafter.value("count(*)")]
    count = len(measures)
    for on in pivot["pivots"]:
        count *= len(on["entries"])
    if count > MOST_COLUMNS:
        raise Mistake(f"A PIVOT may make {MOST_COLUMNS:,} columns at most.", place(pivot))
    whole = drafter.query("FROM _0", pivot | {"column_name_alias": []})
    names = [quote(column.name) for column in drafter.columns(whole)]
    keys, cells = names[:-count], []
    ons = [_as_text(drafter, on["pivot_expressions"][0], pivot) for on in pivot["pivots"]]
    for combination in product(*lists):
        tests = (
            f"_{i} IS NULL" if v is None else f"_{i} = {literal(v)}"
            for i, v in enumerate(combination)
        )
        test = drafter.value(" AND ".join(tests), *ons)
        for measure in deepcopy(measures):
            for call in list(outermost(measure, is_aggregate)):
                both = call["filter"] and drafter.value("_0 AND _1", test, call["filter"])
                call["filter"] = deepcopy(both or test)
            cells.append(measure)
    items = keys + [
        f"{slot} AS {name}" for slot, name in zip(slots(cells), names[-count:], strict=False)
    ]
    groups = f"GROUP BY {', '.join(str(i + 1) for i in range(len(keys)))}" if keys else ""
    if not items:
        raise Mistake("The PIVOT has no values, and so no columns.", place(pivot))
    query = drafter.query(f"SELECT {', '.join(items)} {groups}", *cells)
    become(pivot, as_subquery(pivot, query | {"from_table": pivot["source"]}))


def _as_text(drafter: Drafter, value: Node, pivot: Node) -> Node:
    (column,) = drafter.columns(drafter.query("SELECT _0 FROM _1", value, pivot["source"]))
    return value if column.type == "VARCHAR" else drafter.value("CAST(_0 AS VARCHAR)", value)


def _listed(drafter: Drafter, on: Node) -> Values:
    """A bare word in the list stands for that text."""
    values = [
        entry["star_expr"] or drafter.value(literal(str(entry["values"][0]["value"])))
        for entry in on["entries"]
    ]
    texts = ", ".join(f"CAST({slot} AS VARCHAR)" for slot in slots(values))
    return list(drafter.run(drafter.query(f"SELECT [{texts}]", *values))[0][0].as_py())
