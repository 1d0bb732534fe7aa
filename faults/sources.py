"""Changes the sources of `faults.churn` under their jobs while nodes fail, and checks the answers.

An exact answer that is not stale must be of a state that the files had, from 30 s before its submit
on. A job may fail only by naming a file whose mount was lost, and until the first fault every
submit is taken. In the end every table is fresh, and is as its files are.

The tables that keep gaining files must be seen to grow and never be stale: first alone, at the rate
of `--growth`, and then for `--calm` seconds beside all the others, at a file a second. They then go
back to the first rate, which may be more than the pool can follow. Until then no lake is stale.
"""

import json
import os
import random
import statistics
import sys
import threading
import time
import warnings
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from typing import Any

import click
from pyiceberg.catalog.sql import SqlCatalog

import foresum
from benchmarks.rig.seaweed import Proxy, environment, seaweed
from faults import churn, sandbox
from faults.beside import PATIENCE
from faults.changes import FRESH_SECONDS, RETENTION
from faults.cluster import Cluster, wait_until
from faults.inject import Scene
from faults.load import Load
from faults.record import EXCUSED, Fault, Mishap, Record
from faults.schedule import play, possible_kinds

LEAST_STEPS, LEAST_GROWTH, ASKERS = 12, 20, 2
CROWDED = "beside the other sources"
HURRIED_SECONDS = 10
"""At the rate of `--growth` with no fault on: alone, and again beside the others."""


@dataclass
class Answer:
    sent: float
    received: float = 0.0
    job: str = ""
    values: Counter[int] | None = None
    stale: str = ""
    error: str = ""
    is_excused: bool = False


@dataclass
class Trial:
    """Of one source."""

    source: Callable[..., churn.Steps]
    history: churn.History = field(default_factory=churn.History)
    answers: list[Answer] = field(default_factory=list)
    growth: float = 1.0
    """Files a second, if it is a growing one."""
    copies: int | None = None

    @property
    def name(self) -> str:
        return self.source.__name__

    def change(self, steps: churn.Steps, dice: random.Random, ending: threading.Event) -> None:
        """All but the growing ones rest now and then, or some would never be fresh."""
        due = self.history.spans[0].began + 1 / self.growth
        for number, _ in enumerate(steps, 1):
            if self.source in churn.GROWING:
                pause = (due := due + 1 / self.growth) - time.monotonic()
            else:
                pause = dice.uniform(2, 10) if number % 8 == 0 else dice.uniform(0, 1)
            if ending.wait(max(pause, 0)) and number >= LEAST_STEPS:
                return

    def ask(self, db: foresum.Connection, reuse: bool = True) -> Answer:
        answer = Answer(time.monotonic())
        try:
            sql = f"SELECT x, count(*) / {churn.ROWS} FROM {self.name} GROUP BY x"
            answer.job = (job := db.submit(sql, reuse=reuse)).id
            snapshot = _outcome(job)
            answer.values = Counter(dict(zip(*snapshot.values.to_pydict().values(), strict=True)))
            answer.stale = "; ".join(snapshot.stale)
        except foresum.Error as error:
            answer.error = f"{type(error).__name__}: {error}"
            answer.is_excused = not answer.job and type(error).__name__ in EXCUSED
        answer.received = time.monotonic()
        self.answers.append(answer)
        return answer

    def has_grown(self, by: float = inf) -> bool:
        """Whether its answers have shown that by then, if it is a growing one."""
        counts = (len(a.values or ()) for a in list(self.answers) if a.received < by)
        return self.source not in churn.GROWING or max(counts, default=0) > LEAST_GROWTH

    def breaches(self, alone_until: float, fresh_until: float, calm_until: float) -> Iterator[str]:
        history = self.history
        if not self.has_grown(alone_until):
            yield f"{self.name} was not seen to grow with no fault on"
        for answer in self.answers:
            span = answer.sent - FRESH_SECONDS, answer.received
            what = f"{self.name}: job {answer.job} at {answer.sent:.1f}"
            if answer.values is None:
                is_away = any(
                    s.began < span[1] and answer.sent < s.ended for s in history.unmounted
                )
                is_excused = answer.is_excused and answer.received >= calm_until
                if not (is_excused or (is_away and "/mount/" in answer.error)):
                    yield f"{what} failed: {answer.error}"
            elif not (answer.stale or history.had(answer.values, *span)):
                yield f"{what} is fresh, and of no state then: {history.nearest(answer.values)}"
            elif (
                answer.stale and self.source in churn.NEVER_STALE and answer.received < fresh_until
            ):
                where = "" if answer.received < alone_until else f", {CROWDED}"
                yield f"{what} is stale with no fault on{where}: {answer.stale}"
        if (last := self.answers[-1]).stale or last.values != history.spans[-1].values:
            yield f"{self.name} does not end as its files are: {last}"

    def figures(self, answers: list[Answer]) -> dict[str, Any]:
        exact = [answer for answer in answers if answer.values is not None]
        seconds = [answer.received - answer.sent for answer in exact] or [0.0]
        return {
            "fresh": sum(not answer.stale for answer in exact),
            "stale": sum(bool(answer.stale) for answer in exact),
            "no answer": len(answers) - len(exact),
            "states met": len({frozenset(a.values.items()) for a in exact if a.values}),
            "median s": round(statistics.median(seconds), 2),
            "longest s": round(max(seconds), 1),
        }


def _outcome(job: foresum.Job) -> foresum.Snapshot:
    deadline = time.monotonic() + 2 * PATIENCE
    while time.monotonic() < deadline:
        with suppress(foresum.Unavailable):
            return job.wait_exact(30)
    raise foresum.Error("it hangs")


@contextmanager
def _world(out: Path, sandboxed: bool) -> Iterator[tuple[churn.World, dict[str, str]]]:
    """And the variables by which nodes reach its store and its catalog."""
    host, uri = sandbox.CLIENTS if sandboxed else "127.0.0.1", f"sqlite:///{out}/catalog.db"
    (out / "s3").mkdir(parents=True)
    catalog = SqlCatalog("lake", uri=uri, warehouse=(out / "iceberg").as_uri())
    catalog.create_namespace("n")
    with seaweed(out / "s3") as (port, store), Proxy(port, 0.02, host=host) as proxy:
        os.environ.pop("AWS_SESSION_TOKEN", None)
        os.environ |= environment(port) | {"AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
        world = churn.World(out, out / "chunks/w0", store, catalog, sandboxed)
        # Whenever no upload is open, SeaweedFS may delete their folder, and a new one with it.
        with store.open_output_stream("logs/held"):
            yield world, environment(proxy.port, host) | {"PYICEBERG_CATALOG__LAKE__URI": uri}


@contextmanager
def _churning(scene: Scene, world: churn.World, trials: list[Trial], seed: int) -> Iterator[None]:
    def keep_asking(trial: Trial, number: int) -> None:
        while not ending.wait(random.uniform(0, 1)):
            if trial.ask(db, reuse=number == 0).values is not None:
                scene.load.published.set()

    def catch_up(trial: Trial) -> bool:
        answer = trial.ask(db)
        return not answer.stale and answer.values == trial.history.spans[-1].values

    ending, tasks = threading.Event(), []
    with scene.cluster.access.connect() as db, ThreadPoolExecutor(len(trials) * 3) as pool:
        try:
            for trial in trials:
                dice = random.Random(f"{seed} {trial.name}")
                steps = trial.source(world, trial.history, dice)
                retention = RETENTION if (source := next(steps)).startswith("workers:") else None
                db.add_table(trial.name, source, copies=trial.copies, retention=retention)
                tasks.append(pool.submit(trial.change, steps, dice, ending))
                tasks += [pool.submit(keep_asking, trial, n) for n in range(ASKERS)]
            yield
        finally:
            ending.set()
        for task in tasks:
            task.result()
        list(pool.map(lambda t: wait_until(lambda: catch_up(t), PATIENCE, 0.5), trials))


def _pace(trials: list[Trial], growth: float) -> None:
    for trial in trials:
        trial.growth = growth


@click.command(help=__doc__)
@click.option("--out", type=click.Path(resolve_path=True, path_type=Path), required=True)
@click.option("--calm", default=60.0, show_default=True, help="Seconds of all sources, no fault.")
@click.option("--growth", default=1.0, show_default=True, help="Files a second, of two tables.")
@click.option("--faults", default=50, show_default=True, help="To inject, at least.")
@click.option("--copies", type=int, help="For the pool to keep, of the files on a worker.")
@click.option("--seed", default=0, show_default=True)
def main(out: Path, calm: float, growth: float, faults: int, copies: int | None, seed: int) -> None:
    sandboxed, trials = sandbox.enter(), [Trial(each, growth=growth) for each in churn.SOURCES]
    trials[churn.SOURCES.index(churn.on_a_worker)].copies = copies
    warnings.simplefilter("ignore", UserWarning)
    with _world(out, sandboxed) as (world, variables):
        options = {"sandboxed": sandboxed, "settings": "planners = 1", "environment": variables}
        cluster = Cluster(out, 3, 3 * ["standard"], **options)
        (record := Record(out)).begin()
        scene = Scene(cluster, Load(cluster.access, record, [], seed))
        growing = [trial for trial in trials if trial.source in churn.GROWING]
        others = [trial for trial in trials if trial.source not in churn.GROWING]
        with cluster.running(record), _churning(scene, world, growing, seed):
            time.sleep(HURRIED_SECONDS)
            wait_until(lambda: all(trial.has_grown() for trial in growing), PATIENCE, 0.5)
            alone_until = time.monotonic()
            _pace(growing, 1.0)
            with _churning(scene, world, others, seed):
                time.sleep(calm)
                fresh_until = time.monotonic()
                _pace(growing, growth)
                time.sleep(HURRIED_SECONDS)
                calm_until = time.monotonic()
                play(scene, record, possible_kinds(sandboxed), seed, faults)
    events = record.events()
    broken = [str(event) for event in events if isinstance(event, Mishap)]
    times = alone_until, fresh_until, calm_until
    broken += [breach for trial in trials for breach in trial.breaches(*times)]
    verdict = {
        "faults": Counter(event.kind for event in events if isinstance(event, Fault)),
        "calm": {
            t.name: t.figures([a for a in t.answers if a.received < calm_until]) for t in trials
        },
        "all": {trial.name: trial.figures(trial.answers) for trial in trials},
        "broken": broken,
    }
    (out / "verdict.json").write_text(text := json.dumps(verdict, indent=2))
    click.echo(text)
    sys.exit(1 if broken else 0)


if __name__ == "__main__":
    main()
