"""Random joins and windows through the real scheduler and exchange, while workers are lost.
Most tables are read from shards.

`python -m tests.exchange.test_differential FIRST_SEED ROUNDS` makes a long run.
"""

import random
import sys
from collections import Counter
from contextlib import contextmanager
from copy import copy
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from foresum.model.table import Deletes, Logged
from foresum.model.tuning import ExchangeTuning
from simulation.exchanges import Job
from tests.compiler.runner import Runner
from tests.differential import joined
from tests.exchange.graphs import table_scan
from tests.exchange.rig import Rig
from tests.exchange.sharding import Dealt


def _deleting(target, scan, folder):
    """The files with one more row in front. A lake has deleted that "one", or the first "two"."""
    if not (path := folder / "deletes.parquet").exists():
        pq.write_table(pa.table({"file_path": ["one", "two", "two"], "pos": [0, 0, 1]}), path)
    logged = Logged("", (), (Deletes(str(path), path.stat().st_size, target=target),))
    shapes = tuple(replace(shape, has_deletes=True) for shape in scan.layout.shapes)
    padded = table_scan([Path(f"{chunk.path}.padded") for chunk in scan.chunks], (), 0).chunks
    pairs = zip(scan.chunks, padded, strict=True)
    chunks = [replace(chunk, id=own.id, logged=logged) for own, chunk in pairs]
    return scan._replace(layout=replace(scan.layout, shapes=shapes), chunks=chunks)


@contextmanager
def on_the_scheduler(seed, large, lookups):
    """The limits are so small that these tables need relays, filters and splits of hot keys."""
    runner, rng, scans, dealt = Runner(large, lookups), random.Random(seed), {}, {}

    def scan_of(read, shards):
        return (
            shards.scan_of(runner.engine, read, holders)
            if shards and not read.is_by_place
            else scans[read.table]
        )

    def holders(shard):
        return f"w{shard}", f"w{shard + 1}", f"w{(shard + 2) % 5}"

    def ask(sql, **options):
        graph = runner.plan(sql, rng.choice([0, 0, 1000]), **options)
        chosen = {name: rng.choice([None, *each]) for name, each in dealt.items()}
        own = {f.id: scan_of(f.scan, chosen[f.scan.table]) for f in graph.fragments if f.scan}
        job = Job(graph, own, {name: name for name in lookups}, rng.choice([0, 1 << 20, 1 << 20]))
        size = rng.choice([1000, 4000, 60_000])
        tuning = ExchangeTuning(size, size, rng.choice([2, 7, 16]), rng.choice([3, 256]))
        runner.engine.use_time_zone(graph.time_zone)
        with TemporaryDirectory() as workers:
            rest = tuning, 5, rng.getrandbits(32), lookups, Path(folder)
            if rng.random() < 0.3:  # The same job has run before, over another version.
                other = copy(job)
                for each, target in ((other, "two"), (job, "one")):
                    each.scans = {id: _deleting(target, s, Path(folder)) for id, s in own.items()}
                Rig(runner.engine, Path(workers), other, *rest).run()
            rig = Rig(runner.engine, Path(workers), job, *rest)
            for event in rng.choices([rig.replace, rig.replace, rig.change_owner], k=3):
                rig.at(rng.uniform(0, 0.2), event)
            return rig.result().rename_columns([column.name for column in graph.columns])

    with TemporaryDirectory() as folder:
        for name, chunks in large.items():
            paths = [Path(folder, f"{name}{number}.parquet") for number in range(len(chunks))]
            for rows, path in zip(chunks, paths, strict=True):
                pq.write_table(rows, path)
                pq.write_table(pa.concat_tables([chunks[0][:1], rows]), f"{path}.padded")
            scans[name] = table_scan(paths, runner.facts[name].columns, sum(map(len, chunks)))
            dealt[name] = []
            for key in "abs":
                heavy = rng.sample(pa.concat_tables(chunks)[key].drop_null().to_pylist(), 2)
                options = (
                    heavy[: rng.randrange(3)],
                    rng.randrange(3),
                    rng.random() < 0.3 * (len(chunks) > 2),
                )
                dealt[name].append(Dealt(Path(folder), name + key, scans[name], key, *options))
        yield ask


def test_composed_operators_give_duckdbs_answer_and_the_same_bits_twice():
    counts, faults = joined.run_round(seed=2, queries=12, site=on_the_scheduler)
    assert not faults
    assert counts["right"] + counts["same twice"] == 12


if __name__ == "__main__":
    first, rounds, total = int(sys.argv[1]), int(sys.argv[2]), Counter()
    for seed in range(first, first + rounds):
        counts, faults = joined.run_round(seed, 25, site=on_the_scheduler)
        total += counts
        print(*faults, f"{total['asked']} asked, {total['wrong']} wrong", sep="\n", flush=True)
