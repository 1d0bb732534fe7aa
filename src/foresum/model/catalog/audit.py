"""The audit log's records, and how they are asked for."""

from typing import Annotated, Literal

import pyarrow as pa
from msgspec import Meta, Struct

from foresum.model.catalog.access import Caller
from foresum.model.messages.service import Ask, UsersAsk

Outcome = Literal["ok", "denied"]


class AuditRecord(Struct, frozen=True, omit_defaults=True):
    id: str
    time: float
    """Unix time, by the clock of the coordinator that was asked."""
    user: str
    action: str
    outcome: Outcome = "ok"
    job: str = ""
    tables: tuple[str, ...] = ()
    columns: tuple[str, ...] = ()
    """Each as `table.column`, or `table.*`."""
    sql: str = ""
    """Without its values."""
    detail: str = ""
    token: str = ""
    """Its id."""


class AuditFilter(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    since: float | None = None
    until: float | None = None
    """These two are Unix times. The first is included, and the second is not."""
    user: str | None = None
    action: str | None = None
    outcome: Outcome | None = None
    job: str | None = None
    table: str | None = None
    limit: Annotated[int, Meta(ge=1, le=1_000_000)] = 1000


class ReadAudit(UsersAsk[pa.Table], frozen=True):
    """The reply is the newest records that pass, newest first."""

    filter: AuditFilter


class NoteStranger(Ask[None], frozen=True):
    """A gateway has turned away the token that came from this address."""

    address: str
    why: str


class NoteRefusal(Ask[None], frozen=True):
    """A gateway has turned away a caller whom it knows."""

    caller: Caller
    why: str
