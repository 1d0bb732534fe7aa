"""Reading some row groups of one file: a reader for each, or one reader and a filter.

Usage: python -m experiments.files.tables_blocks FILE   (from `foresum generate`)
"""

import sys
import tempfile
import time
import timeit
from functools import partial
from pathlib import Path

import pyarrow.parquet as pq

from foresum.engine import Engine
from foresum.tables.parquet.footers import row_starts

with tempfile.TemporaryDirectory() as folder:
    path, engine = Path(folder) / "many.parquet", Engine()
    pq.write_table(pq.read_table(sys.argv[1]), path, row_group_size=4096)
    starts = row_starts(path)
    for count in (2, 8, 32):
        numbers = range(0, len(starts) - 1, (len(starts) - 1) // count)[:count]
        spans = [f"file_row_number BETWEEN {starts[n]} AND {starts[n + 1] - 1}" for n in numbers]
        select = f"SELECT price_micros FROM read_parquet('{path}') WHERE "
        ways = {
            "a reader a block": " UNION ALL ".join(select + span for span in spans),
            "one reader": select + " OR ".join(spans),
        }
        for name, rows in ways.items():
            query = partial(engine.query, f"SELECT sum(price_micros) FROM ({rows})")
            best = min(timeit.repeat(query, timer=time.process_time, number=1, repeat=5))
            print(f"{count} of {len(starts) - 1} blocks, {name}: {1000 * best:.0f} ms")
