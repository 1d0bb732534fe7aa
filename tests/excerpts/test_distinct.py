"""Distinct counts from a key sample."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace
from scipy.stats import binom

from foresum.bench.calibration import Bench, misses_too_often
from foresum.bench.calibration_cases import SUITES
from foresum.estimate import binomial
from foresum.model.codec import ChunkSet
from foresum.model.job import Tolerance
from foresum.model.messages.tasks import KeyProbe, KeyRead
from foresum.model.synopses.excerpt import KeySample, Use
from foresum.synopses.excerpts.keys import keyed_sql
from foresum.synopses.excerpts.rounding import is_only_compared, rounded
from tests.excerpts.conftest import chunk

USERS = "count(DISTINCT user_id)"
READY = [
    f"SELECT {USERS} FROM t",
    f"SELECT shop, {USERS} FROM t GROUP BY 1",
    f"SELECT team, {USERS} AS n FROM t GROUP BY 1 ORDER BY n DESC LIMIT 3",
    f"SELECT ts::DATE, {USERS} FROM t GROUP BY 1",
    f"SELECT {USERS} FILTER (won), {USERS}, count(*) FROM t WHERE ts >= '2026-03-02 01:00'",
    f"SELECT {USERS} FROM t WHERE user_id IS NOT NULL AND bid > 1.5 AND bid <= 40",
    f"SELECT {USERS} FROM t WHERE bid BETWEEN 1 AND 2.5",
    "SELECT count(DISTINCT CASE WHEN won THEN user_id END) FROM t",
    f"SELECT won, {USERS} FROM t GROUP BY ROLLUP (won)",
]
NONE = ChunkSet()


def sample_of(synopsis):
    (sample,) = (view for view in synopsis.views.values() if isinstance(view, KeySample))
    return sample


def play(job, estimator, is_lost=lambda pack: False):
    """The last estimate with nothing scanned, and every task on the way."""
    asked = []
    while True:
        while tasks := estimator.wants(NONE):
            asked += tasks
            for task in tasks:
                is_keys = isinstance(task, KeyRead)
                for part in [replace(task, packs=[p]) for p in task.packs] if is_keys else [task]:
                    if is_keys and is_lost(part.packs[0]):
                        estimator.lose(part)
                    else:
                        estimator.receive(part, job.moments(part))
        estimate = estimator.estimate(job.run([]))
        if not estimate.deepen:
            return estimate, asked


@pytest.mark.parametrize("sql", READY)
def test_it_is_ready_with_nothing_scanned_and_can_be_made_again(site, sql):
    job = site.job(sql, confidence=0.999, error=0.2)
    estimate, _ = play(job, job.estimator(site.synopsis, 1))
    assert estimate.answer.ready
    keys = int("GROUP BY" in sql)
    truths = {row[:keys]: row[keys] for row in site.truth(sql.partition(" ORDER")[0])}
    for row in estimate.answer.cells.take(estimate.answer.headline).to_pylist():
        assert row[f"lo{keys}"] <= truths[(row["v0"],)[:keys]] <= row[f"hi{keys}"]
    again = job.estimator(site.synopsis, 7)
    again.replay(estimate.basis)
    assert job.look(again, job.run([])).answer == estimate.answer


@pytest.mark.parametrize("where", ["won", "bid > 2", "bid = 2 OR bid < 0.5", "ts < '2026-03-02'"])
def test_the_ids_read_are_just_those_of_the_files_with_small_keys(site, where):
    job = site.job(f"SELECT {USERS} FROM t WHERE {where}")
    estimate, asked = play(job, job.estimator(site.synopsis, 1))
    limit = max(task.span.high for task in asked if isinstance(task, KeyRead))
    keyed = keyed_sql(site.engine, sample_of(site.synopsis).hashing, "t", limit)
    ((ids,),) = site.truth(f"SELECT {USERS} FROM {keyed} WHERE {where}")
    assert estimate.answer.cells["v0"][0].as_py() == round(ids * 2**44 / limit)


def test_ids_that_the_filter_names_are_told_by_their_keys(site):
    hashing = sample_of(site.synopsis).hashing
    first = site.truth(
        f"SELECT DISTINCT user_id FROM {keyed_sql(site.engine, hashing, 't', 2**32)}"
    )
    (a,), (b,), (c,), *_ = first
    where = f"user_id <> {a} AND (won OR user_id NOT IN ({b}, {c}, -1))"
    test_the_ids_read_are_just_those_of_the_files_with_small_keys(site, where)


def test_a_looser_target_reads_fewer_layers(site):
    def layers(error):
        job = site.job(f"SELECT {USERS} FROM t", error)
        tasks = play(job, job.estimator(site.synopsis, 1))[1]
        return {p.layer for task in tasks if isinstance(task, KeyRead) for p in task.packs}

    assert layers(0.3) < layers(0.02)


@pytest.mark.parametrize(
    "rest",
    ["WHERE shop = 'd' AND team = 3", "WHERE bid > 0.1", "WHERE noise % 2 = 0", "WHERE bid = 7"],
)
def test_a_thin_sample_or_a_missing_column_sends_the_job_to_its_scans_at_once(site, rest):
    job = site.job(f"SELECT {USERS} FROM t {rest}", 0.02)
    estimator = job.estimator(site.synopsis, 1)
    estimate = job.look(estimator, job.run([]))
    assert (estimator.is_hopeless, estimate.deepen, estimate.answer.ready) == (True, False, False)


def test_a_count_with_no_target_reads_no_deeper(site):
    looks = site.looks(f"SELECT {USERS} AS n, count(*) FROM t", 0.001, targets={"n": Tolerance()})
    assert [look.estimate.answer.ready for look in looks] == [True]


def test_a_day_that_has_just_begun_is_counted_from_its_one_file(site):
    job = site.job(f"SELECT ts::DATE, {USERS} FROM t GROUP BY 1 ORDER BY 1")
    estimate, asked = play(job, job.estimator(site.synopsis, 1))
    assert {c.id for task in asked if isinstance(task, KeyProbe) for c in task.chunks} == {15}
    last, truth = estimate.answer.cells.to_pylist()[-1], site.truth(job.request.sql)[-1]
    assert last["lo1"] == last["hi1"] == truth[1] < 70


def test_a_lost_pack_is_made_up_for_from_files_or_else_given_up(site):
    job = site.job(f"SELECT {USERS} FROM t", 0.02)
    whole, asked = play(job, job.estimator(site.synopsis, 1))
    packs = [p for task in asked if isinstance(task, KeyRead) for p in task.packs]
    small = min(packs, key=lambda pack: len(pack.chunks))
    estimate, asked = play(job, job.estimator(site.synopsis, 1), small.__eq__)
    assert estimate.answer == whole.answer
    assert [len(task.chunks) for task in asked if isinstance(task, KeyProbe)] == [len(small.chunks)]
    again = job.estimator(site.synopsis, 1)
    again.replay(estimate.basis)
    assert play(job, again, small.__eq__)[0].answer == whole.answer

    ((truth,),) = site.truth(job.request.sql)
    for is_lost in (lambda pack: pack.layer == small.layer, lambda pack: True):
        estimator = job.estimator(site.synopsis, 1)
        (row,) = play(job, estimator, is_lost)[0].answer.cells.to_pylist()
        assert estimator.is_hopeless
        assert row["lo0"] <= truth <= (row["hi0"] or np.inf)


def test_chunks_that_the_sample_lacks_are_read_from_their_files(site):
    job, packs = site.job(f"SELECT shop, {USERS} FROM t GROUP BY 1"), site.synopsis.packs
    whole, _ = play(job, job.estimator(site.synopsis, 1))
    name = next(name for name, view in site.synopsis.views.items() if isinstance(view, KeySample))
    older = [replace(p, chunks=p.chunks - ChunkSet([15])) if p.part == name else p for p in packs]
    estimate, asked = play(job, job.estimator(replace(site.synopsis, packs=older), 1))
    assert any(isinstance(task, KeyProbe) for task in asked)
    assert estimate.answer.cells == whole.answer.cells


def test_a_bot_in_the_sample_does_not_fill_it_and_is_allowed_for(empty_site):
    site, plain = empty_site, [chunk(number) for number in range(4)]
    site.write(plain)
    before, sample = site.build(), sample_of(site.synopsis)
    keyed = keyed_sql(
        site.engine, sample.hashing, "(FROM range(-9999, 0) r(user_id))", sample.limits[0]
    )
    ((bot,),) = site.truth(f"SELECT max(user_id) FROM {keyed}")
    flood = chunk(4).set_column(1, "user_id", pa.repeat(bot, 10_000))
    flood = flood.set_column(2, "shop", pa.array(["a"] * 9999 + ["bot's own"]))
    site.write([*plain, flood])
    after = site.build(previous=before)
    assert sample_of(after) == sample

    def rows(synopsis):
        return sum(p.rows for p in synopsis.packs if synopsis.views.get(p.part) == sample)

    assert rows(after) == rows(before) + 1
    job = site.job(f"SELECT {USERS} FROM t WHERE shop = 'bot''s own'")
    (row,) = job.look(job.estimator(after, 1), job.run([])).answer.cells.to_pylist()
    assert row["lo0"] <= 1 <= row["hi0"]


def test_ids_and_columns_follow_the_data_and_then_the_traffic(empty_site):
    site = empty_site
    site.write(chunk(n).rename_columns({"user_id": "who", "noise": "event_id"}) for n in range(6))
    first = site.build()
    names = [view.hashing.column for view in first.views.values() if isinstance(view, KeySample)]
    assert "who" in names
    assert "team" not in names
    uses = [Use("count_distinct", "who", ("bid", "event_id"))] * 30
    sample = sample_of(second := site.build(uses, previous=first))
    assert (sample.hashing.column, sample.rounded) == ("who", ())
    assert {"bid", "event_id"} <= {column.name for column in sample.columns}
    assert site.build([*uses, *uses[:3]], previous=second).packs == second.packs


@pytest.mark.parametrize(("drawn", "chance"), [(0, 0.01), (1, 0.5), (7, 0.001), (9000, 0.04)])
def test_the_limits_are_the_last_counts_that_explain_the_draw(drawn, chance):
    args = np.array([[drawn], [chance], [1.959963985]])
    low, high = int(binomial.lower(*args)[0]), int(binomial.upper(*args)[0])
    assert binom.sf(drawn - 1, low, chance) >= 0.025
    assert not low or binom.sf(drawn - 1, low - 1, chance) < 0.025
    assert binom.cdf(drawn, high + 1, chance) < 0.025 <= binom.cdf(drawn + 1, high, chance)


@pytest.mark.parametrize("kind", [np.float32, np.float64])
def test_rounding_keeps_the_order_among_round_numbers(kind):
    rounds = np.array([-np.inf, -1000, -2.5, 0, 0.125, 1, 52, 1023, 10_000, np.inf], kind)
    near = [rounds, np.nextafter(rounds, kind("inf")), np.nextafter(rounds, kind("-inf"))]
    values = np.concatenate(
        [*near, np.random.default_rng(1).normal(0, 60, 5000), [np.nan]], dtype=kind
    )
    once = rounded(pa.chunked_array([values, pa.array([None], pa.from_numpy_dtype(kind))]))
    kept = once[:-1].to_numpy()
    assert (once.null_count, np.isnan(kept).sum()) == (1, 1)
    assert np.array_equal(kept[:, None] < rounds, values[:, None] < rounds)
    assert np.array_equal(kept[:, None] == rounds, values[:, None] == rounds)
    assert rounded(pa.chunked_array([once]))[:-2] == once[:-2]


def test_only_plain_comparisons_with_round_numbers_may_use_rounded_floats():
    assert is_only_compared('t."x"', '((t."x" > 52) OR (t."x" BETWEEN (-2.5) AND 10000))')
    for text in ['(t."x" > 0.1)', '(t."x" < 1025)', '((t."x" + 1) > 2)', '(t."x" > 1) t."x"']:
        assert not is_only_compared('t."x"', text)


def test_the_bounds_of_the_ids_suite_hold(tmp_path):
    SUITES["ids"].write(tmp_path)
    trials = list(Bench("ids", tmp_path).trials(0, ["warm", "half warm"]))
    assert [trial.case for trial in trials if not trial.ready] == ["too few users"]
    assert not misses_too_often([trial.first for trial in trials])
    assert not misses_too_often([trial.ready for trial in trials if trial.ready])


@pytest.mark.parametrize("id", ["md5(user_id::TEXT)::UUID", "'u' || user_id", "user_id::INTEGER"])
def test_ids_and_keys_of_other_types(empty_site, id):
    site = empty_site
    changed = f"{id} AS user_id, ts::TIMESTAMPTZ AS ts, (team % 3)::DECIMAL(4, 1) AS team"
    site.write(
        site.engine.query(f"SELECT * REPLACE ({changed}) FROM c", c=chunk(n)) for n in range(8)
    )
    site.build([Use("count_distinct", "user_id", ("team", "ts", "won"))] * 30)
    keys = ["ts::DATE", "team", "team::DOUBLE / 3", "to_days(won::INT)", "[won]", "won::HUGEINT"]
    for key in keys:
        sql = f"SELECT ({key})::TEXT, {USERS} FROM t GROUP BY {key}"
        job = site.job(sql, 0.15, confidence=0.999, time_zone="Asia/Kolkata")
        estimate, _ = play(job, job.estimator(site.synopsis, 1))
        assert estimate.answer.ready, key
        truths = dict(site.truth(sql))
        for row in estimate.answer.cells.to_pylist():
            assert row["lo1"] <= truths[row["v0"]] <= row["hi1"], key
