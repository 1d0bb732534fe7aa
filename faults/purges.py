"""Plants a value in a table, erases it and purges the table, again and again among the faults.

Each purge must end, by the time that jobs have once the faults are over. The value must then be in
no node's folder, in no new backup and in no answer, and the jobs that had read it must be gone.
Only a node whose disk or packs were put back from earlier, after the purge began, may have it.
The other rows must all be in the next answer, and in a fresh one once the faults are over.
"""

import itertools
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from faults import backups
from faults.beside import insist
from faults.cluster import Cluster
from faults.decoding import holds
from faults.freshness import await_fresh
from faults.record import Asked, Fault, Finding, Purged, Record

TABLE, PLANTED = "people", "zz.plant3d@example.com"
FILES, ROWS = 4, 30_000
SPREADING = [
    f"SELECT email, sum(spend) FROM {TABLE} GROUP BY 1",
    f"SELECT sum(spend) FROM {TABLE} WHERE email = '{PLANTED}'",
    f"FROM {TABLE} ORDER BY spend DESC LIMIT 5",
    f"SELECT max(email) FROM {TABLE} WHERE spend > (SELECT avg(spend) FROM {TABLE})",
]
"""Into answers and a query's text. The last is still running as the purge begins."""
PUT_BACK = {"old disk", "old packs"}


class Purger:
    def __init__(self, cluster: Cluster, record: Record) -> None:
        self._cluster, self._record, self._folder = cluster, record, cluster.folder / TABLE
        self._held: dict[tuple[Path, int, int], bool] = {}
        """Whether each file has the value, by its path, size and change time."""
        self._folder.mkdir()
        for number in range(FILES):
            self._write(number, is_planted=False)
        with cluster.access.connect() as db:
            db.add_table(TABLE, str(self._folder), seed=1).wait()

    def keep_purging(self, over: threading.Event) -> None:
        with self._cluster.access.connect() as db:
            for number in itertools.count():
                self._record.add(self._once(db, number, over))
                if over.is_set():
                    break
            for answer in await_fresh(db, self._record, SPREADING[0]):
                self._record.add(compare(answer.values, self._folder))

    def _once(self, db: foresum.Connection, number: int, over: threading.Event) -> Purged:
        self._write(number % FILES, is_planted=True)
        insist(lambda: db.table(TABLE).refresh())
        jobs = [insist(partial(db.submit, sql)) for sql in SPREADING[:-1]]
        for job in jobs:
            insist(partial(job.result, allow_stale=True))
        before = self._places()
        jobs.append(insist(lambda: db.submit(SPREADING[-1])))
        self._write(number % FILES, is_planted=False)

        sent, info = time.monotonic(), insist(lambda: db.purge(TABLE))
        while info.working or info.absent:
            time.sleep(0.25)
            info = insist(lambda: db.last_purge(TABLE))
        ended, places = time.monotonic(), self._places()
        purged = Purged(sent, ended, time.monotonic(), before, places)

        for job in jobs:
            with suppress(foresum.NotFound):
                insist(job.refresh)
                purged.left.append(f"job {job.id}")
        answer = insist(lambda: db.submit(SPREADING[0]).result(allow_stale=True))
        purged.left += ["a new answer"] * (PLANTED in answer["email"].to_pylist())
        self._record.add(compare(answer, self._folder))
        file = self._cluster.folder / f"purged-{number:04}.tar"
        while not backups.take(self._cluster, self._record, file, over.is_set()):
            time.sleep(1)
        purged.left += ["a new backup"] * holds(file.read_bytes(), PLANTED.encode())
        file.unlink()
        return purged

    def _write(self, number: int, is_planted: bool) -> None:
        """The value is the greatest address, and is in the rows that weigh most."""
        dice, planted = np.random.default_rng(number), 300 * is_planted
        emails = [f"person{n}@example.com" for n in dice.integers(5000, size=ROWS)]
        columns = {
            "email": emails + [PLANTED] * planted,
            "spend": dice.integers(1000, size=ROWS).tolist() + [10**6] * planted,
            "noise": dice.random(ROWS + planted),
        }
        pq.write_table(pa.table(columns), draft := self._folder / ".draft")
        draft.rename(self._folder / f"{number}.parquet")

    def _places(self) -> dict[str, list[str]]:
        """The files that hold the value, by node."""
        places: dict[str, list[str]] = {}
        for node in self._cluster.nodes:
            for path in node.files():
                with suppress(FileNotFoundError):
                    key = path, (status := path.stat()).st_size, status.st_ctime_ns
                    if key not in self._held:
                        self._held[key] = holds(path.read_bytes(), PLANTED.encode())
                    if self._held[key]:
                        places.setdefault(node.name, []).append(str(path.relative_to(node.folder)))
        return places


def compare(answer: pa.Table, folder: Path) -> Asked:
    """An answer to the first of `SPREADING`, with DuckDB's over the files that are left."""
    with duckdb.connect(config={"threads": 1, "async_threads": 0}) as duck:
        truth = duck.read_parquet(f"{folder}/*.parquet").query(TABLE, SPREADING[0]).fetchall()
    rows = [tuple(row.values()) for row in answer.to_pylist()]
    is_right, detail = sorted(rows) == sorted(truth), f"{len(rows)} rows for DuckDB's {len(truth)}"
    return Asked("Python", "an answer after a purge", "right" if is_right else "wrong", detail)


def judge(events: Sequence[object], met: Counter[str]) -> Iterator[Finding]:
    faults = [event for event in events if isinstance(event, Fault)]
    for purge in (event for event in events if isinstance(event, Purged)):
        when = f"after the purge that ended at {purge.ended:.3f}"
        during = [f for f in faults if purge.sent < f.ended and f.began < purge.searched + 1]
        excused = {node for fault in during if fault.kind in PUT_BACK for node in fault.nodes}
        for node, paths in purge.places.items():
            if node not in excused:
                yield "purges", f"{when}, its value is in {paths[:3]} on {node}"
        yield from (("purges", f"{when}, its value is in {place}") for place in purge.left)
        met["purged a value that was on disk"] += bool(purge.before)
        met["purged under a fault"] += any(fault.began < purge.ended for fault in during)
