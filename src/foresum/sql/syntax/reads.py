"""Which of its tables' columns a query reads or names. Who may see its job rests on this.

A plan lists what is read of its own table, as a scan reads nothing else. Lookups go to DuckDB
whole, and a job's later stages have no plan when it is recorded. For those the syntax decides, and
errs towards more: a table is read in full if it is reached by anything but its columns' names.
"""

import re
from collections.abc import Iterator, Mapping, Sequence

from foresum.engine import Engine
from foresum.model.job import ColumnsByTable
from foresum.sql.syntax.mistake import pointing_into
from foresum.sql.syntax.parse import Node, children, is_table, parse, stored_name, walk
from foresum.sql.syntax.views import stored_tables

WORD = re.compile(r"\w+")


def named_in(text: str, columns: Sequence[str]) -> set[str]:
    """Those that stand anywhere in the text, whatever they mean there."""
    text = text.lower().replace('""', '"')
    words = set(WORD.findall(text))
    return {c for c in columns if c.lower() in (words if WORD.fullmatch(c.lower()) else text)}


def columns_read(
    engine: Engine, sql: str, tables: Mapping[str, Sequence[str]], frame: str | None = None
) -> ColumnsByTable:
    """Of `tables`, which are given with their columns.

    Queries that are given one `frame` must differ only in conditions that just name columns.
    """

    def ask(_: object) -> list[set[str]]:
        return [_reached_by_names(parse(engine, sql)) if tables else set()]

    (by_names,) = engine.recall([f"what is named in {frame}"], ask) if frame else ask(None)
    return {
        name.lower(): tuple(sorted(named_in(sql, columns) if name.lower() in by_names else columns))
        for name, columns in tables.items()
    }


def _reached_by_names(query: Node) -> set[str]:
    """The tables of which every use is in the FROM of a SELECT that only names its columns."""
    nodes, plain = list(walk(query)), set[int]()
    if any(node.get("type") == "SHOW_REF" for node in nodes):
        return set()
    as_rows = {name.lower() for node in nodes for name in _row_names(node)}
    for node in nodes:
        if node.get("type") == "SELECT_NODE" and not _has_star(node):
            sources = list(_joined(node["from_table"]))
            whole = (part for s in sources if _hides_names(s, as_rows) for part in _joined(s))
            plain |= set(map(id, sources)) - set(map(id, whole))
    uses = [(node["table_name"].lower(), id(node) in plain) for node in nodes if is_table(node)]
    return {name for name, _ in uses} - {name for name, is_plain in uses if not is_plain}


def _row_names(node: Node) -> list[str]:
    """The names by which it may take a relation's whole row: `t`, `t.*` or `t.f()`."""
    match node.get("class"):
        case "COLUMN_REF":
            return list(node["column_names"][-1:])
        case "STAR":
            return [node["relation_name"]]
        case "FUNCTION" | "WINDOW":
            return list(node["qualified_name"]["path"][-2:-1])
    return []


def _joined(source: Node) -> Iterator[Node]:
    yield source
    if source["type"] == "JOIN":
        yield from _joined(source["left"])
        yield from _joined(source["right"])


def _hides_names(source: Node, as_rows: set[str]) -> bool:
    name = source["alias"] or source.get("table_name")
    is_renamed = is_table(source) and source["column_name_alias"]
    is_taken = source["type"] != "SUBQUERY" and name and name.lower() in as_rows
    return bool(is_renamed or is_taken or source.get("ref_type") == "NATURAL")


def _has_star(node: Node) -> bool:
    """In this SELECT's own clauses. `ORDER BY ALL` is parsed as one, and reads nothing new."""
    if node.get("class") == "STAR":
        return not node["relation_name"]
    if node.get("class") == "POSITIONAL_REFERENCE":
        return True
    inner = (child for child in children(node) if "cte_map" not in child)
    return any(_has_star(child) for child in inner if not _orders_by_all(child))


def _orders_by_all(node: Node) -> bool:
    return "null_order" in node and is_all(node.get("expression") or {})


def is_all(key: Node) -> bool:
    """That of ORDER BY ALL. It is parsed as a `COLUMNS(*)` that is nowhere in the text."""
    is_star = key.get("class") == "STAR" and key["columns"] and not key["expr"]
    return bool(is_star and not key["query_location_length"])


def tables_mentioned(engine: Engine, sql: str) -> list[str]:
    """The stored tables that it names anywhere, as in a CTE that it does not use."""
    with pointing_into(sql):
        return list(dict.fromkeys(map(stored_name, stored_tables(parse(engine, sql), frozenset()))))
