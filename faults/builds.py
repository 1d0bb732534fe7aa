"""Keeps a table's synopses being built anew while nodes fail, and checks that all else is repaired.

The table is dropped and added again and again. It is asked while it is built and afterwards, and
those jobs are checked like any other. Once the faults are over, every build must end, and no table
may stay short of copies of its files or shards.
"""

import itertools
import random
import threading
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import foresum
from faults.beside import PATIENCE, insist
from faults.cluster import Cluster, wait_until
from faults.load import Load
from faults.queries import QUERIES
from faults.raw import Access
from faults.record import Asked, Record

TABLE, COPIED = "rebuilt", "copied"
"""Each file of the second has one original, and the pool must keep a replica of it."""
ASKED_AFTER = 3


class Builder:
    def __init__(self, access: Access, record: Record, load: Load, source: str, seed: int) -> None:
        self._access, self._record, self._load, self._source = access, record, load, source
        self._dice = random.Random(f"{seed} builder")

    def keep_building(self, over: threading.Event) -> None:
        queries = [name for name in self._load.queries if QUERIES[name].kind != "join"]
        with self._access.connect() as db:
            ask = partial(self._load.ask, "builder", db, self._dice, TABLE)
            for seed in itertools.count():
                self._add(db, seed)
                while (build := insist(partial(db.table, TABLE)).info.samples) != "stored":
                    if build == "failed":
                        raise RuntimeError(f"a build failed: {list(_unhealed(db))}")
                    ask(self._dice.choice(queries))
                    if over.wait(1):
                        return  # builds give way to jobs, so this one is awaited after the load
                self._record.add(Asked("Python", "a build", "right"))
                for query in self._dice.sample(queries, ASKED_AFTER):
                    ask(query)
                if over.is_set():
                    return
                with suppress(foresum.NotFound):
                    insist(lambda: db.table(TABLE).drop())

    def _add(self, db: foresum.Connection, seed: int) -> None:
        while True:
            try:
                insist(partial(db.add_table, TABLE, self._source, seed=seed, replace=True))
                return
            except foresum.TableError as error:
                if "only absent workers hold" not in str(error):
                    raise


def add_copied(db: foresum.Connection) -> None:
    db.add_table(COPIED, f"workers:{COPIED}", seed=1, copies=2).wait()


def lay_out_copied(cluster: Cluster, data: Path) -> str:
    """Gives each file to one worker, adds the table, and gives its name."""
    for worker, file in zip(itertools.cycle(cluster.workers), sorted(data.glob("*.parquet"))):
        (folder := cluster.copy_path(worker, "").with_name(COPIED)).mkdir(exist_ok=True)
        (folder / file.name).symlink_to(file)
    with cluster.access.connect() as db:
        add_copied(db)
    return COPIED


def check_repair(access: Access, record: Record) -> None:
    with access.connect() as db:
        wait_until(lambda: not list(_unhealed(db)), PATIENCE, 1)
        left = "; ".join(_unhealed(db))
    record.add(Asked("Python", "the repair of every table", "failed" if left else "right", left))


def _unhealed(db: foresum.Connection) -> Iterator[str]:
    for row in insist(partial(db.system, "tables")):
        lacks = {name: row[name] for name in ("short_files", "short_shards") if row[name]}
        if lacks or row["build"] not in ("stored", "none"):
            yield f"{row['name']} is {row['build']}: {lacks} {row['problem']}"
