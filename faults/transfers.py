"""Reads several tables in one query, while transactions move rows between them and nodes fail.

A lookup and two Iceberg tables hold the same ids between them at every revision. So each answer
must have every id once, whichever client asks, and whether by a view, a join or a statement.
"""

import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from random import Random

import psycopg

import foresum
from faults.beside import PATIENCE, Client, beside
from faults.cluster import Cluster, wait_until
from faults.inject import killed, paused
from faults.raw import Access
from faults.record import ANSWER, Asked, Fault, Record
from faults.schedule import recover

TABLES = {"recent": "", "archive": "USING iceberg", "attic": "USING iceberg"}
IDS, GROUPS = 300, 10
EVERYTHING = " UNION ALL ".join(f"SELECT id FROM {table}" for table in TABLES)
TOTALS = "SELECT count(*) AS n, sum(id) AS total FROM"
QUERIES = {
    "a union": f"{TOTALS} ({EVERYTHING}) u",
    "a view": f"{TOTALS} everything",
    "a join": f"{TOTALS} everything JOIN parities ON parity = id % 2",
    "a statement": f"CREATE OR REPLACE TABLE totals AS {TOTALS} everything",
}
MOVES = 2
"""So many are committed before each fault, and each reader is answered so often."""


def play(cluster: Cluster, record: Record, seed: int, has_faults: bool) -> None:
    _begin(cluster)
    done = dict.fromkeys(("mover", *QUERIES, "Postgres"), 0)

    def repeating(name: str, step: Callable[[Access, Random], str | None]) -> Client:
        def client(over: threading.Event) -> None:
            dice = Random(f"{seed} {name}")
            while not over.wait(dice.uniform(0, 0.2)):
                with suppress(foresum.Unavailable, foresum.Refused, psycopg.OperationalError):
                    lie = step(cluster.access, dice)
                    done[name] += 1
                    if lie is not None:
                        record.add(Asked(name, ANSWER, "wrong" if lie else "right", lie))

        return client

    def go_on() -> None:
        before = dict(done)
        is_done = wait_until(lambda: all(done[n] >= before[n] + MOVES for n in done), PATIENCE)
        record.add(Asked("all", "progress", "right" if is_done else "failed", str(done)))

    steps = {name: partial(_by_python, sql) for name, sql in QUERIES.items()}
    first, worker = cluster.coordinators[0], cluster.workers[0]
    blows = {
        "kill the coordinator": lambda: killed([first]),
        "pause a worker": lambda: paused(worker.pids()),
        "kill the workers": lambda: killed(cluster.workers),
    }
    clients = {"mover": _move, "Postgres": _by_postgres, **steps}
    with beside(record, {name: repeating(name, step) for name, step in clients.items()}):
        go_on()
        for kind, blow in blows.items() if has_faults else ():
            began = time.monotonic()
            with blow():
                time.sleep(2)
            record.add(Fault(kind, [], began, time.monotonic()))
            recover(cluster, record)
            go_on()


def _begin(cluster: Cluster) -> None:
    (parities := cluster.folder / "parities.csv").write_text("parity,name\n0,even\n1,odd\n")
    with cluster.access.connect() as db:
        db.add_table("parities", parities, samples=False)
        for number, (table, using) in enumerate(TABLES.items()):
            ids = f"FROM range({number}, {IDS}, {len(TABLES)}) r(id)"
            db.submit(f"CREATE TABLE {table} {using} AS {ids}").result(PATIENCE)
        db.submit(f"CREATE VIEW everything AS {EVERYTHING}").result(PATIENCE)


def _move(access: Access, dice: Random) -> None:
    """Under SERIALIZABLE, as a commit whose outcome was not known may land during the next."""
    (source, target), group = dice.sample([*TABLES], 2), dice.randrange(GROUPS)
    some = f"FROM {source} WHERE id % {GROUPS} = {group}"
    with closing(access.postgres()) as pg:
        pg.execute(b"BEGIN ISOLATION LEVEL SERIALIZABLE")
        pg.execute(f"INSERT INTO {target} SELECT id {some}".encode())
        pg.execute(f"DELETE {some}".encode())
        pg.execute(b"COMMIT")


def _by_python(sql: str, access: Access, _: Random) -> str:
    with access.connect() as db:
        (row,) = db.submit(sql).result(PATIENCE).to_pylist()
    return _lie(sql, tuple(row.values()))


def _by_postgres(access: Access, dice: Random) -> str:
    sql = QUERIES[dice.choice(["a union", "a view", "a join"])]
    with closing(access.postgres()) as pg:
        return _lie(sql, pg.execute(sql.encode()).fetchall()[0])


def _lie(sql: str, row: tuple[object, ...]) -> str:
    due = IDS, sum(range(IDS))
    return "" if row == due else f"`{sql}` gave {row} in place of {due}"
