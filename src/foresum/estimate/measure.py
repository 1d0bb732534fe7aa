"""On a worker: from sampled rows to Horvitz-Thompson moments, which add across workers.

The sampling unit is a row of a stored sample, or a block of a probed chunk. A unit that holds x of
term t and was drawn with probability p adds to these columns:

    sure{t}                 x, if p is 1
    up{t}, down{t}          the positive and negative parts of x / p, otherwise
    upvar{t}, downvar{t}    their variances
    hits{t}                 1, if x is not null
    cov{s}_{t}              the covariance of two terms

A count has no `hits`, and a term that cannot be negative no `down` or `downvar`.
 `seen{i}` is the extreme value met for aggregate i.
There is a row for each group and `_chunk`, which is `COLLAPSED` where chunks are not kept apart.
For a quantile there are more rows, with its number in `bin`, and `BIN_COLUMNS` in place of these.
Each of a read's controls has a row for each chunk, with its number in `control`.
"""

import random
from collections.abc import Callable

import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.estimate.screening import screens_for
from foresum.estimate.terms import COUNT, SQUARES, SUM, Term, Terms, terms_of
from foresum.model.errors import OutOfMemory
from foresum.model.messages.tasks import Probe, Read
from foresum.model.plan import Plan
from foresum.model.rows import Rows
from foresum.model.table import Chunk, Layout
from foresum.scan import from_state, to_state
from foresum.scan.columns import filtered
from foresum.sql import read_expressions
from foresum.sql.expressions.expression import conjoin, conjuncts
from foresum.synopses.samples.loan import PackLoan

COLLAPSED = -1
BIN_COLUMNS = ("least", "most", "mass", "massvar")
CONTROL_COLUMNS = ("whole_sure", "whole_up", "whole_var")
BIN_BITS = 8
"""Values share a bin if they agree in this many bits after the first."""
PROBE_CELLS = 64
"""A probe keeps chunks apart if they have no more groups than this, on average."""
PROBE_GROUPS = 25_000
"""A probe that meets more groups than this gives nothing back."""


def choose_blocks(task: Probe) -> Callable[[Chunk, int], list[int]]:
    """Which of a chunk's blocks a probe reads. Each has the same chance, even in a short run."""

    def choose(chunk: Chunk, blocks: int) -> list[int]:
        chance = random.Random(f"{task.seed}/{chunk.id}")
        drawn = (start + chance.randrange(task.stride) for start in range(0, blocks, task.stride))
        return [block for block in drawn if block < blocks]

    return choose


def read_packs(
    engine: Engine,
    plan: Plan,
    layout: Layout,
    task: Read,
    loan: PackLoan,
    lookups: dict[str, pa.Table],
) -> pa.Table:
    packs, screens = task.packs, screens_for(engine, plan, task)
    with loan.open(
        engine, packs, plan.columns, layout, plan.counts_distinct, screens=screens
    ) as rows:
        return measure(engine, plan, rows, task, lookups)


def measure(
    engine: Engine, plan: Plan, rows: Rows, task: Read | Probe, lookups: dict[str, pa.Table]
) -> pa.Table:
    """The moments. A probe that meets too many groups gives a table with no columns."""
    engine.use_time_zone(plan.time_zone)
    terms, tables = terms_of(plan), rows.tables | lookups
    if isinstance(task, Probe):
        try:
            return _probe(engine, plan, rows, task, tables)
        except OutOfMemory:  # the scan, which can spill, may yet succeed
            return pa.table({})
    if task.clues:
        return engine.query(_clues_sql(plan, terms, rows, task), **tables)
    if task.skip:
        tables["_skip"] = pa.table({"id": pa.array(task.skip.to_array(), pa.uint32())})
    units = _rows_sql(plan, terms, rows, task)
    if task.only is not None:
        tables["_only"] = task.only
        units = f"FROM ({units}) u SEMI JOIN _only o ON {same_group_sql(plan)}"
    units = _with_values_numbered(plan, terms, units)
    cell = _cell_sql(plan, task.by_chunk, task.by_group)
    queries = [_moments_sql(plan, terms, units, cell, task.unsigned)]
    queries += [_bins_sql(i, units, cell) for i in terms.quantiles]
    queries += [_controls_sql(engine, plan, rows, task)] if task.controls else []
    return engine.query(" UNION ALL BY NAME ".join(f"({sql})" for sql in queries), **tables)


def _probe(
    engine: Engine, plan: Plan, rows: Rows, task: Probe, tables: dict[str, pa.Table]
) -> pa.Table:
    terms = terms_of(plan)
    units, cell = _blocks_sql(plan, terms, rows, task), _cell_sql(plan, True, True)
    sql = _moments_sql(plan, terms, units, cell, task.unsigned)
    cells = engine.query(sql, **tables)
    if len(cells) > PROBE_CELLS * len(task.chunks):
        everywhere = pa.repeat(pa.scalar(COLLAPSED, pa.int64()), len(cells))
        cells = add_moments(engine, plan, cells.set_column(0, "_chunk", everywhere))
    return (
        cells
        if len(cells) <= min(task.most_groups * len(task.chunks), PROBE_GROUPS)
        else pa.table({})
    )


def key_names(plan: Plan) -> list[str]:
    return [name for name, _ in _keys(plan)]


def _keys(plan: Plan) -> list[tuple[str, str]]:
    keys = [(f"k{i}", key.type) for i, key in enumerate(plan.keys)]
    return keys if plan.grouping_sets is None else [*keys, ("_set", "INTEGER")]


def state_keys_sql(plan: Plan, prefix: str = "") -> list[str]:
    """The keys, as they leave a worker."""
    return [f"{to_state(prefix + name, kind)} AS {name}" for name, kind in _keys(plan)]


def same_group_sql(plan: Plan) -> str:
    """Joins rows `u` to groups `o` that came from a planner."""
    same = (f"u.{k} IS NOT DISTINCT FROM {from_state(f'o.{k}', t)}" for k, t in _keys(plan))
    return " AND ".join(same)


def matching_sql(plan: Plan, terms: Terms, rows: Rows, unit: str, condition: str = "true") -> str:
    """The matching rows, once for each grouping set: keys, then x{t} and seen{i}."""
    select = ["t._chunk", unit, *(f"{key.sql} AS k{i}" for i, key in enumerate(plan.keys))]
    select += [f"{_term_sql(term)} AS x{t}" for t, term in enumerate(terms.totals)]
    for i in (*terms.extremes, *terms.quantiles):
        aggregate = plan.aggregates[i]
        select.append(f"{filtered(aggregate.argument, aggregate.filter)} AS seen{i}")
    sql = f"SELECT {', '.join(select)} {plan.rows(rows.sql)} AND {condition}"
    if plan.grouping_sets is None:
        return sql
    blanked = ["_set::INTEGER AS _set"]
    for k in range(len(plan.keys)):
        sets = [number for number, members in enumerate(plan.grouping_sets) if k in members]
        blanked.append(f"CASE WHEN _set IN {sets} THEN k{k} END AS k{k}")
    numbers = f"range({len(plan.grouping_sets)}) sets(_set)"
    return f"SELECT * REPLACE ({', '.join(blanked)}) FROM ({sql}), {numbers}"


def _term_sql(term: Term) -> str:
    value = filtered(term.argument, term.filter)
    if term.power == COUNT:
        return f"({value} IS NOT NULL)::DOUBLE"
    return f"pow({value}::DOUBLE, 2)" if term.power == SQUARES else f"{value}::DOUBLE"


def _rows_sql(plan: Plan, terms: Terms, rows: Rows, task: Read) -> str:
    condition = "t._chunk NOT IN (FROM _skip)" if task.skip else "true"
    unit = "t._weight::DOUBLE AS w" + ", t._pack" * plan.counts_distinct
    return _with_chances(plan, matching_sql(plan, terms, rows, unit, condition), task)


def _with_values_numbered(plan: Plan, terms: Terms, units: str) -> str:
    """A distinct count's values are numbered within each group, chunk and pack.

    No read parts those rows. So the greatest number is the same however the reads are divided.
    """
    part = ", ".join(["_pack", "_chunk", *key_names(plan)])
    numbers = ", ".join(
        f"(seen{i} IS NOT NULL)::BIGINT * dense_rank() "
        f"OVER (PARTITION BY {part} ORDER BY seen{i} NULLS LAST) AS seen{i}"
        for i in terms.extremes
        if plan.aggregates[i].function == "count_distinct"
    )
    return f"SELECT * REPLACE ({numbers}) FROM ({units})" if numbers else units


def _with_chances(plan: Plan, weighted: str, task: Read) -> str:
    """Adds `s`, which is 1 / p, and `spread`: the variance that a unit adds, for each x squared."""

    def inverse(rate: float) -> str:
        return f"CASE WHEN w < {1 / rate:.17e} THEN {1 / rate:.17e} / w ELSE 1 END"

    spread = f"s * ({inverse(task.predict) if task.predict else 's'} - 1)"
    spread += f" * {fanout}" if (fanout := task.fanout or plan.fanout) > 1 else ""
    return f"SELECT *, {inverse(task.rate)} AS s, {spread} AS spread FROM ({weighted})"


def _clues_sql(plan: Plan, terms: Terms, rows: Rows, task: Read) -> str:
    """By chunk, the last term's variance over all rows (`whole`), and over those of each clue.

    Away from the filter that guards it an expression may fail, and it then counts for nothing.
    """
    select = [f"TRY({_term_sql(terms.totals[-1])}) AS x", "t._chunk", "t._weight::DOUBLE AS w"]
    select += [f"TRY({clue})::DOUBLE AS c{j}" for j, clue in enumerate(task.clues)]
    weighted = f"SELECT {', '.join(select)} {replace(plan, filter=None).rows(rows.sql)}"
    sums = "".join(f", sum(x * x * spread * c{j}) AS clue{j}" for j in range(len(task.clues)))
    units = _with_chances(plan, weighted, task)
    return f"SELECT _chunk, sum(x * x * spread) AS whole{sums} FROM ({units}) GROUP BY ALL"


def _controls_sql(engine: Engine, plan: Plan, rows: Rows, task: Read) -> str:
    controls = list(task.controls)
    if task.within:
        conditions = enumerate(conjuncts(*read_expressions(engine, [plan.filter or "true"])))
        within = conjoin(condition for i, condition in conditions if i in task.within).sql
        controls = [f"CASE WHEN TRY({within}) THEN {sql} END" for sql in controls]
    items = "".join(f", {sql}::DOUBLE AS x{c}" for c, sql in enumerate(controls))
    weighted = f"SELECT t._chunk, t._weight::DOUBLE AS w{items} FROM {rows.sql} AS t"
    units = f"SELECT *, (s <= 1)::DOUBLE AS sure FROM ({_with_chances(plan, weighted, task)})"
    numbers = list(range(len(task.controls)))
    select = ["_chunk::BIGINT AS _chunk", f"unnest({numbers}) AS control"]
    for name, factor in zip(CONTROL_COLUMNS, ("sure", "(s - sure)", "x{} * spread"), strict=True):
        sums = ", ".join(f"sum(x{c} * {factor.format(c)})" for c in numbers)
        select.append(f"unnest([{sums}]) AS {name}")
    return f"SELECT {', '.join(select)} FROM ({units}) GROUP BY _chunk"


def _blocks_sql(plan: Plan, terms: Terms, rows: Rows, task: Probe) -> str:
    """With one draw from each run of blocks, a draw's square bounds its variance from above."""
    select = ["_chunk", "_block", *key_names(plan)]
    select += [f"sum(x{t}) AS x{t}" for t in range(len(terms.totals))]
    select += [f"{_extreme_sql(plan, i)} AS seen{i}" for i in terms.extremes]
    blocks = f"SELECT {', '.join(select)} FROM ({matching_sql(plan, terms, rows, 't._block')})"
    chance = f"{task.stride}::DOUBLE AS s, s * s AS spread"
    return f"SELECT *, {chance} FROM ({blocks} GROUP BY ALL)"


def _extreme_sql(plan: Plan, i: int) -> str:
    function = plan.aggregates[i].function
    return f"count(DISTINCT seen{i})" if function == "count_distinct" else f"{function}(seen{i})"


def _cell_sql(plan: Plan, by_chunk: bool, by_group: bool) -> str:
    keys = state_keys_sql(plan) if by_group else []
    return ", ".join([f"{'_chunk' if by_chunk else COLLAPSED}::BIGINT AS _chunk", *keys])


def _edge_sql(x: str) -> str:
    step = f"pow(2, floor(log2(abs({x}))) - {BIN_BITS})"
    return f"CASE WHEN {x} = 0 THEN 0 ELSE floor({x} / {step}) * {step} END"


def _bins_sql(i: int, units: str, cell: str) -> str:
    values = f"SELECT *, least(seen{i}::DOUBLE, 'inf') AS x FROM ({units}) WHERE seen{i} NOT NULL"
    sums = "min(x) AS least, max(x) AS most, sum(s) AS mass, sum(spread) AS massvar"
    bins = f"SELECT {cell}, {_edge_sql('x')} AS edge, {sums} FROM ({values}) GROUP BY ALL"
    return f"SELECT * EXCLUDE edge, {i} AS bin FROM ({bins})"


def _moments_sql(plan: Plan, terms: Terms, units: str, cell: str, unsigned: tuple[int, ...]) -> str:
    select = [cell]
    moments = {f"cov{s}_{t}": f"x{s} * x{t} * spread" for s, t in terms.pairs}
    for t, term in enumerate(terms.totals):
        sides = {"up": f"x{t}"}
        if term.power == SUM and t not in unsigned:
            sides = {"up": f"greatest(x{t}, 0)", "down": f"greatest(-x{t}, 0)"}
        moments[f"sure{t}"] = f"x{t} * sure"
        for side, x in sides.items():
            moments |= {f"{side}{t}": f"{x} * scale", f"{side}var{t}": f"{x} * {x} * spread"}
        if term.power == SUM:
            select.append(f"count(x{t})::DOUBLE AS hits{t}")
    select += [f"sum({sql}) AS {name}" for name, sql in moments.items()]
    for i, merge in terms.extremes.items():
        seen = f"{merge}(seen{i})"
        select.append(f"{to_state(seen, plan.aggregates[i].type)} AS seen{i}")
    units = f"SELECT *, (s <= 1)::DOUBLE AS sure, s - sure AS scale FROM ({units})"
    return f"SELECT {', '.join(select)} FROM ({units}) GROUP BY ALL"


def combine_extremes_sql(plan: Plan, terms: Terms) -> list[str]:
    """The aggregates that merge rows of moments' `seen{i}`."""
    merged = []
    for i, function in terms.extremes.items():
        kind = plan.aggregates[i].type
        extreme = f"{function}({from_state(f'seen{i}', kind)})"
        merged.append(f"{to_state(extreme, kind)} AS seen{i}")
    return merged


def moment_names(terms: Terms) -> list[str]:
    """The columns of moments that add."""
    names = [f"cov{s}_{t}" for s, t in terms.pairs]
    for t, term in enumerate(terms.totals):
        kinds = ("sure", "up", "upvar", *(("down", "downvar", "hits") if term.power == SUM else ()))
        names += [f"{kind}{t}" for kind in kinds]
    return names


def add_moments(engine: Engine, plan: Plan, cells: pa.Table) -> pa.Table:
    """With one row for each cell, bin and control."""
    engine.use_time_zone(plan.time_zone)
    names, terms = cells.column_names, terms_of(plan)
    apart = [name for name in ("_chunk", *key_names(plan), "bin", "control") if name in names]
    special = dict(
        zip(map("seen{}".format, terms.extremes), combine_extremes_sql(plan, terms), strict=True)
    )
    special |= {"least": 'min("least") AS "least"', "most": "max(most) AS most"}
    select = [n if n in apart else special.get(n, f"sum({n}) AS {n}") for n in names]
    grouping = [*apart, *([_edge_sql('"least"')] if "bin" in names else [])]
    sql = f"SELECT {', '.join(select)} FROM cells GROUP BY {', '.join(grouping)}"
    return engine.query(sql, cells=cells)
