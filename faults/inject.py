"""The faults. Each is a context manager: it strikes on entry, and heals on exit.

One takes the scene, its victims and its own dice, and yields a few words for the record. Healing
does what an operator or systemd would, and no more: it starts what was killed, and leaves any
orphans for the product to deal with.
"""

import os
import random
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

from faults import sandbox
from faults.cluster import Cluster, Node, kill, send, wait_until
from faults.load import Load
from faults.queries import QUERIES
from faults.raw import Failure

FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


@dataclass
class Scene:
    cluster: Cluster
    load: Load


Inject = Callable[[Scene, list[Node], random.Random], AbstractContextManager[str]]


@contextmanager
def paused(pids: list[int]) -> Iterator[None]:
    send(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send(pids, signal.SIGCONT)


@contextmanager
def slowed(pids: list[int]) -> Iterator[None]:
    """Lets them run for one twentieth of the time."""

    def stutter(over: threading.Event) -> None:
        while not over.is_set():
            with paused(pids):
                over.wait(0.095)
            time.sleep(0.005)

    with _meanwhile(stutter):
        yield


@contextmanager
def _meanwhile(loop: Callable[[threading.Event], None]) -> Iterator[None]:
    over = threading.Event()
    thread = threading.Thread(target=loop, args=[over])
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextmanager
def killed(nodes: list[Node]) -> Iterator[None]:
    kill(nodes)
    yield
    for node in nodes:
        node.start()


def isolated(cluster: Cluster, nodes: list[Node], *, clients: bool) -> AbstractContextManager[None]:
    routes = _routes(nodes, [node for node in cluster.nodes if node not in nodes])
    routes += [(node.host, sandbox.CLIENTS) for node in nodes if clients]
    return sandbox.dropping(_both_ways(routes))


def _routes(senders: list[Node], receivers: list[Node]) -> list[tuple[str, str]]:
    return [(a.host, b.host) for a in senders for b in receivers if a is not b]


def _both_ways(routes: list[tuple[str, str]]) -> list[tuple[str, str]]:
    return routes + [(b, a) for a, b in routes]


def _pids(nodes: list[Node]) -> list[int]:
    return [pid for node in nodes for pid in node.pids()]


def _one_process(node: Node, dice: random.Random) -> tuple[int, str]:
    pid = dice.choice(node.pids() or [node.pid])
    with suppress(psutil.NoSuchProcess):
        return pid, "main" if pid == node.pid else f"child {psutil.Process(pid).name()}"
    return pid, "gone"


@contextmanager
def kill_nodes(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    with killed(nodes):
        yield ""


@contextmanager
def kill_process(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    pid, which = _one_process(nodes[0], dice)
    if which == "main":
        nodes[0].expect_exit()
    send([pid], signal.SIGKILL)
    yield which
    if which == "main":
        nodes[0].start()


@contextmanager
def kill_writing(
    scene: Scene, nodes: list[Node], dice: random.Random, seconds: float = 5
) -> Iterator[str]:
    """Strikes within a few milliseconds of a blob reaching the first victim's disk."""

    def stamp() -> int:
        return sum(folder.stat().st_mtime_ns for folder in nodes[0].folder.glob("blobs/*"))

    before = stamp()
    on_time = wait_until(lambda: stamp() != before, seconds, 0.0005)
    time.sleep(dice.choice([0, 0.001, 0.003, 0.01]))
    with killed(nodes):
        yield "" if on_time else "nothing was being written"


@contextmanager
def kill_acknowledging(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    """Strikes as a client receives a new snapshot."""
    scene.load.published.clear()
    on_time = scene.load.published.wait(10)
    with killed(nodes):
        yield "" if on_time else "nothing was being published"


@contextmanager
def kill_in_wide_query(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    """Strikes while a job with many groups has scanned a third of its chunks or more."""
    fronts = list(scene.cluster.fronts.values())

    def is_under_way() -> bool:
        wide = [job for job, q in scene.load.open_jobs.copy().items() if QUERIES[q].kind == "wide"]
        with suppress(Failure, IndexError):
            path = f"/v1/jobs/{dice.choice(wide)}/story"
            states: list[str] = dice.choice(fronts).call("GET", path, timeout=0.5)["state"]
            return 3 * states.count("scanned") >= len(states)
        return False

    on_time = wait_until(is_under_way, 3)
    with killed(nodes):
        yield "" if on_time else "no wide query was far enough"


@contextmanager
def vanish(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    """Dies as a machine does, with no word to its peers that its connections have closed."""
    with isolated(scene.cluster, nodes, clients=True), killed(nodes):
        yield ""


@contextmanager
def pause(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    with paused(_pids(nodes)):
        yield ""


@contextmanager
def pause_process(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    pid, which = _one_process(nodes[0], dice)
    with paused([pid]):
        yield which


@contextmanager
def kill_executors(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    """Kills them all or, at times, the processes that they are forked from."""
    victims, are_parents = nodes[0].executors(), dice.random() < 0.25
    with suppress(psutil.Error):
        send([each.ppid() if are_parents else each.pid for each in victims], signal.SIGKILL)
    yield f"{'the parents of ' * are_parents}{len(victims)}"


@contextmanager
def pause_executors(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    """Again and again, since a worker wakes its executors itself as it shares out its time."""
    pids = [each.pid for each in nodes[0].executors()]

    def hold(over: threading.Event) -> None:
        while not over.wait(0.005):
            send(pids, signal.SIGSTOP)

    with paused(pids), _meanwhile(hold):
        yield str(len(pids))


@contextmanager
def slow(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    with slowed(_pids(nodes)):
        yield ""


@contextmanager
def cut_off(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    clients = dice.random() < 0.25
    with isolated(scene.cluster, nodes, clients=clients):
        yield "from clients too" if clients else ""


@contextmanager
def cut_one_way(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    way = dice.choice(["mute", "deaf"])
    sides = (nodes, scene.cluster.nodes) if way == "mute" else (scene.cluster.nodes, nodes)
    with sandbox.dropping(_routes(*sides)):
        yield way


@contextmanager
def cut_some_links(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    others = [node for node in scene.cluster.nodes if node not in nodes]
    others = dice.sample(others, len(others) // 2)
    with sandbox.dropping(_both_ways(_routes(nodes, others))):
        yield " ".join(node.name for node in others)


@contextmanager
def lose_packets(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    with sandbox.dropping(_both_ways(_routes(nodes, scene.cluster.nodes)), 20):
        yield ""


@contextmanager
def empty_disk(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    with killed(nodes):
        for node in nodes:
            shutil.rmtree(node.folder, ignore_errors=True)
        yield ""


def keep_old_disk(node: Node) -> None:
    """Copies a running node's disk as a crash would leave it."""
    with paused(node.pids()):
        time.sleep(0.02)
        sandbox.command("cp", "-a", node.folder, node.disk / "old")


@contextmanager
def old_disk(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    """Puts back the disk from the start of the run, or from the last time that this struck."""
    with killed(nodes):
        for node in nodes:
            node.folder.mkdir(exist_ok=True)
            present = node.folder.rename(node.disk / "present")
            (node.disk / "old").rename(node.folder)
            present.rename(node.disk / "old")
        yield ""


def _packs(node: Node) -> list[Path]:
    return sorted(node.folder.glob("packs/*.pack"))


def _to_packs(harm: Callable[[Node, random.Random], int]) -> Inject:
    """A worker that runs on has its packs in memory too, so half of the time it is restarted."""

    @contextmanager
    def inject(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
        restarted = nodes if len(nodes) > 1 or dice.random() < 0.5 else []
        with killed(restarted):
            count = sum(harm(node, dice) for node in nodes)
            yield f"{count} packs{', restarted' * bool(restarted)}"

    return inject


@_to_packs
def lose_packs(node: Node, dice: random.Random) -> int:
    lost = [pack for pack in _packs(node) if dice.random() < 0.5]
    for pack in lost:
        pack.unlink(missing_ok=True)
    return len(lost)


@_to_packs
def damage_packs(node: Node, dice: random.Random) -> int:
    """Flips one bit of each victim, or cuts it short."""
    damaged = [pack for pack in _packs(node) if dice.random() < 0.5]
    for pack in damaged:
        with suppress(FileNotFoundError), pack.open("r+b") as file:
            data = file.read()
            place = file.seek(int(dice.random() * len(data)))
            if data and dice.random() < 0.75:
                file.write(bytes([data[place] ^ 1 << dice.randrange(8)]))
            else:
                file.truncate(place)
    return len(damaged)


def keep_old_packs(node: Node, name: str = "old packs") -> None:
    (node.disk / name).mkdir()
    for pack in _packs(node):
        with suppress(FileNotFoundError):
            shutil.copy(pack, node.disk / name)


@_to_packs
def old_packs(node: Node, dice: random.Random) -> int:
    """Puts back those from the start of the run, or from the last time that this struck."""
    old, present = node.disk / "old packs", node.disk / "present packs"
    keep_old_packs(node, present.name)
    for pack in _packs(node):
        pack.unlink(missing_ok=True)
    outdated = [pack for pack in old.iterdir() if not (present / pack.name).exists()]
    shutil.copytree(old, node.folder / "packs", dirs_exist_ok=True)
    shutil.rmtree(old)
    present.rename(old)
    return len(outdated)


@contextmanager
def full_disk(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    with sandbox.full(nodes[0].disk):
        yield ""


@contextmanager
def skew_clock(scene: Scene, nodes: list[Node], dice: random.Random) -> Iterator[str]:
    """Restarts a node with a wrong wall clock, which later jumps back. etcd's is out of reach."""
    offset = dice.choice(["+5", "-5", "+600", "-600", "+86400", "-86400"])
    setting = scene.cluster.folder / f"{nodes[0].name}.clock"
    setting.write_text(offset)
    nodes[0].kill()
    nodes[0].start(
        PYTHONPATH=os.pathsep.join([str(Path(__file__).parent / "skewed"), *sys.path]),
        LD_PRELOAD=str(FAKETIME),
        FAKETIME_TIMESTAMP_FILE=str(setting),
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",  # or threads spin for the interpreter's lock ever after
        NO_FAKE_STAT="1",  # or an executor that is ended in `stat` keeps a lock from its whole node
    )
    yield offset
    setting.write_text("+0")
