"""Verifies the snapshot of a job of fragments against a second run on the workers.

That run reads every chunk, so it also shows that no pruned chunk would have changed the answer.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from foresum.client.snapshot import Snapshot
from foresum.client.transport import Transport, route
from foresum.client.verification import differences
from foresum.engine import Engine
from foresum.model.codec import table_from_bytes
from foresum.model.digests import digest_sql


def graph_faults(transport: Transport, engine: Engine, snapshot: Snapshot) -> Iterator[str]:
    """The engine must be in the job's time zone."""
    manifest, names = snapshot.manifest, snapshot.manifest.names
    reply = transport.call("POST", route("jobs", manifest.job, "recount"), manifest.basis)
    if not manifest.exact:
        again = replace(manifest.answer, cells=table_from_bytes(reply.body))
        yield from differences(engine, snapshot, again, is_ordered=True)
        return
    if snapshot.chunks.unread or snapshot.chunks.sampled:
        yield "it is marked exact but does not cover its tables"
    stored = engine.query(digest_sql("cells", len(names)), cells=snapshot.head(snapshot.num_rows))
    (*found, rows), (*wanted, due) = (
        [int(column[0].as_py()) for column in each.columns]
        for each in (stored, table_from_bytes(reply.body))
    )
    if rows != due:
        yield f"it has {rows:,} rows in place of {due:,}"
    elif differing := [name for i, name in enumerate(names) if found[i] != wanted[i]]:
        yield from (f"the values of {name} differ" for name in differing)
    elif found != wanted:
        yield "its columns are paired into other rows"
