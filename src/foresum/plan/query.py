"""The one way from a query's text to its graph of fragments."""

from collections.abc import Mapping

import pyarrow as pa

from foresum.model.errors import QueryError
from foresum.model.fragments import Fragment, FragmentGraph
from foresum.model.job import Request
from foresum.model.table import Column
from foresum.plan.cutting.cutter import SMALL_BYTES, cut
from foresum.plan.reading.binder import Binder
from foresum.plan.tree import TableFacts, Tree
from foresum.sql.bind import no_rows
from foresum.sql.intake import sql_types
from foresum.sql.mistake import pointing_into, unsupported


def plan_query(
    request: Request,
    tables: Mapping[str, TableFacts],
    now: float,
    small_bytes: int = SMALL_BYTES,
    is_unloaded: bool = False,
) -> FragmentGraph:
    """The graph of a query whose views are spelled out, and which was submitted at Unix time `now`.

    The same arguments always give the same graph. Raises `QueryError` if the query is wrong, and
    one that `is_unsupported` if it cannot be run so that every attempt gives the same answer.
    """
    tree = Binder(tables, request.time_zone, now).bind(request.sql, request.params)
    return plan_tree(request, tree, small_bytes, is_unloaded)


def plan_tree(
    request: Request, tree: Tree, small_bytes: int = SMALL_BYTES, is_unloaded: bool = False
) -> FragmentGraph:
    """The same, for a query that has been bound."""
    binder = Binder(tree.tables, request.time_zone)
    with pointing_into(request.sql):
        graph = cut(tree, request.time_zone, small_bytes, is_unloaded)
        for fragment in graph.fragments:
            _check_binds(binder, graph, fragment)
    return graph


def lookup_facts(rows: pa.Table) -> TableFacts:
    """What planning needs to know of a lookup."""
    columns = tuple(Column(*each) for each in sql_types(rows.schema).items())
    return TableFacts(columns, len(rows), rows.nbytes)


def _check_binds(binder: Binder, graph: FragmentGraph, fragment: Fragment) -> None:
    """Refuse at submit what DuckDB would refuse in a task: not all that it binds can be printed."""
    columns = {read.relation: read.columns for read in (fragment.scan, *fragment.lookups) if read}
    columns |= {
        each.relation: graph.fragments[each.fragments[0]].columns for each in fragment.inputs
    }
    named = ", ".join(f"{name} AS ({no_rows(own)})" for name, own in columns.items())
    try:
        binder.describe(f"WITH {named} {fragment.sql}" if named else fragment.sql)
    except QueryError as error:
        reason = str(error).partition("\n")[0]
        raise unsupported("This query over a large table", hint=reason) from None
