"""A wide PIVOT has a few measures, each with a FILTER for every value. They are taken only once.

DuckDB's memory and time grow with the square of such calls, and so does the SQL of exact sums.
"""

from dataclasses import replace
from functools import reduce

from foresum.compiler.determinism.sums import is_rounded_once
from foresum.compiler.expressions import Call, Expr, Namer, both, cast, only_if
from foresum.compiler.fallible import may_fail
from foresum.compiler.simplifying import MOST_FILTERS, can_spare_filter
from foresum.compiler.tree import NULL_SAFE, Aggregate, Project, Rel, adding

MOST_KEEPING, MOST_LISTS = 128, 32
_KEEP_VALUES = {
    *("median", "quantile_cont", "quantile_disc", "approx_quantile", "approx_count_distinct"),
    *("mode", "histogram", "approx_top_k", "bit_and", "bit_or"),
}
_OF_PAIRS = "corr", "covar_", "regr_"
"""Their names begin so. Each takes several exact sums of products."""
_LISTS = "list", "array_agg", "string_agg", "entropy"
"""An entropy reads the list of its values' counts."""
_ZERO_OF_NO_ROWS = "count", "count_star", "approx_count_distinct", "regr_count", "entropy"
"""Any other aggregate is null then. A test tries each that a query may use."""


def with_bulky_cells_grouped(rel: Rel, fresh: Namer) -> Rel:
    """For a scan, whose cells have early bounds only as they are written. It takes any number of
    totals, but each of these calls keeps its values. Lists are far costlier, and have no bounds."""
    calls = rel.calls.values() if isinstance(rel, Aggregate) else ()
    count = sum(map(_is_bulky, calls))
    if sum(call.name in _LISTS for call in calls) > MOST_LISTS:
        return with_cells_grouped(rel, fresh, MOST_LISTS)
    return with_cells_grouped(rel, fresh) if count > MOST_KEEPING else rel


def _is_bulky(call: Call) -> bool:
    is_listed = call.name in _KEEP_VALUES or call.name == "entropy"
    return call.is_distinct or is_listed or call.name.startswith(_OF_PAIRS)


def with_cells_grouped(rel: Rel, fresh: Namer, most: int = MOST_FILTERS) -> Rel:
    """Groups by what the FILTERs compare as well, and then picks each cell from its one group."""
    if not isinstance(rel, Aggregate) or rel.sets or rel.groupings:
        return rel
    calls = rel.calls.values()
    is_cheap = (can_spare_filter(c) and not (c.is_distinct or is_rounded_once(c)) for c in calls)
    if len(calls) <= most or all(is_cheap):
        return rel
    parts = {column: _conjuncts(call.filter) for column, call in rel.calls.items()}
    fixed = [list(filter(None, map(_fixed_by, each))) for each in parts.values()]
    ons = [x for x in dict.fromkeys(fixed[0]) if all(x in each for each in fixed)]
    if not ons:
        return rel
    keys = {x: fresh(x.type) for x in ons}
    tests = {c: [x for x in each if _fixed_by(x) in keys] for c, each in parts.items()}
    cells = list(dict.fromkeys(filter(None, map(_all_of, tests.values()))))
    is_in_a_cell = fresh("BOOLEAN")
    any_cell = Expr(f"({' OR '.join('{}' for _ in cells)})", "BOOLEAN", tuple(cells), "OR")
    measures: dict[Call, Expr] = {}
    picks, values = dict[Expr, Call](), {key: key for key in rel.keys}
    for column, call in rel.calls.items():
        rest = [x for x in parts[column] if x not in tests[column]]
        own = replace(call, filter=_all_of([is_in_a_cell, *rest]))
        measure = measures.setdefault(own, fresh(call.type))
        test = _all_of([_of_key(x, keys) for x in tests[column]])
        picks[value := fresh(call.type)] = Call("any_value", (only_if(test, measure),), call.type)
        zero = cast(Expr("0", "INTEGER"), call.type)
        is_count = call.name in _ZERO_OF_NO_ROWS
        values[column] = Expr("coalesce({}, {})", call.type, (value, zero)) if is_count else value
    # Otherwise a measure might be taken, and fail, on rows that only another's FILTERs admit.
    if len(measures) * len(cells) != len(calls) or len(measures) > MOST_FILTERS:
        return rel
    rows = adding(rel.inputs[0], {is_in_a_cell: any_cell})
    rows = adding(rows, {key: only_if(is_in_a_cell, x) for x, key in keys.items()})
    groups = Aggregate([rows], [*rel.keys, *keys.values()], {c: x for x, c in measures.items()})
    return Project([Aggregate([groups], rel.keys, picks)], values)


def _conjuncts(test: Expr | None) -> list[Expr]:
    if test and test.name == "AND":
        return [part for each in test.args for part in _conjuncts(each)]
    return [test] if test else []


def _all_of(tests: list[Expr]) -> Expr | None:
    return reduce(both, tests, None)


def _fixed_by(test: Expr) -> Expr | None:
    """The expression that has one value in all the rows which pass this test, if there is one."""
    if test.name not in ("=", NULL_SAFE, "IS NULL"):
        return None
    x, *others = test.args
    is_constant = all(part.name in ("constant", "cast") for y in others for part in y.walk())
    return x if is_constant and all(y.type == x.type for y in others) and not may_fail(x) else None


def _of_key(test: Expr, keys: dict[Expr, Expr]) -> Expr:
    return replace(test, args=(keys[test.args[0]], *test.args[1:]))
