"""The one time of a transaction, and its one snapshot if it has asked for that.

Earlier versions of a table are not kept for it. So under REPEATABLE READ and SERIALIZABLE, each
statement must find its tables as they were at the first one, and a commit must too. Otherwise it
fails with 40001. A transaction that commits has thus read and written at one moment.
"""

import time

from foresum.gateway.postgres.messages import UNSUPPORTED, SqlError
from foresum.gateway.postgres.outcomes import patiently
from foresum.gateway.queries import QuerySession
from foresum.model.messages.transactions import GetVersions, changed, is_of_files


class Isolation:
    def __init__(self) -> None:
        self.began: float | None = None
        """Unix time. It is `now()` for all the transaction's statements."""
        self.queries, self.is_strict = 0, False
        self._snapshot: dict[str, str] | None = None
        self.read: dict[str, str] = {}
        """By name, the version of each table and view that it has read, if it is strict."""

    def begin(self) -> None:
        self.began = self.began or time.time()

    async def before_query(self, session: QuerySession, is_strict: bool) -> None:
        if not self.queries:
            self.is_strict = is_strict
        self.queries += 1
        if self.is_strict and self._snapshot is None:
            self._snapshot = await patiently(lambda: session.front.ask(GetVersions(session.caller)))

    def require_first(self, what: str) -> None:
        """For a statement that takes effect before it can be checked."""
        if self.is_strict and self.queries > 1:
            why = "at this isolation level is not supported after another query"
            raise SqlError(UNSUPPORTED, f"{what} {why}. Give it a transaction of its own")

    async def after_job(self, session: QuerySession, job: str) -> None:
        """Files come by no transaction, so a table of them is held only from its first read."""
        if self._snapshot is None:
            return
        found = await patiently(lambda: session.front.ask(GetVersions(session.caller, job)))
        for name, version in found.items() if self.queries > 1 else ():
            known = self.read.get(name, self._snapshot.get(name, ""))
            is_new = name not in self.read and is_of_files(version) and is_of_files(known)
            if version != known and not is_new:
                raise SqlError("40001", changed(name))
        self.read |= found
