"""Right answers for a table that no one machine holds, from plain DuckDB and none of Foresum.

    truth.py parts QUERIES FOLDER FILE...    on each machine, over the files that it checks
    truth.py whole QUERIES FOLDER URL...     on one, given where each machine serves its FOLDER

QUERIES is a JSON list of queries with one key at most, whose filters on `ts` are whole days. Each
machine writes every query's sums and counts by key, and `whole` adds them up. Under a LIMIT a
machine keeps only its top rows, and an answer is written only if what was cut cannot change it.
COUNT(DISTINCT) does not add, so those queries must filter on `clicked`, and such rows are sent.
"""

import hashlib
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import urlretrieve

import duckdb
import pyarrow.parquet as pq
import sqlglot
from sqlglot import exp

FILES = ("parts", "clicked", "schema", "costs")
SMALL = ["region", "country", "device", "format", "won", "clicked", "is_fraud"]
CUBES = [SMALL] + [
    ["region", "device", "format", key] for key in ("advertiser_id", "publisher_id", "latency_ms")
]
KEPT = 30
"""Each machine keeps this many times the LIMIT."""
PARTS = 4
TIMED = 8
"""So many of the first queries also run as they are, for the CPU seconds of a plain scan."""


def answer_path(folder, sql):
    return Path(folder) / f"{hashlib.sha256(sql.encode()).hexdigest()[:20]}.parquet"


class Query:
    def __init__(self, sql):
        self.tree = sqlglot.parse_one(sql, read="duckdb")
        self.is_distinct = bool(self.tree.find(exp.Distinct))
        items = self.tree.expressions
        self.key = next((item for item in items if not item.find(exp.AggFunc)), None)
        limit = self.tree.args.get("limit")
        self.limit = limit and limit.expression.to_py()

    def cube(self):
        """The number of a cube that can stand in for the rows, or None."""
        names = {column.name for column in self.tree.find_all(exp.Column)}
        names -= {item.alias for item in self.tree.expressions} | {"ts", "price_micros"}
        if self.tree.find(exp.Case):
            return None
        return next((n for n, keys in enumerate(CUBES) if names <= set(keys)), None)

    def cut(self, on_cube):
        """The aggregates that a machine computes, and the select list over their totals."""
        parts = []

        def total(sql):
            parts.append(sql)
            return f"sum(p{len(parts) - 1})::DECIMAL(38, 6)"

        def combine(node):
            call = node.this if isinstance(node, exp.Filter) else node
            if not isinstance(call, exp.AggFunc):
                return node
            where = f" FILTER ({node.expression.sql('duckdb')})" if call is not node else ""
            x = call.this.sql("duckdb")
            count = f"count({x})" if not on_cube else "sum(n)" if x == "*" else "sum(priced)"
            if isinstance(call, exp.Count):
                text = f"coalesce({total(count + where)}, 0)"
            else:
                text = total(f"sum({x}){where}")
                text += f" / {total(count + where)}" if isinstance(call, exp.Avg) else ""
            return sqlglot.parse_one(f"({text})", read="duckdb")

        items = self.tree.expressions
        select = ["key" if i is self.key else i.unalias().transform(combine).sql() for i in items]
        return parts, select

    def part_sql(self, number):
        cube, where = self.cube(), self.tree.args.get("where")
        parts = self.cut(cube is not None)[0]
        padded = [*parts, *["NULL"] * (PARTS - len(parts))]
        key = self.key.unalias().sql("duckdb") if self.key else "NULL"
        columns = ", ".join(f"({p})::DECIMAL(38, 6) AS p{i}" for i, p in enumerate(padded))
        source = "events" if cube is None else f"cube{cube}"
        rows = f"""SELECT {key} AS key, {columns} FROM {source}
            {where.sql("duckdb") if where else ""} GROUP BY ALL"""
        floor = "0"
        if self.limit:
            rows += f" ORDER BY p0 DESC LIMIT {KEPT * self.limit}"
            floor = f"if(count(*) OVER () = {KEPT * self.limit}, coalesce(min(p0) OVER (), 0), 0)"
        return f"SELECT {number}, {floor}, * REPLACE (key::VARCHAR AS key) FROM ({rows})"


def write_parts(queries, folder, files):
    db = duckdb.connect(config={"memory_limit": "2GB", "temp_directory": str(folder / "spill")})
    db.read_parquet(files).create_view("events")
    for number, keys in enumerate(CUBES):
        db.execute(f"""CREATE TABLE cube{number} AS
            SELECT date_trunc('day', ts) AS ts, {", ".join(keys)}, count(*) AS n,
                count(price_micros) AS priced, sum(price_micros)::BIGINT AS price_micros
            FROM events GROUP BY ALL""")
    columns = ", ".join(f"p{i} DECIMAL(38, 6)" for i in range(PARTS))
    db.execute(f"CREATE TABLE parts (query INT, floor DECIMAL(38, 6), key VARCHAR, {columns})")
    for number, query in enumerate(map(Query, queries)):
        if not query.is_distinct:
            db.execute(f"INSERT INTO parts {query.part_sql(number)}")
    clicked = """SELECT date_trunc('day', ts) AS ts, region, device, format, clicked, user_id,
        price_micros FROM events WHERE clicked"""
    db.execute("CREATE TABLE costs (query VARCHAR, seconds DOUBLE)")
    for sql in queries[:TIMED]:
        began = time.process_time()
        db.sql(sql).fetchall()
        db.execute("INSERT INTO costs VALUES (?, ?)", [sql, time.process_time() - began])
    contents = ("FROM parts", clicked, "FROM events LIMIT 0", "FROM costs")
    for name, sql in zip(FILES, contents, strict=True):
        db.sql(sql).write_parquet(str(folder / f"{name}.parquet"), compression="zstd")


def is_decided(db, number, limit):
    """Whether the top keys were kept by every machine that cut, and no other can pass them."""
    sql = f"""
        WITH mine AS (FROM parts WHERE query = {number}),
        cut AS (SELECT sum(floor) AS floors FROM (SELECT DISTINCT filename, floor FROM mine)),
        ranked AS (
            SELECT sum(p0) AS low, floors - sum(floor) AS slack, floors,
                row_number() OVER (ORDER BY sum(p0) DESC) <= {limit} AS is_top
            FROM mine, cut GROUP BY key, floors)
        SELECT max(slack) FILTER (is_top) = 0 AND min(low) FILTER (is_top) >
            greatest(max(low + slack) FILTER (NOT is_top), max(floors)) FROM ranked"""
    return db.sql(sql).fetchall()[0][0] is not False


def write_answers(queries, folder, urls):
    with ThreadPoolExecutor(24) as pool:
        wanted = [
            (f"{u}/{n}.parquet", folder / f"{n}-{i}") for n in FILES for i, u in enumerate(urls)
        ]
        list(pool.map(lambda pair: urlretrieve(*pair), wanted))
    db = duckdb.connect()
    db.execute(f"""
        CREATE TABLE parts AS FROM read_parquet('{folder}/parts-*', filename = true) ORDER BY query;
        CREATE TABLE clicked AS FROM read_parquet('{folder}/clicked-*')""")
    costs = f"SELECT query, sum(seconds) FROM read_parquet('{folder}/costs-*') GROUP BY 1"
    for sql, seconds in db.sql(costs).fetchall():
        print(f"{seconds:.1f} CPU seconds: {' '.join(sql.split())[:60]}")
    for number, sql in enumerate(queries):
        query = Query(sql)
        rows = "clicked" if query.is_distinct else f"read_parquet('{folder}/schema-0')"
        db.execute(f"CREATE OR REPLACE VIEW events AS FROM {rows}")
        answer = db.sql(sql)
        if query.limit and not is_decided(db, number, query.limit):
            print("undecided:", sql)
            continue
        if not query.is_distinct:
            columns = zip(query.cut(False)[1], answer.types, answer.columns, strict=True)
            select = ", ".join(f'({text})::{kind} AS "{name}"' for text, kind, name in columns)
            group = "GROUP BY key" if query.key else ""
            order = f"ORDER BY 2 DESC, 1 LIMIT {query.limit}" if query.limit else ""
            answer = db.sql(f"SELECT {select} FROM parts WHERE query = {number} {group} {order}")
        pq.write_table(answer.to_arrow_table(), answer_path(folder, sql))


if __name__ == "__main__":
    step, listing, out, *rest = sys.argv[1:]
    Path(out).mkdir(parents=True, exist_ok=True)
    write = {"parts": write_parts, "whole": write_answers}[step]
    write(json.loads(Path(listing).read_text()), Path(out), rest)
