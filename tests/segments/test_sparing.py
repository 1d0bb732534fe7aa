"""Leaves that add nothing are left out, but never if the answer would show it."""

from datetime import datetime, timedelta
from itertools import product
from random import Random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.model.codec import ChunkSet, decode
from foresum.model.snapshot import Run, ShardList
from foresum.model.units import units_of
from foresum.planner import partials
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.shards import segments
from foresum.synopses.shards.segments import sparing
from tests.segments.rig import Sharded

MEASURES = [
    "sum(price)",
    "sum(price) / 1e6",
    "avg(price * x)",
    "count(price)",
    "count(*) FILTER (won)",
    "count_if(won)",
    "count_if(rare)",
    "sum(CASE WHEN rare THEN price ELSE 0 END)",
    "sum(CASE WHEN rare THEN shop ELSE 0 END)",
    "sum(idle)",
    "max(x) FILTER (rare)",
    "min(price)",
    "count(DISTINCT k) FILTER (won)",
    "sum(hour(ts)) FILTER (rare)",
    "sum(hour(ts))",
    "count(*)",
]
KEYS = ["kind", "lost", "shop", "k", "shop, kind"]
FILTERS = ["true", "shop = 3", "NOT won", "x + shop > 190"]
ORDERS = ["DESC", "ASC", "DESC NULLS FIRST"]


@pytest.fixture(scope="module")
def events(tmp_path_factory):
    folder, random, rows = tmp_path_factory.mktemp("sparse"), np.random.default_rng(1), 20_000
    for number in range(2):
        shop = random.integers(0, 200, rows)
        won = (random.random(rows) < 0.3) & (shop % 10 > 0)
        columns = {
            "k": random.integers(0, 9000, rows),
            "shop": shop,
            "kind": random.choice(["a", "b", "c"], rows),
            "lost": np.where(won, 0, shop % 3),
            "won": won,
            "idle": pa.array(np.zeros(rows, int), mask=won),
            "rare": random.random(rows) < 0.004,
            "price": pa.array(random.integers(-900, 800, rows), mask=~won),
            "x": random.normal(0, 9, rows),
            "ts": random.integers(0, 10**12, rows).astype("M8[us]"),
        }
        pq.write_table(pa.table(columns), folder / f"{number}.parquet")
    return Sharded(folder, "k", [5], {"shop": 0.3}, span_chunks=1)


def program_of(events, plan):
    layout, summaries = events.table.layout, events.table.summaries
    program = segments.translate(events.engine, plan, layout)
    known = Summaries(layout, summaries)
    return sparing.with_points(sparing.with_zeros(program, plan, known), plan, known, slice(None))


@pytest.mark.parametrize("first", MEASURES)
def test_the_answer_is_that_of_every_row(events, first):
    pick = Random(first).choice
    for keys, order in product(["", *KEYS], ORDERS):
        sql = f"{first} AS m, {pick([first, pick(MEASURES)])} FROM events WHERE {pick(FILTERS)}"
        limit = pick(["5", "5", "100 OFFSET 90"])
        sql = f"{keys}, {sql} GROUP BY ALL ORDER BY m {order} LIMIT {limit}" if keys else sql
        print(sql)
        plan = events.plan(f"SELECT {sql}")
        events.compare_answer(plan, program=program_of(events, plan))


@pytest.mark.parametrize(
    ("select", "spares"),
    [
        ("sum(price), count_if(won) WHERE x > 0", True),
        ("kind, count_if(won) GROUP BY 1 ORDER BY 2 LIMIT 10", True),
        ("shop, sum(price), count(*) FILTER (won) GROUP BY 1 ORDER BY 2 DESC LIMIT 10", True),
        ("k, max(price) GROUP BY 1 ORDER BY 2 DESC LIMIT 10", True),
        ("shop, count(DISTINCT k) FILTER (won) GROUP BY 1 ORDER BY 2 DESC LIMIT 10", True),
        ("shop, sum(price) GROUP BY 1 ORDER BY 2 DESC LIMIT 190", False),
        ("kind, sum(price) GROUP BY 1", False),
        ("ts::DATE, sum(price) GROUP BY 1", True),
        ("date_trunc('hour', ts), count_if(won) WHERE ts >= '1970-01-03 05:10' GROUP BY 1", True),
        ("date_trunc('day', ts), sum(price) WHERE ts < '1970-01-05' GROUP BY 1", True),
        ("date_trunc('hour', ts), sum(price) WHERE shop = 3 GROUP BY 1", False),
        ("date_trunc('minute', ts), sum(price) WHERE ts < '1970-01-01 01:00' GROUP BY 1", False),
        ("shop, count_if(rare), count_if(won) GROUP BY 1 ORDER BY 2 DESC LIMIT 10", True),
        ("shop, sum(CASE WHEN rare THEN shop ELSE 0 END) GROUP BY 1 ORDER BY 2 DESC LIMIT 9", True),
        ("shop, count_if(won) GROUP BY 1 ORDER BY 2 LIMIT 10", False),
        ("shop, count_if(won), sum(idle) GROUP BY 1 ORDER BY 2 DESC LIMIT 10", False),
        ("k, sum(CASE WHEN rare THEN price ELSE 0 END) GROUP BY 1 ORDER BY 2 DESC LIMIT 9", False),
    ],
)
def test_idle_leaves_are_not_read(events, select, spares):
    plan, meters = events.plan(f"FROM events SELECT {select}"), [segments.Meter() for _ in "ab"]
    program = program_of(events, plan)
    assert events.compare_answer(plan, program=program) == spares
    for may_spare, meter in enumerate(meters):
        events.scan(plan, meter, may_spare=may_spare, program=program).state(events.shards)
    assert (meters[1].bytes_read < meters[0].bytes_read) == spares


@pytest.mark.parametrize("seed", range(4))
def test_a_series_has_the_points_and_the_headline_of_every_row(events, seed):
    chance = Random(seed)
    for _ in range(15):
        start = datetime(1970, 1, 1) + timedelta(minutes=chance.randrange(-900, 17_000))
        end = start + timedelta(minutes=chance.choice([1, 60, 1440, 9000]))
        where = f"ts >= '{start}' AND ts {chance.choice(['<', '<='])} '{end}'"
        where = f"{chance.choice([where, where, 'true'])} AND {chance.choice(FILTERS)}"
        period = chance.choice(["ts::DATE", "date_trunc('hour', ts)", "date_trunc('day', ts)"])
        measures = ", ".join(chance.sample(MEASURES[:-2], 2))
        plan = events.plan(f"SELECT {period}, {measures} FROM events WHERE {where} GROUP BY 1")
        events.compare_answer(plan, program=program_of(events, plan))


def test_a_series_with_too_many_points_for_its_headline_is_not_marked(events, monkeypatch):
    plan = events.plan("SELECT date_trunc('hour', ts), sum(price) FROM events GROUP BY 1")
    monkeypatch.setattr(sparing, "MOST_POINTS", 277)
    assert not events.compare_answer(plan, program=program_of(events, plan))


@pytest.mark.parametrize("may_spare", [False, True])
def test_a_run_that_spared_rows_is_not_kept_for_the_next_job(events, may_spare):
    plan, none = events.plan("SELECT sum(price) FROM events"), ChunkSet()
    recorder = partials.Recorder(plan, partials.Partials(b"key", "", [], none, b"", [], None))
    recorder.shards = ShardList("g", len(events.shards), events.chunks, ChunkSet(events.shards))
    state = events.scan(plan, may_spare=may_spare).state(events.shards)
    recorder.add(Run(units_of(events.shards), state), is_finishing=False)
    kept = decode(partials.keep(events.engine, recorder, none), partials.Kept)
    assert [each.run.chunks for each in kept.runs] == [events.chunks] * (not may_spare)


@pytest.mark.parametrize(
    ("rest", "drops"),
    [
        ("k HAVING count(*) > 0.5 * 17", True),
        ("k, kind HAVING count(price) BETWEEN 2 AND 3 ORDER BY 2 DESC, 1 LIMIT 7", True),
        ("k HAVING count(*) FILTER (rare) = 0", True),
        ("k HAVING count(*) < 2", True),
        ("k HAVING count(*) > 8 OR k = 7", True),
        ("k HAVING count(*) > 8 OR sum(price) > 0", True),
        ("shop HAVING count(*) > 200", False),
    ],
)
def test_a_shard_drops_the_whole_groups_whose_counts_fail_the_having(events, rest, drops):
    plan = events.plan(f"SELECT min(k), sum(price) FROM events GROUP BY {rest}")
    events.compare_answer(plan)
    kept, every = (len(events.scan(plan, owns_keys=x).state(events.shards)) for x in (True, False))
    assert (kept < every) == drops
