"""What a job has its executors do: all that runs a user's expression on a coordinator.

Each function does as much as it can before workers are needed again, as every call is a round trip.
A job that samples make ready takes two calls, `prepare` and `advance`, and one that rollups
answer takes `prepare` and `finish`.
"""

import zlib
from collections.abc import Callable
from hashlib import sha256
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
from cachetools import LRUCache
from msgspec.structs import replace
from pyroaring import AbstractBitMap

from foresum import fold
from foresum.compiler import compile_query
from foresum.compiler.leaf.compiler import check_targets
from foresum.compiler.leaf.parts import Parts, parts_of
from foresum.compiler.leaf.plan_cache import PlanCache
from foresum.engine import Engine
from foresum.estimate import Estimate, Estimator, Ranking
from foresum.fold.plain import Fields, fields_of
from foresum.model import costs
from foresum.model.codec import ChunkSet, encode
from foresum.model.errors import Error, QueryError
from foresum.model.job import STAGE_MARK, ColumnsByTable, Job, Request
from foresum.model.messages.tasks import Probe, Read
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer, Run
from foresum.model.sql.lexing import SHORT
from foresum.model.table import OPENING_BYTES, Chunk, Column, Layout, Table
from foresum.planner import partials
from foresum.planner.compute import checkpoint
from foresum.planner.compute.checkpoint import Checkpoint
from foresum.planner.inputs import Source
from foresum.planner.partials import Recorder
from foresum.planner.scans.lineup import Lineup, line_up
from foresum.sql import table_names
from foresum.sql.syntax.mistake import pointing_into
from foresum.sql.syntax.reads import columns_read
from foresum.synopses.access import Paths, access_paths, pruned_by_summaries

T = TypeVar("T")
PLANS = PlanCache()
"""Each executor has its own."""
_last_parts = LRUCache[tuple[bytes, str, str], Parts | None](1)


class Progress(NamedTuple):
    """How far an estimation round has got. It is over when no task is wanted."""

    checkpoint: Checkpoint | None
    """None if the answer could not wait for it. The next call then follows this one's `Round`."""
    tasks: list[Read | Probe]
    is_hopeless: bool
    """No snapshot can be ready before the exact one."""
    is_wide: bool
    """The groups are too many and too small to estimate."""
    estimate: Estimate | None = None
    """The latest, if the call made any."""
    ranking: Ranking | None = None
    merged: Run | None = None
    """The round's runs as one, if they were several."""
    pruned: ChunkSet = ChunkSet()
    """All that are known by now to hold no matching row."""
    is_deferred: bool = False
    """Deeper reads would cost too much beside the exact answer. It is hopeless without them."""
    shards_share: float = 0.0
    """If its ranked files are to be scanned in place of its shards: what those cost beside all."""


class Quick(NamedTuple):
    """The bulk that the pool scans as soon as it could estimate: in all, and of one chunk."""

    total: float
    largest: float


NEVER = Quick(-1, -1)


class Prepared(NamedTuple):
    plan: Plan
    pruned: ChunkSet
    progress: Progress
    """Of the first round. It has no checkpoint if that round is put off."""
    paths: Paths = Paths()
    recorder: Recorder | None = None
    reads: ColumnsByTable | None = None
    lineup: Lineup | None = None
    """Of a plan that lists rows."""
    fields: Fields | None = None
    """With any, the planner may finish a small answer by itself."""


class Round(NamedTuple):
    """What the planner has for an estimation round, since the last call."""

    after: "Checkpoint | Round | None"
    runs: list[Run]
    """Disjoint, and together the scanned set."""
    results: list[tuple[Read | Probe, pa.Table | None]]
    """Each task's moments, or None if it was lost."""
    regain: bool
    """Whether to want lost packs again."""
    away: ChunkSet | None
    """If a ranking is wanted unless the job is ready: the chunks that cannot be scanned now."""
    is_urgent: bool = False
    coming: ChunkSet | None = None
    """If dear reads may be deferred: the chunks that are on their way from rollups."""
    row_cpu: float | None = None
    """What a row took beyond the usual, if samples have been read."""
    is_held: bool = False
    """Whether shards are held back. A ranking is then given only if files are the cheaper way."""


def in_time_zone(engine: Engine, zone: str, function: Callable[..., T], *args: object) -> T:
    engine.use_time_zone(zone)
    return function(engine, *args)


def tables_named(_: Engine, sql: str) -> list[str]:
    return table_names(sql)


def plan_of(engine: Engine, source: Source) -> Plan:
    """Raises `QueryError` if the SQL is refused."""
    job, table = source.job, source.table
    engine.use_time_zone("UTC")
    layout = job.narrow(table.name, table.layout)
    args, is_stage = (table.name, layout, source.lookups, job.now), STAGE_MARK in job.id
    (basis, parts), names = _parts_of(source), [column.name for column in layout.columns]
    if parts and (plan := PLANS.recall(basis, parts, names)):
        with pointing_into(job.request.sql):
            check_targets(job.request, [each.name for each in plan.outputs if each.is_measure])
    else:
        plan = compile_query(engine, job.request, *args, is_stage)
        if parts:
            PLANS.learn(basis, parts, names, plan)
    return replace(plan, is_part=is_stage)


def _parts_of(source: Source) -> tuple[bytes, Parts | None]:
    """With a digest of all else that its plan depends on. A purge gives a table a new lineage."""
    job, table, request = source.job, source.table, source.job.request
    if source.lookups or len(request.sql) > SHORT:
        return b"", None
    columns = job.narrow(table.name, table.layout).columns
    facts = table.name, job.lineage, columns, request.time_zone, STAGE_MARK in job.id
    basis = sha256(encode(facts)).digest()
    if (key := (basis, request.sql, repr(request.params))) not in _last_parts:
        _last_parts[key] = parts_of(request.sql, request.params, {c.name: c.type for c in columns})
    return basis, _last_parts[key]


def reads_of(engine: Engine, source: Source, plan: Plan) -> ColumnsByTable:
    job, table, sql = source.job, source.table, source.job.request.sql
    lookups = {name: rows.column_names for name, rows in source.lookups.items()}
    own = [column.name for column in job.narrow(table.name, table.layout).columns]
    (_, parts), name = _parts_of(source), table.name.lower()
    reads = columns_read(engine, sql, lookups | {table.name: own}, parts and parts.frame)
    return reads | {name: tuple(sorted({*plan.columns, *reads[name]}))}


def prepare(
    engine: Engine,
    source: Source,
    scanned: ChunkSet,
    quick: Quick = NEVER,
    kept: bytes | None = None,
) -> Prepared:
    """Compile, and give each chunk its access path. These chunks are scanned already.

    With `kept`, which may be empty, the job takes what it can of that, and will keep its own runs.
    """
    earlier = partials.read(kept)
    plan = partials.plan_in(source, earlier) or plan_of(engine, source)
    return prepare_plan(engine, source, plan, earlier, scanned, quick)


def prepare_plan(
    engine: Engine,
    source: Source,
    plan: Plan,
    kept: partials.Kept | None,
    scanned: ChunkSet,
    quick: Quick,
) -> Prepared:
    engine.use_time_zone(plan.time_zone)
    prepared = _with_kept(engine, source, plan, kept, scanned, quick)
    return prepared._replace(reads=reads_of(engine, source, plan), fields=fields_of(engine, plan))


def _with_kept(
    engine: Engine,
    source: Source,
    plan: Plan,
    kept: partials.Kept | None,
    scanned: ChunkSet,
    quick: Quick,
) -> Prepared:
    table = source.table
    if plan.listing:
        return _prepare_listing(engine, source, plan)
    if kept is None or (taken := partials.take(engine, source, plan, kept)) is None:
        prepared = _prepare(engine, source, plan, scanned, quick)
        paths = partials.sparing(source, plan, prepared.paths, prepared.pruned, None)
        return prepared._replace(paths=paths)
    rest = table.everything - (counted := taken.chunks) - taken.empty
    if (counted or taken.empty) and is_quick(plan, table, rest, quick):
        pruned = taken.empty | partials.pruned_among(engine, source, plan, rest)
        prepared = Prepared(plan, pruned, Progress(None, [], False, False))
    else:
        prepared = _prepare(engine, source, plan, counted, quick)
        paths = partials.sparing(source, plan, prepared.paths, prepared.pruned, taken)
        prepared = prepared._replace(paths=paths)
    return prepared._replace(pruned=prepared.pruned - counted, recorder=Recorder(plan, taken))


def _prepare(
    engine: Engine, source: Source, plan: Plan, scanned: ChunkSet, quick: Quick
) -> Prepared:
    """The first estimation round is begun, unless the exact answer may come as soon."""
    table, synopsis, paths = source.table, source.synopsis, Paths()
    has_copies = synopsis and (synopsis.views or synopsis.shards)
    if synopsis and has_copies:
        pruned = pruned_by_summaries(engine, plan, table, synopsis)
        wanted = table.everything - pruned - scanned
        paths = access_paths(engine, plan, table, synopsis, wanted, pruned)
        has_shortcuts = synopsis.has_rollups or synopsis.shards
        is_direct = paths.reads or paths.shards
        if is_direct or (has_shortcuts and is_quick(plan, table, wanted, quick)):
            return Prepared(plan, pruned, Progress(None, [], False, False), paths)
    try:
        estimator = _estimator(engine, source, plan)
        tasks, saved = estimator.wants(scanned), checkpoint.save(engine, source, estimator)
    except (Error, MemoryError, OSError):
        raise
    except Exception:  # the first round meets it again, and reports it
        pruned = pruned_by_summaries(engine, plan, table, synopsis)
        return Prepared(plan, pruned, Progress(None, [], False, False), paths)
    if synopsis and not has_copies:  # the job still shows what is wanted
        paths = access_paths(engine, plan, table, synopsis, table.everything - estimator.pruned)
    progress = Progress(saved, tasks, estimator.is_hopeless, estimator.is_wide)
    return Prepared(plan, estimator.pruned, progress, paths)


def _prepare_listing(engine: Engine, source: Source, plan: Plan) -> Prepared:
    """Its demand is not recorded, or `SELECT *` would draw every column into the shards."""
    table, synopsis, paths = source.table, source.synopsis, Paths()
    pruned = pruned_by_summaries(engine, plan, table, synopsis)
    if plan.listing and not plan.listing.is_by_place:
        paths = access_paths(engine, plan, table, synopsis, table.everything - pruned, pruned)
    lineup, progress = line_up(engine, source, plan, pruned), Progress(None, [], True, False)
    return Prepared(plan, pruned, progress, paths._replace(demand=None), lineup=lineup)


def is_quick(plan: Plan, table: Table, chunks: AbstractBitMap, quick: Quick) -> bool:
    if len(chunks) * OPENING_BYTES > quick.total:
        return False
    sizes = bulks(plan, table, chunks)
    return bool(sizes.sum() <= quick.total and sizes.max(initial=0) <= quick.largest)


def bulks(plan: Plan, table: Table, chunks: AbstractBitMap) -> np.ndarray:
    """Each chunk's scan should take as long as a plain one of so many bytes."""
    sizes = table.sizes[np.searchsorted(table.ids, chunks.to_array())] + OPENING_BYTES
    return np.asarray(sizes * (costs.DISTINCT_SCANS if plan.counts_distinct else 1))


def _estimator(engine: Engine, source: Source, plan: Plan) -> Estimator:
    job = source.job
    seed = zlib.crc32(job.id.encode()) if job.request.seed is None else job.request.seed
    if job.is_input and plan.outer is None:  # as for an outer query, nothing is sampled
        plan = replace(plan, outer="")
    return Estimator(engine, plan, job.request, source.table, source.synopsis, source.lookups, seed)


def advance(engine: Engine, source: Source, plan: Plan, round: Round, most_mb: int) -> Progress:
    estimator, progress = _play(engine, source, plan, round, most_mb)
    is_first_ready = round.is_urgent and progress.estimate and progress.estimate.answer.ready
    if is_first_ready and not isinstance(round.after, Round):  # many jobs need no other round
        return progress
    return progress._replace(checkpoint=checkpoint.save(engine, source, estimator))


def _play(
    engine: Engine, source: Source, plan: Plan, round: Round, most_mb: int
) -> tuple[Estimator, Progress]:
    """Estimate, until that needs more to be read or is as good as it will get."""
    if isinstance(round.after, Round):
        estimator, _ = _play(engine, source, plan, round.after, most_mb)
    elif round.after is None:
        estimator = _estimator(engine, source, plan)
    else:
        estimator = checkpoint.load(engine, source, round.after)
    for task, moments in round.results:
        if moments is None:
            estimator.lose(task)
        else:
            estimator.receive(task, moments)
    if round.regain:
        estimator.regain()
    estimator.heed(round.row_cpu, round.is_held and round.away is not None)
    run, estimate, ranking, shards_share = merge(engine, plan, round.runs), None, None, 0.0
    while not (tasks := estimator.wants(run.chunks)):
        estimate = estimator.estimate(run)
        if _size(estimate.answer) > most_mb << 20:  # the exact one may yet be smaller
            estimate, estimator.is_hopeless = None, True
        if estimate is None or (estimate.answer.ready and (run.chunks or estimate.sampled)):
            break
        if not estimate.deepen:
            if round.away is not None and not estimator.is_hopeless:
                ranking, shards_share = _rank(estimator, run, round.away, round.is_held)
            break
    merged = run if len(round.runs) > 1 else None
    outlook = estimator.is_hopeless, estimator.is_wide
    progress = Progress(None, tasks, *outlook, estimate, ranking, merged, estimator.pruned)
    progress = progress._replace(shards_share=shards_share)
    coming = round.coming if tasks and estimate else None
    if coming is not None and estimator.is_dear(tasks, run.chunks | coming):
        progress = progress._replace(tasks=[], is_hopeless=True, is_deferred=True)
    return estimator, progress


def _rank(
    estimator: Estimator, run: Run, away: ChunkSet, is_held: bool
) -> tuple[Ranking | None, float]:
    """With `Progress.shards_share`."""
    if not is_held:
        return estimator.rank(run, away), 0.0
    if estimator.weighs_files:
        ranking, prices = estimator.rank(run, away), estimator.prices
        if prices.favours_files(ChunkSet(ranking.order[: ranking.needed].tolist())):
            return ranking, prices.shards_share()
    return None, 0.0


def merge(engine: Engine, plan: Plan, runs: list[Run]) -> Run:
    if len(runs) == 1:
        return runs[0]
    return fold.merge(engine, plan, runs) if runs else fold.empty(engine, plan)


def finish(
    engine: Engine,
    plan: Plan,
    runs: list[Run],
    request: Request,
    lookups: dict[str, pa.Table],
) -> Answer:
    return fold.finish(engine, plan, merge(engine, plan, runs), request, lookups)


def within_limit(
    engine: Engine, most_mb: int, function: Callable[..., Answer], *args: object
) -> Answer:
    """Every exact answer passes through here, so one that is too large stays in the executor."""
    answer = function(engine, *args)
    if _size(answer) > most_mb << 20:
        raise QueryError(f"the answer is larger than the limit of {most_mb} MB")
    return answer


def hold(_: Engine, *reused: object) -> None:
    """Nothing, but the executor has been sent these before any job needs them."""


def warm(engine: Engine) -> None:
    """A toy job, so that no analyst's job waits for libraries to load."""
    layout = Layout("parquet", (Column("k", "VARCHAR"), Column("x", "BIGINT")))
    table = Table("t", layout, [Chunk(0, "", "", 1)], pa.table({"rows": [1]}))
    request = Request("SELECT k, sum(x) AS s FROM t WHERE x > 0 GROUP BY k ORDER BY s LIMIT 1")
    source = Source(Job("", "", 0.0, request, "", None), table, None, {})
    plan, progress = (prepared := prepare(engine, source, ChunkSet())).plan, prepared.progress
    assert progress.checkpoint is not None
    advance(engine, source, plan, Round(progress.checkpoint, [], [], False, None), 1)
    finish(engine, plan, [], request, {})
    fold.empty(engine, plan).state.group_by("k0").aggregate([])


def _size(answer: Answer) -> int:
    return int(answer.cells.nbytes) + sum(page.size for page in answer.pages)
