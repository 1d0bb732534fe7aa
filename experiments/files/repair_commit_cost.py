"""The CPU time that one commit of a repair costs a planner, and each of its executors.

    python -m experiments.files.repair_commit_cost FOLDER

FOLDER is one that submits_in_repair.py has built. After each kind of commit, one executor compiles
the same 40 queries, so the first line is what those cost with no commit.
"""

import asyncio
import shutil
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from foresum.bench.traffic import Traffic
from foresum.blobs import Blobs, LocalBlobStore
from foresum.blobs.versions import Versions
from foresum.coordinator.catalog.entries import Entries
from foresum.engine import Engine
from foresum.ledger import MemoryLedger
from foresum.model.catalog.versions import ROOT, Root
from foresum.model.codec import ChunkSet, decode
from foresum.model.job import Job, Request
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.planner import Source, prepare


def turned(held):
    return replace(held, holders=held.holders[1:] + held.holders[:1])


async def main(folder):
    roots = sorted(folder.glob(f"*/{ROOT}.*"), key=lambda path: path.stat().st_mtime)
    newest = {decode(path.read_bytes(), Root).family: path.name for path in roots}
    ids = newest["Table events"], newest["Synopsis events"]
    entries = Entries(MemoryLedger(), blobs := Blobs(LocalBlobStore(folder), [], None))
    planner, engine = Versions(blobs.get_or_draft), Engine(4096)
    texts = [arrival.sql for arrival in Traffic(40, None, wide_share=0, seed=7).arrivals()]
    for kind in "warming", "none", "shards", "packs", "files":
        table, synopsis = await entries.load(ids[0], Table), await entries.load(ids[1], Synopsis)
        times = [time.process_time()]
        if kind == "shards":
            synopsis = synopsis.with_generations(turned)
        elif kind == "packs":
            synopsis = replace(synopsis, packs=list(map(turned, synopsis.packs)))
        elif kind == "files":
            table = replace(table, chunks=[c if c.id % 10 else turned(c) for c in table.chunks])
        stored = await entries.store_synopsis(synopsis, table, ids[1])
        ids = await entries.store(table, ids[0]), stored
        times.append(time.process_time())
        loaded = await planner.load(ids[0], Table), await planner.load(ids[1], Synopsis)
        times.append(time.process_time())
        for sql in texts:
            prepare(engine, Source(Job("j", "u", 0.0, Request(sql), *ids), *loaded, {}), ChunkSet())
        store, load, rest = times[1] - times[0], times[2] - times[1], time.process_time() - times[2]
        if kind != "warming":
            print(f"{kind:7} storing {store:.3f}  loading {load:.3f}  compiling {rest:.3f}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        built = Path(sys.argv[1], "built/coordinator-1/blobs")
        asyncio.run(main(shutil.copytree(built, Path(scratch, "blobs"))))
