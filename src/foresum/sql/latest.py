"""`SELECT max(ts) FROM t` within a query becomes a search for one row.

Another stage waits for its exact value, which an aggregation has only once every chunk is counted.
A listing stops when the other chunks' ranges rule them out, and a log's times are in order. Numbers
seldom are, and rollups may hold their extremes, so those are left alone.
"""

from foresum.model.types import is_moment
from foresum.sql.drafting import (
    Drafter,
    become,
    clauses,
    is_aggregate,
    is_subquery,
    outermost,
    shape,
)
from foresum.sql.parse import Node, placed


def seek_extreme(drafter: Drafter, select: Node) -> None:
    calls = list(outermost(clauses(select), is_aggregate))
    is_grouped = select["group_sets"] or select["aggregate_handling"] == "FORCE_AGGREGATES"
    if is_grouped or len(set(map(shape, calls))) != 1:
        return
    call = calls[0]
    way = {"min": "ASC", "max": "DESC"}.get(call["function_name"].lower())
    if not way or call["filter"] or len(call["arguments"]) != 1:
        return
    if not _is_plain(drafter, select):
        return
    template = f"SELECT _0 AS _time FROM _1 WHERE _0 IS NOT NULL AND _2 ORDER BY 1 {way} LIMIT 1"
    where = select["where_clause"] or drafter.value("true")
    row = drafter.query(template, call["arguments"][0]["expression"], select["from_table"], where)
    if not (
        drafter.binds(select) and drafter.binds(row) and is_moment(drafter.columns(row)[0].type)
    ):
        return
    if len(columns := drafter.columns(select)) != len(select["select_list"]):
        return
    for item, column in zip(select["select_list"], columns, strict=True):
        item["alias"] = column.name
    for each in calls:
        become(each, drafter.value("min(_time)") | {"alias": each["alias"]})
    select |= {"from_table": drafter.source("_0", row), "where_clause": None}


def _is_plain(drafter: Drafter, select: Node) -> bool:
    """A star or a correlated subquery may read the rows too."""
    inner = outermost(clauses(select, "where_clause"), is_subquery)
    is_alone = all(drafter.binds(each["subquery"]["node"]) for each in inner)
    return is_alone and len(placed(select)) == len(select["select_list"])
