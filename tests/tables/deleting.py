"""Deletes rows and renames columns of lakes as Spark and Athena do, which the libraries cannot."""

import json
import struct
import uuid
import zlib
from itertools import count
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, Schema
from pyiceberg import manifest
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate
from pyroaring import BitMap64

from tests.tables.rig import write
from tests.tables.test_lakes import catalog_in, hinted, protocol


def framed_vector(rows):
    data = struct.pack("<i", 1681511377) + BitMap64(rows).serialize()
    return struct.pack(">I", len(data)) + data + struct.pack(">I", zlib.crc32(data))


def with_ids(rows, ids):
    fields = zip(rows.schema, ids, strict=True)
    return rows.cast(pa.schema(f.with_metadata({"PARQUET:field_id": str(n)}) for f, n in fields))


class Delta:
    """It has deletion vectors and column mapping. Its files are known by number."""

    def __init__(self, folder, schema, mode):
        self.source, self.files, self._mode, self._version = folder, [], mode, 0
        self.names, self._schema = schema.names, schema
        self._commit(protocol("deletionVectors", "columnMapping", "timestampNtz"), self._metadata())

    def truth(self):
        rows = pa.table(DeltaTable(self.source).scan())
        schema = pa.schema(zip(self.names, self._schema.types, strict=True))
        return pa.table(rows.to_pydict(), schema)

    def append(self, rows, **options):
        ids = range(1, len(self.names) + 1)
        rows = with_ids(rows.rename_columns([f"col-{id}" for id in ids]), ids)
        path = write(self.source / f"{len(self.files)}.parquet", rows, **options)
        file = {"path": path.name, "partitionValues": {}, "size": path.stat().st_size}
        file |= {
            "modificationTime": 0,
            "dataChange": True,
            "stats": f'{{"numRecords":{len(rows)}}}',
        }
        self.files.append((file, set()))
        self._commit({"add": file})

    def delete(self, by_file):
        actions = []
        for number, rows in by_file.items():
            file, deleted = self.files[number]
            actions.append({"remove": dict(file)})
            deleted.update(rows)
            path = self.source / f"{uuid.uuid4()}.bin"
            path.write_bytes(b"\1" + (data := framed_vector(deleted)))
            place = {"storageType": "p", "pathOrInlineDv": path.as_uri(), "offset": 1}
            counts = {"sizeInBytes": len(data) - 8, "cardinality": len(deleted)}
            file["deletionVector"] = place | counts
            actions.append({"add": file})
        self._commit(*actions)

    def rename(self, names):
        self.names = [names.get(name, name) for name in self.names]
        self._commit(self._metadata())

    def _metadata(self):
        """The files give a struct's fields no ids, so a table with one must be mapped by name."""

        def stored_as(name):
            return {"delta.columnMapping.id": next(ids), "delta.columnMapping.physicalName": name}

        fields, ids = json.loads(Schema.from_arrow(self._schema).to_json())["fields"], count(1)
        for number, (field, name) in enumerate(zip(fields, self.names, strict=True), 1):
            field |= {"name": name, "metadata": stored_as(f"col-{number}")}
        for kind in (field["type"] for field in fields if isinstance(field["type"], dict)):
            for inner in kind.get("fields", []):
                inner["metadata"] = stored_as(inner["name"])
        settings = {"mode": self._mode, "maxColumnId": str(next(ids))}
        metadata = {
            "id": str(uuid.UUID(int=1)),
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json.dumps({"type": "struct", "fields": fields}),
            "partitionColumns": [],
            "configuration": {f"delta.columnMapping.{k}": v for k, v in settings.items()},
        }
        return {"metaData": metadata}

    def _commit(self, *actions):
        (log := self.source / "_delta_log").mkdir(parents=True, exist_ok=True)
        (draft := self.source / ".draft").write_text("\n".join(map(json.dumps, actions)))
        draft.rename(log / f"{self._version:020}.json")
        self._version += 1


class Iceberg:
    """Each delete writes one file of positions, or one Puffin file of vectors."""

    def __init__(self, folder, schema, mode):
        folder.mkdir(exist_ok=True)
        self._table, self._mode = catalog_in(folder).create_table("n.t", schema), mode
        self.source, self.files = Path(hinted(self._table).removeprefix("file://")), []
        self._manifests = {}

    @property
    def names(self):
        return self._table.schema().column_names

    def truth(self):
        return self._table.scan().to_arrow()

    def append(self, rows, **options):
        rows = with_ids(rows.rename_columns(self.names), range(1, rows.num_columns + 1))
        path = write(self.source / f"data/{len(self.files)}.parquet", rows, **options)
        self.files.append((path.as_uri(), set()))
        self._commit([self._file(path, 0, len(rows))])

    def delete(self, by_file):
        path = self.source / f"data/{uuid.uuid4()}.{self._mode}"
        if self._mode == "parquet":
            pairs = [(self.files[n][0], row) for n, rows in by_file.items() for row in rows]
            rows = pa.table(list(zip(*sorted(pairs), strict=True)), ["file_path", "pos"])
            pq.write_table(with_ids(rows, [2147483546, 2147483545]), path)
            return self._commit([self._file(path, 1, len(rows))])
        data, blobs, files = b"PFA1", [], []
        for number, rows in by_file.items():
            url, deleted = self.files[number]
            deleted.update(rows)
            offset, vector = len(data), framed_vector(deleted)
            data += vector
            blob = {"type": "deletion-vector-v1", "fields": [], "offset": offset}
            blob |= {"length": len(vector), "snapshot-id": -1, "sequence-number": -1}
            facts = {"referenced-data-file": url, "cardinality": str(len(deleted))}
            blobs.append(blob | {"properties": facts})
            place = {"content_offset": offset, "content_size_in_bytes": len(vector)}
            files.append((len(deleted), place | {"referenced_data_file": url}))
        footer = json.dumps({"blobs": blobs}).encode()
        path.write_bytes(data + b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1")
        return self._commit([self._file(path, 1, count, **place) for count, place in files])

    def rename(self, names):
        with self._table.update_schema() as schema:
            for old, new in names.items():
                schema.rename_column(old, new)
        hinted(self._table)

    def _file(self, path, content, rows, **more):
        return manifest.DataFile.from_args(
            _table_format_version=3,
            content=manifest.DataFileContent(content),
            file_path=path.as_uri(),
            file_format=manifest.FileFormat(path.suffix[1:].upper()),
            partition=manifest.Record(),
            record_count=rows,
            file_size_in_bytes=path.stat().st_size,
            **more,
        )

    def _commit(self, files):
        """Each file has a manifest to itself, so that a vector's can take the place of the last."""
        table, kept = self._table, self._manifests
        number, before = table.metadata.last_sequence_number + 1, table.current_snapshot()
        old = {m.manifest_path: m for m in before.manifests(table.io)} if before else {}
        kept |= {key: old[each.manifest_path] for key, each in kept.items()}
        for file in files:
            is_vector = file.file_format == manifest.FileFormat.PUFFIN
            kept[f"vector of {file[-3]}" if is_vector else file.file_path] = self._manifest(
                file, number
            )
        output = table.io.new_output(f"{table.location()}/metadata/snap-{number}.avro")
        with manifest.write_manifest_list(2, output, number, None, number, "null") as writer:
            writer.add_manifests(list(kept.values()))
        snapshot = Snapshot(
            snapshot_id=number,
            sequence_number=number,
            manifest_list=output.location,
            summary=Summary(Operation.OVERWRITE),
        )
        head = SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=number)
        table.catalog.commit_table(table, (), (AddSnapshotUpdate(snapshot=snapshot), head))
        hinted(table.refresh())

    def _manifest(self, file, number):
        table = self._table
        output = table.io.new_output(f"{table.location()}/metadata/{uuid.uuid4()}.avro")
        writer = manifest.write_manifest(2, table.spec(), table.schema(), output, number, "null")
        writer.content = lambda: manifest.ManifestContent(file.content)
        schema = writer._with_partition(3)
        writer.new_writer = lambda: AvroOutputFile(output, schema, "entry", schema, writer._meta)
        with writer:
            writer.add(
                manifest.ManifestEntry.from_args(status=1, snapshot_id=number, data_file=file)
            )
        return writer.to_manifest_file()


LAKES = {"name": Delta, "id": Delta, "parquet": Iceberg, "puffin": Iceberg}
"""By mode."""
