"""The newest commit of a Delta Lake table, through deltalake."""

import re
from urllib.parse import unquote

import pyarrow as pa
from deltalake import DeltaTable

from foresum.tables import s3
from foresum.tables.lakes.commit import (
    Commit,
    Declared,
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


def read(root: str) -> Commit:
    table = DeltaTable(root, storage_options=_options() if s3.is_url(root) else None)
    metadata, features = table.metadata(), set(table.protocol().reader_features or ())
    adds = pa.table(table.get_add_actions())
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
        partition_texts(columns.field(name), adds["partition"].combine_chunks().field(name))
        for name in (metadata.partition_columns if paths else ())
    ]
    files = [(path, tuple(values)) for path, *values in zip(paths, *keys, strict=True)]
    return Commit(Declared(columns), files, root)


def _options() -> dict[str, str]:
    """With keys given, or told to do without, it never looks for credentials of its own."""
    endpoint, region, keys = s3.access()
    names = "aws_access_key_id", "aws_secret_access_key", "aws_session_token"
    options = dict(zip(names, keys, strict=True)) if keys[0] else {"aws_skip_signature": "true"}
    options |= {"aws_endpoint_url": endpoint, "aws_region": region, "allow_http": "true"}
    options |= {"timeout": f"{s3.STALL_SECONDS:.0f}s", "max_retries": str(len(s3.PAUSES))}
    return {name: value for name, value in options.items() if value}
