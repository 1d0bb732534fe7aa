"""A sum of floats over a union has early bounds, and is then rounded once."""

import math

UNION = (
    "(SELECT format, bid_cpm * 1.1 AS x FROM events UNION ALL SELECT format, bid_cpm FROM older)"
)


def test_it_is_bounded_early_and_exact_at_the_end(db, duck, hold):
    values = duck.sql(f"SELECT format, list(x) FILTER (x NOT NULL) FROM {UNION} GROUP BY 1")
    truth = {key: math.fsum(each) for key, each in values.fetchall()}
    hold(1, 2)
    job = db.submit(f"SELECT format, sum(x) FROM {UNION} GROUP BY 1", error=0.8, confidence=0.999)
    early = job.wait_ready(60)
    assert not early.exact
    columns = (part[0].to_pylist() for part in (early.values, early.low, early.high))
    assert all(
        low <= truth[key] <= (high or math.inf) for key, low, high in zip(*columns, strict=True)
    )
    hold()
    assert dict(zip(*job.result(120).to_pydict().values(), strict=True)) == truth
    assert job.verify(early.version) == job.verify() == []
