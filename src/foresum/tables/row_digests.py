"""A 64-bit digest of a file's rows, whatever their order, its columns' order, or its format.

It is a sum of the rows' hashes, so that of a merged file is the sum of its parts'. It rests on
DuckDB's `hash`. If that changes, files merely stop matching those that were read before.
"""

from contextlib import suppress
from hashlib import blake2b
from pathlib import Path

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.sql.types import FLOATS, INTEGERS, is_moment
from foresum.model.table import Chunk, Column, FileFormat, Layout, Shape
from foresum.tables.relation import LocalChunk, relation
from foresum.tables.schema import UNTYPED
from foresum.tables.text import copies

MOST_COLUMNS = 300
"""With more, the query would take longer to plan than all else that is asked of the file."""
ENOUGH_VALUES = 100
"""Files that only repeat fewer rows than this may add up to another by chance."""
WRAP = 1 << 64


def digest_of_rows(engine: Engine, path: Path, form: FileFormat, shape: Shape) -> int:
    """0 if it has no rows or only repeats a few, or if only a copy of it could be read."""
    columns = tuple(column for column in shape.columns if column.type != UNTYPED)
    types = {column.name.lower(): column.type for column in columns}
    if not 0 < len(columns) <= MOST_COLUMNS or copies.is_needed(form, shape, types):
        return 0
    part = LocalChunk(Chunk(0, "", "", 0), str(path))
    rows = relation(Layout(form, columns, (shape,)), [part], [column.name for column in columns])
    terms = list(map(_term, columns))
    while terms[1:]:
        terms = [*terms[2:], f"xor({terms[0]}, {terms[1]})"]
    facts = f"sum(h)::VARCHAR, count(*), count(DISTINCT h % {40 * ENOUGH_VALUES})"
    with suppress(QueryError):  # the scans will name the file
        found = engine.query(f"SELECT {facts} FROM (SELECT hash({terms[0]}, 1) AS h FROM {rows})")
        total, count, values = (column[0].as_py() for column in found.columns)
        if values > min(count / 2, ENOUGH_VALUES):
            return int(total) % WRAP
    return 0


def _term(column: Column) -> str:
    """A null is as a missing column, and a number or a time is the same in any type that has it."""
    value, kind = quote(column.name), column.type
    if kind in INTEGERS:
        hashed = _of_whole(value)
    elif kind in FLOATS:
        whole = f"TRY_CAST({value} AS HUGEINT)"
        hashed = f"if({whole}::DOUBLE = {value}, {_of_whole(whole)}, hash({value}::DOUBLE))"
    elif is_moment(kind) and "_NS" not in kind:
        hashed = f"if(isfinite({value}), hash(epoch_us({value})), hash({value}::VARCHAR))"
    else:
        hashed = f"hash({value}::VARCHAR)"
    name = int.from_bytes(blake2b(column.name.lower().encode(), digest_size=7).digest())
    return f"if({value} IS NULL, 0::UBIGINT, hash(xor({hashed}, {name}::UBIGINT)))"


def _of_whole(value: str) -> str:
    """DuckDB hashes a HUGEINT by the XOR of its halves' hashes, which takes -1 for 0."""
    narrow = f"TRY_CAST({value} AS BIGINT)"
    return f"if({narrow} IS NULL, hash({value}::VARCHAR), hash({narrow}))"
