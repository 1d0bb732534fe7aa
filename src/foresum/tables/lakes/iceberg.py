"""The current snapshot of an Iceberg table, through pyiceberg.

Its metadata is read as chunks are, with this worker's own credentials. A manifest never changes, so
a commit costs only the manifests that it adds.
"""

import io
import re
import threading
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple, NoReturn

import pyarrow as pa
from cachetools import LRUCache, cached
from msgspec.structs import replace
from pyiceberg import manifest as manifests
from pyiceberg.avro.file import AvroFile
from pyiceberg.io import FileIO, InputFile
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import DataFileContent, FileFormat, ManifestFile
from pyiceberg.schema import index_by_id, index_name_by_id
from pyiceberg.table.name_mapping import MappedField
from pyiceberg.transforms import IdentityTransform

from foresum.model.errors import TableError
from foresum.model.table import Deletes
from foresum.tables.lakes.commit import (
    AMBIGUOUS,
    Commit,
    DataFile,
    Declared,
    contents,
    deletes,
    located,
    partition_texts,
    unsupported,
)
from foresum.tables.lakes.deletes import listed_in
from foresum.tables.lakes.iceberg_metadata import read_metadata
from foresum.tables.stores.downloads import SmallThreads

KEPT_ENTRIES = 200_000
COMPACT = "Apply them with rewrite_data_files"
HINT = "version-hint.text"
NAME_IT = "Name it in its catalog, as iceberg://CATALOG/NAMESPACE.TABLE, or name one metadata file"
FILE_PATH = 2147483546
"""The id of the column in which a position delete file names its data files."""
ANY_FILE = "*"
"""The target of a position delete file, until it is matched to a data file."""
_PLACES = {field.name: n for n, field in enumerate(manifests.DATA_FILE_TYPE[3].fields)}


class Entry(NamedTuple):
    """A file that a manifest lists."""

    url: str
    sequence: int
    """Deletes apply only to the data files whose number is no higher."""
    partition: tuple[Any, ...] = ()
    deletes: Deletes | None = None
    """Of a delete file. Its `url` is then that of its data file, or empty if it has several."""
    snapshot: int | None = None
    """The one that added it."""


def read_folder(files: list[str]) -> Commit:
    """`files` are the metadata files in a table's folder, and its version hint if it has one.

    One named `v7` was committed by being given that name, and the hint may lag. One named
    `00007-...` may have been left by a write that failed, so it counts only if the hint names it.
    Nor does anything show that it failed, so one that is later than the hint's is a doubt.
    """
    paths = {path.rpartition("/")[2]: path for path in files}
    hint = _File(paths.pop(HINT)).open().read().decode().strip() if HINT in paths else ""
    numbers = {name: int(re.findall(r"\d+", name)[0]) for name in paths}
    if own := [name for name in paths if not re.match(r"v\d+\.", name)]:
        found = [name for name in own if hint in (name, name.removesuffix(".metadata.json"))]
        found = found or [name for name in own if hint.isdecimal() and numbers[name] == int(hint)]
    else:
        found = [name for name in paths if numbers[name] == max(numbers.values())]
        found = [name for name in found if not hint.isdecimal() or int(hint) <= numbers[name]]
    if len(found) != 1:
        raise TableError(f"its folder does not tell which metadata file is committed. {NAME_IT}")
    ends = min(numbers.values()), max(numbers.values())
    witnesses = {*found, *(name for name in paths if numbers[name] in ends)}
    if len({read_metadata(paths[name]).table_uuid for name in witnesses}) > 1:
        raise TableError(f"its folder has the metadata of two tables. {NAME_IT}")
    commit, newest = read(paths[found[0]]), max(paths, key=numbers.__getitem__)
    if numbers[newest] == numbers[found[0]]:
        return commit
    return commit._replace(
        doubt=f"{newest} is later than the file that {HINT} names, and may have been committed. "
        f"{NAME_IT}",
        rivals=frozenset(name for name in paths if numbers[name] > numbers[found[0]]),
    )


def read(path: str) -> Commit:
    metadata = read_metadata(path)
    schema, snapshot = metadata.schema(), metadata.current_snapshot()
    with SmallThreads() as threads:
        parts = snapshot.manifests(LogFiles()) if snapshot else []
        listed = list(threads.map(_entries, parts))
        marks = [entry for entries in listed for entry in entries if entry.deletes]
        marked = defaultdict[str, list[Entry]](list)
        shared = [mark for mark in marks if not mark.url]
        targets = dict(zip(shared, threads.map(_targets, shared), strict=True))
    for mark in marks:
        for url in targets.get(mark, [mark.url]):
            marked[url].append(mark)
    for field in index_by_id(schema).values():
        if field.initial_default is not None:
            raise unsupported(f"a default value for the old rows of {field.name}")
    columns = _no_rows(schema_to_pyarrow(schema))
    by_id = dict(zip((field.field_id for field in schema.fields), columns.schema, strict=True))
    files: list[DataFile] = []
    mapping = _mapping(metadata)
    reused = _reused(metadata, mapping)
    for manifest, everything in zip(parts, listed, strict=True):
        entries, keys = [entry for entry in everything if not entry.deletes], []
        for n, key in enumerate(metadata.specs()[manifest.partition_spec_id].fields):
            name = schema.find_column_name(key.source_id)
            if entries and name and isinstance(key.transform, IdentityTransform):
                given = [entry.partition[n] for entry in entries]
                if key.source_id in by_id:
                    keys.append(partition_texts(by_id[key.source_id], given))
                else:  # a struct's field, which the files must store
                    keys.append([(name, None if value is None else "") for value in given])
        files += [
            DataFile(
                located(entry.url),
                tuple(values),
                _deletes(entry, marked.get(entry.url, [])),
                reused.get(entry.snapshot, reused[None]) if reused[None] else None,
            )
            for entry, *values in zip(entries, *keys, strict=True)
        ]
    return Commit(Declared(columns, True, mapping), files, located(metadata.location))


def _no_rows(schema: pa.Schema) -> pa.Table:
    """`empty_table` cannot make a nested UUID."""
    return pa.Table.from_arrays([pa.nulls(0, field.type) for field in schema], schema=schema)


def _mapping(metadata: Any) -> dict[str, int]:
    """A rename to a name that another field has had takes it from that one in the mapping. A file
    with that name and no ids may then have either."""
    pairs = set(_aliases(metadata.name_mapping() or (), ""))
    names, owners = Counter(id for _, id in pairs), defaultdict[str, set[int]](set)
    for schema in metadata.schemas if pairs else ():
        for id, name in index_name_by_id(schema).items():
            owners[name.lower()].add(id)
    given = Counter(alias for alias, _ in pairs)
    return {
        alias: AMBIGUOUS if given[alias] > 1 or (names[id] > 1 and owners[alias] - {id}) else id
        for alias, id in _aliases(metadata.name_mapping() or (), "")
    }


def _reused(metadata: Any, mapping: dict[str, int]) -> dict[int | None, tuple[str, ...]]:
    """By snapshot, as `Logged.reused`. None stands for one that has expired.

    A new column takes its name in the mapping from any that had it. So a file with no ids has the
    new one only if that had the name when the file was added.
    """
    ids = {
        schema.schema_id: {name.lower(): id for id, name in index_name_by_id(schema).items()}
        for schema in (metadata.schemas if mapping else ())
    }
    taken = sorted(
        n for n, id in mapping.items() if any(own.get(n, id) < id for own in ids.values())
    )
    found: dict[int | None, tuple[str, ...]] = {None: tuple(taken)}
    for snapshot in metadata.snapshots if taken else ():
        then = ids.get(snapshot.schema_id, {})
        found[snapshot.snapshot_id] = tuple(n for n in taken if then.get(n) != mapping[n])
    return found


def _deletes(file: Entry, marks: list[Entry]) -> tuple[Deletes, ...]:
    """A vector holds all the earlier deletes of its file too."""
    found = {mark.deletes for mark in marks if mark.deletes and mark.sequence >= file.sequence}
    vectors = [each for each in found if not each.target]
    return tuple(sorted(vectors or (replace(each, target=file.url) for each in found)))


@cached(LRUCache(KEPT_ENTRIES, lambda urls: len(urls) + 1), lock=threading.Lock())
def _targets(mark: Entry) -> list[str]:
    """Only the data files that a delete file names become new chunks."""
    assert mark.deletes
    return list(listed_in(mark.deletes.path, mark.deletes.size))


@cached(
    LRUCache(KEPT_ENTRIES, lambda entries: len(entries) + 1),
    lambda manifest: (manifest.manifest_path, manifest.manifest_length, manifest.sequence_number),
    threading.Lock(),
)
def _entries(manifest: ManifestFile) -> list[Entry]:
    """pyiceberg's own call reads them as format 2, which does not say where a vector lies."""
    kinds: Any = {-1: manifests.ManifestEntry, 2: manifests.DataFile}
    enums: Any = {0: manifests.ManifestEntryStatus, 101: FileFormat, 134: DataFileContent}
    file, schema = _File(manifest.manifest_path), manifests.MANIFEST_ENTRY_SCHEMAS[3]
    try:
        with AvroFile[Any](file, schema, kinds, enums) as reader:
            entries = [e for e in reader if e.status != manifests.ManifestEntryStatus.DELETED]
    except (TypeError, ValueError, LookupError, EOFError) as error:
        raise TableError(f"its manifest {file.location} cannot be read: {error!r}") from error
    own = manifest.sequence_number  # which new entries inherit
    return [
        _entry(e.data_file, own if e.sequence_number is None else e.sequence_number)._replace(
            snapshot=manifest.added_snapshot_id if e.snapshot_id is None else e.snapshot_id
        )
        for e in entries
    ]


def _entry(file: manifests.DataFile, sequence: int) -> Entry:
    if file.content == DataFileContent.EQUALITY_DELETES:
        raise deletes("equality delete files", COMPACT)
    names = "referenced_data_file", "content_offset", "content_size_in_bytes"
    url, offset, size = (file[_PLACES[name]] for name in names)
    if file.content != DataFileContent.DATA and file.file_format == FileFormat.PUFFIN:
        if None in (url, offset, size):
            raise deletes("a deletion vector that does not say where it lies", COMPACT)
        return Entry(
            url, sequence, (), Deletes(located(file.file_path), size, offset, file.record_count)
        )
    if file.file_format != FileFormat.PARQUET:
        if file.content != DataFileContent.DATA:
            raise deletes(f"{file.file_format.name} delete files", COMPACT)
        raise TableError(f"it has {file.file_format.name} files, and only Parquet is read")
    if file.content == DataFileContent.DATA:
        values = tuple(file.partition[n] for n in range(len(file.partition)))
        return Entry(file.file_path, sequence, values)
    low, high = ((ends or {}).get(FILE_PATH) for ends in (file.lower_bounds, file.upper_bounds))
    url = url or (low.decode() if low and low == high else "")
    return Entry(
        url,
        sequence,
        (),
        Deletes(located(file.file_path), file.file_size_in_bytes, target=ANY_FILE),
    )


def _aliases(fields: Iterable[MappedField], parent: str) -> Iterator[tuple[str, int]]:
    for field in fields:
        for path in (f"{parent}{name.lower()}" for name in field.names):
            if field.field_id is not None:
                yield path, field.field_id
            yield from _aliases(field.fields, f"{path}.")


class _File(InputFile):
    def __len__(self) -> int:
        return len(self.open().getvalue())

    def exists(self) -> bool:
        return bool(len(self))

    def open(self, seekable: bool = True) -> io.BytesIO:
        return io.BytesIO(contents(located(self.location)))


class LogFiles(FileIO):
    def new_input(self, location: str) -> InputFile:
        return _File(location)

    def new_output(self, location: object) -> NoReturn:
        raise PermissionError(f"{location} may only be read")

    delete = new_output
