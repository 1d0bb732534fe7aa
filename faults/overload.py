"""More jobs than a cluster can do, and whether it is itself again once they stop.

Capacity is measured first: the rate at which a few users, each with one job at a time, get exact
answers. Then jobs arrive at a multiple of that rate, whether or not earlier ones have ended. None
is cancelled until the cluster has had its chance to recover. It has recovered once a round of new
jobs is about as quick to be ready as before.

A `Watch` counts the signs of a collapse meanwhile, from /health and from the nodes' logs.
"""

import itertools
import os
import random
import statistics
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from math import inf

import psutil

import foresum
from faults import sandbox
from faults.cluster import Cluster, Node
from faults.raw import Access, Failure

Mix = Callable[[random.Random], list[str]]
"""One query of each kind, with new constants."""

USERS, STEADY_USERS = 50, 6
SLOWER, SLACK = 1.5, 0.25
"""A round is as quick as before if it takes at most so many times as long, and so much more."""
RECOVERY = 30.0
SIGNS = {
    "workers called silent": ["has gone silent"],
    "links lost by workers": ["lost the link to"],
    "changes of owner": ["adopted the job"],
    "deaths": ["ended with code", "and is killed", "the process that ran it died"],
}


def ad_log_mix(dice: random.Random) -> list[str]:
    """Over `plain`: one that samples answer, one with few rows, and one with a great many."""
    where = f"FROM plain WHERE bid_cpm > {dice.uniform(0.01, 0.1):.6f}"
    return [
        f"SELECT device, count(*) {where} GROUP BY 1",
        f"SELECT region, sum(price_micros) {where} AND is_fraud GROUP BY 1",
        f"SELECT user_id, sum(price_micros) {where} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    ]


def signs_of_collapse(figures: dict[str, float]) -> list[str]:
    counted = ("quorum losses", "changes of owner", "deaths", "workers called silent")
    signs = [f"{figures[name]} {name}" for name in counted if figures[name]]
    if figures["seconds to recover"] > RECOVERY:
        signs.append(f"new jobs were still slow {RECOVERY:.0f} s after the overload")
    return signs


class Watch:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._over = cluster, threading.Event()
        self._names = [node.name for node in cluster.coordinators] if cluster.sandboxed else []
        self._read = {node: node.log.stat().st_size for node in cluster.nodes}
        self._first = sandbox.bytes_to(self._names)
        self._first_cpu = self._workers_cpu()
        self._losses: Counter[str] = Counter()
        self._fewest, self._peak = len(cluster.workers), 0.0

    @contextmanager
    def running(self) -> Iterator[dict[str, float]]:
        """The figures are filled in when the block ends."""
        figures: dict[str, float] = {}
        with ThreadPoolExecutor() as pool:
            watchers = [pool.submit(self._poll, node) for node in self._cluster.coordinators]
            watchers.append(pool.submit(self._meter))
            try:
                yield figures
            finally:
                self._over.set()
        for watcher in watchers:
            watcher.result()
        figures |= self.figures()

    def _poll(self, node: Node) -> None:
        front, was = self._cluster.fronts[node], ""
        while not self._over.wait(0.25):
            try:
                health, trouble = front.call("GET", "/health", timeout=5), ""
                self._fewest = min(self._fewest, health["workers"])
            except Failure as failure:
                trouble = (
                    "unanswered health checks" if failure.error == "Silence" else "quorum losses"
                )
                print(f"{time.strftime('%X')} {node.name}: {failure!r}", file=sys.stderr)
            self._losses[trouble] += trouble != was
            was = trouble

    def _meter(self) -> None:
        then, last = time.monotonic(), self._first
        while self._names and not self._over.wait(1.0):
            now, counts = time.monotonic(), sandbox.bytes_to(self._names)
            most = max(count - before for count, before in zip(counts, last, strict=True))
            self._peak, then, last = max(self._peak, most / (now - then)), now, counts

    def _workers_cpu(self) -> float:
        """With that of executors, living or reaped."""
        sessions, total = {node.pid for node in self._cluster.workers}, 0.0
        for process in psutil.process_iter():
            with suppress(psutil.Error, ProcessLookupError):
                total += sum(process.cpu_times()[:4]) if os.getsid(process.pid) in sessions else 0
        return total

    def figures(self) -> dict[str, float]:
        logs = "".join(node.log.read_text(errors="replace")[at:] for node, at in self._read.items())
        signs = {name: sum(map(logs.count, phrases)) for name, phrases in SIGNS.items()}
        signs["deaths"] += sum(not node.is_running() for node in self._cluster.nodes)
        taken = sum(sandbox.bytes_to(self._names)) - sum(self._first)
        return {
            "MB into coordinators": round(taken / 1e6),
            "most MB/s into one": round(self._peak / 1e6),
            "workers' CPU seconds": round(self._workers_cpu() - self._first_cpu),
            "fewest workers": self._fewest,
            **signs,
            **{name: self._losses[name] for name in ("quorum losses", "unanswered health checks")},
        }


@dataclass
class Outcome:
    sql: str
    job: foresum.Job | None = None
    ready: float = inf
    error: str = ""
    message: str = ""


@dataclass
class Crowd:
    """Users who each ask for a job, and wait until it is ready."""

    access: Access
    mix: Mix
    seed: int
    outcomes: list[Outcome] = field(default_factory=list)

    def __post_init__(self) -> None:
        self._dice = random.Random(self.seed)
        self._users = [self.access.connect(f"user-{number}") for number in range(USERS)]
        self._queries = itertools.chain.from_iterable(iter(lambda: self.mix(self._dice), None))
        self._lock = threading.Lock()

    def ask(self, db: foresum.Connection, sql: str, patience: float) -> Outcome:
        outcome, began = Outcome(sql), time.monotonic()
        self.outcomes.append(outcome)
        try:
            outcome.job = db.submit(sql, reuse=False)
            outcome.job.wait_ready(max(0.0, began + patience - time.monotonic()))
            outcome.ready = time.monotonic() - began
        except (foresum.Error, TimeoutError) as error:
            outcome.error, outcome.message = type(error).__name__, str(error)
        return outcome

    def round(self, patience: float, *, to_the_end: bool = False) -> float:
        """The mean time to ready of one job of each kind, asked in turn by a new user."""
        times, db = [], self.access.connect(f"newcomer-{len(self.outcomes)}")
        for sql in self.mix(self._dice):
            outcome = self.ask(db, sql, patience)
            times.append(outcome.ready)
            with suppress(foresum.Error, TimeoutError):
                if outcome.job and to_the_end:
                    outcome.job.wait_exact(patience)
            _cancel(outcome)
            if outcome.error:
                break
        return statistics.mean(times)

    def capacity(self, seconds: float) -> float:
        """In exact answers a second."""

        def work(db: foresum.Connection) -> float:
            done = 0
            while time.monotonic() < began + seconds:
                outcome = self.ask(db, self._next(), 10 * seconds)
                with suppress(foresum.Error, TimeoutError):
                    done += bool(outcome.job and outcome.job.wait_exact(10 * seconds))
            return done / (time.monotonic() - began)

        began = time.monotonic()
        with ThreadPoolExecutor(STEADY_USERS) as pool:
            return sum(pool.map(work, self._users[:STEADY_USERS]))

    def flood(self, rate: float, seconds: float, patience: float) -> None:
        """Returns when the last has arrived. Each user waits for at most `patience`."""
        due = time.monotonic()
        end = due + seconds
        while (due := due + self._dice.expovariate(rate)) < end:
            time.sleep(max(0.0, due - time.monotonic()))
            words = self._dice.choice(self._users), self._next(), patience
            threading.Thread(target=self.ask, args=words, daemon=True).start()

    def recovery(self, usual: float, patience: float) -> float:
        """The seconds from now until the start of a round that is as quick as usual."""
        began = time.monotonic()
        while (waited := time.monotonic() - began) < patience:
            if self.round(max(5.0, 4 * usual)) <= SLOWER * usual + SLACK:
                return waited
            time.sleep(0.5)
        return inf

    def disperse(self) -> None:
        """Cancels the jobs that are left."""
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(_cancel, self.outcomes))

    def _next(self) -> str:
        with self._lock:
            return next(self._queries)


def _cancel(outcome: Outcome) -> None:
    with suppress(foresum.Error):
        if outcome.job:
            outcome.job.cancel()


def overload(
    cluster: Cluster, crowd: Crowd, rate: float, usual: float, seconds: float, patience: float
) -> dict[str, float]:
    """Floods the cluster for `seconds`, waits up to `patience` for it, and returns the figures."""
    first = len(crowd.outcomes)
    with Watch(cluster).running() as figures:
        crowd.flood(rate, seconds, seconds + patience)
        flood = crowd.outcomes[first:]
        recovery = crowd.recovery(usual, patience)
    return {
        "jobs": len(flood),
        "ready within 29 s": sum(outcome.ready <= 29 for outcome in flood),
        **Counter(outcome.error for outcome in flood if outcome.error),
        **figures,
        "seconds to recover": round(recovery, 1),
    }
