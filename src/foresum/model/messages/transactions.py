"""What a Postgres connection needs besides jobs: to commit its rows, and to hear of a cancel."""

from foresum.model.messages.service import Ask, UsersAsk


class CommitTable(UsersAsk[None], frozen=True):
    """Store the table that the caller's transaction holds. It is safe to repeat."""

    ticket: int
    since: int | None
    """If it must also follow no write since a revision from before its job."""


class HearCancels(Ask[None], frozen=True):
    """From now on, each `Interrupt` is passed on to the gateway that asks."""


class Interrupt(Ask[bool], frozen=True):
    """Cancel what the connection with this key is doing. The reply is whether there is one."""

    key: bytes
