"""What reading a file costs, with the checks of its bytes, in one process and on a pool.

    python -m benchmarks.storage.checks DATA [--files 8] [--workers 4]

DATA is a folder for its files, which are made if it does not exist. It prints milliseconds of CPU
for each chunk, with the page cache warm: for a process's first read, and the median of its later
ones. Then come the seconds that a pool takes to add the table, and to build it or to answer. To
measure another version, put its `src` on PYTHONPATH.
"""

import argparse
import os
import statistics
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import duckdb
from msgspec.structs import replace

import foresum
from foresum import native
from foresum.engine import Engine
from foresum.scan import decode
from foresum.scan.source import ChunkSource
from foresum.tables import SHARED, Survey, inspect, list_files

SOURCE = ChunkSource(Path())
COLUMNS = ["device", "price_micros", "bid_cpm", "won"]
SQL = "SELECT device, sum(price_micros) FILTER (won) FROM {} WHERE bid_cpm > 5 GROUP BY ALL"


def make(data, files):
    generate = [sys.executable, "-m", "foresum", "generate", data / "parquet", "--chunks", files]
    generate += ["--rows", 1_500_000, "--threads", 4]
    subprocess.run(list(map(str, generate)), check=True)
    (data / "csv").mkdir()
    for path in sorted((data / "parquet").glob("*.parquet"))[:2]:
        duckdb.sql(f"COPY (FROM '{path}' LIMIT 500000) TO '{data}/csv/{path.stem}.csv'")


def table_of(engine, folder):
    """With all that a cluster stores of its files."""
    survey = Survey("t", {SHARED: list_files(str(folder), Path())}, None, str(folder))
    order = replace(survey.order(survey.wanted[SHARED]), is_hashed=True, is_patient=False)
    survey.receive(SHARED, inspect(engine, order, Path()))
    return survey.table(engine)


def by_duckdb(engine, table, chunk, blocks=None):
    with SOURCE.open(engine, table.layout, [chunk], COLUMNS, blocks) as rows:
        engine.query(SQL.format(rows.sql), **rows.tables)


def by_decoder(_, table, chunk):
    """The kernel's reading, without its aggregation."""
    with decode.open_chunk(SOURCE, table.layout, chunk, COLUMNS, decode.Texts()) as file:
        for groups in file.batches():
            for name in COLUMNS:
                file.read(name, groups)


def timed_checks():
    """A list that gains the CPU of each call of a `Check`, if this version has those."""
    spent, module = [], sys.modules.get("foresum.tables.stores.checking")

    def timed(method):
        def call(*args):
            began = time.process_time()
            method(*args)
            spent.append(time.process_time() - began)

        return call

    for name in ("__init__", "require", "note", "settle", "verify_pages") if module else ():
        setattr(module.Check, name, timed(getattr(module.Check, name)))
    return spent


def report(name, read, table):
    """A child has its own memory of files, and one chunk warms it up."""
    if os.fork():
        os.wait()
        return
    read(engine := Engine(), table, table.chunks[0])
    times, checking = [], timed_checks()
    for _ in range(6):
        began = time.process_time()
        for chunk in table.chunks[1:]:
            read(engine, table, chunk)
        times.append(1000 * (time.process_time() - began) / len(table.chunks[1:]))
    share = 1000 * sum(checking) / len(table.chunks[1:]) / sum(times)
    print(f"{name}: first {times[0]:.2f} ms, later {statistics.median(times[1:]):.2f} ms", end="")
    print(f", {share:.1%} of all in checks" if checking else "")
    sys.stdout.flush()
    os._exit(0)


def on_a_pool(folder, workers, is_throttled, is_cold=False):
    with foresum.LocalCluster(workers=workers, throttle=is_throttled) as cluster:
        db = foresum.connect(cluster.url)
        time.sleep(2)
        for path in folder.iterdir() if is_cold else ():
            with path.open("rb") as file:
                os.fsync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        began = time.perf_counter()
        table = db.add_table("t", str(folder), seed=1)
        said = f"add {time.perf_counter() - began:.2f} s"
        if is_throttled or is_cold:
            db.submit(SQL.format("t"), stop_when_ready=True).wait_ready()
            return f"{said}, ready {time.perf_counter() - began:.2f} s"
        table.wait()
        return f"{said}, built {time.perf_counter() - began:.2f} s"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("--files", type=int, default=8)
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    if not (data := options.data.resolve()).exists():
        make(data, options.files)
    native.wait()
    parquet, csv = (table_of(Engine(), data / form) for form in ("parquet", "csv"))
    report("decoder", by_decoder, parquet)
    report("DuckDB, Parquet", by_duckdb, parquet)
    report("DuckDB, one row group", partial(by_duckdb, blocks=lambda *_: [1]), parquet)
    report("DuckDB, CSV", by_duckdb, csv)
    if options.workers:
        print("pool:", on_a_pool(data / "parquet", options.workers, False))
        few = max(1, len(parquet.chunks) // 20)
        print("20 cold files a worker:", on_a_pool(data / "parquet", few, False, True))
        print("20 files a throttled worker:", on_a_pool(data / "parquet", few, True))


if __name__ == "__main__":
    main()
