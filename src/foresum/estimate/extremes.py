"""MIN and MAX: the best value seen in each group, against the best that each chunk can still hide.

A chunk's limit is the tightest of three proofs: its summaries; the edge of its stored extremes,
since every row beyond that was read; and the weight above which its row sample keeps every row.
A group is settled once its best value reaches the limit of every chunk that may hold it. Nothing
here rests on chance.
"""

from collections.abc import Collection

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.estimate.choice import Choice
from foresum.estimate.gamma import Floats
from foresum.estimate.ranges import blurred_from, exactly, outward
from foresum.estimate.reach import Design
from foresum.estimate.readiness import CUT_TOLERANCES, allowed_by, targets_of
from foresum.estimate.study import Study
from foresum.estimate.tally import Contest, Tally, floats, is_number
from foresum.estimate.terms import aggregates_in
from foresum.model.codec import ChunkSet
from foresum.model.job import Tolerance
from foresum.model.messages.tasks import ExtremesRead
from foresum.model.synopses.excerpt import Extremes
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.rollups.layout import is_time
from foresum.synopses.samples.layers import chunks_of


class ExtremeReads:
    def __init__(self, study: Study) -> None:
        self._study, functions = study, [a.function for a in study.plan.aggregates]
        self._signs = {
            i: 1 if f == "max" else -1 for i, f in enumerate(functions) if f in ("min", "max")
        }
        self.is_awaited = not self._signs.keys().isdisjoint(study.awaited)
        self._unread = {
            e.aggregates: e.packs for e in study.excerpts if isinstance(e.view, Extremes)
        }
        self.read: list[str] = []
        """Pack ids."""
        self.groups: list[pa.Table] = []
        self._edges: dict[int, list[pa.Table]] = {}

    def wants(self, live: ChunkSet) -> list[ExtremesRead]:
        """Each pack is read once, for all its chunks that are in range."""
        tasks = []
        for aggregates, unread in self._unread.items():
            if packs := [pack for pack in unread if pack.chunks.intersect(live)]:
                skip = chunks_of(packs) - self._study.wanted
                tasks.append(ExtremesRead(packs, 0, skip, aggregates=aggregates))
        return tasks

    def receive(self, task: ExtremesRead, found: pa.Table) -> None:
        self.lose(task)
        if found.num_columns:
            self.read = [*self.read, *(pack.id for pack in task.packs)]
            is_edge = found["_chunk"].is_valid()
            self.groups.append(found.filter(pc.invert(is_edge)).drop_columns(["_chunk", "edge"]))
            for i in task.aggregates:
                self._edges.setdefault(i, []).append(
                    found.select(["_chunk", "edge"]).filter(is_edge)
                )

    def lose(self, task: ExtremesRead) -> None:
        done = {pack.id for pack in task.packs}
        self._unread[task.aggregates] = [
            p for p in self._unread[task.aggregates] if p.id not in done
        ]

    def keep_to(self, packs: Collection[str]) -> None:
        self._unread = {
            k: [p for p in unread if p.id in packs] for k, unread in self._unread.items()
        }

    def contests(self, tally: Tally, design: Design) -> dict[int, Contest]:
        return {i: self._contest(i, tally.seen(i), design) for i in self._signs}

    def contested(self, tally: Tally, choice: Choice, aggregates: Collection[int]) -> Floats:
        """By chunk, for how many of these it could beat a headline value by too much."""
        plan, request = tally.plan, self._study.request
        headline, count = choice.shown[choice.headline], np.zeros(len(tally.domain.live))
        holders, targets = tally.domain.holders(headline), targets_of(plan, request)
        for i in aggregates:
            best, limits = tally.contests[i]
            own = (target for o, target in targets.items() if plan.outputs[o].sql == f"a{i}")
            target = next(own, Tolerance(request.error))
            slack = allowed_by(target, best) if is_number(tally.seen(i).type) else 0 * best
            enough = np.fmax((best + slack)[headline, None], -np.inf)
            is_due = (holders & (limits > enough)).any(axis=0)
            if (
                plan.is_cut
                and choice.rivals.any()
                and any(
                    i in aggregates_in(term.sql, len(plan.aggregates)) for term in plan.order[:1]
                )
            ):
                is_due |= limits > (best + CUT_TOLERANCES * slack)[choice.shown].min(initial=np.inf)
            count += is_due
        return count

    def threats(self, tally: Tally, choice: Choice) -> Floats:
        """By chunk: over 1 if it is contested, and the higher the better its limits are."""
        awaited = [i for i in self._signs if i in self._study.awaited]
        threat = np.zeros(len(tally.domain.live))
        for i in awaited:
            limits = tally.contests[i].limits
            place = np.sort(limits).searchsorted(limits, "right") / len(limits)
            threat = np.maximum(threat, place + (self.contested(tally, choice, [i]) > 0))
        return threat

    def _contest(self, i: int, seen: pa.ChunkedArray, design: Design) -> Contest:
        study, sign, limits = self._study, self._signs[i], self._study.limits
        edges = pa.concat_tables(self._edges[i]) if i in self._edges else None
        edge = seen[:0] if edges is None else edges["edge"].cast(seen.type)
        if is_number(seen.type):
            is_nan = np.isnan(floats(seen, 0))  # which is the greatest float, and no null
            best = sign * np.where(is_nan, np.inf, floats(seen, np.nan))
            beyond = sign * floats(edge, -sign * np.inf)[:-1]
            beyond = outward(exactly(beyond), blurred_from(seen.type)).high
            limit = limits.high[i] if sign > 0 else -limits.low[i]
            if study.is_weighted and design.rate.any():
                light = study.reach.limits_at(design.rate)
                own = np.where(
                    light.possible[i], light.high[i] if sign > 0 else -light.low[i], -np.inf
                )
                limit = np.where(design.rate > 0, np.fmin(limit, own), limit)
        else:
            values = [seen, edge, self._summarised(i, seen.type)]
            best, beyond, limit = (sign * scores for scores in _scores(values))
            best, beyond, limit = (
                np.append(best, np.nan),
                np.fmax(beyond, -np.inf),
                np.fmin(limit, np.inf),
            )
        limit = np.where(limits.possible[i] & design.may_miss(limits.weight[i]), limit, -np.inf)
        if edges is not None:
            at = np.searchsorted(study.table.ids, edges["_chunk"].to_numpy())
            limit[at] = np.fmin(limit[at], beyond)
        return Contest(best, limit)

    def _summarised(self, i: int, kind: pa.DataType) -> pa.ChunkedArray:
        """By chunk, the summaries' end of a column that is no number, or null."""
        study, aggregate = self._study, self._study.plan.aggregates[i]
        is_ordered = is_time(aggregate.type) or aggregate.type in ("DATE", "VARCHAR", "BOOLEAN")
        known = Summaries(study.table.layout, study.summaries)
        if is_ordered and i in study.needs:
            name = known.name(aggregate.function, study.needs[i].use.column)
            if name is not None:
                return study.summaries[name].cast(kind)
        return pa.chunked_array([pa.nulls(len(study.summaries), kind)])


def _scores(columns: list[pa.ChunkedArray]) -> list[Floats]:
    """Numbers in the same order as the values, all taken together. A null is NaN."""
    if all(column.null_count == len(column) for column in columns[1:]):
        return [np.where(column.is_valid().to_numpy(), 0.0, np.nan) for column in columns]
    values = pa.concat_arrays([column.combine_chunks() for column in columns])
    ranks = pc.rank(values, tiebreaker="dense").to_numpy()
    scores = np.where(values.is_valid().to_numpy(zero_copy_only=False), ranks, np.nan)
    return np.split(scores, np.cumsum([len(column) for column in columns[:-1]]))
