"""A table's columns, as each caller may know them.

A column that a caller has not been granted does not exist for them. Their queries are compiled
against a schema without it, and join a copy of a lookup without it. So `*`, hints and errors need
no rule of their own. Only what is said in passing must be censored: a file's error may quote a
whole row, and a job's log names the keys of the rollups that served it. Nor are they told any path,
since a folder or a file may be named after any column's value, now or at the next refresh.
"""

import asyncio
import hashlib
import re
import time
from collections.abc import Awaitable, Callable, Container, Iterable
from contextvars import ContextVar
from typing import NamedTuple

import pyarrow as pa
from cachetools import LRUCache, TTLCache
from msgspec.structs import replace

from foresum.blobs import Blobs
from foresum.coordinator.access.rules import Access, is_given
from foresum.coordinator.catalog.entries import OWNER
from foresum.coordinator.catalog.uploads import categories, errands
from foresum.engine import quote
from foresum.executors.errands import Errands
from foresum.model.caching import Loader, SizedCache
from foresum.model.catalog.access import WITHHELD, Caller
from foresum.model.catalog.entry import Entry, View
from foresum.model.codec import encode
from foresum.model.errors import Crashed, Error, OutOfMemory, QueryError, TableError
from foresum.model.job import Loan, Request
from foresum.model.messages.api import Outline
from foresum.model.messages.service import TableColumns
from foresum.model.table import Table
from foresum.tables.sources.listing import FORMATS

ABOUT_A_FILE = re.compile(
    r"\b(cannot read|cannot scan|waiting for .*? to read|in a row, last) .*", re.DOTALL
)
ENDINGS = "|".join(map(re.escape, FORMATS))
PATH = re.compile(rf"(?i)(?<!\S)(?![\d/'.,]+(?!\S))\S*(?:\S/|/\S|{ENDINGS})")
"""A word that may be part of one. A date or a fraction is not."""
_is_describing = ContextVar("is_describing", default=False)
"""A view may itself read the list of columns."""
COSTLY_SECONDS, COSTLY_KEPT_SECONDS = 1.0, 3600.0
"""A view that takes so long to fail is not tried again for so long, unless its tables change."""
LISTED_AT_ONCE = 64
KEPT_BYTES = 32 << 20
"""By each cache of columns."""


def censored(text: str, hidden: Iterable[str] = ()) -> str:
    """Without any file's path or the cause of its error, and without these names.

    A path may hold spaces, so where it begins and ends cannot be told, and all its text must go.
    """
    text = ABOUT_A_FILE.sub(rf"\1 a file: {WITHHELD}", text)
    if PATH.search(text):
        return f"a table has a problem: {WITHHELD}"
    names = "|".join(map(re.escape, sorted(hidden, key=len, reverse=True)))
    return re.sub(rf"(?<!\w)(?:{names})(?!\w)", "…", text) if names else text


class _Head(NamedTuple):
    """Of a lookup's blob."""

    schema: bytes
    types: dict[str, str]
    """Arrow's."""
    has_whole_enums: bool


def _head_of(data: bytes) -> _Head:
    schema = pa.ipc.read_schema(pa.py_buffer(data))
    types = {field.name: str(field.type) for field in schema}
    return _Head(schema.serialize().to_pybytes(), types, categories.are_whole([schema]))


class Columns:
    def __init__(self, blobs: Blobs, access: Access) -> None:
        self._blobs, self._access, self.errands = blobs, access, Errands()
        self._of = Loader(self._load, KEPT_BYTES)
        self._sql_types = Loader(self._load_sql_types, KEPT_BYTES)
        self._narrowed: LRUCache[tuple[str, frozenset[str]], str] = LRUCache(1024)
        self._head = Loader(self._load_head, KEPT_BYTES)
        self._widened: LRUCache[tuple[str, bytes], str] = LRUCache(1024)
        self._views = SizedCache[bytes, dict[str, str]](KEPT_BYTES)
        self._costly: TTLCache[bytes, None] = TTLCache(1024, COSTLY_KEPT_SECONDS)
        self.describe: Callable[[Caller, Request, bool], Awaitable[Outline]] | None = None
        """Given once jobs can be compiled."""

    async def visible(self, caller: Caller, entry: Entry) -> dict[str, str]:
        """The type of each."""
        if view := entry.view:
            may_know = self._access.may_know(caller, entry)
            now = await self._of_view(caller, entry.name, view) if may_know else {}
            knew = view.was_shared or caller.user == entry.uploader or caller.manages_all_jobs
            return view.columns if now is None and knew else now or {}
        columns = await self._of(entry.table, entry.lookup)
        allowed = self._access.columns(caller, entry)
        return {name: kind for name, kind in columns.items() if allowed is None or name in allowed}

    async def _of_view(self, caller: Caller, name: str, view: View) -> dict[str, str] | None:
        """As they now are, or None if it does not compile. None is ever worked out from rows.

        A type may list values, so what is remembered is of these very tables, under these guards.
        """
        if self._access.is_named_by_rows(view.sql, view.reads):
            return {}
        if self.describe is None or _is_describing.get():
            return None
        beneath = [
            (e.name, e.guard, e.lineage or e.lookup, e.view or await self.visible(caller, e))
            for e in self._access.beneath(view.reads)
        ]
        key = hashlib.sha256(encode((view.sql, view.dialect, beneath))).digest()
        if (columns := self._views.get(key)) is None and key not in self._costly:
            outer, began = _is_describing.set(True), time.monotonic()
            sql = f"FROM {quote(name)}" if view.dialect == "postgres" else view.sql
            try:
                outline = await self.describe(replace(caller, uncommitted=None), Request(sql), True)
            except (Error, TimeoutError) as error:
                is_its_own = isinstance(error, QueryError | Crashed | OutOfMemory)
                if is_its_own and time.monotonic() - began > COSTLY_SECONDS:
                    self._costly[key] = None
                return None
            finally:
                _is_describing.reset(outer)
            columns = await self.of_outline(caller.user, outline)
            if (now := self._access.entry(name)) and now.view == view:  # or it described another
                self._views[key] = columns
        return columns

    async def described(self, caller: Caller, name: str) -> dict[str, str]:
        """The types in a table or a view, as a query of it finds them."""
        assert self.describe
        table = ".".join(map(quote, name.split(".", 1))) if is_given(name) else quote(name)
        outline = await self.describe(caller, Request(f"FROM {table} LIMIT 0"), False)
        return await self.of_outline(caller.user, outline)

    async def of_outline(self, user: str, outline: Outline) -> dict[str, str]:
        schema = outline.cells.rename_columns(outline.names).schema
        return await self.errands.run(user, errands.types_of, schema.serialize().to_pybytes())

    async def sql_types(self, caller: Caller, entry: Entry) -> dict[str, str]:
        """As `visible`, but an upload's types have DuckDB's names too."""
        columns = await self.visible(caller, entry)
        types = columns if entry.view else await self.all_types(entry)
        return {name: types[name] for name in columns}

    async def all_types(self, table: Entry) -> dict[str, str]:
        """By DuckDB's names, with those of hidden columns."""
        if table.is_lookup and table.lookup:
            return await self._sql_types(table.lookup, table.uploader or "")
        return await self._of(table.table, table.lookup)

    async def listing(self, caller: Caller) -> list[TableColumns]:
        """Of every table and view that the caller may read."""
        listed = []
        for entry in self._access.tables(caller):
            columns = await self.sql_types(caller, entry)
            view = entry.view.sql if entry.view else ""
            listed.append(TableColumns(entry.name, entry.rows, entry.size, columns, view))
            if not len(listed) % LISTED_AT_ONCE:
                await asyncio.sleep(0)
        return listed

    async def hidden(self, caller: Caller, entry: Entry) -> set[str]:
        columns = await self._of(entry.table, entry.lookup)
        return columns.keys() - await self.visible(caller, entry)

    async def unseen(self, view: View, entries: Iterable[Entry]) -> dict[str, list[str]]:
        """By table, the columns that the view's maker did not have."""
        return {
            entry.name: sorted((await self._of(entry.table, entry.lookup)).keys() - granted)
            for entry in entries
            if (granted := view.granted.get(entry.name.lower())) and not entry.view
        }

    async def grantable(self, entry: Entry, asked: Iterable[str]) -> tuple[str, ...]:
        """These columns as the table spells them."""
        if entry.view:
            raise TableError(f"{entry.name} is a view. Grant columns of the tables beneath it")
        columns = await self._of(entry.table, entry.lookup)
        spelling = {name.lower(): name for name in columns} | {name: name for name in columns}
        chosen = set[str]()
        for name in asked:
            if (found := spelling.get(name) or spelling.get(name.lower())) is None:
                hint = await self.errands.run("", errands.suggestion, name, list(columns))
                raise TableError(f"{entry.name} has no column {name}.{hint}")
            chosen.add(found)
        if not chosen:
            raise TableError("a grant needs at least one column")
        return tuple(name for name in columns if name in chosen)

    async def narrowed(
        self, lookup: str, columns: frozenset[str], named: Container[str], user: str = ""
    ) -> str:
        """The blob of a lookup's rows with only these columns. `named` are safe from the sweep."""
        if (blob := self._narrowed.get((lookup, columns), "")) not in named:
            whole = memoryview(await self._blobs.get(lookup))
            data = await self.errands.run(user, errands.narrowed, whole, columns)
            blob = self._narrowed[lookup, columns] = await self._blobs.put(data, OWNER)
        return blob

    async def widened(
        self,
        uploads: dict[str, str],
        named: Container[str],
        sql: str,
        makes_table: bool,
        tables: Iterable[tuple[Caller, Entry]] = (),
        user: str = "",
    ) -> tuple[dict[str, str], tuple[Loan, ...]]:
        """By name, copies of those with an ENUM that lacks categories of another that it may meet.

        `tables` are the job's tables of files, which may have an ENUM as a stated type.
        """
        heads = {name: await self._head(lookup) for name, lookup in uploads.items()}
        if all(head.has_whole_enums for head in heads.values()):
            return {}, ()
        stated = {entry.name: await self.visible(caller, entry) for caller, entry in tables}
        copies, schemas, run = {}, {n: head.schema for n, head in heads.items()}, self.errands.run
        by_table, loans = await run(user, errands.widenings, schemas, stated, sql, makes_table)
        for name, changes in by_table.items():
            key = uploads[name], hashlib.sha256(changes).digest()
            if (blob := self._widened.get(key, "")) not in named:
                narrow = memoryview(await self._blobs.get(uploads[name]))
                data = await run(user, errands.widened, narrow, changes)
                blob = self._widened[key] = await self._blobs.put(data, OWNER)
            copies[name] = blob
        return copies, loans

    async def schemas(self, lookups: Iterable[str]) -> list[bytes]:
        return [(await self._head(lookup)).schema for lookup in lookups]

    async def _load_head(self, lookup: str) -> _Head:
        return await asyncio.to_thread(_head_of, await self._blobs.get(lookup))

    async def _load_sql_types(self, lookup: str, uploader: str) -> dict[str, str]:
        return await self.errands.run(uploader, errands.types_of, (await self._head(lookup)).schema)

    async def _load(self, version: str | None, lookup: str | None) -> dict[str, str]:
        if version or not lookup:
            table = await self._blobs.versions.load(version or "", Table)
            return {column.name: column.type for column in table.layout.columns}
        return (await self._head(lookup)).types
