"""Gateways, relays and whole cells are killed, paused and cut off, under the full load.

The record is checked as in any run. To see how soon snapshots resume, a few *canaries* each keep a
short job going, which scans every chunk through the cells. For each fault it reports the longest
that any canary went without a snapshot. That includes the ordinary wait on a busy pool, which the
line for no fault shows. The logs of those that were slow are kept beside the record.

Cells are found from the workers' logs, in which each relay says whom it relays for.
"""

import itertools
import json
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from functools import partial

import psutil

from faults import sandbox
from faults.cluster import Cluster, Node, send, wait_until
from faults.inject import isolated, killed, paused
from faults.record import Fault, Record

SETTINGS = "planners = 1\ngateways = 2\n[tuning.cells]\nsize = 3\nleast_cells = 2"
CLASSES = 3 * ["standard", "slow", "slow"]
SQL = "SELECT device, max(latency_ms * bid_cpm) FROM plain GROUP BY 1"
CANARIES, SECONDS, SETTLING, SLOW = 3, 6.0, 3.0, 3.0
Harm = Callable[[], AbstractContextManager[object]]


def cells_of(cluster: Cluster) -> list[list[Node]]:
    """The first of each is its relay."""
    by_name, found = {node.name: node for node in cluster.workers}, []
    for node in cluster.workers:
        lines = node.log.read_text().rpartition("-- started")[2].splitlines()
        last = next((json.loads(line) for line in reversed(lines) if '"riders"' in line), {})
        if riders := last.get("riders"):
            found.append([node, *(by_name[name] for name in riders if name != node.name)])
    return found


def _gateway(node: Node, dice: random.Random) -> list[int]:
    found = []
    for pid in node.pids():
        with suppress(psutil.Error):
            found += [pid] * ("foresum.gateway" in psutil.Process(pid).cmdline())
    return [dice.choice(found)]


@contextmanager
def _shot(pids: list[int]) -> Iterator[None]:
    """Its supervisor starts another."""
    send(pids, signal.SIGKILL)
    yield


def _harms(cluster: Cluster, dice: random.Random) -> Iterator[tuple[str, list[Node], Harm]]:
    """Each victim is chosen when its turn comes."""
    yield "no fault", [], nullcontext
    for verb, strike in {"kill": _shot, "pause": paused}.items():
        node = dice.choice(cluster.coordinators)
        yield f"{verb} a gateway", [node], partial(strike, _gateway(node, dice))
    if cluster.sandboxed:
        node = dice.choice(cluster.coordinators)
        routes = [(node.host, sandbox.CLIENTS), (sandbox.CLIENTS, node.host)]
        yield "cut off gateways", [node], partial(sandbox.dropping, routes)
    strikes: dict[str, Callable[[list[Node]], AbstractContextManager[object]]] = {
        "kill": killed,
        "pause": lambda nodes: paused([pid for node in nodes for pid in node.pids()]),
    }
    if cluster.sandboxed:
        strikes["cut off"] = partial(isolated, cluster, clients=True)
    for (what, size), verb in itertools.product([("relay", 1), ("cell", None)], strikes):
        nodes = dice.choice(cells_of(cluster))[:size]
        yield f"{verb} a {what}", nodes, partial(strikes[verb], nodes)


def strike_all(cluster: Cluster, record: Record, seed: int) -> Iterator[str]:
    """Yields a line for each fault."""
    over, arrivals = threading.Event(), [[time.monotonic()] for _ in range(CANARIES)]

    def sing(number: int) -> None:
        with cluster.access.connect(f"canary-{number}") as db:
            while not over.is_set():
                job, began = db.submit(SQL, reuse=False), time.monotonic()
                for _ in job.snapshots(timeout=120):
                    arrivals[number].append(time.monotonic())
                if time.monotonic() - began > SLOW:
                    with record.path.with_name("slow-canaries.txt").open("a") as file:
                        print(f"at {began:.1f}", *job.log(), sep="\n", file=file)

    with ThreadPoolExecutor(CANARIES) as pool:
        canaries = [pool.submit(sing, number) for number in range(CANARIES)]
        try:
            _settle(cluster)
            for kind, nodes, harm in _harms(cluster, random.Random(seed)):
                with harm():
                    began = time.monotonic()
                    time.sleep(SECONDS)
                    ended = time.monotonic()
                if nodes:
                    record.add(Fault(kind, [node.name for node in nodes], began, ended))
                _settle(cluster)
                gap = max(_longest_gap(times, began, ended) for times in arrivals)
                yield f"{kind}: {gap:.1f} s without a snapshot"
        finally:
            over.set()
    for canary in canaries:
        canary.result()


def _settle(cluster: Cluster) -> None:
    if not wait_until(lambda: not cluster.unfit() and cells_of(cluster), 90, 0.2):
        raise RuntimeError(f"{cluster.unfit() or 'the cells'} did not recover")
    time.sleep(SETTLING)


def _longest_gap(times: list[float], began: float, ended: float) -> float:
    """Of those that begin while the fault is on."""
    spans = itertools.pairwise([began, *(at for at in times if at > began), time.monotonic()])
    return max(b - a for a, b in spans if a < ended)
