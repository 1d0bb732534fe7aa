"""Bringing a table's synopsis up to date, from whatever there is of it.

The first build, a refresh, a repair and a new choice of views are all the same steps. They differ
only in what is found to be there already, so each costs only what is missing.

1. If weights or views are to be chosen, summarise a *pilot* of a few chunks, and choose from it.
2. Read each chunk that lacks anything, once: for its summary, its views and its candidate rows.
3. Pack the views.
4. Draw the samples from the candidates, by weights that come from all the summaries.
5. Merge the rollups of neighbouring chunks.
6. Meanwhile, bring the shards up to date. They are chosen from the samples.
7. Bring the sharded rollups up to date, while the others are merged.

Each part is published as soon as it exists. A long first build leaves the views until the samples
are stored, and derives them in the reading that deals the shards. A very long one does steps 2 and
3 in *waves*, newest chunks first, and until its last wave it publishes thin samples of what it has
read.
"""

import logging
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, CancelledError, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from hashlib import blake2b
from operator import is_
from threading import Lock

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace

from foresum.model.codec import ChunkSet, encode
from foresum.model.errors import Unavailable
from foresum.model.synopses.placement import COPIES
from foresum.model.synopses.rollup import Demand, Rollup
from foresum.model.synopses.synopsis import Choice, Pack, Recipe, Synopsis, View
from foresum.model.table import READER_EDITION, Table
from foresum.model.tuning import RollupTuning
from foresum.synopses.kinds import KINDS
from foresum.synopses.rollups.layout import ranged_columns
from foresum.synopses.rollups.merging import merged_packs
from foresum.synopses.rollups.spans import merged_part
from foresum.synopses.samples import build as samples
from foresum.synopses.samples import layers
from foresum.synopses.samples.calls import Reading
from foresum.synopses.samples.draw import SAMPLES
from foresum.synopses.samples.executor import BuildExecutor, Harvest, Sizes
from foresum.synopses.samples.summary import complete
from foresum.synopses.samples.update import LEEWAY, compact
from foresum.synopses.shards.building.thin import ThinShards
from foresum.synopses.shards.building.upkeep import ShardExecutor, keep_shards
from foresum.synopses.shards.rollups.upkeep import keep_rollups
from foresum.tables.summaries import rows_at

log = logging.getLogger(__name__)

MOST_GROWTH = 4
"""Views are chosen again once the table has grown so many times, as its budget has."""
ENOUGH_SAMPLE_BYTES, ENOUGH_KEY_BYTES = 1e9, 128e6
"""A large table's row samples and key samples take under twice this, whatever their budgets. The
rows that an estimate needs do not grow with its table, and shards serve the jobs that need more."""
EARLY_SHARE = 1 / 16
"""A build that adds less to what has been read is published only when it is done."""
LAG_SECONDS = 1.0
"""Finished views or shards are published alone if the others take so much longer."""
LEAST_PILOT, MOST_PILOT, PILOT_SHARE = 4, 32, 1 / 64
PILOT_BYTES, MOST_PILOT_SHARE = 32 << 20, 1 / 16
"""A pilot of small chunks has more of them, or it would miss the rare values that weigh most."""


class Wanted(Struct, frozen=True):
    seed: int
    rollups: bool = True
    demands: list[Demand] = []
    """Of recent jobs."""
    review: bool = False
    """Whether to choose views again, though the table is as it was."""
    tuning: RollupTuning = RollupTuning()
    joined: tuple[str, ...] | None = None
    """If this is given, thin shards are chosen again, for joins on these columns."""
    others_keys: dict[str, bytes] = {}
    """They then also keep the rows of these keys, which are large in other tables."""
    thin_seed: int | None = None


def build(
    executor: BuildExecutor,
    shards: ShardExecutor,
    table: Table,
    wanted: Wanted,
    sizes: Sizes,
    previous: Synopsis | None,
) -> Synopsis:
    """`previous` must have been carried over to this version of the table."""
    old = trusted(previous or Synopsis(table.summaries), table)
    if wanted.rollups and (tuning := wanted.tuning).total_budget:
        size = _size(table, table.everything)
        sizes = replace(sizes, budget=_thinned(sizes.budget, size, ENOUGH_SAMPLE_BYTES))
        key_budget = _thinned(tuning.key_budget, size, ENOUGH_KEY_BYTES)
        wanted = replace(wanted, tuning=replace(tuning, key_budget=key_budget))
    return _Build(executor, table, wanted, sizes, old).run(shards)


def _thinned(share: float, size: int, enough: float) -> float:
    """It falls by halves, so a growing table is sampled afresh only each time that it doubles."""
    while share * size >= 2 * enough:
        share /= 2
    return share


def trusted(synopsis: Synopsis, table: Table) -> Synopsis:
    """Of an older edition's, only the row samples: they give no exact answer, and prune nothing."""
    if synopsis.edition == READER_EDITION:
        return synopsis
    summaries = complete(None, pa.array(table.ids), table.summaries)
    packs = [pack for pack in synopsis.packs if pack.part in SAMPLES]
    return Synopsis(summaries, synopsis.recipe, packs, edition=READER_EDITION)


class _Build:
    def __init__(
        self, executor: BuildExecutor, table: Table, wanted: Wanted, sizes: Sizes, old: Synopsis
    ) -> None:
        self._executor, self._table, self._wanted, self._sizes = executor, table, wanted, sizes
        self._now = old
        """What jobs could use so far. It has the old views until the new ones can replace them."""
        self._sharded = old
        """Only its shards count. They are kept apart, as another thread builds them."""
        self._joined = wanted.joined
        self._publishing = Lock()
        self._published: tuple[object, ...] = (None,)
        self._known: pa.Table | None = None
        """The summaries of the chunks that have been read."""
        self._read = ChunkSet()
        self._keep(_fitted(old.summaries, table))
        self._views, self._ranged, self._chosen_at = old.views, old.ranged, old.chosen_at
        self._old_views = old.views
        self._outgoing: Synopsis | None = old
        """Its rollups are published beside the new ones, until those have been merged."""
        self._packs: list[Pack] = []
        """Of those views."""
        self._is_growing = False
        """Whether it has enough to show early. A repair has not, nor has a small append."""

    def run(self, shards: ShardExecutor) -> Synopsis:
        old, table, seed = self._now, self._table, self._wanted.seed
        unread, size = table.everything - self._read, _size(table, table.everything)
        guess = old.recipe if old.recipe and samples.lasts(old.recipe, seed) else None
        is_first = guess is None
        is_review = self._wanted.review or size > MOST_GROWTH * old.chosen_at
        self._executor.expect_samples([table.by_id[chunk] for chunk in unread if is_first])
        if unread and (is_first or is_review):
            self._pilot(unread)
        is_long = self._executor.is_long([table.by_id[chunk] for chunk in unread])
        defers_views = is_review and is_first and is_long and self._wanted.rollups and not old.views
        if is_review:
            is_wanted = self._wanted.rollups
            self._ranged = ranged_columns(table.layout, self._now.summaries) if is_wanted else None
        choose = self._chooser(size)
        is_long_review = is_review and not unread and self._executor.is_long(table.chunks)
        if is_review and not (defers_views or is_long_review):
            self._adopt(choose(), size)
        with ThreadPoolExecutor(1) as thread:
            deferred = thread.submit(choose) if defers_views else None
            if unread and is_first and self._known is not None:
                guess = samples.guess(self._executor, table, self._known, seed, self._sizes)
            self._read_all(self._readings(unread, guess), shows_samples=is_first)
        if self._known is not None:
            had = self._now.recipe, [pack for pack in self._now.packs if pack.part in SAMPLES]
            self._take(samples.build(*self._sampling(self._known), had))
        else:
            self._take((None, []))
        self._publish()
        self._executor.expect_samples([])
        if deferred:
            self._adopt(deferred.result(), size)
            self._executor.derive_while_dealing(self._read, self._views)

        def finish_views() -> None:
            try:
                if is_long_review:  # the shards are sorted meanwhile, as a choice takes one worker
                    self._adopt(choose(), size)
                if deferred or is_long_review:
                    self._read_all(self._readings(ChunkSet(), None), shows_samples=False)
                packed.set_result(None)
            finally:
                packed.cancel()
            packs = [pack for pack in self._now.packs if not pack.spans] + self._merged_rollups()
            self._now, self._outgoing = replace(self._now, packs=packs), None

        def shard(now: Synopsis, choice: Choice) -> None:
            try:
                self._shard(shards, now, choice, is_review)
            finally:
                self._executor.derive_while_dealing((), {})
            with suppress(CancelledError):
                packed.result()  # as sharded rollups are for the jobs that the views miss
            if not packed.cancelled():
                args = self._whole(), self._choice(size), is_review, self._show_shards
                self._sharded = keep_rollups(shards, table, *args)

        packed = Future[None]()
        self._side_by_side(finish_views, partial(shard, self._now, self._choice(size)))
        taken = sum(pack.size for pack in self._now.packs)
        taken += COPIES * sum(s.size for each in self._sharded.generations for s in each.all_spans)
        if self._sharded.shards and taken > self._wanted.tuning.total_budget * size:
            args = self._whole(), self._choice(size), False, self._show_shards
            self._sharded = keep_rollups(shards, table, *args)  # the views proved larger
            self._shard(shards, self._whole(), self._choice(size), False)
        return self._whole()

    def _read_all(self, readings: dict[int, Reading], shows_samples: bool) -> None:
        for number, wave in enumerate(waves := self._waves(readings), 1):
            self._read_wave({chunk: readings[chunk] for chunk in wave})
            if number == len(waves):
                break
            self._publish()
            if shows_samples and self._known is not None:
                self._take(samples.build_provisional(*self._sampling(self._known)))
                self._publish()
        self._compact_views()
        self._is_growing |= self._now.views != self._old_views  # so that no later fault loses them
        self._publish()

    def _side_by_side(self, *chains: Callable[[], None]) -> None:
        """Each chain has steps that end with idle workers, which the other then uses."""
        if not self._executor.is_parallel:
            for chain in chains:
                chain()
            return
        with ThreadPoolExecutor(len(chains)) as threads:
            wait(running := list(map(threads.submit, chains)), return_when=FIRST_COMPLETED)
            if wait(running, LAG_SECONDS).not_done:
                self._publish()
        for each in running:
            each.result()

    def _shard(
        self, executor: ShardExecutor, now: Synopsis, choice: Choice, is_review: bool
    ) -> None:
        publish = self._show_shards
        jobs = [demand.footprint for demand in self._wanted.demands if demand.footprint]
        joined, self._joined = self._joined, None
        keys, seed = self._wanted.others_keys, self._wanted.thin_seed
        thin = ThinShards(executor, self._table, now, choice, joined, keys, seed)
        now = keep_shards(executor, self._table, now, thin.rest, jobs, is_review, publish)
        self._sharded = thin.keep(now, publish)

    def _show_shards(self, sharded: Synopsis) -> None:
        self._sharded = sharded
        self._publish(at_once=True)

    def _keep(self, summaries: pa.Table) -> None:
        self._now, ids = replace(self._now, summaries=summaries), summaries["id"]
        self._read = ChunkSet(ids.drop_null().to_numpy().tolist())
        places = np.flatnonzero(ids.is_valid().to_numpy())
        self._known = rows_at(summaries, places) if self._read else None

    def _read_chunks(self, readings: dict[int, Reading]) -> Harvest:
        before, harvest = len(self._read), self._executor.read(readings)
        if harvest.summaries:  # only the rows from the first of them on are made anew
            found, table, old = (
                pa.concat_tables(harvest.summaries, promote_options="default"),
                self._table,
                self._now.summaries,
            )
            start = int(table.ids.searchsorted(found["id"].to_numpy().min()))
            rest = complete(found, pa.array(table.ids[start:]), old.slice(start))
            self._keep(pa.concat_tables([old[:start], rest], promote_options="permissive"))
        self._is_growing |= len(self._read) - before > EARLY_SHARE * before
        return harvest

    def _pilot(self, unread: ChunkSet) -> None:
        """Spread evenly by bytes. It goes on, with more, until it has seen a row."""
        count = int(np.clip(PILOT_SHARE * len(unread), LEAST_PILOT, MOST_PILOT))
        enough = PILOT_BYTES * len(unread) // max(_size(self._table, unread), 1)
        count = max(count, min(enough, int(MOST_PILOT_SHARE * len(unread))))
        while unread:
            ids = [c.id for c in self._executor.handy([self._table.by_id[id] for id in unread])]
            ends = np.cumsum([self._table.by_id[chunk].size + 1 for chunk in ids])
            places = np.searchsorted(ends, (np.arange(count) + 0.5) / count * ends[-1])
            pilot = ChunkSet(ids[place] for place in places)
            self._read_chunks(dict.fromkeys(pilot, Reading(summarise=True)))
            if self._known is not None and self._known["rows"].to_numpy().any():
                return
            unread, count = unread - pilot, 2 * count

    def _choice(self, size: int) -> Choice:
        table, wanted, now = self._table, self._wanted, self._now
        rows = int(np.sum(now.summaries["rows"].drop_null().to_numpy()))
        return Choice(
            table.layout,
            [],
            size,
            rows,
            wanted.seed,
            self._ranged,
            [replace(demand, uses=(), footprint=None) for demand in wanted.demands if demand.left],
            list(_sizes(now.views, now.packs).items()),
            [use for demand in wanted.demands for use in demand.uses],
            wanted.tuning,
        )

    def _chooser(self, size: int) -> Callable[[], list[View] | None]:
        """Gives a call that chooses by what is known now. Its result is None if nothing is read."""
        choice, read = self._choice(size), self._read

        def choose() -> list[View] | None:
            if not (chunks := [self._table.by_id[chunk] for chunk in read]):
                return None
            return self._executor.choose(chunks, choice) if choice.rows else []

        return choose

    def _adopt(self, views: list[View] | None, size: int) -> None:
        names = {view: name for name, view in self._now.views.items()}  # one may have shed a layer
        self._views = {names.get(view) or _name(view): view for view in views or ()}
        self._chosen_at = 0 if views is None else size

    def _readings(self, unread: ChunkSet, guess: Recipe | None) -> dict[int, Reading]:
        """For each chunk that lacks a summary or a view."""
        everything = self._table.everything
        old = [p for p in self._now.packs if p.part in (*SAMPLES, *self._views)]
        old = [pack for pack in old if pack.chunks.intersect(everything)]
        found = self._executor.find(old) if old else []
        self._packs = [pack for pack in found if pack.part in self._views]
        ids = {pack.id for pack in found}
        lost = layers.chunks_of(p for p in old if p.part in SAMPLES and p.id not in ids)
        views: dict[int, dict[str, View]] = {chunk: {} for chunk in unread}
        for (name, _), chunks in self._lacking().items():
            for chunk in chunks:
                views.setdefault(chunk, {})[name] = self._views[name]
        return {
            chunk: Reading(True, guess, own)
            if chunk in unread or (guess and chunk in lost)
            else Reading(views=own)
            for chunk, own in views.items()
        }

    def _lacking(self) -> dict[tuple[str, int], ChunkSet]:
        """By view and layer."""
        views, everything = self._views.items(), self._table.everything
        lacking = {(name, n): everything for name, view in views for n in range(view.layers)}
        for pack in self._packs:
            lacking[pack.part, pack.layer] -= pack.chunks
        return lacking

    def _waves(self, readings: dict[int, Reading]) -> list[list[int]]:
        """Each is as large as all before it, so that what is done for every wave stays cheap."""
        ids = sorted(readings, reverse=True)
        if not ids or self._now.views.keys() - self._views.keys():
            return [ids] if ids else []
        first = self._executor.first_wave([self._table.by_id[chunk] for chunk in ids])
        return [ids[start:end] for start, end in _doubling(first, len(ids))]

    def _read_wave(self, readings: dict[int, Reading]) -> None:
        counts = self._read_chunks(dict(sorted(readings.items()))).counts
        if self._views:
            self._publish()
        orders, order = [], partial(layers.order_of, self._table)
        for (name, layer), ids in self._lacking().items():
            if made := [c for c in ids if name in counts.get(c, ())]:
                rows = np.array([counts[c][name][layer] for c in made], np.float64)
                runs = layers.cut(rows, self._sizes.view_rows)
                orders += [order(name, layer, ChunkSet(made[run])) for run in runs]
        if orders:
            orders.sort(key=lambda pack: -len(pack.chunks))  # those take the longest to gather
            self._packs += self._executor.pack(orders, self._views)
            if self._now.views.keys() <= self._views.keys():
                self._show_views()

    def _compact_views(self) -> None:
        order, most = partial(layers.order_of, self._table), self._sizes.view_rows
        everything = self._table.everything
        self._packs = compact(self._executor, self._packs, everything, most, order, self._views)
        self._show_views()

    def _merged_rollups(self) -> list[Pack]:
        """Jobs lose only time without these, so the build goes on if they cannot be made."""
        merged: list[Pack] = []
        try:
            for packs in merged_packs(
                self._executor, self._table, self._now, self._sizes.view_rows
            ):
                merged += packs
        except Unavailable as error:
            log.warning("some rollups of %s are not merged: %s", self._table.name, error)
        return merged

    def _show_views(self) -> None:
        size, tuning = _size(self._table, self._read), self._wanted.tuning
        is_settled = self._views is self._old_views and not self._wanted.review
        views = _within_budget(
            self._views, self._packs, size * (LEEWAY if is_settled else 1), tuning
        )
        kept = {*SAMPLES, *map(merged_part, views)}
        packs = [pack for pack in self._now.packs if pack.part in kept]
        packs += [p for p in self._packs if p.part in views and p.layer < views[p.part].layers]
        self._now = replace(
            self._now, packs=packs, views=views, ranged=self._ranged, chosen_at=self._chosen_at
        )

    def _sampling(self, known: pa.Table) -> tuple[BuildExecutor, Table, pa.Table, int, Sizes]:
        return self._executor, self._table, known, self._wanted.seed, self._sizes

    def _take(self, drawn: samples.Samples) -> None:
        others = [pack for pack in self._now.packs if pack.part not in SAMPLES]
        self._now = replace(self._now, recipe=drawn[0], packs=drawn[1] + others)

    def _whole(self) -> Synopsis:
        names = "shards", "next_shards", "unsharded_at", "thin"
        return replace(self._now, **{name: getattr(self._sharded, name) for name in names})

    def _publish(self, at_once: bool = False) -> None:
        with self._publishing:
            parts = self._now, self._sharded.shards, self._sharded.next_shards, self._sharded.thin
            is_due = (at_once or self._is_growing) and not all(map(is_, parts, self._published))
            if is_due and self._executor.publish(self._with_outgoing(self._whole()), at_once):
                self._published = parts

    def _with_outgoing(self, now: Synopsis) -> Synopsis:
        if (old := self._outgoing) is None or set(old.ranged or ()) != set(now.ranged or ()):
            return now
        views = {n: v for n, v in old.views.items() if isinstance(v, Rollup) and n not in now.views}
        parts = {*views, *map(merged_part, views)}
        packs = [pack for pack in old.packs if pack.part in parts]
        return replace(now, views=now.views | views, packs=now.packs + packs)


def _fitted(summaries: pa.Table, table: Table) -> pa.Table:
    """With a row for each of the table's chunks, and `id`."""
    if "id" not in summaries.column_names:
        return complete(None, pa.array(table.ids), table.summaries)
    ids = summaries["id"]
    if len(ids) == len(table.ids) and pc.all(pc.equal(ids, table.ids), min_count=0).as_py():
        return summaries
    return complete(summaries.filter(ids.is_valid()), pa.array(table.ids), table.summaries)


def _doubling(first: int, count: int) -> Iterator[tuple[int, int]]:
    start, end = 0, first
    while 2 * end <= count:
        yield start, end
        start, end = end, 2 * end
    yield start, count


def _size(table: Table, chunks: ChunkSet) -> int:
    return int(table.sizes[np.isin(table.ids, chunks.to_array())].sum())


def _name(view: View) -> str:
    return blake2b(encode(view), digest_size=8).hexdigest()


def _sizes(views: dict[str, View], packs: list[Pack]) -> dict[View, int]:
    return {view: sum(p.size for p in packs if p.part == name) for name, view in views.items()}


def _within_budget(
    views: dict[str, View], packs: list[Pack], size: float, tuning: RollupTuning
) -> dict[str, View]:
    room, kept = {view_type: kind.budget(tuning) * size for view_type, kind in KINDS.items()}, {}
    for name, view in views.items():
        own, shed = [pack for pack in packs if pack.part == name], KINDS[type(view)].shed
        while (taken := sum(p.size for p in own if p.layer < view.layers)) > room[type(view)]:
            if not shed or view.layers == 1:
                break
            view = shed(view)
        if 0 < taken <= room[type(view)]:
            kept[name] = view
            room[type(view)] -= taken
    return kept
