"""What each stage of large state costs, in nanoseconds of CPU for each row scanned, in one process.

    python -m experiments.sql.large_state_costs FOLDER [QUERY...]

FOLDER has a few reference chunks. Moving is serving and spooling, without the network.
"""

import shutil
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from foresum import fold, native
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.executors.confinement import cap_memory
from foresum.model.job import Request
from foresum.model.messages.tasks import Gather, Reduce
from foresum.model.pieces import Fetch, RunRows, job_lease
from foresum.model.tuning import StateTuning
from foresum.pieces import PieceStore
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here
from foresum.worker.storage.held import HeldRuns, extents_of

TOP = "GROUP BY 1 ORDER BY 2 DESC LIMIT 10"
QUERIES = {
    "campaigns": f"SELECT campaign_id, count(DISTINCT user_id) FROM events {TOP}",
    "publishers": f"SELECT publisher_id, count(DISTINCT user_id) FROM events {TOP}",
    "everyone": "SELECT count(DISTINCT user_id) FROM events",
    "countries": "SELECT country, count(DISTINCT user_id) FROM events GROUP BY 1",
    "hours": f"SELECT date_trunc('hour', ts), count(DISTINCT user_id) FROM events {TOP}",
    "winners": f"SELECT format, count(DISTINCT user_id) FILTER (won) FROM events {TOP}",
    "wide_ids": f"SELECT campaign_id, count(DISTINCT hash(user_id)) FROM events {TOP}",
    "text_ids": f"SELECT device, count(DISTINCT 'u' || user_id) FROM events {TOP}",
    "median": "SELECT region, median(bid_cpm) FROM events GROUP BY 1",
    "medians": f"SELECT publisher_id, median(bid_cpm) FROM events {TOP}",
    "users": f"SELECT user_id, sum(price_micros) FROM events {TOP}",
    "bidders": f"SELECT user_id, max(bid_cpm), avg(bid_cpm) FROM events {TOP}",
    "ids": """SELECT publisher_id, campaign_id, sum(price_micros) FROM events
        GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10""",
    "sorted": "SELECT user_id, sum(price_micros) FROM events GROUP BY 1 ORDER BY 2",
}
TUNING, STEP_CHUNKS, MEMORY_MB = StateTuning(), 4, 512


@contextmanager
def timed(seconds: Counter, name: str):
    began = time.process_time()
    yield
    seconds[name] += time.process_time() - began


def measure(engine: Engine, table, sql: str, store: PieceStore) -> tuple[Counter, int]:
    plan = compile_query(engine, Request(sql), "events", table.layout, {}, 0.0)
    spill, count = fold.Spill.within(store.root("job"), "job", MEMORY_MB), TUNING.least_partitions
    shuffle, seconds = fold.Shuffle(engine, plan, spill, count, "w"), Counter()
    files = HeldRuns(store)

    def own(runs):
        return list(extents_of(spill, [run.id for run in runs], RunRows()).values())

    with timed(seconds, "scan"):
        starts, source = range(0, len(table.chunks), STEP_CHUNKS), ChunkSource(Path())
        steps = [table.chunks[start : start + STEP_CHUNKS] for start in starts]
        held = [shuffle.scan(table.layout, chunks, {}, source, -1) for chunks in steps]
    size = sum(run.size for run in held)
    if fold.thinnable(plan) and sum(run.peak for run in held) > sum(run.rows for run in held) / 5:
        with timed(seconds, "thin"):
            sketches = [shuffle.sketch(own([run]), 500_000 // len(held)) for run in held]
            if brackets := fold.find_brackets(engine, plan, sketches, []):
                held = [shuffle.gather(Gather([r], 0, count, -1, brackets), own([r])) for r in held]
    for place, stage in enumerate(stages := fold.stages_of(plan)):
        tasks = 1 << (sum(run.size for run in held) // TUNING.task_bytes).bit_length()
        span, parts = count if stage == "answer" else count // tasks, []
        for first in range(0, count, span):
            with timed(seconds, "move"):
                wanted, spool = fold.Extent("", first, first + span), spill.create()
                request = Fetch(job_lease("job"), [r.id for r in held], RunRows(first, wanted.end))
                while request is not None:
                    reply = files.read(request, request.select)
                    spill.append(spool, reply.data)
                    request = reply.rest
            with timed(seconds, stage):
                step = fold.step_at(stages, place)
                task = Reduce(first, [], span, stage, inline_rows=10**5 // tasks, step=step)
                parts.append(shuffle.reduce(task, [replace(wanted, path=str(spool))], {}))
                spool.unlink()
        if all(part.digest is not None for part in parts):
            break
        held = [part.held for part in parts]
    shutil.rmtree(spill.folder)
    return seconds, size


if __name__ == "__main__":
    native.wait()
    scratch = tempfile.TemporaryDirectory()
    engine = Engine(MEMORY_MB // 2, Path(scratch.name))
    engine.warm()
    cap_memory(MEMORY_MB)
    table = survey_here(engine, "events", sys.argv[1])
    rows = engine.query(f"SELECT count(*) FROM '{sys.argv[1]}/*.parquet'")[0][0].as_py()
    with tempfile.TemporaryDirectory() as folder:
        for name in sys.argv[2:] or QUERIES:
            seconds, size = measure(engine, table, QUERIES[name], PieceStore(Path(folder)))
            stages = "  ".join(f"{stage} {1e9 * s / rows:.0f}" for stage, s in seconds.items())
            total = 1e9 * seconds.total() / rows
            print(f"{name:11}{total:5.0f} ns {size / rows:5.1f} bytes   {stages}", flush=True)
