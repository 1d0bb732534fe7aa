"""A Bloom filter of 64-bit hashes. All of a key's bits lie in one word, so a test reads once."""

from hashlib import shake_128

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from foresum.engine import Engine
from foresum.exchange import loops
from foresum.exchange.loops import Words
from foresum.fold.loops import are_worthwhile

_MIXER, _HASH_OF_NULL = np.uint64(0xD6E8FEB86659FD93), np.uint64(0xBF58476D1CE4E5B9)
_PATTERNS, _BITS = 1 << 12, 4
_PLACES = np.frombuffer(shake_128().digest(_PATTERNS * _BITS), np.uint8).astype(np.uint64) & 63
_MASKS: Words = np.bitwise_or.reduce(np.uint64(1) << _PLACES.reshape(_BITS, _PATTERNS))
"""Random words with a few bits set, which are the same on every machine."""


def add(words: Words, hashes: Words) -> None:
    if are_worthwhile(len(hashes)):
        loops.add_keys(words, _MASKS, hashes)
    else:
        np.bitwise_or.at(words, *_bits(words, hashes))


def may_have(words: Words, hashes: Words) -> npt.NDArray[np.bool_]:
    found = np.empty(len(hashes), np.bool_)
    if are_worthwhile(len(hashes)):
        loops.find_keys(words, _MASKS, hashes, found)
    else:
        places, masks = _bits(words, hashes)
        np.equal(words.take(places) & masks, masks, found)
    return found


def _bits(words: Words, hashes: Words) -> tuple[npt.NDArray[np.int64], Words]:
    places = (hashes >> 32) * np.uint64(len(words)) >> 32
    return places.view(np.int64), _MASKS.take(hashes.view(np.int64) & _PATTERNS - 1)


def hashes_of(keys: "pa.Array") -> Words:
    """What DuckDB's `hash` gives for these integers, as BIGINTs. See `agrees_with`."""
    hashes: Words = keys.cast(pa.int64()).fill_null(0).to_numpy().astype(np.uint64)
    for _ in range(2):
        hashes ^= hashes >> np.uint64(32)
        hashes *= _MIXER
    hashes ^= hashes >> np.uint64(32)
    if keys.null_count:
        hashes[keys.is_null().to_numpy(zero_copy_only=False)] = _HASH_OF_NULL
    return hashes


def agrees_with(engine: Engine) -> bool:
    """Whether `hashes_of` may be used, as another release of DuckDB could hash otherwise."""

    def ask(_: list[int]) -> list[bool]:
        keys = pa.array([0, 7, -1, 2**63 - 1, None], pa.int64())
        theirs = engine.query("SELECT hash(key) FROM keys", keys=pa.table({"key": keys}))
        return [theirs[0].to_pylist() == hashes_of(keys).tolist()]

    return engine.recall(["whether its hash of a BIGINT is known"], ask)[0]
