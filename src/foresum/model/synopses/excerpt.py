"""Excerpts: views that keep some of a chunk's rows, with some of their columns."""

from typing import Literal

from msgspec import Struct

from foresum.model.table import Column

KEYS = 2**44
"""An id's *key* is a seeded hash of it, below this."""
OWN_COLUMNS = KEY, IS_BOT, EDGE = "_excerpt key", "_excerpt is bot", "_excerpt edge"
"""The columns that an excerpt has beside the table's own."""

End = Literal["min", "max"]


class Hashing(Struct, frozen=True, array_like=True):
    """How ids become keys."""

    column: str
    seed: int
    check: int
    """Tells DuckDB's hash function from another version's, whose keys would not match."""


class KeySample(Struct, frozen=True, tag=True):
    """Every row of the ids whose keys are small. A null id has no key."""

    hashing: Hashing
    columns: tuple[Column, ...]
    limits: tuple[int, ...]
    """Rising. Layer n holds the keys from the limit before it up to its own."""
    rounded: tuple[str, ...] = ()
    """The columns that are kept only well enough to be compared with round numbers."""

    @property
    def layers(self) -> int:
        return len(self.limits)

    @property
    def subject(self) -> tuple[str, str]:
        """The function and the column of the aggregates that it is for."""
        return "count_distinct", self.hashing.column


class Extremes(Struct, frozen=True, tag=True):
    """A chunk's most extreme rows in one column, each with the *edge*: the best of the others."""

    column: str
    end: End
    columns: tuple[Column, ...]
    """That one too."""
    rows_a_byte: float
    """Of the chunk's file."""
    rounded: tuple[str, ...] = ()

    @property
    def layers(self) -> int:
        return 1

    @property
    def subject(self) -> tuple[str, str]:
        return self.end, self.column


class Use(Struct, frozen=True, array_like=True):
    """What an excerpt would need to serve one aggregate of a job."""

    function: Literal["count_distinct", "min", "max"]
    column: str
    others: tuple[str, ...]
    """The columns that say which rows count, and for which group."""
    compared: tuple[str, ...] = ()
    """Those of them that are only compared with round numbers."""
