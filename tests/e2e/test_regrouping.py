"""Totals of a subquery's totals are one aggregation where that gives the same rows."""

import pytest

SAVED = """SELECT region, device, count(*) AS n, count(nullif(price_micros, 0)) AS paid,
    sum(price_micros) AS spend, sum(price_micros) FILTER (country = 'nowhere') AS none,
    max(bid_cpm) AS most, sum(bid_cpm) AS bids, count(DISTINCT country) AS lands
FROM events {} GROUP BY ALL"""
MERGED = [
    "SELECT region, sum(n), sum(paid), sum(spend), sum(none), max(most) FROM z GROUP BY 1",
    "SELECT sum(n), sum(paid), count(DISTINCT device), min(region) FROM z",
    "SELECT sum(n), sum(paid) FROM z WHERE region = 'nowhere'",
    "SELECT region, sum(n) FILTER (device = ''), sum(paid) FILTER (device > 'e') FROM z GROUP BY 1",
    "SELECT upper(device), sum(spend) / sum(n) FROM z WHERE region > 'b' GROUP BY 1",
    "SELECT region, device, grouping(device), sum(n) FROM z GROUP BY ROLLUP (1, 2)",
    "SELECT sum(m) FROM (SELECT region, sum(n) AS m FROM z GROUP BY 1)",
]
KEPT = [
    "SELECT region, sum(n), count(*) FROM z GROUP BY 1",
    "SELECT sum(n) FROM z WHERE n > 20000",
    "SELECT sum(lands) FROM z",
    "SELECT sum(DISTINCT n), min(most) FROM z",
    "SELECT max(n) FROM z",
    "SELECT n > 20000, sum(n) FROM z GROUP BY 1",
    "SELECT round(sum(bids)) FROM z",
    "SELECT sum(n) FROM (FROM z ORDER BY n LIMIT 3)",
]


@pytest.mark.parametrize("reader", MERGED + KEPT)
def test_it_has_duckdbs_rows(db, true_answer, reader):
    for where in "", "WHERE country = 'nowhere'":
        job = db.submit(sql := f"WITH z AS ({SAVED.format(where)}) {reader} ORDER BY ALL")
        rows = [[*row.values()] for row in job.result().to_pylist()]
        assert rows == [[*row.values()] for row in true_answer(sql).to_pylist()]
    plan = job.compiled().plan
    assert bool(plan and plan.outer is None) == (reader in MERGED)
