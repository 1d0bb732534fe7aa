"""One schedule: a seed draws a small cluster, a few jobs and some faults, and it is played out.

Each schedule uses only a few kinds of fault, so that those meet each other often. Faults come
while work is under way, and some are aimed at the moment that a job gathers or reduces.
"""

import dataclasses
import random
import traceback
from collections import Counter
from collections.abc import Callable
from typing import Any, NamedTuple

from msgspec.structs import replace

from foresum.model.job import Request
from foresum.model.machine import CLASSES
from foresum.model.messages.tasks import Stage
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.tuning import CellTuning, PlannerTuning, StateTuning, Tuning
from simulation.cluster import Cluster, layer_of, table_of
from simulation.counting import Counting, Query
from simulation.faults import FAULTS, GROUP_FAULTS, kill_worker, lose_shard
from simulation.real import QUERIES, Real
from simulation.sharding import shards_of
from simulation.tables import Tables
from simulation.workers import Machine
from simulation.workload import Workload
from simulation.world import World

REAL_EVERY = 100
"""One seed in this many runs DuckDB."""
PARTITIONS = 4
FETCH_ROWS = (0, 2_000, 1_000_000)
"""Taken in turn, so that partitions are reduced both alone and together."""
FEW_HOLDERS = (0, 0, 0, 64, 64, 64)
"""Likewise, so that half the schedules gather their held runs."""
GATHER_BYTES = (64 << 20, 64 << 20, 4 << 20, 500)
"""So that a group is merged by one of its members, or by several."""
STAGES: tuple[tuple[Stage, ...], ...] = (("finish",),) * 3 + (
    ("total", "finish"),
    ("total", "finish", "answer"),
)
"""Also taken in turn. One job in seven has a quantile."""
BURSTS = (32, 32, 32, 32, 32, 32, 32, 1, 1, 2, 2)
"""So that some schedules spread their planning over many steps, as a large pool does."""
DURATIONS = (0.05, 0.05, 0.3, 0.3, 1.0, 1.0, 1.0, 2.5, 2.5, 13.0)
SETTLE_SECONDS = 120.0
"""The seconds after the last fault within which every job must end."""


class Outcome(NamedTuple):
    seed: int
    problem: str | None
    steps: int
    seen: Counter[str]
    trace: list[str]


def play(
    seed: int,
    *,
    traced: bool = False,
    covered: bool = False,
    grouped: bool = False,
    cheap: bool = False,
    sharded: bool = False,
    held: bool = False,
    pointed: bool = False,
) -> Outcome:
    """If `covered`, each job has chunks that it can prune only after its first read.

    If `grouped`, the pool has groups and merge trees, and the faults are also aimed at those.
    If `cheap`, jobs defer their deeper reads. If `sharded`, most chunks are counted from shards.
    If `held`, jobs give no early answers, and their records wait for their exact ones.
    If `pointed`, they read waves of row groups after their samples.
    """
    world, problem = World(seed), None
    world.trace = [] if traced else None
    chance = world.random
    kinds = chance.choices(
        list(CLASSES.values()), k=chance.randint(6, 12) if grouped else chance.randint(1, 5)
    )
    machines = [Machine(f"w{n}", kind) for n, kind in enumerate(kinds)]
    load, queries = _workload(seed, chance, [m.name for m in machines], 4 if grouped else 1)
    if covered and isinstance(load, Counting):
        for sql, query in load.queries.items():
            pruned = chance.randint(1, len(load.table.chunks))
            load.queries[sql] = dataclasses.replace(query, pruned=pruned, is_covered=True)
    if cheap:
        _reshape(load, depth=1, is_cheap=True)
    if pointed:
        _reshape(load, waves=1 + seed % 3)
    if held and isinstance(load, Counting):
        for sql, query in load.queries.items():
            load.queries[sql] = dataclasses.replace(query, cpu=query.cpu / 10, needs=None)
        load.synopsis = None
    lap, turn = divmod(seed, len(FEW_HOLDERS))
    state = StateTuning(
        least_partitions=PARTITIONS,
        most_partitions=PARTITIONS,
        fetch_rows=FETCH_ROWS[seed % len(FETCH_ROWS)],
        few_holders=FEW_HOLDERS[turn],
        many_holders=0,
        task_bytes=GATHER_BYTES[lap % len(GATHER_BYTES)],
    )
    world.tuning = replace(world.tuning, state=state)
    if grouped:
        world.tuning = _with_groups(world.tuning, chance)
    burst = BURSTS[seed % len(BURSTS)]
    planner = replace(world.tuning.planner, burst=burst, placed_chunks=burst**2)
    world.tuning = replace(world.tuning, planner=planner)
    if grouped and isinstance(load, Counting) and not covered and seed % 3 == 0:
        _add_rollup(load, chance, [machine.name for machine in machines])
    faults = [*FAULTS, *GROUP_FAULTS * 3] if grouped else FAULTS
    if sharded and isinstance(load, Counting):
        shards = shards_of(load.table, chance, [machine.name for machine in machines])
        load.synopsis = replace(load.synopsis or Synopsis(load.table.summaries), shards=shards)
        faults = [*faults, *[lose_shard, kill_worker] * 3]
    tables = Tables(seed, world.trace)
    try:
        with load.installed():
            cluster = Cluster(
                world, load, machines, *chance.choice([(1, 1), (1, 2), (2, 1), (3, 1)])
            )
            if held:
                cluster.hold_seconds = chance.choice([0.2, 1.0, 3.0])
            if grouped:
                world.run(1.0)
            for sql in queries:
                cluster.submit(_request(chance, sql), chance.choice("ab"), chance.uniform(0, 0.3))
            _disturb(cluster, faults)
            cluster.settle(SETTLE_SECONDS)
        tables.play()
    except Exception as error:
        problem = f"{type(error).__name__}: {error}"
        world.log(traceback.format_exc())
    steps, seen = world.steps + tables.world.steps, world.seen + tables.world.seen
    return Outcome(seed, problem, steps, seen, world.trace or [])


def _reshape(load: Workload, **shape: Any) -> None:
    if isinstance(load, Counting):
        for sql, query in load.queries.items():
            load.queries[sql] = dataclasses.replace(query, **shape)


def _add_rollup(load: Counting, chance: random.Random, names: list[str]) -> None:
    """Every job reads it. It may lack the last chunks."""
    packs = layer_of(load.table, 0, 12, 50_000)[: chance.choice([10, 12])]
    holders = (tuple(chance.sample(names, 2)) for _ in packs)
    load.rollup = [replace(p, id=f"rollup-{p.id}", holders=next(holders)) for p in packs]
    for sql, query in load.queries.items():
        load.queries[sql] = dataclasses.replace(query, pruned=0, is_rolled=True)


def _with_groups(tuning: Tuning, chance: random.Random) -> Tuning:
    """Results are sent or held, and merged in one step or in several."""
    rows, size = chance.choice([0, 400_000]), chance.choice([100, 16 << 20])
    cells = CellTuning(size=3, least_cells=2, member_rows=chance.choice([0, 4_000]))
    planner = PlannerTuning(few_senders=2, job_rows=rows or 30, merge_bytes=size)
    return replace(tuning, planner=planner, cells=cells)


def _workload(
    seed: int, chance: random.Random, names: list[str], scale: int
) -> tuple[Workload, list[str]]:
    copies, jobs = chance.choice([0, 0, 1, 2, 2]), chance.choice([1, 1, 2, 3])
    is_warm = chance.random() < 0.75

    def holders(count: int = copies) -> tuple[str, ...]:
        return tuple(chance.sample(names, min(count, len(names))))

    if seed % REAL_EVERY == 0:
        return Real(holders, is_warm, chance.random() < 0.5), chance.choices(QUERIES, k=jobs)
    count = chance.randint(1, 20 * scale)
    table = table_of([chance.choice([8, 64, 64, 128]) * 10**6 for _ in range(count)], holders)
    packs = layer_of(table, 0, 2 * scale, 50_000) + layer_of(table, 1, 3 * scale, 300_000)
    synopsis = Synopsis(table.summaries, None, [replace(p, holders=holders(2)) for p in packs])
    queries = {f"q{n}": _query(chance, count, seed + n) for n in range(jobs)}
    return Counting(table, synopsis if is_warm else None, queries), list(queries)


def _query(chance: random.Random, chunks: int, turn: int) -> Query:
    rows, groups = chance.choice([(10, 10), (10, 10), (90_000, 10**7), (600_000, 10**7)])
    return Query(
        cpu=chance.choice([0.01, 0.025, 0.1]),
        depth=chance.randint(0, 1),
        needs=chance.choice([0, 1, chunks // 4, chunks // 2, None]),
        rows=rows,
        groups=groups,
        pruned=chance.choice([0, 0, chance.randint(0, chunks)]),
        rereads=chance.random() < 0.5,
        stages=STAGES[turn % len(STAGES)],
        has_quantile=turn % 7 == 0,
        is_scouted=turn % 5 == 3,
    )


def _request(chance: random.Random, sql: str) -> Request:
    return Request(
        sql,
        error=0.2,
        stop_when_ready=chance.random() < 0.1,
        deadline=chance.uniform(0.1, 5) if chance.random() < 0.1 else None,
        max_cost=chance.uniform(1e-4, 3e-3) if chance.random() < 0.1 else None,
    )


def _disturb(cluster: Cluster, faults: list[Callable[[Cluster, float], None]]) -> None:
    """Returns once the last fault has mended, or no job is left to suffer from it."""
    world, chance = cluster.world, cluster.world.random
    kinds, gap = chance.sample(faults, chance.randint(1, 5)), chance.choice([0.05, 0.15, 0.5])
    mended = 0.0
    for _ in range(chance.randint(1, 10)):
        is_aimed, due = chance.random() < 0.5, world.now + chance.expovariate(1 / gap)
        world.run(due)
        while is_aimed and _is_holding(cluster) and world.now < due + 2:
            world.run(world.now + 0.01)
        if not cluster.unfinished():
            break
        fault, seconds = chance.choice(kinds), chance.choice(DURATIONS)
        world.note(fault.__name__, seconds)
        fault(cluster, seconds)
        mended = max(mended, world.now + seconds)
    while cluster.unfinished() and world.now < mended:
        world.run(world.now + 0.25)


def _is_holding(cluster: Cluster) -> bool:
    """Whether some job has held runs, and none is gathering or reducing."""
    planners = [cluster.world.nodes[name].planner for name in cluster.planners]
    jobs = [job.output for planner in planners for job in planner.jobs.values()]
    folds = (s for j in jobs for s in (j.finishing.gathering, *j.finishing.reduction.stages))
    is_folding = any(each.attempts for each in folds)
    return any(j.accumulator.held for j in jobs) and not is_folding
