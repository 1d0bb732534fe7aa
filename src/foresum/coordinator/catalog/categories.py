"""DuckDB ignores the order of an Arrow dictionary, so ordered texts are noted as an ENUM.

It compares two ENUMs as text unless they are the same, and a purge must strike out categories. So
each also notes which part of them it has, and a job gives all the parts that it reads one ENUM.
"""

import hashlib
from collections import ChainMap, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from typing import NamedTuple

import msgspec
import pyarrow as pa

from foresum.model.crossing import STORED
from foresum.model.errors import TableError
from foresum.model.lexing import literal

PART = b"foresum.part"
MOST_UNUSED = 1_000
MOST_USED = 100_000
"""Every query of the table pays for each category of its ENUMs, about a second for 10,000."""
_TEXTS = pa.string(), pa.large_string(), pa.string_view()
_CODED = pa.dictionary(pa.int32(), pa.large_string())

Notes = dict[bytes, bytes]


class Part(NamedTuple):
    whole: str
    """The digest of all the categories."""
    ranks: dict[str, int]

    def only(self, names: set[str]) -> "Part":
        return Part(self.whole, {name: n for name, n in self.ranks.items() if name in names})

    def notes(self) -> Notes:
        names = ", ".join(map(literal, sorted(self.ranks, key=self.ranks.__getitem__)))
        notes = {PART: msgspec.json.encode(self, order="sorted")}
        return notes | ({STORED: f"ENUM({names})".encode()} if names else {})


def noted(rows: pa.Table) -> pa.Table:
    """With all the categories, unless very many are unused. Very many in text's order stay text."""
    for place, (every, used) in _categories(rows).items():
        is_many = len(every) > MOST_UNUSED and every == sorted(every)
        if is_many or not every or _part(rows.field(place)) or any("\0" in name for name in every):
            continue
        if len(used) > MOST_USED:
            raise TableError(
                f"{rows.field(place).name} uses {len(used):,} ordered categories, and an ENUM may "
                f"have {MOST_USED:,}. Make them unordered, and add their codes as a column"
            )
        whole = hashlib.sha256(msgspec.json.encode(every)).hexdigest()[:16]
        part = Part(whole, {name: rank for rank, name in enumerate(every)})
        part = part.only(used) if len(every) - len(used) > MOST_UNUSED else part
        rows = _with_notes(rows, place, part.notes())
    return rows


def narrowed(rows: pa.Table) -> pa.Table:
    """For a purge: without the categories that no column that shares them has in any row.

    The order is then in the notes alone, as a purge makes each dictionary anew.
    """
    with suppress(TableError):
        rows = noted(rows)  # an earlier release's upload
    parts = {place: part for place, field in enumerate(rows.schema) if (part := _part(field))}
    used = defaultdict[str, set[str]](set)
    for place, part in parts.items():
        used[part.whole].update(_texts(rows[place]).unique().tolist())
    for place, part in parts.items():
        rows = _with_notes(rows, place, part.only(used[part.whole]).notes())
    for place, field in enumerate(rows.schema):
        if _is_ordered(field.type):
            rows = rows.set_column(place, field.with_type(_CODED), rows[place].cast(_CODED))
    return rows


def shared(schemas: Iterable[pa.Schema]) -> dict[str, Notes]:
    """By digest, the notes that all of a job's parts are to have."""
    found = defaultdict[str, list[dict[str, int]]](list)
    for part in filter(None, (_part(field) for schema in schemas for field in schema)):
        found[part.whole].append(part.ranks)
    return {whole: Part(whole, dict(ChainMap(*own))).notes() for whole, own in found.items()}


def changes(schema: pa.Schema, shared: Mapping[str, Notes]) -> Iterator[tuple[int, Notes]]:
    for place, field in enumerate(schema):
        if (part := _part(field)) and shared[part.whole] != _own_notes(field):
            yield place, shared[part.whole]


def changed(rows: pa.Table, notes: Iterable[tuple[int, Notes]]) -> pa.Table:
    for place, each in notes:
        rows = _with_notes(rows, place, each)
    return rows


def inherited(rows: pa.Table, schemas: Iterable[pa.Schema]) -> pa.Table:
    """A query's ENUM is a part if it is that of a part which the query read."""
    read = [_own_notes(field) for schema in schemas for field in schema if _part(field)]
    parts = {notes[STORED]: notes for notes in read if STORED in notes}
    enums = enumerate(_own_notes(field).get(STORED) for field in rows.schema)
    return changed(rows, [(place, parts[enum]) for place, enum in enums if enum in parts])


def _categories(rows: pa.Table) -> dict[int, tuple[list[str], set[str]]]:
    """By column of ordered texts: all of them, and those that any column of the same ones has."""
    found, uses = {}, dict[tuple[str, ...], set[str]]()
    for place, kind in enumerate(rows.schema.types):
        if _is_ordered(kind):
            wide = pa.dictionary(pa.int32(), pa.large_string(), ordered=True)
            coded = rows[place].cast(wide).combine_chunks()
            every = coded.dictionary.drop_null().unique().to_pylist()
            used = uses.setdefault(tuple(every), set())
            used.update(coded.dictionary.take(coded.indices.unique()).drop_null().to_pylist())
            found[place] = every, used
    return found


def _texts(column: "pa.ChunkedArray") -> "pa.ChunkedArray":
    """Arrow decodes no dictionary of views."""
    coded = column.cast(_CODED) if pa.types.is_dictionary(column.type) else column
    return coded.cast(pa.large_string())


def _is_ordered(kind: pa.DataType) -> bool:
    return bool(pa.types.is_dictionary(kind) and kind.ordered and kind.value_type in _TEXTS)


def _part(field: "pa.Field") -> Part | None:
    """An upload may note anything at all."""
    if (field.type.value_type if pa.types.is_dictionary(field.type) else field.type) in _TEXTS:
        with suppress(KeyError, ValueError):
            return msgspec.json.decode((field.metadata or {})[PART], type=Part)
    return None


def _own_notes(field: "pa.Field") -> Notes:
    return {key: text for key, text in (field.metadata or {}).items() if key in (STORED, PART)}


def _with_notes(rows: pa.Table, place: int, notes: Notes) -> pa.Table:
    field = rows.field(place)
    others = {k: text for k, text in (field.metadata or {}).items() if k not in (STORED, PART)}
    return rows.set_column(place, field.with_metadata(others | notes), rows[place])
