"""What a job of fragments has its executors do, and the snapshot that it ends with."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.compiler import Binder, TableFacts, Tree, cut, lookup_facts, plan_tree
from foresum.compiler.fragments.cutter import SMALL_BYTES
from foresum.compiler.fragments.sizes import most_pairs
from foresum.compiler.fragments.stacking import in_turn
from foresum.compiler.leaf.compiler import check_targets
from foresum.compiler.slicing import Core, NoSlice, edge_totals
from foresum.compiler.stages.cutter import blank
from foresum.engine import Engine, quote
from foresum.model.catalog.versions import reusable
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.fragments import FragmentGraph, TableRead
from foresum.model.job import ColumnsByTable, Job, Request
from foresum.model.messages.api import Outline
from foresum.model.messages.exchange import ShardRows
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer, ChunkStates, Manifest, StageSnapshot
from foresum.model.sql.types import INTEGERS
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Column, Table
from foresum.planner.composite.scripts import UNKNOWN_COLUMNS, Question, headline_of, reads_of
from foresum.planner.composite.slicing import SlicePlan, plan_slices
from foresum.sql.pruning.summary import Summaries
from foresum.sql.syntax.mistake import pointing_into
from foresum.sql.syntax.pivot import Values
from foresum.synopses.access import pruned_by_summaries
from foresum.synopses.shards import segments
from foresum.synopses.shards.access import SHARDS

ONLY_EXACT = "only its exact answer is wanted"
LEAST_WANTED = 0.125
"""A span is read only if over this share of its chunks are wanted, as the rest must be masked."""
TEXT_ROW_BYTES = 10
"""A low guess at the size of a row, for a text file whose rows have not been counted."""
Floors = Mapping[str, ChunkStates]
"""By version of a table, the chunks that the job's earlier snapshots listed."""


class PinnedTable(NamedTuple):
    version: str
    table: Table
    synopsis: Synopsis | None

    @property
    def reused(self) -> tuple[object, ...]:
        """What an executor need be sent only once, for all jobs."""
        return *reusable(self.table), *(reusable(self.synopsis) if self.synopsis else ())


class ChunkScan(NamedTuple):
    """One use of a large table. A table that no fragment reads has one with no `fragment`."""

    fragment: int | None
    version: str
    read: TableRead
    wanted: ChunkSet
    pruned: ChunkSet


class PreparedGraph(NamedTuple):
    graph: FragmentGraph
    scans: list[ChunkScan]
    reads: ColumnsByTable
    own_outline: Outline
    sharded: dict[int, ShardRows]
    """By fragment, the part of its scan that shards can give."""
    slices: "tuple[SlicePlan, PreparedGraph] | None" = None
    """The job's early answers come from these."""
    no_slices: str = ""
    """Or this is why it has none."""
    lists_values: bool = False
    """As `Tree` has it."""
    only_writes: bool = False
    """Whether the job's lookups are the parts of its answer, which no planner need hold."""

    @property
    def outline(self) -> Outline:
        if self.lists_values:
            raise QueryError(UNKNOWN_COLUMNS)
        return self.own_outline

    def with_measures(self, measures: list[int]) -> "PreparedGraph":
        """For a job that has been described with these, as stages."""
        if measures == self.own_outline.measures:
            return self
        outline = replace(self.own_outline, measures=measures)
        why = self.no_slices or "slices would bound other columns than its stages did"
        return self._replace(own_outline=outline, slices=None, no_slices=why)


def prepare_graph(
    engine: Engine,
    job: Job,
    tables: Sequence[PinnedTable],
    lookups: dict[str, pa.Table],
    floors: Floors,
    pivots: Sequence[Values] = (),
    small_bytes: int = SMALL_BYTES,
) -> PreparedGraph:
    """Plan the query, and prune each scan. Raises `QueryError` if the query is refused."""
    by_name = {each.table.name: each for each in tables}
    tree, reads = _bound(engine, job, by_name, lookups, pivots)
    graph = plan_tree(job.request, tree, small_bytes, bool(job.unloads))
    graph = graph if small_bytes else as_last_resort(graph)
    if not tree.lists_values:
        check_targets(job.request, [column.name for column in graph.columns])
    if job.unloads and not tree.lists_values:
        job.unloads.require_fit(graph.columns)
    engine.use_time_zone(graph.time_zone)
    is_pivoted = tree.lists_values or pivots
    slices = (
        NoSlice("it has a PIVOT with no list")
        if is_pivoted
        else _slices(engine, job, tree, by_name, lookups)
    )
    if isinstance(slices, NoSlice):
        measures = list(slices.measures)
    else:
        measures = [i for i, output in enumerate(slices.outer.plan.outputs) if output.is_measure]
    outline = Outline([c.name for c in graph.columns], measures, blank(engine, graph.columns))

    def prepared(graph: FragmentGraph) -> PreparedGraph:
        scans, sharded = _scans(engine, graph, by_name, floors)
        return PreparedGraph(graph, scans, reads, outline, sharded)

    if isinstance(slices, NoSlice):
        return prepared(graph)._replace(no_slices=str(slices), lists_values=tree.lists_values)
    return prepared(graph)._replace(slices=(slices, prepared(slices.graph)))


def as_last_resort(graph: FragmentGraph) -> FragmentGraph:
    """No other plan will follow this one, so each lone task may read all that one worker may."""
    fragments = tuple(
        replace(each, last_resort=each.last_resort or "the query") if each.is_single else each
        for each in graph.fragments
    )
    return replace(graph, fragments=fragments)


def prepare_warily(
    engine: Engine,
    job: Job,
    tables: Sequence[PinnedTable],
    lookups: dict[str, pa.Table],
    floors: Floors,
) -> PreparedGraph:
    """For the exact answer alone, with no rows taken to be few."""
    prepared = prepare_graph(engine, job, tables, lookups, floors, small_bytes=0)
    return prepared._replace(slices=None, no_slices="its first plan has been given up")


def writing_graph(
    job: Job, columns: Sequence[Column], counted: Sequence[tuple[str, str, ChunkStates]]
) -> PreparedGraph:
    """It gives the rows of the job's lookups, one after another. Their columns are `v0`, `v1`, ...

    They are an answer that was made from the `counted` chunks, each with its table and version.
    """
    stored = tuple(Column(f"v{i}", column.type) for i, column in enumerate(columns))
    graph = FragmentGraph(in_turn(list(job.lookups), stored), tuple(columns), job.request.time_zone)
    scans = [
        ChunkScan(None, version, TableRead("", table, ()), chunks.scanned, chunks.pruned)
        for table, version, chunks in counted
    ]
    outline = Outline([column.name for column in columns], [], pa.table({}))
    return PreparedGraph(
        graph, scans, job.reads, outline, {}, no_slices=ONLY_EXACT, only_writes=True
    )


def prepare_edges(
    engine: Engine,
    job: Job,
    tables: Sequence[PinnedTable],
    lookups: dict[str, pa.Table],
    floors: Floors,
    core: Core,
) -> PreparedGraph:
    """Plan the totals of a sliced series' periods that are outside the core."""
    by_name, zone = {each.table.name: each for each in tables}, job.request.time_zone
    tree, _ = _bound(engine, job, by_name, lookups)
    own = {name: each[1:] for name, each in by_name.items()}
    engine.use_time_zone(zone)
    totals, plan = plan_slices(tree, own, job.request, engine, lookups)
    assert plan.outer.period is not None
    edges = edge_totals(totals, plan.outer.period, core, zone)
    assert edges
    scans, sharded = _scans(engine, graph := cut(edges, zone), by_name, floors)
    return PreparedGraph(graph, scans, {}, Outline([], [], pa.table({})), sharded)


def pairs_of(
    engine: Engine, job: Job, tables: Sequence[PinnedTable], lookups: dict[str, pa.Table]
) -> float:
    """As `most_pairs` gives it, whichever route the job takes."""
    with suppress(QueryError):
        tree, _ = _bound(engine, job, {each.table.name: each for each in tables}, lookups)
        return most_pairs(tree)
    return 0.0


def _bound(
    engine: Engine,
    job: Job,
    by_name: Mapping[str, PinnedTable],
    lookups: dict[str, pa.Table],
    pivots: Sequence[Values] = (),
) -> tuple[Tree, ColumnsByTable]:
    """With the columns that it reads."""
    with pointing_into(job.request.sql):
        reads = reads_of(engine, Question.of(job, (e.table for e in by_name.values()), lookups))
    facts = {name: lookup_facts(rows) for name, rows in lookups.items()}
    facts |= {name: _facts(job, each, reads[name.lower()]) for name, each in by_name.items()}
    binder = Binder(facts, job.request.time_zone, job.now)
    return binder.bind(job.request.sql, job.request.params, pivots), reads


def _slices(
    engine: Engine,
    job: Job,
    tree: Tree,
    by_name: Mapping[str, PinnedTable],
    lookups: dict[str, pa.Table],
) -> SlicePlan | NoSlice:
    """How the job is to be estimated, or why it is not."""
    request, tables = job.request, {name: each[1:] for name, each in by_name.items()}
    if job.unloads or job.makes:
        return NoSlice(ONLY_EXACT)
    try:
        return plan_slices(tree, tables, request, engine, lookups)[1]
    except NoSlice as refusal:
        return refusal


def _scans(
    engine: Engine, graph: FragmentGraph, by_name: Mapping[str, PinnedTable], floors: Floors
) -> tuple[list[ChunkScan], dict[int, ShardRows]]:
    uses: list[tuple[int | None, TableRead]] = [(f.id, f.scan) for f in graph.fragments if f.scan]
    unread = by_name.keys() - {read.table for _, read in uses}
    uses += [(None, TableRead("", name, (), "false")) for name in sorted(unread)]
    scans, sharded = [], {}
    for fragment, read in uses:
        version, table, synopsis = pinned = by_name[read.table]
        names = tuple(column.name for column in read.columns)
        plan = Plan(table.name, names, read.filter, (), (), (), time_zone=graph.time_zone)
        pruned = pruned_by_summaries(engine, plan, table, synopsis) if read.filter else ChunkSet()
        if version in floors:  # a chunk that was listed as scanned stays so
            pruned -= floors[version].scanned
        wanted = table.everything - pruned
        scans.append(ChunkScan(fragment, version, read, wanted, pruned))
        if fragment is not None and (rows := _sharded(engine, plan, pinned, read, wanted)):
            sharded[fragment] = rows
    return scans, sharded


def manifest_of(job: Job, prepared: PreparedGraph, answer: Answer, basis: bytes = b"") -> Manifest:
    """A snapshot, which lists each scan as a stage. Its publisher sets cost and age.

    An early one has a `basis`, which lists the slices of the key that it counted in its chunks.
    """

    def over(version: str, chunks: ChunkStates) -> Manifest:
        rowless, confidence = Answer(pa.table({}), [], True), job.request.confidence
        return Manifest(
            job.id, 0, version, [], [], [], rowless, not basis, confidence, *chunks, 0, 0
        )

    stages = []
    for number, (_, version, read, wanted, pruned) in enumerate(prepared.scans, 1):
        request = Request(_sql_of(read), time_zone=job.request.time_zone)
        counted = (ChunkSet(), wanted) if basis else (wanted, ChunkSet())
        listed = over(version, ChunkStates(*counted, pruned))
        stages.append(StageSnapshot(f"scan {number}", read.table, request, {}, listed, False))
    own = [each.manifest for each in stages if each.manifest.table == job.table]
    rows = len(answer.cells) + sum(page.rows for page in answer.pages)
    return replace(
        over(job.table, ChunkStates.joint(own)),
        names=prepared.outline.names,
        measures=prepared.outline.measures,
        basis=basis,
        answer=answer if basis else replace(answer, headline=headline_of(job.request, rows)),
        stages=stages,
        fragments=len(prepared.graph.fragments),
    )


def _sharded(
    engine: Engine, plan: Plan, pinned: PinnedTable, read: TableRead, wanted: ChunkSet
) -> ShardRows | None:
    """How to read some of the wanted chunks from the table's shards, if that should be cheaper."""
    shards = pinned.synopsis.shards if pinned.synopsis else None
    if read.is_by_place or not (shards and all(shards.holders) and SHARDS.applies_to(plan)):
        return None
    needed = set(read.columns)
    spans = [
        span
        for span in shards.serving(plan.columns)
        if needed.issubset(span.columns)
        and span.chunks.intersection_cardinality(wanted) > LEAST_WANTED * len(span.chunks)
    ]
    if not spans:
        return None
    chunks, layout = wanted & ChunkSet().union(*(s.chunks for s in spans)), pinned.table.layout
    stored = sum(s.size / (layout.share([c.name for c in s.columns]) or 1) for s in spans)
    rows, size = sum(span.rows for span in spans), int(stored * layout.share(plan.columns))
    names, count = tuple(span.name for span in spans), shards.sharding.count
    program = segments.translate(engine, plan, layout) if plan.filter else b""
    return ShardRows(
        "", read.columns, shards.sharding, names, chunks, rows // count, size // count, program
    )


def _sql_of(read: TableRead) -> str:
    columns = ", ".join(quote(column.name) for column in read.columns) or "1"
    where = f" WHERE {read.filter}" if read.filter else ""
    return f"SELECT {columns} FROM {quote(read.table)} AS t{where}"


def _facts(job: Job, pinned: PinnedTable, read: Sequence[str]) -> TableFacts:
    table = pinned.table
    columns = job.narrow(table.name, table.layout).columns
    known = Summaries(table.layout, (pinned.synopsis or table).summaries)
    counts = {name: most_values(known, name) for name in read}
    distinct = {name: count for name, count in counts.items() if count}
    rows = int(np.where(np.isnan(known.rows), table.sizes / TEXT_ROW_BYTES, known.rows).sum())
    return TableFacts(columns, rows, int(table.sizes.sum()), True, distinct)


def most_values(known: Summaries, column: str) -> float | None:
    """The most distinct values that the column can have, if every chunk's summary limits them."""
    return known.kept(("most values", column), lambda: _most_values(known, column))


def _most_values(known: Summaries, column: str) -> float | None:
    summaries = known.table
    if known.is_complete("values", column):
        return float(len(pc.list_flatten(summaries[known.name("values", column)]).unique()))
    has_range = known.is_complete("min", column) and known.is_complete("max", column)
    if known.types[column] in INTEGERS and has_range and len(summaries):
        span = known.span(column)
        return float(span.high.max() - span.low.min() + 1)
    return None
