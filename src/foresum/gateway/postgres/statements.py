"""What a statement means: a job, or a query of the catalog.

A job gives its exact answer. With an error target it gives its first ready one instead, with the
same columns whether or not that answer happened to be exact.
"""

import re
import time
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Container,
    Iterable,
    Mapping,
    Sequence,
)
from contextlib import asynccontextmanager, nullcontext, suppress
from functools import partial
from typing import NamedTuple, cast

import pyarrow as pa
from msgspec.structs import replace

from foresum.gateway.postgres import (
    activity,
    catalog,
    inferring,
    loading,
    templates,
    types,
    untyped,
    users,
    writes,
)
from foresum.gateway.postgres.aside import aside, aside_for_catalog
from foresum.gateway.postgres.estimates import Shape, notice_of
from foresum.gateway.postgres.fetching import Declare, fetching_in
from foresum.gateway.postgres.messages import UNSUPPORTED, Heading, SqlError
from foresum.gateway.postgres.outcomes import STATEMENT_UNKNOWN, Outcomes, StoppedShort, patiently
from foresum.gateway.postgres.settings import SessionSettings, setting_named
from foresum.gateway.postgres.transaction import Transaction
from foresum.gateway.postgres.types import Argument
from foresum.gateway.queries import QuerySession
from foresum.model.arrow.crossing import noted_type
from foresum.model.catalog.access import Step
from foresum.model.catalog.view import View
from foresum.model.causes import JobFailed
from foresum.model.errors import (
    Denied,
    Error,
    Fenced,
    NotFound,
    QueryError,
    Stale,
    TableError,
    Unavailable,
)
from foresum.model.job import Request
from foresum.model.messages.service import (
    Evaluate,
    GetRevision,
    ListColumns,
    Translate,
    Translation,
)
from foresum.model.messages.transactions import GetTypes, ListSchemas, TryStep
from foresum.model.snapshot import Manifest
from foresum.model.sql import writing
from foresum.model.sql.digits import require_digits
from foresum.model.sql.lexing import Token, spell, statements
from foresum.model.sql.parameters import Parameter, portable
from foresum.model.sql.statements import (
    SHOW_TABLES,
    Change,
    Statement,
    place_of_destination,
    read_statement,
)
from foresum.model.success import is_success

QUERIES = {"select", "with", "from", "values", "(", "show"}
ALWAYS_JOBS = {"table", "pivot", "unpivot", "describe", "desc", "summarize", "explain"}
"""These read a table even if they have no FROM."""
TRANSLATIONS, CHANGING = 3, "its tables' types keep changing. Send the statement again"


async def _no_job(_: bool) -> None:
    pass


class ResultSet(NamedTuple):
    headings: list[Heading]
    pieces: AsyncIterator[pa.Table]
    warnings: Sequence[str] = ()
    require_access: Callable[[bool], Awaitable[None]] = _no_job
    """Raises once its job is closed to the caller. Unless told to ask now, it asks now and then."""
    names_vary: bool = False
    """Whether parameters' values are written into its columns' names. A job's have `$1` instead."""
    notice: str = ""


def is_query(tokens: list[Token]) -> bool:
    return bool(tokens) and tokens[0].name in QUERIES | ALWAYS_JOBS


def change_of(tokens: list[Token]) -> Change | None:
    """Raises if it is a write that is not supported."""
    is_write = tokens[0].kind == "word" and tokens[0].name in writing.FORMS
    return read_statement(spell(tokens)).change if is_write else None


def change_in(tokens: list[Token]) -> Change | None:
    try:
        return read_statement(spell(tokens)).change
    except QueryError:
        return None


def _is_evaluated(tokens: list[Token]) -> bool:
    """Whether the query reads no stored table, and so is no job."""
    has_from = tokens[0].name in ALWAYS_JOBS or any(token.name == "from" for token in tokens)
    return catalog.reads_catalog(tokens) or not has_from


def _query_in(change: list[Token]) -> list[Token]:
    (query,) = statements(read_statement(spell(change)).query) or [change]
    return query


def _query_if_any(tokens: list[Token]) -> list[Token]:
    if is_query(tokens):
        return tokens
    return _query_in(tokens) if change_in(tokens) or place_of_destination(tokens) else []


def _respelled(tokens: list[Token]) -> str:
    return spell(templates.respelled(untyped.respelled(catalog.unqualified(tokens))))


def _for_catalog(tokens: list[Token], params: list[Parameter], user: str) -> str:
    return catalog.respell(templates.respelled(untyped.respelled(tokens)), params, user)


async def _read(request: Request) -> Statement:
    return await aside(len(request.sql), read_statement, request.sql)


class StatementRunner:
    def __init__(
        self,
        session: QuerySession,
        settings: SessionSettings,
        transaction: Transaction,
        outcomes: Outcomes,
    ) -> None:
        self._plain, self._settings = session, settings
        self._transaction, self._outcomes = transaction, outcomes
        self.dates = writes.Dates()

    @property
    def _session(self) -> QuerySession:
        held = self._transaction.writes.held
        return self._plain.seeing(held) if held.steps else self._plain

    async def describe(self, tokens: list[Token], arguments: list[Argument]) -> list[Heading]:
        async with self._outcomes.stoppable():
            params = await self._settled(tokens, arguments)
            return (await self._route(tokens, params, self._describe_meant)).headings

    async def parameter_types(self, tokens: list[Token], oids: list[int]) -> list[int]:
        """With a type for each that is open."""
        tokens = await aside(loading.size_of(tokens), list, loading.each_token(tokens))
        query = await aside(len(tokens), _query_if_any, await self._with_casts(tokens))
        if isinstance(declare := fetching_in(tokens), Declare):
            query = declare.query
        examples = list(map(types.example_of, oids))

        async def compare() -> untyped.Compared:
            with suppress(QueryError):
                return await self._compared(query, await self._settled(query, examples))
            return {}

        return await inferring.inferred(query, oids, compare)

    async def begin_query(self) -> None:
        """Before each statement that may read a table."""
        isolation = self._transaction.isolation
        async with self._outcomes.stoppable():
            await isolation.before_query(self._plain, self._transaction.is_strict)
        told = self._outcomes.sent._replace(began=isolation.began, is_isolated=isolation.is_strict)
        self._outcomes.sent = told

    async def query(self, tokens: list[Token], arguments: list[Argument]) -> ResultSet:
        async with self._outcomes.stoppable():
            params = await self._settled(tokens, arguments)
            return await self._route(tokens, params, self._run_job)

    async def write(
        self, change: Change, tokens: list[Token], arguments: list[Argument], tries: int = 1
    ) -> tuple[str, Sequence[str]]:
        """Add to what the transaction is to commit. Gives the statement's tag and its warnings."""
        (before := self._transaction.writes).require_unshadowed(tokens)
        if change.verb != "drop":
            before.require_room()
        session, is_outdated = self._plain.seeing(before.held), False
        async with self._renewing(change.dated), self._outcomes.stoppable():
            written, request, meant = await self._translated(change, tokens, arguments)
            since, warnings = await self._dates_of(change), tuple(meant.warnings)
            asked, step, rows = Step(change, kinds=tuple(meant.kinds.items())), None, 0
            if change.tag == "CREATE VIEW":
                asked = Step(change, view=View((await _read(written)).query, (), {}))
            if change.is_lenient or not change.has_rows:
                await self._check(request, session)
                ask = TryStep(session.caller, asked, meant.sql)
                step, rows = await patiently(lambda: session.front.ask(ask))
            if step is None:
                date = None if change.verb == "insert" else since[change.name.lower()]
                made = await self._outcomes.answer(session, request, date)
                await self._transaction.isolation.after_job(self._plain, made.job)
                ask = TryStep(session.caller, replace(asked, job=made.job))
                try:
                    step, rows = await patiently(lambda: session.front.ask(ask))
                except Fenced:  # others have rewritten what it read, and nobody has been told of it
                    is_strict = self._transaction.isolation.is_strict
                    if change.verb != "delete" or is_strict or tries >= TRANSLATIONS:
                        raise
                warnings = (*made.warnings, *warnings)
                is_outdated = not (step and await self._holds(written, meant, _makes(change)))
        if is_outdated:  # its rows have not been stored
            if tries >= TRANSLATIONS:
                raise SqlError("40001", CHANGING)
            return await self.write(change, tokens, arguments, tries + 1)
        assert step is not None
        since = {} if step.change.is_temporary else since
        self._transaction.writes = before.after(step, since, time.monotonic())
        return _tag_of(step, tokens, rows), warnings

    async def load(
        self, change: Change, tokens: list[Token], arguments: list[Argument], most: int
    ) -> tuple[str, Sequence[str]]:
        """As `write`, for an INSERT of many rows. `most` is `query_bytes`."""
        self._transaction.writes.require_unshadowed(tokens)
        count, warnings = 0, dict[str, None]()
        async with self._outcomes.stoppable():
            parts = change, tokens[-1], arguments, await self._types_of(change), most
            for sql, own in await aside(loading.size_of(tokens), loading.batches, *parts):
                (batch,) = await aside(len(sql), statements, sql)
                tag, said = await self.write(change, batch, own)
                count, warnings = count + int(tag.split()[-1]), warnings | dict.fromkeys(said)
        return f"INSERT 0 {count}", list(warnings)

    async def unload(
        self, tokens: list[Token], arguments: list[Argument]
    ) -> tuple[str, Sequence[str]]:
        """Write files at once, as Postgres does. Gives the statement's tag and its warnings."""
        self._transaction.writes.require_committed()
        async with self._outcomes.stoppable() as deadline:
            params = await self._settled(await aside(len(tokens), _query_in, tokens), arguments)
            tokens = await self._with_user(tokens, params, _query_in)
            request, meant = await self._meant_afresh(asked := await self._request(tokens, params))
        manifest = await self._outcomes.unload(self._session, request, deadline)
        is_outdated = False
        with suppress(Error):  # its files stand
            await self._transaction.isolation.after_job(self._plain, manifest.job)
            is_outdated = not await self._holds(asked, meant)
        if is_outdated:
            why = "the files were written, but for types that their table has since changed"
            raise SqlError(STATEMENT_UNKNOWN, f"{why}. Delete them, and send the COPY again")
        rows = manifest.values(manifest.answer.cells)["rows"][0]
        return f"COPY {rows}", (*manifest.warnings, *meant.warnings)

    async def commit(self, sent_after: float) -> None:
        if not (held := self._transaction.writes).held.lasting:
            return
        sent, fences = await patiently(self._revision), held.fences(self.dates, sent_after)
        self._outcomes.require_wanted()
        async with self._renewing(held.since):
            await self._outcomes.commit(
                self._session, sent, fences, self._transaction.isolation.read
            )

    async def _translated(
        self, change: Change, tokens: list[Token], arguments: list[Argument]
    ) -> tuple[Request, Request, Translation]:
        """The statement as it was written, and as its job is to be sent."""
        tokens = await self._with_casts(tokens)
        params = await self._settled(await aside(len(tokens), _query_in, tokens), arguments)
        written, tokens = tokens, await self._with_user(tokens, params, _query_in)
        if tokens != written and change.tag == "CREATE VIEW":
            raise SqlError(UNSUPPORTED, "a view cannot ask who its user is")
        asked = await self._request(tokens, params)
        request, meant = await self._meant(asked, makes=_makes(change))
        return asked, replace(request, stop_when_ready=False), meant

    async def _with_casts(self, tokens: list[Token]) -> list[Token]:
        """An INSERT's, so that they get Postgres's meaning, and its parameters get types."""
        if not tokens or tokens[0].name != "insert":
            return tokens
        statement = await _read(Request(spell(tokens)))
        assert statement.change
        return await aside(len(tokens), _cast, statement, await self._types_of(statement.change))

    async def _types_of(self, insert: Change) -> dict[str, str]:
        ask = GetTypes(self._session.caller, insert.name)
        return await patiently(lambda: self._plain.front.ask(ask))

    async def _dates_of(self, change: Change) -> dict[str, int]:
        known = self._transaction.writes.since
        names = [name.lower() for name in change.dated]
        if self._transaction.is_block and not known.keys() >= {*names}:
            now = await patiently(self._revision)
            return {name: known.get(name, now) for name in names}
        return {name: known.get(name, self.dates.of(name)) for name in names}

    @asynccontextmanager
    async def _renewing(self, names: Iterable[str]) -> AsyncIterator[None]:
        """A write that is sent after this refusal comes after what caused it."""
        try:
            yield
        except Fenced:
            with suppress(Unavailable):
                revision = await self._revision()
                for name in names:
                    self.dates.renew(name, revision)
            raise

    async def _revision(self) -> int:
        return await self._plain.front.ask(GetRevision(self._plain.caller))

    async def _settled(self, tokens: list[Token], arguments: list[Argument]) -> list[Parameter]:
        compile = partial(self._route, tokens, as_job=self._describe_job)
        return await untyped.settled(tokens, arguments, compile, partial(self._compared, tokens))

    async def _compared(self, tokens: list[Token], params: list[Parameter]) -> untyped.Compared:
        front, params = self._session.front, cast(list[Parameter], portable(params))
        if await aside(len(tokens), _is_evaluated, tokens):
            return next(iter((await self._evaluated(tokens, [], params)).to_pylist()), {})
        request = await self._request(await self._with_user(tokens, params), params)
        sql = (await _read(request)).query
        ask = Translate(self._session.caller, sql, params, is_for_types=True)
        return (await patiently(lambda: front.ask(ask))).compared

    async def _asking(self, request: Request, makes: str) -> Translate:
        params = portable(request.params if isinstance(request.params, list) else [])
        query = (await _read(request)).query
        return Translate(self._session.caller, query, cast(list[Parameter], params), makes=makes)

    async def _meant(
        self, request: Request, may_refuse: bool = True, makes: str = "", may_lag: bool = False
    ) -> tuple[Request, Translation]:
        """With Postgres's meaning."""
        statement = await _read(request)
        if not (query := statement.query):
            return request, Translation("")
        params = request.params if isinstance(request.params, list) else []
        ask = replace(await self._asking(request, makes), may_lag=may_lag)
        meant = await patiently(lambda: self._session.front.ask(ask))
        if meant.sql != query:
            request = replace(request, sql=statement.spelled(meant.sql))
        if meant.spent:
            named = {str(number): value for number, value in enumerate(params, 1)}
            request = replace(request, params={n: named[n] for n in named if n not in meant.spent})
        if meant.refusal and may_refuse:
            await self._check(replace(request, sql=meant.sql))
            raise QueryError(meant.refusal)
        return request, meant

    async def _describe_meant(self, request: Request) -> ResultSet:
        """Its parameters may be only examples, so nothing is refused for their sake."""
        request, meant = await self._meant(request, may_refuse=not request.params)
        return _with_numerics(await self._describe_job(request, sides=meant.sides), meant.numerics)

    async def _check(self, request: Request, session: QuerySession | None = None) -> None:
        """Raises what its submit would, and runs nothing."""
        await patiently(lambda: (session or self._session).describe(request, is_to_run=True))

    async def _describe_job(
        self, request: Request, is_probe: bool = False, sides: Mapping[int, str] = {}
    ) -> ResultSet:
        outline = await patiently(lambda: self._session.describe(request, is_probe))
        shape = Shape(outline.names, outline.measures, self._settings.has_bounds, sides)
        return ResultSet(_headings(shape, outline.cells), _whole(outline.cells))

    async def _route(
        self,
        tokens: list[Token],
        params: list[Parameter],
        as_job: Callable[[Request], Awaitable[ResultSet]],
    ) -> ResultSet:
        if [token.name for token in tokens] == ["show", "tables"]:
            (tokens,) = statements(SHOW_TABLES)
        elif tokens[0].name == "show":
            value = pa.array([self._settings.get(name := setting_named(tokens[1:]))])
            return _small(pa.table([value], [name]))
        if await aside(len(tokens), _is_evaluated, tokens):
            result = await self._evaluate(tokens, params, is_run=as_job == self._run_job)
            result = result._replace(names_vary=bool(params))
        else:
            result = await as_job(
                await self._request(await self._with_user(tokens, params), params)
            )
        if params:  # a decimal's digits may turn on their values
            return result._replace(headings=[h._replace(modifier=-1) for h in result.headings])
        return result

    async def _with_user(
        self,
        tokens: list[Token],
        params: list[Parameter],
        query_in: Callable[[list[Token]], list[Token]] = list,
    ) -> list[Token]:
        front, caller = self._plain.front, self._session.caller
        if not await aside(len(tokens), users.places, tokens):
            return tokens
        try:
            with suppress(Denied, NotFound):  # the statement itself is to be refused, and recorded
                query = await aside(len(tokens), query_in, tokens)
                await self._describe_job(await self._request(query, params), is_probe=True)
        except QueryError:
            tables = await patiently(lambda: front.ask(ListColumns(caller)))
            return await aside(len(tokens), users.with_user, tokens, caller.user, tables)
        return tokens

    async def _request(self, tokens: list[Token], params: list[Parameter]) -> Request:
        self._transaction.writes.require_unshadowed(tokens)
        await self._require_plain_path()
        sql = await aside(len(tokens), _respelled, tokens)
        return replace(self._settings.request(sql), params=params or None)

    async def _require_plain_path(self) -> None:
        """Postgres would look for a bare name in those schemas too."""
        front, caller = self._session.front, self._session.caller
        path = self._settings.get("search_path").replace("$user", caller.user).lower()
        if others := set(re.split(r'[\s,"]+', path)) - {"", *catalog.BUILT_IN}:
            for schema in await patiently(lambda: front.ask(ListSchemas(caller))):
                if schema.name.lower() in others:
                    why = f"a search_path with {schema.name} is not supported"
                    raise SqlError(UNSUPPORTED, f"{why}. Write each table's schema before its name")

    async def _evaluated(
        self,
        tokens: list[Token],
        params: list[Parameter],
        open_params: list[Parameter] | None = None,
    ) -> pa.Table:
        front, caller = self._session.front, self._session.caller
        sql = await aside(len(tokens), _for_catalog, tokens, params, caller.user)
        is_catalog = await aside(len(tokens), catalog.reads_catalog, tokens) or "to_regclass" in sql
        has_temporary = bool(caller.uncommitted and caller.uncommitted.temporary)
        lists = is_catalog and await aside(len(tokens), catalog.lists_tables, sql, has_temporary)
        async with front.listings.of(caller.user) if lists else nullcontext():
            ask = replace(await self._evaluation(sql, is_catalog, lists), open_params=open_params)
            return await patiently(lambda: front.ask(ask))

    async def _evaluation(self, sql: str, needs_schemas: bool, needs_tables: bool) -> Evaluate:
        front, caller, settings = self._session.front, self._session.caller, self._settings
        schemas = await patiently(lambda: front.ask(ListSchemas(caller))) if needs_schemas else []
        tables = await patiently(lambda: front.ask(ListColumns(caller))) if needs_tables else []
        count = sum(len(table.columns) for table in tables)
        who = caller.user, activity.pid_of(self._outcomes.label)
        facts = sql, tables, schemas, settings
        relations = await aside_for_catalog(count, catalog.relations, *facts, *who)
        lister = self._plain if activity.VIEW in sql.lower() else None
        relations["_running"] = await patiently(lambda: activity.running(lister))
        zone, now = settings.get("timezone"), self._transaction.isolation.began or time.time()
        return Evaluate(caller, sql, zone, catalog.SETUP, relations, now=now)

    async def _evaluate(
        self, tokens: list[Token], params: list[Parameter], is_run: bool
    ) -> ResultSet:
        rows = await self._evaluated(tokens, params)
        rows = await activity.carried_out(tokens, rows, self._plain if is_run else None)
        return _with_numerics(_small(rows), [name.decode() for name in rows.schema.metadata or ()])

    async def _holds(
        self, written: Request, meant: Translation, makes: str = "", answer: Manifest | None = None
    ) -> bool:
        """Whether it is still translated so. A submit may refresh a table, and change its types."""
        if not meant.assumed:
            return True
        ask = replace(await self._asking(written, makes), assumed=meant.assumed)
        ask = replace(ask, after=(answer.job, answer.version)) if answer else ask
        now = await patiently(lambda: self._session.front.ask(ask))
        return now.assumed == meant.assumed or replace(now, assumed=meant.assumed) == meant

    async def _meant_afresh(self, written: Request) -> tuple[Request, Translation]:
        """For a COPY, which cannot simply be run again. Its tables are refreshed first."""
        request, meant = await self._meant(written)
        if meant.assumed:
            with suppress(QueryError, TableError, Denied, NotFound):  # the write is to say so
                query = replace(request, sql=(await _read(request)).query)
                await patiently(lambda: self._session.describe(query, True))
        return (request, meant) if await self._holds(written, meant) else await self._meant(written)

    async def _answer(self, request: Request) -> Manifest:
        try:
            return await self._outcomes.answer(self._session, request)
        except StoppedShort as stop:
            takes_best = self._settings.get("foresum.on_limit").lower() == "best"
            if stop.best is None or not is_success(request, stop.best, takes_best):
                raise
            return stop.best

    async def _answered(self, written: Request) -> tuple[Request, Translation, Manifest]:
        """The first translation does not wait for the ledger, so whatever it gives is checked."""
        hasty = None
        with suppress(QueryError):
            hasty = await self._meant(written, may_refuse=False, may_lag=True)
        for _ in range(TRANSLATIONS):
            hasty = hasty if hasty and not hasty[1].refusal else None
            request, meant = hasty or await self._meant(written)
            try:
                manifest = await self._answer(request)
            except (QueryError, JobFailed):
                if not hasty or await self._holds(written, meant):
                    raise
            else:
                if await self._holds(written, meant, answer=manifest):
                    return request, meant, manifest
            hasty = None
        raise SqlError("40001", CHANGING)

    async def _run_job(self, written: Request) -> ResultSet:
        request, meant, manifest = await self._answered(written)
        await self._transaction.isolation.after_job(self._plain, manifest.job)
        if manifest.stale and not request.allow_stale:
            raise Stale.of(manifest.stale, "SET foresum.allow_stale = on")
        shape = Shape(manifest.names, manifest.measures, self._settings.has_bounds, meant.sides)
        values = manifest.values(manifest.answer.cells)
        limits = meant.limits if manifest.exact and not request.stop_when_ready else {}
        rows = self._session.rows(manifest)
        pieces = (
            _shown(manifest, shape.rows(cells, manifest.exact), limits) async for cells in rows
        )
        require = self._session.keeping_access(manifest.job)

        async def require_access(is_due: bool) -> None:
            await patiently(lambda: require(is_due))

        warnings = (*manifest.warnings, *meant.warnings)
        result = ResultSet(_headings(shape, values), pieces, warnings, require_access)
        return _with_numerics(result._replace(notice=notice_of(request, manifest)), meant.numerics)


def _cast(insert: Statement, types: Mapping[str, str]) -> list[Token]:
    assert insert.change
    listed = list(writing.listed_types(insert.change, types).values())
    return statements(insert.spelled(writing.with_casts(insert.query, listed)))[0]


def _makes(change: Change) -> str:
    return change.verb if change.is_edit else change.kind


def _tag_of(step: Step, tokens: list[Token], rows: int) -> str:
    change = step.change
    if change.is_edit:
        tags = {"insert": f"INSERT 0 {rows}", "delete": f"DELETE {rows}"}
        return tags.get(tokens[0].name, "TRUNCATE TABLE")
    if change.tag == "CREATE TABLE" and not change.is_blank:
        return f"SELECT {rows}" if step.job else "CREATE TABLE AS"
    return change.tag


def _headings(shape: Shape, values: pa.Table) -> list[Heading]:
    """Arrow has JSON as text, with a note."""
    headings = shape.headings(values.schema.types)
    for place, kind in enumerate(map(noted_type, values.schema)):
        if kind in ("JSON", "JSON[]"):
            headings[place] = headings[place]._replace(oid=types.column_oid(kind))
    return headings


def _with_numerics(result: ResultSet, names: Container[str]) -> ResultSet:
    headings = [
        Heading(h.name, types.NUMERIC.oid, -1)
        if h.name in names and h.oid == types.FLOAT8.oid
        else h
        for h in result.headings
    ]
    return result._replace(headings=headings)


def _shown(manifest: Manifest, rows: pa.Table, limits: Mapping[str, float]) -> pa.Table:
    require_digits(rows, manifest.names, limits)
    return rows


def _small(rows: pa.Table) -> ResultSet:
    return ResultSet(_headings(Shape(rows.column_names, []), rows), _whole(rows))


async def _whole(rows: pa.Table) -> AsyncIterator[pa.Table]:
    yield rows
