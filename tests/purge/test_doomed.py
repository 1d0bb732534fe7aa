"""What a purge takes from the ledger. No job escapes it by moving."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from foresum.coordinator.access.rules import Access
from foresum.coordinator.catalog.receipts import RECEIPTS, Receipt
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.repinning import Repinning
from foresum.coordinator.jobs.version_moves import Moves
from foresum.coordinator.purging.beginning import Beginning
from foresum.coordinator.purging.clearing import blank_receipts
from foresum.ledger import Record
from foresum.model.catalog.access import Caller, Guard
from foresum.model.catalog.entry import Entry, View, key_of
from foresum.model.catalog.purge import PURGE_BEGUN, Purge, Removed, purge_key
from foresum.model.codec import encode
from foresum.model.errors import Fenced, NotFound
from foresum.model.job import Job, Progress, Request


@pytest.mark.parametrize(
    ("joined", "recorded", "is_cleared", "may_move"),
    [
        ("People", 1, False, False),
        ("system.jobs", 1, False, False),
        ("other", 1, False, True),
        ("people", 9, False, True),
        ("people", 9, True, True),
    ],
)
async def test_a_job_that_joins_the_table_stays_as_it_was_recorded(
    joined, recorded, is_cleared, may_move
):
    guards = {"visits": Guard(), joined: Guard()}
    job = Job("j", "ann", 0.0, Request(""), "old", None, {joined: "rows"}, guards=guards)
    purge = Purge("people", "bob", 0.0, Removed(), frozenset(), frozenset(), is_cleared=is_cleared)
    view = {
        rules.JOB + "j": Record(encode(job), recorded),
        rules.PROGRESS + "j": Record(encode(progress := Progress("c1")), recorded),
        purge_key("people"): Record(encode(purge), 5),
        PURGE_BEGUN: Record(b"", 5),
    }
    store = Mock(mirror=AsyncMock(records=view), status=lambda _: Mock(progress=progress))
    store.settle = AsyncMock(side_effect=lambda rule: rule(view))
    repinning = AsyncMock(**{"newest.return_value": replace(job, table="new", whole="all")})
    moving = Moves(store, Mock(), repinning).to_rows(job, progress.epoch)
    if may_move:
        assert await moving
    else:
        with pytest.raises(Fenced, match="purged"):
            await moving


def test_a_views_text_leaves_the_receipt_that_an_earlier_release_wrote():
    entry = Entry(name="people", view=View("SELECT 'ann@example.org'", (), {}))
    purge = Purge("people", "bob", 0.0, Removed(), frozenset(), frozenset())
    view = {
        RECEIPTS + "call": Record(encode(Receipt(entry)), 1),
        purge_key("people"): Record(encode(purge), 5),
    }
    assert b"ann@" not in blank_receipts(view, purge_key("people")).put[RECEIPTS + "call"]


def store_of(job):
    return Mock(jobs={"j": (job, None)}, mirror=Mock(records={}))


async def test_an_old_job_whose_version_is_lost_fails_no_purge_and_goes_with_the_next():
    job = Job("j", "ann", 0.0, Request(""), "lost", None)
    entries = Mock(**{"blobs.versions.load": AsyncMock(side_effect=NotFound("no such blob"))})
    beginning = Beginning(entries, store_of(job), Mock(), frozenset(), Mock())
    assert await beginning.jobs_on("people") == [job]


@pytest.mark.parametrize(("table", "is_on"), [("People", True), ("ann", False), ("other", False)])
async def test_an_earlier_releases_statement_is_on_the_tables_that_its_text_names(table, is_on):
    written = Request("""CREATE VIEW v AS FROM "people" WHERE name = 'ann'""")
    job = Job("j", "ann", 0.0, Request(""), "", None, guards={"v": Guard()}, written=written)
    beginning = Beginning(Mock(), store_of(job), Mock(), frozenset(), Mock())
    assert await beginning.jobs_on(table) == [job] * is_on


@pytest.mark.parametrize("named", ["Pay", "paid"])
async def test_an_earlier_releases_job_is_on_the_tables_of_its_unused_ctes(named):
    def job(id, sql):
        return Job(id, "ann", 0.0, Request(sql), "", None, edition=2)

    unused = job("unused", f"WITH x AS (FROM {named} WHERE name = ?) SELECT 1")
    plain = job("plain", "WITH pay AS (SELECT 'paid' AS paid) FROM pay")
    records = {key_of("paid"): Record(encode(Entry(name="paid", view=View("", ("pay",), {}))), 1)}
    records[key_of("pay")] = Record(encode(Entry(name="pay")), 1)
    store = Mock(jobs={j.id: (j, None) for j in (unused, plain)}, mirror=Mock(records=records))
    assert await Beginning(Mock(), store, Mock(), frozenset(), Mock()).jobs_on("pay") == [unused]
    renewed = await Repinning(Mock(), Mock(), (), Mock()).renewed(unused)
    for each, readers in (unused, ["ann"]), (renewed, ["ann"]), (plain, ["ann", "bob"]):
        callers = (Caller(user, False, False) for user in ("ann", "bob"))
        assert [c.user for c in callers if Access(records).may_read_job(c, each)] == readers
