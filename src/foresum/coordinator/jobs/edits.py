"""The query of an INSERT or a DELETE, and the version of the table that a DELETE reads.

An INSERT's answer is its new rows. A DELETE's is the rows that stay, of those files which may hold
one that is to go. So either costs what it changes, unless the table is a lookup.
"""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from functools import cache
from threading import Lock

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.coordinator.planners.supervisor import Planners
from foresum.coordinator.tables.service import Catalog
from foresum.coordinator.writes.draft import detached
from foresum.engine import Engine, literal
from foresum.executors.errands import errand
from foresum.model.catalog.entry import Entry
from foresum.model.causes import TOO_LONG
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError, Stale, Unavailable
from foresum.model.forecast import FindPruned
from foresum.model.job import BEFORE, Edit, Job, Request
from foresum.model.messages.api import Outline
from foresum.model.sql import writing
from foresum.model.sql.change import Change, quoted
from foresum.model.sql.nesting import types_in
from foresum.model.sql.types import decimal_scale
from foresum.sql.postgres.numbers import figures_of
from foresum.sql.syntax.keeping import kept_rows
from foresum.sql.syntax.parse import table_key
from foresum.tables import summaries
from foresum.wire import WHILE_ALIVE

_engine, _engine_lock = cache(Engine), Lock()


def require_editable(entry: Entry, types: Mapping[str, str]) -> None:
    if entry.is_outdated:
        raise Unavailable(f"{entry.name} is being upgraded")
    if entry.refresh_problem:
        raise Stale(f"{entry.name} cannot be changed while it is stale: {entry.refresh_problem}")
    for name in (name for name, kind in types.items() if "ENUM" in types_in(kind)):
        raise QueryError(
            f"INSERT and DELETE are not supported beside the ENUM in {name}. Make {entry.name} "
            "again, with that cast to VARCHAR."
        )


@errand
def cast_values(query: str, listed: dict[str, str], kinds: dict[str, str]) -> str:
    """Those of an open column stay as they are written, for `inserted` to check."""
    types = ["VARCHAR" if writing.is_open(*each, kinds) else each[1] for each in listed.items()]
    return writing.with_cast_values(query, types) or query


def require_fit(given: Outline, listed: Mapping[str, str]) -> None:
    """Postgres and DuckDB take other bytes from one text."""
    if len(given.names) != len(listed):
        raise writing.wrong_count(len(listed))
    for (name, kind), own in zip(listed.items(), given.types, strict=True):
        if kind == "BLOB" and own in (pa.string(), pa.large_string()):
            raise QueryError(f"Text for the bytes in {name} is not supported. Cast it to bytea.")


def inserted(
    query: str, given: Outline, listed: Mapping[str, str], types: Mapping[str, str], table: Entry
) -> str:
    """With the table's columns, of which the query gives those that are `listed`."""
    places = {name: f"c{number}" for number, name in enumerate(listed)}
    kinds = dict(table.kinds or ())
    lengths = {name: writing.length_in(kind) for name, kind in kinds.items()}
    casts = {name: f"CAST({places.get(name, 'NULL')} AS {kind})" for name, kind in types.items()}
    for (name, kind), own in zip(listed.items(), given.types, strict=True):
        if writing.is_open(name, kind, kinds):
            casts[name] = _unrounded(places[name], own, name, kind)
    items = (f"{_within(x, lengths.get(table_key(n)))} AS {quoted(n)}" for n, x in casts.items())
    return f"SELECT {', '.join(items)} FROM (\n{query}\n) AS inserted({', '.join(places.values())})"


def _unrounded(value: str, own: pa.DataType, column: str, type: str) -> str:
    """Its cast, which fails if that changes its figures. Postgres takes 15 of a float's."""
    is_float, is_exact = pa.types.is_floating(own), pa.types.is_integer(own)
    is_exact |= pa.types.is_decimal(own) and own.scale <= decimal_scale(type)
    if own == pa.float64() if type == "DOUBLE" else is_exact:
        return f"CAST({value} AS {type})"
    figures = 6 if own == pa.float32() else 15
    text = f"printf('%.{figures - 1}e', {value})" if is_float else f"CAST({value} AS VARCHAR)"
    why = literal(
        f"Rounding a value for {column}, a {type} that CREATE TABLE AS made, is not supported over "
        "Postgres. Round it, or make the table with a type such as numeric(38, 9). It is "
    )
    differs = f"{figures_of(text)} <> {figures_of(f'CAST({text} AS {type})')}"
    return f"CAST(CASE WHEN {differs} THEN {why} || {text} ELSE {text} END AS {type})"


def _within(text: str, length: int | None) -> str:
    """As in Postgres, only blanks may be cut off. It fails by a cast: no query may call `error`."""
    if length is None:
        return text
    failure = f"CAST('{TOO_LONG}({length})' || left({text}, 0) AS INTEGER)"
    is_long = f"length(rtrim({text}, ' ')) > {length}"
    return f"CASE WHEN {is_long} THEN CAST({failure} AS VARCHAR) ELSE left({text}, {length}) END"


@errand
def deletion_of(matching: str) -> tuple[str, str]:
    return writing.deletion_of(matching)


@errand
def remainder(selecting: str, types: dict[str, str]) -> str:
    with _engine_lock:
        return kept_rows(_engine(), selecting, types)


def edit_of(change: Change, entry: Entry) -> Edit:
    """That of a DELETE is yet to be `narrowed`."""
    if entry.folders:
        return Edit("insert" if change.verb == "insert" else "delete", entry.birth, 0)
    facts = entry.birth, entry.rows, entry.lookup or "", entry.size
    return Edit("insert" if change.verb == "insert" else "delete", *facts)


def with_all_rows(job: Job) -> Job:
    """For a job whose answer is now to be written as files, in place of a lookup."""
    if not (job.edit and job.edit.verb == "insert"):
        return job
    sql = f"SELECT * FROM {quoted(BEFORE)} UNION ALL SELECT * FROM (\n{job.request.sql}\n)"
    lookups = job.lookups | {BEFORE: job.edit.lookup}
    return replace(job, request=replace(job.request, sql=sql), lookups=lookups)


def by_the_file(entry: Entry) -> Entry:
    """So that a DELETE's job lists the files that it reads, and never comes to read others."""
    return replace(detached(entry), lookup=None) if entry.table else entry


async def narrowed(
    catalog: Catalog, planners: Planners, job: Job, entry: Entry, matching: Request | None
) -> Job:
    """A DELETE's job, without the files in which that query is proved to count no row."""
    assert job.makes
    assert job.edit
    if entry.table is None:
        edit = replace(job.edit, rows=entry.rows, lookup=entry.lookup or "", size=entry.size)
        return replace(job, makes=job.makes._replace(edit=edit))
    table, version = await catalog.refresher.table(entry), entry.table
    pruned = ChunkSet()
    if matching:
        order = FindPruned(replace(job, request=matching, makes=None, unloads=None), table.name)
        with suppress(QueryError):  # the job's own query will be refused, if that is due
            pruned = await planners.least_busy().link.call(order, ChunkSet, WHILE_ALIVE)
    if pruned:
        places = np.flatnonzero(~np.isin(table.ids, pruned.to_array()))
        rows = await asyncio.to_thread(summaries.rows_at, table.summaries, places)
        table = replace(table, chunks=[table.chunks[place] for place in places], summaries=rows)
        await catalog.entries.write_out(version := await catalog.entries.store(table))
    count = int(table.summaries["rows"].to_numpy().sum())
    edit = replace(job.edit, rows=count, lookup="", lineage=entry.lineage)
    others = {
        name: replace(pin, table=version) if pin.lineage == entry.lineage else pin
        for name, pin in job.others.items()
    }
    own = version if job.lineage == entry.lineage else job.table
    return replace(job, table=own, others=others, makes=job.makes._replace(edit=edit))
