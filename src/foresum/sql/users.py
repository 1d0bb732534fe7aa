"""Refuse `user`, `current_user` and their like where DuckDB would give its own name for them.

A job is not told who asks, so that its answer can be shared. The Postgres gateway has written its
caller's name in their place by now.
"""

from collections.abc import Iterator

from foresum.engine import quote
from foresum.sql.drafting import Drafter
from foresum.sql.functions import USERS
from foresum.sql.mistake import unsupported
from foresum.sql.parse import Node, table_key, walk


def refuse_user(drafter: Drafter, query: Node) -> None:
    for word in sorted(_words(query)):
        parts = [query]
        if drafter.layouts and word in map(table_key, _names(drafter, query)):
            parts = list(_over_lookups(drafter, query, word))  # elsewhere we may prefer the name
        with drafter.open():
            if any(_calls(drafter, part, word) for part in parts) and drafter.binds(query):
                hint = "Pass the name as a parameter. If you mean a column, name its table too."
                raise unsupported(f"Asking for the caller with {word}", None, hint)


def _words(query: Node) -> set[str]:
    """In `user.upper()` it is parsed as a schema."""
    firsts = ((node.get("column_names") or [node.get("schema", "")])[0] for node in walk(query))
    return set(map(table_key, firsts)) & USERS


def _over_lookups(drafter: Drafter, query: Node, word: str) -> Iterator[Node]:
    for node in walk(query):
        is_small = "cte_map" in node and drafter.lookups_of(node) and not drafter.reads_large(node)
        if is_small and word in _words(node):
            yield node


def _names(drafter: Drafter, query: Node) -> Iterator[str]:
    yield from (column.name for layout in drafter.layouts.values() for column in layout.columns)
    yield from (name for rows in drafter.lookups.values() for name in rows.column_names)
    for node in walk(query):
        yield from (node.get("alias", ""), *node.get("column_name_alias", ()))


def _calls(drafter: Drafter, query: Node, word: str) -> bool:
    """A macro that needs an argument hides the function."""
    drafter.engine.execute(f"CREATE TEMP MACRO {quote(word)}(x) AS x")
    try:
        needs_no_call = drafter.binds(query)
    finally:
        drafter.engine.execute(f"DROP MACRO {quote(word)}")
    return not needs_no_call and drafter.binds(query)
