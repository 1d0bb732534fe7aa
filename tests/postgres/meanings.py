"""Queries that DuckDB and Postgres both accept, and the rows that a real Postgres gave for them.

The queries are in meanings.sql, and the rows in meanings.json. After adding a query, record again
from any server whose text is sorted by bytes. It makes only a temporary table:

    python -m tests.postgres.meanings postgresql://127.0.0.1/postgres
"""

import datetime as dt
import json
import sys
from decimal import Decimal
from pathlib import Path

import psycopg

ZONE = "America/New_York"
RECORDED = Path(__file__).with_suffix(".json")
SETUP, *_PARTS = Path(__file__).with_suffix(".sql").read_text().split("\n-- ")
ANSWERED, REFUSED = ([line for line in part.splitlines()[1:] if line] for part in _PARTS)


def query_of(line):
    return line if line.startswith(("select", "with")) else f"select {line} from t order by id"


def plain(value):
    """Types do not count, nor do a number's digits past the twelfth."""
    if isinstance(value, list | tuple):
        return list(map(plain, value))
    if isinstance(value, int | float | Decimal) and not isinstance(value, bool):
        return float(f"{float(value):.12g}")
    return str(value) if isinstance(value, dt.date | dt.time | dt.timedelta) else value


if __name__ == "__main__":
    with psycopg.connect(sys.argv[1], options=f"-c TimeZone={ZONE}") as server:
        server.execute(SETUP)
        rows = {line: plain(server.execute(query_of(line)).fetchall()) for line in ANSWERED}
    lines = (f"{json.dumps(line)}: {json.dumps(each)}" for line, each in rows.items())
    RECORDED.write_text("{\n" + ",\n".join(lines) + "\n}\n")
