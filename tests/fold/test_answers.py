"""Whole queries, by the small path and by partitions, against DuckDB."""

from itertools import pairwise

import pyarrow as pa
import pytest

from tests.fold.rig import Rig

ROWS = """
SELECT
    i AS id,
    [NULL, 0, -1, 7][1 + i % 4] AS small,
    [NULL, '', 'a', 'é', 'B'][1 + i % 5] AS word,
    (hash(i) % 700)::BIGINT AS person,
    i % 3 = 0 AS won,
    CASE WHEN i % 3 = 0 THEN (hash(i, 1) % 100000)::BIGINT - 20000 END AS price,
    9223372036854775807 - i AS huge,
    ((hash(i, 2) % 100000)::INTEGER / 100 - 300)::DECIMAL(12, 2) AS money,
    1234567890123456789012345678.901::DECIMAL(36, 3) * (i % 7 - 2) AS fortune,
    (hash(i, 3) % 1000003) / 7 AS ratio,
    (i / 3)::FLOAT AS single,
    [0.0, -0.0::DOUBLE, 'nan', -'nan'::DOUBLE, 'inf', '-inf', NULL, 1.5][1 + i % 8]::DOUBLE AS odd,
    TIMESTAMP '2026-03-27' + INTERVAL (i) MINUTE AS ts,
    TIMESTAMPTZ '2026-03-27 00:00:00+00' + INTERVAL (i) MINUTE AS instant,
    md5((i % 9)::VARCHAR)::UUID AS token,
    [i % 2, NULL] AS pair
FROM range({start}, {stop}) AS r(i)
"""
EDGES = [0, 1, 1, 900, 2500, 2503, 5000]


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    chunks = [ROWS.format(start=a, stop=b) for a, b in pairwise(EDGES)]
    names = pa.table({"code": [0, 7, 7], "name": ["zero", "seven", "sept"], "rate": [1, 2, 3]})
    return Rig(tmp_path_factory.mktemp("events"), chunks, names=names)


EVERY_AGGREGATE = """count(*), count(price), sum(price), avg(price), min(price), max(word),
    sum(ratio), avg(money), var_samp(ratio), count(DISTINCT person), median(price)"""


@pytest.mark.parametrize(
    "tail",
    ["", "WHERE id < 0", "WHERE id = 1", "GROUP BY won", "WHERE id < 0 GROUP BY won"],
)
def test_every_aggregate_over_many_few_and_no_rows(rig, tail):
    rig.check(f"SELECT {EVERY_AGGREGATE} FROM events {tail}")


@pytest.mark.parametrize(
    "key",
    [
        "small",
        "word",
        "small, word, won",
        "odd",
        "odd::FLOAT",
        "token",
        "pair",
        "{'o': odd::VARCHAR = 'inf', 'w': word}",
        "money // 100",
        "huge::HUGEINT * (id % 3)::HUGEINT // 1000000",
        "(id % 2)::UHUGEINT",
        "id::UBIGINT % 3 + 18446744073709551000::UBIGINT",
        "date_trunc('day', instant)",
        "ts::DATE",
        "to_days((id % 2 * 30)::INTEGER)",
        "('10:00:00+0' || id % 3)::TIMETZ",
        "(id % 4)::TINYINT::BIT",
        "encode(word)",
    ],
)
def test_keys_keep_their_types_and_stay_apart(rig, key):
    rig.check(f"SELECT {key}, count(*), sum(price) FROM events GROUP BY ALL")


@pytest.mark.parametrize(
    "select",
    [
        "sum(huge), avg(huge), sum(-huge), sum(huge::HUGEINT * 1000000000)",
        "sum(money), sum(fortune), avg(fortune), sum(money * money)",
        "sum(single), avg(single), sum(won), sum((id % 256)::UTINYINT)",
        "sum(price) FILTER (NOT won), count(*) FILTER (small = 7), avg(ratio) FILTER (id > 4000)",
        "min(odd), max(odd), min(token), max(instant), min(pair), max(won), min(fortune)",
        "min(ratio) FILTER (id < 3), max(single) FILTER (won), min(-abs(odd)) FILTER (isinf(odd))",
        "min(odd), max(odd), max(odd) FILTER (id % 8 = 4), min(odd) FILTER (id % 8 = 4)",
        "min(word), max(ts), min(money), max(huge::HUGEINT), min(encode(word))",
        "count(DISTINCT odd), count(DISTINCT word) FILTER (won), count(DISTINCT small), sum(id)",
        "count(DISTINCT pair), count(DISTINCT token), count(DISTINCT id) FILTER (id < 0)",
        "var_pop(price), stddev(money), var_samp(id) FILTER (id = 3), var_pop(id) FILTER (id = 3)",
        "median(ratio), quantile_cont(id, 0.9), quantile_cont(price, 0), quantile_cont(price, 1)",
        "quantile_disc(id, 0.3), quantile_disc(word, 0.5), quantile_disc(price, 0), median(word)",
        "median((id * 7654321.001 - 26e9)::DECIMAL(15, 3)), median(-id::DECIMAL(9, 0))",
        "median(money), quantile_cont(money, 0.37), median(ts), quantile_cont(ts::DATE, 0.41)",
        "median(fortune + money), quantile_cont(money, 0.1), median(ts::TIMESTAMP_NS)",
        "median(single), median(id) FILTER (won), count(DISTINCT id) FILTER (won), median(instant)",
    ],
)
def test_aggregates_match_in_type_and_value(rig, select):
    rig.check(f"SELECT small, {select} FROM events GROUP BY small")
    rig.check(f"SELECT {select} FROM events")


def test_infinities_and_nans_reach_only_their_own_sums(rig):
    rig.check("SELECT id % 8, sum(odd), avg(odd) FROM events GROUP BY ALL")
    rig.check("SELECT id % 8 // 2, sum(odd) FROM events GROUP BY ALL")


@pytest.mark.parametrize(
    "tail",
    [
        "",
        "HAVING sum(price) > 100000",
        "HAVING count(*) < 0",
        "ORDER BY spend DESC NULLS FIRST, person",
        "ORDER BY spend DESC, person LIMIT 7",
        "HAVING count(*) > 7 ORDER BY spend, person LIMIT 5 OFFSET 11",
        "ORDER BY person OFFSET 690",
        "ORDER BY person LIMIT 0",
        "ORDER BY count(DISTINCT word), median(id), person LIMIT 9",
        "QUALIFY rank() OVER (ORDER BY spend DESC) <= 3 ORDER BY person",
        "HAVING count(*) > 9 ORDER BY spend / sum(spend) OVER (), person LIMIT 4",
    ],
)
def test_having_order_and_limit_over_many_groups(rig, tail):
    rig.check(f"SELECT person, sum(price) AS spend FROM events GROUP BY person {tail}")


@pytest.mark.parametrize(
    "grouping",
    [
        "ROLLUP (small, word)",
        "CUBE (small, word)",
        "small, ROLLUP (word)",
        "GROUPING SETS ((small), (word), (word))",
    ],
)
@pytest.mark.parametrize(
    "select",
    ["sum(huge), avg(ratio), min(ts)", "count(DISTINCT person), count(DISTINCT won)", "median(id)"],
)
def test_grouping_sets(rig, grouping, select):
    rig.check(
        f"SELECT small, word, grouping(small, word), {select} FROM events GROUP BY {grouping}"
    )


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT word, count(*), sum(id) FROM events WHERE id < 0 GROUP BY ROLLUP (word)",
        "SELECT DISTINCT word, won FROM events",
        "SELECT count(*) FROM events HAVING count(*) < 0",
        "SELECT word, sum(ratio) / sum(sum(ratio)) OVER () FROM events GROUP BY word",
        "SELECT ts::DATE AS d, count(*) - lag(count(*)) OVER (ORDER BY d) FROM events GROUP BY d",
        "SELECT name, sum(price * rate) FROM events JOIN names ON small = code GROUP BY name",
        "SELECT name, count(*) FROM events LEFT JOIN names ON small = code GROUP BY name",
        "SELECT n, count(*) FROM (SELECT count(*) AS n FROM events GROUP BY person) "
        "GROUP BY n ORDER BY n DESC",
    ],
)
def test_other_shapes(rig, sql):
    rig.check(sql)


def test_days_are_the_jobs_own_across_daylight_saving(rig):
    sql = "SELECT date_trunc('day', instant), count(*), max(instant) FROM events GROUP BY ALL"
    rig.check(sql, time_zone="Europe/Berlin")
