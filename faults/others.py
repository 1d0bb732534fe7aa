"""Clients that ask for rows, joins and windows, through Python and through the Postgres protocol.

Only exact answers are asked for, and each is compared with DuckDB's as it comes. The files never
change, so one that is stale because no worker could list them must be right too.
"""

import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import duckdb
import psycopg
import pyarrow as pa

import foresum
from faults.beside import beside, insist
from faults.raw import Access
from faults.record import Asked, Record

Rows = list[tuple[Any, ...]]

SCREENS = pa.table({"device": ["tv", "mobile", "desktop"], "inches": [55, 6, 24]})
QUERIES = {
    "newest rows": "SELECT auction_id, user_id FROM {} ORDER BY ts DESC, auction_id LIMIT 500",
    "filtered rows": "SELECT auction_id, country FROM {} WHERE clicked ORDER BY 1, 2",
    "busy users": "SELECT user_id, count(*), sum(latency_ms) FROM {} GROUP BY 1 "
    "HAVING count(*) > 20 ORDER BY 1",
    "medians": "SELECT publisher_id, median(latency_ms) FROM {} GROUP BY 1 ORDER BY 1",
    "a lookup join": "SELECT inches, count(*), sum(price_micros) FROM {} "
    "JOIN screens USING (device) GROUP BY 1 ORDER BY 1",
}
JOINS = {
    "a large join": "SELECT a.device, count(b.ts), sum(a.price_micros - b.price_micros) "
    "FROM {0} a FULL JOIN {0} b ON a.auction_id = b.auction_id + 1 AND b.won GROUP BY 1 ORDER BY 1",
    "a rare side's join": "SELECT c.region, count(*), sum(epoch_us(c.ts) - epoch_us(e.ts)) "
    "FROM {0} c ASOF JOIN {0} e ON c.user_id = e.user_id AND c.ts > e.ts WHERE c.clicked "
    "GROUP BY 1 ORDER BY 1",
    "sessions": "SELECT user_id, count_if(gap > INTERVAL 30 MINUTE) FROM (SELECT user_id, "
    "ts - lag(ts) OVER (PARTITION BY user_id ORDER BY ts) AS gap FROM {0}) GROUP BY 1 ORDER BY 1",
    "sessions by day": "SELECT ts::DATE, count_if(gap > INTERVAL 30 MINUTE) FROM (SELECT ts, "
    "ts - lag(ts) OVER (PARTITION BY user_id ORDER BY ts) AS gap FROM {0}) GROUP BY 1 ORDER BY 1",
}
"""These run as graphs of fragments."""
PASSING = ("08", "53000", "54000", "57P")
"""How the SQLSTATEs begin that a client must expect while faults are on."""


def chosen_queries(others: bool, joins: bool) -> dict[str, str]:
    return (QUERIES if others else {}) | (JOINS if joins else {})


@contextmanager
def other_clients(
    access: Access,
    record: Record,
    data: Path,
    tables: list[str],
    seed: int,
    queries: dict[str, str] = QUERIES,
) -> Iterator[None]:
    """The faults belong inside the block."""
    duck = duckdb.connect(config={"threads": 2, "async_threads": 0})
    duck.register("screens", SCREENS)
    files = f"read_parquet('{data}/*.parquet')"
    truths = {name: duck.sql(sql.format(files)).fetchall() for name, sql in queries.items()}
    with access.connect() as db:
        db.upload("screens", SCREENS, private=False)

    def keep_asking(
        client: str, ask: Callable[[Access, str], Rows | None], over: threading.Event
    ) -> None:
        dice, has_answer = random.Random(f"{seed} {client}"), False
        while not (over.is_set() and has_answer):
            time.sleep(dice.uniform(0, 1))
            name = dice.choice(list(queries))
            if (rows := ask(access, queries[name].format(dice.choice(tables)))) is not None:
                has_answer = True
                record.add(Asked(client, name, "right" if rows == truths[name] else "wrong"))

    asks = {"Python": _by_python, "Postgres": _by_postgres}
    with beside(record, {name: partial(keep_asking, name, ask) for name, ask in asks.items()}):
        yield
    with access.connect() as db:
        jobs = db.jobs(limit=100_000)
        for asked in *failed(jobs, tables), *_routes(jobs, tables):
            record.add(asked)


def failed(jobs: Iterable[foresum.Job], tables: list[str]) -> Iterator[Asked]:
    """A client that had lost its connection never heard of its job's failure."""
    names = {sql.format(table): name for name, sql in (QUERIES | JOINS).items() for table in tables}
    for job in jobs:
        if job.request.sql in names and job.progress.state == "failed":
            yield Asked(f"job {job.id}", names[job.request.sql], "failed", job.progress.message)


def route_of(job: foresum.Job) -> Asked:
    """A join that ran whole was answered with no exchange, and so tested none."""
    has_fragments = insist(job.snapshot).manifest.fragments
    return Asked("fragments", "a join", "right" if has_fragments else "failed", job.request.sql)


def _routes(jobs: Iterable[foresum.Job], tables: list[str]) -> Iterator[Asked]:
    texts = {sql.format(table) for sql in JOINS.values() for table in tables}
    return (route_of(j) for j in jobs if j.request.sql in texts and j.progress.state == "exact")


def _by_python(access: Access, sql: str) -> Rows | None:
    try:
        with access.connect() as db:
            rows = db.submit(sql, reuse=False).result(allow_stale=True)
    except (foresum.Unavailable, foresum.Refused):
        return None
    return [tuple(row.values()) for row in rows.to_pylist()]


def _by_postgres(access: Access, sql: str) -> Rows | None:
    url = f"postgresql://{access.url.partition('://')[2]}/foresum"
    tls = {"sslmode": "verify-full", "sslrootcert": access.ca} if access.ca else {}
    patience = {"connect_timeout": 3, "keepalives_idle": 5, "tcp_user_timeout": 15_000}
    options: dict[str, Any] = {"user": "root", "password": access.token, **tls, **patience}
    try:
        with psycopg.connect(url, autocommit=True, load_balance_hosts="random", **options) as db:
            db.execute("SET foresum.reuse = false")
            db.execute("SET foresum.allow_stale = on")
            return db.execute(sql.encode()).fetchall()
    except psycopg.OperationalError as error:
        if error.sqlstate is None or error.sqlstate.startswith(PASSING):
            return None
        raise
