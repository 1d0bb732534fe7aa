"""Short forms that a rewrite would misread are spelt out.

`x.f()` becomes `f(x)`, and `struct_pack(x)` becomes `struct_pack(x := x)`.
"""

from contextlib import suppress

from foresum.engine import quote
from foresum.model.errors import QueryError
from foresum.sql.drafting import Drafter, become, clauses, is_aggregate, outermost, renamed
from foresum.sql.parse import Node, children, name_items, place, table_key, walk

_SCHEMAS = ("main", "system", "system.main")
_OPPOSITES = {"OPERATOR_IS_NOT_NULL": "OPERATOR_IS_NULL", "COMPARE_NOT_IN": "COMPARE_IN"}


def spell_out(drafter: Drafter, node: Node, scopes: tuple[Node, ...] = ()) -> None:
    """`scopes` are the SELECTs and lambdas around it, the nearest first."""
    if node.get("type") == "SELECT_NODE" or node.get("syntax_type") == "LAMBDA_KEYWORD":
        scopes = (node, *scopes)
    if len(node.get("group_sets", ())) > 1:
        _part_opposites(drafter, node)
    if "function_name" in node:
        _pass_receiver(drafter, node)
    if node.get("function_name", "").lower() == "struct_pack":
        for argument in node["arguments"]:
            value = argument["expression"]
            if not argument["name"]:
                value["alias"] = argument["name"] = _name(drafter, value, scopes)
    for child in children(node):
        spell_out(drafter, child, scopes)


def _part_opposites(drafter: Drafter, select: Node) -> None:
    """We read `x IS NOT NULL` as `NOT x IS NULL`. It must not match that key, which may be null."""
    tests = list(outermost(clauses(select, "where_clause"), lambda node: "class" in node))
    for test in tests:
        if not is_aggregate(test):
            tests += outermost({"parts": [*test.values()]}, lambda node: "class" in node)
    kinds = {test["type"] for test in tests}
    for test in tests:
        if _OPPOSITES.get(test["type"]) in kinds:
            test["children"][0] = drafter.value("coalesce(_0)", test["children"][0])


def _pass_receiver(drafter: Drafter, call: Node) -> None:
    receiver = call["qualified_name"]["path"][:-1]
    if receiver and ".".join(receiver).lower() not in _SCHEMAS:
        (first,) = drafter.value(f"f({'.'.join(map(quote, receiver))})")["arguments"]
        first["expression"]["query_location"] = place(call)
        arguments = [first, *call["arguments"]]
        become(call, renamed(call, call["function_name"]) | {"arguments": arguments})


def _name(drafter: Drafter, value: Node, scopes: tuple[Node, ...]) -> str:
    """A column's is in the case in which it was declared. A star has none."""
    if value["class"] != "COLUMN_REF":
        name_items(drafter.engine, [value])
        return str(value["alias"])
    *relation, written = map(str, value["column_names"])
    for scope in scopes:
        if scope["type"] == "LAMBDA":
            parameters = (n for node in walk(scope["lhs"]) for n in node.get("column_names", ()))
            if not relation and table_key(written) in map(table_key, parameters):
                break
            continue
        with drafter.open(), suppress(QueryError):
            alone = drafter.query("SELECT _0 FROM _1", value, scope["from_table"])
            return drafter.columns(alone)[0].name
        for item in () if relation else scope["select_list"]:
            if table_key(item["alias"]) == table_key(written):
                return str(item["alias"])
    return written
