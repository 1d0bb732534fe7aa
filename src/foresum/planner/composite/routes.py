"""Chooses how a query runs: as a leaf, in stages, or as a graph of fragments. It is one call in an
executor, and to start, describe or explain a job is to use what it gives.

A query is first compiled as a leaf, so that the usual job pays for nothing else.

| If | Then it runs |
| --- | --- |
| It is no leaf, or a leaf with an outer query that stages would give early answers | In stages |
| Stages are refused too, and its one table is small | Whole, in an executor |
| They are refused otherwise, or would hand on millions of groups | As a graph |
| It is a leaf, but only slices can be early, or each scan would repeat much work | As a graph |

Where several routes could serve, a job that has had one keeps it. A query whose choice outgrows its
executor is chosen for again, and then `settles` for the first route that serves.
"""

from collections.abc import Callable
from typing import Generic, NamedTuple, TypeVar

import pyarrow as pa

from foresum.compiler.leaf.typer import repeats_much
from foresum.compiler.stages.cutter import LOOKUP_LIMIT
from foresum.engine import Engine
from foresum.executors.confinement import renew_cpu_limit
from foresum.model.errors import NeedsRows, QueryError
from foresum.model.job import ColumnsByTable, Job
from foresum.model.plan import Plan
from foresum.model.tuning import PlannerTuning
from foresum.planner import partials
from foresum.planner.composite import routing, scripts
from foresum.planner.composite.graphs import Floors, PinnedTable, PreparedGraph, prepare_graph
from foresum.planner.composite.scripts import Question, StagePlan
from foresum.planner.composite.slices import is_never_early, may_be_sliced
from foresum.planner.compute.computations import plan_of
from foresum.planner.inputs import Source
from foresum.tables.doubts import has_figures

T = TypeVar("T")


class Query(NamedTuple):
    """All that a route depends on."""

    job: Job
    tables: list[PinnedTable]
    lookups: dict[str, pa.Table]
    lookup_mb: int
    tuning: PlannerTuning
    floors: Floors = {}  # noqa: RUF012
    kept: bytes | None = None
    """As `prepare` takes it."""
    may_ask_for_rows: bool = False
    """Whether to wait for a small table's rows to be stored, as only they keep their order."""
    settles: bool = False

    @property
    def source(self) -> Source:
        return Source(self.job, *self.tables[0][1:], self.lookups)

    @property
    def question(self) -> Question:
        return Question.of(self.job, (each.table for each in self.tables), self.lookups)

    @property
    def reused(self) -> tuple[object, ...]:
        return *(part for each in self.tables for part in each.reused), *self.lookups.values()


class Leaf(NamedTuple, Generic[T]):
    plan: Plan
    made: T
    """What the caller wanted of the plan."""


class Stages(NamedTuple):
    stage_plan: StagePlan
    reads: ColumnsByTable
    alone: Plan | None = None
    """The plan that could have held it all."""
    is_whole: bool = False
    """Whether its table's stored rows stand in for the table."""


class Graph(NamedTuple):
    prepared: PreparedGraph
    alone: Plan | None = None


class Whole(NamedTuple):
    """The choice goes on in `choose_over`, once the table's rows have been fetched."""

    refusal: QueryError | None
    """Why it is no leaf, if that was tried."""


Route = Leaf[T] | Stages | Graph
OfLeaf = Callable[[Engine, Source, Plan, partials.Kept | None], T]


def nothing_more(*_: object) -> None:
    """For a caller that wants only the plan."""


def choose(engine: Engine, query: Query, of_leaf: OfLeaf[T]) -> Route[T] | Whole:
    """Raises `QueryError` if the query is refused, or `NeedsRows` if stored rows might serve."""
    job, refusal = query.job, None
    if any(has_figures(each.table.layout) for each in query.tables):
        scripts.refuse_doubts(query.question, is_stored=job.makes is not None)
    if len(query.tables) == 1 and not job.unloads:
        source, kept = query.source, partials.read(query.kept)
        plan = partials.plan_in(source, kept) or _attempt(engine, plan_of, source)
        if isinstance(plan, Plan) and (better := _instead_of(engine, query, plan)):
            return better
        if isinstance(plan, QueryError):
            refusal = plan
        elif isinstance(made := _attempt(engine, of_leaf, source, plan, kept), QueryError):
            refusal = made
        else:
            return Leaf(plan, made)
    stage_plan = _attempt(engine, scripts.plan_stages, query.question, {})
    if not (isinstance(stage_plan, QueryError) and stage_plan.is_unsupported):
        return _staged(engine, query, query.question, stage_plan, refusal)
    if job.whole:
        return Whole(refusal)
    if not query.tables or (query.may_ask_for_rows and _may_be_lookup(query)):
        limit = f"{LOOKUP_LIMIT} ({query.lookup_mb} MB)"
        raise NeedsRows(str(stage_plan).replace(LOOKUP_LIMIT, limit, 1))
    return Graph(graph_of(engine, query))


def choose_over(engine: Engine, query: Query, whole: Whole, rows: pa.Table) -> Stages | Graph:
    """It has the measures that it would have if the table were large."""
    question = query.question.over(rows)
    stage_plan = _attempt(engine, scripts.plan_stages, question, {})
    if isinstance(stage_plan, StagePlan) and not (query.job.unloads or query.settles):
        graph, measures = _try_graph(engine, query), []
        if isinstance(graph, PreparedGraph) and not graph.lists_values:
            measures = graph.outline.measures
        stage_plan = stage_plan._replace(measures=measures)
    route = _staged(engine, query, question, stage_plan, whole.refusal)
    return route._replace(is_whole=True) if isinstance(route, Stages) else route


def graph_of(engine: Engine, query: Query) -> PreparedGraph:
    if isinstance(graph := _try_graph(engine, query), QueryError):
        may_need_rows = graph.is_unsupported and query.job.whole is None
        raise NeedsRows(str(graph)) if may_need_rows else graph
    return graph


def _instead_of(engine: Engine, query: Query, plan: Plan) -> Stages | Graph | None:
    """The better route of a query that one plan can hold, if it has one."""
    had, (_, table, synopsis) = query.job.route, query.tables[0]
    if had == "leaf" or query.settles:
        return None
    is_stacked = plan.steps[1:] and not routing.has_many_groups(engine, plan, table)
    if had == "stages" or (plan.outer is not None and not is_stacked):
        question = query.question
        if isinstance(own := _attempt(engine, scripts.plan_stages, question, {}), StagePlan):
            if _is_bulky(engine, query, question, own):
                return Graph(graph_of(engine, query), plan)
            if had == "stages" or (not had and plan.outer and own.early and own.script.rest):
                return Stages(own, scripts.reads_of(engine, question), plan)
    is_due = had == "graph" or repeats_much(plan, query.lookups)
    if is_due or (
        is_never_early(engine, plan) and may_be_sliced(plan, table, synopsis, query.tuning)
    ):
        graph = _try_graph(engine, query)
        if isinstance(graph, PreparedGraph) and (is_due or graph.slices):
            is_sound = not any(fragment.last_resort for fragment in graph.graph.fragments)
            return Graph(graph, plan) if is_sound or had == "graph" else None
    return None


def _staged(
    engine: Engine,
    query: Query,
    question: Question,
    stage_plan: StagePlan | QueryError,
    refusal: QueryError | None,
) -> Stages | Graph:
    if isinstance(stage_plan, QueryError):
        is_vaguer = refusal and not (refusal.is_unsupported or stage_plan.is_unsupported)
        raise refusal if refusal and is_vaguer else stage_plan
    if (unloads := query.job.unloads) and stage_plan.script.columns:
        unloads.require_fit(stage_plan.script.columns)
    if _is_bulky(engine, query, question, stage_plan):
        return Graph(graph_of(engine, query))
    stage_plan = stage_plan._replace(early={}) if unloads else stage_plan
    return Stages(stage_plan, scripts.reads_of(engine, question))


def _is_bulky(engine: Engine, query: Query, question: Question, stage_plan: StagePlan) -> bool:
    """Whether stages could answer the query, but fragments are faster."""
    job, tables = query.job, [each.table for each in query.tables]
    if job.route == "stages" or query.settles:
        return False
    is_so = job.route == "graph" or (job.unloads and routing.is_copied_by_fragments(stage_plan))
    is_so = is_so or routing.has_bulky_result(engine, stage_plan, tables, query.lookup_mb << 20)
    return bool(is_so and _attempt(engine, routing.can_be_graph, question) is True)


def _may_be_lookup(query: Query) -> bool:
    if query.job.whole is not None or query.job.others:
        return False
    return bool(query.tables[0].table.sizes.sum() <= query.lookup_mb << 20)


def _try_graph(engine: Engine, query: Query) -> PreparedGraph | QueryError:
    return _attempt(engine, prepare_graph, query.job, query.tables, query.lookups, query.floors)


def _attempt(engine: Engine, function: Callable[..., T], *args: object) -> T | QueryError:
    """Each way of compiling has the whole limit of CPU."""
    renew_cpu_limit()
    return scripts.attempt(engine, function, *args)
