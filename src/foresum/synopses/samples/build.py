"""The steps of building the row samples, once the chunks have been summarised.

1. If there are samples already and they can be updated, that is all. Otherwise choose weights from
   the summaries.
2. Try a few chunks, to learn roughly what rate the budget buys.
3. Draw every chunk at a generous rate. The drawn rows wait where they were drawn.
4. Pack the ranking sample. That tells how many rows a rate gives, and what a row costs.
5. Pack the estimating sample, at the rate that fills the rest of the budget with a margin.

Steps 2 and 3 seldom read a file, as they draw from `candidates` that were kept by a `guess`.

So the recipe is fixed without a look at the estimating sample. Should that overrun the budget in
spite of the margin, it is packed again at a lower rate, for all chunks alike.
"""

import math
from collections.abc import Iterable

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.synopses.synopsis import Pack, Recipe, Sample
from foresum.model.table import Table
from foresum.synopses.samples import candidates, layers
from foresum.synopses.samples.executor import BuildExecutor, Sizes
from foresum.synopses.samples.update import LEEWAY, update
from foresum.synopses.samples.weights import Floats, choose_weights, is_stale, loads

RANK_SHARE = 0.25
FILL = 0.95
"""The part of the budget that a build aims at. The rest lets the table change a little."""
SLACK = 1.3
"""How far the trial may fall short of the rate that the budget buys."""
MOST_GROWTH = 6
"""A table is sampled afresh once its shallowest layer is this many times its planned size."""
TRIAL_CHUNKS, GUESS_CHUNKS = 8, 3
LEAST_TRIAL_ROWS, MOST_TRIAL_ROWS = 5_000, 40_000
"""From a chunk. Between these, a trial takes about what the ranking sample will."""
PROVISIONAL_SHARE = 0.25
"""Of the budget, for the samples that serve while a long build goes on."""

Samples = tuple[Recipe | None, list[Pack]]


def build(
    executor: BuildExecutor, table: Table, known: pa.Table, seed: int, sizes: Sizes, old: Samples
) -> Samples:
    """For the chunks whose summaries are `known`. `old` must be of the same columns."""
    if not known["rows"].to_numpy().any():
        return None, []
    recipe, sizes = old[0], _fitted(table, known, sizes)
    if (
        recipe
        and lasts(recipe, seed)
        and _can_draw(table, known, recipe, sizes)
        and not is_stale(recipe, table.layout, known)
    ):
        packs = update(executor, table, ChunkSet(known["id"].to_pylist()), recipe, old[1], sizes)
        if _still_suits(table, packs, sizes):
            return recipe, packs
    return _sample(executor, table, known, choose_weights(table.layout, known, seed), sizes)


def build_provisional(
    executor: BuildExecutor, table: Table, known: pa.Table, seed: int, sizes: Sizes
) -> Samples:
    if not known["rows"].to_numpy().any():
        return None, []
    thin = replace(_fitted(table, known, sizes), budget=sizes.budget * PROVISIONAL_SHARE)
    weights = replace(choose_weights(table.layout, known, seed), is_provisional=True)
    return _sample(executor, table, known, weights, thin)


def lasts(recipe: Recipe, seed: int) -> bool:
    """Whether new chunks may be drawn by it."""
    return recipe.seed == seed and not recipe.is_provisional


def guess(
    executor: BuildExecutor, table: Table, known: pa.Table, seed: int, sizes: Sizes
) -> Recipe | None:
    """From a few chunks, a recipe that probably keeps every row that the final one will."""
    if not known["rows"].to_numpy().any():
        return None
    recipe = choose_weights(table.layout, known, seed)
    share = _budget(table, known["id"].to_pylist(), sizes) / _budget(table, table.by_id, sizes)
    profile, rows, _ = _try(executor, table, known, recipe, sizes, share, GUESS_CHUNKS)
    if rows < sizes.least_rows:
        return None
    rate = candidates.MARGIN * layers.rate_for(profile, SLACK * rows)
    return _at(candidates.widened(recipe, table.layout, known), rate)


def _at(recipe: Recipe, rate: float) -> Recipe:
    rates: dict[Sample, list[float]] = {
        "rank": [rate * RANK_SHARE],
        "estimate": [rate * (1 - RANK_SHARE)],
    }
    return replace(recipe, rates=rates)


def _fitted(table: Table, known: pa.Table, sizes: Sizes) -> Sizes:
    stored = sum(table.by_id[chunk].size for chunk in known["id"].to_pylist())
    rows = math.ceil(sizes.pack_bytes * known["rows"].to_numpy().sum() / stored)
    return replace(sizes, pack_rows=min(sizes.pack_rows, rows))


def _can_draw(table: Table, known: pa.Table, recipe: Recipe, sizes: Sizes) -> bool:
    return FILL * sum(rates[-1] for rates in recipe.rates.values()) <= _most_rate(
        table, known, recipe, sizes
    )


def _most_rate(table: Table, known: pa.Table, recipe: Recipe, sizes: Sizes) -> float:
    """The highest rate, of both samples together, at which every chunk's draw fits in memory."""
    rows = np.maximum(known["rows"].to_numpy(), 1)
    stored = np.array([table.by_id[chunk].size for chunk in known["id"].to_pylist()])
    fitting = sizes.draw_bytes / np.maximum(8 * (len(table.layout.columns) + 4), 2 * stored / rows)
    load = np.maximum(loads(table.layout, known, recipe), 1)
    return float(np.min(fitting / load, where=rows > fitting, initial=1.0))


def _still_suits(table: Table, packs: list[Pack], sizes: Sizes) -> bool:
    """Whether the packs are about within the budget, and the shallowest layer is still shallow."""
    shallowest = sum(pack.rows for pack in packs if (pack.part, pack.layer) == ("rank", 0))
    planned = sizes.shallowest_rows * RANK_SHARE / (1 - RANK_SHARE)
    size, budget = sum(pack.size for pack in packs), _budget(table, layers.chunks_of(packs), sizes)
    return 0 < size <= LEEWAY * budget and shallowest <= MOST_GROWTH * planned


def _budget(table: Table, chunks: Iterable[int], sizes: Sizes) -> float:
    return sizes.budget * sum(table.by_id[chunk].size for chunk in chunks)


def _sample(
    executor: BuildExecutor, table: Table, known: pa.Table, recipe: Recipe, sizes: Sizes
) -> Samples:
    """`recipe` has weights, and no rates yet."""
    chunks = [table.by_id[chunk] for chunk in known["id"].to_pylist()]
    rough, rows, overhead = _try(executor, table, known, recipe, sizes, 1.0, TRIAL_CHUNKS)
    if rows < sizes.least_rows:
        return None, []
    generous = min(layers.rate_for(rough, SLACK * rows), _most_rate(table, known, recipe, sizes))
    rows, recipe = min(rows, float(layers.rows_at(rough, generous))), _at(recipe, generous)
    drawn = executor.draw(chunks, recipe)
    if not drawn:
        return None, []
    budget = _budget(table, drawn, sizes)
    profile = np.sum([drawn[chunk] for chunk in sorted(drawn)], axis=0)
    shallowest = min(1.0, sizes.shallowest_rows / (rows * (1 - RANK_SHARE)))

    def pack(sample: Sample, rows: float) -> list[Pack]:
        nonlocal recipe
        deepest = min(layers.rate_for(profile, rows), recipe.rates[sample][-1])
        recipe = replace(
            recipe, rates={**recipe.rates, sample: layers.nest(profile, deepest, shallowest)}
        )
        return executor.pack(layers.orders(table, recipe, sample, drawn, sizes.pack_rows), recipe)

    ranking = pack("rank", rows * RANK_SHARE)
    spent, counted = sum(p.size for p in ranking), sum(p.rows for p in ranking)
    overhead *= len(ranking)
    row_bytes = max(spent - overhead, spent / 4) / max(counted, 1)
    wanted = (budget * FILL - spent - overhead) / row_bytes / (1 + 3 / math.sqrt(counted + 1))
    while wanted >= sizes.least_rows / 2:
        estimating = pack("estimate", wanted)
        size = sum(p.size for p in estimating)
        if spent + size <= budget:
            return recipe, estimating + ranking
        wanted = min(wanted, sum(p.rows for p in estimating)) * FILL * (budget - spent) / size
    return None, []


def _try(
    executor: BuildExecutor,
    table: Table,
    known: pa.Table,
    recipe: Recipe,
    sizes: Sizes,
    share: float,
    count: int,
) -> tuple[Floats, float, int]:
    """Rough figures: the table's profile, the rows that the budget buys, and a pack's overhead.

    The `known` chunks stand for a table of which they are this `share`, and `count` are tried.
    """
    chunks = [table.by_id[chunk] for chunk in known["id"].to_pylist()]
    budget = _budget(table, (chunk.id for chunk in chunks), sizes) / share
    load = loads(table.layout, known, recipe)
    places = np.searchsorted(np.cumsum(load), (np.arange(count) + 0.5) / count * load.sum())
    usual = float(np.median(load[places]))
    likely = RANK_SHARE * sizes.budget * known["rows"].to_numpy().sum() / load.sum()
    rate = float(min(1, max(likely, LEAST_TRIAL_ROWS / usual), MOST_TRIAL_ROWS / usual))
    recipe = replace(recipe, rates={"rank": [rate], "estimate": [0.0]})
    by_id = executor.trial([chunks[place] for place in np.unique(places)], recipe)
    trials = [(by_id[chunks[p].id], load[p]) for p in places if chunks[p].id in by_id]
    if not trials:
        return np.zeros(0), 0, 0
    profile = np.mean([np.array(t.profile) / weight for t, weight in trials], axis=0)
    profile *= load.sum() / share
    row_bytes = max(sum(t.size for t, _ in trials) / max(sum(t.rows for t, _ in trials), 1), 0.5)
    overhead = max(t.overhead for t, _ in trials)
    return profile, min((budget * FILL - 2 * overhead) / row_bytes, profile[-1]), overhead
