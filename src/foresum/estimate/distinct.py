"""Distinct counts from a key sample: which keys have been read for each group, and which are next.

Distinct counts do not add across chunks, so every step covers all chunks in range, scanned or not.
They do add across keys. A *step* therefore lists the ids in one further span of keys, the lists
from all workers are united, and only their sizes are kept.

The first step is a shallow one for all groups. The next takes each group that matters just as deep
as its size requires, so about 10,000 ids a group travel for ±2%, however large the table. Where the
sample lacks a few chunks, or is too thin for a group that few chunks hold, those chunks' own files
are read in its place.
"""

from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct

from foresum.estimate import binomial, gamma
from foresum.estimate.answer import Findings
from foresum.estimate.cells import find_rows, number_rows
from foresum.estimate.evidence import places
from foresum.estimate.excerpt_measure import ALL, distinct_pairs, group_names, starts_of
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.readiness import allowed_by, shortfalls_of, targets_of
from foresum.estimate.study import Study
from foresum.estimate.tally import Drawn, Tally
from foresum.estimate.terms import aggregates_in
from foresum.model.codec import ChunkSet
from foresum.model.excerpt import KEYS, KeySample
from foresum.model.job import Tolerance
from foresum.model.synopsis import Pack
from foresum.model.tasks import KeyProbe, KeyRead, KeySpan
from foresum.samples.layers import chunks_of

FIRST_STEP = 2
"""It reads no more rows in range than so many times the whole of the shallowest layer."""
MOST_STEPS = 4
FILE_SHARE, FEW_FILES = 0.25, 1
"""A step may read this share of the chunks from their files, or so few."""
USUAL_PICKS = 3
"""A row near a cut is picked from about so many at most, once their bounds are narrow."""
MARGIN = 1.03
CUT_IDS = 60
"""Under a LIMIT all groups are read until the last row has so many, which rules out unseen ones."""
MOST_RIVALS = 2000
MOST_IDS = 12_000_000
"""That one step may bring back."""

Outlook = Literal["deeper", "too thin", "not at fault"]


class Step(Struct, frozen=True):
    span: KeySpan
    files: ChunkSet
    """The chunks that are read from their files."""


class KeyReads:
    """Of one id column."""

    def __init__(
        self, study: Study, sample: KeySample, packs: list[Pack], aggregates: tuple[int, ...]
    ) -> None:
        self._study, self._sample, self.aggregates = study, sample, aggregates
        self._packs = [pack for pack in packs if pack.chunks.intersect(study.wanted)]
        self.groups = pa.table({})
        """Those that were met or listed, once a step is done."""
        self._ids, self._bots_met = np.zeros((2, len(aggregates), 1))
        self._limits = np.zeros(1)
        """These three are by group, and the last place is for any other."""
        self._bots = np.zeros(0, np.int64)
        self.steps: list[Step] = []
        """Those that are done."""
        self._coming: list[Step] = []
        self._parts: list[pa.Table] = []
        self._unread: list[Pack] = []
        self._unprobed = ChunkSet()
        self._is_spent = False

        rows = np.zeros(sample.layers)
        for pack in self._packs:
            rows[pack.layer] += pack.rows * len(pack.chunks & study.wanted) / len(pack.chunks)
        most = FIRST_STEP * sum(pack.rows for pack in packs if pack.layer == 0)
        first = sample.limits[max(int(np.searchsorted(rows.cumsum(), most)) - 1, 0)]
        if study.wanted:
            self._begin(Step(KeySpan(sample.hashing, aggregates, 0, first), ChunkSet()))

    def wants(self) -> list[KeyRead | KeyProbe]:
        if not self._coming:
            return []
        span, files = self._coming[0].span, self._coming[0].files
        skip = chunks_of(self._unread) - (self._study.wanted - files)
        chunks = [self._study.table.by_id[chunk] for chunk in self._unprobed]
        return [
            *([KeyRead(self._unread, 0, skip, span=span)] if self._unread else []),
            *([KeyProbe(chunks, 0, 1, span=span)] if chunks else []),
        ]

    def receive(self, task: KeyRead | KeyProbe, lists: pa.Table) -> None:
        if not self._coming:
            return
        self._parts.append(lists)
        self._tick_off(task)
        if not (self._unread or self._unprobed):
            self._finish()

    def lose(self, task: KeyRead | KeyProbe) -> None:
        if not self._coming:
            return
        self._tick_off(task)
        step = self._coming[0]
        files = step.files | (self._study.wanted & chunks_of(getattr(task, "packs", [])))
        if isinstance(task, KeyProbe) or not self._are_few(files):
            self._give_up()
        else:
            self._unprobed |= files - step.files
            self._coming[0] = Step(step.span, files)

    def replay(self, steps: list[Step]) -> None:
        self._coming, self._is_spent = [], True
        if steps:
            self._begin(steps[0])
            self._coming += steps[1:]

    def drawn(self, tally: Tally) -> dict[int, Drawn]:
        if not self.steps:
            return {}
        at = self._places(tally)
        limits = self._limits[at]
        bots = self._bots.searchsorted(limits).astype(np.float64)
        return {
            i: Drawn(self._ids[j, at], limits / KEYS, np.maximum(bots - self._bots_met[j, at], 0))
            for j, i in enumerate(self.aggregates)
        }

    def deepen(self, tally: Tally, findings: Findings) -> Outlook:
        """Begin the step that should make these counts narrow enough, if there is one."""
        choice, study = findings.choice, self._study
        if self._is_spent or len(self.steps) >= MOST_STEPS or not len(choice.headline):
            return "too thin"
        headline = choice.shown[choice.headline]
        groups = np.concatenate([headline, self._rivals(tally, findings)])
        now = tally.drawn[self.aggregates[0]].chance[groups]
        least, wanted = self._chances(tally, findings, groups)
        wanted = np.where(tally.domain.is_open[groups], wanted, 0)
        wanted[len(headline) :].clip(max=wanted[: len(headline)].max(), out=wanted[len(headline) :])

        deepest, in_range = self._sample.limits[-1] / KEYS, np.zeros(len(study.table.ids), np.bool_)
        in_range[places(study.table, study.wanted)] = True
        holders = tally.domain.holders(groups, in_range)
        is_thin = wanted > deepest
        is_lacking = (least > deepest)[: len(headline)] & is_thin[: len(headline)]
        files = self._holding(holders[is_thin])
        if not self._are_few(files):
            is_thin = np.append(is_lacking, np.zeros(len(groups) - len(headline), np.bool_))
            files = self._holding(holders[is_thin])
        wanted = np.where(is_thin, wanted, np.minimum(wanted, deepest))
        ids = np.array([tally.drawn[i].ids[groups] for i in self.aggregates])
        if not self._are_few(files) or np.sum(ids / now * wanted) > MOST_IDS:
            return "too thin"
        base = self._limits[-1] / KEYS
        if study.plan.is_cut and choice.rivals[-1]:
            fewest = np.min(
                np.maximum(ids, 1) / now, initial=np.inf, where=np.isin(groups, headline)
            )
            base = max(base, min(CUT_IDS / fewest, deepest))
        if not np.any(wanted > now) and base * KEYS <= self._limits[-1]:
            return "not at fault" if np.all(least <= now) else "too thin"
        self._begin(Step(self._span(tally, groups, wanted, base), files), holders, wanted)
        return "deeper" if self._coming else "too thin"

    def _rivals(self, tally: Tally, findings: Findings) -> Places:
        """The groups that may become headline rows, or must be told from them."""
        choice, plan = findings.choice, tally.plan
        headline, size = choice.shown[choice.headline], choice.shares.value
        if plan.is_cut or plan.having:
            is_rival, most = choice.rivals | choice.in_doubt, MOST_RIVALS
            size = size + tally.drawn[self.aggregates[0]].ids
        else:
            is_rival, most = choice.shares.high >= size[headline].min(), len(headline) + 10
        rivals = np.setdiff1d(np.flatnonzero(is_rival[:-1]), headline)
        return rivals[np.argsort(-size[rivals], kind="stable")[:most]]

    def _chances(self, tally: Tally, findings: Findings, groups: Places) -> tuple[Floats, Floats]:
        """By group: the least chance that could do, and one that should. The headline is first."""
        study, plan, choice = self._study, tally.plan, findings.choice
        miss = 1 - study.request.confidence
        plain = float(findings.z[groups].min()) if study.request.simultaneous else _z(miss)
        z = findings.z[groups]
        if len(self.steps) == 1:  # the doubt about which rows are shown is mostly about to go
            z = np.minimum(z, gamma.shared(np.array(plain), USUAL_PICKS))
        targets = targets_of(plan, study.request)
        aims = [(plan.outputs[o].sql, target, o) for o, target in targets.items()]
        conditions = [plan.having or "", *(term.sql for term in plan.order[: plan.is_cut])]
        aims += [(sql, Tolerance(study.request.error), -1) for sql in conditions]
        least, wanted = np.zeros((2, len(groups)))
        for sql, target, output in aims:
            named = aggregates_in(sql, len(plan.aggregates))
            for i in set(named).intersection(self.aggregates):
                ids, now, _ = (each[groups] for each in tally.drawn[i])
                few = np.maximum(binomial.lower(ids, now, np.full(len(ids), 2.0)), 1)
                many = binomial.upper(ids, now, np.full(len(ids), 3.0))
                is_bare = sql == f"a{i}"
                own = (
                    target
                    if is_bare
                    else Tolerance((target.relative or study.request.error) / len(named))
                )
                if output >= 0:
                    least = np.maximum(least, _chance(many, plain, target if is_bare else own))
                need = _chance(np.maximum(ids / now, 1), z, own)
                fresh = np.where(need * MARGIN > now, _chance(few, z, own) * MARGIN, 0)
                if output >= 0:  # as where two counts are subtracted
                    short = shortfalls_of(findings.bounds[output], target)[choice.headline]
                    short = np.append(short, np.zeros(len(groups) - len(short)))
                    is_counts = not study.terms.used_by(sql)
                    fresh = np.where(
                        ((fresh == 0) | (len(self.steps) > 1)) & (short > 1) & is_counts,
                        1.2 * now * short**2,
                        fresh,
                    )
                wanted = np.maximum(wanted, fresh)
        return least, np.minimum(wanted, 1)

    def _span(self, tally: Tally, groups: Places, wanted: Floats, base: float) -> KeySpan:
        """Every group that has been read deeper than the others is listed, with these."""
        hashing, low, high = self._sample.hashing, int(self._limits[-1]), round(base * KEYS)
        if not tally.plan.keys:
            return KeySpan(hashing, self.aggregates, low, round(max(wanted[0] * KEYS, high)))
        names, at = group_names(tally.plan), self._places(tally)[groups]
        others = np.setdiff1d(np.flatnonzero(self._limits > low), at)
        keys = tally.exact.select(names).take(groups).cast(self.groups.schema)
        lows = self._limits[np.concatenate([at, others])]
        highs = np.maximum(np.append(wanted * KEYS, np.zeros(len(others))), np.maximum(lows, high))
        only = pa.concat_tables([keys, self.groups.take(others)]).combine_chunks()
        for name, ends in (("low", lows), ("high", highs)):
            only = only.append_column(name, pa.array(np.round(ends).astype(np.int64)))
        return KeySpan(hashing, self.aggregates, low, high, only)

    def _begin(
        self, step: Step, holders: Flags | None = None, wanted: Floats | None = None
    ) -> None:
        """`holders` and `wanted` are by group, and spare the packs that hold no deep group."""
        span, files, limits = step.span, step.files, (0, *self._sample.limits)
        (low, high), needed = span.ends, {}
        for layer in range(self._sample.layers):
            if low < limits[layer + 1] and limits[layer] < high:
                needed[layer] = self._study.wanted
                if (
                    holders is not None
                    and wanted is not None
                    and span.high <= max(limits[layer], span.low)
                ):
                    needed[layer] = self._holding(holders[wanted * KEYS > limits[layer]])
                stored = chunks_of(pack for pack in self._packs if pack.layer == layer)
                files |= self._study.wanted - stored
        self._coming, self._unprobed = [Step(span, files), *self._coming], files
        self._unread = [
            pack
            for pack in self._packs
            if pack.chunks.intersect(needed.get(pack.layer, files) - files)
        ]
        if not (self._are_few(files) and (self._unread or files)):
            self._give_up()

    def _finish(self) -> None:
        engine, names = self._study.engine, group_names(self._study.plan)
        step, parts, self._parts = self._coming.pop(0), self._parts, []
        lists = pa.concat_tables(parts, promote_options="default")
        if "bots" in lists.column_names:
            self._bots = np.union1d(self._bots, pc.list_flatten(lists["bots"]).to_numpy())
            lists = lists.filter(lists["bots"].is_null())
        met, only = lists.select(names), step.span.only
        known = self.groups if self.steps else met[:0]
        listed = met[:0] if only is None else only.select(names)
        every = pa.concat_tables([known, listed.cast(known.schema), met.cast(known.schema)])
        numbers, first = number_rows(engine, every)
        self.groups, new = every.take(first).combine_chunks(), len(first) - len(known)
        self._ids, self._bots_met = np.pad([self._ids, self._bots_met], [(0, 0), (0, 0), (0, new)])
        self._limits = np.maximum(np.pad(self._limits, (0, new), "edge"), step.span.high)
        if only is not None:
            self._limits[numbers[len(known) :][: len(only)]] = only["high"].to_numpy()
        for j, i in enumerate(self.aggregates):
            pairs = distinct_pairs(lists[f"marks{i}"], numbers[len(every) - len(met) :])
            self._ids[j, :-1] += np.diff(starts_of(pairs, len(first)))
            if len(self._bots):
                is_bot = np.isin(pairs.astype(np.uint32), self._bots.astype(np.uint32))
                self._bots_met[j, :-1] += np.diff(starts_of(pairs[is_bot], len(first)))
        self.steps.append(step)
        if self._coming:
            self._begin(self._coming.pop(0))

    def _places(self, tally: Tally) -> Places:
        """By the tally's group, its place here. An unseen one has the last."""
        if self.groups.column_names == [ALL]:
            return np.array([len(self.groups) - 1, -1])
        keys = tally.exact.select(self.groups.column_names)
        return np.append(find_rows(self._study.engine, self.groups.cast(keys.schema), keys), -1)

    def _tick_off(self, task: KeyRead | KeyProbe) -> None:
        if isinstance(task, KeyRead):
            done = {pack.id for pack in task.packs}
            self._unread = [pack for pack in self._unread if pack.id not in done]
        else:
            self._unprobed -= ChunkSet(chunk.id for chunk in task.chunks)

    def _give_up(self) -> None:
        """The steps that are done still hold."""
        self._coming, self._parts, self._is_spent = [], [], True

    def _are_few(self, files: ChunkSet) -> bool:
        return len(files) <= max(FILE_SHARE * len(self._study.wanted), FEW_FILES)

    def _holding(self, holders: Flags) -> ChunkSet:
        return ChunkSet(self._study.table.ids[holders.any(axis=0)].tolist())


def _z(miss: float) -> float:
    return float(gamma.z_score(np.array(miss)))


def _chance(count: Floats, z: Floats | float, target: Tolerance) -> Floats:
    """At which the bounds of such a count meet the target. The upper one is the wider."""
    error = allowed_by(target, count) / count
    ids = (z / error) ** 2
    chance: Floats = (ids + 2 * (1 + z**2 / 3) / error) / (count + ids)
    return np.minimum(chance, 1)
