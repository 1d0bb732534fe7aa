"""Spreads and regressions, where they are not defined or meet a value that is not finite."""

from foresum.sql.postgres.kinds import Kind, kind_of
from foresum.sql.postgres.reading import Reading, Rule, operands
from foresum.sql.syntax.parse import Node


def _called(call: Node, name: str) -> Node:
    """Another function of the same rows."""
    return call | {"function_name": name, "qualified_name": {"path": [name]}, "alias": ""}


def _statistic(reading: Reading, node: Node) -> Node | None:
    """Where it is not defined, Postgres gives null and DuckDB gives NaN.

    If a NaN or an infinity is among its values, both give NaN.
    """
    chosen = "CASE WHEN _0 < 1e308 THEN _0 ELSE nullif(0 * _1, 0) END"
    return reading.write(chosen, node | {"alias": ""}, _called(node, "covar_samp"))


def _spread(reading: Reading, node: Node) -> Node | None:
    """Of a single infinity or NaN, Postgres gives NaN and DuckDB gives 0."""
    if len(parts := operands(node)) != 1 or reading.is_pivoted(node):
        return None
    if kind_of(reading, parts[0]) != Kind.FLOAT:
        return None
    return reading.write("_0 + 0 * _1", node | {"alias": ""}, _called(node, "avg"))


def _covariance(reading: Reading, node: Node) -> Node | None:
    """With an infinity among its values, Postgres gives NaN and DuckDB may give an infinity."""
    if reading.is_pivoted(node):
        return None
    return reading.write("_0 + 0 * _0", node | {"alias": ""})


RULES: dict[str, Rule] = dict.fromkeys(("corr", "regr_slope", "regr_intercept"), _statistic)
RULES |= dict.fromkeys(("stddev_pop", "var_pop"), _spread)
RULES |= dict.fromkeys(("covar_pop", "covar_samp", "regr_sxy"), _covariance)
