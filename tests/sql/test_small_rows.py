"""The rewrites that settle choices and sums cost a query nothing that DuckDB would give it."""

import math
import random

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.engine import Engine
from tests.sql.desk import Desk

ROWS = pa.table(
    {"id": [1, 2, 3], "name": ["gbp", "eur", "jpy"], "rate": [130, 110, 1], "code": ["7", "-", "9"]}
)
CAST = "SELECT id, code::INT AS n FROM small"


@pytest.fixture
def desk(tmp_path):
    pq.write_table(ROWS, tmp_path / "0.parquet")
    return Desk({"large": tmp_path}, {"small": ROWS})


def rows(table):
    return list(zip(*(column.to_pylist() for column in table.columns), strict=True))


@pytest.mark.parametrize("table", ["small", "large", "(FROM large UNION ALL FROM large LIMIT 3)"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT map(list(name), list(rate))['eur'] FROM {}",
        "SELECT map(list(name ORDER BY id > 0), list(rate ORDER BY id > 0))['eur'] FROM {}",
        "SELECT map(a, b)['eur'] FROM (SELECT list(name) a, array_agg(rate) b FROM {})",
        "SELECT list_sort(list_zip(list(name), list(rate)))[1][2] FROM {}",
        "SELECT map(list(name), list(rate))['eur'] FROM (FROM {} ORDER BY id > 0)",
        "SELECT map(list(name ORDER BY id > 0 ASC), list(rate ORDER BY id > 0))['eur'] FROM {}",
        "SELECT map(list(name) FILTER (id > 0), list(rate) FILTER (T.id > 0))['eur'] FROM {} t",
        "SELECT map(list(name) FILTER (id > 0), list(rate) FILTER (0 < id))['eur'] FROM {}",
        "SELECT map(list(name) FILTER (name > ''), list(rate) FILTER (rate > 0))['eur'] FROM {}",
        "SELECT map(list(name) FILTER (id > 0), list(rate) FILTER (id >= 1))['eur'] "
        "FROM (FROM {} ORDER BY id > 0)",
        "SELECT map(list(name) FILTER (id IN (SELECT id FROM small)), "
        "list(rate) FILTER (id <= (SELECT max(id) FROM large)))['eur'] FROM {}",
        "SELECT map(list(name), list((SELECT rate FROM small WHERE id = t.id)))['eur'] FROM {} t",
        "SELECT arg_min((SELECT rate FROM small WHERE id = t.id), name) FROM {} t",
        "SELECT map(a, c)['eur'] FROM (SELECT list(name) a, list(rate) b, b AS c FROM {})",
        "SELECT list(rate)[list_position(list(name), 'eur')] FROM {}",
        "SELECT list(rate)[list_position(split(string_agg(name), ','), 'eur')] FROM {}",
        "SELECT r FROM (SELECT unnest(a) n, unnest(b) r FROM "
        "(SELECT list(name) a, list(rate) b FROM {})) WHERE n = 'eur'",
    ],
)
def test_lists_pair_up(desk, sql, table):
    assert rows(desk.answer(sql.format(table))) == [(110,)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT list(name), list(rate) FROM small",
        "SELECT list(COLUMNS('name|id')), list(rate) FROM small",
        "SELECT first(COLUMNS('name|id') ORDER BY 1 > id), first(rate ORDER BY 1 > id) FROM small",
        "SELECT string_agg(name), string_agg(code) FROM small",
        "SELECT string_agg(w, ' ') FROM (SELECT unnest(string_split('to be or not', ' ')) w)",
        f"SELECT max(id) FROM ({CAST} ORDER BY id LIMIT 3)",
        f"SELECT id FROM ({CAST} ORDER BY id)",
        f"SELECT id FROM (FROM ({CAST}) ORDER BY id)",
        f"SELECT id FROM (SELECT id, n AS m FROM ({CAST} ORDER BY id) ORDER BY id DESC)",
        f"WITH c AS ({CAST} ORDER BY id LIMIT 2) SELECT count(*) FROM large JOIN c USING (id)",
        f"SELECT count(*) FROM large WHERE id IN (SELECT id FROM ({CAST} ORDER BY id LIMIT 2))",
        f"SELECT id, row_number() OVER (ORDER BY id) FROM ({CAST}) ORDER BY id",
        f"WITH c AS ({CAST}) SELECT a.id, row_number() OVER (ORDER BY a.id) "
        "FROM c a JOIN c b ON a.id = b.id + 1 ORDER BY 1",
        "SELECT a FROM (SELECT first(name ORDER BY id) a, first(code::INT ORDER BY id) FROM small)",
        "SELECT a FROM (SELECT list(id ORDER BY id) a, list(code::INT ORDER BY id) b FROM small)",
        "SELECT lag(id) OVER (ORDER BY id) FROM (SELECT * REPLACE (code::INT AS code) FROM small)",
        f"SELECT row_number() OVER (ORDER BY p) FROM ({CAST}) s(p, x)",
        f"SELECT row_number() OVER (ORDER BY p) FROM ({CAST}) s(p)",
        f"WITH c(p, x) AS ({CAST} ORDER BY id) SELECT p FROM (FROM c ORDER BY p)",
    ],
)
def test_it_gives_duckdbs_answer(desk, sql):
    duck = duckdb.connect()
    duck.register("small", ROWS).register("large", ROWS)
    assert rows(desk.answer(sql)) == duck.sql(sql).fetchall()


@pytest.mark.parametrize("items", ["n", "*", "t.n", "n + 0", "COLUMNS('n')", "[t][1].n"])
def test_a_column_that_is_read_breaks_ties(desk, items):
    sql = f"SELECT {items} FROM (SELECT -id AS n FROM small ORDER BY rate > 0 LIMIT 1) t"
    assert rows(desk.answer(sql)) == [(-3,)]


@pytest.mark.parametrize("aliases", ["m", "rate, m", "rate"])
def test_a_column_that_is_read_by_an_alias_breaks_ties(desk, aliases):
    items = "-id AS n" if aliases == "m" else "rate * 0 AS n, -id AS m"
    sql = f"SELECT m FROM (SELECT {items} FROM small ORDER BY id > 0 LIMIT 1) t({aliases})"
    assert rows(desk.answer(sql)) == [(-3,)]


@pytest.mark.parametrize("table", ["small", "large"])
def test_a_list_by_itself_rises(desk, table):
    assert rows(desk.answer(f"SELECT list(rate) FROM {table}")) == [([1, 110, 130],)]


@pytest.mark.parametrize("table", ["small", "large", "(FROM large UNION ALL FROM large)"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT arg_max(name, id > 0), max_by(rate, t.id > 0) FROM {} t",
        "SELECT min_by(name, id > 0) FILTER (id < 3), min_by(id, id > 0) FILTER (id < 3) FROM {}",
        "SELECT min_by(name, id > 0) FILTER (id < 3), min_by(id, id > 0) FILTER (3 > id) FROM {}",
        "SELECT first(name) FILTER (id < 3), first(id) FILTER (3 > id) "
        "FROM (FROM {} ORDER BY id > 0)",
        "SELECT first(name ORDER BY id > 0), any_value(rate ORDER BY id > 0 ASC) FROM {}",
        "SELECT arg_max(name, 'x'), arg_max(rate, 'x') FROM {}",
        "SELECT last(name ORDER BY id > 0), last(rate ORDER BY id > 0) FROM {}",
        "SELECT arg_max(name, id > 0), first(rate ORDER BY id > 0 DESC) FROM {}",
        "SELECT first(name), first(rate) FROM (FROM {} ORDER BY id > 0)",
        "SELECT list(name)[1], first(rate) FROM (FROM {} ORDER BY id > 0)",
        "SELECT any_value(name ORDER BY n) OVER (), any_value(rate ORDER BY n) OVER () "
        "FROM (SELECT name, rate, count(*) n FROM {} GROUP BY ALL)",
    ],
)
def test_picks_that_tie_are_of_one_row(desk, sql, table):
    there = [("gbp", 130), ("eur", 110), ("jpy", 1), ("gbp", 1), ("eur", 2)]
    assert rows(desk.answer(sql.format(table)))[0] in there


@pytest.mark.parametrize("source", ["large", "(FROM large ORDER BY id > 0)"])
def test_lists_of_other_rows_rise_and_read_no_row_that_is_filtered_out(desk, source):
    items = "list(code::INT) FILTER (code <> '-'), list(-id) FILTER (code = '-' OR id > 5)"
    assert rows(desk.answer(f"SELECT {items} FROM {source}")) == [([7, 9], [-2])]
    items = "list(name) FILTER (id = 1), list(rate) FILTER (id > 1)"
    assert rows(desk.answer(f"SELECT {items} FROM {source}")) == [(["gbp"], [1, 110])]


def test_a_list_of_unnested_rows_keeps_their_order(desk):
    sql = "SELECT id, list(x) FROM small, unnest([rate, id]) u(x) WHERE id = 1 GROUP BY 1"
    assert rows(desk.answer(sql)) == [(1, [130, 1])]


RATE = "(SELECT nullif(rate, 1) FROM small WHERE id = t.id)"


@pytest.mark.parametrize(
    "source", ["(FROM large UNION ALL FROM large) t", "range(5) r(i) LEFT JOIN large t ON i = id"]
)
@pytest.mark.parametrize(
    "items",
    [
        f"arg_max({RATE}, name), arg_min({RATE}, name), arg_max_null({RATE}, name)",
        f"arg_max(name, {RATE}), arg_min(name, {RATE}) FILTER (id < 0)",
        f"first({RATE} ORDER BY name), last({RATE} ORDER BY name NULLS FIRST)",
        "arg_min(name, abs(id - (SELECT avg(id) FROM large)))",
    ],
)
def test_a_pick_over_arms_may_hold_a_subquery(desk, items, source):
    duck = duckdb.connect().register("small", ROWS).register("large", ROWS)
    sql = f"SELECT {items} FROM {source}"
    assert rows(desk.answer(sql)) == duck.sql(sql).fetchall()


@pytest.mark.parametrize("x", [f"[{RATE}]", f"{{a: {RATE}}}", f"if(id > 1, [{RATE}, id], NULL)"])
def test_an_extreme_over_arms_may_hold_a_subquery(desk, x):
    duck = duckdb.connect().register("small", ROWS).register("large", ROWS)
    sql = f"SELECT min(x), max(x) FROM (SELECT {x} x FROM (FROM large UNION ALL FROM large) t)"
    assert rows(desk.answer(sql)) == duck.sql(sql).fetchall()


def test_picks_of_one_row_pass_over_nulls_as_before(desk):
    name, rate = "nullif(name, 'jpy')", "nullif(rate, 1)"
    items = f"arg_max({name}, id), arg_max_null({rate}, id), arg_max(code, id)"
    assert rows(desk.answer(f"SELECT {items} FROM large")) == [("eur", None, "9")]
    items = f"arg_min(name, {rate}) FILTER (id > 2), arg_min(code, {rate}) FILTER (id > 2)"
    assert rows(desk.answer(f"SELECT {items} FROM large")) == [(None, None)]


@pytest.mark.parametrize(
    "member",
    ["id::BIT", "id::UHUGEINT", "'a)'::ENUM('b', 'a)')", "{'BIT,': '1:00'::TIMETZ}"],
)
@pytest.mark.parametrize("form", ["union_value(u := {})", "[union_value(u := {})]"])
def test_a_union_keeps_a_member_that_crosses_as_text(desk, form, member):
    groups = f"SELECT {form.format(member)} x, any_value(x) y FROM large GROUP BY id, x"
    sql = f"SELECT x::TEXT, y::TEXT FROM ({groups}) ORDER BY 1"
    assert desk.answer(sql) == duckdb.connect().register("large", ROWS).sql(sql).to_arrow_table()


def test_lists_side_by_side_go_by_the_first(desk):
    sql = "SELECT list(name)[:3], list(rate) FROM large ORDER BY len(list(id))"
    assert rows(desk.answer(sql)) == [(["eur", "gbp", "jpy"], [110, 130, 1])]


@pytest.mark.parametrize("table", ["small", "large"])
@pytest.mark.parametrize("kind", ["FLOAT", "TINYINT", "UBIGINT", "DECIMAL(4,1)"])
def test_an_approximate_quantile_has_duckdbs_type(desk, table, kind):
    items = f"approx_quantile(id::{kind}, [0, 1]), approx_quantile(id::{kind}, 1)"
    duck = duckdb.connect().register(table, ROWS)
    sql = f"SELECT {items} FROM {table}"
    assert desk.answer(sql) == duck.sql(sql).to_arrow_table()


def test_a_sum_of_floats_takes_no_space_for_each_row(desk):
    desk.engine = Engine(memory_mb=64)
    sql = "SELECT avg(i / 2) FROM range(10000000) r(i)"
    assert rows(desk.answer(sql)) == [(2499999.75,)]


def test_a_sum_of_floats_is_exact_at_every_size(desk):
    dice = random.Random(0)
    groups = [
        [math.ldexp(dice.uniform(-1, 1), size + dice.randrange(-60, 9)) for _ in range(20)]
        for size in range(-1074, 1000, 3)
    ]
    groups += [[*each, *(-x for x in each[1:]), 5e-324] for each in groups]
    edges = [[0.0], [2.0**62, -(2.0**62) + 512], [2.0**-72, math.nextafter(2.0**-72, 0)]]
    odd = {"None": [None], "nan": [math.inf, -math.inf], "-inf": [-math.inf, 1], "inf": [1e308] * 2}
    odd["1e+308"] = [1e308, 1e308, -1e308]
    lists = [*groups, *edges, *odd.values()]
    desk.lookups["lists"] = pa.table({"k": range(len(lists)), "xs": lists})
    sql = "SELECT sum(x) FROM (SELECT k, unnest(xs) x FROM lists) GROUP BY k ORDER BY k"
    expected = [*(str(math.fsum(each)) for each in [*groups, *edges]), *odd]
    assert [str(total) for (total,) in rows(desk.answer(sql))] == expected


CANCELLING = "(VALUES (1e16::DOUBLE), (0.01), (-1e16)) t(x)"
EACH = "[1e16, 1e-2, -1e16][id]"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT sum(DISTINCT x) FROM {CANCELLING}",
        f"SELECT sum(x) FILTER (x < 1e17) FROM {CANCELLING}",
        f"SELECT (SELECT sum(x * id) FROM {CANCELLING}) FROM small",
        f"SELECT (SELECT avg(x * id) * 3 FROM {CANCELLING}) FROM large WHERE id = 1",
        f"SELECT (SELECT sum(DISTINCT x * id) FROM {CANCELLING}) FROM large WHERE id = 1",
        f"SELECT (SELECT sum(y) FROM (SELECT x * id AS y FROM {CANCELLING})) FROM small",
        f"SELECT max(s) FROM large, LATERAL (SELECT sum(x * sign(id)) AS s FROM {CANCELLING})",
        f"SELECT s FROM (SELECT 1 AS w, sum(x * w) AS s FROM {CANCELLING} GROUP BY w)",
        f"SELECT x FROM (SELECT sum(COLUMNS(*)) FROM (SELECT 1 AS n, x FROM {CANCELLING}))",
        f"SELECT weighted_avg(x, 2) * 3 FROM {CANCELLING}",
        "SELECT wavg(x, 1) * 3 FROM (VALUES (1e16::DOUBLE), (0.01), (NULL), (-1e16)) t(x)",
        f"SELECT sum(DISTINCT {EACH}) FROM large",
        f"SELECT avg(DISTINCT {EACH}) * 3 FROM large, range(2)",
        f"SELECT sum(DISTINCT {EACH}::FLOAT) FROM (FROM large UNION ALL FROM large)",
    ],
)
def test_each_form_of_sum_is_rounded_once(desk, sql):
    assert rows(desk.answer(sql))[0] == (pytest.approx(0.01),)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(COLUMNS('id|rate')), avg(COLUMNS('id|rate')) FROM small",
        "SELECT avg(COLUMNS(*)) FROM (SELECT to_days(id), make_date(2026, 1, id) FROM small)",
        "FROM (SELECT sum(COLUMNS(*)) FROM (SELECT id > 1 AS b, id * 0.25 c, id / 4 f FROM small))",
        "SELECT (SELECT sum(s.rate * t.id) FROM small s WHERE s.id > t.id) FROM large t ORDER BY 1",
        "SELECT (SELECT sum(s.id / t.id) FROM small s WHERE s.id > t.id) FROM large t ORDER BY id",
        "SELECT (SELECT sum(t.id / 2)) FROM small t",
        "SELECT sum(DISTINCT id / 2) FILTER (id > 5), avg(DISTINCT nullif(id, 1) / 2) FROM large",
        "SELECT sum(DISTINCT id / 0), sum(DISTINCT id) FROM large GROUP BY ROLLUP (id) ORDER BY 2",
    ],
)
def test_such_sums_keep_duckdbs_names_and_types(desk, sql):
    duck = duckdb.connect().register("small", ROWS).register("large", ROWS)
    assert desk.answer(sql) == duck.sql(sql).to_arrow_table()


LISTS = "(SELECT list(name) a, list(rate) b FROM small)"
BOXED = "(SELECT list(name) a, {'b': list(rate)} AS z FROM small)"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT d FROM (SELECT b AS c, map(a, c)['eur'] AS d FROM {LISTS})",
        f"SELECT e FROM (SELECT b AS c, c AS d, map(a, d)['eur'] AS e FROM {LISTS})",
        f"SELECT map(a, b)['eur'] FROM (SELECT a, z.* FROM {BOXED})",
        f"SELECT map(a, b)['eur'] FROM (SELECT a, unnest(z) FROM {BOXED})",
        f"SELECT map(a, b)['eur'] FROM (SELECT a, unnest(z) AS y FROM {BOXED})",
        "SELECT map(a, b)['eur'] FROM (SELECT list(name) a, unnest({b: list(rate)}) z FROM small)",
        "SELECT map(a, b_1)['eur'] FROM (SELECT list(name) a, 0 AS b, list(rate) b FROM small)",
        f"SELECT map(a, b_1)['eur'] FROM (FROM (SELECT 0 AS b), {LISTS})",
        f"SELECT map(a, y)['eur'] FROM (SELECT a, COLUMNS('b') AS 'y\\0', yb AS y FROM {LISTS})",
        f"SELECT map(a, unnamed_subquery2['b'])['eur'] FROM (SELECT 1), {LISTS}",
        f"SELECT map(a, b.list_concat([]))['eur'] FROM {LISTS}",
    ],
)
def test_lists_pair_up_however_they_are_read(desk, sql):
    assert rows(desk.answer(sql)) == [(110,)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT n FROM (SELECT n, r FROM {} ORDER BY 2 LIMIT 1)",
        "SELECT n FROM (SELECT * EXCLUDE (k) FROM {} ORDER BY 2 LIMIT 1)",
        "SELECT n FROM (SELECT r, n FROM {} ORDER BY ALL LIMIT 1)",
        "SELECT min(n) FROM (SELECT r // 120 AS q, max(n) n FROM {} GROUP BY ALL)",
    ],
)
def test_picks_are_of_one_row_where_one_only_sorts_or_groups(desk, sql):
    columns = {"k": [1, 1, 2], "name": ["b", "a", "c"], "rate": [1, 130, 110]}
    desk.lookups["tied"] = pa.table(columns)
    picks = "(SELECT k, first(name ORDER BY k) n, first(rate ORDER BY k) r FROM tied GROUP BY k)"
    whole = pa.table({"k": [1, 2], "n": ["a", "c"], "r": [130, 110]})
    expected = duckdb.connect().register("whole", whole).sql(sql.format("whole")).fetchall()
    assert rows(desk.answer(sql.format(picks))) == expected


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT id FROM (SELECT id, n AS m, m + 1 AS o FROM ({CAST} ORDER BY id) ORDER BY 1)",
        f"SELECT id FROM (FROM ({CAST}) ORDER BY 1)",
        f"SELECT id FROM (SELECT id, lag(n) OVER (ORDER BY id) AS m FROM ({CAST}) ORDER BY id)",
        f"SELECT row_number(ORDER BY -id) OVER (ORDER BY id // 2) FROM ({CAST}) ORDER BY id",
    ],
)
def test_a_column_that_only_unread_ones_use_is_not_computed(desk, sql):
    assert rows(desk.answer(sql)) == duckdb.connect().register("small", ROWS).sql(sql).fetchall()


@pytest.mark.parametrize(
    "source",
    ["small", "small GROUP BY id", "(SELECT id FROM large GROUP BY id) JOIN small USING (id)"],
)
@pytest.mark.parametrize("frame", ["", "RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING"])
def test_a_window_call_with_its_own_order_sees_its_peers(desk, source, frame):
    calls = ["first_value(id", "row_number(", "lag(id", "lead(id", "ntile(2"]
    items = ", ".join(f"{call} ORDER BY -id) OVER (ORDER BY id // 2 {frame})" for call in calls)
    sql = f"SELECT id, {items} FROM {source} ORDER BY ALL"
    duck = duckdb.connect().register("small", ROWS).register("large", ROWS)
    assert rows(desk.answer(sql)) == duck.sql(sql).fetchall()


def test_rows_that_tie_in_a_calls_own_order_go_by_the_windows_and_then_their_values(desk):
    call = "row_number(ORDER BY id > 0) OVER (ORDER BY id // 2)"
    sql = f"SELECT name, {call} FROM (SELECT name, id FROM small ORDER BY id DESC) ORDER BY 1"
    assert rows(desk.answer(sql)) == [("eur", 2), ("gbp", 1), ("jpy", 3)]


ZERO = "((id - 2.5)::DOUBLE * 0)"
MONTH = "if(id = 2, INTERVAL 1 MONTH, INTERVAL 30 DAY)"
ARMS = "(FROM large WHERE id < 3 UNION ALL FROM large WHERE id = 3)"


@pytest.mark.parametrize("source", ["large", ARMS])
@pytest.mark.parametrize("x", [ZERO, f"{ZERO}::FLOAT", f"[{ZERO}]", MONTH, f"{{a: [{MONTH}]}}"])
def test_a_list_keeps_values_that_only_compare_equal(desk, x, source):
    texts = f"list_transform(list({x}), lambda v: v::TEXT)"
    lists = texts, f"split(string_agg({x}, ';'), ';')", f"split(string_agg(DISTINCT {x}, ';'), ';')"
    sql = f"SELECT {', '.join(f'list_sort({each})' for each in lists)} FROM {source}"
    assert rows(desk.answer(sql)) == duckdb.connect().register("large", ROWS).sql(sql).fetchall()


@pytest.mark.parametrize("source", ["large", ARMS])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT arg_min({x}, id)::TEXT, arg_max({x}, id)::TEXT, arg_max({x} - 2, id) FROM {t}",
        "SELECT list({x} ORDER BY id)::TEXT, list(to_days(id::INT) ORDER BY id)::TEXT FROM {t}",
        "SELECT string_agg({x} ORDER BY id), list(to_days(id::INT) ORDER BY id)::TEXT FROM {t}",
        "SELECT first({x} ORDER BY id)::TEXT, first(name ORDER BY id) FROM {t}",
        "SELECT min(z::TEXT) FROM (SELECT arg_min({x}, id) z FROM {t} GROUP BY id > 2)",
        "SELECT arg_min({x}, id)::TEXT, (SELECT count(*) FROM large) FROM {t}",
        "SELECT arg_min({x}, id) FILTER (id > 5), max(struct_pack(by := id, x := id / 2)) FROM {t}",
    ],
)
def test_a_pick_keeps_the_sign_of_a_zero(desk, sql, source):
    sql = sql.format(x=ZERO, t=source)
    assert rows(desk.answer(sql)) == duckdb.connect().register("large", ROWS).sql(sql).fetchall()


@pytest.mark.parametrize(
    "source",
    [
        "(SELECT name, rate, count(*) n FROM large GROUP BY ALL)",
        "(SELECT DISTINCT name, rate, sign(id) n FROM large)",
        "(SELECT name, rate, sign(id) n FROM large ORDER BY code LIMIT 3)",
        "(SELECT name, count(*) n FROM large GROUP BY ALL) JOIN small USING (name)",
        "(SELECT name, rate, count(*) n FROM (FROM large UNION ALL FROM large) GROUP BY ALL)",
    ],
)
@pytest.mark.parametrize(
    "items",
    [
        "arg_max(name, n), arg_max(rate, n)",
        "arg_min_null(name, n), min_by(rate, n)",
        "arg_max(name, n) FILTER (rate > 0), arg_max(rate, n) FILTER (0 < rate)",
        "first(name), first(rate)",
        "list(name)[1], list(rate)[1]",
    ],
)
def test_picks_over_groups_that_tie_are_of_one_group(desk, items, source):
    there = [("gbp", 130), ("eur", 110), ("jpy", 1)]
    assert rows(desk.answer(f"SELECT {items} FROM {source}"))[0] in there
