"""Queries that are answered without a job."""

import pytest
from psycopg import errors


@pytest.mark.parametrize(
    "sql",
    [
        "WITH u AS (COPY (SELECT 1) TO 'x.csv') SELECT 1",
        "WITH u AS (INSERT INTO t VALUES (1)) SELECT 1",
        'SELECT * FROM pg_class, "PG_CATALOG".pg_settings',
        "SELECT * FROM pg_class, system.main.duckdb_tables",
        "SELECT * FROM pg_class, pg_prepared_statements",
        "SELECT * FROM pg_class, (WITH duckdb_views AS (SELECT 1) SELECT 1), duckdb_views",
        "SELECT system.main.current_setting('temp_directory')",
    ],
)
def test_a_query_of_no_table_reaches_no_file_and_no_state(pg, sql):
    with pytest.raises((errors.FeatureNotSupported, errors.UndefinedTable)):
        pg.execute(sql)
