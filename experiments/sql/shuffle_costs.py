"""What each row of large state costs from its chunk to its reducer's outcome, in one process.

    python -m experiments.sql.shuffle_costs FOLDER [QUERY...]

FOLDER has reference chunks. Each line has the rows that move, the bytes of each, and the CPU
nanoseconds of each to scan and cut, to serve and to reduce. The digest is of the answer.
"""

import hashlib
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import astuple

from foresum import fold, native
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.model.job import Request
from foresum.model.messages.tasks import Reduce, Reduced
from foresum.model.pieces import Fetch, RunRows, job_lease
from foresum.pieces import PieceStore
from foresum.scan.source import ChunkSource
from foresum.tables import survey_here
from foresum.worker.storage.held import HeldRuns

HOLDERS, PARTITIONS, TASKS = 16, 256, 32
REACH, TOP = "count(DISTINCT user_id)", "GROUP BY ALL ORDER BY n DESC, 1, 2 LIMIT 25"
QUERIES = {
    "users": f"SELECT {REACH} AS n, count(*) FROM events",
    "country": f"SELECT country, {REACH} AS n FROM events {TOP}",
    "campaign": f"SELECT campaign_id, {REACH} AS n FROM events {TOP}",
    "pairs": f"SELECT country, publisher_id, count(*) AS n, avg(won::INT) FROM events {TOP}",
    "spend": f"SELECT user_id, sum(price_micros) AS n FROM events {TOP}",
    "p95": f"SELECT device, publisher_id, quantile_cont(latency_ms, .95) AS n FROM events {TOP}",
}


@contextmanager
def charged(costs, name):
    began = time.process_time()
    yield
    costs[name] += time.process_time() - began


def fetched(files, spill, runs, wanted, costs):
    path = spill.create()
    for run in runs:
        request = Fetch(job_lease(spill.owner), [run.id], RunRows(*astuple(wanted)[1:]))
        while request:
            with charged(costs, "serve"):
                reply = files.read(request, request.select)
            spill.append(path, reply.data)
            request = reply.rest
    costs["bytes"] += path.stat().st_size
    return [fold.Extent(str(path))]


def measure(engine, table, sql, folder):
    plan = compile_query(engine, Request(sql), "events", table.layout, {}, 0.0)
    files, spill, costs = (
        HeldRuns(PieceStore(folder)),
        fold.Spill(folder / "held", "job"),
        Counter(),
    )
    shuffle, source = fold.Shuffle(engine, plan, spill, PARTITIONS, "w"), ChunkSource(folder)
    with charged(costs, "cut"):
        runs = [shuffle.scan(table.layout, [c], {}, source, -1) for c in table.chunks[:HOLDERS]]
    rows, span, parts = sum(run.rows for run in runs), PARTITIONS // TASKS, []
    for first in range(0, PARTITIONS, span):
        inputs = fetched(files, spill, runs, fold.Extent("", first, first + span), costs)
        task = Reduce(first, runs, span, fold.stages_of(plan)[0], {}, 10**7)
        with charged(costs, "reduce"):
            made = shuffle.reduce(task, inputs, {})
        parts.append(Reduced(**made._asdict(), job="job", number=first))
    cells = fold.finish_digests(engine, plan, parts, Request(sql)).cells
    digest = hashlib.sha256(repr(cells.to_pylist()).encode()).hexdigest()[:8]
    times = "".join(f"{1e9 * costs[name] / rows:7.1f}" for name in ("cut", "serve", "reduce"))
    return f"{rows:12,}{costs['bytes'] / rows:6.1f}{times}  {digest}"


if __name__ == "__main__":
    native.wait()
    engine = Engine()
    table = survey_here(engine, "events", sys.argv[1])
    for name in sys.argv[2:] or QUERIES:
        with tempfile.TemporaryDirectory() as folder:
            print(f"{name:9}{measure(engine, table, QUERIES[name], Path(folder))}", flush=True)
