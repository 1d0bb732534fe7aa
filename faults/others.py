"""Clients that list rows and join to a lookup, through Python and through the Postgres protocol.

Only exact answers are asked for, and each is compared with DuckDB's as it comes.
"""

import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import duckdb
import psycopg
import pyarrow as pa

import foresum
from faults.load import PATIENCE
from faults.raw import Access
from faults.record import Asked, Record

Rows = list[tuple[Any, ...]]

SCREENS = pa.table({"device": ["tv", "mobile", "desktop"], "inches": [55, 6, 24]})
QUERIES = {
    "newest rows": "SELECT auction_id, user_id FROM {} ORDER BY ts DESC, auction_id LIMIT 500",
    "filtered rows": "SELECT auction_id, country FROM {} WHERE clicked ORDER BY 1, 2",
    "a lookup join": "SELECT inches, count(*), sum(price_micros) FROM {} "
    "JOIN screens USING (device) GROUP BY 1 ORDER BY 1",
}
PASSING = ("08", "53", "54", "57P")
"""How the SQLSTATEs begin that a client must expect while faults are on."""


@contextmanager
def other_clients(
    access: Access, record: Record, data: Path, tables: list[str], seed: int
) -> Iterator[None]:
    """The faults belong inside the block."""
    duck = duckdb.connect(config={"threads": 2})
    duck.register("screens", SCREENS)
    files = f"read_parquet('{data}/*.parquet')"
    truths = {name: duck.sql(sql.format(files)).fetchall() for name, sql in QUERIES.items()}
    with access.connect() as db:
        db.upload("screens", SCREENS, private=False)

    def keep_asking(client: str, ask: Callable[[Access, str], Rows | None]) -> None:
        dice, has_answer = random.Random(f"{seed} {client}"), False
        while not (over.is_set() and has_answer):
            time.sleep(dice.uniform(0, 1))
            name = dice.choice(list(QUERIES))
            try:
                rows = ask(access, QUERIES[name].format(dice.choice(tables)))
            except Exception as error:
                record.add(Asked(client, name, "failed", repr(error)))
                return
            if rows is not None:
                has_answer = True
                record.add(Asked(client, name, "right" if rows == truths[name] else "wrong"))

    over, asks = threading.Event(), {"Python": _by_python, "Postgres": _by_postgres}
    threads = [
        threading.Thread(target=keep_asking, name=client, args=(client, ask), daemon=True)
        for client, ask in asks.items()
    ]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        over.set()
    deadline = time.monotonic() + PATIENCE
    for thread in threads:
        thread.join(max(0.0, deadline - time.monotonic()))
        if thread.is_alive():
            record.add(Asked(thread.name, "its last query", "failed", "it has not ended"))


def _by_python(access: Access, sql: str) -> Rows | None:
    try:
        with access.connect() as db:
            rows = db.submit(sql, reuse=False).result()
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
            return db.execute(sql.encode()).fetchall()
    except psycopg.OperationalError as error:
        if error.sqlstate is None or error.sqlstate.startswith(PASSING):
            return None
        raise
