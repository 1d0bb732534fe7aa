"""The fields of DuckDB's serialized plan that the reader knows.

That JSON is no stable interface. A field that is not listed here may change what a node means, so
the query is refused. So is one whose field has another value than the only one that we have read.
"""

from typing import Any

from foresum.sql.syntax.mistake import unsupported

Node = dict[str, Any]

UNSET = 2**64 - 1
"""How DuckDB writes an optional number that has no value."""

_JOIN = "join_type mark_index left_projection_map right_projection_map"
_CALL = "children arguments qname has_serialize positional_arguments named_arguments function_data"
_SET = "table_index column_count setop_all allow_out_of_order"
_OPERATORS = {
    "AGGREGATE_AND_GROUP_BY": """expressions group_index aggregate_index groupings_index groups
        grouping_sets grouping_functions distinct_validity""",
    "ANY_JOIN": f"{_JOIN} condition",
    "ASOF_JOIN": f"{_JOIN} conditions mark_types",
    "COMPARISON_JOIN": f"{_JOIN} conditions mark_types",
    "CROSS_PRODUCT": "",
    "CTE_REF": "table_index cte_index chunk_types bound_columns",
    "DELIM_GET": "table_index chunk_types",
    "DELIM_JOIN": f"{_JOIN} conditions mark_types duplicate_eliminated_columns",
    "DISTINCT": "distinct_type distinct_targets order_by",
    "DUMMY_SCAN": "table_index",
    "EMPTY_RESULT": "return_types bindings",
    "EXCEPT": _SET,
    "EXPRESSION_GET": "table_index expr_types expressions",
    "FILTER": "expressions projection_map",
    "GET": """table_index returned_types names arguments qname has_serialize positional_arguments
        named_arguments parameters named_parameters input_table_types input_table_names
        projected_input column_indexes extra_info ordinality_idx source_ordinality
        table_filters_by_projection function_data""",
    "INTERSECT": _SET,
    "LIMIT": "limit_val offset_val",
    "MATERIALIZED_CTE": "table_index column_count ctename materialize",
    "ORDER_BY": "orders projections",
    "POSITIONAL_JOIN": "",
    "PROJECTION": "table_index expressions",
    "UNION": _SET,
    "UNNEST": "unnest_index expressions",
    "WINDOW": "window_index expressions",
}
_EXPRESSIONS = {
    "AGGREGATE": f"{_CALL} aggregate_type filter order_bys",
    "CASE": "case_checks else_expr",
    "COLUMN_REF": "binding",
    "CONJUNCTION": "children",
    "CONSTANT": "value",
    "FUNCTION": f"{_CALL} is_operator",
    "LAMBDA": "lambda_expr parameter_count parameter_names",
    "OPERATOR": "children",
    "REF": "index",
    "UNNEST": "child",
    "WINDOW": f"""{_CALL} partitions orders filters ignore_nulls start end start_expr end_expr
        exclude_clause distinct arg_orders sql_range_start sql_range_end sql_range_order_type
        sql_range_start_boundary sql_range_end_boundary sql_range_order_casts""",
}
_OF_EXPRESSIONS = "expression_class type alias query_location query_location_length return_type"
_KNOWN = {f"LOGICAL_{k}": {"type", "children", *v.split()} for k, v in _OPERATORS.items()}
_KNOWN |= {f"BOUND_{k}": {*_OF_EXPRESSIONS.split(), *v.split()} for k, v in _EXPRESSIONS.items()}
_FIXED: dict[str, object] = {
    "at_clause": None,
    "captures": [],
    "default_expr": None,
    "delim_flipped": False,
    "depth": 0,
    "duplicate_eliminated_columns": [],
    "has_pushed_projection": False,
    "is_recurring": False,
    "offset_expr": None,
    "projection_ids": [],
    "row_group_order_options": None,
    "scan_partition_indices": [],
    "state_export": "NONE",
    "table_filters": {"filters": [], "multi_column_filters": []},
    "unpruned_offset": UNSET,
}


def check_fields(node: Node) -> str:
    """Refuse an operator or an expression unless all of it is known. Gives its kind."""
    kind: str = node.get("expression_class") or node["type"]
    short = kind.partition("_")[2]
    if kind not in _KNOWN:
        raise unsupported(f"{short.replace('_', ' ')} with a large table")
    for name in node.keys() - _KNOWN[kind]:
        if name not in _FIXED or node[name] != _FIXED[name]:
            raise unsupported(f"A plan whose {short} has {name}")
    return short
