"""Which scans are let in while the pool counts as overloaded."""

import dataclasses

import pytest
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.config import Config, Member
from foresum.planner import prepare
from foresum.planner.passing import would_pass
from tests.planner.rig import KEY, Rig


@pytest.mark.parametrize(
    ("chunks", "users", "passes"),
    [(1, 12, True), (400, 12, False), (1, 600, False), (0, 600, True)],
)
def test_only_those_whose_share_of_it_would_soon_end_them(chunks, users, passes):
    rig = Rig(400, a="fast", b="fast").start()
    for machine in rig.planner.pool.machines.values():
        machine.users = users
    source = rig.planner.jobs[KEY].inputs.source
    with rig.load.installed():
        prepared = prepare(rig.load.engine, source, ChunkSet())
    ask = Config((Member("c"),)), rig.planner, source, prepared, ChunkSet(range(chunks))
    assert would_pass(*ask, rig.now) == passes


@pytest.mark.parametrize(("user", "passes"), [("ann", False), ("bob", True)])
def test_a_users_share_is_split_among_the_jobs_that_it_has_waiting(user, passes):
    rig = Rig(400, a="fast", b="fast").start()
    waiting = rig.planner.jobs[KEY]
    rig.planner.jobs.update({f"{number}/1": waiting for number in range(60)})
    source = waiting.inputs.source
    source = dataclasses.replace(source, job=replace(source.job, user=user))
    with rig.load.installed():
        prepared = prepare(rig.load.engine, source, ChunkSet())
    ask = Config((Member("c"),)), rig.planner, source, prepared, ChunkSet([0])
    assert would_pass(*ask, rig.now) == passes
