"""One write by a real client, what that client was told, and what is there to be read."""

import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, Literal

import psycopg
import pyarrow.dataset as ds
from pyarrow import fs

import foresum
from faults.beside import PATIENCE, insist
from faults.raw import Access

Told = Literal["done", "failed", "unknown", "nothing"]
Rows = list[tuple[Any, ...]] | None
"""None if there is no such table or output."""
OLD: Rows = [(-1, -1)]
QUERY = "SELECT range AS n, range % 3 AS k FROM range(30)"
NEW: Rows = [(n, n % 3) for n in range(30)]
UNKNOWN = None, "08007", "40003"
"""The first is a connection that was closed."""
GIVING_UP = 10
"""The seconds for which a gateway keeps trying, as the manual says, and Python is told to."""
HELD = "the ledger is not taking writes"
"""What a client gives up with, when a hold has kept its write from the ledger."""


def around(*steps: str) -> list[str]:
    return [f"{side} {step}" for step in steps for side in ("before", "after")]


_OF_COPY = around("note", "open", "record", "prepare", "decide", "place", "publish")
STEPS = {
    "a transaction": around("record", "publish", "store"),
    "a table with autocommit": around("record", "publish", "store"),
    "a view": around("store"),
    "a drop": around("store"),
    "a job's table": around("record", "store"),
    "an upload": around("store"),
    "a COPY to a folder": [*_OF_COPY, "before stage"],
    "a COPY to S3": [*_OF_COPY, "before stage", "before _SUCCESS"],
}
"""See `plants/waypoints.py`."""


@dataclass(eq=False)
class Write:
    name: str
    kind: str
    step: str
    client: Literal["Postgres", "Python"]
    place: tuple[fs.FileSystem, str] | None
    """Of a COPY: its store, and the path in that."""
    told: Told = "nothing"
    message: str = ""
    seconds: float = 0.0
    """Until its client was told."""
    was_waiting: bool = True
    """Whether its client had not yet been told when the fault struck."""
    due: Rows = field(default_factory=lambda: NEW)
    """What it leaves if it takes effect."""
    seen: list[Rows] = field(default_factory=list)
    """At each look since its client was told."""
    cancel: Callable[[], object] = field(default=lambda: None)
    hang_up: Callable[[], object] = field(default=lambda: None)

    @property
    def old(self) -> Rows:
        return None if self.place or self.kind == "a view" else OLD

    def start(self, access: Access, is_loyal: bool) -> threading.Thread:
        """It goes to the first coordinator. Python may go to any, unless it `is_loyal`."""

        def timed() -> None:
            began = time.monotonic()
            send(access)
            self.seconds = time.monotonic() - began

        first = replace(access, url=access.url.partition(",")[0])
        send = self._by_postgres if self.client == "Postgres" else self._by_python
        access = first if is_loyal or self.client == "Postgres" else access
        (thread := threading.Thread(target=timed, daemon=True)).start()
        return thread

    def look(self, db: foresum.Connection) -> None:
        self.seen.append(self._output() if self.place else insist(partial(self._table, db)))

    def lie(self) -> str:
        """The last look must come once all has settled."""
        if self.told == "unknown":
            is_true = self.seen[-1] in (self.old, self.due)
        else:
            right = self.due if self.told == "done" else self.old
            is_true = self.told != "nothing" and all(rows == right for rows in self.seen)
        names = (
            "its rows" if r == self.due else "the old" if r == self.old else r for r in self.seen
        )
        return "" if is_true else f"was told {self.told} ({self.message}), and left {list(names)}"

    def is_evasive(self) -> bool:
        """A cancel is no cause for doubt. A long hold may be, but most writes outlast one."""
        gave_up = self.seconds >= GIVING_UP and (HELD in self.message or not self.was_waiting)
        return self.told == "unknown" and not gave_up

    def _sql(self) -> str:
        if self.place:
            url = "s3://" * isinstance(self.place[0], fs.S3FileSystem) + self.place[1]
            return f"COPY ({QUERY}) TO '{url}' (PARTITION_BY (k))"
        if self.kind == "a drop":
            self.due = None
            return f"DROP TABLE {self.name}"
        what = "VIEW" if self.kind == "a view" else "TABLE"
        return f"CREATE OR REPLACE {what} {self.name} AS {QUERY}"

    def _by_postgres(self, access: Access) -> None:
        may_commit = False
        try:
            with closing(access.postgres()) as pg:
                self.cancel = partial(pg.cancel_safe, timeout=5)
                self.hang_up = partial(_shut, pg)
                if self.kind == "a transaction":
                    pg.execute(f"BEGIN; DROP TABLE {self.name}".encode())
                    made = "SELECT range AS n, epoch_us(now()) AS k FROM range(30)"
                    pg.execute(f"CREATE TABLE {self.name} AS {made}".encode())
                    self.due = sorted(pg.execute(f"FROM {self.name}".encode()).fetchall())
                may_commit = True
                pg.execute(b"COMMIT" if self.kind == "a transaction" else self._sql().encode())
                self.told = "done"
        except psycopg.Error as error:
            self.message = f"{error.sqlstate}: {error}"
            self.told = "unknown" if may_commit and error.sqlstate in UNKNOWN else "failed"

    def _by_python(self, access: Access) -> None:
        try:
            with foresum.connect(
                access.url, token=access.token, ca=access.ca, timeout=GIVING_UP
            ) as db:
                if self.kind == "an upload":
                    rows = dict(zip("nk", zip(*NEW or (), strict=True), strict=True))
                    db.upload(self.name, rows, replace=True)
                else:
                    job = db.submit(self._sql())
                    self.cancel = job.cancel
                    job.wait_exact(2 * PATIENCE)
                self.told = "done"
        except foresum.Error as error:
            self.message = repr(error)
            self.told = "unknown" if "may yet" in str(error) else "failed"
            self.told = "done" if "has taken effect" in str(error) else self.told

    def _table(self, db: foresum.Connection) -> Rows:
        with suppress(foresum.NotFound):
            db.table(self.name)
            rows = db.submit(f"SELECT n, k FROM {self.name}").result(PATIENCE)
            return sorted(tuple(row.values()) for row in rows.to_pylist())
        return None

    def _output(self) -> Rows:
        """One that is not whole has no rows, which is neither what was there nor what is due."""
        assert self.place
        store, path = self.place
        names = [f.base_name for f in store.get_file_info(fs.FileSelector(path, True, True))]
        if "_SUCCESS" not in names:
            return [] if any(name.endswith(".parquet") for name in names) else None
        rows = ds.dataset(path, filesystem=store, partitioning="hive").to_table(["n", "k"])
        return sorted(tuple(row.values()) for row in rows.to_pylist())


def _shut(pg: psycopg.Connection[Any]) -> None:
    with socket.socket(fileno=os.dup(pg.fileno())) as twin:
        twin.shutdown(socket.SHUT_RDWR)
