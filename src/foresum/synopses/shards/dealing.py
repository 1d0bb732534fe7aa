"""Giving each row its shard.

A row's shard is the top bits of its key's hash. The hash is the same in every table, and for equal
values of unlike integer types, so tables that share an id can meet without an exchange. A row whose
key is null or heavy is *spread*: it is dealt by its chunk and its place there. So shards are even,
a light key lies in one shard, and dealing is a pure function of the files.

Thin shards are a few of many more. A row that they lack is given a number past their last.

Stored shards depend on every constant here, so none may change.
"""

from hashlib import shake_128
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from foresum.fold import texts
from foresum.model.synopses.numbering import places_of
from foresum.model.synopses.shards import Sharding
from foresum.model.table import Chunk
from foresum.scan.pieces import Entries, Piece
from foresum.synopses.samples.draw import mix

Hashes = npt.NDArray[np.uint64]
Flags = npt.NDArray[np.bool_]
KEY_TYPES = frozenset(
    {u + kind for u in ("", "U") for kind in ("TINYINT", "SMALLINT", "INTEGER", "BIGINT")}
    | {"VARCHAR", "UUID"}
)
MOST_BITS = 15
_KEY_SALT, _ROW_SALT = np.frombuffer(shake_128(b"shards").digest(16), "<u8")
"""These keep the hashes apart from DuckDB's, by which an exchange cuts a shard's rows again."""
_HALF = np.uint64(32)
_NO_SHARD = np.uint16(1 << MOST_BITS)


class Dealt(NamedTuple):
    """Each array has an item for each row."""

    shards: npt.NDArray[np.uint16]
    is_spread: Flags


def hashes(keys: pa.Array) -> Hashes:
    """Hashes integers or texts. The hash of a null means nothing."""
    if pa.types.is_integer(keys.type):
        words = (keys.fill_null(0) if keys.null_count else keys).to_numpy()
    else:
        words = texts.hashes(pa.chunked_array([keys])).to_numpy()
    return mix(words.astype(np.int64, copy=False).view(np.uint64) ^ _KEY_SALT)


def marks(hashed: Hashes) -> npt.NDArray[np.uint32]:
    """Gives what `Sharding.heavy` would list for these hashes."""
    return (hashed >> _HALF).astype(np.uint32)


def is_heavy(sharding: Sharding, hashed: Hashes) -> Flags:
    heavy, own = np.frombuffer(sharding.heavy, np.uint32), marks(hashed)
    may_be = np.zeros(1 << 16, bool)
    may_be[heavy.astype(np.uint16)] = True
    found: Flags = may_be.take(own.astype(np.uint16))
    suspects = own[places := np.flatnonzero(found)]
    found[places] = heavy.take(heavy.searchsorted(suspects), mode="clip") == suspects
    return found


def homes(sharding: Sharding, hashed: Hashes) -> npt.NDArray[np.uint16]:
    """Gives the shards of light keys."""
    ranges = _top(hashed, bits := sharding.bits + sharding.thin)
    if sharding.seed is None:
        return ranges
    return places_of(sharding.seed, bits).astype(np.uint16).take(ranges)


def deal(
    sharding: Sharding, keys: Entries | None, chunks: npt.NDArray[np.uint32], places: Hashes
) -> Dealt:
    """Deals rows by their keys, their chunks' ids, and their places in those chunks from 0."""
    if keys is None:
        shards = np.full(len(places), _NO_SHARD)
    else:
        shards = homes(sharding, hashed := hashes(keys.values))
        shards[is_heavy(sharding, hashed)] = _NO_SHARD
        if keys.values.null_count:
            shards[keys.values.is_null().to_numpy(zero_copy_only=False)] = _NO_SHARD
        if keys.codes is not None:
            shards[0] = _NO_SHARD
            shards = shards.take(keys.codes, mode="clip")
    spread = np.flatnonzero(is_spread := shards == _NO_SHARD)
    seeds = mix(chunks[spread].astype(np.uint64) ^ _ROW_SALT)
    shards[spread] = _top(mix(seeds + places[spread]), sharding.bits)
    if not sharding.keeps_spread:
        shards[spread] = sharding.count
    return Dealt(shards, is_spread)


def deal_piece(sharding: Sharding, chunk: Chunk, piece: Piece) -> Dealt:
    """The piece must have the key's column. It may be a bundle."""
    keys = piece.entries(sharding.key.name) if sharding.key else None
    return deal(sharding, keys, piece.for_rows(chunk, lambda c: np.uint32(c.id)), piece.places())


def _top(hashed: Hashes, bits: int) -> npt.NDArray[np.uint16]:
    return (hashed >> np.uint64(48)).astype(np.uint16) >> np.uint16(16 - bits)
