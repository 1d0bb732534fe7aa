"""An answer that a planner finishes with no engine is the one that an executor would give."""

import random

from foresum import fold, scan
from foresum.fold.plain import fields_of
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.planner import Computation
from foresum.planner.compute.computations import finish, in_time_zone
from foresum.planner.process.plain_finish import finished_here
from tests.sql.generate import KEYS
from tests.sql.harness import Bench
from tests.sql.messy import write_messy

TOTALS = ["count(*)", "sum(n)", "sum(cash)", "avg(price)", "max(ts)", "sum(price) / count(*)"]
TOTALS += ["sum(wild)", "sum(big)", "min(country)", "sum(n) / count(*) FILTER (n > 999)"]
TOTALS += ["max(tz)", "median(n)", "sum(n) + 1"]
ENDINGS = ["", "", " ORDER BY m DESC LIMIT 3", " ORDER BY ALL NULLS FIRST", " HAVING count(*) > 2"]


def test_random_answers_are_the_same_or_are_left_to_an_executor(tmp_path):
    write_messy(tmp_path, 0, is_ragged=False)
    bench, chance, outcomes = Bench(tmp_path), random.Random(0), []
    engine, chunks = bench.engine, bench.table.chunks
    for _ in range(120):
        items = [*chance.sample(KEYS, chance.randrange(3)), f"{chance.choice(TOTALS)} AS m"]
        sql = f"SELECT {', '.join(items)} FROM events GROUP BY ALL{chance.choice(ENDINGS)}"
        plan = bench.plan(sql, time_zone=(zone := chance.choice(["UTC", "Asia/Kolkata"])))
        if fields := fields_of(engine, plan):
            runs = []
            for batch in [chunks[::2], chunks[1::2]][: chance.choice([0, 1, 2, 2, 2])]:
                raw = scan.scan(engine, plan, bench.layout, batch, {}, bench.source)
                runs.append(fold.run_of(engine, plan, ChunkSet(c.id for c in batch), raw))
            call = Computation(
                "", "", "", in_time_zone, (zone, finish, plan, runs, Request(""), {})
            )
            outcomes.append(own := finished_here(call, fields))
            if own:
                truth = call.function(engine, *call.args)
                assert own.cells.schema.equals(truth.cells.schema, check_metadata=True), sql
                assert repr(own.cells.to_pylist()) == repr(truth.cells.to_pylist()), sql
                assert own.headline == truth.headline, sql
    assert 0 < outcomes.count(None) < len(outcomes) - 20
