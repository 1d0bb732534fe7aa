"""An early answer has one group for keys that are equal, however each chunk has spelled them."""

import pyarrow as pa

from foresum.engine import Engine
from foresum.estimate.cells import number_rows


def test_a_month_and_thirty_days_are_one_group():
    spans = [(1, 0, 0), (0, 30, 0), (0, 1, 0), None, (0, 0, 86_400 * 10**9), (0, 31, 0)]
    keys = pa.table({"k0": pa.array(spans, pa.month_day_nano_interval())})
    assert number_rows(Engine(), keys)[0].tolist() == [0, 0, 1, 2, 1, 3]
