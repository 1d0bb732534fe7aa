"""`pg_stat_activity`, and the functions that cancel what it lists.

A row is a running job. Its `pid` comes from the part of its id that names its connection, so any
coordinator knows it. An executor can cancel nothing, so those functions only give their argument
back in a struct. The gateway then cancels as the caller, and puts the outcome in its place.
"""

import re
import zlib
from contextlib import suppress
from itertools import pairwise

import pyarrow as pa

from foresum.gateway.postgres.messages import UNSUPPORTED, SqlError
from foresum.gateway.queries import QuerySession
from foresum.model.catalog.system import SCHEMAS, GetSystemTable
from foresum.model.errors import NotFound
from foresum.model.sql.lexing import Token

VIEW, CANCELS = "pg_stat_activity", ("pg_cancel_backend", "pg_terminate_backend")
_ORDER = pa.struct({"_cancel": pa.int64()})
_LABEL = re.compile(r"pg-[0-9a-f]{20}-")
"""As `label_of` gives it."""


def pid_of(job: str) -> int:
    """A connection's label will do for the id of its job."""
    label = _LABEL.match(job)
    return zlib.crc32((label[0] if label else job).encode()) >> 1 or 1


async def running(session: QuerySession | None) -> pa.Table:
    """The rows of `system.jobs` that the view rests on. With no session, there are none."""
    rows = SCHEMAS["jobs"].empty_table()
    if session:
        rows = await session.front.ask(GetSystemTable(session.caller, "jobs", is_of_running=True))
    return rows.append_column("pid", pa.array(map(pid_of, rows["id"].to_pylist()), pa.int32()))


async def carried_out(
    tokens: list[Token], rows: pa.Table, session: QuerySession | None
) -> pa.Table:
    """Each order to cancel becomes whether it found a job. With no session, none is tried."""
    if not (calls := sum(token.kind == "word" and token.name in CANCELS for token in tokens)):
        return rows
    places = [place for place, kind in enumerate(rows.schema.types) if kind == _ORDER]
    calls -= sum(a.name == "as" and b.name in CANCELS for a, b in pairwise(tokens))
    if len(places) < calls:
        raise SqlError(UNSUPPORTED, f"{' and '.join(CANCELS)} must be whole items of the SELECT")
    jobs = (await running(session)).select(["id", "pid"]).to_pylist()
    for place in places:
        outcomes = []
        for order in rows[place].to_pylist():
            ids = [job["id"] for job in jobs if order and job["pid"] == order["_cancel"]]
            for id in ids:
                assert session
                with suppress(NotFound):
                    await session.cancel(id)
            outcomes.append(bool(ids))
        rows = rows.set_column(place, rows.column_names[place], pa.array(outcomes, pa.bool_()))
    return rows
