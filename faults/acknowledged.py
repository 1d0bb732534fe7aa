"""Clients of the writes that a reply vouches for, for faults that come at any moment.

They are those of `faults.answers`, `faults.edits` and `faults.announced`, but need no hook in the
nodes and no sight of their disks. Each writes until the faults are over and it has had a reply,
and then looks at every write again.
"""

import os
import threading
import time
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import count
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from faults import answers, edits
from faults.beside import PATIENCE, Client, insist
from faults.cluster import wait_until
from faults.raw import Access
from faults.record import Asked, Record

ANNOUNCED, ROWS, KEPT_SECONDS = "announced", 100, 8
PASSING = "Unavailable", "Refused", "Stale"


def clients(
    access: Access, record: Record, workers: int, has_files: bool, seed: int
) -> dict[str, Client]:
    """`has_files` says that the workers share a folder for Iceberg tables."""
    tables = {edits.LOOKUP: ""} | ({edits.FILES: "USING iceberg"} if has_files else {})
    with access.connect() as db:
        db.add_table(answers.TABLE, "workers:logs", samples=False, rollups=False)
        db.upload(answers.UPLOAD, {"n": [0]}, private=False)
        for table, using in tables.items():
            db.submit(f"CREATE TABLE {table} (tag TEXT, n BIGINT, k BIGINT) {using}").result()
        if not wait_until(partial(_add_announced, db), PATIENCE):
            raise RuntimeError(f"{ANNOUNCED} cannot be added")
    steps = {f"asker_{client.lower()}": partial(_ask, client) for client in answers.CLIENTS}
    steps |= {f"editor_{table}_{n}": partial(_edit, table) for table in tables for n in range(2)}
    steps |= {f"announcer_{n}": partial(_announce, n) for n in range(workers)}
    return {
        name: partial(step, name, access, record, Random(f"{seed} {name}"))
        for name, step in steps.items()
    }


def _add_announced(db: foresum.Connection) -> bool:
    """It fails if a file is deleted as it is read."""
    source = f"workers:{ANNOUNCED}/*.parquet"
    with suppress(foresum.TableError):
        table = db.add_table(
            ANNOUNCED, source, follow="announced", copies=2, replace=True, samples=False
        )
        table.announce(remove=f"{ANNOUNCED}/*-*")
        return True
    return False


def _in_any_order(access: Access, dice: Random) -> Access:
    """A Postgres client goes only to the first."""
    scheme, _, hosts = access.url.partition("://")
    dice.shuffle(order := hosts.split(","))
    return replace(access, url=f"{scheme}://{','.join(order)}")


def _note(record: Record, client: str, what: str, lie: str) -> None:
    record.add(Asked(client, what, "wrong" if lie else "right", lie))


def _ask(
    client: str, name: str, access: Access, record: Record, dice: Random, over: threading.Event
) -> None:
    asked = list[answers.Question]()
    while not over.wait(dice.uniform(0, 1)) or not any(each.answer for each in asked):
        sql = dice.choice(answers.QUERIES)
        asked.append(each := answers.Question(f"{name}_{len(asked)}", client, "", sql))
        each.start(_in_any_order(access, dice))
        each.thread.join()
    with access.connect() as db:
        log = insist(partial(db.audit, limit=100_000)).to_pylist()
        jobs = [job for job in insist(partial(db.jobs, limit=100_000)) if name in job.request.sql]
        for each in (each for each in asked if not each.error.startswith(PASSING)):
            what, lie = "no answer" if each.error else "a brief answer", each.lie(jobs, log)
            _note(record, client, what, lie and f"{each.name}: {lie}")


def _edit(
    table: str, name: str, access: Access, record: Record, dice: Random, over: threading.Event
) -> None:
    done = list[edits.Edit]()
    with access.connect() as db:
        for number in count():
            if over.wait(dice.uniform(0, 1)) and any(each.told == "done" for each in done):
                break
            edit = edits.drawn(f"{name}_{number}", table, dice.choice(edits.KINDS), "", dice)
            if edit.old:
                rows = f"SELECT '{edit.name}', range, 0 FROM range({edits.ROWS})"
                try:
                    db.submit(f"INSERT INTO {table} {rows}").result(PATIENCE)
                except (foresum.Unavailable, foresum.Refused):
                    continue
            edit.start(_in_any_order(access, dice), False).join()
            if edit.told != "unknown":
                edit.look(db)
            done.append(edit)
        rows = f"SELECT * FROM {table} WHERE tag LIKE '{name}%' ORDER BY ALL"
        left = insist(lambda: db.submit(rows, reuse=False).result(PATIENCE)).to_pylist()
    for edit in done:
        edit.seen.append([(row["n"], row["k"]) for row in left if row["tag"] == edit.name])
        lie = edit.lie() and f"{edit.name} {edit.lie()}"
        _note(record, edit.client, f"{edit.kind} of {table}: {edit.told}", lie)


def drop_files(data: Path, worker: int) -> None:
    """Beside a worker, until that ends: a file each second, never synced and soon deleted.

    So a file that was announced outlives a power cut only by its replicas.
    """
    parent, folder = os.getppid(), data / ANNOUNCED
    while os.getppid() == parent:
        second = int(time.time())
        if not (path := data / _path(worker, second)).exists():
            write_file(folder / "draft", worker, second)
            (folder / "draft").rename(path)
        for old in folder.glob(f"{worker}-*"):
            if int(old.stem.partition("-")[2]) < second - KEPT_SECONDS:
                old.unlink()
        time.sleep(0.2)


def write_file(path: Path, worker: int, second: int) -> None:
    path.parent.mkdir(exist_ok=True)
    pq.write_table(pa.table({"worker": [worker] * ROWS, "second": [second] * ROWS}), path)


def _path(worker: int, second: int) -> str:
    return f"{ANNOUNCED}/{worker}-{second}.parquet"


def _announce(
    worker: int, name: str, access: Access, record: Record, dice: Random, over: threading.Event
) -> None:
    """It knows the files' names by the clock, and must be within a few seconds of the worker's."""
    counts: dict[int, int] = {}
    """The rows that each must have. One whose last call had no clear reply is left out."""
    sql = f"SELECT second, count(*) FROM {ANNOUNCED} WHERE worker = {worker} AND sin(second) < 2"
    with access.connect() as db:
        table = insist(partial(db.table, ANNOUNCED))
        while not (over.is_set() and counts):
            time.sleep(dice.uniform(1, 3))
            kept = [second for second, rows in counts.items() if rows]
            with suppress(foresum.Unavailable, foresum.Refused, foresum.TableError):
                if len(kept) > 1 and dice.random() < 0.2:
                    del counts[second := dice.choice(kept)]
                    table.announce(remove=[_path(worker, second)])
                    counts[second] = 0
                elif (second := int(time.time()) - 1) not in counts:
                    table.announce(_path(worker, second))
                    counts[second] = ROWS
        rows = insist(lambda: db.submit(f"{sql} GROUP BY 1", reuse=False).result(PATIENCE))
    found = dict(zip(*rows.to_pydict().values(), strict=True))
    for second, due in (dict.fromkeys(found, ROWS) | counts).items():
        what = "a file with no reply" if second not in counts else f"a file of {due} rows"
        lie = f"{_path(worker, second)} has {found.get(second, 0)}" * (found.get(second, 0) != due)
        _note(record, "an announcer", what, lie)
