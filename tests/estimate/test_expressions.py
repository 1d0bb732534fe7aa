"""Early answers to expressions of aggregates, on a table that grows and widens, outside UTC.

FORESUM_ESTIMATE_SEEDS sets how many tables.
"""

import os

import pytest

from foresum import fold
from foresum.bench.calibration_job import Rehearsal
from foresum.bench.calibration_shards import MODES, DealtTable
from foresum.engine import Engine, literal
from foresum.model.errors import QueryError
from foresum.model.job import Request
from foresum.scan.decode import arrow
from foresum.scan.source import ChunkSource
from foresum.synopses.carrying import carry_over
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore, Sizes
from foresum.tables import survey_here
from tests.estimate.expressions import Writer, check, uncut

ROWS, ZONE = 3000, "Asia/Kolkata"
COLUMNS = """['a', 'a', 'a', 'b', 'b', 'c', 'd'][(hash(hash(n, 1, seed)) % 7)::INT + 1] AS shop,
    TIMESTAMPTZ '2026-03-01 00:00:00+00' + to_seconds(n * 9) AS zoned,
    DATE '2026-03-01' + (n // 9000)::INT AS day,
    (100 + hash(hash(n, 2, seed)) % 100)::{whole} AS cents,
    ((hash(hash(n, 3, seed)) % 100)::INT - if(shop < 'c', 20, 80))::{whole} AS gain,
    (hash(hash(n, 4, seed)) % 8)::INT AS level,
    (hash(hash(n, 5, seed)) % 8 / 10)::DECIMAL(4, 1) AS fee,
    if(hash(hash(n, 6, seed)) % 20000 = 0, 'nan'::DOUBLE, level) AS odd,
    if(hash(hash(n, 7, seed)) % 4000 = 0, 'rare', 'usual') AS tag,
    hash(hash(n, 8, seed)) % 5 > 0 AS paid,
    (hash(hash(n, 9, seed)) % 20000)::INT AS person"""


class Shop:
    def __init__(self, folder, seed):
        self._data, self._seed, self._files = folder / "data", seed, 0
        self._data.mkdir()
        self.engine, self.source = Engine(), ChunkSource(self._data)
        self.store, self.table, self.synopsis = PackStore(folder / "packs"), None, None

    def grow(self, files, whole="INTEGER"):
        for number in range(self._files, self._files + files):
            rows = f"range({number * ROWS}, {(number + 1) * ROWS}) r(n), (SELECT {self._seed} seed)"
            path = literal(str(self._data / f"{number:02}.parquet"))
            self.engine.execute(
                f"COPY (SELECT {COLUMNS.format(whole=whole)} FROM {rows}) TO {path}"
            )
        self._files, before = self._files + files, self.table
        self.engine.use_time_zone("UTC")
        self.table = survey_here(self.engine, "t", str(self._data), previous=before)
        self.synopsis = before and carry_over(self.synopsis, before, self.table)
        sizes = Sizes(budget=0.3, shallowest_rows=2000)
        self.synopsis = build_here(
            self.engine, self.source, self.table, self._seed, self.store, sizes, self.synopsis
        )

    def restart(self):
        self.engine = Engine()
        arrow._types.clear()

    def job(self, sql):
        request = Request(sql, 0.3, confidence=1 - 1e-7, time_zone=ZONE)
        return Rehearsal(self.engine, self.source, self.store, self.table, request)

    def truths(self, job):
        run = job.run(self.table.everything)
        answers = (
            fold.finish(job.engine, p, run, job.request) for p in (uncut(job.plan), job.plan)
        )
        return [{row["v0"]: row for row in answer.cells.to_pylist()} for answer in answers]

    def check(self, job, truths):
        """Its early answers, and how many of their cells have bounds."""
        answers = [
            look.estimate.answer for look in job.looks(job.estimator(self.synopsis, 1), step=0.2)
        ]
        try:
            assert not any("Binder" in answer.waiting_on for answer in answers)
            return answers, sum(check(answer, *truths, job.plan.is_series) for answer in answers)
        except AssertionError as error:
            raise AssertionError(f"{job.request.sql}\n{error}") from None


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    shop = Shop(tmp_path_factory.mktemp("shop"), 1)
    shop.grow(12)
    return shop


def answers_to(shop, sql):
    job = shop.job(sql)
    return shop.check(job, shop.truths(job))[0]


@pytest.mark.parametrize(
    "condition",
    [
        "max(day) >= '2026-03-03'",
        "max(tag) = 'usual'",
        "max(day) IS NOT NULL",
        "max(level) % 2 = 1",
        "max(level) * 0.1 <= 0.7",
        "max(level) // 2 = 3",
        "max(fee) = 0.7",
        "count(*) FILTER (cents < 0) / count(*) FILTER (cents < 0) > 0.5",
        "sum(gain)",
        "sum(gain) AND count(*)",
        "NOT (sum(cents) FILTER (cents < 0) > 0 AND count(*) < 0)",
    ],
)
def test_a_ready_answer_has_the_groups_that_pass(small, condition):
    ready = answers_to(small, f"SELECT shop, count(*) FROM t GROUP BY 1 HAVING {condition}")[-1]
    assert ready.ready and sorted(ready.cells["v0"].to_pylist()) == list("abcd")


@pytest.mark.parametrize(
    "measure",
    [
        "sum(cents) / (max(day) - min(day) + 1)",
        "sum(cents) * (max(level) % 5 + 1)",
        "CASE WHEN max(paid) THEN sum(cents) ELSE 0 END",
        "CASE WHEN max(level) > 0 OR sum(fee) FILTER (cents < 0) > 0 THEN sum(cents) ELSE 0 END",
        "CASE WHEN max(level) // 2 = 3 THEN sum(cents) ELSE 0 END",
        "if(sum(-cents), sum(cents), 1)",
        "coalesce(TRY_CAST(sum(cents) AS SMALLINT), count(*))",
        "max(day) + (sum(cents) / 1000)::INTEGER",
    ],
)
def test_an_estimate_is_not_taken_for_settled(small, measure):
    first = answers_to(small, f"SELECT shop, count(*), {measure} FROM t GROUP BY 1")[0]
    assert all(row["lo2"] is None or row["lo2"] != row["hi2"] for row in first.cells.to_pylist())


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT level, count(*) FROM t WHERE level IN (1, 2, 3) AND {} GROUP BY 1",
        "SELECT level, count(*) FROM t WHERE level IN (1, 2, 3) AND {} GROUP BY 1 LIMIT 5",
        "SELECT level || shop[:0], count(*) FROM t WHERE {} GROUP BY 1 ORDER BY 1 LIMIT 3",
    ],
)
def test_a_ready_series_or_first_page_lacks_no_row(small, sql):
    job = small.job("SELECT level, min(epoch(zoned)) FROM t GROUP BY 1")
    job = small.job(sql.format(f"(level <> 2 OR epoch(zoned) = {small.truths(job)[1][2]['v1']})"))
    truths = small.truths(job)
    for answer in small.check(job, truths)[0]:
        assert not answer.ready or set(answer.cells["v0"].to_pylist()) == truths[1].keys()


@pytest.mark.parametrize("where", ["{} IN (1, 2, 5)", "{0} = 1 OR {0} = 2", "{} IN [1, 2]"])
def test_a_series_that_has_all_the_listed_values_is_ready(small, where):
    key = "(level + cents) % 8"
    sql = f"SELECT {key}, count(*) FROM t WHERE {where.format(key)} GROUP BY 1"
    assert any(answer.ready and answer.unseen == 0 for answer in answers_to(small, sql)[:3])


@pytest.mark.parametrize("key", ["1", "2.5", "DATE '2026-01-01'", "1 < 2", "upper('a')"])
def test_a_series_of_one_constant_is_ready(small, key):
    sql = f"SELECT {key} AS k, count(*) FROM t WHERE cents % 2 = 0 GROUP BY 1"
    assert any(answer.ready and answer.unseen == 0 for answer in answers_to(small, sql)[:3])


def test_a_nan_in_a_group_that_is_scanned_is_not_skipped(small):
    nan = "sum(if(level = 0, 'nan'::DOUBLE, 1))"
    assert answers_to(
        small, f"SELECT day, count(*), greatest(min(level), -{nan}) FROM t GROUP BY 1"
    )


def test_a_sum_that_has_met_a_nan_is_not_shown_as_null(small):
    nan = "sum(if(level = 0 AND shop = 'b', 'nan'::DOUBLE, 1))"
    sql = f"SELECT shop, count(*), sum(count(*)) OVER () FROM t GROUP BY 1 HAVING {nan} > 0"
    assert all("b" in answer.cells["v0"].to_pylist() for answer in answers_to(small, sql))


@pytest.mark.parametrize("seed", range(int(os.environ.get("FORESUM_ESTIMATE_SEEDS", "1"))))
def test_random_expressions(tmp_path, seed):
    shop, writer, bounded, ready = Shop(tmp_path, seed), Writer(seed), 0, 0
    for files, whole in (8, "INTEGER"), (3, "INTEGER"), (1, "BIGINT"):
        shop.grow(files, whole)
        shop.restart()
        for _ in range(30):
            try:
                truths = shop.truths(job := shop.job(writer.query()))
            except QueryError:
                continue
            answers, cells = shop.check(job, truths)
            bounded, ready = bounded + cells, ready + any(answer.ready for answer in answers)
    assert bounded > 500 and ready > 15


@pytest.mark.parametrize("seed", range(int(os.environ.get("FORESUM_ESTIMATE_SEEDS", "1"))))
def test_random_expressions_over_shards(tmp_path, seed):
    shop, writer, bounded = Shop(tmp_path, seed), Writer(seed), 0
    shop.grow(12)
    dealt = DealtTable(shop.table, shop.synopsis, "person", MODES[(seed + 1) % len(MODES)])
    for _ in range(30):
        try:
            truths = shop.truths(job := shop.job(writer.query()))
        except QueryError:
            continue
        for answer, _ in dealt.waves(job, seed, first_wave=40):
            assert "Binder" not in answer.waiting_on
            bounded += check(answer, *truths, job.plan.is_series)
    assert bounded > 50
