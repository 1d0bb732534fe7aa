"""A rewrite may copy a part of a query. Each copy must have the same rows, and mean the same."""

import pytest

from foresum.compiler.stages.cutter import cut_up
from foresum.model.job import Request
from foresum.model.sql.statements import read_statement
from foresum.planner.composite import scripts
from tests.differential.nested import LARGE, write_tables
from tests.sql.desk import Desk
from tests.sql.messy import difference

GROUPS = "c AS (SELECT id, max(-id) AS hi, count(*) AS n FROM events GROUP BY id)"
TOP = f"WITH {GROUPS}, top AS (SELECT hi, id, n FROM c ORDER BY n DESC LIMIT 7)"
"""All of its rows tie."""
IN_TOP = "id IN (SELECT id FROM top)"


@pytest.fixture(scope="module")
def places(tmp_path_factory):
    folder = tmp_path_factory.mktemp("copies")
    duck, lookups = write_tables(folder, seed=1)
    return Desk({name: folder / name for name in LARGE}, lookups), duck


def row_of(places, sql):
    (row,) = places[0].answer(sql).to_pylist()
    return list(row.values())


def test_a_sum_of_floats_in_anothers_filter_is_exact_too(places):
    sql = """WITH a AS (SELECT id, sum(1 / (id + 3)) AS x FROM events GROUP BY id),
        b AS (SELECT id FROM archive GROUP BY id),
        c AS (SELECT a.id % 5 AS k, sum(x) AS s FROM a, b GROUP BY 1)
        SELECT sum(s) FILTER (s IN (SELECT s FROM c)), sum(s) FROM c"""
    some, every = row_of(places, sql)
    assert some == every


def test_a_top_in_the_filter_of_a_sum_of_floats_has_the_same_rows(places):
    items = f"sum(id / 2) FILTER ({IN_TOP}), (SELECT sum(-hi / 2) FROM top)"
    inside, outside, _ = row_of(
        places, f"{TOP} SELECT {items}, (SELECT count(*) FROM archive) FROM c"
    )
    assert inside == outside


def test_a_choice_in_the_filter_of_a_pick_is_the_same(places):
    only = "FILTER (a IN (SELECT a FROM c))"
    sql = f"""WITH c AS (SELECT zip, any_value(-id) AS a FROM upload GROUP BY zip)
        SELECT arg_max(a, a) {only}, first(a ORDER BY a DESC) {only}, max(a) FROM c"""
    assert len(set(row_of(places, sql))) == 1


@pytest.mark.parametrize(
    "rows",
    [
        "events",
        "(FROM events UNION ALL FROM archive)",
        "(SELECT id FROM range(9) v(j) LEFT JOIN events ON j = coalesce(k, 0))",
    ],
)
def test_a_top_has_the_same_rows_in_a_later_stage(places, rows):
    later = f"SELECT id, count(*) FROM {rows} WHERE {IN_TOP} GROUP BY id"
    sql = f"{TOP} SELECT count(hi), (SELECT count(*) FROM c) FROM top JOIN ({later}) USING (id)"
    assert row_of(places, sql) == [7, 36]


@pytest.mark.parametrize(
    "top",
    [
        "FROM c ORDER BY n LIMIT 7",
        "SELECT hi, id FROM c JOIN tiers ON n = k ORDER BY n LIMIT 7",
        "SELECT hi, id FROM (SELECT *, row_number() OVER (ORDER BY n) AS r FROM c) WHERE r < 8",
        "SELECT hi, id FROM (SELECT *, row_number() OVER () AS r FROM c) WHERE r < 8",
        "FROM c QUALIFY row_number() OVER (ORDER BY n) < 8",
        "FROM c QUALIFY row_number() OVER (PARTITION BY id % 7 ORDER BY n) = 1",
        "FROM c QUALIFY count(*) OVER (ORDER BY n ROWS UNBOUNDED PRECEDING) < 8",
    ],
)
def test_a_top_has_the_same_rows_where_a_pivot_finds_its_values(places, top):
    sql = f"""WITH c AS (SELECT max(-id) AS hi, id, count(*) AS n FROM events GROUP BY id)
        PIVOT (SELECT hi, id FROM ({top})) ON id USING first(hi)"""
    cells = row_of(places, read_statement(sql).query)
    assert len(cells) == 7
    assert None not in cells


@pytest.mark.parametrize(
    "item",
    [
        "sum(id / 4) FILTER (COLUMNS(['k', 'zip']) > 1) AS s",
        "avg(id / 4) FILTER (COLUMNS(['k', 'zip']) > 1) AS s",
        "sum(COLUMNS(['id', 'tiny'])) FILTER (COLUMNS(['k', 'zip']) > 1)",
        ", ".join(f"sum(id) FILTER (COLUMNS(['k', 'zip']) > {i % 3}) AS s{i}" for i in range(70)),
    ],
    ids=["sum", "mean", "of columns", "many filters"],
)
def test_each_of_the_columns_in_a_filter_must_pass(places, item):
    (desk, duck), sql = places, f"SELECT {item} FROM upload"
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False, least=0)


@pytest.mark.parametrize(("value", "count"), [("id / 4", 1), ("id", 70)])
def test_a_correlated_subquery_in_a_filter_is_not_run_for_each_part(places, value, count):
    desk, duck = places
    item = f"sum({value}) FILTER (id > (SELECT avg(id) FROM upload b WHERE b.k = a.k))"
    others = "".join(f", max(id) FILTER (id > {900 + i})" for i in range(count))
    sql = f"SELECT {item}{others} FROM upload a"
    script = cut_up(desk.engine, Request(sql), {}, desk.lookups, {}, 0.0)
    assert script.rest.count("b.k = a.k") <= 2  # one is never evaluated
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)


@pytest.mark.parametrize(
    "picks",
    [
        f"arg_max(id, id) FILTER ({IN_TOP}), arg_max(-id, id) FILTER ({IN_TOP})",
        f"arg_max(id, id) FILTER ({IN_TOP}), arg_max(-id, id) FILTER (n > 0)",
        f"arg_max(id, if({IN_TOP}, id, -1)), arg_max(-id, if({IN_TOP}, id, -1))",
        "arg_max((SELECT max(id) FROM top), id), arg_max(-id, id)",
    ],
)
def test_a_top_has_the_same_rows_in_picks_of_one_row(places, picks):
    inside, _, outside = row_of(places, f"{TOP} SELECT {picks}, (SELECT -min(hi) FROM top) FROM c")
    assert inside == outside


def test_the_copies_of_nested_means_do_not_multiply(places):
    desk, duck = places
    sql = """WITH mu AS (SELECT avg(id / 3) FROM upload),
        sd AS (SELECT sqrt(avg(pow(id / 3 - (FROM mu), 2))) FROM upload)
        SELECT avg(pow((id / 3 - (FROM mu)) / (FROM sd), 4)) AS kurtosis FROM upload"""
    script = cut_up(desk.engine, Request(sql), {}, desk.lookups, {}, 0.0)
    assert script.rest.count("FROM upload") < 20
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)


def test_a_pick_that_nothing_reads_has_no_say_whatever_it_is_called(places):
    picks = "last(-id ORDER BY zip) AS {}, last(id ORDER BY zip) AS b"
    sql = f"SELECT sum(b) FROM (SELECT {picks} FROM events GROUP BY k)"
    assert row_of(places, sql.format("k")) == row_of(places, sql.format("idle"))


def test_picks_that_name_a_numbered_top_keep_only_its_rows(places, monkeypatch):
    def result_of(engine, stage, cells, real=scripts.result_of):
        sizes.append(len(cells))
        return real(engine, stage, cells)

    (desk, duck), sizes = places, []
    monkeypatch.setattr(scripts, "result_of", result_of)
    numbered = "SELECT id, row_number() OVER (ORDER BY count(*), id) AS r FROM events GROUP BY id"
    sql = f"""WITH top AS (SELECT id FROM ({numbered}) WHERE r <= 7)
        SELECT arg_max(id, id) FILTER ({IN_TOP}) AS a, arg_max(k, id) FILTER ({IN_TOP}) AS b
        FROM events"""
    assert not difference(desk.answer(sql), duck.sql(sql).to_arrow_table(), False)
    assert max(sizes) == 7


@pytest.mark.parametrize(
    "rows",
    [
        "upload WHERE id > (SELECT avg(id) FROM events)",
        "(SELECT k, zip, max(id) AS id FROM events GROUP BY ALL)",
    ],
)
@pytest.mark.parametrize("idle", ["'x' || id", "id + 5000000000"])
def test_a_pivot_of_a_top_runs_no_column_that_it_does_not_read(places, rows, idle):
    top = f"SELECT id, k, zip, ({idle})::{{}} AS idle FROM {rows} ORDER BY id LIMIT 9"
    sql = f"WITH top AS ({top}) FROM (PIVOT top ON k USING max(id) GROUP BY zip)"
    found, plain = (read_statement(sql.format(kind)).query for kind in ("INT", "TEXT"))
    assert not difference(places[0].answer(found), places[0].answer(plain), False)


@pytest.mark.parametrize("rows", ["upload", "(FROM upload ORDER BY id DESC)"])
@pytest.mark.parametrize("part", ["", "PARTITION BY zip"])
def test_ties_in_a_qualify_go_by_the_rows_values(places, rows, part):
    desk, duck = places
    sql = f"SELECT id FROM {rows} QUALIFY row_number() OVER ({part} ORDER BY k{{}}) <= 4"
    truth = duck.sql(sql.format(", id")).to_arrow_table()
    assert not difference(desk.answer(sql.format("")), truth, False)


def test_ties_in_a_qualify_over_a_join_that_repeats_a_name(places):
    rows = "(SELECT id, k FROM upload ORDER BY id DESC) AS a, (SELECT 1 AS k) AS b"
    sql = f"SELECT id FROM {rows} QUALIFY row_number() OVER (ORDER BY b.k) = 1"
    assert row_of(places, sql) == [900]
    assert row_of(places, sql.replace(" AS a,", ",")) == [900]
