"""CPU nanoseconds a row to decode one chunk, as it is and as other writers would store it.

    python -m experiments.sql.decode_speed CHUNK FOLDER

CHUNK is one of `foresum generate`'s ads, and its rewritten copies are kept in FOLDER. `first` is a
process's first read of all columns, which verifies checksums, and `again` the least of five more.
Then come two whole scans. To measure another version, put its `src` on PYTHONPATH.
"""

import sys
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from foresum import native, scan
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.executors.confinement import cap_memory
from foresum.model.job import Request
from foresum.scan import decode
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here

DELTAS = dict.fromkeys(["ts", "price_micros", "publisher_id"], "DELTA_BINARY_PACKED")
WAYS = {
    "as it is": None,
    "checksums": {"write_page_checksum": True},
    "gzip": {"compression": "gzip"},
    "lz4": {"compression": "lz4"},
    "deltas": {
        "use_dictionary": ["country", "device"],
        "column_encoding": DELTAS | {"bid_cpm": "BYTE_STREAM_SPLIT"},
    },
    "spark": {"write_page_checksum": True, "use_deprecated_int96_timestamps": True},
}
COLUMNS = ["ts", "price_micros", "publisher_id", "bid_cpm", "country", "device"]
QUERIES = {
    "by day": "SELECT ts::DATE, country, sum(price_micros) FROM t GROUP BY ALL",
    "filtered": "SELECT device, avg(bid_cpm) FROM t WHERE ts >= '2000-01-01' GROUP BY 1",
}


def rewritten(name, options):
    path = Path(folder) / f"{name}.parquet" if options else Path(original)
    if not path.exists():
        rows = pq.read_table(original, columns=COLUMNS)
        rows = rows.set_column(0, "ts", rows["ts"].cast(pa.timestamp("us")))
        with pq.ParquetWriter(path, rows.schema, store_schema=False, **options) as writer:
            writer.write_table(rows, row_group_size=131_072)
            if name == "spark":
                writer.add_key_value_metadata({"org.apache.spark.version": "3.5.0"})
    return path


def read_all(table):
    with decode.open_chunk(source, table.layout, table.chunks[0], COLUMNS, decode.Texts()) as file:
        for groups in file.batches():
            for name in COLUMNS:
                file.read(name, groups)


def cost(times, table, work, *args):
    seconds = []
    for _ in range(times):
        began = time.process_time()
        work(*args)
        seconds.append(time.process_time() - began)
    return f"{min(seconds) / table.summaries['rows'][0].as_py() * 1e9:6.1f}"


original, folder = sys.argv[1:]
cap_memory(8000)  # which also sets the allocator up as an executor has it
engine, source = Engine(), ChunkSource(Path())
native.wait()
for name, options in WAYS.items():
    table, costs = survey_here(engine, "t", rewritten(name, options)), {}
    if decode.can_read(table.layout, table.chunks[0], COLUMNS):
        costs = {"first": cost(1, table, read_all, table), "again": cost(5, table, read_all, table)}
    for title, text in QUERIES.items():
        plan = compile_query(engine, Request(text), "t", table.layout, {}, 0.0)
        arguments = engine, [plan], table.layout, table.chunks, source
        costs[title] = cost(5, table, scan.scan_many, *arguments)
    print(f"{name:10}", *(f"{title} {each}" for title, each in costs.items()), sep="   ")
