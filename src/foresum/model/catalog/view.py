"""A stored query."""

from typing import Literal

from msgspec import Struct


class View(Struct, frozen=True):
    sql: str
    """As its maker wrote it."""
    reads: tuple[str, ...]
    """The tables and views that it names."""
    columns: dict[str, str]
    """Their types, as they were when it was made."""
    mentions: tuple[str, ...] = ()
    """The tables that it names and does not read, as in a CTE that it does not use."""
    granted: dict[str, list[str]] = {}
    """The columns that its maker could read, of the tables that they had only in part."""
    was_shared: bool = False
    """Whether all its tables were when it was made, so that `columns` tell of nothing private."""
    dialect: Literal["duckdb", "postgres"] | None = None
    """Whose meaning `sql` has. Up to 0.5.0 that was not kept, and Postgres's SQL was rewritten."""
