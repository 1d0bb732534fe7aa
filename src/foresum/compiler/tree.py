"""The operators of a relational tree. A node is never changed once it is made."""

from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import NamedTuple, Self

from foresum.compiler.expressions import (
    Call,
    Expr,
    Frame,
    Namer,
    SortKey,
    columns_in,
    compared,
    constant,
    values_of,
)
from foresum.model.sql.types import is_numeric
from foresum.model.table import Column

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

    def replacing(self, old: "Rel", new: "Rel") -> "Rel":
        if self is old:
            return new
        return self.over(*(each.replacing(old, new) for each in self.inputs))


@dataclass(eq=False)
class Scan(Rel):
    table: str
    names: dict[Expr, str]
    position: Expr | None = None
    """A column that numbers its rows."""
    is_by_chunk: bool = False
    """Whether it numbers those of each chunk apart."""

    def _columns(self) -> list[Expr]:
        return [*self.names, *filter(None, [self.position])]


@dataclass(eq=False)
class Values(Rel):
    outputs: list[Expr]
    rows: list[list[Expr]]

    def _columns(self) -> list[Expr]:
        return self.outputs


@dataclass(eq=False)
class Series(Rel):
    """The rows of a `range` or a `generate_series`, which may be too many for a list."""

    call: Expr
    outputs: list[Expr]
    """Its value and, if it is asked for, a column that numbers the rows."""

    def _columns(self) -> list[Expr]:
        return self.outputs


@dataclass(eq=False)
class Outer(Rel):
    """One row, which has what a subquery or a lateral join takes from the row that it is for."""

    items: dict[Expr, Expr]

    def _columns(self) -> list[Expr]:
        return list(self.items)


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
    is_narrow: bool = False
    """Whether it is known to keep few rows, whatever its conditions look like."""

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
    is_lateral: bool = False
    """Whether an `Outer` in the right side reads the left row."""

    def _columns(self) -> list[Expr]:
        left, right = (each.columns for each in self.inputs)
        if self.mark:
            return [*left, self.mark]
        return left if self.kind in ("SEMI", "ANTI") else left + right

    @property
    def reads(self) -> list[Expr]:
        outer = outer_columns(self.inputs[1]) if self.is_lateral else []
        return [*self.rest, *(x for a, _, b in self.pairs for x in (a, b)), *outer]

    def keeps_apart(self, side: int) -> bool:
        """Whether each of its rows comes from one row of that side, whatever others that has."""
        if side:
            return self.kind in ("INNER", "RIGHT") and not (self.is_asof or self.is_lateral)
        return self.kind in ("INNER", "LEFT", "SEMI", "ANTI") and not self.is_asof

    @property
    def conditions(self) -> list[Expr]:
        return [*(compared(*pair) for pair in self.pairs), *self.rest]


@dataclass(eq=False)
class Subquery(Rel):
    """Gives each row of the first input one more column, whose value the second input decides.

    It is a scalar subquery if it has a `value`, an ANY if it has `tests`, and otherwise an EXISTS.
    Only a tree that is read as it was written has one. The optimizer makes it a `Join`.
    """

    column: Expr
    value: Expr | None = None
    tests: list[Pair] = field(default_factory=list)

    def _columns(self) -> list[Expr]:
        return [*self.inputs[0].columns, self.column]

    @property
    def reads(self) -> list[Expr]:
        sides = (x for a, _, b in self.tests for x in (a, b))
        return [*filter(None, [self.value]), *sides, *outer_columns(self.inputs[1])]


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
    has_subqueries: bool = False
    """Whether the analyst wrote one as a value. An optimized plan shows only joins."""
    is_as_written: bool = False
    """Whether no optimizer has changed it. Its filters are then printed with no guards, which would
    hide them from pruning and from DuckDB's choice of joins. A leaf's scan adds its own."""
    has_summary: bool = False
    """Whether it has a SUMMARIZE, whose estimates are left as DuckDB makes them."""
    lists_values: bool = False
    """Whether it is not yet the query, but finds the next list of values that a PIVOT lacks."""

    def rewritten(self, rule: Callable[[Rel], Rel]) -> "Tree":
        """The rule must keep each operator's columns."""
        ctes = {number: rel.rewritten(rule) for number, rel in self.ctes.items()}
        return replace(self, ctes=ctes, root=self.root.rewritten(rule))

    def under(self, root: Rel) -> "Tree":
        """The query of one of its relations, with only the CTEs that this needs."""
        used, ctes = {rel.cte for rel in root.walk() if isinstance(rel, Shared)}, {}
        for number in reversed(self.ctes):
            if number in used:
                ctes[number] = self.ctes[number]
                used |= {rel.cte for rel in ctes[number].walk() if isinstance(rel, Shared)}
        return replace(self, root=root, ctes=dict(reversed(ctes.items())))

    def replacing(self, old: Rel, new: Rel) -> "Tree":
        ctes = {number: rel.replacing(old, new) for number, rel in self.ctes.items()}
        return replace(self, ctes=ctes, root=self.root.replacing(old, new))

    @property
    def measures(self) -> list[int]:
        """The places of the answer's numbers that rest on an aggregate or a window."""
        calls = (rel.calls for rel in self.walk() if isinstance(rel, Aggregate | Window))
        found = self.resting_on(column for each in calls for column in each)
        return [i for i, c in enumerate(self.root.columns) if c in found and is_numeric(c.type)]

    def resting_on(self, values: Iterable[Expr]) -> set[Expr]:
        """These values, and all the columns that are computed from any of them."""
        found = set(values)
        for top in (*self.ctes.values(), self.root):
            for rel in reversed(list(top.walk())):
                found.update(c for c, x in made_by(rel) if not found.isdisjoint(x.walk()))
        return found

    def tables_in(self, rel: Rel) -> list[str]:
        """Those that the relation reads, itself or through a CTE."""
        scans = (each for each in self.under(rel).walk() if isinstance(each, Scan))
        return list(dict.fromkeys(scan.table for scan in scans))

    def reads_large(self, rel: Rel) -> bool:
        return any(self.tables[name].is_large for name in self.tables_in(rel))

    def has_large_rows(self, rel: Rel) -> bool:
        """Whether it passes on rows of a large table that are not yet aggregated or limited."""
        match rel:
            case Scan():
                return self.tables[rel.table].is_large
            case Shared():
                return self.has_large_rows(self.ctes[rel.cte])
            case Aggregate() | Limit() | SetOperation(operator="EXCEPT" | "INTERSECT"):
                return False
            case Subquery():
                return self.has_large_rows(rel.inputs[0])
        return any(map(self.has_large_rows, rel.inputs))

    def walk(self) -> Iterator[Rel]:
        for rel in (*self.ctes.values(), self.root):
            yield from rel.walk()


def made_by(rel: Rel) -> Iterable[tuple[Expr, Expr]]:
    """Each column that the operator makes of one value, with that value."""
    match rel:
        case Project() | Outer():
            return rel.items.items()
        case Shared():
            return rel.names.items()
        case Unnest():
            return rel.lists.items()
        case SetOperation():
            return (pair for arm in rel.arms for pair in zip(rel.outputs, arm, strict=True))
    return [(rel.column, rel.value)] if isinstance(rel, Subquery) and rel.value else []


def _read_by(calls: Iterable[Call]) -> list[Expr]:
    return [x for call in calls for x in call.reads]


def outer_columns(rel: Rel) -> list[Expr]:
    """The columns that the relation takes from the queries around it."""
    if isinstance(rel, Outer):
        return columns_in(rel.items.values())
    found = [column for each in rel.inputs for column in outer_columns(each)]
    return [c for c in dict.fromkeys(found) if not rel.inputs[1:] or c not in rel.inputs[0].columns]


def keeping(rel: Rel, columns: Container[Expr]) -> Rel:
    """The relation with only those of its columns."""
    kept = [column for column in rel.columns if column in columns]
    return rel if len(kept) == len(rel.columns) else Project([rel], {c: c for c in kept})


def showing(rel: Rel, columns: list[Expr]) -> Rel:
    """The relation with just those of its columns, in that order."""
    return rel if rel.columns == columns else Project([rel], {c: c for c in columns})


def adding(rel: Rel, items: dict[Expr, Expr]) -> Rel:
    """The relation with some more columns."""
    return Project([rel], {c: c for c in rel.columns} | items) if items else rel


def first_rows(rel: Rel, keys: Iterable[Expr], order: tuple[SortKey, ...], fresh: Namer) -> Rel:
    """The first of the relation's rows for each value of the keys."""
    number = fresh("BIGINT")
    return Filter([numbered(rel, number, keys, order)], [is_first(number)])


def numbered(
    rel: Rel, column: Expr, keys: Iterable[Expr] = (), order: tuple[SortKey, ...] = ()
) -> Rel:
    """The relation with a column that counts its rows, for each value of the keys."""
    frame = Frame("ROWS", Expr("UNBOUNDED PRECEDING", ""), Expr("CURRENT ROW", ""))
    return Window([rel], {column: Call("row_number", (), "BIGINT", frame=frame)}, (*keys,), order)


def is_first(number: Expr) -> Expr:
    return compared(number, "=", constant("CAST(1 AS BIGINT)", "BIGINT"))
