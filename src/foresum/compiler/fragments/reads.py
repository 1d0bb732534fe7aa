"""What a fragment's tree reads: its tables' columns, and how its inputs may be shared out."""

from collections import Counter
from collections.abc import Iterator

from foresum.compiler.expressions import Expr, columns_in, constant
from foresum.compiler.fallible import may_fail
from foresum.compiler.fragments.joins import copyable_sides
from foresum.compiler.tree import (
    Aggregate,
    Filter,
    Join,
    Limit,
    Project,
    Received,
    Rel,
    Scan,
    Tree,
    Unnest,
    Window,
)
from foresum.engine import quote
from foresum.model.fragments import TableRead


def table_reads(tree: Tree, rel: Rel) -> dict[str, TableRead]:
    """By table, what this part of the tree reads of it."""
    names: dict[str, set[str]] = {}
    for scan in (each for each in rel.walk() if isinstance(each, Scan)):
        names.setdefault(scan.table, set()).update(scan.names.values())
    filters = dict(_filters(rel, []))
    return {
        table: TableRead(
            f"_t{number}",
            table,
            tuple(column for column in tree.tables[table].columns if column.name in read),
            filters[table] or None if tree.tables[table].is_large else None,
            tree.tables[table].is_large and "_chunk" in read,
        )
        for number, (table, read) in enumerate(names.items())
    }


def _filters(rel: Rel, conditions: list[Expr]) -> Iterator[tuple[str, str]]:
    """Each scan's table, with the conditions that its rows must meet and that cannot fail."""
    match rel:
        case Scan():
            names = {c: constant(f"t.{quote(name)}", c.type) for c, name in rel.names.items()}
            safe = (x for x in conditions if not may_fail(x) and names.keys() >= {*columns_in([x])})
            yield rel.table, " AND ".join(dict.fromkeys(x.given(names).sql for x in safe))
        case Filter():
            yield from _filters(rel.inputs[0], rel.conditions + conditions)
        case Project():
            yield from _filters(rel.inputs[0], [x.given(rel.items) for x in conditions])
        case _:
            for each in rel.inputs:
                yield from _filters(each, [])


def origin_of(rel: Rel, x: Expr, table: str) -> str:
    """The table's column whose value `x` has in each row, which is made of rows with that value."""
    match rel:
        case Scan():
            return rel.names.get(x, "") if rel.table == table and not rel.position else ""
        case Project():
            return origin_of(rel.inputs[0], rel.items[x], table) if x in rel.items else ""
        case Filter() | Unnest() | Limit() | Window() | Join() | Aggregate(sets=None):
            return "".join(origin_of(each, x, table) for each in rel.inputs if x in each.columns)
    return ""


def splittable(rel: Rel) -> set[str]:
    """The relations whose rows may be shared among tasks in any way. See `Input.may_split`."""
    uses = Counter(each.relation for each in rel.walk() if isinstance(each, Received))
    return {name for name in _row_by_row(rel) if uses[name] == 1}


def _row_by_row(rel: Rel) -> Iterator[str]:
    match rel:
        case Received(is_whole=False):
            yield rel.relation
        case Project() | Filter() | Unnest():
            yield from _row_by_row(rel.inputs[0])
        case Aggregate() | Limit() | Window() if rel.is_partial:
            yield from _row_by_row(rel.inputs[0])
        case Join():
            for side in copyable_sides(rel):
                yield from _row_by_row(rel.inputs[1 - side])
