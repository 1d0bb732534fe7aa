"""A power or a total in another unit has Postgres's value, or fails where digits would differ."""

from contextlib import suppress
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.engine import Engine
from foresum.sql.postgres import translate

TOTAL = "SELECT sum(ns) / 1e9 AS s FROM pg_long_rows"
"""It is 5100000002.9999999, which a DOUBLE holds as 5100000003."""


@pytest.fixture(scope="module", autouse=True)
def table(shared_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("long") / "t.parquet"
    ns = [1700000000123456789, 1700000001000000000, 1700000001876543111]
    prices = pa.array(map(Decimal, ("12345678.91", "1.10", "2.00")), pa.decimal128(10, 2))
    pq.write_table(pa.table({"id": [1, 2, 3], "ns": ns, "n": prices}), path)
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table("pg_long_rows", path, samples=False)
        db.submit("CREATE VIEW pg_long_first AS FROM pg_long_rows WHERE id = 1").result()
        yield
        db.table("pg_long_first").drop()
        table.drop()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(ns) / 1e9 FROM pg_long_first",
        'SELECT sum(ns / 1e9) AS "Seconds" FROM pg_long_first',
        "SELECT * FROM (SELECT sum(ns) / 1e9 FROM pg_long_first) z",
        "SELECT round(sum(ns) / 1e9, 9) FROM pg_long_first",
        "SELECT sum(ns) / 1000.0 FROM pg_long_first",
        "SELECT (sum(ns) / 1e9)::numeric(38, 9) FROM pg_long_first",
        "SELECT floor(sum(ns / 1e9)) FROM pg_long_rows",
        f"SELECT count(*) FROM ({TOTAL}) z WHERE s >= 5100000003",
        f"SELECT s IN (1, 5100000003) FROM ({TOTAL}) z",
        "SELECT 1 FROM pg_long_rows HAVING sum(ns) / 1e9 < max(5100000000 + id)",
        "SELECT power(n, 2) FROM pg_long_first",
        "SELECT sum(n ^ 3) FROM pg_long_rows",
        "SELECT power(3::numeric, 40)",
        "SELECT power(2::numeric, 64)",
        "SELECT exp(50.0)",
        "SELECT power(3.0, 34)::bigint",
        "SELECT power(3.0, 34) - 16677181699666568",
        "SELECT power(3.0, 34) = 16677181699666568",
        "SELECT avg(ns) FROM pg_long_first",
        "SELECT avg(ns)::numeric FROM pg_long_first",
        "SELECT avg(ns)::bigint FROM pg_long_first",
    ],
)
def test_lost_digits_fail_the_statement(pg, sql):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"15 digits.*::float8"):
        pg.execute(sql)


@pytest.mark.parametrize(
    ("sql", "value"),
    [
        ("SELECT round(sum(ns) / 1e9, 3) FROM pg_long_first", 1700000000.123),
        ("SELECT (sum(ns) / 1e9)::float8 FROM pg_long_first", 1700000000.123456789),
        ("SELECT sum(ns::float8) / 1e9 FROM pg_long_first", 1700000000.123456789),
        ("SELECT sum(ns) / 1e9 FROM pg_long_rows WHERE id = 2", 1700000001),
        ("SELECT sum(ns) / 1e15 FROM pg_long_first", 1700.000000123456789),
        ("SELECT avg(ns)::float8 FROM pg_long_first", 1700000000123456789),
        (f"SELECT count(*) FROM ({TOTAL}) z WHERE s > 5100000002 AND s <> 7", 1),
        ("SELECT count(*) FROM pg_long_rows HAVING sum(ns) / 1e9 > max(id)", 3),
        ("SELECT (sqrt(sum(n ^ 4)) > 1)::int FROM pg_long_rows", 1),
        ("SELECT power(n, 2) FROM pg_long_rows WHERE id = 2", 1.21),
        ("SELECT floor(n ^ 2) FROM pg_long_rows WHERE id = 3 GROUP BY floor(n ^ 2)", 4),
        ("SELECT avg(id)::bigint FROM pg_long_rows", 2),
        ("SELECT 2.0 ^ 64", 2**64),
        ("SELECT power(10::numeric, 18)", 10**18),
        ("SELECT power(3, 40)", 3**40),
    ],
)
def test_what_keeps_its_digits_or_is_a_float_is_answered(pg, sql, value):
    assert float(pg.execute(sql).fetchone()[0]) == pytest.approx(value, rel=1e-15)


def test_a_view_is_checked_where_it_is_read(pg):
    pg.execute("CREATE VIEW pg_long_sum AS SELECT sum(ns) / 1e9 AS s FROM pg_long_first")
    assert pg.execute("SELECT round(s, 2) FROM pg_long_sum").fetchone() == (1700000000.12,)
    for items in "*", "s * 2", "s > 1700000000.1234567":
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="15 digits"):
            pg.execute(f"SELECT {items} FROM pg_long_sum")
    pg.execute("DROP VIEW pg_long_sum")


def test_an_error_target_allows_for_the_last_digits(pg):
    pg.execute("SET foresum.error = 0.02")
    found = pg.execute("SELECT sum(ns) / 1e9 FROM pg_long_first").fetchone()
    assert found == pytest.approx([1700000000.123456789] * 3)


def test_a_total_that_is_shown_ranked_or_far_from_a_tie_keeps_its_plan():
    sql = "SELECT k, sum(i) / 1e6 AS s FROM t GROUP BY 1 ORDER BY s DESC NULLS LAST LIMIT 3"
    types = {"t": {"k": "BIGINT", "i": "BIGINT"}}
    assert translate(Engine(), sql, (), types).sql == sql
    sql = "SELECT k FROM t GROUP BY 1 HAVING sum(i) / 1e6 > 50000000"
    assert "CASE" not in translate(Engine(), sql, (), types).sql


@pytest.mark.xfail(reason="a total that is held as a short float is taken for that number")
def test_a_totals_eighteenth_digit_is_kept_or_refused(pg):
    sql = "SELECT (sum(x) / 1e9)::numeric(38, 9) FROM (VALUES (5100000000000000010)) v(x)"
    with suppress(psycopg.errors.FeatureNotSupported):
        assert pg.execute(sql).fetchone() == (Decimal("5100000000.00000001"),)


@pytest.mark.xfail(reason="DuckDB cuts a time's seventh place, which Postgres rounds")
def test_a_times_seventh_place_is_rounded(pg):
    (found,) = pg.execute("SELECT '2026-03-01 00:00:00.1234567'::timestamp").fetchone()
    assert found.microsecond == 123457
