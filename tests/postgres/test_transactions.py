"""Transactions and settings, as Postgres's manual describes them."""

from contextlib import closing, suppress

import pandas as pd
import psycopg
import pytest
import sqlalchemy
from psycopg import errors
from psycopg.pq import TransactionStatus

import foresum


@pytest.fixture
def kept(pg):
    pg.execute("CREATE OR REPLACE TABLE pg_kept AS SELECT 1 AS x")
    yield "pg_kept"
    pg.execute("ROLLBACK; RESET ALL")
    assert pg.execute("FROM pg_kept").fetchall() == [(1,)]
    pg.execute("DROP TABLE pg_kept")


def zone(pg):
    return pg.execute("SHOW TIME ZONE").fetchone()[0]


def fail(pg):
    with pytest.raises(errors.UndefinedColumn):
        pg.execute("SELECT max(nothing) FROM events")


@pytest.mark.parametrize("prepare", [False, True])
def test_a_failed_transaction_refuses_all_until_it_ends(pg, kept, prepare):
    pg.execute("BEGIN; SET TIME ZONE 'Asia/Tokyo'")
    fail(pg)
    for sql in (f"DROP TABLE {kept}", "SELECT 1", "BEGIN", "SAVEPOINT a", "SET x = 1"):
        with pytest.raises(errors.InFailedSqlTransaction):
            pg.execute(sql, prepare=prepare)
    assert pg.info.transaction_status == TransactionStatus.INERROR
    assert pg.execute("COMMIT").statusmessage == "ROLLBACK"
    assert zone(pg) == "UTC"


def test_a_savepoint_recovers_from_an_error_and_scopes_settings(pg):
    pg.execute("BEGIN; SET TIME ZONE 'Asia/Tokyo'; SAVEPOINT a; SET TIME ZONE 'Europe/Oslo'")
    fail(pg)
    with pytest.raises(errors.InvalidSavepointSpecification):
        pg.execute("ROLLBACK TO b")
    for sql in ("ROLLBACK TRANSACTION TO SAVEPOINT a", "SET TIME ZONE 'UTC'; ROLLBACK TO a"):
        pg.execute(sql)
        assert zone(pg) == "Asia/Tokyo"
    pg.execute("RELEASE a; COMMIT AND CHAIN")
    assert (zone(pg), pg.info.transaction_status) == ("Asia/Tokyo", TransactionStatus.INTRANS)


def test_one_message_is_one_transaction(pg):
    answer = pg.execute("SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT hour(TIMESTAMPTZ 'epoch')")
    assert answer.nextset() and answer.fetchall() == [(9,)]
    assert zone(pg) == "UTC"
    with pytest.raises(errors.UndefinedTable):
        pg.execute("SET TIME ZONE 'Asia/Tokyo'; FROM nothing")
    assert zone(pg) == "UTC"


@pytest.mark.parametrize(
    "sql",
    [
        "BEGIN READ ONLY",
        "BEGIN; SET TRANSACTION READ ONLY",
        "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
        "SET default_transaction_read_only = on",
    ],
)
def test_a_read_only_transaction_drops_nothing(pg, kept, sql):
    pg.execute(sql)
    with pytest.raises(errors.ReadOnlySqlTransaction):
        pg.execute(f"DROP TABLE {kept}")


@pytest.mark.parametrize(
    "write", ["DROP TABLE pg_kept", "CREATE OR REPLACE TABLE pg_kept AS SELECT 2"]
)
@pytest.mark.parametrize(
    "messages",
    [
        ["BEGIN", "{}", "ROLLBACK"],
        ["BEGIN", "{}", "FROM nothing", "COMMIT"],
        ["BEGIN; SAVEPOINT a", "{}", "ROLLBACK TO a; COMMIT"],
        ["{}; FROM nothing"],
        ["{}; ROLLBACK"],
        ["{}; CREATE VIEW pg_other AS SELECT 1; CREATE VIEW pg_other AS SELECT 2"],
        ["{}; CREATE TABLE pg_kept AS SELECT max(country::int) FROM events"],
        ["{}; CREATE TABLE pg_kept AS FROM pg_kept"],
    ],
    ids=str,
)
def test_a_transaction_that_does_not_commit_changes_nothing(pg, kept, write, messages):
    for sql in messages:
        with suppress(psycopg.Error):
            pg.execute(sql.format(write))
    assert pg.execute(f"FROM {kept}").fetchall() == [(1,)]


def test_nor_does_a_failed_pipeline_or_a_dropped_connection(shared_cluster, pg, kept):
    with pytest.raises(errors.UndefinedTable), pg.pipeline():
        pg.execute(f"DROP TABLE {kept}")
        pg.execute("FROM nothing")
    with closing(psycopg.connect(shared_cluster.postgres_url)) as other:
        assert other.execute(f"DROP TABLE {kept}").statusmessage == "DROP TABLE"


def test_a_replace_by_pandas_that_fails_leaves_the_table(shared_cluster, kept):
    url = shared_cluster.postgres_url.replace(":", "+psycopg:", 1)
    engine = sqlalchemy.create_engine(url, poolclass=sqlalchemy.NullPool)
    frame, types = pd.DataFrame({"x": [4, 2**40]}), {"x": sqlalchemy.SmallInteger}
    with pytest.raises((sqlalchemy.exc.SQLAlchemyError, pd.errors.DatabaseError)):
        frame.to_sql(kept, engine, if_exists="replace", dtype=types)


def test_a_write_is_seen_once_it_commits(shared_cluster, pg):
    pg.execute("CREATE TABLE pg_report AS SELECT 1 AS x")
    pg.execute("CREATE VIEW pg_over AS FROM pg_report")
    with psycopg.connect(shared_cluster.postgres_url) as other:
        other.execute("DROP TABLE pg_report")
        with pytest.raises(errors.UndefinedTable), other.transaction():
            other.execute("FROM pg_report")
        other.execute("CREATE TABLE pg_report AS SELECT %s AS x", [2])
        own = "WITH r AS (FROM public.pg_report) SELECT x + %s FROM r"
        assert other.execute(own, [10]).fetchall() == [(12,)]
        assert other.execute("FROM pg_over").fetchall() == [(2,)]
        assert other.execute("DESCRIBE pg_report").fetchone()[0] == "x"
        assert ("pg_report",) in other.execute("SHOW TABLES").fetchall()
        for sql in "FROM system.tables", "COPY pg_report TO '/out'":
            with pytest.raises(errors.FeatureNotSupported, match="Commit"), other.transaction():
                other.execute(sql)
        assert other.execute("SELECT count(*) > 0 FROM events").fetchall() == [(True,)]
        assert pg.execute("FROM pg_over").fetchall() == [(1,)]
    assert pg.execute("FROM pg_over").fetchall() == [(2,)]
    pg.execute("DROP VIEW pg_over; COMMIT; BEGIN; DROP TABLE pg_report")
    pg.execute("COMMIT")


def test_a_table_that_is_dropped_and_made_again_keeps_no_grant(shared_cluster):
    with foresum.connect(shared_cluster.url, "gus") as db:
        db.grant(table := db.upload("pg_granted", {"x": [1]}), "eve")
        (earlier := db.submit("FROM pg_granted")).result(120)
        with psycopg.connect(shared_cluster.postgres_url, user="gus") as gus:
            gus.execute("DROP TABLE pg_granted; CREATE TABLE pg_granted AS SELECT 2 AS x")
        with foresum.connect(shared_cluster.url, "eve") as eve:
            with pytest.raises(foresum.Denied):
                eve.submit("FROM pg_granted")
            db.grant(table, "eve")
            assert eve.submit("FROM pg_granted").result(120)["x"].to_pylist() == [2]
            assert earlier.id not in [job.id for job in eve.jobs("gus")]
        table.drop()


@pytest.mark.parametrize(
    "setting",
    [
        "TIME ZONE INTERVAL '+09:00' HOUR TO MINUTE",
        "LOCAL TIME ZONE 9",
        "time_zone = 'Asia/Tokyo'",
        "my zone TO 'Asia/Tokyo'",
        "ROLE TO bob",
        "SESSION AUTHORIZATION bob",
        "default_null_order = nulls_first",
        "transform_null_equals = on",
    ],
)
def test_a_setting_that_cannot_be_honoured_is_refused(pg, setting):
    with pytest.raises(psycopg.Error):
        pg.execute(f"SET {setting}")


def test_settings_are_taken_as_drivers_spell_them(pg):
    pg.execute("SET foresum.error = 0.0; SET client_encoding = '''utf-8'''")
    assert [column.name for column in pg.execute("SELECT 1 n FROM events LIMIT 1").description] == [
        "n"
    ]
    pg.execute("SET TIME ZONE 'Asia/Tokyo'; SET TIME ZONE LOCAL")
    pg.execute("RESET SESSION AUTHORIZATION; SET CONSTRAINTS ALL DEFERRED")
    assert zone(pg) == "UTC"


@pytest.mark.parametrize("sql", ["BEGIN DROP TABLE x", "END IF", "COMMIT DROP TABLE x"])
def test_a_malformed_command_commits_nothing(pg, kept, sql):
    pg.execute("START TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE NOT DEFERRABLE")
    pg.execute(f"DROP TABLE {kept}")
    with pytest.raises(errors.SyntaxError):
        pg.execute(sql)
