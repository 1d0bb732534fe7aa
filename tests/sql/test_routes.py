"""Queries that a rewrite once changed. Each is asked as usual, whole, and as fragments."""

import re
import time

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.fold.ordering import in_order
from foresum.model.errors import QueryError
from foresum.model.sql.statements import read_statement
from foresum.sql.syntax.views import spell_out
from tests.compiler.runner import Runner
from tests.differential.joined import bits
from tests.sql.desk import Desk
from tests.sql.messy import difference

BIDS = """SELECT i AS id, (hash(i) % 12)::INT AS buyer, (hash(-i) % 7)::INT AS slot,
    nullif(hash(i, 1) % 5, 0)::INT AS tier, (i * 7919 % 100003)::INT AS price FROM range({}) r(i)"""
NOTES = (
    "SELECT if(i % 2 = 0, 'n' || i, NULL) AS note, nullif(i, 7)::INT AS buyer FROM range(8) r(i)"
)


class Routes:
    def __init__(self, folder, rows):
        self.duck = duck = duckdb.connect(config={"threads": 1})
        bids, notes = (duck.sql(sql).to_arrow_table() for sql in (BIDS.format(rows), NOTES))
        chunks = [bids[: rows // 3], bids[rows // 3 :]]
        for number, chunk in enumerate(chunks):
            pq.write_table(chunk, folder / f"{number}.parquet")
        duck.register("bids", bids)
        duck.register("notes", notes)
        self.fragments = Runner({"bids": chunks}, {"notes": notes})
        self.usual = Desk({"bids": folder}, {"notes": notes})
        self.whole = Desk({"unread": folder}, {"bids": bids, "notes": notes})

    def check(self, route, sql):
        """After a bar, `sql` may have what DuckDB must be told to break ties as the manual says."""
        sql, _, told = sql.partition(" | ")
        truth = self.duck.sql(sql.format(told)).to_arrow_table()
        found = getattr(self, route).answer(sql.format(""))
        assert not difference(found.rename_columns(truth.column_names), truth, False)


@pytest.fixture(scope="module")
def routes(tmp_path_factory):
    return Routes(tmp_path_factory.mktemp("few"), 300)


@pytest.fixture(scope="module")
def long_routes(tmp_path_factory):
    return Routes(tmp_path_factory.mktemp("many"), 60_000)


each_route = pytest.mark.parametrize("route", ["usual", "whole", "fragments"])
GROUPS = "SELECT buyer, id % 50 AS slot, sum(price) AS spend FROM bids GROUP BY 1, 2"
WAIT = "to_days(buyer) + to_seconds(price * 9)"
END = "DATE '2026-02-01' + term"
TERMS = "(SELECT id // 2 AS id, if(id % 2, INTERVAL 1 MONTH, INTERVAL 30 DAY) AS term FROM bids)"


@each_route
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT slot, string_agg(DISTINCT buyer, ',' ORDER BY buyer DESC) FROM bids GROUP BY 1",
        "SELECT list(DISTINCT tier ORDER BY -tier NULLS FIRST) FILTER (slot > 9) FROM bids",
        "SELECT slot, list(DISTINCT tier ORDER BY -tier NULLS FIRST) FROM bids GROUP BY 1",
        "SELECT string_agg(DISTINCT s, '' ORDER BY length(s), s) FROM (SELECT buyer::TEXT s"
        " FROM bids)",
        "SELECT list(DISTINCT tier ORDER BY -tier) OVER (PARTITION BY slot ORDER BY id) FROM bids",
        "SELECT string_agg(DISTINCT id, '' ORDER BY id) FROM (SELECT b.id AS id FROM bids b)",
        "SELECT id, any_value(tier) OVER (PARTITION BY slot ORDER BY id DESC) FROM bids",
        "SELECT string_agg('x', 'x') FROM bids",
        f"SELECT DISTINCT ON (buyer) * FROM ({GROUPS} ORDER BY spend DESC) {{}}"
        " | ORDER BY spend DESC",
        f"SELECT DISTINCT ON (buyer) buyer, slot FROM ({GROUPS} ORDER BY spend LIMIT 150) {{}}"
        " | ORDER BY spend",
        f"WITH c AS ({GROUPS} ORDER BY spend) SELECT slot, lag(spend) OVER (PARTITION BY buyer"
        f" {{0}}),"
        " row_number() OVER (PARTITION BY slot {0}) FROM c | ORDER BY spend, buyer, slot",
        f"SELECT slot, first(id ORDER BY {WAIT} DESC), last(id ORDER BY {WAIT} DESC)"
        " FROM bids GROUP BY 1",
        f"SELECT slot, arg_max(id, {WAIT}), arg_max(price, {WAIT}), arg_min(id, {WAIT})"
        " FROM bids GROUP BY 1",
        f"SELECT slot, first(id {{}}) FROM (FROM bids ORDER BY {WAIT} DESC) GROUP BY 1"
        f" | ORDER BY {WAIT} DESC",
        f"SELECT slot, quantile_disc({WAIT}, -0.3), median({WAIT}), max({WAIT})"
        " FROM bids GROUP BY 1",
        "SELECT count(*), count(n.*), count(b.*) FROM bids b LEFT JOIN notes n USING (buyer)",
        "SELECT count(n.*) FROM bids b LEFT JOIN notes n ON b.tier IS NOT DISTINCT FROM n.buyer",
        "SELECT count(n.*) FROM bids b, notes n",
        "SELECT note, count(b.*) FROM notes n LEFT JOIN bids b USING (buyer) GROUP BY 1",
        f"WITH c AS ({GROUPS}) SELECT buyer, (SELECT max(spend, 3) FROM c) FROM c",
        "SELECT count(*) FROM bids a JOIN bids b ON a.id = b.buyer AND a.id = b.slot"
        " WHERE a.id NOT IN (SELECT id * 2 FROM bids)",
        "SELECT count(*) FROM bids a JOIN (SELECT id AS x, id + id % 2 AS y FROM bids) b"
        " ON a.id = b.x AND a.id = b.y WHERE a.id NOT IN (SELECT id * 3 FROM bids)",
        f"SELECT count(*) FROM bids a SEMI JOIN {TERMS} b"
        f" ON a.id = b.id AND DATE '2026-03-01' + a.slot = {END}",
        "SELECT id, tier NOT IN (SELECT tier FROM bids b WHERE b.id // 3 = a.id) FROM bids a",
        "SELECT id, slot > ALL (SELECT tier FROM bids b WHERE b.id // 3 = a.id) FROM bids a",
    ],
)
def test_every_route_gives_duckdbs_answer(routes, route, sql):
    routes.check(route, sql)


@each_route
@pytest.mark.parametrize("kind", ["SEMI", "ANTI"])
def test_a_join_by_ranges_and_further_tests_finds_every_match(routes, route, kind):
    on = "a.id < b.id AND a.price > b.price + 50000 AND a.slot <> b.slot AND a.buyer + b.tier = 5"
    sql = f"SELECT a.id FROM bids a {kind} JOIN bids b ON {{}}"
    truth = routes.duck.sql(sql.format(f"coalesce({on}, false)")).to_arrow_table()
    assert not difference(getattr(routes, route).answer(sql.format(on)), truth, False)


def test_an_outer_join_pads_just_one_of_two_equal_intervals(routes):
    terms = "(VALUES (INTERVAL 1 MONTH), (INTERVAL 30 DAY)) t(term)"
    on = f"{END} > DATE '2026-03-02' + b.id::INT"
    sql = f"SELECT t.term::TEXT, b.id FROM {terms} LEFT JOIN bids b ON {on}"
    truth = routes.duck.sql(sql).to_arrow_table()
    assert not difference(routes.fragments.answer(sql, small_bytes=1000), truth, False)


@pytest.mark.parametrize("kind", ["RIGHT", "FULL"])
@pytest.mark.parametrize("read", ["count(*)", "sum(b.price)"])
def test_an_asof_join_that_keeps_its_right_side_is_refused_whatever_it_reads(routes, kind, read):
    with pytest.raises(QueryError, match=f"ASOF {kind}"):
        routes.fragments.plan(f"SELECT {read} FROM bids ASOF {kind} JOIN bids b USING (slot, id)")


RUNNING = [
    "list(DISTINCT tier {}) | ORDER BY tier",
    "string_agg(DISTINCT tier::TEXT, '+' {}) FILTER (slot > 3) | ORDER BY tier::TEXT",
    "mode(tier {}) | ORDER BY tier",
    "mode(tier + 1 {}) FILTER (slot > 3) | ORDER BY tier + 1",
    "product(1 + tier / 1e5)",
    "entropy(tier)",
    "skewness(tier)",
    "kurtosis(tier)",
    "kurtosis_pop(tier)",
    "max(tier, 2)",
    "arg_max(tier, price, 2)",
]


@pytest.mark.parametrize("route", ["whole", "fragments"])
@pytest.mark.parametrize("call", RUNNING)
def test_a_running_aggregate_has_duckdbs_values(routes, route, call):
    call, _, told = call.partition(" | ")
    for window in (
        "",
        "PARTITION BY buyer ORDER BY id ROWS UNBOUNDED PRECEDING",
        "ORDER BY slot RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
    ):
        routes.check(route, f"SELECT id, {call} OVER ({window}) FROM bids | {told}")


def test_a_running_product_has_the_same_bits_however_it_is_divided(routes):
    over = "OVER (PARTITION BY slot ORDER BY tier ROWS UNBOUNDED PRECEDING)"
    sql = f"SELECT row_number() {over}, product(1 + tier / 7) {over} FROM bids"
    assert len({bits(routes.fragments.answer(sql, 1 + 2 * seed, seed)) for seed in range(3)}) == 1


@pytest.mark.parametrize("route", ["whole", "fragments"])
@pytest.mark.parametrize(
    "value",
    [
        *(f"{call.partition(' | ')[0].format('')} OVER (ORDER BY id)" for call in RUNNING),
        *(
            f"{call} OVER (ORDER BY id ROWS 30000 PRECEDING)"
            for call in ("mode(tier)", "entropy(tier)", "product(1 + tier / 1e5)")
        ),
        "list(DISTINCT tier) OVER (PARTITION BY id < 0)",
        "product(1 + tier / 1e5) OVER (PARTITION BY id < 0)",
        "tier NOT IN (SELECT tier FROM bids b WHERE b.id // 3 = a.id)",
    ],
)
def test_its_cost_does_not_grow_with_the_square_of_the_rows(long_routes, route, value):
    """Each takes about a second of CPU at most, and took 20 or far more with that growth."""
    began = time.process_time()
    getattr(long_routes, route).answer(
        f"SELECT count(x) FROM (SELECT {value} AS x FROM bids a)", *[1] * (route == "fragments")
    )
    assert time.process_time() - began < 10


@pytest.mark.parametrize(
    "sql",
    [
        "(FROM v ORDER BY price LIMIT 5) ORDER BY id",
        "(SELECT id FROM v ORDER BY price LIMIT 5 OFFSET 1) LIMIT 2 OFFSET 2",
        "((FROM v ORDER BY price LIMIT 9) ORDER BY id LIMIT 4) ORDER BY -price",
        "(FROM v ORDER BY price) ORDER BY id",
        "FROM ((FROM v UNION ALL FROM v ORDER BY price LIMIT 5) ORDER BY id LIMIT 3) ORDER BY id",
        "WITH c AS (FROM v) (SELECT DISTINCT buyer FROM c ORDER BY 1 DESC LIMIT 5) ORDER BY 1",
    ],
)
def test_a_query_of_a_view_keeps_the_brackets_between_its_clauses(routes, sql):
    spelled = spell_out(routes.usual.engine, sql, {"v": "FROM bids"})
    truth = routes.duck.sql(sql.replace("FROM v", "FROM bids")).to_arrow_table()
    assert not difference(routes.usual.answer(spelled), truth, is_ordered=True)


def twins(first):
    return f"(SELECT slot, if(id {first} 100, INTERVAL 1 DAY, INTERVAL 24 HOUR) AS w FROM bids)"


@pytest.mark.parametrize("route", ["usual", "fragments"])
@pytest.mark.parametrize("first", ["<", ">="])
@pytest.mark.parametrize(
    ("sql", "texts"),
    [
        ("SELECT w::TEXT FROM {} GROUP BY w", ["1 day"]),
        ("SELECT w::TEXT FROM (SELECT DISTINCT w FROM {})", ["1 day"]),
        ("SELECT w::TEXT FROM {} GROUP BY ROLLUP (w) ORDER BY w", ["1 day", None]),
        ("SELECT w::TEXT FROM (SELECT w, slot FROM {} GROUP BY ALL) GROUP BY w", ["1 day"]),
        ("SELECT unnest([min(w), any_value(w)])::TEXT FROM {}", ["1 day", "1 day"]),
        ("SELECT unnest([max(w), max(w) FILTER (slot < 0)])::TEXT FROM {}", ["24:00:00", None]),
        ("SELECT DISTINCT (max(w) OVER (PARTITION BY slot))::TEXT FROM {}", ["24:00:00"]),
    ],
)
def test_a_key_or_an_extreme_of_equal_intervals_has_one_spelling(routes, route, first, sql, texts):
    assert getattr(routes, route).answer(sql.format(twins(first)))[0].to_pylist() == texts


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a merge keeps the first it meets")
def test_so_has_their_mode(routes):
    answers = (routes.usual.answer(f"SELECT mode(w) FROM {twins(first)}") for first in ("<", ">="))
    assert len(set(map(bits, answers))) == 1


@pytest.mark.parametrize("route", ["usual", "fragments"])
def test_an_interval_that_has_no_twin_keeps_its_spelling(routes, route):
    w = "to_months(slot - 3) + to_days(tier * 45 - 90) + to_microseconds(price::BIGINT * -7777777)"
    rows = f"(SELECT buyer, {w} AS w FROM bids)"
    routes.check(route, f"SELECT w::TEXT, count(*) FROM {rows} GROUP BY w")
    routes.check(route, f"SELECT buyer, min(w)::TEXT, max(w)::TEXT FROM {rows} GROUP BY 1")


@each_route
def test_an_extreme_that_arrow_cannot_hold_may_be_shown_as_text(routes, route):
    routes.check(route, "SELECT max(to_hours(id * 100000))::TEXT FROM bids")


@each_route
def test_a_list_of_parts_of_a_null_time(routes, route):
    routes.check(route, "SELECT date_part(['hour'], NULL::TIMESTAMP), count(*) FROM bids")


@pytest.mark.parametrize("route", ["usual", "fragments"])
@pytest.mark.parametrize("first", ["<", ">="])
def test_a_zero_that_stands_for_both_has_no_sign_whichever_comes_first(routes, route, first):
    rows = f"SELECT if(id {first} 100, -0e0, 0e0) AS z FROM bids"
    sql = f"SELECT z, min(z), max(z), any_value(z), median(z), mode(z) FROM ({rows}) GROUP BY z"
    assert bits(getattr(routes, route).answer(sql)) == repr([[0.0]] * 6)


@pytest.mark.parametrize("route", ["usual", "fragments"])
@pytest.mark.parametrize("over", ["", "OVER (PARTITION BY slot)", "OVER (ROWS 2 PRECEDING)"])
@pytest.mark.parametrize("call", ["mode(z)", "mode(DISTINCT z)"])
def test_nor_has_a_mode_of_zeros(routes, route, call, over):
    sql = f"SELECT {call} {over} FROM (SELECT slot, if(id < 0, 0e0, -0e0) AS z FROM bids) LIMIT 1"
    assert bits(getattr(routes, route).answer(sql)) == repr([[0.0]])


@each_route
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT price FROM bids LIMIT 4",
        "SELECT price FROM bids WHERE slot > 2 OFFSET 90",
        "SELECT sum(price) FROM (FROM (FROM bids LIMIT 200) WHERE tier > 1 LIMIT 70 OFFSET 9)",
        "WITH c AS (SELECT -price AS x FROM bids) FROM c LIMIT 150",
        "SELECT unnest([price, -price]) FROM bids LIMIT 5 OFFSET 198",
        "SELECT price FROM bids UNION ALL SELECT -price FROM bids LIMIT 20 OFFSET 290",
        "SELECT price FROM bids WHERE slot IN (1, 2, 3, 5, 6, 8, 9, 11) LIMIT 7",
        "SELECT price FROM bids WHERE buyer IN (SELECT buyer FROM notes) LIMIT 7",
        "SELECT price FROM bids WHERE id NOT IN (SELECT max(id) FROM bids GROUP BY slot) LIMIT 7",
        "SELECT price FROM bids WHERE price > (SELECT avg(price) FROM bids) LIMIT 7",
    ],
)
def test_an_unordered_limit_takes_rows_in_the_order_of_the_files(routes, route, sql):
    routes.check(route, sql)


@pytest.mark.parametrize("route", ["whole", "fragments"])
@pytest.mark.parametrize("x", ["tier", "price % 20 + if(slot = 2, 'nan'::DOUBLE, 0)"])
@pytest.mark.parametrize(
    "frame",
    [
        "PARTITION BY slot % 2 ORDER BY id ROWS BETWEEN 70 PRECEDING AND 9 FOLLOWING",
        "ORDER BY buyer DESC RANGE BETWEEN 2 FOLLOWING AND 5 FOLLOWING",
        "ORDER BY buyer GROUPS 1 PRECEDING EXCLUDE TIES",
        "ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING",
    ],
)
def test_a_sliding_aggregate_has_duckdbs_values(routes, route, x, frame):
    calls = f"mode({x} {{}}) OVER w, entropy({x}) OVER w, product(1 + ({x}) / 9) OVER w"
    routes.check(route, f"SELECT id, {calls} FROM bids WINDOW w AS ({frame}) | ORDER BY {x}")


@pytest.mark.parametrize(
    "frame",
    [
        "ORDER BY id ROWS BETWEEN 70 PRECEDING AND 9 FOLLOWING EXCLUDE CURRENT ROW",
        "ORDER BY id ROWS BETWEEN 9 PRECEDING AND 2 PRECEDING EXCLUDE CURRENT ROW",
        "PARTITION BY slot ORDER BY buyer RANGE BETWEEN 2 FOLLOWING AND 5 FOLLOWING EXCLUDE TIES",
        "ORDER BY buyer RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING EXCLUDE GROUP",
        "PARTITION BY buyer RANGE CURRENT ROW EXCLUDE CURRENT ROW",
    ],
)
def test_a_product_that_excludes_a_row_sorts_no_frame(routes, frame):
    sql = f"SELECT id, product(1 + tier / 9) FILTER (slot <> 3) OVER ({frame}) FROM bids"
    fragments = routes.fragments.plan(sql).fragments
    assert not any(re.search(r"product\(.* ORDER BY .*\) OVER", f.sql) for f in fragments)
    routes.check("fragments", sql)


def test_alike_rows_that_each_exclude_themselves_have_the_same_product(routes):
    product = "product(1 + tier / 7) OVER (ORDER BY slot RANGE 1 PRECEDING EXCLUDE CURRENT ROW)"
    found = routes.fragments.answer(f"SELECT DISTINCT slot, tier, {product} FROM bids")
    assert len(found) == len(routes.duck.sql("SELECT DISTINCT slot, tier FROM bids"))


@pytest.mark.parametrize(
    "ends",
    [
        "5 PRECEDING AND CURRENT ROW",
        "CURRENT ROW AND 400 FOLLOWING",
        "3 FOLLOWING AND 40 FOLLOWING",
        "40 PRECEDING AND 3 PRECEDING",
        "2 PRECEDING AND 5 PRECEDING",
        "CURRENT ROW AND CURRENT ROW",
        "slot PRECEDING AND 2 FOLLOWING",
    ],
)
def test_a_sliding_entropy_is_duckdbs(routes, ends):
    over = f"OVER (PARTITION BY buyer % 2 ORDER BY price DESC ROWS BETWEEN {ends})"
    calls = f"entropy(tier) FILTER (slot > 1) {over}, entropy(buyer % 2) {over} = 0"
    routes.check("fragments", f"SELECT id, {calls} FROM bids")


def test_its_cost_does_not_grow_with_the_frames_distinct_values(long_routes):
    began, sql = time.process_time(), "entropy(id) OVER (ORDER BY id ROWS 1023 PRECEDING)"
    found = long_routes.fragments.answer(f"SELECT max(x) FROM (SELECT {sql} AS x FROM bids)", 1)
    assert found[0].to_pylist() == [10] and time.process_time() - began < 10


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a mode is no running total")
def test_a_sliding_mode_lists_no_frames_distinct_values(routes):
    """Each row would cost as much as its frame is wide."""
    sql = "SELECT mode(id) OVER (ORDER BY id ROWS 9999 PRECEDING) FROM bids"
    assert not any("histogram" in each.sql for each in routes.fragments.plan(sql).fragments)


def test_groups_that_are_sorted_in_ranges_go_by_the_instants_of_zoned_times(routes):
    desk, at = routes.usual, "(slot || ':00:00+0' || slot * 3 % 7)::TIMETZ"
    sql = f"SELECT slot FROM bids GROUP BY slot ORDER BY {at}, slot"
    groups = pa.table({"k0": pa.array(range(7), "int32"), "_rows": [1] * 7})
    found, _ = in_order(desk.engine, desk._plan(sql, "bids", {}), groups)
    assert found["k0"].to_pylist() == [slot for (slot,) in routes.duck.sql(sql).fetchall()]


def check_pivot(routes, route, top):
    sql = f"PIVOT ({top} LIMIT 9) ON slot USING sum(x) GROUP BY buyer"
    found = getattr(routes, route).answer(read_statement(sql).query)
    assert not difference(found, routes.duck.sql(sql).to_arrow_table(), False)


@pytest.mark.parametrize("route", ["usual", "whole"])
@pytest.mark.parametrize(
    "rest",
    [
        "price / (SELECT max(buyer) FROM notes) AS x FROM bids ORDER BY id",
        "price + (slot IN (SELECT buyer FROM notes))::INT AS x FROM bids ORDER BY id",
        "sum(price) / sum(sum(price)) OVER () AS x FROM bids GROUP BY 1, 2 ORDER BY x",
        "sum(price / (SELECT max(buyer) FROM notes)) + 1 AS x FROM bids GROUP BY 1, 2 ORDER BY x",
    ],
)
def test_a_pivoted_top_may_compute_with_a_subquery_or_a_window(routes, route, rest):
    check_pivot(routes, route, f"SELECT slot, buyer, {rest}")


@pytest.mark.parametrize("route", ["usual", "whole"])
@pytest.mark.parametrize(
    "rows",
    [
        "{} JOIN notes USING (buyer)",
        "{} WHERE buyer IN (SELECT buyer FROM notes)",
        "{}, unnest([1, 2])",
        "bids LEFT JOIN (SELECT buyer, (buyer * 99)::TINYINT AS idle FROM notes) USING (buyer)",
    ],
)
def test_an_unread_column_beneath_a_join_does_not_fail_a_pivoted_top(routes, route, rows):
    rows = rows.format("(SELECT *, price::TINYINT AS idle FROM bids)")
    check_pivot(routes, route, f"SELECT slot, buyer, id AS x, idle FROM {rows} ORDER BY id")


IDLE = "(SELECT *, price::TINYINT AS idle FROM bids)"


@pytest.mark.parametrize("route", ["usual", "whole"])
def test_nor_does_one_beneath_a_grouping(routes, route):
    check_pivot(
        routes, route, f"SELECT slot, buyer, id AS x, max(idle) FROM {IDLE} GROUP BY ALL ORDER BY x"
    )


@pytest.mark.xfail(raises=QueryError, strict=True, reason="no tried copy passes through a union")
def test_nor_does_one_beneath_a_union(routes):
    rows = f"(FROM {IDLE} WHERE slot < 3 UNION ALL FROM {IDLE} WHERE slot >= 3)"
    check_pivot(routes, "whole", f"SELECT slot, buyer, id AS x, idle FROM {rows} ORDER BY id")


def test_a_pivot_that_lists_its_values_by_a_subquery_is_told_what_to_write():
    with pytest.raises(QueryError, match="List the values"):
        read_statement("PIVOT bids ON slot IN (SELECT 1) USING max(id)")


@pytest.mark.xfail(raises=QueryError, strict=True, reason="DuckDB makes two statements of it")
def test_a_pivot_may_list_its_values_by_a_subquery(routes):
    sql = "PIVOT bids ON slot IN (SELECT 1 UNION SELECT 2 ORDER BY 1) USING max(id) GROUP BY buyer"
    truth = routes.duck.sql(sql).to_arrow_table()
    assert not difference(routes.usual.answer(read_statement(sql).query), truth, False)


@pytest.mark.xfail(raises=QueryError, strict=True, reason="a stage's state passes through Arrow")
def test_a_union_with_a_null_member_may_be_a_key(routes):
    rows = "SELECT union_value(n := tier) AS u FROM bids"
    routes.check("usual", f"SELECT u::TEXT, count(*) FROM ({rows}) GROUP BY u")


@pytest.mark.parametrize("route", ["usual", "whole", "fragments"])
def test_a_subquerys_filter_guards_its_casts_from_a_filter_above(routes, route):
    texts = "SELECT if(slot = 1, '1', 'a') AS s FROM bids"
    rows = f"SELECT s::INT AS n FROM ({texts}) WHERE ascii(s) - 49 IN (0, 1)"
    sql = f"SELECT row_number() OVER (ORDER BY n) FROM ({rows}) WHERE n IS NOT NULL"
    truth = routes.duck.sql("FROM bids WHERE slot = 1").to_arrow_table()
    assert len(getattr(routes, route).answer(sql)) == len(truth)


TEXTS = "(SELECT buyer, if(slot = 1, '1', 'a') AS s FROM bids) t"
GUARDED = "(SELECT s::INT AS n, t.buyer FROM {} WHERE ascii(s) - 49 IN (0, 1))"


@each_route
@pytest.mark.parametrize(
    "rows",
    [
        GUARDED.format(f"{TEXTS} JOIN notes USING (buyer)"),
        GUARDED.format(f"{TEXTS}, notes"),
        f"{GUARDED.format(TEXTS)} JOIN notes USING (buyer)",
        f"(SELECT n, count(*) FROM {GUARDED.format(TEXTS)} GROUP BY n)",
        f"(FROM {GUARDED.format(TEXTS)} UNION ALL FROM {GUARDED.format(TEXTS)})",
        f"(FROM {GUARDED.format(TEXTS)} WHERE buyer IN (SELECT buyer FROM notes))",
    ],
)
def test_a_subquerys_filter_guards_its_casts_across_a_join_too(routes, route, rows):
    sql = f"SELECT n FROM {rows} WHERE n IS NOT NULL"
    truth = routes.duck.sql(sql.replace("'a'", "'7'")).to_arrow_table()
    assert not difference(getattr(routes, route).answer(sql), truth, False)


@pytest.mark.parametrize(
    "sql",
    [
        "FROM {} a, bids b WHERE a.id + 1 = b.id + 1 AND a.slot = b.slot",
        "FROM {} a, bids b WHERE a.id * 2 BETWEEN b.id * 2 - 1 AND b.id * 2 + 1",
        "FROM {} a, bids b WHERE s::INT = b.id AND ascii(s) - 48 IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9)",
        "FROM (SELECT s::INT AS n, b.id FROM {} a, bids b WHERE s <> 'a') WHERE n = id",
        "FROM {} a, bids b, bids c WHERE a.id + 0 = b.id AND c.id = b.id * 1"
        " AND a.slot IN (SELECT slot FROM bids)",
    ],
)
def test_small_tables_are_joined_by_an_equality_that_may_fail(long_routes, sql):
    """To try all pairs took over a minute."""
    rows = "(SELECT *, if(slot = 1, 'a', id::TEXT) AS s FROM bids)"
    began = time.process_time()
    found = long_routes.whole.answer(sql.format(rows))
    assert time.process_time() - began < 10
    kept = "FROM bids WHERE slot <> 1" if "s::INT" in sql else "FROM bids"
    assert len(found) == len(long_routes.duck.sql(kept))


@pytest.mark.parametrize(
    "sql",
    [
        "FROM {} WHERE s IN (SELECT buyer::TEXT FROM notes) AND s::INT + 1 = n.buyer",
        "FROM {}, (VALUES (1), (9)) o(want) WHERE slot = want AND s::INT = n.buyer",
        "FROM {} WHERE slot = n.buyer * 9 - 8 AND s::INT = n.buyer",
        "FROM {} WHERE id * 2 = n.buyer AND s::INT > 0 AND regexp_matches(s, '^[0-9]+$')",
        "FROM (SELECT id, id % n.buyer = 1 AND n.buyer <> 0 AS v FROM {} WHERE slot = 1) WHERE v",
    ],
)
def test_a_comma_joins_cast_fails_on_no_row_that_another_condition_excludes(routes, sql):
    rows = "(SELECT id, slot, if(slot = 1, '1', 'a') AS s FROM bids) t, notes n"
    sql = f"SELECT id {sql.format(rows)}"
    truth = routes.duck.sql(sql.replace("'a'", "'-7'")).to_arrow_table()
    assert not difference(routes.whole.answer(sql), truth, False)


def test_a_sliding_entropy_tells_equal_intervals_apart_as_duckdb_does(routes):
    sql = "SELECT entropy(term) OVER (ORDER BY id ROWS 3 PRECEDING) FROM"
    routes.check("fragments", f"{sql} {TERMS.replace('id // 2', 'id')}")
