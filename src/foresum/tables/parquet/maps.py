"""Finds the Parquet maps that repeat a key.

The format gives such a key its last value, and DuckDB takes the first. To drop repeats at each read
takes several times as long as the read, so it is done only for the files that may have some.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from foresum.model.table import Column, Quirk
from foresum.tables.parquet.footers import Stored, Wanted, leaves
from foresum.tables.parquet.quirks import SPARK
from foresum.tables.stores import s3
from foresum.tables.stores.downloads import Copy

MOST_BYTES, MOST_VALUES, BATCH_ROWS = 64 << 20, 20_000_000, 8192
"""A column that is larger is not read to see. It is taken to have repeats."""


def with_repeats(
    listed: str,
    path: Path,
    footer: pq.FileMetaData,
    stored: list[list[Stored]],
    columns: Sequence[Column],
) -> Iterator[tuple[str, Quirk]]:
    """`path` is a local one for the `listed` file. Of an object, it has only the footer."""
    if not any("MAP(" in column.type for column in columns) or _forbids_repeats(footer):
        return
    for number, (column, own) in enumerate(zip(columns, leaves(footer), strict=True)):
        if "MAP(" not in column.type:
            continue
        parts = [one.part for leaf in own for one in stored[leaf]]
        is_large = sum(part.total_compressed_size for part in parts) > MOST_BYTES
        is_large |= sum(part.num_values for part in parts) > MOST_VALUES
        if is_large or _may_repeat(listed, path, footer, number, own):
            yield column.name, "repeats"


def _forbids_repeats(footer: pq.FileMetaData) -> bool:
    is_new_spark = (footer.metadata or {}).get(SPARK + b"version", b"") >= b"3"
    return is_new_spark or (footer.created_by or "").startswith(("DuckDB", "parquet-mr-trino"))


def _may_repeat(listed: str, path: Path, footer: pq.FileMetaData, column: int, own: range) -> bool:
    with ExitStack() as held:
        if s3.is_url(listed):
            (copy := held.enter_context(Copy(listed))).start(Wanted([column]))
            copy.wait()
            path = Path(copy.path)
        try:
            file = held.enter_context(pq.ParquetFile(path, metadata=footer, pre_buffer=False))
            groups = range(footer.num_row_groups)
            batches = file.reader.iter_batches(BATCH_ROWS, groups, list(own), False)
            return any(_has_repeats(batch[0]) for batch in batches)
        except (OSError, pa.ArrowException):  # which is left to the scans, as they name the file
            return True


def _has_repeats(values: pa.Array) -> bool:
    if pa.types.is_struct(values.type):
        return any(map(_has_repeats, values.flatten()))
    if pa.types.is_map(values.type):
        keys = pc.dictionary_encode(values.keys)
        rows = np.repeat(np.arange(len(values)), np.diff(values.offsets))
        pairs = np.sort(rows * len(keys.dictionary) + keys.indices.to_numpy())
        if (pairs[1:] == pairs[:-1]).any():
            return True
    return pa.types.is_nested(values.type) and _has_repeats(values.values)
