"""A sharded rollup's rows: each chunk's, as they are dealt, and each part's, once added up."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.fold.state import narrow
from foresum.model.errors import QueryError
from foresum.model.synopses.rollup import Rollup
from foresum.model.synopses.shards import SPREAD, Span
from foresum.scan.decode import Unsupported
from foresum.scan.decode.arrow import stored_numbers
from foresum.scan.pieces import read_bundle
from foresum.scan.source import ChunkSource
from foresum.synopses.rollups import building
from foresum.synopses.rollups.buckets import TICKS
from foresum.synopses.rollups.merging import merge_rows
from foresum.synopses.shards import dealing
from foresum.synopses.shards.building.calls import Deal
from foresum.synopses.shards.rollups.layout import in_columns, state_names

STIR = np.uint64(0x9E3779B97F4A7C15)


def rolled_up(
    engine: Engine, source: ChunkSource, call: Deal
) -> Iterator[tuple[np.ndarray, pa.Table]]:
    """Gives the chunks' rows in the call's columns, after their parts. Raises `Unsupported`."""
    rollup = call.rollup
    assert rollup
    engine.use_time_zone("UTC")
    for state in _states(engine, source, call, rollup):
        if state is None:
            raise Unsupported("a chunk that cannot be rolled up")
        rows, hashed = in_columns(rollup, call.columns, state), np.zeros(len(state), np.uint64)
        for key in rollup.keys:  # without the time, so that a job's groups are in fewer shards
            hashed = hashed * STIR + _hashes(rows[key.name].combine_chunks())
        yield _parts(call, rows["_chunk"].to_numpy(), hashed), rows


def _parts(call: Deal, chunks: np.ndarray, hashed: np.ndarray) -> np.ndarray:
    """Gives each row one of the parts of its chunk's homes."""
    parts, tops = np.empty(len(chunks), np.uint32), hashed >> np.uint64(32)
    for chunk, homes in call.homes.items():
        own = np.add.outer(np.multiply(homes, call.fan), np.arange(call.fan)).ravel()
        at = slice(None) if len(call.homes) == 1 else chunks == chunk
        parts[at] = own.take((tops[at] * np.uint64(len(own)) >> np.uint64(32)).view(np.int64))
    return parts


def _states(
    engine: Engine, source: ChunkSource, call: Deal, rollup: Rollup
) -> Iterator[pa.Table | None]:
    if call.is_bundle:
        names = building.columns_of(call.layout, rollup)
        bundle = read_bundle(engine, source, call.layout, call.chunks, names)
        try:
            yield from building.of_bundle(engine, source, call.layout, bundle, [rollup])[0] or [
                None
            ]
        except QueryError:
            yield None
    for place, chunk in enumerate(() if call.is_bundle else call.chunks):
        with source.reading([chunk], call.chunks[place + 1 :]) as own:
            yield from building.roll_up(engine, own, call.layout, chunk, [rollup], is_packed=False)


def _hashes(keys: pa.Array) -> np.ndarray:
    """They follow from the values alone, as a chunk that is dealt again must be dealt alike."""
    if pa.types.is_dictionary(keys.type):
        places = keys.indices.cast(pa.int64()).fill_null(-1).to_numpy()
        return np.asarray(np.append(_hashes(keys.dictionary), np.uint64(0)).take(places))
    is_valid = keys.is_valid().to_numpy(zero_copy_only=False)
    if pa.types.is_floating(keys.type):
        keys = pa.array((keys.fill_null(0).to_numpy().astype(np.float64) + 0.0).view(np.int64))
    elif not (pa.types.is_string(keys.type) or pa.types.is_large_string(keys.type)):
        keys = pa.array(stored_numbers(keys, is_valid).astype(np.int64))
    hashed: np.ndarray = dealing.hashes(keys) * is_valid
    return hashed


def added_up(engine: Engine, span: Span, dealt: pa.Table) -> pa.Table:
    """Gives one part's rows, with one for each combination of a block and its keys."""
    rollup = span.rollup
    assert rollup
    if not len(dealt):
        return dealt
    names = state_names(rollup, span.columns)
    state = dealt.drop_columns(SPREAD).rename_columns(names)
    idle = [name for name in names.values() if ":" in name and not state[name].to_numpy().any()]
    blocks = tuple(filter(None, (block & span.chunks for block in span.blocks)))
    merged = merge_rows(engine, rollup, [state.drop(idle)], blocks, in_order=False)
    rows = in_columns(rollup, span.columns, merged)
    if name := rollup.bucketed:
        rows = rows.set_column(rows.column_names.index(name), name, _rounded(rollup, span, rows))
    rows = narrow(rows, [name for name in rows.column_names if not _adds(names.get(name, "k"))])
    zeros = pa.array(np.zeros(len(rows), np.int8))
    for name in [name for name in names if name not in rows.column_names]:
        rows = rows.append_column(name, zeros)
    return rows.append_column(SPREAD, [np.zeros(len(rows), bool)]).select(dealt.column_names)


def _adds(name: str) -> bool:
    return not name.startswith(("k", "min", "max"))


def _rounded(rollup: Rollup, span: Span, rows: pa.Table) -> pa.Array:
    """Gives the rows' times, with each block's round start in place of its first moment.

    Any moment of a block stands for its bucket there, and a round one takes 30 bits fewer.
    """
    times = rows[rollup.bucketed].combine_chunks()
    unit, ticks = TICKS[times.type.unit], times.cast(pa.int64()).fill_null(0).to_numpy()
    pairs = zip(span.blocks, span.starts, strict=True)
    known = {b.min(): start * unit for b, start in pairs if start and b <= span.chunks}
    labels, places = np.unique(rows["_chunk"].to_numpy(), return_inverse=True)
    starts = np.array([known.get(label, 0) for label in labels.tolist()], np.int64)[places]
    width = rollup.width * unit
    is_first = (starts != 0) & (ticks % width != 0) & (ticks // width == starts // width)
    mask = times.is_null().to_numpy(zero_copy_only=False)
    return pa.array(np.where(is_first, starts, ticks), times.type, mask=mask)
