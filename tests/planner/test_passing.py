"""Which scans are let in while the pool counts as overloaded."""

import dataclasses
from unittest.mock import Mock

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


@pytest.mark.parametrize(
    ("had_passed", "waited", "passes"), [(8, 5, False), (8, 1, True), (7, 5, True)]
)
def test_none_while_a_crowd_of_those_that_were_let_in_is_overdue(had_passed, waited, passes):
    def ask(user):
        own = dataclasses.replace(source, job=replace(source.job, id=user, user=user))
        config = Config((Member("c"),), planners=1)
        return would_pass(config, rig.planner, own, prepared, ChunkSet([0]), rig.now), own.job

    rig = Rig(400, a="fast", b="fast").start()
    source = rig.planner.jobs[KEY].inputs.source
    with rig.load.installed():
        prepared = prepare(rig.load.engine, source, ChunkSet())
    for user in map(str, range(had_passed)):
        is_let_in, job = ask(user)
        assert is_let_in
        rig.planner.jobs[user] = Mock(
            inputs=Mock(job=job), publisher=Mock(is_ready=False), life=Mock(age=waited)
        )
    rig.now += waited
    for name in "ab":
        rig.report(name)
    assert ask("newcomer")[0] == passes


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


@pytest.mark.parametrize(
    ("chunks", "user", "others", "passes"),
    [(300, "bob", 0, True), (400, "bob", 0, False), (300, "ann", 0, False), (300, "bob", 8, False)],
)
def test_a_light_users_scan_passes_a_crowd_of_larger_ones(chunks, user, others, passes):
    rig = Rig(400, a="fast", b="fast").start()
    waiting = rig.planner.jobs[KEY]
    rig.planner.jobs.update({f"{number}/1": waiting for number in range(60)})
    unsized = Mock(inputs=waiting.inputs, publisher=waiting.publisher, life=Mock(age=5))
    rig.planner.jobs.update({f"other {number}": unsized for number in range(others)})
    source = waiting.inputs.source
    source = dataclasses.replace(source, job=replace(source.job, user=user))
    with rig.load.installed():
        prepared = prepare(rig.load.engine, source, ChunkSet())
    ask = Config((Member("c"),)), rig.planner, source, prepared, ChunkSet(range(chunks))
    assert would_pass(*ask, rig.now) == passes
