"""Queries, parameters, settings, errors and cancels, through psycopg."""

import datetime as dt
import os
import socket
import threading
from decimal import Decimal
from uuid import UUID

import psycopg
import pyarrow as pa
import pytest
from psycopg import errors

import foresum
from foresum.cluster import certificates
from foresum.gateway import tokens
from foresum.gateway.postgres.messages import message
from foresum.gateway.postgres.settings import SessionSettings
from tests.waiting import eventually

COUNT = "SELECT count(*) AS n FROM events"
SLOW = "SELECT max(md5(repeat(user_id::TEXT, 20000))) FROM events"
VALUES = [
    *(True, -3, 2**40, 2**100, 0.1, float("inf"), "it's Ü", "", b"\0\xff", None),
    *(Decimal("-12345.000670"), Decimal("0.00000001"), Decimal("100000000"), Decimal("0.00")),
    *(dt.date(1969, 12, 31), dt.time(1, 2, 3, 400), dt.timedelta(-3, 5, 7)),
    *(dt.datetime(1999, 1, 2, 3, 4, 5, 60), dt.datetime(2020, 1, 2, 3, 4, 10, tzinfo=dt.UTC)),
    *([1, None, 3], ['a"b', "c\\,", "NULL", ""], [dt.date(2020, 1, 1)]),
]


@pytest.mark.parametrize("binary", [False, True])
@pytest.mark.parametrize("source", ["", ", count(*) FROM events"], ids=["alone", "in a job"])
def test_values_come_back_as_they_went(pg, binary, source):
    pg.execute("SET TIME ZONE 'Asia/Kolkata'")
    values = [v for v in VALUES if binary or not isinstance(v, list) or not isinstance(v[0], str)]
    marks = ", ".join(["%b" if binary else "%t"] * (len(values) + 1))
    row = pg.execute(f"SELECT {marks}{source}", [*values, UUID(int=7)], binary=binary).fetchone()
    assert list(row[: len(values) + 1]) == [*values, str(UUID(int=7))]


@pytest.mark.parametrize("zone", ["INTERVAL '+00:00' HOUR TO MINUTE", "'-00:00'", "0", "utc"])
def test_a_zone_of_no_offset_is_utc(pg, zone):
    pg.execute(f"SET TIME ZONE 'Asia/Tokyo'; SET TIME ZONE {zone}")
    assert pg.execute("SELECT max(hour(TIMESTAMPTZ 'epoch')) FROM events").fetchone() == (0,)
    assert pg.execute("SHOW timezone").fetchone() == ("UTC",)


@pytest.mark.parametrize("binary", [False, True])
def test_a_large_answer_with_nulls(pg, true_answer, binary):
    sql = """SELECT user_id, ts, nullif(country, 'US'), sum(price_micros),
        avg(nullif(price_micros, 0)) FROM events GROUP BY ALL ORDER BY 1, 2, 3"""
    expected = zip(*(column.to_pylist() for column in true_answer(sql).columns), strict=True)
    assert pg.execute(sql, binary=binary).fetchall() == list(expected)


def test_an_error_target_adds_bounds_whether_or_not_the_answer_is_exact(
    shared_cluster, true_answer
):
    with psycopg.connect(shared_cluster.postgres_url, options="-c foresum.error=0.2") as pg:
        for where in ("", "WHERE ts < '1970-01-01'"):
            sql = f"SELECT count(*) AS n, coalesce(sum(price_micros), 0) AS s FROM events {where}"
            for binary in (False, True):
                answer = pg.execute(sql, binary=binary)
                names = [column.name for column in answer.description]
                assert names == ["n", "s", "n_low", "n_high", "s_low", "s_high"]
                n, value, least, most, low, high = answer.fetchone()
                assert least <= n <= most <= Decimal("1.21") * n
                assert low <= value <= high <= Decimal("1.21") * value
        pg.execute("SET LOCAL foresum.error = 0")
        assert pg.execute(COUNT).fetchall() == [(true_answer(COUNT)[0][0].as_py(),)]
        pg.commit()
        assert pg.execute("SHOW foresum.error").fetchone() == ("0.2",)


def test_prepared_statements_cannot_fill_a_gateway(pg):
    long = b"SELECT 0" + b"+1" * 30_000
    states = [pg.pgconn.prepare(b"s%d" % n, long).error_field(ord("C")) for n in range(5)]
    assert states == [None] * 4 + [b"54000"]
    pg.execute("DEALLOCATE ALL")
    assert pg.pgconn.prepare(b"s0", long).error_field(ord("C")) is None


def test_a_statement_is_described_without_running(pg, db):
    before = [job.id for job in db.jobs(limit=1)]
    sql = (
        b"SELECT country, sum(price_micros) FROM events WHERE ts > $1 AND country <> $2 GROUP BY 1"
    )
    pg.pgconn.prepare(b"s", sql, [1082])
    shape = pg.pgconn.describe_prepared(b"s")
    assert [shape.param_type(n) for n in range(shape.nparams)] == [1082, 25]
    assert [shape.ftype(n) for n in range(shape.nfields)] == [25, 1700]
    assert [job.id for job in db.jobs(limit=1)] == before
    assert pg.pgconn.exec_prepared(b"s", [b"2000-01-01", b"US"]).ntuples > 5


@pytest.mark.parametrize(
    ("sql", "error"),
    [
        ("SELECT count(*) FROM events WHERE", errors.SyntaxError),
        ("SELECT max(nothing) FROM events", errors.UndefinedColumn),
        ("SELECT count(*) FROM nothing", errors.UndefinedTable),
        ("SELECT max(country::INT) FROM events", errors.InvalidTextRepresentation),
        ("SELECT count(*) // 0 FROM events", errors.DivisionByZero),
        ("DROP TABLE events", errors.ReadOnlySqlTransaction),
        ("COPY events TO '/tmp/x'", errors.InsufficientPrivilege),
        ("SET foresum.error = 7", errors.InvalidParameterValue),
        ("SET foresum.eror = 0.1", errors.UndefinedObject),
        ("SET TIME ZONE '../x'", errors.InvalidParameterValue),
        ("SET TIME ZONE INTERVAL '+00:30' HOUR TO MINUTE", errors.InvalidParameterValue),
        ("SET TIME ZONE 0.5", errors.InvalidParameterValue),
        ("SET DateStyle = German", errors.InvalidParameterValue),
        ("SELECT count(*) FROM events, pg_class", errors.UndefinedTable),
        ("SELECT * FROM pg_class, glob('*')", errors.FeatureNotSupported),
        ("SELECT * FROM pg_class, duckdb_databases", errors.FeatureNotSupported),
        ("SELECT pg_sleep(100)", errors.FeatureNotSupported),
    ],
)
def test_an_error_has_its_state_and_the_connection_goes_on(pg, sql, error):
    with pytest.raises(error):
        pg.execute(sql)
    assert pg.execute("SELECT extract(year FROM DATE '2020-01-01')").fetchone() == (2020,)


def test_a_zone_is_known_in_any_case(pg):
    pg.execute("SET TIME ZONE 'asia/TOKYO'")
    assert pg.execute("SHOW timezone").fetchone() == ("Asia/Tokyo",)
    assert pg.execute("SELECT hour(TIMESTAMPTZ 'epoch')").fetchone() == (9,)


@pytest.mark.parametrize(
    ("value", "seconds"),
    [("1.5s", 1.5), ("1d", 86_400), (".5 min", 30), ("2000us", 0.002), ("250", 0.25), ("0d", None)],
)
def test_a_timeout_takes_postgress_units(value, seconds):
    assert SessionSettings({"statement_timeout": value}).timeout == seconds


def test_what_is_left_of_a_refused_copy_is_dropped(pg):
    with socket.socket(fileno=os.dup(pg.pgconn.socket)) as same:
        same.sendall(message(b"d", b"1,2\n") + message(b"c") + message(b"f", "given up"))
    assert pg.execute("SELECT 1").fetchone() == (1,)


@pytest.mark.parametrize("how", ["cancel", "timeout", "hang up"])
def test_a_statement_that_is_given_up_cancels_its_job(shared_cluster, db, how):
    def running():
        return [job for job in db.jobs(how) if job.progress.state == "running"]

    pg = psycopg.connect(shared_cluster.postgres_url, user=how, autocommit=True)
    if how == "hang up":
        pg.pgconn.send_query(SLOW.encode())
        eventually(running)
    else:
        pg.execute(f"SET statement_timeout = '{2 * (how == 'timeout')}s'")
        if how == "cancel":
            threading.Thread(target=lambda: (eventually(running), pg.cancel())).start()
        with pytest.raises(errors.QueryCanceled):
            pg.execute(SLOW)
    pg.close()
    eventually(lambda: not running())


def test_the_password_is_a_token_and_private_tables_stay_hidden(tmp_path, ad_log):
    certificates.make(tmp_path, ["127.0.0.1"], days=1)
    key, join = tokens.read_key(tmp_path), "SELECT max(rate) FROM events JOIN rates USING (country)"
    ann, bob = (tokens.issue(key, user, user == "ann", 1) for user in ("ann", "bob"))
    with foresum.LocalCluster(
        workers=1, planners=1, certificates=tmp_path / "127.0.0.1"
    ) as cluster:
        db = foresum.connect(cluster.url, token=ann, ca=tmp_path / "ca.pem")
        db.add_table("events", ad_log, samples=False)
        db.upload("rates", pa.table({"country": ["US"], "rate": [3]}))
        for wrong in ({"password": "junk"}, {"password": bob, "sslmode": "disable"}):
            with pytest.raises(psycopg.OperationalError, match="token"):
                psycopg.connect(cluster.postgres_url, **wrong)
        with psycopg.connect(cluster.postgres_url, user="ann", password=bob, autocommit=True) as pg:
            assert pg.execute("SELECT current_user").fetchone() == ("bob",)
            assert pg.execute("SHOW TABLES").fetchall() == [("events",)]
            assert not pg.execute("FROM pg_attribute WHERE attname = 'rate'").fetchall()
            db.grant("rates", "bob")
            assert pg.execute(join).fetchall() == [(3,)]
            db.revoke("rates", "bob")
            with pytest.raises(errors.InsufficientPrivilege):
                pg.execute(join)
