"""A read of some blocks or planes gives the bits that a read of all would, and checks those."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from foresum.synopses.shards import segments
from tests.segments.rig import Sharded

SORT_BY = {"shop": 0.4, "chain": 0.1, "ts": 0.5}
MEASURES = "count(*), sum(x), sum(n), min(ts), max(ts), max(x), min(n), count(DISTINCT k)"


def shops(folder, rows, hours=(100, 9, 0.4)):
    """Each file is a span, and the spans' times need different planes."""
    random, start = np.random.default_rng(rows), np.datetime64("1969-12-30T03:00", "us")

    def with_nulls(values, share):
        return pa.array(values, mask=random.random(rows) < share)

    for number, length in enumerate(hours):
        times = start + np.sort(random.integers(0, length * 3.6e9, rows)).astype("m8[us]")
        item, start = random.integers(0, 300, rows), times[-1]
        columns = {
            "k": random.integers(0, 3000, rows),
            "shop": with_nulls(random.zipf(1.1, rows) % 900, 0.02),
            "item": pa.array(item, mask=item == 5),
            "chain": pa.array(item * 37 % 101, mask=item == 5),
            "ts": with_nulls(times, 0.01 * number),
            "x": random.normal(0, 9, rows),
            "n": with_nulls(random.pareto(1, rows).astype(int), 0.1),
        }
        pq.write_table(pa.table(columns), folder / f"{number}.parquet")
    return Sharded(folder, "k", sort_by=SORT_BY, span_chunks=1)


@pytest.fixture(scope="module")
def events(tmp_path_factory):
    return shops(tmp_path_factory.mktemp("shops"), 40_000)


@pytest.mark.parametrize(
    "condition",
    [
        "true",
        "shop = 1",
        "shop = 700 AND n > 0",
        "shop IN (2, 30, 899) AND x > 1.2345678",
        "(shop IS NULL OR shop < 3) AND chain > 30",
        "chain = 33",
        "chain IN (0, 100) OR chain IS NULL",
        "item = 77 AND ts < '1970-01-02 07:00'",
        "ts >= '1969-12-31 10:17:03.25' AND ts <= '1970-01-03 16:11'",
        "ts > '1970-01-01 10:17' AND ts < '1970-01-01 10:16'",
        "ts IS NULL OR date_trunc('hour', ts) > '1970-01-03 11:00'",
        "hour(ts) IN (3, 16)",
        "dayofweek(ts) IN (2, 6) AND minute(ts) < 9",
    ],
)
@pytest.mark.parametrize("keys", ["1 + 1", "ts::DATE, chain", "date_trunc('hour', ts)", "shop"])
def test_a_read_of_parts_has_duckdbs_bits(events, condition, keys):
    for measures in MEASURES, "max(x), min(x), min(ts), max(chain)":
        events.compare(f"SELECT {keys}, {measures} FROM events WHERE {condition} GROUP BY ALL")


@pytest.mark.parametrize(
    ("cheap", "dear", "share"),
    [
        ("sum(x) WHERE shop = 9", "sum(x)", 0.25),
        ("count(DISTINCT ts::DATE)", "count(DISTINCT date_trunc('minute', ts))", 0.3),
        ("chain, max(x) GROUP BY 1", "sum(x)", 0.7),
        ("sum(item + chain)", "sum(item)", 1.05),
    ],
)
def test_only_the_parts_that_matter_are_read(events, cheap, dear, share):
    cheap = f"FROM events SELECT {cheap}"
    assert 0 < events.bytes_read(cheap) < share * events.bytes_read(f"SELECT {dear} FROM events")


def test_a_read_of_some_blocks_checks_and_pays_for_all_that_it_rests_on(tmp_path):
    events, step = shops(tmp_path, 6000, hours=[50]), 29
    sql = "SELECT sum(x), sum(n), sum(item), max(ts) FROM events WHERE shop IN (3, 40)"
    plan, path, found = events.plan(sql), events.path("s0", 0), 0
    program, meter = segments.translate(events.engine, plan, events.table.layout), segments.Meter()
    want, sound = events.scan(plan, meter).state([0]), path.read_bytes()
    with path.open("r+b", 0) as file:
        for at in range(0, len(sound), step):
            os.pwrite(file.fileno(), bytes([sound[at] ^ 255]), at)
            try:
                assert events.scan(plan, program=program).state([0]) == want
            except segments.Damaged:
                found += step
            os.pwrite(file.fileno(), sound[at : at + 1], at)
    assert 0.7 * meter.bytes_read < found < meter.bytes_read < len(sound) / 2


def test_a_test_has_room_for_every_code_of_a_derived_column(events):
    plan = events.plan("SELECT count(*) FROM events WHERE chain IN (0, 30, 100)")
    (each,) = events.scan(plan)._passes.values()
    stored = segments.Segment(events.path("s0", 0)).footer.columns["chain"]
    assert stored.is_derived and len(each._code._passed[0]) > stored.codes + 1
