"""Has early snapshots computed again from the files, once the faults are over.

Subtotals say nothing of the part of a value that samples, shards or slices gave. A unit of those
that a fault had dropped or counted twice shows only here, unless the error was gross.
"""

import random
from collections import defaultdict
from collections.abc import Sequence

import foresum
from faults.beside import PATIENCE
from faults.queries import table_in
from faults.raw import Access
from faults.record import Asked, Call, Fault, Record
from faults.schedule import LOSE_DISKS

EACH = 2
"""So many snapshots are drawn for each query."""
RECOUNT, LOST = "a recount of an estimate", "are no longer stored"
TAKE_PACKS = {"lose packs", "damage packs", "damage packs everywhere", "old packs", *LOSE_DISKS}


def recount_some(access: Access, record: Record, tables: Sequence[str], seed: int) -> None:
    """`tables` are those whose files have not changed.

    A snapshot's samples may be lost only if a fault took workers' packs. If that leaves a query
    with no recount, it is run again, and its first snapshot then has no excuse.
    """
    events = record.events()
    calls = [event for event in events if isinstance(event, Call)]
    takers = (event for event in events if isinstance(event, Fault) and event.kind in TAKE_PACKS)
    may_lack = any(node.startswith("w") for fault in takers for node in fault.nodes)
    requests = {
        call.job: call.request
        for call in calls
        if call.op == "submit" and table_in(call.request["sql"], tables)
    }
    early = defaultdict(set)
    for call in calls:
        if call.whole and call.job in requests and not record.content(call.whole)["exact"]:
            early[requests[call.job]["query"]].add((call.job, call.version))
    dice = random.Random(f"{seed} recounts")
    with access.connect() as db:
        for query, snapshots in early.items():
            drawn = dice.sample(sorted(snapshots), min(EACH, len(snapshots)))
            found = [_recount(db, query, job, version, may_lack) for job, version in drawn]
            if all(each.query != RECOUNT for each in found):
                options = {k: v for k, v in requests[drawn[0][0]].items() if k != "query"}
                (again := db.submit(**options | {"reuse": False})).wait_exact(PATIENCE)
                found.append(_recount(db, query, again.id, 1, may_lack=False))
            for each in found:
                record.add(each)


def _recount(
    db: foresum.Connection, query: str, job: str, version: int | None, may_lack: bool
) -> Asked:
    what = f"version {version} of job {job} ({query})"
    try:
        faults = db.job(job).verify(version)
    except Exception as error:
        if may_lack and LOST in str(error):
            return Asked("lost samples", "no recount", "right", what)
        return Asked("Python", RECOUNT, "failed", f"{what}: {error!r}")
    return Asked("Python", RECOUNT, "wrong" if faults else "right", f"{what}: {faults}")
