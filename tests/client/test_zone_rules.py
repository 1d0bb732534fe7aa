"""A time is spelt by the rules of the zone with which it was computed."""

import pyarrow as pa
import pytest

from foresum.engine import Engine
from foresum.model.arrow.spelling import moments


@pytest.mark.parametrize(
    ("zone", "local", "offset"),
    [
        ("Europe/Paris", "2040-07-01 00:00:00", "+0200"),
        ("Europe/Paris", "2040-01-01 00:00:00", "+0100"),
        ("Europe/Paris", "1900-01-01 00:00:00", "+00:09:21"),
        ("Europe/London", "2026-01-01 00:00:00", "+0000"),
        ("America/St_Johns", "2040-07-01 00:00:00", "-0230"),
        ("America/Vancouver", "2027-01-01 00:00:00", ""),
    ],
)
def test_a_local_midnight_stays_one(zone, local, offset):
    (engine := Engine()).use_time_zone(zone)
    times = engine.query(f"SELECT unnest([TIMESTAMPTZ '{local}', NULL, 'infinity'])")[0]
    for column in times, times.combine_chunks():
        text, *others = moments(column).to_pylist()
        assert text.startswith(f"{local}.000000{offset}") and others == [None, "infinity"]
    assert len(moments(pa.array([], times.type))) == 0
