"""Steps in which calls announce, remove and set aside files, and bytes or links fail meanwhile."""

import mmap
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import foresum
from faults.replicas import cuts
from faults.replicas.model import Broken, bytes_of, place_of, wipe_disk
from faults.replicas.unwatched import UnwatchedModel
from foresum.cluster.local import Node

NOTICE_SECONDS = 3.0
"""A replica that is wrongly let go has gone by then."""


class CallsModel(UnwatchedModel):
    def _kinds(self) -> list[Callable[[], None]]:
        kinds = [self.set_aside, self.drain_what_is_aside, self.set_aside_twice]
        kinds += [self.compact, self.repeat_a_compaction, self.convert, self.restore_announced]
        kinds += [self.swap_a_tree, self.rot, self.add, self.delete, self.crash, self.wipe]
        return kinds + [self.cut_a_coordinator] * (len(self._coordinators) > 1)

    def set_aside(self) -> None:
        """While the file is looked into, it is touched, or its disk goes."""
        path = self._settled_file([home := self._any_worker()])
        if is_retired := self._dice.random() < 0.5:
            self._retire(home)
        with self._aside(path):
            if not is_retired:
                self._dice.choice([lambda: wipe_disk(home), self._restart_coordinator])()
                for worker in self._homes(path):
                    place_of(worker, path).chmod(0o640)
                self._start_all()
                self._refresh()
        self._operator.doubts.add(path)

    def drain_what_is_aside(self) -> None:
        path = self._settled_file([home := self._any_worker()])
        with self._aside(path):
            if not self._left_by_drain(home):
                wipe_disk(home)
            self._start_all()

    def set_aside_twice(self) -> None:
        """The first is corrected on one of its holders, whose disk is then lost."""
        home, other = self._dice.sample(self._workers, 2)
        first, second = self._settled_file([home, other]), self._settled_file([other])
        self._db.table("t").refresh(set_aside=first)
        self._write(first, next(self._numbers), [home])
        self.settle()
        wipe_disk(home)
        self.settle()
        with self._aside(second):
            pass
        place_of(other, first).unlink()

    def compact(self) -> None:
        """A glob names the loose parts, and not those of a subfolder."""
        stem = f"logs/k{next(self._numbers)}"
        with self._announced():
            parts = [self._announce(f"{stem}_{number}.parquet") for number in range(2)]
            self._forsake(self._announce(f"{stem}_late/a.parquet"))
            self._replace(parts, f"{stem}*.parquet")

    def repeat_a_compaction(self) -> None:
        folder = f"logs/k{next(self._numbers)}"
        with self._announced():
            merged = self._replace([self._announce(f"{folder}/0.parquet")], f"{folder}/*")
            self._forsake(self._announce(f"{folder}/1.parquet"))
            with suppress(foresum.TableError):
                self._db.table("t").announce(merged, remove=f"{folder}/*")

    def convert(self) -> None:
        """A writer deletes its original, perhaps on a worker that then stays away."""
        with self._announced():
            (home,) = self._homes(path := self._announce(self._new_path()))
            if self._dice.random() < 0.5:
                home.kill()
                self._await_cut(home)
                self._operator.doubts.add(path)
            self._forsake(path)

    def restore_announced(self) -> None:
        """The backup is older than a file that has only replicas."""
        with self._announced():
            with self._going_back():
                self._forsake(path := self._announce(self._new_path()))
                self._refresh()
                self._until(lambda: not self._short(2), "two copies of each file")
            try:
                self._db.table("t").announce(path)
            except foresum.TableError as error:
                raise Broken(f"{path} cannot be announced again: {error}") from None

    def swap_a_tree(self) -> None:
        """A new tree takes the old one's place, and has an empty folder for the writers."""
        home, top = self._any_worker(), f"logs/k{next(self._numbers)}"
        self._write(part := f"{top}/incoming/a.parquet", next(self._numbers), [home])
        self.settle()
        ((new := home.folder / "new") / "incoming").mkdir(parents=True)
        (new / "merged.parquet").write_bytes(bytes_of(value := next(self._numbers)))
        place_of(home, top).rename(home.folder / f"old{value}")
        new.rename(place_of(home, top))
        self.files[f"{top}/merged.parquet"] = value
        del self.files[part]
        self._operator.doubts.add(part)

    def rot(self) -> None:
        """An original is damaged with no new stamp, and its permissions are then changed."""
        home = self._with_disk_apart()
        self._write(path := self._new_path(), value := next(self._numbers), [home])
        with (place := place_of(home, path)).open("r+b") as file:
            pages, spot = (
                mmap.mmap(file.fileno(), 0),
                bytes_of(value).index(value.to_bytes(8, "little")),
            )
        with pages:
            pages[spot] = pages[spot]
            self.settle()
            pages[spot + 4] ^= 1
        place.chmod(0o640)
        self._refresh()
        time.sleep(NOTICE_SECONDS)
        self._is_fresh()
        self._write(path, value, [home])

    def cut_a_coordinator(self) -> None:
        """It is told of a deletion, and lacks the file's other holder."""
        home, far = self._dice.sample(self._workers, 2)
        path, number = self._settled_file([home, far]), self._dice.randrange(3)
        other = cuts.at(self._cluster, number - 1)
        with cuts.cut(self._cluster, far, number):
            self._until(lambda: far.name in {w.name for w in other.pool().workers}, "a start")
            time.sleep(NOTICE_SECONDS)
            place_of(home, path).unlink()
            with suppress(foresum.Unavailable), cuts.at(self._cluster, number) as db:
                db.table("t").refresh()
            self._is_fresh()
        self._operator.doubts.add(path)

    @contextmanager
    def _aside(self, path: str) -> Iterator[None]:
        self._db.table("t").refresh(set_aside=path)
        self._aside_files[path] = self.files.pop(path)
        time.sleep(NOTICE_SECONDS)
        yield
        self._is_fresh()
        self.files[path] = self._aside_files.pop(path)
        self._db.table("t").refresh(accept=path)

    @contextmanager
    def _announced(self) -> Iterator[None]:
        self._db.table("t").alter(follow="announced")
        yield
        self._is_fresh()
        self._db.table("t").alter(follow="watched")
        time.sleep(NOTICE_SECONDS)

    def _announce(self, path: str, home: Node | None = None) -> str:
        self._write(path, next(self._numbers), [home or self._any_worker()])
        self._db.table("t").announce(path)
        return path

    def _replace(self, parts: list[str], glob: str) -> str:
        self._write(merged := self._new_path(), next(self._numbers), [self._any_worker()])
        self._db.table("t").announce(merged, remove=glob)
        for path in parts:
            del self.files[path]
            self._forsake(path)
        return merged

    def _forsake(self, path: str) -> None:
        for worker in self._homes(path):
            place_of(worker, path).unlink()
