"""A worker's part in keeping the folders of written tables: see `model.table_files`.

Only these calls load pyiceberg, which is an extra.
"""

import os
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, json

from foresum.model.catalog.purge import CheckVolumes
from foresum.model.errors import TableError, Unavailable
from foresum.model.table_files import ListFolder, Snapshot, SweepFolder
from foresum.model.unload import AddSnapshot, Destination
from foresum.system import drafted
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


def list_folder(order: ListFolder) -> list[str]:
    def refuse(error: OSError) -> None:
        if not isinstance(error, FileNotFoundError):
            raise error

    if check_volumes(CheckVolumes({order.path: {order.volume}}, [])):
        raise Unavailable(
            f"the volume of {order.path} is not mounted. If it was replaced, leave an empty "
            "folder at that path, once no table has its files there"
        )
    with using(Destination(order.path, is_table=True)):
        if s3.is_url(order.path):
            return [url for url, _, _ in s3.walk(order.path)]
        walk = os.walk(order.path, onerror=refuse)
        return [f"{folder}/{name}" for folder, _, names in walk for name in names]


def sweep_folder(order: SweepFolder) -> float | None:
    from foresum.unload import iceberg

    note, last, ages = f"{order.path}/{LITTER}", "", dict[str, float]()
    with using(Destination(order.path, is_table=True)):
        needed = {path for each in order.metadata for path in iceberg.files_of(each)}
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
    return order.seconds - max(left.values()) if left else None


def _delete(path: str, folder: str) -> None:
    if s3.is_url(path):
        return s3.delete(path)
    Path(path).unlink(missing_ok=True)
    with suppress(OSError):  # they stay if they hold anything
        for above in dict.fromkeys((Path(path).parent, Path(folder))):
            above.rmdir()
    return None
