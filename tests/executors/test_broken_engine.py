"""DuckDB refuses every query after one that met a bug of its own. Only that one may fail."""

import io

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.engine import Engine
from foresum.model.errors import QueryError


@pytest.fixture
def poison(tmp_path):
    """A query of a file whose intervals have a range, which the format does not allow."""
    rows, file = pa.table({"iv": pa.array([bytes(12)], pa.binary(12))}), io.BytesIO()
    pq.write_table(rows, file, store_schema=False)
    whole = file.getvalue().replace(b"\x18\x02iv\x00", b"\x18\x02iv\x25\x2a\x00")
    length = int.from_bytes(whole[-8:-4], "little") + 2
    (tmp_path / "t.parquet").write_bytes(whole[:-8] + length.to_bytes(4, "little") + b"PAR1")
    return f"SELECT stats_min_value FROM parquet_metadata('{tmp_path}/t.parquet')"


@pytest.mark.parametrize(
    "run",
    [
        Engine.query,
        Engine.execute,
        lambda engine, sql: engine.query(sql, rows=pa.table({"v": [1]})),
        lambda engine, sql: list(engine.stream(sql, 10)),
    ],
)
def test_the_next_query_is_answered_in_the_same_zone_and_confines(run, poison, tmp_path):
    engine = Engine()
    engine.confine(tmp_path)
    engine.use_time_zone("Asia/Tokyo")
    with pytest.raises(QueryError, match="Unsupported type for stats"):
        run(engine, poison)
    assert engine.text("TIMESTAMPTZ '2020-01-01 00:00:00Z'") == "2020-01-01 09:00:00+09:00"
    with pytest.raises(QueryError, match="Permission"):
        engine.query(f"FROM read_text('{__file__}')")


def test_an_ordinary_error_keeps_the_temporary_tables():
    engine = Engine()
    engine.execute("CREATE TEMP TABLE t AS SELECT 7 AS v")
    with pytest.raises(QueryError):
        engine.query("SELECT 'x'::INT")
    assert engine.text("(FROM t)") == "7"
