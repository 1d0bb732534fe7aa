"""The newest commit of a Delta Lake table, through deltalake."""

import base64
import json
import os
import re
import string
import uuid
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from foresum.model.errors import TableError
from foresum.model.table import Deletes
from foresum.tables.lakes.commit import (
    Commit,
    DataFile,
    Declared,
    contents,
    located,
    partition_texts,
    unsupported,
)
from foresum.tables.stores import s3

FEATURES = {
    *("timestampNtz", "typeWidening", "v2Checkpoint", "vacuumProtocolCheck"),
    *("columnMapping", "deletionVectors", "variantType", "variantShredding"),
}
"""What a protocol may ask of readers. The last two are refused if a column is a variant."""
FROM_Z85 = str.maketrans(
    f"{string.digits}{string.ascii_letters}.-:+=^!/*?&<>()[]{{}}@%$#",
    f"{string.digits}{string.ascii_letters.swapcase()}!#$%&()*+-;<=>?@^_`{{|}}~",
)
"""To the alphabet of Python's base 85."""
MAPPED_BY = b"delta.columnMapping.id", b"delta.columnMapping.physicalName"
WIDENED = re.compile(r"partition value .\d{4}-\d\d-\d\d. to timestamp_ntz")


def read(root: str) -> Commit:
    table = DeltaTable(root, storage_options=_options() if s3.is_url(root) else None)
    metadata, features = table.metadata(), set(table.protocol().reader_features or ())
    if unknown := sorted(f for f in features if f.removesuffix("-preview") not in FEATURES):
        raise unsupported(f"the reader feature {unknown[0]}")
    if re.search(r'[tT]ype":"variant"', table.schema().to_json()):
        raise unsupported("a column of the variantType")
    try:
        adds = pa.table(table.get_add_actions())
    except DeltaError as error:
        if not WIDENED.search(str(error)):
            raise
        adds = _adds_with_times_as_text(table, root)
    mapping: Any = metadata.configuration.get("delta.columnMapping.mode", "none").lower()
    if "columnMapping" not in features and table.protocol().min_reader_version != 2:
        mapping = "none"  # the setting counts only where the protocol allows for it
    columns = pa.schema(map(_canonical, pa.schema(table.schema().to_arrow()))).empty_table()
    paths = [_located(path, root) for path in adds["path"].to_pylist()]
    keys = [
        partition_texts(
            field, adds["partition"].combine_chunks().field(field.name).cast(field.type)
        )
        for field in map(columns.field, metadata.partition_columns if paths else ())
    ]
    has_vectors = "deletion_vector" in adds.column_names
    vectors = adds["deletion_vector"].to_pylist() if has_vectors else [None] * len(paths)
    if "deletionVectors" in features and paths and not has_vectors:
        raise TableError("this release of deltalake does not give the files' deletion vectors")
    files = [
        DataFile(path, tuple(values), (_deletes(vector, root),) if vector else ())
        for path, vector, *values in zip(paths, vectors, *keys, strict=True)
    ]
    return Commit(Declared(columns, mapping=mapping), files, root, table_id=str(metadata.id))


def _canonical(field: pa.Field) -> pa.Field:
    """With only the metadata that files are matched by, in one order, so that its digest repeats.

    deltalake gives a new order at each reading, and an identity column's mark moves at each commit.
    """
    kind, noted = field.type, field.metadata or {}
    if pa.types.is_struct(kind):
        kind = pa.struct(map(_canonical, kind))
    elif pa.types.is_map(kind):
        kind = pa.map_(_canonical(kind.key_field), _canonical(kind.item_field))
    elif pa.types.is_list(kind):
        kind = pa.list_(_canonical(kind.value_field))
    kept = {key: noted[key] for key in MAPPED_BY if key in noted}
    return pa.field(field.name, kind, field.nullable, kept or None)


def _located(url: str, root: str) -> str:
    return located(unquote(url)) if re.match(r"/|\w+:/", url) else f"{root}/{unquote(url)}"


def _deletes(vector: dict[str, Any], root: str) -> Deletes:
    """In a file, a vector's bytes lie between their length and their checksum."""
    kind, text, size = vector["storageType"], vector["pathOrInlineDv"], vector["sizeInBytes"]
    if kind == "i":
        return Deletes("", size, count=vector["cardinality"], inline=_from_z85(text)[:size])
    if kind == "u":
        name = f"deletion_vector_{uuid.UUID(bytes=_from_z85(text[-20:]))}.bin"
        path = "/".join(filter(None, [root, text[:-20], name]))
    else:
        path = _located(text, root)
    return Deletes(path, size + 8, vector["offset"] or 1, vector["cardinality"])


def _from_z85(text: str) -> bytes:
    return base64.b85decode(text.translate(FROM_Z85))


def _adds_with_times_as_text(table: DeltaTable, root: str) -> pa.Table:
    """deltalake cannot read the dates of a partition column that has been widened to a time. So it
    is given a copy of the log, with one more commit that calls such columns text."""
    own, schema = table.metadata(), json.loads(table.schema().to_json())
    for field in schema["fields"]:
        if field["name"] in own.partition_columns and field["type"] == "timestamp_ntz":
            field |= {"type": "string", "metadata": {}}
    changed = {
        "id": own.id,
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps(schema),
        "partitionColumns": own.partition_columns,
        "configuration": own.configuration,
    }
    with TemporaryDirectory() as copy:
        _copy_log(f"{root}/_delta_log", log := Path(copy, "_delta_log"), table.version())
        (log / f"{table.version() + 1:020}.json").write_text(json.dumps({"metaData": changed}))
        return pa.table(DeltaTable(copy).get_add_actions())


def _copy_log(folder: str, copy: Path, version: int) -> None:
    """What that version is made from: its last checkpoint, and the commits since."""
    if s3.is_url(folder):
        paths = [path for path, _, _ in s3.walk(folder)]
    else:
        paths = [str(path) for path in Path(folder).rglob("*") if path.is_file()]
    mark = f"{folder}/_last_checkpoint"
    first = json.loads(contents(mark))["version"] if mark in paths else 0
    first = first if first <= version else 0  # it may have been made since
    for path in paths:
        name = path.removeprefix(f"{folder}/")
        number = re.match(r"\d{20}(?=\.(json$|checkpoint\.))", name)
        if name.startswith("_sidecars/") or (number and first <= int(number[0]) <= version):
            (copy / name).parent.mkdir(parents=True, exist_ok=True)
            (copy / name).write_bytes(contents(path))


def _options() -> dict[str, str]:
    """With keys given, or told to do without, it never looks for credentials of its own."""
    endpoint, region, keys = s3.access()
    names = "aws_access_key_id", "aws_secret_access_key", "aws_session_token"
    options = dict(zip(names, keys, strict=True)) if keys[0] else {"aws_skip_signature": "true"}
    options |= {"aws_endpoint_url": endpoint, "aws_region": region, "allow_http": "true"}
    options |= {"timeout": f"{s3.STALL_SECONDS:.0f}s", "max_retries": "20"}
    options["retry_timeout"] = f"{s3.THROTTLED_SECONDS:.0f}s"
    if not (endpoint or "").startswith("http:"):
        options["certificate_path"] = os.environ.get("AWS_CA_BUNDLE", "")
    return {name: value for name, value in options.items() if value}
