"""Aims faults at the one commit of a job that ends at once, and checks what its client was given.

In a round, a query of each client waits at each step of that commit. One fault then strikes them
all. Each answer has the time of its submit, so no two attempts give the same one. A client that got
an answer must find it again, in its only job, and the audit log must have the query and the read.
"""

import re
import threading
import time
from collections.abc import Callable
from contextlib import closing
from copy import copy
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import count, product
from random import Random
from typing import Any

import psycopg

import foresum
from faults.beside import PATIENCE, insist
from faults.cluster import Cluster, wait_until
from faults.commits import BLOWS
from faults.raw import Access, Failure
from faults.record import ANSWER, MISS, Asked, Fault, Record
from faults.schedule import recover

KINDS = [kind for kind in BLOWS if "coordinator" in kind and "disk" not in kind]
KINDS += ["kill the gateways", "kill all nodes", "pause its ledger"]
STEPS = "before hold", "after hold", "before record", "after record"
"""See `plants/waypoints.py`."""
TABLE, UPLOAD = "answered", "one_row"
QUERIES = (
    f"SELECT epoch_us(now()) + n AS {{}} FROM {UPLOAD}",
    f"SELECT epoch_us(now()) + count(*) AS {{}} FROM {TABLE} WHERE ts < '1970-01-01'",
)


def _by_python(access: Access, name: str, sql: str) -> int:
    with access.connect() as db:
        return int(db.query(sql).values[0][0].as_py())


def _by_postgres(access: Access, name: str, sql: str) -> int:
    with closing(access.postgres()) as pg:
        return int(pg.execute(sql.encode()).fetchall()[0][0])


def _by_http(access: Access, name: str, sql: str) -> int:
    """It repeats its call at each coordinator in turn, and soon, so that attempts overlap."""
    fronts, deadline = access.coordinators(), time.monotonic() + PATIENCE
    for turn in count():
        try:
            job = fronts[turn % len(fronts)].call(
                "PUT", f"/v1/jobs/{name}?snapshot=true", {"sql": sql}, timeout=2
            )
            if snapshot := job.get("snapshot"):
                return int(snapshot["columns"][0]["values"][0])
        except Failure:
            if time.monotonic() > deadline:
                raise
        time.sleep(0.2)
    raise AssertionError


CLIENTS: dict[str, Callable[[Access, str, str], int]] = {
    "Python": _by_python,
    "Postgres": _by_postgres,
    "HTTP": _by_http,
}


@dataclass(eq=False)
class Question:
    name: str
    client: str
    step: str
    sql: str
    answer: int | None = None
    error: str = ""
    thread: threading.Thread = field(init=False)

    def start(self, access: Access) -> None:
        def ask() -> None:
            try:
                self.answer = CLIENTS[self.client](access, self.name, self.sql.format(self.name))
            except (foresum.Error, psycopg.Error, Failure) as error:
                self.error = repr(error)

        self.thread = threading.Thread(target=ask, daemon=True)
        self.thread.start()

    def lie(self, jobs: list[foresum.Job], log: list[dict[str, Any]]) -> str:
        own = [job for job in jobs if re.search(rf"\b{self.name}\b", job.request.sql)]
        if len(own) > 1:
            return f"it has {len(own)} jobs"
        if self.answer is None:  # only a Postgres client cannot go to another coordinator
            return "" if self.client == "Postgres" and self.error else f"no answer: {self.error}"
        if not own:
            return "its answer was acknowledged, and its job is lost"
        if (kept := insist(partial(own[0].result, PATIENCE))[0][0].as_py()) != self.answer:
            return f"it was given {self.answer}, and its job has {kept}"
        actions = {row["action"] for row in log if row["job"] == own[0].id}
        return "" if actions >= {"query", "read"} else f"the audit log has only {sorted(actions)}"


class Rounds:
    def __init__(self, cluster: Cluster, record: Record, seed: int) -> None:
        self.cluster, self.first = cluster, cluster.coordinators[0]
        self._record, self._dice, self._numbers = record, Random(seed), count()
        self._marks, self._asked = cluster.folder / "waypoints", dict[Question, str]()
        self._marks.mkdir()

    def play(self, kind: str) -> None:
        access, began = self.cluster.access, time.monotonic()
        questions = [
            Question(f"aimed_{next(self._numbers)}", *each)
            for each in product(CLIENTS, STEPS, QUERIES)
        ]
        for each in questions:
            (self._marks / each.name).write_text(each.step)
            is_loyal = each.client == "Python" and self._dice.random() < 0.5
            each.start(replace(access, url=access.url.partition(",")[0]) if is_loyal else access)
            if not wait_until((self._marks / f"{each.name}.reached").exists, PATIENCE / 3, 0.005):
                self._record.add(Fault(f"{MISS}{each.step}, for `{kind}`,", [], began, began))
        with BLOWS[kind].strike(self):  # type: ignore[arg-type]
            self._release([each for each in questions if self._dice.random() < 0.7])
            time.sleep(BLOWS[kind].seconds)
        self._release(questions)
        self._record.add(Fault(kind, [self.first.name], began, time.monotonic()))
        recover(self.cluster, self._record)
        deadline = time.monotonic() + PATIENCE
        for each in questions:
            each.thread.join(max(0.0, deadline - time.monotonic()))
            self._asked[copy(each)] = kind  # as it stands, should its client have hung

    def judge(self, db: foresum.Connection) -> None:
        log = insist(partial(db.audit, limit=100_000)).to_pylist()  # before it reads any job itself
        jobs = insist(partial(db.jobs, limit=100_000))
        for each, fault in self._asked.items():
            lie = each.lie(jobs, log)
            what = f"{each.name} met `{fault}` {each.step}, and {lie or each.error}"
            self._record.add(Asked(each.client, ANSWER, "wrong" if lie else "right", what))

    def _release(self, questions: list[Question]) -> None:
        for each in questions:
            (self._marks / each.name).unlink(missing_ok=True)
