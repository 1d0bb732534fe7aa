"""The writes that a connection holds: its transaction's, and those of its temporary tables.

They have changed nothing. Every ask names them, and the coordinator lets the connection's own
queries see them. A commit carries out all of a transaction's at once: see `coordinator.writes`.
"""

from collections.abc import Mapping
from itertools import chain
from typing import NamedTuple

from cachetools import LRUCache

from foresum.gateway.postgres.messages import UNSUPPORTED, SqlError
from foresum.model.catalog.access import Step, Uncommitted
from foresum.model.sql.lexing import Token

MOST_DATES, MOST_STEPS = 1024, 1000


class Dates:
    """For each name, a revision from before any write to it that this connection can still bring.

    A pooler may hold a write back while it serves others, so just any reply does not date one.
    Only the connection's start does, and a refusal of a write to that name.
    """

    def __init__(self) -> None:
        self.start = 0
        self._renewed: LRUCache[str, int] = LRUCache(MOST_DATES)

    def of(self, name: str) -> int:
        return self._renewed.get(name.lower(), self.start)

    def renew(self, name: str, revision: int) -> None:
        self._renewed[name.lower()] = revision


class Writes(NamedTuple):
    held: Uncommitted = Uncommitted()
    since: Mapping[str, int] = {}
    """For each name that the transaction writes, in lower case, a revision from before it did."""
    answered: float = 0.0
    """The `time.monotonic` at which its last write ended."""

    def require_room(self) -> None:
        if len(self.held.steps) >= MOST_STEPS:
            raise SqlError(
                "54000",
                f"a transaction and its temporary tables may have {MOST_STEPS} writes at most. "
                "Put more rows in each INSERT",
            )

    def require_committed(self) -> None:
        for step in self.held.lasting:
            what = f"{step.change.tag} {step.change.name}"
            raise SqlError(UNSUPPORTED, f"{what} takes effect at COMMIT. Commit it before a COPY")

    def require_unshadowed(self, tokens: list[Token]) -> None:
        """A name loses its `public.` as it is read, and would then mean the temporary table."""
        names = [token.name.lower() for token in tokens] if self.held.steps else []
        for at in (at for at, name in enumerate(names[2:], 2) if names[at - 2] == "public"):
            if names[at - 1] == "." and names[at] in self.held.temporary:
                why = "is not supported while a temporary table has that name"
                raise SqlError(UNSUPPORTED, f"public.{names[at]} {why}")

    def after(self, step: Step, since: Mapping[str, int], now: float) -> "Writes":
        change, temporary = step.change, self.held.temporary
        if change.is_temporary and change.verb == "create" and change.name.lower() not in temporary:
            views = (steps[0].view for steps in temporary.values())
            if any(change.name.lower() in map(str.lower, view.reads) for view in views if view):
                why = "is not supported while a temporary view reads another of that name"
                raise SqlError(UNSUPPORTED, f"a temporary {change.name} {why}")
        return Writes(Uncommitted((*self.held.steps, step)), {**since, **self.since}, now)

    def ended(self) -> "Writes":
        """What outlasts a transaction."""
        return Writes(Uncommitted(tuple(chain(*self.held.temporary.values()))))

    def fences(self, dates: Dates, sent_after: float) -> dict[str, int]:
        """By name, the revision after which another's write is to fail its commit.

        Unless that was sent after the reply to its last write, they may have been held up together.
        An INSERT undoes nothing. A job has been held to its revision as it was submitted, and the
        commit finds out for itself whether the rows of a CREATE, or of a lone DELETE, still stand.
        """
        fences = {}
        for name, since in self.since.items():
            own = [s for s in self.held.lasting if name in map(str.lower, s.change.dated)]
            older = min(since, dates.of(name)) if sent_after < self.answered else since
            is_held = own and own[0].job and (own[0].change.verb == "create" or not own[1:])
            if any(s.change.verb != "insert" for s in own) and not (is_held and older == since):
                fences[name] = older
        return fences
