"""The type of each operand in a query, from one bound plan of DuckDB's.

A bound plan does not say which text an expression came from, but its constants keep their places.
So each operand `x` is bound as `CASE WHEN mark THEN x END`, and is found by the place of its mark.
All marks are equal, so an expression still matches its group's key. The plan has such an expression
only once, and its other copies take that one's types.

A mark cannot be evaluated, so the binder folds no operand away. But it must evaluate some
constants, such as a LIMIT. So constant operands are marked in a SELECT of their own. A quoted
literal is its own mark, and its type is the one that it is cast to.
"""

import json
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from itertools import product
from typing import Any, NamedTuple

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
_VARYING = {"SUBQUERY", "WINDOW", "STAR", "GROUPING_FUNCTION", "POSITIONAL_REFERENCE", "unnest"}
_NUMBERED = re.compile(rf"'{_MARK} (\d+):".encode())
_ALIASES = {"FLOAT8": "DOUBLE", "FLOAT4": "FLOAT", "TEXT": "VARCHAR", "BOOL": "BOOLEAN"}
_ALIASES |= {"INT2": "SMALLINT", "INT4": "INTEGER", "INT8": "BIGINT"}
_ALIASES |= {"TIMESTAMPTZ": "TIMESTAMP WITH TIME ZONE"}


def operand_types(
    engine: Engine,
    query: Node,
    operands: list[tuple[Node, Node]],
    params: Sequence[Parameter],
    columns: Mapping[str, Mapping[str, str]],
    given: Mapping[str, pa.Table],
    changes: Mapping[int, Node] = {},
    quoted: Mapping[int, str] = {},
    around: Mapping[int, Node] = {},
) -> dict[int, str]:
    """By the `id` of each operand, which comes with its SELECT. Raises if the query does not bind.

    Nodes give way to their `changes`, and `quoted` has the text of operands that are literals, and
    `around` the expression that each of those is in. An operand that is never evaluated, as in an
    unused CTE, is left out.
    """
    numbers = {id(x): n for n, (x, _) in enumerate(operands)}
    marker = _Marker(parse(engine, _PARTS), numbers, changes, quoted)
    apart = [x for x, _ in operands if id(x) not in quoted and is_constant(x)]
    own = [numbers.pop(id(x)) for x in apart]
    constants = list(map(marker.mark, marker.copy(apart), own))
    beside = [parse(engine, "SELECT 1") | {"select_list": constants}] * bool(constants)
    sql = "FROM " + ", ".join(f"({unparse(engine, x)})" for x in (marker.copy(query), *beside))
    text = with_stand_ins(filled(engine, sql, params), columns).encode()
    places = {found.end() - 1: int(found[1]) for found in _NUMBERED.finditer(text)}
    text = _NUMBERED.sub(lambda found: b"'".rjust(len(found[0])), text)
    with _standing_in(engine, given):
        rows = engine.query(f"FROM (SELECT json_serialize_plan({literal(text.decode())})::TEXT)")
    written = (rows[0][0].as_py() or "{}").replace('"value":NAN', '"value":NaN')
    plan = json.loads(written)  # msgspec takes no infinity
    if plan.get("error", True):
        raise QueryError(plan.get("error_message", "its error is not valid text"))
    found = ((id(operands[places[x[0]]][0]), x[1], x[2]) for x in _found(plan) if x[0] in places)
    types = {x: kind for x, is_cast, kind in found if is_cast == (x in quoted)}
    _share_among_twins(operands, around, types)
    return types


def filled(engine: Engine, sql: str, params: Sequence[Parameter]) -> str:
    """With those of the parameters that it still has."""
    if not params:
        return sql
    tree = parse(engine, sql)
    used = {node.get("identifier") for node in walk(tree)}
    return fill(sql, tree, {str(n): x for n, x in enumerate(params, 1) if str(n) in used})


def with_stand_ins(sql: str, columns: Mapping[str, Mapping[str, str]]) -> str:
    """A query with no WITH of its own, in which each table is a CTE with no rows."""
    tables = [
        f"{quote(name)} AS ({no_rows([Column(*each) for each in types.items()])})"
        for name, types in columns.items()
    ]
    return f"WITH {', '.join(tables)} {sql}" if tables else sql


@contextmanager
def _standing_in(engine: Engine, given: Mapping[str, pa.Table]) -> Iterator[None]:
    """Views take the place of Arrow's tables, as DuckDB cannot write a plan that scans one."""
    with ExitStack() as views:
        for name, rows in given.items():
            columns = engine.describe("FROM given", given=rows)
            engine.execute(f"CREATE TEMP VIEW {quote(name)} AS {no_rows(columns)}")
            views.callback(engine.execute, f"DROP VIEW temp.{quote(name)}")
        yield


def _share_among_twins(
    operands: list[tuple[Node, Node]], around: Mapping[int, Node], types: dict[int, str]
) -> None:
    """An operand takes the type of those written alike, if they agree. Its SELECT's come first.

    A literal has its type from its place, so what is around it must be alike too.
    """
    for scope, key in product((id, bool), (shape, loose_shape)):
        if len(types) == len(operands):
            return
        outer = {at: hash(key(x)) for at, x in {id(x): x for x in around.values()}.items()}
        keyed = [
            (id(x), (scope(own), key(x), outer.get(id(around.get(id(x)))))) for x, own in operands
        ]
        twins = defaultdict[object, set[str]](set)
        for operand, written in keyed:
            twins[written] |= {types[operand]} if operand in types else set()
        for operand, written in keyed:
            if len(twins[written]) == 1:
                types.setdefault(operand, *twins[written])


class _Marker(NamedTuple):
    template: Node
    numbers: Mapping[int, int]
    changes: Mapping[int, Node]
    quoted: Mapping[int, str]

    def copy(self, value: Any) -> Any:
        """In it, a table such as `system.jobs` also has a name that a CTE can take."""
        if isinstance(value, list):
            return list(map(self.copy, value))
        if not isinstance(value, dict):
            return value
        number, new = self.numbers.get(id(value)), value
        if number is not None and id(value) in self.quoted:
            return self._text(number, self.quoted[id(value)]) | {"alias": value["alias"]}
        while id(new) in self.changes:
            new = self.changes[id(new)]
        copy = {key: self.copy(item) for key, item in new.items()}
        if is_table(copy) and (name := stored_name(copy)) != copy["table_name"]:
            copy["alias"] = copy["alias"] or copy["table_name"]
            copy |= {"table_name": name, "schema_name": "", "qualified_name": {"path": [name]}}
        if copy.get("pivot_enum"):  # its values are not yet known
            entries = self.template["from_table"]["pivots"][0]["entries"]
            copy |= {"pivot_enum": "", "entries": entries}
        if number is not None:
            name = value["alias"] or value.get("column_names", [""])[-1]
            return self.mark(copy, number) | {"alias": name}
        return copy | {key: value[key] for key in value.keys() & {"alias"}}

    def mark(self, operand: Node, number: int) -> Node:
        case: Node = self.template["select_list"][0]
        check = {"when_expr": self._text(number, _MARK), "then_expr": operand}
        return case | {"case_checks": [check]}

    def _text(self, number: int, text: str) -> Node:
        constant: Node = self.template["select_list"][0]["case_checks"][0]["when_expr"]
        return constant | {"literal": {"kind": "STRING", "text": f"{_MARK} {number}:{text}"}}


def is_constant(operand: Node) -> bool:
    def varies(node: Node) -> bool:
        if "column_names" in node:
            return node["column_names"][0].lower() not in CLOCKS
        if node.get("schema") or is_aggregate(node):  # `x.upper()` is parsed as having a schema
            return True
        return not _VARYING.isdisjoint(map(node.get, ("class", "type", "function_name")))

    return not any(map(varies, walk(operand)))


def _found(plan: Node) -> Iterator[tuple[int, bool, str]]:
    """The place of each mark, whether it is a literal that is cast, and the type."""
    for node in walk(plan):
        if node.get("type") == "OPERATOR_CAST":
            for at, kind in _cast_to(node["children"][0], node["return_type"]):
                yield at, True, _name(kind)
        elif node.get("expression_class") == "BOUND_CONSTANT":  # a call's arguments are folded
            for at, kind in _cast_to(node, node["value"]["type"]):
                yield at, True, _name(kind)
        for check in node.get("case_checks", ()):
            mark, *_ = check["when_expr"].get("children") or [{}]
            if mark.get("value", {}).get("value") == _MARK:
                then = check["then_expr"]  # a constant has its type in its value, and an AND none
                own = then.get("return_type") or then.get("value", {}).get("type")
                yield mark["query_location"], False, _name(own or {"id": "BOOLEAN"})


def _cast_to(value: Node, kind: Node) -> Iterator[tuple[int, Node]]:
    """The literals in a value that is cast, with what each becomes, unless that is text."""
    if "value" in value and kind["id"] != "VARCHAR":
        yield value["query_location"], kind
    elif value.get("qname", {}).get("path", [""])[-1] == "list_value" and kind["id"] == "LIST":
        for item in value["children"]:
            yield from _cast_to(item, kind["type_info"]["child_type"])


def _name(kind: Node) -> str:
    if kind["id"] == "DECIMAL":
        return "DECIMAL({width},{scale})".format(**kind["type_info"])
    if kind["id"] == "LIST":
        return _name(kind["type_info"]["child_type"]) + "[]"
    return str(kind["id"])


def loose_shape(node: Node) -> bytes:
    """`t.k` matches `k`, and a type its other names."""
    copy: Node = msgspec.json.decode(msgspec.json.encode(node))
    for part in walk(copy):
        del part.get("column_names", [])[:-1]
        if name := part.get("type_name", "").upper():
            part |= {"type_name": _ALIASES.get(name, name), "qualified_name": None}
    return shape(copy)
