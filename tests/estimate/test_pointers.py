"""Sampled rows choose the row groups to read, and the bounds hold however rows are bunched."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from foresum import native
from foresum.bench.calibration import Bench, misses_too_often
from foresum.bench.calibration_cases import SUITES
from foresum.compiler import compile_query
from foresum.estimate import gamma
from foresum.estimate.estimator import Basis
from foresum.estimate.pointers import Pointing, frame, guesses, measure, pointers
from foresum.estimate.pointers.fit import Aims, Blocks, Fit
from foresum.estimate.pointers.guesses import Guesses, guess
from foresum.estimate.pointers.outlook import cost_of_pointers
from foresum.estimate.terms import terms_of
from foresum.model.codec import ChunkSet, decode, encode
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.model.messages.tasks import BlockProbe, Read
from foresum.model.synopses.synopsis import Synopsis
from foresum.scan import kernel
from foresum.synopses.local import build_here
from foresum.synopses.samples import Sizes, draw, packfile
from foresum.tables import survey_here
from tests.estimate.expressions import Writer, check
from tests.estimate.test_expressions import Shop
from tests.waiting import eventually

STEADY, GROUPS, SIGNED = "count: steady", "groups", "negative sum"
CASES = [STEADY, GROUPS, SIGNED, "count: brief", "count: many bursts", "ratio of unlike cells"]
CASES += [UNEVEN := "sum in uneven files"]


@pytest.fixture(scope="module")
def bench(tmp_path_factory):
    SUITES["bursts"].write(folder := tmp_path_factory.mktemp("bursts"))
    return Bench("bursts", folder, CASES)


@pytest.fixture(scope="module")
def synopsis(bench):
    return bench.synopsis("pointed", 0)


def estimator_of(bench, synopsis, name, seed=0):
    estimator = bench.jobs[name].estimator(synopsis, seed)
    estimator.pointers.is_thrifty = False
    return estimator


def play(job, estimator, moments=None, scanned=()):
    """The last estimate that reads alone can give. `moments` gives None for a task that is lost."""
    run = job.run(list(scanned))
    while True:
        while tasks := estimator.wants(run.chunks):
            for part in (part for task in tasks for part in parts_of(task)):
                found = (moments or job.moments)(part)
                estimator.lose(part) if found is None else estimator.receive(part, found)
        if not (estimate := estimator.estimate(run)).deepen:
            return estimate


def parts_of(task):
    if isinstance(task, BlockProbe):
        return [task.part(own) for own in (task.chunks[:1], task.chunks[1:]) if own]
    return [replace(task, packs=[pack]) for pack in task.packs]


def test_narrow_cells_are_ready_from_few_row_groups(bench, synopsis):
    trials = [bench.trial(case, "pointed", synopsis, 0) for case in bench.cases]
    assert all(0 < trial.ready.scanned < 0.4 for trial in trials)
    assert not misses_too_often([trial.ready for trial in trials])


@pytest.mark.parametrize("scanned", [(), (3, 7, 11)])
def test_an_estimate_is_made_again_from_its_basis(bench, synopsis, scanned):
    job = bench.jobs[GROUPS]
    first = play(job, estimator_of(bench, synopsis, GROUPS, 5), scanned=scanned)
    (again := job.estimator(synopsis, 0)).replay(first.basis)
    second = job.look(again, job.run(list(scanned)))
    assert first.answer.ready and first.row_groups == second.row_groups != {}
    assert first.row_groups.keys().isdisjoint(scanned)
    found, wanted = (each.answer.cells.sort_by("v0") for each in (first, second))
    for name in ("v1", "lo1", "hi2"):
        assert found[name].to_pylist() == pytest.approx(wanted[name].to_pylist(), rel=1e-9)


def test_the_estimating_sample_has_no_say_in_the_aim(bench, synopsis):
    job = bench.jobs[GROUPS]

    def skewed(task):
        found = job.moments(task)
        if type(task) is Read and task.predict is None:
            factor = pc.add(1, pc.multiply(found["k0"], 0.1))
            at = found.column_names.index("up0")
            return found.set_column(at, "up0", pc.multiply(found["up0"], factor))
        return found

    plays = (play(job, estimator_of(bench, synopsis, GROUPS), own) for own in (None, skewed))
    plain, other = (decode(each.basis, Basis).pointing.aim for each in plays)
    assert plain == other


def test_a_wave_with_a_lost_row_group_counts_only_once_its_chunk_is_scanned(bench, synopsis):
    job, estimator, lost = bench.jobs[STEADY], estimator_of(bench, synopsis, STEADY), []

    def lossy(task):
        if isinstance(task, BlockProbe) and not lost:
            lost.extend(chunk.id for chunk in task.chunks)
            return None
        return job.moments(task)

    estimate = play(job, estimator, lossy)
    plain = play(job, job.estimator(synopsis, 0))
    assert len(lost) == 1 and not (estimate.row_groups or estimate.answer.ready)
    assert estimate.answer.cells["v0"] == plain.answer.cells["v0"]
    assert play(job, estimator, scanned=lost).row_groups


def test_row_groups_that_come_twice_or_out_of_order_count_once(bench, synopsis):
    job, estimator, seen = bench.jobs[GROUPS], estimator_of(bench, synopsis, GROUPS), []

    def echoing(task):
        if isinstance(task, BlockProbe):
            for again in (task, *seen):
                estimator.receive(again, job.moments(again))
            seen.append(task)
        return job.moments(task)

    found, wanted = play(job, estimator, echoing), play(job, estimator_of(bench, synopsis, GROUPS))
    assert len(seen) > 1 and found.row_groups == wanted.row_groups
    assert found.answer.cells == wanted.answer.cells


def test_guesses_follow_a_column_only_where_the_sample_does(bench, synopsis, monkeypatch):
    def pointing(name):
        estimate = play(bench.jobs[name], estimator_of(bench, synopsis, name))
        return decode(estimate.basis, Basis).pointing

    guided = pointing(UNEVEN)
    assert guided.aim.guides == {1: "fee"} and pointing(STEADY).aim.guides == {0: None}
    monkeypatch.setattr(guesses, "GUIDE_EVIDENCE", np.inf)
    plain = pointing(UNEVEN)
    assert sum(map(len, guided.blocks.values())) < sum(map(len, plain.blocks.values()))


def test_pointers_are_forecast_to_serve_only_totals_that_the_sample_holds_enough_of(
    bench, synopsis
):
    def cpu(select, rate, groups=1):
        request = Request(f"SELECT {select} FROM events", error=0.1)
        plan = compile_query(job.engine, request, "events", table.layout, {}, 0.0)
        return cost_of_pointers(plan, request, table, synopsis, table.everything, rate, groups).cpu

    job, table, rate = bench.jobs[STEADY], bench.table, synopsis.recipe.rates["estimate"][-1]
    assert 0 < cpu("count(*)", 2 * rate) < cpu("count(*)", 2 * rate, 8) < np.inf
    assert cpu("count(*)", 10 * rate) == cpu("count(*)", 2 * rate, 65) == np.inf
    for select in ("median(price)", "count(*), max(price)", "count(DISTINCT price)"):
        assert cpu(select, 2 * rate) == np.inf


@pytest.mark.parametrize("name", [GROUPS, SIGNED, "ratio of unlike cells"])
def test_the_kernel_picks_the_rows_that_duckdb_totals(bench, name, monkeypatch):
    eventually(native.is_ready)
    job, table, picked = bench.jobs[name], bench.table, []
    aims = {f"_pull{t}": [0.5] for t in range(name != GROUPS, len(terms_of(job.plan).totals))}
    aims |= {"_cap": [1.0]} | ({"k0": [1]} if job.plan.keys else {})
    counts = table.summaries["blocks"].to_pylist()
    blocks = {id: (counts[id], [*range(id % 3, counts[id], 5)] * (id != 11)) for id in range(5, 13)}
    task = BlockProbe(table.chunks[5:13], 0, 1, only=pa.table(aims), blocks=blocks)

    def totals(pick):
        monkeypatch.setattr(measure, "pick_rows", pick)
        return job.moments(task).sort_by([("_chunk", "ascending"), ("_block", "ascending")])

    quick = totals(lambda *args: picked.append(kernel.pick_rows(*args)) or picked[-1])
    assert all(picked) and len(picked) == 8 and len(quick) > 50
    assert quick == totals(lambda *_: None)


def test_row_groups_that_cost_more_than_the_scans_are_not_read(bench, synopsis):
    job, tasks = bench.jobs["count: brief"], []
    estimate = play(job, job.estimator(synopsis, 0), lambda t: tasks.append(t) or job.moments(t))
    assert not estimate.answer.ready and not any(isinstance(t, BlockProbe) for t in tasks)


@pytest.mark.parametrize(("blocks", "empty"), [(1, 0), (3, 0), (60, 0), (0, 0.03), (2, 0.02)])
def test_a_total_is_covered_whatever_hides_in_a_few_blocks(blocks, empty):
    """Each burst is about as large as is likeliest to do harm."""
    chance, effort, held = np.random.default_rng(blocks), 60, []
    y = np.where(chance.random(3000) < empty, 0.0, 1.0)
    y[:blocks] += 2.5 * len(y) / effort
    share, ones, pull = np.full(len(y), 1 / len(y)), np.ones((1, 1)), 1 / y.sum()
    aims = Aims(np.zeros(1, np.bool_), pull * ones, np.full(1, np.inf), ones, ones)
    for _ in range(1000):
        at = np.flatnonzero(chance.exponential(size=len(y)) < effort * (share + pull * y))
        read = Blocks(y[None, None, at], share[None, None, at], pull * y[None, at], share[at])
        (value,), ((variance,),), (tau,) = Fit(aims, read, effort).totals()
        above, below = gamma.allowance(variance, tau, np.array(1.96))
        held.append(value - below <= y.sum() <= value + above)
    assert np.mean(held) >= 0.94


def test_a_guess_is_even_unless_the_sample_clearly_says_otherwise():
    chance, rows = np.random.default_rng(0), np.full(400, 1000.0)
    brief = np.where(abs(np.arange(400) - 300) < 10, 3.0, 0)
    hits = chance.poisson([np.full(400, 0.15), brief]).astype(float)
    guesses = guess(hits, rows, np.ones(hits.shape, np.bool_))
    shares = guesses.shares * rows
    assert np.ptp(shares[0]) == 0 and shares[1, 290:311].sum() == pytest.approx(1)
    assert (guesses.tickets >= guesses.shares).all() and len(guesses.packed()) < 12
    assert np.array_equal(Guesses.unpacked(guesses.packed(), 400).shares, guesses.shares)


def test_the_samples_of_an_earlier_release_point_at_whole_chunks(shop):
    """Their packs have no `_block`."""
    packs = []
    for pack in shop.synopsis.packs:
        file = packfile.PackFile(shop.store.fetch_bytes(pack.id))
        types = {name: kind for name, kind in file.types.items() if name != packfile.BLOCK}
        data = packfile.encode_pack(types, file.read(list(types), keep_dictionaries=False))
        shop.store.save(id := f"old{pack.id}", data)
        packs.append(replace(pack, id=id))
    recipe = replace(shop.synopsis.recipe, has_blocks=False)
    job = shop.job(sql := "SELECT count(*) FROM sales WHERE tag LIKE 'c1%'", 0.1)
    estimator = job.estimator(replace(shop.synopsis, recipe=recipe, packs=packs), 1)
    estimator.pointers.is_thrifty = False
    estimate = play(job, estimator)
    [row], [(truth,)] = estimate.answer.cells.to_pylist(), shop.truth(sql)
    assert ChunkSet([4, 11, 19]) <= ChunkSet(estimate.row_groups)
    assert not any(estimate.row_groups.values()) and row["lo0"] <= truth <= row["hi0"]


def test_a_table_that_has_only_summaries_so_far_is_probed(shop):
    job = shop.job("SELECT count(*) FROM sales WHERE shop = 'a'", 0.01)
    estimate = job.look(job.estimator(Synopsis(shop.synopsis.summaries), 1), job.run([]))
    assert len(estimate.sampled) == len(shop.table.chunks) and not estimate.deepen


@pytest.mark.parametrize("seed", range(int(os.environ.get("FORESUM_ESTIMATE_SEEDS", "1"))))
def test_random_expressions(tmp_path, monkeypatch, seed):
    """Pointers are tried even where they cannot do, and shown whenever there are any."""
    for module in (draw, frame):
        monkeypatch.setattr(module, "UNDIVIDED_BYTES", 0)
    monkeypatch.setattr(pointers, "HOPE", np.inf)
    (shop := Shop(tmp_path, seed)).grow(6)
    for path in tmp_path.glob("data/*"):
        pq.write_table(pq.read_table(path), path, row_group_size=15)
    shop.table = survey_here(shop.engine, "t", str(tmp_path / "data"))
    sizes, writer, bounded = Sizes(budget=0.01, least_rows=50), Writer(seed), 0
    synopsis = build_here(shop.engine, shop.source, shop.table, seed, shop.store, sizes)
    for _ in range(10):
        try:
            truths = shop.truths(job := shop.job(writer.query()))
        except QueryError:
            continue
        estimator, scanned = job.estimator(synopsis, seed), [0][: bounded % 2]
        estimator.pointers.is_thrifty = False
        basis = decode(play(job, estimator, scanned=scanned).basis, Basis)
        if estimator.pointers._waves:
            wave, aim = estimator.pointers._waves[-1], estimator.pointers._aim
            again = job.estimator(synopsis, 0)
            again.replay(encode(replace(basis, pointing=Pointing(aim, wave.effort, {}))))
            answer = job.look(again, job.run(scanned)).answer
            assert "Binder" not in answer.waiting_on
            bounded += check(answer, *truths, job.plan.is_series)
    assert bounded > 3
