"""Keeps a group's line full, while a table in a schema is rebuilt, granted and renamed.

The analyst's group may run one job, and each round submits several at once. Every answer must be
right, and no slot may leak. A queued rebuild must keep a grant unless it draws on another private
column. The reader's earlier job must follow that grant under the table's next name.
"""

import itertools
import threading
import time
from contextlib import suppress
from functools import partial

import foresum
from faults.beside import insist
from faults.cluster import Cluster
from faults.record import Asked, Record

GROUP, ANALYST, READER, SCHEMA = "one_at_a_time", "analyst", "reader", "nightly"
SOURCE, ROWS, AT_ONCE = f"{SCHEMA}.staff", 1000, 4
SLOW = "(SELECT max(hash(range)) AS h FROM range(20000000)) WHERE h > 0"
"""One row, which takes longer than a submit does."""
CLIENT = "the queuer"


class Queuer:
    def __init__(self, cluster: Cluster, record: Record) -> None:
        self._access, self._record = cluster.access, record
        with cluster.access.connect() as db, cluster.access.connect(ANALYST) as own:
            db.set_group(GROUP, users=[ANALYST], running_jobs=1)
            _carry_out(own, f"CREATE SCHEMA {SCHEMA}")
            rows = f"SELECT range AS desk, -range AS pay FROM range({ROWS})"
            _carry_out(own, f"CREATE TABLE {SOURCE} AS {rows}")

    def keep_queuing(self, over: threading.Event) -> None:
        with self._access.connect(ANALYST) as own, self._access.connect(READER) as reader:
            for number in itertools.count():
                self._once(own, reader, number)
                if over.is_set():
                    break

    def _once(self, own: foresum.Connection, reader: foresum.Connection, number: int) -> None:
        draft, table = f"{SCHEMA}.draft_{number}", f"{SCHEMA}.daily_{number}"
        self._rebuild(own, draft, "desk")
        insist(partial(own.grant, draft, READER))
        self._rebuild(own, draft, "desk")
        job = insist(partial(reader.submit, f"SELECT sum(x) FROM {draft}"))
        self._check("a queued rebuild's rows", _value(job), sum(range(ROWS)))

        _carry_out(own, f"ALTER TABLE IF EXISTS {draft} RENAME TO daily_{number}")
        self._check("a grant after a rename", _may_read(reader, job), True)
        self._rebuild(own, table, "pay")
        self._check("a grant after a queued rebuild", _may_read(reader, job), False)
        _carry_out(own, f"DROP TABLE IF EXISTS {table}")

    def _rebuild(self, own: foresum.Connection, table: str, column: str) -> None:
        """Behind other jobs of the group."""
        sums = [f"SELECT sum(desk) + {n} FROM {SOURCE}, {SLOW}" for n in range(AT_ONCE)]
        jobs = [insist(partial(own.submit, sql, reuse=False)) for sql in sums]
        if any(job.progress.awaits == "turn" for job in jobs):
            self._record.add(Asked(CLIENT, "a place in line", "right"))
        _carry_out(own, f"CREATE OR REPLACE TABLE {table} AS SELECT {column} AS x FROM {SOURCE}")
        for more, job in enumerate(jobs):
            self._check("a queued query", _value(job), sum(range(ROWS)) + more)

    def _check(self, what: str, got: object, expected: object) -> None:
        detail = f"{got} for {expected} at {time.monotonic():.3f}"
        self._record.add(Asked(CLIENT, what, "right" if got == expected else "wrong", detail))


def _carry_out(db: foresum.Connection, sql: str) -> None:
    """It is safe to repeat. Only an earlier try, whose outcome is not known, may overtake it."""
    for tries in itertools.count():
        overtaken = (foresum.Fenced, foresum.JobStopped) if tries else ()
        with suppress(foresum.Unavailable, foresum.Refused, *overtaken):
            insist(db.submit(sql).result)
            return
        time.sleep(0.5)


def _value(job: foresum.Job) -> object:
    return insist(job.result)[0][0].as_py()


def _may_read(db: foresum.Connection, job: foresum.Job) -> bool:
    with suppress(foresum.Denied):
        return bool(insist(partial(db.job, job.id)))
    return False
