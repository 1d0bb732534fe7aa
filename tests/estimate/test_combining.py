"""The tables of a read's parts, once merged, give the estimate that the whole read gives."""

import pytest

from foresum.bench.calibration_job import Rehearsal
from foresum.estimate.combining import combine
from foresum.planner.packs.reads import items_of, part_of
from tests.excerpts.conftest import site  # noqa: F401

SALES = [
    "SELECT sum(price), count(*) FROM sales WHERE tag LIKE 'c%' AND shop = 'a' AND price > 20",
    "SELECT day, sum(price - 150), avg(price), stddev(price) FROM sales GROUP BY 1",
    "SELECT item, zero, sum(price) s, max(tag) FROM sales GROUP BY ALL ORDER BY s DESC LIMIT 3",
    "SELECT shop, size, count(*), min(tag) FROM sales GROUP BY ROLLUP (shop, size)",
    "SELECT shop, median(price), quantile_cont(price - 100, 0.1) FROM sales GROUP BY 1",
]
SITE = [
    "SELECT count(DISTINCT user_id) FROM t",
    "SELECT team, count(DISTINCT user_id) FILTER (bid > 1) FROM t GROUP BY 1",
    "SELECT shop, max(bid), max(page) FROM t GROUP BY 1",
]


def require_same_looks(job, synopsis, monkeypatch):
    def looks():
        answers = [look.estimate.answer for look in job.looks(job.estimator(synopsis, 1), step=0.3)]
        return [(a.ready, sorted(a.cells.to_pylist(), key=_keys)) for a in answers]

    def in_parts(job, task):
        tables = [moments(job, part_of(task, [item])) for item in items_of(task)]
        halves = [part for part in (tables[::2], tables[1::2]) if part]
        merged = [combine(job.engine, job.plan, task, half) for half in halves]
        whole = combine(job.engine, job.plan, task, merged)
        savings.append(len(whole) < sum(map(len, tables)))
        return whole

    whole, moments, savings = looks(), Rehearsal.moments, []
    monkeypatch.setattr(Rehearsal, "moments", in_parts)
    merged = looks()
    assert whole and any(savings)
    for (was_ready, rows), (is_ready, again) in zip(whole, merged, strict=True):
        assert was_ready == is_ready
        assert again == [pytest.approx(row, nan_ok=True) for row in rows]


def _keys(row):
    return [f"{value:.5g}" if isinstance(value, float) else str(value) for value in row.values()]


@pytest.mark.parametrize("sql", SALES)
def test_moments(shop, sql, monkeypatch):
    require_same_looks(shop.job(sql, 0.03), shop.synopsis, monkeypatch)


@pytest.mark.parametrize("sql", SITE)
def test_key_samples_and_extremes(site, sql, monkeypatch):  # noqa: F811
    require_same_looks(site.job(sql), site.synopsis, monkeypatch)
