"""Races INSERTs and DELETEs on two tables, with a fault at each step of their commits.

The rounds are those of `faults.commits`, but all the writes go to one lookup and one Iceberg table,
and others race them while the fault lasts. Each write has its own rows. So none may be lost, come
twice or come back, whatever the others do. In the end pyiceberg must read the same rows, and the
files that no table has must have gone.
"""

import threading
import time
from dataclasses import dataclass
from functools import partial
from itertools import count, product
from random import Random
from typing import Any, Literal

from pyarrow import fs
from pyiceberg.table import StaticTable

import foresum
from faults import commits
from faults.beside import PATIENCE, insist
from faults.cluster import wait_until
from faults.record import ANSWER, MISS, Asked, Fault
from faults.told import Rows, Write, around

LOOKUP, FILES = "small", "large"
SETTINGS = "limits.kept_files_hours = 0.0003\nlimits.unready_jobs_per_user = 500\n"
KINDS = INSERT, DELETE, SWAP = "an INSERT", "a DELETE", "a DELETE and an INSERT"
STEPS = {
    LOOKUP: around("record", "commit"),
    FILES: around("open", "record", "snapshot", "survey", "commit"),
}
ROWS, RACERS, CARRIED = 5, 2, 2
IN_TURN = "in turn"


@dataclass(eq=False)
class Edit(Write):
    """Its rows have its name for a tag. `k` is 0 in those from before it, and 1 in its own."""

    table: str = LOOKUP

    def __post_init__(self) -> None:
        self.due = [] if self.kind == DELETE else [(n, 1) for n in range(ROWS)]

    @property
    def old(self) -> Rows:
        return [] if self.kind == INSERT else [(n, 0) for n in range(ROWS)]

    def _sql(self) -> str:
        insert = f"INSERT INTO {self.table} SELECT '{self.name}', range, 1 FROM range({ROWS})"
        delete = f"DELETE FROM {self.table} WHERE tag = '{self.name}'"
        return {INSERT: insert, DELETE: delete, SWAP: f"{delete}; {insert}"}[self.kind]

    def _table(self, db: foresum.Connection) -> Rows:
        return _read(db, f"SELECT n, k FROM {self.table} WHERE tag = '{self.name}'")


def drawn(name: str, table: str, kind: str, step: str, dice: Random) -> Edit:
    is_python = kind != SWAP and dice.random() < 0.5
    return Edit(name, kind, step, "Python" if is_python else "Postgres", None, table=table)


class Rounds(commits.Rounds):
    def begin(self, db: foresum.Connection) -> None:
        for table, using in (LOOKUP, ""), (FILES, "USING iceberg"):
            db.submit(f"CREATE TABLE {table} (tag TEXT, n BIGINT, k BIGINT) {using}").result()
        self._db, self._racers = db, count()

    def judge(self, db: foresum.Connection) -> None:
        super().judge(db)
        theirs = self._by_pyiceberg(db).scan().to_arrow().to_pylist()
        is_same = sorted(tuple(row.values()) for row in theirs) == _read(db, f"FROM {FILES}")
        outcome: Literal["wrong", "right"] = "right" if is_same else "wrong"
        self._record.add(Asked("pyiceberg", ANSWER, outcome, f"it read {len(theirs)} rows"))

    def _aimed(self, db: foresum.Connection) -> list[Write]:
        places = [(table, kind, step) for table in STEPS for kind in KINDS for step in STEPS[table]]
        edits = [drawn(f"aimed_{next(self._numbers)}", *place, self._dice) for place in places]
        self._fill(edits)
        return [*edits]

    def _fill(self, edits: list[Edit]) -> None:
        """With the rows that are to be deleted. Some share a file, and some have their own."""
        for table in STEPS:
            tags = [edit.name for edit in edits if edit.table == table and edit.old]
            for some in filter(None, (tags[::3], tags[1::3], tags[2::3])):
                rows = f"SELECT tag, range, 0 FROM unnest({some}) t(tag), range({ROWS})"
                self._db.submit(f"INSERT INTO {table} {rows}").result(PATIENCE)

    def _racing(self) -> list[list[Edit]]:
        def racer(table: str) -> Edit:
            name = f"racer_{next(self._racers)}"
            return drawn(name, table, self._dice.choice(KINDS), "", self._dice)

        lines = [[racer(table) for _ in range(12)] for table in STEPS for _ in range(RACERS)]
        self._fill([edit for line in lines for edit in line])
        return lines

    def _strike(self, kind: str, writes: list[Write]) -> None:
        def race(edits: list[Edit]) -> None:
            for edit in edits:
                if not over.is_set():
                    self._writes[edit] = kind
                    edit.start(self.cluster.access, False).join(2 * PATIENCE)

        over, lines = threading.Event(), self._racing()
        threads = [threading.Thread(target=race, args=[line], daemon=True) for line in lines]
        for thread in threads:
            thread.start()
        super()._strike(kind, writes)
        self._ending = over, threads

    def play(self, db: foresum.Connection, kind: str) -> None:
        super().play(db, kind)
        over, threads = self._ending
        over.set()
        for thread in threads:
            thread.join(2 * PATIENCE)

    def _staged(self) -> list[str]:
        """The data files that the table does not have, but for those of failed transactions."""
        for job in insist(partial(self._db.jobs, limit=10_000)):
            if job.progress.state == "exact" and job.request.sql.startswith(("INSERT", "DELETE")):
                insist(job.delete)
        needed = {task.file.file_path for task in self._by_pyiceberg(self._db).scan().plan_files()}
        objects = self._store.get_file_info(fs.FileSelector(commits.BUCKET, True, True))
        paths = [*map(str, self.outputs.rglob("*")), *(f"s3://{each.path}" for each in objects)]
        return [path for path in paths if path.endswith(".parquet") and path not in needed]

    def _by_pyiceberg(self, db: foresum.Connection) -> StaticTable:
        settings = self.relay.environment
        properties = {
            "s3.endpoint": settings["AWS_ENDPOINT_URL_S3"],
            "s3.access-key-id": settings["AWS_ACCESS_KEY_ID"],
            "s3.secret-access-key": settings["AWS_SECRET_ACCESS_KEY"],
            "s3.region": "us-east-1",
        }
        return StaticTable.from_metadata(insist(partial(db.table, FILES)).info.source, properties)


class RoundsInTurn(Rounds):
    """One INSERT is aimed at a time. It keeps its turns, and carries others in its commit."""

    def begin(self, db: foresum.Connection) -> None:
        (self._marks / IN_TURN).touch()
        super().begin(db)

    def play(self, db: foresum.Connection, kind: str) -> None:
        for place in product(STEPS, around("commit")):
            self._place, self._lines = place, super()._racing()  # while the tables are free
            super().play(db, kind)
            for edit, thread in self._carried.items():
                thread.join(2 * PATIENCE)
                if edit.told != "unknown":
                    edit.look(db)
                self._writes[edit] = kind

    def _racing(self) -> list[list[Edit]]:
        return self._lines

    def _aimed(self, db: foresum.Connection) -> list[Write]:
        return [self._insert(f"aimed_{next(self._numbers)}")]

    def _insert(self, name: str) -> Edit:
        table, step = self._place
        return Edit(name, INSERT, step, "Postgres", None, table=table)

    def _send(self, write: Write) -> threading.Thread:
        def await_sharers(count: int) -> None:
            sign = self._marks / f"{write.name}.shared by {count}"
            if not wait_until(sign.exists, PATIENCE / 3):
                self._record.add(Fault(f"{MISS}a commit of {count}", [], began, began))

        (mark := self._marks / write.name).write_text(IN_TURN)
        began, thread = time.monotonic(), write.start(self.cluster.access, True)
        await_sharers(1)
        others = [self._insert(f"carried_{next(self._racers)}") for _ in range(CARRIED)]
        self._carried = {edit: edit.start(self.cluster.access, True) for edit in others}
        await_sharers(1 + CARRIED)
        (draft := self._marks / "draft").write_text(write.step)
        draft.rename(mark)
        return thread


def _read(db: foresum.Connection, sql: str) -> list[tuple[Any, ...]]:
    return sorted(tuple(row.values()) for row in db.submit(sql).result(PATIENCE).to_pylist())
