"""The one write that a transaction holds until it commits.

A write takes effect in one commit of the ledger. So a transaction is atomic if all its statements
come to one write. A second name is refused, before anything has changed. Every ask names what is
held, and the coordinator lets the transaction's own queries see it: see `jobs.holding`.
"""

from typing import NamedTuple

from cachetools import LRUCache

from foresum.gateway.postgres.messages import UNSUPPORTED, SqlError
from foresum.model.catalog.access import Uncommitted
from foresum.model.errors import NotFound
from foresum.model.job import Request
from foresum.model.sql.statements import Change

MOST_DATES = 1024


class Write(NamedTuple):
    change: Change
    request: Request
    effect: Uncommitted
    since: int
    """It fails if another connection has written its name after this revision."""
    answered: float = 0.0
    """The `time.monotonic` at which its last statement ended."""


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


def unseen(held: Write) -> SqlError:
    return _commit_first(held, f"this query would not see what it does to {held.change.name}")


def following(held: Write, change: Change) -> Change:
    """The change as it is committed in place of the one that is held."""
    if held.change.kind != change.kind or not held.effect.is_of(change.name):
        raise _commit_first(held, "a transaction can write only one table or view")
    match held.change.verb, change.verb:
        case "drop", "drop" if not change.is_lenient:
            raise NotFound(f"there is no {change.kind} {change.name}")
        case _, "drop":
            return change._replace(is_lenient=True)
        case "drop", "create":
            return change
    raise _commit_first(held, f"this {change.tag} cannot be joined to it")


def _commit_first(held: Write, why: str) -> SqlError:
    what = f"{held.change.tag} {held.change.name}"
    return SqlError(UNSUPPORTED, f"{what} takes effect at COMMIT, and {why}. Commit it first")
