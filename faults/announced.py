"""Writers announce, compact and remove files on workers' disks while nodes fail and drain.

Each batch has rows of its own number, and lies in one file at a time. No answer may be stale, and
each must count a batch once or not at all: with every change that was acknowledged before its
submit, and none that began after its end. Writers delete some originals once they are acknowledged.
A disk or a zone is wiped only when each acknowledged file has its bytes on another, and so no job
may fail. In the end each file must be in three zones. The disks are searched for both.
"""

import hashlib
import itertools
import random
import shutil
import signal
import sys
import threading
import time
import traceback
import warnings
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass
from math import inf
from pathlib import Path

import click
import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from faults.beside import PATIENCE, insist
from faults.cluster import Cluster, Node, send, wait_until
from faults.inject import killed, paused

ROWS, ZONES, COPIES, WRITERS = 100, 3, 3, 2
SQL = "SELECT x, count(*) FROM t WHERE sin(x) < {} GROUP BY 1"
STARTING = 2.0
"""A blow may cut a start short only in its first seconds. A later one could hide a hung start."""
PASSING = "no connected worker", "could not be given", "cannot read"
now = time.monotonic


@dataclass
class Batch:
    adding: float
    added: float = inf
    removing: float = inf
    removed: float = inf


@dataclass
class File:
    batches: list[int]
    digest: bytes


class Trial:
    def __init__(self, cluster: Cluster, db: foresum.Connection) -> None:
        self._cluster, self._db, self._numbers = cluster, db, itertools.count()
        self.batches: dict[int, Batch] = {}
        self._files: list[dict[str, File]] = [{} for _ in range(WRITERS + 1)]
        """By writer, those that it has had acknowledged. The last one's file always stays."""
        self._disks, self._closed = threading.Lock(), set[Node]()
        self._restarted = -inf
        self.breaches: list[str] = []
        self.counts, self.over = Counter[str](), threading.Event()
        self.batches[first := next(self._numbers)] = Batch(-inf, -inf)
        path = "logs/first.parquet"
        self._files[-1][path] = self._put(path, [first], random.Random(0))
        self._table = db.add_table("t", "workers:logs", follow="announced", copies=COPIES)
        self._table.announce(path)

    def write(self, dice: random.Random, writer: int) -> None:
        own, kind = self._files[writer], dice.choice(["add", "add", "add", "compact", "remove"])
        kind = kind if len(own) > 2 else "add"
        old = dice.sample(sorted(own), {"add": 0, "remove": 1, "compact": 2}[kind])
        batches = [batch for path in old for batch in own[path].batches]
        if kind == "remove":
            for batch in batches:
                self.batches[batch].removing = now()
            del own[old[0]]
            self._settle(lambda: self._table.announce(remove=old))
            for batch in batches:
                self.batches[batch].removed = now()
        else:
            path = f"logs/{(number := next(self._numbers))}.parquet"
            if kind == "add":
                self.batches[number], batches = Batch(now()), [number]
            for each in old:
                del own[each]
            own[path] = self._deliver(path, batches, old, dice)
            if kind == "add":
                self.batches[number].added = now()
            for node in self._cluster.workers if dice.random() < 0.3 else ():
                (self._data(node) / path).unlink(missing_ok=True)
        self.counts[kind] += 1
        self.over.wait(dice.random())

    def ask(self, dice: random.Random) -> None:
        asked, sql, reuse = now(), SQL.format(dice.randint(2, 5)), dice.random() < 0.5
        try:
            last = insist(lambda: self._db.submit(sql, reuse=reuse)).wait_exact(PATIENCE)
        except foresum.Error as error:
            self.breaches.append(f"a job failed: {error}")
            return
        counts, answered = dict(zip(*last.values.to_pydict().values(), strict=True)), now()
        if last.stale or set(counts.values()) != {ROWS}:
            self.breaches.append(f"an answer is stale or miscounts: {last.stale} {counts}")
        for number, batch in list(self.batches.items()):
            if number in counts and (batch.removed < asked or batch.adding > answered):
                self.breaches.append(f"batch {number} counts, and should not")
            if number not in counts and batch.added < asked and batch.removing > answered:
                self.breaches.append(f"batch {number} was acknowledged, and does not count")
        self.counts["answers"] += 1
        self.over.wait(dice.random() / 2)

    def strike_workers(self, dice: random.Random) -> None:
        kind = dice.choice(["kill", "pause", "wipe", "wipe", "drain", "kill zone", "wipe zone"])
        first = dice.randrange(len(workers := self._cluster.workers))
        nodes = workers[first % ZONES :: ZONES] if "zone" in kind else [workers[first]]
        self._closed = set(nodes)
        if kind == "drain" or now() > self._restarted + STARTING:
            self.await_workers(but=() if kind == "drain" else set(workers) - {*nodes})
        if kind == "drain":  # one that is starting would just die of the signal
            nodes[0].expect_exit(0)
            send([nodes[0].pid], signal.SIGTERM)
            if not wait_until(lambda: not nodes[0].is_running(), PATIENCE):
                self.breaches.append(f"{nodes[0].name} did not drain")
        with paused([p for n in nodes for p in n.pids()]) if kind == "pause" else killed(nodes):
            if kind == "drain" and self._short(set(workers) - {*nodes}, COPIES - 1):
                self.breaches.append(f"{nodes[0].name} drained, and left a file short")
            if kind == "drain" or ("wipe" in kind and not self._short(set(workers) - {*nodes}, 1)):
                self._wipe(nodes)
            self.over.wait(dice.choice([1, 4, 12, 35]))
        self._closed, self._restarted = set(), now()
        self.await_workers(but=nodes)  # the next blow may fall while these are starting
        self.counts[kind] += 1
        if not wait_until(lambda: self.over.is_set() or self.is_sound(), PATIENCE, 0.5):
            self.breaches.append(f"some files were not in three zones again after a {kind}")

    def strike_coordinator(self, dice: random.Random) -> None:
        node, kind = dice.choice(self._cluster.coordinators), dice.choice(["kill", "pause"])
        with killed([node]) if kind == "kill" else paused(node.pids()):
            self.over.wait(dice.choice([1, 4, 12]))
        self.counts[f"{kind} coordinator"] += 1
        if not wait_until(self._cluster.fronts[node].is_fit, PATIENCE, 0.5):
            self.breaches.append(f"{node.name} did not return")
        self.over.wait(dice.uniform(5, 15))

    def await_workers(self, but: Collection[Node] = ()) -> None:
        names = {node.name for node in self._cluster.workers if node not in but}

        def absent() -> set[str]:
            return names - {worker.name for worker in insist(self._db.pool).workers}

        if not wait_until(lambda: not absent(), PATIENCE, 0.5):
            self.breaches.append(f"{sorted(absent())} did not return")

    def is_sound(self) -> bool:
        return not self._short(set(self._cluster.workers), COPIES)

    def _deliver(self, path: str, batches: list[int], old: list[str], dice: random.Random) -> File:
        """As a writer should: it keeps its file until that is acknowledged, and puts it again."""
        while True:
            file = self._put(path, batches, dice)
            try:
                insist(lambda: self._table.announce(path, remove=old))  # noqa: B023
                return file
            except foresum.TableError as error:
                if "matches no file" in str(error):  # an earlier try has taken effect
                    old = []
                elif not any(why in str(error) for why in PASSING):
                    raise
                self.counts["repeated"] += 1
                time.sleep(0.5)

    def _settle(self, removal: Callable[[], object]) -> None:
        try:
            insist(removal)
        except foresum.TableError as error:
            if "matches no file" not in str(error):
                raise

    def _put(self, path: str, batches: list[int], dice: random.Random) -> File:
        with self._disks:
            data = self._data(
                dice.choice([n for n in self._cluster.workers if n not in self._closed])
            )
            pq.write_table(pa.table({"x": sorted(batches * ROWS)}), draft := data / "logs/.draft")
            return File(batches, _digest(draft.rename(data / path)))

    def _wipe(self, nodes: list[Node]) -> None:
        with self._disks:
            for node in nodes:
                if node.folder.exists():  # it may not have started since its last wipe
                    shutil.rmtree(node.folder)
                shutil.rmtree(self._data(node), ignore_errors=True)
                (self._data(node) / "logs").mkdir(parents=True, exist_ok=True)

    def _short(self, nodes: set[Node], zones: int) -> list[str]:
        """The acknowledged files that these workers have in fewer zones."""
        before = {path: file for own in self._files for path, file in list(own.items())}
        held = [set[bytes]() for _ in range(ZONES)]
        for node in nodes:
            copies = (p for p in node.files("file-copies/all") if p.match("all/*/[!.]*"))
            paths = *self._data(node).glob("logs/*"), *copies
            held[self._cluster.workers.index(node) % ZONES].update(map(_digest, paths))
        still = (path for path in before if any(path in own for own in self._files))
        return [p for p in still if sum(before[p].digest in each for each in held) < zones]

    def _data(self, node: Node) -> Path:
        return self._cluster.folder / "chunks" / node.name


def _digest(path: Path) -> bytes:
    with suppress(OSError):
        return hashlib.sha256(path.read_bytes()).digest()
    return b""


def breaches(trial: Trial, seed: int, seconds: float) -> Iterator[str]:
    def loop(number: int, step: Callable[..., None], *details: int) -> None:
        dice = random.Random(f"{seed} {number}")
        try:
            while not trial.over.is_set():
                step(dice, *details)
        except Exception:
            trial.breaches.append(f"{step.__name__} raised {traceback.format_exc()}")

    steps = [(trial.strike_workers,), (trial.strike_coordinator,), (trial.ask,), (trial.ask,)]
    steps += [(trial.write, writer) for writer in range(WRITERS)]
    threads = [
        threading.Thread(target=loop, args=(n, *step), daemon=True) for n, step in enumerate(steps)
    ]
    for thread in threads:
        thread.start()
    time.sleep(seconds)
    trial.over.set()
    if not wait_until(lambda: not any(thread.is_alive() for thread in threads), 2 * PATIENCE):
        yield "a call hangs"
    trial.await_workers()
    if not wait_until(trial.is_sound, PATIENCE, 0.5):
        yield "some files are not in three zones"
    trial.ask(random.Random(seed))
    yield from dict.fromkeys(trial.breaches)


@click.command(help=__doc__)
@click.option("--out", type=click.Path(resolve_path=True, path_type=Path), required=True)
@click.option("--seed", default=1)
@click.option("--seconds", default=300.0)
def main(out: Path, seed: int, seconds: float) -> None:
    warnings.simplefilter("ignore", UserWarning)
    cluster = Cluster(out, 3, 2 * ZONES * ["fast"], settings="planners = 1\ngateways = 1")
    for number, node in enumerate(cluster.workers):
        node.words += ["--zone", f"z{number % ZONES}", "--host", node.name]
    with cluster.running(), cluster.access.connect() as db:
        broken = list(breaches(trial := Trial(cluster, db), seed, seconds))
    click.echo(dict(trial.counts))
    click.echo("\n".join(broken) or "No promise was broken.")
    sys.exit(1 if broken else 0)


if __name__ == "__main__":
    main()
