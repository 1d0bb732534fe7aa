"""Queries that list rows, and the proof that a chunk cannot give one of the first."""

import math

import pytest

from foresum import fold, scan
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.messages.tasks import Held
from foresum.sql.pruning.listing import Contest

SORT_KEYS = ["id", "ts", "tz", "day", "country", "n", "big", "wild", "ratio", "cash", "won", "geo"]
SORT_KEYS += ["-id", "price / 1e6", "bid * n", "ts::DATE", "id % 7", "geo.zip", "upper(country)"]
WAYS = ["", "DESC", "NULLS FIRST", "DESC NULLS FIRST"]


@pytest.mark.parametrize(
    "sql",
    [
        "FROM events",
        "SELECT won, device FROM events WHERE n > 0",
        "SELECT 1, 'a', NULL FROM events",
        "SELECT n, n, n + 1 AS m, m * 2 FROM events",
        "SELECT * EXCLUDE (tags) REPLACE (-n AS n) FROM events LEFT JOIN labels ON n = num",
        "SELECT ts - day, n::HUGEINT, ts::TIMETZ, to_json(geo), map([1], [n]) FROM events",
        "SELECT (SELECT max(num) FROM labels) FROM events WHERE n IN (SELECT num FROM labels)",
        "FROM events LIMIT 0",
        "FROM events WHERE false LIMIT 3",
    ],
)
def test_rows_in_no_order(messy, sql):
    messy.check(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "FROM events ORDER BY id DESC LIMIT 7",
        "SELECT won FROM events ORDER BY won LIMIT 50 OFFSET 20",
        "SELECT country FROM events WHERE won ORDER BY ts OFFSET 5",
        "SELECT n, tags FROM events ORDER BY ALL DESC LIMIT 40",
        "FROM (SELECT id, price FROM events ORDER BY ts DESC) WHERE price > 0 LIMIT 9",
        "SELECT id + 1 FROM (FROM events ORDER BY ts LIMIT 20) ORDER BY n, id LIMIT 4",
        "SELECT n, sum(price) FROM (FROM events ORDER BY ts LIMIT 60) GROUP BY n ORDER BY n",
        "SELECT id, lag(ts) OVER (ORDER BY id) FROM (FROM events ORDER BY id LIMIT 9) ORDER BY 1",
        "FROM (SELECT id, n FROM events ORDER BY id LIMIT 50) JOIN labels ON n = num ORDER BY ALL",
        "SELECT count(*) FROM (SELECT 1 FROM events WHERE won LIMIT 11)",
    ],
)
def test_rows_in_order(messy, sql):
    messy.check(sql, is_ordered=True)


def test_pages_with_no_order_follow_each_other_through_the_files(messy):
    sql = "SELECT id FROM events WHERE n IS DISTINCT FROM 1"
    whole = messy.answer(sql)["id"].to_pylist()
    pages = [messy.answer(f"{sql} LIMIT 25 OFFSET {at}") for at in range(0, len(whole), 25)]
    assert [id for page in pages for id in page["id"].to_pylist()] == whole
    paths = [int(chunk.path.rpartition("/")[2].split(".")[0]) for chunk in messy.table.chunks]
    assert whole == sorted(whole, key=lambda id: (paths.index(id // 100), id))


def test_values_that_compare_equal_stay_as_they_were(messy):
    sql = "SELECT wild, to_days(30 * won::INT) + to_months((NOT won)::INT) FROM events WHERE {}"
    for where in ("wild = 0", "true"):
        found, truth = (ask(sql.format(where)) for ask in (messy.answer, messy.truth))
        assert sorted(map(repr, found.to_pylist())) == sorted(map(repr, truth.to_pylist()))
    assert len({math.copysign(1, x) for x in truth["wild"].to_pylist() if x == 0}) == 2


def run_of(messy, plan, chunks):
    raw = scan.scan(messy.engine, plan, messy.layout, chunks, {}, messy.source)
    return fold.run_of(messy.engine, plan, ChunkSet(chunk.id for chunk in chunks), raw)


def play(messy, sql, *, is_held):
    """Scan the likeliest chunk that is not outranked, until none is left. How many that took."""
    plan = messy.plan(sql)
    contest = Contest(messy.engine, plan, messy.table, messy.summaries)
    runs, outranked = [], ChunkSet()
    for id in contest.likeliest_first():
        if id not in outranked:
            runs.append(run_of(messy, plan, [messy.table.by_id[id]]))
            held = [Held("", "", run.chunks, len(run.state)) for run in runs[1:] if is_held]
            here = fold.merge(messy.engine, plan, runs[:1] if is_held else runs)
            outranked |= contest.outranked(here.state, held)
    whole = run_of(messy, plan, messy.table.chunks)
    found, truth = (
        fold.finish(messy.engine, plan, run, Request(sql)).cells.to_pylist()
        for run in (fold.merge(messy.engine, plan, runs), whole)
    )
    assert repr(found) == repr(truth), sql
    return len(runs)


@pytest.mark.parametrize("key", SORT_KEYS)
def test_an_outranked_chunk_never_has_a_row_of_the_answer(messy, key):
    for way, limit in zip(WAYS, (3, 45, 45, 3), strict=True):
        sql = f"SELECT id FROM events WHERE id % 3 > 0 ORDER BY {key} {way} LIMIT {limit}"
        play(messy, sql, is_held=False)
        play(messy, sql, is_held=True)


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("order", ["", "ORDER BY ts DESC", "ORDER BY id", "ORDER BY id / -10"])
def test_few_chunks_are_needed_where_ranges_tell_them_apart(messy, order, is_held):
    assert play(messy, f"FROM events {order} LIMIT 35", is_held=is_held) <= 5
