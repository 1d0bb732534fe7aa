"""Keeping a table's thin shards up to date, beside its whole ones.

Thin shards are dealt, merged and restored like any others. But their facts tell only of the keys
that they hold, and bounds must allow for the largest key that they lack. So each span also has a
*census*: its key alone is dealt in full, and the workers report the most rows that one value has.
"""

import logging
from collections.abc import Callable
from math import ceil, inf, log2

from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.errors import DiskFull, OutOfMemory
from foresum.model.placement import COPIES
from foresum.model.shards import Design, Facts, Sharding, Shards, Span, tabulate
from foresum.model.synopsis import Choice, Synopsis
from foresum.model.table import Table
from foresum.synopses.shards.building import spans
from foresum.synopses.shards.building.calls import Chosen, Lesson
from foresum.synopses.shards.building.upkeep import Keeper, ShardExecutor, lesson_sample
from foresum.synopses.shards.dealing import MOST_BITS

CENSUS_ROWS = 3_000_000
"""One worker counts so many keys at a time."""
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
    ) -> None:
        """With `joined`, they are chosen again for those columns. Otherwise they stay the same."""
        self._executor, self._table, self._choice, tuning = executor, table, choice, choice.tuning
        self._room = tuning.thin_budget * tuning.total_budget * choice.size / COPIES
        self._wanted = list(now.thin)
        if now.ranged is None or not (choice.rows and self._room) or joined == ():
            self._wanted = []
        elif joined:
            read = [table.by_id[id] for id in now.summaries["id"].drop_null().to_pylist()]
            present = Chosen(now.shards.sharding, now.shards.design) if now.shards else None
            lesson = Lesson(*lesson_sample(now), [], present, self._room, joined=joined)
            if (chosen := executor.choose(read, choice, lesson)) and chosen.thin is not None:
                self._wanted = [_continued(each, now) for each in chosen.thin]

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
        for shards in self._wanted:
            if not shards.spans:
                publish(now)
            keeper = _ThinKeeper(self._executor, self._table.everything, now, inf, publish)
            now = keeper.keep(shards, 2 * self._room)
        return now


def _empty(sharding: Sharding) -> Shards:
    return Shards(sharding, (), (), tabulate([Facts()] * sharding.count))


def _continued(chosen: Chosen, now: Synopsis) -> Shards:
    """A generation stays unless its table has grown fourfold, or its spread rows now differ."""
    new = chosen.sharding
    for shards in now.thin:
        old = shards.sharding
        is_alike = abs(old.thin - new.thin) + abs(old.bits - new.bits) < 2
        if is_alike and (old.key, old.keeps_spread) == (new.key, new.keeps_spread):
            return replace(shards, design=chosen.design)
    return replace(_empty(new), design=chosen.design)


def _size(shards: Shards, table_rows: int) -> float:
    row_bytes = spans.row_bytes(shards) or shards.design.row_bytes
    return row_bytes * max(table_rows >> shards.sharding.thin, sum(s.rows for s in shards.spans))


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
        elif not (whole and whole.sharding.has_keys_of(sharding)):
            counted = (s if s.key_rows else self._counted(s, rows) for s in shards.spans)
            self._take(replace(shards, spans=tuple(counted)))
        return self.now

    def _counted(self, span: Span, rows: spans.Rows) -> Span:
        """Takes the span's census. If that fails, the next build tries again."""
        thin = self._shards.sharding
        assert thin.key
        keys = spans.planned(Design((thin.key,)), self._live([span]), rows)
        bits = min(max(ceil(log2(1 + keys.rows / CENSUS_ROWS)), 3), MOST_BITS)
        sharding = Sharding(spans.new_name(), thin.key, bits, thin.heavy, is_census=True)
        try:
            stored = self._executor.deal(_empty(sharding), keys)
        except (DiskFull, OutOfMemory) as error:
            log.warning("the rows of each %s are left uncounted: %s", thin.key.name, error)
            return span
        if stored.chunks != keys.chunks or len(stored.facts) < sharding.count:
            return span
        return replace(span, key_rows=max(1, *(each.key_rows for each in stored.facts.values())))

    def _take(self, shards: Shards) -> None:
        others = [each for each in self.now.thin if each.sharding != shards.sharding]
        thin = sorted(others + [shards] * bool(shards.spans), key=lambda each: each.sharding.name)
        self._shards, self.now = shards, replace(self.now, thin=tuple(thin))
