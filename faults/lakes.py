"""Deletes, updates and renames in lakes while nodes fail, and checks the answers after each commit.

Delta Lake's rows are deleted by vectors, and Iceberg's by positions or by vectors. Once a refresh
is acknowledged, every answer must be DuckDB's over the rows that the lake's own library reads. Each
file's first row is an extreme one, so a synopsis that still counted it would show.
"""

import itertools
import threading
from functools import partial

import duckdb
import numpy as np
import pyarrow as pa

import foresum
from faults.beside import insist
from faults.cluster import Cluster, wait_until
from faults.record import Asked, Record
from tests.tables.deleting import LAKES

FILES, ROWS = 6, 10_000
QUERIES = {
    "totals": "SELECT kind, count(*), count(b), sum(a), max(b) FROM {0} GROUP BY 1 ORDER BY 1",
    "drill-down": "SELECT count(DISTINCT user_id), sum(a * b), max(a) FROM {0} WHERE a % 7 <> b",
    "window": "SELECT count(step), sum(step) FROM "
    "(SELECT a - lag(a) OVER (PARTITION BY user_id ORDER BY serial) AS step FROM {0})",
}


class Editor:
    def __init__(self, cluster: Cluster, record: Record, mode: str, seed: int) -> None:
        """Makes a lake of one of the modes in `LAKES`, and adds it as a table."""
        self._access, self._record, self._table = cluster.access, record, f"lake_{mode}"
        self._dice = np.random.default_rng([seed, list(LAKES).index(mode)])
        self._lake = LAKES[mode](cluster.folder / self._table, self._rows(0).schema, mode)
        for _ in range(FILES):
            self._append()
        with self._access.connect() as db:
            db.add_table(self._table, self._lake.source, seed=1).wait()

    def keep_editing(self, over: threading.Event) -> None:
        edits = [self._delete, self._update, self._update, self._rename]
        with self._access.connect() as db:
            table = partial(insist, partial(db.table, self._table))
            for number in itertools.count():
                if over.is_set() and number:
                    return
                edits[self._dice.integers(len(edits))]()
                insist(lambda: table().refresh())
                self._check(db, reuse=True)
                wait_until(lambda: table().info.samples == "stored", 5, 0.5)
                self._check(db, reuse=False)

    def _check(self, db: foresum.Connection, reuse: bool) -> None:
        duck = duckdb.connect(config={"threads": 1, "async_threads": 0}).register(
            self._table, self._lake.truth()
        )
        texts = [sql.format(self._table) for sql in QUERIES.values()]
        jobs = [insist(partial(db.submit, sql, reuse=reuse)) for sql in texts]
        for name, sql, job in zip(QUERIES, texts, jobs, strict=True):
            rows = insist(partial(job.result, allow_stale=True)).to_pylist()
            is_right = [tuple(row.values()) for row in rows] == duck.sql(sql).fetchall()
            outcome = "right" if is_right else "wrong"
            self._record.add(Asked("Python", f"a lake's {name}", outcome, f"job {job.id}: {sql}"))
            if name == "window" and is_right:
                route = "fragments" if insist(job.snapshot).manifest.fragments else "a lookup"
                self._record.add(Asked(route, "a lake's window", outcome))

    def _rows(self, number: int) -> pa.Table:
        dice = self._dice
        columns = {
            "serial": np.arange(ROWS) + number * ROWS,
            "user_id": dice.integers(ROWS, size=ROWS),
            "kind": ["doomed", *dice.choice(["view", "click", "sale"], ROWS - 1).tolist()],
            "a": [10**9, *dice.integers(1000, size=ROWS - 1).tolist()],
            "b": pa.array(dice.integers(900, size=ROWS), mask=dice.random(ROWS) < 0.1),
        }
        return pa.table(columns)

    def _append(self) -> None:
        self._lake.append(self._rows(len(self._lake.files)), row_group_size=4000)

    def _delete(self) -> None:
        """Takes a few rows of one file, and half or all of another's."""
        dice, deleted = self._dice, {}
        files = dice.choice(len(self._lake.files), 2, replace=False).tolist()
        for number, share in zip(files, [0.001, dice.choice([0.5, 1])], strict=True):
            deleted[number] = {0, *np.flatnonzero(dice.random(ROWS) < share).tolist()}
        self._lake.delete(deleted)

    def _update(self) -> None:
        self._delete()
        self._append()

    def _rename(self) -> None:
        self._lake.rename({"a": "b", "b": "a"})
