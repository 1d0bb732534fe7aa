"""Steps in which files go, come or return while their worker, or their table, cannot see it."""

import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from tempfile import TemporaryDirectory, mkdtemp

import foresum
from faults.cluster import send
from faults.replicas.model import Model, bytes_of, place_of, wipe_disk
from foresum.cluster.local import Node

FRESH_SECONDS, RETENTION = 30.0, 20.0
WITNESSED = "witnessed"
"""A worker's record of what it has listed. The record is void once the machine starts again."""


class UnwatchedModel(Model):
    def __init__(
        self, cluster: foresum.LocalCluster, seed: int, files: dict[str, int] | None = None
    ) -> None:
        self._disks = TemporaryDirectory(dir="/dev/shm")
        self._settled: dict[Node, dict[str, bytes]] = {}
        """Each worker's originals after the last step."""
        super().__init__(cluster, seed, files)

    def _kinds(self) -> list[Callable[[], None]]:
        return [
            *super()._kinds(),
            self.miss_a_compaction,
            self.delete_as_a_holder_dies,
            self.cover_a_correction,
            self.roll_back,
            self.reboot,
            self.move,
            self.expire,
            self.gain_while_absent,
            self.change_while_dropped,
            self.restore_past_changes,
        ]

    def miss_a_compaction(self) -> None:
        """A holder is away while files are deleted, and perhaps merged, and returns with them."""
        late, home, other = self._dice.sample(self._workers, 3)
        parts = [self._settled_file([late, home]) for _ in range(self._dice.randint(1, 2))]
        with self._away(late):
            if is_dropped := self._dice.random() < 0.2:
                self._drop()
            if is_shut_down := self._dice.random() < 0.3:
                self._shut_down(home)
            if self._dice.random() < 0.7:
                self.add([home, other])
            for path in parts:
                place_of(home, path).unlink()
                del self.files[path]
            self._start(home)
            if is_dropped:
                self._add_table(forget_absent=True)
            self._refresh()
            if not is_shut_down:  # or else a job waits for the late holder's copies
                self._is_fresh()
            self._dice.choice([self._nothing, self._restart_coordinator, self._add_again])()
        self._operator.leftovers |= {path: place_of(late, path) for path in parts}

    def delete_as_a_holder_dies(self) -> None:
        """The holder loses power and its disk, and the pool has not yet missed it."""
        home, dying = self._dice.sample(self._workers, 2)
        path = self._settled_file([home, dying])
        self._db.table("t").alter(copies=3)
        self._until(lambda: path not in self._short(3), "a third copy")
        time.sleep(5)  # for the table to hear of it
        send(dying.pids, signal.SIGSTOP)
        time.sleep(self._dice.uniform(0, 1.5))
        place_of(home, path).unlink()
        del self.files[path]
        self._operator.doubts.add(path)
        time.sleep(self._dice.choice([0, 3, 12, 12]))
        wipe_disk(dying)
        self._db.table("t").alter(copies=2)

    def cover_a_correction(self) -> None:
        """A correction has only replicas, and an old export comes to its path."""
        path = self._settled_file([home := self._any_worker()])
        old = self._dice.choice([self.files[path], next(self._numbers)])  # perhaps never seen
        self._write(path, next(self._numbers), [home])
        self.settle()
        wipe_disk(home)
        if self._dice.random() < 0.5:
            self.settle()
        self._dice.choice([self._nothing, self._restart_coordinator, self._add_again])()
        self._put_back(path, old, self._dice.choice([home, self._any_worker()]))

    def roll_back(self) -> None:
        """A stopped worker's data disk goes back to a snapshot, and is then written to."""
        home = self._with_disk_apart()
        deleted, corrected = (self._settled_file([home]) for _ in range(2))
        earlier = {path: self.files[path] for path in (deleted, corrected)}
        undone = self._dice.sample(sorted(earlier), self._dice.randint(0, 2))
        if deleted in undone:
            place_of(home, deleted).unlink()
            del self.files[deleted]
        if corrected in undone:
            self._write(corrected, next(self._numbers), [home])
        newest = self._settled_file([home])
        home.kill()
        if is_dropped := self._dice.random() < 0.5:
            self._drop()
        place_of(home, newest).unlink()
        for path in undone:
            self._put_back(path, earlier[path], home)
        self.add([home])
        if is_dropped:
            self._start_all()
            self._add_table()

    def reboot(self) -> None:
        """Files change while a machine is shut down."""
        home = self._any_worker()
        paths = [self._settled_file([home]) for _ in range(3)]
        self._shut_down(home)
        self._change_each(paths)
        self._change_meanwhile()

    def move(self) -> None:
        """A file is copied to another worker and then deleted, which needs no operator."""
        if homes := self._homes(path := self._any_file()):
            others = [worker for worker in self._workers if worker not in homes]
            self._write(path, self.files[path], [self._dice.choice(others)])
            for home in homes:
                place_of(home, path).unlink()

    def expire(self) -> None:
        """Retention needs no operator, but excuses neither a young file's loss nor a disk's."""
        home, other = self._dice.sample(self._workers, 2)
        old = self._settled_file([home])
        self._settled_file([other])
        self._db.table("t").alter(retention=RETENTION)
        time.sleep(RETENTION)
        wipe_disk(other)
        self.settle()
        self._write(young := self._new_path(), next(self._numbers), [home])
        came = time.monotonic()
        os.utime(place_of(home, young), (1e9, 1e9))  # a backfill
        self.settle()
        self._shut_down(home)
        self._delete(old)
        del self._settled[home][old]
        if time.monotonic() < came + RETENTION / 2:
            place_of(home, young).unlink()
        self.settle()
        self._db.table("t").alter(retention=0)

    def gain_while_absent(self) -> None:
        """A worker has the table's folder and no file in it, until it has stopped."""
        wipe_disk(worker := self._any_worker())
        self._settled.pop(worker)
        place_of(worker, "logs").mkdir(parents=True)
        self.settle()
        if self._dice.random() < 0.3:
            self._restart_coordinator()
            self.settle()
        with self._away(worker):
            self.add([worker])
            time.sleep(FRESH_SECONDS)
            self._is_fresh()

    def change_while_dropped(self) -> None:
        """Some files have only replicas, and others change between a drop and an add."""
        wipe_disk(self._any_worker())
        self.settle()
        paths = [self._settled_file(self._dice.sample(self._workers, n)) for n in (1, 1, 2)]
        self._drop()
        time.sleep(self._dice.uniform(0, 3))
        self._change_each(paths)
        self._dice.choice([self._nothing, self._restart_coordinator, self.spoil_index])()
        self._start_all()
        self._add_table()
        if self._dice.random() < 0.5:
            self._refresh()
            self._is_fresh()
            self._add_again()

    def restore_past_changes(self) -> None:
        """The backup is older than some changes, and perhaps than the loss of their disk."""
        home = self._any_worker()
        paths = [self._settled_file([home]) for _ in range(3)]
        backed_up = {path: self.files[path] for path in paths}
        with self._going_back():
            self._change_each(paths)
            self.add([home])
            self.settle()
            if is_wiped := self._dice.random() < 0.5:
                wipe_disk(home)
                self.settle()
        self._wiped = backed_up if is_wiped else {}

    def settle(self) -> None:
        super().settle()
        self._settled = {worker: _originals(worker) for worker in self._workers}

    def _start_all(self) -> None:
        for worker in self._workers:
            self._allow_doubts(worker)
        super()._start_all()

    def _start(self, worker: Node) -> None:
        if not worker.is_running:
            self._allow_doubts(worker)
            worker.start()
            self._until(lambda: worker.name in {w.name for w in self._db.pool().workers}, "a start")

    def _allow_doubts(self, worker: Node) -> None:
        """Of what a stopped worker lacks, if its disk may have gone back. A rename leaves none."""
        is_apart, record = place_of(worker, "").is_symlink(), worker.folder / WITNESSED
        if worker.is_running or not worker.folder.exists() or (record.exists() and not is_apart):
            return
        now, operator = _originals(worker), self._operator
        own = self._settled.pop(worker, {})
        gone = {path for path, data in own.items() if data not in now.values()}
        operator.doubts |= gone
        operator.successors |= gone & now.keys() - operator.leftovers.keys()

    def _shut_down(self, worker: Node) -> None:
        worker.kill()
        (worker.folder / WITNESSED).unlink()

    def _change_each(self, paths: list[str]) -> None:
        changes = [self._delete, self._rename, self._rewrite]
        for change, path in zip(self._dice.sample(changes, 3), paths, strict=True):
            change(path)

    def _settled_file(self, homes: list[Node]) -> str:
        self._write(path := self._new_path(), next(self._numbers), homes)
        self.settle()
        return path

    def _put_back(self, path: str, value: int, worker: Node) -> None:
        """Nobody meant these bytes to count."""
        (place := place_of(worker, path)).parent.mkdir(parents=True, exist_ok=True)
        (draft := place.with_name(".draft")).write_bytes(bytes_of(value))
        draft.rename(place)
        self._operator.leftovers[path] = place

    def _with_disk_apart(self) -> Node:
        """A worker's data disk is replaced by one of another file system."""
        wipe_disk(worker := self._any_worker())
        self._settled.pop(worker, None)
        worker.folder.mkdir()
        place_of(worker, "").symlink_to(mkdtemp(dir=self._disks.name))
        return worker

    @contextmanager
    def _away(self, worker: Node) -> Iterator[None]:
        """It is killed or paused, and the pool has missed it."""
        send(worker.pids, signal.SIGSTOP) if self._dice.random() < 0.3 else worker.kill()
        self._await_cut(worker)
        yield
        send(worker.pids, signal.SIGCONT)

    def _restart_coordinator(self) -> None:
        self._cluster.nodes[0].kill()

    def _add_again(self) -> None:
        self._drop()
        self._add_table(forget_absent=True)

    def _nothing(self) -> None:
        pass


def _originals(worker: Node) -> dict[str, bytes]:
    data = place_of(worker, "")
    return {str(p.relative_to(data)): p.read_bytes() for p in data.glob("logs/*/*.parquet")}
