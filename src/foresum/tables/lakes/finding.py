"""Knows a source for a Delta Lake or Iceberg table, and lists the files of its newest commit.

A log is read again only once its folder's listing, or its catalog's answer, has changed. That is
noted before the log is read, so what is kept is never older than its note. The files themselves are
looked at each time, as those of any source are.
"""

import json
import os
import re
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from importlib import import_module
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from foresum.model.errors import Error, HasDeletes, TableError, Unavailable
from foresum.model.table import Logged
from foresum.tables.lakes.commit import Commit, Declared
from foresum.tables.lakes.damage import KnownCommits
from foresum.tables.sources import managed
from foresum.tables.sources.listing import CATALOG, ON_WORKERS, Listed, of_object, of_status
from foresum.tables.sources.managed import METADATA
from foresum.tables.stores import s3, storage
from foresum.tables.stores.downloads import SmallThreads

WITH_HINT = re.compile(rf"{METADATA.pattern}|version-hint\.text")
OUT_OF_REACH = re.compile(
    r"status code: (408|429|5\d\d)|SlowDown|RequestTimeout|ExpiredToken|error sending request"
    r"|response body|timed out|ServiceUnavailableError|Max retries exceeded"
    r"|ServerError|TooManyRequestsError|Connection (aborted|broken|refused|reset)"
    r"|database is locked|server closed the connection"
)
"""The libraries tell only in words that a store or a catalog is away, slow or overloaded. The
same words may be in a table's name or path, which errors quote."""
NEXT_CAUSE = re.compile(r"\s*(\x1b\[\d+m)?↳(\x1b\[\d+m)? *")
"""deltalake draws this for a terminal, in place of each colon."""
FORMATS = {"delta": "Delta Lake", "iceberg": "Iceberg"}
"""By the name of a format's module, which is also that of its extra."""


_Files = list[tuple[str, object]]


class Listing(NamedTuple):
    files: list[Listed]
    declared: Declared | None = None
    doubt: str = ""


class _Log(NamedTuple):
    format: str
    state: object
    """It differs after any commit."""
    read: Callable[[Any], Commit]
    """Given the format's module."""


class Source:
    """A settled source, which may be a table with a log, or become one, or cease to be."""

    def __init__(self, source: str) -> None:
        self._source, self._root = source, source.rstrip("/")
        self._kept: tuple[object, Commit] | None = None
        self._commits = KnownCommits()
        self._unlisted: dict[str, Listed] = {}
        """The files in S3 that no listing shows. Each is asked about once, until a refresh."""
        self._is_logged = source.startswith(CATALOG) or self._names_metadata()
        self.log_folder: str | None = None
        """Where its next commit will appear, if that is on a file system."""
        self._read_at = -inf
        self._rivals: dict[str, float] = {}
        """Those of its commit, each with a monotonic time at which it was not yet there."""

    @property
    def sure_until(self) -> float:
        """No commit before this monotonic time is missing from its last listing."""
        return min(self._rivals.values(), default=inf) if self._is_logged else inf

    def list(self, plainly: Callable[[], list[Listed]], afresh: bool = False) -> Listing:
        """A plain listing refuses whatever lies under a log, so a log is sought only after that."""
        if afresh:
            self._kept, self._unlisted, self._rivals, self._read_at = None, {}, {}, -inf
        if self._is_logged and (listing := self._by_log()):
            return listing
        try:
            files = plainly()
        except TableError:
            if listing := self._by_log():
                return listing
            raise
        return (None if files else self._by_log()) or Listing(files)

    def _names_metadata(self) -> bool:
        folder, _, name = self._root.rpartition("/")
        is_placed = folder.endswith("/metadata") and name.endswith(".metadata.json")
        return is_placed or bool(METADATA.fullmatch(name))

    def _by_log(self) -> Listing | None:
        self.log_folder, began = None, time.monotonic()
        log = None if self._source.startswith(ON_WORKERS) else self._find()
        self._is_logged = log is not None
        if log is None:
            return None
        with self._blame(log.format):
            if self._kept is None or self._kept[0] != log.state:
                self._kept = log.state, log.read(_module(log.format))
            commit = self._kept[1]
            self._rivals = {name: self._rivals.get(name, self._read_at) for name in commit.rivals}
            self._read_at = began
            return self._looked_at(commit)

    def _looked_at(self, commit: Commit) -> Listing:
        counts = Counter(file.path for file in commit.files)
        if twice := [path for path, count in counts.items() if count > 1]:
            raise TableError(f"its log lists {twice[0]} more than once")
        known, before, digest = _objects(commit), self._unlisted, commit.declared.digest
        others = [path for path in counts if s3.is_url(path) and path not in known]
        with SmallThreads() as threads:
            found = threads.map(lambda url: before.get(url) or _describe(url), others)
            self._unlisted = dict(zip(others, found, strict=True))
        known |= self._unlisted
        files = [
            replace(known.get(file.path) or _describe(file.path), logged=Logged(digest, *file[1:]))
            for file in commit.files
        ]
        return Listing(sorted(files, key=lambda file: file.path), commit.declared, commit.doubt)

    def _find(self) -> _Log | None:
        root = self._root
        if root.startswith(CATALOG):
            with self._blame("iceberg"):
                catalog, table = root.removeprefix(CATALOG).split("/", 1)
                file = _module("iceberg", "iceberg_catalogs").current(catalog, table)
            return _Log("iceberg", file, lambda iceberg: iceberg.read(file))
        if self._names_metadata():
            with self._blame("iceberg"):
                state = s3.current(root) if s3.is_url(root) else _describe(root)
                return _Log("iceberg", state, lambda iceberg: iceberg.read(root))
        is_sure = self._is_logged
        if commits := _delta_commits(folder := f"{root}/_delta_log", is_sure):
            log = _Log("delta", commits, lambda delta: self._read_delta(delta, commits))
        elif commits := _inside(folder := f"{root}/metadata", is_sure, WITH_HINT):
            log = _Log("iceberg", commits, lambda ice: ice.read_folder([c[0] for c in commits]))
        else:
            return None
        managed.refuse_other_logs(root, folder, _names)  # a translation of another may lag
        self.log_folder = None if s3.is_url(root) else folder
        return log

    def _read_delta(self, delta: Any, log: _Files) -> Commit:
        commit = _delta_commit(delta, self._root, log)
        self._commits.check(commit.table_id, [file for _, file in log if isinstance(file, Listed)])
        return commit

    @contextmanager
    def _blame(self, format: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # each library has errors of its own, and lets others through
            cause = str(error) if isinstance(error, Error | OSError) else repr(error)
            cause = NEXT_CAUSE.sub(": ", cause)
            may_pass = isinstance(error, Unavailable) or storage.is_passing(error)
            if not (isinstance(error, Error) or type(error).__name__.startswith("NoSuch")):
                may_pass |= bool(OUT_OF_REACH.search(cause.replace(self._root, "")))
            message = f"cannot read the {FORMATS[format]} table {self._source}: {cause[:1000]}"
            kind = HasDeletes if isinstance(error, HasDeletes) else TableError
            raise (Unavailable if may_pass else kind)(message) from error


def _module(format: str, name: str = "") -> Any:
    try:
        return import_module(f"foresum.tables.lakes.{name or format}")
    except ImportError as error:
        raise TableError(f"every worker needs `pip install 'foresum[{format}]'`: {error}") from None


def _objects(commit: Commit) -> dict[str, Listed]:
    """Those that a listing of its folder shows. Amazon's S3 Tables allow no listing."""
    if not (s3.is_url(commit.folder) and commit.files):
        return {}
    needed = set(managed.above(file.path for file in commit.files))

    def skips(url: str) -> str:
        return min(set(managed.above([url])) - needed, default="")

    with suppress(TableError):  # any true fault is met again as each file is asked about
        if commit.folder.rstrip("/") in needed:
            return {entry[0]: of_object(entry) for entry in s3.objects(commit.folder, skips=skips)}
    return {}


def _delta_commits(folder: str, is_sure: bool) -> list[tuple[str, object]]:
    """In S3, only the files from the last checkpoint on, if it has one."""
    with suppress(OSError, ValueError, LookupError, TypeError):
        if s3.is_url(folder):
            first = f"{json.loads(s3.contents(f'{folder}/_last_checkpoint'))['version']:020}"
            found = _inside(folder, is_sure, after=first)
            if found and found[0][0].startswith(f"{folder}/{first}"):
                return found
    return _inside(folder, is_sure)


def _delta_commit(delta: Any, root: str, log: list[tuple[str, object]]) -> Commit:
    """deltalake passes over a commit of no bytes, which a crash may leave of one that had rows."""
    commit: Commit = delta.read(root)
    names = {path.rpartition("/")[2]: file for path, file in log}
    first = max((name[:20] for name in names if re.match(r"\d{20}\.checkpoint", name)), default="")
    empty = frozenset(
        name
        for name, file in names.items()
        if re.fullmatch(r"\d{20}\.json", name) and name[:20] > first
        if isinstance(file, Listed) and not file.size
    )
    if not empty:
        return commit
    doubt = f"the commit {min(empty)} is empty, so its changes may be lost. Restore that file"
    return commit._replace(doubt=f"{doubt} or, if it had none, write a checkpoint", rivals=empty)


def _describe(path: str) -> Listed:
    try:
        if s3.is_url(path):
            return of_object(s3.identify(path))
        return of_status(path, path, os.stat(path))  # noqa: PTH116
    except FileNotFoundError:
        raise TableError(f"{path} is missing") from None


def _inside(
    folder: str, is_sure: bool, form: re.Pattern[str] = re.compile(".*"), after: str = ""
) -> list[tuple[str, object]]:
    """The files in it that are so named, each with what changes when it does.

    A folder that is closed to us is an error if it `is_sure` to be a table's, and otherwise empty.
    """
    found: list[tuple[str, object]] = []
    try:
        if s3.is_url(folder):
            found = [(entry[0], of_object(entry)) for entry in s3.inside(folder, after=after)]
        else:
            for path in (f"{folder}/{name}" for name in os.listdir(folder)):  # noqa: PTH208
                with suppress(TableError):  # a writer's draft
                    found.append((path, _version(path)))
    except (FileNotFoundError, NotADirectoryError):
        return []
    except (TableError, OSError) as error:
        if storage.is_passing(error, folder):
            raise Unavailable(f"cannot list {folder}: {error}") from error
        if is_sure:
            raise TableError(f"cannot list {folder}, which may be a log: {error}") from error
        return []
    return sorted(entry for entry in found if form.fullmatch(entry[0].rpartition("/")[2]))


def _version(path: str) -> object:
    """A hint may be rewritten within one tick of the clock."""
    file = _describe(path)
    with suppress(FileNotFoundError):
        return (file, Path(path).read_bytes()) if path.endswith("/version-hint.text") else file
    return None


def _names(folder: str) -> list[str] | None:
    return [path.rpartition("/")[2] for path, _ in _inside(folder, is_sure=True)] or None
