"""What work is taken to cost, until it has been measured. Planners and workers predict alike.

Each `_CPU` is in seconds of a full core. A scan's first guess is `table.BYTE_SECONDS`.
"""

from foresum.model.machine import MachineClass

QUERY_CPU = 0.003
"""For any task, however small."""
ITEM_CPU = 0.001
"""For each pack or chunk that a short task opens."""
MEASURING_CPU = 0.01
"""For a read of samples, however few: DuckDB must plan its long query."""
SAMPLE_ROW_CPU = 2e-8
ROLLUP_ROW_CPU = 5e-8
LOOKUP_ROW_CPU = 2e-8
"""For each row of a lookup, in each query that joins to it."""
STATE_ROW_CPU = 6e-8
"""For each row of a run that is folded."""
MERGED_ROW_CPU = 2e-7
"""For each row of large state, from its worker to the answer."""
MOMENT_ROW_CPU = 3e-6
"""For each group or bin that a read of samples gives, until it has been estimated."""
DISTINCT_SCANS = 12
"""An exact distinct count against a scan of the same rows, if it must merge an id for each."""
HASHED_ROW_CPU = 3e-8
"""For finding the key of each row's id."""
SHARD_CALL_CPU, SEGMENT_CPU, SHARD_ROW_CPU = 0.002, 2e-5, 1e-9
"""For a read of shards, for each segment that it opens, and for each row of its chunks there."""
CALL_CPU = 0.014
"""All that a read of a few shards takes from a worker's core, with its messages and its merge."""
STORED_BYTE_CPU = 3e-9
"""For each byte of the columns that are read. Wide columns cost more than their rows."""
BLOCK_SCANS = 1.5
"""A block that is read alone, against its part of a scan."""
SHARE_READ = 0.15
"""Of a file's bytes, by a typical query."""
MERGED_BYTE_CPU = 3e-9
FETCH_SECONDS, FETCH_BYTE_SECONDS = 0.005, 1e-8
"""For each worker that is called on, and for each byte at 100 MB/s."""


def merging_cpu(size: int, parts: int) -> float:
    return QUERY_CPU + parts * ITEM_CPU / 4 + size * MERGED_BYTE_CPU


def machine_seconds(machine: MachineClass, cpu: float, size: float) -> float:
    """What so much computing and reading takes. The two overlap."""
    reading = size / (machine.read_mb_s * 1e6) if machine.read_mb_s else 0.0
    return max(cpu / machine.cpu, reading)
