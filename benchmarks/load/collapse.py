"""Whether a large pool survives an overload, on one machine. It needs root.

    python -m benchmarks.load.collapse [--workers 128] [--times 10] ...

Every node is a real one, with TLS and a network of its own that passes 1 Gbit/s. Each chunk has
40,000 keys, so the state that workers make is large beside the work of making it. The table is
built, jobs run alone, the pool's capacity is measured, and then they arrive at a multiple of it.
For each step it prints the bytes into coordinators, the workers that were called silent, changes of
owner, quorum losses and deaths. Last comes the time to recover, and a check of the exact answers.

Workers are forks of this process, so that hundreds fit in memory. They yield the cores to the
coordinators, which would have machines of their own.
"""

import os
from pathlib import Path

from foresum.model.config import ONE_THREAD

os.environ.update(ONE_THREAD)

import ctypes
import gc
import json
import math
import shutil
import tempfile
import threading
import time
import traceback
from contextlib import contextmanager, suppress

import click
import duckdb
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

import foresum.worker.node  # before the forks, which then share it
from faults import sandbox
from faults.cluster import Cluster, wait_until
from faults.overload import Crowd, Watch, overload
from foresum import cli, native
from foresum.cluster.local import deal

FILES, KEYS, NICE = 16, 40_000, 5
CHECKED = 24


def mix(dice):
    where = f"FROM t WHERE bid > {dice.uniform(0.1, 0.5):.6f} GROUP BY 1"
    return [
        f"SELECT country, sum(price) {where}",
        f"SELECT site, sum(price), count(*) {where}",
        f"SELECT site, sum(price) {where} ORDER BY 2 DESC, 1 LIMIT 10",
        f"SELECT country, max(price), count(*) {where}",
    ]


def write_table(folder, chunks, rows):
    dice = np.random.default_rng(0)
    folder.mkdir()
    for number in range(chunks):
        path = folder / f"{number:05}.parquet"
        if number >= FILES:
            path.hardlink_to(folder / f"{number % FILES:05}.parquet")
            continue
        columns = {
            "country": dice.integers(0, 24, rows),
            "site": (KEYS * dice.random(rows) ** 2).astype(int),
            "price": dice.lognormal(7, 1, rows).astype(int),
            "bid": dice.random(rows),
        }
        pq.write_table(pa.table(columns), path)


class Fork:
    """A worker's first process, as its node knows it."""

    def __init__(self, node, machine):
        self.pid = os.fork()
        if self.pid:
            return
        try:
            os.setsid()
            nice = NICE - round(math.log(machine.cpu, 1.25))  # so shares go by class
            os.nice(min(nice, 9))
            with suppress(OSError):  # Linux may share the cores among sessions first
                Path("/proc/self/autogroup").write_text(str(nice))
            with Path("/run/netns", node.name).open() as network, node.log.open("a") as log:
                assert ctypes.CDLL(None).setns(network.fileno(), 0) == 0
                for stream in (1, 2):
                    os.dup2(log.fileno(), stream)
            cli.main(node.words[node.words.index("worker") :])
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)

    def poll(self):
        return None if psutil.Process(self.pid).status() != psutil.STATUS_ZOMBIE else 1


def guard_memory(cluster, most, peak):
    """Shared pages count once. It reads some of the workers, and all their disks."""
    watch = Watch(cluster)
    while peak[0] < most:
        time.sleep(0.5)
        some, taken = cluster.workers[5::13], 0
        leaders = [psutil.Process(node.pid) for node in some]
        for process in [*leaders, *(c for p in leaders for c in p.children(recursive=True))]:
            with suppress(psutil.Error):
                taken += process.memory_full_info().pss
        taken += sum(shutil.disk_usage(node.disk).used for node in some)
        peak[0] = max(peak[0], taken * len(cluster.workers) / len(some) / 1e9)
    print(f"gave up: the workers took {peak[0]:.0f} GB. Logs so far: {watch.figures()}", flush=True)
    os._exit(1)


@contextmanager
def step(cluster, name):
    began = time.monotonic()
    with Watch(cluster).running() as figures:
        yield figures
    print(f"{name}, {time.monotonic() - began:.0f} s: {json.dumps(figures)}", flush=True)


def keep_logs(crowd, out):
    """Of every seventh job, as `foresum explain` would give them."""
    with (out / "jobs.txt").open("w") as file:
        for outcome in crowd.outcomes[::7]:
            print(f"\n{outcome.sql}: ready in {outcome.ready:.1f} s {outcome.message}", file=file)
            with suppress(foresum.Error):
                print(*outcome.job.log() if outcome.job else (), sep="\n", file=file)


def check(crowd, data, chunks):
    """Returns how many exact answers it compared with DuckDB's."""
    engine, checked = duckdb.connect(config={"threads": 2}), 0
    files = [str(data / f"{number:05}.parquet") for number in range(FILES)]
    engine.execute(f"CREATE TABLE t AS FROM read_parquet({files})")
    copies = f"{chunks // FILES} * "
    for outcome in reversed(crowd.outcomes):
        if checked < CHECKED and outcome.job and outcome.job.refresh().state == "exact":
            sql = outcome.sql.replace("sum(", copies + "sum(").replace("count(", copies + "count(")
            rows = zip(*outcome.job.result().to_pydict().values(), strict=True)
            assert sorted(rows) == sorted(engine.execute(sql).fetchall()), outcome.sql
            checked += 1
    return checked


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--workers", default=128)
@click.option("--chunks", default=2, help="For each worker.")
@click.option("--rows", default=200_000, help="In each chunk.")
@click.option("--mbit", default=1000, help="Each node's network, each way.")
@click.option("--samples/--no-samples", default=True, help="Whether the table is built.")
@click.option("--times", default=10.0, help="The overload, as a multiple of the capacity.")
@click.option("--rate", type=float, help="Jobs a second, in place of --times.")
@click.option("--seconds", default=60.0, help="Of overload.")
@click.option("--patience", default=90.0, help="For the build, and for the recovery.")
@click.option("--gb", default=47.0, help="It gives up if the workers take more memory.")
@click.option("--out", type=Path, help="A new folder, in which the nodes' logs are kept.")
@click.option("--seed", default=0)
def main(workers, chunks, rows, mbit, samples, times, rate, seconds, patience, gb, out, seed):
    if not sandbox.enter():
        raise click.ClickException("it needs root, ip, nft and tc")
    out = (out or Path(tempfile.mkdtemp(dir="/run"))).absolute()
    cluster = Cluster(out, 3, [machine.name for machine in deal(workers)], sandboxed=True)
    for node in cluster.nodes:
        sandbox.limit_rate(node.name, mbit)
    native.is_ready()
    gc.freeze()
    for node in cluster.coordinators:
        node.start()
    for node, machine in zip(cluster.workers, deal(workers), strict=True):
        node._starts.append(Fork(node, machine))
    chunks, data, peak = FILES * -(-workers * chunks // FILES), Path("/run/table"), [0.0]
    write_table(data, chunks, rows)
    assert wait_until(lambda: not cluster.unfit(), 120, 0.5), cluster.unfit()
    threading.Thread(target=guard_memory, args=(cluster, gb, peak), daemon=True).start()

    with step(cluster, "the build") as figures, cluster.access.connect() as db:
        db.add_table("t", data, samples=samples, seed=1, accept_duplicates=True)
        wait_until(lambda: db.table("t").info.samples != "building", patience, 1)
        figures["samples"] = db.table("t").info.samples
    crowd = Crowd(cluster.access, mix, seed)
    with step(cluster, "8 jobs alone") as figures:
        usual = min(crowd.round(patience, to_the_end=True) for _ in range(2))
        figures["seconds to ready"] = [round(outcome.ready, 2) for outcome in crowd.outcomes]
    if rate is None:
        with step(cluster, "at capacity") as figures:
            figures["jobs a second"] = round(capacity := crowd.capacity(15), 2)
        rate = times * capacity
    figures = overload(cluster, crowd, rate, usual, seconds, patience)
    print(f"{rate:.1f} jobs a second, for {seconds:.0f} s: {json.dumps(figures)}", flush=True)
    print(f"the workers took {peak[0]:.0f} GB", flush=True)
    keep_logs(crowd, out)
    print(f"{check(crowd, data, chunks)} exact answers match DuckDB's", flush=True)
    os._exit(0)  # the sandbox ends, and every node with it


if __name__ == "__main__":
    main()
