"""What rollups offer a job: for each that has its keys and measures, the chunks that suit it.

The rollup with the fewest rows goes first, and takes every chunk that it can. So a window's inner
chunks may come from a rollup without buckets, and those at its edges from one by the hour.
"""

from functools import partial
from hashlib import sha256

import numpy as np

from foresum.model.codec import ChunkSet, encode
from foresum.model.costs import ROLLUP_ROW_CPU
from foresum.model.messages.tasks import RollupRead
from foresum.model.synopses.rollup import BLOCK_WIDTHS, UNITS, WHOLE, Demand, Derivation, Rollup
from foresum.model.synopses.synopsis import Pack, Synopsis, Total
from foresum.model.table import Table
from foresum.model.units import chunk_set, places_of
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.bids import Bid, Inquiry, Offer
from foresum.synopses.rollups.buckets import Numbers, stretches
from foresum.synopses.rollups.layout import demand_key
from foresum.synopses.rollups.needs import Fit, needs_of
from foresum.synopses.rollups.spans import cover, merged_part


def bid(inquiry: Inquiry) -> Bid:
    engine, plan, table, synopsis, wanted, _ = inquiry
    if synopsis.ranged is None:
        return Bid(limit="the table was added without rollups")
    if (needs := needs_of(engine, plan, table.layout, synopsis.ranged)) is None:
        return Bid(limit="no rollup could hold the query's columns and aggregates")
    known = Summaries(table.layout, synopsis.summaries)
    found = {
        name: stretches(engine, known, name, terms, plan.time_zone)
        for name, terms in needs.terms.items()
    }
    offers, left, fit = [], wanted, Fit(needs, found, len(table.ids))
    limit = f"no rollup has its measures by {', '.join(sorted(needs.keys)) or 'chunk'}"
    for rollup, packs, total in smallest_first(synopsis):
        if left and (derivations := needs.derivations(plan, rollup)) is not None:
            numbers = fit.numbers(rollup.bucketed, rollup.width)
            chunks = left - chunk_set(table.ids[numbers < 0])
            chunks &= total.chunks
            cost = ROLLUP_ROW_CPU * total.rows / len(table.chunks)
            take = partial(_read, inquiry, rollup, packs, derivations, numbers)
            offers.append(Offer(rollup.title, chunks, cost, take))
            left -= chunks
            limit = "its times cut the rollups' buckets, or some chunks are not rolled up yet"
    return Bid(offers, limit, _demand(table, fit, wanted), fit)


def _read(
    inquiry: Inquiry,
    rollup: Rollup,
    packs: list[Pack],
    derivations: list[Derivation],
    numbers: Numbers,
    chunks: ChunkSet,
) -> RollupRead:
    """Many jobs have the same window, so a version keeps its latest covers."""
    sets = inquiry.table.everything, chunks, inquiry.pruned
    facts = encode((packs[0].part, [each.serialize() for each in sets], numbers.tobytes()))
    covers, key = inquiry.synopsis.covers, sha256(facts).digest()
    if key not in covers:
        covers[key] = _cover(inquiry, packs, numbers, chunks)
    return RollupRead(list(covers[key]), chunks, rollup, derivations)


def _cover(inquiry: Inquiry, packs: list[Pack], numbers: Numbers, chunks: ChunkSet) -> list[Pack]:
    """From merged rows, wherever a span suits the buckets as a whole and is the shorter way."""
    rows_each = sum(pack.rows for pack in packs) / sum(len(pack.chunks) for pack in packs)

    is_uniform = numbers.min() == numbers.max()

    def is_shorter(pack: Pack, count: int) -> bool:
        return pack.rows / len(pack.spans) < rows_each * count

    def may_use(pack: Pack, span: ChunkSet) -> bool:
        if not is_shorter(pack, span.intersection_cardinality(chunks)):
            return False
        if is_uniform:  # and so all suit, as `chunks` do
            return True
        own = numbers[places_of(inquiry.table.ids, span)]
        return bool(0 <= own.min() == own.max())

    merged = inquiry.synopsis.packs_of(merged_part(packs[0].part))
    merged = [p for p in merged if not p.spans or is_shorter(p, max(map(len, p.spans)))]
    taken = cover(merged, chunks | inquiry.pruned, may_use)
    return taken + cover(packs, chunks - ChunkSet().union(*(pack.chunks for pack in taken)))


def smallest_first(synopsis: Synopsis) -> list[tuple[Rollup, list[Pack], Total]]:
    views = ((name, view) for name, view in synopsis.views.items() if isinstance(view, Rollup))
    found = [(view, synopsis.packs_of(name), synopsis.totals[name]) for name, view in views]
    return sorted(found, key=lambda each: each[2].rows)


def _demand(table: Table, fit: Fit, wanted: ChunkSet) -> Demand:
    (needs, found, count), at = fit, places_of(table.ids, wanted)
    buckets = [("", WHOLE), *((name, width) for name in found for width in UNITS)]
    left = [(*b, float(np.count_nonzero(fit.numbers(*b)[at] < 0)) / count) for b in buckets]
    return Demand(
        demand_key(table.name, table.layout),
        tuple(sorted(needs.keys)),
        tuple(tuple(option.way for option in options) for options in needs.options),
        len(wanted) / count,
        (left[0], *(each for each in left if each[2] < left[0][2])),
        bins=tuple(needs.bins.values()),
        cuts=tuple(
            (name, w, int(own[w].max())) for name, own in found.items() for w in BLOCK_WIDTHS
        ),
    )
