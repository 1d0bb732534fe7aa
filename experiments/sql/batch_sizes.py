"""What a scan costs one core, by the number of chunks in each DuckDB query.

python -m experiments.sql.batch_sizes FOLDER_OF_16_CHUNKS
"""

import sys
import time
from pathlib import Path

from foresum import fold, scan
from foresum.bench.suite import queries
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here

NAMES = ("total_spend", "spend_by_country", "top_publishers", "one_advertiser", "spend_by_user")
PARTITIONS = 32

engine, source = Engine(), ChunkSource(Path())
table = survey_here(engine, "events", sys.argv[1])


def cost(query, size: int) -> tuple[float, int]:
    """CPU seconds, and the rows that leave the worker."""
    plan = compile_query(engine, Request(query.sql), "events", table.layout, {}, 0.0)
    began, kept, rows = time.thread_time(), [], 0
    for start in range(0, len(table.chunks), size):
        chunks = table.chunks[start : start + size]
        raw = scan.scan(engine, plan, table.layout, chunks, {}, source)
        run = fold.run_of(engine, plan, ChunkSet(c.id for c in chunks), raw)
        if query.kind == "wide":
            rows += sum(len(part.rows) for part in fold.split(engine, plan, run, PARTITIONS))
        else:
            kept = [fold.merge(engine, plan, [*kept, run])]
            rows = len(kept[0].state)
    return time.thread_time() - began, rows


for query in queries():
    if query.name in NAMES:
        for size in (1, 2, 4, 8, 16):
            seconds, rows = min(cost(query, size) for _ in range(1 if query.kind == "wide" else 3))
            each = 1000 * seconds / len(table.chunks)
            print(f"{query.name:18} batch {size:2}: {each:6.1f} ms a chunk, {rows:,} rows out")
