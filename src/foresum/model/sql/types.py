"""Families of DuckDB's types, by the names that it prints and those that a cast may use."""

INTEGERS = frozenset(
    f"{sign}{name}"
    for sign in ("", "U")
    for name in ("TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT")
)
FLOATS = frozenset(("FLOAT", "DOUBLE"))


def is_numeric(type: str) -> bool:
    return type in INTEGERS or type in FLOATS or (type.startswith("DECIMAL") and "[" not in type)


def is_moment(type: str) -> bool:
    return type == "DATE" or (type.startswith("TIMESTAMP") and "[" not in type)


def has_twins(kind: str) -> bool:
    """Whether equal values may differ, as a month and 30 days do, or the two zeros."""
    return any(word in kind for word in ("INTERVAL", "FLOAT", "DOUBLE", "VARIANT"))


def in_byte_order(sql: str, kind: str) -> str:
    """The value as `create_sort_key` must be given it, so that keys sort as the values do."""
    wrappers = {"INTERVAL": "normalized_interval", "TIME WITH TIME ZONE": "timetz_byte_comparable"}
    return f"{wrappers[kind]}({sql})" if kind in wrappers else sql


def decimal_scale(kind: str) -> int:
    """The digits after the point in a type of exact numbers. A map or a struct has none."""
    scale = kind.partition(")")[0].partition(",")[2].strip()
    return int(scale) if kind.count("(") == 1 and scale.isdecimal() else 0
