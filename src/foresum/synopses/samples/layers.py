"""Cutting a sample into nested layers, and each layer into packs."""

import math
from collections.abc import Iterable, Mapping
from hashlib import blake2b
from itertools import pairwise
from typing import cast

import numpy as np

from foresum.model.codec import ChunkSet, encode
from foresum.model.synopses.synopsis import Pack, Recipe, Sample
from foresum.model.table import READER_EDITION, Table
from foresum.synopses.samples.draw import RATES
from foresum.synopses.samples.weights import Floats

LAYER_RATIO = 4


def rows_at(profiles: Floats, rate: float) -> Floats:
    """The expected rows at `rate`, for one profile or for each of many."""
    above = min(max(int(np.searchsorted(RATES, rate)), 1), len(RATES) - 1)
    share = (rate - RATES[above - 1]) / (RATES[above] - RATES[above - 1])
    rows: Floats = profiles[..., above - 1] * (1 - share) + profiles[..., above] * share
    return rows


def rate_for(profile: Floats, rows: float) -> float:
    """The rate at which `rows` are expected, or 1 if there are not so many."""
    return float(np.interp(rows, profile, RATES))


def nest(profile: Floats, deepest: float, shallowest_share: float) -> list[float]:
    """Rates that rise to `deepest`, from one that keeps `shallowest_share` of its rows."""
    steps = max(0, round(math.log(1 / shallowest_share, LAYER_RATIO)))
    rows = float(rows_at(profile, deepest)) * np.geomspace(shallowest_share, 1, steps + 1)
    return [*(rate_for(profile, count) for count in rows[:-1]), deepest]


def rates_of(recipe: Recipe, pack: Pack) -> tuple[float, float]:
    """A pack holds the rows whose priority is at least the first, and below the second."""
    rates = [0.0, *recipe.rates[cast(Sample, pack.part)]]
    return rates[pack.layer], rates[pack.layer + 1]


def cut(sizes: Floats, most: float) -> list[slice]:
    """Runs of neighbours, of about equal total size, and about `most` at most.

    Neighbouring chunks are alike in time, so a filter on time tends to prune whole packs.
    """
    total = max(float(sizes.sum()), 1.0)
    place = (np.cumsum(sizes) - sizes / 2) * math.ceil(total / most) // (total + 1)
    starts = [0, *(np.flatnonzero(np.diff(place)) + 1).tolist(), len(sizes)]
    return [slice(a, b) for a, b in pairwise(starts) if b > a]


def orders(
    table: Table,
    recipe: Recipe,
    sample: Sample,
    profiles: Mapping[int, list[float]],
    most_rows: int,
) -> list[Pack]:
    """The packs of every layer of a sample, for the chunks in `profiles`."""
    ids = sorted(profiles)
    by_chunk = np.array([profiles[chunk] for chunk in ids])
    expected = [rows_at(by_chunk, rate) for rate in recipe.rates[sample]]
    return [
        order(table, recipe, sample, layer, ChunkSet(ids[run]))
        for layer, added in enumerate(np.diff(expected, axis=0, prepend=0))
        for run in cut(added, most_rows)
    ]


def order(table: Table, recipe: Recipe, sample: str, layer: int, chunks: ChunkSet) -> Pack:
    rates = rates_of(recipe, Pack("", sample, layer, chunks, 0, 0, ()))
    return order_of(
        table, sample, layer, chunks, (recipe.seed, recipe.scales, recipe.boosts, rates)
    )


def order_of(table: Table, part: str, layer: int, chunks: ChunkSet, how: object = None) -> Pack:
    """A pack yet to be written. Its id follows from all that decides its rows."""
    own, shapes = [table.by_id[id] for id in chunks], table.layout.shapes
    files = [(c.id, c.path, c.fingerprint, c.stamps, c.shape, c.logged) for c in own]
    reading = (
        table.layout.columns,
        table.reader,
        [shapes[n] for n in sorted({c.shape for c in own})],
    )
    what = READER_EDITION, table.name, reading, part, layer, how, files
    return Pack(blake2b(encode(what), digest_size=12).hexdigest(), part, layer, chunks, 0, 0, ())


def chunks_of(packs: Iterable[Pack]) -> ChunkSet:
    return ChunkSet().union(*(pack.chunks for pack in packs))
