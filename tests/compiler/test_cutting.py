"""The shapes of graphs: what is exchanged, and what a scheduler is allowed to do."""

import pytest

from foresum.compiler import TableFacts, plan_query
from foresum.model.job import Request
from foresum.model.table import Column


@pytest.fixture(scope="module")
def plan(runner):
    """Plans as if each large table had a billion rows, with ten values of `s`."""
    large = {"rows": 10**9, "distinct": {"s": 10}}
    facts = {n: t._replace(**large) if t.is_large else t for n, t in runner.facts.items()}
    return lambda sql: plan_query(Request(sql), facts, 0.0).fragments


@pytest.mark.parametrize(
    ("rows", "exchanges"),
    [
        ("visits JOIN kinds USING (a)", ""),
        ("visits JOIN orders USING (a)", "hash hash"),
        ("visits JOIN orders USING (a) LEFT JOIN refunds USING (a)", "hash hash hash"),
        ("visits JOIN (SELECT s, max(b) FROM orders GROUP BY s) USING (s)", "gather broadcast"),
        ("(FROM visits UNION ALL FROM orders)", "gather"),
        ("(SELECT DISTINCT a FROM visits JOIN orders USING (a))", "hash hash"),
        ("(SELECT DISTINCT r.a FROM visits LEFT JOIN orders r USING (a))", "hash hash hash"),
        (
            "(FROM visits QUALIFY lag(b) OVER (PARTITION BY a) = sum(b) OVER (PARTITION BY a, t))",
            "hash",
        ),
        ("(FROM visits QUALIFY b > avg(b) OVER ())", "hash gather broadcast"),
        ("(SELECT [a, b] AS list, t FROM visits), unnest(list) v(u) WHERE u > day(t)", ""),
        ("visits LEFT JOIN unnest(string_split(s, ',')) ON true", ""),
        ("visits WHERE a NOT IN (SELECT a FROM orders)", "hash hash broadcast"),
        ("kinds k LEFT JOIN visits v ON v.t < k.t", "gather gather"),
    ],
)
def test_rows_move_no_more_than_they_must(plan, rows, exchanges):
    fragments = plan(f"SELECT count(*) FROM {rows}")
    assert [each.output.kind for each in fragments[:-2]] == exchanges.split()
    assert not any(each.last_resort for each in fragments)


def test_a_scan_reads_only_its_columns_and_can_be_pruned(plan):
    sql = "SELECT max(r.x) FROM visits l JOIN orders r USING (a) WHERE l.b = 7 AND l.s::INT > 0"
    rare, large = plan(sql)[:2]
    assert [column.name for column in rare.scan.columns] == ["a", "b", "s"]
    assert 't."b" = ' in rare.scan.filter
    assert '"s"' not in rare.scan.filter
    assert len(rare.columns) == 1
    assert large.output.filter.fragments == (rare.id,)
    assert large.output.labels == ("orders.a",)


@pytest.mark.parametrize(
    ("rows", "may_split", "spreads_nulls"),
    [
        ("visits l JOIN orders r ON l.a = r.a", [True, True], [False, False]),
        ("visits l LEFT JOIN orders r ON l.a = r.a", [True, False], [True, False]),
        ("visits l FULL JOIN orders r ON l.a = r.a", [False, False], [True, True]),
        ("visits l LEFT JOIN orders r ON l.a IS NOT DISTINCT FROM r.a", [True, False], [False] * 2),
        ("visits l WHERE NOT EXISTS (FROM orders WHERE a = l.a)", [True, False], [True, False]),
        ("(SELECT DISTINCT a FROM visits JOIN orders USING (a))", [False] * 2, [False] * 2),
    ],
)
def test_skew_may_be_relieved_only_where_that_is_right(plan, rows, may_split, spreads_nulls):
    *sides, join, _ = plan(f"SELECT count(*) FROM {rows}")
    assert [each.may_split for each in join.inputs] == may_split
    assert [each.output.spreads_nulls for each in sides] == spreads_nulls


@pytest.mark.parametrize(
    ("sql", "words"),
    [
        ("SELECT lag(a) OVER (ORDER BY t) FROM visits", "a window with no PARTITION BY"),
        ("SELECT median(x) FROM visits", "median over all the rows"),
        ("FROM visits l JOIN orders r ON l.t < r.t", "no equality"),
        ("FROM visits ORDER BY t OFFSET 5", "OFFSET"),
    ],
)
def test_what_one_task_must_read_whole_is_named(plan, sql, words):
    (name,) = {each.last_resort for each in plan(sql)} - {None}
    assert words in name


@pytest.mark.parametrize("rows", ["true", "a IS NOT NULL", "a IS NULL", "b > 99"])
def test_one_null_or_no_row_in_an_in_list_matters_to_every_partition(runner, duck, rows):
    sql = f"SELECT b, b IN (SELECT a FROM orders WHERE {rows}) AS found FROM visits ORDER BY b"
    assert runner.answer(sql, partitions=7) == duck.sql(sql).to_arrow_table()


def test_the_top_rows_of_a_few_partitions_are_found_before_they_move(plan):
    scan = plan("FROM visits QUALIFY row_number() OVER (PARTITION BY s ORDER BY t) <= 3")[0]
    assert "row_number" in scan.sql


def test_a_query_always_gives_the_same_graph(plan):
    sql = "SELECT s, count(DISTINCT a), sum(x) FROM visits SEMI JOIN orders USING (b) GROUP BY s"
    assert plan(sql) == plan(sql)


@pytest.mark.parametrize("test", ["a <> 2", "a NOT IN (2, 5)"])
@pytest.mark.parametrize("kind", ["INNER", "SEMI", "RIGHT", "LEFT", "ANTI", "FULL"])
@pytest.mark.parametrize("is_first", [False, True])
def test_a_key_that_one_side_excludes_leaves_the_other(plan, runner, duck, test, kind, is_first):
    sides = ["visits", f"(SELECT a, min(t) AS began FROM orders WHERE {test} GROUP BY a)"]
    rows = f" {kind} JOIN ".join(reversed(sides) if is_first else sides)
    sql = f"SELECT a, count(*) FROM {rows} USING (a) GROUP BY a"
    scans = [each.scan for each in plan(sql) if each.scan and each.scan.table == "visits"]
    keeping = ("FULL", "RIGHT") if is_first else ("FULL", "LEFT", "ANTI")
    assert {"2" in (scan.filter or "") for scan in scans} == {kind not in keeping}
    found = zip(*runner.answer(sql).to_pydict().values(), strict=True)
    assert set(found) == set(duck.sql(sql).fetchall())


def test_each_scan_of_a_very_wide_summary_reads_only_its_own_columns():
    columns = tuple(Column(f"v{n}", "BIGINT") for n in range(200))
    facts = {"wide": TableFacts(columns, 400_000_000, 1 << 39, is_large=True)}
    fragments = plan_query(Request("SUMMARIZE wide"), facts, 0.0, small_bytes=0).fragments
    assert max(len(each.scan.columns) for each in fragments if each.scan) < len(columns) / 4
    assert max(len(each.inputs) for each in fragments) < len(columns)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="sums are rounded only at the end")
def test_the_last_task_of_a_summary_is_sent_little_more_than_its_answer():
    """Each column takes memory, and those of several hundred may be too much for one task."""
    columns = tuple(Column(f"v{n}", "BIGINT") for n in range(10))
    facts = {"wide": TableFacts(columns, 400_000_000, 1 << 39, is_large=True)}
    *others, last = plan_query(Request("SUMMARIZE wide"), facts, 0.0, small_bytes=0).fragments
    sent = sum(len(others[each.fragments[0]].columns) for each in last.inputs)
    assert sent <= 2 * len(last.columns) * len(columns)


def test_no_task_keeps_all_the_values_of_many_columns_of_fewer_rows():
    columns = tuple(Column(f"v{n}", "BIGINT") for n in range(30))
    facts = {"wide": TableFacts(columns, 1_500_000, 1 << 28, is_large=True)}
    fragments = plan_query(Request("SUMMARIZE wide"), facts, 0.0, small_bytes=0).fragments
    assert not any("quantile_disc" in each.sql for each in fragments)


def test_no_task_is_dealt_all_the_columns_of_a_wide_summary(runner):
    facts = runner.facts | {"visits": runner.facts["visits"]._replace(rows=4_000_000)}
    sql = f"SUMMARIZE SELECT {', '.join(f'a + {n} AS c{n}' for n in range(80))} FROM visits"
    fragments = plan_query(Request(sql), facts, 0.0, small_bytes=0).fragments
    gathered = (each for each in fragments if each.scan and each.output.kind == "gather")
    of_rows = [each for each in gathered if "count(" not in each.sql]
    assert all(len(each.columns) * 4_000_000 * 8 < 2 << 30 for each in of_rows)
