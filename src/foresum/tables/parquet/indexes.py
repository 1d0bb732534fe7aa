"""The index that pandas keeps only in a file's footer, if its values are evenly spaced.

One that has a name is a column, as it is in the files that had to store it. A shape has only the
name. The values are read with the file, as they often differ from one file to the next.
"""

from contextlib import suppress
from typing import Any

import pyarrow.parquet as pq
from msgspec import Struct, json

from foresum.model.table import Shape


class _Note(Struct):
    index_columns: list[Any] = []


def named_range(footer: pq.FileMetaData) -> tuple[str, range]:
    """With no name if there is none.

    Arrow keeps the note on rows that it filters, splits or joins, so it must have their number.
    """
    with suppress(KeyError, TypeError, ValueError, OverflowError):
        (index,) = json.decode((footer.metadata or {})[b"pandas"], type=_Note).index_columns
        values = range(index["start"], index["stop"], index["step"])
        is_whole = len(values) == footer.num_rows and index["kind"] == "range"
        if is_whole and index["name"] is not None:
            return str(index["name"]), values
    return "", range(0)


def summarise(shape: Shape, values: range) -> dict[str, int]:
    """What the index adds to its file's row of summaries."""
    i, ends = len(shape.columns), [*values[:1], *values[-1:]]
    found = {f"nulls{i}": 0, f"bytes{i}": 0}
    return found | ({f"min{i}": min(ends), f"max{i}": max(ends)} if ends else {})
