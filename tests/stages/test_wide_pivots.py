"""A PIVOT may have up to 1,000 values."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum


@pytest.mark.xfail(
    raises=(foresum.Error, TimeoutError), reason="it passes the limit of 20 s on compiling"
)
def test_floats_of_a_padded_join_are_pivoted_by_the_days_of_a_year(tmp_path):
    days = list(range(365))
    events = pa.table({"k": [0] * 365, "d": days, "x": [day / 2 for day in days]})
    pq.write_table(events, tmp_path / "events.parquet")
    with foresum.LocalCluster(workers=1) as cluster, foresum.connect(cluster.url) as db:
        db.add_table("events", tmp_path / "events.parquet")
        db.upload("kinds", pa.table({"k": [0]}))
        sql = "PIVOT (SELECT k, d, x FROM kinds LEFT JOIN events USING (k)) ON d USING sum(x)"
        (row,) = db.submit(sql).result(60).to_pylist()
    assert [row[str(day)] for day in days] == events["x"].to_pylist()
