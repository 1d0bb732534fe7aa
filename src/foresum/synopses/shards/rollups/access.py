"""What sharded rollups offer a job: the blocks that it wants whole, and whose buckets suit it."""

from collections.abc import Collection
from itertools import compress, islice
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from foresum.fold.state import stand_in
from foresum.model.codec import ChunkSet
from foresum.model.costs import SEGMENT_CPU
from foresum.model.messages.tasks import ShardedTotals, TotalledSpan
from foresum.model.shortcuts import ROLLUPS
from foresum.model.synopses.rollup import Derivation
from foresum.model.synopses.shards import ShardedRollup, Shards, Span
from foresum.model.units import places_of
from foresum.sql.expressions.expression import column
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.bids import Inquiry
from foresum.synopses.rollups.layout import STATE
from foresum.synopses.rollups.needs import Fit
from foresum.synopses.rollups.reading import key_names
from foresum.synopses.shards.effort import Effort, decoding_cpu, effort_of
from foresum.synopses.shards.rollups.reading import rewritten
from foresum.synopses.shards.segments import translate

SHARDED_ROLLUPS = ROLLUPS._replace(name="sharded-rollups")
ROW_WORK = 2.0
"""One of their rows costs as much to read as so many of the table's."""


class Offer(NamedTuple):
    source: ShardedRollup
    derivations: list[Derivation]
    spans: list[Span]
    chunks: ChunkSet
    """These are whole blocks. Each of their chunks is wanted or pruned."""


def best_offer(inquiry: Inquiry, shards: Shards, fit: Fit) -> Offer | None:
    """Gives the one that leaves the fewest rows to read, its own and the table's together."""

    def rows_saved(offer: Offer) -> float:
        own = sum(s.rows * len(s.chunks & offer.chunks) / len(s.chunks) for s in offer.spans)
        return chunk_rows * len(offer.chunks & inquiry.wanted) - ROW_WORK * own

    if not SHARDED_ROLLUPS.applies_to(inquiry.plan):
        return None
    chunk_rows = sum(span.rows for span in shards.spans) / len(shards.chunks)
    offers = (_offer(inquiry, each, fit) for each in shards.rollups if each.spans)
    return max(filter(None, offers), key=rows_saved, default=None)


def _offer(inquiry: Inquiry, source: ShardedRollup, fit: Fit) -> Offer | None:
    if (derivations := fit.needs.derivations(inquiry.plan, source.rollup)) is None:
        return None
    ids, (members, starts) = inquiry.table.ids, source.members
    numbers = np.full(len(ids), -1, np.int32)
    at = places_of(ids, inquiry.wanted | inquiry.pruned)
    numbers[at] = fit.numbers(source.rollup.bucketed, source.rollup.width)[at]
    places = ids.searchsorted(members).clip(max=len(ids) - 1)
    own = np.where(ids[places] == members, numbers[places], -1)
    low, high = np.minimum.reduceat(own, starts), np.maximum.reduceat(own, starts)
    suits, spans, chunks = iter(((low >= 0) & (low == high)).tolist()), list[Span](), ChunkSet()
    for span in source.spans:
        flags = list(islice(suits, len(span.blocks)))
        usable = (
            span.chunks
            if all(flags)
            else ChunkSet().union(ChunkSet(), *compress(span.blocks, flags))
        )
        if usable.intersect(inquiry.wanted):
            spans, chunks = [*spans, span], chunks | usable
    return Offer(source, derivations, spans, chunks) if spans else None


def take(
    inquiry: Inquiry, shards: Shards, offer: Offer, named: Collection[str]
) -> tuple[ShardedTotals, Effort]:
    """Gives the read, and what it should take for each of the table's shards."""
    (source, derivations, spans, chunks), plan = offer, inquiry.plan
    zeros = set(spans[0].shed).intersection(*(span.shed for span in spans))
    idle = {name for name in zeros if not stand_in(name.removeprefix(STATE))}
    columns = tuple(each for each in source.columns if each.name not in idle)
    read = tuple(_totalled(span, chunks, inquiry.wanted) for span in spans)
    totals = ShardedTotals(source.name, source.rollup, derivations, columns, read)
    keys, text = (
        key_names(plan, source.rollup, derivations).values(),
        rewritten(plan, totals)[0].text,
    )
    used = (
        each
        for each in columns
        if (
            column("t", each.name).sql in text if each.name.startswith(STATE) else each.name in keys
        )
    )
    totals = replace(totals, columns=tuple(used))
    program = translate(inquiry.engine, *rewritten(plan, totals)[1:])
    known = Summaries(inquiry.table.layout, inquiry.synopsis.summaries)
    rows, size, cpu = effort_of(plan, known, shards, spans, chunks & inquiry.wanted, named)
    cpu -= len(spans) * SEGMENT_CPU * (1 - len(totals.shards) / shards.sharding.count)
    effort = Effort(rows, ROW_WORK * size, ROW_WORK * cpu + decoding_cpu(program, rows, known))
    return replace(totals, program=program), effort


def _totalled(span: Span, chunks: ChunkSet, wanted: ChunkSet) -> TotalledSpan:
    """A block that is all pruned adds nothing, so its shards are not read for it."""
    pairs, own = zip(span.blocks, span.homes, strict=True), chunks & wanted
    homes = (shard for block, shards in pairs if block.intersect(own) for shard in shards)
    return TotalledSpan(span.name, span.chunks & chunks, ChunkSet(homes))
