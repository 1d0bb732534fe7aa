"""Have DuckDB bind a query against tables that hold no rows."""

import json
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime
from functools import cache
from threading import Lock

import msgspec

from foresum.compiler.binding.constants import UnreadConstant
from foresum.compiler.binding.fields import Node
from foresum.compiler.binding.pivots import LIST_THEM, is_description, with_values
from foresum.compiler.binding.reader import STAND_IN, Reader
from foresum.compiler.binding.text import Text, bare_picks, for_optimizer, prepare, unfolded
from foresum.compiler.binding.written import WrittenReader
from foresum.compiler.binding.written_scope import MARGIN, Places, macros, takes_utc
from foresum.compiler.binding.zones import has_such_casts
from foresum.compiler.deferring import with_checks_deferred
from foresum.compiler.expressions import listed
from foresum.compiler.printer import tree_sql
from foresum.compiler.tree import Filter, Project, TableFacts, Tree
from foresum.compiler.trimming import trim
from foresum.engine import Engine, literal, quote
from foresum.model.errors import QueryError
from foresum.model.sql.macros import IN_UTC
from foresum.model.sql.parameters import Parameters
from foresum.model.table import Column
from foresum.sql.syntax.drafting import no_rows
from foresum.sql.syntax.functions import CLOCKS
from foresum.sql.syntax.mistake import Mistake, pointing_into, suggest, unsupported
from foresum.sql.syntax.parse import table_key
from foresum.sql.syntax.pivot import MOST_COLUMNS, Values

PASSES = (
    "expression_rewriter",
    "filter_pushdown",
    "unused_columns",
    "cte_inlining",
    "deliminator",
    "join_order",
)
"""The optimizer's passes that run. The others need real statistics, or plan for one machine."""
MOST_STAND_INS = 32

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
        mended = self._with_zones(sql, params, pivots) if self._time_zone != "UTC" else None
        with self._engine() as engine:
            given = (mended, None, None, True) if mended else (sql, params, pivots, False)
            text, is_whole = self._text(engine, *given)
            with pointing_into(text.filled), stopped_clock(engine, text.filled, self._now):
                picks = bare_picks(text)
                plan = self._plan_of(engine, for_optimizer(engine, text), text)
                columns = engine.describe(text.named)
        with pointing_into(text.filled):
            tree = _read(Reader(text.tables), plan, columns, text, is_whole)
            tree = trim(
                replace(tree, has_bare_picks=False in picks, has_distinct_picks=True in picks)
            )
            self._check_constants(tree)
            tree = with_checks_deferred(tree)
            return replace(tree, has_subqueries=any("subquery_type" in n for n in text.nodes))

    def _with_zones(
        self, sql: str, params: Parameters | None, pivots: Sequence[Values] | None
    ) -> str | None:
        """The query with its casts written out, if the optimizer would work some out in UTC."""
        with suppress(QueryError):
            tree = self.bind_as_written(sql, params, pivots)
            if has_such_casts(tree) and not tree.lists_values:
                return tree_sql(tree, [column.name for column in tree.columns])
        return None

    def bind_as_written(
        self,
        sql: str,
        params: Parameters | None = None,
        pivots: Sequence[Values] | None = None,
        is_checked: bool = False,
    ) -> Tree:
        """The same with no pass of the optimizer, and not trimmed.

        Text that `is_checked` was printed from a tree, and may call what DuckDB's macros do.
        """
        with self._engine(is_optimized=False) as engine:
            text, is_whole = self._text(engine, sql, params, pivots, is_checked)
            try:
                return self._read_written(engine, text, is_whole)
            except QueryError as error:  # `pointing_into` has raised it in the mistake's place.
                if not isinstance(error.__context__, UnreadConstant):
                    raise
            other = prepare(engine, unfolded(engine, text), [], self._tables, is_checked=True)
            return self._read_written(engine, other._replace(named=text.named), is_whole)

    def _read_written(self, engine: "_BindingEngine", text: Text, is_whole: bool) -> Tree:
        with pointing_into(text.filled), stopped_clock(engine, text.filled, self._now):
            plan = self._plan_of(engine, MARGIN + text.filled, text)
            reader = WrittenReader(text.tables, Places(text.nodes))
            tree = _read(reader, plan, engine.describe(text.named), text, is_whole)
        has_summary = any("show_type" in node for node in text.nodes)
        return replace(tree, is_as_written=True, has_summary=has_summary)

    def unread(
        self, sql: str, params: Parameters | None, pivots: Sequence[Values]
    ) -> tuple[str, list[Column]]:
        """The checked text and the columns of a query that no tree can hold."""
        with self._engine(is_optimized=False) as engine:
            text, is_whole = self._text(engine, sql, params, pivots)
            with pointing_into(text.filled), stopped_clock(engine, text.filled, self._now):
                if not is_whole:
                    raise unsupported("This PIVOT", hint=LIST_THEM)
                is_zoned = self._time_zone != "UTC"
                if is_zoned and self._takes_utc(engine, text):
                    what = "In this query, a date or a local time that meets an instant"
                    raise unsupported(what, hint="Cast it to TIMESTAMPTZ.")
                return text.filled, engine.describe(text.named)

    def _takes_utc(self, engine: "_BindingEngine", text: Text) -> bool:
        """Some queries that DuckDB can run have no plan that it can write."""
        with suppress(Mistake):
            return takes_utc(self._plan_of(engine, text.filled, text))
        return False

    def _text(
        self,
        engine: "_BindingEngine",
        sql: str,
        params: Parameters | None,
        pivots: Sequence[Values] | None,
        is_checked: bool = False,
    ) -> tuple[Text, bool]:
        """The text to bind, and whether it is the query's own or that of a PIVOT's values."""
        text, is_whole = prepare(engine, sql, params or [], self._tables, is_checked), True
        engine.show(text.tables)
        has_lists = any(node.get("pivot_enum") for node in text.nodes)
        if has_lists or any(map(is_description, text.nodes)):
            with pointing_into(text.named), stopped_clock(engine, text.named, self._now):
                if has_lists and pivots is None:
                    raise unsupported("This PIVOT of a large table", hint=LIST_THEM)
                sql, is_whole = with_values(engine, text.named, pivots or (), engine.is_optimized)
            text = prepare(engine, sql, [], self._tables)
        return text, is_whole

    def _plan_of(self, engine: "_BindingEngine", sql: str, text: Text) -> Node:
        found = engine.text(
            f"json_serialize_plan({literal(sql)}, optimize := {engine.is_optimized})"
        )
        if not found:  # DuckDB writes nothing if a constant's bytes are not text.
            raise UnreadConstant.of("BIT or BIGNUM")
        try:
            reply = msgspec.json.decode(found)
        except msgspec.DecodeError:  # It has a NaN or an infinity.
            reply = json.loads(_NAN.sub(lambda each: each[1] or "NaN", found))
        if not reply["error"]:
            return dict(reply["plans"][0])
        if reply.get("error_subtype") == "COLUMN_NOT_FOUND" and sql.endswith(text.filled):
            known = [column.name for table in text.tables.values() for column in table.columns]
            hint = suggest(
                reply["name"], {*known, *(n.get("alias", "") for n in text.nodes)} - {reply["name"]}
            )
            at = (
                int(reply["position"]) - (len(sql) - len(text.filled))
                if "position" in reply
                else -1
            )
            raise Mistake(f"There is no column {reply['name']}.{hint}", at if at >= 0 else None)
        try:
            engine.describe(text.filled)
        except QueryError:
            engine.execute(text.filled)  # This fails too, and its message shows the place.
            raise
        raise unsupported(f"A query whose plan has this error ({reply['error_message']})")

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
    def _engine(self, is_optimized: bool = True) -> Iterator["_BindingEngine"]:
        with _lock:
            _engine(is_optimized).use_time_zone(self._time_zone)
            yield _engine(is_optimized)

    def describe(self, sql: str) -> list[Column]:
        """The columns of SQL of our own, which names no table."""
        with self._engine() as engine:
            return engine.describe(sql)


class _BindingEngine(Engine):
    """An engine of its own, since any other's settings are locked with all passes on."""

    def __init__(self, is_optimized: bool) -> None:
        self.is_optimized = is_optimized
        super().__init__()

    def _connect(self) -> None:
        super()._connect()
        self._shown: dict[str, tuple[str, str, object]] = {}
        """By its key, each stand-in's kind and name, and what it was made from."""
        known = {name for (name,) in self._db.execute("FROM duckdb_optimizers()").fetchall()}
        if not self.is_optimized:
            self._db.execute(";".join(["SET delim_join_as_cte = false", *macros()]))
        self._db.execute(
            f"SET disabled_optimizers = '{','.join(known.difference(PASSES))}';"
            f"SET pivot_filter_threshold = {MOST_COLUMNS};"  # So a PIVOT is an aggregation.
            "SET enable_external_access = false;"
            "SET allowed_configs = ['TimeZone']; SET lock_configuration = true"
        )

    def use_time_zone(self, name: str) -> None:
        """As it was written, `date_trunc` stays a call, which the engine that runs it mends."""
        is_other = name != self._time_zone
        super().use_time_zone(name)
        if is_other and not self.is_optimized:
            self.execute(IN_UTC)

    def show(self, tables: Mapping[str, TableFacts]) -> None:
        """Give each of these tables a stand-in. Some earlier ones are kept, to spare the work."""
        keys = {table_key(name): name for name in tables}
        for key, (kind, name, facts) in list(self._shown.items()):
            is_stale = key in keys and (name, facts) != (keys[key], self._basis(tables[keys[key]]))
            if is_stale or (key not in keys and len(self._shown) > MOST_STAND_INS):
                self.execute(f"DROP {kind} IF EXISTS {quote(name)}")
                del self._shown[key]
        for key in keys.keys() - self._shown.keys():
            name, table = keys[key], tables[keys[key]]
            self._shown[key] = self._create(name, table), name, self._basis(table)

    def _basis(self, table: TableFacts) -> object:
        return table.columns, table.rows * self.is_optimized

    def _create(self, name: str, table: TableFacts) -> str:
        """An empty table binds fastest. The optimizer needs a row count, and no statistics."""
        if not self.is_optimized and not any('"NULL"' in column.type for column in table.columns):
            with suppress(QueryError):  # No table can hold some types.
                self.execute(f"CREATE TABLE {quote(name)} AS {no_rows(table.columns)}")
                return "TABLE"
        self.execute(f"CREATE VIEW {quote(name)} AS {_stand_in(name, table)}")
        return "VIEW"


_engine = cache(_BindingEngine)


def _stand_in(name: str, table: TableFacts) -> str:
    shown = ", ".join(f"column{i} AS {quote(c.name)}" for i, c in enumerate(table.columns))
    row = ", ".join([*(f"CAST(NULL AS {c.type})" for c in table.columns), literal(name)])
    return f"SELECT {shown} FROM {STAND_IN}({row}, num_rows = {max(table.rows, 1)})"


@contextmanager
def stopped_clock(engine: Engine, sql: str, now: float, home: str = "temp") -> Iterator[None]:
    """Hide the functions for the present behind macros.

    So DuckDB itself decides where a word such as `current_date` is a column. A stream sees
    only those whose `home` is `memory`.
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
            temporary = "TEMP" * (home == "temp")
            engine.execute(f"CREATE OR REPLACE {temporary} MACRO {quote(name)}{body}")
        yield
    finally:
        for name in macros:
            engine.execute(f"DROP MACRO IF EXISTS {home}.{quote(name)}")


def _read(reader: Reader, plan: Node, columns: list[Column], text: Text, is_whole: bool) -> Tree:
    rel, scope = reader.read(plan)
    root = Project([rel], {reader.fresh(column.type): column for _, column in scope})
    return Tree(root, columns, reader.ctes, text.tables, reader.fresh, lists_values=not is_whole)
