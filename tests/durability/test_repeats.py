"""A statement takes effect once, though its job has long gone, and a slow compile is kept."""

from unittest.mock import AsyncMock

import pyarrow as pa
import pytest

from foresum.coordinator import retention
from foresum.coordinator.catalog import receipts
from foresum.coordinator.jobs.submitting import Submits
from foresum.model.errors import Refused
from foresum.model.job import Request
from foresum.model.messages.api import Outline
from foresum.model.messages.service import Sent
from tests.durability.rig import ANN, COUNT
from tests.durability.test_making import is_inline, make, node
from tests.durability.test_overtaking import plan_after

__all__ = ["is_inline", "node"]
INSERT = Request("INSERT INTO made VALUES (7)")


@pytest.fixture
async def sent(node, ledger, monkeypatch):
    """The revision with which an INSERT took effect. Its job has been deleted and forgotten."""
    outline = Outline(["n"], [], pa.table({"v0": [1]})[:0])
    monkeypatch.setattr(Submits, "_outline", AsyncMock(return_value=outline))
    await make(node)
    await node.store.mirror.sync()
    await node.jobs.submit("load", ANN, INSERT, sent=(sent := Sent(node.store.mirror.revision)))
    await node.publish("load", 1, exact=True)
    await node.jobs.delete("load")
    await ledger.commit({}, {}, ["deleted/load"])
    return sent


@pytest.mark.parametrize("is_dated", [True, False])
async def test_a_late_repeat_is_refused(node, sent, is_dated):
    with pytest.raises(Refused, match="ran this statement"):
        await node.jobs.submit("load", ANN, INSERT, sent=sent if is_dated else Sent())


async def test_so_is_one_that_is_older_than_the_receipts(node, ledger, sent):
    for number in range(2):
        await node.jobs.submit(f"b{number}", ANN, Request(f"DROP TABLE IF EXISTS t{number}"))
    while change := receipts.expire(ledger.records, accepted=1):
        await ledger.commit(*change)
    with pytest.raises(Refused, match="too old"):
        await node.jobs.submit("load", ANN, INSERT, sent=sent)


async def test_a_new_revision_runs_it_again(node, sent):
    await node.store.mirror.sync()
    await node.jobs.submit("load", ANN, INSERT, sent=Sent(node.store.mirror.revision))
    await node.publish("load", 1, exact=True)
    assert (await node.entries.require("made"))[0].rows == 3


async def test_a_compile_that_sweeps_overtake_is_kept(node, monkeypatch):
    async def grow(version):
        pinned.append(version)
        for number in range(2):
            await node.set_table(b"changed %d %d" % (len(pinned), number))
            await node.store.mirror.sync()
            await node.retention.sweep()

    monkeypatch.setattr(retention, "FENCE_SECONDS", 0.0)
    plan_after(node, grow)
    pinned = []
    job, _ = await node.jobs.submit("a", ANN, COUNT)
    assert [job.table] == pinned and await node.blobs.get(job.table) == b"version 1"
