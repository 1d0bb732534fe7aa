"""Graphs of fragments, run by the real scheduler over the real exchange, against DuckDB."""

from collections import Counter
from functools import partial
from itertools import count

import pytest
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.fragments import Input
from foresum.model.messages.exchange import ByHash
from foresum.model.table import Deletes, Logged
from foresum.model.tuning import Tuning
from simulation.exchanges import CUT_SECONDS, Play, keep_every_byte, sessions, sources_of
from tests.exchange.graphs import (
    BOT,
    GATHER,
    SMALL,
    Logs,
    by_id,
    join,
    rows_of,
    scan,
    sort,
    totals,
    true_totals,
    window,
)
from tests.exchange.rig import Rig

TWO_LEVELS = replace(SMALL, most_sources=8, task_bytes=100_000, grain_bytes=20_000)


@pytest.fixture(scope="module")
def logs(tmp_path_factory):
    return Logs(tmp_path_factory.mktemp("logs"))


@pytest.fixture
def rig(tmp_path):
    engine, numbers = Engine(), count()

    def make(job, tuning=SMALL, **options):
        return Rig(engine, tmp_path / str(next(numbers)), job, tuning, **options)

    return make


@pytest.fixture
def check(rig):
    def run(case, tuning=SMALL, **options):
        played = rig(case[0], tuning, **options)
        assert rows_of(played.result()) == case[1]
        return played

    return run


def read_sizes(played):
    return [sum(source.size for source in sources_of(task)) for _, task in played.ran]


@pytest.mark.parametrize("kind", ["INNER", "LEFT", "FULL"])
def test_two_large_tables_join(logs, check, kind):
    assert max(read_sizes(check(join(logs, "views", "clicks", kind)))) < 2.5 * SMALL.task_bytes


def test_a_new_owner_keeps_to_the_same_tasks_on_a_larger_pool(logs, rig, check):
    tuning = replace(SMALL, task_bytes=400_000)
    few, many = (check(window(logs, "views"), tuning, workers=n) for n in (1, 8))
    assert len(few.ran) < len(many.ran)
    played = rig(window(logs, "views")[0], tuning, workers=1)
    for event in [played.join] * 7 + [played.change_owner]:
        played.at(0.5 * few.now, event)
    played.run()
    assert {task.id for _, task in played.ran} == {task.id for _, task in few.ran}


@pytest.mark.parametrize("workers", [1, 4])
def test_a_small_side_is_broadcast_and_the_large_one_does_not_move(logs, check, workers):
    """A worker that has many of the tasks keeps a copy of the small side."""
    played = check(join(logs, "views", "rare"), workers=workers)
    views = [t for _, t in played.ran if t.scan and "views" in t.scan.chunks[0].path]
    assert sum(len(task.scan.chunks) for task in views) == 12
    assert not any(isinstance(task.route, ByHash) for task in views)
    assert all(bool(task.broadcasts) == (workers == 1) for task in views)


def test_nothing_over_the_limit_on_lookups_is_broadcast_by_choice(logs, check):
    job, truth = join(logs, "views", "rare", "INNER", filters=True)
    job.lookup_bytes = 80
    assert not any(task.reads for _, task in check((job, truth)).ran if task.scan)


def test_a_side_that_does_not_fit_in_a_task_is_not_broadcast(logs, check):
    played = check(join(logs, "views", "clicks"), workers=1)
    assert all(isinstance(task.route, ByHash) for _, task in played.ran if task.scan)


def test_a_rare_side_thins_the_large_one_before_it_moves(logs, check):
    tuning = replace(SMALL, most_partitions=4, task_bytes=400_000)
    plain, thinned = (
        sum(read_sizes(check(join(logs, "views", "rare", "RIGHT", filters=filters), tuning)))
        for filters in (False, True)
    )
    assert thinned < plain / 8


@pytest.mark.parametrize("table", ["bots", "nulls"])
def test_no_task_of_a_join_gets_all_of_a_hot_key(logs, check, table):
    played = check(join(logs, table, "clicks", "LEFT" if table == "bots" else "FULL"))
    assert max(read_sizes(played)) < 36_000 * 26 / 4
    assert not played.execution.skew


@pytest.mark.parametrize(("table", "key"), [("bots", BOT), ("nulls", "NULL")])
def test_a_hot_key_that_cannot_be_split_is_named(logs, rig, check, table, key):
    (words,) = check(case := window(logs, table)).execution.skew
    assert f"the key log.id = {key} has 0.9" in words
    with pytest.raises(QueryError, match=f"log.id = {key} .* Filter it out"):
        rig(case[0], replace(SMALL, one_node_bytes=500_000)).run()


@pytest.mark.parametrize("tuning", [SMALL, TWO_LEVELS])
def test_a_sort_is_cut_into_even_ranges(logs, check, tuning):
    played = check(sort(logs, "bots"), tuning)
    assert max(read_sizes(played)) < 400_000


def test_a_sort_whose_keys_are_mostly_equal_ends(logs, check):
    check(sort(logs, "bots", "create_sort_key(id, 'DESC NULLS LAST')"))


def test_a_union_of_tables_meets_by_key_in_two_levels(logs, check):
    played = check(window(logs, "views", "clicks"), TWO_LEVELS, workers=12)
    assert played.seen["most sources"] <= TWO_LEVELS.most_sources


def test_partitions_that_prove_too_large_are_cut_again(logs, check):
    played = check(join(logs, "nulls", "clicks", "FULL"), replace(SMALL, most_partitions=3))
    assert max(read_sizes(played)) < 200_000


@pytest.mark.parametrize(("key", "grouping"), [("n", 1), ("n % 10", 12)])
def test_a_partial_aggregation_is_dropped_if_it_removes_few_rows(logs, check, key, grouping):
    rows, last = f"{key} AS id, 0 AS n, '' AS note FROM t", "SELECT DISTINCT id AS h FROM a"
    first = replace(
        scan(0, "views", by_id()), sql=f"SELECT DISTINCT {rows}", passing_sql=f"SELECT {rows}"
    )
    job = logs.job(first, *totals(1, last, Input("a", (0,), False)))
    truth = true_totals(logs, f"SELECT DISTINCT {key} AS h FROM a", a="views")
    played = check((job, truth), workers=1)
    assert sum("DISTINCT" in task.sql for _, task in played.ran if task.scan) == grouping


def test_a_job_whose_chunks_are_all_pruned_has_an_answer(logs, rig):
    for (job, _), truth in (
        (join(logs, "views", "clicks", "FULL"), [(0, None)]),
        (sort(logs, "views"), []),
    ):
        job.scans = {id: table._replace(chunks=[]) for id, table in job.scans.items()}
        assert rows_of(rig(job).result()) == truth


def test_too_much_for_one_node_is_refused_before_the_scan_ends(logs, rig):
    first, last = totals(1, "SELECT lag(n) OVER (ORDER BY n) AS h FROM a", Input("a", (0,), True))
    first = replace(first, last_resort="a window with no PARTITION BY")
    job = logs.job(scan(0, "views", GATHER), first, last)
    played = rig(job, replace(SMALL, one_node_bytes=300_000), workers=1)
    with pytest.raises(QueryError, match=r"a window with no PARTITION BY must bring over 0\.29 MB"):
        played.run()
    assert len(played.ran) == 3


def test_a_lost_worker_costs_only_what_it_held(logs, rig):
    job, truth = window(logs, "views")
    played, lost = rig(job), {}

    def kill(worker, task):
        if task.reads and not lost:
            lost.update(played.workers[worker].held)
            played.replace(worker)

    played.after_task = kill
    assert rows_of(played.result()) == truth
    times = Counter(task.id for _, task in played.ran)
    assert {id for id, n in times.items() if n > 1} == set(lost)
    assert 0 < len(lost) < 8


def test_an_output_that_nobody_needs_is_not_made_again(logs, rig):
    job = logs.job(
        scan(0, "rare", GATHER), *totals(1, "SELECT 1 AS h FROM a", Input("a", (0,), True))
    )
    played = rig(job)

    def kill_the_scanners(worker, task):
        for name in played.workers.keys() - {worker} if task.reads else ():
            played.replace(name)

    played.after_task = kill_the_scanners
    assert rows_of(played.result()) == [(240, "240")]
    assert played.seen["outputs lost"] == 9
    assert len(played.ran) == 14


def test_a_frozen_holder_is_written_off_before_its_link_closes(logs, rig):
    job, truth = window(logs, "views")
    played = rig(job)
    played.at(0.03, lambda: played.frozen.add("w1"))
    assert rows_of(played.result()) == truth
    assert 3 < played.now < Tuning().planner.give_up


def test_a_damaged_piece_is_made_again(logs, rig):
    job, truth = window(logs, "clicks")
    played = rig(job)

    def damage(worker, task):
        played.after_task = lambda *_: None
        data = bytearray((path := played.pieces(worker).path(task.id)).read_bytes())
        data[len(data) // 2] ^= 1
        path.write_bytes(data)

    played.after_task = damage
    assert rows_of(played.result()) == truth
    assert sum(bool(task.scan) for _, task in played.ran) == 13


def test_rows_that_change_when_they_are_made_again_fail_the_job(logs, rig):
    played = rig(sort(logs, "views", "create_sort_key(random(), 'ASC NULLS LAST')")[0])
    played.at(0.02, played.replace)
    with pytest.raises(QueryError, match="gave other rows"):
        played.run()


def test_a_new_owner_takes_over_what_the_workers_hold(logs, rig, check):
    calm = check(case := join(logs, "bots", "clicks"), TWO_LEVELS)
    played = rig(case[0], TWO_LEVELS)
    played.at(0.8 * calm.now, played.change_owner)
    assert rows_of(played.result()) == case[1]
    assert len(played.ran) == len(calm.ran)


def test_workers_that_hash_differently_give_no_answer(logs, rig, monkeypatch):
    ways = count(1)
    monkeypatch.setattr("foresum.exchange.routing.hashing_of", lambda _: next(ways))
    with pytest.raises(QueryError, match="hash keys differently"):
        rig(join(logs, "views", "clicks")[0]).result()


def _of_each_chunk(**changes):
    return lambda scan: scan._replace(chunks=[replace(each, **changes) for each in scan.chunks])


@pytest.mark.parametrize(
    ("change", "is_same"),
    [
        (lambda scan: scan._replace(version="next"), False),
        (_of_each_chunk(id=99), False),
        (_of_each_chunk(logged=Logged("", (), (Deletes("", 0, inline=b"rows"),))), False),
        (_of_each_chunk(inodes=(7,), wanted=2), True),
    ],
)
def test_an_output_is_named_by_all_that_settles_its_rows(change, is_same):
    jobs, names = (sessions(4, 64), sessions(4, 64)), []
    jobs[1].scans = {id: change(scan) for id, scan in jobs[1].scans.items()}
    for job in jobs:
        (played := Play(job, 2, keep_every_byte, Tuning())).run()
        names.append({task.id for _, task in played.ran})
    assert names[0] == names[1] if is_same else names[0].isdisjoint(names[1])


CASES = [
    partial(join, left="bots", right="clicks"),
    partial(join, left="nulls", right="clicks", kind="FULL"),
    partial(join, left="clicks", right="rare"),
    partial(join, left="clicks", right="rare", kind="RIGHT", filters=True),
    partial(sort, table="clicks"),
    lambda logs: window(logs, "bots"),
]


@pytest.mark.parametrize("seed", range(12))
def test_answers_are_right_while_workers_and_owners_are_lost(logs, rig, seed):
    job, truth = CASES[seed % len(CASES)](logs)
    played = rig(job, TWO_LEVELS if seed // len(CASES) % 2 else SMALL, workers=8, seed=seed)
    played.every(0.04, played.replace)
    played.at(played.random.uniform(0, 0.3), played.change_owner)
    assert rows_of(played.result()) == truth
    assert played.seen["outputs lost"]


def modelled(workers, chunks, loss_gap=0.0, seed=0):
    played = Play(sessions(chunks, 64), workers, keep_every_byte, Tuning(), seed)
    if loss_gap:
        played.every(loss_gap, played.replace)
    played.run()
    return played


def test_fetches_grow_far_slower_than_the_square_of_a_table():
    small, large = modelled(40, 400).seen, modelled(160, 1600).seen
    assert large["fetches"] < 9 * small["fetches"]
    assert large["fetches"] < 1600**2 / 20


@pytest.fixture(scope="module")
def slowdowns():
    """By seed, as one of forty workers is lost every 0.6 s."""
    return [modelled(40, 800, 0.6, n).now / modelled(40, 800, 0, n).now for n in range(4)]


@pytest.mark.xfail(strict=True, reason="outputs are copied too late to outlive their workers")
def test_steady_losses_cost_under_half_more(slowdowns):
    assert max(slowdowns) < 1.5


def test_steady_losses_do_not_stall_the_scheduler(slowdowns):
    assert max(slowdowns) < 4


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("is_replicated", [False, True])
@pytest.mark.parametrize(("workers", "chunks"), [(2, 8), (4, 16), (8, 64)])
def test_a_worker_cut_off_from_its_peers_costs_one_failed_fetch(
    workers, chunks, is_replicated, seed
):
    job = sessions(chunks, 64)
    if is_replicated:
        files = job.scans[0].chunks
        files[:] = (
            replace(c, holders=(f"w{c.id % workers}", f"w{(c.id + 1) % workers}")) for c in files
        )
    play = Play(job, workers, keep_every_byte, Tuning(), seed)
    play.cut.add("w0")
    play.run(seconds=2 * CUT_SECONDS)


def test_a_cut_off_worker_that_has_all_the_files_does_the_job_alone():
    job = sessions(40, 256)
    files = job.scans[0].chunks
    files[:] = (replace(chunk, holders=("w0",)) for chunk in files)
    play = Play(job, 4, keep_every_byte, Tuning())
    play.cut.add("w0")
    play.run()
    assert {worker for worker, task in play.ran if sources_of(task)} == {"w0"}
