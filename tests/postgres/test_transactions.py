"""Transactions and settings, as Postgres's manual describes them."""

import psycopg
import pytest
from psycopg import errors
from psycopg.pq import TransactionStatus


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


def test_a_rollback_names_the_write_that_stands(pg):
    said = []
    pg.add_notice_handler(lambda notice: said.append(notice.message_primary))
    pg.execute("BEGIN; CREATE VIEW pg_stands AS SELECT 1; ROLLBACK; DROP VIEW pg_stands")
    assert said == ["no rollback undoes a write, such as CREATE VIEW pg_stands"]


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
