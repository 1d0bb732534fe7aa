"""A shard drops the groups of its own ids that cannot be in the answer, and no others."""

from random import Random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum import fold
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.snapshot import Run
from foresum.synopses.shards.segments import scanning
from tests.segments.rig import Sharded

MEASURES = [
    "avg(x)",
    "sum(price) / count(*)",
    "median(price)",
    "quantile_cont(x, 0.9)",
    "count(DISTINCT shop)",
    "count(DISTINCT {key}) FILTER (x > 1)",
    "stddev(x)",
    "sum(price)",
    "max(x) - min(x)",
    "count(*)",
    "-sum(x)",
    "min(kind)",
]
HEAVY = [1, 2, 3, 7, 2500]


@pytest.fixture(scope="module", params=["id", "name"])
def events(tmp_path_factory, request):
    folder, random, rows = tmp_path_factory.mktemp("ids"), np.random.default_rng(1), 8000
    for number in range(2):
        ids = pa.array(random.zipf(1.15, rows) % 3000, mask=random.random(rows) < 0.05)
        columns = {
            "id": ids,
            "name": ids.cast(pa.string()),
            "shop": random.integers(0, 50, rows),
            "kind": random.choice(["a", "b", "c"], rows),
            "price": pa.array(random.integers(-20, 90, rows), mask=random.random(rows) < 0.5),
            "x": random.normal(0, 9, rows),
        }
        pq.write_table(pa.table(columns), folder / f"{number}.parquet")
    heavy = HEAVY if request.param == "id" else list(map(str, HEAVY))
    return Sharded(folder, request.param, heavy, bits=2, span_chunks=1)


def sizes(events, plan):
    return [len(events.scan(plan, owns_keys=x).state(events.shards)) for x in (True, False)]


@pytest.mark.parametrize("seed", range(6))
def test_the_answer_is_that_of_every_group(events, seed, monkeypatch):
    pick, key = Random(seed).choice, events.key
    monkeypatch.setattr(scanning, "MOST_SIFTED", pick([1, 2000, 10**6]))
    monkeypatch.setattr(scanning, "LEAST_SIFTED", 0)
    monkeypatch.setattr(scanning, "ROOM_PART", 4 if seed else 10**9)
    for _ in range(10):
        first, second = pick(MEASURES), pick(MEASURES[:-1])
        keys = pick([key, key, f"kind, {key}", f"{key}, shop // 25"])
        having = pick(["", "", f"HAVING {second} > 5", f"HAVING n < 2 OR {key}::INT % 9 = 0"])
        order = pick(
            ["m DESC", "m", "m DESC NULLS FIRST", "n, m DESC", f"{key} DESC", "abs(n - 3)"]
        )
        limit = pick(
            ["LIMIT 7", "LIMIT 40 OFFSET 30", "LIMIT 0", "OFFSET 2" if having else "LIMIT 1"]
        )
        sql = f"SELECT {keys}, {first} AS m, {second} AS n FROM events WHERE x > {pick([-99, 9])}"
        print(sql := f"{sql} GROUP BY {keys} {having} ORDER BY {order} {limit}".format(key=key))
        events.compare_answer(events.plan(sql))


@pytest.mark.parametrize(
    ("rest", "drops"),
    [
        ("ORDER BY median(x) DESC LIMIT 10", True),
        ("ORDER BY count(DISTINCT shop) DESC LIMIT 10", True),
        ("HAVING avg(x) > 12", True),
        ("HAVING count(*) > 1 ORDER BY avg(x) LIMIT 5", True),
        ("ORDER BY avg(x)", False),
        ("QUALIFY avg(x) > avg(avg(x)) OVER () LIMIT 5", False),
        ("ORDER BY avg(x) / sum(count(*)) OVER () LIMIT 5", False),
    ],
)
def test_few_groups_are_left(events, rest, drops):
    plan = events.plan(f"SELECT {events.key}, avg(x) FROM events GROUP BY 1 {rest}")
    events.compare_answer(plan)
    kept, every = sizes(events, plan)
    assert kept < every / 2 if drops else kept == every


def test_a_group_that_fails_the_query_is_kept(events):
    test = "CAST(count(*) * 100 AS TINYINT) > 0"
    plan = events.plan(f"SELECT {events.key} FROM events GROUP BY 1 HAVING {test} AND avg(x) > -99")
    state = events.scan(plan).state(events.shards)
    assert len(state) == sizes(events, plan)[1]
    with pytest.raises(QueryError):
        fold.finish(events.engine, plan, Run(ChunkSet([0]), state), Request(""))
