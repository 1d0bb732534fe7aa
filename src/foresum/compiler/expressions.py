"""Typed expressions, aggregates and sort keys, each of which can print itself as SQL.

A column has a name that is unique in its query (`c1`, `c2`, ...) and keeps it while it is passed
along, so no step after DuckDB's binder resolves a name or renumbers a position.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import count
from typing import NamedTuple

MOST_REPEATED = 10_000


@dataclass(frozen=True, eq=False)
class Expr:
    """A scalar expression. Two are equal if they have the same SQL."""

    form: str
    """SQL with a `{}` for each argument."""
    type: str
    """A DuckDB type, as a cast would spell it."""
    args: tuple["Expr", ...] = ()
    name: str = ""
    """`column`, `constant`, `cast`, an operator such as `=` or `AND`, or a function's name."""

    @cached_property
    def sql(self) -> str:
        return self.form.format(*(arg.sql for arg in self.args))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Expr) and self.sql == other.sql

    def __hash__(self) -> int:
        return hash(self.sql)

    def __repr__(self) -> str:
        return self.sql

    @property
    def is_column(self) -> bool:
        return self.name == "column"

    def walk(self) -> Iterator["Expr"]:
        yield self
        for arg in self.args:
            yield from arg.walk()

    def map(self, change: Callable[["Expr"], "Expr"]) -> "Expr":
        """The same, with each argument changed."""
        return replace(self, args=tuple(map(change, self.args))) if self.args else self

    def given(self, values: dict["Expr", "Expr"]) -> "Expr":
        """The same, with these values in the place of columns."""
        return values.get(self, self) if self.is_column else self.map(lambda x: x.given(values))

    def outgrows(self, values: dict["Expr", "Expr"]) -> bool:
        """Whether `given` would repeat too much. At each step a value can grow by a factor."""
        uses = Counter(part for part in self.walk() if part.is_column and part in values)
        return (
            sum((n - 1) * (values[column].size - 1) for column, n in uses.items()) > MOST_REPEATED
        )

    @cached_property
    def size(self) -> int:
        return 1 + sum(arg.size for arg in self.args)


class Namer:
    """Makes the columns of one query, so that the same query always prints the same."""

    def __init__(self) -> None:
        self._serial = count()

    def __call__(self, type: str) -> Expr:
        return Expr(f"c{next(self._serial)}", type, name="column")

    def parameter(self) -> Expr:
        """A lambda's parameter, whose type is known only where it is used."""
        return Expr(f"p{next(self._serial)}", "", name="parameter")


class SortKey(NamedTuple):
    value: Expr
    way: str = "ASC NULLS LAST"

    @property
    def sql(self) -> str:
        return f"{self.value.sql} {self.way}"


class Frame(NamedTuple):
    """The rows of its partition that a window's call sees."""

    unit: str
    """ROWS, RANGE or GROUPS."""
    start: Expr
    end: Expr
    """Each end prints whole, as `CURRENT ROW` or `3 PRECEDING` does."""
    exclusion: str = ""

    @property
    def sql(self) -> str:
        excluded = f" EXCLUDE {self.exclusion}" if self.exclusion else ""
        return f"{self.unit} BETWEEN {self.start.sql} AND {self.end.sql}{excluded}"

    @property
    def is_unbounded(self) -> bool:
        return all(end.form.startswith("UNBOUNDED") for end in (self.start, self.end))


@dataclass(frozen=True)
class Call:
    """An aggregate, or with a frame, a window's function."""

    name: str
    args: tuple[Expr, ...]
    type: str
    filter: Expr | None = None
    is_distinct: bool = False
    order: tuple[SortKey, ...] = ()
    frame: Frame | None = None
    ignores_nulls: bool = False

    @property
    def reads(self) -> list[Expr]:
        ends = (self.frame.start, self.frame.end) if self.frame else ()
        return [*self.args, *values_of(self.order), *filter(None, [self.filter]), *ends]

    def given(self, values: dict[Expr, Expr]) -> "Call":
        """The same, with these values in the place of the columns outside its frame."""
        args = tuple(x.given(values) for x in self.args)
        order = tuple(SortKey(x.given(values), way) for x, way in self.order)
        return replace(
            self, args=args, order=order, filter=self.filter and self.filter.given(values)
        )

    @property
    def sql(self) -> str:
        """The text up to any OVER."""
        inner = "DISTINCT " * self.is_distinct + listed(self.args)
        inner += f" ORDER BY {listed(self.order)}" if self.order else ""
        text = f"{self.name}({inner}{' IGNORE NULLS' * self.ignores_nulls})"
        return f"{text} FILTER (WHERE {self.filter.sql})" if self.filter else text


def escaped(text: str) -> str:
    """A form that prints as this text."""
    return text.replace("{", "{{").replace("}", "}}")


def constant(sql: str, type: str) -> Expr:
    return Expr(escaped(sql), type, name="constant")


def cast(x: Expr, type: str) -> Expr:
    return x if x.type == type else Expr(f"CAST({{}} AS {escaped(type)})", type, (x,), "cast")


def function(name: str, type: str, *args: Expr) -> Expr:
    return Expr(f"{name}({slots(args)})", type, args, name)


def compared(a: Expr, operator: str, b: Expr) -> Expr:
    return Expr(f"({{}} {operator} {{}})", "BOOLEAN", (a, b), operator)


def not_null(x: Expr) -> Expr:
    return Expr("({} IS NOT NULL)", "BOOLEAN", (x,), "IS NOT NULL")


def only_if(condition: Expr | None, x: Expr) -> Expr:
    """A null where the condition does not hold. The value is not evaluated there."""
    if condition is None:
        return x
    return Expr("(CASE WHEN {} THEN {} END)", x.type, (condition, x), "CASE")


def both(a: Expr | None, b: Expr | None) -> Expr | None:
    return compared(a, "AND", b) if a and b else a or b


def slots(values: Iterable[object]) -> str:
    return ", ".join("{}" for _ in values)


def listed(values: Iterable[Expr | SortKey]) -> str:
    return ", ".join(x.sql for x in values)


def values_of(order: Iterable[SortKey]) -> list[Expr]:
    return [key.value for key in order]


def columns_in(values: Iterable[Expr]) -> list[Expr]:
    """Each column that the values read, in the order in which they first read it."""
    return list(dict.fromkeys(part for x in values for part in x.walk() if part.is_column))
