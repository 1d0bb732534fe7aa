"""A column that is joined on may have no values at all."""

import numpy as np

from foresum.synopses.shards.building import choosing


def test_it_has_no_heavy_values():
    id = choosing._Id(np.zeros(0, np.uint32), np.zeros(0, np.int64), 0.0, 1.0, False)
    assert choosing._heavy(id, 4) == b""
