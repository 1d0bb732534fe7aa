"""Mixes writes, renames, drops, sweeps, purges, backups and restores of tables of files.

Each round plants a value in a table, and spreads it by random statements. It may then go back to
a backup from the middle of those. The value is erased, and an operator does what the purge's report
says, one thing at a time. Whenever that is clean, no node's disk, output or synopsis store may have
the value. A node is killed or paused during each backup and purge.

In the end each backup must restore whole, after all the `outputs` have been deleted.
"""

import random
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import count
from pathlib import Path

import pyarrow as pa

import foresum
from faults import backups, inject
from faults.beside import PATIENCE, insist
from faults.cluster import Cluster
from faults.decoding import files_with
from faults.record import ANSWER, Asked, Fault, Record
from faults.schedule import recover

NAMES, STEPS = "abcd", 8
"""So few names that they are soon reused."""
Tables = dict[str, list[str]]
"""The rows of each, in order."""


def settings(out: Path, seed: int) -> str:
    """Litter is swept within seconds for an odd seed, and is left to the purges for an even one."""
    places = f"outputs = ['{out}/outputs']\nsynopsis_store = '{out}/store'"
    return f"planners = 1\nlimits.kept_files_hours = {0.0003 if seed % 2 else 24}\n{places}"


class Keeper:
    def __init__(self, cluster: Cluster, record: Record, db: foresum.Connection, seed: int) -> None:
        self._cluster, self._record, self._db = cluster, record, db
        self._dice, self._numbers = random.Random(f"{seed} keeping"), count()
        self._outputs, self._tables = cluster.folder / "outputs", Tables()
        self._saved: dict[Path, Tables] = {}
        (cluster.folder / "backups").mkdir()

    def play(self, number: int) -> None:
        value, name = f"zz.plant3d{number:03}", f"people_{number}"
        self._do(f"CREATE TABLE {name} USING iceberg AS SELECT unnest(['kept', '{value}']) AS v")
        self._tables[name] = ["kept", value]
        for step in range(STEPS):
            name = self._spread(name)
            if step == STEPS // 2:
                file, then = self._back_up(), name
        if number % 2:
            self._restore(file)
            name = then
        self._do(f"DELETE FROM {name} WHERE v = '{value}'")
        self._tables[name] = [row for row in self._tables[name] if row != value]
        self._erase(name, value)
        self._compare("after a purge")

    def restore_each(self) -> None:
        self._back_up()
        for file in self._saved:
            for folder in self._outputs.iterdir():
                shutil.rmtree(folder)
            self._restore(file)

    def _spread(self, people: str) -> str:
        """One statement. Gives the name that the planted table then has."""
        dice, tables, row = self._dice, self._tables, f"row {next(self._numbers)}"
        source, target = dice.choice([people, *sorted(tables)]), dice.choice(NAMES)
        verb = dice.choice(["create", "create", "insert", "delete", "rename", "drop", "copy"])
        if verb == "create" and (target != people or source == people):
            self._do(f"CREATE OR REPLACE TABLE {target} USING iceberg AS FROM {source}")
            tables[target] = tables[source]
        elif verb == "rename" and target not in tables:
            self._do(f"ALTER TABLE {source} RENAME TO {target}")
            tables[target] = tables.pop(source)
            return target if source == people else people
        elif verb == "drop" and source != people:
            self._drop(source)
        elif verb == "copy":
            self._do(f"COPY (FROM {source}) TO '{self._outputs}/copy-{next(self._numbers)}'")
        elif verb == "delete":
            self._do(f"DELETE FROM {source} WHERE v LIKE 'row %'")
            tables[source] = [each for each in tables[source] if not each.startswith("row ")]
        else:
            self._do(f"INSERT INTO {source} VALUES ('{row}')")
            tables[source] = sorted([*tables[source], row])
        return people

    def _erase(self, name: str, value: str) -> None:
        with self._struck():
            insist(partial(self._db._transport.write, "POST", f"/v1/tables/{name}/purge"))
        deadline = time.monotonic() + PATIENCE
        while not (info := insist(partial(self._db.last_purge, name))).is_clean:
            if time.monotonic() > deadline:
                return self._record.add(Asked("Python", "a purge", "failed", str(info)))
            if info.working or info.absent:
                time.sleep(0.25)
            elif folders := info.stray_folders + info.written_results:
                shutil.rmtree(folders[0], ignore_errors=True)
            elif info.made_tables:
                self._drop(made := self._dice.choice(info.made_tables))
                insist(partial(self._db.purge, made))
        places = [self._cluster.folder / "disks", self._outputs, self._cluster.folder / "store"]
        left = [path for place in places for path in files_with(value, place)]
        said = f"it was clean beside {left[:3]}"
        return self._record.add(Asked("Python", "a purge", "wrong" if left else "right", said))

    def _back_up(self) -> Path:
        file = self._cluster.folder / f"backups/{next(self._numbers):04}.tar"
        with self._struck():
            is_taken = backups.take(self._cluster, self._record, file, last=False)
        if not (is_taken or backups.take(self._cluster, self._record, file, last=True)):
            raise RuntimeError(f"{file} cannot be taken")
        self._saved[file] = dict(self._tables)
        return file

    def _restore(self, file: Path) -> None:
        with inject.killed(self._cluster.coordinators):
            for node in self._cluster.coordinators:
                shutil.rmtree(node.folder)
        recover(self._cluster, self._record)
        with self._cluster.operate("restore", file) as process:
            said = process.communicate()[0]
        if process.returncode:
            raise RuntimeError(f"{file} cannot be restored: {said}")
        self._tables = dict(self._saved[file])
        self._compare(f"from {file.name}")

    def _compare(self, when: str) -> None:
        found = {
            table.name: sorted(self._do(f"FROM {table.name}").column(0).to_pylist())
            for table in insist(self._db.tables)
        }
        said = f"{when}, the tables have {found} in place of {self._tables}"
        self._record.add(
            Asked("Python", ANSWER, "right" if found == self._tables else "wrong", said)
        )

    def _drop(self, name: str) -> None:
        self._do(f"DROP TABLE IF EXISTS {name}")
        self._tables.pop(name, None)

    def _do(self, sql: str) -> pa.Table:
        return self._db.submit(sql, reuse=False).result(PATIENCE)

    @contextmanager
    def _struck(self) -> Iterator[None]:
        node, began = self._dice.choice(self._cluster.nodes), time.monotonic()
        kind, delay = self._dice.choice(["kill", "pause"]), self._dice.uniform(0, 1.5)

        def strike() -> None:
            time.sleep(delay)
            with inject.killed([node]) if kind == "kill" else inject.paused(node.pids()):
                time.sleep(3)

        with ThreadPoolExecutor(1) as thread:
            blow = thread.submit(strike)
            yield
            blow.result()
        self._record.add(Fault(kind, [node.name], began, time.monotonic()))
        recover(self._cluster, self._record)
