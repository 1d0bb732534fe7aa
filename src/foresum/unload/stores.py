"""The two kinds of place that an output can go to.

Any step may be repeated, be cut short, or race with any other, as its caller may have lost its job.
"""

import errno
import os
import shutil
import stat
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from typing import Protocol

from msgspec import json

from foresum.model.errors import Refused
from foresum.model.unload import Destination
from foresum.tables.stores import s3

SUCCESS, CLAIM = "_SUCCESS", "_CLAIM"
PLACED, MADE = "placed", "made-"
"""Marks in a staging folder."""
REQUESTS = 16


class Store(Protocol):
    def success(self) -> bytes:
        """The content of the destination's `_SUCCESS`. Raises `FileNotFoundError`."""

    def open(self) -> None:
        """Make the staging folder. Raises `Refused` if the destination holds anything."""

    def stage(self, file: Path, name: str) -> None:
        """Take a local file, durably. Raises `FileNotFoundError` unless the staging is open."""

    def prepare(self, plan: str, paths: dict[str, str], receipt: bytes) -> None:
        """Raises `Refused` if the destination holds another's files, and as `stage` does."""

    def place(self, plan: str) -> None:
        """Raises `Refused` only if no attempt has put anything in place, or ever can."""

    def sync(self) -> None:
        """Make the names of the staged files durable."""

    def was_placed(self) -> bool:
        """The staging remembers it, as a user may move an output as soon as it is whole."""

    def close(self) -> None:
        """Remove the staging folder. Nothing is put in place afterwards."""


def store_of(destination: Destination) -> Store:
    return Bucket(destination) if s3.is_url(destination.path) else Folder(destination)


def _occupied(path: object) -> Refused:
    return Refused(f"{path} is not empty, and COPY never replaces files. Name a new folder")


class Folder:
    """The files are arranged in a folder within the staging, and one rename puts that in place."""

    def __init__(self, destination: Destination) -> None:
        self._path, self._staging = Path(destination.path), Path(destination.staging)
        self._is_table = destination.is_table

    def success(self) -> bytes:
        return (self._path / SUCCESS).read_bytes()

    def open(self) -> None:
        self._require_empty()
        missing = list(takewhile(lambda folder: not folder.exists(), self._staging.parents))
        try:
            for folder in reversed(missing):
                with suppress(FileExistsError):
                    folder.mkdir()
                    share(folder, folder.parent.stat())
            self._staging.mkdir(exist_ok=True)
            if self._is_table:
                share(self._staging, self._staging.parent.stat())
            return (self._staging / f"{MADE}{len(missing)}").touch()
        except OSError as error:
            if error.errno == errno.ENOENT and not self._staging.parents[len(missing)].exists():
                return self.open()  # another job's clean-up took an empty folder from above it
            for folder in self._staging, *missing:
                with suppress(OSError):
                    folder.rmdir()
            raise

    def stage(self, file: Path, name: str) -> None:
        shutil.move(file, self._staging / name, shutil.copyfile)
        if self._is_table:
            share(self._staging / name, self._staging.stat())
        _sync(self._staging / name)

    def prepare(self, plan: str, paths: dict[str, str], receipt: bytes) -> None:
        self._require_empty()
        try:
            if not (self._staging / plan).exists():
                self._arrange(draft := self._staging / f"{plan}-draft", paths, receipt)
                draft.rename(self._staging / plan)
        except OSError:
            if not (self._staging / plan).exists():
                raise
        self.sync()

    def sync(self) -> None:
        _sync(self._staging)
        for folder in self._staging.parents[: self._made(self._staging) + 1]:
            _sync(folder)

    def place(self, plan: str) -> None:
        tree, withdrawn = self._staging / plan, self._staging / f"{plan}-withdrawn"
        refusal = _occupied(self._path)
        try:
            tree.rename(self._path)
        except OSError as error:
            if error.errno not in (errno.ENOTEMPTY, errno.EEXIST, errno.ENOTDIR, errno.ENOENT):
                refusal = Refused(f"cannot write to {self._path}: {error.strerror}")
            with suppress(FileNotFoundError):
                tree.rename(withdrawn)  # only one of the two renames can ever succeed
            if withdrawn.exists():
                raise refusal from None
            raise
        _sync(self._path.parent)
        (self._staging / PLACED).touch()

    def was_placed(self) -> bool:
        return (self._staging / PLACED).exists()

    def close(self) -> None:
        closed = Path(f"{self._staging}-closed")
        with suppress(FileNotFoundError, NotADirectoryError):
            self._staging.rename(closed)  # or a late commit could take a half-deleted folder
        if closed.exists():
            made = self._made(closed)
            shutil.rmtree(closed)
            with suppress(OSError):  # they stay if they have come to hold anything
                for folder in closed.parents[:made]:
                    folder.rmdir()

    def _arrange(self, tree: Path, paths: dict[str, str], receipt: bytes) -> None:
        model = (self._path if self._path.exists() else self._path.parent).stat()
        inner = {tree / folder for path in paths.values() for folder in Path(path).parents}
        for folder in (folders := sorted({tree, *inner})):
            folder.mkdir(exist_ok=True)  # and not its parents, which would open the staging again
        (draft := self._staging / os.urandom(8).hex()).write_bytes(receipt)
        _sync(draft)
        for name, path in (paths | {draft.name: SUCCESS}).items():
            with suppress(FileNotFoundError):
                (self._staging / name).rename(tree / path)
            share(tree / path, model)
        for folder in folders:
            share(folder, model)
            _sync(folder)

    def _require_empty(self) -> None:
        if self._path.is_file() or self._path.is_symlink() or any(self._path.glob("*")):
            raise _occupied(self._path)

    @staticmethod
    def _made(staging: Path) -> int:
        """How many of the folders above it were made for it."""
        return max((int(f.name.removeprefix(MADE)) for f in staging.glob(f"{MADE}*")), default=0)


def share(path: Path, folder: os.stat_result) -> None:
    """Open it to those who may use that folder, as a node's own files are for its account alone."""
    mode, is_folder = stat.S_IMODE(folder.st_mode) | 0o700, stat.S_ISDIR(path.stat().st_mode)
    if mode & stat.S_ISVTX:  # where others may add files, but not change one another's
        mode &= 0o2755
    for owner in folder.st_uid, -1:
        with suppress(OSError):  # only root gives files away, and some mounts have no owners
            os.chown(path, owner, folder.st_gid)
    if path.stat().st_gid != folder.st_gid:
        mode = mode & 0o707 | (mode & 0o007) << 3
    with suppress(OSError):
        path.chmod(mode if is_folder else mode & 0o644)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class Bucket:
    """S3 has no rename. So the destination is claimed by a conditional write, the files are copied
    there, and `_SUCCESS` comes last. With no staging, a late attempt can copy nothing."""

    def __init__(self, destination: Destination) -> None:
        self._path, self._staging = destination.path, destination.staging
        self._token = destination.token.encode()
        self._open, self._placed = f"{self._staging}/open", f"{self._staging}/{PLACED}"
        self._claim = f"{self._path}/{CLAIM}"

    def success(self) -> bytes:
        return s3.contents(f"{self._path}/{SUCCESS}")

    def open(self) -> None:
        if self._held():
            raise _occupied(self._path)
        s3.put(self._open, self._token)

    def stage(self, file: Path, name: str) -> None:
        s3.put(url := f"{self._staging}/{name}", file.read_bytes())
        self._keep_if_open(url)

    def prepare(self, plan: str, paths: dict[str, str], receipt: bytes) -> None:
        for name, data in (plan, json.encode(paths)), (plan + SUCCESS, receipt):
            s3.put(url := f"{self._staging}/{name}", data)
            self._keep_if_open(url)
        s3.copy(self._open, url := f"{self._staging}/copied")  # while a refusal can fail the job
        self._keep_if_open(url)
        if self._held() - {self._claim} or s3.put_once(self._claim, self._token) != self._token:
            raise _occupied(self._path)
        self._keep_if_open(self._claim)

    def place(self, plan: str) -> None:
        paths = json.decode(s3.contents(f"{self._staging}/{plan}"), type=dict[str, str])
        sources = {f"{self._path}/{path}": f"{self._staging}/{n}" for n, path in paths.items()}
        _each(lambda url: s3.copy(sources[url], url), sorted(sources.keys() - self._held()))
        s3.copy(f"{self._staging}/{plan}{SUCCESS}", f"{self._path}/{SUCCESS}")
        s3.put(self._placed, self._token)
        self._keep_if_open(self._placed)

    def sync(self) -> None:
        pass

    def was_placed(self) -> bool:
        return self._is_own(self._placed)

    def close(self) -> None:
        s3.delete(self._open)
        if self._is_own(self._claim) and self._held() == {self._claim}:
            s3.delete(self._claim)
        _each(s3.delete, (url for url, _, _ in s3.walk(self._staging)))

    def _is_own(self, url: str) -> bool:
        with suppress(FileNotFoundError):
            return s3.contents(url) == self._token
        return False

    def _held(self) -> set[str]:
        return {url for url, size, _ in s3.walk(self._path) if size}

    def _keep_if_open(self, url: str) -> None:
        try:
            s3.describe(self._open)
        except FileNotFoundError:
            s3.delete(url)
            raise


def _each(request: Callable[[str], None], names: Iterable[str]) -> None:
    with ThreadPoolExecutor(REQUESTS) as threads:
        list(threads.map(request, names))
