"""The files that a table should have, the steps that change them, and the checks after each."""

import random
import shutil
import signal
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache
from itertools import count, product
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import foresum
from faults.cluster import send
from faults.replicas.remedies import PATH, Operator
from foresum.cluster import operate
from foresum.cluster.local import Node
from foresum.cluster.processes import LOG
from foresum.model.catalog.purge import PurgeInfo

PATIENCE, ROWS = 180.0, 100
SQL = "SELECT x, count(*) AS n FROM t WHERE sin(x) < 2 GROUP BY x ORDER BY x"


class Broken(AssertionError):
    pass


@cache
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
        self._coordinators = [node for node in cluster.nodes if node.role == "coordinator"]
        self._workers = [node for node in cluster.nodes if node.role == "worker"]
        self._db = foresum.connect(cluster.url)
        self._hosts = {w.name: w.address.rpartition(":")[0] for w in self._db.pool().workers}
        self.files: dict[str, int] = files or {}
        """By path, the value in every row."""
        self._covered: dict[str, int] = {}
        """Likewise, the files with only replicas at whose paths this step has put another."""
        self._wiped: dict[str, int] = {}
        """Likewise, the files of a restored backup that had ended, and whose disk was then lost."""
        self._aside_files: dict[str, int] = {}
        """Likewise, the files that an operator has set aside, and will want back."""
        self._operator = Operator(self._cluster.url)
        self._changes = [self.add, self.add, self.rewrite, self.rename, self.delete]
        self._faults = [self.crash, self.pause, self.wipe, self.lose_host, self.drain, self.restart]
        self._faults += [self.cut_original, self.spoil_index, self.drop, self.restore]
        self._faults += [self.restore_a_deletion, self.restore_a_purge]
        if not files:
            for _ in range(6):
                self.add()
            self._add_table()
        self.settle()

    def run(self, steps: int, only: Collection[str] = ()) -> None:
        """Each kind of step comes once before any comes again. An upgrade ends each such turn."""
        kinds = [kind for kind in self._kinds() if not only or kind.__name__ in only]
        due = list[Callable[[], None]]()
        for number in range(steps):
            due = due or self._dice.sample(kinds, len(kinds))
            print(number, due[-1].__name__, flush=True)
            due.pop()()
            self.settle()
            if not due:
                self.upgrade()
                self.settle()

    def _kinds(self) -> list[Callable[[], None]]:
        return self._changes + self._faults

    def add(self, workers: list[Node] | None = None) -> None:
        workers = workers or self._dice.sample(self._workers, self._dice.randint(1, 2))
        self._write(self._new_path(), next(self._numbers), workers)

    def rewrite(self) -> None:
        self._rewrite(self._any_file())

    def _rewrite(self, path: str) -> None:
        if not (homes := self._homes(path)):
            self._covered[path], homes = self.files[path], [self._any_worker()]
            self._operator.successors.add(path)
        self._write(path, next(self._numbers), homes)

    def rename(self) -> None:
        self._rename(new=self._new_path(), path=self._any_file())

    def _rename(self, path: str, new: str = "") -> None:
        new = new or self._new_path()
        if homes := self._homes(path):
            self.files[new] = self.files.pop(path)
        for worker in homes:
            place_of(worker, new).parent.mkdir(exist_ok=True)
            place_of(worker, path).rename(place_of(worker, new))

    def delete(self) -> None:
        self._delete(self._any_file())

    def _delete(self, path: str) -> None:
        homes = self._homes(path)
        del self.files[path]
        for worker in homes:
            place_of(worker, path).unlink()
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
        self._await_cut(worker)
        self._change_meanwhile()
        send(worker.pids, signal.SIGCONT)

    def wipe(self) -> None:
        wipe_disk(self._any_worker())

    def lose_host(self) -> None:
        domain = self._domain(self._any_worker())
        for worker in [each for each in self._workers if self._domain(each) == domain]:
            wipe_disk(worker)

    def drain(self, worker: Node | None = None) -> None:
        self.add([worker := worker or self._any_worker()])
        self._retire(worker)
        if short := self._short(2 if len(self._workers) > 2 else 1):
            raise Broken(f"a drain left {short} short")

    def _left_by_drain(self, worker: Node) -> str:
        before = (log := worker.folder / LOG).stat().st_size
        self._db.drain(worker.name)
        self._until(lambda: not worker.is_running, "a drain")
        return log.read_bytes()[before:].decode().partition("did not hand over")[2]

    def _retire(self, worker: Node) -> None:
        if left := self._left_by_drain(worker):
            raise Broken(f"a drain did not hand over{left}")
        wipe_disk(worker)

    def cut_original(self) -> None:
        if homes := self._homes(path := self._any_file())[:1]:
            place_of(homes[0], path).write_bytes(bytes_of(self.files[path])[:50])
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
        self._drop()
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
        folder = place_of(home, back).parent
        away = folder.rename(home.folder / "chunks" / "away")
        place_of(home, gone).unlink()
        del self.files[gone]
        self._db.purge("t") if is_purge else self._db.table("t").refresh()
        with self._going_back():
            away.rename(folder)
            self._db.table("t").refresh(accept_erased=is_purge)
            if keeper.is_running or self._dice.random() < 0.5:
                self.settle()
                self.drain(home)
            else:
                self._retire(home)
        self._operator.doubts.add(back)

    @contextmanager
    def _going_back(self) -> Iterator[None]:
        operate.backup(self._cluster.config, backup := self._cluster.folder / "backup.tar")
        before = self.files.copy()
        yield
        for coordinator in self._coordinators:
            wipe_disk(coordinator)
        self._start_all()
        operate.restore(self._cluster.config, backup)
        backup.unlink()
        changed = {path for path, _ in before.items() ^ self.files.items()}
        self._operator.doubts |= changed
        self._operator.outdated |= changed & before.keys()

    def upgrade(self) -> None:
        """All nodes stop, and the replicas are left as 0.4.0 stored them."""
        for node in self._cluster.nodes:
            node.kill()
        for name in ".label", ".spare":
            for path in self._cluster.folder.glob(f"*/file-copies/all/*/{name}"):
                path.unlink()

    def settle(self) -> None:
        self._start_all()
        self._refresh()
        uncovered = sorted(self._covered.keys() - self.files.keys())
        for path in uncovered:  # its successor went before anyone accepted that, so it goes on
            self.files[path] = self._covered.pop(path)
        self._until(self._is_mended, "a fresh answer")
        for place in self._operator.leftovers.values():
            place.unlink()
        for path in uncovered:
            del self.files[path]
            self._db.table("t").refresh(remove=path)
        self._covered, self._wiped, self._operator = {}, {}, Operator(self._cluster.url)
        self._until(self._is_fresh, "a fresh answer")
        self._until(lambda: not self._short(2), "two copies of each file")

    def _is_mended(self) -> bool:
        self._operator.read(stale := self._check(), self.files.keys())
        return not stale

    def _is_fresh(self) -> bool:
        return not self._check()

    def _check(self) -> Sequence[str]:
        """Every file must be on a disk, and a fresh answer right. Gives the causes of staleness."""
        if lost := self._lost() & self._lost():  # a search may miss a copy that is on its way
            raise Broken(f"no disk has {lost}")
        try:
            last = self._answer()
        except foresum.JobStopped as failure:
            if not self._needs_wiped_file(str(failure)):
                raise
            if not (stale := self._db.table("t").info.stale):
                raise Broken(f"the table is fresh, though {failure}") from None
            return [stale]
        counts = {row["x"]: row["n"] for row in last.values.to_pylist()}
        wanted = dict.fromkeys(self.files.values(), ROWS)
        if not last.stale and counts != wanted:
            extra, missing = counts.items() - wanted.items(), wanted.items() - counts.items()
            raise Broken(f"a fresh answer has {extra} and lacks {missing}, of {self.files}")
        return last.stale

    def _needs_wiped_file(self, failure: str) -> bool:
        """No answer can count a file whose bytes are on no disk, or leave it out unasked."""
        named = set(PATH.findall(failure))
        if not (named and named <= self._wiped.keys() & self._operator.outdated):
            return False
        for path, worker in product(named, self._workers):
            for data, replica in _copies_on(worker):
                with suppress(FileNotFoundError):
                    is_at_path = (
                        self._is_of(replica, path) if replica else worker in self._homes(path)
                    )
                    if data == bytes_of(self._wiped[path]) and is_at_path:
                        return False
        return True

    def _lost(self) -> set[str]:
        """A file that another covers is needed too, until that one is accepted."""
        covered = (item for item in self._covered.items() if item[0] in self._operator.successors)
        files = [*self.files.items(), *covered, *self._aside_files.items()]
        stored = {data for worker in self._workers for data, _ in _copies_on(worker)}
        return {path for path, value in files if bytes_of(value) not in stored}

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
            for data, replica in _copies_on(worker):
                path = paths.get(data, "")
                with suppress(FileNotFoundError):
                    if copies == 1 or not replica or self._is_of(replica, path):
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

    def _add_table(self, forget_absent: bool = False) -> None:
        self._db.add_table("t", "workers:logs", False, copies=2, forget_absent=forget_absent)

    def _drop(self) -> None:
        self._db.table("t").drop()
        self._operator.doubts |= {path for path in self.files if not self._homes(path)}

    def _refresh(self) -> None:
        with suppress(foresum.TableError):  # which makes its answers stale
            self._db.table("t").refresh()

    def _await_cut(self, worker: Node) -> None:
        self._until(lambda: worker.name not in {w.name for w in self._db.pool().workers}, "a cut")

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
        for place in (place_of(worker, path) for worker in workers):
            place.parent.mkdir(parents=True, exist_ok=True)
            (draft := place.with_name(".draft")).write_bytes(bytes_of(value))
            draft.rename(place)

    def _new_path(self) -> str:
        return f"logs/part{self._dice.randrange(3)}/{next(self._numbers)}.parquet"

    def _homes(self, path: str) -> list[Node]:
        return [worker for worker in self._workers if place_of(worker, path).exists()]

    def _any_file(self) -> str:
        return self._dice.choice(sorted(self.files))

    def _any_worker(self) -> Node:
        return self._dice.choice(self._workers)


class Beginning(Model):
    """For a release whose replicas have no labels."""

    def _is_of(self, replica: Path, path: str) -> bool:
        return True


def place_of(worker: Node, path: str) -> Path:
    return worker.folder / "chunks" / path


def _copies_on(worker: Node) -> Iterator[tuple[bytes, Path | None]]:
    """The bytes of each original and replica, with the replica's place."""
    replicas = [each / each.name for each in worker.folder.glob("file-copies/all/*")]
    for file in (*place_of(worker, "logs").rglob("*.parquet"), *replicas):
        with suppress(FileNotFoundError, NotADirectoryError):
            yield file.read_bytes(), file if file in replicas else None


def wipe_disk(node: Node) -> None:
    node.kill()
    shutil.rmtree(node.folder)
