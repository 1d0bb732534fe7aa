"""One round of the differential test: a random table, real clusters, and batches of queries.

Every query is asked by default and in the other `VARIANTS`, or in a few of them, which take turns.
A batch goes to a cluster all at once, from several users, and the workers run in short bursts.
So scans queue up and are fused, as on a busy pool, though the table is tiny.
Where DuckDB answers, each variant must give the same names, types and rows. Where DuckDB fails on
some row, we may have skipped that row. But then the variants must agree with each other.

To add a shortcut, add the `Variant` that turns it off. Only public names are used here, so the
test can be run against another release by putting that first on PYTHONPATH.
"""

import os
import re
from collections import Counter
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import cycle, islice
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from tempfile import TemporaryDirectory
from threading import Event, Thread
from typing import Any, NamedTuple
from unittest.mock import patch

import duckdb
import pyarrow as pa
from msgspec.structs import replace

import foresum
from tests.differential.queries import KINDS, Analysts, Query
from tests.sql.messy import LOOKUPS, Oracle, difference, write_messy

BATCH, USERS, SECONDS = 24, 4, 120
RUN_SECONDS, PAUSE_SECONDS = 0.2, 0.3
"""A pause is too short for a planner to take the worker for lost."""
Outcome = pa.Table | Exception


class Variant(NamedTuple):
    without: str = ""
    """The cluster's FORESUM_WITHOUT."""
    table: Mapping[str, Any] = {}
    """Options of `add_table`."""
    job: Mapping[str, Any] = {}
    """Options of `submit`."""
    is_sharded: bool = False
    """Whether its cluster gives the table shards of every column. Its answers must then have the
    very bits of the default's."""
    is_held: bool = False
    """Whether its cluster takes all state to be large, and so finishes it on the workers."""
    is_eager: bool = False
    """Whether its cluster rolls up all that a batch asks for, however little that saves. The batch
    is then asked again. Left to itself, a table this small gets few rollups or none. No scan
    counts as quick there, so what rollups cannot answer they may still prune."""


VARIANTS = {
    "default": Variant(),
    "no reuse": Variant(job={"reuse": False}),
    "no samples": Variant(table={"samples": False}),
    "no rollups": Variant(table={"rollups": False}),
    "every rollup": Variant(job={"reuse": False}, is_eager=True),
    "shards": Variant(without="rollups", job={"reuse": False}, is_sharded=True),
    "shards, held, no kernel": Variant(
        without="rollups,kernel", job={"reuse": False}, is_sharded=True, is_held=True
    ),
    "held state": Variant(job={"reuse": False}, is_held=True),
    "no fusing, none plain": Variant(without="fusing,plain"),
    "no kernel": Variant(without="kernel"),
    "no pruning": Variant(without="pruning"),
}


class Fault(NamedTuple):
    query: Query
    complaints: dict[str, str]
    """By variant."""
    is_right_alone: bool
    """Whether the default variant gave DuckDB's answer when nothing else was running."""


class Round(NamedTuple):
    seed: int
    counts: Counter
    faults: list[Fault]


def run_round(
    seed: int,
    queries: int,
    kinds: tuple[str, ...] = KINDS,
    others: int = len(VARIANTS) - 1,
    then: tuple[str, ...] = (),
) -> Round:
    """If `then` has any kinds, a last batch is of those."""
    turns = cycle(name for name in VARIANTS if name != "default")
    analysts, result = Analysts(seed, kinds), Round(seed, Counter(), [])
    with ExitStack() as stack, ThreadPoolExecutor(2 * BATCH) as threads:
        folder = Path(stack.enter_context(TemporaryDirectory()))
        write_messy(folder, seed, is_ragged=seed % 2 == 1, scale=40 if seed % 3 == 2 else 1)
        oracle, sites = Oracle(folder), dict(_sites(stack, folder, seed))
        batches = [analysts.batch(min(BATCH, queries - at)) for at in range(0, queries, BATCH)]
        for batch in batches + ([Analysts(seed, then).batch(BATCH)] if then else []):
            names = dict.fromkeys(["default", *islice(turns, others)])
            for name in names:
                if VARIANTS[name].is_eager or VARIANTS[name].is_sharded:
                    list(sites[name].ask_all(threads, batch))
                    sites[name].users[0].table(sites[name].table).wait()
            asked = {name: sites[name].ask_all(threads, batch) for name in names}
            result.counts.update(dict.fromkeys(names, len(batch)))
            truths = [_truth(oracle, query) for query in batch]
            outcomes = {name: list(answers) for name, answers in asked.items()}
            for i, (query, truth) in enumerate(zip(batch, truths, strict=True)):
                found = {name: each[i] for name, each in outcomes.items()}
                result.counts["answered" if isinstance(truth, pa.Table) else "failing"] += 1
                if complaints := _complaints(query, truth, found):
                    alone = sites["no reuse"].ask(sites["no reuse"].users[0], query)
                    result.faults.append(
                        Fault(query, complaints, not _differs(query, alone, truth))
                    )
        result.counts["rolled up"] = sum(len(site.rolled) for site in sites.values())
        result.counts["pruned by rollups"] = sum(len(site.covered) for site in sites.values())
        result.counts["read from shards"] = sum(len(site.sharded) for site in sites.values())
        result.counts["in stages"] = sum(len(site.staged) for site in sites.values())
    return result


class _Site(NamedTuple):
    """Where one variant is asked."""

    users: list[foresum.Connection]
    table: str
    variant: Variant
    rolled: list[str]
    covered: list[str]
    sharded: list[str]
    """The jobs that rollups served, those of which they pruned chunks, and the shards'."""
    staged: list[str]

    def ask_all(self, threads: ThreadPoolExecutor, batch: list[Query]) -> Iterator[Outcome]:
        return threads.map(self.ask, cycle(self.users), batch)

    def ask(self, db: foresum.Connection, query: Query) -> Outcome:
        sql = query.sql.replace("events", self.table)
        options = self.variant.job
        try:
            job = db.submit(sql, params=query.params, time_zone=query.time_zone, **options)
            answer = job.result(SECONDS)
            if getattr(job.snapshot().manifest, "rolled", None):
                self.rolled.append(job.id)
            elif self.variant.is_eager and any("rollups rule out" in e.text for e in job.log()):
                self.covered.append(job.id)
            if getattr(job.snapshot(), "stages", None):
                self.staged.append(job.id)
            if self.variant.is_sharded and reads_shards(job):
                self.sharded.append(job.id)
            return answer
        except (foresum.Error, TimeoutError) as error:
            return error


def _sites(stack: ExitStack, folder: Path, seed: int) -> Iterator[tuple[str, _Site]]:
    """Variants share a cluster where they can. Each has a table of its own."""
    clusters: dict[tuple, list[foresum.Connection]] = {}
    for number, (name, variant) in enumerate(VARIANTS.items()):
        setting = variant.without, variant.is_eager, variant.is_held
        tuning = {"tuning": _eager()} if variant.is_eager else {}
        tuning = {"tuning": _held()} if variant.is_held else tuning
        tuning = {"tuning": with_shards(**tuning)} if variant.is_sharded else tuning
        if setting not in clusters:
            with patch.dict(os.environ, FORESUM_WITHOUT=variant.without):
                cluster = stack.enter_context(
                    foresum.LocalCluster(workers=1 + seed % 2, planners=1, **tuning)
                )
            stack.enter_context(_in_bursts(cluster))
            users = (foresum.connect(cluster.url, f"user{i}") for i in range(USERS))
            clusters[setting] = list(map(stack.enter_context, users))
            for lookup, rows in LOOKUPS.items():
                clusters[setting][0].upload(lookup, rows, private=False)
        site = _Site(clusters[setting], f"events{number}", variant, [], [], [], [])
        table = site.users[0].add_table(site.table, folder, seed=seed, **variant.table)
        if variant.table.get("samples", True):
            table.wait()
        yield name, site


def _eager():
    from foresum.model.tuning import PlannerTuning, RollupTuning, Tuning

    rollups = RollupTuning(budget=1000, most_count=32, most_ratio=1, row_work=0)
    return Tuning(PlannerTuning(quick_scan=0), rollups=rollups)


def _held():
    from foresum.model.tuning import PlannerTuning, StateTuning, Tuning

    planner = PlannerTuning(sent_rows=0, kept_rows=0, planner_rows=0)
    return Tuning(planner, state=StateTuning(fetch_rows=1, sent_pairs=0, thinned_rows=-(10**9)))


def with_shards(tuning=None):
    """Gives even a tiny table four shards."""
    from foresum.model.tuning import RollupTuning, Tuning

    rollups = RollupTuning(total_budget=1000, least_sharded_rows=0, least_shards=4)
    return replace(tuning or Tuning(), rollups=rollups)


def reads_shards(job: foresum.Job) -> bool:
    return "layout" in job.story()["access"].to_pylist()


def bits(rows: pa.Table) -> list[str]:
    """The order of the rows is left out, and so is a zero's sign, which a group may show or not."""
    texts = map(repr, zip(*(column.to_pylist() for column in rows.columns), strict=True))
    return sorted(re.sub(r"-(0\.0)\b", r"\1", text) for text in texts)


@contextmanager
def _in_bursts(cluster: foresum.LocalCluster) -> Iterator[None]:
    pids = [node.pids[0] for node in cluster.nodes if node.role == "worker"]
    done = Event()

    def alternate() -> None:
        while not done.wait(RUN_SECONDS):
            for pid in pids:
                os.kill(pid, SIGSTOP)
            done.wait(PAUSE_SECONDS)
            for pid in pids:
                os.kill(pid, SIGCONT)

    thread = Thread(target=alternate)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def _truth(oracle: Oracle, query: Query) -> Outcome:
    try:
        return oracle.answer(query.sql, query.time_zone, query.params)
    except duckdb.Error as error:
        return error


def _complaints(query: Query, truth: Outcome, found: dict[str, Outcome]) -> dict[str, str]:
    if isinstance(truth, Exception):
        truth = found["default"]
        if isinstance(found.get("no pruning"), Exception):  # it reads chunks that footers rule out
            found = {**found, "no pruning": truth}
    complaints = {name: _differs(query, outcome, truth) for name, outcome in found.items()}
    for name, outcome in found.items():
        is_right = not (complaints[name] or complaints["default"]) and isinstance(outcome, pa.Table)
        if VARIANTS[name].is_sharded and is_right and bits(outcome) != bits(found["default"]):
            complaints[name] = "other bits than the default's"
    return {name: complaint for name, complaint in complaints.items() if complaint}


def _differs(query: Query, outcome: Outcome, truth: Outcome) -> str:
    if isinstance(outcome, pa.Table):
        if isinstance(truth, pa.Table):
            return difference(outcome, truth, query.is_ordered)
        return f"an answer, not the error {truth}"
    is_ours = isinstance(outcome, TimeoutError) or "internal error" in str(outcome)
    return f"the error {outcome!r}" if is_ours or isinstance(truth, pa.Table) else ""
