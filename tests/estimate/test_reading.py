"""What an estimator asks to be read, how it bears losses, and how it ranks."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from foresum.estimate import choose_blocks, depth
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Probe
from foresum.synopses.local import build_here

TOTAL = "SELECT sum(price + 0) FROM sales"
"""The summaries know `sum(price)`, but not this."""
CAMPAIGN = "SELECT count(*) FROM sales WHERE tag LIKE 'c%'"
NONE = ChunkSet()


def same(a, b):
    def rounded(estimate):
        cells = (cell for row in estimate.answer.cells.to_pylist() for cell in row.values())
        return [
            pytest.approx(cell, rel=1e-9) if isinstance(cell, float) else cell for cell in cells
        ]

    return rounded(a) == [cell for row in b.answer.cells.to_pylist() for cell in row.values()]


def prices(shop, number):
    return pq.read_table(shop.table.chunks[number].path)["price"].to_numpy()


def deepened(shop, sql, error):
    job = shop.job(sql, error)
    estimator = job.estimator(shop.synopsis, 1)
    assert job.look(estimator, job.run([])).deepen
    return job, estimator


@pytest.fixture(scope="module")
def other_samples(shop):
    """The table's own ranking sample, beside estimating samples of three seeds."""
    ranking = [pack for pack in shop.synopsis.packs if pack.part == "rank"]
    synopses = [shop.synopsis]
    for seed in (2, 3):
        built = build_here(shop.engine, shop.source, shop.table, seed, shop.store, shop.sizes)
        estimating = [pack for pack in built.packs if pack.part == "estimate"]
        synopses.append(replace(shop.synopsis, packs=ranking + estimating))
    return synopses


def test_a_broad_query_is_ready_in_two_rounds_without_the_ranking_sample(shop):
    job, estimator = deepened(shop, TOTAL, 0.03)
    (read,) = estimator.wants(NONE)
    assert {pack.part for pack in read.packs} == {"estimate"}
    assert job.look(estimator, job.run([])).answer.ready


def test_parts_add_up_and_a_repeated_one_counts_once(shop):
    job, whole = deepened(shop, TOTAL, 0.02)
    _, split = deepened(shop, TOTAL, 0.02)
    (read,) = split.wants(NONE)
    for pack in [*read.packs, read.packs[0]]:
        part = replace(read, packs=[pack])
        split.receive(part, job.moments(part))
    assert split.wants(NONE) == []
    assert same(split.estimate(job.run([])), job.look(whole, job.run([])))


def test_few_cells_need_no_new_reads_as_chunks_are_scanned(shop):
    job, estimator = deepened(shop, CAMPAIGN, 0.01)
    job.look(estimator, job.run([]))
    assert estimator.wants(ChunkSet([4, 11])) == []


def test_many_cells_are_read_again_only_where_chunks_were_scanned(shop):
    job, estimator = deepened(shop, "SELECT visitor, count(*) FROM sales GROUP BY 1", 0.1)
    for read in estimator.wants(NONE):
        for pack in read.packs:
            part = replace(read, packs=[pack])
            estimator.receive(part, job.moments(part))
    (again,) = (read for read in estimator.wants(ChunkSet([0])) if read.predict is None)
    assert again.skip == ChunkSet([0])
    assert all(0 in pack.chunks for pack in again.packs)


def test_a_lost_deep_pack_leaves_only_its_chunks_shallower(shop):
    job, estimator = deepened(shop, CAMPAIGN, 0.01)
    read = estimator.wants(NONE)[0]
    lost = read.packs[-1]
    estimator.lose(replace(read, packs=[lost]))
    deep, shallow = (r for r in estimator.wants(NONE) if r.predict is None)
    assert lost not in deep.packs
    assert shallow.rate < deep.rate
    assert shop.table.everything - shallow.skip >= lost.chunks
    estimate = job.look(estimator, job.run([]))
    (row,) = estimate.answer.cells.to_pylist()
    assert estimate.sampled == shop.table.everything
    assert row["lo0"] < shop.truth(CAMPAIGN)[0][0] < row["hi0"]


@pytest.mark.parametrize("most_cells", [0, depth.MOST_CELLS])
@pytest.mark.parametrize("place", [0, -1])
def test_a_regained_pack_counts_as_if_never_lost(shop, monkeypatch, most_cells, place):
    def settled(estimator):
        while (estimate := job.look(estimator, job.run([2]))).deepen:
            pass
        return estimate

    monkeypatch.setattr(depth, "MOST_CELLS", most_cells)
    (job, whole), (_, short) = (deepened(shop, CAMPAIGN, 0.01) for _ in range(2))
    read = short.wants(NONE)[0]
    short.lose(replace(read, packs=[read.packs[place]]))
    assert not same(settled(short), settled(whole))
    short.regain()
    assert same(settled(short), settled(whole))


def test_the_chunks_of_a_lost_pack_rank_first(shop):
    job, estimator = deepened(shop, TOTAL, 0.008)
    read = estimator.wants(NONE)[0]
    lost = next(pack for pack in read.packs if pack.layer == read.depth)
    estimator.lose(replace(read, packs=[lost]))
    while job.look(estimator, job.run([])).deepen:
        pass
    assert ChunkSet(estimator.rank(job.run([])).order[: len(lost.chunks)].tolist()) == lost.chunks


def test_a_ranking_says_whether_chunks_without_a_sample_hide_what_the_others_lack(shop):
    job, newest = shop.job(TOTAL, 0.008), ChunkSet([shop.table.chunks[-1].id])
    packs = [replace(pack, chunks=pack.chunks - newest) for pack in shop.synopsis.packs]
    whole, grown = (
        job.estimator(s, 1) for s in (shop.synopsis, replace(shop.synopsis, packs=packs))
    )
    assert grown.rank(job.run([])).has_unsampled
    assert not grown.rank(job.run(list(newest))).has_unsampled
    assert not whole.rank(job.run([])).has_unsampled


def test_chunks_without_samples_are_bounded_by_their_summaries_and_rank_first(shop):
    job = shop.job(TOTAL)
    estimator = job.estimator(shop.synopsis, 1)
    (read,) = estimator.wants(NONE)
    estimator.lose(replace(read, skip=shop.table.everything - ChunkSet([7, 20])))
    estimate, ranking = job.look(estimator, job.run([])), estimator.rank(job.run([]))
    (row,) = estimate.answer.cells.to_pylist()
    most = sum(len(prices(shop, n)) * prices(shop, n).max() for n in (7, 20))
    others = sum(prices(shop, n).sum() for n in range(24) if n not in (7, 20))
    assert others < row["hi0"] - most < 1.2 * others
    assert estimate.sampled == shop.table.everything - ChunkSet([7, 20])
    assert (sorted(ranking.order[:2]), ranking.needed) == ([7, 20], 2)
    assert job.look(estimator, job.run([7, 20])).answer.ready


def test_ranking_finds_the_chunks_that_hold_the_answer(last):
    estimate, run = last(CAMPAIGN, 0.02)
    assert estimate.answer.ready
    assert run.chunks == ChunkSet([4, 11, 19])
    assert len(last(CAMPAIGN, 0.02, order="random")[1].chunks) > 9


def test_chunks_that_cannot_be_scanned_rank_last_and_others_make_up_for_them(shop):
    job, estimator = deepened(shop, TOTAL, 0.008)
    while job.look(estimator, job.run([])).deepen:
        pass
    usual = estimator.rank(job.run([]))
    order, needed = usual.order.tolist(), usual.needed
    around = estimator.rank(job.run([]), ChunkSet(order[:2]))
    assert around.order.tolist() == order[2:] + order[:2]
    assert 2 < needed <= around.needed <= 22
    assert job.look(estimator, job.run(order[2 : around.needed + 3])).answer.ready


def test_the_whole_table_is_not_needed_for_want_of_a_chunk_that_nothing_makes_up_for(shop):
    job, estimator = deepened(shop, CAMPAIGN, 0.02)
    while job.look(estimator, job.run([])).deepen:
        pass
    needed = estimator.rank(job.run([])).needed
    assert estimator.rank(job.run([]), ChunkSet([11])).needed == needed - 1 < 5


def test_each_condition_of_a_rare_filter_guides_the_ranking(shop):
    job, estimator = deepened(shop, f"{CAMPAIGN} AND size = 's' AND item = '4'", 0.01)
    while job.look(estimator, job.run([])).deepen:
        pass
    assert sorted(estimator.rank(job.run([])).order[:3]) == [4, 11, 19]


def test_the_order_owes_nothing_to_the_sample_that_estimates(shop):
    def order(tamper):
        job, estimator = deepened(shop, CAMPAIGN, 0.001)
        for task in estimator.wants(NONE):
            moments = job.moments(task)
            if tamper and task.predict is None:
                others = pa.array(23 - moments["_chunk"].to_numpy())
                moments = moments.set_column(0, "_chunk", others)
            estimator.receive(task, moments)
        estimator.estimate(job.run([]))
        return estimator.rank(job.run([])).order.tolist()

    assert order(tamper=True) == order(tamper=False)


@pytest.mark.parametrize("most_cells", [300, 3000, depth.MOST_CELLS])
@pytest.mark.parametrize("cut", ["ORDER BY n DESC LIMIT 4", "HAVING n > 1000000", ""])
def test_two_estimating_samples_give_one_order(shop, other_samples, monkeypatch, cut, most_cells):
    monkeypatch.setattr(depth, "MOST_CELLS", most_cells)
    job = shop.job(f"SELECT item, sum(price) AS n FROM sales GROUP BY item {cut}", 0.01)
    values, reads, orders = set(), [], []
    for synopsis in other_samples:
        estimator, run, asked = job.estimator(synopsis, 1), job.run([]), []
        while True:
            while tasks := estimator.wants(NONE):
                asked += [task for task in tasks if task.predict]
                for task in tasks:
                    estimator.receive(task, job.moments(task))
            if not (estimate := estimator.estimate(run)).deepen:
                break
        values.add(estimate.answer.cells["v1"][0].as_py())
        reads.append(asked)
        orders.append([estimator.rank(job.run(done)).order.tolist() for done in ([], [3, 8])])
    assert len(values) == len(other_samples)
    assert reads[0]
    assert all(asked == reads[0] for asked in reads)
    assert all(order == orders[0] for order in orders)


@pytest.mark.parametrize("is_warm", [True, False])
@pytest.mark.parametrize(
    "sql", [CAMPAIGN, "SELECT item, count(*) AS n FROM sales GROUP BY 1 ORDER BY n DESC LIMIT 2"]
)
def test_every_snapshot_can_be_made_again_from_its_basis(shop, sql, is_warm):
    job, synopsis = shop.job(sql, 0.02), shop.synopsis if is_warm else None
    for estimate, run in job.looks(job.estimator(synopsis, 1), step=0.3):
        again = job.estimator(synopsis, 99)
        again.replay(estimate.basis)
        repeat = job.look(again, run)
        assert same(repeat, estimate)
        assert (repeat.sampled, repeat.answer.ready) == (estimate.sampled, estimate.answer.ready)


@pytest.mark.parametrize("value", ["1000 + price", "-1000 - round(price)"])
def test_a_quantile_is_the_same_whether_or_not_its_reads_keep_chunks_apart(shop, value):
    job, estimates = shop.job(f"SELECT shop, median({value}) FROM sales GROUP BY 1 ORDER BY 1"), []
    for by_chunk in (False, True):
        estimator = job.estimator(shop.synopsis, 1)
        estimator._by_chunk = by_chunk
        estimates.append(job.look(estimator, job.run([3, 8])))
    assert same(*estimates)


def test_a_cold_table_is_bounded_from_a_sixteenth_of_its_blocks(shop):
    job = shop.job("SELECT count(*) FROM sales WHERE shop = 'a'")
    estimator = job.estimator(None, 1)
    (probe,) = estimator.wants(NONE)
    assert [len(choose_blocks(probe)(chunk, 16)) for chunk in probe.chunks] == [1] * 24
    (row,) = job.look(estimator, job.run([])).answer.cells.to_pylist()
    assert 50_000 < row["lo0"] < 96_000 < row["hi0"] < 170_000


def test_unread_chunks_add_at_most_their_rows_times_their_range(shop):
    day = "FROM sales WHERE day = '2026-03-01'"
    job = shop.job(f"SELECT count(*), sum(price - 400), sum(zero) {day}")
    (row,) = job.look(job.estimator(None, 1), job.run([0, 1, 2, 3])).answer.cells.to_pylist()
    xs = [prices(shop, number) - 400 for number in range(6)]
    scanned = sum(x.sum() for x in xs[:4])
    assert (row["lo0"], row["hi0"]) == (32_000, 48_000)
    assert row["lo1"] == pytest.approx(scanned + 8000 * (xs[4].min() + xs[5].min()), rel=1e-5)
    assert row["hi1"] == pytest.approx(scanned + 8000 * (xs[4].max() + xs[5].max()), rel=1e-5)
    assert row["hi2"] is None


@pytest.mark.parametrize("is_warm", [True, False])
def test_the_footers_give_the_count_of_all_rows(shop, is_warm):
    job = shop.job("SELECT count(*), count(*) FILTER (tag <> 'x') FROM sales")
    estimator = job.estimator(shop.synopsis if is_warm else None, 1)
    (row,) = job.look(estimator, job.run([5])).answer.cells.to_pylist()
    assert (row["lo0"], row["v0"], row["hi0"]) == (192_000,) * 3
    assert row["lo1"] < row["hi1"] == 192_000


def test_every_block_has_the_same_chance_even_in_a_short_file(shop):
    chunk = shop.table.chunks[0]
    drawn = [b for seed in range(4000) for b in choose_blocks(Probe([], seed, 4))(chunk, 6)]
    assert [drawn.count(block) for block in range(6)] == pytest.approx([1000] * 6, rel=0.1)


def test_no_probe_is_made_where_it_cannot_pay(shop):
    for sql in ("SELECT count(DISTINCT item) FROM sales", f"{TOTAL} WHERE day = '2026-03-01'"):
        assert shop.job(sql).estimator(None, 1).wants(NONE) == []


def test_a_pilot_probe_that_meets_too_many_groups_is_the_last(shop):
    job = shop.job("SELECT visitor, count(*) FROM sales GROUP BY visitor")
    estimator = job.estimator(None, 1)
    (pilot,) = estimator.wants(NONE)
    assert len(pilot.chunks) == 2
    estimator.receive(pilot, job.moments(replace(pilot, most_groups=100)))
    assert estimator.wants(NONE) == []
    assert not estimator.estimate(job.run([])).sampled


def test_unread_chunks_are_bounded_by_their_footers(shop):
    sql = "SELECT count(*), sum(price - 50) FROM sales WHERE day = '2026-03-01'"
    job = shop.job(sql)
    estimate = job.estimator(None, 1).estimate(job.run([0, 1]))
    (row,), [(count, total)] = estimate.answer.cells.to_pylist(), shop.truth(sql)
    assert (row["lo0"], row["v0"], row["hi0"]) == (16_000, count, count)
    assert float(row["v1"] / total) == pytest.approx(1, rel=0.05)
    assert not estimate.answer.ready
    assert row["lo1"] < total < row["hi1"]


@pytest.mark.parametrize(("measure", "is_said"), [("sum(price)", True), ("count(*)", False)])
def test_a_sum_says_when_it_waits_for_want_of_samples(shop, measure, is_said):
    job = shop.job(f"SELECT {measure} FROM sales WHERE day = '2026-03-01' AND price > 50")
    answer = job.estimator(None, 1).estimate(job.run([0])).answer
    assert not answer.ready
    assert ("have no samples" in answer.waiting_on) == is_said
