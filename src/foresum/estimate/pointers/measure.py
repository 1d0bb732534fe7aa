"""On a worker: the blocks that sampled rows point at, and the totals of the blocks that are read.

A task's `only` has the keys of the groups that are aimed at, their `_cap`, and `_pull{t}` for some
terms. A row's *pull* is the greatest of its terms' magnitudes, each times that number. It points
with the chance `1 - exp(-pull * min(effort, cap))`, which is never above its chance to be sampled.
"""

from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine, quote
from foresum.estimate.gamma import Floats
from foresum.estimate.measure import matching_sql, same_group_sql
from foresum.estimate.screening import screens_for
from foresum.estimate.terms import COUNT, terms_of
from foresum.model.messages.tasks import BlockProbe, PointerRead
from foresum.model.plan import Plan
from foresum.model.rows import Rows
from foresum.model.shortcuts import KERNEL
from foresum.model.table import Layout
from foresum.scan.kernel import pick_rows
from foresum.scan.kernel.program import programs_of
from foresum.scan.source import ChunkSource
from foresum.synopses.samples.draw import mix
from foresum.synopses.samples.loan import SERIAL, PackLoan
from foresum.synopses.samples.packfile import BLOCK

GOLDEN = 0x9E3779B97F4A7C15
MOST_PICKED = 500_000
"""Rows that wait for DuckDB."""


def uniforms(numbers: np.ndarray, seed: int, use: int) -> Floats:
    """In (0, 1), and independent for each number, seed and use."""
    key = mix(np.array([(2 * seed + use + 1) * GOLDEN % 2**64], np.uint64))
    bits = mix(mix(numbers.astype(np.uint64)) ^ key) >> np.uint64(12)
    found: Floats = (bits + 0.5) * 2.0**-52
    return found


def terms_in(aims: pa.Table, plan: Plan) -> list[int]:
    return [t for t in range(len(terms_of(plan).totals)) if f"_pull{t}" in aims.column_names]


def read_pointers(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    task: PointerRead,
    loan: PackLoan,
    lookups: dict[str, pa.Table],
) -> pa.Table:
    """By `_chunk` and `_block`, the least `effort` at which a row points."""
    unit = f"t._weight::DOUBLE AS w, coalesce(t._block, 0) AS _block, t.{quote(SERIAL)} AS serial"
    select = f"_chunk, _block, serial, least(1, {task.rate:.17e} * w) AS kept, _cap, pull"
    assert task.only is not None
    columns, screens = (*plan.columns, BLOCK), screens_for(engine, plan, task)
    with loan.open(engine, task.packs, columns, layout, numbers_rows=True, screens=screens) as rows:
        sql = f"SELECT {select} FROM ({_pulling_sql(plan, rows, task.only, unit)})"
        found = _query(engine, plan, sql, rows, task.only, lookups)
    luck = uniforms(found["serial"].to_numpy(), task.seed, 0) * found["kept"].to_numpy()
    effort = -np.log1p(-luck) / found["pull"].to_numpy()
    pointers = found.select(["_chunk", "_block"]).append_column("effort", [effort])
    pointers = pointers.filter(effort < found["_cap"].to_numpy())
    sql = "SELECT _chunk, _block, min(effort) AS effort FROM pointers GROUP BY ALL"
    return engine.query(sql, pointers=pointers)


def read_blocks(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    task: BlockProbe,
    source: ChunkSource,
    lookups: dict[str, pa.Table],
) -> pa.Table:
    """By `_chunk`, `_block` and `_aim`, the totals of `pull` and of each term, as `y{t}`."""
    sums = "".join(f", sum(x{t}) AS y{t}" for t in terms_in(task.only, plan))
    kinds = {quote(c.name): c.type for c in layout.columns if c.name in plan.columns}
    casts = [f"{name}::{kind} AS {name}" for name, kind in kinds.items()]
    sieve, found, left = _sieve(engine, plan, layout, task.only), [], []
    picked: list[pa.Table] = []

    def total(rows: Rows) -> None:
        pulling = _pulling_sql(plan, rows, task.only, "t._block")
        sql = f"SELECT _chunk, _block, _aim, sum(pull) AS pull{sums} FROM ({pulling}) GROUP BY ALL"
        found.append(_query(engine, plan, sql, rows, task.only, lookups))

    for chunk in task.chunks:
        choose = partial(task.choose, chunk)
        own = pick_rows(engine, sieve, layout, chunk, source, choose) if sieve else None
        left += [chunk] if own is None else []
        picked += own or []
        if picked and (chunk is task.chunks[-1] or sum(map(len, picked)) > MOST_PICKED):
            sql = f"(SELECT {', '.join([*casts, '_chunk', '_block'])} FROM _picked)"
            total(Rows(sql, {"_picked": pa.concat_tables(picked).combine_chunks()}))
            picked = []
    if left or not found:
        with source.open(engine, layout, left, plan.columns, task.choose) as rows:
            total(rows)
    return pa.concat_tables(found)


def _sieve(engine: Engine, plan: Plan, layout: Layout, aims: pa.Table) -> Plan | None:
    """For the kernel, a filter that keeps every row that pulls."""
    if not KERNEL.applies_to(plan):
        return None
    terms = [terms_of(plan).totals[t] for t in terms_in(aims, plan)]
    tests = [
        f"({term.filter or 'true'}) AND ({term.argument}) "
        + ("IS NOT NULL" if term.power == COUNT else "<> 0")
        for term in terms
    ]
    plain = Plan("", plan.columns, plan.filter, (), (), (), time_zone=plan.time_zone)
    narrow = replace(plain, filter=" OR ".join(f"({test})" for test in tests))
    return narrow if not plan.filter and programs_of(engine).translated(narrow, layout) else plain


def _pulling_sql(plan: Plan, rows: Rows, aims: pa.Table, unit: str) -> str:
    pulls = ", ".join(f"abs(x{t}) * _pull{t}" for t in terms_in(aims, plan))
    matching = matching_sql(plan, terms_of(plan), rows, unit)
    joined = f"({matching}) u JOIN _aims o ON {same_group_sql(plan) or 'true'}"
    return f"FROM (SELECT u.*, _aim, _cap, greatest({pulls}) AS pull FROM {joined}) WHERE pull > 0"


def _query(
    engine: Engine, plan: Plan, sql: str, rows: Rows, aims: pa.Table, lookups: dict[str, pa.Table]
) -> pa.Table:
    engine.use_time_zone(plan.time_zone)
    numbered = aims.append_column("_aim", [np.arange(len(aims), dtype=np.int32)])
    return engine.query(sql, **rows.tables, **lookups, _aims=numbered)
