"""Ask DuckDB for the types of a plan's expressions, and for what its lookups hold."""

import math
import re
from collections.abc import Callable, Sequence
from typing import TypeVar

import pyarrow as pa

from foresum.compiler.leaf.cut import Cut
from foresum.compiler.leaf.fanout import most_matches_sql
from foresum.compiler.leaf.holistic import rounded_once
from foresum.compiler.leaf.joins import Join
from foresum.compiler.leaf.reduce import Primitive, with_sort_key
from foresum.compiler.leaf.twins import told_apart
from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.plan import Aggregate, Key, Plan
from foresum.model.sql.types import FLOATS, is_moment, is_numeric
from foresum.model.table import Column
from foresum.sql.expressions.expression import BETWEEN, TRUE, Expr, cast, conjuncts, operator
from foresum.sql.expressions.fallible import partition
from foresum.sql.pruning.cutoffs import cutoff_of
from foresum.sql.pruning.summary import serial_of
from foresum.sql.syntax.drafting import no_rows
from foresum.sql.syntax.mistake import Mistake, unsupported

T = TypeVar("T")

MOST_FANOUT = 2**62
"""It stands for no limit."""
MOST_READ = 30_000_000
"""Of lookups' rows, each counted once for each step that it passes. That takes a few seconds."""
_GATHERS = re.compile("GROUP BY|DISTINCT| OVER | JOIN ")
_MANY_ROWS = 1_000_000
_CHUNK = Column("_chunk", "UINTEGER")
_NARROW = ("TINYINT", "SMALLINT", "INTEGER", "BIGINT", "UTINYINT", "USMALLINT", "UINTEGER")
_ARITHMETIC = ("sum", "avg", "var_pop", "var_samp")
_PREDICATES = {"=", "<>", "<", "<=", ">", ">=", "IN", BETWEEN, "IS NULL", "AND", "OR", "NOT", "~~"}


class Typer:
    def __init__(
        self,
        engine: Engine,
        columns: Sequence[Column],
        joins: list[Join],
        lookups: dict[str, pa.Table],
    ) -> None:
        self._engine, self._joins, self._lookups = engine, joins, lookups
        self._columns, self._left = columns, MOST_READ
        self._from = f"FROM ({no_rows([*columns, _CHUNK])}) AS t {' '.join(j.sql for j in joins)}"

    def aggregation(self, cut: Cut) -> tuple[tuple[Key, ...], tuple[Aggregate, ...]]:
        keys = [key.sql for key in cut.keys]
        shown = iter(self.types([p.shown.sql for p in cut.primitives if p.shown]))
        calls = [with_sort_key(p, self.types) for p in cut.primitives]
        calls = [told_apart(p, next(shown)) if p.shown else p for p in calls]
        arguments = [p.argument.sql for p in calls]
        results = [f"({_call(p)} OVER ()){'[1]' * p.is_listed}" for p in calls]
        types = iter(self.types(keys + arguments + results))
        typed_keys = [Key(sql, next(types)) for sql in keys]
        argument_types = [next(types) for _ in arguments]
        filters = self.booleans([p.filter for p in calls])
        primitives = (p._replace(filter=f) for p, f in zip(calls, filters, strict=True))
        aggregates = list(map(_aggregate, primitives, argument_types, types))
        for i, (x, key) in enumerate(zip(cut.keys, typed_keys, strict=True)):
            if key.type == "INTERVAL" and not (cut.listing or self._has_one_spelling(x)):
                typed_keys[i] = Key(key.sql, key.type, spelling=len(aggregates))
                aggregates.append(Aggregate("min", cast(x, "VARCHAR").sql, "VARCHAR", "VARCHAR"))
        return tuple(typed_keys), tuple(aggregates)

    def _has_one_spelling(self, interval: Expr) -> bool:
        """Whether it is the time between two moments."""
        is_difference = interval.text == "-" and len(interval.args) == 2
        return is_difference and all(map(is_moment, self.types([x.sql for x in interval.args])))

    def booleans(self, conditions: list[Expr]) -> list[Expr]:
        """With the cast that WHERE and FILTER imply, so that they can stand anywhere."""
        doubtful = [c for c in conditions if not self._is_plainly_boolean(c)]
        types = dict(zip(doubtful, self.types([c.sql for c in doubtful]), strict=True))
        return [
            c if types.get(c, "BOOLEAN") == "BOOLEAN" else cast(c, "BOOLEAN") for c in conditions
        ]

    def check_constants(self, conditions: list[Expr]) -> None:
        """Raise now for a constant such as a malformed date. DuckDB waits until a row meets it."""

        def check(items: list[str]) -> list[None]:
            nulls = (f"unnest([CAST(NULL AS {c.type})]) AS {quote(c.name)}" for c in self._columns)
            row = f"(SELECT {', '.join(nulls) or 1}) AS t"
            try:
                self._engine.query(f"SELECT {', '.join(items)} FROM {row}")
            except QueryError as error:  # the place that it shows is in our text
                raise Mistake(str(error).partition("\n\nLINE")[0]) from None
            return [None] * len(items)

        self._recall(
            "check", [c.sql for c in conditions if not self._has_plain_constants(c)], check
        )

    def _has_plain_constants(self, condition: Expr) -> bool:
        """Whether it only compares columns with numbers or plain times, or text with text."""
        if cutoff_of(condition, "TIMESTAMP", ""):
            return Column(condition.args[0].text, "TIMESTAMP") in self._columns
        parts = list(condition.walk())
        is_plain = all(
            p.kind in ("name", "field", "literal") or p.text in _PREDICATES for p in parts
        )
        is_text = all(Column(name, "VARCHAR") in self._columns for name in condition.columns())
        return is_plain and (is_text or all(part.string is None for part in parts))

    def _is_plainly_boolean(self, x: Expr) -> bool:
        if x.is_column():
            return Column(x.text, "BOOLEAN") in self._columns
        return x == TRUE or (x.kind in ("operator", "form") and x.text in _PREDICATES)

    def may_fail(self, condition: Expr) -> bool:
        """Unless it only equates values of like types that cannot fail themselves."""
        parts, types = conjuncts(condition), {c.name: c.type for c in self._columns}
        if any((part.kind, part.text) != ("operator", "=") for part in parts):
            return True
        sides = [side for part in parts for side in part.args]
        kinds = ["INTEGER" if k in _NARROW else k for k in self.types([x.sql for x in sides])]
        made = [x for x in sides if x.kind != "field" or x.args[0].kind != "name"]
        _, fallible = partition([operator("IS NULL", x) for x in made], types)
        return bool(fallible) or kinds[::2] != kinds[1::2]

    def fanout(self, where: list[Expr]) -> int:
        return min(
            math.prod(self.most_matches(j, where, casts=True) for j in self._joins), MOST_FANOUT
        )

    def lookup_ranges(self, values: list[Expr]) -> tuple[tuple[str, float, float], ...]:
        """For the lookups' numeric columns that `values` read."""
        ranges = []
        for join in (join for join in self._joins if not join.lookup.source.args):
            read = {name for value in values for name in value.columns(join.lookup.alias)}
            numbers = (c for c in join.lookup.columns if c.name in read and is_numeric(c.type))
            names = [f"{join.lookup.alias}.{quote(c.name)}" for c in numbers]
            if names and self._can_read(join, steps=0):
                items = ", ".join(f"min({sql})::DOUBLE, max({sql})::DOUBLE" for sql in names)
                row = self._row(f"SELECT {items} FROM {join.lookup.sql}")
                for sql, *ends in zip(names, row[::2], row[1::2], strict=True):
                    if all(end is not None and math.isfinite(end) for end in ends):
                        ranges.append((sql, ends[0], ends[1]))
        return tuple(ranges)

    def most_matches(self, join: Join, where: Sequence[Expr] = (), casts: bool = False) -> int:
        """The most rows of the lookup that one row of the table can be joined to, and pass `where`.

        With `casts`, comparisons of unlike types count too. That models DuckDB's casts, so it
        serves bounds, and no exact answer rests on it.
        """
        if join.kind in ("SEMI", "ANTI"):
            return 1
        if join.lookup.source.args or not self._can_read(join, steps=1):
            return MOST_FANOUT
        return int(self._row(most_matches_sql(join, where, self.types, casts))[0] or 1)

    def _can_read(self, join: Join, steps: int) -> bool:
        """Compiling has a limit of time. Past a budget, what a lookup holds is left unknown, which
        can only widen bounds. A subquery that groups has about a step for each of its columns."""
        source = join.lookup.source.sql
        rows = sum(len(each) * source.count(quote(name)) for name, each in self._lookups.items())
        cost = rows * (steps + len(join.lookup.columns) * bool(_GATHERS.search(source)))
        if is_within := cost <= self._left:
            self._left -= cost
        return is_within

    def types(self, items: list[str]) -> list[str]:
        def bind(items: list[str]) -> list[str]:
            sql = f"SELECT {', '.join(items)} {self._from}"
            return [column.type for column in self._engine.describe(sql, **self._lookups)]

        is_alone = not (self._joins or self._lookups)
        return self._recall("type", items, bind) if is_alone or not items else bind(items)

    def _recall(self, what: str, items: list[str], ask: Callable[[list[str]], list[T]]) -> list[T]:
        """For expressions that read nothing but the table's columns."""
        typed = [(quote(column.name), column.type) for column in self._columns]
        questions = [
            f"{what} of {item}, given {[c for c in typed if c[0] in item]}" for item in items
        ]
        return self._engine.recall(questions, lambda new: ask([items[place] for place in new]))

    def _row(self, sql: str) -> list[float]:
        """It may pass over millions of a lookup's rows, and most jobs that join to it ask alike."""
        question = f"{sql} of {[(name, serial_of(rows)) for name, rows in self._lookups.items()]}"
        (row,) = self._engine.recall(
            [question], lambda _: [self._engine.query(sql, **self._lookups)]
        )
        return [column[0].as_py() for column in row.columns]


def repeats_much(plan: Plan, lookups: dict[str, pa.Table]) -> bool:
    """Whether each of its scans would work out a subquery that was too costly to run here."""
    rows = sum(len(lookups[name]) for name in plan.lookups if name in lookups)
    is_unread = plan.fanout == MOST_FANOUT and _GATHERS.search(plan.joins)
    return bool(is_unread and rows >= _MANY_ROWS and not plan.listing)


def _call(primitive: Primitive) -> str:
    argument = primitive.argument.sql
    if primitive.formula:
        return primitive.formula.format(argument, "1::BIGINT")
    if primitive.function in ("min", "max") and primitive.argument.find("subquery"):
        return f"first({argument})"  # DuckDB binds no extreme of a struct that holds one
    if primitive.is_median:
        return f"median({argument})"
    if primitive.is_approximate:
        share = [primitive.quantile] if primitive.is_listed else primitive.quantile
        return f"approx_quantile({argument}, {share})"
    if primitive.quantile is not None:
        return f"{primitive.function}({argument}, {primitive.quantile})"
    return f"{primitive.function.removesuffix('_distinct')}({argument})"


def _aggregate(primitive: Primitive, argument_type: str, type: str) -> Aggregate:
    function, argument = primitive.function, primitive.argument
    if function in _ARITHMETIC and argument_type in ("BOOLEAN", '"NULL"'):
        argument, argument_type = cast(argument, "INTEGER"), "INTEGER"
    if function in _ARITHMETIC and not is_numeric(argument_type):
        hint = "Turn it into a number first, as with epoch(x)."
        raise unsupported(f"{function} of {argument_type}", argument.at, hint)
    is_continuous = is_numeric(argument_type) or is_moment(argument_type)
    is_continuous |= argument_type in ("TIME", "TIME WITH TIME ZONE", "INTERVAL")
    if primitive.is_approximate and argument_type != type:  # DuckDB widens some types for it
        argument, argument_type = cast(argument, type), type
    if primitive.is_mirrored and type not in FLOATS:  # others are rounded towards the first value
        raise unsupported(f"A descending quantile_cont of {argument_type}", argument.at)
    if primitive.is_median and not is_continuous:
        function = "quantile_disc"
    condition = None if primitive.filter == TRUE else primitive.filter.sql
    formula, finish = primitive.formula, None
    if formula:
        formula, finish = rounded_once(formula, argument_type)
    details = primitive.quantile, formula, primitive.centre, primitive.term, finish
    return Aggregate(function, argument.sql, argument_type, type, condition, *details)
