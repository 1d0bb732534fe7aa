"""What the kernel does for a plan, and the cache of those that a process has translated."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple
from weakref import WeakKeyDictionary, proxy

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.plan import Aggregate, Plan
from foresum.model.shortcuts import KERNEL
from foresum.model.table import Layout
from foresum.scan.columns import QUANTILES, VARIANCES, counts_every_row, is_inexact, value_numbers
from foresum.scan.decode import Texts, Unsupported, arrow_type
from foresum.scan.kernel.rows import Node
from foresum.scan.kernel.translate import Memos, Translator
from foresum.sql import Expr
from foresum.sql.expressions.expression import TRUE, conjuncts

MOST_ENTRIES, MOST_TEXTS, MOST_TEXT_BYTES = 20_000, 2**18, 2**24
"""Past any of these, the cache starts again."""
MOST_NEW_TEXTS = 30_000
"""In a column of a batch. To number a new text costs several times DuckDB's scan of it."""
SCANS_OFF = 15
"""A plan that was declined halfway through a scan is left to DuckDB for so many more."""

Function = Literal["count", "sum", "float_sum", "squares", "min", "max"]


class Field(NamedTuple):
    node: Node
    type: pa.DataType


class Measure(NamedTuple):
    place: int
    """Of its aggregate in the plan."""
    function: Function
    argument: Field


@dataclass(eq=False)
class Program:
    columns: tuple[str, ...]
    conditions: tuple[Node, ...]
    keys: tuple[Field, ...]
    values: tuple[Field, ...]
    """The further keys, `d{j}`."""
    weighted: frozenset[int]
    """The j of those that have a `w{j}`."""
    measures: tuple[Measure, ...]
    scans_off: int = 0


class Programs:
    """Its nodes hold the numbers of texts, so the two are dropped together."""

    def __init__(self, engine: Engine) -> None:
        self._engine: Engine = proxy(engine)
        self.texts = Texts(MOST_NEW_TEXTS)
        self._translators: dict[object, Translator] = {}
        self._memos: Memos = {}
        self._programs: dict[object, Program | None] = {}

    @property
    def is_full(self) -> bool:
        entries = len(self._programs) + sum(t.size for t in self._translators.values())
        entries += sum(map(len, self._memos.values())) // 100
        is_wordy = len(self.texts) > MOST_TEXTS or self.texts.size > MOST_TEXT_BYTES
        return entries > MOST_ENTRIES or is_wordy or self.texts.is_spoilt

    def find(self, plans: Sequence[Plan], layout: Layout) -> list[Program | None]:
        """None for each that DuckDB should scan for. They have one time zone."""
        programs = [self.translated(plan, layout) for plan in plans]
        for place, program in enumerate(programs):
            if program and program.scans_off:
                program.scans_off, programs[place] = program.scans_off - 1, None
        return programs

    def translated(self, plan: Plan, layout: Layout) -> Program | None:
        columns, zone = layout.columns, plan.time_zone
        self._engine.use_time_zone(zone)
        if not (translator := self._translators.get((columns, zone))):
            kinds = {column.name: column.type for column in columns}
            translator = Translator(self._engine, kinds, zone, self.texts, self._memos)
            self._translators[columns, zone] = translator
        key = (translator, plan)
        if key not in self._programs:
            try:
                self._programs[key] = self._translate(plan, translator, layout)
            except (Unsupported, QueryError, RecursionError):
                self._programs[key] = None
        return self._programs[key]

    def _translate(self, plan: Plan, translator: Translator, layout: Layout) -> Program:
        if not KERNEL.applies_to(plan):
            raise Unsupported("a feature that is not listed as safe")
        texts = [plan.filter, *(key.sql for key in plan.keys)]
        texts += [text for each in plan.aggregates for text in (each.argument, each.filter)]
        present = [text for text in texts if text]
        trees = dict(zip(present, translator.read(present), strict=True))

        def field(sql: str, kind: str, condition: str | None = None) -> Field:
            node = translator.value(trees[sql], kind, trees[condition] if condition else None)
            return Field(node, arrow_type(self._engine, kind, plan.time_zone))

        def measures(place: int, each: Aggregate) -> list[Measure]:
            kind, function = each.argument_type, each.function
            if is_inexact(each):
                argument = field(each.argument, "DOUBLE", each.filter)
                squares = [Measure(place, "squares", argument)] * (function in VARIANCES)
                return [Measure(place, "float_sum", argument), *squares]
            if function in ("min", "max") and kind == "VARCHAR":
                raise Unsupported("the order of texts")
            return [Measure(place, _FUNCTIONS[function], field(each.argument, kind, each.filter))]

        def cost(condition: Expr) -> tuple[float, str]:
            """The columns that are dearest to decode come last, as they may be spared."""
            return layout.share(set(condition.columns())), condition.sql

        conditions = sorted(conjuncts(trees[plan.filter] if plan.filter else TRUE), key=cost)
        numbers, aggregates = value_numbers(plan), plan.aggregates
        valued = {j: aggregates[i] for i, j in numbers.items()}.values()
        return Program(
            plan.columns,
            tuple(translator.value(each, "BOOLEAN") for each in conditions if each != TRUE),
            tuple(field(key.sql, key.type) for key in plan.keys),
            tuple(field(each.argument, each.argument_type, each.filter) for each in valued),
            frozenset(j for i, j in numbers.items() if aggregates[i].function in QUANTILES),
            tuple(
                measure
                for i, each in enumerate(aggregates)
                if i not in numbers and not (each.function == "count" and counts_every_row(each))
                for measure in measures(i, each)
            ),
        )


_FUNCTIONS: dict[str, Function] = {
    "count": "count",
    "sum": "sum",
    "avg": "sum",
    "min": "min",
    "max": "max",
}
_caches: WeakKeyDictionary[Engine, Programs] = WeakKeyDictionary()


def programs_of(engine: Engine) -> Programs:
    if engine not in _caches or _caches[engine].is_full:
        _caches[engine] = Programs(engine)
    return _caches[engine]
