"""An error that only quotes the words of a machine's fault is still the query's own."""

from contextlib import closing

import duckdb
import pytest

from foresum.engine import Engine
from foresum.executors import Executors
from foresum.model.errors import Crashed, OutOfMemory, QueryError


def test_a_value_is_not_taken_for_a_damaged_spill():
    with pytest.raises(QueryError, match="Could not convert"):
        Engine().query("SELECT 'Computed AES tag differs from read AES tag'::INT")


def run_out(_):
    raise OutOfMemory("Out of Memory Error: no room for 'max_temp_directory_size'")


async def test_nor_is_one_taken_for_a_full_disk(tmp_path):
    executors = Executors(tmp_path / "spill", 1024, 128)
    with closing(executors), pytest.raises(OutOfMemory, match="more memory"):
        await executors.start(run_out).result


def break_the_engine(_):
    said = "FATAL Error: Failed: database has been invalidated because of a fatal error"
    raise QueryError(said) from duckdb.FatalException(said)


async def test_an_engine_that_a_query_breaks_is_no_fault_of_the_machine(tmp_path):
    executors = Executors(tmp_path / "spill", 1024, 128)
    with closing(executors), pytest.raises(Crashed, match="FATAL Error"):
        await executors.start(break_the_engine).result
