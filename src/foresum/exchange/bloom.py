"""A Bloom filter of 64-bit hashes. All of a key's bits lie in one word, so a test reads once."""

from hashlib import shake_128

import numpy as np
import numpy.typing as npt

from foresum.exchange import loops
from foresum.exchange.loops import Words
from foresum.fold.loops import are_worthwhile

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
    if are_worthwhile(max(len(hashes), len(words))):  # A large filter meets many batches.
        loops.find_keys(words, _MASKS, hashes, found)
    else:
        places, masks = _bits(words, hashes)
        np.equal(words.take(places) & masks, masks, found)
    return found


def _bits(words: Words, hashes: Words) -> tuple[npt.NDArray[np.int64], Words]:
    places = (hashes >> 32) * np.uint64(len(words)) >> 32
    return places.view(np.int64), _MASKS.take(hashes.view(np.int64) & _PATTERNS - 1)
