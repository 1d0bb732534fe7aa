"""A top N stays exact when the groups that cannot be in it are dropped."""

import pytest

from foresum import fold
from foresum.fold import leaders
from foresum.model.codec import decode, encode
from foresum.model.messages.tasks import Gathered
from tests.fold.rig import PARTITIONS, Rig, assert_same

ROWS = """
SELECT nullif(pow(30000, hash(i) % 100000 / 1e5)::INT, 3) AS id,
    ['a', 'b', NULL][1 + i % 3] AS kind,
    nullif(hash(i + 1) % 1000, 7)::BIGINT AS price, (price / 8)::DECIMAL(18, 3) AS cents,
    abs(tan(i)) AS x, tan(i) AS signed, CASE WHEN i % 19997 = 0 THEN 'nan' ELSE x END AS odd,
    price % 3 = 0 AS won, (1::BIGINT << 54) AS huge,
    TIMESTAMP '2024-01-01' + to_days((hash(i + 2) % 90000)::INT) AS ts
FROM range({0} * 20000, ({0} + 1) * 20000) AS r(i)
"""


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    return Rig(tmp_path_factory.mktemp("events"), [ROWS.format(n) for n in range(4)])


def rows_left(rig, sql, sketch_rows=2000):
    """After checking the answer. One run is with the planner, and one fails to be thinned."""
    plan, (first, second, *others) = rig.plan(sql), rig.table.chunks
    inline = fold.split(rig.engine, plan, rig.run(plan, [first]), PARTITIONS)
    held = [rig.shuffle(plan).hold(rig.run(plan, [second]))]
    held += [rig.scan_held(plan, [chunk]) for chunk in others]
    made = (rig.shuffle(plan).sketch(rig.extents([run]), sketch_rows) for run in held)
    sent = [decode(encode(Gathered(sketches=s, job="", number=0)), Gathered) for s in made]
    kept = fold.find_brackets(rig.engine, plan, [each.sketches for each in sent], inline)
    thinned = [rig.gather(plan, [run], -1, kept) for run in held[:-1]]
    _, answer = rig.reduce_held(plan, [*thinned, held[-1]], 2, inline=inline, kept=kept)
    assert_same(answer, rig.oracle.query(sql))
    return sum(run.rows for run in thinned) if kept else None


@pytest.mark.parametrize("keys", ["id", "kind, id", "'u' || id"])
@pytest.mark.parametrize(
    "rank",
    [
        "count(*) DESC",
        "count_if(won) DESC",
        "count(price) FILTER (won) DESC",
        "sum(price) / 1e6 DESC",
        "sum(cents) * 0.01 DESC",
        "sum(x) DESC",
        "sum(x) DESC NULLS FIRST",
        "sum(huge) DESC",
        "max(signed) DESC",
        "max(odd) DESC",
        "min(ts)",
    ],
)
def test_few_groups_are_left_and_the_answer_is_the_same(rig, keys, rank):
    tail = f"GROUP BY ALL ORDER BY {rank}, {keys} LIMIT 10 OFFSET 3"
    assert rows_left(rig, f"SELECT {keys}, count(*), avg(x) FROM events {tail}") < 500


@pytest.mark.parametrize("rank", ["count(*)", "sum(x)", "max(price)"])
@pytest.mark.parametrize(("buckets", "sketch_rows"), [(64, 2000), (4096, 100), (1 << 18, 30)])
def test_crowded_buckets_and_short_sketches_lose_no_group(
    rig, monkeypatch, rank, buckets, sketch_rows
):
    monkeypatch.setattr(leaders, "BUCKETS", buckets)
    sql = f"SELECT id, {rank} FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 12"
    rows_left(rig, sql, sketch_rows)


@pytest.mark.parametrize(
    ("key", "rank"),
    [("id", "sum(signed)"), ("id", "sum(odd)"), ("ts", "sum(0)"), ("price // 200", "count(*)")],
)
def test_nothing_is_dropped_where_nothing_can_be_proved(rig, key, rank):
    sql = f"SELECT {key}, {rank} FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"
    assert rows_left(rig, sql) is None


@pytest.mark.parametrize("function", ["sum", "max"])
def test_a_null_that_comes_first_is_not_dropped(rig, function):
    rank = f"{function}(x) FILTER (id % 500 <> 7)"
    sql = f"SELECT id, {rank} FROM events GROUP BY 1 ORDER BY 2 DESC NULLS FIRST, 1 LIMIT 10"
    assert rows_left(rig, sql) is None


@pytest.mark.parametrize(
    "tail",
    [
        "ORDER BY sum(x) DESC",
        "ORDER BY sum(x) LIMIT 5",
        "ORDER BY sum(x) * 0.0 DESC LIMIT 5",
        "ORDER BY sum(x) / -2 DESC LIMIT 5",
        "ORDER BY sum(price) // 100 DESC LIMIT 5",
        "ORDER BY avg(x) DESC LIMIT 5",
        "ORDER BY min(x) DESC LIMIT 5",
        "ORDER BY max(kind) DESC LIMIT 5",
        "ORDER BY count(DISTINCT kind) DESC LIMIT 5",
        "HAVING count(*) < 9 ORDER BY sum(x) DESC LIMIT 5",
        "ORDER BY sum(x) DESC, rank() OVER (ORDER BY id) LIMIT 5",
    ],
)
def test_other_orders_have_no_such_short_cut(rig, tail):
    assert fold.race_of(rig.plan(f"SELECT id FROM events GROUP BY 1 {tail}")) is None
