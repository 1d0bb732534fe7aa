"""An INSERT of many rows, as dbt's seeds and pandas send."""

import datetime as dt
from decimal import Decimal

import pandas as pd
import pytest
import sqlalchemy
from psycopg import errors

from tests.writes.rig import run

COLUMNS = "id integer, ts timestamp without time zone, price numeric(8, 2), paid boolean, note text"


def seed(count, note="'it''s {}'"):
    rows = (
        f"({n},'2026-03-01T00:30:00'::timestamp, -{n}.005,{n % 2 == 0},{note.format(n)})"
        for n in range(count)
    )
    return f'/* {{"app": "dbt"}} */ insert into "foresum"."public"."t" values {",".join(rows)}'


@pytest.mark.parametrize("using", ["", "USING iceberg"])
def test_a_seed_of_ten_thousand_rows_is_stored(db, pg, using):
    pg.execute(f"CREATE TABLE t ({COLUMNS}) {using}")
    assert pg.execute(seed(10_000)).statusmessage == "INSERT 0 10000"
    ts = dt.datetime(2026, 3, 1, 0, 30)
    due = [(n, ts, Decimal(f"-{n}.01"), n % 2 == 0, f"it's {n}") for n in range(10_000)]
    assert run(db, "FROM t ORDER BY id") == due


def test_rows_with_expressions_and_parameters_are_stored_too(db, pg):
    pg.execute("CREATE TABLE t (id int, note text)")
    rows, notes = ", ".join(["(%s + 1, upper(%s))"] * 100), [f"{n}x" * 500 for n in range(100)]
    values = [each for pair in enumerate(notes) for each in pair]
    assert pg.execute(f"INSERT INTO t VALUES {rows}", values).rowcount == 100
    assert run(db, "FROM t ORDER BY id") == list(enumerate(map(str.upper, notes), 1))


def test_a_bad_last_row_stores_none(db, pg):
    pg.execute(f"CREATE TABLE t ({COLUMNS})")
    with pytest.raises(errors.DataError):
        pg.execute(f"{seed(5000)}, ('x', NULL, NULL, NULL, NULL)")
    with pytest.raises(errors.Error, match="5 values"):
        pg.execute(f"{seed(200)}, (1)")
    with pytest.raises(errors.FeatureNotSupported):
        pg.execute(f"{seed(200)} RETURNING id")
    assert run(db, "FROM t") == []


def test_a_number_too_large_for_a_real_is_not_stored_as_infinity(db, pg):
    pg.execute("CREATE TABLE t (x real)")
    with pytest.raises(errors.DataError):
        pg.execute(f"INSERT INTO t VALUES {'(1), ' * 200}(-1e39)")
    assert run(db, "FROM t") == []


def test_to_sql_writes_a_frame_in_one_statement(cluster, db):
    frame = pd.DataFrame(
        {"values": range(2000), "spend": 0.1 + 0.2, "region": ["é'\n", None] * 1000}
    )
    url = cluster.postgres_url.replace("://local", "+psycopg://ann", 1)
    frame.to_sql("t", engine := sqlalchemy.create_engine(url), index=False, method="multi")
    engine.dispose()
    assert run(db, "FROM t ORDER BY 1") == [
        (n, 0.1 + 0.2, ("é'\n", None)[n % 2]) for n in range(2000)
    ]


def test_what_is_too_long_is_refused_on_a_connection_that_still_works(pg):
    pg.execute("CREATE TABLE t (note text)")
    for sql, values in (
        (f"SELECT '{'x' * 70_000}'", None),
        ("SELECT %s", ["x" * 70_000]),
        ("INSERT INTO t SELECT %s", ["x" * 9_000_000]),
        (f"INSERT INTO t VALUES ('{'x' * 300_000}')", None),
        (f"INSERT INTO t VALUES {', '.join(['(NULL)'] * 1_200_000)}", None),
    ):
        with pytest.raises(errors.ProgramLimitExceeded):
            pg.execute(sql, values)
        assert pg.execute("SELECT count(*) FROM t").fetchone() == (0,)


@pytest.mark.parametrize("sql", ["update t set x = 1", "comment on table t is ''", "alter table t"])
def test_a_refusal_names_the_statement_and_not_its_comment(pg, sql):
    with pytest.raises(errors.Error, match=f"^{sql[:7]}"):
        pg.execute(f"/* {'dbt ' * 30}*/\n{sql}")
