"""What the audit log needs of a query that has no job. A long text is lexed in an executor."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from typing import TypeVar, TypeVarTuple

from msgspec import json
from msgspec.structs import replace

from foresum.coordinator.access.rules import Access, finds_values
from foresum.coordinator.audit import records
from foresum.coordinator.audit.records import Statement
from foresum.engine import Engine, literal
from foresum.executors.errands import Errands, errand
from foresum.model.catalog.audit import AuditRecord
from foresum.model.errors import Error, QueryError
from foresum.model.messages.service import DescribeQuery, Submit
from foresum.model.messages.transactions import CommitSteps, GetTypes, TryStep
from foresum.model.sql.lexing import SHORT
from foresum.system import fair_timeout

T = TypeVar("T")
Args = TypeVarTuple("Args")

MOST_SEARCHED = 1 << 16
"""Of a refused query's characters, for the tables that it names."""
PARSE_SECONDS = 10.0
OF_THE_TEXT = "Parser Error", "Binder Error", "Catalog Error", "There is no column", "The function"
"""How the errors begin that are found before any row is read."""


class Texts:
    def __init__(self, access: Access, errands: Errands) -> None:
        self._access, self._errands = access, errands

    async def record_of(self, ask: Statement, most: int | None = MOST_SEARCHED) -> AuditRecord:
        """So many of its characters are searched for the tables that it names."""
        words = _names_written(ask) + await self._read(ask, _words, most)
        tables = records.tables_among(words, self._access.entry)
        sql = await self._read(ask, _masked, tables)
        return replace(records.of_ask(ask), tables=tables, sql=sql)

    async def checked(self, record: AuditRecord, ask: Statement) -> AuditRecord:
        """Only in a text that is known to parse can words be told from values."""
        if not _text_of(ask):
            return record
        with suppress(Error, TimeoutError):
            async with fair_timeout(PARSE_SECONDS):
                if await self._errands.run(ask.caller.user, _parses, _text_of(ask)):
                    return record
        return replace(record, sql="?")

    async def finds_values(self, ask: Statement, tables: tuple[str, ...]) -> bool:
        return self._access.is_named_by_rows("", tables) or await self._read(ask, _finds_values)

    async def _read(self, ask: Statement, function: Callable[[str, *Args], T], *args: *Args) -> T:
        """A refusal must be recorded even with no planner, and then a thread has to do."""
        if len(sql := _text_of(ask)) <= SHORT:
            return function(sql, *args)
        with suppress(Error):
            return await self._errands.run(ask.caller.user, function, sql, *args)
        return await asyncio.to_thread(lambda: function(sql, *args))


def may_quote_rows(error: QueryError) -> bool:
    """To size a join, compiling runs the subqueries over small tables, which may fail on a row."""
    return not str(error).startswith(OF_THE_TEXT)


def _text_of(ask: Statement) -> str:
    if isinstance(ask, TryStep):
        return ask.step.view.sql if ask.step.view else ""
    return ask.request.sql if isinstance(ask, Submit | DescribeQuery) else ""


def _names_written(ask: Statement) -> list[str]:
    """By a Postgres statement, whose asks have its tables apart from its text."""
    if isinstance(ask, CommitSteps) and ask.caller.uncommitted:
        return [name for step in ask.caller.uncommitted.lasting for name in step.change.names]
    if isinstance(ask, TryStep):
        return list(ask.step.change.names)
    return [ask.table] if isinstance(ask, GetTypes) else []


@errand
def _words(sql: str, most: int | None) -> list[str]:
    return list(dict.fromkeys(records.words_for_tables(sql[:most])))


@errand
def _masked(sql: str, tables: tuple[str, ...]) -> str:
    return records.masked(sql, tables)


@cache
def _parser() -> Engine:
    """To open one takes about a hundred times as long as a parse."""
    return Engine()


@errand
def _parses(sql: str) -> bool:
    if "\0" in sql:
        return False
    tree = json.decode(_parser().text(f"json_serialize_sql({literal(sql)})"))
    return not tree["error"] or tree["error_type"] == "not implemented"  # it is no SELECT


@errand
def _finds_values(sql: str) -> bool:
    return finds_values(sql)
