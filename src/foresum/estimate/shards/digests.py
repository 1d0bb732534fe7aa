"""On a worker: a run over some shards, cut down to what an estimate needs.

A digest is laid out as the moments of `estimate.measure`, with the run's own totals in `sure{t}`.
A distinct count of the key also says how many of its ids are heavy, in `heavy{t}`. However
large the run, its digest has only the largest groups. One more row, marked `is_cut`, then has the
greatest magnitude of each total that was left out.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum import fold
from foresum.engine import Engine
from foresum.estimate.cells import find_rows
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.measure import key_names
from foresum.estimate.quantiles import Bins
from foresum.estimate.tally import floats, term_total
from foresum.estimate.terms import COUNT, SUM, aggregates_in, terms_of
from foresum.fold.compact import plain
from foresum.model.plan import Plan
from foresum.model.snapshot import Run
from foresum.model.synopses.shards import Sharding
from foresum.scan.columns import value_numbers
from foresum.sql.expressions.expression import column
from foresum.synopses.shards import dealing

MOST_GROUPS = 3_000
FEW_GROUPS, OUTCLASSED = 200, 8
"""If a top N has more groups than the first, those so many times below its last are left out."""
MOST_BINS, USUAL_BINS = 30_000, 128
"""A quantile has bins in the largest groups until there are so many, and so many in each."""


def key_counts(plan: Plan, sharding: Sharding) -> list[int]:
    """Gives the aggregates that count the distinct values of the sharding's key."""
    wanted = "count_distinct", sharding.key and column("t", sharding.key.name).sql
    return [i for i, a in enumerate(plan.aggregates) if (a.function, a.argument) == wanted]


def as_totals(plan: Plan, sharding: Sharding) -> Plan:
    """Gives the plan as it is estimated: a distinct count of the key is a total over keys.

    The parentheses keep its term apart from that of a plain count of the same column.
    """
    aggregates = list(plan.aggregates)
    for i in key_counts(plan, sharding):
        argument = f"({aggregates[i].argument})"
        aggregates[i] = replace(aggregates[i], function="count", argument=argument)
    return replace(plan, aggregates=tuple(aggregates))


@np.errstate(all="ignore")
def digest(engine: Engine, plan: Plan, run: Run, sharding: Sharding) -> pa.Table:
    estimated, groups = as_totals(plan, sharding), _plain(fold.groups(engine, plan, run))
    terms, whole = terms_of(estimated), totals_digest(estimated, groups)
    for t, i in {terms.of[i][COUNT]: i for i in key_counts(plan, sharding)}.items():
        whole = whole.append_column(
            f"heavy{t}", [_heavy_ids(engine, plan, run, sharding, i, groups)]
        )
    parts, totals = [whole], total_names(whole)
    sizes = np.nan_to_num(
        np.abs([whole[name].to_numpy() for name in totals]), nan=np.inf, posinf=np.inf
    )
    size = np.nan_to_num(sizes / sizes.max(axis=1, initial=0, keepdims=True)).max(axis=0)
    if not (is_kept := _is_kept(plan, sizes, size)).all():
        cuts = dict(zip(totals, sizes[:, ~is_kept].max(axis=1, keepdims=True), strict=True))
        parts = [parts[0].filter(is_kept), pa.table(cuts | {"is_cut": [True]})]
        groups, size = groups.filter(is_kept), size[is_kept]
    parts += [_bins(engine, plan, run, i, groups, size) for i in terms.quantiles]
    return pa.concat_tables(parts, promote_options="default").combine_chunks()


def _is_kept(plan: Plan, sizes: Floats, size: Floats) -> Flags:
    """`sizes` is total × group. Groups that tie are cut together, so their order has no say."""
    is_kept = np.ones(len(size), np.bool_)
    if len(size) > MOST_GROUPS:
        is_kept = size > np.partition(size, -MOST_GROUPS - 1)[-MOST_GROUPS - 1]
    places = plan.offset + (plan.limit or 0)
    if ranks_by_total(plan) and len(size) > max(FEW_GROUPS, places):
        last = np.partition(sizes, -places, axis=1)[:, -places, None]
        is_kept &= (OUTCLASSED * sizes > last).any(axis=0)
    return is_kept


def most_rows(plan: Plan) -> int:
    """Gives about how many groups a digest has at most, if their sizes follow Zipf's law."""
    ranked = max(OUTCLASSED * (plan.limit or 0), FEW_GROUPS)
    return min(ranked, MOST_GROUPS) if ranks_by_total(plan) else MOST_GROUPS


def usual_bins(plan: Plan, groups: float) -> float:
    """Gives about how many rows its quantiles add to the digest of so many groups."""
    quantiles = sum(each.function in ("quantile_cont", "quantile_disc") for each in plan.aggregates)
    return quantiles * min(USUAL_BINS * groups, MOST_BINS)


def ranks_by_total(plan: Plan) -> bool:
    """Whether its LIMIT keeps just the groups that have the most of one sum or count."""
    if not (plan.limit and plan.order) or plan.having or plan.has_windows:
        return False
    ranked = [plan.aggregates[i] for i in aggregates_in(plan.order[0].sql, len(plan.aggregates))]
    is_total = len(ranked) == 1 and ranked[0].function in ("sum", "count", "count_distinct")
    return is_total and plan.order[0].descending


def totals_digest(plan: Plan, groups: pa.Table) -> pa.Table:
    """Gives the digest of all these `fold.groups`, but for heavy ids and bins."""
    terms, columns = terms_of(plan), {name: groups[name] for name in key_names(plan)}
    for t, (term, i) in enumerate(zip(terms.totals, terms.owners, strict=True)):
        columns[f"sure{t}"] = term_total(plan, groups, t)[:-1]
        if term.power == SUM:
            hits = groups[f"n{i}"] if f"n{i}" in groups.column_names else groups[f"a{i}"].is_valid()
            columns[f"hits{t}"] = hits.cast(pa.float64())
    return pa.table(columns | {f"seen{i}": groups[f"a{i}"] for i in terms.extremes})


def total_names(digest: pa.Table) -> list[str]:
    return [name for name in digest.column_names if name.startswith(("sure", "heavy"))]


def _plain(table: pa.Table) -> pa.Table:
    return pa.table([plain(each) for each in table.columns], table.column_names)


def _places(engine: Engine, keys: pa.Table, rows: pa.Table) -> Places:
    if not keys.num_columns:
        return np.zeros(len(rows), np.intp)
    return find_rows(engine, keys, _plain(rows.select(keys.column_names)))


def _heavy_ids(
    engine: Engine, plan: Plan, run: Run, sharding: Sharding, i: int, groups: pa.Table
) -> Floats:
    """Counts by group the heavy ones of its ids. Light ids have few rows of state, if any."""
    names, ids = [f"k{k}" for k in range(len(plan.keys))], f"d{value_numbers(plan)[i]}"
    own = {f"own{i}": "own0"} if f"own{i}" in run.state.column_names else {}
    pairs = run.state.select([ids, "_rows", *names, *own]).rename_columns({ids: "d0"} | own)
    listed = plain(pa.chunked_array([pairs["d0"].unique()])).drop_null().combine_chunks()
    heavy = listed.filter(dealing.is_heavy(sharding, dealing.hashes(listed)))
    if len(heavy) == len(listed):
        pairs = pairs.filter(pc.not_equal(pairs["own0"], 0)) if own else pairs[:0]
    values = plain(pairs["d0"])
    light = pairs.set_column(0, "d0", pc.if_else(pc.is_in(values, heavy), None, values))
    counts = fold.groups(
        engine, replace(plan, aggregates=(plan.aggregates[i],)), Run(run.chunks, light)
    )
    places = _places(engine, groups.select(key_names(plan)), counts)
    lights = np.bincount(places, floats(counts["a0"], 0)[:-1], len(groups))
    return floats(groups[f"a{i}"], 0)[:-1] - lights


def _bins(engine: Engine, plan: Plan, run: Run, i: int, groups: pa.Table, size: Floats) -> pa.Table:
    """A small group has one bin, at its own quantile and with half its mass: a value to show."""
    j, keys = value_numbers(plan)[i], groups.select(key_names(plan))
    state = run.state.filter(pc.is_valid(run.state[f"d{j}"]))
    group = _places(engine, keys, state)
    values, counts = (floats(plain(state[f"{name}{j}"]), 0)[:-1][group >= 0] for name in "dw")
    values = np.fmin(values, np.inf)  # NaN sorts last
    bins = Bins(group[group >= 0], values, values, counts, 0 * counts).merged()
    order = np.argsort(-size)
    is_past = np.bincount(bins.group, minlength=len(size))[order].cumsum() > MOST_BINS
    is_small, counts = size <= size[order][is_past].max(initial=-1), floats(groups[f"n{i}"], 0)[:-1]
    small, is_kept = np.flatnonzero(is_small & (counts > 0)), ~is_small[bins.group]
    middles = np.fmin(floats(groups[f"a{i}"], 0)[small], np.inf)
    stand_ins = {"least": middles, "most": middles, "mass": counts[small] / 2}
    group = np.append(bins.group[is_kept], small)
    own = {name: keys[name].take(group) for name in keys.column_names}
    own |= {name: np.append(getattr(bins, name)[is_kept], x) for name, x in stand_ins.items()}
    return pa.table(own | {"bin": np.full(len(group), i, np.int16)})
