"""A slice of a table: the rows of some of its keys, chosen by the hash that deals shards."""

from collections.abc import Sequence

from msgspec import Struct

from foresum.model.codec import ChunkSet
from foresum.model.synopses.numbering import places_of, ranges_of
from foresum.model.synopses.shards import Sharding, marks_in

HEAVY_SHARE = 0.2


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
    heavy_share: float = HEAVY_SHARE
    """Those keys are guessed to have this share of the rows."""

    @property
    def share(self) -> float:
        """Guesses its share of a table's rows."""
        return len(self.ranges) / (1 << self.bits) + self.heavy_share * self.has_heavy

    def shards(self, sharding: Sharding) -> Sequence[int]:
        """Gives the shards that may have its rows. A heavy key has some in every shard."""
        return range(sharding.count) if self.is_spread(sharding) else self.homes(sharding)

    def is_within(self, sharding: Sharding) -> bool:
        """Whether those shards are dealt by its key and have all its rows, as thin ones may not."""
        has_spread = sharding.keeps_spread or not self.is_spread(sharding)
        is_keyed = sharding.key is not None and sharding.key.name == self.column
        return is_keyed and has_spread and max(self.homes(sharding), default=0) < sharding.count

    def has_all_of(self, sharding: Sharding, shard: int) -> bool:
        """Whether it is sure to have each row of that shard, which must be dealt by its key."""
        if (finer := sharding.bits + sharding.thin - self.bits) < 0 or sharding.keeps_spread:
            return False
        shard = int(ranges_of(sharding.seed, sharding.bits + sharding.thin)[shard])
        others = marks_in(self.heavy) - marks_in(sharding.heavy)
        has_heavy = any(mark >> 32 - self.bits - finer == shard for mark in others)
        return shard >> finer in self.ranges and not has_heavy

    def is_spread(self, sharding: Sharding) -> bool:
        """Whether it has any key that the sharding spreads."""
        others = marks_in(sharding.heavy) - marks_in(self.heavy)
        return self.has_heavy or any(mark >> 32 - self.bits in self.ranges for mark in others)

    def homes(self, sharding: Sharding) -> list[int]:
        """Gives the shards of those of its keys that the sharding does not spread."""
        bits = sharding.bits + sharding.thin
        if not (sharding.key and sharding.key.name == self.column):
            return list(range(sharding.count))
        finer, coarser = max(bits - self.bits, 0), max(self.bits - bits, 0)
        homes = {(n >> coarser << finer) + step for n in self.ranges for step in range(1 << finer)}
        if self.has_heavy:
            homes |= {mark >> 32 - bits for mark in marks_in(self.heavy) - marks_in(sharding.heavy)}
        return sorted(places_of(sharding.seed, bits)[list(homes)].tolist())
