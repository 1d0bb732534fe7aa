"""The groups that share the pool, and what was spent. See docs/operations/sharing.md."""

from collections.abc import Iterable
from typing import Annotated, Any
from zlib import crc32

from msgspec import Meta, Struct

from foresum.model.messages.service import UsersAsk

GROUPS, USAGE = "group/", "usage/"
"""`group/<name>` has a `Group`, or nothing once it is dropped. `usage/<hour>/<writer>` has
compressed `Charge`s."""
HOUR, DAY = 3600, 86_400

Amount = Annotated[float, Meta(gt=0, le=1e12)]
Count = Annotated[int, Meta(gt=0, le=10**9)]
Word = Annotated[str, Meta(max_length=512)]


class Group(Struct, frozen=True, omit_defaults=True):
    users: Annotated[tuple[Word, ...], Meta(max_length=2000)] = ()
    """Its members, besides those whose tokens name it."""
    weight: Annotated[float, Meta(ge=0.001, le=1000)] = 1.0
    running_jobs: Count | None = None
    unready_jobs_per_user: Count | None = None
    """Past either of these two, a job waits for its turn."""
    deadline: Amount | None = None
    max_cost: Amount | None = None
    """These two are for a job that states none."""
    job_seconds: Amount | None = None
    job_cost: Amount | None = None
    """Past either of these two a job is stopped, whatever it states."""
    daily_cost: Amount | None = None
    settings: Annotated[dict[Word, Word], Meta(max_length=32)] = {}
    """The `foresum.` settings with which its Postgres connections begin, without that prefix."""


class Charge(Struct, frozen=True, array_like=True):
    hour: int
    """Unix time."""
    user: str
    group: str
    label: str
    jobs: int
    cost: float
    tables: frozenset[int] | None = None
    """If it has a label and its jobs are deleted: the `table_digests` of their tables, by which a
    purge finds it. None if they are many, or 0.6.0 booked it."""


def table_digests(marks: Iterable[str]) -> frozenset[int]:
    """Of names, origins and ids. They are short, so that an hour's charges fit a commit."""
    return frozenset(crc32(mark.encode()) for mark in marks)


class ListGroups(UsersAsk[dict[str, Group]], frozen=True):
    """All for an operator, and otherwise the caller's own."""


class GetOwnSettings(UsersAsk[dict[str, str]], frozen=True):
    """Those of the caller's group, as far as this coordinator knows."""


class SetGroup(UsersAsk[None], frozen=True):
    name: str
    changes: dict[str, Any] | None
    """New values for some fields, with None for a field's default. With none, it is dropped."""
    since: int | None
    """The ledger's revision before it was sent. It does not undo a later write."""
    ticket: int
