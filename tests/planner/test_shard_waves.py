"""Waves of shards, with workers and an estimator that the test plays."""

import dataclasses
from math import inf
from random import Random
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.estimate import Estimate, Ranking
from foresum.estimate.pointers.outlook import Cost
from foresum.estimate.shards import Forecast, Prospect
from foresum.estimate.shards.digests import usual_bins
from foresum.model.messages.tasks import ShardsCounted
from foresum.model.snapshot import Answer, Run
from foresum.model.synopses.shards import Facts, tabulate
from foresum.model.tuning import PlannerTuning
from foresum.planner.compute import computations
from foresum.planner.shards import routes as shard_routes
from foresum.planner.shards import waves as shard_waves
from foresum.planner.shards.drawing import Drawing
from tests.planner.rig import KEY
from tests.planner.test_shards import ShardRig


class WaveRig(ShardRig):
    """Its job is ready once it has `needs` shards. A fast and a cheap worker each hold all 128."""

    late = dear = 0

    def __init__(self, monkeypatch, needs, rows=10**10, share=0.01, **options):
        super().__init__(
            [("fast", "cheap")] * 128, rows=rows, fast="fast", cheap="cheap", **options
        )
        self.needs, self.estimates, self._answered = needs, [], set()
        monkeypatch.setattr(shard_waves, "can_estimate", lambda *_: True)
        monkeypatch.setattr(shard_routes.Prospector, "prospect", lambda *_: Prospect(100, share))
        monkeypatch.setattr(shard_waves, "estimate_wave", self._estimate)

    def _estimate(self, engine, source, plan, chunks, runs, digests, first):
        self.estimates.append(count := sum(len(each.chunks) for each in digests))
        answer = Answer(pa.table({}), [], count >= self.needs)
        forecast = Forecast(0 if self.needs == inf else max(self.needs - count, 0))
        if self.late:
            forecast = Forecast(late=self.late - count, dear=max(self.dear - count, 0))
        return (
            Estimate(answer, chunks, b"", False, 1),
            forecast,
            computations.merge(engine, plan, runs),
        )

    def crowded(self):
        self.planner._shared = dataclasses.replace(self.planner._shared, crowd=lambda: 100)
        return self

    def asked(self, name):
        return [shard for share in self.shares(name) for shard in share]

    def answer(self, name, has_digests=True, without=()):
        for order in [each for each in self.reads(name) if each.number not in self._answered]:
            self._answered.add(order.number)
            task, shards = order.task, [s for s in order.task.shards if s not in without]
            runs = [self.load.count_shards(self.stage.plan, task, [shard]) for shard in shards]
            digests = [
                Run(run.chunks, None)
                for run in runs
                if (task.digest or task.scouts) and has_digests
            ]
            seconds = len(shards) * self.stage.shards.seconds(self.planner.pool.machines[name])
            outcome = ShardsCounted(
                runs, [], digests, job=KEY, number=order.number, seconds=seconds
            )
            self.report(name, outcome)
        self.wait(0.03)


def test_waves_go_to_the_fast_worker_and_no_shard_is_read_twice(monkeypatch):
    rig = WaveRig(monkeypatch, needs=20).start()
    assert len(rig.asked("fast")) >= 7 and len(rig.asked("fast") + rig.asked("cheap")) == 8
    for _ in range(2):
        rig.answer("cheap")
        rig.answer("fast")
    assert rig.estimates == [8, 20]
    assert rig.last.answer.ready and len(rig.last.shards.counted) == 20
    assert rig.last.sampled == rig.load.table.everything and not rig.last.scanned
    rig.answer("cheap")
    rig.answer("fast")
    rig.require_exact()
    assert sorted(rig.asked("fast") + rig.asked("cheap")) == list(range(128))


@pytest.mark.parametrize(
    ("groups", "is_crowded", "has_wave"),
    [(10, False, True), (5000, False, False), (5000, True, True)],
)
def test_a_quantile_has_no_wave_if_its_bins_would_take_longer_than_all_the_shards(
    monkeypatch, groups, is_crowded, has_wave
):
    rig = WaveRig(monkeypatch, needs=8)
    median = Mock(aggregates=[Mock(function="quantile_cont")])
    monkeypatch.setattr(shard_routes, "usual_bins", lambda *_: usual_bins(median, groups))
    monkeypatch.setattr(shard_routes.ShardRoutes, "exact_seconds", lambda *_: 0.11)
    monkeypatch.setattr(shard_routes.ShardRoutes, "is_quick", lambda *_: False)
    (rig.crowded() if is_crowded else rig).start()
    assert len(rig.asked("fast") + rig.asked("cheap")) == (8 if has_wave else 128)


def test_a_wave_is_not_estimated_without_its_last_shard(monkeypatch):
    rig = WaveRig(monkeypatch, needs=1).start()
    rig.answer("cheap")
    rig.answer("fast", without=rig.asked("fast")[:1])
    assert not rig.estimates and rig.asked("fast")[0] in rig.asked("cheap")
    rig.answer("cheap")
    assert rig.estimates == [8]


@pytest.mark.parametrize("has_digests", [True, False])
def test_a_job_that_no_wave_can_make_ready_counts_all_the_shards(monkeypatch, has_digests):
    rig = WaveRig(monkeypatch, needs=inf).start()
    for name in ("cheap", "fast") * 2:
        rig.answer(name, has_digests)
    rig.require_exact()
    assert rig.estimates == [8] * has_digests


@pytest.mark.parametrize(
    ("share", "rows", "asked", "digested"),
    [(0.07, 10**10, 13, 13), (0.5, 10**10, 16, 16), (2, 10**9, 128, 0), (2, 10**10, 128, 8)],
)
def test_the_prospect_sizes_the_first_wave_and_a_hopeless_one_holds_nothing_back(
    monkeypatch, share, rows, asked, digested
):
    rig = WaveRig(monkeypatch, 20, rows, share).start()
    tasks = [order.task for order in rig.reads("fast") + rig.reads("cheap")]
    assert sum(len(task.shards) for task in tasks) == asked
    assert sum(len(task.shards) for task in tasks if task.digest) == digested


@pytest.mark.parametrize(("rows", "estimates"), [(10**10, [8, 96]), (5 * 10**8, [8])])
def test_a_slow_job_that_needs_most_shards_has_a_late_wave(monkeypatch, rows, estimates):
    rig = WaveRig(monkeypatch, 90, rows).start()
    rig.late = 96
    rig.answer("cheap")
    rig.answer("fast")
    assert sorted(rig.asked("fast") + rig.asked("cheap")) == list(range(128))
    reads = rig.reads("fast") + rig.reads("cheap")
    rest = [shard for order in reads if not order.task.digest for shard in order.task.shards]
    for name in "cheap", "fast":
        rig.answer(name, without=rest)
    assert rig.estimates == estimates
    assert (rig.last.answer.ready, rig.last.exact) == (len(estimates) > 1, False)


@pytest.mark.parametrize(("share", "asked"), [(4, 8), (40, 1)])
def test_a_long_shot_in_a_crowd_has_the_smallest_wave_for_its_trial(monkeypatch, share, asked):
    rig = WaveRig(monkeypatch, 40, share=share).crowded().start()
    assert len(rig.asked("fast") + rig.asked("cheap")) == asked
    for name in ("cheap", "fast") * 2:
        rig.answer(name)
    assert rig.estimates == ([8, 40] if asked > 1 else [])


def test_a_job_in_a_crowd_holds_back_its_last_shards_though_it_needs_most(monkeypatch):
    rig = WaveRig(monkeypatch, 80).crowded().start()
    rig.late, rig.dear = 96, 80
    rig.answer("cheap")
    rig.answer("fast")
    assert len(rig.asked("fast") + rig.asked("cheap")) == 80
    rig.answer("cheap")
    rig.answer("fast")
    assert rig.estimates == [8, 80] and rig.last.answer.ready


def test_workers_are_told_the_work_until_ready_and_not_that_of_one_wave(monkeypatch):
    rig = WaveRig(monkeypatch, 64, share=0.5).start()
    need = rig.stage.shards.need(rig.now) / 2 + rig.stage.shards.calls(2, rig.now)
    assert rig.reads("fast")[0].need == pytest.approx(need)


def test_a_cheap_job_has_no_waves(monkeypatch):
    rig = WaveRig(monkeypatch, needs=1, rows=1000).start()
    assert len(rig.asked("fast") + rig.asked("cheap")) == 128
    assert not any(order.task.digest for order in rig.reads("fast"))


@pytest.mark.parametrize(
    ("part", "suits", "is_sampled"), [(0.4, True, False), (0.7, True, True), (0.7, False, False)]
)
def test_a_job_too_quick_for_a_wave_may_still_try_the_samples(monkeypatch, part, suits, is_sampled):
    monkeypatch.setattr(Prospect, "suits_samples", lambda *_: suits)
    seconds = part * PlannerTuning().quick_scan
    monkeypatch.setattr(shard_routes.ShardRoutes, "exact_seconds", lambda *_: seconds)
    rig = WaveRig(monkeypatch, 20, share=0.2)
    rig.compute = lambda: None
    rig.start()
    assert len(rig.asked("fast") + rig.asked("cheap")) == (0 if is_sampled else 128)


@pytest.mark.parametrize(("order", "count"), [("significance", 9), ("random", 8)])
def test_a_swollen_shard_joins_the_first_wave(monkeypatch, order, count):
    rig, facts = WaveRig(monkeypatch, needs=1), [Facts(key_rows=10)] * 127 + [Facts(key_rows=99)]
    synopsis = rig.load.synopsis
    rig.load.synopsis = replace(synopsis, shards=replace(synopsis.shards, facts=tabulate(facts)))
    rig.start(order=order, seed=1)
    asked = rig.asked("fast") + rig.asked("cheap")
    assert len(asked) == count and (127 in asked) == (order == "significance")


@pytest.mark.parametrize(("reachable", "estimates"), [(1, []), (2, [2])])
def test_one_drawn_shard_has_no_variance_and_so_gives_no_estimate(
    monkeypatch, reachable, estimates
):
    rig = WaveRig(monkeypatch, needs=inf)
    holders = (("fast",),) * reachable + (("absent",),) * (128 - reachable)
    synopsis = rig.load.synopsis
    rig.load.synopsis = replace(synopsis, shards=replace(synopsis.shards, holders=holders))
    rig.start()
    assert rig.reads("fast")[0].task.digest
    rig.answer("fast")
    assert rig.estimates == estimates


def test_an_estimate_waits_for_the_files_that_the_shards_lack(monkeypatch):
    rig = WaveRig(monkeypatch, needs=1, chunks=40, unsharded=1).start()
    rig.answer("cheap")
    rig.answer("fast")
    assert not rig.estimates
    rig.scan_all()
    rig.wait()
    assert rig.last.answer.ready and list(rig.last.scanned) == [39] and len(rig.last.sampled) == 39


@pytest.mark.parametrize(("needs", "asked"), [(1, 128), (20, 8)])
def test_a_new_owner_has_waves_only_if_the_job_is_not_ready(monkeypatch, needs, asked):
    old = WaveRig(monkeypatch, needs).start()
    old.answer("cheap")
    old.answer("fast")
    rig = WaveRig(monkeypatch, needs).start(old.last)
    assert len(rig.asked("fast") + rig.asked("cheap")) == asked
    for name in ("cheap", "fast") * (1 if needs == 1 else 3):
        rig.answer(name)
    rig.require_exact()


def test_a_job_that_meets_its_deadline_during_the_shards_ends_with_a_wave(monkeypatch):
    rig = WaveRig(monkeypatch, needs=inf, share=inf).start(deadline=2)
    rig.answer("cheap")
    rig.answer("fast")
    assert len(rig.asked("fast") + rig.asked("cheap")) == 128
    rig.wait(6)
    assert rig.told[-1].state == "stopped" and "deadline" in rig.told[-1].message
    assert not rig.last.exact and len(rig.last.shards.counted) == 8


@pytest.mark.parametrize("backlog", [0, 30])
def test_a_late_job_turns_to_samples_only_if_the_queues_are_short(monkeypatch, backlog):
    rig = WaveRig(monkeypatch, inf, 10**8, inf).start()
    rig.backlogs = dict.fromkeys(rig.backlogs, backlog)
    rig.wait(15)
    assert any(event.state == "sampling" for event in rig.planner.story("j").events) == (
        not backlog
    )


@pytest.mark.parametrize(
    ("is_crowded", "tiny", "asked"), [(True, 1 / 16, 8), (False, 1 / 16, 0), (True, 1 / 40, 0)]
)
def test_in_a_crowd_a_tiny_wave_comes_before_the_samples(monkeypatch, is_crowded, tiny, asked):
    monkeypatch.setattr(Prospect, "suits_samples", lambda *_: True)
    monkeypatch.setattr(shard_routes, "TINY_WAVE", tiny)
    rig = WaveRig(monkeypatch, 20, share=0.2)
    if not asked:
        rig.compute = lambda: None
    (rig.crowded() if is_crowded else rig).start()
    assert len(rig.asked("fast") + rig.asked("cheap")) == asked
    for name in ("cheap", "fast") * 2 * bool(asked):
        rig.answer(name)
    assert rig.estimates == [8, 20] * bool(asked)


@pytest.mark.parametrize("backlog", [0, 30])
def test_samples_that_wait_in_long_queues_are_not_given_up_for_a_wave(monkeypatch, backlog):
    monkeypatch.setattr(Prospect, "suits_samples", lambda *_: True)
    rig = WaveRig(monkeypatch, 20, share=0.2)
    rig.backlogs, rig.compute = dict.fromkeys(rig.backlogs, backlog), lambda: None
    rig.start().wait(15)
    assert bool(rig.asked("fast")) == (not backlog)


@pytest.mark.parametrize(("cpu", "is_sampled"), [(0.01, True), (1e4, False), (inf, False)])
def test_a_job_too_narrow_for_samples_tries_pointers_if_they_cost_far_less(
    monkeypatch, cpu, is_sampled
):
    monkeypatch.setattr(shard_routes, "cost_of_pointers", lambda *_: Cost(cpu, 0))
    rig = WaveRig(monkeypatch, inf, share=inf)
    rig.compute = lambda: None
    assert bool(rig.start().asked("fast")) != is_sampled


def test_shards_are_held_back_while_pointers_go_on_reading(monkeypatch):
    monkeypatch.setattr(Prospect, "suits_samples", lambda *_: True)
    rig = WaveRig(monkeypatch, 20, 10**9, share=0.2)
    rig.compute = lambda: None
    stage = rig.start().stage
    for _ in range(30):
        stage._rounds.asked = stage._shared.clock()
        rig.wait(0.4)
    assert not rig.asked("fast")
    rig.wait(15)
    assert rig.asked("fast")


def test_a_wave_that_was_forgone_for_the_samples_follows_if_they_fail(monkeypatch):
    rig = WaveRig(monkeypatch, needs=20)
    plain = rig._estimate

    def hopeful(*args):
        estimate, forecast, run = plain(*args)
        return estimate, forecast._replace(samples=(0.0, 0.0)), run

    monkeypatch.setattr(shard_waves, "estimate_wave", hopeful)
    rig.start()
    for name in "cheap", "fast":
        rig.answer(name)
    texts = [event.text for event in rig.planner.story("j").events]
    assert any(text.startswith("reading samples") for text in texts)
    rig.wait(0.5)
    for name in "cheap", "fast":
        rig.answer(name)
    assert rig.estimates == [8, 20] and rig.last.answer.ready


@pytest.mark.parametrize("found", [(b"winners", 3), None])
def test_the_shards_are_read_once_the_scouts_are_in(monkeypatch, found):
    rig = WaveRig(monkeypatch, inf)
    monkeypatch.setattr(shard_waves, "can_estimate", lambda *_: False)
    rig.load._is_scouted, rig.load._narrowed = lambda _: True, lambda *_: found
    rig.start().answer("fast", without=rig.asked("fast")[:1])
    assert all(order.task.scouts for order in rig.reads("fast") + rig.reads("cheap"))
    for name in "cheap", "fast", "cheap":
        rig.answer(name)
    rig.require_exact()
    assert (rig.reads("fast")[-1].task.program == b"winners") == bool(found)


def with_a_lost_shard(rig):
    shards = rig.load.synopsis.shards
    shards = replace(shards, holders=(("gone", "lost"), *shards.holders[1:]))
    rig.load.synopsis = replace(rig.load.synopsis, shards=shards)
    rig.start()
    for name in ("cheap", "fast") * 2:
        rig.answer(name)
    return rig


def test_a_cheap_job_has_a_wave_if_a_shard_has_lost_its_holders(monkeypatch):
    rig = with_a_lost_shard(WaveRig(monkeypatch, needs=8, rows=10**6))
    assert rig.estimates == [8] and rig.last.answer.ready


@pytest.mark.parametrize("late", [0, 120])
def test_a_job_that_needs_most_shards_is_estimated_without_a_lost_one(monkeypatch, late):
    monkeypatch.setattr(WaveRig, "late", late)
    rig = with_a_lost_shard(WaveRig(monkeypatch, needs=120, share=0.9))
    assert max(rig.estimates, default=0) >= 120 and rig.last.answer.ready


@pytest.mark.parametrize("needs", [127, inf])
def test_all_the_other_shards_are_tried_before_the_files(monkeypatch, needs):
    monkeypatch.setattr(WaveRig, "late", 16)
    rig = with_a_lost_shard(WaveRig(monkeypatch, needs, share=2))
    assert rig.estimates[-1] == 127 and rig.last.answer.ready == (needs == 127)
    rig.wait(0.5)
    rig.scan_all()
    rig.require_exact()


def test_a_job_that_loses_a_shard_on_its_way_is_ready_from_the_others(monkeypatch):
    rig = WaveRig(monkeypatch, needs=100, rows=10**9, share=2, third="fast")
    shards = replace(shards := rig.load.synopsis.shards, holders=(("third",), *shards.holders[1:]))
    rig.load.synopsis = replace(rig.load.synopsis, shards=shards)
    rig.start().answer("cheap")
    assert rig.asked("third") == [0] and not rig.estimates
    with rig.load.installed():
        rig.planner.leave("third")
    rig.wait()
    assert not rig.scans("fast") + rig.scans("cheap")
    for name in ("cheap", "fast") * 3:
        rig.answer(name)
    assert rig.last.answer.ready and not rig.last.scanned
    rig.wait()
    rig.scan_all()
    rig.require_exact()


@pytest.mark.parametrize(
    ("shards_share", "needed", "first_reads", "ends_on_shards"),
    [(0.5, 1, 0, True), (1.0, 1, 0, False), (1.0, 6, 16, False)],
)
def test_ranked_files_take_the_place_of_dear_shards(
    monkeypatch, shards_share, needed, first_reads, ends_on_shards
):
    """Many of them wait for a wave to fail. Cheap shards give the exact answer after all."""
    monkeypatch.setattr(Prospect, "suits_samples", lambda *_: True)
    rig = WaveRig(monkeypatch, inf, share=0.2)
    rig.compute = lambda: None
    stage, order = rig.start().stage, np.arange(8, dtype=np.uint32)
    del rig.compute
    rig.computations.clear()
    rounds = stage._rounds
    rounds._progress = rounds._progress._replace(shards_share=shards_share)
    rounds.is_open, rounds._seen = False, 0
    stage.on_round_end(Ranking(order, np.ones(8) / 8, needed), 0)
    rig.wait()
    assert len(rig.asked("fast") + rig.asked("cheap")) == first_reads
    rig.answer("cheap")
    rig.answer("fast")
    assert not stage.shards.chunks and rig.scans("fast") + rig.scans("cheap")
    stage._publisher.is_ready = True
    stage._heed_readiness()
    rig.wait(1.0)
    assert bool(stage.shards.chunks) == ends_on_shards
    if ends_on_shards:
        rig.answer("cheap")
        rig.answer("fast")
    else:
        rig.scan_all()
    rig.require_exact()


@pytest.mark.parametrize(("is_crowded", "workers"), [(False, 64), (True, 32)])
def test_a_wave_in_a_crowd_calls_few_workers(is_crowded, workers):
    machines = {f"w{n}": Mock(wait=lambda *_: 0.0) for n in range(128)}
    held = {name: list(range(8 * n, 8 * n + 8)) for n, name in enumerate(machines)}
    shards = Mock(total=1024, seconds=lambda _: 0.1, holders=lambda shard: (f"w{shard // 8}",))
    shards.catalog.held = held
    (drawing := Drawing(shards, machines, Random(1), 0.0, False)).draw(64, (), 10, is_crowded)
    assert len(drawing.shares) == workers
    assert len(set().union(*drawing.shares.values())) == 64
