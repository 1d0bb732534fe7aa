"""Views that 0.4.0 stored with a wrong rewriting of Postgres's SQL.

It kept six digits of a `float` that was cast to `numeric`, as is right only for a `real`. Such a
view is known by its text, which is just as DuckDB prints it. No later release writes that format.
"""

from foresum.engine import Engine
from foresum.sql.syntax.drafting import Drafter, become
from foresum.sql.syntax.parse import Node, keep_names, parse, unparse, walk

_SIX_DIGITS = "%.6g"
BY_TYPE = "CASE WHEN typeof(_0) = 'FLOAT' THEN '%.5e' ELSE '%.14e' END"


def view_query(engine: Engine, text: str) -> Node:
    query = parse(engine, text)
    if f"CAST(printf('{_SIX_DIGITS}', " in text and unparse(engine, query) == text:
        keep_names(engine, query, lambda item: any(map(_is_cut, walk(item))))
        for cast in reversed(list(filter(_is_cut, walk(query)))):
            format, value = (each["expression"] for each in cast["child"]["arguments"])
            become(format, Drafter(engine, {}).value(BY_TYPE, value))
    return query


def _is_cut(node: Node) -> bool:
    call = node["child"] if node.get("class") == "CAST" else {}
    if call.get("function_name") != "printf" or len(call["arguments"]) != 2:
        return False
    return bool(call["arguments"][0]["expression"].get("literal", {}).get("text") == _SIX_DIGITS)
