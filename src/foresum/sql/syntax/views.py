"""A query's views are spelled out, so that all that follows sees only the tables beneath them.

Each view becomes a CTE, ahead of the query's own, which therefore cannot capture its names. A table
that is given at submit, such as `system.jobs`, gets the one name that it is pinned under.
"""

from collections.abc import Iterator, Mapping

from foresum.engine import Engine, quote
from foresum.sql.syntax.mending import view_query
from foresum.sql.syntax.mistake import Mistake, pointing_into
from foresum.sql.syntax.parse import (
    Node,
    children,
    is_table,
    keep_names,
    parse,
    stored_name,
    table_key,
    unparse,
    walk,
)


def spell_out(engine: Engine, sql: str, views: Mapping[str, str]) -> str:
    """`views` has the query of each, by its name."""
    texts, ctes = {table_key(name): text for name, text in views.items()}, dict[str, Node]()

    def rename(query: Node, within: tuple[str, ...]) -> Node:
        keep_names(engine, query, lambda item: any(map(is_table, walk(item))))
        for table in list(stored_tables(query, frozenset())):
            name, written = stored_name(table), table["table_name"]
            if (key := table_key(name)) in within:
                raise Mistake(f"The view {name} reads itself.")
            if key in texts:
                name = cte_name(key)
                if name not in ctes:
                    body = rename(view_query(engine, texts[key]), (*within, key))
                    (entry,) = parse(engine, f"WITH {quote(name)} AS (FROM t) FROM t")["cte_map"][
                        "map"
                    ]
                    entry["value"]["query_node"], ctes[name] = body, entry
            if name != written:
                table |= {"table_name": name, "schema_name": "", "qualified_name": {"path": [name]}}
                table["alias"] = table["alias"] or written
        return query

    with pointing_into(sql):
        query = rename(parse(engine, sql), ())
        described = query.get("from_table", {}).get("query")  # DESCRIBE is printed with no WITH
        (described or query)["cte_map"]["map"][:0] = ctes.values()
        return unparse(engine, query)


def cte_name(view: str) -> str:
    return f"{table_key(view)} (view)"


def stored_tables(node: Node, ctes: frozenset[str]) -> Iterator[Node]:
    """The tables that are not CTEs."""
    if is_table(node) and table_key(stored_name(node)) not in ctes:
        yield node
    for entry in node["cte_map"]["map"] if "cte_map" in node else ():
        yield from stored_tables(entry, ctes)
        ctes |= {table_key(entry["key"])}
    for child in children({key: value for key, value in node.items() if key != "cte_map"}):
        yield from stored_tables(child, ctes)
