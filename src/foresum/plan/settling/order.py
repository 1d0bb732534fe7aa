"""The order in which a relation's rows are taken to come, and the sort keys that make it total."""

from collections.abc import Iterable
from typing import Literal, NamedTuple

from foresum.model.sql.types import FLOATS, has_twins
from foresum.plan.expressions import Expr, SortKey, cast, columns_in, function, values_of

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

    The rows are known to have equal values of `fixed`. Some equal values still differ, such as
    0.0 and -0.0, or a month and 30 days, so the last keys tell those apart.
    """
    values = [x for x in values if columns_in([x])]
    twins = [
        function("signbit", "BOOLEAN", x) if x.type in FLOATS else cast(x, "VARCHAR")
        for x in values
        if has_twins(x.type)
    ]
    found: dict[Expr, SortKey | None] = dict.fromkeys(fixed)
    for key in (*keys, *map(SortKey, values + twins)):
        found.setdefault(key.value, key)
    return tuple(filter(None, found.values()))


def sort_key(keys: Iterable[SortKey]) -> Expr:
    """A BLOB that is never null, and whose bytes are in the order of the keys.

    The last key is always some text, since DuckDB would give a short key as a BIGINT.
    """
    keys = list(keys)
    wrappers = {"INTERVAL": "normalized_interval", "TIME WITH TIME ZONE": "timetz_byte_comparable"}
    ways = (f"{wrappers.get(key.value.type, '')}({{}}), '{key.way}'" for key in keys)
    form = "create_sort_key(" + ", ".join([*ways, "'', 'ASC NULLS LAST'"]) + ")"
    return Expr(form, "BLOB", tuple(values_of(keys)))
