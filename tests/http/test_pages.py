"""What clients that read large answers can make a gateway hold."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest

from foresum.gateway import pages
from foresum.model.codec import table_to_bytes
from foresum.model.errors import Overloaded

ROWS = 40_000
PAGE = pa.table({"x": np.arange(ROWS), "text": [f"row {n}" for n in range(ROWS)]})
STORED = bytes(table_to_bytes(PAGE, pa.Codec("lz4")))


@pytest.fixture
def shelf(monkeypatch):
    async def read(_):
        return STORED

    monkeypatch.setattr(pages, "CACHE_BYTES", 2 * PAGE.nbytes)
    monkeypatch.setattr(pages, "COPY_BYTES", PAGE.nbytes // 16)
    return pages.Pages(read)


async def test_readers_that_pause_hold_little_and_can_go_on(shelf):
    readers, before = [shelf.open(f"user {n}") for n in range(100)], pa.total_allocated_bytes()
    streams = [shelf.rows(f"page {n}", 7, ROWS - 3) for n in range(len(readers))]
    firsts = [await anext(stream) for stream in streams]
    assert pa.total_allocated_bytes() - before < 20 * PAGE.nbytes
    for first, stream in list(zip(firsts, streams, strict=True))[::20]:
        assert pa.concat_tables([first, *[rows async for rows in stream]]) == PAGE[7 : ROWS - 3]


async def test_a_lone_reader_is_given_whole_pages(shelf):
    _reader = shelf.open("ann")
    assert [rows async for rows in shelf.rows("page", 0, ROWS)] == [PAGE]
    assert not shelf._cache


@pytest.mark.parametrize("others", [0, 100])
async def test_a_stored_page_is_given_as_it_is(shelf, others):
    _readers = [shelf.open("ann") for _ in range(others)]
    size, parts = await shelf.stored("ann", "page")
    parts = [bytes(part) async for part in parts]
    assert (size, b"".join(parts), len(parts) > 1) == (len(STORED), STORED, bool(others))


async def test_readers_are_limited_and_no_user_takes_all(shelf):
    readers = [shelf.open("ann") for _ in range(pages.MOST_READERS // 2)]
    with pytest.raises(Overloaded, match="500 large answers are being read"):
        shelf.open("ann")
    readers += [shelf.open(f"user {n}") for n in range(pages.MOST_READERS // 2)]
    with pytest.raises(Overloaded):
        shelf.open("bob")
    readers.pop()
    shelf.open("bob")


async def test_few_pages_are_loaded_at_once():
    async def read(blob):
        loading.add(blob)
        await asyncio.sleep(0)
        counts.append(len(loading))
        loading.remove(blob)
        return STORED

    loading, counts, shelf = set(), [], pages.Pages(read)
    await asyncio.gather(*(shelf.stored("ann", str(n)) for n in range(20)))
    assert max(counts) == pages.LOADS


async def test_large_windows_are_refused_while_too_many_wait_for_their_clients(shelf, monkeypatch):
    async def render():
        return bytes(60)

    monkeypatch.setattr(pages, "RENDERED_BYTES", 100)
    waiting = [await shelf.rendered("ann", render) for _ in range(2)]
    with pytest.raises(Overloaded, match="large windows"):
        await shelf.rendered("ann", render)
    assert [bytes(part) async for part in waiting[0][1]] == [bytes(60)]
    assert (await shelf.rendered("ann", render))[0] == 60


def test_a_large_window_comes_whole(db, http):
    (job := db.submit("SELECT range AS x FROM range(30000) ORDER BY x")).wait_exact()
    reply = http("GET", f"/v1/jobs/{job.id}/snapshots/newest?offset=5&limit=20000")
    assert reply.headers["Content-Type"] == "application/json"
    assert reply.json()["columns"][0]["values"] == list(range(5, 20005))
