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
from foresum.engine import Engine, literal
from foresum.executors.errands import Errands, errand
from foresum.model.catalog.audit import AuditRecord
from foresum.model.errors import Error
from foresum.model.messages.service import DescribeQuery, Submit
from foresum.model.sql.lexing import SHORT
from foresum.system import fair_timeout

T = TypeVar("T")
Args = TypeVarTuple("Args")

MOST_SEARCHED = 1 << 16
"""Of a refused query's characters, for the tables that it names."""
PARSE_SECONDS = 10.0


class Texts:
    def __init__(self, access: Access, errands: Errands) -> None:
        self._access, self._errands = access, errands

    async def record_of(self, ask: Submit | DescribeQuery) -> AuditRecord:
        tables = records.tables_among(await self._read(ask, _words), self._access.entry)
        sql = await self._read(ask, _masked, tables)
        return replace(records.of_ask(ask), tables=tables, sql=sql)

    async def checked(self, record: AuditRecord, ask: Submit | DescribeQuery) -> AuditRecord:
        """Only in a text that is known to parse can words be told from values."""
        with suppress(Error, TimeoutError):
            async with fair_timeout(PARSE_SECONDS):
                if await self._errands.run(ask.caller.user, _parses, ask.request.sql):
                    return record
        return replace(record, sql="?")

    async def finds_values(self, ask: Submit | DescribeQuery, tables: tuple[str, ...]) -> bool:
        return self._access.is_named_by_rows("", tables) or await self._read(ask, _finds_values)

    async def _read(
        self, ask: Submit | DescribeQuery, function: Callable[[str, *Args], T], *args: *Args
    ) -> T:
        """A refusal must be recorded even with no planner, and then a thread has to do."""
        if len(sql := ask.request.sql) <= SHORT:
            return function(sql, *args)
        with suppress(Error):
            return await self._errands.run(ask.caller.user, function, sql, *args)
        return await asyncio.to_thread(lambda: function(sql, *args))


@errand
def _words(sql: str) -> list[str]:
    return list(dict.fromkeys(records.words_for_tables(sql[:MOST_SEARCHED])))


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
