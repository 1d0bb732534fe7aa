"""The ways from a query's text to its tree, and to its graph of fragments."""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial

import pyarrow as pa

from foresum.compiler.binding.binder import Binder
from foresum.compiler.checking import through
from foresum.compiler.deferring import with_checks_deferred
from foresum.compiler.determinism.intervals import with_extremes_spelled
from foresum.compiler.determinism.serial import settle_calls, with_ties_fixed
from foresum.compiler.fragments.cutter import SMALL_BYTES, cut
from foresum.compiler.regrouping import with_totals_merged
from foresum.compiler.sharing import inlined, with_totals_as_windows
from foresum.compiler.tree import TableFacts, Tree
from foresum.compiler.trimming import trim
from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.fragments import Fragment, FragmentGraph
from foresum.model.job import Request
from foresum.model.table import Column, Layout
from foresum.sql.syntax.drafting import no_rows
from foresum.sql.syntax.intake import sql_types
from foresum.sql.syntax.mistake import Mistake, pointing_into, unsupported
from foresum.sql.syntax.pivot import Values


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


def written_tree(
    engine: Engine,
    request: Request,
    layouts: Mapping[str, Layout],
    lookups: Mapping[str, pa.Table],
    now: float,
    pivots: Sequence[Values] | None = None,
    is_checked: bool = False,
) -> Tree:
    """The tree of which leaves and stages are made. `layouts` has the large tables.

    The engine is left in the query's time zone. See `Binder.bind_as_written` for the rest.
    """
    engine.use_time_zone(request.time_zone)
    binder = binder_of(request, layouts, lookups, now)
    with _explaining_text(request.sql, layouts.values()):
        tree = binder.bind_as_written(request.sql, request.params, pivots, is_checked)
    with pointing_into(request.sql):
        if any(name.startswith("_") and name not in layouts for name in tree.tables):
            # So do the relations that queries are run beside.
            raise Mistake("A lookup whose name begins with an underscore is not supported.")
        if pivots or tree.lists_values:  # The values must be those of the very rows that are used.
            tree = through(tree, with_ties_fixed)
        once = partial(inlined, most_uses=1)
        tree = through(tree, with_totals_as_windows, once, trim, with_totals_merged)
        tree = through(tree, with_checks_deferred)
        return through(tree, with_extremes_spelled, settle_calls)


@contextmanager
def _explaining_text(sql: str, layouts: Iterable[Layout]) -> Iterator[None]:
    """Say why a column that the query names is text, if that may be what is wrong."""
    try:
        yield
    except QueryError as error:
        notes = (note for layout in layouts for note in layout.notes)
        named = [n for c, n in notes if re.search(rf"(?i)(?<!\w){re.escape(c)}(?!\w)", sql)]
        if error.is_unsupported or not named or "VARCHAR" not in str(error):
            raise
        raise QueryError("\n\n".join([str(error), *named])) from error


def binder_of(
    request: Request, layouts: Mapping[str, Layout], lookups: Mapping[str, pa.Table], now: float
) -> Binder:
    tables = {name: lookup_facts(rows) for name, rows in lookups.items()}
    tables |= {name: TableFacts(layout.columns, is_large=True) for name, layout in layouts.items()}
    return Binder(tables, request.time_zone, now)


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
    if fragment.scan and fragment.scan.is_by_place:
        columns[fragment.scan.relation] += (Column("_chunk", "UINTEGER"),)
    named = ", ".join(f"{name} AS ({no_rows(own)})" for name, own in columns.items())
    try:
        binder.describe(f"WITH {named} {fragment.sql}" if named else fragment.sql)
    except QueryError as error:
        reason = str(error).partition("\n")[0]
        raise unsupported("This query over a large table", hint=reason) from None
