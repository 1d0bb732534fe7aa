"""How a pack is best stored, and best held for reading.

python -m experiments.synopses.pack_formats FOLDER     # a folder of the ad log
"""

import statistics
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from foresum.engine import Engine, literal
from foresum.scan.source import ChunkSource
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore
from foresum.synopses.samples.packfile import rows_of, write_pack
from foresum.tables import survey_here

QUERIES = {  # the key, the filter, the summed column, and the other columns read
    "total": ("1", "true", "price_micros", []),
    "by country": ("country", "true", "price_micros", ["country"]),
    "won, by format": ("format", "won", "price_micros", ["format", "won"]),
    "one advertiser": ("1", "advertiser_id = 12", "price_micros", ["advertiser_id"]),
    "by publisher": ("publisher_id", "true", "price_micros", ["publisher_id"]),
}


def milliseconds(work, repeats=31):
    times = []
    for _ in range(repeats):
        start = time.process_time()
        work()
        times.append(time.process_time() - start)
    return 1e3 * statistics.median(times)


def parquet(rows, **options):
    sink = pa.BufferOutputStream()
    pq.write_table(rows, sink, **options)
    return sink.getvalue()


def compare_encodings(layout, rows):
    by_campaign = rows.sort_by([("_chunk", "ascending"), ("campaign_id", "ascending")])
    for name, write in {
        "Parquet defaults": lambda: parquet(rows),
        "Parquet, zstd": lambda: parquet(rows, compression="zstd"),
        "Parquet, zstd 15": lambda: parquet(rows, compression="zstd", compression_level=15),
        "by column": lambda: write_pack(layout, rows),
        "by column, sorted by campaign": lambda: write_pack(layout, by_campaign),
    }.items():
        print(f"{name:30} {len(write()) / len(rows):5.1f} B a row {milliseconds(write, 3):6.0f} ms")


def compare_reads(engine, store, packs, names, file):
    with store.open(engine, packs, names) as rows:
        engine.execute(f"CREATE TABLE plain AS FROM {rows.sql}", **rows.tables)
    engine.execute(f"COPY plain TO {file} (COMPRESSION zstd)")
    engine.execute(
        "ATTACH ':memory:' AS z (COMPRESS); CREATE TABLE z.t AS FROM plain; CHECKPOINT z"
    )

    def run(query, relation, **tables):
        key, condition, summed, _ = query
        engine.query(
            f"""SELECT {key} AS k, sum(x / p), sum(x * x / p / p), count(*)
            FROM (SELECT *, {summed}::DOUBLE AS x, least(1, _weight * 0.003) AS p
                  FROM {relation} AS t WHERE {condition}) GROUP BY 1""",
            **tables,
        )

    def cached(query):
        with store.open(engine, packs, [query[2], *query[3]]) as rows:
            run(query, rows.sql, **rows.tables)

    print(f"{sum(p.rows for p in packs)} rows, ms: Parquet, Arrow, DuckDB table, compressed table")
    for name, query in QUERIES.items():
        ways = [partial(run, query, file), partial(cached, query)]
        ways += [partial(run, query, "plain"), partial(run, query, "z.t")]
        print(f"{name:16}", *(f"{milliseconds(way):5.1f}" for way in ways))


with tempfile.TemporaryDirectory() as scratch:
    engine, store = Engine(), PackStore(Path(scratch))
    table = survey_here(engine, "events", sys.argv[1])
    synopsis = build_here(engine, ChunkSource(Path()), table, 1, store)
    pack = max(synopsis.packs_of("estimate"), key=lambda pack: pack.rows)
    compare_encodings(table.layout, rows_of(store.fetch_bytes(pack.id), pack.chunks))
    names = [column.name for column in table.layout.columns]
    compare_reads(engine, store, [pack], names, literal(f"{scratch}/pack.parquet"))
