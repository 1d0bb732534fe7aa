"""What the layout offers a job: the cells that its filter meets, in blocks that have its columns.

Only conditions that cannot fail rule cells out, so a query fails just as it would in a scan. A time
that is kept to the minute serves in the chunks where `rollups.buckets` proves that this will do.
A float that is rounded serves plans that only compare it with round numbers.
"""

from collections.abc import Mapping, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from foresum.engine import Engine, quote
from foresum.model.codec import ChunkSet
from foresum.model.layout import Footprint, Leaves, TreeLayout
from foresum.model.plan import Plan
from foresum.model.shortcuts import PRUNING
from foresum.model.table import BYTE_SECONDS, OPENING_BYTES, Layout
from foresum.model.types import FLOATS
from foresum.native import Flags
from foresum.sql import Expr, read_expressions
from foresum.sql.ends import only_column
from foresum.sql.expression import conjuncts
from foresum.sql.fallible import partition
from foresum.sql.summary import Summaries
from foresum.synopses.bids import Bid, Inquiry, Offer
from foresum.synopses.excerpts.rounding import is_only_compared
from foresum.synopses.layout.tree import bins_met, cells_met, shares_of
from foresum.synopses.layout.writing import MINUTES
from foresum.synopses.rollups.buckets import Term, stretches
from foresum.synopses.rollups.needs import terms_by_column

LAYOUT = PRUNING._replace(name="layout")
"""Rows come in another order, on which no aggregate depends."""
BLOCK_CPU = 0.0005
"""The seconds for opening a block, with its part of a task."""
ROW_COST = 0.5
"""Of reading all of a block's rows, against scanning its chunk."""
BROAD_SHARE = 0.25
"""Jobs that read more of a block read all of it together, as they would share a scan."""
MINUTE = 60
MOST_CONDITION, MOST_EDGES = 2000, 4
"""The characters of a condition that is learned from; and the places in time where a window's end
is looked for minute by minute."""


def bid(inquiry: Inquiry, rivals: Sequence[Offer]) -> Bid:
    engine, plan, table, synopsis, wanted = inquiry[:5]
    if synopsis.ranged is None:
        return Bid()
    if not LAYOUT.applies_to(plan):
        return Bid(limit="the layout is turned off, or not known to be safe for this query")
    coarse = {*synopsis.ranged, *(name for tree in synopsis.layouts for name in tree.coarse)}
    times = [c.name for c in table.layout.columns if c.type in MINUTES and c.name in coarse]
    times = [name for name in times if name in plan.columns]
    terms = terms_by_column(engine, plan, table.layout, times)
    conditions = conditions_of(engine, plan, table.layout)
    unrolled = wanted.difference(*(offer.chunks for offer in rivals))
    footprint = Footprint(
        plan.columns,
        (*(name for name in times if name not in terms), *_precise_floats(plan, table.layout)),
        tuple(pair for pair in conditions if len(pair[1]) <= MOST_CONDITION),
        len(wanted) / len(table.chunks),
        len(unrolled) / len(wanted),
    )
    wanted = wanted.difference(*(o.chunks for o in rivals if o.cost <= BLOCK_CPU))
    offers, limit = list[Offer](), "the table has no layout yet"
    for tree in synopsis.layouts if wanted else ():
        lacking = set(plan.columns).difference(column.name for column in tree.columns)
        for name in set(footprint.precise).intersection(tree.coarse):
            lacking.add(f"the {'seconds' if name in times else 'last digits'} of {name}")
        if lacking:
            where = " in the other chunks" if offers else ""
            limit = f"the layout lacks {', '.join(sorted(lacking))}{where}"
            continue
        chunks = wanted & synopsis.blocks.laid[tree.name]
        limit = "some chunks have no block in the layout"
        for name in terms.keys() & tree.coarse:
            if (suited := _suit_minutes(inquiry, chunks, name, terms[name])) != chunks:
                chunks, limit = suited, f"the layout has {name} only to the minute"
        if chunks:
            offers.append(_offer(inquiry, tree, chunks, conditions))
    return Bid(offers, limit, footprint=footprint)


def _precise_floats(plan: Plan, layout: Layout) -> list[str]:
    """Those that the plan does more with than compare them with round numbers."""
    texts = [plan.filter, plan.joins, *(key.sql for key in plan.keys)]
    texts += [text for each in plan.aggregates for text in (each.argument, each.filter)]
    text = " ".join(filter(None, texts))
    floats = (c.name for c in layout.columns if c.type in FLOATS and c.name in plan.columns)
    written = {name: f"t.{quote(name)}" for name in floats}
    return [n for n, sql in written.items() if sql not in text or not is_only_compared(sql, text)]


def _offer(
    inquiry: Inquiry, tree: TreeLayout, chunks: ChunkSet, conditions: list[tuple[str, str]]
) -> Offer:
    engine, plan, table = inquiry[:3]
    is_met, share = share_read(tree, bins_met(engine, tree.dimensions, conditions, plan.time_zone))
    scan = (float(table.sizes.mean()) + OPENING_BYTES) * BYTE_SECONDS
    cost = BLOCK_CPU + ROW_COST * share * scan
    effort = ROW_COST if share > BROAD_SHARE else min(cost / scan, ROW_COST)
    leaves = Leaves(tree.name, chunks, ChunkSet(np.flatnonzero(is_met).tolist()), share, effort)
    title = (
        f"the layout, in {len(leaves.cells):,} of {tree.cells:,} cells with {share:.1%} of the rows"
    )
    return Offer(title, chunks, cost, partial(_only, leaves))


def _only(leaves: Leaves, chunks: ChunkSet) -> Leaves:
    return replace(leaves, chunks=chunks)


def share_read(tree: TreeLayout, bins: Mapping[int, Flags]) -> tuple[Flags, float]:
    """The cells that have these bins, and their share of the rows."""
    is_met = cells_met(tree, bins.items())
    return is_met, float(shares_of(tree)[is_met].sum())


def conditions_of(engine: Engine, plan: Plan, layout: Layout) -> list[tuple[str, str]]:
    """As a `Footprint` has them."""
    if not plan.filter:
        return []
    types = {column.name: column.type for column in layout.columns}
    found = []
    for condition in conjuncts(read_expressions(engine, [plan.filter])[0]):
        if name := only_column(condition):
            bare = _without_arithmetic(condition) if types[name] in FLOATS else condition
            if partition([bare], types)[0]:
                found.append((name, condition.sql))
    return found


def _without_arithmetic(x: Expr) -> Expr:
    """That of a float column with a number, which cannot fail."""
    x = x.map(_without_arithmetic)
    if x.kind in ("operator", "call") and x.text in ("+", "-", "*", "/"):
        varying = [arg for arg in x.args if arg.number is None]
        if len(varying) == 1 and varying[0].is_column():
            return varying[0]
    return x


def _suit_minutes(inquiry: Inquiry, chunks: ChunkSet, name: str, terms: list[Term]) -> ChunkSet:
    """A chunk in which a term changes within an hour is looked at again, minute by minute."""
    engine, plan, table, synopsis = inquiry[:4]
    known = Summaries(table.layout, synopsis.summaries)
    at = np.searchsorted(table.ids, chunks.to_array())
    suits = stretches(engine, known, name, terms, plan.time_zone)[MINUTE] >= 0
    finer = [*terms, Term(terms[0].sql, MINUTE)]
    for near in _overlapping(known, name, at[~suits[at]])[:MOST_EDGES]:
        ends = [known.name(statistic, name) for statistic in ("min", "max", "nulls")]
        few = Summaries(table.layout, known.table.select(list(filter(None, ends))).take(near))
        suits[near] = stretches(engine, few, name, finer, plan.time_zone)[MINUTE] >= 0
    return ChunkSet(table.ids[at[suits[at]]].tolist())


def _overlapping(known: Summaries, name: str, places: np.ndarray) -> list[list[int]]:
    """These chunks, in groups that each cover one stretch of time."""
    if not len(places):
        return []
    span, groups, reach = known.seconds(name), list[list[int]](), -np.inf
    for place in sorted(places[span.is_closed[places]].tolist(), key=lambda at: span.low[at]):
        groups += [[]] if span.low[place] > reach else []
        groups[-1].append(place)
        reach = max(reach, span.high[place])
    return groups
