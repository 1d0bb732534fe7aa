"""Random queries around a quotient whose divisor is zero in one row, tried on a real PostgreSQL.

Foresum may answer only if no value of that quotient could change the answer. For a long run:

    python -m tests.postgres.dividing FIRST_SEED SEEDS QUERIES_OF_EACH
"""

import random
import re
import sys
import tempfile
from collections import Counter
from pathlib import Path

import duckdb
import psycopg

import foresum
from tests.postgres.meanings import SETUP, plain
from tests.postgres.server import real_postgres

DIVIDENDS = "f", "n", "i::float8", "100.0 * i"
STAND_INS = "1e9", "-1e9", "null"
SOURCES = [
    "SELECT id, j, o, {q} AS q FROM t",
    "SELECT id, j, o, {q} AS q FROM t WHERE j <> 0",
    "SELECT id, j, o, {q} AS q FROM t WHERE j <> 0 AND {q} > 0",
    "SELECT id, j, o, f AS q FROM t WHERE {q} > 1",
    "SELECT id, j, o, f AS q FROM t WHERE {q} > 1 OR {r} > 1",
    "SELECT id, j, o, f AS q FROM t WHERE {q} < 9 AND {r} < 9",
    "SELECT id, j, o, f AS q FROM t WHERE j = 0 OR {q} > 1",
    "SELECT id, j, o, f AS q FROM t WHERE {q} IN (SELECT f FROM t) OR id = 1",
    "SELECT id, j, o, CASE WHEN j <> 0 THEN {q} END AS q FROM t",
    "SELECT id, j, o, coalesce({q}, {r}) AS q FROM t",
    "SELECT DISTINCT id, j, o, {q} AS q FROM t",
    "SELECT id, j, o, {q} AS q FROM t ORDER BY q DESC NULLS LAST, id LIMIT 2",
    "SELECT id, j, o, f AS q FROM t ORDER BY {q} DESC NULLS LAST, id LIMIT 2",
    "SELECT id, j, o, rank() OVER (ORDER BY {q} DESC NULLS LAST) AS q FROM t",
    "SELECT id, j, o, max({q}) OVER () AS q FROM t",
    "SELECT id, j, o, sum({q}) AS q FROM t GROUP BY 1, 2, 3",
    "SELECT id, j, o, {q} AS q FROM t GROUP BY id, j, o, {q}",
    "SELECT id, sum(j) AS j, o, {total} AS q FROM t GROUP BY id, o",
    "SELECT id, sum(j) AS j, o, {total} AS q FROM t GROUP BY id, o UNION ALL SELECT 0, 1, true, 1",
    "SELECT min(id) AS id, j, bool_or(o) AS o, max({q}) AS q FROM t GROUP BY ROLLUP (j)",
    "SELECT id, j, o, {q} AS q FROM t UNION ALL SELECT -id, 1, o, f FROM t",
    "SELECT id, j, o, {q} AS q FROM t WHERE j <> 0 UNION SELECT -id, 1, o, f FROM t",
    "SELECT id, j, o, (SELECT {q} FROM t WHERE t.id = u.id) AS q FROM t u",
    "SELECT id, j, o, {q} AS q FROM t LEFT JOIN (SELECT id FROM t WHERE o) u USING (id)",
    "SELECT t.id, j, o, k AS q FROM t LEFT JOIN (SELECT id k FROM t) u ON k = t.id AND {q} > 1",
    "SELECT t.id, j, o, k AS q FROM t JOIN (SELECT id k FROM t) u ON k = t.id AND {q} > 1",
]
MIDDLES = [
    "SELECT * FROM {z}",
    "SELECT id, j, o, q + 1 AS q FROM {z}",
    "SELECT * FROM {z} WHERE j <> 0",
    "SELECT * FROM {z} WHERE q > 1",
    "SELECT id, j, o, CASE WHEN j = 0 THEN 0 ELSE q END AS q FROM {z}",
    "SELECT * FROM {z} ORDER BY q DESC NULLS LAST, id LIMIT 2",
]
READERS = [
    "SELECT count(*) FROM {z}",
    "SELECT id, q FROM {z}",
    "SELECT count(*) FROM {z} WHERE q > 2",
    "SELECT id, q FROM {z} WHERE j <> 0",
    "SELECT id, q FROM {z} WHERE j IS NULL",
    "SELECT id FROM {z} WHERE j <> 0 AND q > 1",
    "SELECT id FROM {z} WHERE j = 0 OR q > 1",
    "SELECT max(q) FILTER (WHERE j <> 0) FROM {z}",
    "SELECT max(q) FILTER (WHERE j > 0), min(q) FILTER (WHERE j < 0) FROM {z}",
    "SELECT max(q) FILTER (WHERE j <> 0), max(q) FROM {z}",
    "SELECT id, CASE WHEN j <> 0 THEN q END FROM {z}",
    "SELECT id, CASE WHEN j <> 0 THEN q END FROM {z} ORDER BY q DESC NULLS LAST, id LIMIT 1",
    "SELECT j, max(q) FROM {z} GROUP BY j HAVING j <> 0",
    "SELECT j, max(q) FILTER (WHERE j <> 0) FROM {z} GROUP BY j HAVING max(q) > 1",
    "SELECT q FROM {z} JOIN t USING (id)",
    "SELECT q FROM {z} JOIN t USING (id) WHERE t.j <> 0",
    "SELECT sum(q) FROM t JOIN {z} USING (id) WHERE z.j <> 0",
    "SELECT count(*) FROM t JOIN {z} USING (id) WHERE t.j <> 0 AND q > 1",
    "SELECT z.id, q FROM {z} LEFT JOIN t USING (id) WHERE z.j > 0",
    "SELECT t.id, q FROM t LEFT JOIN {z} ON z.id = t.id AND z.j <> 0",
    "SELECT t.id, q FROM t RIGHT JOIN {z} ON z.id = t.id AND z.j <> 0",
    "SELECT t.id, q FROM t LEFT JOIN {z} USING (id) WHERE z.j IS NULL OR z.j > 0",
    "SELECT id FROM t LEFT JOIN {z} USING (id) WHERE q > 2",
    "SELECT id FROM t WHERE id IN (SELECT id FROM {z} WHERE q > 2)",
    "SELECT max(q) FROM {z} WHERE j <> 0 UNION ALL SELECT max(q) FROM {z}",
]


class Trial:
    def __init__(self, server, pg, table):
        self.server, self.pg, self.table = server, pg, table
        server.execute(f"DISCARD TEMP; {SETUP}")
        self.counts, self.wrong, self.refused = Counter(), [], []

    def run(self, seed, queries):
        choose = random.Random(seed).choice
        for _ in range(queries):
            inner, dividends = choose(SOURCES), (choose(DIVIDENDS), choose(DIVIDENDS))
            if not choose(range(3)):
                inner = choose(MIDDLES).format(z=f"({inner}) y")
            self.compare(inner, choose(READERS), dividends, choose(["view", "with", "within"]))

    def compare(self, inner, reader, dividends, form):
        def source(quotient):
            q, r = map(quotient.format, dividends)
            total = re.sub(r"\bj\b", "sum(j)", quotient.format("sum(f)"))
            return inner.format(q=q, r=r, total=total)

        def theirs(quotient):
            return rows_of(self.server, reader.format(z=f"({source(quotient)}) z"))

        text = source("({} / j)")
        sql = reader.format(z=f"({text}) z" if form == "within" else "pg_divided z")
        if form == "view":
            self.pg.execute(self._ours(f"CREATE OR REPLACE VIEW pg_divided AS {text}"))
        sql = f"WITH pg_divided AS ({text}) {sql}" if form == "with" else sql
        ours, told = rows_of(self.pg, self._ours(sql)), f"{form}: {reader} {text}"
        if ours is None:
            is_needless = theirs("({} / j)") is not None
            self.counts["refused" if is_needless else "failed in both"] += 1
            self.refused += [told] * is_needless
            return
        cases = (f"(CASE WHEN j = 0 THEN {x} ELSE {{}} / j END)" for x in STAND_INS)
        is_right = all(ours == theirs(case) for case in cases)
        self.counts["same" if is_right else "wrong"] += 1
        self.wrong += [f"{told}\n  {ours}"] * (not is_right)

    def _ours(self, sql):
        return re.sub(r"\bt\b", self.table, sql)


def rows_of(connection, sql):
    """In a fixed order, or None if it divides by zero."""
    try:
        return sorted(plain(connection.execute(sql).fetchall()), key=repr)
    except psycopg.errors.DivisionByZero:
        return None


def add_table(db, folder, name):
    duckdb.connect().execute(f"{SETUP} COPY t TO '{folder}/t.parquet'")
    return db.add_table(name, Path(folder, "t.parquet"), samples=False)


if __name__ == "__main__":
    first, seeds, queries = map(int, sys.argv[1:])
    with (
        real_postgres() as postgres,
        tempfile.TemporaryDirectory() as data,
        foresum.LocalCluster(workers=2) as cluster,
        foresum.connect(cluster.url) as client,
        psycopg.connect(cluster.postgres_url, autocommit=True) as connection,
    ):
        add_table(client, data, "t")
        trial = Trial(postgres, connection, "t")
        for each in range(first, first + seeds):
            trial.run(each, queries)
    print("Refused:", *trial.refused, "Wrong:", *trial.wrong, dict(trial.counts), sep="\n")
    sys.exit(bool(trial.wrong))
