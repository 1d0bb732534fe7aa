"""Two short forms hold a column's name where no rewrite would look for it, so they are spelt out.

`x.f()` becomes `f(x)`, and `struct_pack(x)` becomes `struct_pack(x := x)`.
"""

from contextlib import suppress

from foresum.engine import quote
from foresum.model.errors import QueryError
from foresum.sql.drafting import Drafter, become, renamed
from foresum.sql.parse import Node, children, name_items, place

_SCHEMAS = ("main", "system")


def spell_out(drafter: Drafter, node: Node, sources: tuple[Node, ...] = ()) -> None:
    """`sources` are the FROM clauses around it, the nearest first."""
    if node.get("type") == "SELECT_NODE":
        sources = (node["from_table"], *sources)
    if "function_name" in node:
        _pass_receiver(drafter, node)
    if node.get("function_name", "").lower() == "struct_pack":
        for argument in node["arguments"]:
            value = argument["expression"]
            if not argument["name"]:
                value["alias"] = argument["name"] = _name(drafter, value, sources)
    for child in children(node):
        spell_out(drafter, child, sources)


def _pass_receiver(drafter: Drafter, call: Node) -> None:
    receiver = call["qualified_name"]["path"][:-1]
    if receiver and receiver[0].lower() not in _SCHEMAS:
        (first,) = drafter.value(f"f({'.'.join(map(quote, receiver))})")["arguments"]
        first["expression"]["query_location"] = place(call)
        arguments = [first, *call["arguments"]]
        become(call, renamed(call, call["function_name"]) | {"arguments": arguments})


def _name(drafter: Drafter, value: Node, sources: tuple[Node, ...]) -> str:
    """A column's is in the case in which it was declared. A star has none."""
    if value["class"] != "COLUMN_REF":
        name_items(drafter.engine, [value])
        return str(value["alias"])
    with drafter.open():
        for source in sources:
            with suppress(QueryError):
                return drafter.columns(drafter.query("SELECT _0 FROM _1", value, source))[0].name
    return str(value["column_names"][-1])
