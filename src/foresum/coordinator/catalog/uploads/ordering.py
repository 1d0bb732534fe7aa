"""One order for a column of ordered categories whose pieces each have their own dictionary.

Arrow would list the categories as it first meets them, whatever a later piece says.
"""

import heapq
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise

import pyarrow as pa
import pyarrow.compute as pc

from foresum.model.errors import TableError

TEXTS = pa.string(), pa.large_string(), pa.string_view()


def is_ordered_text(kind: pa.DataType) -> bool:
    return bool(pa.types.is_dictionary(kind) and kind.ordered and kind.value_type in TEXTS)


def in_one_order(name: str, column: "pa.ChunkedArray") -> "pa.ChunkedArray":
    """It keeps to each piece's order. Where those leave a choice, the text decides."""
    if all(a.dictionary.equals(b.dictionary) for a, b in pairwise(column.chunks)):
        return column
    lists = [piece.dictionary.cast(pa.large_string()) for piece in column.chunks]
    try:
        every = pa.array(_merged(lists), pa.large_string())
    except CycleError as error:
        raise TableError(
            f"the pieces of {name} disagree about the order of its categories: "
            f"{' < '.join(error.args[1])[:200]}. Give them all the same, or make them unordered. "
            "A Parquet file keeps no order if it was written with `use_dictionary=False`"
        ) from None
    return pa.chunked_array(
        pa.DictionaryArray.from_arrays(
            pc.index_in(own, every).take(piece.indices), every, ordered=True
        )
        for own, piece in zip(lists, column.chunks, strict=True)
    )


def _merged(lists: list["pa.Array"]) -> list[str]:
    sorter, ready, merged = TopologicalSorter[str](), list[str](), list[str]()
    for names in {tuple(own.drop_null().unique().to_pylist()) for own in lists}:
        for at, name in enumerate(names):
            sorter.add(name, *names[max(at - 1, 0) : at])
    sorter.prepare()
    while sorter.is_active():
        for name in sorter.get_ready():
            heapq.heappush(ready, name)
        merged.append(heapq.heappop(ready))
        sorter.done(merged[-1])
    return merged
