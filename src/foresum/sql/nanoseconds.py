"""Cut the nanoseconds off a time before DuckDB can round them up into the next second or day.

Types are not known yet. But the macro leaves other values alone, so it is put around every operand
that might be such a time: any that reads more than the columns known to have no nanoseconds.
"""

from collections.abc import Mapping

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.macros import WHOLE_MICROS
from foresum.model.table import Layout
from foresum.sql.parse import Node, parse, walk

_NAMES = """
    age century date date_diff date_part date_sub date_trunc datediff datepart datesub datetrunc day
    dayname dayofmonth dayofweek dayofyear days_in_month decade era isodow isoyear julian last_day
    millennium month monthname quarter time_bucket week weekday weekofyear year yearweek
"""
_FUNCTIONS = frozenset(_NAMES.split())
_TYPES = {"DATE", "TIME", "DATETIME", "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP WITH TIME ZONE"}


def cut_nanoseconds(
    engine: Engine, query: Node, layout: Layout, lookups: Mapping[str, pa.Table]
) -> None:
    kinds = [(column.name, "_NS" in column.type) for column in layout.columns]
    kinds += [(f.name, "[ns" in str(f.type)) for rows in lookups.values() for f in rows.schema]
    fine = {name.lower() for name, is_fine in kinds if is_fine}
    if not fine:
        return
    coarse = {name.lower() for name, _ in kinds} - fine
    for operand in [operand for node in walk(query) for operand in _rounded(node)]:
        paths = (n["column_names"] for n in walk(operand) if n.get("class") == "COLUMN_REF")
        names = [[name.lower() for name in path] for path in paths]
        is_coarse = all(fine.isdisjoint(path) and not coarse.isdisjoint(path) for path in names)
        if not is_coarse and not _rounded(operand):
            call = parse(engine, f"SELECT {WHOLE_MICROS}(NULL)")["select_list"][0]
            call["arguments"][0]["expression"] = dict(operand)
            operand.clear()
            operand.update(call)


def _rounded(node: Node) -> list[Node]:
    """The operands that this node takes in microseconds."""
    if node.get("class") == "CAST" and node["type_expr"].get("type_name", "").upper() in _TYPES:
        return [node["child"]]
    if node.get("class") == "FUNCTION" and node["function_name"].lower() in _FUNCTIONS:
        return [argument["expression"] for argument in node["arguments"]]
    return []
