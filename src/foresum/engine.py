"""The only door to DuckDB: one connection, for one thread at a time, that downloads nothing.

An executor's engine is also confined, in case some text gets past the checks of `sql`: no setting
but the time zone can change, and it opens files only in the folders of those it has been allowed.
DuckDB fixes that list at the lock, so the lock waits for the first query, and a file in a further
folder costs a new connection. A task that has used the old one then begins again: see `perform`.
"""

import os
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from typing import Any, TypeVar

# DuckDB's allocator reads this as it loads. By default it keeps the address space that it frees,
# so one query that reached a worker's memory ceiling would leave none for those that follow.
os.environ.setdefault("DUCKDB_JE_MALLOC_CONF", "retain:false")

import duckdb
import duckdb.func
import pyarrow as pa
from duckdb._sources import ArrowScanSource

from foresum.model.arrow.crossing import Crossing, stored_types, with_variants
from foresum.model.errors import Error, OutOfMemory, QueryError, Unavailable
from foresum.model.sql import macros, moments
from foresum.model.table import Column

T = TypeVar("T")

REMEMBERED_BYTES, ENTRY_BYTES = 16 << 20, 300
BATCH_ROWS, SMALL_BYTES = 131_072, 1 << 20
WILDCARDS = re.compile(r"[*?\[].*", re.DOTALL)
MOST_FOLDERS = 8
"""Past this, neighbours give way to their parent, so a table of many folders reconnects seldom."""
_CHECK_SPILLS = "SET force_mbedtls_unsafe = true; SET temp_file_encryption = true"
"""DuckDB checks what it has spilled only by the tag of its cipher, which need keep no secret."""
_KEEP_JOIN_ORDER = "SET disabled_optimizers = 'join_order'"
_SPILL_LIMIT = "Out of Memory Error: failed to offload data block"
_DAMAGED_SPILL = "Invalid Input Error: Computed AES tag differs"
_ERRORS = {
    name.lower(): getattr(duckdb, name) for name in dir(duckdb) if name.endswith("Exception")
}


def quote(name: str) -> str:
    """An SQL identifier."""
    return '"' + name.replace('"', '""') + '"'


def literal(text: str) -> str:
    """An SQL string."""
    return "'" + text.replace("'", "''") + "'"


class Batches(ArrowScanSource):
    """Rows that need not fit in memory, for `Engine.stream`. A query may read them many times.

    DuckDB's public way to read a stream takes no row count, and would join on the wrong side.
    """

    schema_is_stable = True

    def __init__(
        self, schema: pa.Schema, rows: int, read: Callable[[], Iterable[pa.RecordBatch]]
    ) -> None:
        """`rows` is an estimate."""
        super().__init__(read)
        self._schema, self._rows = schema, rows
        self.error: Exception | None = None
        """What `read` raised, of which DuckDB keeps only the text."""

    def rows(self) -> int:
        return self._rows

    def __arrow_c_schema__(self) -> object:
        return self._schema.__arrow_c_schema__()

    def __arrow_c_stream__(self, _: object = None) -> object:
        return pa.RecordBatchReader.from_batches(self._schema, self._read()).__arrow_c_stream__()

    def stream(self, columns: object, filters: object) -> tuple[object, bool]:
        return self.__arrow_c_stream__(), False

    def _read(self) -> Iterator[pa.RecordBatch]:
        try:
            yield from self.obj()
        except Exception as error:
            self.error = error
            raise


@contextmanager
def _readers_errors(tables: Iterable[object]) -> Iterator[None]:
    try:
        yield
    except QueryError:
        for table in tables:
            if isinstance(table, Batches) and table.error:
                raise table.error from None
        raise


class _Outgrown(BaseException):
    """A task needs another session. No handler of errors on its way may take this for a failure."""


class SpillLimit(OutOfMemory):
    """DuckDB has spilled to 90% of the room on the disk."""


def _sorted(error: duckdb.Error) -> Error:
    """Only the start of a message is read, as the rest may quote the data."""
    if isinstance(error, duckdb.OutOfMemoryException):
        return (SpillLimit if str(error).startswith(_SPILL_LIMIT) else OutOfMemory)(str(error))
    if str(error).startswith(_DAMAGED_SPILL):
        return Unavailable("a file that a query has spilled fails its checksum")
    return QueryError(macros.explained(str(error)))


def is_unbound(error: QueryError) -> bool:
    """Whether DuckDB's binder refused. A plan in JSON tells that only by its error's title."""
    return str(error).startswith("Binder Error")


class Engine:
    def __init__(self, memory_mb: int = 1024, spill: Path | None = None) -> None:
        self._memory_mb, self._spill = memory_mb, spill
        self._is_confined = False
        self.readable: tuple[str, ...] = ()
        """The folders in which it may open files, if it is confined."""
        self._remembered: dict[tuple[str, str], Any] = {}
        self._remembered_bytes = 0
        self._predicates: dict[str, tuple[str, Callable[[pa.ChunkedArray], pa.Array]]] = {}
        """By name, the type and test of each that is in force."""
        self._has_task = self._is_used = self._is_outgrown = self._is_frugal = False
        self._connect()

    def perform(self, task: Callable[[], T]) -> T:
        """Run a task in one session, so that nothing that it sets up is lost on the way.

        Which files it opens shows only as it goes. If it needs another session, it is unwound and
        run again, as any task may be. The folders only widen, so that happens a few times at most.
        """
        while True:
            if self._is_outgrown:
                self._reconnect()
            self._has_task, self._is_used = True, False
            try:
                with suppress(_Outgrown):
                    return task()
            finally:
                self._has_task = False

    def warm(self) -> None:
        """Load what DuckDB and Arrow leave until their first use."""
        rows = pa.table({"k": ["a"], "v": [1.0]})
        self.query("SELECT k, sum(v), max(now()::DATE) FROM rows GROUP BY 1", rows=rows)

    def confine(self, scratch: Path) -> None:
        """From the next query on. It spills to `scratch`, and may open what is there."""
        self._is_confined, self._spill = True, scratch.resolve()

    def limit_memory(self, memory_mb: int) -> None:
        if memory_mb != self._memory_mb:
            self._memory_mb = memory_mb
            if self._is_locked:
                self._outgrow()
            else:
                self._db.execute(f"SET memory_limit = '{memory_mb}MiB'")

    @contextmanager
    def frugally(self) -> Iterator[None]:
        """Its operators spill at half their memory. With one thread, DuckDB otherwise doubles a
        hash table of groups until that fails."""
        self._is_frugal = True
        try:
            yield
        finally:
            self._is_frugal = False

    def _limit_operators(self, db: duckdb.DuckDBPyConnection) -> None:
        limit = f"'{self._memory_mb // 2}MiB'" if self._is_frugal else "NULL"
        db.execute(f"SET operator_memory_limit = {limit}")

    def expect(self, folders: tuple[str, ...]) -> None:
        """Allow these too, if that is still free."""
        if not self._is_locked and not self.readable:
            self.readable = folders

    def allow(self, paths: Iterable[str | Path]) -> None:
        """Let queries open these local files."""
        if not self._is_confined:
            return
        allowed = (*self.readable, f"{self._spill}/")
        # DuckDB finds a name that holds a wildcard by listing the folders from there on.
        names = {name for path in map(str, paths) for name in (path, WILDCARDS.sub("_", path))}
        files = map(os.path.realpath, names)
        if fresh := {_folder_of(file) for file in files if not file.startswith(allowed)}:
            self.readable = _fewest_folders({*self.readable, *fresh})
            if self._is_locked:
                self._outgrow()

    def _outgrow(self) -> None:
        if self._has_task and self._is_used:
            self._is_outgrown = True
            raise _Outgrown
        self._reconnect()

    def _reconnect(self) -> None:
        time_zone, self._is_outgrown = self._time_zone, False
        self._db.close()
        self._connect()
        self.use_time_zone(time_zone or "UTC")

    def _connect(self) -> None:
        self._is_locked, self._declared, self._was_frugal = False, set[str](), False
        self._db = duckdb.connect(
            config={
                "threads": 1,
                "async_threads": 0,
                "memory_limit": f"{self._memory_mb}MiB",
                "temp_directory": str(self._spill or ""),
                "autoinstall_known_extensions": False,
                "autoload_known_extensions": False,
                "python_enable_replacements": False,
            }
        )
        self._db.execute("SET enable_progress_bar = false; SET TimeZone = 'UTC'")
        # Several writers have made page indexes that hide rows, and a footer does not tell which.
        self._db.execute("SET GLOBAL parquet_use_page_index = false")
        # DuckDB takes a filtered input for one row, and would then join by a nested loop.
        self._db.execute("SET GLOBAL asof_loop_join_threshold = 0")
        self._db.create_function(macros.SUM_TERM, macros.sum_term, ["DOUBLE[]", "INT"], "DOUBLE")
        self._db.create_function(macros.PARTS_TERM, macros.parts_term, ["TEXT", "INT"], "DOUBLE")
        self._db.create_function(
            moments.CO_MOMENT, moments.co_moment, ["TEXT", "BIGINT", "INT"], "DOUBLE"
        )
        self._db.create_function(
            moments.CO_MOMENTS, moments.co_moments, [moments.SUMS], "DOUBLE", type=duckdb.func.ARROW
        )
        self._db.execute(macros.ALWAYS)
        if self._spill:
            self._db.execute(_CHECK_SPILLS)
        self._binds_once = _can_submit(self._db)
        self._time_zone = "UTC"

    def _lock(self) -> None:
        folders = ", ".join(map(literal, [*self.readable, str(self._spill)]))
        self._db.execute(
            f"{_CHECK_SPILLS}; SET temp_directory = {literal(str(self._spill))};"
            f"SET allowed_directories = [{folders}]; SET enable_external_access = false;"
            "SET allowed_configs = ['TimeZone', 'disabled_optimizers', 'operator_memory_limit'];"
            "SET lock_configuration = true"
        )
        self._is_locked = True

    def use_time_zone(self, name: str) -> None:
        if name != self._time_zone:
            self._time_zone = ""  # unknown, if this is interrupted
            self.execute(f"SET TimeZone = {literal(name)}")
            self.execute(macros.IN_UTC if name == "UTC" else macros.IN_A_ZONE)
            self._time_zone = name

    @contextmanager
    def in_time_zone(self, name: str) -> Iterator[None]:
        """For a question that comes up in the middle of other work, whose zone it puts back."""
        before = self._time_zone or "UTC"
        try:
            self.use_time_zone(name)
            yield
        finally:
            self.use_time_zone(before)

    def query(self, sql: str, /, **tables: pa.Table) -> pa.Table:
        """Run `sql`, in which each of `tables` goes by its keyword. See `model.arrow.crossing`."""
        return self._query(sql, tables, may_be_text=False)

    def query_whole(self, sql: str, /, **tables: pa.Table) -> pa.Table:
        """For rows that will be cast back. A column that is too large for Arrow comes as text."""
        return self._query(sql, tables, may_be_text=True)

    def _query(self, sql: str, tables: dict[str, pa.Table], may_be_text: bool) -> pa.Table:
        rows, names, kinds = self._run(sql, tables)
        crossing = Crossing(names, kinds)
        if changed := crossing.sql(sql):
            rows = self._run(changed, tables)[0]
            if may_be_text and (too_large := crossing.too_large(rows)):
                crossing = Crossing(names, kinds, too_large)
                rows = self._run(crossing.sql(sql) or sql, tables)[0]
        return _crossed(crossing, rows)

    def _run(self, sql: str, tables: dict[str, pa.Table]) -> "_Result":
        is_small = sum(table.get_total_buffer_size() for table in tables.values()) < SMALL_BYTES
        if tables and is_small and self._binds_once and sql.startswith("SELECT "):
            with self._session({}):
                if (result := _submit_over(self._db, sql, tables)) is not None:
                    return result
        with self._session(tables):
            if self._binds_once:
                return _submit(self._db, sql)
            relation = self._db.sql(sql)
            return relation.to_arrow_table(), relation.columns, relation.types

    def text(self, expression: str) -> str:
        """The value of a constant."""
        with self._session({}):
            return str(self._db.execute(f"SELECT {expression}").fetchall()[0][0])

    def stream(self, sql: str, rows: int, /, **tables: "pa.Table | Batches") -> Iterator[pa.Table]:
        """As `query`, in at least one piece of up to `rows`. Other queries may run between them."""
        with _readers_errors(tables.values()):
            yield from self._stream(sql, rows, tables)

    @contextmanager
    def keeping_join_order(self) -> Iterator[None]:
        """For SQL that has been planned. With no counts of distinct values, DuckDB might first
        join two large inputs by a key that has few."""
        try:
            self.execute(_KEEP_JOIN_ORDER)
            yield
        finally:
            self._optimize_fully()

    @contextmanager
    def with_predicate(
        self, name: str, type: str, test: Callable[[pa.ChunkedArray], pa.Array]
    ) -> Iterator[None]:
        """Meanwhile SQL may call the test, on one value. DuckDB runs it where it is written."""
        try:
            self._predicates[name] = type, test
            with self._session({}):
                self._declare(name)
            yield
        finally:
            self._predicates.pop(name, None)

    def _declare(self, name: str) -> None:
        """DuckDB cannot drop a function, so it stays and looks its test up."""
        tests = self._predicates
        if name not in self._declared:
            self._db.create_function(
                name,
                lambda x: tests[name][1](x),
                [tests[name][0]],
                "BOOL",
                type=duckdb.func.ARROW,
                side_effects=True,
            )
            self._declared.add(name)

    def _optimize_fully(self) -> None:
        try:
            self._db.execute("SET disabled_optimizers = ''")
        except duckdb.InterruptException:
            self._optimize_fully()

    def _stream(self, sql: str, rows: int, tables: dict[str, Any]) -> Iterator[pa.Table]:
        with self._session({}), self._db.cursor() as cursor:
            cursor.execute(f"SET TimeZone = {literal(self._time_zone)}")
            if self._is_frugal:
                self._limit_operators(cursor)
            for name, table in tables.items():
                _register(cursor, name, table)
            crossing, reader = _begin(cursor, sql, rows, self._binds_once)
            pieces = (_crossed(crossing, pa.Table.from_batches([batch])) for batch in reader)
            try:
                first = next(pieces, None)
                none = pa.Table.from_batches([], reader.schema)
                yield crossing.finish(none) if first is None else first
                yield from pieces
            except OSError as error:  # Arrow keeps only the text of DuckDB's error
                title = str(error).partition(" Error:")[0].replace(" ", "").lower()
                raise _ERRORS.get(f"{title}exception", duckdb.Error)(str(error)) from None

    def execute(self, sql: str, /, **tables: "pa.Table | Batches") -> None:
        """Run a statement that gives no rows."""
        with _readers_errors(tables.values()), self._session(tables):
            self._db.execute(sql)

    def describe(self, sql: str, /, **tables: pa.Table) -> list[Column]:
        """The columns that `sql` would give, without running it."""
        with self._session(tables):
            if self._binds_once:
                with suppress(duckdb.Error):  # the public way words its errors better
                    return _bind(self._db, sql)
            result = self._db.sql(sql)
            return [Column(n, str(t)) for n, t in zip(result.columns, result.types, strict=True)]

    def recall(self, questions: Sequence[str], ask: Callable[[list[int]], Iterable[T]]) -> list[T]:
        """The answer to each. `ask` is given the places of those that have not been met lately.

        A statement costs most of a millisecond, and the jobs of a drill-down share most of their
        parts. A question must spell out all that its answer rests on, but for the time zone.
        """
        if self._remembered_bytes > REMEMBERED_BYTES:
            self._remembered, self._remembered_bytes = {}, 0
        known, keys = self._remembered, [(self._time_zone, question) for question in questions]
        if new := [place for place, key in enumerate(keys) if key not in known]:
            for place, answer in zip(new, ask(new), strict=True):
                known[keys[place]] = answer
                size = len(questions[place]) + getattr(answer, "nbytes", 0)
                self._remembered_bytes += ENTRY_BYTES + size
        return [known[key] for key in keys]

    def interrupt(self) -> None:
        """Abort the running query, from any thread."""
        self._db.interrupt()

    @contextmanager
    def _session(self, tables: dict[str, pa.Table]) -> Iterator[None]:
        self._is_used = True
        try:
            if self._is_confined and not self._is_locked:
                self._lock()
            if self._is_frugal or self._was_frugal:
                self._was_frugal = True  # even if this is interrupted
                self._limit_operators(self._db)
                self._was_frugal = self._is_frugal
            for name, table in tables.items():
                _register(self._db, name, table)
            yield
        except duckdb.Error as error:
            if not isinstance(error, duckdb.OutOfMemoryException) and self._is_broken():
                self._reconnect()
            raise _sorted(error) from error
        finally:
            for name, table in tables.items():
                self._unregister(name, table)

    def _is_broken(self) -> bool:
        """DuckDB refuses all queries once one has met a bug of its own, as a bad file can cause."""
        try:
            self._db.execute("SELECT 1").fetchall()
        except duckdb.Error as error:
            return isinstance(error, duckdb.FatalException)
        return False

    def _unregister(self, name: str, table: pa.Table) -> None:
        """An interrupt that came too late for the query must not leave its tables behind."""
        is_typed = not isinstance(table, Batches) and bool(stored_types(table.schema))
        try:
            if is_typed:
                self._db.execute(f"DROP VIEW IF EXISTS temp.{quote(name)}")
                for kind in _long_enums(name, table).values():
                    self._db.execute(f"DROP TYPE IF EXISTS temp.{quote(kind)}")
                    self._db.unregister(kind)
            self._db.unregister(_UNTYPED + name if is_typed else name)
        except duckdb.InterruptException:
            self._unregister(name, table)


_Result = tuple[pa.Table, list[str], list[Any]]
"""With the columns' names, and DuckDB's types."""
_UNTYPED = "untyped rows of "
_MAY_CHANGE = re.compile("INTERVAL|UHUGEINT|TIME WITH|BIT")
_LONG_TYPE = 20_000
_TEXT = re.compile(r"'((?:[^']|'')*+)'")
_ENUM = re.compile(rf"ENUM\((?:{_TEXT.pattern}, )*+{_TEXT.pattern}\)")


def _crossed(crossing: Crossing, rows: pa.Table) -> pa.Table:
    for what in crossing.too_large(rows).values():
        raise QueryError(f"A result cannot hold {what}.")
    return crossing.finish(rows)


def _long_enums(name: str, table: pa.Table) -> dict[str, str]:
    """By column, a name for its type. DuckDB is ten times slower to parse one than to read it."""
    return {
        column: f"type {number} of {name}"
        for number, (column, text) in enumerate(stored_types(table.schema).items())
        if len(text) > _LONG_TYPE and _ENUM.fullmatch(text)
    }


def _typed_sql(db: Any, source: str, table: pa.Table, named: dict[str, str] | None = None) -> str:
    """Its rows, with the types that they were stored with. Some columns' may be `named`."""
    casts = [
        f"CAST({quote(n)} AS {quote(named[n]) if named and n in named else db.sqltype(text)}) "
        f"AS {quote(n)}"
        for n, text in stored_types(table.schema).items()
    ]
    replaced = f"SELECT * REPLACE ({', '.join(casts)}) " if casts else ""
    return f"{replaced}FROM {quote(source)}"


def _register(db: Any, name: str, table: "pa.Table | Batches") -> None:
    if isinstance(table, Batches):
        db.register(name, table)
        return
    table = with_variants(table)
    if types := stored_types(table.schema):
        named = _long_enums(name, table)
        for column, kind in named.items():
            names = [text.replace("''", "'") for text in _TEXT.findall(types[column])]
            db.register(kind, pa.table({"name": names}))
            db.execute(f"CREATE OR REPLACE TEMP TYPE {quote(kind)} AS ENUM (FROM {quote(kind)})")
        db.register(_UNTYPED + name, table)
        rows = _typed_sql(db, _UNTYPED + name, table, named)
        db.execute(f"CREATE OR REPLACE TEMP VIEW {quote(name)} AS {rows}")
    else:
        db.register(name, table)


def _submit(db: Any, sql: str) -> _Result:
    """What `db.sql(sql).to_arrow_table()` ends in, without first parsing and binding the text.

    That halves the cost of a small query, and most of a job's queries are small.
    """
    result = db._submit(sql, None, "arrow", BATCH_ROWS)
    columns = result.description
    return result.arrow_table(), [each[0] for each in columns], [each[1] for each in columns]


def _begin(db: Any, sql: str, rows: int, binds_once: bool) -> tuple[Crossing, Any]:
    """Gives a reader of batches. Text that names no type which must be changed is bound once."""
    if binds_once and not _MAY_CHANGE.search(sql):
        result = db._submit(sql, None, "stream", rows)
        names, kinds, *_ = zip(*result.description, strict=True)
        if not (crossing := Crossing(names, kinds)).sql(sql):
            return crossing, result.arrow_reader()
        result.close()
    relation = db.sql(sql)
    crossing = Crossing(relation.columns, relation.types)
    changed = crossing.sql(sql)
    return crossing, (db.sql(changed) if changed else relation).to_arrow_reader(rows)


def _submit_over(db: Any, sql: str, tables: dict[str, pa.Table]) -> _Result | None:
    """Names the tables in a WITH, as to make and drop a view costs as much as a small query.

    None if it fails, so that the error comes from the text as it was written.
    """
    sources = {name: db._register_source(with_variants(table)) for name, table in tables.items()}
    named = (
        f"{quote(name)} AS NOT MATERIALIZED ({_typed_sql(db, source.name, tables[name])})"
        for name, source in sources.items()
    )
    try:
        return _submit(db, f"WITH {', '.join(named)} {sql}")
    except duckdb.InterruptException:
        raise
    except duckdb.Error:
        return None


def _bind(db: Any, sql: str) -> list[Column]:
    names, types, *_ = db._bind(sql)
    return [Column(name, str(kind)) for name, kind in zip(names, types, strict=True)]


def _can_submit(db: Any) -> bool:
    """Whether this release of DuckDB has the private calls that these three use."""
    with suppress(Exception):
        rows, columns = pa.table({"one": [1]}), [Column("one", "INTEGER")]
        result = _submit_over(db, "SELECT one FROM rows", {"rows": rows})
        is_same = result and result[:2] == (rows, ["one"]) and result[2][0].id == "bigint"
        return bool(is_same and _bind(db, "SELECT 1 AS one") == columns)
    return False


def _folder_of(path: str) -> str:
    return path[: path.rfind("/") + 1]


def _fewest_folders(folders: set[str]) -> tuple[str, ...]:
    """At most `MOST_FOLDERS` that hold all of these. Each ends in a slash."""
    kept: list[str] = []
    for folder in sorted(folders):
        if not (kept and folder.startswith(kept[-1])):
            kept.append(folder)
    if len(kept) <= MOST_FOLDERS:
        return tuple(kept)
    parents = {os.path.commonpath(pair).rstrip("/") + "/" for pair in pairwise(kept)}
    depth = max(parent.count("/") for parent in parents)
    return _fewest_folders({*kept, *(p for p in parents if p.count("/") == depth)})
