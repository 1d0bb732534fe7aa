"""Random expressions over aggregates, nested to any depth, and what must hold of early answers."""

import math
import random

from msgspec.structs import replace

AGGREGATES = {
    "number": [
        "count(*)",
        "sum(cents)",
        "sum(gain)",
        "sum(-cents)",
        "avg(cents)",
        "sum(fee)",
        "stddev(cents)",
        "max(level)",
        "min(level)",
        "max(fee)",
        "max(odd)",
        "sum(odd)",
        "max(cents)",
        "count(*) FILTER (paid)",
        "count(*) FILTER (cents < 0)",
        "count(*) FILTER (tag = 'rare')",
        "sum(cents) FILTER (cents < 0)",
        "sum(gain) FILTER (tag = 'rare')",
        "avg(cents) FILTER (tag = 'rare')",
        "max(level) FILTER (cents < 0)",
    ],
    "day": ["max(day)", "min(day)", "max(zoned)::DATE", "min(day) FILTER (cents < 0)"],
    "text": ["max(tag)", "min(tag)", "max(shop)"],
    "truth": ["bool_or(paid)", "bool_and(paid)", "max(paid)"],
}
CONSTANTS = {
    "number": ["0", "1", "2", "-3", "7", "0.1", "0.7", "500", "1e6", "NULL::INTEGER"],
    "day": ["DATE '2026-03-01'", "DATE '2026-03-03'", "NULL::DATE"],
    "text": ["'a'", "'rare'", "'usual'"],
    "truth": ["true", "false", "NULL::BOOLEAN"],
}
ANY_TYPE = [
    "CASE WHEN {truth} THEN {same} ELSE {same} END",
    "CASE WHEN {truth} THEN {same} WHEN {truth} THEN {same} END",
    "if({number}, {same}, {same})",
    "coalesce({same}, {same})",
    "nullif({same}, {same})",
    "greatest({same}, {same})",
    "least({same}, {same})",
]
COMPARED = ("number", "number", "number", "day", "text")
FORMS = {
    "number": [
        *(f"({{number}} {sign} {{number}})" for sign in ("+", "-", "*", "/", "/", "//")),
        *(f"{name}({{number}})" for name in ("abs", "sign", "floor", "round", "cbrt", "-")),
        "({number} % 7)",
        "sqrt(abs({number}))",
        "pow({number}, 2)",
        "pow({number}, 0.5)",
        "TRY_CAST({number} AS SMALLINT)",
        "({truth})::INTEGER",
        "({day} - {day})",
        "dayofweek({day})",
        "length({text})",
        "sum(count(*)) OVER ()",
        "lag(sum(gain)) OVER (ORDER BY min(shop), min(day))",
    ],
    "day": ["({day} + TRY_CAST({number} / 1000 AS SMALLINT))"],
    "text": ["upper({text})", "({day})::VARCHAR"],
    "truth": [
        *(f"({{{kind}}} {s} {{{kind}}})" for kind in COMPARED for s in ("<", ">=", "=", "<>")),
        *(f"({{{kind}}} IS {no}NULL)" for kind in CONSTANTS for no in ("", "NOT ")),
        *["({truth} AND {truth})", "({truth} OR {truth})", "(NOT {truth})"] * 4,
        "({number} BETWEEN {number} AND {number})",
        "({number} AND {truth})",
        "(NOT {number})",
    ],
}


class Writer:
    def __init__(self, seed):
        self.chance = random.Random(seed)

    def expression(self, kind, depth):
        pick = self.chance.choice
        if depth == 0 or self.chance.random() < 0.15:
            return pick((CONSTANTS if self.chance.random() < 0.3 else AGGREGATES)[kind])
        first, *rest = pick(ANY_TYPE if self.chance.random() < 0.3 else FORMS[kind]).split("{")
        for part in rest:
            inner, after = part.split("}")
            first += self.expression(kind if inner == "same" else inner, depth - 1) + after
        return first

    def query(self):
        """Its first column is its key."""
        pick, kinds = self.chance.choice, ["number"] * 4 + ["truth", "day", "text"]
        key = pick(["shop", "shop", "day", "zoned::DATE", "level", "paid"])
        items = [self.expression(pick(kinds), pick([1, 2, 3])) for _ in range(pick([0, 1, 4]))]
        where = pick(["", "", "WHERE paid", "WHERE cents > 150", "WHERE shop IN ('a', 'c')"])
        sql = f"SELECT {', '.join([key, 'count(*)', *items])} FROM t {where} GROUP BY 1"
        if self.chance.random() < 0.5:
            sql += f" HAVING {self.expression(pick(['truth', 'truth', 'number']), pick([1, 2]))}"
        ranked = f" ORDER BY {self.expression('number', 2)} {pick(['ASC', 'DESC'])}, 1 LIMIT 2"
        return sql + pick(["", "", "", " ORDER BY 1 DESC LIMIT 2", ranked])


def uncut(plan):
    """The plan that has every group which an early answer may show."""
    plan = replace(plan, limit=None, offset=0)
    return plan if plan.has_windows else replace(plan, having=None)


def holds(row, i, truth):
    """A null value's bounds hold only if it turns out not to be null. NaN is above all numbers."""
    value, low, high = (row[f"{part}{i}"] for part in ("v", "lo", "hi"))
    if truth is None:
        return value is None or low is high is None
    if isinstance(low, float) or isinstance(high, float):
        if math.isnan(truth := float(truth)):
            return high is None
        slack = 1e-9 * abs(truth) if math.isfinite(truth) else 0
        return (low is None or low - slack <= truth) and (high is None or truth <= high + slack)
    return (low is None or low <= truth) and (high is None or truth <= high)


def check(answer, every_group, true_rows, is_series):
    """`every_group` and `true_rows` have exact rows by key. Gives the number of bounded cells."""
    shown = answer.cells.to_pylist()
    rows, bounded = shown + (answer.contenders.to_pylist() if answer.contenders else []), 0
    for row in (row for row in rows if row["v0"] in every_group):
        for i in (int(name[2:]) for name in row if name.startswith("lo")):
            assert holds(row, i, every_group[row["v0"]][f"v{i}"]), (i, row, every_group[row["v0"]])
            bounded += row[f"lo{i}"] is not None
    for place, row in enumerate(shown):
        assert row["v0"] in true_rows or place in answer.in_doubt, ("wrongly shown", row)
    if answer.ready:
        least = min(
            (every_group.get(shown[i]["v0"], shown[i])["v1"] for i in answer.headline), default=0
        )
        large = {key for key, row in true_rows.items() if is_series or row["v1"] >= least}
        assert large <= {row["v0"] for row in rows}, ("left out", large, rows)
    return bounded
