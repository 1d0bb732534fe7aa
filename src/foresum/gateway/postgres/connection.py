"""One client's conversation, in simple queries or in the extended protocol's steps.

A statement is parsed, bound to parameters as a portal, and executed. After an error, messages are
passed over until the next `Sync`. Most clients describe a portal just before they execute it. That
description is put off until the next message, so that the answer can give it, and the query is
compiled only once.

A client may keep any description, and read later rows by it. So a statement remembers its last
one, and fails rather than send rows that differ from it.
"""

import asyncio
import logging
import secrets
import struct
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial

import pyarrow as pa

from foresum.gateway.front import Front
from foresum.gateway.postgres import loading, types
from foresum.gateway.postgres.aside import aside
from foresum.gateway.postgres.fetching import Copy, Declare, Fetch, fetching_in
from foresum.gateway.postgres.handshake import Opening
from foresum.gateway.postgres.messages import (
    CHANGED,
    UNSUPPORTED,
    VIOLATION,
    Fields,
    Reader,
    SqlError,
    are_as_told,
    formats_for,
    message,
    read_or_skip,
    report,
    state_of,
)
from foresum.gateway.postgres.outcomes import PATIENCE, Outcomes
from foresum.gateway.postgres.portals import (
    Encoder,
    Portal,
    Statement,
    copy_out,
    description,
    encoder,
    has_rows,
    portal_of,
)
from foresum.gateway.postgres.settings import SessionSettings
from foresum.gateway.postgres.statements import ResultSet, StatementRunner, change_of, is_query
from foresum.gateway.postgres.transaction import Transaction, ends_transaction
from foresum.gateway.postgres.types import Argument
from foresum.gateway.queries import STALL_SECONDS, WRITE_BYTES, QuerySession
from foresum.model.catalog.audit import NoteRefusal
from foresum.model.catalog.groups import GetOwnSettings
from foresum.model.config import Limits
from foresum.model.errors import Denied, Error, Unavailable
from foresum.model.messages.service import GetRevision
from foresum.model.messages.transactions import HearCancels
from foresum.model.sql.lexing import Token
from foresum.model.sql.statements import place_of_destination
from foresum.system import Background

MOST_STATEMENTS, MOST_TOKENS, MOST_PORTALS = 1024, 200_000, 32
PIECE_ROWS, THREADED_ROWS, AHEAD = 1 << 16, 2000, 4
THREADED_BYTES = 1 << 20
CATCH_UP_SECONDS = 1.0
log = logging.getLogger(__name__)


def _is_light(piece: pa.Table) -> bool:
    return bool(piece.get_total_buffer_size() < THREADED_BYTES)


class Conversation:
    def __init__(
        self,
        front: Front,
        limits: Limits,
        chores: Background,
        reader: Reader,
        writer: asyncio.StreamWriter,
        opening: Opening,
    ) -> None:
        self._reader, self._writer, self._identify = reader, writer, opening.identify
        self._most, self.key = limits.query_bytes, secrets.token_bytes(8)
        self._settings = SessionSettings(opening.settings)
        session = QuerySession(front, self._identify(), lambda: not writer.is_closing())
        self._note_expiry = partial(front.ask, NoteRefusal(session.caller, "an expired token"))
        self._transaction = Transaction(self._settings)
        self._front, self._chores = front, chores
        self._outcomes = Outcomes(self._settings, self.key, chores)
        self._runner = StatementRunner(session, self._settings, self._transaction, self._outcomes)
        self._statements: dict[str, Statement] = {}
        self._portals: dict[str, Portal] = {}
        self._undescribed: Portal | None = None
        self._is_writing = False
        self._sent_after = reader.sent_after
        """The time of the last reply that can have come before the message in hand was sent."""
        self._owed_tag: str | None = None
        """The last command's. It waits for the next message, which may be a commit that fails."""
        self._unsent: list[bytes | memoryview] = []
        self._steps: dict[bytes, Callable[[Fields], Awaitable[None]]] = {
            b"Q": self._simple_query,
            b"P": self._parse,
            b"B": self._bind,
            b"D": self._describe,
            b"E": self._execute,
            b"C": self._close,
        }

    async def run(self) -> None:
        self._front.cancels[self.key] = self._outcomes.cancel
        self._front.holders[self._outcomes.label] = self._still_held
        self._chores.start(self._hear_cancels())
        try:
            await self._converse()
        finally:
            del self._front.cancels[self.key], self._front.holders[self._outcomes.label]

    def _still_held(self, jobs: list[str]) -> set[str]:
        """The last may be yet to become a step."""
        return {*self._transaction.jobs_held().intersection(jobs), *jobs[-1:] * self._is_writing}

    async def _hear_cancels(self) -> None:
        with suppress(Error):
            await self._front.ask(HearCancels())

    async def _converse(self) -> None:
        self._unsent += message(b"R", bytes(4)), message(b"K", self.key)
        for may_lag in False, True:  # if it lags, a write from just before can seem a later one
            with suppress(Error, TimeoutError):
                dating = self._front.ask(GetRevision(self._identify(), may_lag))
                self._runner.dates.start = await asyncio.wait_for(dating, CATCH_UP_SECONDS)
                break
        with suppress(Unavailable, TimeoutError):  # it then has only its own settings
            asking = self._front.ask(GetOwnSettings(self._identify()))
            self._settings.inherit(await asyncio.wait_for(asking, PATIENCE))
        await self._ready()
        has_failed, is_idle = False, True
        while True:
            letter, fields = await read_or_skip(self._reader, self._most * loading.LOADED)
            self._sent_after = self._reader.sent_after
            if is_idle:
                self._outcomes.is_cancelled = False
            if letter == b"X":
                return
            if letter in b"dcf":  # the protocol drops what is left of a COPY FROM that was refused
                continue
            if letter not in (*self._steps, b"S", b"H"):
                raise SqlError(VIOLATION, f"there is no message {letter!r}")
            has_failed = has_failed or not await self._step(letter, fields)
            is_idle = letter in b"SQ" or (is_idle and letter == b"H")
            if letter in b"SQ":
                has_failed = False
                await self._ready()
            elif letter == b"H" or has_failed or len(self._unsent) > 64:
                await self._flush()

    async def _step(self, letter: bytes, fields: Fields | None) -> bool:
        try:
            if fields is None:
                raise loading.too_long(self._most)
            if letter != b"E":
                await self._describe_portal()
            if letter != b"S":
                self._pay_tag()
            if letter in self._steps:
                await self._steps[letter](fields)
            if letter in b"SQ":
                if not self._transaction.is_block:
                    await self._commit()
                self._pay_tag()
        except OSError:
            raise
        except Exception as error:
            if not isinstance(error, Error):
                log.exception("a Postgres message %r failed", letter)
            self._undescribed = self._owed_tag = None
            self._transaction.fail()
            self._unsent.append(report("ERROR", state_of(error), str(error)))
            return False
        return True

    async def _ready(self) -> None:
        if (status := self._transaction.sync()) == b"I":
            self._portals.clear()
        self._unsent += (message(b"S", *pair) for pair in self._settings.news().items())
        self._unsent.append(message(b"Z", status))
        self._reader.note_reply()
        await self._flush()

    async def _flush(self, sending: ResultSet | None = None) -> None:
        """A client that has stopped reading is dropped, or it would hold its rows here for ever.

        So is one that loses its access, as an error cannot be put in the middle of a row.
        """
        data, self._unsent = memoryview(b"".join(self._unsent)), []
        for start in range(0, len(data), WRITE_BYTES):
            if self._writer.is_closing():
                raise ConnectionResetError("the client has gone")
            self._writer.write(data[start : start + WRITE_BYTES])
            try:
                async with asyncio.timeout(STALL_SECONDS):
                    await self._writer.drain()
                if sending:
                    await sending.require_access(False)
            except (TimeoutError, Error) as error:
                self._writer.transport.abort()
                raise ConnectionResetError(str(error)) from error

    async def _lexed(self, text: str) -> list[list[Token]]:
        return await aside(len(text), loading.lexed, text, self._most) or [[]]

    async def _simple_query(self, fields: Fields) -> None:
        for number, tokens in enumerate(await self._lexed(fields.text())):
            if number:
                await asyncio.sleep(0)  # thousands of them may have nothing to wait for
            self._pay_tag()
            await self._run(portal_of(tokens, []), 0, is_described=has_rows(tokens))

    async def _parse(self, fields: Fields) -> None:
        name, (tokens, *others), oids = (
            fields.text(),
            await self._lexed(fields.text()),
            fields.numbers(4),
        )
        if others:
            raise SqlError("42601", "a prepared statement can have only one command")
        self._transaction.admit(tokens)
        if name and name in self._statements:
            raise SqlError("42P05", f"there is already a prepared statement {name}")
        kept = (
            [loading.size_of(statement.tokens, 100) for statement in self._statements.values()]
            if name
            else []
        )
        if len(kept) >= MOST_STATEMENTS or sum(kept) >= MOST_TOKENS:
            raise SqlError(
                "54000", "this connection keeps too many prepared statements: close some"
            )
        used = await aside(loading.size_of(tokens), loading.last_parameter, tokens)
        if used >= 1 << 16:
            raise SqlError("42P02", f"there can be no parameter ${used}")
        self._statements[name] = Statement(tokens, oids + [0] * (used - len(oids)), [], [])
        self._unsent.append(message(b"1"))

    async def _bind(self, fields: Fields) -> None:
        name, statement, codes = fields.text(), self._statement(fields.text()), fields.numbers(2)
        self._transaction.admit(statement.tokens)
        if len(fields) > self._most + 1024 and not loading.is_load(statement.tokens):
            raise loading.too_long(self._most)
        values = [fields.value() for _ in range(fields.number(2, signed=False))]
        if len(values) != (wanted := len(statement.oids)):
            raise SqlError(VIOLATION, f"the statement has {wanted} parameters, not {len(values)}")
        self._require_room(name)
        params = [
            types.open_argument((await self._told(statement))[number], value)
            if is_binary and value is not None and oid in types.UNKNOWN
            else types.argument(oid, value, is_binary)
            for number, (oid, value, is_binary) in enumerate(
                zip(statement.oids, values, formats_for(codes, wanted), strict=True)
            )
        ]
        self._portals[name] = Portal(statement, params, fields.numbers(2))
        self._unsent.append(message(b"2"))

    async def _told(self, statement: Statement) -> list[int]:
        """Even if it was never described, as a pooler prepares again what its client has kept."""
        tokens, oids, _, told = statement
        if not told and set(oids) & set(types.UNKNOWN):
            await self._admit(tokens)
            told[:] = await self._runner.parameter_types(tokens, oids)
        return told or oids

    async def _describe(self, fields: Fields) -> None:
        if fields.take(1) == b"P":
            self._undescribed = self._portal(fields.text())
            return
        tokens, oids, promised, _ = statement = self._statement(fields.text())
        if is_query(tokens):
            await self._admit(tokens)
            examples = list(map(types.example_of, oids))
            promised[:] = await self._runner.describe(tokens, examples)
        elif isinstance(fetch := fetching_in(tokens), Fetch):
            promised[:] = self._cursor(fetch.cursor).headings or []
        known = await self._told(statement)
        self._unsent.append(message(b"t", struct.pack(f"!H{len(known)}I", len(known), *known)))
        self._unsent.append(description(tokens, promised, []))

    async def _describe_portal(self) -> None:
        if portal := self._undescribed:
            self._undescribed, tokens = None, portal.statement.tokens
            if is_query(tokens) and portal.headings is None:
                await self._admit(tokens)
                portal.headings = await self._runner.describe(tokens, portal.params)
            elif isinstance(fetch := fetching_in(tokens), Fetch):
                portal.headings = self._cursor(fetch.cursor).headings
            self._tell(portal)

    def _tell(self, portal: Portal) -> None:
        tokens, _, promised, _ = portal.statement
        promised[:] = portal.headings or []
        self._unsent.append(description(tokens, promised, portal.formats))

    async def _admit(self, tokens: list[Token]) -> None:
        try:
            self._identify()
        except Denied:
            with suppress(Unavailable):
                await self._note_expiry()
            raise
        self._transaction.admit(tokens)

    async def _execute(self, fields: Fields) -> None:
        portal, most = self._portal(name := fields.text()), fields.number(4)
        if portal is not self._undescribed:
            await self._describe_portal()
        is_described, self._undescribed = self._undescribed is not None, None
        try:
            await self._run(portal, max(most, 0), is_described)
        except Exception:
            self._portals.pop(name, None)  # or its next fetch would seem to be the end of its rows
            raise

    async def _close(self, fields: Fields) -> None:
        (self._portals if fields.take(1) == b"P" else self._statements).pop(fields.text(), None)
        self._unsent.append(message(b"3"))

    async def _run(self, portal: Portal, most: int, is_described: bool) -> None:
        tokens = portal.statement.tokens
        await self._admit(tokens)
        fetching = None if portal.tag else fetching_in(tokens)
        if isinstance(fetching, Fetch):
            portal.headings = self._cursor(fetching.cursor).headings
        elif is_query(tokens):
            await self._open(portal, is_described)
        if is_described:
            self._tell(portal)
        if is_query(tokens):
            count = await self._send_rows(portal, most, encoder(portal))
            is_whole = not most or count < most
            self._unsent.append(message(b"C", f"SELECT {count}") if is_whole else message(b"s"))
        elif fetching:
            self._owed_tag = portal.tag = await self._fetch(portal, fetching)
        elif tokens:
            self._owed_tag = portal.tag = portal.tag or await self._carry_out(tokens, portal.params)
        else:
            self._unsent.append(message(b"I"))

    async def _open(self, portal: Portal, is_described: bool = False) -> None:
        """Run its query, or else make sure that its rows may still be read."""
        if portal.result:
            return await portal.result.require_access(True)
        if not is_query(tokens := portal.statement.tokens):
            raise SqlError(UNSUPPORTED, "only a query's rows can be copied or fetched")
        if tokens[0].name != "show":
            await self._runner.begin_query()
        result = await self._runner.query(tokens, portal.params)
        told = portal.headings or ([] if is_described else portal.statement.promised)
        if told and not are_as_told(result.headings, told, result.names_vary):
            raise SqlError("0A000", CHANGED)
        portal.headings, portal.result = result.headings, result
        portal.number = self._transaction.opened = self._transaction.opened + 1
        if result.notice:
            self._unsent.append(report("NOTICE", "00000", result.notice))
        return self._warn(result.warnings)

    async def _fetch(self, portal: Portal, fetching: Copy | Declare | Fetch) -> str:
        """Gives its tag."""
        if isinstance(fetching, Fetch):
            cursor, told = self._cursor(fetching.cursor), portal.statement.promised
            if told and not are_as_told(cursor.headings or [], told, names_vary=False):
                raise SqlError("0A000", CHANGED)
            del self._portals[fetching.cursor]  # for good, if this fails
            await self._open(cursor)
            count = await self._send_rows(cursor, fetching.most, encoder(portal))
            self._portals[fetching.cursor] = cursor
            return f"FETCH {count}"
        inner = portal_of(fetching.query, portal.params)
        if isinstance(fetching, Copy):
            await self._open(inner)
            return f"COPY {await copy_out(inner, fetching, self._put, self._send_rows)}"
        if not self._transaction.is_block:
            raise SqlError("25P01", "DECLARE CURSOR can only be used in transaction blocks")
        if fetching.cursor in self._portals:
            raise SqlError("42P03", f"there is already a cursor {fetching.cursor}")
        self._require_room(fetching.cursor)
        await self._open(inner)
        self._portals[fetching.cursor] = inner
        return "DECLARE CURSOR"

    def _put(self, data: bytes | memoryview) -> None:
        self._unsent.append(data)

    def _warn(self, warnings: Sequence[str]) -> None:
        self._unsent += (report("WARNING", "01000", warning) for warning in warnings)

    def _pay_tag(self) -> None:
        if self._owed_tag:
            self._unsent.append(message(b"C", self._owed_tag))
        self._owed_tag = None

    async def _carry_out(self, tokens: list[Token], params: list[Argument]) -> str:
        transaction = self._transaction
        if [token.name for token in tokens[:2]] == ["create", "index"]:  # as pandas sends unasked
            self._warn(["Foresum has no indexes, so none is made. No answer depends on one"])
            return "CREATE INDEX"
        if change := await aside(len(tokens), change_of, loading.opening(tokens)):
            transaction.require_writable(change.tag)
            await self._runner.begin_query()
            self._is_writing = True
            try:
                if loading.is_load(tokens):
                    tag, warnings = await self._runner.load(change, tokens, params, self._most)
                else:
                    tag, warnings = await self._runner.write(change, tokens, params)
            finally:
                self._is_writing = False
            self._warn(warnings)
            return tag
        if place_of_destination(tokens):
            transaction.require_writable("COPY TO")
            await self._runner.begin_query()
            transaction.isolation.require_first("COPY TO")
            tag, warnings = await self._runner.unload(tokens, params)
            self._warn(warnings)
            return tag
        if transaction.commits(tokens):
            await self._commit()
        return self._command(tokens)

    async def _commit(self) -> None:
        try:
            await self._runner.commit(self._sent_after)
        except Exception:
            self._transaction.abort()
            raise

    def _command(self, tokens: list[Token]) -> str:
        match [token.name for token in tokens]:
            case ["close", name]:
                for each in list(self._portals) if name == "all" else [name]:
                    self._portals.pop(each, None)
                return "CLOSE CURSOR"
            case ["deallocate", *_, "all"] | ["discard", "all"]:
                self._statements.clear()
            case ["deallocate", *_, name]:
                self._statements.pop(name, None)
        if tokens[0].name == "deallocate":
            return "DEALLOCATE"
        tag = self._transaction.command(tokens)
        if ends_transaction(tokens):
            self._portals.clear()
        for name in [n for n, x in self._portals.items() if x.number > self._transaction.opened]:
            del self._portals[name]  # it may have rows that have just been rolled back
        return tag

    async def _send_rows(self, portal: Portal, most: int, encode: Encoder) -> int:
        """Several pieces are encoded at once, on threads, while earlier ones are written."""
        assert portal.result is not None
        count, coming = 0, deque[asyncio.Future[memoryview]]()
        while not most or count < most:
            self._outcomes.require_wanted()
            if not portal.rest:
                if (rest := await anext(portal.result.pieces, None)) is None:
                    break
                portal.rest = rest
                continue
            piece = portal.rest[: min(PIECE_ROWS, most - count if most else PIECE_ROWS)]
            portal.rest, count = portal.rest[len(piece) :], count + len(piece)
            if len(piece) < THREADED_ROWS and not coming and _is_light(piece):
                self._unsent.append(encode(piece))
            else:
                coming.append(asyncio.ensure_future(asyncio.to_thread(encode, piece)))
            if len(coming) > AHEAD:
                self._unsent.append(await coming.popleft())
            if sum(map(len, self._unsent)) > WRITE_BYTES:
                await self._flush(portal.result)
        self._unsent += [await piece for piece in coming]
        if coming:
            await self._flush(portal.result)
        return count

    def _require_room(self, portal: str) -> None:
        if portal not in self._portals and len(self._portals) >= MOST_PORTALS:
            raise SqlError("54000", f"a connection may keep {MOST_PORTALS} portals at most")

    def _cursor(self, name: str) -> Portal:
        if (portal := self._portals.get(name)) is None or portal.result is None:
            raise SqlError("34000", f"there is no cursor {name}")
        return portal

    def _statement(self, name: str) -> Statement:
        if name not in self._statements:
            raise SqlError("26000", f"there is no prepared statement {name}")
        return self._statements[name]

    def _portal(self, name: str) -> Portal:
        if name not in self._portals:
            raise SqlError("34000", f"there is no portal {name}")
        return self._portals[name]
