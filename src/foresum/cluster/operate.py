"""An operator's actions on a running cluster's durable state. Each blocks until it is done.

They use the coordinators' node ports, so they need the configuration and its certificates.
A backup is a tar file of `blobs/<id>` and then `ledger.sha256`, the hash of `ledger.msgpack`, which
holds a `Dumped`. The files of written tables lie beside it: see `backup_files`.
"""

import asyncio
import hashlib
import io
import os
import secrets
import tarfile
from collections.abc import Iterator
from contextlib import closing, contextmanager, nullcontext
from pathlib import Path
from typing import BinaryIO

from msgspec import DecodeError
from msgspec.structs import replace

from foresum.blobs import blob_id, owner_of
from foresum.cluster import backup_files
from foresum.cluster.any_coordinator import SECONDS, AnyCoordinator
from foresum.cluster.backup_files import BESIDE, Loader, Saver, by_table, written_tables
from foresum.coordinator.backup import loading_order
from foresum.coordinator.files.remedies import in_brief
from foresum.coordinator.upgrade.backups import slimmed
from foresum.ledger import WriteOff
from foresum.ledger.base import MOST_RESTORED_MB
from foresum.model.codec import decode, encode
from foresum.model.config import Config
from foresum.model.errors import Error, NotFound, Unavailable
from foresum.model.messages.backup import (
    BeginRestore,
    Dump,
    Dumped,
    EndRestore,
    LoadBlob,
    LoadRecords,
)
from foresum.model.messages.control import GetBlob
from foresum.system import drafted
from foresum.wire import Channel
from foresum.wire.tls import node_context

LEDGER, CHECKSUM = "ledger.msgpack", "ledger.sha256"
BATCH_RECORDS, BATCH_BYTES = 100, 1 << 19
"""Well inside what etcd takes in one commit."""


def backup(config: Config, path: Path, files: str | None = BESIDE) -> Dumped:
    """Write the tables and jobs as they stand at one moment. Jobs may go on running.

    `files` is the place for those of written tables. With None, it only names them.
    """
    saver = Saver(path, files) if files else None
    try:
        with (
            closing(saver) if saver else nullcontext(),
            drafted(path, durable=True) as draft,
            _named_once_whole(draft) as file,
            tarfile.open(fileobj=file, mode="w") as tar,
        ):
            return asyncio.run(_save(config, tar, saver))
    except OSError as error:
        raise Error(f"cannot write {path}: {error}") from error


def prune(path: Path, files: str = BESIDE) -> int:
    """Delete the copies of tables' files that no backup needs, in any folder that shares them."""
    try:
        with closing(saver := Saver(path, files)):
            if not backup_files.copies_in(saver.place):
                return 0
            saver.open()
            return backup_files.prune(saver.place, _needs_of)
    except OSError as error:
        raise Error(f"cannot prune the files of backups: {error}") from error


def _needs_of(folder: Path) -> set[str]:
    return set[str]().union(*map(_copies_for, folder.iterdir()))


def _copies_for(path: Path) -> set[str]:
    """None, if it is some other file. A backup that cannot be read might need any."""
    if not (path.is_file() and tarfile.is_tarfile(path)):
        return set()
    with _opened(path) as tar:
        first = tar.firstmember  # type: ignore[attr-defined]
        if not (first and first.name.startswith(("blobs/", "ledger."))):
            return set()
        return backup_files.names_in(_Archive(tar).ledger())


@contextmanager
def _named_once_whole(path: Path) -> Iterator[BinaryIO]:
    """So that no kill can leave users' data in a hidden file. NFS has no files without names."""
    try:
        number = os.open(path.parent, os.O_TMPFILE | os.O_WRONLY, 0o600)
    except OSError:
        number = os.open(path, os.O_CREAT | os.O_WRONLY, 0o600)
    with os.fdopen(number, "wb") as file:
        yield file
        file.flush()
        os.fsync(number)
        if not path.exists():  # Python follows the link only if it is given a descriptor
            os.link(f"/proc/self/fd/{number}", path, src_dir_fd=number)


def restore(
    config: Config, path: Path, files: str | None = None, allow_missing: bool = False
) -> Dumped:
    """Load a backup into an empty cluster of any size. Until one restore ends, it stays closed.

    `files` is the place of written tables' files, if that has been moved. Those that the backup
    only names may be missing, and so may any with `allow_missing`: see `Dumped.missing`.
    """
    with _opened(path) as tar:
        return asyncio.run(_load(config, tar, path, files, allow_missing))


@contextmanager
def _opened(path: Path) -> Iterator[tarfile.TarFile]:
    try:
        with tarfile.open(path) as tar:
            yield tar
    except (OSError, EOFError, KeyError, tarfile.TarError, DecodeError) as error:
        raise Error(f"{path} is not a whole Foresum backup: {error}") from error


def write_off(config: Config, name: str) -> list[str]:
    """Let the others start without a coordinator that is gone for good. Returns those told.

    Writes are lost if it and coordinators with old or empty disks make up a majority.
    """
    others = {member.name: member for member in config.coordinators}
    if others.pop(name, None) is None or not others:
        raise NotFound(f"{name} is not one of several coordinators in the configuration")

    async def tell(other: str) -> bool:
        channel = Channel(others[other].address, node_context(config.certificates, server=False))
        try:
            await channel.call(WriteOff(name), type(None), 5.0)
        except Unavailable:
            return False
        channel.close()
        return True

    if not (told := [other for other in others if asyncio.run(tell(other))]):
        raise Unavailable("no other coordinator answers. Start them first")
    return told


async def _save(config: Config, tar: tarfile.TarFile, saver: Saver | None = None) -> Dumped:
    def add(name: str, data: bytes) -> None:
        header = tarfile.TarInfo(name)
        header.size = len(data)
        tar.addfile(header, io.BytesIO(data))

    saved, lost = set[str](), set[str]()
    doubted = ""
    with closing(AnyCoordinator(config)) as cluster:
        dumped = await _dump(cluster, saver)
        while unsaved := _unsaved(dumped, saved | lost.intersection(dumped.derived)):
            for id in unsaved:
                try:
                    seconds = SECONDS if id == doubted else 0.0
                    add(f"blobs/{id}", await cluster.call(GetBlob(id), bytes, seconds))
                    saved.add(id)
                except (NotFound, Unavailable) as error:  # it may be swept, so take a later moment
                    dumped = await _dump(cluster, saver)
                    if id == doubted and id in dumped.blobs:
                        if isinstance(error, Unavailable) or id not in dumped.derived:
                            raise
                        lost.add(id)
                    doubted = id
                    break
    kept = [id for id in dumped.blobs if id in saved]
    dumped = replace(dumped, blobs=kept, derived=[], lost=_unsaved(dumped, saved))
    add(CHECKSUM, _checksum(ledger := encode(dumped)))
    add(LEDGER, ledger)
    return dumped


async def _dump(cluster: AnyCoordinator, saver: Saver | None) -> Dumped:
    """A moment whose files are saved. One that fails may have been swept, so it takes a later."""
    doubted, turn = set[str](), asyncio.Lock()

    async def get(id: str) -> bytes:
        async with turn:
            return await cluster.call(GetBlob(id), bytes)

    while True:
        dumped = await cluster.call(Dump(), Dumped)
        if saver is None:
            return dumped
        try:
            tables = await written_tables(dumped, get)
        except NotFound as error:
            if str(error) in doubted:
                raise
            doubted.add(str(error))
            continue
        if not (failures := await saver.save(cluster, tables)):
            return replace(dumped, files=saver.digests(tables), files_place=saver.given)
        if lasting := {path: failures[path] for path in doubted & failures.keys()}:
            raise Error(
                f"cannot save the files of {_told(by_table(tables, lasting))}. Put that right, or "
                "drop the table. With --no-files, a backup only names tables' files"
            )
        doubted |= failures.keys()


def _told(missing: dict[str, list[str]]) -> str:
    return "; ".join(f"{name} ({in_brief(why, '; ')})" for name, why in sorted(missing.items()))


def _unsaved(dumped: Dumped, saved: set[str]) -> list[str]:
    return [id for id in dumped.blobs if id not in saved]


def _checksum(data: bytes) -> bytes:
    return hashlib.sha256(data).hexdigest().encode()


class _Archive:
    def __init__(self, tar: tarfile.TarFile) -> None:
        self._tar, self._members = tar, {member.name: member for member in tar}

    def blob(self, id: str) -> memoryview:
        if blob_id(data := self._read(f"blobs/{id}"), owner_of(id)) != id:
            raise Error(f"the backup is damaged: blobs/{id} does not match its hash")
        return memoryview(data)

    def ledger(self) -> Dumped:
        ledger = self._read(LEDGER)
        if CHECKSUM in self._members and self._read(CHECKSUM) != _checksum(ledger):
            raise Error(f"the backup is damaged: {LEDGER} does not match its hash")
        dumped = decode(ledger, Dumped)
        if dumped.format > Dumped({}, []).format:
            raise Error(f"the backup has format {dumped.format}, which needs another Foresum")
        if dumped.format >= 4 and CHECKSUM not in self._members:
            raise Error(f"the backup is damaged: it lacks {CHECKSUM}")
        return dumped

    def _read(self, name: str) -> bytes:
        file = self._tar.extractfile(self._members[name])
        return file.read() if file else b""


async def _load(
    config: Config, tar: tarfile.TarFile, path: Path, files: str | None, allow_missing: bool
) -> Dumped:
    archive = _Archive(tar)
    dumped, blob = archive.ledger(), archive.blob

    async def get(id: str) -> memoryview:
        return blob(id)

    records, attempt = loading_order(dumped, blob), secrets.token_hex(8)
    for key, value in records.items():
        if len(value) <= MOST_RESTORED_MB << 20 or len(config.coordinators) == 1:
            continue
        records[key] = slimmed(key, value)
        if len(records[key]) > MOST_RESTORED_MB << 20:
            raise Error(
                f"the backup's record {key} takes {len(value):,} bytes, and several coordinators "
                f"take {MOST_RESTORED_MB} MB. Restore it into one, delete that job or view, and "
                "back up again"
            )
    for id in dumped.blobs:  # the cluster is not touched until all is known to be whole
        blob(id)
    tables = await written_tables(dumped, get)
    place = backup_files.place_of(path.resolve(), files or dumped.files_place or BESIDE)
    with closing(AnyCoordinator(config)) as cluster:
        loader = Loader(place, dumped.files)
        if config.outputs:
            missing = by_table(tables, await loader.check(cluster, tables))
        else:
            missing = {table.name: ["the configuration has no `outputs`"] for table in tables}
        if missing and dumped.files and not allow_missing:
            raise Error(
                f"cannot restore the files of {_told(missing)}. Nothing has been changed. If "
                f"{place} has been moved, name it with --files. To restore all the rest, pass "
                "--allow-missing"
            )
        await cluster.call(BeginRestore(attempt), type(None))
        for id in dumped.blobs:
            if await cluster.call(LoadBlob(owner_of(id), blob(id)), str) != id:
                raise Error(f"blobs/{id} was damaged on its way")
        for number, batch in enumerate(_batches(records)):
            await cluster.call(LoadRecords(batch, attempt, number), type(None))
        await loader.load(cluster, attempt, [t for t in tables if t.name not in missing])
        await cluster.call(EndRestore(attempt), type(None))
    return replace(dumped, missing=missing)


def _batches(records: dict[str, bytes]) -> Iterator[dict[str, bytes]]:
    batch: dict[str, bytes] = {}
    for key, value in records.items():
        if len(batch) == BATCH_RECORDS or sum(map(len, [*batch.values(), value])) > BATCH_BYTES:
            yield batch
            batch = {}
        batch[key] = value
    yield batch
