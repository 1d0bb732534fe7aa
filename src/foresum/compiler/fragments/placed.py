"""Where a relation's rows are, among the tasks of the fragments that compute it."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

from foresum.compiler.expressions import Expr, columns_in
from foresum.compiler.tree import Rel

Slot = dict[Expr, bool]
"""The expressions that equal one hashed key, each with whether its nulls are in one partition."""


@dataclass(frozen=True)
class Placed:
    """A relation that is ready to run. Its leaves are scans and exchanges."""

    branches: tuple[Rel, ...]
    """Its rows are those of all of these, which have the same columns. Each goes to a fragment of
    its own, so that the arms of a UNION ALL need no exchange."""
    is_split: bool
    """Whether tasks share its rows. Otherwise it has one branch, which one task computes."""
    slots: tuple[Slot, ...] = ()
    """The keys by whose hash the rows are shared, if they are."""
    origin: int | None = None
    """An exchange that has hashed them so, and was sent all the keys that they have."""

    @property
    def rel(self) -> Rel:
        (only,) = self.branches
        return only

    def map(self, change: Callable[[Rel], Rel]) -> "Placed":
        """The same, after an operator that keeps the columns and moves no row."""
        return replace(self, branches=tuple(map(change, self.branches)))

    def places(self, keys: Sequence[Expr], nulls_match: Sequence[bool]) -> list[int] | None:
        """For each slot, the place of a key that fills it. None if equal keys may be apart."""
        found = []
        for slot in self.slots:
            fits = [i for i, x in enumerate(keys) if x in slot and (slot[x] or not nulls_match[i])]
            if not fits:
                return None
            found.append(fits[0])
        return found or None

    def groups(self, keys: Sequence[Expr]) -> bool:
        """Whether rows with equal keys, or null ones, are in one task."""
        return not self.is_split or self.places(keys, [True] * len(keys)) is not None

    def through(self, items: dict[Expr, Expr]) -> "Placed":
        """The same, with the slots as they are after this projection."""
        kept = {column for column, x in items.items() if column == x}
        slots = tuple(
            {x: together for x, together in slot.items() if kept.issuperset(columns_in([x]))}
            | {column: slot[x] for column, x in items.items() if x in slot}
            for slot in self.slots
        )
        return replace(self, slots=slots) if all(slots) else Placed(self.branches, self.is_split)


def whole(rel: Rel) -> Placed:
    return Placed((rel,), is_split=False)
