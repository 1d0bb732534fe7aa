"""The order in which a relation's rows are taken to come, and the sort keys that make it total."""

from collections.abc import Iterable
from typing import Literal, NamedTuple

from foresum.compiler.expressions import Expr, SortKey, cast, columns_in, function, values_of
from foresum.model.sql.types import FLOATS, has_twins, in_byte_order

Keys = tuple[SortKey, ...]


class Order(NamedTuple):
    """No operator keeps rows in order. They carry the columns of these keys along instead."""

    keys: Keys = ()
    kind: Literal["stated", "groups", "rows", "items", "none"] = "none"
    """It is `stated` by an ORDER BY, or is that of the keys of `groups`, of the `rows` of a lookup
    or a union, or of the `items` of the lists in ordered rows."""

    @property
    def columns(self) -> list[Expr]:
        return columns_in(values_of(self.keys))

    def under(self, stated: Keys) -> Keys:
        """The order of these rows under an ORDER BY, which may have no keys."""
        return (*stated, *self.keys) if not stated or self.kind == "groups" else stated


def total(keys: Iterable[SortKey], values: Iterable[Expr], fixed: Iterable[Expr] = ()) -> Keys:
    """The keys and some more, under which only rows that have the very same values tie.

    The rows are known to have equal values of `fixed`.
    """
    found: dict[Expr, SortKey | None] = dict.fromkeys(fixed)
    for key in (*keys, *map(SortKey, told_apart(values))):
        found.setdefault(key.value, key)
    return tuple(filter(None, found.values()))


def told_apart(values: Iterable[Expr]) -> list[Expr]:
    """Those that vary, and more that part equal ones: 0.0 and -0.0, or a month and 30 days."""
    values = [x for x in values if columns_in([x])]
    twins = [
        function("signbit", "BOOLEAN", x) if x.type in FLOATS else cast(x, "VARCHAR")
        for x in values
        if has_twins(x.type)
    ]
    return values + twins


def sort_key(keys: Iterable[SortKey]) -> Expr:
    """A BLOB that is never null, and whose bytes are in the order of the keys.

    The last key is always some text, since DuckDB would give a short key as a BIGINT.
    """
    terms = tuple(map(sort_term, keys))
    return Expr(f"create_sort_key({'{}, ' * len(terms)}'', 'ASC NULLS LAST')", "BLOB", terms)


def sort_term(key: SortKey) -> Expr:
    """One key's two arguments of `create_sort_key`."""
    return Expr(f"{in_byte_order('{}', key.value.type)}, '{key.way}'", "", (key.value,))
