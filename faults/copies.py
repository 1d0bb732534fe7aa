"""Keeps writing results by `COPY ... TO` while nodes fail, and cancels some of those jobs.

A destination is read as soon as it appears, and again once its job has ended. Each time it must
hold DuckDB's rows, once each. An exact job must have written it. In the end nothing else is left.
"""

import itertools
import random
import shutil
import threading
import time
from functools import partial
from pathlib import Path

import duckdb

import foresum
from faults.beside import PATIENCE, insist
from faults.cluster import wait_until
from faults.raw import Access, Failure
from faults.record import EXCUSED, Asked, Record

QUERIES = {
    "rows": ("SELECT auction_id, user_id, device FROM {} WHERE won", "(PARTITION_BY (device))"),
    "groups": ("SELECT user_id, sum(price_micros) AS spend FROM {} GROUP BY 1 ORDER BY 1", ""),
}


class Copier:
    def __init__(
        self, access: Access, record: Record, data: Path, tables: list[str], place: Path, seed: int
    ) -> None:
        """`place` is one of the cluster's `outputs`."""
        self._access, self._record, self._tables, self._place = access, record, tables, place
        self._dice, self._duck = (
            random.Random(seed),
            duckdb.connect(config={"threads": 1, "async_threads": 0}),
        )
        for name, (sql, _) in QUERIES.items():
            self._duck.sql(sql.format(f"'{data}/*.parquet'")).create(f"true_{name}")
        place.mkdir()

    def keep_copying(self, over: threading.Event) -> None:
        with self._access.connect() as db:
            for number, name in enumerate(itertools.cycle(QUERIES)):
                complaint = self._once(db, name, self._place / f"{name}-{number}")
                outcome = "wrong" if complaint else "right"
                self._record.add(Asked("Python", f"a COPY of {name}", outcome, complaint))
                if over.is_set() and number >= len(QUERIES) - 1:
                    return

    def check_leavings(self) -> None:
        """A cancelled job's output may have come after it ended, and must then be whole."""
        wait_until(lambda: not list(self._place.glob(".*")), PATIENCE, 0.5)
        for path in self._place.iterdir():
            name = path.name.partition("-")[0]
            if complaint := self._differs(name, path) if name in QUERIES else f"{path} is left":
                self._record.add(Asked("Python", "a COPY", "wrong", complaint))

    def _once(self, db: foresum.Connection, name: str, path: Path) -> str:
        def has_ended() -> bool:
            insist(job.refresh)
            return job.progress.state != "running"

        sql, options = QUERIES[name]
        sql = f"COPY ({sql.format(self._dice.choice(self._tables))}) TO '{path}' {options}"
        id = f"copy-{path.name}"
        job = insist(partial(self._submit, db, id, sql))
        if self._dice.random() < 0.25:
            time.sleep(self._dice.uniform(0, 3))
            insist(job.cancel)
        while not (path.exists() or has_ended()):
            wait_until(path.exists, 0.5, 0.001)
        if path.exists() and (complaint := self._differs(name, path)):
            return f"as it appeared, {complaint}"
        wait_until(has_ended, float("inf"), 0.2)
        if job.progress.state == "cancelled" and not path.exists():
            return ""
        if job.progress.state not in ("exact", "cancelled") or not path.exists():
            return f"job {id} is {job.progress.state}: {job.progress.message or 'with no output'}"
        complaint = self._differs(name, path)
        shutil.rmtree(path)
        return complaint

    def _submit(self, db: foresum.Connection, id: str, sql: str) -> foresum.Job:
        """Every attempt names the same job, as a second one would find its destination taken."""
        node = self._dice.choice(self._access.coordinators())
        try:
            node.call("PUT", f"/v1/jobs/{id}", {"sql": sql, "allow_stale": True}, 10)
        except Failure as failure:
            if failure.error in EXCUSED:
                raise foresum.Unavailable(str(failure)) from None
            raise
        return db.job(id)

    def _differs(self, name: str, path: Path) -> str:
        ours, true = f"FROM '{path}/**/*.parquet'", f"FROM true_{name}"
        extra, missing = (
            len(self._duck.sql(f"{a} EXCEPT ALL {b}")) for a, b in ((ours, true), (true, ours))
        )
        return f"{path} has {extra} wrong rows, and lacks {missing}" if extra or missing else ""
