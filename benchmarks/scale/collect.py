"""Fetches the logs and the usage of a large run's machines into the client's records.

Each call adds a Parquet file with the workers' ticks since the last call, summed to a grain, and
one with their tasks' turns. A machine that does not answer is left out.
"""

import gzip
import json
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from urllib.request import urlopen

import duckdb
import linked
import meter
import pyarrow as pa
from pyarrow import csv

LOG_BYTES = 20_000
"""So much is kept from each end of a worker's log."""


def fetch(host, name):
    try:
        with urlopen(f"http://{host}:{linked.PORT}/{name}", timeout=10) as reply:
            return reply.read()
    except (OSError, HTTPException):
        return b""


def ticks_of(worker, host, name="worker-{}", columns=meter.COLUMNS):
    """The file is still being written, so it has no end and its last line may be cut."""
    text = zlib.decompressobj(31).decompress(fetch(host, meter.FILE.format(name.format(worker))))
    if not (text := text[: text.rfind(b"\n") + 1]):
        return None
    ticks = csv.read_csv(pa.BufferReader(text), csv.ReadOptions(column_names=columns))
    return ticks.append_column("worker", pa.repeat(worker, len(ticks)))


def turns_of(worker, host):
    return ticks_of(worker, host, "turns-worker-{}", meter.TURNS)


def log_of(host):
    text = fetch(host, "log").decode(errors="replace")
    return text if len(text) <= 2 * LOG_BYTES else f"{text[:LOG_BYTES]}\n...\n{text[-LOG_BYTES:]}"


def main(records, grain=0.5):
    run, until = json.loads((records / "run.json").read_text()), int(time.time())
    since = max((int(path.stem) for path in records.glob("*.parquet")), default=0)
    time.sleep(1)
    with ThreadPoolExecutor(64) as threads:
        found = threads.map(ticks_of, range(len(run["workers"])), run["workers"])
        turns = threads.map(turns_of, range(len(run["workers"])), run["workers"])
        logs = threads.map(log_of, run["workers"])
        for host in run["coordinators"]:
            for name in ("usage", "log"):
                if data := fetch(host, name):
                    (records / f"{host}.{name}.gz").write_bytes(gzip.compress(data, 6))
        ticks = pa.concat_tables([each for each in found if each is not None])
        text = json.dumps(list(logs)).encode()
        (records / "workers.logs.gz").write_bytes(gzip.compress(text, 6))
    sums = (f"sum({name})::INT AS {name}" for name in ("seconds", *meter.SUMS))
    peaks = (f"max({name}) AS {name}" for name in ("clock", *meter.PEAKS))
    is_new = f"clock / 1000 > {since} AND clock / 1000 <= {until}"
    rows = duckdb.from_arrow(ticks).filter(is_new)
    keys = f"worker, floor((clock - 250) / {1000 * grain})"
    rows = rows.aggregate(", ".join(["worker", *sums, *peaks]), keys).order("worker, clock")
    rows.write_parquet(str(records / f"{until}.parquet"), compression="zstd")
    if turns := [each for each in turns if each is not None]:
        rows = duckdb.from_arrow(pa.concat_tables(turns)).filter(is_new)
        rows.write_parquet(str(records / f"{until}.turns"), compression="zstd")
