"""DuckDB takes two ENUMs that list the same names for one type, though they be of two scales.

So a job may end such an ENUM with a mark: a category that no row has, and no answer's column lists.
"""

import pyarrow as pa

from foresum.model.arrow.nesting import children, with_children
from foresum.model.arrow.taking import taken

_MARK = "foresum.scale "
MARK_IN_TYPE = r", 'foresum\.scale [0-9a-f]{16}'"
"""A pattern for it in the text of a type."""


def mark(scale: str) -> str:
    return _MARK + scale


def unmarked(rows: pa.Table) -> pa.Table:
    for place, field in enumerate(rows.schema):
        if any(map(_has_mark, rows[place].chunks)):
            column = pa.chunked_array(map(_without_marks, rows[place].chunks))
            rows = rows.set_column(place, field.with_type(column.type), column)
    return rows


def _has_mark(array: "pa.Array") -> bool:
    if isinstance(array, pa.DictionaryArray):
        return len(array.dictionary) > 0 and str(array.dictionary[-1]).startswith(_MARK)
    return array.type.num_fields > 0 and any(map(_has_mark, children(array)))


def _without_marks(array: "pa.Array") -> "pa.Array":
    if isinstance(array, pa.DictionaryArray):
        return _unmarked(array)
    if not (kind := array.type).num_fields:
        return array
    parts = list(map(_without_marks, children(array := taken(array))))
    return with_children(array, parts, [kind.field(i) for i in range(kind.num_fields)])


def _unmarked(array: "pa.DictionaryArray") -> "pa.DictionaryArray":
    names, last = array.dictionary, len(array.dictionary) - 1
    if not _has_mark(array) or last in array.indices.unique().to_pylist():
        return array
    return pa.DictionaryArray.from_arrays(array.indices, names[:last], ordered=array.type.ordered)
