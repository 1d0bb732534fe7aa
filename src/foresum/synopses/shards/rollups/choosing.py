"""Which sharded rollups a table should have. No operator declares one.

They are for the jobs that the chunks' own rollups miss, which would otherwise read the shards. The
forecast, the candidates and the greedy choice are those of `rollups.choosing`, with other prices. A
candidate is sized on a sample of whole blocks, by how fast it still finds new groups there.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import reduce
from itertools import combinations
from operator import or_
from pathlib import Path

from msgspec.structs import replace

from foresum.engine import Engine
from foresum.fold.state import read_limbs
from foresum.model.synopses.rollup import WHOLE, Bins, Demand, Measure, Rollup
from foresum.model.synopses.shards import ShardedRollup
from foresum.model.synopses.synopsis import Choice
from foresum.scan.columns import is_inexact
from foresum.scan.source import ChunkSource
from foresum.synopses.rollups import choosing, forecast
from foresum.synopses.rollups.bins import key_sql, without_bins
from foresum.synopses.rollups.building import roll_up
from foresum.synopses.rollups.greedy import Chooser, Measures, Prices, Shape, left_by
from foresum.synopses.rollups.survey import Measured, Survey
from foresum.synopses.shards.building.calls import RollupLesson
from foresum.synopses.shards.building.spans import new_name
from foresum.synopses.shards.rollups.costs import LEAST_SPEEDUP, Costs
from foresum.synopses.shards.rollups.layout import columns_for
from foresum.synopses.shards.rollups.sampling import Sample, draw
from foresum.synopses.shards.segments import can_store

MOST_COUNT, MOST_LIMBS = 8, 8
"""Each rollup costs a build one more pass over the table."""
MOST_CORES, MOST_LABELS, MOST_SETS = 20, 5, 500
MOST_RATIO, NARROWING = 1 / 6, 8
"""Narrower buckets are tried if there is room for so many times the rows."""
BINNED_SHARE, BINNED_JOBS = 0.95, 3
"""A float's bins serve this share of the jobs that compare it, if there are so many."""
ROW_BYTES = 3.0
"""A row takes so many for its count, its time, its block and its largest key."""


def choose_rollups(
    engine: Engine, source: ChunkSource, choice: Choice, lesson: RollupLesson, folder: Path
) -> list[ShardedRollup]:
    """Gives the most useful first. To keep one, it gives it back unchanged.

    It samples the segments in that folder, and raises `NotFound` if there are none.
    """
    engine.use_time_zone("UTC")
    sample = draw(engine, folder, lesson)
    with source.reading(choice.chunks) as source:
        return _Choice(engine, source, choice, lesson, sample).run()


class _Choice:
    def __init__(
        self,
        engine: Engine,
        source: ChunkSource,
        choice: Choice,
        lesson: RollupLesson,
        sample: Sample,
    ) -> None:
        self._engine, self._source, self._choice, self._lesson = engine, source, choice, lesson
        self._time, self._sample = lesson.time.name if lesson.time else "", sample
        self._costs = Costs(choice.rows, lesson.holders)
        self._bins = _bins(choice.demands, [b for r, *_ in lesson.present for b in r.rollup.bins])
        self._demands = list(filter(None, (without_bins(d, self._bins) for d in choice.demands)))
        binned = [c for c in choice.layout.columns if any(b.column == c.name for b in self._bins)]
        keys = [c for c in choosing.possible_keys(choice) + binned if c.name in sample.names]
        keys = [c for c in keys if c != lesson.sharding.key]  # shards count it with no shuffle
        self._sql = {column.name: key_sql(column, self._bins) for column in keys}
        asked = [*self._sql.values(), *sample.blocks.values(), *sample.chunks.values()]
        self._survey = Survey(engine, source, choice.layout, choice.chunks, asked, sample.rows)
        alone = self._survey.ratios(frozenset([sql]) for sql in self._sql.values())
        self._values = {
            name: self._survey.rows * alone[frozenset([sql])] for name, sql in self._sql.items()
        }
        self._keys = sorted(keys, key=lambda column: self._values[column.name])

    def _ratios(self, sets: Iterable[Iterable[str]], within: str) -> list[float]:
        """Gives the share of the rows that each set of keys would keep, beside one more."""
        named = [frozenset([within, *map(self._sql.__getitem__, names)]) for names in sets]
        found = self._survey.projected(named, [self._sample.whole])
        return [found[each][0] for each in named]

    def run(self) -> list[ShardedRollup]:
        lesson, rows, labels = self._lesson, self._choice.rows, self._labels()
        weights = self._misses(forecast.recombine(self._demands, labels))
        present = {
            choosing.shape_of(each.rollup): (each, ratio, size)
            for each, ratio, size in lesson.present
            if self._is_current(each.rollup)
        }
        old = {s: frozenset(map(Measure.of, r.rollup.measures)) for s, (r, _, _) in present.items()}
        ratios = self._sized(weights, labels)
        ratios |= {shape: ratio for shape, (_, ratio, _) in present.items()}
        if not (weights and ratios):
            return []
        usable, places = self._measures(choosing.measures_for(weights, self._demands, old))
        old = {shape: frozenset(usable).intersection(each) for shape, each in old.items()}
        sizes = {measure: found[1:] for measure, found in usable.items()}
        reads = {shape: self._costs.read(ratio) for shape, ratio in ratios.items()}
        prices = Prices(self._costs.job / 2, 1.0, reads, ROW_BYTES, self._costs.calls)
        chooser = Chooser(weights, ratios, sizes, 0.0, prices)
        widening = sum(size for _, _, size in present.values()) / chooser.size(old) if old else 1.0
        picks = chooser.choose(lesson.room / rows / widening, MOST_COUNT)
        picks = self._paying(chooser, picks, old)
        if old and chooser.cost(picks) > (1 - choosing.LEAST_IMPROVEMENT) * chooser.cost(old):
            return [each for each, _, _ in present.values()]

        def defined(shape: Shape, wanted: Measures) -> ShardedRollup:
            if shape in old and wanted == old[shape]:
                return present[shape][0]
            measures = sorted(wanted, key=repr)
            rollup = Rollup(
                tuple(column for column in reversed(self._keys) if column.name in shape.keys),
                tuple(filter(None, [lesson.time])),
                *shape[1:],
                tuple(usable[measure][0] for measure in measures),
                tuple(bins for bins in self._bins if bins.column in shape.keys),
            )
            limbs = {j: places[each] for j, each in enumerate(measures) if each in places}
            sparse = [j for j, each in enumerate(measures) if usable[each][2] < 1]
            columns = columns_for(rollup, limbs, sparse)
            (dealt,) = self._ratios([shape.keys], self._sample.chunks[shape.width])
            return ShardedRollup(new_name(), rollup, columns, dealt, ratios[shape])

        return [defined(*pick) for pick in picks.items()]

    def _paying(
        self, chooser: Chooser, picks: dict[Shape, Measures], old: dict[Shape, Measures]
    ) -> dict[Shape, Measures]:
        """Leaves out the new ones that would not repay their builds, the worst first."""
        least, picks = self._costs.least_saving(self._choice.tuning), dict(picks)
        while new := [shape for shape in picks if picks[shape] != old.get(shape)]:
            savings = {shape: chooser.saving(picks, shape, LEAST_SPEEDUP) for shape in new}
            if savings[worst := min(savings, key=savings.__getitem__)] >= least:
                break
            del picks[worst]
        return picks

    def _is_current(self, rollup: Rollup) -> bool:
        has_keys = all(column.name in self._sql for column in rollup.keys)
        return has_keys and rollup.bucketed == self._time and set(rollup.bins) <= set(self._bins)

    def _labels(self) -> list[str]:
        """Gives the keys that have few values, and few groups together."""
        labels, widest = list[str](), self._sample.blocks[max(self._sample.blocks)]
        for name in (column.name for column in self._keys):
            is_binned = any(bins.column == name for bins in self._bins)
            if self._values[name] <= choosing.LABEL_VALUES and not is_binned:
                (ratio,) = self._ratios([[*labels, name]], widest)
                labels += [name] * (ratio <= choosing.LABELS_RATIO)
        return labels

    def _misses(self, weights: Counter[Demand]) -> dict[Demand, float]:
        """Gives those that the chunks' rollups miss, with the cost of what blocks would leave."""
        rollups = [view for view, _ in self._choice.views if isinstance(view, Rollup)]
        served = [(choosing.shape_of(r), frozenset(map(Measure.of, r.measures))) for r in rollups]
        misses = defaultdict[Demand, float](float)
        for demand, weight in weights.items():
            if all(2 * left_by(demand, *each) > demand.share for each in served):
                left = ("", WHOLE, self._costs.rest(demand.share)), *self._left(demand)
                misses[replace(demand, left=left, cuts=())] += weight
        return misses

    def _left(self, demand: Demand) -> Iterator[tuple[str, int, float]]:
        cuts = {(name, width): count for name, width, count in demand.cuts}
        if any(name != self._time for name, _ in cuts):
            return
        for width, rows in self._lesson.block_rows.items():
            count = cuts.get((self._time, width), 0)
            edges = count * rows / 2 / self._choice.rows if 0 <= count <= 2 else demand.share
            yield self._time, width, self._costs.rest(min(edges, demand.share))

    def _sized(self, weights: dict[Demand, float], labels: list[str]) -> dict[Shape, float]:
        """Gives the candidates' rows as a share of the table's."""
        sets, ratios = self._sets(weights, labels), dict[Shape, float]()
        most = min(MOST_RATIO, self._lesson.room / self._choice.rows / ROW_BYTES)
        for width, block in self._sample.blocks.items():
            found = dict(zip(sets, self._ratios(sets, block), strict=True))
            ratios |= {Shape(keys, self._time, width): r for keys, r in found.items() if r <= most}
            sets = [keys for keys in sets if found[keys] <= most / NARROWING]
        return ratios

    def _sets(self, weights: dict[Demand, float], labels: list[str]) -> list[frozenset[str]]:
        """Gives the keys of the candidates. Few are built, so each must serve many kinds of job.

        They are the usual jobs' larger keys, alone or in pairs, with any of the usual labels.
        """
        cores, asked = Counter[frozenset[str]](), Counter[str]()
        for demand, weight in weights.items():
            for pick in (0, -1):
                keys = set(demand.keys).union(*(ways[pick].keys for ways in demand.aggregates))
                if keys <= self._sql.keys():
                    cores[frozenset(keys.difference(labels))] += weight  # type: ignore[assignment]
                    asked.update(dict.fromkeys(set(demand.keys).intersection(labels), weight))
        usual = [keys for keys, _ in cores.most_common(MOST_CORES)]
        usual += [a | b for a, b in combinations(usual[: MOST_CORES // 2], 2)]
        names = [name for name, _ in asked.most_common(MOST_LABELS)]
        extras = [some for n in range(len(names) + 1) for some in combinations(names, n)]
        free = choosing.free_keys(self._survey, {c.name: self._sql[c.name] for c in self._keys})
        sets = (core.union(some) for core in usual for some in (*extras, labels))
        whole = (keys.union(*(free[name] for name in (None, *keys))) for keys in sets)
        return list(dict.fromkeys(whole))[:MOST_SETS]

    def _measures(
        self, wanted: set[Measure]
    ) -> tuple[dict[Measure, Measured], dict[Measure, list[int]]]:
        """Gives those that segments can hold, and the places of the limbs of each sum of floats."""
        usable, places = self._survey.measures(wanted), {}
        for measure, (aggregate, *_) in list(usable.items()):
            if measure.function == "avg" and is_inexact(aggregate):
                places[measure] = self._limbs(Rollup((), (), "", WHOLE, (aggregate,)))
            is_held = measure.function not in ("min", "max") or can_store(aggregate.type)
            is_spare = measure.function == "count" and replace(measure, function="avg") in usable
            if is_spare or not is_held or len(places.get(measure, ())) > MOST_LIMBS:
                del usable[measure]
        return usable, places

    def _limbs(self, total: Rollup) -> list[int]:
        seen, choice = {0}, self._choice
        for chunk in choice.chunks[:: max(len(choice.chunks) - 1, 1)]:
            for rows in filter(
                None, roll_up(self._engine, self._source, choice.layout, chunk, [total])
            ):
                seen.update(p for p, limb in read_limbs(rows, "sum0").items() if limb.any())
        return list(range(min(seen) - 1, max(seen) + 2))


def _bins(demands: list[Demand], present: list[Bins]) -> list[Bins]:
    """Gives bins for each float that jobs compare. The present ones stay if they serve as many."""
    asked, chosen = defaultdict[str, list[Bins]](list), []
    for bins in (bins for demand in demands for bins in demand.bins):
        asked[bins.column].append(bins)
    for own in (own for own in asked.values() if len(own) >= BINNED_JOBS):
        counts, least = Counter(own), BINNED_SHARE * len(own)
        common = [bins for bins, _ in counts.most_common()]
        widening = (reduce(or_, common[: end + 1]) for end in range(len(common)))
        chosen += [next(b for b in (*present, *widening) if sum(map(b.serves, own)) >= least)]
    return chosen
