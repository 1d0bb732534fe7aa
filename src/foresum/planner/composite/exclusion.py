"""Whether a query's filters rule out some files of a table, going by their folders alone."""

from foresum.engine import Engine
from foresum.model.plan import Plan
from foresum.planner.composite.graphs import prepare_warily
from foresum.planner.composite.routes import Query
from foresum.sql.pruning.limit import prune
from foresum.tables.partitions import summaries_by_folders


def excludes(engine: Engine, query: Query, name: str, paths: list[str]) -> bool:
    """Any query can be planned as a graph, which has a filter for each reading of a table."""
    prepared = prepare_warily(engine, query.job, query.tables, query.lookups, {})
    (layout,) = (each.table.layout for each in query.tables if each.table.name == name)
    known, zone = summaries_by_folders(engine, layout, paths), prepared.graph.time_zone
    plans = [
        Plan(name, tuple(c.name for c in read.columns), read.filter, (), (), (), time_zone=zone)
        for fragment in prepared.graph.fragments
        if (read := fragment.scan) and read.table == name
    ]
    if prepared.lists_values or not plans:
        return False
    return all(plan.filter and prune(engine, plan, layout, known).all() for plan in plans)
