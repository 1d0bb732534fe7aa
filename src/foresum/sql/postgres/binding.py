"""The type of each operand in a query, from one bound plan of DuckDB's.

A bound plan does not say which text an expression came from, but its constants keep their places.
So each operand `x` is bound as `CASE WHEN mark THEN x END`, and is found by the place of its mark.
All marks are equal, so an expression still matches its group's key. The plan has such an expression
only once, and its other copies take that one's types.

A mark cannot be evaluated, so the binder folds no operand away. But it must evaluate some
constants, such as a LIMIT. So constant operands are marked in a SELECT of their own.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import msgspec
import pyarrow as pa

from foresum.engine import Engine, literal, quote
from foresum.model.errors import QueryError
from foresum.model.sql.parameters import Parameter
from foresum.model.table import Column
from foresum.sql.syntax.drafting import is_aggregate, no_rows, shape
from foresum.sql.syntax.functions import CLOCKS
from foresum.sql.syntax.parameters import fill
from foresum.sql.syntax.parse import Node, is_table, parse, stored_name, unparse, walk

_MARK = "operand of unknown type"
_PARTS = "SELECT CASE WHEN '' THEN 0 END FROM t PIVOT (count(*) FOR k IN (NULL))"
_VARYING = {"SUBQUERY", "WINDOW", "STAR", "GROUPING_FUNCTION", "unnest"}
_NUMBERED = re.compile(rf"'{_MARK} (\d+)'".encode())


def operand_types(
    engine: Engine,
    query: Node,
    operands: list[tuple[Node, Node]],
    params: Sequence[Parameter],
    columns: Mapping[str, Mapping[str, str]],
    given: Mapping[str, pa.Table],
) -> dict[int, str]:
    """By the `id` of each operand, which comes with its SELECT. Raises if the query does not bind.

    An operand that is never evaluated, as in an unused CTE, is left out.
    """
    template, numbers = parse(engine, _PARTS), {id(x): n for n, (x, _) in enumerate(operands)}
    constants = [_mark(x, numbers.pop(id(x)), template) for x, _ in operands if _is_constant(x)]
    beside = [parse(engine, "SELECT 1") | {"select_list": constants}] * bool(constants)
    parts = (unparse(engine, part) for part in (_marked(query, numbers, template), *beside))
    sql = "FROM " + ", ".join(f"({part})" for part in parts)
    if params:
        sql = fill(sql, parse(engine, sql), list(params))
    tables = [
        f"{quote(name)} AS ({no_rows([Column(*each) for each in types.items()])})"
        for name, types in columns.items()
    ]
    text = (f"WITH {', '.join(tables)} {sql}" if tables else sql).encode()
    places = {found.start(): int(found[1]) for found in _NUMBERED.finditer(text)}
    text = _NUMBERED.sub(lambda found: f"'{_MARK}'".encode().ljust(len(found[0])), text)
    rows = engine.query(
        f"FROM (SELECT json_serialize_plan({literal(text.decode())})::TEXT)", **given
    )
    if (plan := msgspec.json.decode(rows[0][0].as_py()))["error"]:
        raise QueryError(plan["error_message"])
    types = {id(operands[places[at]][0]): kind for at, kind in _found(plan) if at in places}
    for key in shape, _loose_shape:
        _share_among_twins(operands, types, key)
    return types


def _share_among_twins(
    operands: list[tuple[Node, Node]], types: dict[int, str], key: Callable[[Node], bytes]
) -> None:
    """An operand takes the type of those that are written alike, in its own SELECT if any are."""
    keyed = [(id(x), id(select), key(x)) for x, select in operands if len(types) < len(operands)]
    twins = defaultdict[bytes, dict[int, str]](dict)
    for operand, select, written in keyed:
        twins[written] |= {select: types[operand]} if operand in types else {}
    for operand, select, written in keyed:
        if operand not in types and (known := twins[written]):
            types[operand] = known.get(select) or next(iter(known.values()))


def _marked(value: Any, numbers: dict[int, int], template: Node) -> Any:
    """A copy, in which a table such as `system.jobs` also has a name that a CTE can take."""
    if isinstance(value, list):
        return [_marked(item, numbers, template) for item in value]
    if not isinstance(value, dict):
        return value
    copy = {key: _marked(item, numbers, template) for key, item in value.items()}
    if is_table(copy) and (name := stored_name(copy)) != copy["table_name"]:
        copy["alias"] = copy["alias"] or copy["table_name"]
        copy |= {"table_name": name, "schema_name": "", "qualified_name": {"path": [name]}}
    if copy.get("pivot_enum"):  # its values are not yet known
        copy |= {"pivot_enum": "", "entries": template["from_table"]["pivots"][0]["entries"]}
    return _mark(copy, numbers[id(value)], template) if id(value) in numbers else copy


def _mark(operand: Node, number: int, template: Node) -> Node:
    case: Node = template["select_list"][0]
    text = {"kind": "STRING", "text": f"{_MARK} {number}"}
    mark = case["case_checks"][0]["when_expr"] | {"literal": text}
    return case | {"case_checks": [{"when_expr": mark, "then_expr": operand}]}


def _is_constant(operand: Node) -> bool:
    def varies(node: Node) -> bool:
        if "column_names" in node:
            return node["column_names"][0].lower() not in CLOCKS
        if node.get("schema") or is_aggregate(node):  # `x.upper()` is parsed as having a schema
            return True
        return not _VARYING.isdisjoint(map(node.get, ("class", "type", "function_name")))

    return not any(map(varies, walk(operand)))


def _found(plan: Node) -> Iterator[tuple[int, str]]:
    for check in (check for node in walk(plan) for check in node.get("case_checks", ())):
        mark, *_ = check["when_expr"].get("children") or [{}]
        if mark.get("value", {}).get("value") == _MARK:
            then = check["then_expr"]  # a constant has its type in its value, and an AND has none
            kind = then.get("return_type") or then.get("value", {}).get("type")
            yield mark["query_location"], _name(kind or {"id": "BOOLEAN"})


def _name(kind: Node) -> str:
    if kind["id"] == "DECIMAL":
        return "DECIMAL({width},{scale})".format(**kind["type_info"])
    return str(kind["id"])


def _loose_shape(node: Node) -> bytes:
    """`t.k` matches `k`."""
    copy: Node = msgspec.json.decode(msgspec.json.encode(node))
    for part in walk(copy):
        del part.get("column_names", [])[:-1]
    return shape(copy)
