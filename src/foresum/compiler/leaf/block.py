"""A query as one block: rows, at most one aggregation, and what is done to its groups."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from foresum.compiler import expressions as bound
from foresum.compiler.leaf.cut import Cut
from foresum.compiler.leaf.joins import Join
from foresum.model.plan import PLACE_BITS, Listing, Order
from foresum.sql.expressions.expression import Expr, as_column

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
    columns: dict[bound.Expr, Expr]
    """The value of each of the tree's columns."""
    filter: list[Expr] = field(default_factory=list)
    joins: list[Join] = field(default_factory=list)
    items: list[Expr] = field(default_factory=list)
    """Under a LIMIT with no order, the place of each unnested item in its list."""
    cut: Cut | None = None
    """With one, `columns` and all that follows are over the groups."""
    keys: list[bound.Expr] = field(default_factory=list)
    """The tree's columns that it is grouped by."""
    having: list[Expr] = field(default_factory=list)
    qualify: list[Expr] = field(default_factory=list)
    order: list[Sort] = field(default_factory=list)
    limit: int | None = None
    offset: int = 0
    beneath: "Block | None" = None
    """If its rows are not the table's, but another aggregation's: that one."""

    def above(self) -> list[Expr]:
        sorts = (sort.value for sort in self.order)
        return [*self.columns.values(), *self.having, *self.qualify, *sorts]

    @property
    def has_windows(self) -> bool:
        return bool(self.qualify) or any(value.find("window") for value in self.above())

    @property
    def is_limited(self) -> bool:
        return self.limit is not None or self.offset > 0

    def listed(self) -> "Block":
        """The rows of a block that has no cut, as the groups of one."""
        sorts = [sort._replace(value=as_column(sort.value)) for sort in self.order]
        values = [*([sort.value for sort in sorts] or [PLACE]), *self.columns.values()]
        cut = Cut(values, [list(range(len(values)))])
        order = [sort._replace(value=cut.key(sort.value)) for sort in sorts]
        terms = tuple(Order(s.value.sql, s.descending, s.nulls_first) for s in order)
        most = None if self.limit is None else min(self.limit + self.offset, MOST_ROWS)
        is_by_place = self.is_limited and not order
        items = tuple(x.sql for x in self.items) if is_by_place else ()
        cut.listing = Listing(terms, most, is_by_place, items)
        if is_by_place:
            order = [Sort(cut.key(PLACE), descending=False, nulls_first=False)]
        columns = {column: cut.key(value) for column, value in self.columns.items()}
        return replace(self, cut=cut, columns=columns, order=order)

    def sink(self, join: Join) -> Join:
        """For a join to the groups by their keys, the same join to the rows beneath them.

        The two are equal only if a group finds at most one row of the lookup.
        """
        cut = self.cut
        assert cut
        if not cut.keys or cut.listing or not cut.is_plain or self.has_windows or self.is_limited:
            raise Tangled
        if join.condition.find("aggregate"):
            raise Tangled
        return join._replace(condition=cut.below(join.condition))

    def closed(self) -> "Block":
        """The block, whose cut now has the aggregates that it reads.

        Each column that is read of a lookup whose join was sunk becomes one more key.
        """
        assert self.cut
        cut = self.cut.copy()
        return replace(self, cut=cut).map(lambda value: cut.adopt(cut.above(value)))

    def map(self, change: Callable[[Expr], Expr]) -> "Block":
        """With that change to all that is `above`."""
        return replace(
            self,
            columns={column: change(value) for column, value in self.columns.items()},
            having=list(map(change, self.having)),
            qualify=list(map(change, self.qualify)),
            order=[sort._replace(value=change(sort.value)) for sort in self.order],
        )
