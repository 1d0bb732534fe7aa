"""A chunk's rows of a key sample.

An id is in the sample in every chunk or in none, so a distinct count over the sample is a binomial
draw from the true one, whatever the filter and however often each id comes.

That lets one id fill the sample, as a crawler or a placeholder for "unknown" would. So an id with
very many rows in a chunk is a *bot* there: it keeps one row, which is marked. A count then knows
how many sampled ids it may have missed, and widens its upper bound by those.
"""

from functools import partial
from itertools import pairwise

import numpy as np
import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.excerpts.layout import take
from foresum.model.errors import QueryError
from foresum.model.excerpt import IS_BOT, KEY, KEYS, Hashing, KeySample
from foresum.model.table import Chunk, Layout
from foresum.scan.decode.vector import counting
from foresum.scan.pieces import Piece, read_pieces
from foresum.scan.source import ChunkSource

BOT_SHARE, LEAST_BOT_ROWS = 1 / 32, 64
"""A bot has this share of the rows that the chunk's other sampled ids have, and this many."""
_PLACE = quote("_excerpt place")
_UNUSED_BITS = 65 - KEYS.bit_length()


def hash_check(engine: Engine) -> int:
    values = "7::INTEGER, 7::BIGINT, 7::UBIGINT, 7::HUGEINT, 'id', repeat('id', 20)"
    check: int = engine.query(f"SELECT hash({values}) >> 32")[0][0].as_py()
    return check


def keyed_sql(engine: Engine, hashing: Hashing, relation: str, limit: int) -> str:
    """The rows of `relation` whose keys are below `limit`, with their keys."""
    if hashing.check != hash_check(engine):
        raise QueryError("this key sample was drawn by a DuckDB that hashes differently")
    id = f"t.{quote(hashing.column)}"
    hashed = f"hash(xor(hash({id}), {hashing.seed % 2**64}::UBIGINT))"
    is_kept = f"{id} IS NOT NULL AND {hashed} <= {(limit << _UNUSED_BITS) - 1}::UBIGINT"
    key = f"({hashed} >> {_UNUSED_BITS})::BIGINT AS {quote(KEY)}"
    return f"(SELECT *, {key} FROM {relation} AS t WHERE {is_kept})"


def columns_of(_: Layout, sample: KeySample) -> set[str]:
    return {sample.hashing.column, *(column.name for column in sample.columns)}


class KeySieve:
    """Draws some key samples from a chunk's pieces. DuckDB hashes just the ids."""

    def __init__(
        self, engine: Engine, _: ChunkSource, layout: Layout, chunk: Chunk, samples: list[KeySample]
    ) -> None:
        self.columns = {name for sample in samples for name in columns_of(layout, sample)}
        self._engine, self._chunk, self._samples = engine, chunk, samples
        self._sql: dict[KeySample, str] = {}
        self._drawn: dict[KeySample, list[pa.Table]] = {sample: [] for sample in samples}
        types, check = {column.name: column.type for column in layout.columns}, hash_check(engine)
        for sample in (sample for sample in samples if sample.hashing.check == check):
            name = sample.hashing.column
            ids = f"(SELECT id::{types[name]} AS {quote(name)}, place AS {_PLACE} FROM _ids)"
            keyed = keyed_sql(engine, sample.hashing, ids, sample.limits[-1])
            self._sql[sample] = f"SELECT {_PLACE}, {quote(KEY)} FROM {keyed}"

    def add(self, piece: Piece) -> None:
        for sample, sql in self._sql.items():
            ids = piece.entries(sample.hashing.column)
            listed = pa.table({"id": ids.values, "place": counting(len(ids.values))})
            places, found = (c.to_numpy() for c in self._engine.query(sql, _ids=listed).columns)
            is_kept, keys = np.zeros(len(listed), bool), np.empty(len(listed), np.int64)
            is_kept[places], keys[places] = True, found
            rows = ids.rows_where(is_kept)
            keys = keys[rows if ids.codes is None else ids.codes[rows]]
            drawn = take(piece, sample.columns, rows, self._chunk)
            self._drawn[sample].append(drawn.append_column(KEY, pa.array(keys)))

    def finish(self) -> list[list[pa.Table] | None]:
        return [
            _layers(sample, pa.concat_tables(self._drawn[sample])) if sample in self._sql else None
            for sample in self._samples
        ]


def draw(
    engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk, sample: KeySample
) -> list[pa.Table]:
    """By layer."""
    sieve = partial(KeySieve, engine, source, layout, chunk, [sample])
    return read_pieces(engine, source, layout, chunk, lambda: [sieve()])[0].finish()[0] or []


def _layers(sample: KeySample, drawn: pa.Table) -> list[pa.Table]:
    keys = drawn[KEY].to_numpy()
    _, first, id, rows_each = np.unique(keys, True, True, True)
    is_bot = (rows_each > _most_rows(rows_each))[id]
    is_kept = ~is_bot | (first[id] == np.arange(len(keys)))
    drawn = drawn.append_column(IS_BOT, pa.array(is_bot)).combine_chunks()
    return [
        drawn.filter(is_kept & (low <= keys) & (keys < high))
        for low, high in pairwise((0, *sample.limits))
    ]


def _most_rows(rows_each: np.ndarray) -> float:
    """That an id may have. The ids that have more do not raise it."""
    rising = np.sort(rows_each)
    most = np.maximum(BOT_SHARE * rising.cumsum(), LEAST_BOT_ROWS)
    return float(most[rising <= most].max(initial=LEAST_BOT_ROWS))
