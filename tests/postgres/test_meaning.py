"""A form that Postgres and DuckDB give different values has Postgres's, or is refused."""

import json
import re
from decimal import Decimal

import duckdb
import psycopg
import pytest
from psycopg.types.numeric import Float4

import foresum
from foresum.engine import Engine
from foresum.sql.postgres import reading, translate, zeros
from tests.postgres.meanings import ANSWERED, RECORDED, REFUSED, SETUP, ZONE, plain, query_of

ROWS = json.loads(RECORDED.read_text())


@pytest.fixture(scope="module", autouse=True)
def table(shared_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("meant") / "t.parquet"
    duckdb.connect().execute(f"{SETUP} COPY t TO '{path}'")
    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table("pg_meant", path, samples=False)
        yield
        table.drop()


def run(pg, line, params=None):
    sql = re.sub(r"\bt\b", "pg_meant", query_of(line)).replace('"T"', '"PG_meant"')
    return pg.execute(sql, params)


@pytest.mark.parametrize("line", ANSWERED)
def test_it_gives_postgress_rows(pg, line):
    pg.execute(f"SET TIME ZONE '{ZONE}'")
    assert plain(run(pg, line).fetchall()) == ROWS[line]


@pytest.mark.parametrize("line", REFUSED)
def test_it_is_refused_with_what_to_write(pg, line):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"ver Postgres.*\. [WNST]"):
        run(pg, line)


def test_parameters_count_as_literals_do(pg):
    sql = "select count(*) from t where s similar to %s and s like %s and i / %s > 3"
    assert run(pg, sql, ["a%", r"a\_b", 2.0]).fetchall() == [(1,)]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="between integers"):
        run(pg, sql, ["a%", r"a\_b", 2])


def test_a_decimal_is_not_rounded_to_stand_for_an_integer(pg):
    sql = "select lag(i, 1, %s) over (order by id) from t order by id"
    assert run(pg, sql, [Decimal("0.5")]).fetchone() == (0.5,)


def test_a_real_parameter_is_widened_beside_an_integer(pg):
    sql = "select b * %s, b = any(%s) from t order by id"
    assert run(pg, sql, [Float4(0.5), [Float4(1e10)]]).fetchone() == (5000000000.5, False)


def test_a_float_parameter_has_the_digits_of_postgress_numeric(pg):
    found = run(pg, "%s::numeric, %s::numeric", [Float4(0.1), 0.1 + 0.2]).fetchone()
    assert found == (Decimal("0.1"), Decimal("0.3"))


def test_a_long_sum_is_not_too_deep_to_be_given_types(pg):
    assert run(pg, " + ".join("f" * 120)).fetchone() == (300,)
    assert run(pg, f"round({' + '.join('n' * 60)})").fetchone() == (603,)


def test_a_parameter_may_be_nan(pg):
    sql = "select (i + %(x)s)::text, round(%(x)s)::text from t order by id"
    assert run(pg, sql, {"x": float("nan")}).fetchone() == ("NaN", "NaN")


def test_constants_that_divide_evenly_are_not_refused(pg):
    assert run(pg, "select count(*), 60000 / 1000 from t where id = 10 / 10").fetchone() == (1, 60)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="between integers"):
        run(pg, "i / (4 / 2)")


def test_a_division_by_a_fraction_binds_nothing(monkeypatch):
    monkeypatch.delattr(reading, "operand_types")
    sql = "SELECT sum(i) / 1e6 FROM t"
    assert translate(Engine(), sql, (), {"t": {"i": "BIGINT"}}).sql == sql


def test_columns_keep_their_names_and_a_mistake_comes_before_a_refusal(pg):
    assert [c.name for c in run(pg, "round(f), round(f) x").description] == ["round(f)", "x"]
    with pytest.raises(psycopg.errors.UndefinedColumn):
        run(pg, "nothing / 2, 1 / 2")


def test_a_view_keeps_the_meaning_of_the_port_that_made_it(pg, db):
    query = "SELECT round(f) AS f, i FROM pg_meant WHERE id = 1"
    pg.execute(f"CREATE VIEW pg_even AS {query}")
    db.submit(f"CREATE VIEW pg_away AS {query}").result()
    both = "SELECT a.f, b.f AS g FROM pg_even a, pg_away b"
    assert pg.execute(both).fetchall() == [(2, 3)]
    assert db.submit(both).result().to_pylist() == [{"f": 2, "g": 3}]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="between integers"):
        pg.execute("SELECT i / 2 FROM pg_away")
    for name in "pg_even", "pg_away":
        db.table(name).drop()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT round(sum(cost)) FROM system.jobs",
        "PIVOT (SELECT o, round(f) AS f FROM pg_meant) ON o USING sum(f / 2)",
        "SELECT ([{'k': i}])[1].k, ({'k': s}).k, round(f) FROM pg_meant",
        "DESCRIBE SELECT round(f) FROM pg_meant",
        "SELECT round(COLUMNS('^[fn]$') / 2.0) FROM pg_meant LIMIT 1",
        "SELECT list_transform(l, lambda x: round(x / 2.0)), f.round() FROM pg_meant LIMIT 1",
        "SELECT round(f) AS k, k / 2, count(*) FROM pg_meant GROUP BY ALL ORDER BY ALL DESC",
        "SELECT o, sum(f / id) AS total FROM pg_meant GROUP BY ALL HAVING total > 0",
    ],
)
def test_duckdbs_own_forms_still_run(pg, sql):
    assert pg.execute(sql).fetchall()


def test_a_views_numerics_round_as_numerics_do(pg, db):
    items = "avg(j) AS mean, max(f)::numeric AS exact, max(f)::float8::float8 AS real"
    pg.execute(f"CREATE VIEW pg_means AS SELECT {items} FROM pg_meant WHERE id < 3")
    pg.execute("CREATE VIEW pg_above AS SELECT * FROM pg_means")
    for view in "pg_above", "pg_means":
        rounded = pg.execute(f"SELECT round(mean), round(exact), round(real) FROM {view}")
        assert rounded.fetchall() == [(1, 3, 2)]
        db.table(view).drop()


def test_another_clients_quotient_of_integers_is_a_float(pg, db):
    query = "SELECT count(i) / count(*) * 3 AS rate FROM pg_meant"
    db.submit(f"CREATE VIEW pg_rate AS {query}").result()
    assert pg.execute("SELECT rate / 2, round(rate) FROM pg_rate").fetchall() == [(1.25, 2)]
    db.table("pg_rate").drop()


def test_a_views_numeric_of_varying_places_is_not_spelled_with_the_most(pg, db):
    pg.execute("CREATE VIEW pg_places AS SELECT id, n, coalesce(33, n) AS c FROM pg_meant")
    pg.execute("CREATE VIEW pg_parsed AS SELECT x::numeric AS c FROM pg_meant")
    member = "(('{\"a\": [' || x || ']}')::json -> 'a' ->> 0)::numeric"
    pg.execute(f"CREATE VIEW pg_member AS SELECT {member} AS c FROM pg_meant")
    assert pg.execute("SELECT n::text FROM pg_places WHERE id = 1").fetchall() == [("10.05",)]
    for view in "pg_places", "pg_parsed", "pg_member":
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="State its places"):
            pg.execute(f"SELECT c::text FROM {view}")
        db.table(view).drop()


def test_rates_of_json_members_fit_a_query(pg):
    member = "sum(((json_object('a', id) ->> '{}'))::numeric)".format
    rates = ", ".join(f"{member(key)} / {member('a')}" for key in "abcd")
    assert run(pg, f"select {rates} from t").fetchall() == [(1, None, None, None)]


def test_a_quotients_readers_are_each_followed_once(monkeypatch):
    sql, followed, find = "SELECT k, f / k AS f FROM t", [], zeros.sole_leaf
    for _ in range(5):
        sql = f"SELECT k, f + f + f AS f FROM ({sql})"
    monkeypatch.setattr(zeros, "sole_leaf", lambda *args: followed.append(1) or find(*args))
    columns = {"t": {"k": "INTEGER", "f": "DOUBLE"}}
    translate(Engine(), f"SELECT sum(f) FROM ({sql}) JOIN t u USING (k)", [], columns)
    assert 0 < len(followed) <= 6


def test_a_view_that_0_4_0_cut_to_six_digits_is_mended(db):
    stored = (
        "SELECT CAST(printf('%.6g', CAST(b AS DOUBLE)) AS DOUBLE) AS whole, "
        "CAST(printf('%.6g', r) AS DOUBLE) AS short FROM pg_meant WHERE (id = 1)"
    )
    db.submit(f"CREATE VIEW pg_cut AS {stored}").result()
    assert db.submit("FROM pg_cut").result().to_pylist() == [{"whole": 10000000001, "short": 0.1}]
    db.table("pg_cut").drop()


def test_long_and_nested_forms_are_not_refused_for_their_rewriting(pg, db):
    key, tail = " || '-' || ".join(["coalesce(i::text, '')"] * 24), "s"
    for _ in range(5):
        tail = f"substr({tail}, strpos({tail}, 'l') + 1, 50)"
    pairs = ", ".join(f"({n}, {n % 5})" for n in range(2500))
    for item, where in (key, "true"), (tail, "true"), ("id", f"(i, j) IN ({pairs})"):
        sql = f"SELECT max({item}) AS most FROM pg_meant WHERE {where}"
        assert pg.execute(sql).fetchone() == (db.submit(sql).result()[0][0].as_py(),)


def test_a_long_list_of_rows_gives_quoted_fields_their_columns_types(pg):
    pairs = ", ".join(f"('2000-01-01', {n})" for n in range(600))
    assert run(pg, f"select id from t where (ts, i) in ({pairs})").fetchall() == [(4,)]


def test_a_short_list_of_rows_is_written_out_so_that_it_prunes():
    sql, types = "FROM t WHERE (i, j) IN ((1, 2), (3, 4))", dict.fromkeys("ij", "BIGINT")
    assert "(i = 3)" in translate(Engine(), sql, (), {"t": types}).sql


def test_duckdbs_own_forms_keep_their_values(pg):
    items = "s.trim('a'), n.round(1)::float8, try_cast('n/a 1' as date), l @> '[2]'"
    assert run(pg, items).fetchone() == ("_b", 10.1, None, True)
    assert run(pg, "json_array_length('[[1]]', ['$[0]'])").fetchone() == ([1],)


@pytest.mark.parametrize("groups", ["t group by t.id + 1", "t join t u using (id) group by 1"])
def test_a_key_in_a_having_reads_its_column_and_not_the_item(pg, groups):
    assert run(pg, f"select id + 1 as id from {groups} having id + 1 > 6").fetchall() == [(7,)]


def test_a_table_with_its_schema_is_no_cte(pg):
    sql = "with t as (select * from public.t where id > 4) select count(*) from t, (from public.t)"
    assert run(pg, sql).fetchall() == [(12,)]


def test_an_untyped_fraction_beside_a_real_is_a_real(pg):
    assert run(pg, "select id from t where r = %s", ["0.1"]).fetchall() == [(1,)]


def test_a_search_path_without_the_only_schema_is_refused(pg):
    pg.execute('SET search_path = "$user", public')
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="must have public"):
        pg.execute("SET search_path = scratch")


def test_a_query_of_the_catalog_divides_integers_as_postgres_does(pg):
    sql = "SELECT typlen / 3 FROM pg_catalog.pg_type WHERE typname = 'int4'"
    assert pg.execute(sql).fetchall() == [(1,)]


@pytest.mark.parametrize(
    "item",
    [
        "format('%s.%s', typname, typname)",
        "typname::char(3)",
        "(array[1, 2])[-1]",
        "obj_description(typelem / 3)",
    ],
)
def test_a_query_of_the_catalog_is_refused_what_any_other_is(pg, item):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="ver Postgres"):
        pg.execute(f"SELECT {item} FROM pg_type")


def test_and_fails_on_a_zero_divisor(pg):
    with pytest.raises(psycopg.errors.DivisionByZero):
        pg.execute("SELECT max(reltuples / relpages) FROM pg_class")


@pytest.mark.parametrize(
    "line",
    [
        "f / j",
        "f / '0'",
        "f / nullif(f, 0)::int",
        "f / (select min(abs(j)) from t)",
        "select count(*) from t where f / j > 1 or n / j > 1",
        "select count(*) from t where f / j in (select f from t)",
        "select max(q) filter (where j <> 0), max(q) from (select j, f / j as q from t) z",
        "select id from (select id, j, f / j q from t order by q desc limit 3) z where j <> 0",
        "select q from (select j, max(f / j) q from t group by rollup (j)) z where j is null",
        "select count(*) from (select f / j as q from t union all select f from t) z where q > 2",
        "n / 0",
        "(n / 0.1) % j",
        "select min(f / j) filter (where id > 1) from t",
        "select count(*) from t where id > 1 and f / j > 1",
        "select sum(n) / sum(j) from t group by id",
        "select 1.0 / 0",
        "select sum(f / j) from t group by id having id > 1",
        "select sum(f / j) as total from t group by id having count(*) > 0 and grouping(id) = 0",
        "select coalesce(o::int, f / j) from t group by coalesce(o::int, f / j)",
        "select sum(f / j) from t group by rollup (id) having id is null",
        "coalesce(f / nullif(j, 0), f / j)",
        "select q from (select f / j as q from t) z",
        "select * from (select * from (select id, f / j as q from t) y) z order by id",
        "with c as (select id, sum(f) / sum(j) as q from t group by id) "
        "select * from c order by q desc",
        "with c as (select id, j, f / j as q from t) select avg(q) from c where id > 1",
        "with c as (select *, f / j as q from t) "
        "select min(q) from c where c.id > 1 and s like 'a%'",
        "with c as (select id, min(f / j) as q from t group by 1) select max(q) from c",
        "select count(*) from (select f / j as q from t) z where q < 1",
        "select count(*) from (select id from t where f / j > 1) z",
        "select count(*) from t a join t b on a.id = b.id and a.f / b.j > 1",
        "select count(*) from t a join t b using (id) where a.f / b.j < 1",
        "select count(*) from t a, t b where a.id = b.id and a.f / a.j < 1",
        "select count(*) from t where f / j > 0 and n / id > 0",
        "select q from (select id, n / j as q from t) z join t using (id)",
        "select (select sum(n) / sum(j) from t where id = 3)",
        "select n / j from t limit 10",
        "select sum(q) from (select i::float / j as q from t union all select 1) z",
        "select f/id/id/id/id/id/id/id/id/id/id/id/id/id/id/j from t",
    ],
)
def test_a_division_by_zero_fails(pg, line):
    with pytest.raises(psycopg.errors.DivisionByZero, match=r"by zero\. Write [^.]*nullif[^.]*\.$"):
        run(pg, line)


def test_a_parameter_of_zero_may_be_kept_from_dividing(pg):
    sql = "select max(case when %(by)s <> 0 then f / %(by)s end) from t"
    assert run(pg, sql, {"by": 0}).fetchall() == [(None,)]


def test_so_does_one_of_exact_numbers_in_a_view_that_was_made_over_postgres(pg, db):
    query = "SELECT j, round(100.0 * i / j, 1) AS q, f / j AS r FROM pg_meant WHERE id < 4"
    pg.execute(f"CREATE VIEW pg_rates AS {query}")
    db.submit(f"CREATE VIEW pg_others AS {query}").result()
    assert pg.execute("SELECT max(q) FROM pg_rates WHERE j <> 0").fetchone() == (700,)
    assert pg.execute("SELECT max(q) FROM pg_others").fetchone() == (float("inf"),)
    with pytest.raises(psycopg.errors.DivisionByZero):
        pg.execute("SELECT * FROM pg_rates")
    for name in "pg_rates", "pg_others":
        db.table(name).drop()


def test_so_does_one_of_floats_beneath_a_join(pg):
    with pytest.raises(psycopg.errors.DivisionByZero):
        run(pg, "select q from (select id, f / j as q from t) z join t using (id)")


def test_a_views_divisor_is_checked_under_any_clients_conditions(pg, db):
    pg.execute("CREATE VIEW pg_cost AS SELECT id, j, f / j AS q, n / j AS r FROM pg_meant")
    pg.execute("CREATE VIEW pg_over AS SELECT * FROM pg_cost")
    guarded = "max(q) FILTER (WHERE j <> 0), max(CASE WHEN j = 0 THEN 0 ELSE r END)"
    for view in "pg_over", "pg_cost":
        assert pg.execute(f"SELECT {guarded} FROM {view}").fetchall() == [(1.25, 5.025)]
        assert db.submit(f"SELECT {guarded} FROM {view}").result()[0].to_pylist() == [1.25]
        with pytest.raises(foresum.Error, match="Division by zero"):
            db.submit(f"SELECT count(*) FROM {view} WHERE q > 2").result()
        db.table(view).drop()


@pytest.mark.parametrize("join", ["JOIN {} USING (id) WHERE", "LEFT JOIN {} ON z.id = t.id AND"])
def test_a_rate_of_totals_is_guarded_across_a_join(pg, join):
    rates = "(select id, sum(j) AS k, sum(f) / sum(j) AS q from t group by 1) z"
    assert run(pg, f"select max(q) from t {join.format(rates)} k > 0").fetchall() == [(1.25,)]


def test_a_long_divisor_keeps_its_bounds_and_a_long_chain_stays_short():
    types = {"t": {"f": "DOUBLE", "g": "DOUBLE"}}
    terms = " + ".join(f"sum(g * {n})" for n in range(50))
    meant = translate(Engine(), f"SELECT sum(f) / ({terms}) FROM t", (), types)
    assert "CASE" in meant.sql and "lambda" not in meant.sql and not meant.refusal
    assert len(translate(Engine(), f"SELECT f{' / g' * 20} FROM t", (), types).sql) < 5000


def test_the_check_of_a_divisor_takes_no_query_past_its_size(pg):
    sql = f"select count(*) from t where s <> '{'x' * 40_000}' and f / id > 1"
    assert run(pg, sql).fetchall() == [(1,)]
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="65536 bytes"):
        run(pg, sql.replace("x" * 40_000, "x" * 65_600))


def test_an_error_target_may_begin_with_its_point(pg):
    pg.execute("SET foresum.error = .1")
    assert len(run(pg, "select count(*) from t").description) == 3


@pytest.mark.parametrize(
    "line",
    [
        "(b * 100000000 + 1) / 1.0 - b * 100000000",
        "floor((b * 100000000 - 1) / 1e8)",
        "(i + 9007199254740986) / 1.0",
        "(b * 100000000 + 1)::numeric / id",
        "b * 1000 / 0.0001",
        "b * 100000 / (n / 1000)::numeric(9, 4)",
        "select sum(b * 100000000) / count(*) from t",
        "select sum(b * 100000000) / 1.0 from t",
        "select round((sum(b * 100000000) - 1) / 1e9) from t",
        "select round(sum(b * 100000000) / 16e8) from t",
        "select floor(sum(b * 100000000) / 1e9) from t",
        "select floor((sum(b * 100000000) / 1e9)::numeric) from t",
        "select floor(sum(b * 100000000) / 1000 / 1000000) from t",
        "select s::bigint from (select * from (select sum(b * 100000000) / 16e8 s from t) y) z",
        "select floor(100.0 * sum(b * 100000000) / sum(b * 100000000)) from t",
        "select id from t where (b * 100000000 - 1) / 1e8 >= 10000000001",
        "select count(distinct (b * 100000000 + id) / 1e9) from t",
    ],
)
def test_a_quotient_that_would_have_other_digits_is_refused(pg, line):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"15 digits.* a::float8 / b"):
        run(pg, line)


@pytest.mark.parametrize(
    "line",
    [
        "select round(sum(b * 100000000) / 1e9) from t",
        "select s::bigint from (select * from (select sum(b * 100000000) / 1e9 s from t) y) z",
    ],
)
def test_a_total_that_is_rounded_far_from_a_tie_is_not(pg, line):
    assert run(pg, line).fetchall() == [(1000000001,)]


def test_one_that_is_a_float_or_a_total_is_not(pg):
    ns = "(b * 100000000)"
    items = f"max({ns}::float8 / 1e9), max(({ns} / 1e9)::float8), sum({ns} / 1e9), sum({ns}) / 1e9"
    found = run(pg, f"select {items} from t where id = 1 and {ns} / 1e9 > 5").fetchone()
    assert found == pytest.approx([1000000000.1] * 4, rel=1e-15)


def test_nor_is_a_views_unless_its_reader_would_see_the_digits(pg, db):
    pg.execute("CREATE VIEW pg_long AS SELECT id, b * 100000000 / 1e9 AS s FROM pg_meant")
    total = db.submit("SELECT sum(s) FROM pg_long WHERE s > 5").result()[0][0].as_py()
    assert total == pytest.approx(1000000000.1, rel=1e-15)
    for items in "floor(s)", "*", "sum(s), max(s)":
        with pytest.raises(foresum.Error, match="over 15 digits"):
            db.submit(f"SELECT {items} FROM pg_long").result()
    db.table("pg_long").drop()


@pytest.mark.parametrize(
    ("item", "value"),
    [
        ("sum(ns) / 1e9", 1000000000.1),
        ("round(sum(ns) / 1e9, 1)", 1000000000.1),
        ("sum(ns) / 1000.0", 1000000000100000),
        ("100.0 * sum(ns) / sum(4 * ns)", 25),
        ("round(100.0 * sum(ns) / sum(4 * ns), 2)", 25),
    ],
)
def test_a_long_total_or_its_share_is_refused_only_if_a_reader_cuts_it(pg, item, value):
    query = f"SELECT {item} AS s FROM (SELECT b * 100000000 AS ns FROM pg_meant WHERE id = 1) y"
    pg.execute(f"CREATE OR REPLACE VIEW pg_total AS {query}")
    for source in "pg_total", f"({query}) z":
        found = pg.execute(f"SELECT s, round(s, 1) FROM {source}").fetchone()
        assert list(map(float, found)) == pytest.approx([value] * 2, rel=1e-15)
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="over 15 digits"):
            pg.execute(f"SELECT floor(s) FROM {source}")
    pg.execute("DROP VIEW pg_total")


def test_a_quotient_is_guarded_by_a_subquerys_comparison_with_its_outer_row(pg):
    cost = "(select q from (select id, f / j as q from t) z where z.id = u.id)"
    direct = run(pg, "select id, f / j from t where j <> 0 order by id").fetchall()
    assert run(pg, f"select id, {cost} from t u where j <> 0 order by id").fetchall() == direct
    with pytest.raises(psycopg.errors.DivisionByZero):
        run(pg, f"select id, {cost} from t u")


@pytest.mark.parametrize(
    "reader",
    [
        "select id, case when j <> 0 then q end from {} order by 1",
        "select max(q) filter (where j <> 0) from {}",
        "select id from {} where j = 0 or q > 1 order by 1",
        "select j, max(q) from {} group by j having j <> 0 order by 1",
        "select z.id, q from {} left join t using (id) where z.j > 0 order by 1",
    ],
)
def test_and_by_the_conditions_on_that_row(pg, reader):
    rates = "(select id, j, (select n / j from t where t.id = u.id) as q from t u) z"
    direct = run(pg, reader.format("(select id, j, n / j as q from t) z")).fetchall()
    assert run(pg, reader.format(rates)).fetchall() == direct
    with pytest.raises(psycopg.errors.DivisionByZero):
        run(pg, re.sub("j (<> 0|= 0|> 0)", "j < 9", reader).replace(" or ", " and ").format(rates))


@pytest.mark.parametrize("item", ["f / j", "n / j", "100.0 * b / j"])
def test_and_by_an_outer_join_that_gives_its_row_no_match(pg, item):
    joined = f"t u left join (select id, {item} as q from t) z on z.id = u.id and u.j > 0"
    direct = f"select id, case when j > 0 then {item} end from t order by 1"
    found = run(pg, f"select u.id, q from {joined} order by 1").fetchall()
    assert found == run(pg, direct).fetchall()
    with pytest.raises(psycopg.errors.DivisionByZero):
        run(pg, f"select q from {joined.replace('>', '>=')}")


def test_a_row_with_no_match_has_a_null_for_any_quotient(pg):
    rates = "(select id, coalesce(f / j, 5) as q, coalesce(f, 1) / coalesce(j, 1) as qq from t"
    sql = f"select count(q), count(qq) from t left join {rates} where j > 0) z on z.id = -t.id"
    assert run(pg, sql).fetchall() == [(0, 0)]


def test_a_series_that_would_step_to_another_hour_is_refused(pg):
    sql = "from generate_series('2024-11-02 01:30'::timestamptz, '2024-11-04', '1 day 1 h')"
    assert len(pg.execute(sql).fetchall()) == 2
    pg.execute(f"SET TIME ZONE '{ZONE}'")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="change of the clocks"):
        pg.execute(sql)


def test_a_text_is_not_rounded_to_be_a_numeric(pg):
    with pytest.raises(psycopg.DataError, match="too many places"):
        run(pg, "('0.' || repeat('1', 18) || id)::numeric")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a refusal would fail most ratios")
def test_nor_is_one_that_a_float_printed(pg):
    found = run(pg, "('0.0001234567890123456' || id)::numeric").fetchone()
    assert found == (Decimal("0.00012345678901234561"),)


def test_the_order_of_text_is_told(pg):
    assert pg.execute("SHOW lc_collate").fetchone() == ("C",)


def test_a_long_fraction_with_no_cast_is_compared_with_a_large_number(pg):
    assert run(pg, "b * 10000000 > %s", [Decimal(1) / 3]).fetchone() == (True,)


def test_a_made_tables_numbers_keep_their_kinds(pg):
    items = 'avg(j) AS "Mean", max(f) AS f, sum(j) AS total, sum(b) AS large'
    rounded = 'SELECT round("Mean"), round(f), large / 8 FROM {}'.format
    with pg.transaction():
        pg.execute(f"CREATE TABLE pg_mean AS SELECT {items} FROM pg_meant WHERE id < 3")
        assert pg.execute(rounded("pg_mean")).fetchall() == [(1, 2, 1249999999.5)]
    pg.execute("CREATE TABLE pg_copy AS SELECT * FROM pg_mean")
    pg.execute("CREATE VIEW pg_seen AS SELECT * FROM pg_copy")
    for name, kind in ("pg_seen", "VIEW"), ("pg_copy", "TABLE"), ("pg_mean", "TABLE"):
        assert pg.execute(rounded(name)).fetchall() == [(1, 2, 1249999999.5)]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="between integers"):
            pg.execute(f"SELECT total / 2 FROM {name}")
        pg.execute(f"DROP {kind} {name}")
