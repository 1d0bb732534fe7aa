"""The current snapshot of an Iceberg table, through pyiceberg.

Its metadata is read as chunks are, with this worker's own credentials. A manifest never changes, so
a commit costs only the manifests that it adds.
"""

import io
import re
import threading
from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, wait
from functools import cache
from typing import Any, NoReturn

from cachetools import LRUCache, cached
from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.io import PY_IO_IMPL, FileIO, InputFile
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import DataFileContent, FileFormat, ManifestFile
from pyiceberg.schema import index_by_id
from pyiceberg.serializers import NOOP_COMPRESSOR, FromByteStream, GzipCompressor
from pyiceberg.table.name_mapping import MappedField
from pyiceberg.transforms import IdentityTransform

from foresum.model.errors import TableError, Unavailable
from foresum.model.table import PartitionValues
from foresum.tables import s3
from foresum.tables.lakes.commit import (
    Commit,
    Declared,
    contents,
    deletes,
    located,
    partition_texts,
    unsupported,
)

KEPT_ENTRIES = 200_000
CATALOG_STALLS = 3
"""A catalog is given so many times as long to answer as S3 is."""
COMPACT = "Apply them with rewrite_data_files, and then rewrite_position_delete_files"
HINT = "version-hint.text"
GZIPPED = re.compile(r"\.(gz|gzip)\.metadata\.json$|\.gz$")
NAME_IT = "Name it in its catalog, as iceberg://CATALOG/NAMESPACE.TABLE, or name one metadata file"
Entry = tuple[str, tuple[Any, ...]]
"""A data file's path, and its partition."""
_calls: dict[tuple[str, str], set[Future[str]]] = defaultdict(set)
"""By catalog and table, those that have no reply yet."""


def current(catalog: str, table: str) -> str:
    """The metadata file that a catalog has committed.

    pyiceberg waits for a reply for ever. So a call is left behind if it is late, and the next is
    given longer, lest their threads pile up.
    """

    def ask() -> None:
        try:
            reply.set_result(_catalog(catalog).load_table(table).metadata_location)
        except Exception as error:
            reply.set_exception(error)

    reply, calls = Future[str](), _calls[catalog, table]
    calls.add(reply)
    reply.add_done_callback(calls.discard)
    seconds = CATALOG_STALLS * s3.STALL_SECONDS * len(calls)
    threading.Thread(target=ask, daemon=True).start()
    if not wait([reply], seconds).done:
        raise Unavailable(f"its catalog gave no answer in {seconds:.0f} s")
    return located(reply.result())


@cache
def _catalog(name: str) -> Catalog:
    """Left to itself, it would read metadata with credentials and an endpoint of its own."""
    return load_catalog(name, **{PY_IO_IMPL: f"{__name__}.{_Files.__name__}"})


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
    if len({_metadata(paths[name]).table_uuid for name in witnesses}) > 1:
        raise TableError(f"its folder has the metadata of two tables. {NAME_IT}")
    commit, newest = read(paths[found[0]]), max(paths, key=numbers.__getitem__)
    if numbers[newest] == numbers[found[0]]:
        return commit
    return commit._replace(
        doubt=f"{newest} is later than the file that {HINT} names, and may have been committed. "
        f"{NAME_IT}"
    )


def read(path: str) -> Commit:
    metadata = _metadata(path)
    schema, snapshot = metadata.schema(), metadata.current_snapshot()
    manifests = [(m, _entries(m)) for m in snapshot.manifests(_Files())] if snapshot else []
    for field in index_by_id(schema).values():
        if field.initial_default is not None:
            raise unsupported(f"a default value for the old rows of {field.name}")
    columns = schema_to_pyarrow(schema).empty_table()
    by_id = dict(zip((field.field_id for field in schema.fields), columns.schema, strict=True))
    files: list[tuple[str, PartitionValues]] = []
    for manifest, entries in manifests:
        spec = metadata.specs()[manifest.partition_spec_id]
        keys = [
            partition_texts(by_id[field.source_id], [values[n] for _, values in entries])
            for n, field in enumerate(spec.fields)
            if isinstance(field.transform, IdentityTransform) and field.source_id in by_id
        ]
        files += [(entry[0], tuple(values)) for entry, *values in zip(entries, *keys, strict=True)]
    aliases = dict(_aliases(metadata.name_mapping() or (), ""))
    return Commit(Declared(columns, True, aliases), files, located(metadata.location))


def _metadata(path: str) -> Any:
    codec = GzipCompressor() if GZIPPED.search(path) else NOOP_COMPRESSOR
    return FromByteStream.table_metadata(_File(path).open(), compression=codec)


@cached(
    LRUCache(KEPT_ENTRIES, lambda entries: len(entries) + 1),
    lambda manifest: (manifest.manifest_path, manifest.manifest_length),
    threading.Lock(),
)
def _entries(manifest: ManifestFile) -> list[Entry]:
    entries = []
    for file in (entry.data_file for entry in manifest.fetch_manifest_entry(_Files())):
        if file.content == DataFileContent.EQUALITY_DELETES:
            raise deletes("equality delete files", COMPACT)
        if file.content != DataFileContent.DATA:
            is_vector = file.file_format == FileFormat.PUFFIN
            raise deletes("deletion vectors" if is_vector else "position delete files", COMPACT)
        if file.file_format != FileFormat.PARQUET:
            raise TableError(f"it has {file.file_format.name} files, and only Parquet is read")
        values = tuple(file.partition[n] for n in range(len(file.partition)))
        entries.append((located(file.file_path), values))
    return entries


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


class _Files(FileIO):
    def new_input(self, location: str) -> InputFile:
        return _File(location)

    def new_output(self, location: object) -> NoReturn:
        raise PermissionError(f"{location} may only be read")

    delete = new_output
