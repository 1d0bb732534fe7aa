"""Holds a table of changing files in two copies to a model of those files, through random steps.

    python -m faults.replicas --seed 1 --steps 200

After each step, some disk must have every file's bytes, and no fresh answer may differ from the
model. Before the next, each file must be on two hosts again. The disks are searched for that, and
the cluster's own count is not believed.

With `--release PYTHON`, an earlier release makes the table and its first replicas.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import time
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from faults.cluster import send
from foresum.cluster import operate
from foresum.cluster.local import Node
from foresum.cluster.processes import LOG
from foresum.model.catalog.purge import PurgeInfo

PATIENCE, ROWS = 180.0, 100
SQL = "SELECT x, count(*) AS n FROM t WHERE sin(x) < 2 GROUP BY x ORDER BY x"


class Broken(AssertionError):
    pass


def bytes_of(value: int) -> bytes:
    pq.write_table(pa.table({"x": [value] * ROWS}), sink := pa.BufferOutputStream())
    return bytes(sink.getvalue())


class Model:
    def __init__(
        self, cluster: foresum.LocalCluster, seed: int, files: dict[str, int] | None = None
    ) -> None:
        """It goes on with the `files` of an earlier model's first steps, if there are any."""
        self._cluster, self._dice, self._numbers = (
            cluster,
            random.Random(seed),
            count(100 if files else 0),
        )
        self._workers, self._db = cluster.nodes[1:], foresum.connect(cluster.url)
        self._hosts = {w.name: w.address.rpartition(":")[0] for w in self._db.pool().workers}
        self.files: dict[str, int] = files or {}
        """By path, the value in every row."""
        self._covered: dict[str, int] = {}
        """Likewise, the files with only replicas at whose paths this step has put another."""
        self._unwatched: set[str] = set()
        """Those paths, if that worker could not hear of it: it was down, or lacked the folder."""
        self._watched: set[Path] = set()
        self._changes = [self.add, self.add, self.rewrite, self.rename, self.delete]
        self._faults = [self.crash, self.pause, self.wipe, self.lose_host, self.drain, self.restart]
        self._faults += [self.cut_original, self.spoil_index, self.drop, self.restore]
        self._faults += [self.restore_a_deletion, self.restore_a_purge]
        if not files:
            for _ in range(6):
                self.add()
            self._add_table()
        self.settle()

    def run(self, steps: int) -> None:
        """Each kind of step comes once before any comes again. An upgrade ends each such turn."""
        kinds, due = self._changes + self._faults, list[Callable[[], None]]()
        for number in range(steps):
            due = due or self._dice.sample(kinds, len(kinds))
            print(number, due[-1].__name__, flush=True)
            due.pop()()
            self.settle()
            if not due:
                self.upgrade()
                self.settle()

    def add(self, workers: list[Node] | None = None) -> None:
        workers = workers or self._dice.sample(self._workers, self._dice.randint(1, 2))
        self._write(self._new_path(), next(self._numbers), workers)

    def rewrite(self) -> None:
        if not (homes := self._homes(path := self._any_file())):
            self._covered[path], homes = self.files[path], [self._any_worker()]
            if not (homes[0].is_running and _place(homes[0], path).parent in self._watched):
                self._unwatched.add(path)
        self._write(path, next(self._numbers), homes)

    def rename(self) -> None:
        new = self._new_path()
        if homes := self._homes(path := self._any_file()):
            self.files[new] = self.files.pop(path)
        for worker in homes:
            _place(worker, new).parent.mkdir(exist_ok=True)
            _place(worker, path).rename(_place(worker, new))

    def delete(self) -> None:
        homes = self._homes(path := self._any_file())
        del self.files[path]
        for worker in homes:
            _place(worker, path).unlink()
        if not homes:
            self._db.table("t").refresh(remove=path)

    def crash(self) -> None:
        self._any_worker().kill()
        self._change_meanwhile()

    def restart(self) -> None:
        self.add()
        self.rewrite()
        self._cluster.nodes[0].kill()
        self.rename()

    def pause(self) -> None:
        """For long enough to be cut off."""
        send((worker := self._any_worker()).pids, signal.SIGSTOP)
        self._until(lambda: worker.name not in {w.name for w in self._db.pool().workers}, "a cut")
        self._change_meanwhile()
        send(worker.pids, signal.SIGCONT)

    def wipe(self) -> None:
        _wipe(self._any_worker())

    def lose_host(self) -> None:
        domain = self._domain(self._any_worker())
        for worker in [each for each in self._workers if self._domain(each) == domain]:
            _wipe(worker)

    def drain(self, worker: Node | None = None) -> None:
        self.add([worker := worker or self._any_worker()])
        self._db.drain(worker.name)
        self._until(lambda: not worker.is_running, "a drain")
        if left := (worker.folder / LOG).read_text().partition("did not hand over")[2]:
            raise Broken(f"a drain did not hand over{left}")
        _wipe(worker)
        if short := self._short(2 if len(self._workers) > 2 else 1):
            raise Broken(f"a drain left {short} short")

    def cut_original(self) -> None:
        if homes := self._homes(path := self._any_file())[:1]:
            _place(homes[0], path).write_bytes(bytes_of(self.files[path])[:50])
            self.add()
            with suppress(foresum.TableError):
                self._db.table("t").refresh()
            self._is_fresh()
            self._write(path, self.files[path], homes)

    def spoil_index(self) -> None:
        (worker := self._any_worker()).kill()
        for index in worker.folder.glob("file-copies/all/*/.*"):
            index.write_bytes(index.read_bytes()[::-1])

    def drop(self) -> None:
        self._db.table("t").drop()
        self.rename()
        time.sleep(self._dice.uniform(0, 3))
        self._add_table()

    def restore(self) -> None:
        with self._going_back():
            self.drain()

    def restore_a_deletion(self) -> None:
        self._restore_an_end(is_purge=False)

    def restore_a_purge(self) -> None:
        self._restore_an_end(is_purge=True)
        self._until(lambda: not self._db.last_purge("t").working, "a restored purge")
        self._is_fresh()  # the acceptance was lost, so it may be stale
        self._db.table("t").refresh(accept_erased=True)

    def _restore_an_end(self, is_purge: bool) -> None:
        """Two files are away at a backup, and only one comes back. A keeper may miss it all."""
        home, keeper = self._dice.sample(self._workers, 2)
        back, gone = (f"logs/day{next(self._numbers)}/a.parquet" for _ in range(2))
        for path in back, gone:
            self._write(path, next(self._numbers), [home])
        self.settle()
        if self._dice.random() < 0.7:
            keeper.kill()
        folder = _place(home, back).parent
        away = folder.rename(home.folder / "chunks" / "away")
        _place(home, gone).unlink()
        del self.files[gone]
        self._db.purge("t") if is_purge else self._db.table("t").refresh()
        with self._going_back():
            away.rename(folder)
            self._db.table("t").refresh(accept_erased=is_purge)
            if keeper.is_running or self._dice.random() < 0.5:
                self.settle()
                self.drain(home)
            else:
                self._db.drain(home.name)
                self._until(lambda: not home.is_running, "a drain")
                _wipe(home)

    @contextmanager
    def _going_back(self) -> Iterator[None]:
        operate.backup(self._cluster.config, backup := self._cluster.folder / "backup.tar")
        yield
        _wipe(self._cluster.nodes[0])
        self._start_all()
        operate.restore(self._cluster.config, backup)
        backup.unlink()

    def upgrade(self) -> None:
        """All nodes stop, and the replicas are left as 0.4.0 stored them."""
        for node in self._cluster.nodes:
            node.kill()
        for name in ".label", ".spare":
            for path in self._cluster.folder.glob(f"*/file-copies/all/*/{name}"):
                path.unlink()

    def settle(self) -> None:
        self._start_all()
        with suppress(foresum.TableError):  # which makes its answers stale
            self._db.table("t").refresh()
        if unseen := self._covered.keys() - self.files.keys():
            self._is_fresh()  # it may be stale, and must not be wrong
        for path in unseen:
            self._db.table("t").refresh(remove=path)
        self._covered, self._unwatched = {}, set()
        self._until(self._is_fresh, "a fresh answer")
        self._until(lambda: not self._short(2), "two copies of each file")
        self._watched = {f for w in self._workers for f in w.folder.glob("chunks/logs/*")}

    def _is_fresh(self) -> bool:
        """If a file came and went where no worker could hear of it, the disks are as if it had not
        been there. Only then may the one that it covered count."""
        if lost := self._short(1) & self._short(1):  # a search may miss a copy that is on its way
            raise Broken(f"no disk has {lost}")
        last = self._answer()
        counts = {row["x"]: row["n"] for row in last.values.to_pylist()}
        unseen = {(self._covered[path], ROWS) for path in self._unwatched - self.files.keys()}
        counts = dict(counts.items() - unseen)
        if not last.stale and counts != dict.fromkeys(self.files.values(), ROWS):
            raise Broken(f"a fresh answer has {counts}, and the files are {self.files}")
        return not last.stale

    def _answer(self) -> foresum.Snapshot:
        """A purge that awaits a file repeats itself if that changes, and deletes the jobs. A step
        changes two such files at most, and a clean purge awaits none."""
        for _ in range(2):
            last = self._last_purge()
            try:
                return self._ask()
            except foresum.NotFound:
                if not last or last.is_clean or last.began == self._db.last_purge("t").began:
                    raise
                print("a purge has repeated itself, and deleted a job", flush=True)
        return self._ask()

    def _ask(self) -> foresum.Snapshot:
        return self._db.submit(SQL, reuse=False, allow_stale=True).wait_exact(PATIENCE)

    def _last_purge(self) -> PurgeInfo | None:
        with suppress(foresum.NotFound):
            return self._db.last_purge("t")
        return None

    def _short(self, copies: int) -> set[str]:
        """Towards two copies, a replica of a renamed file counts only under the new name."""
        paths = {bytes_of(x): path for path, x in self.files.items()}
        domains = defaultdict[str, set[str]](set)
        for worker in self._workers:
            replicas = [each / each.name for each in worker.folder.glob("file-copies/all/*")]
            for file in (*worker.folder.glob("chunks/logs/*/*.parquet"), *replicas):
                with suppress(FileNotFoundError, NotADirectoryError):
                    path = paths.get(file.read_bytes(), "")
                    if copies == 1 or file not in replicas or self._is_of(file, path):
                        domains[path].add(self._domain(worker))
        return {path for path in self.files if len(domains[path]) < copies}

    def _is_of(self, replica: Path, path: str) -> bool:
        return path.encode() in replica.with_name(".label").read_bytes()

    def _domain(self, worker: Node) -> str:
        return self._hosts[worker.name] if len(set(self._hosts.values())) > 1 else worker.name

    def _change_meanwhile(self) -> None:
        for change in self._dice.sample(self._changes, 3):
            time.sleep(self._dice.uniform(0, 1))
            change()

    def _add_table(self) -> None:
        self._db.add_table("t", "workers:logs", copies=2, samples=False)

    def _start_all(self) -> None:
        for node in self._cluster.nodes:
            if not node.is_running:
                node.start()
        self._cluster.wait()

    def _until(self, is_so: Callable[[], object], what: str) -> None:
        deadline = time.monotonic() + PATIENCE
        while not is_so():
            if time.monotonic() > deadline:
                raise Broken(f"no end to the wait for {what}: {self._db.table('t').info.stale}")
            time.sleep(0.1)

    def _write(self, path: str, value: int, workers: list[Node]) -> None:
        self.files[path] = value
        for place in (_place(worker, path) for worker in workers):
            place.parent.mkdir(parents=True, exist_ok=True)
            (draft := place.with_name(".draft")).write_bytes(bytes_of(value))
            draft.rename(place)

    def _new_path(self) -> str:
        return f"logs/part{self._dice.randrange(3)}/{next(self._numbers)}.parquet"

    def _homes(self, path: str) -> list[Node]:
        return [worker for worker in self._workers if _place(worker, path).exists()]

    def _any_file(self) -> str:
        return self._dice.choice(sorted(self.files))

    def _any_worker(self) -> Node:
        return self._dice.choice(self._workers)


class Beginning(Model):
    """For a release whose replicas have no labels."""

    def _is_of(self, replica: Path, path: str) -> bool:
        return True


def _place(worker: Node, path: str) -> Path:
    return worker.folder / "chunks" / path


def _wipe(node: Node) -> None:
    node.kill()
    shutil.rmtree(node.folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=60)
    parser.add_argument("--release", metavar="PYTHON", help="It has an earlier Foresum.")
    parser.add_argument("--begin", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    if options.begin:
        with foresum.LocalCluster(options.begin, workers=4, planners=1) as local:
            (model := Beginning(local, options.seed)).wipe()
            model.settle()
        return print(json.dumps(model.files))
    with TemporaryDirectory() as folder:
        begin = (
            options.release,
            "-m",
            "faults.replicas",
            f"--seed={options.seed}",
            f"--begin={folder}",
        )
        files = json.loads(subprocess.check_output(begin)) if options.release else None
        stored = set(Path(folder).glob("*/file-copies/all/[!.]*"))
        with foresum.LocalCluster(folder, workers=4, planners=1) as local:
            model = Model(local, options.seed, files)
            if gone := [replica for replica in stored if not replica.exists()]:
                raise Broken(f"the upgrade has removed {gone}")
            return model.run(options.steps)


if __name__ == "__main__":
    main()
