"""Keeps tables being added, replaced, refreshed, uploaded and dropped, and judges the record.

Each *writer* has a table of its own and makes one call at a time. Its nth call leaves it with
n rows, or drops it, so any read shows which call it reflects. A *watcher* reads all the while. Half
of the writers use the Python client. The others use raw HTTP, send each attempt to any coordinator,
wait only briefly for it, and sometimes give a call up. Once a call is acknowledged, they deliver an
attempt at an older one, as a slow network might.

A read must reflect the last call that was acknowledged before it was sent, or a later one.
"""

import itertools
import random
import secrets
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from operator import methodcaller
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from faults.raw import Access, Coordinator, Failure
from faults.record import EXCUSED, Record, TableCall
from foresum.model.codec import table_to_bytes

WRITERS = 4
TRIES, SILENCE = 4, 0.7
LEAST_CALLS = 6


class Writer:
    def __init__(
        self, access: Access, record: Record, number: int, seed: int, files: Path | None
    ) -> None:
        """`files` is a folder that the workers can read. Without one, it only uploads and drops."""
        self.table = f"written-{secrets.token_hex(4)}"
        self._access, self._record, self._files = access, record, files
        self._is_raw, self._dice = number % 2 == 0, random.Random(f"{seed} writer-{number}")
        self._nodes = access.coordinators()
        self._attempts: list[Callable[[Coordinator], object]] = []
        """The last of each call that was sent by raw HTTP."""

    def write(self, ending: threading.Event) -> None:
        folder, rows = None, 0  # of the table, while it is known to be of files
        with self._access.connect() as db:
            for number in itertools.count(1):
                ops = [
                    "upload",
                    "drop",
                    *["add"] * bool(self._files),
                    *["refresh"] * 2 * bool(folder),
                ]
                op = self._dice.choice(ops)
                call = TableCall(
                    op, self.table, time.monotonic(), rows=0 if op == "drop" else number
                )
                if op == "add" and self._files:
                    folder, rows = self._files / self.table / str(number), 0
                if op in ("add", "refresh") and folder:
                    _write_file(folder / f"{number}.parquet", number - rows)
                with self._record.timing(call):
                    self._by_http(call, folder) if self._is_raw else self._by_python(
                        call, folder, db
                    )
                folder, rows = None if call.error or op in ("upload", "drop") else folder, number
                if not call.error:
                    self._deliver_late()
                if ending.wait(self._dice.uniform(0, 1.5)) and number >= LEAST_CALLS:
                    return

    def _deliver_late(self) -> None:
        if older := self._attempts[-4:-1]:
            node = self._dice.choice(self._nodes)
            with suppress(Failure):
                self._dice.choice(older)(node)
            self.read(node, 3)

    def watch(self, over: threading.Event) -> None:
        for node in itertools.cycle(self._nodes):
            if over.wait(0.1):
                return
            self.read(node, SILENCE / 2)

    def read_back(self) -> None:
        for node in self._nodes:
            self.read(node, 20, last=True)

    def read(self, node: Coordinator, timeout: float, last: bool = False) -> None:
        call = TableCall("read", self.table, time.monotonic(), last=last)
        with self._record.timing(call):
            tables = node.call("GET", "/v1/tables", timeout=timeout)
            call.rows = sum(table["rows"] for table in tables if table["name"] == self.table)

    def _by_python(self, call: TableCall, folder: Path | None, db: foresum.Connection) -> None:
        if call.op == "upload":
            db.upload(self.table, _rows(call.rows), replace=True)
        elif call.op == "add":
            db.add_table(self.table, str(folder), samples=False, replace=True)
        elif call.op == "refresh":
            db.table(self.table).refresh()
        else:
            with suppress(foresum.NotFound):
                db.table(self.table).drop()
                return
            call.error = "Silence"  # it was not sent, so it shuts out no older call

    def _by_http(self, call: TableCall, folder: Path | None) -> None:
        method, tail, body = {
            "upload": ("PUT", "/rows?replace=true", bytes(table_to_bytes(_rows(call.rows)))),
            "add": ("PUT", "", {"source": str(folder), "samples": False, "replace": True}),
            "refresh": ("POST", "/refresh", None),
            "drop": ("DELETE", "", None),
        }[call.op]
        headers = {"Idempotency-Key": secrets.token_hex(8)}
        number = len(self._attempts)
        for tries_left in reversed(range(TRIES)):
            try:
                if "Foresum-Since" not in headers:
                    since = self._dice.choice(self._nodes).call(
                        "GET", "/v1/revision", None, SILENCE
                    )
                    headers["Foresum-Since"] = str(since)
                path = f"/v1/tables/{self.table}{tail}"
                attempt = methodcaller("call", method, path, body, SILENCE, dict(headers))
                self._attempts[number:] = [attempt]
                attempt(self._dice.choice(self._nodes))
                return
            except Failure as failure:
                if failure.error == "Fenced":  # by an older call of its own, which it gave up
                    del headers["Foresum-Since"]
                    if not tries_left:
                        raise Failure("Silence", str(failure)) from failure
                elif failure.error not in EXCUSED or not tries_left:
                    raise


def _rows(count: int) -> pa.Table:
    return pa.table({"n": pa.repeat(count, count)})


def _write_file(path: Path, rows: int) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    own = _rows(rows).replace_schema_metadata({"name": path.name})  # or it could pass for a copy
    pq.write_table(own, draft := path.with_name(".draft"))
    draft.rename(path)


def undone(calls: list[TableCall]) -> Iterator[str]:
    """The reads that show an acknowledged write undone, or a state that nobody wrote."""
    by_table = defaultdict(list)
    for call in calls:
        by_table[call.table].append(call)
    for table, own in by_table.items():
        writes = sorted((call for call in own if call.op != "read"), key=lambda call: call.sent)
        for read in own:
            if read.op != "read" or (read.error and not read.last):
                continue
            done = [n for n, w in enumerate(writes) if not w.error and w.received < read.sent]
            since = writes[done[-1] :] if done else [TableCall("drop", table, 0.0), *writes]
            if read.error or read.rows not in {w.rows for w in since if w.sent < read.received}:
                yield (
                    f"{table} had {read.error or read.rows} rows at {read.sent:.3f}, "
                    f"after the {since[0].op} that left it {since[0].rows} was acknowledged"
                )
