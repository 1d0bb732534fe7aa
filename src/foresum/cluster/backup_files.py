"""The operator's side of keeping written tables' files in backups.

The files never change, so all the backups in one folder share one copy of each, in `foresum-files`
beside them. A backup lists the files that it has there, each with its digest. Workers copy and
check them. If they cannot reach that place, this process does, and the bytes pass a coordinator.

Nothing there is deleted unless the operator asks, as a backup that needs it may have been moved.
The backups of any other folder leave a note of that folder there, so that pruning asks them too.
"""

import asyncio
import fcntl
import os
import secrets
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Set
from contextlib import ExitStack, closing, contextmanager, suppress
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from foresum.blobs.versions import Versions
from foresum.cluster.any_coordinator import AnyCoordinator
from foresum.model.catalog.entry import TABLES, Entry
from foresum.model.codec import decode
from foresum.model.errors import Error, Unavailable
from foresum.model.messages.backup import Dumped
from foresum.model.messages.backup_files import (
    CheckFile,
    File,
    MoveTable,
    OpenFolder,
    ReadFile,
    SaveFile,
    StageFile,
)
from foresum.model.table import Table
from foresum.model.unload import Destination, StagedFile
from foresum.system import DRAFT, drafted, sync
from foresum.tables.stores import s3
from foresum.unload import copies
from foresum.unload.volumes import missing_mount

GetBlob = Callable[[str], Awaitable[bytes | memoryview]]

BESIDE, LOCK, NOTE = "foresum-files", "lock", "folder-"
LANES, OWN_FILES = 16, 2
"""So many files are under way at once, and so many of those are in this process."""
DIGEST_LENGTH = 32


class Written(NamedTuple):
    """A table that is stored as files."""

    name: str
    metadata: File
    rows: list[tuple[File, int]]

    @property
    def files(self) -> list[File]:
        return [self.metadata, *(file for file, _ in self.rows)]


async def written_tables(dumped: Dumped, get: GetBlob) -> list[Written]:
    tables, versions = list[Written](), Versions(get)
    for key, value in dumped.records.items():
        if key.startswith(TABLES) and (entry := decode(value, Entry)).folders and entry.table:
            table = await versions.load(entry.table, Table)
            files = [File(chunk.path, chunk=chunk) for chunk in table.chunks]
            rows = table.summaries["rows"].to_pylist() if files else []
            tables.append(
                Written(entry.name, File(entry.source), list(zip(files, rows, strict=True)))
            )
    return tables


def place_of(backup: Path, given: str) -> str:
    """A relative path is one from the backup's folder."""
    return given.rstrip("/") if s3.is_url(given) else str(backup.parent / given)


def copies_in(place: str) -> set[str]:
    return {name for name in _listed(place) if name.find("-") == DIGEST_LENGTH}


def _listed(place: str, start: str = "") -> set[str]:
    if s3.is_url(place):
        return {url.rpartition("/")[2] for url, *_ in s3.inside(place, start)}
    return {path.name for path in Path(place).glob(f"{start}*")}


def names_in(dumped: Dumped) -> set[str]:
    return {copies.copy_name(path, digest) for path, digest in dumped.files.items()}


def prune(place: str, needs_of: Callable[[Path], Set[str]]) -> int:
    """`needs_of` gives the copies that a folder's backups need."""
    needed = set(needs_of(home) if (home := _home_of(place)) else ())
    idle = set[str]()
    for name in _listed(place, NOTE):
        note = f"{place}/{name}"
        folder = os.fsdecode(s3.contents(note) if s3.is_url(note) else Path(note).read_bytes())
        if not Path(folder).is_dir() or missing_mount(folder):
            raise Error(
                f"nothing is pruned, as {folder} is not there, and its backups had files in "
                f"{place}. Put it back or, if they are gone for good, delete {note}"
            )
        needed |= (own := needs_of(Path(folder)))
        if not own:
            idle.add(name)
    for name in (spare := copies_in(place) - needed) | idle:
        s3.delete(f"{place}/{name}") if s3.is_url(place) else Path(place, name).unlink()
    return len(spare)


def _home_of(place: str) -> Path | None:
    """The folder whose own place it is. That needs no note, so the two can be moved together."""
    return Path(place).parent if Path(place).name == BESIDE and not s3.is_url(place) else None


def _note(place: str, folder: Path) -> None:
    path = os.fsencode(folder.resolve())
    note = f"{place}/{NOTE}{sha256(path).hexdigest()[:16]}"
    if s3.is_url(place):
        s3.put(note, path)
    elif folder != _home_of(place):
        with drafted(Path(note), durable=True) as draft:
            draft.write_bytes(path)


class Carrier:
    """Has a worker do what it can with the place of the copies, and does the rest itself."""

    def __init__(self, place: str) -> None:
        self.place, self._own = place, asyncio.Semaphore(OWN_FILES)

    async def check(self, cluster: AnyCoordinator, copy: File, proof: str = "") -> None:
        try:
            await cluster.call(CheckFile(copy, proof), type(None))
        except Error as error:
            self._require_folder(error)
            async with self._own:
                await asyncio.to_thread(copies.check_file, CheckFile(copy))

    async def save(self, cluster: AnyCoordinator, file: File, proof: str) -> str:
        try:
            return await cluster.call(SaveFile(file, self.place, proof), str)
        except Error as error:
            self._require_folder(error)
        async with self._own:
            data = await cluster.call(ReadFile(file), bytes)
            return await asyncio.to_thread(copies.save, file, data, self.place)

    async def stage(self, cluster: AnyCoordinator, order: StageFile) -> None:
        try:
            return await cluster.call(order, type(None))
        except Error as error:
            if not order.file.digest:  # it is the original
                raise
            self._require_folder(error)
        async with self._own:
            data = memoryview(await asyncio.to_thread(copies.read_file, ReadFile(order.file)))
            own = StageFile(order.file, order.destination, order.name, data)
            return await cluster.call(own, type(None))

    def copy_of(self, file: File, digest: str) -> File:
        return File(f"{self.place}/{copies.copy_name(file.path, digest)}", digest)

    def _require_folder(self, error: Error) -> None:
        if isinstance(error, Unavailable) or s3.is_url(self.place):
            raise error


class Saver:
    """One backup's. Another that shares the folder waits until this is closed."""

    def __init__(self, backup: Path, given: str) -> None:
        self.given, self._folder = given, backup.parent
        self._carrier = Carrier(place_of(backup, given))
        self._held, self._proof = ExitStack(), ""
        self._found: dict[str, list[str]] | None = None
        """By a file's name, the digests of the copies that were there already."""
        self._digests: dict[str, str] = {}

    @property
    def place(self) -> str:
        return self._carrier.place

    def open(self) -> None:
        if self._found is not None:
            return
        if not s3.is_url(self.place):
            self._proof = self._held.enter_context(_locked(Path(self.place)))
        _note(self.place, self._folder)
        self._found = {}
        for name in copies_in(self.place):
            digest, _, own = name.partition("-")
            self._found.setdefault(own, []).append(digest)

    def close(self) -> None:
        self._held.close()

    async def save(self, cluster: AnyCoordinator, tables: list[Written]) -> dict[str, str]:
        """Gives, by path, why it could not save some files."""
        if not (files := [f for t in tables for f in t.files if f.path not in self._digests]):
            return {}
        self.open()
        return await _each(cluster, files, self._save)

    def digests(self, tables: list[Written]) -> dict[str, str]:
        return {file.path: self._digests[file.path] for table in tables for file in table.files}

    async def _save(self, cluster: AnyCoordinator, file: File) -> None:
        """A disk may have damaged an earlier backup's copy. S3 looks after its own."""
        assert self._found is not None
        for digest in self._found.get(_name(file), ()):
            with suppress(Error):
                if not s3.is_url(self.place):
                    copy = self._carrier.copy_of(file, digest)
                    await self._carrier.check(cluster, copy, self._proof)
                self._digests[file.path] = digest
                return
        self._digests[file.path] = await self._carrier.save(cluster, file, self._proof)


class Loader:
    """One restore's. A file comes from the backup's copy or, failing that, from where it was."""

    def __init__(self, place: str, digests: Mapping[str, str]) -> None:
        self._carrier, self._digests = Carrier(place), digests
        self._sources: dict[str, File] = {}

    async def check(self, cluster: AnyCoordinator, tables: list[Written]) -> dict[str, str]:
        """Gives, by path, why it cannot have some files."""
        return await _each(cluster, [f for table in tables for f in table.files], self._find)

    async def load(self, cluster: AnyCoordinator, attempt: str, tables: list[Written]) -> None:
        opened: dict[str, Destination] = {}
        for table in tables:
            opened[table.name] = await cluster.call(OpenFolder(attempt, table.name), Destination)
        places = {file.path: opened[table.name] for table in tables for file in table.files}

        async def stage(lane: AnyCoordinator, file: File) -> None:
            order = StageFile(self._sources[file.path], places[file.path], _name(file))
            await self._carrier.stage(lane, order)

        if failures := await _each(cluster, [f for t in tables for f in t.files], stage):
            raise Error(f"the restore has not ended: {min(failures.values())}")
        for table in tables:
            files = [StagedFile(_name(f), "", n, f.chunk.size) for f, n in table.rows if f.chunk]
            move = MoveTable(attempt, table.name, opened[table.name], _name(table.metadata), files)
            await cluster.call(move, type(None))

    async def _find(self, cluster: AnyCoordinator, file: File) -> None:
        if (digest := self._digests.get(file.path)) is None:
            await cluster.call(CheckFile(file), type(None))
            self._sources[file.path] = file
            return
        try:
            await self._carrier.check(cluster, source := self._carrier.copy_of(file, digest))
        except Unavailable:
            raise
        except Error as error:
            try:
                await cluster.call(CheckFile(source := File(file.path, digest)), type(None))
            except Error:
                raise error from None
        self._sources[file.path] = source


def by_table(tables: Iterable[Written], failures: Mapping[str, str]) -> dict[str, list[str]]:
    found = {t.name: [failures[f.path] for f in t.files if f.path in failures] for t in tables}
    return {name: reasons for name, reasons in found.items() if reasons}


async def _each(
    cluster: AnyCoordinator,
    files: list[File],
    work: Callable[[AnyCoordinator, File], Awaitable[None]],
) -> dict[str, str]:
    """Gives, by path, why it failed. It raises at once if the cluster is away."""
    failures, due = dict[str, str](), iter(files)

    async def run_lane() -> None:
        with closing(cluster.another()) as lane:
            for file in due:
                try:
                    await work(lane, file)
                except Unavailable:
                    raise
                except Error as error:
                    failures[file.path] = str(error)

    try:
        async with asyncio.TaskGroup() as lanes:
            for _ in files[:LANES]:
                lanes.create_task(run_lane())
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None
    return failures


def _name(file: File) -> str:
    return file.path.rpartition("/")[2]


@contextmanager
def _locked(place: Path) -> Iterator[str]:
    """Gives a `CheckFile.proof`. The drafts that it finds are those of a killed backup."""
    place.mkdir(0o700, exist_ok=True)
    sync(place.parent)
    with (place / LOCK).open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for draft in place.glob(f".*{DRAFT}"):
            draft.unlink(missing_ok=True)
        (proof := place / f".{secrets.token_hex(8)}{DRAFT}").touch()
        try:
            yield str(proof)
        finally:
            proof.unlink(missing_ok=True)
