"""A call has one session of DuckDB from its start to its end."""

from contextlib import closing, suppress

import pyarrow as pa
import pyarrow.parquet as pq

from foresum.executors import Executors


def gather(engine, paths):
    engine.execute("CREATE TEMP TABLE seen (x BIGINT)")
    numbers = engine.stream("FROM range(500000)", 2048)
    count = len(next(numbers))
    while paths:
        with suppress(Exception):
            engine.allow([path := paths.pop()])
        engine.execute(f"INSERT INTO seen FROM '{path}'")
    return engine.text("sum(x) FROM seen"), count + sum(map(len, numbers))


async def test_files_in_new_folders_leave_a_call_its_tables_streams_and_arguments(tmp_path):
    paths = [tmp_path / "logs" / str(day) / "0.parquet" for day in range(12)]
    for day, path in enumerate(paths):
        path.parent.mkdir(parents=True)
        pq.write_table(pa.table({"x": [day]}), path)
    with closing(Executors(tmp_path / "spill", memory_mb=256, engine_mb=128)) as executors:
        assert await executors.start(gather, paths).result == ("66", 500_000)
