"""Finds damage to a lake's log, which has no checksums, by what never changes in one."""

import hashlib
import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from foresum.model.errors import TableError
from foresum.model.table import Logged
from foresum.tables.sources.listing import Listed
from foresum.tables.stores import s3

COMMIT = re.compile(r".*/(\d{20})\.json")
CHECKPOINT = re.compile(r".*/(\d{20})\.checkpoint\b[^/]*")
REMEDY = "so the log seems to be damaged. Restore it or, if that is meant, add the table again"


def require_same_partition(path: str, before: Logged, now: Logged) -> None:
    """A file keeps its partition for life. Only a new type may spell that otherwise."""
    had = dict(before.values) if before.schema == now.schema else {}
    for key in (key for key, value in now.values if had.get(key, value) != value):
        raise TableError(f"the log now gives {path} another {key}, {REMEDY}")


class KnownCommits:
    """The commits of a Delta Lake log, as this process first read them."""

    def __init__(self) -> None:
        self._table = ""
        self._marks: dict[str, tuple[int, object]] = {}

    def check(self, table: str, log: Iterable[Listed]) -> None:
        """Of those since the last checkpoint. One may still grow, and an empty one is doubted."""
        files, known = list(log), self._marks if table == self._table else {}
        first = max((m[1] for f in files if (m := CHECKPOINT.fullmatch(f.path))), default="")
        marks = {}
        for file in files:
            if (commit := COMMIT.fullmatch(file.path)) and commit[1] > first:
                with suppress(FileNotFoundError):
                    size, mark = now = _mark(file)
                    had = marks[file.path] = known.get(file.path, now)
                    if 0 < size <= had[0] and mark != had[1]:
                        raise TableError(f"{file.path} has changed since it was read, {REMEDY}")
                    marks[file.path] = now if size else had
        self._table, self._marks = table, marks


def _mark(file: Listed) -> tuple[int, object]:
    """An object is known by its ETag."""
    if s3.is_url(file.path):
        return file.size, file.inode
    data = Path(file.path).read_bytes()
    return len(data), hashlib.sha256(data).digest()
