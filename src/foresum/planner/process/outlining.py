"""What a query's answer would look like, found in an executor without reading a chunk."""

from msgspec.structs import replace

from foresum import fold
from foresum.engine import Engine
from foresum.model.messages.api import Outline
from foresum.model.plan import Plan
from foresum.planner import Source


def outline_of(engine: Engine, source: Source, plan: Plan, _: object) -> Outline:
    """The types are those that finishing gives, so it is done for no rows."""
    bare = plan if plan.outer else replace(plan, limit=0)
    lookups = {name: rows[:0] for name, rows in source.lookups.items()}
    answer = fold.finish(engine, bare, fold.empty(engine, plan), source.job.request, lookups)
    measures = [place for place, output in enumerate(plan.outputs) if output.is_measure]
    return Outline([output.name for output in plan.outputs], measures, answer.cells[:0])
