"""Many groupings of the same rows at once, at a small cost for each further grouping or measure.

The scan kernel passes over the rows once for each measure of each plan. Here each measure is cut
into *words*, which add or keep their greatest. Eight words make a *block*, and a row adds a block
to its group in one step. A plan whose keys follow from another's meets no rows at all: in the end
it is added up from that one's groups.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa

from foresum.native import Codes, Doubles, Int64s, address_of
from foresum.scan.decode import Texts, Unsupported, Vector, to_arrow
from foresum.scan.decode.vector import constant, counting, take
from foresum.scan.kernel.aggregation import integers
from foresum.scan.kernel.groups import Groups, comparable
from foresum.scan.kernel.program import Function, Program
from foresum.scan.kernel.rows import Batch, Node, Rows
from foresum.scan.kernel.totals import MASK, MOST_ROWS
from foresum.synopses.rollups.loops import (
    BITS,
    FRACTION_BITS,
    LANES,
    LOWEST_PLACE,
    PADDING,
    TILE,
    absorb,
    cut_limbs,
)

MOST_BYTES = 192 << 20
"""If the totals would take more, the rows are left to the kernel."""
_TOP = 2**63 - 1
_FLIPS = {"min": _TOP, "max": ~_TOP}
"""With these bits inverted, the best value is the greatest unsigned word."""

Total = tuple[Function | None, Node | None]
"""A function of an argument. With no function it counts the nulls, and with neither the rows."""
Word = tuple[Total, str]
"""The text is the name of a state's column, with `0` for its aggregate's place."""
_ROWS: Word = (None, None), ""


@dataclass(eq=False)
class _Block:
    is_extreme: bool
    words: list[Word] = field(default_factory=list)


class _Grouping:
    def __init__(self, program: Program) -> None:
        self.program, self.keys = program, [key.node for key in program.keys]
        self.totals: dict[Total, None] = {_ROWS[0]: None}
        for _, function, (node, _) in program.measures:
            self.totals |= {(function, node): None, (None, node): None}
        self.groups: Groups
        self.tables: dict[_Block, Int64s] = {}

    def wants(self, block: _Block) -> bool:
        return any(total in self.totals for total, _ in block.words)

    def slots(self, keys: dict[Node, Vector], count: int) -> Codes:
        slots = self.groups.slots([keys[node] for node in self.keys])
        return slots if len(slots) == count else np.repeat(slots, count)

    def table(self, block: _Block) -> Int64s:
        """It has a row for each slot, and perhaps more."""
        old = self.tables.get(block, _lines(0))
        if len(old) < len(self.groups):
            self.tables[block] = _lines(3 * len(self.groups))
            self.tables[block][: len(old)] = old
        return self.tables[block]


class Cube:
    def __init__(self, programs: Sequence[Program], parents: dict[int, int], texts: Texts) -> None:
        """No program has conditions. The batches must be decoded with these texts.

        `parents` gives for some programs the place of another, in each of whose groups the first
        one's keys are constant. It lists each program before its parent.
        """
        self._texts, self._all = texts, list(map(_Grouping, programs))
        self._parents = {self._all[child]: self._all[parent] for child, parent in parents.items()}
        for child, parent in self._parents.items():
            parent.keys += [key for key in child.keys if key not in parent.keys]
            parent.totals |= child.totals
        for each in self._all:
            each.groups = Groups(len(each.keys))
        self._roots = [each for each in self._all if each not in self._parents]
        self._keys = {node: Groups(1) for root in self._roots for node in root.keys}
        uses = Counter(total for root in self._roots for total in root.totals)
        self._room = dict.fromkeys((total for total, _ in uses.most_common()), 2**62)
        """It lists the totals, so that the usual ones share blocks. A sum can add so much more."""
        self._blocks: dict[Word, _Block] = {}
        self._seen, self._tile = 0, _lines(TILE)

    def add(self, batch: Batch) -> None:
        """It must have rows. After `Unsupported`, the cube is of no more use."""
        rows, self._seen = Rows(batch), self._seen + batch.count
        lines = sum(len(root.groups) * len(root.tables) for root in self._roots)
        if self._seen > MOST_ROWS or 8 * LANES * lines > MOST_BYTES / 3:
            raise Unsupported("more rows than a limb can count, or groups than memory should hold")
        keys = {node: _numbered(known, rows.value(node)) for node, known in self._keys.items()}
        slots = {root: root.slots(keys, rows.count) for root in self._roots}
        words = {(total, n): v for total in self._room for n, v in self._words(total, rows)}
        for block in dict.fromkeys(map(self._block_of, words)):
            lanes = [words.get(word) for word in block.words]
            targets = [(own, root.table(block)) for root, own in slots.items() if root.wants(block)]
            self._absorb(block, lanes, targets)

    def finish(self) -> list[pa.Table]:
        """Gives each program's raw table, as a `Kernel` would. There must have been a batch."""
        for child, parent in reversed(self._parents.items()):
            live = self._live(parent)
            keys = dict(zip(parent.keys, parent.groups.keys(live), strict=True))
            slots, places = child.slots(keys, len(live)), live * np.uint32(LANES)
            for block in filter(child.wants, parent.tables):
                words = parent.table(block).reshape(-1)
                lanes = [Vector(places, words[lane:], False) for lane in range(LANES)]
                self._absorb(block, lanes, [(slots, child.table(block))])
        return list(map(self._raw, self._all))

    def _words(self, total: Total, rows: Rows) -> Iterator[tuple[str, Vector]]:
        """Gives the words that are not zero in every row. Here code 0 has a value too."""
        function, node = total
        if node is None:
            yield "", constant(1, rows.count)
            return
        vector, entries = rows.value(node), dict[str, Int64s]()
        if function is None and vector.has_nulls:
            entries[""] = np.zeros(len(vector.values), np.int64)
            entries[""][0] = 1
        elif function in _FLIPS:
            is_float = vector.values.dtype.kind == "f"
            entries[""] = _in_order(comparable(vector), is_float) ^ _FLIPS[function]
            entries[""][0] = 0
        elif function == "sum":
            entries["sum0:0"] = values = vector.whole_values()
            most = max(-int(values.min()), int(values.max())) * rows.count
            if most < self._room[total]:
                self._room[total] -= most
            else:
                entries = {"sum0:0": values & MASK, "sum0:1": values >> BITS}
        elif function == "float_sum":
            entries = dict(_limbs(vector.values))
        yield from ((name, vector._replace(values=own)) for name, own in entries.items())

    def _block_of(self, word: Word) -> _Block:
        if word not in self._blocks:
            is_extreme = word[0][0] in _FLIPS
            alike = (block for block in self._blocks.values() if block.is_extreme == is_extreme)
            self._blocks[word] = next(
                (b for b in alike if len(b.words) < LANES), _Block(is_extreme)
            )
            self._blocks[word].words.append(word)
        return self._blocks[word]

    def _absorb(
        self, block: _Block, lanes: Sequence[Vector | None], targets: list[tuple[Codes, Int64s]]
    ) -> None:
        sources = np.zeros((LANES, 2), np.int64)
        for lane, vector in enumerate(lanes):
            if vector is not None:
                sources[lane] = address_of(vector.codes), address_of(vector.values)
        tables = np.array([(address_of(a), address_of(b)) for a, b in targets], np.int64)
        absorb(sources, len(targets[0][0]), tables, block.is_extreme, self._tile)

    def _column(self, grouping: _Grouping, word: Word, slots: Codes) -> Int64s:
        if (block := self._blocks.get(word)) is None:
            return np.zeros(len(slots), np.int64)
        words = grouping.table(block).reshape(-1)[block.words.index(word) :]
        return Vector(slots * np.uint32(LANES), words, False).by_row()[1:]

    def _live(self, grouping: _Grouping) -> Codes:
        counts = self._column(grouping, _ROWS, counting(len(grouping.groups)))
        return np.flatnonzero(counts).astype(np.uint32)

    def _raw(self, grouping: _Grouping) -> pa.Table:
        live, program = self._live(grouping), grouping.program
        keys = enumerate(zip(program.keys, grouping.groups.keys(live), strict=False))
        columns = {f"k{i}": self._key(vector, key.type) for i, (key, vector) in keys}
        numbers = {"_rows": (counts := self._column(grouping, _ROWS, live))}
        for i, function, (node, kind) in program.measures:
            counted = counts - self._column(grouping, ((None, node), ""), live)
            if function in _FLIPS:
                best = self._column(grouping, ((function, node), ""), live) ^ _FLIPS[function]
                values = np.append(0, _in_order(best, pa.types.is_floating(kind)))
                vector = Vector(
                    counting(len(values))[1:] * (counted > 0), values, not counted.all()
                )
                columns[f"{function}{i}"] = to_arrow(vector, kind, self._texts)
            elif not np.array_equal(counted, counts):
                numbers[f"n{i}"] = counted
            if function in ("sum", "float_sum"):
                numbers[f"sum{i}:0"] = np.zeros(len(live), np.int64)
                for name in sorted(
                    name for total, name in self._blocks if total == (function, node)
                ):
                    own = self._column(grouping, ((function, node), name), live)
                    numbers[name.replace("0", str(i), 1)] = own
        return pa.table(columns | {name: integers(each) for name, each in numbers.items()})

    def _key(self, vector: Vector, kind: pa.DataType) -> pa.Array:
        """Texts keep their dictionary."""
        if not pa.types.is_string(kind):
            return to_arrow(vector, kind, self._texts)
        entries = Vector(counting(len(vector.values))[1:], vector.values, False)
        places = pa.array(vector.codes.view(np.int32) - 1, mask=vector.codes == 0)
        return pa.DictionaryArray.from_arrays(
            places, to_arrow(entries, kind, self._texts), safe=False
        )


def _limbs(values: Doubles) -> Iterator[tuple[str, Int64s]]:
    if not (is_finite := np.isfinite(values)).all():
        for name, other in ("up0", -np.inf), ("down0", np.inf):
            yield name, (~is_finite & (values != other)).astype(np.int64)
        values = np.where(is_finite, values, 0.0)
    if (most := int((sizes := values.view(np.int64) & _TOP).max())) == 0:
        return
    least = int((sizes - 1).view(np.uint64).min()) + 1
    low, high = ((max(end >> FRACTION_BITS, 1) + PADDING) // BITS for end in (least, most))
    for place in range(LOWEST_PLACE + low, LOWEST_PLACE + high + 3):
        cut_limbs(values.view(np.int64), place, limb := np.empty(len(values), np.int64))
        if limb[:64].any() or limb.any():
            yield f"sum0:{place}", limb


def _numbered(known: Groups, key: Vector) -> Vector:
    """Gives the key with a short dictionary, which each grouping can then number cheaply."""
    if len(key.values) <= len(known):
        return key
    numbers = known.slots([Vector(counting(len(key.values)), key.values, True)])
    (entries,) = known.keys(numbers[:1])
    return Vector(take(numbers, key.codes), entries.values, key.has_nulls)


def _in_order(bits: Int64s, is_float: bool) -> Int64s:
    """The bits of negative floats run backwards. This is its own inverse."""
    return bits ^ (bits >> 63 & _TOP) if is_float else bits


def _lines(count: int) -> Int64s:
    """Gives so many rows of zeros, each in one line of the cache."""
    words = np.zeros((count + 1) * LANES, np.int64)
    return words[-address_of(words) // 8 % LANES :][: count * LANES].reshape(count, LANES)
