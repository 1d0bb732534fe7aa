"""The one step that chooses what a job reads.

Summaries prune first. Each kind of view then bids for the chunks that are left, and a chunk goes to
the cheapest offer, or else to the shards, or else to a scan. A sharded rollup
then takes the blocks that it has, if that saves much. While those are read, views that
cannot answer may still help an estimate: some give rows to estimate from, and others prune further
or give known totals.
"""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import RollupRead
from foresum.model.plan import Plan
from foresum.model.synopses.rollup import Demand, Footprint
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.model.units import chunk_set, places_of
from foresum.sql import prune
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.bids import Bid, Inquiry, Offer
from foresum.synopses.excerpts.needs import Excerpt, needs_of
from foresum.synopses.kinds import KINDS
from foresum.synopses.rollups.covers import Cover
from foresum.synopses.rollups.layout import demand_key
from foresum.synopses.shards import access as shards
from foresum.synopses.shards.access import ShardPath, Way
from foresum.synopses.shards.segments import translate
from foresum.synopses.shards.segments.sparing import with_points, with_zeros

NONE = ChunkSet()


class Paths(NamedTuple):
    reads: list[RollupRead] = []  # noqa: RUF012
    """No chunk is in two. Those in none are scanned."""
    demand: Demand | None = None
    reasons: Sequence[str] = ()
    """What serves the job, and why nothing cheaper does."""
    shards: ShardPath | None = None

    @property
    def rolled(self) -> ChunkSet:
        return ChunkSet().union(*(read.chunks for read in self.reads))


def pruned_by_summaries(
    engine: Engine, plan: Plan, table: Table, synopsis: Synopsis | None
) -> ChunkSet:
    summaries = synopsis.summaries if synopsis else table.summaries
    is_pruned = prune(engine, plan, table.layout, summaries, table.summaries)
    return chunk_set(table.ids[is_pruned])


def access_paths(
    engine: Engine,
    plan: Plan,
    table: Table,
    synopsis: Synopsis | None,
    wanted: ChunkSet,
    pruned: ChunkSet = NONE,
) -> Paths:
    if not (synopsis and wanted):
        return Paths()
    inquiry = Inquiry(engine, plan, table, synopsis, wanted, pruned)
    bids = [kind.answer(inquiry) for kind in KINDS.values() if kind.answer]
    offers = sorted((offer for bid in bids for offer in bid.offers), key=lambda offer: offer.cost)
    reads, served, left = _share_out(offers, wanted)
    fit = next((bid.fit for bid in bids if bid.fit), None)
    footprint, path, limits = shards.footprint(inquiry, left), None, []
    demand = _demand(inquiry, bids, footprint, 2 * len(left) > len(wanted))
    conditions = footprint.conditions if footprint else ()
    if dear := shards.undercut(inquiry, reads, left, conditions):
        reads = [each for each in reads if each not in dear]
        served -= Counter({each.rollup.title: len(each.chunks) for each in dear})
        left = left.union(*(each.chunks for each in dear))
        bids = [Bid(limit=f"the shards cost less than {each.rollup.title}") for each in dear]
    if left:
        path, limit = shards.choose(inquiry, left, conditions)
        limits = [*(bid.limit for bid in bids), limit]
    path = path and _with_program(inquiry, path)
    if fit and (offer := shards.offer_of_totals(inquiry, fit, reads, left)):
        rest = _share_out(offers, wanted - offer.chunks)
        edge = shards.edge(inquiry, rest[2], conditions)
        whole = shards.with_totals(
            inquiry, edge and _with_program(inquiry, edge), offer, conditions
        )
        if shards.is_better(inquiry, Way(rest[0], rest[2], whole), Way(reads, left, path)):
            (reads, served, left), path = rest, whole
            served[offer.source.title] = len(offer.chunks & wanted)
            limits = limits if left - path.chunks else []
    if path:
        served["the shards"], left = len(path.chunks & left), left - path.chunks
    reasons = [f"{count:,} chunks come from {title}" for title, count in served.items() if count]
    reasons += [f"{len(left):,} chunks are scanned"] if left else []
    return Paths(reads, demand, reasons=[*reasons, *filter(None, limits)], shards=path)


def _share_out(
    offers: list[Offer], wanted: ChunkSet
) -> tuple[list[RollupRead], Counter[str], ChunkSet]:
    """Gives each chunk to the first offer that has it: the reads, their sizes, and what is left."""
    reads, served, left = [], Counter[str](), wanted
    for offer in offers:
        if chunks := left & offer.chunks:
            reads.append(offer.take(chunks))
            served[offer.title] += len(chunks)
            left -= chunks
    return reads, served, left


def _with_program(inquiry: Inquiry, path: ShardPath) -> ShardPath:
    engine, plan, table, synopsis, *_ = inquiry
    program = translate(engine, plan, table.layout)
    summaries = Summaries(table.layout, synopsis.summaries)
    program = with_zeros(program, plan, summaries)
    program = with_points(program, plan, summaries, places_of(table.ids, inquiry.wanted))
    return shards.with_program(inquiry, path, program)


def excerpts_for(inquiry: Inquiry) -> list[Excerpt]:
    """The views from which some of the aggregates can be estimated."""
    return [each for kind in KINDS.values() if kind.estimate for each in kind.estimate(inquiry)]


def covers_for(inquiry: Inquiry, controls: tuple[str, ...]) -> list[Cover]:
    """The reads that may prune further, or give the totals of the `controls`."""
    return [each for kind in KINDS.values() if kind.cover for each in kind.cover(inquiry, controls)]


def _demand(
    inquiry: Inquiry, bids: list[Bid], footprint: Footprint | None, is_estimated: bool
) -> Demand | None:
    demand = next((bid.demand for bid in bids if bid.demand), None)
    needs, table = needs_of(inquiry.engine, inquiry.plan) if is_estimated else {}, inquiry.table
    if (uses := tuple(dict.fromkeys(need.use for need in needs.values()))) or footprint:
        demand = demand or Demand(demand_key(table.name, table.layout), (), (), 0.0, ())
        return replace(demand, uses=uses, footprint=footprint)
    return demand
