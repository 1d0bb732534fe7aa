"""What shards offer a job: the chunks whose spans have its columns, unless files are cheaper.

A read of shards calls every holder, however few chunks it wants. So a few chunks, such as those at
a window's edges, are read from their files.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from foresum.engine import Engine
from foresum.fold import can_sift, empty, floor_of, race_of
from foresum.model import costs
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import RollupRead, ShardRead
from foresum.model.plan import Plan
from foresum.model.shortcuts import PRUNING
from foresum.model.snapshot import Run
from foresum.model.sql.types import FLOATS
from foresum.model.synopses.rollup import Footprint
from foresum.model.synopses.shards import Shards, Span
from foresum.model.table import BYTE_SECONDS, OPENING_BYTES, Layout
from foresum.model.units import places_of, shards_in, units_of
from foresum.sql import Expr, read_expressions
from foresum.sql.expressions.ends import only_column
from foresum.sql.expressions.expression import column, conjuncts
from foresum.sql.expressions.fallible import partition
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.bids import Inquiry
from foresum.synopses.rollups.needs import Fit
from foresum.synopses.shards.effort import decoding_cpu, effort_of, share_met, testing_size
from foresum.synopses.shards.rollups import access as sharded
from foresum.synopses.shards.segments import serves, translate
from foresum.synopses.shards.texts import long_texts

SHARDS = PRUNING._replace(name="shards")
"""Rows come in another order, on which no aggregate depends."""
MOST_CONDITION = 2000
"""A longer condition is not learned from."""
LEAST_UNDERCUT = 0.05
"""A read of a rollup that takes fewer seconds of a core is never weighed against the shards."""
LEAST_REPLACED = 0.2
"""Nor against a sharded rollup, if all the job's take fewer than this."""
WARM_ROWS, COLD_ROW_CPU = 5_000_000, 1e-7
"""Rows of a rollup beyond so many seldom stay decoded, and to decode one takes so long."""
BYTE_CPU = 6e-9
"""Most classes of machine read a byte in the time that they compute for so long."""
LEAST_SAVING = 1.5
"""A sharded rollup is read if the other ways would cost so many times as much, but for calls."""
WHOLE_CALL_CPU = costs.SHARD_CALL_CPU + costs.QUERY_CPU
Conditions = Sequence[tuple[str, str]]


class ShardPath(NamedTuple):
    """A job counts some of its chunks by reading every shard that has rows or totals of them."""

    chunks: ChunkSet
    read: ShardRead
    """The task names no shard, and has the `size` and `rows` of one. It also lists pruned chunks,
    as they add nothing, and to mask them would cost a column."""
    cpu: float
    """The seconds of a full core that one shard should take."""
    files_cpu: float
    """The same, for scanning all the chunks' files instead."""
    blank: Run | None = None
    """This is the run of the shards that have nothing for the job. They are not read."""


class Way(NamedTuple):
    reads: Sequence[RollupRead]
    left: ChunkSet
    """The reads leave these chunks. Those that the path does not count are scanned."""
    path: ShardPath | None


def footprint(inquiry: Inquiry, unrolled: ChunkSet) -> Footprint | None:
    """Gives what the job would need of the table's shards, if it can have any."""
    engine, plan, table, synopsis, wanted, _ = inquiry
    if synopsis.ranged is None or not SHARDS.applies_to(plan):
        return None
    conditions = _conditions_of(engine, plan, table.layout)
    short = tuple(pair for pair in conditions if len(pair[1]) <= MOST_CONDITION)
    shares = len(wanted) / len(table.chunks), len(unrolled) / len(wanted)
    return Footprint(plan.columns, (), short, *shares)


def choose(
    inquiry: Inquiry, wanted: ChunkSet, conditions: Conditions = ()
) -> tuple[ShardPath | None, str]:
    """Gives the way to count some of `wanted` from shards, and the reason why not all are."""
    plan, shards = inquiry.plan, inquiry.synopsis.shards
    if shards is None:
        return None, "" if inquiry.synopsis.ranged is None else "the table has no shards yet"
    if not SHARDS.applies_to(plan) or not serves(plan):
        return None, "shards are turned off, or not known to be safe for this query"
    spans = [s for s in shards.serving(plan.columns) if s.chunks.intersect(wanted)]
    chunks, limit = wanted & ChunkSet().union(ChunkSet(), *(span.chunks for span in spans)), ""
    if rest := wanted - chunks:
        lean = [span.columns for span in shards.spans if span.chunks.intersect(rest)]
        lacking = {n for own in lean for n in set(plan.columns) - {column.name for column in own}}
        limit = "some chunks are not in the shards yet"
        some = f" for the other {len(rest):,} chunks" if chunks else ""
        limit = f"the shards lack {', '.join(sorted(lacking))}{some}" if lacking else limit
    if not chunks:
        return None, limit
    if texts := long_texts(plan, inquiry.table, inquiry.synopsis):
        share, stored = inquiry.table.layout.share, sum(len(span.chunks) for span in spans)
        if share(texts) * stored > 2 * share(plan.columns) * len(chunks):
            return None, f"{len(chunks):,} files cost less than the shards' {', '.join(texts)}"
    named = _named(conditions)
    shares = (share_met(span, shards.sharding.count, named) for span in spans)
    if plan.listing and _needs_few_files(inquiry, min(shares)):
        return None, "the query lists rows that a few files should have"
    if _are_files_cheaper(inquiry, shards, chunks):
        return None, f"{len(chunks):,} files cost less than a call to every holder of shards"
    return _path(inquiry, shards, spans, chunks, named), limit


def with_program(inquiry: Inquiry, path: ShardPath, program: bytes) -> ShardPath:
    """Gives the path with the costs that only its program shows."""
    known, read = Summaries(inquiry.table.layout, inquiry.synopsis.summaries), path.read
    assert inquiry.synopsis.shards
    tested = testing_size(inquiry.plan, program, inquiry.synopsis.shards, known)
    size = read.size + int(read.rows * tested)
    cpu = path.cpu + decoding_cpu(program, read.rows, known)
    return path._replace(read=replace(read, program=program, size=size), cpu=cpu)


def offer_of_totals(
    inquiry: Inquiry, fit: Fit, reads: Sequence[RollupRead], left: ChunkSet
) -> sharded.Offer | None:
    """Gives the best of the sharded rollups, unless these reads and chunks are cheap anyway."""
    shards = inquiry.synopsis.shards
    if not (shards and shards.rollups and SHARDS.applies_to(inquiry.plan)):
        return None
    is_few = not left or _are_files_cheaper(inquiry, shards, left)
    is_cheap = is_few and sum(map(_cpu_of, reads)) < LEAST_REPLACED
    return None if is_cheap else sharded.best_offer(inquiry, shards, fit)


def edge(inquiry: Inquiry, wanted: ChunkSet, conditions: Conditions) -> ShardPath | None:
    """As `choose`, for what a sharded rollup leaves. It lists no pruned chunk."""
    if not (path := choose(inquiry, wanted, conditions)[0] if wanted else None):
        return None
    return path._replace(read=replace(path.read, chunks=path.chunks, sole_key=""))


def with_totals(
    inquiry: Inquiry, edge: ShardPath | None, offer: sharded.Offer, conditions: Conditions
) -> ShardPath:
    """Gives the path that counts the offer's chunks, and those of the `edge` from their rows."""
    shards = inquiry.synopsis.shards
    assert shards
    totals, effort = sharded.take(inquiry, shards, offer, _named(conditions))
    count, blank = shards.sharding.count, None
    if idle := ChunkSet() if edge else ChunkSet(range(count)) - totals.shards:
        blank = Run(units_of(idle), empty(inquiry.engine, inquiry.plan).state)
    rows, size, cpu = (each * count / (count - len(idle)) for each in effort)
    read = edge.read if edge else ShardRead(shards.sharding.name, (), ChunkSet())
    read = replace(read, totals=totals, size=read.size + int(size), rows=read.rows + int(rows))
    chunks, cpu = offer.chunks & inquiry.wanted | read.chunks, cpu + (edge.cpu if edge else 0.0)
    return ShardPath(chunks, read, cpu, _files_cpu(inquiry, chunks), blank)


def is_better(inquiry: Inquiry, totalled: Way, usual: Way) -> bool:
    """Says whether totals save enough to give up the early answers that rows may give."""

    def seconds(way: Way, margin: float) -> float:
        (reads, left, own), calls = way, 0
        work = sum(map(_cpu_of, reads)) + _files_cpu(inquiry, left - own.chunks if own else left)
        if own:
            count = shards.sharding.count - len(shards_in(own.blank.chunks) if own.blank else ())
            work += count * max(own.cpu, own.read.size * BYTE_CPU)
            calls = min(count, len(shards.held))
        return calls * WHOLE_CALL_CPU + margin * work

    assert inquiry.synopsis.shards
    shards = inquiry.synopsis.shards
    return seconds(totalled, LEAST_SAVING) <= seconds(usual, 1.0)


def _cpu_of(read: RollupRead) -> float:
    rows = sum(pack.rows for pack in read.packs)
    return rows * costs.ROLLUP_ROW_CPU + max(0, rows - WARM_ROWS) * COLD_ROW_CPU


def _named(conditions: Conditions) -> set[str]:
    return {name for name, sql in conditions if " = " in sql or " IN (" in sql}


def _are_files_cheaper(inquiry: Inquiry, shards: Shards, chunks: ChunkSet) -> bool:
    calls, table = max(0, min(len(shards.held), shards.sharding.count) - len(chunks)), inquiry.table
    size = table.sizes[places_of(table.ids, chunks)].sum() * table.layout.share(
        inquiry.plan.columns
    )
    is_quicker = calls * costs.SHARD_CALL_CPU > _files_cpu(inquiry, chunks)
    return bool(is_quicker and calls * WHOLE_CALL_CPU > size * BYTE_CPU)


def _files_cpu(inquiry: Inquiry, chunks: ChunkSet) -> float:
    sizes = inquiry.table.sizes[places_of(inquiry.table.ids, chunks)]
    files = (float(sizes.sum()) + len(chunks) * OPENING_BYTES) * BYTE_SECONDS
    return files * (costs.DISTINCT_SCANS if inquiry.plan.counts_distinct else 1)


def undercut(
    inquiry: Inquiry, reads: Sequence[RollupRead], left: ChunkSet, conditions: Conditions
) -> list[RollupRead]:
    """Gives the reads whose chunks the shards would count for less, beside those that are `left`.

    A rollup by several ids may keep a row for every few of the table's, and each costs far more.
    """
    dear = [read for read in reads if _cpu_of(read) >= LEAST_UNDERCUT]
    if not (dear and (shards := inquiry.synopsis.shards)):
        return []
    chunks = ChunkSet().union(*(read.chunks for read in dear))
    if not (wider := choose(inquiry, left | chunks, conditions)[0]) or chunks - wider.chunks:
        return []
    program = translate(inquiry.engine, inquiry.plan, inquiry.table.layout)

    def seconds(path: ShardPath) -> float:
        path, count = with_program(inquiry, path, program), shards.sharding.count
        calls = min(len(shards.held), count) * WHOLE_CALL_CPU
        return calls + count * max(path.cpu, path.read.size * BYTE_CPU)

    narrower = choose(inquiry, left, conditions)[0] if left else None
    added = seconds(wider) - (seconds(narrower) if narrower else 0.0)
    return dear if added < sum(map(_cpu_of, dear)) else []


def _needs_few_files(inquiry: Inquiry, share: float) -> bool:
    """Rows that are listed with no limit are read from files, as that watches their size."""
    plan = inquiry.plan
    assert plan.listing
    first = plan.keys[int(plan.listing.order[0].sql[1:])].sql
    is_ranged = any(first == column("t", name).sql for name in inquiry.synopsis.ranged or ())
    return not plan.listing.most or (is_ranged and share == 1)


def _path(
    inquiry: Inquiry, shards: Shards, spans: list[Span], chunks: ChunkSet, named: set[str]
) -> ShardPath:
    plan, table, sharding = inquiry.plan, inquiry.table, shards.sharding
    summaries = Summaries(table.layout, inquiry.synopsis.summaries)
    rows, size, cpu = effort_of(plan, summaries, shards, spans, chunks, named)
    is_alone = len(chunks) + len(inquiry.pruned) == len(table.chunks)
    key = sharding.key.name if sharding.key and is_alone else ""
    is_grouped = any(each.sql == column("t", key).sql for each in plan.keys)
    drops_groups = is_grouped and (race_of(plan) or floor_of(plan) or can_sift(plan))
    key = key if plan.counts_distinct or drops_groups else ""
    listed = chunks.union(*(span.chunks & inquiry.pruned for span in spans))
    read = ShardRead(
        sharding.name,
        tuple(span.name for span in spans),
        listed,
        sole_key=key,
        size=int(size),
        rows=int(rows),
    )
    return ShardPath(chunks, read, cpu, _files_cpu(inquiry, chunks))


def _conditions_of(engine: Engine, plan: Plan, layout: Layout) -> list[tuple[str, str]]:
    """Gives the parts of the filter that read one column and cannot fail."""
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
