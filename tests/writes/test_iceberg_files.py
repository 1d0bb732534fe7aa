"""What other engines need of a written table."""

import pyarrow.parquet as pq
import pytest
from pyiceberg.io.pyarrow import pyarrow_to_schema
from pyiceberg.schema import index_name_by_id
from pyiceberg.table import StaticTable

import foresum
from foresum.model.table import Column
from foresum.model.table_files import require_fit
from tests.writes.rig import run

ID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"


def row(n):
    return (
        f"SELECT {{\"it's\": [{{u: UUID '{ID}'}}], 'b, c': {n}}} AS s, {n} AS n, "
        f"MAP {{'k': [[{n}]]}} AS m, [{n}, 0]::INT[2] AS pair, [UUID '{ID}'] AS ids, "
        f"DATE '2026-01-01' + {n} AS day, ({n} * -1.28)::DECIMAL(9, 2) AS small, "
        f"({n} * 1.28)::DECIMAL(30, 2) AS large, 'é{n}' AS name, {n}::BIGINT << 40 AS big, "
        f"TIMESTAMP '2026-01-01' + to_hours({n}) AS ts, NULL::INT AS gap, 'nan'::DOUBLE AS x, "
        f"UUID '{ID}' AS id, true AS flag, TIME '10:00' AS clock, 'b'::BLOB AS raw"
    )


def test_files_have_ids_at_every_depth_and_manifests_have_ranges(db):
    run(db, f"CREATE TABLE t USING iceberg AS {row(1)} UNION ALL {row(0)}")
    for n in 2, 3:
        run(db, f"INSERT INTO t {row(n)}")
    run(db, "DELETE FROM t WHERE n = 0")
    assert run(db, 'SELECT DISTINCT ids[1]::TEXT, s."it\'s"[1].u::TEXT FROM t') == [(ID, ID)]
    table = StaticTable.from_metadata(db.table("t").info.source)
    for task in table.scan().plan_files():
        by_ids = pyarrow_to_schema(pq.read_schema(task.file.file_path))
        assert index_name_by_id(by_ids) == index_name_by_id(table.schema())
    assert table.current_snapshot().summary["total-records"] == "3"
    for condition in (
        *("n = 2", "day = '2026-01-03'", "small = -2.56", "large = 2.56", "name = 'é2'"),
        *(f"big = {2 << 40}", "ts = '2026-01-01T02:00:00'"),
    ):
        assert len(table.scan(condition).plan_files()) == 1, condition
        assert table.scan(condition, ("n",)).to_arrow()["n"].to_pylist() == [2], condition
    assert len(table.scan("gap IS NULL AND x IS NAN").plan_files()) == 3


@pytest.mark.parametrize(
    ("columns", "told"),
    [
        ({"latest": "TUPLE(BIGINT, BIGINT)[]"}, "TUPLE in latest"),
        ({"geo.city": "BIGINT", "geo": "STRUCT(city BIGINT)"}, "geo.city"),
        ({"a": "BIGINT[]", "a.element": "BIGINT"}, "a.element"),
    ],
)
def test_what_iceberg_cannot_hold_is_refused_before_any_work(columns, told):
    with pytest.raises(foresum.QueryError, match=told):
        require_fit([Column(*each) for each in columns.items()])


def test_a_number_that_is_too_long_is_refused_by_its_columns_name(db):
    with pytest.raises(foresum.Error, match="visitor has a number of over 38 digits"):
        run(db, f"CREATE TABLE t USING iceberg AS SELECT {2**127 - 1}::HUGEINT AS visitor")
