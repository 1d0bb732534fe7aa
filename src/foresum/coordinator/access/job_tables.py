"""Every table that a job reads, names or makes. Access, the audit log and purges all go by this.

Jobs of the first releases do not list their tables, and name their table of files only by its
version. Only running ones are rewritten, as purges and retention go by their records' revisions.
"""

from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from threading import Lock

from cachetools import LRUCache, cached
from msgspec.structs import replace

from foresum.blobs import Blobs
from foresum.engine import Engine
from foresum.model.caching import digest_of
from foresum.model.catalog.access import Guard
from foresum.model.catalog.entry import is_name
from foresum.model.errors import Error, QueryError
from foresum.model.job import BEFORE, Job
from foresum.model.table import Table
from foresum.sql.syntax.reads import tables_mentioned

LISTS_MENTIONS = 4
"""The first edition whose jobs list the tables that they mention but do not read."""
UNKNOWN = "(unknown)", Guard(private=True)
"""Stands for a table whose name has not been learnt. Only operators may read it."""
_names: dict[str, str] = {}
"""By version. That is a hash, so it has one name for good."""
_parser = cache(Engine)


def tables_of(job: Job) -> list[tuple[str, Guard]]:
    """Each with its guard at submit. A job that replaces a table that it reads lists that twice.

    The answer of a CREATE TABLE AS is the table's rows, and so is private to its maker.
    """
    tables = list(job.guards.items())
    if not tables:
        tables = [(name, Guard()) for name in job.lookups if name != BEFORE]
        if job.table:
            tables.append((_names[job.table], Guard()) if job.table in _names else UNKNOWN)
    tables = [(name, _kept_for(job.user, guard)) for name, guard in tables]
    listed = {name.lower() for name, _ in tables}
    unread = (name for name in mentioned_in(job) if name.lower() not in listed)
    tables += [(name, Guard(job.id, job.user, private=True)) for name in unread]
    if job.makes:
        tables.append((job.makes.name, Guard(job.id, job.user, private=True)))
    return tables


def mentioned_in(job: Job) -> tuple[str, ...]:
    """An earlier release listed no table of a CTE that is not used, nor kept its guard."""
    sql = job.request.sql
    return _mentioned(sql) if job.edition < LISTS_MENTIONS and "with" in sql.lower() else ()


@cached(LRUCache(1 << 14), key=digest_of, lock=Lock())
def _mentioned(sql: str) -> tuple[str, ...]:
    with suppress(QueryError):
        return tuple(filter(is_name, tables_mentioned(_parser(), sql)))
    return ()


def _kept_for(user: str, guard: Guard) -> Guard:
    """An earlier release's shared guard closes if its table has gone without a trace."""
    return guard if guard.private or guard.is_traced else replace(guard, owner=user)


def names_of(job: Job) -> tuple[str, ...]:
    return tuple(dict(tables_of(job)))


def listed(job: Job) -> Job:
    """For the audit log, which goes by the names of its guards."""
    return replace(job, guards=dict(tables_of(job)))


async def learn(blobs: Blobs, jobs: Iterable[Job], must: bool = False) -> None:
    """The names that these jobs lack. Unless it `must`, one that cannot be read stays unknown."""
    for version in {job.table for job in jobs if job.table and not job.guards} - _names.keys():
        try:
            _names[version] = (await blobs.versions.load(version, Table)).name
        except Error:
            if must:
                raise
