"""Bounds from shards: a few seeds of their suites, proof that those can fail, and the facts."""

import os
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from msgspec.structs import replace
from scipy.stats import binom

from foresum import fold
from foresum.bench.calibration import Bench, misses_too_often
from foresum.bench.calibration_cases import SUITES
from foresum.bench.calibration_job import Rehearsal
from foresum.compiler import compile_query
from foresum.engine import Engine
from foresum.estimate import gamma
from foresum.estimate.question import Question
from foresum.estimate.shards import Prospector, ShardEstimator, can_estimate, digests, significant
from foresum.estimate.shards.reach import KeyReach
from foresum.estimate.shards.significance import swollen
from foresum.estimate.shards.tally import ShardTally
from foresum.model.codec import ChunkSet, decode, encode
from foresum.model.errors import QueryError
from foresum.model.job import Request, Tolerance
from foresum.model.snapshot import Run
from foresum.model.synopses.shards import Facts, Sharding, Shards, Span, tabulate
from foresum.model.units import units_of
from foresum.planner.shards.routes import shares_in_lookups, spread_of
from foresum.scan.source import ChunkSource
from foresum.synopses.shards import dealing, peaks
from foresum.tables import survey_here
from tests.differential.queries import Analysts
from tests.sql.messy import LOOKUPS, write_messy


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    SUITES["users"].write(folder := tmp_path_factory.mktemp("users"))
    return folder


@pytest.fixture(scope="module")
def bench(folder):
    return Bench("users", folder)


def trials_of(bench, name, seeds, mode="shards"):
    (case,) = (case for case in bench.cases if case.name == name)
    return [bench.trial_of_waves(case, mode, seed) for seed in range(seeds)]


def test_bounds_hold_with_bots_nulls_and_unlike_users(bench):
    trials = [bench.trial_of_waves(case, "shards", seed) for seed, case in enumerate(bench.cases)]
    assert sum(trial.ready is not None for trial in trials) > 25
    assert not misses_too_often([trial.first for trial in trials if trial.first])
    assert not misses_too_often([trial.ready for trial in trials if trial.ready])


@pytest.mark.parametrize("name", ["users of each day", "medians by kind"])
def test_a_file_that_the_shards_lack_is_counted_beside_them(bench, name):
    assert not misses_too_often([t.ready for t in trials_of(bench, name, 4, "new shards")])


def test_the_suite_catches_bounds_that_leave_out_the_unseen_key(bench, monkeypatch):
    name = "one bot of the net"
    assert not misses_too_often([trial.first for trial in trials_of(bench, name, 10)])
    monkeypatch.setattr(ShardTally, "group_tau", lambda self, t: np.full((2, self.size), 1e-9))
    assert misses_too_often([trial.first for trial in trials_of(bench, name, 10)])


@pytest.mark.parametrize("share", [0.05, 0.25, 0.5, 0.75, 0.95])
def test_hidden_keys_of_the_greatest_size_are_allowed_for_at_any_share(share):
    """Some keys of size 1 lie among very many tiny ones, and each is drawn with this chance."""
    tally, z = Mock(_share=share, _is_tight=True), gamma.z_score(np.array(0.05))
    tau, tiny = 1 / ShardTally._rate.fget(tally), 1e6
    for keys in range(1, 200):
        seen = np.arange(keys + 1)
        total, variance = tiny + seen / share, seen * (1 - share) / share**2
        misses = gamma.upper(total, variance, tau, z) < tiny + keys
        assert binom.pmf(seen, keys, share)[misses].sum() < 0.055


def test_a_comparison_narrows_the_allowance_by_its_columns_total(bench):
    job, dealt = bench.jobs["a tail of a few spenders"], bench.dealt("shards")
    about = job.engine, job.plan, job.request, job.table, dealt.synopsis, {}, dealt.catalog
    for number, rows in enumerate(dealt.shards[:16]):
        only = np.arange(len(dealt.shards)) == number
        new, old = (
            ShardEstimator(*about, dealt.catalog.chunks, is_tight)._key_reach.overall(only)[0, 0]
            for is_tight in (True, False)
        )
        light = rows.filter((pc.field("value") >= 2000) & ~pc.field("_spread"))
        counts = pc.value_counts(light["user_id"]).field("counts").to_pylist()
        assert max(counts, default=0) <= new <= old
        if new < old:
            return
    pytest.fail("it narrowed nothing")


@pytest.mark.parametrize(
    "value",
    [
        "120 * price - net",
        "value - net / -3",
        "-(price - 0.5) * 2",
        "abs(value - delay) + won::INT",
        "CASE WHEN won THEN value - delay WHEN team > 5 THEN -price END",
        "greatest(coalesce(value, 7) - 900, least(net, -delay))",
    ],
)
def test_a_key_adds_to_a_difference_no_more_than_to_its_parts(bench, value):
    dealt, engine = bench.dealt("shards"), Engine()
    request = Request(f"SELECT kind, var_pop({value}) FROM events GROUP BY 1")
    plan = compile_query(engine, request, "events", bench.table.layout, {}, 0.0)
    question = Question(engine, plan, request, bench.table, dealt.synopsis, {})
    live, shards = np.ones(len(bench.table.ids), bool), np.ones(dealt.catalog.sharding.count, bool)
    sums = "sum(greatest(x, 0)) AS up, sum(greatest(-x, 0)) AS down, sum(x * x) AS squares"
    rows = f"SELECT *, ({value})::DOUBLE AS x, row_number() OVER () AS r FROM t"
    keys = f"SELECT kind AS k0, {sums} FROM ({rows}) GROUP BY k0, user_id, if(_spread, r, 0)"
    sql = f"SELECT k0, max(up), max(down), max(squares) FROM ({keys}) GROUP BY k0"
    truth = engine.query(sql, t=pa.concat_tables(dealt.shards))
    new, old = (
        KeyReach(question, dealt.catalog, dealt.catalog.chunks, live, [], is_tight)
        .by_group(shards, truth)[-2:, :, :-1]
        .reshape(4, -1)[:3]
        for is_tight in (True, False)
    )
    assert (np.array(truth.columns[1:]) <= new).all() and (new <= old).all()
    assert (new < old / 10).any()


@pytest.mark.parametrize("needed", [60, 300, 1500])
def test_a_wave_after_a_doubtful_cut_is_little_larger_than_is_needed(needed):
    def shortfall(tally, sample, shards, like):
        return ((4096 / shards - 1) / (4096 / needed - 1)) ** 0.7 if shards > 40 else np.inf

    sample = Mock(frame=np.ones(4096, bool), sizes=np.ones(8))
    more = ShardEstimator._more_shards(
        Mock(_shortfall_at=shortfall), None, sample, np.inf, None, 0.5
    )
    assert needed <= 8 + more < 1.4 * needed


def test_what_a_digest_leaves_out_is_allowed_for(bench, monkeypatch):
    monkeypatch.setattr(digests, "MOST_GROUPS", 6)  # of 12 that nearly tie
    monkeypatch.setattr(digests, "MOST_BINS", 1200)
    for name in "near ties in a top 3", "top 3 by users", "medians by kind":
        assert np.mean([trial.first.covered for trial in trials_of(bench, name, 3)]) > 0.9


def test_the_shard_of_a_late_bot_is_counted_first(bench):
    catalog = bench.dealt("shards").synopsis.shards
    shard = int(dealing.hashes(pa.array([-2]))[0]) >> 64 - catalog.sharding.bits
    assert shard in (first := significant(bench.jobs["rows by kind"].plan, catalog))
    assert len(first) < 4
    assert shard in significant(bench.jobs["users by kind"].plan, catalog)  # for unseen groups


def test_the_tail_of_a_full_list_of_heavy_keys_swells_no_shard():
    tail = 1e7 / np.arange(200, 712)
    assert not swollen([tail], 16)
    assert list(swollen([np.append(1e6, tail[1:])], 16)) == [0]


@pytest.mark.parametrize("dimension", ["site_id", "kind", "ts", "_chunk"])
def test_peaks_bound_every_key_in_every_value(bench, dimension):
    dealt = bench.dealt("shards")
    sums = "count(*) AS _rows, sum(abs(net)) AS net, sum(price) AS price, count_if(won) AS won"
    value = "date_trunc('hour', ts)" if dimension == "ts" else dimension
    units = f"SELECT {value} AS k, {sums} FROM (SELECT *, row_number() OVER () AS r FROM t)"
    units += " GROUP BY k, user_id, CASE WHEN _spread THEN r END"
    sql = f"SELECT k, max(COLUMNS(* EXCLUDE k))::DOUBLE FROM ({units}) GROUP BY k"
    truth = Engine().query(sql, t=pa.concat_tables(dealt.shards))
    measures, dimensions = peaks.read(dealt.synopsis.shards.spans[0].peaks)
    listed, rows = dimensions[dimension]
    bounds = np.tile(rows[-1], (peaks.BUCKETS, 1))
    bounds[listed] = rows[:-1]
    bounds += dimensions[peaks.WHOLE].peaks[-1] * (dimension == "_chunk")
    values = truth["k"]
    at = values.to_numpy() if dimension == "_chunk" else peaks.buckets_of(values)
    for place, name in enumerate(["_rows", "net", "price", "won"], 1):
        assert (truth[place].to_numpy() <= bounds[at, measures.index(name)]).all()
    assert bounds[at, 0].min() < truth[1].to_numpy().max() / 2


@pytest.mark.parametrize("keys", ["site_id", "site_id, kind"])
def test_an_unseen_group_allows_only_for_the_keys_of_values_that_may_be_unseen(bench, keys):
    dealt, engine = bench.dealt("shards"), Engine()
    request = Request(f"SELECT {keys}, count(*) FROM events GROUP BY ALL")
    plan = compile_query(engine, request, "events", bench.table.layout, {}, 0.0)
    question = Question(engine, plan, request, bench.table, dealt.synopsis, {})
    live, shards = np.ones(len(bench.table.ids), bool), np.ones(dealt.catalog.sharding.count, bool)
    reach = KeyReach(question, dealt.catalog, dealt.catalog.chunks, live, [])

    def unseen(but):
        sql = f"FROM range(-8, 5000) a(k0), unnest(split('abcde', '')) b(k1) WHERE NOT ({but})"
        groups = engine.query(f"SELECT DISTINCT {'*' if ',' in keys else 'k0'} {sql}")
        return reach.by_group(shards, groups)[0, 0, -1]

    largest = reach.overall(shards)[0, 0]  # the late bot has only site 3
    assert unseen("k0 > 900") < largest / 10
    assert unseen("k0 = 3 AND k1 = 'a'" if "," in keys else "k0 = 3") > largest / 3


@pytest.mark.parametrize(
    ("select", "targets", "expected"),
    [
        ("count(DISTINCT user_id) AS x FROM events", {}, True),
        ("count(DISTINCT site_id) AS x FROM events", {}, False),
        ("count(DISTINCT user_id % 100) AS x FROM events", {}, False),
        ("count(DISTINCT site_id) AS x, count(*) FROM events", {"x": Tolerance()}, True),
        ("user_id, count(*) FROM events GROUP BY 1", {}, False),
        ("kind, max(price) FROM events GROUP BY 1", {}, False),
    ],
)
def test_only_what_a_sample_of_keys_can_bound_has_waves(bench, select, targets, expected):
    request = Request(f"SELECT {select}", targets=targets)
    plan = compile_query(Engine(), request, "events", bench.table.layout, {}, 0.0)
    assert can_estimate(plan, request, bench.dealt("shards").synopsis.shards.sharding) == expected


def prospect_of(bench, rest, **lookups):
    dealt, request = bench.dealt("shards"), Request(f"SELECT count(*) FROM events {rest}", 0.1)
    plan = compile_query(Engine(), request, "events", bench.table.layout, lookups, 0.0)
    spread = spread_of(bench.table, dealt.synopsis.summaries, plan, dealt.catalog.chunks)
    spread = spread._replace(shares=shares_in_lookups(plan, lookups))
    return Prospector(plan, dealt.catalog, dealt.catalog.chunks, spread).prospect(request)


def test_a_prospect_follows_the_filter_and_the_groups(bench):
    rests = "", "GROUP BY team", "WHERE won GROUP BY team", "WHERE site_id = 900 GROUP BY team"
    rows = [prospect_of(bench, rest).rows for rest in rests]
    assert rows == sorted(set(rows), reverse=True) and 50_000 < rows[1] < 100_000


@pytest.mark.parametrize(
    ("where", "least", "most"),
    [
        ("delay < 150", 0.8, 1),
        ("delay > 10", 0.8, 1),
        ("delay > 30 AND delay <= 90", 0.3, 0.7),
        ("delay > 400", 0.1, 0.2),
        ("net > 5", 0.1, 0.2),
    ],
)
def test_a_prospect_judges_a_comparison_by_its_columns_mean(bench, where, least, most):
    assert least < prospect_of(bench, f"WHERE {where}").rows / prospect_of(bench, "").rows <= most


@pytest.mark.parametrize(
    ("key", "groups"), [("user_id % 2", 2), ("hash(user_id) % 10", 10), ("band", 4)]
)
def test_a_prospect_knows_the_groups_of_a_remainder_and_of_a_lookup(bench, key, groups):
    bands = pa.table({"team": range(12), "band": list("abcd") * 3})
    found = prospect_of(bench, f"JOIN bands USING (team) GROUP BY {key}", bands=bands)
    assert found.groups == groups
    assert found.rows == pytest.approx(prospect_of(bench, "").rows / groups)


@pytest.mark.parametrize("end", ["7", "NULL", "1.5"])
def test_a_long_list_of_ids_does_not_hold_up_the_planner(bench, end):
    ids = ", ".join(map(str, range(10**9, 10**9 + 2000)))
    assert prospect_of(bench, f"WHERE site_id IN ({ids}, {end})").rows > 0


def test_bounds_of_joins_and_windows_hold(tmp_path):
    SUITES["journeys"].write(tmp_path)
    bench = Bench("journeys", tmp_path)
    trials = [bench.trial_of_waves(case, "slices", seed) for seed, case in enumerate(bench.cases)]
    assert sum(trial.ready is not None for trial in trials) > 9
    assert not misses_too_often([trial.first for trial in trials if trial.first])
    assert not misses_too_often([trial.ready for trial in trials if trial.ready])


@pytest.mark.parametrize("seed", range(int(os.environ.get("FORESUM_ESTIMATE_SEEDS", "1"))))
def test_no_query_that_has_an_answer_fails_in_an_estimate(tmp_path, seed):
    """Each file of a messy table stands in for a shard."""
    write_messy(tmp_path, seed)
    engine, estimated = Engine(), 0
    table = survey_here(engine, "events", str(tmp_path))
    key = [c for c in table.layout.columns if c.type in dealing.KEY_TYPES][seed % 4]
    sharding, facts = Sharding("g", key, 6, bytes(4)), tabulate([Facts(100, 10)] * 64)
    catalog = Shards(sharding, (Span("s", table.everything, table.layout.columns),), (), facts)
    for query in (each for each in Analysts(seed).batch(70) if not each.params):
        request = Request(query.sql, 0.9, time_zone=query.time_zone)
        lookups = {name: rows for name, rows in LOOKUPS.items() if name in query.sql}
        try:
            job = Rehearsal(engine, ChunkSource(tmp_path), None, table, request, lookups)
            fold.finish(engine, job.plan, job.run(table.everything), request, lookups)
        except QueryError:
            continue
        spread = spread_of(table, table.summaries, job.plan, table.everything)
        assert Prospector(job.plan, catalog, table.everything, spread).prospect(request).groups >= 1
        free = {output.name: Tolerance() for output in job.plan.outputs[seed % 2 :]}
        if can_estimate(job.plan, request := replace(request, targets=free), sharding):
            runs = [Run(units_of([id]), job.run([id]).state) for id in table.everything]
            sent = [Run(r.chunks, digests.digest(engine, job.plan, r, sharding)) for r in runs]
            asked = engine, job.plan, request, table, None, lookups, catalog, table.everything
            estimate, _ = ShardEstimator(*asked).estimate(
                job.run([0]), decode(encode(sent), list[Run]), ChunkSet()
            )
            assert "Binder" not in estimate.answer.waiting_on, query.sql
            estimated += 1
    assert estimated > 10


def test_one_vast_key_does_not_leave_larger_ones_unfollowed():
    rows = 2000 / np.arange(1, 3000) ** 0.5
    alone, beside = (
        sizes[0, ~peaks._is_large(sizes)].max()
        for sizes in (np.append([1, *vast], rows.round())[None] for vast in ([], [100_000]))
    )
    assert beside < 1.1 * alone


def test_a_count_of_keys_holds_when_only_a_lucky_first_wave_is_ready(bench, monkeypatch):
    """Waves of 8 and then 11 shards of very many, with the margin that the estimator adds."""

    def width():
        answer, _ = next(bench.dealt("shards").waves(bench.jobs["users"], 0))
        (row,) = answer.cells.to_pylist()
        return row["hi0"] - row["lo0"]

    raised = width()
    monkeypatch.setattr(ShardEstimator, "_second_look", 1.0)
    early, rest = np.random.default_rng(0).normal(size=(2, 400_000))
    late = (np.sqrt(8) * early + np.sqrt(3) * rest) / np.sqrt(11)
    misses = [
        np.mean(np.abs(np.where(early > z, early, late)) > z)
        for z in (1.96 * raised / width(), 1.96)
    ]
    assert misses[0] < 0.05 < misses[1]
