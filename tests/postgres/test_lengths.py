"""A column's stated limits hold, or its statement is refused."""

import datetime as dt
from decimal import Decimal

import psycopg
import pytest
from psycopg import errors

import foresum

DECLARED = 'pg_short (n int, "S" character varying(3), c char)'
MADE = """pg_short AS SELECT 1 AS n, "S", c::char AS c
    FROM (SELECT 'abcd'::varchar(3) AS "S", 'x' AS c) AS q LIMIT 0"""


@pytest.fixture
def cleared(pg):
    yield
    pg.execute("ROLLBACK; DROP TABLE IF EXISTS pg_short; DROP TABLE IF EXISTS pg_shorter")


@pytest.mark.parametrize("table", [DECLARED, MADE])
def test_longer_text_is_refused(shared_cluster, pg, cleared, table):
    pg.execute(f"CREATE TABLE {table}")
    pg.execute("INSERT INTO pg_short VALUES (1, 'äöü', 'x'), (2, 'ab    ', NULL)")
    pg.execute("INSERT INTO pg_short (n) VALUES (3)")
    for rows, params in (
        ("VALUES (4, 'a', 'x'), (5, 'abcd', 'x')", None),
        ("VALUES (4, %s, 'x')", [" abc"]),
        ("SELECT 4, 1234, 'x'", None),
        ("SELECT n, \"S\" || 'z', c FROM pg_short", None),
        ("(c) VALUES ('xy')", None),
    ):
        with pytest.raises(errors.StringDataRightTruncation, match=r"^value too long for type"):
            pg.execute(f"INSERT INTO pg_short {rows}", params)
    with foresum.connect(shared_cluster.url) as db, pytest.raises(foresum.Error, match="too long"):
        db.submit("INSERT INTO pg_short VALUES (4, 'abcd', 'x')").result()
    rows = pg.execute("FROM pg_short ORDER BY n").fetchall()
    assert rows == [(1, "äöü", "x"), (2, "ab ", None), (3, None, None)]
    assert pg.execute("SELECT max(\"S\") < 'z' FROM pg_short WHERE n > 1").fetchone() == (True,)


@pytest.mark.parametrize(
    "sql",
    [
        "CREATE TABLE pg_shorter AS SELECT * FROM pg_short",
        "ALTER TABLE pg_short RENAME TO pg_shorter",
        'CREATE TEMP TABLE pg_shorter ("S" varchar(3))',
    ],
)
def test_a_length_stays_with_its_column_even_before_the_commit(pg, cleared, sql):
    pg.execute(f"BEGIN; CREATE TABLE {DECLARED}; {sql}")
    pg.execute("""INSERT INTO pg_shorter ("S") VALUES ('abc')""")
    with pytest.raises(errors.StringDataRightTruncation):
        pg.execute("""INSERT INTO pg_shorter ("S") VALUES ('abcd')""")


def test_a_computed_text_has_no_length(pg, cleared):
    pg.execute("""CREATE TABLE pg_short AS SELECT 'a'::varchar(1) || 'b' AS s, 'a'::varchar(1) AS t
        UNION ALL SELECT 'c', 'd'::varchar(2)""")
    pg.execute("INSERT INTO pg_short VALUES ('long', 'long')")
    assert pg.execute("SELECT max(s), max(t) FROM pg_short").fetchone() == ("long", "long")


def test_stated_places_round_as_in_postgres(pg, cleared):
    pg.execute("CREATE TABLE pg_short (a timestamp(0), b timestamp(3), c numeric(3, 1))")
    time = "'2026-03-01 10:00:00.6789'"
    pg.execute(f"INSERT INTO pg_short VALUES ({time}, {time}, 1.25)")
    pg.execute(f"INSERT INTO pg_short SELECT {time}::timestamp, {time}::timestamp, 1.25")
    start = dt.datetime(2026, 3, 1, 10)
    row = start.replace(second=1), start.replace(microsecond=679_000), Decimal("1.3")
    assert pg.execute("FROM pg_short").fetchall() == [row, row]
    with pytest.raises(psycopg.DataError):
        pg.execute("INSERT INTO pg_short (c) VALUES (100)")


def test_a_limit_that_would_be_dropped_is_refused(pg, cleared):
    kinds = "char(3);bpchar(3);varchar(3)[];char[];bit(3);bit;varbit(3);timestamp(2);timestamptz(0)"
    for kind in f"{kinds};time(0);timetz(0);interval(1);interval day;bit[];timestamp(2)[]".split(
        ";"
    ):
        with pytest.raises(psycopg.DatabaseError):
            pg.execute(f"CREATE TABLE pg_short (x {kind})")
    casts = "SELECT '101'::bit, CAST(NULL AS bit), '1 day'::interval day, array['a']::char[]"
    assert pg.execute(casts).fetchone() == ("101", None, dt.timedelta(1), ["a"])
