"""A coordinator that is twenty times slower than the others, and how soon jobs are quick again.

Jobs arrive at a steady rate, each by a new connection, and each exact answer is compared with
DuckDB's. Every coordinator is slowed in turn, so one of them is etcd's leader. `GRACE` seconds into
the fault, the 95th percentile of the time to ready must be within twice that of the calm spells
before and after. Then all coordinators are slowed alike, and none may be called slow.
"""

import itertools
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil

from faults.cluster import Cluster, wait_until
from faults.inject import slowed
from faults.queries import QUERIES
from faults.record import Mishap, Record
from foresum.bench.oracle import Oracle, is_same

GRACE, SLOWER = 15.0, 2.0
BACKLOG_SECONDS = 30.0
"""When all are starved, that ends so long after the last arrival, or they might never catch up."""
RIVALS = 19
SPIN = f"import os\nwhile os.getppid() == {os.getpid()}: pass"
ASKED = "countries", "one_week", "premium"
Harm = Callable[[list[int]], AbstractContextManager[None]]


@contextmanager
def starved(pids: list[int]) -> Iterator[None]:
    """Confines them to one core, which they share with `RIVALS` loops of their best priority."""
    cores = os.sched_getaffinity(0)

    def confine(pids: list[int], allowed: set[int]) -> None:
        for pid in pids:
            with suppress(psutil.Error, ProcessLookupError):
                for thread in psutil.Process(pid).threads():
                    os.sched_setaffinity(thread.id, allowed)

    with ExitStack() as stack:
        stack.callback(confine, pids, cores)
        for _ in range(RIVALS):
            # Linux may share a core between sessions first, so each rival has its own.
            rival = subprocess.Popen([sys.executable, "-c", SPIN], start_new_session=True)
            stack.enter_context(rival)
            stack.callback(rival.kill)
            confine([rival.pid], {max(cores)})
            os.setpriority(os.PRIO_PROCESS, rival.pid, os.getpriority(os.PRIO_PROCESS, pids[0]))
        confine(pids, {max(cores)})
        yield


HARMS: dict[str, Harm] = {"stalled": slowed, "starved": starved}


class Traffic:
    def __init__(
        self, cluster: Cluster, record: Record, data: Path, rate: float, seed: int
    ) -> None:
        self._cluster, self._record, self.rate = cluster, record, rate
        self._dice, oracle = random.Random(seed), Oracle(data, threads=1)
        self._truths = {q: oracle.answer(QUERIES[q].sql("events"))[0] for q in ASKED}
        self.checked = 0

    def p95(self, seconds: float) -> float:
        """Of the time to ready, for the jobs that arrive in the next `seconds`."""
        return self.p95s(seconds)[0]

    def p95s(self, *spells: float) -> list[float]:
        """The same for several spells, with no pause between them."""
        with ThreadPoolExecutor(256) as pool:
            asks = [[pool.submit(self._ask, q) for q in self._arrivals(each)] for each in spells]
        self.checked += sum(map(len, asks))
        return [float(np.percentile([ask.result() for ask in each], 95)) for each in asks]

    def _arrivals(self, seconds: float) -> Iterator[str]:
        end = (due := time.monotonic()) + seconds
        while (due := due + self._dice.expovariate(self.rate)) < end:
            time.sleep(max(0.0, due - time.monotonic()))
            yield self._dice.choice(ASKED)

    def _ask(self, query: str) -> float:
        sql, began = QUERIES[query].sql("plain"), time.monotonic()
        with self._cluster.access.connect() as db:
            (job := db.submit(sql, reuse=False)).wait_ready(120)
            seconds = time.monotonic() - began
            if not is_same(sql, job.result(120), self._truths[query]):
                _complain(self._record, f"job {job.id} gave a wrong answer")
        return seconds


def slow_each(
    cluster: Cluster, record: Record, traffic: Traffic, harm: Harm, seconds: float
) -> Iterator[str]:
    """Gives a line for each trial. Each percentile is taken over `seconds`."""

    def logged(phrase: str) -> int:
        return sum(node.log.read_text().count(phrase) for node in cluster.coordinators)

    def calm() -> float:
        def is_whole() -> bool:
            healths = (front.call("GET", "/health") for front in cluster.fronts.values())
            return not cluster.unfit() and not any(health.get("slow") for health in healths)

        if not wait_until(is_whole, 60, 0.5):
            _complain(record, "a coordinator was still slow or unfit a minute after its fault")
        return traffic.p95(seconds)

    traffic.p95(3)
    before = calm()
    for node in cluster.coordinators:
        transfers = logged("took the lead")
        with harm(node.pids()):
            at_first, then = traffic.p95s(GRACE, seconds)
        role = "the leader" if logged("took the lead") > transfers else "no leader moved"
        usual, before = (before + (after := calm())) / 2, after
        figures = f"{usual:.3f} s as usual, {at_first:.3f} at first, {then:.3f} after {GRACE:g} s"
        yield f"{node.name} ({role}): p95 {figures}"
        if then > SLOWER * usual:
            _complain(record, f"jobs stayed slow with {node.name}: p95 {figures}")

    verdicts = logged("is far slower")
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        everyone = [node.pids() for node in cluster.coordinators]
        for pids in [list(itertools.chain(*everyone))] if harm is starved else everyone:
            stack.enter_context(harm(pids))
            time.sleep(0.033)  # so that their stalls do not fall together
        asking = pool.submit(traffic.p95, GRACE + seconds)
        wait([asking], GRACE + seconds + BACKLOG_SECONDS if harm is starved else None)
    alike = asking.result()
    verdicts = logged("is far slower") - verdicts
    yield f"all alike: p95 {alike:.3f} s, {verdicts} verdicts. {traffic.checked} answers checked"
    if verdicts:
        _complain(record, "a coordinator was called slow, though all were slowed alike")


def _complain(record: Record, what: str) -> None:
    record.add(Mishap("collapsed", what, time.monotonic()))
