"""Ties, float sums and errors do not depend on the order of rows, or on how tasks share them."""

import math
import random
import statistics

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.model.errors import QueryError
from tests.compiler.runner import Runner
from tests.sql.desk import Desk
from tests.sql.messy import difference

TIES = {
    "a window": "SELECT a, s, row_number() OVER (PARTITION BY a ORDER BY t{}) FROM visits|, s",
    "a limit": "SELECT b, s FROM visits ORDER BY a{} LIMIT 5|, b, s",
    "groups": "SELECT count(*) // 9 AS n, -b FROM visits GROUP BY b ORDER BY n{} LIMIT 3|, b",
    "distinct on": "SELECT DISTINCT ON (a) a, b FROM visits ORDER BY a{}|, b",
    "a list": "SELECT a, list(s{}) FROM visits GROUP BY a| ORDER BY s",
    "two lists": "SELECT list(s{0}), list(b{0}) FROM visits| ORDER BY s, b",
    "two picks": "SELECT last(s ORDER BY a{0}), last(b ORDER BY a{0}) FROM visits|, s, b",
    "a pick by a key": "SELECT first(b ORDER BY a{}) FROM (FROM visits UNION ALL FROM orders) "
    "GROUP BY a|, b",
    "filtered picks": "SELECT last(s ORDER BY a{0}) FILTER (a < 1), "
    "last(b ORDER BY a{0}) FILTER (a < 1) FROM visits|, s, b",
    "a distinct pick": "SELECT first(DISTINCT b{}) FROM (FROM visits ORDER BY b DESC)"
    "| ORDER BY b DESC",
    "peers": "SELECT last_value(b{}) OVER (ORDER BY a) FROM visits| ORDER BY a, b",
    "a sorted subquery": "SELECT list(b{}) FROM (FROM visits ORDER BY t DESC)| ORDER BY t DESC, b",
    "an asof join": "SELECT l.t, r.b FROM orders l ASOF JOIN (SELECT a, t, {} b FROM visits {}) r "
    "USING (a, t)|min(b)|GROUP BY a, t",
}
"""Each query, and then what DuckDB must be told to break its ties as the manual says."""


@pytest.mark.parametrize("case", TIES)
def test_ties_are_broken_by_values(runner, duck, case):
    sql, *spelled = TIES[case].split("|")
    truth = duck.sql(sql.format(*spelled)).to_arrow_table()
    for seed in range(3):
        found = runner.answer(sql.format("", ""), partitions=1 + 2 * seed, seed=seed)
        assert not difference(found.rename_columns(truth.column_names), truth, "LIMIT" in sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 'z' AS step, count(*) FROM visits UNION ALL SELECT 'a', count(*) FROM orders",
        "SELECT b FROM (SELECT DISTINCT b FROM visits ORDER BY b DESC) WHERE b > 2",
        "SELECT s, (SELECT count(*) FROM visits) FROM kinds LIMIT 4",
        "SELECT u, n, (SELECT count(*) FROM visits) FROM unnest([5, 3, 4]) WITH ORDINALITY v(u, n)",
        "SELECT unnest(max(b, 9)) FROM visits",
    ],
)
def test_rows_keep_the_order_that_an_analyst_expects(runner, duck, sql):
    assert not difference(runner.answer(sql), duck.sql(sql).to_arrow_table(), is_ordered=True)


@pytest.mark.parametrize(
    "sql", ["SELECT DISTINCT x FROM z", "FROM z INTERSECT ALL FROM z", "SELECT min(x) FROM z"]
)
def test_a_zero_that_stands_for_both_signs_has_none(sql):
    zeros = Runner({"z": [pa.table({"x": [-0.0] * 9 + [0.0]})]}, {})
    assert set(map(repr, zeros.answer(sql)[0].to_pylist())) == {"0.0"}


def test_two_extremes_take_the_least_of_the_rows_that_tie(runner, duck):
    found = runner.answer("SELECT arg_max_null(b, a = 0), arg_max_null(s, a = 0) FROM visits")
    truth = duck.sql("SELECT b, s FROM visits WHERE a = 0 ORDER BY b, s").fetchall()[0]
    assert tuple(column[0].as_py() for column in found.columns) == truth


def amounts():
    """Each group's values have their own size, and some cancel or lie halfway between doubles."""
    rng = random.Random(1)
    groups = [
        [
            rng.uniform(-1, 1) * 2.0 ** (size + rng.randint(-20, 20))
            for _ in range(rng.randint(2, 9))
        ]
        for size in range(-120, 120)
    ]
    groups += [[sign, sign * 2.0**-53, tiny] for sign in (1.0, -1.0) for tiny in (0, 1e-21, -1e-21)]
    groups += [[1e100, 0.1, -1e100], [0.1, 0.1, 0.1], [1e9 + 0.1, 1e9 + 0.2]]
    rows = [{"k": k, "x": x} for k, values in enumerate(groups) for x in values]
    rng.shuffle(rows)
    return groups, [pa.Table.from_pylist(rows[i::3]) for i in range(3)]


@pytest.mark.parametrize(
    "over", ["", "OVER (PARTITION BY k)", "OVER (PARTITION BY k ORDER BY k GROUPS 1 PRECEDING)"]
)
def test_sums_and_variances_of_floats_are_rounded_once(over):
    groups, chunks = amounts()
    sql = f"SELECT DISTINCT k, sum(x) {over} AS total, variance(x) {over} AS spread FROM amounts"
    found = Runner({"amounts": chunks}, {}).answer(
        f"{sql} {'' if over else 'GROUP BY k'} ORDER BY k"
    )
    assert found["total"].to_pylist() == list(map(math.fsum, groups))
    assert found["spread"].to_pylist() == list(map(statistics.variance, groups))


def test_a_variance_of_integers_is_rounded_once():
    rng = random.Random(2)
    groups = [[rng.randrange(-(2**bits), 2**bits) for _ in range(7)] for bits in range(32)]
    rows = pa.Table.from_pylist([{"k": k, "x": x} for k, own in enumerate(groups) for x in own])
    found = Runner({"n": [rows]}, {}).answer("SELECT variance(x::INT) FROM n GROUP BY k ORDER BY k")
    assert found[0].to_pylist() == [float(statistics.variance(own)) for own in groups]


def test_floats_have_the_bits_that_one_scan_gives(tmp_path):
    _, chunks = amounts()
    for number, rows in enumerate(chunks):
        pq.write_table(rows, tmp_path / f"{number}.parquet")
    calls = "sum(x), avg(x), avg(k), stddev(x), covar_pop(x, x * x), corr(x, x + k)"
    sql = f"SELECT k // 2 AS pair, {calls} FROM amounts WHERE k < 240 GROUP BY 1 ORDER BY 1"
    ours, theirs = Runner({"amounts": chunks}, {}), Desk({"amounts": tmp_path}, {})
    assert repr(ours.answer(sql).to_pylist()) == repr(theirs.answer(sql).to_pylist())


@pytest.mark.parametrize(
    "rest",
    [
        "count(*) FROM visits WHERE s::INT > 0 AND s IN ('1', '2')",
        "count(*) FROM visits WHERE s::INT > 0 AND ascii(s) - 49 IN (0, 1)",
        "count(s::INT) FILTER (s IN ('1', '2')) FROM visits",
    ],
)
def test_a_row_that_another_condition_excludes_raises_no_error(runner, duck, rest):
    ((truth,),) = duck.sql("SELECT count(*) FROM visits WHERE s IN ('1', '2')").fetchall()
    assert runner.answer(f"SELECT {rest}")[0].to_pylist() == [truth]


@pytest.mark.parametrize(
    "guard", ["SEMI JOIN (VALUES ('1'), ('z')) v(s) USING (s)", "WHERE ascii(s) - 49 IN (0, 1)"]
)
def test_a_joins_key_raises_no_error_for_a_row_that_was_dropped_before(runner, duck, guard):
    numbers = f"(SELECT s::INT AS a FROM visits {guard})"
    sql = f"SELECT count(*) FROM orders LEFT JOIN {numbers} USING (a)"
    assert runner.answer(sql) == duck.sql(sql).to_arrow_table()


@pytest.mark.parametrize(
    ("sql", "words"),
    [
        ("FROM visits WHERE s::INT > 0 AND b + 1 > 0", "Could not convert"),
        ("SELECT (SELECT b FROM orders o WHERE o.a = v.a) FROM visits v", "More than one row"),
        ("SELECT (SELECT b FROM orders) FROM visits", "More than one row"),
    ],
)
def test_an_error_on_a_row_that_counts_fails_the_query(runner, sql, words):
    with pytest.raises(QueryError, match=words):
        runner.answer(sql)
