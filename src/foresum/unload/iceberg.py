"""Iceberg metadata for staged files, through pyiceberg.

Each version has one snapshot, and names the manifests of the last that it leaves as they are. So it
costs what it changes, and no file is needed for history's sake. Small manifests are merged in time.
"""

import secrets
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from uuid import uuid4

import pyarrow as pa
from msgspec import json
from pyiceberg import manifest as manifests
from pyiceberg.catalog import Catalog
from pyiceberg.io.pyarrow import PyArrowFile, schema_to_pyarrow
from pyiceberg.manifest import DataFile, ManifestEntry, ManifestEntryStatus, ManifestFile
from pyiceberg.partitioning import UNPARTITIONED_PARTITION_SPEC
from pyiceberg.table.metadata import TableMetadata, new_table_metadata
from pyiceberg.table.name_mapping import create_mapping_from_schema
from pyiceberg.table.refs import MAIN_BRANCH, SnapshotRef, SnapshotRefType
from pyiceberg.table.snapshots import Operation, Snapshot, SnapshotLogEntry, Summary
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.typedef import Record

from foresum.model import table_files
from foresum.model.errors import TableError
from foresum.model.table import Column
from foresum.model.unload import AddSnapshot, StagedFile
from foresum.tables.lakes.iceberg import LogFiles
from foresum.tables.lakes.iceberg_metadata import read_metadata
from foresum.tables.stores.downloads import SmallThreads
from foresum.unload.iceberg_files import footer_of, named_ids, statistics
from foresum.unload.stores import Store

MERGED_AT_ONCE, TIER_BITS = 16, 4


def add_snapshot(order: AddSnapshot, store: Store) -> table_files.Snapshot:
    folder = order.destination.path
    base, columns = _base_of(order)
    id, number = secrets.randbits(63), base.next_sequence_number()
    kept, entries = _without(_manifests(base), set(order.removed))
    for manifest in (merged := _crowded(kept)):
        entries += map(_as_existing, _entries(manifest))
    kept = [manifest for manifest in kept if manifest not in merged]
    staged = {folder: order.added} | order.beside
    added = {f"{place}/{f.name}": f for place, files in staged.items() for f in files if f.rows}
    ids = list(named_ids(schema_to_pyarrow(base.schema())))
    with SmallThreads() as threads:
        entries += threads.map(lambda path: _entry(id, path, added[path], ids), added)
    with TemporaryDirectory() as scratch:
        draft = Path(scratch, "draft")

        def output(name: str) -> PyArrowFile:
            return PyArrowFile(f"{folder}/{name}", str(draft), pa.fs.LocalFileSystem())

        if entries:
            facts = base.spec(), base.schema(), output(name := f"{id}.avro"), id
            with manifests.write_manifest(2, *facts, "deflate") as writer:
                for entry in entries:
                    writer.add_entry(entry)
            kept.append(writer.to_manifest_file())
            store.stage(draft, name)
            draft.unlink(missing_ok=True)
        listing = output(name := f"snap-{id}.avro")
        with manifests.write_manifest_list(2, listing, id, None, number, "deflate") as lister:
            lister.add_manifests(kept)
        store.stage(draft, name)
        kind = Operation.OVERWRITE if order.removed else Operation.APPEND
        summary = Summary(kind, **_totals(kept))
        draft.write_text(_with_only(base, id, number, listing.location, summary).model_dump_json())
        store.stage(draft, name := f"{number:05}-{id}.metadata.json")
    store.sync()
    return table_files.Snapshot(f"{folder}/{name}", columns)


def files_of(path: str) -> Iterator[str]:
    """All that a version needs."""
    metadata = read_metadata(path)
    yield from (path, metadata.current_snapshot().manifest_list)
    for manifest in _manifests(metadata):
        yield manifest.manifest_path
        yield from (entry.data_file.file_path for entry in _entries(manifest))


def _base_of(order: AddSnapshot) -> tuple[TableMetadata, list[Column]]:
    folder = order.destination.path
    location = folder.rpartition("/")[0]
    if order.is_whole:
        anew = {"location": location, "table_uuid": uuid4(), "current_snapshot_id": None}
        return read_metadata(order.base).model_copy(update=anew), []
    footer, schema = footer_of(f"{folder}/{order.added[0].name}")
    columns = json.decode(footer.metadata[table_files.COLUMNS.encode()], type=list[Column])
    return read_metadata(order.base) if order.base else _blank(schema, location), columns


def _blank(schema: pa.Schema, location: str) -> TableMetadata:
    """It maps names too, as a worker of an earlier release writes files with no ids."""
    fields = Catalog._convert_schema_if_needed(schema.remove_metadata())
    blank = new_table_metadata(fields, UNPARTITIONED_PARTITION_SPEC, UNSORTED_SORT_ORDER, location)
    mapping = create_mapping_from_schema(blank.schema()).model_dump_json()
    return blank.model_copy(update={"properties": {"schema.name-mapping.default": mapping}})


def _manifests(metadata: TableMetadata) -> list[ManifestFile]:
    snapshot = metadata.current_snapshot()
    return snapshot.manifests(LogFiles()) if snapshot else []


def _entries(manifest: ManifestFile) -> list[ManifestEntry]:
    return manifest.fetch_manifest_entry(LogFiles())


def _without(
    parts: list[ManifestFile], removed: set[str]
) -> tuple[list[ManifestFile], list[ManifestEntry]]:
    """The manifests that list none of these files, and what is left of the others."""
    kept, left = list[ManifestFile](), list[ManifestEntry]()
    for manifest in parts:
        entries = _entries(manifest) if removed else []
        if not (found := removed.intersection(e.data_file.file_path for e in entries)):
            kept.append(manifest)
            continue
        removed = removed - found
        left += (entry for entry in entries if entry.data_file.file_path not in found)
    if removed:
        raise TableError(f"the table's metadata does not list {min(removed)}")
    return kept, list(map(_as_existing, left))


def _crowded(parts: list[ManifestFile]) -> list[ManifestFile]:
    """Those of one order of size, if there are many. Each file is so rewritten only a few times."""
    tiers = defaultdict[int, list[ManifestFile]](list)
    for manifest in parts:
        count = (manifest.added_files_count or 0) + (manifest.existing_files_count or 0)
        tiers[count.bit_length() // TIER_BITS].append(manifest)
    return next((tier for tier in tiers.values() if len(tier) >= MERGED_AT_ONCE), [])


def _as_existing(entry: ManifestEntry) -> ManifestEntry:
    entry.status = ManifestEntryStatus.EXISTING
    return entry


def _entry(
    snapshot: int, path: str, file: StagedFile, ids: list[tuple[str, bytes | None]]
) -> ManifestEntry:
    """`ids` are the table's."""
    footer, schema = footer_of(path)
    own = list(named_ids(schema))
    if own[0][1] is not None and own != ids:
        raise TableError(f"{path} does not have the table's columns")
    data = DataFile.from_args(
        content=manifests.DataFileContent.DATA,
        file_path=path,
        file_format=manifests.FileFormat.PARQUET,
        partition=Record(),
        record_count=file.rows,
        file_size_in_bytes=file.size,
        **statistics(footer),
    )
    return ManifestEntry.from_args(
        status=ManifestEntryStatus.ADDED, snapshot_id=snapshot, data_file=data
    )


def _totals(parts: list[ManifestFile]) -> dict[str, Any]:
    rows = sum((m.added_rows_count or 0) + (m.existing_rows_count or 0) for m in parts)
    files = sum((m.added_files_count or 0) + (m.existing_files_count or 0) for m in parts)
    nothing = dict.fromkeys(("delete-files", "position-deletes", "equality-deletes"), 0)
    counts = {"records": rows, "data-files": files} | nothing
    return {f"total-{name}": str(count) for name, count in counts.items()}


def _with_only(
    base: TableMetadata, id: int, number: int, listing: str, summary: Summary
) -> TableMetadata:
    now = max(int(time.time() * 1000), base.last_updated_ms)
    facts = {"snapshot_id": id, "sequence_number": number, "timestamp_ms": now}
    snapshot = Snapshot.model_validate(
        facts | {"manifest_list": listing, "summary": summary, "schema_id": 0}
    )
    branch = {"snapshot_id": id, "snapshot_ref_type": SnapshotRefType.BRANCH}
    return base.model_copy(
        update={
            "snapshots": [snapshot],
            "snapshot_log": [SnapshotLogEntry.model_validate(facts)],
            "current_snapshot_id": id,
            "refs": {MAIN_BRANCH: SnapshotRef.model_validate(branch)},
            "last_sequence_number": number,
            "last_updated_ms": now,
            "sort_orders": [UNSORTED_SORT_ORDER],
        }
    )
