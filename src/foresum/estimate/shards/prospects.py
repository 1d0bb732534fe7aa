"""How large a sample a job should need, guessed from the catalog before anything is read.

The guess decides whether a job has waves, and sizes the first. No bound rests on it. It is made in
the planner's own process, so it matches the plan's canonical text and parses nothing.
"""

import re
from collections.abc import Iterator, Mapping
from functools import reduce
from math import exp, inf, log, prod
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.estimate.gamma import Floats
from foresum.estimate.readiness import VAST, targets_of
from foresum.estimate.shards.digests import as_totals, ranks_by_total
from foresum.estimate.shards.reach import by_bucket
from foresum.estimate.terms import aggregates_in, terms_of
from foresum.fold.answer import MOST_HEADLINES, MOST_POINTS
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.plan import Aggregate, Key, Plan
from foresum.model.sql.types import is_numeric
from foresum.model.synopses.excerpt import KEYS, KeySample
from foresum.model.synopses.shards import Sharding, Shards
from foresum.model.synopses.synopsis import Synopsis
from foresum.sql.expressions.expression import column
from foresum.synopses.shards import peaks
from foresum.synopses.shards.peaks import ROWS

SCORE = 2
CAUTION, KEY_ALLOWANCE, UNSEEN_ALLOWANCE = 3, 3.5, 14
"""The widest of a wave's bounds has about so many times its true variance, and allows for about so
many of the largest keys. That of an unseen group allows for more."""
SAMPLES_MARGIN, SMALL_WAVE, RANKED_GROUPS = 3, 0.1, 30_000
"""The samples must have so many times the rows that they are guessed to need. If a job needs over
that share of the shards, only ids need a margin, and may also serve a top N of so many groups."""
FEW_GROUPS, MANY_GROUPS = 64, 2_000
"""Samples cost the least for so few groups. Of so many, some are taken to stay unseen."""
USUAL_VALUES, USUAL_SHARE, HEADLINE_SHARE = 8, 0.15, 0.9
"""A key that nothing tells of has so many values, and a comparison keeps at least this share."""
SKEWED = 100
"""A column whose greatest value is so many times its mean weighs on the samples."""
TELLING = 30
"""Peaks tell how common a value is if the largest key is so many times a small one."""
_NAME = r't\."([^"]*)"'
_ITEM = re.compile(r"'([^']*)'|(-?\d{1,18})")
_ITEMS = rf"(?:{_ITEM.pattern})(?:, (?:{_ITEM.pattern})){{0,999}}+"
_LISTING = re.compile(rf"\({_NAME} (?:= |IN \()({_ITEMS})\)")
_COMPARISON = re.compile(rf"\({_NAME} [<>]=? -?\d")
_END = re.compile(rf"\({_NAME} ([<>])=? (-?\d+(?:\.\d+)?)\)")
_UNIT = re.compile(r"date_trunc\('(\w+)|AS (DATE)\)$")
_REMAINDER = re.compile(r"\(.* % ([1-9]\d{0,8})\)")
_SECONDS = {"second": 1, "minute": 60, "hour": 3_600, "day": 86_400, "DATE": 86_400}


def awaited(plan: Plan, request: Request) -> dict[int, Aggregate]:
    """Gives the aggregates whose bounds can hold up readiness."""
    targets = " ".join(plan.outputs[i].sql for i in targets_of(plan, request))
    return {i: plan.aggregates[i] for i in aggregates_in(targets, len(plan.aggregates))}


def can_sample(plan: Plan, request: Request) -> bool:
    """Whether the stored samples may be ready before the shards are all counted.

    They settle no extreme of a time or a text, and shards find extremes alone from few leaves.
    """
    wanted = awaited(plan, request).values()
    extremes = [each for each in wanted if each.function in ("min", "max")]
    return len(extremes) < len(wanted) and all(is_numeric(each.type) for each in extremes)


def can_estimate(plan: Plan, request: Request, sharding: Sharding) -> bool:
    """Whether shards may make the plan ready early, as far as its aggregates and keys tell."""
    terms, key = terms_of(as_totals(plan, sharding)), sharding.key
    if plan.outer is not None or plan.listing or not plan.has_aggregates:
        return False
    if key and any(each.sql == column("t", key.name).sql for each in plan.keys):
        return False
    is_whole = not (plan.keys or plan.filter)  # facts then tell which shard has a column's extreme
    told = {column("t", name).sql for name in plan.columns if is_whole}
    return all(
        terms.of[i] or (a.argument in told and a.function in ("min", "max") and is_numeric(a.type))
        for i, a in awaited(plan, request).items()
    )


class Prospect(NamedTuple):
    groups: float
    shards: float
    """This share of the shards should make the job ready. From 1 up, none would."""
    rate: float = inf
    """So should a sample that has this share of the rows, and more of those that weigh more."""
    rows: float = 0.0
    """The smallest headline group has about so many."""
    hits: float = 1.0
    """This share of the rows add to the total that ranks the groups."""

    def suits_samples(self, plan: Plan, synopsis: Synopsis) -> bool:
        """Whether to try the stored samples first, as they cost the least if they will do."""
        rates = [
            max(synopsis.recipe.rates.get("estimate", []) if synopsis.recipe else [], default=0)
        ]
        keyed = {
            column("t", view.hashing.column).sql: view.limits[-1] / KEYS
            for view in synopsis.views.values()
            if isinstance(view, KeySample)
            and {view.hashing.column, *(c.name for c in view.columns)}.issuperset(plan.columns)
        }
        rates += [
            keyed.get(a.argument, 0) for a in plan.aggregates if a.function == "count_distinct"
        ]
        is_dear = self.shards > SMALL_WAVE
        margin = 1 if is_dear and not plan.counts_distinct else SAMPLES_MARGIN
        most = RANKED_GROUPS if is_dear and ranks_by_total(plan) else FEW_GROUPS
        return self.groups <= most and self.rate * margin <= min(rates)


class Spread(NamedTuple):
    """What the summaries and lookups tell of a job's columns, by name."""

    values: dict[str, float | None]
    seconds: dict[str, float]
    """From a time's least value to its greatest."""
    shares: Mapping[str, Floats] = {}
    """By the SQL of a lookup's column, the share of its rows that has each value, largest first."""
    means: Mapping[str, float] = {}
    """Of a number's magnitude."""


class _Part(NamedTuple):
    """By group, what some keys or conditions leave of the rows, and of the largest key."""

    rows: Floats
    peak: Floats
    groups: float = 1

    def crossed(self, other: "_Part") -> "_Part":
        """Columns are taken to be independent, but only the tightest bounds a key."""
        rows = np.outer(self.rows[:MOST_POINTS], other.rows[:MOST_HEADLINES]).ravel()
        peak = np.minimum.outer(self.peak[:MOST_POINTS], other.peak[:MOST_HEADLINES]).ravel()
        order = np.argsort(-rows)
        return _Part(rows[order], peak[order], self.groups * other.groups)


class Prospector:
    def __init__(self, plan: Plan, catalog: Shards, chunks: ChunkSet, spread: Spread) -> None:
        self._plan, self._catalog, self._chunks, self._spread = plan, catalog, chunks, spread
        self._spans = [span for span in catalog.spans if span.chunks.intersect(chunks)]
        self._tables = [span.peaks for span in self._spans if span.peaks is not None]
        self._largest, self._small = self._peaks(peaks.WHOLE, ROWS)[:2]
        self._tells = TELLING * self._small < self._largest < inf

    @np.errstate(all="ignore")
    def prospect(self, request: Request) -> Prospect:
        plan, chunks = self._plan, self._chunks
        stored = sum(len(span.chunks) for span in self._spans)
        window = min((chunks.max() - chunks.min() + 1) / stored, 1)
        kept = dict(self._conditions())
        parts = [self._key(key, window) for key in plan.keys if key.sql not in kept]
        for sql, part in kept.items():
            is_key = any(key.sql == sql for key in plan.keys)
            parts.append(part if is_key else _single(part.rows.sum(), part.peak.sum()))
        parts.sort(key=lambda part: -part.groups)
        rows, peak, groups = reduce(_Part.crossed, [*parts, _single(window, window)])
        if groups > MANY_GROUPS and _may_be_won_unseen(plan):
            return Prospect(groups, inf)
        last = _headline_rows(plan, request, rows)
        rows = rows[:last] * min(1, len(chunks) / stored / rows.sum())
        rows = np.maximum(rows * sum(span.rows for span in self._spans), 1)
        error = min((x.relative or 1.0 for x in targets_of(plan, request).values()), default=1.0)
        rate = min(SCORE / error, VAST) ** 2 / rows[-1]
        peak = peak * np.nan_to_num(self._largest, posinf=0)
        efforts = [self._efforts(each) for each in awaited(plan, request).values()]
        variance, key, weighted = np.max([(1, 0, 1), *efforts], axis=0)
        odds = CAUTION * variance * rate
        share = odds / (1 + odds) + key * KEY_ALLOWANCE / error * (peak[:last] / rows).max()
        if groups > FEW_GROUPS and not plan.is_series:
            unseen = peak.max() if groups > peaks.BUCKETS else peak[: last + 1][-1]
            share = max(share, UNSEEN_ALLOWANCE * unseen / rows[-1])
        tails = re.findall(rf"\({_NAME} >=? \d", plan.filter or "")
        if any(self._most(name) > SKEWED * self._mean(name) for name in tails):
            weighted *= USUAL_SHARE  # samples favour the very rows that the filter keeps
        ranked = aggregates_in(plan.order[0].sql, len(plan.aggregates)) if plan.order else []
        text = " ".join(
            f"{plan.aggregates[i].argument} {plan.aggregates[i].filter}" for i in ranked
        )
        hits = prod(map(self._mean, self._flags(text)))
        return Prospect(groups, float(share), float(weighted * rate), float(rows[-1]), hits)

    def _peaks(self, dimension: str, measure: str) -> Floats:
        return by_bucket(self._tables, dimension, measure)

    def _conditions(self) -> Iterator[tuple[str, _Part]]:
        """Gives what the filter's condition on each column keeps."""
        where = "" if " OR " in (self._plan.filter or "") else self._plan.filter or ""
        for name in _COMPARISON.findall(where):
            yield column("t", name).sql, _single(self._share_within(name, where), 1)
        for name in self._flags(where):
            yield column("t", name).sql, _single(self._mean(name), self._mean(name))
        for name, listed, *_ in _LISTING.findall(where):
            items = [int(number) if number else text for text, number in _ITEM.findall(listed)]
            known = self._peaks(name, ROWS)
            if self._tells and known[0] < inf and len(set(map(type, items))) == 1:
                part = self._told(known[peaks.buckets_of(pa.chunked_array([items]))], known)
            else:  # common values are asked for more often
                values = self._spread.values.get(name) or USUAL_VALUES
                share = np.full(len(items), min(values**-0.6, 1 / len(items)))
                part = _Part(share, np.ones(len(items)))
            yield column("t", name).sql, part._replace(groups=len(items))

    def _share_within(self, name: str, where: str) -> float:
        """Gives what a column's comparisons keep, if its values fall off exponentially."""
        lows, kept = self._catalog.fact("low", name), 1.0
        low = -1.0 if lows is None else float(lows.min())
        if low < 0 or not 0 < (scale := self._spread.means.get(name, 0.0) - low) < inf:
            return USUAL_SHARE
        ends = [each[1:] for each in _END.findall(where) if each[0] == name]
        for symbol, number in ends:
            above = exp(min(low - float(number), 0) / scale)
            kept -= above if symbol == "<" else 1 - above
        return max(kept, USUAL_SHARE) if ends else USUAL_SHARE

    def _told(self, own: Floats, known: Floats) -> _Part:
        """The largest keys' rows are taken for a sample. The least peak is mostly chance."""
        return _Part((own - 0.95 * known.min() ** 2 / own) / self._largest, own / self._largest)

    def _key(self, key: Key, window: float) -> _Part:
        """Values follow Zipf's law unless more is known. Periods are alike, as are remainders."""
        sql = key.sql
        if (shares := self._spread.shares.get(sql)) is not None:
            return _Part(shares, np.ones(len(shares)), len(shares))
        if remainder := _REMAINDER.fullmatch(sql):
            rows = np.full(min(arms := int(remainder[1]), MOST_POINTS), 1 / arms)
            return _Part(rows, np.ones(len(rows)), arms)
        name, unit = "".join(re.findall(_NAME, sql)[:1]), _UNIT.search(sql)
        if unit and (seconds := self._spread.seconds.get(name, inf)) < inf:
            count = max(seconds / _SECONDS.get(unit[1] or unit[2], seconds / USUAL_VALUES + 1), 1)
            rows = np.full(min(int(count), MOST_POINTS), 1 / count)
            return _Part(rows, 2 * window * rows + self._small / max(self._largest, 1), count)
        is_bare = sql == column("t", name).sql
        count = (self._spread.values.get(name) if is_bare else None) or USUAL_VALUES
        count = 2 if key.type == "BOOLEAN" and not is_bare else count
        if is_bare and self._tells and (known := self._peaks(name, ROWS))[0] < inf:
            listed = np.append(-np.sort(-known[known > known.min()]), [known.min()] * MOST_POINTS)
            return self._told(listed[: int(min(count, MOST_POINTS))], known)._replace(groups=count)
        ranks = np.arange(1.0, min(count, MOST_POINTS) + 1)
        return _Part(1 / ranks / (1 + log(min(count, 1e4))), np.ones(len(ranks)), count)

    def _flags(self, sql: str) -> list[str]:
        """Names the columns of zeros and ones that must be true for the text to count a row."""
        names = re.findall(rf"(?<!NOT ){_NAME}(?! [=<>I])", sql)
        return [name for name in dict.fromkeys(names) if self._most(name) == 1]

    def _most(self, name: str) -> float:
        ends = self._catalog.fact("high", name), self._catalog.fact("low", name)
        return 0.0 if ends[0] is None or ends[1] is None else max(ends[0].max(), -ends[1].min())

    def _mean(self, name: str) -> float:
        mean = self._peaks(peaks.WHOLE, name)[0] / self._largest if self._tells else inf
        return float(mean if 0 < mean < inf else USUAL_SHARE * self._most(name))

    def _efforts(self, aggregate: Aggregate) -> tuple[float, float, float]:
        """Gives how many times a plain count's rows it needs: for its variance in shards, for the
        largest key, and in a weighted sample."""
        text = f"{aggregate.argument} {aggregate.filter or ''}"
        flags, compared = self._flags(text), _COMPARISON.findall(text)
        rare, chance = USUAL_SHARE ** min(len(compared), 2), prod(map(self._mean, flags[:2]))
        if aggregate.function not in ("sum", "avg", "var_pop", "var_samp"):
            return 1 / rare / chance, (aggregate.function != "count_distinct") / rare, 1 / rare
        amounts = set(re.findall(_NAME, aggregate.argument)) - {*flags, *compared}
        skews = [self._most(name) / self._mean(name) for name in amounts if self._most(name) > 0]
        if "least(" in text or not skews:
            return (1 + len(skews)) / rare / chance, 2 / rare, 1 / rare
        return max(skews) ** 0.5 / rare / chance, 1 / rare / chance, 1 / rare / chance**0.5


def _single(rows: float, peak: float) -> _Part:
    return _Part(np.array([rows]), np.array([peak]))


def _headline_rows(plan: Plan, request: Request, rows: Floats) -> int:
    if isinstance(request.headline, int):
        return max(min(request.headline, plan.limit or request.headline), 1)
    if plan.is_series or request.headline == "all":
        return plan.limit or MOST_POINTS
    most = 1 + int(rows.cumsum().searchsorted(HEADLINE_SHARE * rows.sum()))
    return min(plan.limit or most, MOST_HEADLINES)


def _may_be_won_unseen(plan: Plan) -> bool:
    """Whether a group of one row could make the LIMIT, as it can for the highest mean."""
    if not (plan.limit and plan.order):
        return False
    ranked = aggregates_in(plan.order[0].sql, len(plan.aggregates))
    functions = {plan.aggregates[i].function for i in ranked} - {"min", "max"}
    is_total = plan.order[0].descending and functions <= {"sum", "count", "count_distinct"}
    return bool(functions) and not (is_total or plan.having)
