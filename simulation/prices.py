"""What a planner spends outside its own code, measured here and now: on links, and in DuckDB.

Messages go over real `wire` links with TLS, to a planner's real handler, from another process.
They are spread over many links and paced, so that each is read on its own, as in a large pool.
"""

import asyncio
import multiprocessing
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

import numpy as np
import uvloop
from msgspec.structs import replace

from foresum import fold
from foresum.bench.calibration_job import Rehearsal
from foresum.cluster import certificates
from foresum.model.codec import ChunkSet
from foresum.model.machine import UNTHROTTLED, Hello
from foresum.model.messages.tasks import Forget, Report, Scanned
from foresum.model.snapshot import Run
from foresum.model.tuning import PlannerTuning
from foresum.scheduler.pool import Pool
from foresum.wire import Link, dial, listen
from foresum.wire.tls import node_context
from simulation.real import CHUNKS, files

LINKS, ROUNDS, BURST = 400, 25, 20


class Prices(NamedTuple):
    """In CPU seconds."""

    heartbeat: float
    outcome: float
    """What one with an Arrow table adds to a report."""
    send: float
    """Of a frame that is already encoded."""
    start: float
    """Compiling a query, pruning, and making its estimator."""
    estimate: float
    rank: float
    fold: float
    """For each run that is merged."""
    finish: float

    def __str__(self) -> str:
        return ", ".join(f"{name} {1e6 * cost:,.0f} µs" for name, cost in self._asdict().items())


def measure_prices(chunks: int) -> Prices:
    rehearsals = list(files().rehearsals.values())[:3]
    with tempfile.TemporaryDirectory() as secrets:
        certificates.make(Path(secrets), ["localhost"], 1)
        folder = f"{secrets}/localhost"
        heartbeat, send = uvloop.run(_listen(folder, []))
        outcome = Scanned(rehearsals[1].run([0]), job="0" * 32, number=1)
        report, _ = uvloop.run(_listen(folder, [outcome]))
    computing = zip(*(_compute(rehearsal, chunks) for rehearsal in rehearsals), strict=True)
    return Prices(heartbeat, report - heartbeat, send, *map(mean, computing))


async def _listen(folder: str, outcomes: list[Scanned]) -> tuple[float, float]:
    """The cost of taking in such a report, and of sending a small message."""
    pool, links, times = Pool(PlannerTuning()), dict[Link, None](), list[float]()
    pool.join(Hello("w", "", UNTHROTTLED), 0.0)

    def hear(link: Link, report: Report) -> None:
        pool.hear("w", report, time.monotonic())
        links[link] = None
        times.append(time.thread_time() if len(times) % LINKS == 0 else 0.0)

    server = await listen("127.0.0.1:0", {Report: hear}, node_context(folder, server=True))
    address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    spawning = multiprocessing.get_context("spawn")
    sender = spawning.Process(target=_report, args=(address, folder, outcomes))
    sender.start()
    while len(times) < LINKS * ROUNDS and sender.is_alive():
        await asyncio.sleep(0.1)
    began = time.thread_time()
    for _ in range(ROUNDS):
        for link in links:
            link.send(Forget("0" * 32))
        await asyncio.sleep(0.01)
    sending = (time.thread_time() - began) / (LINKS * ROUNDS)
    sender.kill()
    sender.join()
    server.close()
    return float(np.median(np.diff(times[::LINKS]))) / LINKS, sending


def _report(address: str, folder: str, outcomes: list[Scanned]) -> None:
    async def report() -> None:
        tls = node_context(folder, server=False)
        links = [await dial(address, {Forget: lambda *_: None}, tls) for _ in range(LINKS)]
        for number, link in enumerate(links * ROUNDS):
            link.send(Report([*outcomes], 0.0, 1.0))
            if number % BURST == 0:
                await asyncio.sleep(0.002)
        await links[0].closed

    uvloop.run(report())


def _compute(small: Rehearsal, count: int) -> list[float]:
    """Time a real job on a table of `count` chunks, made by repeating the tiny one's summaries."""
    table, synopsis, places = small.table, files().synopsis, np.arange(count) % CHUNKS
    chunks = [replace(table.chunks[place], id=id) for id, place in enumerate(places.tolist())]
    table = replace(table, chunks=chunks, summaries=table.summaries.take(places))
    spans = [np.flatnonzero(np.isin(places, list(pack.chunks))) for pack in synopsis.packs]
    packs = [replace(p, chunks=ChunkSet(s)) for p, s in zip(synopsis.packs, spans, strict=True)]
    synopsis = replace(synopsis, summaries=synopsis.summaries.take(places), packs=packs)

    def begin() -> Rehearsal:
        return Rehearsal(small.engine, small.source, small.store, table, small.request)

    job = begin()
    estimator, run = job.estimator(synopsis, 0), job.run([0])
    runs = [Run(ChunkSet([id]), run.state) for id in range(256)]
    while job.look(estimator, run).deepen:
        pass
    return [
        _time(lambda: begin().estimator(synopsis, 0)),
        _time(lambda: estimator.estimate(run)),
        _time(lambda: estimator.rank(run)),
        _time(lambda: fold.merge(job.engine, job.plan, runs)) / len(runs),
        _time(lambda: fold.finish(job.engine, job.plan, run, job.request)),
    ]


def _time(act: Callable[[], object]) -> float:
    seconds = []
    for _ in range(5):
        began = time.process_time()
        act()
        seconds.append(time.process_time() - began)
    return median(seconds)
