"""The steps of building a synopsis. A `BuildExecutor` does the work, in this process or on workers.

1. Summarise every chunk. If there are samples already and they can be updated, that is all.
   Otherwise choose weights from the summaries.
2. Try a few chunks, to learn roughly what rate the budget buys.
3. Draw every chunk at a generous rate. The drawn rows wait where they were drawn.
4. Pack the ranking sample. That tells how many rows a rate gives, and what a row costs.
5. Pack the estimating sample, at the rate that fills the rest of the budget with a margin.

So the recipe is fixed without a look at the estimating sample. Should that overrun the budget in
spite of the margin, it is packed again at a lower rate, for all chunks alike.
"""

import math
from collections.abc import Iterable

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.synopsis import Pack, Recipe, Sample, Synopsis
from foresum.model.table import Chunk, Table
from foresum.samples import layers
from foresum.samples.executor import BuildExecutor, Sizes
from foresum.samples.summary import complete
from foresum.samples.update import update
from foresum.samples.weights import Floats, choose_weights, is_stale, loads

RANK_SHARE = 0.25
FILL = 0.95
"""The part of the budget that a build aims at. The rest lets the table change a little."""
SLACK = 1.3
"""How far the trial may fall short of the rate that the budget buys."""
MOST_GROWTH = 6
"""A table is sampled afresh once its shallowest layer is this many times its planned size."""
TRIAL_CHUNKS, TRIAL_ROWS = 8, 40_000


def build(
    executor: BuildExecutor, table: Table, seed: int, sizes: Sizes, previous: Synopsis | None
) -> Synopsis:
    """`previous` must be of a table with the same columns."""
    summaries = _summaries(executor, table, previous)
    known = summaries.filter(summaries["id"].is_valid())
    if not len(known) or not known["rows"].to_numpy().any():
        return Synopsis(summaries)
    row_bytes = sum(chunk.size for chunk in table.chunks) / known["rows"].to_numpy().sum()
    sizes = replace(sizes, pack_rows=min(sizes.pack_rows, math.ceil(sizes.pack_bytes / row_bytes)))
    if (
        previous
        and (recipe := previous.recipe)
        and recipe.seed == seed
        and _can_draw(table, known, recipe, sizes)
        and not is_stale(recipe, table.layout, known)
    ):
        packs = update(
            executor, table, ChunkSet(known["id"].to_pylist()), recipe, previous.packs, sizes
        )
        if _still_suits(table, packs, sizes):
            return Synopsis(summaries, recipe, packs)
    return Synopsis(summaries, *_sample(executor, table, known, seed, sizes))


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
    """Whether the packs are within the budget, and the shallowest layer is still shallow."""
    shallowest = sum(pack.rows for pack in packs if (pack.part, pack.layer) == ("rank", 0))
    planned = sizes.shallowest_rows * RANK_SHARE / (1 - RANK_SHARE)
    size, budget = sum(pack.size for pack in packs), _budget(table, layers.chunks_of(packs), sizes)
    return 0 < size <= budget and shallowest <= MOST_GROWTH * planned


def _budget(table: Table, chunks: Iterable[int], sizes: Sizes) -> float:
    return sizes.budget * sum(table.by_id[chunk].size for chunk in chunks)


def _summaries(executor: BuildExecutor, table: Table, previous: Synopsis | None) -> pa.Table:
    parts, done = [], set()
    if previous and "id" in previous.summaries.column_names:
        parts = [previous.summaries.filter(previous.summaries["id"].is_valid())]
        done = set(parts[0]["id"].to_pylist())
    parts += executor.summarise([chunk for chunk in table.chunks if chunk.id not in done])
    parts = [part for part in parts if len(part)]
    found = pa.concat_tables(p.select(parts[-1].column_names) for p in parts) if parts else None
    return complete(found, pa.array(table.ids), table.summaries)


def _sample(
    executor: BuildExecutor, table: Table, known: pa.Table, seed: int, sizes: Sizes
) -> tuple[Recipe | None, list[Pack]]:
    chunks = [table.by_id[chunk] for chunk in known["id"].to_pylist()]
    budget = _budget(table, (chunk.id for chunk in chunks), sizes)
    recipe = choose_weights(table.layout, known, seed)
    guess, rows, overhead = _try(
        executor, chunks, loads(table.layout, known, recipe), recipe, budget
    )
    if rows < sizes.least_rows:
        return None, []
    generous = min(layers.rate_for(guess, SLACK * rows), _most_rate(table, known, recipe, sizes))
    rows = min(rows, float(layers.rows_at(guess, generous)))
    recipe = replace(
        recipe, rates={"rank": [generous * RANK_SHARE], "estimate": [generous * (1 - RANK_SHARE)]}
    )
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
    executor: BuildExecutor, chunks: list[Chunk], load: Floats, recipe: Recipe, budget: float
) -> tuple[Floats, float, int]:
    """Rough figures: the table's profile, the rows that the budget buys, and a pack's overhead."""
    marks = (np.arange(TRIAL_CHUNKS) + 0.5) / TRIAL_CHUNKS * load.sum()
    places = np.searchsorted(np.cumsum(load), marks)
    rate = min(1.0, TRIAL_ROWS / float(np.median(load[places])))
    recipe = replace(recipe, rates={"rank": [rate], "estimate": [0.0]})
    by_id = executor.trial([chunks[place] for place in np.unique(places)], recipe)
    trials = [(by_id[chunks[p].id], load[p]) for p in places if chunks[p].id in by_id]
    if not trials:
        return np.zeros(0), 0, 0
    profile = np.mean([np.array(t.profile) / weight for t, weight in trials], axis=0) * load.sum()
    row_bytes = max(sum(t.size for t, _ in trials) / max(sum(t.rows for t, _ in trials), 1), 0.5)
    overhead = max(t.overhead for t, _ in trials)
    return profile, min((budget * FILL - 2 * overhead) / row_bytes, profile[-1]), overhead
