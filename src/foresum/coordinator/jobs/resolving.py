"""From the names in a query to the tables that its job pins.

A view gives way to the tables beneath it, each of which the caller must be able to read. A table
of `information_schema` or `system` is made for the caller there and then, and pinned as a lookup
that is private to them. Either way the query is spelled out anew. So reuse, the planner and the
workers know of neither.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from foresum.blobs import Blobs, owns_drafts
from foresum.coordinator.access.rules import Access, given_guard, is_given, seen_in
from foresum.coordinator.catalog.entries import OWNER
from foresum.coordinator.jobs.store import JobStore, Status
from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.tables.service import Catalog
from foresum.coordinator.writes.drafting import Drafting
from foresum.ledger.indexed import Records
from foresum.model.catalog import information
from foresum.model.catalog.access import Caller, Seen
from foresum.model.catalog.entry import Entry, View, is_name
from foresum.model.catalog.withholding import without_views
from foresum.model.codec import table_to_bytes
from foresum.model.errors import NotFound, QueryError
from foresum.model.job import Request
from foresum.model.messages.control import SpellOut
from foresum.sql.syntax.parse import may_name_public, table_key

Provider = Callable[[Caller], Awaitable[pa.Table]]
"""Gives the rows that the caller may see."""
JOBS, VIEWS = "system.jobs", "information_schema.views"
OF_EITHER_DIALECT = (
    "an earlier release made this view, and if that was over Postgres it may not give Postgres's "
    "values. Make it again with CREATE OR REPLACE VIEW, from the client whose meaning it is to have"
)
Types = dict[str, dict[str, str]]


class Resolved(NamedTuple):
    request: Request
    """With its views spelled out."""
    entries: dict[str, Entry]
    """By name. They include the views."""
    caller: Caller
    written: Request
    columns: Types
    """What the translation of its views rests on."""


class Resolver:
    def __init__(
        self,
        catalog: Catalog,
        blobs: Blobs,
        planners: Planners,
        store: JobStore,
        drafting: Drafting,
    ) -> None:
        self._access, self._store, self._drafting = catalog.access, store, drafting
        self._catalog, self._blobs, self._planners = catalog, blobs, planners
        self.providers: dict[str, Provider] = {
            f"information_schema.{name}": partial(self._information, name)
            for name in information.COLUMNS
        }
        """By a name such as `system.jobs`."""

    @owns_drafts
    async def resolve(self, caller: Caller, request: Request, names: list[str]) -> Resolved:
        """All at one revision. With no view, given table or write of its own, it does not wait."""
        entries, due = dict[str, Entry](), list(names)
        view: Records | None = None
        has_written = caller.uncommitted and caller.uncommitted.steps
        for name in due:
            if table_key(name) not in map(table_key, entries):
                if view is None and (has_written or is_given(name)):
                    (view := Records()).update(self._store.mirror.records)  # as it is about to wait
                entry = entries[name] = await self.entry(caller, name, view)
                due += entry.view.reads if entry.view else ()
                require_lasting(caller, name, entry.view.reads if entry.view else ())
        return await self.spelled(caller, request, entries)

    async def respelled(self, old: Resolved, entries: dict[str, Entry]) -> Resolved:
        """For these versions of its tables, to which a refresh may have given other types."""
        if old.columns and await self._types(entries) != old.columns:
            views = {name: e for name, e in entries.items() if e.view}
            entries = entries | {n: replace(e, refresh_problem=None) for n, e in views.items()}
            return await self.spelled(old.caller, old.written, entries)
        return old._replace(entries=entries)

    async def spelled(
        self, caller: Caller, request: Request, entries: dict[str, Entry]
    ) -> Resolved:
        views = {name: entry.view for name, entry in entries.items() if entry.view}
        if not (views or any("." in name for name in entries) or may_name_public(request.sql)):
            return Resolved(request, entries, caller, request, {})
        hidden = {
            name: sorted(await self._catalog.columns.hidden(caller, entry))
            for name, entry in entries.items()
            if views and not entry.view and self._access.columns(caller, entry) is not None
        }
        own = [name for name in views if self._access.is_as_made(caller, entries[name])]
        unseen = {
            name: await self._catalog.columns.unseen(view, entries.values())
            for name, view in views.items()
            if view.granted and name not in own
        }
        order, columns = SpellOut(caller.user, request.sql, views, hidden, own, unseen), {}
        if any(view.dialect != "duckdb" for view in views.values()):
            columns = await self._types(entries)
            made = {table_key(n): dict(e.kinds) for n, e in entries.items() if e.kinds is not None}
            known = [name for name in views if self._access.may_know(caller, entries[name])]
            pivots = await self._pivots(caller, views)
            order = replace(order, columns=columns | pivots, made=made, known=known)
        spelled = await self._planners.spell_out(order)
        entries = entries | {
            name: replace(entries[name], refresh_problem=OF_EITHER_DIALECT)
            for name in views
            if table_key(name) in spelled.doubted
        }
        return Resolved(replace(request, sql=spelled.sql), entries, caller, request, columns)

    async def _types(self, entries: Mapping[str, Entry]) -> Types:
        tables = {table_key(name): entry for name, entry in entries.items() if not entry.view}
        return {name: await self._catalog.columns.all_types(e) for name, e in tables.items()}

    async def _pivots(self, caller: Caller, views: Mapping[str, View]) -> Types:
        """The types in those whose columns only rows can tell, if a translation needs them."""
        readers = (view for view in views.values() if view.dialect != "duckdb")
        needed = {table_key(name) for view in readers for name in view.reads}
        return {
            table_key(name): await self._catalog.columns.described(caller, name)
            for name, view in views.items()
            if table_key(name) in needed and self._access.is_named_by_rows(view.sql, view.reads)
        }

    async def unread(self, caller: Caller, sql: str, read: Iterable[str]) -> list[str]:
        """The tables that a query names besides these, as it may in a CTE that it does not use."""
        if "with" not in sql.lower():
            return []
        keys = set(map(table_key, read))
        names = await self._planners.tables_mentioned(caller.user, sql)
        return [name for name in names if table_key(name) not in keys and is_name(name)]

    @contextmanager
    def discreetly(
        self, caller: Caller, entries: Mapping[str, Entry], written: str
    ) -> Iterator[None]:
        """An error may quote the spelled-out query, and so a view that the caller may not know."""
        try:
            yield
        except QueryError as error:
            unknown = (e.view for e in entries.values() if not self._access.may_know(caller, e))
            if not (views := [view.sql for view in unknown if view]):
                raise
            raise type(error)(without_views(str(error), written, views)) from None

    def require_committed(self, caller: Caller, read: Iterable[str]) -> None:
        """The catalog's rows would not show a transaction's write. Its columns are as ever."""
        for name in read if caller.uncommitted and caller.uncommitted.lasting else ():
            if name.startswith(("information_schema.", "system.tables")):
                raise QueryError(
                    f"A query of {name} is not supported after a write. Commit it first"
                )

    async def entry(self, caller: Caller, name: str, view: Records | None = None) -> Entry:
        """In that view of the ledger, or else in the mirror."""
        if caller.uncommitted and (draft := await self._drafting.draft_of(caller, name, view)):
            return await self._drafting.to_pin(draft, name)
        if provider := self.providers.get(name):
            jobs = dict(self._store.jobs) if name == JOBS else {}  # one may be deleted meanwhile
            rows = await provider(caller)
            guard = given_guard(name, caller, self._shown(caller, name, rows, jobs))
            blob = await self._blobs.put(table_to_bytes(rows), OWNER)
            return Entry(name=name, lookup=blob, guard=guard)
        if is_given(name):
            schema = name.partition(".")[0]
            known = ", ".join(each for each in self.providers if each.startswith(schema))
            raise NotFound(f"there is no table {name}, only {known}")
        return (self._access if view is None else Access(view)).table(caller, name)

    def _shown(
        self, caller: Caller, name: str, rows: pa.Table, jobs: dict[str, Status]
    ) -> Iterator[Seen]:
        """What one must be able to read, to be told the SQL that is in these rows."""
        if name == JOBS:
            jobs = jobs | self._store.jobs
            for id in rows["id"].to_pylist():
                yield from seen_in(jobs[id].job) if id in jobs else ()
        elif name == VIEWS:
            pairs = zip(
                rows["table_schema"].to_pylist(), rows["table_name"].to_pylist(), strict=True
            )
            views = (self._access.entry(f"{s}.{n}".removeprefix("public.")) for s, n in pairs)
            others = [view.name for view in views if view and view.uploader != caller.user]
            yield from (
                Seen(entry.name, entry.guard, None) for entry in self._access.beneath(others)
            )

    async def _information(self, name: str, caller: Caller) -> pa.Table:
        listed, schemas = await self._drafting.listing(caller), await self._drafting.schemas(caller)
        return await asyncio.to_thread(information.relation, name, listed, schemas)


def require_lasting(caller: Caller, view: str, reads: Iterable[str]) -> None:
    """The tables beneath a view must be the same on every connection, unless it is temporary."""
    temporary = caller.uncommitted.temporary if caller.uncommitted else {}
    for name in reads if view.lower() not in temporary else ():
        if name.lower() in temporary:
            why = "is not supported while a temporary table has that name"
            raise QueryError(f"A view of {name} {why}.")
