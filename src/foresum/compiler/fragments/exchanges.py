"""The exchanges of one query, and the ways in which a relation is sent to one."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal

from foresum.compiler.expressions import Expr, Namer
from foresum.compiler.fragments.placed import Placed, whole
from foresum.compiler.fragments.sizes import WIDE, Sizes
from foresum.compiler.tree import Filter, Project, Received, Rel, Scan, Unnest, Values

Wanted = frozenset[Expr]
"""Keys by which a later operator will need the rows to be hashed."""


@dataclass
class Exchange:
    """What some fragments, one for each branch, send on."""

    branches: tuple[Rel, ...]
    kind: Literal["hash", "range", "broadcast", "gather"]
    keys: tuple[Expr, ...] = ()
    spreads_nulls: bool = False
    is_shared: bool = False
    """Whether several operators read it."""
    filtered_by: int | None = None
    """An exchange, such that rows whose keys it lacks are of no use."""
    last_resort: str | None = None
    """The operation for which it is read whole, though it may be large."""


class Exchanges:
    def __init__(self, sizes: Sizes, fresh: Namer) -> None:
        self.sizes, self.fresh = sizes, fresh
        self.made: list[Exchange] = []

    def send(self, exchange: Exchange) -> Placed:
        """The exchange's rows, as its readers have them."""
        number, is_split = len(self.made), exchange.kind in ("hash", "range")
        self.made.append(exchange)
        rows = Received([], number, exchange.branches[0].columns, is_whole=not is_split)
        if exchange.kind != "hash":
            return Placed((rows,), is_split)
        slots = tuple({x: not exchange.spreads_nulls} for x in exchange.keys)
        return Placed((rows,), is_split, slots, number)

    def hashed(self, placed: Placed, keys: Sequence[Expr], spreads_nulls: bool = False) -> Placed:
        return self.send(Exchange(placed.branches, "hash", tuple(keys), spreads_nulls))

    def gathered(self, placed: Placed, source: Rel, operation: str) -> Rel:
        """All the rows, in one task. `source` is the relation before it was placed."""
        return self._whole(placed, source, operation, "gather") if placed.is_split else placed.rel

    def broadcast(self, placed: Placed, source: Rel, operation: str) -> Rel:
        """All the rows, in every task. Each works them out for itself, if that costs little."""
        cheap = Scan | Values | Received | Project | Filter | Unnest
        if not placed.is_split and all(isinstance(each, cheap) for each in placed.rel.walk()):
            return placed.rel
        return self._whole(placed, source, operation, "broadcast")

    def grouped(
        self, placed: Placed, source: Rel, keys: Sequence[Expr], wanted: Wanted, operation: str
    ) -> Placed:
        """The rows, with all of equal keys in one task."""
        if placed.groups(keys):
            return placed
        if not keys or self.sizes.is_small(source):
            return whole(self.gathered(placed, source, operation))
        return self.hashed(placed, [keys[i] for i in self.choose(keys, wanted)])

    def choose(self, keys: Sequence[Expr], wanted: Wanted) -> list[int]:
        """The places of the keys to hash. They are fewer than all if that saves an exchange."""
        some = [i for i, x in enumerate(keys) if x in wanted]
        is_wide = some and self.sizes.values(keys[i] for i in some) >= WIDE
        return some if is_wide else list(range(len(keys)))

    def wish(self, keys: Sequence[Expr], wanted: Wanted) -> Wanted:
        """What an operator that needs these keys together asks of its input."""
        return frozenset(keys[i] for i in self.choose(keys, wanted))

    def _whole(
        self, placed: Placed, source: Rel, operation: str, kind: Literal["broadcast", "gather"]
    ) -> Rel:
        """Rows that are in an exchange already are read from there."""
        *above, last = placed.branches[0].walk()
        is_copy = all(isinstance(each, Project) for each in above) and not placed.branches[1:]
        if is_copy and isinstance(last, Received) and len(last.columns) <= len(source.columns):
            number = last.exchange
            rows = placed.rel.rewritten(
                lambda each: replace(each, is_whole=True) if isinstance(each, Received) else each
            )
        else:
            number, rows = len(self.made), self.send(Exchange(placed.branches, kind)).rel
        if not self.sizes.is_small(source):
            self.made[number].last_resort = operation
        return rows
