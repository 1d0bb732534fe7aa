"""Cuts a query's totals into the fewest steps: its scans, one fragment by key, and a sum.

A slice is small, so its time goes to the steps between exchanges. The usual cut has one for every
shared CTE and every further grouping, though all of them go by the same key. This one has a single
exchange, which the largest table skips if it is read from shards. It cannot split a key's rows.
"""

from collections.abc import Mapping
from dataclasses import replace

from foresum.compiler.carrying import carrier
from foresum.compiler.checking import through
from foresum.compiler.determinism.sums import make_exact
from foresum.compiler.determinism.ties import break_ties
from foresum.compiler.expressions import Expr, columns_in
from foresum.compiler.fragments.reads import table_reads
from foresum.compiler.printer import to_sql
from foresum.compiler.simplifying import with_strict_keys
from foresum.compiler.slicing.totals import Outer
from foresum.compiler.tree import Filter, Project, Received, Rel, Scan, Tree
from foresum.compiler.trimming import trim
from foresum.model.fragments import Fragment, FragmentGraph, Input, Partitioning
from foresum.model.table import Column


def can_cut_by_key(totals: Tree, keys: Mapping[str, str]) -> bool:
    """Whether the keys have one type, and the totals can pass between fragments as they are."""
    kinds = {c.type for t, name in keys.items() for c in totals.tables[t].columns if c.name == name}
    return len(kinds) == 1 and all(carrier(c.type) == c.type for c in totals.columns)


def cut_by_key(totals: Tree, outer: Outer, keys: Mapping[str, str]) -> FragmentGraph:
    """`totals` is what `slice_tree` gave for these keys."""
    tree = through(totals, with_strict_keys, break_ties, make_exact, trim)
    fragments = list[Fragment]()

    def received(rel: Rel) -> Rel:
        """Gives the relation, with a fragment for each large table's scan and its filter."""
        scan = rel.inputs[0] if isinstance(rel, Filter) else rel
        if not (isinstance(scan, Scan) and scan.table in keys):
            return rel.over(*map(received, rel.inputs))
        name, number = keys[scan.table], len(fragments)
        (kind,) = (c.type for c in tree.tables[scan.table].columns if c.name == name)
        key = next((c for c, own in scan.names.items() if own == name), None) or tree.fresh(kind)
        rows: Rel = replace(scan, names=scan.names | {key: name})
        above = (each for each in tree.walk() if each is not rel)
        needed = {key, *columns_in([x for each in above for x in each.reads])}
        needed.update(*(each.columns for each in tree.ctes.values()))
        rows = Project(
            [rows if rel is scan else rel.over(rows)], {c: c for c in rows.columns if c in needed}
        )
        (read,) = table_reads(tree, rows).values()
        output = Partitioning("hash", (key.sql,), labels=(f"{scan.table}.{name}",), origins=(name,))
        sql = to_sql(rows, lambda _: read.relation)
        fragments.append(Fragment(number, sql, _described(rows.columns), output, read))
        return Received([], number, rows.columns, False)

    ctes, root = {n: received(rel) for n, rel in tree.ctes.items()}, received(tree.root)
    lookups = table_reads(tree, Rel([*ctes.values(), root]))
    *named, sql = (
        to_sql(rel, lambda name: lookups[name].relation) for rel in (*ctes.values(), root)
    )
    shared = ", ".join(f"_cte{n} AS MATERIALIZED ({x})" for n, x in zip(ctes, named, strict=True))
    inputs = tuple(Input(f"_x{each.id}", (each.id,), False) for each in fragments)
    names, columns = ", ".join(outer.names), tuple(totals.columns)
    by_key = Fragment(
        len(fragments),
        f"FROM ({'WITH ' * bool(shared)}{shared} {sql}) AS totals({names})",
        columns,
        Partitioning("gather"),
        lookups=tuple(lookups.values()),
        inputs=inputs,
    )
    parts = (Input("_parts", (by_key.id,), True),)
    total = Fragment(by_key.id + 1, _sum_sql(outer, columns), columns, by_key.output, inputs=parts)
    return FragmentGraph((*fragments, by_key, total), columns, outer.plan.time_zone)


def _described(columns: list[Expr]) -> tuple[Column, ...]:
    return tuple(Column(column.sql, column.type) for column in columns)


def _sum_sql(outer: Outer, columns: tuple[Column, ...]) -> str:
    """If any task's totals were cut short, these are as long as `outer.most_rows` too."""
    means = {f"a{i}": f"n{i}" for i, x in enumerate(outer.plan.aggregates) if x.function == "avg"}
    items = outer.names[: 1 + len(outer.plan.keys)]
    for name, kind in ((column.name, column.type) for column in columns[len(items) :]):
        value = f"{name} * {means[name]}" if name in means else name
        total = f"fsum({value} ORDER BY {value})" if kind == "DOUBLE" else f"sum({value})"
        total += f" / sum({means[name]})" if name in means else ""
        items.append(f"CAST({total} AS {kind}) AS {name}")
    return (
        f"SELECT {', '.join(items)} FROM _parts GROUP BY ALL ORDER BY ALL LIMIT {outer.most_rows}"
    )
