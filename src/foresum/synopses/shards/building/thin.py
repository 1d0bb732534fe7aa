"""Keeping a table's thin shards up to date, beside its whole ones.

Thin shards are dealt, merged and restored like any others. But their facts tell only of the keys
that they hold, and bounds must allow for the largest key that they lack. So each span also has a
*census*: its key and measures are dealt in full, and workers report the most that one key has.

The few keys that have far more rows are counted exactly by each job that they could mislead. A join
needs their rows in every table, so a table also keeps those of the other tables' large keys.
"""

import logging
from collections.abc import Callable, Iterable, Mapping
from math import ceil, inf, log2

import numpy as np
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.errors import DiskFull, OutOfMemory
from foresum.model.sql.types import is_numeric
from foresum.model.synopses.placement import COPIES
from foresum.model.synopses.shards import (
    Design,
    Facts,
    Sharding,
    Shards,
    Span,
    heavy_list,
    marks_in,
    tabulate,
)
from foresum.model.synopses.synopsis import Choice, Synopsis
from foresum.model.table import Table
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.samples.weights import names_a_thing
from foresum.synopses.shards import census
from foresum.synopses.shards.building import spans
from foresum.synopses.shards.building.calls import Chosen, Lesson
from foresum.synopses.shards.building.upkeep import Keeper, ShardExecutor, lesson_sample
from foresum.synopses.shards.dealing import MOST_BITS

CENSUS_ROWS, MOST_MEASURES = 2_000_000, 3
"""A worker counts so many rows at a time, and adds up the first few measures for each key."""
FEW_ROWS, SWOLLEN = 100, 4
"""Whole shards need a census only if the usual one's largest key has no more rows than that, and
another's has so many times more."""
log = logging.getLogger(__name__)


class ThinShards:
    """Chooses them at once, so that the whole shards can leave room, and builds them on `keep`."""

    def __init__(
        self,
        executor: ShardExecutor,
        table: Table,
        now: Synopsis,
        choice: Choice,
        joined: tuple[str, ...] | None,
        others_keys: Mapping[str, bytes] = {},
        seed: int | None = None,
    ) -> None:
        """With `joined`, they are chosen again for those columns. Otherwise they stay the same."""
        self._executor, self._table, self._choice, tuning = executor, table, choice, choice.tuning
        self._room = tuning.thin_budget * tuning.total_budget * choice.size / COPIES
        self._wanted, self._others_keys, self._is_chosen = list(now.thin), others_keys, bool(joined)
        if now.ranged is None or not (choice.rows and self._room) or joined == ():
            self._wanted = []
        elif joined:
            read = [table.by_id[id] for id in now.summaries["id"].drop_null().to_pylist()]
            present = Chosen(now.shards.sharding, now.shards.design) if now.shards else None
            lesson = Lesson(*lesson_sample(now), [], present, self._room, joined=joined)
            if (chosen := executor.choose(read, choice, lesson)) and chosen.thin is not None:
                self._wanted = [_continued(each, now, seed) for each in chosen.thin]

    @property
    def rest(self) -> Choice:
        """The choice, with the budget that thin shards leave."""
        choice, tuning = self._choice, self._choice.tuning
        taken = COPIES * sum(_size(each, choice.rows) for each in self._wanted) / (choice.size or 1)
        return replace(choice, tuning=replace(tuning, total_budget=tuning.total_budget - taken))

    def keep(self, now: Synopsis, publish: Callable[[Synopsis], object]) -> Synopsis:
        """Those that have far outgrown their room, as by a flood of null keys, are dropped."""
        wanted = {each.sharding for each in self._wanted}
        if any(each.sharding not in wanted for each in now.thin):
            now = replace(now, thin=tuple(each for each in now.thin if each.sharding in wanted))
        for shards in sorted(self._wanted, key=lambda each: each.sharding.keeps_spread):
            is_due = self._is_chosen and shards.sharding.keeps_spread
            own = self._with_large_keys(shards, now) if is_due else shards
            if own is not shards:
                now = replace(now, thin=tuple(s for s in now.thin if s.sharding != shards.sharding))
            if own:
                if not own.spans:
                    publish(now)
                keeper = _ThinKeeper(self._executor, self._table.everything, now, inf, publish)
                now = keeper.keep(own, 2 * self._room)
        return now

    def _with_large_keys(self, spread: Shards, now: Synopsis) -> Shards | None:
        """Gives a generation for the rows of null and of all the large keys, if there are any."""
        old = spread.sharding
        assert old.key
        name = old.key.name
        marks = marks_in(large_keys(now, [name])[name]) | marks_in(self._others_keys.get(name, b""))
        if not (marks or Summaries(self._table.layout, now.summaries).has_nulls(name)):
            return None
        if marks <= marks_in(old.heavy):
            return spread
        sharding = replace(old, name=spans.new_name(), heavy=heavy_list(marks))
        return replace(_empty(sharding), design=spread.design)


def large_keys(synopsis: Synopsis, names: Iterable[str]) -> dict[str, bytes]:
    """Gives `Entry.large_keys` for these columns."""
    found = {name: set[int]() for name in names}
    for shards in (synopsis.shards, *(s for s in synopsis.thin if not s.sharding.keeps_spread)):
        if shards and (key := shards.sharding.key) and key.name in found:
            found[key.name] |= shards.large_keys
    return {name: heavy_list(marks) for name, marks in found.items()}


def _empty(sharding: Sharding) -> Shards:
    return Shards(sharding, (), (), tabulate([Facts()] * sharding.count))


def _continued(chosen: Chosen, now: Synopsis, seed: int | None) -> Shards:
    """A generation stays unless its table has grown fourfold."""
    new = replace(chosen.sharding, seed=None if chosen.sharding.keeps_spread else seed)
    for shards in now.thin:
        old = shards.sharding
        is_alike = max(abs(old.thin - new.thin), abs(old.bits - new.bits)) < 2
        is_alike &= old.seed == new.seed
        if is_alike and (old.key, old.keeps_spread) == (new.key, new.keeps_spread):
            return replace(shards, design=chosen.design)
    return replace(_empty(new), design=chosen.design)


def _size(shards: Shards, table_rows: int) -> float:
    row_bytes = spans.row_bytes(shards) or shards.design.row_bytes
    return row_bytes * max(table_rows >> shards.sharding.thin, sum(s.rows for s in shards.spans))


def _tells_enough(whole: Shards, thin: Sharding) -> bool:
    """Whether the whole shards' facts would gain little from a census."""
    most = whole.fact("key_rows")
    return (
        whole.sharding.has_keys_of(thin)
        and most is not None
        and float(np.median(most)) * SWOLLEN > min(most.max(), FEW_ROWS * SWOLLEN)
    )


class _ThinKeeper(Keeper):
    def keep(self, shards: Shards, most_bytes: float) -> Synopsis:
        sharding, whole, rows = shards.sharding, self.now.shards, self.rows
        share = 0.5**sharding.thin
        for span in shards.spans:  # spread rows may add to the share
            if span.chunks <= ChunkSet(rows):
                share = max(share, span.rows / max(sum(map(rows.__getitem__, span.chunks)), 1))
        self.rows = {id: ceil(share * count) for id, count in rows.items()}
        shards = self.run(shards, inf)
        if sum(span.size for span in shards.spans) > most_bytes:
            self._take(replace(shards, spans=()))
        elif not (sharding.keeps_spread or (whole and _tells_enough(whole, sharding))):
            counted = (s if s.census else self._counted(s, rows) for s in shards.spans)
            self._take(replace(shards, spans=tuple(counted)))
        return self.now

    def _counted(self, span: Span, rows: spans.Rows) -> Span:
        """Takes the span's census. If that fails, the next build tries again."""
        thin = self._shards.sharding
        assert thin.key
        measures = [c for c in span.columns if is_numeric(c.type) and not names_a_thing(c.name)]
        columns = thin.key, *[column for column in measures if column != thin.key][:MOST_MEASURES]
        keys = spans.planned(Design(columns), self._live([span]), rows)
        bits = min(max(ceil(log2(1 + keys.rows / CENSUS_ROWS)), 3), MOST_BITS)
        sharding = Sharding(spans.new_name(), thin.key, bits, thin.heavy, is_census=True)
        try:
            stored = self._executor.deal(_empty(sharding), keys)
        except (DiskFull, OutOfMemory) as error:
            log.warning("the rows of each %s are left uncounted: %s", thin.key.name, error)
            return span
        if stored.chunks != keys.chunks or len(stored.facts) < sharding.count:
            return span
        return replace(span, census=census.conclude(stored.facts.values()))

    def _take(self, shards: Shards) -> None:
        others = [each for each in self.now.thin if each.sharding != shards.sharding]
        thin = sorted(others + [shards] * bool(shards.spans), key=lambda each: each.sharding.name)
        self._shards, self.now = shards, replace(self.now, thin=tuple(thin))
