"""What a job of several stages, or of none, has its executors do.

`plan.staging` cuts its query up. If that is refused and its only table of files is small, the whole
query is run over that table's stored rows. `coordinator.planners.staged` runs the stages, and
`client.verification` repeats these same steps.
"""

from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import NamedTuple, TypeVar

import pyarrow as pa
from msgspec.structs import replace

from foresum.compiler import Binder, TableFacts, lookup_facts
from foresum.compiler.binding.binder import stopped_clock
from foresum.compiler.leaf.compiler import check_targets
from foresum.compiler.ordering import refuse_doubtful_order
from foresum.compiler.query import binder_of
from foresum.compiler.stages.cutter import Script, Stage, blank, cut_up, plans_of
from foresum.engine import Engine, is_unbound
from foresum.estimate.composing import StageAnswer, Unbounded, compose, demands_of
from foresum.estimate.composing.answers import Demands
from foresum.fold.answer import MOST_HEADLINES
from foresum.model.errors import QueryError
from foresum.model.job import ColumnsByTable, Job, Request
from foresum.model.messages.api import Outline
from foresum.model.plan import Plan
from foresum.model.snapshot import Answer
from foresum.model.table import Column, Layout, Table
from foresum.sql.syntax.pivot import Values
from foresum.sql.syntax.reads import columns_read
from foresum.tables.doubts import doubts_of

T = TypeVar("T")
Results = Mapping[str, pa.Table]
UNKNOWN_COLUMNS = "The columns of this PIVOT are known only once it runs: list them with IN."


class Question(NamedTuple):
    request: Request
    submitted: float
    layouts: dict[str, Layout]
    """Of the large tables, by name."""
    lookups: dict[str, pa.Table]

    @classmethod
    def of(cls, job: Job, tables: Iterable[Table], lookups: dict[str, pa.Table]) -> "Question":
        layouts = {table.name: job.narrow(table.name, table.layout) for table in tables}
        return cls(job.request, job.now, layouts, lookups)

    def over(self, rows: pa.Table) -> "Question":
        """With these rows as a lookup, in place of its one large table."""
        ((name, layout),) = self.layouts.items()
        rows = rows.select([column.name for column in layout.columns])
        return self._replace(layouts={}, lookups=self.lookups | {name: rows})


class StagePlan(NamedTuple):
    """A script, and what its stages are asked for."""

    script: Script
    plans: list[Plan]
    measures: list[int]
    early: dict[str, Request]
    """For each stage whose estimates are of use, but for its SQL."""

    @property
    def names(self) -> list[str]:
        return [column.name for column in self.script.columns or ()]


def attempt(engine: Engine, function: Callable[..., T], *args: object) -> T | QueryError:
    """A refusal of the SQL is returned. One for want of time or memory is raised."""
    try:
        return function(engine, *args)
    except QueryError as error:
        if type(error) is not QueryError:
            raise
        return error


def reads_of(engine: Engine, question: Question) -> ColumnsByTable:
    tables = {name: rows.column_names for name, rows in question.lookups.items()}
    tables |= {name: [c.name for c in layout.columns] for name, layout in question.layouts.items()}
    return columns_read(engine, question.request.sql, tables)


def refuse_doubts(question: Question, is_stored: bool = False) -> None:
    """Raises `QueryError` if the query orders text that may be meant as numbers or dates.

    It is judged as it was written, before any route adds orders of its own to break ties.
    """
    request, submitted, layouts, lookups = question
    doubts = {name: list(doubts_of(layout)) for name, layout in layouts.items()}
    binder, pivots = binder_of(request, layouts, lookups, submitted), list[Values]()
    for bind in (binder.bind_as_written, binder.bind) if any(doubts.values()) else ():
        try:
            while (tree := bind(request.sql, request.params, pivots)).lists_values:
                pivots.append([None])
        except QueryError as error:
            if error.is_unsupported:
                continue
            return  # its route will say what is wrong
        refuse_doubtful_order(tree, doubts, is_stored)
        return


def plan_stages(engine: Engine, question: Question, results: Results) -> StagePlan:
    """Raises `QueryError` if the query is refused."""
    request, submitted, layouts, lookups = question
    engine.use_time_zone(request.time_zone)
    try:
        script = cut_up(engine, request, layouts, lookups, results, submitted)
        plans = plans_of(engine, script, request, layouts, lookups)
    except QueryError as error:
        if layouts and is_unbound(error) and _binds(question):
            error.is_unsupported = True  # DuckDB refuses only what was made of the query.
        raise
    stage_plan = StagePlan(script, plans, [], {})
    if script.columns is None or not plans:
        return stage_plan._replace(measures=list(script.measures))
    stage_plan = (
        _ending_in_a_stage(stage_plan, request)
        if script.rest is None
        else _joint(engine, stage_plan, question)
    )
    check_targets(request, [stage_plan.names[i] for i in stage_plan.measures])
    return stage_plan


def _binds(question: Question) -> bool:
    request, submitted, layouts, lookups = question
    tables = {name: lookup_facts(rows) for name, rows in lookups.items()}
    tables |= {name: TableFacts(layout.columns) for name, layout in layouts.items()}
    with suppress(QueryError):
        return bool(Binder(tables, request.time_zone, submitted).bind(request.sql, request.params))
    return False


def _ending_in_a_stage(stage_plan: StagePlan, request: Request) -> StagePlan:
    outputs = stage_plan.plans[-1].outputs
    own = dict(zip(stage_plan.names, (output.name for output in outputs), strict=True))
    targets = {own[name]: target for name, target in request.targets.items() if name in own}
    early = {stage_plan.script.stages[-1].name: replace(request, targets=targets)}
    return stage_plan._replace(measures=_measures(stage_plan.plans[-1]), early=early)


def _joint(engine: Engine, stage_plan: StagePlan, question: Question) -> StagePlan:
    """Each stage gets an equal share of the misses and of the error that one value may have."""
    script, request = stage_plan.script, question.request
    needed = {name for stage in script.stages for name in stage.needs}
    pairs = zip(script.stages, stage_plan.plans, strict=True)
    results = [(s.name, s.columns, None if s.name in needed else _measures(p)) for s, p in pairs]

    def ask(_: object) -> list[Demands | None]:
        return [_demands(engine, script.rough, question.lookups, results)]

    asked = f"the demands of {script.rough} on {results}"  # a stage's filters are in neither
    (demands,) = ask(None) if question.lookups else engine.recall([asked], ask)
    if not demands or not demands[0] or request.simultaneous:
        return stage_plan._replace(measures=list(script.measures))
    measures, count = demands
    error = min([request.error, *(t.relative or 1 for t in request.targets.values())])
    share = replace(
        request,
        error=error / (count + (count - 1) * error),
        confidence=1 - (1 - request.confidence) / count,
        targets={},
        stop_when_ready=False,
    )
    early = {stage.name: share for stage in script.stages if stage.name not in needed}
    return stage_plan._replace(measures=list(measures), early=early)


def _demands(
    engine: Engine,
    sql: str,
    lookups: dict[str, pa.Table],
    results: list[tuple[str, list[Column], list[int] | None]],
) -> Demands | None:
    """Each result has its name, its columns, and its measures if it is estimated."""
    lookups, parts = dict(lookups), {}
    for name, columns, measures in results:
        rows = blank(engine, columns)
        if measures is None:
            lookups[name] = rows
        else:
            ends = [(f"{end}{i}", rows[i]) for i in measures for end in ("lo", "hi")]
            cells = pa.table(dict([*zip(rows.column_names, rows.columns, strict=True), *ends]))
            parts[name] = StageAnswer(Answer(cells, [], True), measures)
    with suppress(Unbounded, QueryError):
        return demands_of(engine, sql, lookups, parts)
    return None


def _measures(plan: Plan) -> list[int]:
    return [i for i, output in enumerate(plan.outputs) if output.is_measure]


def result_of(engine: Engine, stage: Stage, cells: pa.Table) -> pa.Table:
    """In an order that does not depend on how the stage was finished."""
    return cells if stage.is_ordered else engine.query("FROM cells ORDER BY ALL", cells=cells)


def exact_answer(
    engine: Engine, question: Question, stage_plan: StagePlan, results: Results
) -> Answer:
    request = question.request
    engine.use_time_zone(request.time_zone)
    with stopped_clock(engine, sql := stage_plan.script.rest or "", question.submitted):
        rows = engine.query(sql, **question.lookups, **results)
    cells = rows.rename_columns([f"v{i}" for i in range(rows.num_columns)])
    return Answer(cells, headline_of(request, len(rows)), ready=True)


def headline_of(request: Request, rows: int) -> list[int]:
    """An answer whose rows are no groups has its first rows as the headline."""
    wanted = rows if request.headline == "all" else request.headline or MOST_HEADLINES
    return list(range(min(wanted, rows)))


def early_answer(
    engine: Engine,
    question: Question,
    stage_plan: StagePlan,
    results: Results,
    parts: dict[str, StageAnswer],
) -> Answer | None:
    """None if the query fails on the estimates, which the exact values may not."""
    request, names = question.request, (stage.name for stage in stage_plan.script.stages)
    plans = dict(zip(names, stage_plan.plans, strict=True))
    parts = {n: parts[n]._replace(shows_keys=plans[n].shows_keys) for n in stage_plan.early}
    for stage in stage_plan.script.stages if not isinstance(request.headline, int) else ():
        if stage.is_series and stage.name in parts and not plans[stage.name].is_series:
            parts[stage.name] = parts[stage.name]._replace(is_listed_later=True)
    lookups = question.lookups | {name: results[name] for name in results.keys() - parts}
    engine.use_time_zone(request.time_zone)
    with suppress(Unbounded, QueryError):
        return compose(engine, stage_plan.script.rough, lookups, parts, request, stage_plan.names)
    return None


def outline_of(engine: Engine, stage_plan: StagePlan) -> Outline:
    if stage_plan.script.columns is None:
        raise QueryError(UNKNOWN_COLUMNS)
    return Outline(stage_plan.names, stage_plan.measures, blank(engine, stage_plan.script.columns))
