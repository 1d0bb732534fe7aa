"""Clients that build Arrow tables get DuckDB's values."""

import adbc_driver_postgresql.dbapi as adbc
import duckdb
import ibis
import polars as pl
import pytest

import foresum

ROWS = """SELECT range AS id, 'k' || range % 3 AS kind, nullif(range, 2) / 4 AS price,
    range % 2 = 0 AS won, TIMESTAMP '2026-01-01' + to_hours(range) AS ts, ts::DATE AS day
    FROM range(3000)"""
SQL = "SELECT * FROM pg_arrows ORDER BY id"


@pytest.fixture(scope="module")
def expected(shared_cluster, tmp_path_factory):
    rows = duckdb.connect().sql(ROWS)
    rows.write_parquet(str(path := tmp_path_factory.mktemp("arrows") / "0.parquet"))
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table("pg_arrows", path, samples=False)
        yield rows.to_arrow_table().to_pylist()
        table.drop()


def test_adbc(shared_cluster, expected):
    with adbc.connect(shared_cluster.postgres_url) as connection, connection.cursor() as cursor:
        cursor.execute(SQL)
        assert cursor.fetch_arrow_table().to_pylist() == expected
        assert connection.adbc_get_table_schema("pg_arrows").names == list(expected[0])


@pytest.mark.parametrize("engine", ["connectorx", "adbc"])
def test_polars(shared_cluster, expected, engine):
    frame = pl.read_database_uri(SQL, shared_cluster.postgres_url, engine=engine)
    assert frame.to_dicts() == expected


def test_ibis(shared_cluster, expected):
    backend = ibis.connect(shared_cluster.postgres_url)
    assert backend.table("pg_arrows").order_by("id").to_pyarrow().to_pylist() == expected
    backend.disconnect()
