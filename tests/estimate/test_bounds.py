"""What early answers say, against DuckDB's."""

import math

import numpy as np
import pytest
from scipy.stats import gamma as gamma_law

from foresum.engine import Engine
from foresum.estimate import gamma
from foresum.estimate.reach import Design
from foresum.model.job import Tolerance
from foresum.sql.postgres import translate

SURE = 0.9999
"""So that one fixed seed can stand for all."""


def holds(row, i, truth):
    low, high = row[f"lo{i}"], row[f"hi{i}"]
    slack = 1e-9 * abs(float(truth))
    return (low is None or low - slack <= truth) and (high is None or truth <= high + slack)


def first(shop, sql, scanned=(), **options):
    job = shop.job(sql, confidence=SURE, **options)
    return job.look(job.estimator(shop.synopsis, 1), job.run(list(scanned))).answer


@pytest.mark.parametrize("hits", [0, 1, 3, 30, 3000])
def test_gamma_limits_match_the_poisson_ones(hits):
    total, z = np.array([10.0 * hits]), gamma.z_score(np.array([0.05]))
    with np.errstate(all="ignore"):
        low, high = gamma.lower(total, 10 * total, z, False), gamma.upper(total, 10 * total, 10, z)
    assert high[0] == pytest.approx(10 * gamma_law.ppf(0.975, hits + 1), rel=0.01)
    exact = 10 * gamma_law.ppf(0.025, hits) if hits else 0
    assert exact - 0.2 <= low[0] <= exact * 1.0001


@pytest.mark.parametrize(
    "measure",
    [
        "count(*)",
        "sum(price)",
        "sum(price - 400)",
        "avg(price) / 100",
        "count(*) FILTER (size = 's') / count(*)",
        "round(100.0 * count(*) FILTER (price > 100) / nullif(count(*), 0), 1)",
        "sum(price) - 50 * count(*)",
        "-sqrt(sum(price)) * ln(count(*))",
        "coalesce(sum(price), 0) // 7",
        "greatest(count(*), 30000) + least(avg(price), 1e9)",
        "CASE WHEN shop = 'a' THEN count(*) ELSE 2 * count(*) END",
        "pow(avg(price), 2)::BIGINT",
        "stddev(price)",
        "var_pop(price)",
        "median(price)",
        "quantile_disc(price, 0.8)",
        "sum(price) / sum(sum(price)) OVER ()",
        "sum(count(*)) OVER (ORDER BY shop)",
    ],
)
def test_a_ready_answer_holds_the_truth_within_its_target(shop, last, measure):
    sql = f"SELECT shop, {measure} FROM sales GROUP BY shop"
    estimate, run = last(sql, 0.25, confidence=SURE)
    truth, rows = dict(shop.truth(sql)), estimate.answer.cells.to_pylist()
    assert estimate.answer.ready
    assert len(run.chunks) < 20
    assert [rows[r]["v0"] for r in estimate.answer.headline] == ["a", "b", "c"]
    for row in (rows[r] for r in estimate.answer.headline):
        value = float(row["v1"])
        assert holds(row, 1, truth[row["v0"]])
        assert max(value - row["lo1"], row["hi1"] - value) <= 0.25 * abs(value)


def test_an_average_is_tighter_than_its_parts(shop):
    sql = "SELECT count(*) FILTER (shop <> 'd') / count(*), count(*) FROM sales"
    (row,) = first(shop, sql).cells.to_pylist()
    assert (row["hi0"] - row["lo0"]) / row["v0"] < 0.6 * (row["hi1"] - row["lo1"]) / row["v1"]


def width(shop, select, rest=""):
    """Of the last column's first row, which must hold the truth, at the shallowest depth."""
    sql = f"SELECT {select} FROM sales {rest}"
    job = shop.job(sql, confidence=0.99)
    row = job.look(job.estimator(shop.synopsis, 1), job.run([])).answer.cells.to_pylist()[0]
    i, truth = len(job.plan.outputs) - 1, shop.truth(sql)[0][-1]
    assert holds(row, i, truth)
    return (row[f"hi{i}"] - row[f"lo{i}"]) / float(truth)


def test_a_guard_costs_a_ratio_nothing_where_it_cannot_trip(shop):
    top = "GROUP BY item ORDER BY count(*) DESC LIMIT 2"
    bare = width(shop, "count_if(shop <> 'd') / count(*)", top)
    for guard in ("nullif({}, 0)", "greatest({}, 1)", "abs({})", "{}::DECIMAL(18, 2)"):
        select = f"count_if(shop <> 'd') / {guard.format('count(*)')}"
        assert width(shop, select, top) == pytest.approx(bare, rel=0.05)


def test_a_deviation_is_as_narrow_wherever_the_mean_lies(shop):
    near, far = (width(shop, f"stddev(hour(ts) + {mean})") for mean in (-12, 1000))
    assert far < 1.2 * near < 0.3


def test_rows_that_are_sure_to_be_sampled_do_not_widen_a_sum_of_squares(shop):
    job = shop.job("SELECT sum(price * price), var_pop(price) FROM sales")
    study, rate = job.estimator(shop.synopsis, 1)._study, shop.synopsis.recipe.rates["estimate"][-1]
    everywhere = np.ones(len(shop.table.ids))
    with np.errstate(all="ignore"):
        taus = study.reach.by_chunk(Design(everywhere > 0, rate * everywhere, 0 * everywhere))
    least_sure = shop.synopsis.recipe.scales["price"] / rate
    assert least_sure < shop.truth("SELECT max(price) / 2 FROM sales")[0][0]
    assert taus[[1, 4], 0].max(axis=1) == pytest.approx([least_sure**2] * 2, rel=1e-3)


def test_a_share_of_the_total_is_as_narrow_as_the_same_ratio(shop):
    share = width(shop, "count(*) / sum(count(*)) OVER ()", "GROUP BY shop = 'd' ORDER BY 1 DESC")
    assert share < 1.5 * width(shop, "count_if(shop <> 'd') / count(*)")


def test_independent_days_do_not_add_their_widths(shop):
    days, before = "GROUP BY day ORDER BY day DESC", "lag(count(*)) OVER (ORDER BY day)"
    one = width(shop, before, days)
    assert width(shop, f"count(*) / {before}", days) < 1.8 * one
    assert width(shop, "sum(count(*)) OVER (ORDER BY day ROWS 3 PRECEDING)", days) < 0.6 * one


@pytest.mark.parametrize("keys", ["", "GROUP BY day ORDER BY day"])
@pytest.mark.parametrize(
    ("known", "unknown"), [("sum(price)", "sum(price + 0)"), ("count(*)", "sum(2)")]
)
def test_most_of_a_known_total_is_bounded_by_the_rest(shop, known, unknown, keys):
    rest = f"WHERE shop <> 'd' {keys}"
    assert width(shop, known, rest) < 0.5 * width(shop, unknown, rest)


def test_a_known_total_follows_the_scanned_chunks_and_is_replayed(shop):
    sql = "SELECT sum(price) FROM sales WHERE shop <> 'd' AND day > '2026-03-01'"
    job = shop.job(sql, confidence=SURE)
    run, again = job.run([7, 8, 20]), job.estimator(shop.synopsis, 1)
    estimate = job.look(job.estimator(shop.synopsis, 1), run)
    again.replay(estimate.basis)
    assert job.look(again, run).answer.cells == estimate.answer.cells
    (row,) = estimate.answer.cells.to_pylist()
    assert holds(row, 0, shop.truth(sql)[0][0])
    assert row["hi0"] < 1.12 * row["lo0"]


def test_seeing_nothing_is_not_knowing_zero(shop):
    answer = first(shop, "SELECT count(*), sum(price) FROM sales WHERE visitor LIKE '%12345'")
    (row,) = answer.cells.to_pylist()
    assert (row["v0"], row["lo0"], row["v1"], row["lo1"]) == (0, 0, None, 0)
    assert row["hi0"] > 100
    assert row["hi1"] > 10_000
    assert not answer.ready


def test_a_rate_with_no_exception_seen_is_not_certain(shop):
    sql = "SELECT count(*) FILTER (visitor <> 'once') / count(*) FROM sales"
    (row,) = first(shop, sql).cells.to_pylist()
    assert row["v0"] == 1
    assert row["lo0"] < shop.truth(sql)[0][0] < 1


def test_subtotals_are_exact_over_the_scanned_chunks(shop):
    answer = first(shop, "SELECT day, sum(price), count(*) FROM sales GROUP BY day", range(6))
    ((spend,),) = shop.truth("SELECT sum(price) FROM sales WHERE day = '2026-03-01'")
    assert answer.cells["sub1"].to_pylist() == [spend, None, None, None]
    assert answer.cells["sub2"].to_pylist() == [48_000, 0, 0, 0]


def test_zeros_and_nans_are_one_group_each_across_scans_and_samples(shop):
    answer = first(shop, "SELECT zero, [size], count(*) FROM sales GROUP BY ALL", [0, 1])
    keys = answer.cells["v0"].to_pylist()
    assert keys[:6] == [0, 0, 0, 1, 1, 1]
    assert [math.isnan(key) for key in keys[6:]] == [True] * 3


def test_extremes_and_distinct_counts_are_bounded_by_what_was_seen(shop):
    sql = "SELECT max(price), min(visitor), count(DISTINCT item) FROM sales"
    answer, ((top, least, items),) = first(shop, sql, [3]), shop.truth(sql)
    (row,) = answer.cells.to_pylist()
    assert row["lo0"] == row["v0"] <= top <= row["hi0"]
    assert (row["lo1"], row["hi1"]) == (None, row["v1"])
    assert least <= row["v1"]
    assert 0 < row["lo2"] == row["v2"] < items
    assert row["hi2"] is None
    assert not answer.ready


def test_probes_bound_a_distinct_count_by_values_and_not_by_blocks(shop):
    sql = "SELECT count(*), count(DISTINCT shop) FILTER (shop LIKE '%z') AS n FROM sales"
    job = shop.job(sql, targets={"n": Tolerance()})
    estimate = job.look(job.estimator(None, 1), job.run([]))
    assert estimate.sampled
    assert estimate.answer.cells["lo1"].to_pylist() == [0]


def test_greatest_pays_for_its_pick_on_the_low_side_only(shop):
    a, b, c = (f"count(*) FILTER (size = '{size}')" for size in "sml")
    sql = f"SELECT {a}, {b}, {c}, greatest({a}, greatest({b}, {c})) FROM sales"
    (row,) = first(shop, sql).cells.to_pylist()
    assert row["lo3"] < max(row[f"lo{i}"] for i in range(3))
    assert row["hi3"] == max(row[f"hi{i}"] for i in range(3))


def test_an_unknown_function_has_open_bounds(shop):
    job = shop.job("SELECT sin(count(*)) FROM sales")
    estimator = job.estimator(shop.synopsis, 1)
    (row,) = job.look(estimator, job.run([])).answer.cells.to_pylist()
    assert (row["lo0"], row["hi0"]) == (None, None)
    assert estimator.is_hopeless


def test_a_sum_that_holds_nan_is_never_ready_early(last):
    assert not last("SELECT sum(zero) FROM sales")[0].answer.ready


def test_a_query_that_fails_on_an_estimate_shows_no_rows(shop):
    answer = first(shop, "SELECT (count(*) - 1)::UINTEGER FROM sales WHERE visitor LIKE '%12345'")
    assert len(answer.cells) == 0
    assert "fails on the estimates" in answer.waiting_on


def test_a_column_without_a_target_does_not_block(last):
    sql = "SELECT count(DISTINCT visitor) AS reach, sum(price) FROM sales"
    assert last(sql, targets={"reach": Tolerance()})[0].answer.ready


def test_an_absolute_target_serves_a_growth_rate_near_zero(shop, last):
    growth = "count(*) / lag(count(*)) OVER (ORDER BY day) - 1"
    sql = f"SELECT day, {growth} AS growth FROM sales GROUP BY day"
    estimate, run = last(sql, targets={"growth": Tolerance(absolute=0.15)})
    rows = estimate.answer.cells.to_pylist()
    assert estimate.answer.ready
    assert not run.chunks
    assert rows[0]["v1"] is None
    assert all(-0.3 < row["lo1"] < 0 < row["hi1"] < 0.3 for row in rows[1:])


def test_a_growth_rate_with_postgress_check_of_its_divisor_is_ready_as_soon(shop, last):
    growth = "sum(price) / lag(sum(price)) OVER (ORDER BY day)"
    sql = f"SELECT day, {growth} AS growth FROM sales GROUP BY day"
    columns = {"sales": {"day": "DATE", "price": "DOUBLE"}}
    checked = translate(Engine(), sql, (), columns).sql
    (_, plain), (estimate, run) = last(sql, 0.5), last(checked, 0.5)
    assert checked != sql and estimate.answer.ready
    assert len(run.chunks) == len(plain.chunks) < len(shop.table.ids)


def test_a_lag_is_open_while_an_unseen_group_could_come_between(shop):
    sql = "SELECT item, lag(count(*)) OVER (ORDER BY item) FROM sales GROUP BY item"
    assert set(first(shop, sql).cells["hi1"].to_pylist()) == {None}


def test_rollup_rows_are_bounded(shop):
    sql = "SELECT day, size, sum(price) FROM sales GROUP BY ROLLUP (day, size)"
    truth = {row[:2]: row[2] for row in shop.truth(sql)}
    rows = first(shop, sql, [0]).cells.to_pylist()
    assert len(rows) == len(truth) == 17
    assert all(row["hi2"] and holds(row, 2, truth[row["v0"], row["v1"]]) for row in rows)


def test_simultaneous_bounds_are_wider(shop):
    sql = "SELECT size, count(*) FROM sales GROUP BY size"
    each, together = (first(shop, sql, simultaneous=flag).cells for flag in (False, True))
    assert each["v1"] == together["v1"]
    assert each["hi1"][0].as_py() < together["hi1"][0].as_py()
