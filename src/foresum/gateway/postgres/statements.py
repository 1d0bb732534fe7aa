"""What a statement means: a job, a query of the catalog, or a change to the connection.

A job gives its exact answer. With an error target it gives its first ready one instead, with each
measure's bounds, whether or not that answer happened to be exact. They follow all the query's own
columns, since tools such as Superset take those by their places.

Every statement reads the tables as they are when it begins, and one that makes or drops a view or a
table takes effect at once. So a transaction has nothing to do but scope `SET`, and its commands are
taken for the sake of clients that send them.
"""

import asyncio
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple, TypeVar

import pyarrow as pa
from msgspec.structs import replace

from foresum.gateway.postgres import catalog, templates, types
from foresum.gateway.postgres.messages import UNSUPPORTED, Heading, SqlError
from foresum.gateway.postgres.settings import SessionSettings
from foresum.gateway.queries import QuerySession
from foresum.model.errors import Error, JobStopped, QueryError, Unavailable
from foresum.model.job import Request
from foresum.model.lexing import Token, spell, statements
from foresum.model.parameters import Parameter
from foresum.model.service import Evaluate, ListColumns, Sent
from foresum.model.snapshot import Manifest
from foresum.model.statements import SHOW_TABLES, read_statement
from foresum.system import Background

T = TypeVar("T")

QUERIES = {"select", "with", "from", "values", "(", "show"}
ALWAYS_JOBS = {"table", "pivot", "unpivot", "describe", "desc", "summarize"}
"""These read a table even if they have no FROM."""
WRITES = {"insert", "update", "delete", "merge", "create", "drop", "alter", "truncate", "grant"}
ONLY_WRITES = "the only writes are CREATE VIEW, CREATE TABLE AS, and DROP of either"
ALIASES = {"time zone": "timezone", "transaction isolation level": "transaction_isolation"}
PATIENCE = 10.0
"""For a coordinator that has lost its quorum. A Postgres client does not try another by itself."""


class ResultSet(NamedTuple):
    headings: list[Heading]
    pieces: AsyncIterator[pa.Table]
    warnings: Sequence[str] = ()


def is_query(tokens: list[Token]) -> bool:
    return bool(tokens) and tokens[0].name in QUERIES | ALWAYS_JOBS


class StatementRunner:
    def __init__(
        self, session: QuerySession, settings: SessionSettings, label: str, chores: Background
    ) -> None:
        """The ids of its jobs begin with `label`."""
        self._session, self._settings, self._chores = session, settings, chores
        self._label = label
        self._at_begin: dict[str, str] | None = None
        self._outside: dict[str, str] = {}
        """What `SET LOCAL` has hidden."""

    @property
    def is_in_transaction(self) -> bool:
        return self._at_begin is not None

    async def describe(self, tokens: list[Token], params: list[Parameter]) -> list[Heading]:
        async def describe_job(request: Request) -> ResultSet:
            outline = await _patiently(lambda: self._session.describe(request))
            bounded = outline.measures if request.stop_when_ready else []
            return ResultSet(
                _headings(outline.names, outline.types, bounded), _whole(outline.cells)
            )

        return (await self._route(tokens, params, describe_job)).headings

    async def query(self, tokens: list[Token], params: list[Parameter]) -> ResultSet:
        async with self._within_timeout():
            return await self._route(tokens, params, self._run_job)

    async def change(
        self, tokens: list[Token], params: list[Parameter], arrived: float
    ) -> str | None:
        """Make or drop a view or a table, if that is what the statement does. Gives its tag."""
        try:
            change = read_statement(spell(tokens)).change
        except QueryError:
            return None
        if change is None:
            return None
        request = replace(self._request(tokens, params), stop_when_ready=False)
        async with self._within_timeout():
            manifest = await self._outcome(request, arrived)
        return f"SELECT {manifest.num_rows}" if change.tag == "CREATE TABLE" else change.tag

    @asynccontextmanager
    async def _within_timeout(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(self._settings.timeout):
                yield
        except TimeoutError:
            raise SqlError("57014", "canceling statement due to statement timeout") from None

    def command(self, tokens: list[Token]) -> str:
        """Carry out a statement that is no query. Gives its tag."""
        words = [token.name for token in tokens]
        match words:
            case ["begin" | "start", *_]:
                self._at_begin = self._at_begin or self._settings.values
                return "BEGIN"
            case ["savepoint" | "release", *_] | ["rollback", *_, "to", _] | ["rollback", "to", *_]:
                return words[0].upper()
            case ["commit" | "end", *_]:
                self._end_transaction(self._settings.values | self._outside)
                return "COMMIT"
            case ["rollback" | "abort", *_]:
                self._end_transaction(self._at_begin or self._settings.values)
                return "ROLLBACK"
            case ["set", "transaction", *_] | ["set", "session", "characteristics", *_]:
                return "SET"
            case ["set", _, _, *_]:
                self._set(tokens[1:])
                return "SET"
            case ["reset" | "discard", "all"]:
                self._settings.reset()
                return "RESET" if words[0] == "reset" else "DISCARD ALL"
            case ["reset", _, *_]:
                self._settings.set(_setting(tokens[1:]), None)
                return "RESET"
        if words[0] in WRITES:
            raise SqlError("25006", f"{spell(tokens[:2])[:60]} is refused: {ONLY_WRITES}")
        raise SqlError(UNSUPPORTED, f"{spell(tokens[:2])[:60]} is not supported")

    def _set(self, tokens: list[Token]) -> None:
        scope = tokens[0].name if tokens[0].name in ("session", "local") else ""
        tokens = tokens[bool(scope) :]
        at = next((n for n, token in enumerate(tokens) if token.name in ("to", "=")), None)
        name, rest = (tokens[:2], tokens[2:]) if at is None else (tokens[:at], tokens[at + 1 :])
        if not (name and rest):
            raise SqlError("42601", "write SET name = value")
        key = _setting(name)
        value = "".join(t.text if t.kind == "word" else t.value for t in rest)
        if scope == "local" and not self.is_in_transaction:
            return
        before = self._settings.values.get(key, "")
        self._settings.set(key, None if spell(rest).lower() == "default" else value)
        if scope == "local":
            self._outside.setdefault(key, before)
        else:
            self._outside.pop(key, None)

    def _end_transaction(self, values: dict[str, str]) -> None:
        self._settings.values, self._at_begin, self._outside = values, None, {}

    async def _route(
        self,
        tokens: list[Token],
        params: list[Parameter],
        as_job: Callable[[Request], Awaitable[ResultSet]],
    ) -> ResultSet:
        if [token.name for token in tokens] == ["show", "tables"]:
            (tokens,) = statements(SHOW_TABLES)
        elif tokens[0].name == "show":
            value = pa.array([self._settings.get(name := _setting(tokens[1:]))])
            return _small(pa.table([value], [name]))
        has_from = tokens[0].name in ALWAYS_JOBS or any(token.name == "from" for token in tokens)
        if catalog.reads_catalog(tokens) or not has_from:
            return await self._evaluate(tokens, params)
        return await as_job(self._request(tokens, params))

    def _request(self, tokens: list[Token], params: list[Parameter]) -> Request:
        sql = spell(templates.respelled(_plain_limits(catalog.unqualified(tokens))))
        return replace(self._settings.request(sql), params=params or None)

    async def _evaluate(self, tokens: list[Token], params: list[Parameter]) -> ResultSet:
        front, caller, settings = self._session.front, self._session.caller, self._settings
        sql = catalog.respell(templates.respelled(tokens), params, caller.user)
        needs_tables = catalog.reads_catalog(tokens) or "to_regclass" in sql
        tables = await _patiently(lambda: front.ask(ListColumns(caller))) if needs_tables else []
        relations, zone = catalog.relations(sql, tables, settings), settings.get("timezone")
        ask = Evaluate(caller, sql, zone, catalog.SETUP, relations)
        return _small(await _patiently(lambda: front.ask(ask)))

    async def _outcome(self, request: Request, arrived: float | None = None) -> Manifest:
        """Its id cannot be guessed, or another user could take it first."""
        id, sent = self._label + secrets.token_hex(8), Sent(None, arrived, self._label)
        try:
            await _patiently(lambda: self._session.submit(id, request, sent))
            return await _patiently(lambda: self._answer(id, request.stop_when_ready))
        except (asyncio.CancelledError, Unavailable):
            self._chores.start(self._abandon(id))
            raise

    async def _run_job(self, request: Request) -> ResultSet:
        manifest = await self._outcome(request)
        bounded = manifest.measures if request.stop_when_ready else []
        kinds = manifest.values(manifest.answer.cells).schema.types
        pieces = (_with_bounds(manifest, c, bounded) async for c in self._session.rows(manifest))
        return ResultSet(_headings(manifest.names, kinds, bounded), pieces, manifest.stale)

    async def _answer(self, id: str, is_ready_enough: bool) -> Manifest:
        async for manifest, progress in self._session.follow(id):  # noqa: B007
            if manifest and (manifest.exact or (is_ready_enough and manifest.answer.ready)):
                return manifest
        if progress.state == "cancelled":
            raise SqlError("57014", "canceling statement due to user request")
        raise JobStopped(f"job {id} {progress.state}: {progress.message}")

    async def _abandon(self, id: str) -> None:
        """Nobody waits for it any more. A submit that has not been recorded never will be."""
        with suppress(Error):
            await QuerySession(self._session.front, self._session.caller, lambda: True).cancel(id)


async def _patiently(call: Callable[[], Awaitable[T]]) -> T:
    failing_since = None
    while True:
        began = asyncio.get_running_loop().time()
        try:
            return await call()
        except Unavailable:
            now = asyncio.get_running_loop().time()
            failing_since = now if now - began > PATIENCE else failing_since or now
            if now - failing_since > PATIENCE:
                raise
            await asyncio.sleep(0.25)


def _plain_limits(tokens: list[Token]) -> list[Token]:
    """Drivers write `LIMIT $1::INTEGER`, where a job takes only the number."""
    kept: list[Token] = []
    for token in tokens:
        match [each.name for each in (*kept[-3:], token)]:
            case ["limit" | "offset", _, "::", "integer" | "bigint"]:
                kept.pop()
            case _:
                kept.append(token)
    return kept


def _setting(tokens: list[Token]) -> str:
    words = [token.name.lower() for token in tokens]
    return ALIASES.get(" ".join(words), "".join(words))


def _headings(names: list[str], kinds: list[pa.DataType], bounded: list[int]) -> list[Heading]:
    """A number's bounds may need more digits than it has."""
    headings = list(map(types.heading, names, kinds))
    for name, kind, bound in [(names[place], kinds[place], headings[place]) for place in bounded]:
        if pa.types.is_integer(kind) or pa.types.is_decimal(kind):
            bound = Heading(name, types.NUMERIC.oid, -1)
        elif pa.types.is_floating(kind):
            bound = types.heading(name, pa.float64())
        headings += (bound._replace(name=f"{name}_{side}") for side in ("low", "high"))
    return headings


def _with_bounds(manifest: Manifest, cells: pa.Table, bounded: list[int]) -> pa.Table:
    sides = ("v", "v") if manifest.exact else ("lo", "hi")
    values = [f"v{place}" for place in range(len(manifest.names))]
    return cells.select(values + [f"{side}{place}" for place in bounded for side in sides])


def _small(rows: pa.Table) -> ResultSet:
    return ResultSet(_headings(rows.column_names, rows.schema.types, []), _whole(rows))


async def _whole(rows: pa.Table) -> AsyncIterator[pa.Table]:
    yield rows
