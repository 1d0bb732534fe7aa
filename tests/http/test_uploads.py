"""The limits on uploaded lookup tables."""

import gzip
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pyarrow as pa
import pytest

import foresum
from foresum.gateway.http import uploads
from foresum.model.config import Limits
from foresum.model.errors import Refused, TableError, Unavailable

SMALL = pa.table(
    {"n": [1, None], "kind": pa.array(["a", "b"]).dictionary_encode(), "tags": [["x"], []]}
)
TEXT = pa.array(["x" * (40 << 20)])


def stream(rows, compression=None):
    sink, options = pa.BufferOutputStream(), pa.ipc.IpcWriteOptions(compression=compression)
    with pa.ipc.new_stream(sink, rows.schema, options=options) as writer:
        writer.write_table(rows)
    return sink.getvalue().to_pybytes()


@pytest.mark.parametrize("compression", [None, "lz4", "zstd"])
@pytest.mark.parametrize("rows", [SMALL, SMALL[:0], pa.table({"n": pa.repeat(7, 130_000)})])
def test_an_upload_that_fits_is_read_whole(rows, compression):
    assert uploads.read_upload("t", stream(rows, compression), 1) == rows


@pytest.mark.parametrize("compression", ["lz4", "zstd"])
@pytest.mark.parametrize(
    "column",
    [TEXT, TEXT.dictionary_encode(), pa.chunked_array([pa.repeat(7, 1 << 17)] * 40)],
    ids=["one batch", "a dictionary", "many batches"],
)
def test_one_that_would_expand_too_far_is_refused_unread(column, compression, monkeypatch):
    monkeypatch.setattr(uploads, "table_from_bytes", lambda _: pytest.fail("it was unpacked"))
    with pytest.raises(Refused, match=r"t would expand to 40.0 MB, and limits.lookup_mb allows 32"):
        uploads.read_upload("t", stream(pa.table({"c": column}), compression), 32)


def test_nulls_count_though_they_take_no_room():
    with pytest.raises(Refused, match=r"2\.0 MB"):
        uploads.read_upload("t", stream(pa.table({"c": pa.nulls(2 << 20)})), 1)


def test_a_stream_that_is_cut_short_is_no_table():
    with pytest.raises(TableError, match="not an Arrow IPC stream"):
        uploads.read_upload("t", stream(SMALL, "zstd")[:-20], 1)


def test_compression_by_arrow_or_by_http_does_not_pass_the_limit(http):
    rows, path = pa.table({"c": pa.chunked_array([TEXT] * 7)}), "/v1/tables/huge/rows"
    by_arrow = http("PUT", path, body=stream(rows, "zstd"))
    assert (by_arrow.status, "280.0 MB" in by_arrow.json()["message"]) == (429, True)
    zipped = gzip.compress(stream(rows), 1)
    by_http = http("PUT", path, body=zipped, headers={"Content-Encoding": "gzip"})
    assert (by_http.status, "256 MB" in by_http.json()["message"]) == (413, True)
    assert http("GET", "/v1/tables/huge").status == 404


def test_a_limit_of_nothing_refuses_every_upload_by_name():
    with (
        foresum.LocalCluster(workers=0, planners=1, limits=Limits(lookup_mb=0)) as cluster,
        foresum.connect(cluster.url) as db,
        pytest.raises(Refused, match=r"limits\.lookup_mb is 0"),
    ):
        db.upload("a", SMALL)


def test_past_the_count_a_table_can_be_replaced_but_not_added():
    with (
        foresum.LocalCluster(workers=0, planners=1, limits=Limits(uploaded_tables=2)) as cluster,
        foresum.connect(cluster.url) as db,
    ):
        first = db.upload("a", SMALL)
        db.upload("b", SMALL)
        with pytest.raises(Refused, match="uploaded_tables allows 2: drop or replace one"):
            db.upload("c", SMALL)
        assert db.upload("B", SMALL[:1], replace=True).info.rows == 1
        first.drop()
        assert db.upload("c", SMALL).info.rows == 2


def test_one_user_cannot_take_every_place_even_by_racing():
    limits = Limits(uploaded_tables_per_user=2)
    with (
        foresum.LocalCluster(workers=0, planners=1, limits=limits) as cluster,
        foresum.connect(cluster.url, "ann") as ann,
        foresum.connect(cluster.url, "bob") as bob,
        ThreadPoolExecutor(20) as threads,
    ):
        tries = [threads.submit(ann.upload, f"t{number}", SMALL) for number in range(20)]
        refusals = [str(error) for one in tries if (error := one.exception())]
        assert len(refusals) == 18 and all("ann has 2 uploaded" in text for text in refusals)
        assert bob.upload("his", SMALL).info.rows == 2


def test_uploads_are_bounded_in_bytes_also_when_they_race_or_grow():
    def of(mb):
        return pa.table({"n": np.random.default_rng(1).integers(0, 2**63, int(mb * 2**17))})

    assert (Limits().uploaded_mb, Limits().uploaded_mb_per_user) == (256 * 32, 64 * 32)
    limits = Limits(uploaded_mb=3, uploaded_mb_per_user=2)
    with (
        foresum.LocalCluster(workers=0, planners=1, limits=limits) as cluster,
        foresum.connect(cluster.url, "ann") as ann,
        foresum.connect(cluster.url, "bob") as bob,
        ThreadPoolExecutor(6) as threads,
    ):
        tries = [threads.submit(ann.upload, f"t{number}", of(0.9)) for number in range(6)]
        refusals = [str(error) for one in tries if (error := one.exception())]
        assert len(refusals) == 4 and all("uploaded_mb_per_user" in text for text in refusals)
        bob.upload("his", of(0.9))
        bob.upload("his", of(1.1), replace=True)
        with pytest.raises(Refused, match=r"1\.8 MB .* 1\.3, and limits\.uploaded_mb allows 3"):
            bob.upload("his", of(1.3), replace=True)
        with pytest.raises(foresum.JobStopped, match="uploaded_mb allows 3"):
            bob.submit("CREATE TABLE made AS SELECT hash(range) FROM range(50000)").result()
        ann.tables()[0].drop()
        bob.upload("his", of(1.3), replace=True)


def test_a_users_uploads_in_flight_hold_up_only_their_own():
    in_flight = uploads.InFlight()
    with ExitStack() as held:
        for _ in range(uploads.MOST_IN_FLIGHT):
            held.enter_context(in_flight.holding("ann"))
        in_flight.admit("bob")
        with pytest.raises(Unavailable, match="ann has 8 uploads under way"):
            in_flight.admit("ann")
    in_flight.admit("ann")


def test_large_uploads_in_flight_take_no_more_than_the_limit_on_one():
    in_flight = uploads.InFlight()
    with in_flight.holding("ann", 0.6):
        in_flight.admit("ann", 0.3)
        with pytest.raises(Unavailable, match="large ones"):
            in_flight.admit("ann", 0.5)
    in_flight.admit("ann", 9.0)
