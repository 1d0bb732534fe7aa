"""Does a query survive a parser's round trip, and how long does the trip take?

Compares sqlglot with DuckDB's own parser, which Foresum uses. Each
expression is run by DuckDB as written and as printed, and the types and values are compared.
"""

import re
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import duckdb
import sqlglot

from foresum.engine import Engine
from foresum.sql import read_expressions
from foresum.sql.syntax.functions import OPERATORS, SCALARS
from foresum.sql.syntax.parse import parse

ROW = """(SELECT 7 AS i, 2.5::DOUBLE AS x, 'ab c' AS s, TIMESTAMP '2026-11-01 10:30:00' AS ts,
    DATE '2026-11-03' AS d, [3, 1, NULL] AS l, true AS b, NULL::INT AS n)"""
VALUES = {
    "INTEGER": "i",
    "BIGINT": "i",
    "DOUBLE": "x",
    "VARCHAR": "s",
    "TIMESTAMP": "ts",
    "DATE": "d",
    "BOOLEAN": "b",
    "ANY": "i",
    "T": "i",
    "ANY[]": "l",
    "T[]": "l",
    "INTERVAL": "INTERVAL 1 DAY",
}
SYNTAX = """
    2 - -i; -i ^ 2; i / 2; i // 2; i ** 2; ~i; i!; NOT b IS NULL; b IS NOT NULL = b; s ^@ 'a';
    s ~ 'b'; s !~ 'b'; s SIMILAR TO 'b'; s GLOB 'a*'; i IN l; l[1]; l[:2]; l[-1]; l[:-:-1];
    1_000; 1e3; x'41'; e'a\\n'; i::NUMERIC; i::FLOAT; i::INT8; s::CHAR(1); ts::DATETIME; s.upper();
    ts AT TIME ZONE 'Asia/Tokyo'; d - INTERVAL '1' YEAR; INTERVAL (i) HOUR; date_trunc('week', d);
    extract(dow FROM ts); date_diff('day', d, ts); strftime(ts, '%-d %b %f'); concat(s, n);
    [e + 1 FOR e IN l IF e > 1]; {'k': i}; try(s::INT); greatest(i, n); log(x); log(2, x)"""
INVALID = ["SELECT 1 FROM t WHERE", "SELECT a FROM t GROUP BY", "SELECT , a FROM t"]
INVALID += ["SELECT a FROM t LIMIT 1 WHERE b", "SELECT a FROM t JOIN u", "SELECT a,, b FROM t"]

db, engine = duckdb.connect(), Engine()


def run(expression: str) -> str | None:
    try:
        return repr(
            db.sql(f"SELECT typeof(v), v FROM (SELECT {expression} v FROM {ROW})").fetchall()
        )
    except duckdb.Error:
        return None


def calls() -> set[str]:
    found = db.sql(
        "SELECT lower(function_name), parameter_types FROM duckdb_functions()"
    ).fetchall()
    return {
        f"{name}({', '.join(VALUES[kind] for kind in kinds)})"
        for name, kinds in found
        if name in SCALARS - OPERATORS and all(kind in VALUES for kind in kinds)
    }


def report(name: str, trip: Callable[[str], str], expressions: dict[str, str]) -> None:
    failed, changed = [], []
    for expression, truth in expressions.items():
        try:
            printed = trip(expression)
        except Exception:
            printed = "?"
        result = run(printed)
        if result != truth:
            (changed if result else failed).append(f"{expression} -> {printed}: {truth} {result}")
    print(f"{name}: of {len(expressions)}, {len(failed)} fail and {len(changed)} change")
    print(*(f"  {line}" for line in failed + changed), sep="\n")


def by_sqlglot(sql: str) -> str:
    return sqlglot.parse_one(sql, "duckdb").sql("duckdb")


def by_duckdb(sql: str) -> str:
    return read_expressions(engine, [sql])[0].sql


def median_ms(parse: Callable[[str], object], queries: list[str]) -> float:
    times = []
    for query in queries * 20:
        start = time.perf_counter()
        parse(query)
        times.append(time.perf_counter() - start)
    return round(statistics.median(times) * 1000, 2)


def main() -> None:
    candidates = sorted(calls()) + [part.strip() for part in SYNTAX.split(";")]
    expressions = {each: truth for each in candidates if (truth := run(each))}
    report("sqlglot", by_sqlglot, expressions)
    report("duckdb", by_duckdb, expressions)
    for sql in INVALID:
        try:
            print(f"sqlglot reads {sql!r} as {by_sqlglot(sql)!r}")
        except sqlglot.ParseError:
            print(f"sqlglot refuses {sql!r}")
    fixtures = (Path(__file__).parents[2] / "tests/sql/answers.sql").read_text()
    queries = re.findall(r"^(?:SELECT|WITH).*", fixtures, re.M)[:20]
    print("ms to parse: sqlglot", median_ms(lambda sql: sqlglot.parse(sql, "duckdb"), queries))
    print("ms to parse: duckdb", median_ms(lambda sql: parse(engine, sql), queries))


if __name__ == "__main__":
    main()
