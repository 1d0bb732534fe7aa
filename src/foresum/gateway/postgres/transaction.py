"""Transactions, and the other commands that change only the connection.

Every statement reads the tables as they are when it begins. A transaction holds its writes until it
commits: see `writes`. It also scopes `SET`, may forbid writes, and after an error refuses all
statements until it is rolled back. Outside BEGIN, the statements up to the next `Sync` or the end
of a simple query are one implicit transaction, as in Postgres.
"""

import re
from typing import NamedTuple

from foresum.gateway.postgres.messages import UNSUPPORTED, SqlError
from foresum.gateway.postgres.settings import SessionSettings, setting_named
from foresum.gateway.postgres.writes import Writes
from foresum.model.catalog.access import Uncommitted
from foresum.model.sql.lexing import Token, spell

WRITES = {"update", "merge", "grant"}
ONLY_WRITES = "the only writes are CREATE, DROP, INSERT, DELETE, TRUNCATE and ALTER ... RENAME"
ENDINGS = {"commit", "end", "rollback", "abort"}
FAILED = "current transaction is aborted, commands ignored until end of transaction block"
READ_ONLY, BY_DEFAULT = "transaction_read_only", "default_transaction_read_only"
MOST_SAVEPOINTS = 10_000
_LEVEL = "serializable|repeatable read|read (un)?committed"
_MODE = f"isolation level ({_LEVEL})|read (only|write)|(not )?deferrable"
_WORK = "( work| transaction)?"
_FORMS = re.compile(
    f"(begin{_WORK}|start transaction)(( ,)? ({_MODE}))*|(commit|rollback) prepared .*"
    f"|({'|'.join(ENDINGS)}){_WORK}( and( no)? chain)?|rollback{_WORK} to .+",
    re.DOTALL,
)


def _words(tokens: list[Token]) -> list[str]:
    """A statement that follows BEGIN or COMMIT with no semicolon must not be passed over."""
    words = [token.name for token in tokens]
    if words[0] in ("begin", "start", *ENDINGS) and not _FORMS.fullmatch(" ".join(words)):
        raise SqlError("42601", f"syntax error in {spell(tokens[:4])[:60]}")
    return words


def ends_transaction(tokens: list[Token]) -> bool:
    words = [token.name for token in tokens]
    return words[0] in ENDINGS and not {"prepared", "to"} & {*words}


class Savepoint(NamedTuple):
    name: str | None
    """None for the start of the transaction."""
    values: dict[str, str]
    hidden: dict[str, str]
    writes: Writes


class Transaction:
    def __init__(self, settings: SessionSettings) -> None:
        self._settings, self.writes = settings, Writes()
        self._start()

    def _start(self) -> None:
        self.is_block = self._has_failed = False
        self._hidden: dict[str, str] = {}
        """What `SET LOCAL` has hidden. It is replaced and never changed."""
        self.writes = self.writes.ended()
        self._savepoints = [self._savepoint(None)]
        self._set(READ_ONLY, self._settings.get(BY_DEFAULT), is_local=True)

    def sync(self) -> bytes:
        """End an implicit transaction. Gives the status that clients are told."""
        if not self.is_block:
            self._commit()
        return b"E" if self._has_failed else b"T" if self.is_block else b"I"

    def commits(self, tokens: list[Token]) -> bool:
        words = _words(tokens)
        if words[0] in ENDINGS and words[-2:] == ["and", "chain"] and not self.is_block:
            raise SqlError("25P01", "AND CHAIN can only be used in transaction blocks")
        return words[0] in ("commit", "end") and "prepared" not in words and not self._has_failed

    def fail(self) -> None:
        if self.is_block:
            self._has_failed = True
        else:
            self.abort()

    def abort(self) -> None:
        _, self._settings.values, _, self.writes = self._savepoints[0]
        self._start()

    def admit(self, tokens: list[Token]) -> None:
        if self._has_failed and tokens and tokens[0].name not in ENDINGS:
            raise SqlError("25P02", FAILED)

    def require_writable(self, tag: str) -> None:
        if self._settings.is_on(READ_ONLY):
            raise SqlError("25006", f"cannot execute {tag} in a read-only transaction")

    def command(self, tokens: list[Token]) -> str:
        """Carry out a statement that is no query and no write. Gives its tag."""
        match words := _words(tokens):
            case ["begin" | "start", *_]:
                self.is_block = True
                self._set_mode(READ_ONLY, words)
                return "BEGIN"
            case ["savepoint", name] | ["release", name] | ["release", "savepoint", name]:
                return self._mark(words[0], name)
            case ["rollback", *_, "to", name] | ["rollback", *_, "to", "savepoint", name]:
                self._roll_back(self._place_of(name))
                return "ROLLBACK"
            case _ if ends_transaction(tokens):
                return self._end(words)
            case ["set", "transaction", *_] | ["set", "session", "characteristics", *_]:
                self._set_mode(READ_ONLY if words[1] == "transaction" else BY_DEFAULT, words)
                return "SET"
            case ["set", "constraints", *_]:
                return "SET CONSTRAINTS"
            case ["unlisten", _]:  # no connection listens
                return "UNLISTEN"
            case ["set", _, _, *_]:
                self._assign(tokens[1:])
                return "SET"
            case ["discard", "temp" | "temporary"]:
                self._drop_temporary()
                return "DISCARD TEMP"
            case ["reset" | "discard", "all"]:
                if words[0] == "discard":
                    self._drop_temporary()
                is_read_only, self._hidden = self._settings.get(READ_ONLY), {}
                self._settings.reset()
                self._set(READ_ONLY, is_read_only, is_local=True)
                return "RESET" if words[0] == "reset" else "DISCARD ALL"
            case ["reset", _, *_]:
                self._set(setting_named(tokens[1:]), None)
                return "RESET"
        if words[0] in WRITES:
            raise SqlError("25006", f"{spell(tokens[:2])[:60]} is refused: {ONLY_WRITES}")
        raise SqlError(UNSUPPORTED, f"{spell(tokens[:2])[:60]} is not supported")

    def _drop_temporary(self) -> None:
        self.writes = self.writes._replace(held=Uncommitted(tuple(self.writes.held.lasting)))

    def _savepoint(self, name: str | None) -> Savepoint:
        return Savepoint(name, self._settings.values, self._hidden, self.writes)

    def _mark(self, verb: str, name: str) -> str:
        if verb == "release":
            del self._savepoints[self._place_of(name) :]
        elif not self.is_block:
            raise SqlError("25P01", "SAVEPOINT can only be used in transaction blocks")
        elif len(self._savepoints) > MOST_SAVEPOINTS:
            raise SqlError("54000", f"a transaction may keep {MOST_SAVEPOINTS} savepoints at most")
        else:
            self._savepoints.append(self._savepoint(name))
        return verb.upper()

    def _place_of(self, name: str) -> int:
        if not (places := [at for at, each in enumerate(self._savepoints) if each.name == name]):
            raise SqlError("3B001", f"there is no savepoint {name}")
        return places[-1]

    def _roll_back(self, place: int) -> None:
        _, self._settings.values, self._hidden, self.writes = self._savepoints[place]
        self._has_failed = False
        del self._savepoints[place + 1 :]

    def _commit(self) -> None:
        self._settings.values = self._settings.values | self._hidden
        self._start()

    def _end(self, words: list[str]) -> str:
        is_undone = self._has_failed or words[0] in ("rollback", "abort")
        is_read_only = self._settings.get(READ_ONLY)
        if is_undone:
            self._roll_back(0)
        self._commit()
        if words[-2:] == ["and", "chain"]:
            self.is_block = True
            self._set(READ_ONLY, is_read_only, is_local=True)
        return "ROLLBACK" if is_undone else "COMMIT"

    def _set_mode(self, name: str, words: list[str]) -> None:
        if "only" in words or "write" in words:
            self._set(name, "on" if "only" in words else "off")

    def _assign(self, tokens: list[Token]) -> None:
        scope = tokens[0].name if tokens[0].name in ("session", "local") else ""
        tokens = tokens[bool(scope) :]
        words = [token.name for token in tokens]
        at = next((n for n, word in enumerate(words) if word in ("to", "=")), 0)
        if words[:2] == ["time", "zone"] and at != 2:
            name, rest = tokens[:2], tokens[2:]
        else:
            name, rest = tokens[:at], tokens[at + 1 :]
        if not (name and rest):
            raise SqlError("42601", "write SET name = value")
        value = "".join(t.text if t.kind == "word" else t.value for t in rest)
        resets = ("default", "local") if words[:2] == ["time", "zone"] else ("default",)
        is_reset = spell(rest).lower() in resets
        self._set(setting_named(name), None if is_reset else value, scope == "local")

    def _set(self, name: str, value: str | None, is_local: bool = False) -> None:
        before = self._settings.values.get(name, "")
        self._settings.set(name, value)
        if is_local or name == READ_ONLY:
            self._hidden = {name: before} | self._hidden
        else:
            self._hidden = {key: old for key, old in self._hidden.items() if key != name}
