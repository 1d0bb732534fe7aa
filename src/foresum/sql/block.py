"""A query as one block: rows, at most one aggregation, and what is done to its groups."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from foresum.model.plan import PLACE_BITS, Listing, Order
from foresum.model.table import Column
from foresum.sql.cut import Cut, aggregate_number
from foresum.sql.expression import Expr, as_column
from foresum.sql.join import Join
from foresum.sql.mistake import unsupported
from foresum.sql.qualify import Binding

PLACE = Expr("form", f"((t._chunk::BIGINT << {PLACE_BITS}) + row_number() OVER ())")
"""Of a matching row."""
MOST_ROWS = 2**61
"""Tools write the largest BIGINT for no limit, and an offset would overflow that."""


class Tangled(Exception):
    """The query's rows are not simply some of the groups."""


class Sort(NamedTuple):
    value: Expr
    descending: bool
    nulls_first: bool


@dataclass
class Block:
    columns: list[Binding]
    filter: list[Expr] = field(default_factory=list)
    joins: list[Join] = field(default_factory=list)
    cut: Cut | None = None
    """With one, `columns` and all that follows are over the groups."""
    having: list[Expr] = field(default_factory=list)
    qualify: list[Expr] = field(default_factory=list)
    order: list[Sort] = field(default_factory=list)
    limit: int | None = None
    offset: int = 0
    is_distinct: bool = False
    beneath: "Block | None" = None
    """If its rows are not the table's, but another aggregation's: that one."""

    def above(self) -> list[Expr]:
        sorts = (sort.value for sort in self.order)
        return [*(b.value for b in self.columns), *self.having, *self.qualify, *sorts]

    @property
    def has_windows(self) -> bool:
        return bool(self.qualify) or any(value.find("window") for value in self.above())

    @property
    def is_limited(self) -> bool:
        return self.limit is not None or self.offset > 0

    def require_named(self, columns: list[Column]) -> None:
        """These are DuckDB's for the same query. Values must never come under another's name."""
        pairs = zip(self.columns, columns, strict=False)
        if len(columns) != len(self.columns) or any(
            b.name and not b.is_named(c.name) for b, c in pairs
        ):
            raise unsupported("This select list", hint="List its columns, each under its own name.")

    def listed(self) -> "Block":
        """The rows of a block that has no cut, as the groups of one."""
        sorts = [sort._replace(value=as_column(sort.value)) for sort in self.order]
        values = [*([sort.value for sort in sorts] or [PLACE]), *(b.value for b in self.columns)]
        cut = Cut(values, [list(range(len(values)))])
        order = [sort._replace(value=cut.above(sort.value)) for sort in sorts]
        terms = tuple(Order(s.value.sql, s.descending, s.nulls_first) for s in order)
        most = None if self.limit is None else min(self.limit + self.offset, MOST_ROWS)
        cut.listing = Listing(terms, most, is_by_place=self.is_limited and not order)
        if cut.listing.is_by_place:
            order = [Sort(cut.above(PLACE), descending=False, nulls_first=False)]
        columns = [binding._replace(value=cut.above(binding.value)) for binding in self.columns]
        return replace(self, cut=cut, columns=columns, order=order)

    def sink(self, join: Join) -> Join:
        """For a join to the groups by their keys, the same join to the rows beneath them.

        The two are equal only if a group finds at most one row of the lookup.
        """
        cut = self.cut
        assert cut
        if (
            not cut.keys
            or cut.listing
            or not cut.is_plain
            or self.has_windows
            or self.is_limited
            or self.is_distinct
        ):
            raise Tangled
        if any(aggregate_number(part) is not None for part in join.condition.walk()):
            raise Tangled
        return join._replace(condition=cut.below(join.condition))

    def with_lookup_keys(self) -> "Block":
        """Each column that is used of a lookup whose join was sunk becomes one more key."""
        assert self.cut
        return self.map(self.cut.adopt)

    def map(self, change: Callable[[Expr], Expr]) -> "Block":
        """With that change to all that is `above`."""
        return replace(
            self,
            columns=[binding._replace(value=change(binding.value)) for binding in self.columns],
            having=list(map(change, self.having)),
            qualify=list(map(change, self.qualify)),
            order=[sort._replace(value=change(sort.value)) for sort in self.order],
        )
