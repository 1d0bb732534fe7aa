"""DB-API 2.0 (PEP 249), for tools that speak nothing else.

Such tools know nothing of error bars, so a cursor gives the exact answer. One that is asked to be
`approximate` stops at ready instead, and then each measure `x` comes with `x_low` and `x_high`.
A write takes effect at once: there are no transactions.
"""

import datetime
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import chain, islice
from typing import Any, Self

import pyarrow as pa

from foresum import client
from foresum.client.connection import Params
from foresum.client.converting import converting, for_python
from foresum.model import errors
from foresum.model.errors import Error
from foresum.model.sql.statements import opens_a_change, opens_a_write, read_statement

apilevel, threadsafety, paramstyle = "2.0", 2, "qmark"
Row = tuple[Any, ...]


class Warning(Exception): ...


class InterfaceError(Error): ...


class DatabaseError(Error): ...


class DataError(DatabaseError): ...


class OperationalError(DatabaseError): ...


class IntegrityError(DatabaseError): ...


class InternalError(DatabaseError): ...


class ProgrammingError(DatabaseError): ...


class NotSupportedError(DatabaseError): ...


class _Kind:
    """Equal to each Arrow type of its kind. A column's type code is its Arrow type's name."""

    def __init__(self, *prefixes: str) -> None:
        self._prefixes = prefixes

    def __eq__(self, code: object) -> bool:
        return code is self or (isinstance(code, str) and code.startswith(self._prefixes))

    def __hash__(self) -> int:
        return hash(self._prefixes)


STRING, BINARY = _Kind("string", "large_string"), _Kind("binary", "large_binary")
NUMBER = _Kind("int", "uint", "float", "double", "decimal", "bool")
DATETIME, ROWID = _Kind("date", "time"), _Kind()
Date, Time, Timestamp, Binary = datetime.date, datetime.time, datetime.datetime, bytes
DateFromTicks, TimestampFromTicks = Date.fromtimestamp, Timestamp.fromtimestamp


def TimeFromTicks(ticks: float) -> datetime.time:
    return TimestampFromTicks(ticks).time()


def connect(
    url: str | None = None, user: str | None = None, *, allow_stale: bool = False, **options: Any
) -> "Connection":
    """Takes what `foresum.connect` takes. A stale answer is a `DataError` unless it is allowed."""
    with _translated():
        return Connection(client.connect(url, user, **options), allow_stale)


class Connection:
    def __init__(self, db: client.Connection, allow_stale: bool = False) -> None:
        self._db: client.Connection | None = db
        self._defaults = {"allow_stale": allow_stale}
        self._has_written = False
        """Whether a write may have taken effect since the last `commit` or `rollback`."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def cursor(self, approximate: bool = False, **options: Any) -> "Cursor":
        """`options` are those of `foresum.Connection.submit`."""
        self._open()
        return Cursor(self, {**self._defaults, **options, "stop_when_ready": approximate})

    def commit(self) -> None:
        self._open()
        self._has_written = False

    def rollback(self) -> None:
        """Raises `NotSupportedError` if there is something to undo."""
        self._open()
        if self._has_written:
            self._has_written = False
            why = "each write took effect at once. For transactions, connect with a Postgres driver"
            raise NotSupportedError(f"nothing was rolled back, as {why}")

    def close(self) -> None:
        if self._db is not None:
            self._db.close()
        self._db = None

    def _query(self, sql: str, params: Params | None, options: dict[str, Any]) -> client.Snapshot:
        db, is_write = self._open(), opens_a_write(sql)
        try:
            return db.query(sql, params, **options)
        except (errors.QueryError, errors.NotFound, errors.Denied, errors.JobStopped):
            is_write = False
            raise
        finally:
            self._has_written |= is_write

    def _open(self) -> client.Connection:
        if self._db is None:
            raise InterfaceError("the connection is closed")
        return self._db


class Cursor:
    def __init__(self, connection: Connection, options: dict[str, Any]) -> None:
        self.arraysize, self.rowcount = 1, -1
        self.description: list[Row] | None = None
        self.snapshot: client.Snapshot | None = None
        """Where the rows come from."""
        self._connection, self._options, self._closed = connection, options, False
        self._rows: Iterator[Row] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Row]:
        return iter(self.fetchone, None)

    def execute(self, operation: str, parameters: Params | None = None) -> Self:
        self._check()
        self._rows, self.description, self.rowcount = None, None, -1
        with _translated():
            self.snapshot = self._connection._query(operation, parameters, self._options)
            pages = self.snapshot.pages()
            first = next(pages)
        self.description = [(f.name, str(f.type), *[None] * 4, True) for f in first.schema]
        change = read_statement(operation).change if opens_a_change(operation) else None
        self.rowcount = first[0][0].as_py() if change and change.is_edit else self.snapshot.num_rows
        self._rows = chain.from_iterable(map(_tuples, chain([first], pages)))
        return self

    def executemany(self, operation: str, all_parameters: Sequence[Params]) -> None:
        raise NotSupportedError("executemany is not supported: give one INSERT all the rows")

    def fetchone(self) -> Row | None:
        return next(iter(self._take(1)), None)

    def fetchmany(self, size: int | None = None) -> list[Row]:
        return self._take(self.arraysize if size is None else size)

    def fetchall(self) -> list[Row]:
        return self._take(None)

    def setinputsizes(self, sizes: object) -> None:
        """PEP 249 requires these two, and lets them do nothing."""

    def setoutputsize(self, size: int, column: int | None = None) -> None: ...

    def close(self) -> None:
        self._closed, self._rows = True, None

    def _take(self, count: int | None) -> list[Row]:
        self._check()
        if self._rows is None:
            raise ProgrammingError("no query has been executed")
        rows, self._rows = self._rows, None  # after a failure, the rest must not look like the end
        with _translated():
            taken = list(islice(rows, count))
        self._rows = rows
        return taken

    def _check(self) -> None:
        self._connection._open()
        if self._closed:
            raise InterfaceError("the cursor is closed")


def _tuples(page: pa.Table) -> Iterator[Row]:
    columns = []
    for name, column in zip(page.column_names, page.columns, strict=True):
        with converting(name, column, "Python"):
            columns.append(for_python(column))
    return zip(*columns, strict=True)


@contextmanager
def _translated() -> Iterator[None]:
    try:
        yield
    except (errors.QueryError, errors.NotFound) as error:
        raise ProgrammingError(str(error)) from error
    except errors.TableError as error:
        raise DataError(str(error)) from error
    except Error as error:
        raise OperationalError(str(error)) from error
