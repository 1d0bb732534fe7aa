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


def require_digits(rows: pa.Table, names: list[str], limits: Mapping[str, float]) -> None:
    """`limits` is `Translation.limits`. Past its limit, only a number of 15 digits can be right."""
    for name, column in zip(names, rows.columns, strict=False):
        if (limit := limits.get(name.lower())) and pa.types.is_float64(column.type):
            sizes = abs(column.drop_null().to_numpy())
            if any(x >= WHOLE or float(f"{x:.14e}") != x for x in sizes[sizes >= limit]):
                raise QueryError(f"{TOO_LONG} It is in the column {name}.")
