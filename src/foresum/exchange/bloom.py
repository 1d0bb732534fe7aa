"""A Bloom filter of 64-bit hashes. All of a key's bits lie in one word, so a test reads once."""

from hashlib import shake_128

import numpy as np
import numpy.typing as npt

Words = npt.NDArray[np.uint64]

_PATTERNS, _BITS = 1 << 12, 4
_PLACES = np.frombuffer(shake_128().digest(_PATTERNS * _BITS), np.uint8).astype(np.uint64) & 63
_MASKS: Words = np.bitwise_or.reduce(np.uint64(1) << _PLACES.reshape(_BITS, _PATTERNS))
"""Random words with a few bits set, which are the same on every machine."""


def add(words: Words, hashes: Words) -> None:
    np.bitwise_or.at(words, *_bits(words, hashes))


def may_have(words: Words, hashes: Words) -> npt.NDArray[np.bool_]:
    places, masks = _bits(words, hashes)
    found: npt.NDArray[np.bool_] = words.take(places) & masks == masks
    return found


def _bits(words: Words, hashes: Words) -> tuple[npt.NDArray[np.int64], Words]:
    places = (hashes >> 32) * np.uint64(len(words)) >> 32
    return places.view(np.int64), _MASKS.take(hashes.view(np.int64) & _PATTERNS - 1)
