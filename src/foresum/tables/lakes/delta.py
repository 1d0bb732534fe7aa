"""The newest commit of a Delta Lake table, through deltalake."""

import json
import re
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.parse import unquote

import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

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

FEATURES = {
    *("timestampNtz", "typeWidening", "v2Checkpoint", "vacuumProtocolCheck"),
    *("columnMapping", "deletionVectors"),
}
"""What a protocol may ask of readers. The last two are refused where they are in use."""
WIDENED = re.compile(r"partition value .\d{4}-\d\d-\d\d. to timestamp_ntz")


def read(root: str) -> Commit:
    table = DeltaTable(root, storage_options=_options() if s3.is_url(root) else None)
    metadata, features = table.metadata(), set(table.protocol().reader_features or ())
    try:
        adds = pa.table(table.get_add_actions())
    except DeltaError as error:
        if not WIDENED.search(str(error)):
            raise
        adds = _adds_with_times_as_text(table, root)
    if "deletionVectors" in features and adds["deletion_vector"].null_count < len(adds):
        raise deletes("deletion vectors", "Remove them with REORG TABLE ... APPLY (PURGE)")
    if unknown := sorted(features - FEATURES):
        raise unsupported(f"the reader feature {unknown[0]}")
    if metadata.configuration.get("delta.columnMapping.mode", "none").lower() != "none":
        raise unsupported("column mapping")
    columns = pa.schema(table.schema().to_arrow()).empty_table()
    paths = [
        located(unquote(path)) if re.match(r"/|\w+:/", path) else f"{root}/{unquote(path)}"
        for path in adds["path"].to_pylist()
    ]
    keys = [
        partition_texts(
            field, adds["partition"].combine_chunks().field(field.name).cast(field.type)
        )
        for field in map(columns.field, metadata.partition_columns if paths else ())
    ]
    files = [(path, tuple(values)) for path, *values in zip(paths, *keys, strict=True)]
    return Commit(Declared(columns), files, root)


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
    options |= {"timeout": f"{s3.STALL_SECONDS:.0f}s", "max_retries": str(len(s3.PAUSES))}
    return {name: value for name, value in options.items() if value}
