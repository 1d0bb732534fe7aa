"""What a Postgres connection needs besides jobs: to commit its writes, and to hear of a cancel."""

from msgspec import Struct, field

from foresum.model.catalog.access import Step
from foresum.model.catalog.schemas import Schema
from foresum.model.messages.service import Ask, UsersAsk

OF_FILES = "files "
LEASES = "cluster/leases/"
"""By job: see `coordinator.writes.leases`."""


class TryStep(UsersAsk[tuple[Step | None, int]], frozen=True):
    """Raises unless it can follow the caller's steps. Nothing is changed.

    Gives it as it is to be held, or None if it needs a job first, and the rows that it writes.
    """

    is_cancellable = True

    step: Step
    rewritten: str = ""
    """Of a view: its query in DuckDB's dialect, which tells the tables that it reads."""


class CommitSteps(UsersAsk[None], frozen=True):
    """Carry out those of the caller's transaction, all or none. It is safe to repeat."""

    ticket: int
    id: str
    sent: int
    """A revision from before its first attempt."""
    series: str
    since: dict[str, int]
    """By name in lower case, a revision after which no other connection may have written it."""
    read: dict[str, str] = field(default_factory=dict)
    """The versions that must still be the newest, if the transaction is isolated."""


class GetVersions(UsersAsk[dict[str, str]], frozen=True):
    """By name in lower case, of the tables that a job has read, or else of all as they now are."""

    job: str = ""


def is_of_files(version: str) -> bool:
    """Whether it is that of a table which no statement writes."""
    return version.startswith(OF_FILES)


def changed(table: str) -> str:
    why = f"could not serialize access, as {table} has changed since this transaction began"
    return f"{why}. Send the transaction again"


class GetTypes(UsersAsk[dict[str, str]], frozen=True):
    """What an INSERT casts to, by column, as the caller's transaction sees the table."""

    table: str


class ListSchemas(UsersAsk[list[Schema]], frozen=True):
    pass


class StillHeld(Struct, frozen=True):
    """Asks a gateway which of these its connections still need. They are in the order of submit."""

    jobs: list[str]


class HearCancels(Ask[None], frozen=True):
    """From now on, each `Interrupt` is passed on to the gateway that asks."""


class Interrupt(Ask[bool], frozen=True):
    """Cancel what the connection with this key is doing. The reply is whether there is one."""

    key: bytes
