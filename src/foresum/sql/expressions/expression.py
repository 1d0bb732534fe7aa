"""A small immutable tree for scalar expressions, which prints as fully parenthesised SQL.

Two trees are equal when they are written alike, so a key or an aggregate is found by lookup.

| kind | text | args |
| --- | --- | --- |
| name | the name | |
| field | the name after the dot | what is before it |
| literal | its SQL | |
| operator | `+`, `=`, `AND`, `NOT`, `IS NULL`, `IN`, `CASE`, ... | the operands |
| call | the function, in lower case | the arguments |
| cast, try_cast | the type | the operand |
| aggregate | the function, and ` distinct` if so | the FILTER, the arguments, then any sorts |
| window, subquery, form, sort | SQL with `{}` for each of args | |

The operands of CASE are a condition and a result for each branch, and then the ELSE.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Literal

from foresum.engine import quote
from foresum.sql.syntax.mistake import Mistake

Kind = Literal[
    "name",
    "field",
    "literal",
    "operator",
    "call",
    "cast",
    "try_cast",
    "aggregate",
    "window",
    "subquery",
    "form",
    "sort",
]

MOST_NODES = 200_000
"""Aliases that build on each other can double an expression at each step."""

BETWEEN = "({} BETWEEN {} AND {})"
"""The text of that form."""

_KEYWORDS = {"overlay", "position"}
"""Functions whose plain name starts special syntax."""


@dataclass(frozen=True, slots=True)
class Expr:
    kind: Kind
    text: str
    args: tuple["Expr", ...] = ()
    at: int | None = field(default=None, compare=False, repr=False)
    """Its byte offset in the query."""
    size: int = field(init=False, compare=False, repr=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "size", 1 + sum(arg.size for arg in self.args))
        if self.size > MOST_NODES:
            raise Mistake(f"An expression has more than {MOST_NODES:,} parts.", self.at)

    def map(self, change: Callable[["Expr"], "Expr"]) -> "Expr":
        """The same node over changed args."""
        return Expr(self.kind, self.text, tuple(map(change, self.args)), self.at)

    def replace(self, old: "Expr", new: "Expr") -> "Expr":
        return new if self == old else self.map(lambda arg: arg.replace(old, new))

    def walk(self) -> Iterator["Expr"]:
        yield self
        for arg in self.args:
            yield from arg.walk()

    def find(self, *kinds: Kind) -> "Expr | None":
        return next((part for part in self.walk() if part.kind in kinds), None)

    def columns(self, relation: str = "t") -> Iterator[str]:
        """The columns of `relation` that it reads."""
        return (part.text for part in self.walk() if part.is_column(relation))

    def is_column(self, relation: str = "t") -> bool:
        return (
            self.kind == "field" and self.args[0].kind == "name" and self.args[0].text == relation
        )

    @property
    def string(self) -> str | None:
        """Its value, if it is a string literal."""
        is_string = self.kind == "literal" and self.text.startswith("'")
        return self.text[1:-1].replace("''", "'") if is_string else None

    @property
    def number(self) -> float | None:
        """Its value, if it is a numeric literal."""
        is_number = self.kind == "literal" and self.text[0] in "-.0123456789"
        return float(self.text) if is_number else None

    @property
    def is_whole(self) -> bool:
        """Whether it is a literal that BIGINT holds."""
        digits = self.text.removeprefix("-")
        return self.kind == "literal" and digits.isdigit() and float(digits) < 2**63

    @property
    def sql(self) -> str:
        args = [arg.sql for arg in self.args]
        match self.kind:
            case "name" | "literal":  # Every name that is printed is one of ours.
                return f"({self.text})" if self.text.startswith("-") else self.text
            case "field":
                base = args[0] if self.args[0].kind == "name" else f"({args[0]})"
                return f"{base}.{quote(self.text)}"
            case "operator":
                return _operation(self.text, args)
            case "call":
                name = quote(self.text) if self.text in _KEYWORDS else self.text
                return f"{name}({', '.join(args)})"
            case "cast" | "try_cast":
                return f"{self.kind.upper()}({args[0]} AS {self.text})"
            case _:
                return self.text.format(*args)


def _operation(symbol: str, args: list[str]) -> str:
    if symbol == "CASE":
        branches = zip(args[:-1:2], args[1::2], strict=True)
        return f"CASE {' '.join(f'WHEN {a} THEN {b}' for a, b in branches)} ELSE {args[-1]} END"
    if symbol == "IN":
        return f"({args[0]} IN ({', '.join(args[1:])}))"
    if symbol == "IS NULL":
        return f"({args[0]} IS NULL)"
    return f"({symbol} {args[0]})" if len(args) == 1 else f"({f' {symbol} '.join(args)})"


TRUE = Expr("literal", "true")
NULL = Expr("literal", "NULL")
ONE = Expr("literal", "1")


def column(relation: str, name: str, at: int | None = None) -> Expr:
    return Expr("field", name, (Expr("name", relation),), at)


def operator(symbol: str, *args: Expr) -> Expr:
    return Expr("operator", symbol, args)


def cast(value: Expr, type: str) -> Expr:
    return Expr("cast", type, (value,))


def not_null(value: Expr) -> Expr:
    return operator("NOT", operator("IS NULL", value))


def conjoin(conditions: Iterable[Expr]) -> Expr:
    parts = [each for each in conditions if each != TRUE] or [TRUE]
    return operator("AND", *parts) if len(parts) > 1 else parts[0]


def conjuncts(condition: Expr) -> list[Expr]:
    if (condition.kind, condition.text) != ("operator", "AND"):
        return [condition]
    return [part for arg in condition.args for part in conjuncts(arg)]


def verbatim(sql: str) -> str:
    """`sql` as part of the text of a window, subquery or form."""
    return sql.replace("{", "{{").replace("}", "}}")


def as_column(value: Expr) -> Expr:
    """A literal with the fixed type that it has as a column, so it cannot pass for a position."""
    if value.string is not None:
        return cast(value, "VARCHAR")
    if value.kind == "literal" and value.text.lstrip("-").isdigit():
        bits = int(value.text).bit_length()
        return cast(value, "INTEGER" if bits < 32 else "BIGINT" if bits < 64 else "HUGEINT")
    return Expr("call", "coalesce", (value,)) if value.kind == "literal" else value
