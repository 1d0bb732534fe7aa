"""The user's cache of synopses, for commands that query files with no cluster named.

An *entry* is the folder of a local cluster. It is run by a `keeper` process, which the first
command starts and which later ones share, and which stays on after them only to finish building.
An entry is for all that decides what a name in SQL means, such as the working folder.

Three file locks order everything, so a process that is killed leaves nothing held.

| Lock | Is held |
| --- | --- |
| `keeper` | By the keeper, for its life. |
| `guests` | Shared, by each command, for its life. Alone, to stop or remove a cluster. |
| `turn` | By a command while it starts the keeper, and from checking its tables until it submits. |

The lock files are never removed, or two processes might each hold one of the same name.
"""

import fcntl
import hashlib
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from foresum.system import files_under, python_environment

LEAST_BYTES = 4 << 20
"""A smaller table is scanned at once."""
BUILD_SHARE = 0.3
"""Of a table's bytes, the most that a build takes while it runs. It leaves a fifth of that."""
LOG = "keeper.log"
AT_ONCE = fcntl.LOCK_EX | fcntl.LOCK_NB
SETTINGS = ("AWS_", "PYICEBERG_")
SECRETS = ("KEY", "TOKEN", "SECRET", "CREDENTIAL")


@dataclass(frozen=True)
class CacheEntry:
    folder: Path
    most_bytes: int
    """For all entries together."""
    workers: int

    @classmethod
    def open(
        cls,
        cache: Path,
        most_bytes: int,
        workers: int,
        tables: dict[str, str],
        may_repeat: bool = False,
    ) -> "CacheEntry":
        places = [pair for pair in _settings() if not any(word in pair[0] for word in SECRETS)]
        places += [("accept_duplicates", "true")] * may_repeat
        folder = cache.absolute() / _digest(Path.cwd(), sorted(tables.items()), workers, places)
        cache.mkdir(0o700, parents=True, exist_ok=True)
        folder.mkdir(0o700, exist_ok=True)
        if (status := folder.lstat()).st_uid != os.getuid() or status.st_mode & 0o077:
            raise PermissionError(f"{folder} is not yours alone")
        return cls(folder, most_bytes, workers)

    @property
    def cluster(self) -> Path:
        return self.folder / "cluster"

    @property
    def address(self) -> Path:
        """The keeper's terms and its URL, while it serves."""
        return self.folder / "address"

    @property
    def terms(self) -> str:
        """A command shares a keeper only if these are the same for both."""
        return _digest(sys.executable, __file__, self.most_bytes, _settings())

    def wants(self, table_bytes: int) -> bool:
        """Whether such a table should have synopses."""
        return LEAST_BYTES <= table_bytes <= self.most_bytes / BUILD_SHARE

    @contextmanager
    def lock(self, name: str, how: int = fcntl.LOCK_EX) -> Iterator[IO[str]]:
        with (self.folder / name).open("a") as file:
            fcntl.flock(file, how)
            yield file

    @contextmanager
    def visit(self, meanwhile: Callable[[], None]) -> Iterator[str]:
        """The URL of its cluster. Raises `OSError` if there is none that this command can use.

        `meanwhile` is called as it waits for one to start.
        """
        with self.lock("guests", fcntl.LOCK_SH):
            self.note_use()
            with self.lock("turn"):
                terms, _, url = self._await_keeper(meanwhile).partition(" ")
            if terms != self.terms:
                raise OSError("it is in use with other keys, another limit or another Foresum")
            yield url

    def note_use(self) -> None:
        (self.folder / "used").touch()

    def last_use(self) -> int:
        return (self.folder / "used").stat().st_mtime_ns

    def empty(self) -> None:
        """It is renamed first, so that no half of a cluster is ever opened."""
        shutil.rmtree(trash := self.folder / "trash", ignore_errors=True)
        with suppress(FileNotFoundError):
            self.cluster.rename(trash)
        shutil.rmtree(trash, ignore_errors=True)

    def evict(self, room: float = 0.0, is_stopped: bool = False) -> None:
        """Empty the least lately used entries that are idle, until `room` bytes more would fit.

        It is for this entry's keeper, which says whether it has stopped its own cluster.
        """
        folders = [used.parent for used in self.folder.parent.glob(f"{'[0-9a-f]' * 32}/used")]
        entries = [CacheEntry(folder, self.most_bytes, 0) for folder in folders]
        sizes = {entry: _size(entry.folder) for entry in entries}
        for entry in sorted(entries, key=CacheEntry.last_use):
            if sum(sizes.values()) + room <= self.most_bytes:
                return
            with suppress(BlockingIOError):
                if is_stopped and entry.folder == self.folder:  # its keeper holds both locks
                    entry.empty()
                else:
                    with entry.lock("guests", AT_ONCE), entry.lock("keeper", AT_ONCE):
                        entry.empty()
                sizes[entry] = 0

    def _await_keeper(self, meanwhile: Callable[[], None]) -> str:
        """Gives its address. The command that started it may since have been killed."""
        has_started = False
        while True:
            with suppress(BlockingIOError), self.lock("keeper", AT_ONCE) as held:
                if has_started:
                    raise OSError(f"its cluster did not start: see {self.folder / LOG}")
                self._start_keeper(held.fileno())
                has_started = True
            with suppress(FileNotFoundError):
                return self.address.read_text()
            meanwhile()
            time.sleep(0.02)

    def _start_keeper(self, lock: int) -> None:
        """It inherits the lock."""
        self.address.unlink(missing_ok=True)
        given = map(str, (self.folder, self.most_bytes, self.workers, lock))
        with (self.folder / LOG).open("w") as log:
            subprocess.Popen(
                [sys.executable, "-m", "foresum.cli.keeper", *given],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=python_environment(),
                pass_fds=[lock],
                start_new_session=True,
            )


def _settings() -> list[tuple[str, str]]:
    return sorted(pair for pair in os.environ.items() if pair[0].startswith(SETTINGS))


def _digest(*parts: object) -> str:
    return hashlib.sha256(ascii(parts).encode()).hexdigest()[:32]


def _size(folder: Path) -> int:
    total = 0
    for path in files_under(folder):
        with suppress(OSError):
            total += Path(path).lstat().st_size
    return total
