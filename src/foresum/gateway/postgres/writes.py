"""The one write that a transaction holds until it commits.

A write is one job, and takes effect in one commit of the ledger. So a transaction is atomic if all
its statements come to one write. A second name is refused, and so is a query that would need to see
the write. Nothing has changed by then. journal/bug-postgres-writes-outlived-their-transaction.md
has the reasons.
"""

from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from foresum.gateway.postgres.messages import UNSUPPORTED, SqlError
from foresum.model.errors import NotFound
from foresum.model.job import Request
from foresum.model.statements import Change, read_statement


class Write(NamedTuple):
    change: Change
    request: Request
    after: float = inf
    """A time of `time.monotonic`. It fails if another connection has written its name since."""


def require_same_name(held: Write, change: Change) -> None:
    if (held.change.kind, held.change.name.lower()) != (change.kind, change.name.lower()):
        raise _commit_first(held, "a transaction can write only one table or view")


def require_unread(held: Write, names: Iterable[str]) -> None:
    if (name := held.change.name).lower() in map(str.lower, names):
        raise _commit_first(held, f"this query would not see what it does to {name}")


def together(held: Write, then: Write, has_grants: bool) -> Write:
    """One write with the effect of both, which are to the same name."""
    match held.change.verb, (change := then.change).verb:
        case "drop", "drop" if not change.is_lenient:
            raise NotFound(f"there is no {change.kind} {change.name}")
        case _, "drop":
            change = change._replace(is_lenient=True)
        case "drop", "create" if not has_grants:  # which a replacement may keep
            change = change._replace(replaces=True, is_lenient=False)
        case _:
            raise _commit_first(held, f"this {change.tag} cannot be joined to it")
    sql = change.spelled(read_statement(then.request.sql).query)
    return Write(change, replace(then.request, sql=sql), held.after)


def _commit_first(held: Write, why: str) -> SqlError:
    what = f"{held.change.tag} {held.change.name}"
    return SqlError(UNSUPPORTED, f"{what} takes effect at COMMIT, and {why}. Commit it first")
