"""Cut the nanoseconds off a time before DuckDB can round them up into the next second or day.

Types are not known yet. But the macro leaves other values alone, so it is put around every operand
that might be such a time: any that reads more than the columns known to have no nanoseconds.
"""

from collections.abc import Iterable, Mapping

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.macros import WHOLE_MICROS
from foresum.model.table import Column
from foresum.sql.parse import Node, parse, table_key, walk

_NAMES = """
    age century date date_diff date_part date_sub date_trunc datediff datepart datesub datetrunc day
    dayname dayofmonth dayofweek dayofyear days_in_month decade era isodow isoyear julian last_day
    millennium month monthname quarter time_bucket week weekday weekofyear year yearweek
"""
CALENDAR_FUNCTIONS = frozenset(_NAMES.split())
_TYPES = {"DATE", "TIME", "DATETIME", "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP WITH TIME ZONE"}


def cut_nanoseconds(
    engine: Engine, query: Node, columns: Iterable[Column], lookups: Mapping[str, pa.Table]
) -> None:
    """`columns` are the large tables'."""
    kinds = [(column.name, "_NS" in column.type) for column in columns]
    kinds += [(f.name, "[ns" in str(f.type)) for rows in lookups.values() for f in rows.schema]
    fine = {table_key(name) for name, is_fine in kinds if is_fine}
    nodes = list(walk(query))
    if not (fine or any(map(_makes_fine, nodes))):
        return
    coarse = {table_key(name) for name, _ in kinds} - fine - _given_names(nodes)
    for operand in [operand for node in nodes for operand in _rounded(node)]:
        paths = (n["column_names"] for n in walk(operand) if n.get("class") == "COLUMN_REF")
        names = [list(map(table_key, path)) for path in paths]
        is_coarse = all(fine.isdisjoint(path) and not coarse.isdisjoint(path) for path in names)
        is_coarse = is_coarse and not any(map(_makes_fine, walk(operand)))
        if not (is_coarse or _rounded(operand) or operand.get("function_name") == WHOLE_MICROS):
            call = parse(engine, f"SELECT {WHOLE_MICROS}(NULL)")["select_list"][0]
            call["arguments"][0]["expression"] = dict(operand)
            operand.clear()
            operand.update(call)


def _makes_fine(node: Node) -> bool:
    name = node.get("type_name") or node.get("function_name") or ""
    return name.lower() in ("timestamp_ns", "timestamptz_ns", "make_timestamp_ns")


def _given_names(nodes: list[Node]) -> set[str]:
    """Those that subqueries give to anything but the column of that name."""
    names = [name for node in nodes for name in node.get("column_name_alias", ())]
    for select in nodes[1:]:
        for item in select.get("select_list", ()):
            if [item["alias"]] != item.get("column_names", [])[-1:]:
                names += [item["alias"], *(each["key"] for each in item.get("replace_list", ()))]
    return set(map(table_key, names))


def _rounded(node: Node) -> list[Node]:
    """The operands that this node takes in microseconds."""
    if node.get("class") == "CAST" and node["type_expr"].get("type_name", "").upper() in _TYPES:
        return [node["child"]]
    if node.get("class") == "FUNCTION" and node["function_name"].lower() in CALENDAR_FUNCTIONS:
        return [argument["expression"] for argument in node["arguments"]]
    return []
