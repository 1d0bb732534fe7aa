"""Which rollups a table should have. No operator declares one.

The candidates are the key sets of the forecast jobs, each also with every label, and
always with the keys that come free. A survey of a few
chunks sizes them, and the greedy choice fills the budget. The present rollups stay unless the new
ones are clearly better, as every change costs a pass over the table.
"""

from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from foresum.engine import Engine, quote
from foresum.model.synopses.rollup import UNITS, WHOLE, Demand, Measure, Rollup
from foresum.model.synopses.synopsis import Choice
from foresum.model.table import Column
from foresum.scan.source import ChunkSource
from foresum.synopses.rollups import forecast
from foresum.synopses.rollups.bins import without_bins
from foresum.synopses.rollups.building import arrange, bucket_key, roll_up
from foresum.synopses.rollups.greedy import Chooser, Measures, Prices, Shape
from foresum.synopses.rollups.layout import can_be_key, is_time
from foresum.synopses.rollups.survey import Survey
from foresum.synopses.samples.packfile import encode_pack

FILL = 0.9
"""Of the budget, as sizes are only estimates."""
LABEL_VALUES, LABELS_RATIO = 64, 1 / 100
"""Labels have so few values in a chunk, and together so few groups."""
MOST_KEYS, MOST_SHAPES, MOST_MEASURES = 32, 400, 48
PACK_OVERHEAD = 8000
LEAST_IMPROVEMENT = 0.04
FIXED_ROWS, MOST_FIXED = 500_000, 0.01
"""Any job costs as much as a scan of so many rows, but at most this share of a small table's."""
SHARD_WORK, SHARD_CALLS = 0.2, 0.025
"""A read of shards costs this share of a scan of their files. To call all their holders costs the
second share, however few chunks are read."""
WINDOW_SECONDS, MERGING = 2 * 86_400, 0.7
"""Merged rows serve a window in spans of about this width. A merge of n chunks that follow each
other in time divides their rows by n to this power."""


def choose(engine: Engine, source: ChunkSource, choice: Choice, budget: float) -> list[Rollup]:
    """The most useful first. `budget` is in bytes."""
    choice = replace(choice, demands=list(filter(None, map(without_bins, choice.demands))))
    if choice.ranged is None or budget < 2 * PACK_OVERHEAD:
        return []
    tuning = choice.tuning
    present = [view for view, _ in choice.views if isinstance(view, Rollup)]
    ranged = tuple(c for c in choice.layout.columns if c.name in choice.ranged)
    keys = possible_keys(choice)
    sql = {c.name: f"t.{quote(c.name)}" for c in keys}
    buckets = {(c.name, w): bucket_key(c, w).sql for c in ranged if is_time(c.type) for w in UNITS}
    asked = {each[:2] for demand in choice.demands for each in demand.left}
    asked |= {(r.bucketed, r.width) for r in present}
    buckets = {b: text for b, text in buckets.items() if b[1] >= 3600 or b in asked}
    survey = Survey(
        engine, source, choice.layout, choice.chunks, [*sql.values(), *buckets.values()]
    )

    def ratios(shapes: list[Shape]) -> dict[Shape, float]:
        sets = [
            frozenset([*map(sql.__getitem__, s.keys), *([buckets[s[1:]]] if s.bucketed else [])])
            for s in shapes
        ]
        found = survey.ratios(sets)
        return {shape: found[each] for shape, each in zip(shapes, sets, strict=True)}

    def ratio(names: list[str]) -> float:
        return ratios([shape := Shape(frozenset(names), "", WHOLE)])[shape]

    alone = {column.name: ratio([column.name]) for column in keys}
    keys = sorted(
        (c for c in keys if alone[c.name] <= tuning.most_ratio), key=lambda c: alone[c.name]
    )
    labels: list[str] = []
    for name in (column.name for column in keys):
        is_few = alone[name] * survey.rows <= LABEL_VALUES * len(choice.chunks)
        labels += [name] if is_few and ratio([*labels, name]) <= LABELS_RATIO else []

    weights: dict[Demand, float] = dict(forecast.recombine(choice.demands, labels))
    weights |= forecast.guess(choice.layout.columns, keys, labels, choice.ranged)
    old = {shape_of(r): frozenset(map(Measure.of, r.measures)) for r in present}
    old = {shape: measures for shape, measures in old.items() if shape.keys <= sql.keys()}
    free = free_keys(survey, {column.name: sql[column.name] for column in keys})
    shapes = shapes_for(weights, {c.name: c for c in keys}, labels, set(buckets), free)
    sized = {s: r for s, r in ratios([*shapes, *old]).items() if r <= tuning.most_ratio or s in old}
    usable = survey.measures(measures_for(weights, choice.demands, old))
    old = {shape: frozenset(usable).intersection(each) for shape, each in old.items()}
    costs = {measure: found[1:] for measure, found in usable.items()}
    chooser = Chooser(weights, sized, costs, PACK_OVERHEAD / choice.rows, _prices(choice, sized))

    def defined(picks: dict[Shape, Measures]) -> list[Rollup]:
        kept = {shape_of(rollup): rollup for rollup in present if rollup.ranged == ranged}
        return [
            kept[shape]
            if shape in kept and old[shape] == wanted
            else Rollup(
                tuple(reversed([column for column in keys if column.name in shape.keys])),
                ranged,
                *shape[1:],
                tuple(usable[measure][0] for measure in sorted(wanted, key=repr)),
            )
            for shape, wanted in picks.items()
        ]

    room = budget / choice.rows
    if not choice.demands:
        return defined(chooser.choose(room * tuning.first_share, tuning.first_count))
    picks = chooser.choose(room, tuning.most_count)
    if size := _trial_size(engine, source, choice, defined(picks)):
        error = chooser.size(picks) * choice.rows / size
        picks = chooser.choose(room * FILL * min(max(error, 0.5), 2), tuning.most_count)
    judges = chooser.cost, chooser.cost_of_traffic
    is_better = all(cost(picks) < (1 - LEAST_IMPROVEMENT) * cost(old) for cost in judges)
    return defined(picks) if is_better or not old else present


def _prices(choice: Choice, ratios: Mapping[Shape, float]) -> Prices:
    tuning, spans = choice.tuning, choice.ranged or {}
    times = [spans[c.name] for c in choice.layout.columns if c.name in spans and is_time(c.type)]
    chunks = choice.size / choice.chunks[0].size

    def read(shape: Shape) -> float:
        span = spans[shape.bucketed] if shape.bucketed else min(times, default=0.0)
        merged = min(min(shape.width, WINDOW_SECONDS) / max(span, 1.0), chunks / 16)
        return float(ratios[shape] * tuning.row_work / max(merged, 1.0) ** MERGING)

    prices = Prices(min(FIXED_ROWS / choice.rows, MOST_FIXED), 1.0, {s: read(s) for s in ratios})
    has_shards = choice.rows >= tuning.least_sharded_rows
    return prices._replace(unaided=SHARD_WORK, calls=SHARD_CALLS) if has_shards else prices


def _trial_size(
    engine: Engine, source: ChunkSource, choice: Choice, rollups: list[Rollup]
) -> float:
    """Their bytes for the whole table, going by one chunk that is really rolled up."""
    chunk, size = choice.chunks[0], 0
    tables = roll_up(engine, source, choice.layout, chunk, rollups) if rollups else []
    for rollup, rows in zip(rollups, tables, strict=True):
        if rows is not None:
            whole, empty = (len(encode_pack(*arrange(rollup, [t]))) for t in (rows, rows[:1]))
            size += whole - empty
    return size / chunk.size * choice.size + PACK_OVERHEAD * len(rollups)


def shape_of(rollup: Rollup) -> Shape:
    return Shape(frozenset(column.name for column in rollup.keys), rollup.bucketed, rollup.width)


def possible_keys(choice: Choice) -> list[Column]:
    """Of a wide table, those that jobs have used, and then the first."""
    uses = Counter(key for demand in choice.demands for key in demand.keys)
    able = [
        c for c in choice.layout.columns if can_be_key(c) and c.name not in (choice.ranged or ())
    ]
    return sorted(able, key=lambda column: -uses[column.name])[:MOST_KEYS]


def free_keys(survey: Survey, keys: dict[str, str]) -> dict[str | None, set[str]]:
    """Those that add no rows beside a key, as a shop's town; under None, beside any.

    `keys` gives the SQL of each, from the fewest values to the most.
    """
    names = list(keys)
    free: dict[str | None, set[str]] = {None: {n for n in names if survey.follows(keys[n], None)}}
    for place, name in enumerate(names):
        free[name] = {n for n in names[:place] if survey.follows(keys[n], keys[name])}
    return free


def shapes_for(
    weights: Mapping[Demand, float],
    keys: dict[str, Column],
    labels: list[str],
    buckets: set[tuple[str, int]],
    free: dict[str | None, set[str]],
) -> list[Shape]:
    flags = [name for name in labels if keys[name].type == "BOOLEAN"]
    found: dict[Shape, float] = {}
    for demand, weight in weights.items():
        needed = frozenset(demand.keys).union(
            *(min((way.keys for way in ways), key=len) for ways in demand.aggregates)
        )
        by_keys = needed.union(*(ways[-1].keys for ways in demand.aggregates))
        for names in {needed, by_keys, needed.union(flags), needed.union(labels)}:
            names = names.union(*(free.get(name, ()) for name in (None, *names)))
            for bucketed, width, _ in demand.left if names <= keys.keys() else ():
                if not bucketed or (bucketed, width) in buckets:
                    shape = Shape(names, bucketed, width)
                    found[shape] = found.get(shape, 0.0) + weight
    return sorted(found, key=lambda shape: -found[shape])[:MOST_SHAPES]


def measures_for(
    weights: Mapping[Demand, float], demands: list[Demand], old: dict[Shape, Measures]
) -> set[Measure]:
    """One that few jobs have named is most likely one analyst's, with a constant of their own."""

    def named(demand: Demand) -> set[Measure]:
        return {way.measure for ways in demand.aggregates for way in ways if way.measure}

    uses = Counter(measure for demand in demands for measure in named(demand))
    common = {m for m, count in uses.most_common(MOST_MEASURES) if count > len(demands) / 100}
    return common.union(*(named(demand) for demand in weights if not demand.table), *old.values())
