"""Which plain files count, in a folder that Databricks writes to.

Each job writes `_started_ID` to a folder, then its files, whose names have `tid-ID`, and last
`_committed_ID`, which lists the files that it added and those that it replaced. The files of a job
that failed, and those that were replaced, lie there until they are vacuumed.
"""

import os
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

import msgspec

from foresum.tables.stores import s3

MARKER = re.compile(r"_(started|committed)_(?:vacuum)?(-?\d+)")
JOB = re.compile(r"-tid-(-?\d+)-")


class _Commit(msgspec.Struct, frozen=True):
    added: frozenset[str] = frozenset()
    removed: frozenset[str] = frozenset()


def is_marker(name: str) -> bool:
    return bool(MARKER.fullmatch(name))


def is_governed(name: str) -> bool:
    return is_marker(name) or bool(JOB.search(name))


def versions(markers: Iterable[str]) -> dict[str, object]:
    """For each local marker that is still there, what changes when it does."""
    found: dict[str, object] = {}
    for path in markers:
        with suppress(FileNotFoundError):
            status = os.lstat(path)
            found[path] = status.st_size, status.st_ctime_ns
    return found


def void(files: Iterable[str], beside: Mapping[str, object]) -> set[str]:
    """Those of the files that do not count. `beside` has their folders' markers, with versions."""
    jobs: dict[tuple[str, str], _Commit] = {}
    found: set[str] = set()
    for path, version in beside.items():
        folder, _, name = path.rpartition("/")
        if not (marker := MARKER.fullmatch(name)):
            continue
        if marker[1] == "started":
            jobs.setdefault((folder, marker[2]), _Commit())
        elif commit := _read(path, version):
            jobs[folder, marker[2]] = commit
            found.update(f"{folder}/{removed}" for removed in commit.removed)
    for path in files if jobs else ():
        folder, _, name = path.rpartition("/")
        if (id := JOB.search(name)) and (job := jobs.get((folder, id[1]))):
            found.update([path] * (name not in job.added))
    return found


@lru_cache(maxsize=2**16)
def _read(path: str, _: object) -> _Commit | None:
    """None if it is empty, as it is while it is being written."""
    try:
        data = s3.contents(path) if s3.is_url(path) else Path(path).read_bytes()
        return msgspec.json.decode(data, type=_Commit) if data else None
    except msgspec.DecodeError as error:
        raise OSError(f"Databricks' commit marker {path} is damaged: {error}") from error
