"""No other attempt can push out the drafts of one that is under way."""

import asyncio
from contextvars import Context

import pytest

from foresum.blobs import Blobs, LocalBlobStore, blob_id, owning_drafts
from foresum.blobs.drafts import MOST_SPARES, Drafts
from foresum.blobs.local import SMALL


def crowd(drafts):
    for number in range(2 * MOST_SPARES):
        Context().run(drafts.add, str(number), {str(number): b"another's"})


def test_an_attempt_keeps_what_it_made_until_it_ends():
    drafts = Drafts()
    with owning_drafts():
        drafts.add("root", {"root": b"r", "part": b"p"})
        crowd(drafts)
        assert (drafts.get("root"), drafts.get("part")) == (b"r", b"p")
    assert drafts.get("root") is drafts.get("part") is None and len(drafts) == MOST_SPARES


def test_so_does_one_that_takes_up_a_spare():
    drafts = Drafts()
    drafts.add("root", {"root": b"r", "part": b"p"})
    with owning_drafts():
        drafts.get("root")
        crowd(drafts)
        assert drafts.get("part") == b"p"


async def test_a_task_that_outlives_an_attempt_holds_nothing_for_it():
    async def later():
        drafts.add("late", {"late": b"l"}, is_spare=False)

    drafts = Drafts()
    with owning_drafts():
        task = asyncio.create_task(later())
    await task
    assert not drafts


@pytest.mark.parametrize("is_swept", [False, True])
async def test_a_large_draft_is_written_once_unless_it_has_gone(tmp_path, is_swept):
    blobs, writes = Blobs(local := LocalBlobStore(tmp_path), [], None), []
    write, id = local.write, blob_id(data := bytes(SMALL + 1), "catalog")
    local.write = lambda *facts: writes.append(write(*facts))
    blobs.drafts.add(id, {id: data})
    await blobs.write_out(id)
    condemned = local.condemn()
    if is_swept:
        local.remove(condemned)
    await blobs.write_out(id)
    local.remove(condemned)
    assert local.read(id) == data and len(writes) == 1 + is_swept
