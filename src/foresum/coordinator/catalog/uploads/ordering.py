"""One order for a column of ordered categories whose pieces each have their own dictionary.

Arrow would list the categories as it first meets them, whatever a later piece says.
"""

import heapq
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise

import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import quote
from foresum.model.arrow.nesting import children
from foresum.model.arrow.spelling import types_in
from foresum.model.arrow.taking import taken
from foresum.model.errors import TableError
from foresum.sql.syntax.intake import sql_types

TEXTS = pa.string(), pa.large_string(), pa.string_view()
_NESTING: tuple[type, ...] = pa.StructType, pa.ListType, pa.LargeListType, pa.FixedSizeListType
_NESTING += pa.MapType, pa.ListViewType, pa.LargeListViewType


def is_ordered_text(kind: pa.DataType) -> bool:
    return bool(pa.types.is_dictionary(kind) and kind.ordered and kind.value_type in TEXTS)


def nests_ordered_text(kind: pa.DataType) -> bool:
    return isinstance(kind, _NESTING) and any(map(is_ordered_text, types_in(kind)))


def type_around(
    name: str, column: "pa.ChunkedArray", stored: pa.DataType
) -> Iterator["str | pa.ChunkedArray"]:
    """The SQL type of a column that is `stored` so, with its ordered texts in their places."""
    kind = column.type
    if is_ordered_text(kind):
        yield in_one_order(name, column)
        return
    if not nests_ordered_text(kind):
        yield sql_types(pa.schema({"x": stored}))["x"]
        return
    pieces = [children(taken(piece)) for piece in column.chunks or [pa.nulls(0, kind)]]
    if is_map := pa.types.is_map(kind):
        pieces, stored = [children(entries) for (entries,) in pieces], stored.field(0).type
    is_list = not pa.types.is_struct(stored)
    opening = "MAP(" if is_map else "STRUCT(" if is_list or any(stored.names) else "TUPLE("
    for n, member in enumerate(zip(*pieces, strict=True)):
        if not is_list:
            yield ", " if n else opening
            yield f"{quote(stored.field(n).name)} " if opening == "STRUCT(" else ""
        yield from type_around(name, pa.chunked_array(member), stored.field(n).type)
    yield f"[{getattr(stored, 'list_size', '')}]" if is_list else ")"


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
