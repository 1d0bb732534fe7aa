"""A job that counts from shards, with workers that the test plays."""

from collections import Counter
from unittest.mock import Mock

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.estimate import Estimate
from foresum.model.codec import ChunkSet
from foresum.model.job import Request
from foresum.model.messages.control import Conclude
from foresum.model.messages.tasks import (
    Assign,
    Failed,
    Held,
    Measured,
    Reduce,
    Reduced,
    ShardRead,
    ShardsCounted,
)
from foresum.model.plan import Aggregate
from foresum.model.snapshot import Answer
from foresum.model.synopses.shards import Facts, Sharding, Shards, Span, tabulate
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Column, Layout
from foresum.model.units import units_of
from simulation.cluster import layer_of
from simulation.counting import Cells, Query
from tests.planner.rig import KEY, Rig


class ShardRig(Rig):
    def __init__(self, holders, chunks=8, unsharded=0, rows=10**8, **workers):
        super().__init__(chunks, **workers)
        table, sharding = self.load.table, Sharding("g", None, len(holders).bit_length() - 1)
        span = Span("s", ChunkSet(range(chunks - unsharded)), (), rows=rows)
        shards = Shards(sharding, (span,), tuple(holders), tabulate([Facts()] * len(holders)))
        self.load.synopsis = Synopsis(table.summaries, shards=shards)

    @property
    def stage(self):
        return self.planner.jobs[KEY].output

    def reads(self, name):
        orders = [order for to, order in self.sent if to == name and isinstance(order, Assign)]
        return [order for order in orders if isinstance(order.task, ShardRead)]

    def shares(self, name):
        return [order.task.shards for order in self.reads(name)]

    def count(self, name, read=-1, without=(), is_held=False, seconds=0.0):
        order, plan = self.reads(name)[read], self.stage.plan
        shards = [shard for shard in order.task.shards if shard not in without]
        runs = [self.load.count_shards(plan, order.task, shards)] if shards else []
        seconds = seconds or order.task.rows * 1e-9
        outcome = ShardsCounted(runs, job=KEY, number=order.number, seconds=seconds)
        if is_held:
            outcome = replace(outcome, runs=[], held=[self.load.hold(None, runs[0], name)])
        self.report(name, outcome)

    def scan_all(self):
        for name in self.planner.pool.machines:
            for task, chunks in enumerate(self.assignments(name)):
                self.scanned(name, chunks, task)

    def require_exact(self):
        self.wait()
        assert self.last.exact and self.last.scanned == self.load.table.everything
        self.load.verify("q", self.last)


def pair(**options):
    return ShardRig([("a", "b")] * 4, a="fast", b="fast", **options)


def test_each_worker_gets_one_call_and_the_snapshot_lists_the_shards():
    rig = pair().start()
    assert rig.shares("a") == [[0, 2]] and rig.shares("b") == [[1, 3]]
    rig.count("a")
    rig.count("b")
    rig.require_exact()
    assert list(rig.last.shards.counted) == [0, 1, 2, 3]
    assert rig.last.shards.chunks == rig.last.laid == rig.last.scanned
    assert not rig.scans("a") + rig.scans("b")
    assert set(rig.planner.story("j").chunks["state"].to_pylist()) == {"scanned"}


def test_new_files_are_scanned_beside_the_shards():
    rig = pair(unsharded=2).start()
    assert sorted(c for name in "ab" for own in rig.assignments(name) for c in own) == [6, 7]
    rig.count("a")
    rig.count("b")
    rig.scan_all()
    rig.require_exact()
    assert list(rig.last.laid) == list(range(6))


def test_urgent_work_follows_speed_and_the_rest_leans_to_the_cheap_holder():
    def on_cheap(is_urgent):
        rig = ShardRig([("a", "b")] * 64, rows=10**9, a="fast", b="cheap").start()
        rig.stage.dispatcher.is_urgent, shards = is_urgent, rig.stage.shards
        shards.cancel()
        return len(shards._place(range(64), rig.planner.pool.machines, rig.now).assignments["b"])

    assert on_cheap(True) == 8
    assert on_cheap(False) == 20


def test_a_busy_holder_is_passed_over():
    rig = pair()
    rig.backlogs["a"] = 5.0
    rig.report("a")
    rig.planner.pool.machines["a"].users = 9
    assert rig.start().shares("b") and not rig.shares("a")


def test_a_late_read_is_hedged_within_tens_of_milliseconds_and_counts_once():
    rig = pair(rows=10**6)
    rig.wait = lambda seconds=0.01: Rig.wait(rig, min(seconds, 0.005))
    rig.start().count("a")
    while len(rig.reads("a")) == 1:
        rig.wait()
    assert rig.now < 0.07 and rig.shares("a")[1] == [1, 3]
    rig.count("a")
    rig.count("b")
    rig.require_exact()


def test_nothing_is_hedged_once_the_budget_is_spent():
    rig = pair().start()
    rig.planner.pool.duplicates.spend(1000)
    rig.count("a")
    rig.wait(0.45)
    assert len(rig.reads("a")) == 1


def test_a_damaged_segment_is_read_from_the_other_copy():
    rig = pair().start()
    rig.count("b")
    rig.count("a", without=[2])
    assert rig.shares("b")[1:] == [[2]]
    rig.count("b")
    rig.require_exact()
    assert rig.last.shards


@pytest.mark.parametrize("cause", ["damage", "failure", "query"])
def test_with_neither_copy_the_files_are_scanned_at_once(cause):
    rig = pair().start()
    rig.count("b")
    for name in "a" if cause == "query" else "ab":
        if cause == "damage":
            rig.count(name, without=[2])
        else:
            kind, number = cause.replace("failure", "internal"), rig.reads(name)[-1].number
            rig.report(name, Failed(kind, "no", job=KEY, number=number))
    rig.wait()
    rig.scan_all()
    rig.require_exact()
    assert not (rig.last.shards or rig.last.laid)


def test_a_silent_sole_holder_is_awaited_only_as_long_as_the_files_would_take():
    rig = ShardRig([("a",), ("b",)], chunks=40, a="fast", b="fast").start()
    rig.count("a")
    rig.wait(1.2, silent="b")
    assert not rig.scans("a")
    rig.wait(1.0, silent="b")
    rig.scan_all()
    rig.require_exact()


def test_state_that_is_lost_with_the_last_copy_while_finishing_is_all_made_again():
    rig = ShardRig([("a",), ("b",)], a="fast", b="fast").start()
    rig.count("a")
    rig.count("b", is_held=True)
    rig.wait()
    assert rig.stage.life.is_in("finishing")
    with rig.load.installed():
        rig.planner.leave("b")
    rig.wait()
    rig.scan_all()
    rig.require_exact()


def _reducing():
    rig = pair()
    rig.load.queries["q"] = Query(needs=None, rows=10**7, groups=10**9)
    rig.start()
    for name in "ab":
        rig.count(name, is_held=True)
    rig.wait()
    assert rig.stage.finishing.reduction.stages
    return rig


def _reduces(rig):
    orders = [(to, order) for to, order in rig.sent if isinstance(order, Assign)]
    return [(to, order) for to, order in orders if isinstance(order.task, Reduce)]


def test_no_partition_is_kept_that_rests_on_a_lost_read_of_shards():
    rig = _reducing()
    order = next(order for to, order in _reduces(rig) if to == "a")
    rig.report("a", Reduced(pa.table({}), job=KEY, number=order.number))
    assert rig.stage.finishing.reduction.outcomes(0)
    with rig.load.installed():
        rig.planner.leave("b")
    rig.wait()
    rig.count("a", is_held=True)
    rig.wait()
    assert rig.stage.shards.is_done and not rig.stage.finishing.reduction.outcomes(0)


def test_no_reduce_of_shards_is_left_for_the_next_owner():
    assert {order.task.lineage for _, order in _reduces(_reducing())} == {""}


@pytest.mark.parametrize(("rest", "is_taken"), [("", True), ("ORDER BY 2 DESC LIMIT 3", False)])
def test_a_new_owner_takes_no_run_that_scouts_may_have_narrowed(rest, is_taken):
    layout = Layout("parquet", (Column("k", "BIGINT"), Column("x", "BIGINT")))
    asked = Request(f"SELECT k, max(x) FROM t GROUP BY k {rest}")
    shards = pair().start().stage.shards
    shards._context = Mock(plan=compile_query(Engine(), asked, "t", layout, {}, 0.0))
    assert shards.adopt(Held("run", "a", units_of([0]), 1)) == is_taken


def test_a_job_reads_no_more_shards_than_its_money_covers():
    price = 0.1 * 8 / 3600
    rig = ShardRig([("a", "b")] * 16, a="fast", b="fast").start(max_cost=6.5 * price)
    answered = Counter()
    while KEY in rig.planner.jobs and rig.now < 5:
        for name in "ab":
            for read in range(answered[name], len(rig.reads(name))):
                answered[name], count = read + 1, len(rig.shares(name)[read])
                rig.planner.jobs[KEY].charge(count * price)
                rig.count(name, read, seconds=0.1 * count)
        rig.wait()
    assert sum(len(share) for name in "ab" for share in rig.shares(name)) == 6
    [end] = [o for o in rig.told if isinstance(o, Conclude) and o.state == "stopped"]
    assert "max_cost" in end.message and "6 of 16 shards" in end.message


def test_a_job_that_cannot_pay_for_the_shards_reads_samples_first():
    rig = ShardRig([("a", "b")] * 64, rows=10**10, a="fast", b="fast")
    packs = [replace(pack, holders=("a",)) for pack in layer_of(rig.load.table, 0, 1, 1000)]
    rig.load.synopsis, rig.load.queries["q"] = replace(rig.load.synopsis, packs=packs), Query()
    rig.start(max_cost=1e-6)
    [order] = [order for _, order in rig.sent if isinstance(order, Assign)]
    moments = rig.load.measure(rig.stage.plan, order.task)
    rig.report("a", Measured(moments, job=KEY, number=order.number))
    rig.wait()
    assert rig.last.answer.ready and not rig.last.shards


def test_files_are_scanned_though_the_state_so_far_is_not_worth_a_round():
    rig = pair(chunks=40, unsharded=20)
    rig.load.queries["q"] = Query(needs=None, rows=5000, groups=10**6)
    usual = rig.load.compile
    rig.load.compile = lambda *asked: replace(usual(*asked), outer="")
    rig.start().count("a")
    rig.count("b")
    rig.wait()
    rig.scan_all()
    rig.require_exact()


@pytest.mark.parametrize("function", ["count", "count_distinct"])
def test_only_a_distinct_count_is_estimated_before_its_shards_are_in(function):
    rig, call = pair(chunks=400, unsharded=200), Aggregate(function, "1", "INTEGER", "BIGINT")
    rig.load.queries["q"] = Query()
    usual = rig.load.compile
    rig.load.compile = lambda *asked: replace(usual(*asked), aggregates=(call,))
    assert rig.start().stage.life.is_in("direct") == (function == "count")


def test_a_chunk_that_is_pruned_during_a_wave_is_not_also_sampled():
    rig = pair(rows=10**10)
    rig.load.queries["q"] = Query(needs=0)
    rig.start()
    with rig.load.installed():
        rig.stage.on_pruned(ChunkSet([0, 1]))
        estimate = Estimate(Answer(Cells([]), [], True), rig.stage.shards.chunks, b"", False, 1)
        rig.stage.on_estimate(estimate, units_of([3]), None)
    assert (list(rig.last.pruned), list(rig.last.sampled)) == ([0, 1], [2, 3, 4, 5, 6, 7])
    assert list(rig.last.shards.counted) == [3]
