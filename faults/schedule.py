"""Deals faults from a seed, in rounds, and plays them on a cluster.

A round has up to four faults on different nodes, which overlap in time. Kinds come from shuffled
decks, so even a short run meets many. Half of the rounds start before the cluster has recovered
from the last. The seed fixes the kinds, victims and times, though not how processes interleave.

Any number of coordinators may be down at once, but the promises assume that only a minority have
lost their disks. So a round that takes disks first waits until every coordinator is healthy, and a
lone coordinator keeps its disk.
"""

import itertools
import random
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from faults import frozen, inject, originals
from faults.beside import PATIENCE
from faults.cluster import Cluster, Node, wait_until
from faults.inject import Inject, Scene
from faults.record import Fault, Mishap, Record

RECOVERY = 90
"""Seconds within which a cluster with no fault on must be whole again."""
WORKERS_SHARE = 8
"""A fault strikes up to one in so many workers, so that in a large pool it meets schedulers."""


@dataclass(frozen=True)
class Kind:
    inject: Inject
    seconds: tuple[float, float]
    roles: str = "coordinator worker"
    victims: str = "minority"
    """`one`, up to a `minority`, `all` of its role, or `every` node."""
    needs_sandbox: bool = False


KINDS = {
    "kill": Kind(inject.kill_nodes, (0, 4)),
    "kill one process": Kind(inject.kill_process, (0, 3), victims="one"),
    "kill at a write": Kind(inject.kill_writing, (0, 3), "coordinator"),
    "kill at an acknowledgement": Kind(inject.kill_acknowledging, (0, 3), "coordinator"),
    "kill in a wide query": Kind(inject.kill_in_wide_query, (0, 3), "worker"),
    "kill all coordinators": Kind(inject.kill_acknowledging, (0, 1), "coordinator", "all"),
    "kill every node": Kind(inject.kill_writing, (0, 1), "coordinator", "every"),
    "short pause": Kind(inject.pause, (0.1, 1.5)),
    "long pause": Kind(inject.pause, (4, 13)),
    "pause one process": Kind(inject.pause_process, (1, 8), victims="one"),
    "kill executors": Kind(inject.kill_executors, (0, 1), victims="one"),
    "pause executors": Kind(inject.pause_executors, (1, 13), victims="one"),
    "lose packs": Kind(inject.lose_packs, (0, 1), "worker"),
    "damage packs": Kind(inject.damage_packs, (0, 1), "worker"),
    "damage packs everywhere": Kind(inject.damage_packs, (0, 1), "worker", "all"),
    "old packs": Kind(inject.old_packs, (0, 1), "worker"),
    "slow": Kind(inject.slow, (2, 6)),
    "empty disk": Kind(inject.empty_disk, (0, 2)),
    "old disk": Kind(inject.old_disk, (0, 2)),
    "vanish": Kind(inject.vanish, (1, 5), needs_sandbox=True),
    "cut off": Kind(inject.cut_off, (2, 12), needs_sandbox=True),
    "cut one way": Kind(inject.cut_one_way, (2, 7), needs_sandbox=True),
    "cut some links": Kind(inject.cut_some_links, (2, 7), victims="one", needs_sandbox=True),
    "lose packets": Kind(inject.lose_packets, (2, 5), needs_sandbox=True),
    "full disk": Kind(inject.full_disk, (2, 6), victims="one", needs_sandbox=True),
    "skewed clock": Kind(inject.skew_clock, (6, 10), victims="one"),
    "lose originals": Kind(originals.lose_originals, (0, 8), "worker", "one"),
    "replace a worker": Kind(originals.replace_worker, (0, 8), "worker", "one"),
}
LOSE_ORIGINALS = {"lose originals", "replace a worker"}
"""These are played only on request, as the rounds then wait for repair."""
USUAL_KINDS = tuple(kind for kind in KINDS if kind not in LOSE_ORIGINALS)
LOSE_DISKS = {"empty disk", "old disk", *LOSE_ORIGINALS}


@dataclass(frozen=True)
class Blow:
    kind: str
    nodes: list[Node]
    delay: float
    seconds: float
    seed: float


def possible_kinds(sandboxed: bool, wanted: Sequence[str] = USUAL_KINDS) -> list[str]:
    kinds = [name for name in wanted if sandboxed or not KINDS[name].needs_sandbox]
    return [name for name in kinds if inject.FAKETIME or name != "skewed clock"]


def deal(cluster: Cluster, kinds: list[str], seed: int) -> Iterator[list[Blow]]:
    dice = random.Random(seed)
    decks = {role: _deck(kinds, role, dice) for role in ("coordinator", "worker")}
    while True:
        roles = ["coordinator"] * dice.choice([0, 1, 1, 1, 1, 2])
        roles += ["worker"] * dice.choice([0, 1, 2, 2, 3])
        blows: list[Blow] = []
        for role in roles[:4]:
            name = next(decks[role], None)
            if name and (victims := _victims(cluster, name, role, blows, dice)):
                if role == "worker" and name in LOSE_DISKS and LOSE_ORIGINALS & set(kinds):
                    if _takes_disks(cluster.workers, blows):
                        continue
                    victims = victims[:1]
                times = dice.uniform(0, 2), dice.uniform(*KINDS[name].seconds)
                blows.append(Blow(name, victims, *times, dice.random()))
        if blows:
            yield blows


def _deck(kinds: list[str], role: str, dice: random.Random) -> Iterator[str]:
    cards = [name for name in kinds if role in KINDS[name].roles]
    while cards:
        yield from dice.sample(cards, len(cards))


def _victims(
    cluster: Cluster, name: str, role: str, others: list[Blow], dice: random.Random
) -> list[Node]:
    taken = {node for blow in others for node in blow.nodes}
    pool = cluster.coordinators if role == "coordinator" else cluster.workers
    whole = {"all": pool, "every": cluster.nodes}.get(KINDS[name].victims)
    if whole:
        return [] if taken & set(whole) else whole
    most = len(pool) // (2 if role == "coordinator" else WORKERS_SHARE)
    if (
        name in LOSE_DISKS
        and role == "coordinator"
        and (not most or _takes_disks(cluster.coordinators, others))
    ):
        return []
    is_one = KINDS[name].victims == "one" or not most
    free = [node for node in pool if node not in taken]
    return dice.sample(free, min(len(free), 1 if is_one else dice.randint(1, most)))


def _takes_disks(pool: list[Node], blows: list[Blow]) -> bool:
    return any(blow.kind in LOSE_DISKS and blow.nodes[0] in pool for blow in blows)


def play(scene: Scene, record: Record, kinds: list[str], seed: int, faults: int) -> None:
    """Injects at least that many faults, unless the cluster stops recovering."""
    cluster = scene.cluster
    if "old disk" in kinds:
        for node in cluster.nodes:
            inject.keep_old_disk(node)
    for node in cluster.workers:
        inject.keep_old_packs(node)
    rounds = deal(cluster, kinds, seed)
    census = originals.Census(cluster) if LOSE_ORIGINALS & set(kinds) else None
    with ThreadPoolExecutor(4) as pool:
        for number in itertools.count():
            blows = next(rounds)
            must_be_whole = number % 2 or _takes_disks(cluster.coordinators, blows) or faults <= 0
            _restart_exited(cluster, record)
            needs_copies = _takes_disks(cluster.workers, blows) or faults <= 0
            if census and needs_copies and not _regain_copies(cluster, record, census):
                return
            if (must_be_whole and not recover(cluster, record)) or faults <= 0:
                return
            list(pool.map(lambda blow: _strike(scene, record, blow), blows))
            faults -= len(blows)


def _strike(scene: Scene, record: Record, blow: Blow) -> None:
    time.sleep(blow.delay)
    with KINDS[blow.kind].inject(scene, blow.nodes, random.Random(blow.seed)) as detail:
        began = time.monotonic()
        time.sleep(blow.seconds)
    names = [node.name for node in blow.nodes]
    record.add(Fault(blow.kind, names, began, time.monotonic(), detail))


def _restart_exited(cluster: Cluster, record: Record) -> None:
    for node in cluster.nodes:
        if not node.is_running():
            record.add(Mishap("exited", node.name, time.monotonic()))
            node.start()


def _regain_copies(cluster: Cluster, record: Record, census: originals.Census) -> bool:
    if not recover(cluster, record):
        return False
    if not (is_regained := wait_until(lambda: not census.short(), PATIENCE, 1)):
        record.add(Mishap("short", "the pool", time.monotonic(), "; ".join(census.short()[:5])))
    return is_regained


def recover(cluster: Cluster, record: Record) -> bool:
    def is_whole() -> bool:
        _restart_exited(cluster, record)
        return not cluster.unfit()

    if wait_until(is_whole, RECOVERY, 0.2):
        return True
    record.add(Mishap("unfit", ", ".join(unfit := cluster.unfit()), time.monotonic()))
    for node in (node for node in cluster.nodes if node.name in unfit):
        frozen.save_stacks(node.pids(), node.stacks, "it stayed unfit")
    return False
