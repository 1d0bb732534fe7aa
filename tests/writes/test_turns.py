"""Writers take turns, here and across coordinators, and cannot pass a quota together."""

import asyncio
from contextlib import AsyncExitStack
from itertools import count

import pytest

from foresum.coordinator.catalog import turns
from foresum.coordinator.catalog.quotas import STRIPES, Quotas
from foresum.coordinator.catalog.turns import TICKETS, Turns
from foresum.ledger import MemoryLedger, Mirror
from foresum.model.catalog.entry import Entry, key_of
from foresum.model.codec import encode
from foresum.model.config import Limits
from foresum.model.errors import Refused
from tests.durability.rig import until


@pytest.fixture
async def mirror():
    running = asyncio.create_task((mirror := Mirror(MemoryLedger())).run())
    yield mirror
    running.cancel()


def tickets(mirror):
    return [key for key in mirror.records if key.startswith(TICKETS)]


async def write(line, name, order, **options):
    async with line.of(["t"], **options):
        order.append(name)


async def test_a_coordinator_that_has_lost_goes_before_anothers_later_writers(mirror):
    busy, starved, order = Turns(mirror), Turns(mirror), []
    async with busy.of(["t"], insists=True):
        waiting = [asyncio.create_task(write(busy, "busy", order)) for _ in range(3)]
        waiting.append(asyncio.create_task(write(starved, "starved", order, insists=True)))
        await until(lambda: len(tickets(mirror)) == 2)
        assert not order
    await asyncio.gather(*waiting)
    assert order == ["starved", "busy", "busy", "busy"]
    await until(lambda: not tickets(mirror))


async def test_a_writer_that_meets_no_other_writes_no_ticket(mirror):
    await write(Turns(mirror), "alone", [])
    await mirror.sync()
    assert mirror.revision == 0


async def test_the_ticket_of_a_dead_coordinator_is_passed_over(mirror, monkeypatch):
    monkeypatch.setattr(turns, "LAPSE_SECONDS", 1.0)
    dead, live, order = Turns(mirror), Turns(mirror), []
    async with AsyncExitStack() as held:
        await held.enter_async_context(dead.of(["t"], insists=True))
        dead._background.cancel()
        await write(live, "live", order)
    assert order == ["live"]


@pytest.mark.parametrize("ending", ["released", "idle"])
async def test_a_reservation_lets_only_its_holder_go(mirror, monkeypatch, ending):
    monkeypatch.setattr(turns, "IDLE_SECONDS", 0.2)
    line, order, is_busy = Turns(mirror), [], True
    await line.reserve(["t"], "holder", lambda: is_busy)
    other = asyncio.create_task(write(line, "other", order))
    await asyncio.sleep(0)
    await write(line, "holder", order, holder="holder")
    if ending == "released":
        line.release("holder")
    else:
        is_busy = False
    await other
    assert order == ["holder", "other"] and not line._reserved


class Uploads:
    """Each claim is made from the mirror as it is, and may be committed any time later."""

    def __init__(self, mirror, **limits):
        self._mirror, self._numbers = mirror, count()
        self._quotas = Quotas(Limits(**limits), mirror, Turns(mirror))

    def claim(self, user, mb):
        entry = Entry(name=f"t{next(self._numbers)}", uploader=user, lookup="rows", size=mb << 20)
        claim = self._quotas.claim([], [entry], self._quotas.schema)
        return claim._replace(put=claim.put | {key_of(entry.name): encode(entry)})


async def test_one_users_write_does_not_spoil_anothers(mirror):
    uploads = Uploads(mirror)
    slow = uploads.claim("ana", 120)
    assert await mirror.commit(uploads.claim("bo", 1)) and await mirror.commit(slow)


async def test_two_of_one_users_cannot_both_take_the_last_room(mirror):
    uploads = Uploads(mirror, uploaded_mb_per_user=3)
    claims = [uploads.claim("ana", 2) for _ in range(2)]
    assert [await mirror.commit(claim) for claim in claims] == [True, False]
    with pytest.raises(Refused, match=r"ana has 2\.0 MB"):
        uploads.claim("ana", 2)


@pytest.mark.parametrize("mb", [1, 3, 4, 30, 70])
async def test_claims_that_land_late_never_pass_the_clusters_limit(mirror, mb):
    uploads, total, late = Uploads(mirror, uploaded_mb=100), 0, []
    with pytest.raises(Refused, match=r"limits\.uploaded_mb allows 100"):
        while True:
            claims = [uploads.claim(f"user {n}", mb) for n in range(4 * len(STRIPES))]
            for claim in *claims[1:], *late:
                total += mb * await mirror.commit(claim)
            late.append(claims[0])
    for claim in late:
        total += mb * await mirror.commit(claim)
    assert 100 - mb < total <= 100
