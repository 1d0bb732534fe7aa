"""Has early snapshots computed again from the files, once the faults are over.

Subtotals say nothing of the part of a value that samples, shards or slices gave. A unit of those
that a fault had dropped or counted twice shows only here, unless the error was gross.
"""

import random
from collections import defaultdict
from collections.abc import Sequence

from faults.queries import table_in
from faults.raw import Access
from faults.record import Asked, Call, Record

EACH = 2
"""So many snapshots are drawn for each query."""
REFUSALS = {"lost samples": "are no longer stored", "newer samples": "has moved to newer samples"}
"""Those that the manual allows. One that says that files have gone is never right here."""


def recount_some(access: Access, record: Record, tables: Sequence[str], seed: int) -> None:
    """`tables` are those whose files have not changed."""
    calls = [event for event in record.events() if isinstance(event, Call)]
    queries = {
        call.job: call.request["query"]
        for call in calls
        if call.op == "submit" and table_in(call.request["sql"], tables)
    }
    early = defaultdict(set)
    for call in calls:
        if call.whole and call.job in queries and not record.content(call.whole)["exact"]:
            early[queries[call.job]].add((call.job, call.version))
    dice = random.Random(f"{seed} recounts")
    with access.connect() as db:
        for snapshots in early.values():
            for job, version in dice.sample(sorted(snapshots), min(EACH, len(snapshots))):
                try:
                    faults = db.job(job).verify(version)
                    outcome = "wrong" if faults else "right"
                except Exception as error:
                    if causes := [cause for cause, said in REFUSALS.items() if said in str(error)]:
                        record.add(Asked(causes[0], "no recount", "right"))
                        continue
                    outcome, faults = "failed", [repr(error)]
                detail = f"version {version} of job {job} ({queries[job]}): {faults}"
                record.add(Asked("Python", "a recount of an estimate", outcome, detail))
