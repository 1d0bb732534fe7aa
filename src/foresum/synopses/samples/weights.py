"""Which rows deserve a better chance of being sampled, decided from the summaries alone.

A column's scale is its mean magnitude over all rows, so each scaled column adds at most 1 to the
mean weight, and takes that share of the sample from the other columns. Columns that nobody sums,
or that a uniform sample serves as well, therefore get none.
"""

import re
from collections.abc import Callable

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.model.codec import ChunkSet
from foresum.model.synopses.synopsis import Recipe
from foresum.model.table import Layout
from foresum.native import Codes, compiled
from foresum.scan.pieces import Entries

Floats = npt.NDArray[np.float64]

LEAST_SKEW = 2.5
"""A column whose largest magnitude is under this many means is served well by a uniform sample."""
MOST_WILD = 1e-4
"""NaN and infinity outweigh everything, so a column with more of them than this is not scaled."""
MOST_COLUMNS = 8
"""Past this many, scaled columns share this much weight, so that counts keep their part."""
MOST_BOOSTED_VALUES = 64
BOOST = 0.5
"""A text value is boosted until it has this part of an even share."""
LEAST_BOOST = 1.5
MOST_DRIFT = 2.0
"""Weights are stale once fresh ones would give some rows over this many times their chance."""
LEAST_TURNOVER = 0.2
"""The share of the chunks that must have come or gone before weights are chosen again."""
HEAVIEST = 2.0**100
STEP = 1.125
"""The most by which `round_up` multiplies."""

_NAMES_A_THING = re.compile(
    r"(?i:(^|[\W_])(id|key|hash|uid|uuid|code|zip|ip|port|ts|timestamp|epoch|seq))$|[a-z](Id|ID|Key)$"
)


def names_a_thing(column: str) -> bool:
    """Whether it is named as ids and times are, which nobody adds up."""
    return bool(_NAMES_A_THING.search(column))


def choose_weights(
    layout: Layout,
    summaries: pa.Table,
    seed: int,
    skew: float = LEAST_SKEW,
    boost: float = LEAST_BOOST,
) -> Recipe:
    """A recipe with no rates yet."""
    rows = pc.sum(summaries["rows"]).as_py()
    scales, boosts, names = {}, {}, set(summaries.column_names)
    for i, column in enumerate(layout.columns):
        if f"mass{i}" in names and not names_a_thing(column.name):
            if scale := _scale(summaries, i, rows, skew):
                scales[column.name] = scale
        elif f"counts{i}" in names and (rare := _boosts(summaries, i, rows, boost)):
            boosts[column.name] = rare
    crowding = max(1.0, len(scales) / MOST_COLUMNS)
    scales = {name: scale * crowding for name, scale in scales.items()}
    boosts = dict(list(boosts.items())[:MOST_COLUMNS])
    return Recipe(seed, scales, {}, boosts, ChunkSet(summaries["id"].to_pylist()), has_blocks=True)


def is_stale(recipe: Recipe, layout: Layout, summaries: pa.Table) -> bool:
    """Whether the table has drifted so far from its weights that it is to be sampled afresh.

    That reads every chunk, so it waits until enough of them have changed to share the cost.
    """
    now, then = ChunkSet(summaries["id"].to_pylist()), recipe.chosen_for
    if len(now & then) > (1 - LEAST_TURNOVER) * max(len(now), len(then)):
        return False
    fresh, rows = choose_weights(layout, summaries, recipe.seed), _floats(summaries, "rows").sum()
    gains = [recipe.scales.get(name, np.inf) / scale for name, scale in fresh.scales.items()]
    for name, rare in fresh.boosts.items():
        old = recipe.boosts.get(name, {})
        gains += [weight / old.get(value, 1.0) for value, weight in rare.items()]
    # Columns that have fallen silent leave their part of the sample unused.
    planned = rows * (1 + min(len(recipe.scales), MOST_COLUMNS))
    gains.append(planned / loads(layout, summaries, recipe).sum())
    return max(gains) > MOST_DRIFT


def _floats(summaries: pa.Table, name: str) -> Floats:
    return as_floats(summaries[name])


def largest(summaries: pa.Table, i: int) -> Floats:
    """By chunk, the greatest magnitude in column `i`, NaN aside."""
    return np.maximum(*(np.abs(_floats(summaries, f"{end}{i}")) for end in ("min", "max")))


def _scale(summaries: pa.Table, i: int, rows: int, skew: float) -> float | None:
    if (
        summaries.schema.get_field_index(f"wild{i}") >= 0
        and _floats(summaries, f"wild{i}").sum() > MOST_WILD * rows
    ):
        return None
    # A sum's last bits depend on how its chunk was read, and a recipe must not.
    mean = float(f"{(_floats(summaries, f'mass{i}') / rows).sum():.9g}")
    return mean if 1e-300 < mean < largest(summaries, i).max() / skew else None


def _boosts(summaries: pa.Table, i: int, rows: int, least: float) -> dict[str, float]:
    values, counts = summaries[f"values{i}"], summaries[f"counts{i}"]
    if values.null_count:
        return {}
    pairs = pa.table({"value": pc.list_flatten(values), "count": pc.list_flatten(counts)})
    totals = pairs.group_by("value").aggregate([("count", "sum")]).sort_by("value")
    if len(totals) > MOST_BOOSTED_VALUES:
        return {}
    weights = BOOST * rows / max(len(totals), 2) / totals["count_sum"].to_numpy()
    named = zip(totals["value"].to_pylist(), weights.tolist(), strict=True)
    return {value: w for value, w in named if w >= least and "\0" not in value}


def loads(layout: Layout, summaries: pa.Table, recipe: Recipe) -> Floats:
    """By chunk, the sum of all scaled magnitudes and rows: roughly a bound on its total weight."""
    load = _floats(summaries, "rows")
    for i, column in enumerate(layout.columns):
        if column.name in recipe.scales:
            load = load + _floats(summaries, f"mass{i}") / recipe.scales[column.name]
    return load.astype(np.float32).astype(np.float64)  # as in `_scale`


def as_floats(values: pa.Array | pa.ChunkedArray) -> Floats:
    """Null counts as zero."""
    if not (values.null_count or pa.types.is_decimal(values.type)):
        return np.asarray(values.to_numpy(zero_copy_only=False), np.float64)
    floats: Floats = pc.cast(values, pa.float64(), safe=False).fill_null(0).to_numpy()
    return floats


def weigh(recipe: Recipe, count: int, entries: Callable[[str], Entries]) -> Floats:
    """The weight of each of `count` rows, before rounding. NaN weighs the most."""
    weights = np.ones(count)
    for name in (*recipe.scales, *recipe.boosts):
        values, codes = entries(name)
        if name in recipe.scales:
            with np.errstate(over="ignore"):
                each = np.abs(as_floats(values)) / recipe.scales[name]
        else:
            rare = recipe.boosts[name]
            places = pc.index_in(values, pa.array(rare.keys(), values.type)).fill_null(len(rare))
            each = np.array([*rare.values(), 1.0])[places.to_numpy()]
        if codes is None:
            np.maximum(weights, each, out=weights)
        else:
            _raise(weights, each, codes)
    return np.fmin(weights, HEAVIEST, out=weights)


@compiled
def _raise(weights: Floats, each: Floats, codes: Codes) -> None:
    for i in range(len(codes)):
        weight = each[codes[i]]
        weights[i] = max(weights[i], weight if weight == weight else HEAVIEST)


def round_up(weights: Floats) -> Floats:
    """To four significant bits, which a pack stores in under a byte a row."""
    fraction, exponent = np.frexp(weights)
    rounded: Floats = np.ldexp(np.ceil(fraction * 16) / 16, exponent)
    return rounded
