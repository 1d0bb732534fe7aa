"""The jobs that a table is expected to get, as demands with weights.

Analysts seldom ask the same thing twice. They do keep to the same ids, labels, measures and spans
of time, in new combinations. So half the forecast is the recent jobs themselves, and half is their
parts dealt afresh. A guess from the columns alone stands in for about twenty jobs more, and is all
that a new table has.
"""

import random
from collections import Counter
from collections.abc import Collection, Iterator

from msgspec.structs import replace

from foresum.engine import quote
from foresum.model.plan import Function
from foresum.model.synopses.rollup import WHOLE, Demand, Measure, Way
from foresum.model.table import Column
from foresum.synopses.rollups.layout import can_measure, is_time
from foresum.synopses.samples.weights import names_a_thing

GUESSED_JOBS, DEALT = 20, 3000
MOST_GUESSED_MEASURES = 12
WINDOW = 0.25
"""Of the table, that a guessed job with a span of time reads."""
_EXTREMES: tuple[Function, ...] = ("min", "max")


def recombine(demands: list[Demand], labels: Collection[str]) -> Counter[Demand]:
    """`labels` are the columns with few values."""
    weights = Counter[Demand]()
    for demand in demands:
        weights[demand] += 0.5  # type: ignore[assignment]
    chance = random.Random(0)
    for _ in range(DEALT if demands else 0):
        ids, labelled, measured, timed = chance.choices(demands, k=4)
        keys = [key for key in ids.keys if key not in labels]
        keys += [key for key in labelled.keys if key in labels]
        dealt = replace(timed, keys=tuple(sorted(keys)), aggregates=measured.aggregates, bins=())
        weights[dealt] += 0.5 * len(demands) / DEALT  # type: ignore[assignment]
    return weights


def guess(
    columns: Collection[Column], keys: list[Column], labels: list[str], spans: dict[str, float]
) -> dict[Demand, float]:
    """Totals by the labels, alone or with one other key. `spans` is by ranged column."""
    flags = tuple(c.name for c in keys if c.name in labels and c.type == "BOOLEAN")
    groupings: dict[tuple[str, ...], float] = {tuple(labels): 4.0}
    for key in (key for key in keys if key.name not in labels and "DECIMAL" not in key.type):
        weight = 1.0 if names_a_thing(key.name) or key.type in ("VARCHAR", "DATE") else 0.3
        groupings |= {(key.name, *flags): weight, (key.name, *labels): 0.6 * weight}
    weights = {
        Demand("", grouping, aggregates, share, left): first * second * third
        for grouping, first in groupings.items()
        for aggregates, second in _measures(columns, spans, grouping == tuple(labels))
        for share, left, third in _times([c for c in columns if c.name in spans], spans)
    }
    total = sum(weights.values())
    return {demand: GUESSED_JOBS * weight / total for demand, weight in weights.items()}


def _measures(
    columns: Collection[Column], ranged: Collection[str], has_extremes: bool
) -> Iterator[tuple[tuple[tuple[Way, ...], ...], float]]:
    yield (), 1.0
    numbers = [c for c in columns if can_measure("avg", c.type) and not names_a_thing(c.name)]
    numbers = [c for c in numbers if c.name not in ranged][:MOST_GUESSED_MEASURES]
    for column in numbers:
        yield ((Way((), Measure("avg", f"t.{quote(column.name)}")),),), 1.0
    for column in *numbers, *(c for c in columns if c.name in ranged):
        for function in _EXTREMES if has_extremes else ():
            yield ((Way((), Measure(function, f"t.{quote(column.name)}")),),), 0.05


def _times(
    columns: list[Column], spans: dict[str, float]
) -> Iterator[tuple[float, tuple[tuple[str, int, float], ...], float]]:
    """All time; and by day or by hour in the time column that chunks follow most closely."""
    yield 1.0, (("", WHOLE, 0.0),), 0.3
    if times := [column.name for column in columns if is_time(column.type)]:
        name = min(times, key=spans.__getitem__)
        by_day, by_hour = (WINDOW * min(1.0, spans[name] / width) for width in (86_400, 3600))
        yield WINDOW, (("", WHOLE, by_day), (name, 86_400, 0.0), (name, 3600, 0.0)), 0.6
        yield WINDOW, (("", WHOLE, by_hour), (name, 3600, 0.0)), 0.1
