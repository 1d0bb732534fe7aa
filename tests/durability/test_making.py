"""A statement's write and the change to its job are one commit."""

from contextlib import suppress

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.coordinator.catalog import receipts
from foresum.coordinator.catalog.uploads import errands
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.ddl import assume_waiting
from foresum.coordinator.upgrade.records import record_old_intents
from foresum.model.catalog.access import Caller
from foresum.model.catalog.entry import FENCE
from foresum.model.codec import encode
from foresum.model.errors import Fenced, NoBlob, TableError, Unavailable
from foresum.model.job import Request
from foresum.model.messages.api import Outline
from foresum.model.messages.control import Spelled
from foresum.model.messages.service import Sent
from tests.durability.rig import ANN, until

MAKE, DROP = Request("CREATE TABLE made AS SELECT count(*) FROM events"), Request("DROP TABLE made")
MADE = "catalog/tables/made"


@pytest.fixture
def is_inline():
    return True


@pytest.fixture
async def node(start):
    async def table_names(_, sql):
        return ["events"] * ("events" in sql)

    node = await start()
    node.planners.table_names = table_names
    node.adopting.cancel()
    return node


async def write(node, id, caller, request):
    """As a client does, it first reads the ledger's revision."""
    await node.store.mirror.sync()
    await node.jobs.submit(id, caller, request, sent=Sent(node.store.mirror.revision))


async def make(node, id="make"):
    await write(node, id, ANN, MAKE)
    await node.publish(id, 1, exact=True)


def intents(ledger):
    return [key for key in ledger.records if key.startswith("catalog/intents/")]


@pytest.mark.parametrize(
    "ending",
    [
        lambda view: rules.cancel(view, "a", 0.0),
        lambda view: rules.delete(view, "a"),
        lambda view: rules.adopt(view, "a", rules.progress_of(view, "a").epoch, "other", 99),
    ],
    ids=["cancelled", "deleted", "adopted"],
)
async def test_a_table_in_flight_is_not_stored_once_its_job_is_lost(node, ledger, ending):
    await node.jobs.submit("a", ANN, MAKE)
    node.wire.is_holding = True
    node.publish("a", 1, exact=True)
    await until(lambda: node.wire.held)
    assert MADE in node.wire.held[0][1]
    assert await ledger.commit(*ending(ledger.records))
    assert await ledger.commit(*node.wire.held[0]) is None
    progress = rules.progress_of(ledger.records, "a")
    assert len(intents(ledger)) == bool(progress and progress.state == "running")


async def test_writes_to_other_tables_do_not_fail_it(node, ledger):
    await node.jobs.submit("a", ANN, MAKE)
    for number in range(4):
        await node.jobs.submit(f"b{number}", ANN, Request(f"DROP TABLE IF EXISTS t{number}"))
    while change := receipts.expire(ledger.records, kept=1):
        await ledger.commit(*change)
    await node.publish("a", 1, exact=True)
    assert ledger.records[MADE].revision == ledger.records["progress/a"].revision
    assert not intents(ledger)


async def test_a_statement_under_an_id_that_was_forgotten_takes_effect(node, ledger):
    for id in "first", "second":
        await make(node, id)
        await write(node, "tidy", ANN, DROP)
        assert MADE not in ledger.records
        await node.jobs.delete("tidy")
        await ledger.commit({}, {}, ["deleted/tidy"])


async def test_a_statement_that_a_sweep_overtakes_can_be_sent_again(node, ledger):
    async def swept(*_):
        node.planners.table_names = names
        await ledger.commit({}, {FENCE: b""})
        raise NoBlob("there is no blob")

    names, node.planners.table_names = node.planners.table_names, swept
    sent = Sent(node.store.mirror.revision)
    with pytest.raises(Unavailable):
        await node.jobs.submit("a", ANN, MAKE, sent=sent)
    await node.jobs.submit("a", ANN, MAKE, sent=sent)


async def test_a_drop_that_has_taken_effect_is_not_called_cancelled(node):
    await make(node)
    await write(node, "a", ANN, DROP)
    await node.jobs.cancel("a")
    await node.publish("a", 1, exact=True)
    assert (await node.jobs.status("a")).progress.state == "exact"


async def test_a_view_in_flight_cannot_close_a_circle(node, start, ledger):
    async def table_names(_, sql):
        return sql.split()[1:] if sql.startswith("FROM") else []

    async def outline(_):
        return Outline(["x"], [], pa.table({"v0": [1]})[:0])

    async def spell_out(order):
        return Spelled(order.sql)

    other = await start()
    for each in node, other:
        vars(each.planners).update(table_names=table_names, outline=outline, spell_out=spell_out)
    for name in "ab":
        await node.jobs.submit(name, ANN, Request(f"CREATE VIEW {name} AS SELECT 1"))
    node.wire.is_holding = True
    node.spawn(write(node, "c", ANN, Request("CREATE OR REPLACE VIEW a AS FROM b")))
    await until(lambda: any("job/c" in put for _, put, _ in node.wire.held))
    await write(other, "d", ANN, Request("CREATE OR REPLACE VIEW b AS FROM a"))
    assert await ledger.commit(*next(held for held in node.wire.held if "job/c" in held[1])) is None


async def test_an_upload_that_is_refused_is_not_kept_in_memory(node):
    await make(node)
    catalog = node.jobs.resolver._catalog
    attempt = catalog.attempt(receipts.Call("call", "made"), assume_waiting)
    with pytest.raises(TableError, match="already a table"):
        await catalog.put_lookup(
            attempt, "made", errands.stored("made", pa.table({"x": [7]}), 1), False, ANN
        )
    assert not node.blobs.drafts


@pytest.mark.parametrize("since", ["its own", "another ledger's", "before a write"])
async def test_a_job_of_an_earlier_release_goes_by_its_revision(node, ledger, since):
    job, _ = await node.jobs.submit("a", ANN, MAKE)
    revision = 10**6 if since == "another ledger's" else node.store.mirror.revision
    job = node.ownership.owned_jobs["a"].job = replace(
        job, makes=job.makes._replace(since=revision)
    )
    mark = {receipts.mark_key("made"): b""} if since == "before a write" else {}
    await ledger.commit({}, {"job/a": encode(job), **mark}, intents(ledger))
    node.store.jobs["a"] = node.store.jobs["a"]._replace(job=job)
    if since == "its own":
        await node.publish("a", 1, exact=True)
    else:
        with pytest.raises(Fenced, match="written by someone else"):
            await node.publish("a", 1, exact=True)
    assert (MADE in ledger.records) == (since == "its own")


@pytest.mark.parametrize("user", ["eve", ANN.user])
async def test_only_its_own_users_idle_drop_fails_an_earlier_releases_job(node, ledger, user):
    job, _ = await node.jobs.submit("a", ANN, MAKE)
    makes = job.makes._replace(since=node.store.mirror.revision)
    job = node.ownership.owned_jobs["a"].job = replace(job, makes=makes)
    await ledger.commit({}, {"job/a": encode(job)}, intents(ledger))
    await node.store.mirror.sync()
    node.store.jobs["a"] = node.store.running["a"] = node.store.jobs["a"]._replace(job=job)
    await record_old_intents(node.store)
    await write(node, "b", Caller(user, False, False), Request("DROP TABLE IF EXISTS made"))
    with suppress(Fenced):
        await node.publish("a", 1, exact=True)
    assert (MADE in ledger.records) == (user == "eve")
