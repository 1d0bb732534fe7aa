"""A whole build on a large pool whose workers only sleep. The coordinator's side is the real one.

    python -m experiments.synopses.build_model DATA WORKERS [SECOND...]

DATA has a few neighbouring chunks of the ad log. They are really built first, and the workers of
the model then answer as if each had 20 more like them. It logs each step, and prints the wall time,
the share of the pool that was busy, the coordinator's CPU and each worker's peers. A worker is lost
at each SECOND. With ORIGINALS=1 in the environment each file has one copy, and gets two replicas
once the samples are stored. With REVIEW=order or REVIEW=column, the first build takes no time, and
what is timed is a new choice: other rollups, five sharded ones, and shards that differ in that way.
"""

import asyncio
import logging
import os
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
from foresum.coordinator.pool.groups import Groups
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.synopses.build_tasks import speeds
from foresum.coordinator.synopses.sampling import build_synopsis
from foresum.coordinator.synopses.whereabouts import Whereabouts
from foresum.engine import Engine
from foresum.model.codec import decode, encode
from foresum.model.errors import Unavailable
from foresum.model.machine import CLASSES, Hello
from foresum.model.synopses.excerpt import KeySample
from foresum.model.synopses.placement import site_of
from foresum.model.synopses.rollup import Demand, Rollup
from foresum.model.synopses.shards import Facts, ShardedRollup
from foresum.model.tuning import RollupTuning
from foresum.scan.source import ChunkSource
from foresum.synopses.kinds import KINDS
from foresum.synopses.lifecycle import Wanted
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore, calls, draw, layers
from foresum.synopses.shards.building import calls as shard_calls
from foresum.synopses.shards.rollups.layout import columns_for
from foresum.system import Background
from foresum.tables import survey_here
from foresum.worker.builds.registry import Builds

NS = {"decode": 120, "sample": 150, "views": 280, "deal": 160, "relay": 40, "write": 590}
NS_TOTALLED, NS_ADDED, DEALT, KEPT, TOTAL_BYTES = 360, 200, 0.3, 0.03, 12
"""For a sharded rollup: a table's row, a dealt row, their shares of the rows, and their size."""
NS_A_PACKED_ROW, NS_A_MERGED_ROW, NS_A_DRAWN_ROW = 500, 700, 1500
NS_A_MOVED_BYTE, MOST_SPEED = 14, 0.8
"""Moving bytes takes the one core of each end too, of which its host takes some."""
SLICE_SECONDS, LAG_SECONDS, NAMING_SECONDS = 0.5, 0.01, 10.0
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
REVIEW, stage = os.environ.get("REVIEW"), SimpleNamespace(is_timed=True, is_review=False)
chance, lost, machines = np.random.default_rng(1), set(), {}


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
        self.sending, self.receiving = asyncio.Lock(), asyncio.Lock()
        self.builds = Builds(
            SimpleNamespace(data=None, folder=Path(gettempdir(), uuid4().hex)), None
        )
        for name in "on_readchunk", "on_deal", "on_writepack", "on_mergepacks":
            setattr(self, name, self.builds.pressing(getattr(self, name)))

    async def call(self, message, reply, _=None):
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
        if not stage.is_timed:
            return
        spent[name] += (seconds := ns / 1e9)
        if name == "write":
            await self.builds.give_way()
        async with self.turn:
            owed = max(seconds * self.slowness / self.kind.cpu, reads / self.kind.read_mb_s / 1e6)
            await asyncio.gather(asyncio.sleep(owed), self.compute(seconds))

    async def compute(self, seconds):
        seconds *= self.slowness * stage.is_timed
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
        seconds = size * NS_A_MOVED_BYTE / 1e9 + 0.001 * len(peers)
        sending = (machines[name].compute(seconds / len(peers)) for name in peers)
        await asyncio.gather(self.compute(seconds), *sending)

    async def on_takestock(self, _):
        return calls.Stock(0, self.disk, set(), set(), set(), set())

    async def on_takecosts(self, _):
        return {}

    async def on_readchunk(self, call):
        own = call.reading
        views = NS["views"] * bool(own.views) * (1 + stage.is_review)
        ns = NS["decode"] + NS["sample"] * own.summarise + views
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
        chosen = []
        for name, view in built.views.items():
            if stage.is_review and type(view) is Rollup:
                view = replace(view, measures=view.measures * 2)
            share = call.choice.tuning.key_budget / 0.0125 if type(view) is KeySample else 1
            rows = Counter()
            for pack in built.packs_of(name):
                rows[pack.layer] += ceil(pack.rows * share / len(small.chunks))
            view_rows[view] = [rows[layer] for layer in range(view.layers)]
            chosen.append(view)
        return [view for view in chosen if type(view) is list(KINDS)[call.kind]]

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
        design = built.shards.design
        if stage.is_review:
            design = replace(design, order=dict.fromkeys(design.order, 0.5))
        elif REVIEW == "column":
            design = replace(design, columns=design.columns[:-1])
        return [shard_calls.Chosen(sharding, design)]

    async def on_chooserollups(self, call):
        await self.chore("choose", 15e9)
        time, keys = call.lesson.time, built.shards.design.columns[1:4]
        rollup = Rollup(keys, (time,), time.name, 86_400, ())
        return [
            ShardedRollup(str(n), rollup, columns_for(rollup, {}), DEALT, KEPT) for n in "12345"
        ]

    async def on_merge(self, call):
        facts, rows = {}, call.span.rows // call.sharding.count
        for shard in call.shards:
            async with self.writing:
                await self.chore("write", NS["write"] * rows)
            facts[shard] = replace(FACTS, rows=rows, size=19 * rows)
            self.disk.add(call.sharding.segment_id(call.span.name, shard))
        return shard_calls.Written(facts, peaks=built.shards.spans[0].peaks)

    async def on_tally(self, _):
        return shard_calls.Written()

    async def write_totals(self, call):
        facts, homes = {}, call.span.homes_of.values()
        async with self.writing:
            for shard in call.shards:
                shares = (
                    divmod(int(DEALT * ROWS), len(own)) + own for own in homes if shard in own
                )
                rows = sum(each + rest * (first == shard) for each, rest, first, *_ in shares)
                for _ in range(call.span.fan):
                    await self.chore("write", NS_ADDED * rows / call.span.fan)
                kept = int(rows * KEPT / DEALT)
                facts[shard] = Facts(kept, size=3 * kept, merged=rows - kept)
                self.disk.add(call.sharding.segment_id(call.span.name, shard))
        return shard_calls.Written(facts)

    async def on_deal(self, call):
        if call.rollup:
            await self.chore("deal", NS_TOTALLED * ROWS, 0.4 * SIZE)
            rows = int(DEALT * ROWS)
            return shard_calls.Parcels({uuid4().hex[:12]: TOTAL_BYTES * rows}, rows)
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
        if call.span.rollup:
            return await self.write_totals(call)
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
        for holder in holders:
            await self.builds.give_way()
            await self.fetch([holder], call.size / len(holders))
        self.disk.update(call.segments)
        return list(call.segments)


async def replicate(table, workers, whereabouts):
    """Each worker sends one file at a time, and receives one."""

    async def copy(chunk, name):
        target = machines[name]
        async with target.receiving:
            source = min(map(machines.get, holders[chunk.id]), key=lambda m: m.sending.locked())
            async with source.sending:
                await target.fetch([source.name], chunk.size)
        holders[chunk.id] += (name,)

    sites = {name: site_of(each.hello) for name, each in workers.live.items()}
    groups = Groups(table, sites, speeds(workers.live))
    holders, began = {chunk.id: chunk.holders for chunk in table.chunks}, time.monotonic()
    due = [copy(chunk, groups.of(chunk, 3)[n]) for n in (0, 1) for chunk in table.chunks]
    copying = asyncio.gather(*due)
    while not copying.done():
        await asyncio.wait([copying], timeout=NAMING_SECONDS)
        chunks = [replace(chunk, holders=holders[chunk.id]) for chunk in table.chunks]
        whereabouts.newest = replace(table, chunks=chunks)
    print(f"the replicas took {time.monotonic() - began:.0f} s")
    return whereabouts.newest


async def main():
    async def commit(synopsis):
        if synopsis.recipe and placing.ORIGINALS == 1 and not (replicating or REVIEW):
            replicating.append(asyncio.create_task(replicate(table, workers, whereabouts)))
        spans = len(synopsis.shards.spans) if synopsis.shards else 0
        size = len(await asyncio.to_thread(encode, synopsis))
        print(f"{time.monotonic() - began:.0f} s: {len(synopsis.packs)} packs, {spans} spans", size)

    chunks = [
        replace(small.chunks[0], id=n, path=f"{n}.parquet", holders=tuple(map(str, own)))
        for n, pair in enumerate(placing.holders(WORKERS, len(summaries)))
        for own in [pair[: placing.ORIGINALS]]
    ]
    footers, workers = over_a_month(small.summaries, len(chunks)), Workers()
    table = replace(small, chunks=chunks, summaries=footers, next_id=len(chunks))
    for n in range(WORKERS):
        machines[str(n)] = machine = Machine(str(n), CLASSES[placing.class_of(n)])
        zone = placing.zone_of(n, WORKERS)
        workers.join(machine, Hello(str(n), str(n), machine.kind, zone=zone))
    dying, replicating, copies = Background(), [], 3 if placing.ORIGINALS == 1 else 2
    for seconds in sys.argv[3:]:
        dying.start(machines[str(chance.integers(WORKERS))].die(float(seconds)))
    wanted, previous, ends = Wanted(1), None, {"commit": commit, "conclude": commit}
    ends["whereabouts"] = whereabouts = Whereabouts()
    if REVIEW:
        stage.is_timed = False
        if placing.ORIGINALS == 1:
            table = await replicate(table, workers, whereabouts)
        previous = await build_synopsis(workers, table, wanted, None, copies=copies)
        demands = [Demand("", (), (), 1.0, (("", 0, 0.0),))]
        tuning = RollupTuning(sharded_payback=0, total_budget=1.08)
        wanted = replace(wanted, demands=demands, review=True, tuning=tuning)
        stage.is_timed = stage.is_review = True
        print("choosing again")
    began, cpu = time.monotonic(), time.process_time()
    await build_synopsis(workers, table, wanted, previous, **ends, copies=copies)
    seconds = time.monotonic() - began
    await asyncio.gather(*replicating)
    cores = sum(min(each.kind.cpu, MOST_SPEED) for each in machines.values())
    print(f"{seconds:.0f} s, {spent.total() / seconds / cores:.0%} busy")
    print(f"{time.process_time() - cpu:.0f} s of CPU here, {dict(traffic)}")
    print("peers:", np.percentile([len(each.peers) for each in machines.values()], [50, 90, 100]))
    print("CPU seconds:", {name: round(each) for name, each in spent.items()})


logging.basicConfig(level=logging.INFO, format="%(message)s")
asyncio.run(main())
