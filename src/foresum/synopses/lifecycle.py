"""Bringing a table's synopsis up to date, from whatever there is of it.

The first build, a refresh, a repair and a new choice of views are all the same steps. They differ
only in what is found to be there already, so each costs only what is missing.
"""

from collections import defaultdict
from functools import partial
from hashlib import blake2b

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from foresum.model.codec import ChunkSet, encode
from foresum.model.rollup import Demand
from foresum.model.synopsis import Choice, Pack, Synopsis, View
from foresum.model.table import Table
from foresum.model.tuning import RollupTuning
from foresum.rollups.layout import ranged_columns
from foresum.samples import layers
from foresum.samples.build import build as build_samples
from foresum.samples.draw import SAMPLES
from foresum.samples.executor import BuildExecutor, Sizes
from foresum.samples.update import compact
from foresum.synopses.kinds import KINDS

MOST_GROWTH = 4
"""Views are chosen again once the table has grown so many times, as its budget has."""


class Wanted(Struct, frozen=True):
    seed: int
    rollups: bool = True
    demands: list[Demand] = []
    """Of recent jobs."""
    review: bool = False
    """Whether to choose views again, though the table is as it was."""
    tuning: RollupTuning = RollupTuning()


def build(
    executor: BuildExecutor, table: Table, wanted: Wanted, sizes: Sizes, previous: Synopsis | None
) -> Synopsis:
    """`previous` must be of a table with the same columns."""
    packs = previous.packs if previous else []
    samples = previous and replace(previous, packs=[p for p in packs if p.part in SAMPLES])
    synopsis = build_samples(executor, table, wanted.seed, sizes, samples)
    chunks = ChunkSet(synopsis.summaries["id"].drop_null().to_pylist())
    size = sum(table.by_id[chunk].size for chunk in chunks)
    if previous and not wanted.review and size <= MOST_GROWTH * previous.chosen_at:
        views, ranged, chosen_at = previous.views, previous.ranged, previous.chosen_at
    else:
        ranged, chosen_at = (
            ranged_columns(table.layout, synopsis.summaries) if wanted.rollups else None,
            size,
        )
        present = list(_sizes(previous.views, packs).items()) if previous else []
        rows = int(np.sum(synopsis.summaries["rows"].drop_null().to_numpy()))
        choice = Choice(
            table.layout,
            [],
            size,
            rows,
            wanted.seed,
            ranged,
            wanted.demands,
            present,
            wanted.tuning,
        )
        readable = [table.by_id[chunk] for chunk in chunks]
        views = {_name(view): view for view in executor.choose(readable, choice)} if rows else {}
    packs = _update(executor, table, chunks, views, packs, sizes)
    views = _within_budget(views, packs, size, wanted.tuning)
    packs = synopsis.packs + [pack for pack in packs if pack.part in views]
    return replace(synopsis, packs=packs, views=views, ranged=ranged, chosen_at=chosen_at)


def _name(view: View) -> str:
    return blake2b(encode(view), digest_size=8).hexdigest()


def _sizes(views: dict[str, View], packs: list[Pack]) -> dict[View, int]:
    return {view: sum(p.size for p in packs if p.part == name) for name, view in views.items()}


def _within_budget(
    views: dict[str, View], packs: list[Pack], size: int, tuning: RollupTuning
) -> dict[str, View]:
    room, kept = {view_type: kind.budget(tuning) * size for view_type, kind in KINDS.items()}, {}
    for name, (view, taken) in zip(views, _sizes(views, packs).items(), strict=True):
        if 0 < taken <= room[type(view)]:
            kept[name] = view
            room[type(view)] -= taken
    return kept


def _update(
    executor: BuildExecutor,
    table: Table,
    chunks: ChunkSet,
    views: dict[str, View],
    packs: list[Pack],
    sizes: Sizes,
) -> list[Pack]:
    """The packs of `views`, for those of `chunks` that have them or can be read."""
    order = partial(layers.order_of, table)
    found = executor.find([p for p in packs if p.part in views and p.chunks.intersect(chunks)])
    lacking = {(name, n): chunks for name, view in views.items() for n in range(view.layers)}
    for pack in found:
        lacking[pack.part, pack.layer] -= pack.chunks
    wanted: dict[int, dict[str, View]] = defaultdict(dict)
    for (name, _), ids in lacking.items():
        for chunk in ids:
            wanted[chunk][name] = views[name]
    counts, orders = executor.derive(wanted), []
    for (name, layer), ids in lacking.items():
        derived = [chunk for chunk in ids if name in counts.get(chunk, ())]
        rows = np.array([counts[chunk][name][layer] for chunk in derived], np.float64)
        runs = layers.cut(rows, sizes.view_rows) if derived else []
        orders += [order(name, layer, ChunkSet(derived[run])) for run in runs]
    packs = found + executor.pack(orders, views)
    return compact(executor, packs, chunks, sizes.view_rows, order, views)
