"""One question in many spellings: by any route, a ready answer has the exact answer's rows."""

import numpy as np
import pytest
from msgspec.structs import replace

from foresum.bench.calibration_job import Rehearsal
from foresum.bench.calibration_shards import DealtTable
from foresum.bench.calibration_slices import SlicedRehearsal
from foresum.compiler.slicing import NoSlice
from foresum.engine import Engine, literal
from foresum.estimate.composing import StageAnswer
from foresum.model.job import Request
from foresum.planner.composite import scripts
from foresum.scan.source import ChunkSource
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore, Sizes
from foresum.tables import survey_here
from tests.estimate.spellings import FIRSTS, QUESTIONS, SOUND, STAGED, write_visits

ERROR, CONFIDENCE = 0.3, 0.999


class Routes:
    """Each route gives a query's early answers, up to the first ready one."""

    def __init__(self, folder, packs):
        self.engine = engine = Engine()
        self._table = table = survey_here(engine, "events", str(folder))
        self._reading = engine, ChunkSource(folder), PackStore(packs), table
        engine.execute(f"CREATE VIEW events AS FROM {literal(str(folder / '*.parquet'))}")
        sizes = Sizes(budget=0.1, shallowest_rows=3000, pack_rows=4000)
        self._synopsis = build_here(engine, self._reading[1], table, 1, self._reading[2], sizes)
        self._dealt = DealtTable(table, self._synopsis, "user_id", "shards")

    def samples(self, request, seed):
        job = Rehearsal(*self._reading, request)
        return [x.estimate.answer for x in job.looks(job.estimator(self._synopsis, seed), step=0.2)]

    def shards(self, request, seed):
        return [x for x, _ in self._dealt.waves(Rehearsal(*self._reading, request), seed)]

    def slices(self, request, seed):
        try:
            job = SlicedRehearsal(self.engine, self._table, self._dealt, request, {})
        except NoSlice:
            return []
        return [answer for answer, _ in job.waves(seed)]

    def stages(self, request, seed):
        question = scripts.Question(request, 0.0, {"events": self._table.layout}, {})
        stage_plan, parts = scripts.plan_stages(self.engine, question, {}), {}
        for stage, plan in zip(stage_plan.script.stages, stage_plan.plans, strict=True):
            answer = self.samples(replace(stage_plan.early[stage.name], sql=stage.sql), seed)[-1]
            measures = [i for i, output in enumerate(plan.outputs) if output.is_measure]
            parts[stage.name] = StageAnswer(answer, measures)
        return [scripts.early_answer(self.engine, question, stage_plan, {}, parts)]

    def ready(self, route, sql, seed=1):
        """The first ready answer, if it is early, and the first column of the exact one."""
        sql = sql.format(rows=FIRSTS if route == "slices" else "events")
        answers = getattr(self, route)(Request(sql, ERROR, CONFIDENCE), seed)
        return next((x for x in answers if x.ready), None), self.engine.query(sql)[0].to_pylist()


@pytest.fixture(scope="module")
def routes(tmp_path_factory):
    write_visits(folder := tmp_path_factory.mktemp("visits"))
    return Routes(folder, tmp_path_factory.mktemp("packs"))


@pytest.mark.parametrize("route", ["samples", "shards", "slices"])
@pytest.mark.parametrize("question", QUESTIONS)
def test_no_spelling_is_ready_without_a_tiny_group_that_belongs(routes, question, route):
    wrong = []
    for seed, sql in enumerate(QUESTIONS[question]):
        answer, truth = routes.ready(route, sql, seed)
        if answer and sorted(answer.cells["v0"].to_pylist()) != sorted(truth):
            wrong.append(sql)
    assert wrong == []


@pytest.mark.parametrize("sql", STAGED)
def test_a_list_above_several_stages_is_waited_for(routes, sql):
    answer, truth = routes.ready("stages", sql.replace("?", "site IN (0, 1, 2, 3)"))
    assert not answer or sorted(answer.cells["v0"].to_pylist()) == sorted(truth)
    assert routes.ready("stages", sql.replace("?", "site >= 0"))[0]


@pytest.mark.parametrize("route", ["samples", "shards", "slices"])
@pytest.mark.parametrize("sql", SOUND)
def test_what_no_tiny_group_can_change_is_still_ready_early(routes, sql, route):
    answer, truth = routes.ready(route, sql)
    assert sorted(answer.cells["v0"].to_pylist()) == sorted(truth)


def test_a_rank_is_ready_early_once_no_group_can_be_missing(routes):
    sql = """SELECT site, sum(price) AS x FROM events WHERE site > 0 GROUP BY 1
        QUALIFY rank() OVER (ORDER BY x DESC) = 1"""
    answer, truth = routes.ready("samples", sql)
    assert answer.cells["v0"].to_pylist() == truth


@pytest.mark.parametrize("window", ["sum(1) OVER ()", "sum(site + 1) OVER (ORDER BY site)"])
def test_a_sliced_window_over_keys_alone_has_bounds_that_hold(routes, window):
    sql = f"SELECT site, count(*), {window} FROM {FIRSTS} GROUP BY 1"
    truth = dict(zip(*routes.engine.query(sql).select([0, 2]).to_pydict().values(), strict=True))
    rows = routes.slices(Request(sql, ERROR), 1)[-1].cells.to_pylist()
    assert len(rows) == 3
    for row in rows:
        assert (row["lo2"] or -np.inf) <= truth[row["v0"]] <= (row["hi2"] or np.inf)


def test_a_sliced_count_if_that_may_turn_out_null_is_not_shown_as_zero(routes):
    sql = f"SELECT count_if(tier = 1) FROM {FIRSTS} WHERE price % 2 = 7"
    assert routes.engine.query(sql)[0].to_pylist() == [None]
    assert routes.slices(Request(sql, ERROR), 1)[-1].cells["v0"].to_pylist() == [None]


def test_a_heavy_keys_bucket_does_not_stand_in_for_one_that_is_missing(routes):
    sql = """SELECT greatest(n, 1), count(*), sum(n)
        FROM (SELECT user_id, count(*) AS n FROM events GROUP BY 1) GROUP BY 1"""
    answer, truth = routes.ready("slices", sql)
    assert len(answer.cells) < len(truth)
    assert answer.unseen != 0
