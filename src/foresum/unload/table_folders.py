"""A worker's part in keeping the folders of written tables: see `model.table_files`.

Only these calls load pyiceberg, which is an extra.
"""

import os
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, json

from foresum.model.catalog.purge import CheckVolumes
from foresum.model.errors import TableError, Unavailable
from foresum.model.table_files import ListFolder, MatchFiles, Snapshot, SweepFolder, Swept
from foresum.model.unload import AddSnapshot, Destination
from foresum.system import drafted, files_under
from foresum.tables.lakes.commit import contents
from foresum.tables.stores import s3
from foresum.unload.committing import using
from foresum.unload.volumes import check_volumes

LITTER = "litter.json"
"""The last sweep's id, and for how long each file has been needless. To lose it only puts off their
deletion."""


def add_snapshot(order: AddSnapshot) -> Snapshot:
    from foresum.unload import iceberg

    with using(order.destination) as store:
        if order.base and not s3.is_url(order.base) and not Path(order.base).exists():
            raise TableError(f"the table's metadata, {order.base}, is missing")
        return iceberg.add_snapshot(order, store)


def list_folder(order: ListFolder) -> dict[str, int]:
    if check_volumes(CheckVolumes({order.path: {order.volume}}, [])):
        raise Unavailable(
            f"the volume of {order.path} is not mounted. If it was replaced, leave an empty "
            "folder at that path, once no table has its files there"
        )
    with using(Destination(order.path, is_table=True)):
        if s3.is_url(order.path):
            return {url: size for url, size, _ in s3.walk(order.path)}
        return {p: status.st_size for p in files_under(order.path) if (status := _status(p))}


def match_files(order: MatchFiles) -> dict[str, list[str]]:
    from foresum.unload import iceberg

    had = {table: list(order.chunks.get(table, ())) for table in (*order.chunks, *order.metadata)}
    with using(Destination(order.path, is_table=True)):
        for table, source in order.metadata.items():
            with suppress(FileNotFoundError):  # its chunks are spared all the same
                had[table] += [source, *iceberg.files_of(source)]
        by_mark = {mark: path for path in order.files for mark in _marks(path)}
        found = {
            table: sorted({by_mark[m] for path in paths for m in _marks(path) if m in by_mark})
            for table, paths in had.items()
        }
    return {table: files for table, files in found.items() if files}


def _marks(path: str) -> list[object]:
    """Two paths of one file have one in common. A staging's name and a file's are both random."""
    status = _status(path) if path.startswith("/") else None
    own = [(status.st_dev, status.st_ino)] if status else []
    return [tuple(path.split("/")[-2:]), *own]


def _status(path: str) -> os.stat_result | None:
    with suppress(FileNotFoundError, NotADirectoryError):
        return Path(path).stat()
    return None


def sweep_folder(order: SweepFolder) -> Swept:
    from foresum.unload import iceberg

    note, last, ages = f"{order.path}/{LITTER}", "", dict[str, float]()
    with using(Destination(order.path, is_table=True)):
        needed = {path for each in order.metadata for path in iceberg.files_of(each)}
        spared = {
            table: {path for path in own if path not in needed}
            for table, own in order.others.items()
        }
        needed.update(*spared.values())
        with suppress(FileNotFoundError, DecodeError):
            last, ages = json.decode(contents(note), type=tuple[str, dict[str, float]])
        if last == order.after:
            ages = {path: age + order.elapsed for path, age in ages.items()}
        found = {path: ages.get(path, 0.0) for path in {*order.files} - needed - {note}}
        left = {path: age for path, age in found.items() if age < order.seconds}
        for path in (*found.keys() - left.keys(), *[note] * (not left)):
            _delete(path, order.path)
        if left and s3.is_url(note):
            s3.put(note, json.encode((order.id, left)))
        elif left:
            with drafted(Path(note)) as draft:
                draft.write_bytes(json.encode((order.id, left)))
    keepers = [t for t, own in spared.items() if any(path.endswith(".parquet") for path in own)]
    return Swept(order.seconds - max(left.values()) if left else None, keepers)


def _delete(path: str, folder: str) -> None:
    if s3.is_url(path):
        return s3.delete(path)
    Path(path).unlink(missing_ok=True)
    with suppress(OSError):  # they stay if they hold anything
        for above in dict.fromkeys((Path(path).parent, Path(folder))):
            above.rmdir()
    return None
