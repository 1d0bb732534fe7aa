"""A type that a query spells out does not list the mark that keeps two ENUMs apart."""

import re

from foresum.engine import literal
from foresum.model.crossing import stored_types
from foresum.model.scales import MARK_IN_TYPE
from foresum.sql.drafting import Drafter, become
from foresum.sql.parse import Node, walk


def hide_scales(drafter: Drafter, query: Node) -> None:
    nodes = {id(node): node for node in walk(query) if _tells_types(node)}
    kinds = (t for rows in drafter.lookups.values() for t in stored_types(rows.schema).values())
    if not nodes or not any(re.search(MARK_IN_TYPE, kind) for kind in kinds):
        return
    for node in nodes.values():
        own = node | {"alias": ""}
        if "class" in node:
            become(node, drafter.value(_without("_0"), own) | {"alias": node["alias"]})
        else:
            shown = f"(SELECT * REPLACE ({_without('column_type')} AS column_type) FROM (FROM _0))"
            become(node, drafter.source(shown, own) | {"alias": node["alias"]})


def _tells_types(node: Node) -> bool:
    return node.get("type") == "SHOW_REF" or node.get("function_name", "").lower() == "typeof"


def _without(value: str) -> str:
    return f"regexp_replace({value}, {literal(MARK_IN_TYPE)}, '', 'g')"
