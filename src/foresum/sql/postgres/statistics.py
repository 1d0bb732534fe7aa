"""Spreads and regressions, where they are not defined or meet a value that is not finite."""

from foresum.sql.postgres.kinds import Kind, kind_of
from foresum.sql.postgres.reading import Reading, Rule, form_of, operands
from foresum.sql.syntax.parse import Node


def called(call: Node, name: str) -> Node:
    """Another function of the same rows."""
    return call | {"function_name": name, "qualified_name": {"path": [name]}, "alias": ""}


def _statistic(reading: Reading, node: Node) -> Node | None:
    """Where it is not defined, Postgres gives null and DuckDB gives NaN.

    It is defined if a side that must vary does, or else has a NaN or an infinity.
    """
    if reading.is_pivoted(node):
        return None
    x, y = "(_1 + 0 * _2)", "(_3 + 0 * _4)"
    undefined = f"nullif(0 * {x} * {y}, 0)"
    chosen = {
        "corr": f"WHEN _0 < 1e308 THEN _0 WHEN {x} <> 0 AND {y} <> 0 THEN {undefined}",
        "regr_r2": f"WHEN _0 < 1e308 THEN _0 WHEN {x} = 0 THEN NULL WHEN {y} = 0 THEN 1 "
        f"ELSE {undefined}",
    }.get(form_of(node), f"WHEN abs(_0) < 1e308 THEN _0 WHEN {x} <> 0 THEN {undefined}")
    others = (called(node, f"regr_{name}") for name in ("sxx", "avgx", "syy", "avgy"))
    return reading.write(f"CASE {chosen} END", node | {"alias": ""}, *others)


def _squares(reading: Reading, node: Node) -> Node | None:
    """Of a single infinity or NaN, Postgres gives NaN and DuckDB gives 0."""
    if reading.is_pivoted(node):
        return None
    mean = called(node, f"regr_avg{form_of(node)[-1]}")
    return reading.write("_0 + 0 * _1", node | {"alias": ""}, mean)


def _spread(reading: Reading, node: Node) -> Node | None:
    """Of a single infinity or NaN, Postgres gives NaN and DuckDB gives 0."""
    if len(parts := operands(node)) != 1 or reading.is_pivoted(node):
        return None
    if kind_of(reading, parts[0]) != Kind.FLOAT:
        return None
    return reading.write("_0 + 0 * _1", node | {"alias": ""}, called(node, "avg"))


def _covariance(reading: Reading, node: Node) -> Node | None:
    """With an infinity among its values, Postgres gives NaN and DuckDB may give an infinity."""
    if reading.is_pivoted(node):
        return None
    means = called(node, "regr_avgx"), called(node, "regr_avgy")
    return reading.write("_0 + 0 * _1 + 0 * _2", node | {"alias": ""}, *means)


RULES: dict[str, Rule] = dict.fromkeys(("regr_sxx", "regr_syy"), _squares)
RULES |= dict.fromkeys(("corr", "regr_slope", "regr_intercept", "regr_r2"), _statistic)
RULES |= dict.fromkeys(("stddev_pop", "var_pop"), _spread)
RULES |= dict.fromkeys(("covar_pop", "covar_samp", "regr_sxy"), _covariance)
