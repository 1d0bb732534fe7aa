"""Rows that no one scan can give may be those of several *arms*, each of one large table.

A UNION ALL has arms. So has `lookup LEFT JOIN large`: the inner join, and the lookup's rows that
have no match. An aggregation or a LIMIT of such rows is run in each arm, and then merged.
"""

from dataclasses import replace

from foresum.compiler.expressions import Call, Expr, cast, columns_in, constant, function, only_if
from foresum.compiler.leaf.block import MOST_ROWS
from foresum.compiler.lowering import Lowering
from foresum.compiler.pivoting import with_cells_grouped
from foresum.compiler.stages.subqueries import distinct_operands
from foresum.compiler.tree import (
    Aggregate,
    Filter,
    Join,
    Limit,
    Project,
    Rel,
    SetOperation,
    Sort,
    Subquery,
    Tree,
    Unnest,
    adding,
    keeping,
)
from foresum.model.sql.macros import ROUNDED_SUM
from foresum.model.sql.types import FLOATS, decimal_scale
from foresum.sql.syntax.mistake import unsupported

TERMS = 3
"""The doubles in which an arm hands on its sum. They hold 159 of its bits at least."""


def by_arm(tree: Tree, rel: Rel) -> Rel | None:
    """The same relation, computed from each arm's part of it. None if its rows have no arms."""
    is_reduced = isinstance(rel, Aggregate | Limit)
    rows, sort = _unsorted(rel.inputs[0] if is_reduced else rel)
    if len(arms := _arms(tree, rows)) == 1:
        return None
    if isinstance(rel, Aggregate):
        grouped = with_cells_grouped(rel, tree.fresh)
        return _aggregated(tree, rel, arms) if grouped is rel else grouped
    if isinstance(rel, Limit):
        most = MOST_ROWS if rel.count is None else min(rel.count + rel.offset, MOST_ROWS)
        arms = [Limit([sort.over(arm) if sort else arm], most) for arm in arms]
    whole = sort.over(_stacked(arms, rows.columns)) if sort else _stacked(arms, rows.columns)
    return Project([rel.over(whole) if is_reduced else whole], {c: c for c in rel.columns})


def _unsorted(rel: Rel) -> tuple[Rel, Sort | None]:
    """The relation without the ORDER BY that sorts it, but with the columns that this reads."""
    if isinstance(rel, Sort):
        return _unsorted(rel.inputs[0])[0], rel
    if not isinstance(rel, Project | Filter | Subquery):
        return rel, None
    below, sort = _unsorted(rel.inputs[0])
    if isinstance(rel, Project) and sort:
        rel = replace(rel, items=rel.items | {c: c for c in columns_in(sort.reads)})
    return rel.over(below, *rel.inputs[1:]), sort


def _arms(tree: Tree, rel: Rel) -> list[Rel]:
    """Each has the relation's columns, and perhaps more."""
    large = [i for i, each in enumerate(rel.inputs) if tree.has_large_rows(each)]
    match rel, large if tree.has_large_rows(rel) else []:
        case SetOperation(operator="UNION ALL", outputs=outputs, arms=values), [_, *_]:
            items = (dict(zip(outputs, own, strict=True)) for own in values)
            named = (Project([arm], own) for arm, own in zip(rel.inputs, items, strict=True))
            return [arm for each in named for arm in _arms(tree, each)]
        case Join(kind=kind, is_lateral=False, is_asof=False) as join, [padded] if (
            kind == ("RIGHT", "LEFT")[padded]
        ):
            return [*_arms(tree, replace(join, kind="INNER")), _unmatched(tree, join, padded)]
    if (side := row_side(tree, rel)) is None or len(arms := _arms(tree, rel.inputs[side])) == 1:
        return [rel]
    if isinstance(rel, Sort):
        raise unsupported("This use of a sorted union of large tables")
    return [rel.over(*rel.inputs[:side], arm, *rel.inputs[side + 1 :]) for arm in arms]


def row_side(tree: Tree, rel: Rel) -> int | None:
    """The input that has a large table's rows, if the operator can take them a chunk at a time."""
    large = [i for i, each in enumerate(rel.inputs) if tree.has_large_rows(each)]
    if isinstance(rel, Join):
        return large[0] if len(large) == 1 and rel.keeps_apart(large[0]) else None
    is_by_row = isinstance(rel, Project | Filter | Unnest | Subquery | Sort)
    return 0 if is_by_row and 0 in large else None


def _unmatched(tree: Tree, join: Join, side: int) -> Rel:
    large, lookup = join.inputs[side], join.inputs[1 - side]
    keys, conditions = distinct_operands(tree, large, join.conditions)
    nulls = {c: constant(f"CAST(NULL AS {c.type})", c.type) for c in large.columns}
    return adding(Join([lookup, keys], "ANTI", [], conditions), nulls)


def _stacked(arms: list[Rel], columns: list[Expr]) -> Rel:
    return SetOperation(arms, "UNION ALL", columns, [columns] * len(arms))


def _aggregated(tree: Tree, rel: Aggregate, arms: list[Rel]) -> Rel:
    """An aggregate of distinct values makes its argument one more key in the arms."""
    partial, final, values = Lowering(tree.fresh), Lowering(tree.fresh), dict[Expr, Expr]()

    def merged(call: Call, name: str = "", type: str = "") -> Expr:
        return final.use(Call(name or call.name, (partial.use(call),), type or call.type))

    def summed(call: Call) -> Expr:
        if call.args[0].type not in FLOATS:
            return merged(call)
        parts = partial.use(call), partial.use(replace(call, name="list", type="DOUBLE[]"))
        terms = [parts[0], *(partial.after(_term(*parts, n)) for n in range(1, TERMS))]
        lists = (final.use(Call("list", (term,), "DOUBLE[]")) for term in terms)
        return _term(merged(call), function("list_concat", "DOUBLE[]", *lists), 0)

    def value(call: Call) -> Expr:
        match call.name, call.is_distinct:
            case "min" | "max" | "bool_and" | "bool_or", _ if not call.args[1:]:
                return merged(call)
            case "any_value", _ if not call.order:
                return merged(replace(call, name="min"))
            case "approx_count_distinct", _:
                return value(replace(call, name="count", is_distinct=True))
            case "count" | "sum" | "avg", True:
                x = only_if(call.filter, call.args[0])
                key = values.setdefault(x, tree.fresh(x.type))
                return final.use(replace(call, args=(key,), filter=None))
            case "count" | "count_star", _:
                return Expr(
                    "CAST(coalesce({}, 0) AS BIGINT)", call.type, (merged(call, "sum", "HUGEINT"),)
                )
            case "count_if", False:
                return merged(call, "sum")
            case "sum", _:
                return summed(call)
            case "avg", _ if call.type == "DOUBLE":
                kind = call.args[0].type
                exact = f"DECIMAL(38,{decimal_scale(kind)})" if "DECIMAL" in kind else "HUGEINT"
                total = summed(
                    replace(call, name="sum", type=exact if kind not in _INEXACT else "DOUBLE")
                )
                count = merged(replace(call, name="count", type="BIGINT"), "sum", "HUGEINT")
                return Expr("({} / {})", "DOUBLE", (cast(total, "DOUBLE"), count), "/")
        raise unsupported(f"{call.name} over a union of large tables, or an outer join to one,")

    items = {column: value(call) for column, call in rel.calls.items()}
    more = {column: x for x, column in values.items()}
    groups = (Aggregate([adding(arm, more)], [*rel.keys, *more], partial.calls) for arm in arms)
    handed = columns_in((whole := replace(rel, calls=final.calls)).reads)
    parts = [keeping(adding(each, partial.results), handed) for each in groups]
    whole = whole.over(_stacked(parts, handed))
    return Project([whole], {column: items.get(column, column) for column in rel.columns})


_INEXACT = (*FLOATS, "UHUGEINT")


def _term(plain: Expr, values: Expr, number: int) -> Expr:
    return function(ROUNDED_SUM, "DOUBLE", plain, values, constant(str(number), "INTEGER"))


def with_plain_sums(rel: Rel) -> Rel:
    """The merged sums of floats are those of the arms' first terms, which have bounds."""

    def plain(x: Expr) -> Expr:
        return x.args[0] if x.name == ROUNDED_SUM else x.map(plain)

    if isinstance(rel, Project):
        return replace(rel, items={column: plain(x) for column, x in rel.items.items()})
    return rel
