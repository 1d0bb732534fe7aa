"""An early answer has one group for keys that are equal, however each chunk has spelled them."""

import pyarrow as pa

from foresum.engine import Engine
from foresum.estimate.cells import number_rows


def test_a_month_and_thirty_days_are_one_group():
    spans = [(1, 0, 0), (0, 30, 0), (0, 1, 0), None, (0, 0, 86_400 * 10**9), (0, 31, 0)]
    keys = pa.table({"k0": pa.array(spans, pa.month_day_nano_interval())})
    assert number_rows(Engine(), keys)[0].tolist() == [0, 0, 1, 2, 1, 3]


def test_a_list_of_distinct_intervals_waits_for_one_that_may_be_unseen(shop):
    job = shop.job("SELECT DISTINCT to_days((visitor = 'once')::INT) FROM sales")
    answer = job.look(job.estimator(shop.synopsis, 1), job.run([0])).answer
    assert not answer.ready and "a list of values" in answer.waiting_on
