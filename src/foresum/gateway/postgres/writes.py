"""The one write that a transaction holds until it commits.

A write is one job, and takes effect in one commit of the ledger. So a transaction is atomic if all
its statements come to one write. A second name is refused, before anything has changed. Its own
queries read what it creates as a CTE, and are refused if they would need to see it in another way.
journal/bug-postgres-writes-outlived-their-transaction.md has the reasons.
"""

from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from foresum.gateway.postgres.messages import UNSUPPORTED, SqlError
from foresum.gateway.postgres.types import Argument
from foresum.model.errors import NotFound
from foresum.model.job import Request
from foresum.model.sql.lexing import Token, spell, statements
from foresum.model.sql.parameters import Parameter
from foresum.model.sql.statements import Change, read_statement


class Write(NamedTuple):
    change: Change
    request: Request
    query: list[Token]
    params: list[Parameter]
    """These two are what a CREATE is made from, as the client wrote it."""
    after: float = inf
    """A time of `time.monotonic`. It fails if another connection has written its name since."""


def require_same_name(held: Write, change: Change) -> None:
    if (held.change.kind, held.change.name.lower()) != (change.kind, change.name.lower()):
        raise _commit_first(held, "a transaction can write only one table or view")


def require_unread(held: Write, names: Iterable[str]) -> None:
    if held.change.name.lower() in map(str.lower, names):
        raise unseen(held)


def unseen(held: Write) -> SqlError:
    return _commit_first(held, f"this query would not see what it does to {held.change.name}")


def seen_by(
    held: Write, tokens: list[Token], arguments: list[Argument]
) -> tuple[list[Token], list[Argument]] | None:
    """The query with what is being created as its first CTE. None if it cannot have one."""
    if held.change.verb == "drop" or tokens[0].name not in ("select", "from", "with"):
        return None
    own = [
        token._replace(text=f"${int(token.text[1:]) + len(arguments)}")
        if token.kind == "parameter"
        else token
        for token in held.query
    ]
    rest = f", {spell(tokens[1:])}" if tokens[0].name == "with" else spell(tokens)
    (whole,) = statements(f"WITH {held.change.quoted} AS ({spell(own)}) {rest}")
    return whole, [*arguments, *held.params]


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
    return then._replace(change=change, request=replace(then.request, sql=sql), after=held.after)


def _commit_first(held: Write, why: str) -> SqlError:
    what = f"{held.change.tag} {held.change.name}"
    return SqlError(UNSUPPORTED, f"{what} takes effect at COMMIT, and {why}. Commit it first")
