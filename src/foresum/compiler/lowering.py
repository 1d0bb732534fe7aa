"""Rewrite an operator's calls in terms of simpler ones."""

from collections.abc import Callable
from dataclasses import replace

from foresum.compiler.checking import check_lowered
from foresum.compiler.expressions import Call, Expr, Namer, columns_in
from foresum.compiler.tree import Aggregate, Project, Rel, Window, adding


class Lowering:
    """Collects the steps by which one operator's calls are worked out. Each is done only once."""

    def __init__(self, fresh: Namer) -> None:
        self._fresh = fresh
        self._before: dict[Expr, Expr] = {}
        self._calls: dict[Call, Expr] = {}
        self._after: dict[Expr, Expr] = {}

    def before(self, x: Expr) -> Expr:
        """A column that has this value of each input row."""
        return x if x.is_column else self._before.setdefault(x, self._fresh(x.type))

    def use(self, call: Call) -> Expr:
        """A column that has this call's result."""
        return self._calls.setdefault(call, self._fresh(call.type))

    def after(self, x: Expr) -> Expr:
        """A column that has this value of the calls' results."""
        return self._after.setdefault(x, self._fresh(x.type))

    @property
    def calls(self) -> dict[Expr, Call]:
        return {column: call for call, column in self._calls.items()}

    @property
    def results(self) -> dict[Expr, Expr]:
        return {column: x for x, column in self._after.items()}

    def apply(self, rel: Aggregate | Window, rule: Callable[[Call], Expr]) -> Rel:
        """The operator, with what the rule gives in the place of each call."""
        values = {column: rule(call) for column, call in rel.calls.items()}
        made: dict[Expr, Expr | Call] = {column: x for x, column in self._before.items()}
        made |= {**self.calls, **self.results}
        for column, call in rel.calls.items():
            check_lowered(call, *_behind(values[column], made))
        below = adding(rel.inputs[0], {column: x for x, column in self._before.items()})
        lowered = replace(rel, inputs=[below], calls=self.calls)
        above = adding(lowered, self.results)
        return Project([above], {column: values.get(column, column) for column in rel.columns})


def _behind(value: Expr, made: dict[Expr, Expr | Call]) -> tuple[list[Expr], list[Call]]:
    """The value with all the steps that it rests on: other values, and calls."""
    steps: list[Expr | Call] = [value]
    seen = set[Expr]()
    for step in steps:
        read = set(columns_in(step.reads if isinstance(step, Call) else [step])) - seen
        steps += (made[column] for column in read if column in made)
        seen |= read
    return [x for x in steps if isinstance(x, Expr)], [x for x in steps if isinstance(x, Call)]
