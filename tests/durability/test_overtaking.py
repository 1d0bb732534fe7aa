"""A submit whose table's version is swept while it is held up starts again on the new one."""

import pytest

from foresum.model.errors import NotFound
from tests.durability.rig import ANN, COUNT


@pytest.fixture
def is_inline():
    return True


def plan_after(node, event):
    """The planner fetches the job's version only once the event has happened."""
    start = node.planner.begin_call

    async def late(order, kind):
        await event(order.job.table)
        await node.blobs.get(order.job.table)
        return await start(order, kind)

    node.planner.begin_call = lambda order, kind: node.spawn(late(order, kind))


async def test_it_pins_the_new_version(node):
    versions = []

    async def change_twice(_):
        if len(versions) < 2:
            versions.append(await node.set_table(b"changed %d" % len(versions)))
            await node.retention.sweep(at_once=True)

    plan_after(node, change_twice)
    assert (await node.jobs.submit("a", ANN, COUNT)).job.table == versions[1]


async def test_a_blob_that_is_truly_lost_is_named(node):
    async def lose(version):
        node.blobs.local.condemn()
        await node.blobs.remove({version})

    plan_after(node, lose)
    with pytest.raises(NotFound, match="there is no blob"):
        await node.jobs.submit("a", ANN, COUNT)
