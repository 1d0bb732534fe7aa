"""Moments from many workers, stacked once, with their groups numbered."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine, quote
from foresum.estimate.gamma import Places
from foresum.estimate.measure import COLLAPSED, moment_names
from foresum.estimate.terms import Terms
from foresum.model.sql.types import in_byte_order
from foresum.model.table import Table


class Cells:
    """A cell is one row of moments: one group, in one chunk or in all those of one read."""

    def __init__(
        self,
        engine: Engine,
        terms: Terms,
        table: Table,
        keys: list[str],
        parts: list[tuple[int, pa.Table]],
    ) -> None:
        """Each of `parts` has the depth at which it was read. There is at least one."""
        self.table = pa.concat_tables(moments for _, moments in parts).combine_chunks()
        self.depth = np.repeat([depth for depth, _ in parts], [len(rows) for _, rows in parts])
        ids = np.full(1, COLLAPSED)
        if "_chunk" in self.table.column_names:
            ids = self.table["_chunk"].to_numpy()
        places = np.searchsorted(table.ids, ids).clip(max=len(table.ids) - 1)
        self.is_collapsed = np.broadcast_to(ids == COLLAPSED, len(self.table))
        self.chunk = np.broadcast_to(places, len(self.table))
        """Its place in the table."""
        self.is_listed = np.broadcast_to(table.ids[places] == ids, len(self.table))
        names = set(moment_names(terms)) & set(self.table.column_names)
        self.moments = {name: self.table[name].fill_null(0).to_numpy() for name in names}
        self.group, first = number_rows(engine, self.table.select(keys))
        self.keys = self.table.select(keys).take(first) if keys else None


def number_rows(engine: Engine, keys: pa.Table) -> tuple[Places, Places]:
    """A number for each row, shared by equal rows and rising as they first appear; and where."""
    codes = np.zeros(len(keys), np.intp)
    for i, name in enumerate(keys.column_names):
        own = _encode(_comparable(engine, keys, name))
        codes = _encode(pa.array(codes * (len(keys) + 1) + own)) if i else own
    first = np.zeros(codes.max(initial=-1) + 1, np.intp)
    first[codes[::-1]] = np.arange(len(codes))[::-1]
    return codes, first


def find_rows(engine: Engine, groups: pa.Table, keys: pa.Table) -> Places:
    """For each row of `keys`, the row of `groups` that has the same, or -1."""
    if not len(groups):
        return np.full(len(keys), -1)
    own = groups.select(keys.column_names)
    numbers = number_rows(engine, pa.concat_tables([own, keys.cast(own.schema)]))[0][len(own) :]
    return np.where(numbers < len(own), numbers, -1)


def _encode(column: pa.Array) -> Places:
    codes: Places = pc.dictionary_encode(column, "encode").indices.to_numpy().astype(np.intp)
    return codes


def _comparable(engine: Engine, keys: pa.Table, name: str) -> pa.Array:
    """The column in a form whose bytes are equal just where DuckDB's values are."""
    kind, types = keys[name].type, pa.types
    plain = (types.is_integer, types.is_string, types.is_boolean, types.is_timestamp, types.is_date)
    if not any(is_a(kind) for is_a in plain):
        value = in_byte_order(quote(name), "INTERVAL") if types.is_interval(kind) else quote(name)
        sql = f"SELECT create_sort_key({value}, 'ASC NULLS LAST') AS {quote(name)} FROM keys"
        keys = engine.query(sql, keys=keys)
    return keys[name].combine_chunks()
