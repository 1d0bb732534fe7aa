"""How often the bounds hold, over many seeds, at the first snapshot and at the first ready one.

Each seed draws new samples and new probes of the same files. A run's coverage is the share of its
headline cells whose bounds hold DuckDB's answer; its cells share a sample, so it is one trial.
A row that is not in the exact answer, and is not marked as in doubt, counts as a miss.
In the mode `pointed`, pointers are used whatever they cost, and the first snapshot is their first.
"""

import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from statistics import fmean, median
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from scipy.stats import binom

from foresum.bench import calibration_shards, calibration_slices
from foresum.bench.calibration_cases import SUITES
from foresum.bench.calibration_job import Rehearsal
from foresum.bench.calibration_shards import DealtTable
from foresum.bench.calibration_slices import SlicedRehearsal
from foresum.bench.calibration_suite import Case
from foresum.engine import Engine, literal
from foresum.model.job import Request
from foresum.model.snapshot import Answer
from foresum.model.synopses.synopsis import Synopsis
from foresum.model.table import Table
from foresum.scan.source import ChunkSource
from foresum.synopses.lifecycle import Wanted
from foresum.synopses.local import build_here
from foresum.synopses.samples import PackStore
from foresum.synopses.samples.summary import complete
from foresum.system import spawning
from foresum.tables import survey_here

WAVE_MODES = (*calibration_shards.MODES, calibration_shards.MANY, *calibration_slices.MODES)
MODES = ("warm", "half warm", "cold", "slid", "pointed", *WAVE_MODES)
ERROR, CONFIDENCE = 0.1, 0.95
STEP = 0.15
"""The share of the unscanned chunks that finish between two looks."""
FALSE_ALARM = 1e-3


class Score(NamedTuple):
    covered: float
    width: float
    """The widest headline bound, relative to the truth."""
    error: float
    """The largest relative error of a headline value."""
    scanned: float


class Trial(NamedTuple):
    case: str
    mode: str
    first: Score | None
    ready: Score | None
    """None if no such snapshot came before the exact one."""


class Bench:
    """A suite's table, with each case's true answer."""

    def __init__(self, suite: str, folder: Path, names: Iterable[str] = ()) -> None:
        """`folder` holds what the suite wrote. With `names`, only those cases are run."""
        self._suite, self._engine, self._source = SUITES[suite], Engine(), ChunkSource(folder)
        self._scratch = tempfile.TemporaryDirectory(prefix="foresum-calibration-")
        self._store = PackStore(Path(self._scratch.name))
        self.table = survey_here(self._engine, "events", str(folder))
        files = f"read_parquet({literal(str(folder / '*.parquet'))}, filename = '_file')"
        self._engine.execute(f"CREATE VIEW events AS FROM {files}")
        self.cases = [case for case in self._suite.cases if not names or case.name in names]
        self.dealt = cache(self._deal)
        jobs = {case.name: self._rehearsal(case) for case in self.cases}
        self.jobs = {name: job for name, job in jobs.items() if isinstance(job, Rehearsal)}
        self.sliced = {name: job for name, job in jobs.items() if isinstance(job, SlicedRehearsal)}
        self._outputs = {name: job.plan.outputs for name, job in jobs.items()}
        self._truths = {case.name: self._truth(case) for case in self.cases}
        self._answers = {case.name: set(self._truth(case, case.cut)) for case in self.cases}
        self._slowness = {case.name: self._times(case) for case in self.cases}
        self._blocks = int(self.table.summaries["blocks"].to_numpy().sum())
        self._summarised: dict[str, Synopsis] = {}

    def trials(self, seed: int, modes: Iterable[str] = MODES) -> Iterator[Trial]:
        for mode in modes:
            cases = [case for case in self.cases if mode in case.modes]
            if mode in WAVE_MODES:
                yield from (self.trial_of_waves(case, mode, seed) for case in cases)
                continue
            synopsis = self.synopsis(mode, seed) if cases else None
            for case in cases:
                yield self.trial(case, mode, synopsis, seed)

    def trial(self, case: Case, mode: str, synopsis: Synopsis | None, seed: int) -> Trial:
        job, first, ready = self.jobs[case.name], None, None
        estimator = job.estimator(synopsis, seed)
        estimator.pointers.is_thrifty = mode != "pointed"
        for estimate, run in job.looks(estimator, self._slowness[case.name].__getitem__, STEP):
            if mode == "pointed" and not (estimate.row_groups or estimate.answer.ready):
                continue
            if estimate.answer.headline and (first is None or estimate.answer.ready):
                score = self.score(case, estimate.answer, len(run.chunks))
                read = sum(map(len, estimate.row_groups.values())) / self._blocks
                score = score._replace(scanned=score.scanned + read)
                first, ready = first or score, score if estimate.answer.ready else None
            if first and estimator.is_hopeless:
                break
        return Trial(case.name, mode, first, ready)

    def trial_of_waves(self, case: Case, mode: str, seed: int) -> Trial:
        first = ready = None
        sliced = self.sliced.get(case.name)
        waves = sliced.waves(seed) if sliced else self.dealt(mode).waves(self.jobs[case.name], seed)
        for answer, share in waves:
            if answer.headline:
                score = self.score(case, answer, 0)._replace(scanned=share)
                first, ready = first or score, score if answer.ready else None
        return Trial(case.name, mode, first, ready)

    def _deal(self, mode: str) -> DealtTable:
        return DealtTable(self.table, self._build(self.table, 0, None), self._suite.key, mode)

    def synopsis(self, mode: str, seed: int) -> Synopsis | None:
        """Half warm, the later half of the files have joined the table since it was sampled.

        Slid, the samples have then been brought up to date with them.
        """
        if mode == "cold":
            return None
        for pack in self._store.on_disk():
            self._store.remove(pack)
        count = len(self.table.chunks) // (1 if mode in ("warm", "pointed") else 2)
        old = replace(
            self.table, chunks=self.table.chunks[:count], summaries=self.table.summaries[:count]
        )
        before = self._summarised.get(mode)
        built = self._build(old, seed, before)
        self._summarised[mode] = Synopsis(built.summaries)
        summaries = complete(built.summaries, pa.array(self.table.ids), self.table.summaries)
        built = replace(built, summaries=summaries)
        if mode == "slid":
            return self._build(self.table, seed, built)
        return built

    def _build(self, table: Table, seed: int, before: Synopsis | None) -> Synopsis:
        suite = self._suite
        wanted, sizes = Wanted(seed, suite.has_rollups, tuning=suite.views), suite.sizes
        return build_here(
            self._engine, self._source, table, seed, self._store, sizes, before, wanted
        )

    def score(self, case: Case, answer: Answer, scanned: int) -> Score:
        outputs, cells = self._outputs[case.name], []
        numbers = list(range(len(answer.cells))) if case.every_row else answer.headline
        for number, row in zip(numbers, answer.cells.take(numbers).to_pylist(), strict=True):
            key = tuple(row[f"v{i}"] for i, output in enumerate(outputs) if not output.is_measure)
            belongs = key in self._answers[case.name] or number in answer.in_doubt
            for i, truth in self._truths[case.name][key].items():
                if truth is not None:
                    cells.append([truth, row[f"v{i}"], row[f"lo{i}"], row[f"hi{i}"], belongs])
        truth, value, low, high, is_honest = np.array(cells or [[1] * 5], np.float64).T
        slack = 1e-9 * abs(truth)
        holds = ~(low - slack > truth) & ~(high + slack < truth) & (is_honest > 0)
        width = np.fmin(np.maximum(value - low, high - value) / abs(truth), np.inf).max()
        error = np.fmin(abs(value / truth - 1), np.inf).max()
        covered = holds.all() if case.simultaneous else holds.mean()
        return Score(float(covered), float(width), float(error), scanned / len(self.table.chunks))

    def _rehearsal(self, case: Case) -> Rehearsal | SlicedRehearsal:
        sql = f"{case.sql} {case.cut}"
        request = Request(
            sql, ERROR, CONFIDENCE, headline=case.headline, simultaneous=case.simultaneous
        )
        lookups = {name: rows for name, rows in self._suite.lookups.items() if name in sql}
        if (mode := case.modes[0]) in calibration_slices.MODES:
            dealt = self.dealt("shards")
            return SlicedRehearsal(self._engine, self.table, dealt, request, lookups, mode)
        return Rehearsal(self._engine, self._source, self._store, self.table, request, lookups)

    def _truth(self, case: Case, cut: str = "") -> dict[tuple[Any, ...], dict[int, Any]]:
        """By a row's keys, its measures by output number."""
        is_measure = [output.is_measure for output in self._outputs[case.name]]
        answer = self._engine.query(f"{case.sql} {cut}", **self._suite.lookups)
        truths = {}
        for row in zip(*(column.to_pylist() for column in answer.columns), strict=True):
            key = tuple(cell for cell, counts in zip(row, is_measure, strict=True) if not counts)
            truths[key] = {i: cell for i, cell in enumerate(row) if is_measure[i]}
        return truths

    def _times(self, case: Case) -> dict[int, float]:
        sql = f"SELECT sum({case.slowest_first or 0}) FROM events GROUP BY _file ORDER BY _file"
        times = self._engine.query(sql)[0].to_pylist()
        return dict(zip(self.table.ids.tolist(), times, strict=True))


def misses_too_often(scores: list[Score]) -> bool:
    missed = sum(1 - score.covered for score in scores)
    return bool(scores and missed > binom.isf(FALSE_ALARM, len(scores), 1 - CONFIDENCE) + 1e-9)


def summarise(trials: Iterable[Trial]) -> list[dict[str, Any]]:
    """A record for each case and mode."""
    found = defaultdict(list)
    for trial in trials:
        found[trial.case, trial.mode].append(trial)
    records = []
    for (case, mode), runs in found.items():
        first = [run.first for run in runs if run.first]
        ready = [run.ready for run in runs if run.ready]
        record: dict[str, Any] = {"case": case, "mode": mode, "seeds": len(runs)}
        for name, scores in (("first", first), ("ready", ready)):
            width = median(score.width for score in scores) if scores else np.inf
            record[f"{name}_runs"] = len(scores)
            record[f"{name}_coverage"] = fmean(s.covered for s in scores) if scores else None
            record[f"{name}_width"] = width if np.isfinite(width) else None
        record["scanned"] = median(score.scanned for score in ready) if ready else None
        record["far_out"] = sum(score.error > 3 * ERROR for score in ready)
        record["holds"] = not (misses_too_often(first) or misses_too_often(ready))
        records.append(record)
    return records


def calibrate(
    suite: str, names: tuple[str, ...], seeds: range, processes: int
) -> list[dict[str, Any]]:
    shares = [seeds[i::processes] for i in range(min(processes, len(seeds)))]
    with tempfile.TemporaryDirectory(prefix="foresum-calibration-") as folder:
        SUITES[suite].write(Path(folder))
        with spawning() as context, ProcessPoolExecutor(len(shares), context) as pool:
            parts = pool.map(partial(_run_seeds, suite, Path(folder), names), shares)
            return summarise(trial for part in parts for trial in part)


def _run_seeds(suite: str, folder: Path, names: tuple[str, ...], seeds: range) -> list[Trial]:
    bench = Bench(suite, folder, names)
    return [trial for seed in seeds for trial in bench.trials(seed)]
