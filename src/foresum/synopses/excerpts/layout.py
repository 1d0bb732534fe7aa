"""Which columns an excerpt may have, and its rows on their way into a pack and out of one."""

from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa

from foresum.engine import quote
from foresum.model.codec import ChunkSet
from foresum.model.rows import Rows
from foresum.model.sql.types import FLOATS
from foresum.model.synopses.excerpt import EDGE, IS_BOT, KEY, OWN_COLUMNS, Extremes, KeySample
from foresum.model.synopses.synopsis import Pack
from foresum.model.table import Chunk, Column, Layout
from foresum.scan.pieces import Piece
from foresum.synopses.excerpts.rounding import rounded
from foresum.synopses.rollups.layout import can_be_key, is_time
from foresum.synopses.samples.loan import PackLoan


def can_keep(column: Column) -> bool:
    """Whether its values come back from a pack as they went in."""
    is_plain = can_be_key(column) or is_time(column.type) or column.type in FLOATS
    return is_plain and column.name.lower() not in OWN_COLUMNS


def take(piece: Piece, columns: Iterable[Column], rows: np.ndarray, chunk: Chunk) -> pa.Table:
    """Those rows, with `_chunk`."""
    taken = piece.take([column.name for column in columns], rows)
    named = dict(zip(taken.column_names, taken.columns, strict=True))
    return pa.table(named | {"_chunk": piece.owners(chunk, rows)})


def arrange(
    _: Layout, view: KeySample | Extremes, parts: list[pa.Table]
) -> tuple[dict[str, str], pa.Table]:
    """The types and rows of a pack that holds all these. A chunk's rows keep their order."""
    types = {column.name: column.type for column in view.columns}
    if isinstance(view, KeySample):
        types |= {KEY: "BIGINT", IS_BOT: "BOOLEAN"}
    else:
        types[EDGE] = types[view.column]
    types["_chunk"] = "UINTEGER"
    schema = parts[0].select(list(types)).schema.remove_metadata()
    parts = sorted(parts, key=lambda part: part["_chunk"][0].as_py() if len(part) else 0)
    rows = pa.concat_tables(part.select(list(types)).cast(schema) for part in parts)
    for name in view.rounded:
        rows = rows.set_column(list(types).index(name), name, rounded(rows[name]))
    is_sorted = np.all(np.diff(rows["_chunk"].to_numpy().astype(np.int64)) >= 0)
    return types, rows if is_sorted else rows.sort_by("_chunk")


def read(loan: PackLoan, packs: Sequence[Pack], names: Sequence[str], skip: ChunkSet) -> Rows:
    """These columns of some packs, and `_chunk`, but for the chunks in `skip`."""
    names = [*names, "_chunk"]
    numbered, parts = [f"c{i}" for i in range(len(names))], []
    for pack in packs:
        rows = pa.table(loan.columns(pack.id, names), numbered)
        ids, left = (
            rows[numbered[-1]].to_numpy(),
            np.asarray((pack.chunks & skip).to_array(), np.uint32),
        )
        starts, ends = [0, *ids.searchsorted(left, "right")], [*ids.searchsorted(left), len(ids)]
        parts += [rows[a:b] for a, b in zip(starts, ends, strict=True) if b > a] or [rows[:0]]
    types = loan.lent.outlines[packs[0].id].types
    casts = ", ".join(f"c{i}::{types[name]} AS {quote(name)}" for i, name in enumerate(names))
    return Rows(f"(SELECT {casts} FROM _packs)", {"_packs": pa.concat_tables(parts)})
