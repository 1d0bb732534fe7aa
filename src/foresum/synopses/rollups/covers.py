"""Covers: what rollups know of a query that they cannot answer.

A cover is the query relaxed to those conditions of its filter that read only one rollup's keys, and
totalled by chunk. Every matching row passes it. So a chunk where it counts nothing can be pruned,
and each of the query's totals is part of one that is known.

Pruning must not decide whether a query fails. If a condition that is left out can raise an error,
the cover keeps only those that cannot, and no join. Otherwise it may keep any, as it then tries
them on every value that a scan would; if that fails, the job goes on without it.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum import fold
from foresum.engine import Engine, quote
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.messages.tasks import CoverRead, RollupRead
from foresum.model.plan import Aggregate, Plan
from foresum.model.shortcuts import PRUNING
from foresum.model.synopses.rollup import Derivation
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Layout
from foresum.sql import Expr, read_expressions
from foresum.sql.expressions.expression import column, conjoin, conjuncts
from foresum.sql.expressions.fallible import partition
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.bids import Inquiry
from foresum.synopses.rollups import reading
from foresum.synopses.rollups.access import smallest_first
from foresum.synopses.rollups.needs import needs_of
from foresum.synopses.samples.loan import PackLoan

MOST_SHARE, FEW_ROWS = 1 / 50, 100_000
"""A cover reads at most this share of the rows that its job would scan, or else few."""


class Cover(NamedTuple):
    task: CoverRead
    conditions: tuple[int, ...]
    """Which conjuncts of the job's filter it keeps."""
    plan: Plan
    derivations: list[Derivation]


def covers_for(inquiry: Inquiry, controls: tuple[str, ...]) -> list[Cover]:
    """Those that may pay, each from the smallest rollup that will do.

    One has the `controls`, under as much of the filter as can be. Others are for the columns that
    the summaries cannot prune by: those of a join, and those whose values they do not list.
    """
    engine, plan, table, synopsis, wanted, _ = inquiry
    columns = _read_by(f"{plan.filter} {plan.joins}", plan)
    if not (synopsis.has_rollups and columns and wanted and PRUNING.applies_to(plan)):
        return []
    known = Summaries(table.layout, synopsis.summaries)
    at = np.searchsorted(table.ids, wanted.to_array())
    tasks = list(_reads(synopsis, wanted, max(MOST_SHARE * np.nansum(known.rows[at]), FEW_ROWS)))
    untold = {name for name in columns if not _is_listed(known, name, at)}
    untold.update(_read_by(plan.joins, plan))

    def shared(task: CoverRead) -> set[str]:
        return {key.name for key in task.rollup.keys}.intersection(columns)

    found = []
    for task in sorted(tasks, key=lambda task: -len(shared(task))) if controls else ():
        if shared(task) and task.chunks == wanted:
            cover = relax(engine, plan, table.layout, replace(task, controls=controls))
            if cover and cover.conditions and not cover.plan.joins:
                found.append(cover)
                untold -= shared(task)
                tasks.remove(task)
                break
    for task in tasks:
        cover = relax(engine, plan, table.layout, task) if untold & shared(task) else None
        if cover and (told := untold.intersection(cover.plan.columns)):
            found.append(cover)
            untold -= told
    return found


def _reads(synopsis: Synopsis, wanted: ChunkSet, most_rows: float) -> Iterator[CoverRead]:
    for rollup, stored, _ in smallest_first(synopsis):
        packs = [pack for pack in stored if pack.chunks.intersect(wanted)]
        rows = sum(pack.rows * len(pack.chunks & wanted) / len(pack.chunks) for pack in packs)
        if packs and rows <= most_rows:
            skip = ChunkSet().union(*(pack.chunks for pack in packs)) - wanted
            yield CoverRead(packs, 1.0, skip, rollup=rollup)


def relax(engine: Engine, plan: Plan, layout: Layout, task: CoverRead) -> Cover | None:
    """None if the task's rollup lacks one of its controls."""
    (where,) = read_expressions(engine, [plan.filter or "true"])
    conditions, keys = conjuncts(where), {key.name for key in task.rollup.keys}
    safe, fallible = partition(conditions, {each.name: each.type for each in layout.columns})
    means = tuple(_means(layout, task.controls))
    cover = Plan(plan.table, (), None, (reading.BY_CHUNK,), means, (), time_zone=plan.time_zone)

    def is_covered(x: Expr) -> bool:
        return keys.issuperset(x.columns()) and not x.find("subquery")

    if keys.issuperset(_read_by(plan.joins, plan)) and all(map(is_covered, fallible)):
        cover, safe = replace(cover, joins=plan.joins, lookups=plan.lookups), conditions
    kept = tuple(i for i, each in enumerate(conditions) if each in safe and is_covered(each))
    cover = replace(cover, filter=conjoin(conditions[i] for i in kept).sql if kept else None)
    text = " ".join([cover.filter or "", cover.joins, *task.controls])
    cover = replace(cover, columns=_read_by(text, plan))
    needs = needs_of(engine, cover, layout, [each.name for each in task.rollup.ranged])
    derivations = needs.derivations(cover, task.rollup) if needs else None
    return None if derivations is None else Cover(task, kept, cover, derivations)


def _means(layout: Layout, controls: tuple[str, ...]) -> Iterator[Aggregate]:
    """A rollup keeps a sum as a mean and a count. The control `1` needs neither."""
    types = {column("t", each.name).sql: each.type for each in layout.columns}
    for sql in controls:
        if types.get(sql) == "BOOLEAN":
            yield Aggregate("avg", f"CAST({sql} AS INTEGER)", "INTEGER", "DOUBLE")
        elif sql in types:
            yield Aggregate("avg", sql, types[sql], "DOUBLE")


def columns_of(plan: Plan, task: CoverRead) -> list[str]:
    """What the task may read of a pack."""
    stored = {
        j: measure
        for j, measure in enumerate(task.rollup.measures)
        if measure.function == "avg" and any(sql in measure.argument for sql in task.controls)
    }
    text = " ".join([plan.filter or "", *task.controls])
    most = replace(plan, filter=text, keys=(), aggregates=tuple(stored.values()))
    return reading.columns_of(most, _whole(task, list(map(Derivation, stored))))


def read(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    task: CoverRead,
    loan: PackLoan,
    lookups: dict[str, pa.Table],
) -> pa.Table:
    """For each `_chunk` that has any, its `_rows`, and the total of each control as `whole{c}`."""
    cover = relax(engine, plan, layout, task)
    if cover is None:
        raise QueryError("the rollup does not cover the query")
    run = reading.read(engine, cover.plan, _whole(task, cover.derivations), loan, lookups)
    groups, means = fold.groups(engine, cover.plan, run), iter(range(len(cover.plan.aggregates)))
    totals = {"_chunk": groups["k0"], "_rows": groups["_rows"]}
    for c, sql in enumerate(task.controls):
        totals[f"whole{c}"] = groups["_rows"] if sql == "1" else _total(groups, next(means))
    return pa.table(totals)


def _total(groups: pa.Table, i: int) -> np.ndarray:
    total: np.ndarray = groups[f"a{i}"].fill_null(0).to_numpy() * groups[f"n{i}"].to_numpy()
    return total


def _whole(task: CoverRead, derivations: list[Derivation]) -> RollupRead:
    return RollupRead(task.packs, task.chunks, task.rollup, derivations)


def _read_by(text: str, plan: Plan) -> tuple[str, ...]:
    """The columns that this part of the plan may read."""
    return tuple(name for name in plan.columns if f"t.{quote(name)}" in text)


def _is_listed(known: Summaries, name: str, at: np.ndarray) -> bool:
    """Whether the summaries have a column's values in most of these chunks."""
    if known.types[name] == "BOOLEAN":
        return True
    values = known.name("values", name)
    return bool(values and known.table[values].is_valid().to_numpy()[at].mean() > 0.5)
