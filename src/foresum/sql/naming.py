"""Each subquery's columns get the names that DuckDB gives them, before any is rewritten.

The answer's own names come from the text as it was written, unless a PIVOT has to make them.
"""

from contextlib import suppress

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.sql.drafting import Drafter, become, clauses
from foresum.sql.parse import Node, name_items, placed, table_key, walk

Nameless = list[tuple[Node, list[str]]]
"""SELECTs, each with the names of its columns before any star."""


def name_columns(engine: Engine, query: Node) -> Nameless:
    """By aliases, but for one that would hide a column of that name from its SELECT's clauses."""
    nodes, left = list(walk(query)), Nameless()
    unread = {id(node["subquery"]["node"]) for node in nodes if node.get("class") == "SUBQUERY"}
    if not any(node.get("type") == "PIVOT" for node in nodes):
        unread.add(id(query))
    for select in (node for node in nodes if "select_list" in node and id(node) not in unread):
        unnamed = [item for item in select["select_list"] if not item["alias"]]
        if not name_items(engine, unnamed):
            continue
        used = {table_key(".".join(n.get("column_names", ()))) for n in walk(clauses(select))}
        if hiding := [item for item in unnamed if table_key(item["alias"]) in used - {""}]:
            left.append((select, [i["alias"] or i["column_names"][-1] for i in placed(select)]))
            for item in hiding:
                item["alias"] = ""
    return left


def name_from_outside(drafter: Drafter, nameless: Nameless) -> None:
    """By a select list, as a subquery's own names could not repeat."""
    for select, names in nameless:
        is_whole = len(names) == len(select["select_list"])
        with drafter.open(), suppress(QueryError):  # it is correlated, or awaits a PIVOT's values
            names, is_whole = [column.name for column in drafter.columns(select)], True
        if names:
            places = ", ".join(f'"#{i}"' for i in range(len(names)))
            items = ", ".join(f'"#{i}" AS {quote(name)}' for i, name in enumerate(names))
            items += "" if is_whole else f", * EXCLUDE ({places})"
            become(select, drafter.query(f"SELECT {items} FROM _0 named({places})", dict(select)))
