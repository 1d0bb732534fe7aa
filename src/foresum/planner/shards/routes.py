"""Which way a job on shards should take to be ready soonest, chosen before anything is read.

The catalog tells roughly what share of the shards a job needs. One that needs most of them, or
whose exact answer is quick, goes straight to that. One with a few large groups tries the stored
samples, and a top N of very many groups is scouted. Any other has waves.
"""

import re
from collections import Counter
from collections.abc import Mapping
from math import inf
from typing import Literal, NamedTuple

import numpy as np
import pyarrow as pa

from foresum.engine import quote
from foresum.estimate.gamma import Floats
from foresum.estimate.pointers.outlook import cost_of_pointers
from foresum.estimate.shards import (
    Prospect,
    Prospector,
)
from foresum.estimate.shards.digests import ranks_by_total, usual_bins
from foresum.estimate.shards.estimator import LEAST_WORKERS
from foresum.estimate.shards.prospects import (
    FEW_GROUPS,
    MANY_GROUPS,
    SMALL_WAVE,
    Spread,
    can_sample,
)
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.plan import Plan
from foresum.model.sql.types import INTEGERS, is_moment
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.planner.composite.graphs import most_values
from foresum.planner.context import Context
from foresum.planner.scans.sweep import usual_urgent_wait
from foresum.planner.shards.reads import CROWD, ShardReads
from foresum.scheduler.machines import Machine
from foresum.scheduler.placement import without
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.shards.effort import USUAL_VALUES
from foresum.synopses.shards.scouting import contest_of
from foresum.synopses.shards.texts import long_texts

LEAST_GAIN = 3
"""A job has waves only if its exact answer costs so many times as much as the first would."""
POINTERS_GAIN = 4
"""Pointers are tried on a guess only if the shards should cost so many times as much."""
WAVE_DELAY, SAMPLES_DELAY = 1, 4
"""A wave, and reads of samples, pay only if the exact answer takes so many of `quick_scan`."""
DISTINCT_EFFORT = 5
"""With the merging of its ids, a distinct count may take so many times its predicted reads. If
those are quick, it has one wave and holds nothing back."""
PREVIEW_DELAY = 25
"""A job that no wave should make ready has one for show, if it takes so many of `quick_scan`."""
SCOUTED_CHEAPLY, SCOUTED_TOTALS, CLEAR_ROWS = 10**5, 10**7, 1000
"""Scouts pay if so many groups are possible: those that read few leaves, and those that read all.
The second also need winners with so many rows in each shard."""
RARE_HITS = 0.02
"""A total to which under this share of the rows add is read from few leaves."""
TINY_WAVE = 1 / 40
"""This share of the shards costs no more than samples, and takes one round where they take two."""
SOME_CHUNKS, SOME_ROWS = 64, 500
"""A column's values are guessed from the summaries of so many chunks, or so many lookup rows."""
MOST_PROSPECT = 0.75
"""Waves hold back the other shards if they are guessed to need at most this share."""
LONG_SHOT, LONG_SHOT_GROUPS, LONG_SHOT_SECONDS = 16, 10**6, 2.0
"""The guess can be tenfold too high. So in a crowd a job tries the smallest wave up to the first
guess, unless it has more groups than the second, or takes fewer machine seconds than the third."""
SOME_WORKERS = 32
"""A pool of more is large, and its pace is judged from about so many."""
TEXT_EFFORT = 10
"""Work on long texts may take so many times a plain scan of their files."""
BIN_SECONDS = 2e-6
"""To send a bin of a quantile's digest to the planner, and to estimate from it there."""
QUICK = "the exact answer costs little more than an estimate"
_LOOKED_UP, _LABELS = re.compile(r'(l\d+)\."c(\d+)"'), {"VARCHAR", "BOOLEAN", *INTEGERS}


class Route(NamedTuple):
    way: Literal["exact", "samples", "waves", "preview"]
    """A preview is one wave that holds nothing back."""
    why: str = ""
    share: float | None = None
    """Waves are guessed to need this share of the shards. It is None if they have little hope."""
    groups: float = inf
    has_scouts: bool = False
    """Whether the exact read is to wait for scouts, once any samples have been tried."""
    patience: float = 0.0
    """Samples are waited for so many seconds longer, as the exact read may be far slower."""


class ShardRoutes:
    def __init__(self, context: Context, shards: ShardReads) -> None:
        self._context, self._shards, self._request = context, shards, context.source.job.request
        self.may_stop = bool(self._request.deadline or self._request.max_cost)
        """Such a job needs some answer soon, however wide."""
        self._known: tuple[object, dict[str, Machine]] = None, {}
        """The usable machines when it last looked, and those of them that hold shards."""

    def choose(self, now: float, can_estimate: bool, least: int) -> Route:
        """A wave has `least` shards or more."""
        if self._is_unpriced():
            prospect = self._prospect()
            share = prospect.shards if can_estimate and prospect.shards <= MOST_PROSPECT else None
            why = "they will tell what its texts cost"
            scan = self._shards.path.files_cpu / (self._context.dispatcher.pool.speed(now) or 1.0)
            return Route("samples", why, share, prospect.groups, patience=TEXT_EFFORT * scan)
        delay = WAVE_DELAY / (DISTINCT_EFFORT if self._context.plan.counts_distinct else 1)
        if self.is_quick(now, min(delay, WAVE_DELAY / 2)):
            return Route("exact", QUICK)
        prospect = self._prospect()
        route = (
            self._by_need(prospect, least, now) if can_estimate else self._unbounded(prospect, now)
        )
        if can_estimate and prospect.groups <= LONG_SHOT_GROUPS and self.has_gap():
            way: Literal["samples", "waves"] = (
                "samples" if route.way == "samples" else "waves"
            )  # nothing else is quicker
            return Route(way, route.why, route.share or 1.0, prospect.groups)
        if route.way != "samples" and self.is_quick(now, delay):  # they cost far less than a wave
            return Route("exact", QUICK)
        if route.way != "exact" and self._are_bins_slower(prospect, now):
            route = route._replace(share=None) if route.way == "samples" else Route("exact", QUICK)
        if not self._is_worth_scouting(prospect, now):
            return route
        first = Route("samples", route.why) if route.way == "samples" else Route("exact")
        return first._replace(has_scouts=True)

    def _are_bins_slower(self, prospect: Prospect, now: float) -> bool:
        """Whether one process would take longer over a wave's digests than the pool over all rows.

        In a crowd the pool's time is worth more.
        """
        if not (bins := usual_bins(self._context.plan, prospect.groups)) or self.may_stop:
            return False
        seconds = BIN_SECONDS * bins * min(len(self.holders(now)), LEAST_WORKERS)
        return seconds > self.exact_seconds(now) and not self.is_contended(now)

    def _is_unpriced(self) -> bool:
        """Whether it works on long texts, which may cost as much from shards as from files."""
        source, plan = self._context.source, self._context.plan
        if not (source.synopsis and source.synopsis.recipe and plan.has_aggregates):
            return False
        is_sampled = plan.outer is None and not plan.counts_distinct and not contest_of(plan)
        return is_sampled and bool(long_texts(plan, source.table, source.synopsis))

    def _by_need(self, prospect: Prospect, least: int, now: float) -> Route:
        synopsis = self._context.source.synopsis
        has_hope = prospect.shards <= MOST_PROSPECT or (prospect.shards < 1 and self.has_gap())
        share = prospect.shards if has_hope else None
        route, is_quick = (
            Route("waves", "", share, prospect.groups),
            self.is_quick(now, WAVE_DELAY / 2),
        )
        waved = prospect._replace(shards=max(prospect.shards, least / self._shards.total))
        is_cheap = waved.shards <= (SMALL_WAVE if self.is_crowded else TINY_WAVE)
        is_cheap |= is_quick or (share is None and self.is_quick(now, SAMPLES_DELAY))
        if not is_cheap and self._should_ask_a_wave(waved, least, now):
            return route._replace(share=None)
        if not is_cheap and synopsis and self._suits_samples(waved, synopsis, now):
            why = "they should make it ready for less than shards"
            return route._replace(way="samples", why=why)
        if share is not None or self.may_stop:
            return route._replace(way="preview" if is_quick else "waves")
        if self._is_long_shot(prospect, least, now):
            return route
        preview = PREVIEW_DELAY * self._context.shared.tuning.planner.quick_scan
        is_light = prospect.shards < inf and prospect.groups < SCOUTED_CHEAPLY
        if is_light and not self.is_crowded and self.exact_seconds(now) > preview:
            return route._replace(way="preview")
        return Route("exact", "its groups are too small for a sample")

    def _should_ask_a_wave(self, prospect: Prospect, least: int, now: float) -> bool:
        """Whether the smallest wave is to say if the samples would do, as the guess is often wrong.

        In a crowd, samples that fail have taken two turns in the queues, and may have cost more
        than all the shards. See journal/design/estimates/waves-or-samples.md.
        """
        plan, synopsis = self._context.plan, self._context.source.synopsis
        is_tiny = least <= TINY_WAVE * self._shards.total and not self.may_stop
        suits = bool(is_tiny and synopsis and prospect.suits_samples(plan, synopsis))
        return suits and self.is_contended(now)

    def _suits_samples(self, prospect: Prospect, synopsis: Synopsis, now: float) -> bool:
        """By themselves, or by the row groups that they point at."""
        plan, shards = self._context.plan, self._shards
        if prospect.suits_samples(plan, synopsis):
            return True
        job = plan, self._request, self._context.source.table, synopsis, shards.chunks
        cost = cost_of_pointers(*job, prospect.rate, prospect.groups)
        if cost.cpu == inf or not (some := next(iter(self.holders(now).values()), None)):
            return False
        by_shards = min(prospect.shards, 1) * shards.total * shards.seconds(some)
        return POINTERS_GAIN * costs.machine_seconds(some.hello.machine, *cost) < by_shards

    def _is_long_shot(self, prospect: Prospect, least: int, now: float) -> bool:
        """Such a wave takes the place of the trial with which a job in a crowd begins."""
        has_hope = prospect.shards <= LONG_SHOT and prospect.groups <= LONG_SHOT_GROUPS
        has_rivals = self._context.shared.crowd() >= CROWD
        if not (has_hope and has_rivals and least <= SMALL_WAVE * self._shards.total):
            return False
        return self.exact_seconds(now) * len(self.holders(now)) > LONG_SHOT_SECONDS

    def _unbounded(self, prospect: Prospect, now: float) -> Route:
        plan, synopsis = self._context.plan, self._context.source.synopsis
        may_do = prospect.groups <= MANY_GROUPS
        if not plan.counts_distinct:
            may_do = bool(
                synopsis and self._suits_samples(prospect._replace(shards=inf), synopsis, now)
            )
        is_useful = self.may_stop or (may_do and can_sample(plan, self._request))
        is_due = plan.has_aggregates and is_useful and not self.is_quick(now, SAMPLES_DELAY)
        return Route("samples" if is_due else "exact", "shards cannot bound this query")

    def _is_worth_scouting(self, prospect: Prospect, now: float) -> bool:
        plan, bar = self._context.plan, self._context.shared.tuning.planner.scouting_bar
        if self.may_stop or not contest_of(plan) or self.is_quick(now, SAMPLES_DELAY):
            return False
        if ranks_by_total(plan):
            is_rare = prospect.hits < RARE_HITS
            rows = 1 / prospect.hits if is_rare and prospect.hits else CLEAR_ROWS * prospect.hits
            is_vast = prospect.groups > bar * (SCOUTED_CHEAPLY if is_rare else SCOUTED_TOTALS)
            is_clear = prospect.rows > bar * rows * self._shards.total
            is_whole = bool(self._shards.path.read.sole_key)  # each shard then keeps only its top
            return is_vast and is_clear and not is_whole and prospect.shards > SMALL_WAVE
        has_totals = any(each.function not in ("min", "max") for each in plan.aggregates)
        return prospect.groups > bar * (MANY_GROUPS if has_totals else SCOUTED_CHEAPLY)

    # Costs

    @property
    def is_crowded(self) -> bool:
        return self._context.shared.crowd() > self._context.shared.tuning.planner.crowd

    def is_queued(self, now: float) -> bool:
        """Whether any further read would only wait behind others, and lengthen their queues."""
        patience = self._context.shared.tuning.planner.direct_wait
        return usual_urgent_wait(self.holders(now), now) > patience

    def is_busy(self, now: float) -> bool:
        return self.is_crowded or self.is_queued(now)

    def is_contended(self, now: float) -> bool:
        """In a large pool it is from a crowd's first few jobs on, before any queue shows it."""
        return self._context.dispatcher.pool.is_crowded or self.is_busy(now)

    def holders(self, now: float) -> dict[str, Machine]:
        usable, held = self._context.dispatcher.usable(now), self._shards.catalog.held
        if self._known[0] is not usable:
            self._known = usable, without(usable, sorted(usable.keys() - held))
        return self._known[1]

    def exact_seconds(self, now: float, shards: int = 0) -> float:
        """Predicts how long an idle pool would take over so many shards, or those that are left."""
        machines = list(self.holders(now).values())
        some = machines[:: 1 + len(machines) // SOME_WORKERS]
        pace = sum(1 / self._shards.seconds(machine) for machine in some)
        left = shards or self._shards.total - len(self._shards.done)
        return left * len(some) / (pace * len(machines) or 1)

    def is_quick(self, now: float, delay: float) -> bool:
        """A large or crowded pool's time is worth more than a job's own short wait."""
        tuning = self._context.shared.tuning.planner
        worth = max(1.0, len(self.holders(now)) / SOME_WORKERS)
        worth *= LEAST_GAIN if self.is_crowded else 1
        return worth * self.exact_seconds(now) < delay * tuning.quick_scan and not self.has_gap()

    def has_gap(self) -> bool:
        """Whether a shard has no holder left. The exact answer then needs all the files."""
        catalog = self._shards.catalog
        gone = catalog.held.keys() - self._context.dispatcher.pool.machines.keys()
        return any(gone.issuperset(catalog.holders[s]) for name in gone for s in catalog.held[name])

    def _prospect(self) -> Prospect:
        source, plan, chunks = self._context.source, self._context.plan, self._shards.chunks
        spread = spread_of(source.table, (source.synopsis or source.table).summaries, plan, chunks)
        spread = spread._replace(shares=shares_in_lookups(plan, source.lookups))
        return Prospector(plan, self._shards.catalog, chunks, spread).prospect(self._request)


@np.errstate(all="ignore")
def spread_of(table: Table, summaries: pa.Table, plan: Plan, chunks: ChunkSet) -> Spread:
    first, last = table.ids.searchsorted([chunks.min(), chunks.max()])
    oldest = Summaries(table.layout, summaries[first : first + 1])
    newest = Summaries(table.layout, summaries[: last + 1][-SOME_CHUNKS:])
    seconds = {
        name: abs(newest.seconds(name).high.max() - oldest.seconds(name).low.min())
        for name in plan.columns
        if is_moment(newest.types[name])
    }
    means = {
        name: np.nansum(newest.table[mass].to_numpy()) / np.nansum(newest.rows)
        for name in plan.columns
        if (mass := newest.name("mass", name))
    }
    return Spread({name: _values_of(newest, name) for name in plan.columns}, seconds, means=means)


def _values_of(known: Summaries, name: str) -> float | None:
    """A text whose values most chunks do not list has too many of them."""
    listed = known.name("values", name) if known.types[name] == "VARCHAR" else None
    is_unlisted = listed and 2 * known.table[listed].null_count > len(known.table)
    return USUAL_VALUES if is_unlisted else most_values(known, name)


def shares_in_lookups(plan: Plan, lookups: Mapping[str, pa.Table]) -> dict[str, Floats]:
    """Gives `Spread.shares` for the keys that are a lookup's column with a few values."""
    shares = {}
    for key in plan.keys:
        if not ((found := _LOOKED_UP.fullmatch(key.sql)) and key.type in _LABELS):
            continue
        for name, rows in lookups.items():
            is_its = f"{quote(name)} AS {found[1]}(" in plan.joins
            if is_its and len(rows) and int(found[2]) < rows.num_columns:
                some = rows.column(int(found[2]))[:SOME_ROWS].to_pylist()
                counts = np.sort([*Counter(some).values()])[::-1]
                if len(counts) <= FEW_GROUPS:
                    shares[key.sql] = counts / len(some)
    return shares
