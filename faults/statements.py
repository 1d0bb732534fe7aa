"""Keeps tables and views being made and dropped by SQL, and judges the record.

Each *definer* has a name of its own. Its nth write leaves n rows under that name, or drops it, so
any read shows which write it reflects. It may wait for a statement's job, cancel it, or go on while
it runs. Some statements must be refused or fail, and uploads come between. Half of the definers use
raw HTTP, give statements up, and deliver old attempts again after later ones.

A *watcher* asks all the while what the name holds, and how the latest jobs stand. `CREATE TABLE AS`
has taken effect if its job is exact, and any other statement if it has a job.
"""

import itertools
import random
import re
import secrets
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from math import inf
from operator import methodcaller
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa

import foresum
from faults.beside import Client
from faults.raw import Access, Coordinator, Failure
from faults.record import EXCUSED, Asked, AuditLog, Finding, Look, Record, Statement
from faults.writers import SILENCE, TRIES

MAKE = "create table"
STEPS = {
    "table": [
        *((MAKE, then) for then in ("wait", "wait", "cancel", "cancel", "go on", "fail")),
        *(("drop table", then) for then in ("wait", "refuse")),
        ("upload", "wait"),
    ],
    "view": [
        *(("create view", then) for then in ("wait", "cancel", "go on", "refuse")),
        *(("drop view", then) for then in ("wait", "cancel", "refuse")),
    ],
}
"""Each is played at least once."""
QUERY = "SELECT user_id % {} AS part, sum({}) AS spend FROM {} GROUP BY 1"
SPEND, FAILING = "price_micros", "IF(latency_ms > 0, country, '0')::INT"
OVERTAKEN = "was written by someone else"


class Definer:
    def __init__(
        self,
        access: Access,
        record: Record,
        data: Path,
        number: int,
        seed: int,
        allow_stale: bool = False,
    ) -> None:
        """`allow_stale` is for outages so long that no worker can list the files in time."""
        self._options: dict[str, Any] = {"reuse": False, "allow_stale": allow_stale}
        self._kind, self._is_raw = list(STEPS)[number % 2], number // 2 % 2 == 0
        self._name = f"defined_{self._kind}_{number}"
        self._access, self._record, self._nodes = access, record, access.coordinators()
        self._dice = random.Random(f"{seed} definer-{number}")
        files = duckdb.connect().read_parquet(f"{data}/*.parquet")
        self._spend = files.sum(SPEND).fetchall()[0][0]
        self._jobs: list[str] = []
        self._attempts: list[Callable[[Coordinator], object]] = []
        self._longest = 1.0
        """That the last job which was waited for took. A cancel may come just as a job ends."""

    def clients(self) -> dict[str, Client]:
        return {f"{self._name}'s writer": self._write, f"{self._name}'s watcher": self._watch}

    def _write(self, over: threading.Event) -> None:
        steps = STEPS[self._kind]
        deck = (step for _ in itertools.count() for step in self._dice.sample(steps, len(steps)))
        with self._access.connect() as db:
            for number, (op, then) in enumerate(deck, 1):
                write = Statement(op, then, self._name, number, time.monotonic())
                with self._record.timing(write):
                    self._send(write, db, 20 if over.is_set() else 2)
                if write.job:
                    self._jobs.append(write.job)
                if write.job and not write.error:
                    self._follow(write, db)
                if older := self._attempts[-4:-1]:
                    with suppress(Failure):
                        self._dice.choice(older)(self._dice.choice(self._nodes))
                self._look(self._dice.choice(self._nodes))
                may_end = number >= len(steps) and not write.error  # as that shuts out older ones
                if over.wait(self._dice.uniform(0, 0.5)) and may_end:
                    return

    def _send(self, write: Statement, db: foresum.Connection, timeout: float) -> None:
        if write.op == "upload":
            db.upload(self._name, pa.table({"spend": [0] * write.number}), replace=True)
            return
        measure = FAILING if write.then == "fail" else SPEND
        query = QUERY.format(write.number, measure, self._dice.choice(["shared", "plain"]))
        sql = f"CREATE OR REPLACE {self._kind} {self._name} AS {query}"
        if write.op.startswith("drop"):
            sql = f"DROP {self._kind} IF EXISTS {self._name}"
        zone = "Europe/Berlim" if write.then == "refuse" else "UTC"
        if not self._is_raw:
            write.job = db.submit(sql, time_zone=zone, **self._options).id
            return
        since = str(self._insist(methodcaller("call", "GET", "/v1/revision", None, timeout)))
        write.job, body = secrets.token_hex(8), {"sql": sql, "time_zone": zone} | self._options
        path, headers = f"/v1/jobs/{write.job}", {"Foresum-Since": since}
        self._attempts.append(methodcaller("call", "PUT", path, body, timeout, headers))
        self._insist(self._attempts[-1])

    def _insist(self, attempt: Callable[[Coordinator], object]) -> object:
        for _ in range(TRIES - 1):
            try:
                return attempt(self._dice.choice(self._nodes))
            except Failure as failure:
                if failure.error not in EXCUSED:
                    raise
        return attempt(self._dice.choice(self._nodes))

    def _follow(self, write: Statement, db: foresum.Connection) -> None:
        if write.then == "cancel":
            time.sleep(self._dice.uniform(0, self._longest) * (write.op == MAKE))
            self._look(self._dice.choice(self._nodes), write.job, cancels=True)
        elif write.then != "go on" and self._await(write.job, inf) == "exact" and write.rows:
            self._longest = time.monotonic() - write.received
            with suppress(foresum.Unavailable, foresum.Refused):
                job = db.submit(f"SELECT count(*), sum(spend) FROM {self._name}")
                answer = job.result(allow_stale=self._options["allow_stale"])
                found = tuple(answer.to_pylist()[0].values())
                outcome = "right" if found == (write.rows, self._spend) else "wrong"
                self._record.add(Asked("Python", f"a made {self._kind}", outcome, str(found)))

    def _await(self, job: str, deadline: float) -> str:
        while True:
            look = self._look(self._dice.choice(self._nodes), job)
            if (look.state != "running" and not look.error) or time.monotonic() > deadline:
                return look.state
            time.sleep(0.2)

    def _watch(self, over: threading.Event) -> None:
        for node in itertools.cycle(self._nodes):
            if over.wait(0.1):
                return
            for job in ("", *self._jobs[-2:]):
                self._look(node, job, SILENCE / 2)

    def read_back(self, deadline: float) -> None:
        for job in self._jobs:
            self._await(job, deadline)
        for node, job in itertools.product(self._nodes, ["", *self._jobs, ""]):
            self._look(node, job, 20, last=True)

    def _look(
        self,
        node: Coordinator,
        job: str = "",
        timeout: float = 3,
        *,
        cancels: bool = False,
        last: bool = False,
    ) -> Look:
        """At a job, or else at the name."""
        look = Look(self._name, job, time.monotonic(), cancels=cancels, last=last)
        path = f"/v1/jobs/{job}{'/cancel' * cancels}" if job else f"/v1/tables/{self._name}"
        with self._record.timing(look):
            try:
                found = node.call("POST" if cancels else "GET", path, timeout=timeout)
            except Failure as failure:
                if failure.error != "NotFound":
                    raise
            else:
                if job:
                    look.state = found["progress"]["state"]
                    look.message = found["progress"]["message"]
                else:
                    modulus = re.search(r"% (\d+)", found.get("view") or "")
                    look.rows = int(modulus[1]) if modulus else found["rows"]
        return look


@dataclass
class _Write:
    """With what was said of its job."""

    call: Statement
    looks: list[Look]

    def __str__(self) -> str:
        return f"write {self.call.number} to {self.call.table} ({self.call.op} {self.call.job})"

    def __post_init__(self) -> None:
        call, is_late = self.call, self.call.op == MAKE
        done = [k for k in self.looks if (k.state == "exact" if is_late else k.state)]
        replied = [call.received] * (not call.error and not is_late)
        self.by = min([*replied, *(look.received for look in done)], default=inf)
        self.after = max([call.sent, *(look.sent for look in self.looks if look not in done)])
        """If it took effect, that was between these two times."""
        self.end = next((look for look in reversed(self.looks) if look.last), None)
        self.is_refused = call.error not in ("", *EXCUSED)
        ends = (k.received for k in self.looks if k.state not in ("", "running"))
        self.ended = min(ends, default=inf)
        self.is_void = self.by == inf and (self.ended < inf or self.is_refused)


def judge(events: Sequence[object], met: Counter[str]) -> Iterator[Finding]:
    looks: dict[tuple[str, str], list[Look]] = defaultdict(list)
    for look in (event for event in events if isinstance(event, Look)):
        if not look.error:
            looks[look.table, look.job].append(look)
        elif look.last or look.error not in EXCUSED:
            yield "recovers", f"a look at {look.table} {look.job}: {look.error}: {look.message}"
    by_name: dict[str, list[_Write]] = defaultdict(list)
    for call in (event for event in events if isinstance(event, Statement)):
        by_name[call.table].append(_Write(call, looks[call.table, call.job] if call.job else []))
    logs = [event for event in events if isinstance(event, AuditLog) and not event.error]
    for name, writes in by_name.items():
        for write in writes:
            yield from _course(write, writes)
            ending = write.end.state if write.end else "done" * (write.by < inf)
            met[f"{write.call.op}: {ending or 'no job'}"] += 1
        for read in looks[name, ""]:
            yield from (("statements", text) for text in _unexplained(read, writes))
        for log, op in itertools.product(logs, (MAKE, "create view")):
            count = sum(r[:2] == (op.replace(" ", "_"), "ok") and r[3] == name for r in log.records)
            own = [write for write in writes if write.call.op == op and not write.is_void]
            if not (least := sum(write.by < log.sent for write in own)) <= count <= len(own):
                yield "audit", f"{log.via} has {count} records of {op} {name}, for {least} done"


def _course(write: _Write, writes: list[_Write]) -> Iterator[Finding]:
    """What became of its job."""
    call, end = write.call, write.end
    if call.error not in (*EXCUSED, "Fenced", "QueryError" if call.then == "refuse" else ""):
        yield "statements", f"{write} gave {call.error or 'no error'}: {call.message}"
    if write.by < write.after:
        yield "statements", f"{write} was said to be done, and then not to be"
    if (write.is_refused or call.then in ("refuse", "fail")) and write.by < inf:
        yield "statements", f"{write} was done, though it was refused or had to fail"
    if end is None:
        return
    if len(endings := {look.state for look in write.looks} - {"", "running"}) > 1:
        yield "statements", f"{write} has ended in several ways: {sorted(endings)}"
    if not end.state and (not call.error or any(look.state for look in write.looks)):
        yield "durable", f"{write} was accepted, and has no job in the end"
    is_overtaken = OVERTAKEN in end.message and any(
        other is not write and other.call.sent < write.ended and call.sent < other.by
        for other in writes
        if other.by < inf or not (other.call.job or other.is_void)
    )
    is_excused = {
        "cancelled": call.op == MAKE and call.then == "cancel",
        "failed": call.op == MAKE and (call.then == "fail" or is_overtaken),
    }
    if not is_excused.get(end.state, end.state in ("", "exact")):
        yield "recovers", f"{write} is in the end {end.state}: {end.message}"


def _unexplained(read: Look, writes: list[_Write]) -> Iterator[str]:
    """It must show the last write that was done before it, or a later one that may have been."""
    last = max((write.call.number for write in writes if write.by < read.sent), default=0)
    alike = [write for write in writes if write.call.rows == read.rows]
    possible = [write for write in alike if not write.is_void and write.after < read.received]
    if any(write.call.number >= last for write in possible) or not (last or read.rows):
        return
    shown = f"{read.table} had {read.rows} rows at {read.sent:.3f}"
    if read.rows and alike and not possible:
        yield f"{shown}, though the job of {alike[0]} did not say that it was done"
    else:
        yield f"{shown}, after write {last} was done"
