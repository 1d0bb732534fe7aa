"""A chunk's rows of a key sample.

An id is in the sample in every chunk or in none, so a distinct count over the sample is a binomial
draw from the true one, whatever the filter and however often each id comes.

That lets one id fill the sample, as a crawler or a placeholder for "unknown" would. So an id with
very many rows in a chunk is a *bot* there: it keeps one row, which is marked. A count then knows
how many sampled ids it may have missed, and widens its upper bound by those.
"""

from collections.abc import Callable
from functools import partial
from itertools import pairwise

import numpy as np
import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.synopses.excerpt import IS_BOT, KEY, KEYS, Hashing, KeySample
from foresum.model.table import Chunk, Layout
from foresum.scan.decode import arrow_type
from foresum.scan.decode.vector import counting
from foresum.scan.pieces import Bundle, Piece, read_pieces
from foresum.scan.source import ChunkSource
from foresum.synopses.excerpts.layout import take
from foresum.synopses.samples.draw import mix

BOT_SHARE, LEAST_BOT_ROWS = 1 / 32, 64
"""A bot has this share of the rows that the chunk's other sampled ids have, and this many."""
Found = tuple[np.ndarray, np.ndarray]
"""The places of the ids that are in a sample, and their keys."""
_PLACE = quote("_excerpt place")
_UNUSED_BITS = 65 - KEYS.bit_length()
_NARROW = tuple(
    u + kind for u in ("", "U") for kind in ("TINYINT", "SMALLINT", "INTEGER", "BIGINT")
)
"""DuckDB's hash of these is one to one. Longer ids with a pattern often share all its bits."""


def _hash_sql(id: str) -> str:
    return f"if(typeof({id}) IN {_NARROW}, hash({id}), md5_number_lower({id}::VARCHAR))"


def _seeded_sql(hashing: Hashing, id: str) -> str:
    return f"hash(xor({_hash_sql(id)}, {hashing.seed % 2**64}::UBIGINT))"


def key_sql(hashing: Hashing, id: str) -> str:
    return f"({_seeded_sql(hashing, id)} >> {_UNUSED_BITS})::BIGINT"


def hash_check(engine: Engine) -> int:
    values = "7::INTEGER", "7::BIGINT", "7::UBIGINT", "7::HUGEINT", "'id'", "repeat('id', 20)"
    sql = f"SELECT hash({', '.join(map(_hash_sql, values))}) >> 32"
    check: int = engine.recall([sql], lambda _: [engine.query(sql)[0][0].as_py()])[0]
    return check


def keyed_sql(engine: Engine, hashing: Hashing, relation: str, limit: int) -> str:
    """The rows of `relation` whose keys are below `limit`, with their keys."""
    if hashing.check != hash_check(engine):
        raise QueryError("this key sample was drawn with another hash function")
    id = f"t.{quote(hashing.column)}"
    hashed = _seeded_sql(hashing, id)
    is_kept = f"{id} IS NOT NULL AND {hashed} <= {(limit << _UNUSED_BITS) - 1}::UBIGINT"
    key = f"{key_sql(hashing, id)} AS {quote(KEY)}"
    return f"(SELECT *, {key} FROM {relation} AS t WHERE {is_kept})"


def columns_of(_: Layout, sample: KeySample) -> set[str]:
    return {sample.hashing.column, *(column.name for column in sample.columns)}


class KeySieve:
    """Draws some key samples from a chunk's pieces. Only the ids are hashed."""

    def __init__(
        self, engine: Engine, _: ChunkSource, layout: Layout, chunk: Chunk, samples: list[KeySample]
    ) -> None:
        self.columns = {name for sample in samples for name in columns_of(layout, sample)}
        self._chunk, self._samples = chunk, samples
        self._drawn: dict[KeySample, list[pa.Table]] = {sample: [] for sample in samples}
        types, check = {column.name: column.type for column in layout.columns}, hash_check(engine)
        self._finders = {
            sample: finder(engine, sample.hashing, sample.limits[-1], types[sample.hashing.column])
            for sample in samples
            if sample.hashing.check == check
        }

    def add(self, piece: Piece) -> None:
        for sample, find in self._finders.items():
            ids = piece.entries(sample.hashing.column)
            places, found = find(ids.values)
            is_kept, keys = np.zeros(len(ids.values), bool), np.empty(len(ids.values), np.int64)
            is_kept[places], keys[places] = True, found
            rows = ids.rows_where(is_kept)
            keys = keys[rows if ids.codes is None else ids.codes[rows]]
            drawn = take(piece, sample.columns, rows, self._chunk)
            self._drawn[sample].append(drawn.append_column(KEY, pa.array(keys)))

    def finish(self) -> list[list[pa.Table] | None]:
        return [
            _layers(sample, pa.concat_tables(self._drawn[sample]))
            if sample in self._finders
            else None
            for sample in self._samples
        ]


def of_bundle(
    engine: Engine, source: ChunkSource, layout: Layout, bundle: Bundle, samples: list[KeySample]
) -> list[list[pa.Table] | None]:
    sieve = KeySieve(engine, source, layout, bundle.chunks[0], samples)
    sieve.add(bundle)
    return sieve.finish()


def finder(engine: Engine, hashing: Hashing, limit: int, kind: str) -> Callable[[pa.Array], Found]:
    """Integers are hashed by NumPy, which is far quicker, if it agrees with DuckDB on a few."""
    listed = f"(SELECT id::{kind} AS {quote(hashing.column)}, place AS {_PLACE} FROM _ids)"
    keyed = keyed_sql(engine, hashing, listed, limit)

    def by_duckdb(ids: pa.Array) -> Found:
        table = pa.table({"id": ids, "place": counting(len(ids))})
        found = engine.query(f"SELECT {_PLACE}, {quote(KEY)} FROM {keyed}", _ids=table)
        return found[0].to_numpy(), found[1].to_numpy()

    def by_numpy(ids: pa.Array) -> Found:
        numbers = (ids.fill_null(0) if ids.null_count else ids).to_numpy()
        hashes = mix(numbers.view(f"u{numbers.itemsize}").astype(np.uint64))
        keys = mix(hashes ^ np.uint64(hashing.seed % 2**64)) >> np.uint64(_UNUSED_BITS)
        is_kept = keys < limit
        places = np.flatnonzero(is_kept & np.array(ids.is_valid()) if ids.null_count else is_kept)
        return places, keys[places].view(np.int64)

    if kind not in ("INTEGER", "BIGINT", "UINTEGER", "UBIGINT"):
        return by_duckdb

    def agree(_: object) -> list[bool]:
        few = pa.array(mix(np.arange(4096, dtype=np.uint64)))
        ours, theirs = (
            by(few.cast(arrow_type(engine, kind), safe=False)) for by in (by_numpy, by_duckdb)
        )
        return [bool(len(ours[0])) and all(map(np.array_equal, ours, theirs))]

    return by_numpy if engine.recall([f"NumPy agrees with {keyed}"], agree)[0] else by_duckdb


def draw(
    engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk, sample: KeySample
) -> list[pa.Table]:
    """By layer."""
    sieve = partial(KeySieve, engine, source, layout, chunk, [sample])
    return read_pieces(engine, source, layout, chunk, lambda: [sieve()])[0].finish()[0] or []


def _layers(sample: KeySample, drawn: pa.Table) -> list[pa.Table]:
    """`drawn` may be of several chunks, in order."""
    keys, owners = drawn[KEY].to_numpy(), drawn["_chunk"].to_numpy()
    places = np.cumsum(np.diff(owners, prepend=owners[:1]) > 0)
    pairs, first, id, rows_each = np.unique(places * KEYS + keys, True, True, True)
    most = np.full(len(pairs), float(LEAST_BOT_ROWS))
    for place in np.unique(pairs[rows_each > LEAST_BOT_ROWS] // KEYS):
        own = slice(*pairs.searchsorted([place * KEYS, (place + 1) * KEYS]))
        most[own] = _most_rows(rows_each[own])
    is_bot = (rows_each > most)[id]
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
