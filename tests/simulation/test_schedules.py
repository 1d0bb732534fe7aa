import os
import subprocess
import sys
from collections import Counter
from dataclasses import replace

import pytest

from foresum.model.messages.tasks import BlockProbe
from foresum.planner import Inputs
from foresum.planner.cells.delegated import DelegatedRead
from simulation import schedule
from simulation.counting import Counting
from simulation.faults import FAULTS, GROUP_FAULTS
from simulation.plants import HOLD_PLANTS, PLANTS
from simulation.schedule import REAL_EVERY, play

COUNTING_SEEDS = [seed for seed in range(5000) if seed % REAL_EVERY]
LARGE_HELD_RUNS = {"rows": 600_000, "groups": 10**7, "needs": None}
RARE = [
    "a chunk was reported twice",
    "a commit applied after its timeout",
    "a gather lacked a run",
    "a gathered run was held",
    "a gathered run was of some partitions",
    "a gathered run was sent",
    "a gathered run was thinned",
    "a job changed owner",
    "a job ended failed",
    "a job ended stopped",
    "a pack was lacking",
    "a reduce lacked a run",
    "a reduce was found or copied",
    "a run was found or copied",
    "a write was fenced",
    "a write was refused",
    "an attempt outlived its call",
    "an owner was fenced",
]


def reshape(monkeypatch, **shape):
    """Give every job this shape, to meet what ordinary schedules meet once in thousands."""
    usual = schedule._query
    monkeypatch.setattr(schedule, "_query", lambda *draw: replace(usual(*draw), **shape))


def test_no_schedule_breaks_an_invariant_and_every_fault_is_met(monkeypatch):
    outcomes = [play(seed) for seed in [*COUNTING_SEEDS[:500], 1842]]
    monkeypatch.setattr(Counting, "most_inline", 0)  # so that small runs are gathered
    outcomes += [play(seed) for seed in COUNTING_SEEDS[:30]]
    assert {o.seed: o.problem for o in outcomes if o.problem} == {}
    seen = sum((outcome.seen for outcome in outcomes), Counter())
    assert [what for what in [*RARE, *(f.__name__ for f in FAULTS)] if not seen[what]] == []


def test_no_schedule_breaks_an_invariant_when_chunks_are_pruned_late():
    outcomes = [play(seed, covered=True) for seed in COUNTING_SEEDS[:250]]
    assert {o.seed: o.problem for o in outcomes if o.problem} == {}


def test_no_schedule_breaks_an_invariant_when_deeper_reads_are_deferred():
    outcomes = [play(seed, cheap=True) for seed in COUNTING_SEEDS[:100]]
    assert {o.seed: o.problem for o in outcomes if o.problem} == {}


def test_no_schedule_breaks_an_invariant_in_a_pool_with_groups():
    seeds = [*range(120), 200, 300, 1185, 1234]
    outcomes = [play(seed, grouped=True, covered=seed % 5 == 4) for seed in seeds]
    assert {o.seed: o.problem for o in outcomes if o.problem} == {}
    seen = sum((outcome.seen for outcome in outcomes), Counter())
    sent = [f"a group sent {kind}" for kind in ("Scanned", "Measured", "Released", "Failed")]
    wanted = [*sent, "a group handed back Released", *(f.__name__ for f in GROUP_FAULTS)]
    assert [what for what in wanted if not seen[what]] == []


def test_each_row_group_that_pointers_choose_is_settled_once_in_a_pool_with_groups(monkeypatch):
    begin, delegated = DelegatedRead.__init__, set()

    def watched(read, site, order, shares):
        delegated.add(type(order.task))
        begin(read, site, order, shares)

    monkeypatch.setattr(DelegatedRead, "__init__", watched)
    outcomes = [play(seed, grouped=True, pointed=True) for seed in COUNTING_SEEDS[:25]]
    assert {o.seed: o.problem for o in outcomes if o.problem} == {}
    assert BlockProbe in delegated


def test_no_schedule_breaks_an_invariant_when_chunks_are_counted_from_shards():
    outcomes = [play(seed, sharded=True, grouped=seed % 8 == 0) for seed in COUNTING_SEEDS[:200]]
    assert {o.seed: o.problem for o in outcomes if o.problem} == {}
    seen = sum((outcome.seen for outcome in outcomes), Counter())
    wanted = "a shard was lacking", "an answer came from files instead", "a reduce lacked a run"
    assert [what for what in wanted if not seen[what]] == []
    assert seen["an answer came from shards"] > 150


def test_no_schedule_breaks_an_invariant_when_records_wait_for_answers():
    outcomes = [play(seed, held=True) for seed in COUNTING_SEEDS[:250]]
    assert {o.seed: o.problem for o in outcomes if o.problem} == {}
    assert sum(o.seen["a job was recorded with its answer"] for o in outcomes) > 75


@pytest.mark.parametrize("bug", HOLD_PLANTS)
def test_a_planted_bug_in_a_job_that_is_held_is_caught(bug):
    seeds = [327, 364, 556, *COUNTING_SEEDS]  # a replaced answer shows in only one schedule in 200
    with HOLD_PLANTS[bug].planted():
        seed = next(seed for seed in seeds if play(seed, held=True).problem)
    assert play(seed, held=True).problem is None


def test_real_snapshots_match_duckdb_under_faults():
    outcomes = [play(seed * REAL_EVERY) for seed in range(15)]
    assert {o.seed: o.problem for o in outcomes if o.problem} == {}


@pytest.mark.parametrize("bug", PLANTS)
def test_a_planted_bug_is_caught(bug, monkeypatch):
    if "brackets" in bug:
        reshape(monkeypatch, has_quantile=True, **LARGE_HELD_RUNS)
    elif "beside its parts" in bug:
        monkeypatch.setattr(Counting, "most_inline", 0)  # so that small runs are gathered
    elif "taken over" in bug:
        reshape(monkeypatch, **LARGE_HELD_RUNS)
    with PLANTS[bug].planted():
        seed = next(seed for seed in COUNTING_SEEDS if play(seed).problem)
    assert play(seed).problem is None


@pytest.mark.parametrize(
    ("call", "seeds"),
    [
        ("play(seed, traced=True)", 80),
        ("play(seed, traced=True, sharded=True, grouped=True)", 13),
        ("play_repairs(seed, traced=True)", 9),
    ],
)
def test_a_seed_gives_one_trace_whatever_the_hash_order(call, seeds):
    script = f"""
import zlib
from simulation.repairs import play_repairs
from simulation.schedule import play
for seed in range(1, {seeds}):
    outcome = {call}
    assert outcome.problem is None
    print(zlib.crc32(str(outcome.trace).encode()))
"""

    def digests(hash_seed: str) -> bytes:
        env = os.environ | {"PYTHONHASHSEED": hash_seed}
        return subprocess.check_output([sys.executable, "-c", script], env=env)

    assert digests("1") == digests("2")


@pytest.mark.parametrize("seconds", [600, 86_400])
def test_a_job_that_a_clock_makes_seem_old_still_ends(monkeypatch, seconds):
    def aged(job, *rest):
        *rest, age, spent = rest
        return Inputs(job, *rest, age if job.request.deadline else age + seconds, spent)

    monkeypatch.setattr("foresum.planner.process.server.Inputs", aged)
    outcomes = [play(seed) for seed in COUNTING_SEEDS[:100]]
    assert {o.seed: o.problem for o in outcomes if o.problem} == {}
