"""A whole build on a large pool whose workers only sleep. The coordinator's side is the real one.

    python -m experiments.synopses.build_model DATA WORKERS [SECOND...]

DATA has a few neighbouring chunks of the ad log. They are really built first, and the workers of
the model then answer as if each had 20 more like them. It logs each step, and prints the wall time,
the share of the pool that was busy, the coordinator's CPU and each worker's peers. A worker is lost
at each SECOND.
"""

import asyncio
import logging
import pickle
import sys
import time
from collections import Counter
from math import ceil, log2
from pathlib import Path
from tempfile import TemporaryDirectory, gettempdir
from types import SimpleNamespace
from uuid import uuid4

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from benchmarks.scale import layout as placing
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.synopses.sampling import build_synopsis
from foresum.engine import Engine
from foresum.model.codec import decode, encode
from foresum.model.errors import Unavailable
from foresum.model.machine import CLASSES, Hello
from foresum.model.synopses.excerpt import KeySample
from foresum.model.synopses.rollup import Rollup
from foresum.model.tuning import RollupTuning
from foresum.scan.source import ChunkSource
from foresum.synopses.kinds import KINDS
from foresum.synopses.lifecycle import Wanted
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore, calls, draw, layers
from foresum.synopses.shards.building import calls as shard_calls
from foresum.system import Background
from foresum.tables import survey_here
from foresum.worker.builds.registry import Builds

NS = {"decode": 120, "sample": 150, "views": 280, "deal": 160, "relay": 40, "write": 590}
NS_A_PACKED_ROW, NS_A_MERGED_ROW, NS_A_DRAWN_ROW = 500, 700, 1500
NS_A_FETCHED_BYTE, MOST_SPEED = 18, 0.87
"""Fetching takes a machine's one core too, of which its host takes some."""
SLICE_SECONDS, LAG_SECONDS = 0.5, 0.01
NOTICED_SECONDS, GIVEN_UP_SECONDS = 12, 45
"""The coordinator, and a worker that fetches, find after so long that a worker is lost."""


def template(data):
    if not (kept := Path(gettempdir(), f"build-model-{data.name}")).exists():
        engine, source = Engine(), ChunkSource(data)
        table = survey_here(engine, "t", data, None)
        wanted = Wanted(1, tuning=RollupTuning(least_shards=len(table.chunks)))
        with TemporaryDirectory() as folder:
            built = build_here(engine, source, table, 1, PackStore(Path(folder)), wanted=wanted)
        drawn = draw.draw(engine, source, table.layout, table.chunks[0], built.recipe)
        trial = draw.try_out(table.layout, drawn, built.recipe)
        kept.write_bytes(pickle.dumps((table, built, trial)))
    return pickle.loads(kept.read_bytes())


def over_a_month(summaries, count):
    columns = dict(zip(summaries.column_names, summaries.take([0] * count).columns, strict=True))
    for name, column in columns.items():
        if pa.types.is_timestamp(column.type):
            ends = (np.arange(count) + 0.99 * name.startswith("max")) * 30 * 86_400 // count
            columns[name] = pa.array(ends.astype("datetime64[s]")).cast(column.type)
    return pa.table(columns | ({"id": np.arange(count, dtype="u4")} if "id" in columns else {}))


small, built, trial = template(Path(sys.argv[1]))
WORKERS = int(sys.argv[2])
ROWS, SIZE = built.summaries["rows"][0].as_py(), small.chunks[0].size
summaries, spent, traffic = over_a_month(built.summaries, 20 * WORKERS), Counter(), Counter()
view_rows, FACTS = {}, built.shards.by_shard()[0]
chance, lost = np.random.default_rng(1), set()


class Unreached(Exception):
    pass


def counts_of(views):
    return {name: view_rows[view] for name, view in views.items()}


class Machine:
    def __init__(self, name, kind):
        self.name = name
        self.kind, self.closed = kind, asyncio.get_running_loop().create_future()
        self.turn, self.disk, self.peers = asyncio.Lock(), {""}, {""}
        self.slowness = chance.choice([1, 1, 1, 1, 1, 1, 1, 0.9, 1.1, 1.1, 1.2, 1.3] * 3 + [2])
        self.writing, self.free_at = asyncio.Lock(), 0.0
        self.builds = Builds(
            SimpleNamespace(data=None, folder=Path(gettempdir(), uuid4().hex)), None
        )
        for name in "on_readchunk", "on_deal", "on_writepack", "on_mergepacks":
            setattr(self, name, self.builds.pressing(getattr(self, name)))

    async def call(self, message, reply):
        traffic["calls"] += 1
        traffic["bytes out"] += len(encode(message))
        serve = getattr(self, f"on_{type(message).__name__.lower()}", None)
        try:
            data = encode(serve and await serve(message))
        except Unreached as error:
            data = encode(
                reply(is_refused=True) if serve == self.on_relay else reply(failed=error.args[0])
            )
        if self.name in lost:
            await asyncio.shield(self.closed)
            raise Unavailable("it is lost")
        traffic["bytes in"] += len(data)
        return decode(data, reply)

    async def die(self, seconds):
        await asyncio.sleep(seconds)
        lost.add(self.name)
        await asyncio.sleep(NOTICED_SECONDS)
        self.closed.set_result(None)

    async def chore(self, name, ns, reads=0):
        spent[name] += (seconds := ns / 1e9)
        if name == "write":
            await self.builds.give_way()
        async with self.turn:
            owed = max(seconds * self.slowness / self.kind.cpu, reads / self.kind.read_mb_s / 1e6)
            await asyncio.gather(asyncio.sleep(owed), self.compute(seconds))

    async def compute(self, seconds):
        seconds *= self.slowness
        for _ in range(slices := ceil(seconds / SLICE_SECONDS)):
            now = time.monotonic()
            self.free_at = max(self.free_at, now - LAG_SECONDS) + seconds / slices / MOST_SPEED
            await asyncio.sleep(self.free_at - now)

    async def fetch(self, peers, size):
        if silent := [name for name in peers if name in lost]:
            await asyncio.sleep(GIVEN_UP_SECONDS)
            raise Unreached(silent)
        self.peers.update(peers)
        traffic["fetches"] += len(peers)
        await self.compute(size * NS_A_FETCHED_BYTE / 1e9 + 0.001 * len(peers))

    async def on_takestock(self, _):
        return calls.Stock(0, self.disk, set(), set(), set(), set())

    async def on_takecosts(self, _):
        return {}

    async def on_readchunk(self, call):
        own = call.reading
        ns = NS["decode"] + NS["sample"] * own.summarise + NS["views"] * bool(own.views)
        await self.chore("read", ns * ROWS, SIZE)
        summary = summaries.slice(call.chunk.id, 1) if own.summarise else None
        return calls.Findings(summary, counts_of(own.views), bool(own.guess))

    async def on_tryout(self, _):
        await self.chore("try", 2e8)
        return trial

    async def on_draw(self, call):
        rows = layers.rows_at(np.array(trial.profile), call.recipe.rates["estimate"][-1] * 4 / 3)
        await self.chore("draw", 5e6 + NS_A_DRAWN_ROW * float(rows))
        return trial.profile

    async def on_chooseviews(self, call):
        await self.chore("choose", 2e9)
        for name, view in built.views.items():
            share = call.choice.tuning.key_budget / 0.0125 if type(view) is KeySample else 1
            rows = Counter()
            for pack in built.packs_of(name):
                rows[pack.layer] += ceil(pack.rows * share / len(small.chunks))
            view_rows[view] = [rows[layer] for layer in range(view.layers)]
        return [view for view in view_rows if type(view) is list(KINDS)[call.kind]]

    async def on_writepack(self, call):
        own, view = next(iter(call.sources.values())), call.view
        ends = [layers.rows_at(np.array(trial.profile), rate) for rate in own.rates or ()]
        each = view_rows[view][own.layer] if view else ends[1] - ends[0]
        rows = int(each * sum(len(some.chunks) for some in call.sources.values()))
        size = int(rows * (5 if view else trial.size / trial.rows))
        await self.fetch(call.sources, 2 * size)
        await self.chore("pack", NS_A_PACKED_ROW * rows * (1 if type(view) is Rollup else 2))
        self.disk.add(call.id)
        return calls.Written(rows, size)

    async def on_mergepacks(self, call):
        holders = [next(n for n in part.holders if n not in lost) for part in call.parts]
        await self.fetch(holders, sum(part.size for part in call.parts))
        await self.chore("merge", NS_A_MERGED_ROW * sum(part.rows for part in call.parts))
        rows = int(view_rows[call.view][0] * sum(len(span) ** 0.6 for span in call.order.spans))
        self.disk.add(call.order.id)
        return calls.Written(rows, 5 * rows)

    async def on_choose(self, call):
        await self.chore("choose", 2e9)
        sharding = replace(built.shards.sharding, bits=ceil(log2(call.choice.rows / 6e6)))
        return [shard_calls.Chosen(sharding, built.shards.design)]

    async def on_deal(self, call):
        views = call.views
        await self.chore("deal", (NS["decode"] + NS["deal"] + NS["views"] * bool(views)) * ROWS)
        parcels = shard_calls.Parcels({uuid4().hex[:12]: 12 * ROWS for _ in range(2)}, ROWS)
        return replace(parcels, counts={call.chunks[0].id: counts_of(views)}) if views else parcels

    async def on_relay(self, call):
        await self.fetch(call.sources.parcels, size := call.sources.size)
        await self.chore("relay", NS["relay"] * size / 24)
        return shard_calls.Parcels({uuid4().hex[:12]: size})

    async def on_write(self, call):
        await self.fetch(call.sources.parcels, call.sources.size)
        facts, (rows, rest) = {}, divmod(call.span.rows, call.sharding.count)
        like = replace(FACTS, size=19 * rows)
        async with self.writing:
            for shard in call.shards:
                await self.chore("write", NS["write"] * rows)
                facts[shard] = replace(like, rows=rows + (shard < rest))
                self.disk.add(call.sharding.segment_id(call.span.name, shard))
        return shard_calls.Written(facts, peaks=built.shards.spans[0].peaks)

    async def on_copy(self, call):
        if lost.intersection(holders := [min(names) for names in call.segments.values()]):
            return []
        await self.fetch(holders, call.size)
        self.disk.update(call.segments)
        return list(call.segments)


async def main():
    async def commit(synopsis):
        spans = len(synopsis.shards.spans) if synopsis.shards else 0
        size = len(await asyncio.to_thread(encode, synopsis))
        print(f"{time.monotonic() - began:.0f} s: {len(synopsis.packs)} packs, {spans} spans", size)

    chunks = [
        replace(small.chunks[0], id=n, path=f"{n}.parquet", holders=tuple(map(str, pair)))
        for n, pair in enumerate(placing.holders(WORKERS, len(summaries)))
    ]
    footers, workers = over_a_month(small.summaries, len(chunks)), Workers()
    table = replace(small, chunks=chunks, summaries=footers, next_id=len(chunks))
    machines = [Machine(str(n), CLASSES[placing.class_of(n)]) for n in range(WORKERS)]
    for n, machine in enumerate(machines):
        workers.join(machine, Hello(str(n), str(n), machine.kind))
    dying = Background()
    for seconds in sys.argv[3:]:
        dying.start(machines[chance.integers(WORKERS)].die(float(seconds)))
    began, cpu = time.monotonic(), time.process_time()
    await build_synopsis(workers, table, Wanted(1), None, commit=commit, conclude=commit)
    seconds, cores = time.monotonic() - began, sum(min(m.kind.cpu, MOST_SPEED) for m in machines)
    print(f"{seconds:.0f} s, {spent.total() / seconds / cores:.0%} busy")
    print(f"{time.process_time() - cpu:.0f} s of CPU here, {dict(traffic)}")
    print("peers:", np.percentile([len(machine.peers) for machine in machines], [50, 90, 100]))
    print("CPU seconds:", {name: round(each) for name, each in spent.items()})


logging.basicConfig(level=logging.INFO, format="%(message)s")
asyncio.run(main())
