"""A result that is too large for a lookup becomes an Iceberg table, which is like any other."""

from pathlib import Path

import duckdb
import pytest

import foresum
from tests.waiting import eventually
from tests.writes.rig import by_pyiceberg, days, files_in, run

TOTALS = "SELECT count(*), sum(spend), sum(hash(day, n)) FROM {}"


@pytest.fixture(scope="module")
def logs(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("logs")
    for day in range(6):
        duckdb.sql(f"COPY ({days(day, day + 1, 100_000)}) TO '{folder}/{day}.parquet'")
    with foresum.connect(cluster.url) as db:
        table = db.add_table("logs", folder, samples=False)
        yield
        table.drop()


@pytest.mark.parametrize(
    "query",
    [
        "FROM logs WHERE day < 2",
        "FROM logs",  # which is also past `result_mb`
        "SELECT day, n, sum(spend) AS spend FROM logs GROUP BY ALL",
        "SELECT day, n, rank() OVER (PARTITION BY day ORDER BY n) AS spend FROM logs WHERE day < 2",
        f"FROM logs WHERE day < 2 UNION ALL FROM logs WHERE day = 1 UNION ALL {days(0, 2)}",
        days(0, 100),
        days(0, 600),
    ],
)
def test_a_result_of_any_size_is_saved(db, logs, query):
    ((rows, *_),) = due = run(db, TOTALS.format(f"({query})"))
    assert run(db, f"CREATE TABLE big AS {query}") == [(rows,)]
    assert run(db, TOTALS.format("big")) == due
    read = by_pyiceberg(db, "big")
    assert duckdb.sql(TOTALS.format("read")).fetchall() == due and len(read) == rows
    assert run(db, "DESCRIBE big") == run(db, f"DESCRIBE {query}")


def test_a_lookup_takes_the_rows_of_a_large_table(db, logs):
    run(db, f"CREATE TABLE t AS {days(6, 7)}")
    assert run(db, "INSERT INTO t FROM logs WHERE n % 2 = 0") == [(300_000,)]
    both = f"(FROM logs WHERE n % 2 = 0 UNION ALL {days(6, 7)})"
    assert run(db, TOTALS.format("t")) == run(db, TOTALS.format(both))


def test_a_small_result_is_still_a_lookup_and_its_jobs_answer(db, logs):
    assert run(db, "CREATE TABLE small AS SELECT max(day) AS day FROM logs") == [(5,)]
    assert db.table("small").info.source is None


def test_it_gets_synopses_and_keeps_them_as_it_grows(db):
    def rows(first, last):
        return f"SELECT range % 7 AS k, hash(range) % 1000 AS x FROM range({first}, {last})"

    run(db, f"CREATE TABLE big USING iceberg AS {rows(0, 1_000_000)}")
    assert db.table("big").wait().info.samples == "stored"
    run(db, f"INSERT INTO big {rows(1_000_000, 1_000_100)}")
    job = db.submit(sql := "SELECT k, sum(x) FROM big GROUP BY k ORDER BY k")
    assert run(db, sql.replace("big", f"({rows(0, 1_000_100)})")) == run(db, sql)
    assert job.wait_exact(60).manifest.rolled


def test_its_columns_keep_their_types_and_values(db):
    values = """1::TINYINT, 2::UINTEGER, 18446744073709551615::UBIGINT, 1::HUGEINT << 100,
        1.5::FLOAT, 'nan'::DOUBLE, 1.25::DECIMAL(9,2), 'é', '\\x00'::BLOB, md5('')::UUID, true,
        '{"a": 1}'::JSON, DATE '2024-02-29', TIME '01:02:03', TIMESTAMP '2024-01-01 01:02:03.4',
        TIMESTAMPTZ '2024-01-01 00:00:00+09', TIMESTAMP_S '2024-01-01', [1::SMALLINT, NULL],
        [1, 2]::INT[2], {'a': {'b': 1::HUGEINT}}, MAP {'k': [1]}, NULL::INT"""
    query = f"FROM (SELECT {values}) t({', '.join(f'c{n}' for n in range(22))})"
    run(db, f"CREATE TABLE typed USING iceberg AS {query}")
    run(db, "INSERT INTO typed FROM typed")
    assert run(db, "DESCRIBE typed") == run(db, f"DESCRIBE {query}")
    texts = "SELECT COLUMNS(*)::VARCHAR FROM ({})"
    assert run(db, texts.format("FROM typed")) == 2 * run(db, texts.format(query))
    assert by_pyiceberg(db, "typed")["c3"].to_pylist() == [2**100] * 2


@pytest.mark.parametrize("value", ["INTERVAL 1 DAY", "'a'::ENUM('a')", "now()::TIMESTAMP_NS"])
def test_a_type_that_iceberg_lacks_is_refused(db, value):
    with pytest.raises(foresum.QueryError, match="in x, as that type is not supported by Iceberg"):
        run(db, f"CREATE TABLE typed USING iceberg AS SELECT {value} AS x")
    assert "typed" not in [table.name for table in db.tables()]


def test_only_the_files_of_tables_are_left(cluster, db, pg, logs):
    run(db, "CREATE TABLE kept USING iceberg AS FROM logs WHERE day = 0")
    run(db, "INSERT INTO kept FROM logs WHERE day = 1")
    run(db, "DELETE FROM kept WHERE day = 0 AND n > 9")
    run(db, "CREATE TABLE dropped USING iceberg AS FROM kept")
    run(db, "DROP TABLE dropped")
    with pytest.raises(foresum.Error, match="no good"):
        run(db, "INSERT INTO kept SELECT day, if(day = 5, error('no good'), n), 0 FROM logs")
    with pg.transaction(force_rollback=True):
        pg.execute("INSERT INTO kept FROM logs")
    db.jobs("ann")[0].delete()
    (last := db.submit("SELECT count(*) FROM kept")).result(60)
    due = set(map(Path, (*(chunks := last.snapshot().chunks).scanned, *chunks.pruned)))
    eventually(lambda: files_in(cluster) == due)
    assert len(by_pyiceberg(db, "kept")) == 100_010
    assert run(db, "SELECT sum(n + 1) FROM kept WHERE spend % 1 = 0") == [(55 + 5_000_050_000,)]


def test_a_copy_may_not_write_among_them(cluster, db):
    with pytest.raises(foresum.Refused, match="among a table's files"):
        run(db, f"COPY (SELECT 1) TO '{cluster.config.outputs[0]}/_foresum/own'")
