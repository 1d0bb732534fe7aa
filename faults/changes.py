"""Keeps the files of some tables changing under their jobs, and says what each job may have seen.

Each *edition* differs from the last by one file, which is added, removed or rewritten in one step.
The files are links to the chunks of the other tables, and in a long run they repeat. Each edition
is kept in the record as a folder of such links, which is all that an oracle needs. A snapshot must
count one edition.

One table is pinned. It is refreshed after each change, sometimes only after a while, so that jobs
meet it stale. A job must count the last edition whose refresh was acknowledged before its submit,
or a later one, throughout. It may fail only by naming a file that has changed since that edition.

The others are never refreshed: one is on shared storage, and one on a worker's own disk. Unless a
job says that it is stale, its edition must have every change from before its files were checked,
and from over 30 s before its submit. It may go on with a later edition only if that lacks one of
its files, and may fail only if more files go than a job can move for.
"""

import itertools
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, suppress
from pathlib import Path

import foresum
from faults.raw import Access, Failure
from faults.record import Edition, Record, TableCall

PINNED, SHARED, OWN = TABLES = "changing", "followed", "followed_own"
FILES = 16
FRESH_SECONDS, MOVES = 30, 1000
SPARED = 8
"""A followed file is left alone for so many editions, as a listing is not one instant."""
RETENTION = 0.001
"""The table on a worker's disk declares that its files go at any age, also while that worker is
down. `faults.replicas` has tables that do not, and so may be in doubt."""
STEPS = ["remove", "add", "rewrite"]


class Changer:
    def __init__(
        self, access: Access, record: Record, data: Path, seed: int, table: str, base: Path
    ) -> None:
        """Adds the table, whose folder is in `base`."""
        self._access, self._record, self.table = access, record, table
        self._dice = random.Random(f"{seed} {'changer' if table == PINNED else table}")
        self._folder = base / table
        self._folder.mkdir()
        self._recent: deque[str] = deque(maxlen=0 if table == PINNED else SPARED)
        chunks = sorted(data.glob("*.parquet"))
        self._sources = itertools.cycle(self._dice.sample(chunks, len(chunks)))
        self._names = (f"file-{number:05}.parquet" for number in itertools.count())
        for _ in range(FILES):
            self._link(next(self._names))
        self._keep(0)
        with access.connect() as db:
            source = f"workers:{table}" if table == OWN else str(self._folder)
            options = {"pinned": table == PINNED, "retention": RETENTION if table == OWN else None}
            db.add_table(table, source, seed=1, accept_duplicates=True, **options).wait()
        record.add(Edition(0, "", 0.0, 0.0, refreshed=time.monotonic(), table=table))

    def change(
        self,
        db: foresum.Connection,
        ask: Callable[[str], None],
        ending: threading.Event,
        aim: Callable[[], AbstractContextManager[object]] = nullcontext,
    ) -> None:
        """`ask` runs a query of that name on the table, to its end. Files change inside `aim`."""
        is_sure = True  # that no refresh which was given up can still take effect
        for number, step in enumerate(itertools.cycle(STEPS), 1):
            if ending.wait(self._dice.uniform(2, 8)) and number > len(STEPS):
                return
            present = sorted({path.name for path in self._folder.iterdir()} - {*self._recent})
            name = next(self._names) if step == "add" else self._dice.choice(present)
            with nullcontext() if step == "add" else aim():
                began = time.monotonic()
                (self._folder / name).unlink() if step == "remove" else self._link(name)
                edition = Edition(number, name, began, time.monotonic(), table=self.table)
            self._keep(number)
            if self.table != PINNED:
                self._recent.append(name)
                self._record.add(edition)
                ask("countries")
                ask("one_week")
                continue
            if step != "add" and number % 2:
                ask("countries")
                if self._turns_stale() and is_sure:
                    known = time.monotonic()
                    ask("one_week")  # which prunes most files, and so may well be answered
                    edition.stale = known, time.monotonic()
            is_sure = self._refresh(db)
            edition.refreshed = time.monotonic() if is_sure else None
            self._record.add(edition)
            ask("countries")

    def _link(self, name: str) -> None:
        draft = self._folder.with_name(f"{self.table}-draft")
        draft.symlink_to(next(self._sources))
        draft.rename(self._folder / name)

    def _keep(self, number: int) -> None:
        kept = self._record.edition(self.table, number)
        kept.mkdir(parents=True)
        for path in self._folder.iterdir():
            (kept / path.name).symlink_to(path.readlink())

    def _turns_stale(self) -> bool:
        nodes = itertools.cycle(self._access.coordinators())
        for node in itertools.islice(nodes, 15):
            with suppress(Failure):
                if node.call("GET", f"/v1/tables/{self.table}", timeout=0.5)["stale"]:
                    return True
            time.sleep(0.3)
        return False

    def _refresh(self, db: foresum.Connection) -> bool:
        call = TableCall("refresh", self.table, time.monotonic())
        with self._record.timing(call):
            db.table(self.table).refresh()
        return not call.error


class Editions:
    def __init__(self, record: Record, editions: list[Edition]) -> None:
        self._record, self._all = record, editions

    def possible(self, sent: float, received: float) -> list[Edition]:
        """For a job that was submitted between these times, the newest first."""
        known = (e.number for e in self._all if e.refreshed and e.refreshed < sent)
        return [e for e in self._all[max(known, default=0) :] if e.began < received][::-1]

    def fresh(self, since: float, until: float) -> list[Edition]:
        """Those that the files were in at some time between these, the newest first."""
        known = (e.number for e in self._all if e.changed < since)
        return [e for e in self._all[max(known, default=0) :] if e.began < until][::-1]

    def changed_since(self, edition: Edition, by: float = float("inf")) -> set[str]:
        """Those of its files that had been removed or rewritten by that time."""
        later = {e.file for e in self._all[edition.number + 1 :] if e.changed < by}
        return later & {
            f.name for f in self._record.edition(edition.table, edition.number).iterdir()
        }

    def lost(self, since: float, until: float) -> list[str]:
        """The file of each removal and rewrite between these times."""
        during = (e for e in self._all[1:] if since < e.changed and e.began < until)
        return [e.file for e in during if STEPS[(e.number - 1) % len(STEPS)] != "add"]

    def was_stale(self, sent: float, received: float) -> bool:
        """Whether the table was known to be stale for all that time."""
        return any(e.stale and e.stale[0] < sent and received < e.stale[1] for e in self._all)
