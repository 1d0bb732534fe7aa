"""The operators of a relational tree. A node is never changed once it is made."""

from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import NamedTuple, Self

from foresum.model.table import Column
from foresum.plan.expressions import (
    Call,
    Expr,
    Frame,
    Namer,
    SortKey,
    compared,
    constant,
    values_of,
)

NULL_SAFE = "IS NOT DISTINCT FROM"
EQUALITIES = ("=", NULL_SAFE)


class TableFacts(NamedTuple):
    """What planning knows of a table. Sizes choose among plans, and need not be exact."""

    columns: tuple[Column, ...]
    rows: int = 1
    bytes: int = 0
    is_large: bool = False
    """Whether tasks share its chunks. Otherwise it is a lookup, which each task has whole."""
    distinct: Mapping[str, float] = {}
    """By column, about how many values it has at most, where that is known."""


@dataclass(eq=False)
class Rel:
    """A relation: a bag of rows, in no order."""

    inputs: list["Rel"]

    @cached_property
    def columns(self) -> list[Expr]:
        return self._columns()

    def _columns(self) -> list[Expr]:
        return self.inputs[0].columns

    @property
    def reads(self) -> list[Expr]:
        """The expressions that it evaluates over its inputs."""
        return []

    def over(self, *inputs: "Rel") -> Self:
        return replace(self, inputs=list(inputs))

    def walk(self) -> Iterator["Rel"]:
        yield self
        for each in self.inputs:
            yield from each.walk()

    def rewritten(self, rule: Callable[["Rel"], "Rel"]) -> "Rel":
        """With the rule applied to each operator, from the leaves up."""
        return rule(self.over(*(each.rewritten(rule) for each in self.inputs)))


@dataclass(eq=False)
class Scan(Rel):
    table: str
    names: dict[Expr, str]
    position: Expr | None = None
    """A column that numbers a lookup's rows."""

    def _columns(self) -> list[Expr]:
        return [*self.names, *filter(None, [self.position])]


@dataclass(eq=False)
class Values(Rel):
    outputs: list[Expr]
    rows: list[list[Expr]]

    def _columns(self) -> list[Expr]:
        return self.outputs


@dataclass(eq=False)
class Shared(Rel):
    """One use of a CTE that is computed once. `names` maps its columns to the CTE's."""

    cte: int
    names: dict[Expr, Expr]

    def _columns(self) -> list[Expr]:
        return list(self.names)


@dataclass(eq=False)
class Received(Rel):
    """The rows that some fragments have sent to an exchange."""

    exchange: int
    outputs: list[Expr]
    is_whole: bool

    def _columns(self) -> list[Expr]:
        return self.outputs

    @property
    def relation(self) -> str:
        return f"_x{self.exchange}{'_whole' * self.is_whole}"


@dataclass(eq=False)
class Project(Rel):
    items: dict[Expr, Expr]

    def _columns(self) -> list[Expr]:
        return list(self.items)

    @property
    def reads(self) -> list[Expr]:
        return list(self.items.values())


@dataclass(eq=False)
class Filter(Rel):
    conditions: list[Expr]

    @property
    def reads(self) -> list[Expr]:
        return self.conditions


@dataclass(eq=False)
class Unnest(Rel):
    """A row for each place in the longest of some lists. `lists` maps a new column to its list."""

    lists: dict[Expr, Expr]
    position: Expr | None = None
    """A column that numbers the places, from 1."""

    def _columns(self) -> list[Expr]:
        return [*self.inputs[0].columns, *self.lists, *filter(None, [self.position])]

    @property
    def reads(self) -> list[Expr]:
        return list(self.lists.values())


@dataclass(eq=False)
class Window(Rel):
    calls: dict[Expr, Call]
    partition: tuple[Expr, ...]
    order: tuple[SortKey, ...]
    is_partial: bool = False
    """Whether it may see any share of the rows, since a later step does the work again."""

    def _columns(self) -> list[Expr]:
        return [*self.inputs[0].columns, *self.calls]

    @property
    def reads(self) -> list[Expr]:
        return [*self.partition, *values_of(self.order), *_read_by(self.calls.values())]


@dataclass(eq=False)
class Aggregate(Rel):
    keys: list[Expr]
    """Columns of the input."""
    calls: dict[Expr, Call]
    sets: list[list[Expr]] | None = None
    groupings: dict[Expr, list[Expr]] = field(default_factory=dict)
    """For each column that is a `GROUPING()`, its arguments."""
    is_partial: bool = False
    """Whether it may see any share of the rows, since a later step merges its groups."""

    def _columns(self) -> list[Expr]:
        return [*self.keys, *self.calls, *self.groupings]

    @property
    def reads(self) -> list[Expr]:
        return [*self.keys, *_read_by(self.calls.values())]


@dataclass(eq=False)
class Sort(Rel):
    """An ORDER BY. In a settled tree, only the root's input is one."""

    order: tuple[SortKey, ...]

    @property
    def reads(self) -> list[Expr]:
        return values_of(self.order)


@dataclass(eq=False)
class Limit(Rel):
    count: int | None
    offset: int = 0
    order: tuple[SortKey, ...] = ()
    is_partial: bool = False
    """Whether it may see any share of the rows, since a later step limits them again."""

    @property
    def reads(self) -> list[Expr]:
        return values_of(self.order)


@dataclass(eq=False)
class SetOperation(Rel):
    operator: str
    """UNION ALL, or EXCEPT or INTERSECT, with or without ALL."""
    outputs: list[Expr]
    arms: list[list[Expr]]
    """For each input, its value in the place of each output."""

    def _columns(self) -> list[Expr]:
        return self.outputs

    @property
    def reads(self) -> list[Expr]:
        return [x for arm in self.arms for x in arm]


class Pair(NamedTuple):
    """A join's comparison of a value from each side. The two have one type."""

    left: Expr
    operator: str
    right: Expr


@dataclass(eq=False)
class Join(Rel):
    kind: str
    """INNER, LEFT, RIGHT, FULL, SEMI or ANTI. MARK gives each left row a column that says whether
    it has a match, as IN does. SINGLE is LEFT, but fails if a row has two matches."""
    pairs: list[Pair]
    rest: list[Expr]
    """The other conditions."""
    mark: Expr | None = None
    is_asof: bool = False

    def _columns(self) -> list[Expr]:
        left, right = (each.columns for each in self.inputs)
        if self.mark:
            return [*left, self.mark]
        return left if self.kind in ("SEMI", "ANTI") else left + right

    @property
    def reads(self) -> list[Expr]:
        return [*self.rest, *(x for a, _, b in self.pairs for x in (a, b))]


@dataclass
class Tree:
    """A whole query."""

    root: Rel
    """Its columns are the answer's."""
    columns: list[Column]
    """The answer's names and types, as DuckDB gives them."""
    ctes: dict[int, Rel]
    """What each `Shared` reads. A CTE comes after those that it uses."""
    tables: Mapping[str, TableFacts]
    fresh: Namer
    has_bare_picks: bool = False
    """Whether the analyst wrote a `first` or `last` with no ORDER BY. DuckDB adds some itself."""
    has_distinct_picks: bool = False
    """The same, but with DISTINCT, which a plan no longer shows."""
    lists_values: bool = False
    """Whether it is not yet the query, but finds the next list of values that a PIVOT lacks."""

    def rewritten(self, rule: Callable[[Rel], Rel]) -> "Tree":
        """The rule must keep each operator's columns."""
        ctes = {number: rel.rewritten(rule) for number, rel in self.ctes.items()}
        return replace(self, ctes=ctes, root=self.root.rewritten(rule))

    def walk(self) -> Iterator[Rel]:
        for rel in (*self.ctes.values(), self.root):
            yield from rel.walk()


def _read_by(calls: Iterable[Call]) -> list[Expr]:
    return [x for call in calls for x in call.reads]


def keeping(rel: Rel, columns: Container[Expr]) -> Rel:
    """The relation with only those of its columns."""
    kept = [column for column in rel.columns if column in columns]
    return rel if len(kept) == len(rel.columns) else Project([rel], {c: c for c in kept})


def adding(rel: Rel, items: dict[Expr, Expr]) -> Rel:
    """The relation with some more columns."""
    return Project([rel], {c: c for c in rel.columns} | items) if items else rel


def first_rows(rel: Rel, keys: Iterable[Expr], order: tuple[SortKey, ...], fresh: Namer) -> Rel:
    """The first of the relation's rows for each value of the keys."""
    frame = Frame("ROWS", Expr("UNBOUNDED PRECEDING", ""), Expr("CURRENT ROW", ""))
    number, call = fresh("BIGINT"), Call("row_number", (), "BIGINT", frame=frame)
    numbered = Window([rel], {number: call}, tuple(keys), order)
    return Filter([numbered], [is_first(number)])


def is_first(number: Expr) -> Expr:
    return compared(number, "=", constant("CAST(1 AS BIGINT)", "BIGINT"))
