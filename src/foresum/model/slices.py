"""A slice of a table: the rows of some of its keys, chosen by the hash that deals shards."""

from msgspec import Struct

from foresum.model.codec import ChunkSet


class KeySlice(Struct, frozen=True):
    """The same slice of two tables has the same keys, however each is stored."""

    column: str
    bits: int
    ranges: ChunkSet
    """The slice has each light key whose hash has one of these as its top `bits`."""
    heavy: bytes
    """These keys, and null, are not light. The list is as in a `Sharding`."""
    has_heavy: bool = False
    """Whether the slice also has every key that is not light."""

    def shards(self, bits: int) -> list[int]:
        """Gives those of `2**bits` shards that have its light keys."""
        finer, coarser = max(bits - self.bits, 0), max(self.bits - bits, 0)
        firsts = {number >> coarser << finer for number in self.ranges}
        return [first + step for first in sorted(firsts) for step in range(1 << finer)]
