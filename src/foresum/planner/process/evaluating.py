"""An executor's part of a query that reads no stored table, only small ones that come with it.

It has an engine of its own, which is confined as any other and is kept between queries. So that
nothing of one query can reach the next, it must be a single SELECT. It may call what a job may,
what the set-up defines, and DuckDB's stand-ins for Postgres's functions. It may read none of
DuckDB's own views.
"""

import tempfile
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from foresum.compiler.binding.binder import stopped_clock
from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.sql.digits import require_digits
from foresum.model.sql.parameters import Parameter
from foresum.sql.postgres import translate
from foresum.sql.postgres.compared import compared_types
from foresum.sql.syntax.check import check
from foresum.sql.syntax.mistake import pointing_into, unsupported
from foresum.sql.syntax.parse import is_table, parse, walk

ALSO = frozenset({"generate_subscripts", "COLLATE", "POSITIONAL_REFERENCE", "RECURSIVE_CTE_NODE"})
"""What tools ask of the catalog, and a job may not."""
VIEWS = "SELECT view_name FROM duckdb_views() WHERE internal = {}"
DEFINED = """SELECT function_name FROM duckdb_functions()
WHERE (schema_name = 'pg_catalog' OR NOT internal) AND function_name <> 'pg_sleep'"""
MEMORY_MB, ANSWER_BYTES, PIECE_ROWS = 256, 16 << 20, 2048


class Catalog(NamedTuple):
    engine: Engine
    functions: set[str]
    """Those that a job does not have."""
    views: set[str]
    hidden: set[str]
    """DuckDB's own views, but for those that the set-up has covered."""


_catalogs: dict[str, Catalog] = {}
"""By the statements that set it up. There is at most one."""


def evaluate(
    _: Engine,
    sql: str,
    zone: str,
    setup: str,
    tables: dict[str, pa.Table],
    open_params: list[Parameter] | None = None,
    now: float = 0.0,
) -> pa.Table:
    if setup not in _catalogs:
        engine = Engine(MEMORY_MB)
        engine.confine(Path(tempfile.mkdtemp()))
        engine.execute(setup, **tables)
        lists = DEFINED, VIEWS.format("false"), VIEWS.format("true")
        functions, views, own = (set(engine.query(each)[0].to_pylist()) for each in lists)
        _catalogs.clear()
        _catalogs[setup] = Catalog(engine, functions, views, own - views)
    engine = _catalogs[setup].engine
    with pointing_into(sql):
        reads_catalog = _check(_catalogs[setup], sql, set(tables))
    also = ALSO | _catalogs[setup].functions
    if open_params is not None:
        return pa.Table.from_pylist(
            [compared_types(engine, sql, open_params, {}, tables, also).compared]
        )
    meant = translate(engine, sql, given=tables, also=also, is_tools=reads_catalog)
    if meant.refusal:
        engine.describe(meant.sql, **tables)
        raise QueryError(meant.refusal)
    engine.use_time_zone(zone)
    pieces, size = [], 0
    with stopped_clock(engine, meant.sql, now, "memory"):
        for piece in engine.stream(meant.sql, PIECE_ROWS, **tables):
            require_digits(piece, piece.column_names, meant.limits)
            pieces.append(piece)
            if (size := size + piece.nbytes + len(piece)) > ANSWER_BYTES:
                raise QueryError(f"a query of no table may give {ANSWER_BYTES >> 20} MB at most")
    return pa.concat_tables(pieces).replace_schema_metadata(dict.fromkeys(meant.numerics, ""))


def _check(catalog: Catalog, sql: str, given: set[str]) -> bool:
    """Gives whether it reads the catalog.

    A name with a schema would pass over the set-up's, and find DuckDB's own.
    """
    nodes = list(walk(query := parse(catalog.engine, sql)))
    check(query, ALSO | catalog.functions)
    ctes = {cte["key"].lower() for node in nodes for cte in node.get("cte_map", {}).get("map", ())}
    for node in nodes:
        name = ".".join(path := node.get("qualified_name", {}).get("path", [""])).lower()
        if node.get("type") == "SHOW_REF":
            raise unsupported("SHOW or DESCRIBE within a query")
        if "function_name" in node and path[1:] and path[-1].lower() in catalog.functions:
            raise unsupported(f"The function {name}")
        if node.get("type") == "BASE_TABLE":
            if name in catalog.hidden or path[1:] or not name.isidentifier():
                raise unsupported(f"The view {name}")
            if name not in catalog.views | given | ctes:
                raise QueryError(f"there is no table {name} in the catalog")
    return any(is_table(node) and node["table_name"].lower() not in ctes for node in nodes)
