"""Transactions, and the other commands that change only the connection.

A transaction has one time, and may have one snapshot: see `isolation`. It holds its writes until it
commits: see `writes`. It also scopes `SET`, may forbid writes, and after an error refuses all
statements until it is rolled back. Outside BEGIN, the statements up to the next `Sync` or the end
of a simple query are one implicit transaction, as in Postgres.
"""

import re
from typing import NamedTuple

from foresum.gateway.postgres.isolation import Isolation
from foresum.gateway.postgres.messages import UNSUPPORTED, SqlError
from foresum.gateway.postgres.settings import LEVELS, SessionSettings, setting_named
from foresum.gateway.postgres.writes import Writes
from foresum.model.catalog.access import Uncommitted
from foresum.model.sql.lexing import Token, beginning, spell

WRITES = {"update", "merge", "grant"}
ONLY_WRITES = "the only writes are CREATE, DROP, INSERT, DELETE, TRUNCATE and ALTER ... RENAME"
ENDINGS = {"commit", "end", "rollback", "abort"}
FAILED = "current transaction is aborted, commands ignored until end of transaction block"
READ_ONLY, LEVEL = MODES = "transaction_read_only", "transaction_isolation"
"""These last for one transaction. Each has a setting for its default."""
MOST_SAVEPOINTS = 10_000
_LEVEL = re.compile(f"isolation level ({'|'.join(LEVELS)})")
_MODE = f"{_LEVEL.pattern}|read (only|write)|(not )?deferrable"
_MODES = re.compile(
    f"set (session characteristics as |session |local )?transaction(( ,)? ({_MODE}))+"
)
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
        raise SqlError("42601", f"syntax error in {beginning(tokens, 4)}")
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
    opened: int
    """How many portals had been opened by then."""


class Transaction:
    def __init__(self, settings: SessionSettings) -> None:
        self._settings, self.writes = settings, Writes()
        self.opened = 0
        """Numbers the portals that are open. A rollback to a savepoint takes it back."""
        self._start()

    def _start(self) -> None:
        self.is_block = self._has_failed = False
        self._hidden: dict[str, str] = {}
        """What `SET LOCAL` has hidden. It is replaced and never changed."""
        self.writes = self.writes.ended()
        self._savepoints = [self._savepoint(None)]
        self.isolation = Isolation()
        self._set_modes([self._settings.get(f"default_{mode}") for mode in MODES])

    @property
    def is_strict(self) -> bool:
        """Whether its level calls for one snapshot."""
        return self._settings.get(LEVEL) in LEVELS[2:]

    def jobs_held(self) -> set[str]:
        """With those that a rollback would bring back."""
        versions = {
            id(each.held): each.held
            for each in (self.writes, *(s.writes for s in self._savepoints))
        }
        return {step.job for held in versions.values() for step in held.steps}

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
        _, self._settings.values, _, self.writes, _ = self._savepoints[0]
        self._start()

    def admit(self, tokens: list[Token]) -> None:
        self.isolation.begin()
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
                self._set_stated(words)
                return "BEGIN"
            case ["savepoint", name] | ["release", name] | ["release", "savepoint", name]:
                return self._mark(words[0], name)
            case ["rollback", *_, "to", name] | ["rollback", *_, "to", "savepoint", name]:
                self._roll_back(self._place_of(name))
                return "ROLLBACK"
            case _ if ends_transaction(tokens):
                return self._end(words)
            case ["set", "transaction", *_] | [
                "set",
                "session" | "local",
                "characteristics" | "transaction",
                *_,
            ]:
                self._set_characteristics(tokens, words)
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
                modes, self._hidden = list(map(self._settings.get, MODES)), {}
                self._settings.reset()
                self._set_modes(modes)
                return "RESET" if words[0] == "reset" else "DISCARD ALL"
            case ["reset", _, *_]:
                self._set(setting_named(tokens[1:]), None)
                return "RESET"
        if words[0] in WRITES:
            raise SqlError("25006", f"{beginning(tokens, 2)} is refused: {ONLY_WRITES}")
        raise SqlError(UNSUPPORTED, f"{beginning(tokens, 2)} is not supported")

    def _drop_temporary(self) -> None:
        self.writes = self.writes._replace(held=Uncommitted(tuple(self.writes.held.lasting)))

    def _savepoint(self, name: str | None) -> Savepoint:
        return Savepoint(name, self._settings.values, self._hidden, self.writes, self.opened)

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
        _, self._settings.values, self._hidden, self.writes, self.opened = self._savepoints[place]
        self._has_failed = False
        del self._savepoints[place + 1 :]

    def _commit(self) -> None:
        self._settings.values = self._settings.values | self._hidden
        self._start()

    def _end(self, words: list[str]) -> str:
        is_undone = self._has_failed or words[0] in ("rollback", "abort")
        modes = list(map(self._settings.get, MODES))
        if is_undone:
            self._roll_back(0)
        self._commit()
        if words[-2:] == ["and", "chain"]:
            self.is_block = True
            self.isolation.begin()
            self._set_modes(modes)
        return "ROLLBACK" if is_undone else "COMMIT"

    def _set_modes(self, values: list[str]) -> None:
        for mode, value in zip(MODES, values, strict=True):
            self._set(mode, value)

    def _set_characteristics(self, tokens: list[Token], words: list[str]) -> None:
        if not _MODES.fullmatch(" ".join(words)):
            raise SqlError(UNSUPPORTED, f"{beginning(tokens, 5)} is not supported")
        self._set_stated(words, "default_" * ("characteristics" in words))

    def _set_stated(self, words: list[str], prefix: str = "") -> None:
        if access := [word for word in words if word in ("only", "write")]:
            self._set(prefix + READ_ONLY, "on" if access[-1] == "only" else "off")
        if levels := _LEVEL.findall(" ".join(words)):
            self._set(prefix + LEVEL, levels[-1])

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
        before, was_read_only = self._settings.values.get(name, ""), self._settings.is_on(READ_ONLY)
        self._settings.set(name, value)
        if name == LEVEL and self.isolation.queries and self.is_strict != self.isolation.is_strict:
            raise SqlError("25001", "the isolation level must be set before any query")
        if (
            name == READ_ONLY
            and self.isolation.queries
            and was_read_only > self._settings.is_on(name)
        ):
            raise SqlError("25001", "a transaction can be made writable only before any query")
        if is_local or name in MODES:
            self._hidden = {name: before} | self._hidden
        else:
            self._hidden = {key: old for key, old in self._hidden.items() if key != name}
