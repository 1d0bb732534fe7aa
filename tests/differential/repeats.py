"""The differential test for repeated queries: `python -m tests.differential.repeats ROUNDS`.

Each batch of random queries is asked several times. In between, files come, go and are rewritten,
and the times in the queries move on, as a dashboard's do. In a lake, rows are deleted and updated,
and columns trade names. Half of the tables have shards. Every answer must be DuckDB's.
"""

import random
import re
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from itertools import count, product
from pathlib import Path
from tempfile import TemporaryDirectory

import duckdb
import pyarrow.parquet as pq

import foresum
from tests.differential.compare import BATCH, SECONDS, reads_shards, with_shards
from tests.differential.queries import KINDS, Analysts, with_users
from tests.sql.messy import LOOKUPS, SCHEMA, Oracle, difference, messy_chunk, ragged
from tests.tables.deleting import Delta

TIME = re.compile(r"(?<=')2026-\d\d-\d\d( \d\d:\d\d:\d\d)?(?=')")


class Files:
    """A folder of Parquet files. Each step but "slide" is a method."""

    steps = "add", "add", "slide", "slide", "remove", "rewrite"

    def __init__(self, folder, seed, dice):
        self.source, self._is_ragged, self._dice, self._numbers = folder, seed % 2, dice, count()

    def oracle(self):
        return Oracle(self.source)

    def add(self):
        self._write(self.source / f"{next(self._numbers):03}.parquet")

    def remove(self):
        self._any().unlink()

    def rewrite(self):
        self._write(self._any())

    def _any(self):
        return self._dice.choice(sorted(self.source.glob("*.parquet")))

    def _write(self, path):
        dice, draft = self._dice, self.source / ".draft"
        rows = messy_chunk(dice, dice.randrange(8))
        pq.write_table(with_users(ragged(dice, rows) if self._is_ragged else rows, dice), draft)
        draft.rename(path)


class Lake:
    """A Delta Lake table with deletion vectors. Its true rows are those that deltalake reads."""

    steps = "delete", "slide", "update", "rename", "delete"

    def __init__(self, folder, seed, dice):
        schema = with_users(SCHEMA.empty_table(), dice).schema
        self._lake, self._folder, self._dice = Delta(folder / "lake", schema, "name"), folder, dice
        self.source, self._sizes = self._lake.source, []

    def oracle(self):
        pq.write_table(self._lake.truth(), self._folder / "truth.parquet")
        return Oracle(self._folder)

    def add(self):
        rows = with_users(messy_chunk(self._dice, len(self._sizes)), self._dice)
        self._lake.append(rows, row_group_size=16)
        self._sizes.append(len(rows))

    def delete(self):
        dice, sizes = self._dice, self._sizes
        files = dice.sample([number for number, size in enumerate(sizes) if size], 4)
        self._lake.delete(
            {n: dice.sample(range(sizes[n]), dice.randint(1, sizes[n])) for n in files}
        )

    def update(self):
        self.delete()
        self.add()

    def rename(self):
        self._lake.rename({"won": "fraud", "fraud": "won"})


def slid(query, hours):
    def later(match):
        return str(datetime.fromisoformat(match[0]) + timedelta(hours=hours))[: len(match[0])]

    return query._replace(sql=TIME.sub(later, query.sql))


def run_round(seed, batches, kind=Files, is_sharded=False):
    """Gives the faults, and how many jobs took runs after each kind of step, or read "shards"."""
    dice, faults, took = random.Random(seed), [], Counter()
    analysts = Analysts(seed, KINDS + ("drilldown",) * 6 + ("reach",) * 8 * is_sharded)

    def ask(query, reuse):
        try:
            job = db.submit(query.sql, params=query.params, time_zone=query.time_zone, reuse=reuse)
            rows = job.result(SECONDS)
            return rows, any("from the last job" in e.text for e in job.log()), reads_shards(job)
        except foresum.Error as error:
            return error, False, False

    def check(batch, step):
        oracle = files.oracle()
        outcomes = threads.map(ask, batch, [not is_sharded or dice.random() < 0.5 for _ in batch])
        for query, (found, has_taken, has_read_shards) in zip(batch, outcomes, strict=True):
            took.update({step: has_taken, "shards": has_read_shards})
            try:
                truth = oracle.answer(query.sql, query.time_zone, query.params)
            except duckdb.Error:
                continue
            is_error = isinstance(found, Exception)
            if complaint := repr(found) if is_error else difference(found, truth, query.is_ordered):
                faults.append((step, has_taken, query, complaint))

    tuning = {"tuning": with_shards()} if is_sharded else {}
    with (
        TemporaryDirectory() as name,
        foresum.LocalCluster(workers=2, planners=1, **tuning) as cluster,
        foresum.connect(cluster.url) as db,
        ThreadPoolExecutor(4) as threads,
    ):
        files = kind(Path(name), seed, dice)
        for _ in range(16):
            files.add()
        table = db.add_table(
            "events", files.source, seed=seed, samples=is_sharded or seed % 3 != 1
        ).wait()
        for lookup, rows in LOOKUPS.items():
            db.upload(lookup, rows)
        for _ in range(batches):
            check(batch := analysts.batch(BATCH), "first")
            for step in files.steps:
                if step == "slide":
                    batch = [slid(query, dice.choice([1, 7, 24])) for query in batch]
                else:
                    getattr(files, step)()
                table.refresh()
                if is_sharded and dice.random() < 0.5:
                    table.wait()
                check(batch, step)
    return faults, took


if __name__ == "__main__":
    results = []
    for seed in range(int(sys.argv[1])):
        for kind, is_sharded in product([Files, Lake], [True, False]):
            results.append(run_round(seed, 6, kind, is_sharded))
            print(seed, kind.__name__, is_sharded, *results[-1], flush=True)
    sys.exit(any(faults for faults, _ in results))
