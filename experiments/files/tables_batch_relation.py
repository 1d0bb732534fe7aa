"""Ways to read a batch of Parquet files with a chunk id on each row, against a plain scan.

Usage: python -m experiments.files.tables_batch_relation FOLDER FILES   (from `foresum generate`)
"""

import sys
import time
from pathlib import Path

from foresum.engine import Engine
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here

COLUMNS = ["price_micros", "advertiser_id"]
QUERIES = {
    "filtered sum": "SELECT sum(price_micros) FROM {} WHERE advertiser_id = 7",
    "count": "SELECT count(*) FROM {}",
    "sum by chunk": "SELECT _chunk, sum(price_micros) FROM {} GROUP BY 1",
}


def main(folder: str, count: int) -> None:
    engine, source = Engine(), ChunkSource(Path())
    table = survey_here(engine, "events", folder)
    chunks = table.chunks[::2][:count]
    paths = [chunk.path for chunk in chunks]
    one_each = " UNION ALL ".join(
        f"SELECT *, {chunk.id} AS _chunk FROM read_parquet('{chunk.path}')" for chunk in chunks
    )

    def checked(sql: str) -> None:
        with source.open(engine, table.layout, chunks, COLUMNS) as rows:
            if sql:
                engine.query(sql.format(rows.sql))

    ways = {
        "plain": lambda sql: engine.query(
            sql.replace("_chunk", "file_index").format(f"read_parquet({paths})")
        ),
        "ours": checked,
        "a reader a file": lambda sql: engine.query(sql.format(f"({one_each})")),
        "checks alone": lambda _: checked(""),
    }
    for name, sql in QUERIES.items():
        best = dict.fromkeys(ways, float("inf"))
        for _ in range(25):
            for way, run in ways.items():
                started = time.process_time()
                run(sql)
                best[way] = min(best[way], time.process_time() - started)
        print(name, {way: f"{1000 * seconds:.2f} ms" for way, seconds in best.items()})


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
