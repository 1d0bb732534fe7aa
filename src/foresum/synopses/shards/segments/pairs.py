"""The pairs of a group and a key that one shard has, for a distinct count of the shards' key.

The loop lists pairs until a bitmap for each group would be the smaller. A light key is in no other
shard, so its pairs need only be counted. Heavy keys are in many, so theirs are kept.
"""

from collections.abc import Mapping

import numpy as np

from foresum.fold.numbering import changes
from foresum.native import Codes, Int64s, address_of, compiled
from foresum.native.memory import count_bits, prefetch
from foresum.synopses.shards.segments import machine as m

FEW_WORDS, MOST_WORDS, WORDS_A_PAIR = 2**13, 2**22, 16
FIRST_ROOM = 2**14
_LOW = 2**32 - 1


class PairSet:
    def __init__(self) -> None:
        self.record = np.zeros(m.PAIR_SET_SIZE, np.int64)
        self._pairs, self._bitmaps = np.empty(FIRST_ROOM, np.int64), np.zeros(0, np.int64)
        self._needed = 0

    def begin(self, keys: int, groups: int | None, shift: int) -> None:
        """Begins a shard. `groups` is None if there may yet be more of them."""
        words = (keys + 63) // 64
        self._needed = MOST_WORDS + 1 if groups is None else groups * words
        self.record[:] = address_of(self._pairs), 0, len(self._pairs), 0, words, shift
        if self._needed <= min(max(FEW_WORDS, 2 * len(self._bitmaps)), MOST_WORDS):
            self._use_bitmaps()

    def make_room(self) -> None:
        record, count = self.record, int(self.record[m.PAIR_COUNT])
        if count + m.LEAF_ROWS <= len(self._pairs):
            return
        if self._needed <= min(WORDS_A_PAIR * count, MOST_WORDS):
            self._use_bitmaps()
        else:
            self._pairs, old = np.empty(4 * len(self._pairs), np.int64), self._pairs
            self._pairs[:count] = old[:count]
            record[m.PAIRS], record[m.PAIR_ROOM] = address_of(self._pairs), len(self._pairs)

    def end(self, listed: Int64s, counts: Int64s) -> tuple[Int64s, Int64s]:
        """Gives the groups and keys of the pairs whose keys have a bit in `listed`.

        It adds the other pairs to the `counts` of their groups.
        """
        if self.record[m.BITMAPS]:
            bitmaps = self._bitmaps[: self._needed]
            out = np.empty(_count_bitmaps(bitmaps, listed, counts), np.int64)
            if len(out):
                _list_bitmaps(bitmaps, len(listed), out)
            return out >> 32, out & _LOW
        pairs = self._pairs[: self.record[m.PAIR_COUNT]]
        dealt = np.empty(len(pairs), np.uint32)
        if 64 * len(listed) < len(counts):
            ends, last = np.zeros(64 * len(listed) + 2, np.uint32), np.zeros(len(counts), np.uint32)
            _deal(pairs, 0, ends, dealt)
            out = pairs[: _count_by_key(dealt, ends, listed, counts, last, pairs)]
        else:
            ends, seen = np.zeros(len(counts) + 2, np.uint32), np.zeros(len(listed), np.int64)
            _deal(pairs, 32, ends, dealt)
            out = pairs[: _count_by_group(dealt, ends, listed, counts, seen, pairs)]
        return out >> 32, out & _LOW

    def _use_bitmaps(self) -> None:
        """They are all zero between one shard and the next."""
        record = self.record
        if len(self._bitmaps) < self._needed:
            self._bitmaps = np.zeros(self._needed + self._needed // 8, np.int64)
        _set_bits(self._pairs[: record[m.PAIR_COUNT]], int(record[m.WORDS]), self._bitmaps)
        record[m.BITMAPS], record[m.PAIR_COUNT] = address_of(self._bitmaps), 0


class HeavyPairs:
    """The pairs of several shards that have a heavy key. Most are in every one of them."""

    def __init__(self) -> None:
        self._places: dict[int | str, int] = {}
        self._words = [np.zeros(0, np.int64)]

    def __len__(self) -> int:
        return sum(map(len, self._words))

    def add(self, groups: Int64s, numbers: Int64s, heavy: Mapping[int, int | str]) -> None:
        """`heavy` has the keys for which those numbers stand in one shard."""
        places, known = np.empty(max(heavy, default=0) + 1, np.int64), self._places
        places[list(heavy)] = [known.setdefault(key, len(known)) for key in heavy.values()]
        self._words.append(groups << 32 | places.take(numbers))

    def distinct(self) -> tuple[Int64s, Int64s, list[int | str]]:
        """Gives the group of each pair, the place of its key, and the keys."""
        (words := np.concatenate(self._words)).sort()
        words = words.compress(changes(words))
        return words >> 32, words & _LOW, list(self._places)


@compiled
def _set_bits(pairs: Int64s, words: int, bitmaps: Int64s) -> None:
    for i in range(len(pairs)):
        key = pairs[i] & _LOW
        bitmaps[np.uint64((pairs[i] >> 32) * words + (key >> 6))] |= 1 << (key & 63)


@compiled
def _count_bitmaps(bitmaps: Int64s, listed: Int64s, counts: Int64s) -> int:
    """Leaves only the bits that are to be listed, and counts those."""
    left = 0
    for group in range(len(bitmaps) // len(listed)):
        own, counted = bitmaps[group * len(listed) :], 0
        own[0] &= -2
        for i in range(len(listed)):
            counted += count_bits(own[i] & ~listed[i])
            own[i] &= listed[i]
            left += count_bits(own[i])
        counts[group] += counted
    return left


@compiled
def _list_bitmaps(bitmaps: Int64s, words: int, out: Int64s) -> None:
    done = 0
    for group in range(len(bitmaps) // words):
        own = bitmaps[group * words :]
        for i in range(words):
            while own[i]:
                out[done] = group << 32 | 64 * i + count_bits(
                    ~own[i] & np.int64(np.uint64(own[i]) - np.uint64(1))
                )
                own[i] ^= 1 << (out[done] & 63)
                done += 1


@compiled
def _deal(pairs: Int64s, shift: int, ends: Codes, out: Codes) -> None:
    """Sorts the pairs by their half at that shift, and gives their other halves.

    It is far quicker by the half that has the fewer values, as each has a place in the cache.
    """
    for i in range(len(pairs)):
        ends[np.uint64((pairs[i] >> shift & _LOW) + 2)] += 1
    for value in range(2, len(ends)):
        ends[value] += ends[value - 1]
    for i in range(len(pairs)):
        at = np.uint64((pairs[i] >> shift & _LOW) + 1)
        place = ends[at]
        out[place], ends[at] = pairs[i] >> 32 - shift, place + 1
        prefetch(np.int64(out.ctypes.data) + 4 * place + m.LINE)  # a missed store stalls


@compiled
def _count_by_group(
    keys: Codes, ends: Codes, listed: Int64s, counts: Int64s, seen: Int64s, out: Int64s
) -> int:
    """Passes each group's keys through one bitmap. Counts the pairs that it lists in `out`."""
    done = 0
    for group in range(len(counts)):
        own, counted = keys[ends[group] : ends[group + 1]], 0
        seen[0] = 1
        for i in range(len(own)):
            word, shift = np.uint64(own[i] >> 6), np.int64(own[i] & 63)
            is_new = ~seen[word] >> shift & 1
            seen[word] |= 1 << shift
            counted += is_new
            if listed[word] >> shift & is_new:
                out[done], done, counted = group << 32 | own[i], done + 1, counted - 1
        for i in range(len(own)):
            seen[np.uint64(own[i] >> 6)] = 0
        counts[group] += counted
    return done


@compiled
def _count_by_key(
    groups: Codes, ends: Codes, listed: Int64s, counts: Int64s, last: Codes, out: Int64s
) -> int:
    """Does the same by noting the `last` key that each group has met."""
    done = 0
    for key in range(1, len(ends) - 2):
        own, is_listed = groups[ends[key] : ends[key + 1]], listed[key >> 6] >> (key & 63) & 1
        for i in range(len(own)):
            is_new, last[own[i]] = last[own[i]] != key, key
            if is_listed:
                out[done], done = np.int64(own[i]) << 32 | key, done + is_new
            else:
                counts[own[i]] += is_new
    return done
