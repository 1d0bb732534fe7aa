"""Joins of the table's rows to lookups, in an order in which each follows what it is tied to.

Every join keeps the table's side, and acts on one of its rows at a time. So an inner join's
conditions may stand in WHERE, and joins may change places as long as each has the columns that it
reads. `FROM a, b, t WHERE t.x = b.x AND b.y = a.y` becomes `t JOIN b ON ... JOIN a ON ...`, and is
then known to match a row only as often as those keys repeat.
"""

from typing import NamedTuple

from foresum.engine import quote
from foresum.model.table import Column
from foresum.sql.expressions.expression import TRUE, Expr, conjoin, conjuncts


class Lookup(NamedTuple):
    alias: str
    source: Expr
    """If it has args, it is *lateral*: its rows depend on the row that they are joined to."""
    columns: list[Column]

    @property
    def sql(self) -> str:
        names = ", ".join(quote(c.name) for c in self.columns)
        return f"{self.source.sql} AS {self.alias}({names})"


class Join(NamedTuple):
    kind: str
    lookup: Lookup
    condition: Expr

    @property
    def reads(self) -> list[Expr]:
        return [self.condition, self.lookup.source]

    @property
    def sql(self) -> str:
        if (self.kind, self.condition) == ("INNER", TRUE):  # DuckDB would loop over all pairs
            return f"CROSS JOIN {self.lookup.sql}"
        return f"{self.kind} JOIN {self.lookup.sql} ON {self.condition.sql}"


def arrange(joins: list[Join], where: list[Expr]) -> tuple[list[Join], list[Expr]]:
    """The joins, and the conditions that are left for WHERE."""
    if not joins:
        return joins, where
    on = [part for join in joins if join.kind == "INNER" for part in conjuncts(join.condition)]
    where = [*where, *(part for each in [*on, *where] for part in _shared_equalities(each))]
    loose = [part for part in on if part != TRUE] + list(filter(_is_equality, where))
    ordered, rest = _in_order(joins, loose), []
    conditions: list[list[Expr]] = [[] for _ in ordered]
    for part in [*(part for part in on if part != TRUE), *where]:
        read = [i for i, join in enumerate(ordered) if join.lookup.alias in _relations(part)]
        if read and part in loose and _takes_conditions(ordered[read[-1]], part):
            conditions[read[-1]].append(part)
        else:
            rest.append(part)
    pairs = zip(ordered, conditions, strict=True)
    return [
        j._replace(condition=conjoin(own)) if j.kind == "INNER" else j for j, own in pairs
    ], rest


def _in_order(joins: list[Join], conditions: list[Expr]) -> list[Join]:
    ties = [
        relations for c in filter(_is_equality, conditions) if len(relations := _relations(c)) > 1
    ]
    placed, left, ordered = {"t"}, list(joins), []

    def is_ready(join: Join) -> bool:
        read = join.reads if join.kind != "INNER" else [join.lookup.source]
        return all(_relations(value) <= {*placed, join.lookup.alias} for value in read)

    def is_tied(join: Join) -> bool:
        return join.kind != "INNER" or any(tie - placed == {join.lookup.alias} for tie in ties)

    while left:
        ready = list(filter(is_ready, left))
        ordered.append(chosen := next(filter(is_tied, ready), ready[0]))
        placed.add(chosen.lookup.alias)
        left.remove(chosen)
    return ordered


def _takes_conditions(join: Join, condition: Expr) -> bool:
    return join.kind == "INNER" and not join.lookup.source.args and not condition.find("subquery")


def _shared_equalities(condition: Expr) -> list[Expr]:
    """Between relations, those that every branch of an OR has."""
    if (condition.kind, condition.text) != ("operator", "OR"):
        return []
    first, *others = map(conjuncts, condition.args)
    shared = (part for part in first if all(part in branch for branch in others))
    return [part for part in shared if _is_equality(part) and len(_relations(part)) > 1]


def _is_equality(condition: Expr) -> bool:
    return (condition.kind, condition.text) == ("operator", "=")


def _relations(value: Expr) -> set[str]:
    return {part.text for part in value.walk() if part.kind == "name"}
