"""Group a wide scan in DuckDB and then cut it, or cut its rows and then group each partition.

python -m experiments.sql.wide_grouping 'TABLE/chunk-0010*.parquet' 'SELECT user_id, count(*) ...'

Times are one core's CPU milliseconds a chunk.
"""

import sys
import tempfile
import time
from pathlib import Path

from foresum import fold, scan
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.job import Request
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here

PARTITIONS = 4096

if __name__ == "__main__":
    engine, source = Engine(memory_mb=4096), ChunkSource(Path())
    table = survey_here(engine, "events", sys.argv[1])
    plan = compile_query(engine, Request(sys.argv[2]), "events", table.layout, {}, 0.0)

    folder = tempfile.TemporaryDirectory()
    shuffle = fold.Shuffle(engine, plan, fold.Spill(Path(folder.name), "job"), PARTITIONS, "w")
    began = time.process_time()
    raw = scan.scan(engine, plan, table.layout, table.chunks, {}, source)
    shuffle.hold(fold.run_of(engine, plan, table.everything, raw))
    between = time.process_time()
    shuffle.scan(table.layout, table.chunks, {}, source, -1)
    times = {"group, then cut": between - began, "cut, then group": time.process_time() - between}
    for name, seconds in times.items():
        print(f"{name}: {1000 * seconds / len(table.chunks):.0f}")
