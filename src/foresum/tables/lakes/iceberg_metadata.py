"""Parses an Iceberg metadata file.

pyiceberg rejects a whole file for one thing that it does not know. So what a reader of the current
snapshot does not need is taken out first, and the rest is refused by name.
"""

import gzip
import json
import re
from functools import cache
from typing import Any

from pyiceberg.table.metadata import TableMetadataUtil
from pyiceberg.types import NestedField

from foresum.tables.lakes.commit import contents, located, unsupported

GZIPPED = re.compile(r"\.(gz|gzip)\.metadata\.json$|\.gz$")
NEWEST_FORMAT = 3


def read_metadata(path: str) -> Any:
    data = contents(located(path))
    metadata = json.loads(gzip.decompress(data) if GZIPPED.search(path) else data)
    if (version := metadata.get("format-version", 1)) > NEWEST_FORMAT:
        raise unsupported(f"format version {version}")
    metadata |= {"sort-orders": [], "default-sort-order-id": 0}
    for schema in metadata.get("schemas", ()):
        is_current = schema.get("schema-id") == metadata.get("current-schema-id")
        _replace_unknown_types(schema, "", is_current)
    for key in (key for spec in metadata.get("partition-specs", ()) for key in spec["fields"]):
        if len(key.get("source-ids", ())) > 1:  # its values are no column's own
            key |= {"source-id": key.pop("source-ids")[0], "transform": "void"}
    snapshots = metadata.get("snapshots") or []
    inline = {each["snapshot-id"] for each in snapshots if "manifest-list" not in each}
    if metadata.get("current-snapshot-id") in inline:
        raise unsupported("a snapshot with no manifest list", "Commit to it with a newer writer")
    metadata["snapshots"] = [each for each in snapshots if each["snapshot-id"] not in inline]
    return TableMetadataUtil.parse_raw(json.dumps(metadata))


def _replace_unknown_types(kind: dict[str, Any], path: str, is_current: bool) -> None:
    """An earlier schema is needed only for its fields' names and ids."""
    places = [(field, "type", field["name"]) for field in kind.get("fields", ())]
    places += [(kind, part, part) for part in ("element", "key", "value") if part in kind]
    for holder, key, name in places:
        if isinstance(inner := holder[key], dict):
            _replace_unknown_types(inner, f"{path}{name}.", is_current)
        elif not _is_known(inner):
            if is_current:
                raise unsupported(f"the type {inner} in {path}{name}", "Drop that column")
            holder[key] = "binary"


@cache
def _is_known(primitive: str) -> bool:
    try:
        NestedField(1, "", primitive)
    except ValueError:
        return False
    return True
