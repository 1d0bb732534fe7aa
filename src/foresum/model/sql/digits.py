"""A Postgres `numeric` that was computed in a DOUBLE is not shown if digits of it were lost."""

from collections.abc import Mapping

import pyarrow as pa

from foresum.model.errors import QueryError

WHOLE = 2.0**53
"""From here on a DOUBLE skips whole numbers."""
TOO_LONG = (
    "A number of over 15 digits is not supported over Postgres. "
    "Write x::float8 to round it, or round(x, 2) for fewer places."
)


def at_place(number: int) -> str:
    """The key of a limit, for a column that has no name of its own."""
    return f"#{number}"


def require_digits(rows: pa.Table, names: list[str], limits: Mapping[str, float]) -> None:
    """`limits` is `Translation.limits`. Past its limit, only a number of 15 digits can be right."""
    for at, (name, column) in enumerate(zip(names, rows.columns, strict=False)):
        limit = limits.get(name.lower()) or limits.get(at_place(at))
        if limit and pa.types.is_float64(column.type):
            sizes = abs(column.drop_null().to_numpy())
            if any(x >= WHOLE or float(f"{x:.14e}") != x for x in sizes[sizes >= limit]):
                raise QueryError(f"{TOO_LONG} It is in the column {name}.")
