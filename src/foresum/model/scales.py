"""DuckDB takes two ENUMs that list the same names for one type, though they be of two scales.

So a job may end such an ENUM with a mark: a category that no row has, and no answer's column lists.
"""

import pyarrow as pa

_MARK = "foresum.scale "


def mark(scale: str) -> str:
    return _MARK + scale


def unmarked(rows: pa.Table) -> pa.Table:
    for place, field in enumerate(rows.schema):
        if pa.types.is_dictionary(field.type):
            column = pa.chunked_array(map(_unmarked, rows[place].chunks), field.type)
            rows = rows.set_column(place, field, column)
    return rows


def _unmarked(array: "pa.DictionaryArray") -> "pa.DictionaryArray":
    names, last = array.dictionary, len(array.dictionary) - 1
    if last < 0 or not str(names[last]).startswith(_MARK):
        return array
    if last in array.indices.unique().to_pylist():
        return array
    return pa.DictionaryArray.from_arrays(array.indices, names[:last], ordered=array.type.ordered)
