"""A Delta log alone says which partition is null, whatever the folder's name."""

from deltalake import write_deltalake

from foresum.tables.partitions import HIVE_NULL
from tests.tables.rig import add, ask
from tests.tables.test_lakes import rows


def test_the_name_of_the_null_folder_is_text_in_a_log(engine, tmp_path):
    """Each has its own commit. In one, the writer may log both as null."""
    for x, key in enumerate([None, HIVE_NULL]):
        write_deltalake(tmp_path, rows(x, 9, k=[key, "a"]), partition_by=["k"], mode="append")
    found = ask(engine, add(engine, tmp_path), "SELECT k FROM t WHERE x < 9 ORDER BY x")
    assert found == [(None,), (HIVE_NULL,)]
