"""What each step of a scan costs, beside the least that reading and decompressing allow.

    python -m experiments.sql.kernel_roofline FOLDER

FOLDER has chunks from `foresum generate`. The first is used. Times are the least of several.
"""

import sys
import time
from pathlib import Path

import pyarrow.parquet as pq

from foresum import native, scan
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.executors.confinement import cap_memory
from foresum.model.job import Request
from foresum.scan import decode, fuse, query
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here

MEASURES = """count(*), sum(price_micros), count(price_micros), sum(bid_cpm), max(bid_cpm),
count_if(won), count_if(clicked), sum(conversion_value), sum(latency_ms), max(price_micros)"""
LABELS = "region, country, device, format, is_fraud, date_trunc('hour', ts)"
QUERIES = {
    "a count by 4 labels": "SELECT device, count(*) FROM events GROUP BY ALL",
    "a sum by them": "SELECT device, sum(latency_ms) FROM events GROUP BY ALL",
    "a float sum by them": "SELECT device, sum(bid_cpm) FROM events GROUP BY ALL",
    "by two ids": "SELECT campaign_id, publisher_id, sum(latency_ms) FROM events GROUP BY ALL",
    "a rollup by labels": f"SELECT {LABELS}, {MEASURES} FROM events GROUP BY ALL",
    "and an id": f"SELECT advertiser_id, {LABELS}, {MEASURES} FROM events GROUP BY ALL",
    "and a long id": f"SELECT publisher_id, {LABELS}, {MEASURES} FROM events GROUP BY ALL",
    "distinct": "SELECT country, count(DISTINCT user_id), count_if(won) FROM events GROUP BY ALL",
    "wide": "SELECT user_id, sum(price_micros) FROM events GROUP BY ALL",
}

cap_memory(8000)
native.wait()
engine, source = Engine(), ChunkSource(Path(sys.argv[1]))
table = survey_here(engine, "events", sys.argv[1])
layout, chunk, rows = table.layout, table.chunks[0], table.summaries["rows"][0].as_py()


def seconds(work, *args, tries=4):
    times = []
    for _ in range(tries):
        began = time.process_time()
        work(*args)
        times.append(time.process_time() - began)
    return min(times)


def cost(work, *args):
    return f"{seconds(work, *args) / rows * 1e9:.1f}"


def plan_of(text):
    return compile_query(engine, Request(text), "events", layout, {}, 0.0)


def decode_column(name, only_inflate):
    with decode.open_chunk(source, layout, chunk, [name], decode.Texts()) as file:
        for groups in file.batches():
            for number in groups if only_inflate else ():
                part = file._groups[number].column(file._columns[name].leaf)
                is_optional = file._columns[name].is_optional
                decode.inflate.inflate(file._file, [part], [file.rows[number]], is_optional)
            if not only_inflate:
                file.read(name, groups)


def by_arrow(name):
    pq.ParquetFile(chunk.path, read_dictionary=[name]).read([name], use_threads=False)


def drain(stream, plan):
    list(stream(engine, plan, layout, chunk, {}, source, 2**17))


print("column: stored bytes a row; ns to read and decompress, to decode in all, by pyarrow")
for column in layout.columns:
    size = source.stored_bytes(layout, chunk, [column.name]) / rows
    costs = (cost(decode_column, column.name, only) for only in (True, False))
    print(f"{column.name}: {size:.2f};", *costs, cost(by_arrow, column.name))
if layout.columns[0].name != "ts":
    sys.exit()

print("query: groups; ns by the kernel, by DuckDB; the same for listing its rows")
for name, text in QUERIES.items():
    plan = plan_of(text)
    args = engine, plan, layout, [chunk], {}, source
    costs = [cost(scan.scan, *args), cost(fuse.scan_by_duckdb, *args)]
    if name in ("distinct", "wide"):
        costs += [cost(drain, stream, plan) for stream in (scan.stream_rows, query.stream_rows)]
    print(f"{name}: {len(scan.scan(*args))};", *costs)

print("3,000 rows in memory: ms for a new plan, for a known one, by DuckDB")
held = pq.read_table(chunk.path, columns=["country", "advertiser_id", "price_micros", "ts"])[:3000]
held = held.set_column(0, "country", held["country"].dictionary_encode())
for day in (1, 2, 3):
    where = f"advertiser_id < {day}00 AND ts >= '2026-01-0{day}' AND ts < '2027-01-0{day}'"
    plan = plan_of(f"SELECT country, sum(price_micros) FROM events WHERE {where} GROUP BY ALL")
    ways = (scan.aggregate_table, 1), (scan.aggregate_table, 20), (query.aggregate_table, 20)
    times = [seconds(work, engine, plan, held, {}, tries=tries) for work, tries in ways]
print(*(f"{each * 1e3:.2f}" for each in times))
