"""Counting how often each word comes, by sorting the words that the loop lists.

The pairs of a group and a value are often nearly as many as the rows. A table of them then misses
the cache at every row, where a sort takes a few nanoseconds. It also leaves a group's values side
by side, which makes each later step quicker.
"""

import numpy as np

from foresum.fold.numbering import changes
from foresum.native import Int64s, address_of
from foresum.synopses.shards.segments import machine as m
from foresum.synopses.shards.segments.assembly import Assembly, Value

MOST_WORDS, ROOM_PART = 4_000_000, 8
"""At most so many are sorted at a time, and they take at most this part of the shelf's room."""


class WordCounts:
    """No other assembly may run between `clear` and `counted`."""

    def __init__(self, code: Assembly, word: Value, rows: int) -> None:
        """The word is never null or negative. The loop should list no more than `rows` of them."""
        room = min(rows, MOST_WORDS, code.source.shelf.room // ROOM_PART // 8) + m.LEAF_ROWS
        self._listed, self._flags = np.empty(room, np.int64), np.empty(room, np.uint8)
        self._state, self._kind = code.state, np.dtype("u4" if word.high < 2**32 else "i8")
        code.emit(m.EMIT, word, x=address_of(self._listed), y=address_of(self._flags), z=1)

    def __len__(self) -> int:
        """There are at most so many distinct words."""
        return len(self._words) + self._state[m.EMITTED]

    def clear(self) -> None:
        self._words: Int64s = np.zeros(0, np.int64)
        self._counts: Int64s = np.zeros(0, np.int64)
        self._state[m.EMITTED], self._state[m.EMIT_ROOM] = 0, len(self._listed)

    def make_room(self) -> None:
        if self._state[m.EMITTED] + m.LEAF_ROWS > len(self._listed):
            self.counted()

    def counted(self) -> tuple[Int64s, Int64s]:
        """Gives the distinct words so far in order, and how often each has come."""
        words = self._listed[: self._state[m.EMITTED]].astype(self._kind, copy=False)
        self._state[m.EMITTED] = 0
        words.sort()
        firsts = _firsts(words)
        counts, words = np.diff(firsts, append=len(words)), words.take(firsts)
        if len(self._words):
            words, counts = np.append(self._words, words), np.append(self._counts, counts)
            order = words.argsort(kind="stable")  # which merges two sorted stretches in one pass
            firsts = _firsts(words := words.take(order))
            counts, words = np.add.reduceat(counts.take(order), firsts), words.take(firsts)
        self._words, self._counts = words.astype(np.int64, copy=False), counts
        return self._words, self._counts


def _firsts(words: np.ndarray) -> Int64s:
    return np.flatnonzero(changes(words))
