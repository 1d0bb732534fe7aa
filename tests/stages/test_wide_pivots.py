"""A PIVOT may have up to 1,000 values. Costs are compared, so the machine's speed plays no part."""

import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from foresum.model.config import Limits
from tests.sql.desk import Desk
from tests.waiting import PATIENCE

DAYS = range(120)


@pytest.fixture(scope="module")
def pivoted(tmp_path_factory):
    """For integers and for floats: the sums, and the seconds of CPU that they took."""
    folder, found = tmp_path_factory.mktemp("events"), {}
    events = pa.table({"k": [0] * len(DAYS), "d": DAYS, "n": DAYS, "x": [day / 2 for day in DAYS]})
    pq.write_table(events, folder / "events.parquet")
    desk = Desk({"events": folder}, {"kinds": pa.table({"k": [0]})})
    for column in "n", "x":
        rows = f"(SELECT k, d, {column} FROM kinds LEFT JOIN events USING (k))"
        sql = f"FROM {rows} PIVOT (sum({column}) FOR d IN {tuple(DAYS)} GROUP BY k)"
        began = time.process_time()
        (row,) = desk.answer(sql).to_pylist()
        found[column] = [row[str(day)] for day in DAYS], time.process_time() - began
    return found


def test_a_padded_join_is_pivoted_by_many_days(pivoted):
    assert pivoted["n"][0] == list(DAYS) and pivoted["x"][0] == [day / 2 for day in DAYS]


def test_its_floats_cost_about_as_much_as_its_integers(pivoted):
    """Or those of a year come near the limit on compiling, and pass it on a slow machine."""
    assert pivoted["x"][1] < 2 * pivoted["n"][1]


def test_a_cluster_pivots_those_floats_by_the_days_of_a_year(tmp_path):
    days, limits = range(365), Limits(compile_seconds=PATIENCE)  # the cost is judged above
    events = pa.table({"k": [0] * 365, "d": days, "x": [day / 2 for day in days]})
    pq.write_table(events, tmp_path / "events.parquet")
    with foresum.LocalCluster(workers=1, limits=limits) as up, foresum.connect(up.url) as db:
        db.add_table("events", tmp_path / "events.parquet")
        db.upload("kinds", pa.table({"k": [0]}))
        sql = "PIVOT (SELECT k, d, x FROM kinds LEFT JOIN events USING (k)) ON d USING sum(x)"
        (row,) = db.submit(sql).result(PATIENCE).to_pylist()
    assert [row[str(day)] for day in days] == events["x"].to_pylist()
