"""A join and a sessionization on small workers, and the cost of one task's exchange.

    python -m benchmarks.queries.exchange jobs --rows 160000000 --workers 1 --memory-mb 512
    python -m benchmarks.queries.exchange jobs --rows 40000000 --workers 40 --loss-gap 0.6
    python -m benchmarks.queries.exchange roofline

The log is made here, so that both answers are known by arithmetic. Each query moves 32 bytes for
each of its rows. A worker's peak is the memory of its processes that the kernel cannot take back.
"""

import random
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import click
import duckdb
import numpy as np
import psutil
import pyarrow as pa
from zlib_ng.zlib_ng import crc32

import foresum
from foresum import native
from foresum.exchange.reader import read_batches
from foresum.exchange.running import BATCH_ROWS
from foresum.exchange.writer import PartitionWriter
from foresum.executors.sizes import anonymous_bytes
from foresum.model.config import Limits
from foresum.model.machine import CLASSES
from foresum.model.messages.exchange import ByHash
from foresum.model.pieces import job_lease
from foresum.pieces import PieceStore

CHUNK_ROWS, VISITS = 1_000_000, 20
JOIN = """SELECT count(*), sum(a.price - b.price) FROM log a JOIN log b ON a.id = b.id + 1"""
SESSIONS = """SELECT count_if(gap IS NULL OR gap > INTERVAL 30 MINUTE), sum(price - id) FROM (
    SELECT *, ts - lag(ts) OVER (PARTITION BY user_id ORDER BY ts) AS gap FROM log)"""


@click.group()
def main() -> None:
    pass


def write_log(folder: Path, rows: int) -> None:
    """Each user has 20 rows, ten minutes apart, with an hour's pause after every fourth."""
    duck, users = duckdb.connect(config={"threads": 1}), rows // VISITS
    minutes = f"10 * (n // {users}) + 60 * (n // {4 * users})"
    for first in range(0, rows, CHUNK_ROWS):
        duck.execute(
            f"""COPY (SELECT n AS id, n % {users} AS user_id, 2 * n AS price,
            make_timestamp(60000000 * ({minutes}) + n % {users}) AS ts
            FROM range({first}, {min(rows, first + CHUNK_ROWS)}) t(n))
            TO '{folder}/{first}.parquet' (PARQUET_VERSION v2, COMPRESSION uncompressed)"""
        )


@main.command()
@click.option("--rows", default=16_000_000)
@click.option("--workers", default=2)
@click.option("--machine", default="unthrottled", type=click.Choice(list(CLASSES)))
@click.option("--memory-mb", default=512)
@click.option("--loss-gap", default=0.0, help="Also run with a worker replaced this often.")
def jobs(rows: int, workers: int, machine: str, memory_mb: int, loss_gap: float) -> None:
    cases = {"join": (JOIN, [rows - 1, 2 * rows - 2])}
    cases["sessions"] = SESSIONS, [rows // 4, rows * (rows - 1) // 2]
    limits = Limits(lookup_mb=0, worker_memory_mb=memory_mb)
    with (
        tempfile.TemporaryDirectory() as folder,
        foresum.LocalCluster(workers=0, limits=limits) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        live = [cluster.add_worker(CLASSES[machine]) for _ in range(workers)]
        write_log(Path(folder), rows)
        db.add_table("log", folder, samples=False).wait()
        cpu, peaks = dict[int, float](), list[int]()

        def watch() -> None:
            for node in list(live):
                peaks.append(sum(map(anonymous_bytes, pids := node.pids)))
                for pid in pids:
                    with suppress(psutil.Error):
                        cpu[pid] = sum(psutil.Process(pid).cpu_times()[:2])

        def replace_one() -> None:
            live.pop(random.randrange(len(live))).kill()
            live.append(cluster.add_worker(CLASSES[machine]))

        if loss_gap:  # Otherwise the first calm run would also pay for the workers' first tasks.
            db.submit(JOIN, reuse=False).result()
        for name, (sql, truth) in cases.items():
            for gap in sorted({0.0, loss_gap}):
                watch()
                peaks.clear()
                over, began, before = threading.Event(), time.monotonic(), sum(cpu.values())
                chores = [(0.2 * workers, watch), *[(gap, replace_one)] * bool(gap)]
                threads = [threading.Thread(target=repeat, args=(over, *each)) for each in chores]
                for thread in threads:
                    thread.start()
                try:
                    answer = db.submit(sql, reuse=False).result()
                finally:
                    seconds = time.monotonic() - began
                    over.set()
                    for thread in threads:
                        thread.join()
                watch()
                assert [column[0].as_py() for column in answer.columns] == truth
                click.echo(
                    f"{name}: {seconds:.1f} s, {sum(cpu.values()) - before:.1f} s of workers' CPU, "
                    f"a peak of {max(peaks) >> 20} MB, {len(cluster.nodes) - 1 - workers} lost"
                )


def repeat(over: threading.Event, gap: float, chore: Callable[[], None]) -> None:
    due = time.monotonic()
    while not over.wait((due := due + gap) - time.monotonic()):
        chore()


@main.command()
@click.option("--rows", default=8_000_000)
def roofline(rows: int) -> None:
    """Rows of 20 bytes, against the passes that any checked exchange through files must make."""
    native.wait()
    hashes = np.random.default_rng(0).integers(0, 2**64, rows, np.uint64)
    table = pa.table({"k": hashes, "ts": np.arange(rows), "campaign": np.ones(rows, np.int32)})
    data = np.ones(table.nbytes, np.uint8)

    def report(what: str, work: Callable[[], object]) -> None:
        times = []
        for _ in range(3):
            began = time.process_time()
            work()
            times.append(time.process_time() - began)
        click.echo(f"{min(times) / rows * 1e9:6.1f} ns a row: {what}")

    def write(partitions: int) -> None:
        with pieces.draft() as draft:
            writer = PartitionWriter("task", ByHash(("k",), partitions), draft, 16 << 20)
            for start in range(0, rows, BATCH_ROWS):
                writer.add(batch := table.slice(start, BATCH_ROWS), batch["k"])
            writer.close()
            draft.commit(f"cut{partitions}")

    with tempfile.TemporaryDirectory() as folder:
        pieces, spare = PieceStore(Path(folder)).of(job_lease("job")), data.copy()
        report("one copy", lambda: np.copyto(spare, data))
        report("one checksum", lambda: crc32(data.data))
        report("one write to the page cache", lambda: data.tofile(Path(folder, "plain")))
        report("writing 16 partitions", lambda: write(16))
        report("writing 256 partitions", lambda: write(256))
        report("reading those", lambda: list(read_batches([pieces.open("cut256")], table.schema)))


if __name__ == "__main__":
    main()
