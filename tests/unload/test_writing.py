import pyarrow.parquet as pq
import pytest

from foresum.engine import Engine
from foresum.model.table import Column
from foresum.model.unload import Destination
from foresum.unload.writing import write_files


@pytest.mark.parametrize("keys", [(), ("part",)])
def test_long_rows_that_exceed_the_memory_are_written_in_order(tmp_path, keys):
    """They have 160 MB, in fewer rows than DuckDB would put in one row group."""
    sql = "SELECT i, repeat(md5(i::TEXT), 50), 1 FROM range(100_000) r(i)"
    columns = [Column("id", "BIGINT"), Column("long", "VARCHAR"), Column("part", "INTEGER")]
    destination = Destination(str(tmp_path / "out"), keys, token="t")
    (staging := tmp_path / destination.staging).mkdir()
    files = write_files(Engine(256, tmp_path / "spill"), sql, {}, columns, destination)
    written = pq.read_table([staging / name for name in files["name"].to_pylist()], columns=["id"])
    assert written["id"].to_pylist() == list(range(100_000))
