"""DuckDB ignores the order of an Arrow dictionary, so ordered texts are noted as an ENUM."""

import pyarrow as pa

from foresum.model.crossing import STORED
from foresum.model.lexing import literal

_TEXTS = pa.string(), pa.large_string(), pa.string_view()


def noted(rows: pa.Table) -> pa.Table:
    """With all the categories, so that columns that share them compare by their order."""
    for place, (every, _) in _categories(rows).items():
        if STORED not in (rows.field(place).metadata or {}):
            rows = _with_enum(rows, place, every)
    return rows


def narrowed(rows: pa.Table) -> pa.Table:
    """For a purge: without the categories that no column that shares them has in any row.

    The order is then in the note alone, as a purge makes each dictionary anew.
    """
    found = _categories(rows)
    for place, (every, _) in found.items():
        field = rows.field(place)
        if STORED in (field.metadata or {}):
            used = {name for other, names in found.values() if other == every for name in names}
            plain = pa.dictionary(field.type.index_type, pa.large_string())
            rows = rows.set_column(place, field.with_type(plain), rows[place].cast(plain))
            rows = _with_enum(rows, place, [name for name in every if name in used])
    return rows


def _categories(rows: pa.Table) -> dict[int, tuple[list[str], list[str]]]:
    """By column of ordered texts: all of them, and those that a row has."""
    found = {}
    for place, kind in enumerate(rows.schema.types):
        if pa.types.is_dictionary(kind) and kind.ordered and kind.value_type in _TEXTS:
            wide = pa.dictionary(pa.int32(), pa.large_string(), ordered=True)
            coded = rows[place].cast(wide).combine_chunks()
            used = coded.dictionary.take(coded.indices.unique())
            found[place] = coded.dictionary.drop_null().unique().to_pylist(), used.to_pylist()
    return found


def _with_enum(rows: pa.Table, place: int, names: list[str]) -> pa.Table:
    field = rows.field(place)
    notes = {key: text for key, text in (field.metadata or {}).items() if key != STORED}
    if names and not any("\0" in name for name in names):
        notes[STORED] = f"ENUM({', '.join(map(literal, names))})"
    return rows.set_column(place, field.with_metadata(notes), rows[place])
