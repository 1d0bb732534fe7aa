"""Have DuckDB bind a query against tables that hold no rows."""

import json
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from datetime import UTC, datetime
from functools import cache
from threading import Lock

from foresum.engine import Engine, literal, quote
from foresum.model.errors import QueryError
from foresum.model.parameters import Parameters
from foresum.model.table import Column
from foresum.plan.expressions import listed
from foresum.plan.reading.fields import Node
from foresum.plan.reading.pivots import LIST_THEM, with_values
from foresum.plan.reading.reader import STAND_IN, Reader
from foresum.plan.reading.text import prepare
from foresum.plan.tree import Filter, Project, TableFacts, Tree
from foresum.plan.trimming import trim
from foresum.sql.functions import CLOCKS
from foresum.sql.mistake import pointing_into, unsupported
from foresum.sql.pivot import MOST_COLUMNS, Values

PASSES = (
    "expression_rewriter",
    "filter_pushdown",
    "unused_columns",
    "cte_inlining",
    "deliminator",
    "join_order",
)
"""The optimizer's passes that run. The others need real statistics, or plan for one machine."""
_NAN = re.compile(r'("(?:[^"\\]|\\.)*+")|-?NAN')
_lock = Lock()


class Binder:
    """Gives the trees of queries over some tables. It opens no file and reads no row."""

    def __init__(
        self, tables: Mapping[str, TableFacts], time_zone: str = "UTC", now: float = 0.0
    ) -> None:
        """`now` is the Unix time for which `now()` and its like stand."""
        self._tables, self._time_zone, self._now = tables, time_zone, now

    def bind(
        self, sql: str, params: Parameters | None = None, pivots: Sequence[Values] | None = None
    ) -> Tree:
        """The query's views must have been spelled out. Raises `QueryError` if it is refused.

        `pivots` has the values found so far for PIVOTs with no list, or None to refuse those.
        """
        with self._engine() as engine:
            text = prepare(engine, sql, params or [], self._tables)
            tables = {name: self._tables[name] for name in text.tables}
            engine.show(tables)
            is_whole = True
            if text.has_unlisted_pivots:
                with pointing_into(text.named):
                    if pivots is None:
                        raise unsupported("This PIVOT of a large table", hint=LIST_THEM)
                    sql, is_whole = with_values(engine, text.named, pivots)
                text = prepare(engine, sql, [], self._tables)
            with pointing_into(text.filled), _stopped_clock(engine, text.filled, self._now):
                plan = _plan_of(engine, text.bound, text.filled)
                columns = engine.describe(text.named)
        with pointing_into(text.filled):
            reader = Reader({name: [c.name for c in t.columns] for name, t in tables.items()})
            rel, scope = reader.read(plan)
            root = Project([rel], {reader.fresh(column.type): column for _, column in scope})
            picks = text.has_bare_picks, text.has_distinct_picks
            tree = trim(
                Tree(root, columns, reader.ctes, tables, reader.fresh, *picks, not is_whole)
            )
            self._check_constants(tree)
            return tree

    def _check_constants(self, tree: Tree) -> None:
        """Raise now for a condition such as `ts > 'soon'`. DuckDB waits until a row meets it."""
        conditions = (x for rel in tree.walk() if isinstance(rel, Filter) for x in rel.conditions)
        casts = (
            arg for x in conditions if x.name != "CASE" for arg in x.args if arg.name == "cast"
        )
        if unfolded := [x for x in casts if x.args[0].name == "constant"]:
            with self._engine() as engine:
                try:
                    engine.execute(f"SELECT {listed(unfolded)}")
                except QueryError as error:  # The place that it shows is in our text.
                    raise QueryError(str(error).partition("\n\nLINE")[0]) from None

    @contextmanager
    def _engine(self) -> Iterator["_BindingEngine"]:
        with _lock:
            _engine().use_time_zone(self._time_zone)
            yield _engine()

    def describe(self, sql: str) -> list[Column]:
        """The columns of SQL of our own, which names no table."""
        with self._engine() as engine:
            return engine.describe(sql)


class _BindingEngine(Engine):
    """An engine of its own, since any other's settings are locked with all passes on."""

    def _connect(self) -> None:
        super()._connect()
        self._views: dict[str, str] = {}
        known = {name for (name,) in self._db.execute("FROM duckdb_optimizers()").fetchall()}
        self._db.execute(
            f"SET disabled_optimizers = '{','.join(known.difference(PASSES))}';"
            f"SET pivot_filter_threshold = {MOST_COLUMNS};"  # So a PIVOT is an aggregation.
            "SET enable_external_access = false;"
            "SET allowed_configs = ['TimeZone']; SET lock_configuration = true"
        )

    def show(self, tables: Mapping[str, TableFacts]) -> None:
        """Make these the only tables. Each has a row count, and no statistics to fold."""
        views = {name: _stand_in(name, table) for name, table in tables.items()}
        for name, _ in self._views.items() - views.items():
            self.execute(f"DROP VIEW IF EXISTS {quote(name)}")
            del self._views[name]
        for name, rows in views.items() - self._views.items():
            self.execute(f"CREATE OR REPLACE VIEW {quote(name)} AS {rows}")
            self._views[name] = rows


_engine = cache(_BindingEngine)


def _stand_in(name: str, table: TableFacts) -> str:
    shown = ", ".join(f"column{i} AS {quote(c.name)}" for i, c in enumerate(table.columns))
    row = ", ".join([*(f"CAST(NULL AS {c.type})" for c in table.columns), literal(name)])
    return f"SELECT {shown} FROM {STAND_IN}({row}, num_rows = {max(table.rows, 1)})"


@contextmanager
def _stopped_clock(engine: Engine, sql: str, now: float) -> Iterator[None]:
    """Hide the functions for the present behind macros.

    So DuckDB itself decides where a word such as `current_date` is a column.
    """
    words = set(re.findall(r"[a-z_]+", sql.lower()))
    macros: dict[str, str] = {}
    for name in words & CLOCKS.keys():
        moment = f"TIMESTAMPTZ '{datetime.fromtimestamp(now, UTC)}'"
        moment += "::TIMESTAMP" * (CLOCKS[name] == "TIME")
        macros |= {
            each: f"() AS CAST({moment} AS {kind})"
            for each, kind in CLOCKS.items()
            if kind == CLOCKS[name]
        }
    try:
        for name, body in macros.items():
            engine.execute(f"CREATE OR REPLACE TEMP MACRO {quote(name)}{body}")
        yield
    finally:
        for name in macros:
            engine.execute(f"DROP MACRO IF EXISTS temp.{quote(name)}")


def _plan_of(engine: Engine, sql: str, as_written: str) -> Node:
    text = engine.text(f"json_serialize_plan({literal(sql)}, optimize := true)")
    if not text:  # DuckDB writes nothing if a constant's bytes are not text.
        raise unsupported("A constant of type BIT or BIGNUM with a large table")
    reply = json.loads(_NAN.sub(lambda found: found[1] or "NaN", text) if "NAN" in text else text)
    if reply["error"]:
        engine.describe(as_written)  # If this fails too, its message is the one that users know.
        raise QueryError(f"{reply['error_type'].title()} Error: {reply['error_message']}")
    plan: Node = reply["plans"][0]
    return plan
