"""When a crowd's reads of all the shards are sent, and where they then go."""

from math import inf
from types import SimpleNamespace

import pytest

from foresum.model.machine import CLASSES, Hello
from foresum.model.tuning import Tuning
from foresum.planner.shards.standing import Aim, standing_plan
from foresum.scheduler.pacing import at_once
from foresum.scheduler.pool import Pool
from foresum.scheduler.turns import has_turn
from simulation.cluster import table_of
from simulation.scale import Setting, placed_shards
from tests.planner.test_cells import crowd_on_shards, pool  # noqa: F401
from tests.planner.test_critical_path import waits_in
from tests.planner.test_ordering import crowded

NOW = 100.0


def job(need, user, group="everyone", placed_at=inf, is_urgent=True, queued=9.0):
    workers = SimpleNamespace(planners=4, usual_wait=lambda _: queued)
    return SimpleNamespace(
        need=need,
        user=user,
        group=group,
        placed_at=placed_at,
        is_urgent=is_urgent,
        pool=workers,
        tuning=Tuning(),
    )


def others(**changes):
    return [job(**{"need": 0.1, "user": f"user {n}"} | changes) for n in range(20)]


@pytest.mark.parametrize(
    ("rivals", "may_go"),
    [
        (others(), False),
        (others(placed_at=0.0), False),
        (others()[:5], True),
        (others(need=0.3), True),
        (others(is_urgent=False), True),
        (others(group="others"), True),
        (others(user="flooder"), True),
        (others(user="ann"), True),
    ],
    ids=["held", "placed", "few", "dearer", "ready", "other group", "flood", "own"],
)
def test_a_job_waits_only_for_a_crowd_of_cheaper_jobs_of_its_group(rivals, may_go):
    own = job(0.2, "ann")
    assert has_turn(own, [own, *rivals], 0.0, NOW) == may_go


def test_jobs_that_are_stuck_hold_up_no_other_while_the_workers_have_little_to_do():
    assert has_turn(job(0.2, "ann", queued=0.5), others(placed_at=0.0), 0.0, NOW)


def test_a_job_has_its_turn_though_cheaper_ones_keep_coming():
    assert has_turn(job(0.2, "ann"), others(), 30.0, NOW)


def test_a_long_crowd_waits_at_its_planner_and_says_so(pool):  # noqa: F811
    cluster = pool(shards=128)
    cluster.node.planner.pool.planners = 12
    crowd_on_shards(cluster)
    waits = [waits_in(cluster.events(each), "exact")[1] for each in cluster.checker.jobs.values()]
    assert 0 < sum("turn" in parts for parts in waits) < len(waits) - 2


@pytest.mark.parametrize(("first", "second", "usual"), [(0.3, 0.012, 0.01), (0.3, 0.9, 0.3)])
def test_a_trial_that_shows_a_dear_job_is_made_again(first, second, usual):
    rig = crowded()
    rig.planner.pool.cells["unused"] = SimpleNamespace(riders=())
    rig.start()
    for seconds in first, second:
        [attempt] = rig.stage.shards.attempts.values()
        rig.count(attempt.machine.name, seconds=seconds)
        rig.wait(0.01)
    for name in "ab":
        assert rig.reads(name)[-1].need == pytest.approx(30 * usual / 2, rel=0.1)
        rig.count(name)
    rig.require_exact()


@pytest.fixture(params=[2, 3], ids=["two copies", "three"])
def uneven(request):
    """A pool of four classes, and a way to plan for it."""
    workers, machines = Pool(Tuning().planner), Setting(100).machines()
    for machine in machines:
        workers.join(Hello(machine.name, "", machine.kind), NOW)
    speeds = {machine.name: machine.kind.cpu for machine in machines}
    catalog = placed_shards(table_of([1]), 1024, speeds, request.param)

    def plan(aim, now=NOW):
        shares = at_once(standing_plan)(workers, "g", catalog, aim, now)
        held = sorted(s for name, own in shares.items() for s in own if name in catalog.holders[s])
        assert held == list(range(1024))
        return shares

    return workers, plan


def test_a_worker_that_falls_behind_is_given_less_until_it_has_caught_up(uneven):
    (workers, plan), aim = uneven, Aim(False, 2.0, False)
    before = plan(aim)
    assert plan(aim, NOW + 0.5) is before
    workers.machines["w0"].early_free = NOW + 1.6
    assert len(plan(aim, NOW + 0.6)["w0"]) < 0.65 * len(before["w0"])
    assert plan(aim, NOW + 1.7) == before


def test_a_light_job_leaves_out_many_of_the_slowest_workers(uneven):
    workers, plan = uneven
    cheap = {name for name, m in workers.machines.items() if m.cpu == CLASSES["cheap"].cpu}
    light, heavy = (cheap & plan(Aim(False, 2.0, is_light)).keys() for is_light in (True, False))
    assert len(light) < 0.7 * len(heavy)


@pytest.mark.parametrize(("planners", "least"), [(1, 8), (6, 6), (12, 3), (40, 3)])
def test_many_planners_know_a_crowd_by_its_first_few_jobs(planners, least):
    workers = Pool(Tuning().planner)
    workers.planners, workers.cells["relay"] = planners, SimpleNamespace()
    for jobs in least - 1, least:
        workers.heed_crowd(jobs, 0.0)
        assert workers.is_crowded == (jobs == least)


def test_a_worker_that_is_far_behind_is_not_called(uneven):
    workers, plan = uneven
    workers.machines["w0"].early_free = NOW + 7.0
    assert "w0" not in plan(Aim(False, 2.0, False))
