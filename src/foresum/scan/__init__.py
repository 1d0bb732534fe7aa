"""Reading chunks, and aggregating them into raw partial results, for one plan or for many."""

from foresum.scan import decode
from foresum.scan.columns import from_state, to_state
from foresum.scan.fuse import aggregate_table, fuse_key, scan, scan_many, stream_rows

__all__ = [
    "aggregate_table",
    "decode",
    "from_state",
    "fuse_key",
    "scan",
    "scan_many",
    "stream_rows",
    "to_state",
]
