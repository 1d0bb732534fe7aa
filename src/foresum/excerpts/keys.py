"""A chunk's rows of a key sample.

An id is in the sample in every chunk or in none, so a distinct count over the sample is a binomial
draw from the true one, whatever the filter and however often each id comes.

That lets one id fill the sample, as a crawler or a placeholder for "unknown" would. So an id with
very many rows in a chunk is a *bot* there: it keeps one row, which is marked. A count then knows
how many sampled ids it may have missed, and widens its upper bound by those.
"""

from itertools import pairwise

import numpy as np
import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.excerpts.layout import select_sql
from foresum.model.errors import QueryError
from foresum.model.excerpt import IS_BOT, KEY, KEYS, Hashing, KeySample
from foresum.model.table import Chunk, Layout
from foresum.scan.source import ChunkSource

BOT_SHARE, LEAST_BOT_ROWS = 1 / 32, 64
"""A bot has this share of the rows that the chunk's other sampled ids have, and this many."""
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


def derive(
    engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk, samples: list[KeySample]
) -> list[list[pa.Table] | None]:
    check = hash_check(engine)
    return [
        draw(engine, source, layout, chunk, sample) if sample.hashing.check == check else None
        for sample in samples
    ]


def draw(
    engine: Engine, source: ChunkSource, layout: Layout, chunk: Chunk, sample: KeySample
) -> list[pa.Table]:
    """By layer."""
    names = {sample.hashing.column, *(column.name for column in sample.columns)}
    select = ", ".join([*select_sql(sample.columns), quote(KEY)])
    with source.open(engine, layout, [chunk], sorted(names)) as rows:
        keyed = keyed_sql(engine, sample.hashing, rows.sql, sample.limits[-1])
        drawn = engine.query(f"SELECT {select} FROM {keyed} AS t", **rows.tables)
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
