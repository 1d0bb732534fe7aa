"""COPY TO STDOUT and cursors give the rows that a plain query does."""

import psycopg
import pytest
import sqlalchemy
from psycopg import errors

ROWS = "SELECT range AS n, 'x' || range AS s, range * 0.5 AS half FROM range({}) ORDER BY 1"
ODD = r"""SELECT 'a,"b"' AS "x,y", '' AS empty, NULL AS nothing, 'c\' || chr(9) || chr(10) AS z"""


@pytest.mark.parametrize("count", [1, 70_000])
@pytest.mark.parametrize("options", ["", "(FORMAT binary)"])
def test_a_copy_has_every_row(pg, count, options):
    cursor = pg.cursor()
    with cursor.copy(f"COPY ({ROWS.format(count)}) TO STDOUT {options}") as copy:
        copy.set_types(["int8", "text", "numeric"])
        rows = list(copy.rows())
    assert rows == pg.execute(ROWS.format(count)).fetchall() and cursor.rowcount == count


def test_a_binary_copy_of_no_rows_has_its_signature_and_its_end(pg):
    with pg.cursor().copy(f"COPY ({ROWS.format(0)}) TO STDOUT WITH BINARY") as copy:
        assert list(map(bytes, copy)) == [b"PGCOPY\n\xff\r\n" + bytes(9) + b"\xff\xff"]


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("", b'a,"b"\t\t\\N\tc\\\\\\t\\n\n'),
        ("WITH CSV HEADER", b'"x,y",empty,nothing,z\n"a,""b""","",,"c\\\t\n"\n'),
        ("(FORMAT 'csv', HEADER false)", b'"a,""b""","",,"c\\\t\n"\n'),
    ],
)
def test_a_copy_escapes_as_postgres_does(pg, options, expected):
    with pg.cursor().copy(f"COPY ({ODD}) TO STDOUT {options}") as copy:
        assert b"".join(copy) == expected


@pytest.mark.parametrize(
    "sql",
    [
        "COPY regions FROM STDIN",
        "COPY regions TO PROGRAM 'cat'",
        "COPY regions TO STDOUT (DELIMITER ';')",
        "COPY (DROP TABLE regions) TO STDOUT",
        "BEGIN; DECLARE c SCROLL CURSOR FOR SELECT 1",
        "BEGIN; DECLARE c CURSOR FOR SELECT 1; FETCH BACKWARD 1 FROM c",
    ],
)
def test_other_forms_are_refused(pg, sql):
    with pytest.raises(errors.FeatureNotSupported):
        pg.execute(sql)


@pytest.mark.parametrize("binary", [False, True])
def test_a_cursor_gives_batches_until_its_transaction_ends(pg, binary):
    with pg.cursor("named", binary=binary) as cursor:
        with pg.transaction():
            cursor.execute(ROWS.format("%s"), [5])
            batches = [cursor.fetchone()], cursor.fetchmany(2), cursor.fetchall(), cursor.fetchall()
        with pytest.raises(psycopg.errors.InvalidCursorName):
            cursor.fetchone()
    rows = pg.execute(ROWS.format(5)).fetchall()
    assert batches == (rows[:1], rows[1:3], rows[3:], [])


@pytest.mark.parametrize("ending", ["COMMIT; BEGIN", "ROLLBACK; BEGIN", "COMMIT AND CHAIN"])
def test_a_cursor_does_not_last_into_the_next_transaction(pg, ending):
    pg.execute(declare := f"BEGIN; DECLARE c CURSOR FOR {ROWS.format(5)}")
    pg.execute("SAVEPOINT s; ROLLBACK TO s")
    assert pg.execute("FETCH 1 FROM c").fetchone()[0] == 0
    pg.execute(f"{ending}; {declare}")
    assert pg.execute("FETCH 1 FROM c").fetchone()[0] == 0
    pg.execute(ending)
    with pytest.raises(errors.InvalidCursorName):
        pg.execute("FETCH 1 FROM c")


def test_sqlalchemy_streams_results(shared_cluster):
    url = shared_cluster.postgres_url.replace(":", "+psycopg:", 1)
    with sqlalchemy.create_engine(url, poolclass=sqlalchemy.NullPool).connect() as connection:
        rows = connection.execution_options(stream_results=True).exec_driver_sql(ROWS.format(500))
        assert [row.n for row in rows] == list(range(500))
