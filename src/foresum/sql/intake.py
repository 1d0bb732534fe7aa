"""From a request's text to a tree that may be bound: filled in, checked, its clock stopped.

All that holds for a query however it is run is written into the tree here.

A coordinator's front process may call `table_names`, `sql_types` and `enum_names` from any
thread. They evaluate nothing.
"""

from collections.abc import Collection, Iterable, Mapping
from functools import cache
from threading import Lock
from typing import NamedTuple

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.job import Request
from foresum.model.parameters import Parameters
from foresum.model.table import Layout
from foresum.sql.check import check
from foresum.sql.choices import settle_calls, settle_finished
from foresum.sql.clock import stop_clock
from foresum.sql.drafting import Drafter
from foresum.sql.inline import inline, keep_correlated
from foresum.sql.literals import mark_literal_keys
from foresum.sql.mistake import Mistake, pointing_into, suggest, unsupported
from foresum.sql.naming import name_columns, name_from_outside
from foresum.sql.nanoseconds import cut_nanoseconds
from foresum.sql.parameters import fill, has_marks
from foresum.sql.parse import (
    Node,
    is_table,
    keep_names,
    parse,
    place,
    table_key,
    unparse,
    walk,
)
from foresum.sql.scalars import keep_steady
from foresum.sql.scales import hide_scales
from foresum.sql.spelling import spell_out
from foresum.sql.ties import sort_by_position

_parser = cache(Engine)
_parser_lock = Lock()


class Intake(NamedTuple):
    sql: str
    """With its parameters filled in. Places in the tree are places in this."""
    named: str | None
    """The same, if any column is named after a parameter, as `sum(x) * $1` is: with that name."""
    query: Node
    lookups: dict[str, pa.Table]
    """Those that it names."""


def table_names(sql: str) -> list[str]:
    """Every stored table that the query names, once each, as first written."""
    with pointing_into(sql), _parser_lock:
        names: dict[str, str] = {}
        for node in filter(is_table, walk(_checked(parse(_parser(), sql)))):
            names.setdefault(table_key(node["table_name"]), node["table_name"])
    return list(names.values())


def sql_types(schema: pa.Schema) -> dict[str, str]:
    """DuckDB's type for each column."""
    with _parser_lock:
        columns = _parser().describe("FROM given", given=pa.Table.from_batches([], schema))
    return {column.name: column.type for column in columns}


def enum_names(listed: str) -> list[str]:
    """The categories of `ENUM(listed)`, in whichever way its strings are quoted."""
    with _parser_lock:
        (cast,) = parse(_parser(), f"SELECT CAST(NULL AS ENUM({listed}\n))")["select_list"]
    constants = (node["literal"] for node in walk(cast["type_expr"]) if "literal" in node)
    return [constant.get("text", "") for constant in constants]


def take_in(
    engine: Engine,
    request: Request,
    layouts: Mapping[str, Layout],
    lookups: dict[str, pa.Table],
    now: float,
) -> Intake:
    """The query must name each of these large tables. It was submitted at Unix time `now`."""
    engine.use_time_zone(request.time_zone)
    sql, named, filled = request.sql, None, dict[range, str]()
    with pointing_into(sql):
        query = parse(engine, sql)
        if request.params or "?" in sql or "$" in sql:
            sql, filled = fill(sql, query, request.params or [])
            named = _with_names(engine, query, request.params or [])
    with pointing_into(sql):
        check(query := query if sql == request.sql else parse(engine, sql))
        nameless = name_columns(engine, query)
        ctes = inline(query)
        lookups = _lookups_named(filter(is_table, walk(query)), layouts, lookups)
        drafter = Drafter(engine, layouts, lookups)
        keep_steady(drafter, query)
        spell_out(drafter, query)
        keep_correlated(drafter, query, ctes)
        sort_by_position(drafter, query)
        name_from_outside(drafter, nameless)
        mark_literal_keys(drafter, query, filled)
        hide_scales(drafter, query)
        stop_clock(drafter, query, now)
        cut_nanoseconds(engine, query, [c for x in layouts.values() for c in x.columns], lookups)
        settle_calls(drafter, query)
        settle_finished(drafter, query)
    return Intake(sql, named, query, lookups)


def _with_names(engine: Engine, query: Node, params: Parameters) -> str | None:
    if not keep_names(engine, query, has_marks):
        return None
    sql = unparse(engine, query)
    return fill(sql, parse(engine, sql), params)[0]


def _checked(query: Node) -> Node:
    check(query)
    inline(query)
    return query


def _lookups_named(
    tables: Iterable[Node], large: Collection[str], lookups: dict[str, pa.Table]
) -> dict[str, pa.Table]:
    """Any other name is refused here, as DuckDB would take it for a file."""
    spelling = {table_key(name): name for name in (*lookups, *large)}
    named, unnamed = {}, set(large)
    for node in tables:
        name = node["table_name"]
        if (known := spelling.get(table_key(name))) is None:
            hint = suggest(name, spelling.values())
            raise Mistake(f"There is no table {name}.{hint}", place(node))
        if known in large:
            unnamed.discard(known)
        elif known.startswith("_"):  # so do the relations that queries are run beside
            raise unsupported("A lookup whose name begins with an underscore", place(node))
        else:
            named[known] = lookups[known]
    if unnamed:
        raise Mistake(f"The query does not read {min(unnamed)}.")
    return named
