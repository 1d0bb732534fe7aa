"""Leaves traces for the audit log, reads that back in the end, and judges it.

The log must have each accepted submit exactly once, and each acknowledged cancel and table write.
It notes a user's reads of one job only once a minute. So a *witness* takes a new name for every
call: it reads a snapshot, or is refused the end of another's job. Each answer needs its own record.
"""

import random
import secrets
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence

from faults.raw import Coordinator
from faults.record import EXCUSED, AuditLog, Call, Record, TableCall, Witnessed


def witness(
    nodes: Sequence[Coordinator],
    record: Record,
    news: Sequence[tuple[str, int]],
    over: threading.Event,
    seed: int,
) -> None:
    """`news` has the job and version of each snapshot that clients have received."""
    dice = random.Random(f"{seed} witness")
    while not over.wait(dice.uniform(0.05, 0.25)):
        if not news:
            continue
        (job, version), is_read = dice.choice(news[-10:]), dice.random() < 0.7
        call = Witnessed("read" if is_read else "cancel_job", secrets.token_hex(6), job)
        method, tail = ("GET", f"snapshots/{version}?limit=0") if is_read else ("POST", "cancel")
        with record.timing(call):
            path, headers = f"/v1/jobs/{job}/{tail}", {"Foresum-User": call.user}
            dice.choice(nodes).call(method, path, timeout=1, headers=headers)


def read_back(nodes: Sequence[Coordinator], record: Record) -> None:
    for node in nodes:
        with record.timing(log := AuditLog(node.url, time.monotonic())):
            log.records = [
                (r["action"], r["outcome"], r["user"], r["job"] or "".join(r["tables"]))
                for r in node.call("GET", "/v1/audit?limit=1000000", timeout=30)
            ]


def unrecorded(events: Sequence[object]) -> Iterator[str]:
    """What was answered before a coordinator's log was read, and is not in it."""
    witnessed = [event for event in events if isinstance(event, Witnessed)]
    for call in witnessed:
        if call.error not in (*EXCUSED, "" if call.action == "read" else "Denied"):
            yield f"{call.action} of {call.job} by a witness gave {call.error}: {call.message}"
    answered = [call for call in witnessed if call.error in ("", "Denied")]
    jobs = {e.job for e in events if isinstance(e, Call) and e.op == "submit" and not e.error}
    cancelled = {e.job for e in events if isinstance(e, Call) and e.op == "cancel" and not e.error}
    writes = Counter(
        (f"{e.op}_table", e.table)
        for e in events
        if isinstance(e, TableCall) and e.op != "read" and not e.error
    )
    for log in (event for event in events if isinstance(event, AuditLog)):
        if log.error:
            yield f"{log.via} cannot give the log in the end: {log.message}"
            continue
        kept = set(log.records)
        done = Counter((action, on) for action, outcome, _, on in log.records if outcome == "ok")
        for call in answered:
            if (call.action, "denied" if call.error else "ok", call.user, call.job) not in kept:
                yield f"{log.via} lacks the {call.action} of {call.job} at {call.received:.3f}"
        for job in jobs:
            if (count := done["query", job]) != 1:
                yield f"{log.via} has {count} records of the submit of {job}"
        for job in cancelled:
            if not done["cancel_job", job]:
                yield f"{log.via} lacks the cancel of {job}"
        for (action, table), count in (writes - done).items():
            yield f"{log.via} lacks {count} of {action} on {table}"
