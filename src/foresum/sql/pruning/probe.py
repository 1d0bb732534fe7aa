"""Have DuckDB try each condition on one column against that column's summaries.

Where a chunk lists its distinct values, any condition can be tried on each of them. Otherwise
a comparison of a constant to the column, or to a rising function of it, is tried on its two ends.
DuckDB does the comparing, so its rules for casts, strings, time zones and NaN are the ones used.
Only ids and `cutoffs`, which most drill-downs have, are compared here.

BETWEEN and IN cast all their operands to one type. So each constant may be compared alone only if
all are alike. Times of mixed types are first cast as a list of them would be, by the same rule.
A test that fails on a value, or that DuckDB cannot bind in this shape, proves nothing.
"""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.sql.macros import TRUNCATIONS
from foresum.model.sql.types import FLOATS, is_moment
from foresum.sql.expressions.ends import are_alike, is_comparable, rises
from foresum.sql.expressions.expression import BETWEEN, Expr, column
from foresum.sql.pruning.cutoffs import cutoff_of
from foresum.sql.pruning.span import Flags
from foresum.sql.pruning.summary import Summaries
from foresum.sql.pruning.value_index import SIGNED, index_of, may_equal

OPPOSITES = {"=": "<>", "<>": "=", "<": ">=", ">=": "<", ">": "<=", "<=": ">"}
MIRRORS = {"=": "=", "<>": "<>", "<": ">", ">": "<", "<=": ">=", ">=": "<="}

Test = tuple[Expr, bool]
"""A condition, and the outcome that is asked about."""

_MOST_ITEMS = 100
"""Of an IN list that is held against a range."""
_MOST_TESTS = 32
"""In one query. The time that DuckDB takes to plan it grows with their square."""


def probe(
    engine: Engine, summaries: Summaries, tests: Iterable[Test], time_zone: str, ends: bool = True
) -> dict[Test, Flags]:
    """For the tests that the summaries bear on, by chunk: whether a row may have that outcome.

    Without `ends`, only lists of values are used, so that a row is also known not to fail.
    """
    asked, reads = dict[Test, str](), dict[Test, set[str]]()
    plain = dict[Test, Flags]()
    for test in tests:
        if ends and test[1] and _is_id(summaries, test[0]):
            plain[test] = _seek(engine, summaries, *test[0].args)
        elif ends and (flags := _by_cutoff(summaries, *test, time_zone)) is not None:
            plain[test] = flags
        elif sql := (prober := _Prober(summaries, time_zone, ends)).sql(*test):
            asked[test], reads[test] = sql, prober.read
    if not asked:
        return plain
    engine.use_time_zone(time_zone)
    order = list(asked)

    def ask(places: list[int]) -> list[Flags | None]:
        new = {order[place]: asked[order[place]] for place in places}
        found, rest = dict[Test, Flags](), dict(new)
        for name in {next(condition.columns()) for condition, _ in new}:
            if index := index_of(summaries, name):
                own = {test: rest.pop(test) for test in new if name in test[0].columns()}
                tried = _run(engine, index.stand_ins, own)
                found |= {test: index.by_chunk(passes) for test, passes in tried.items()}
        if rest:
            read = sorted({name for test in rest for name in reads[test]})
            found |= _run(engine, summaries.table.select(read), rest)
        return [found.get(test) for test in new]

    answers = engine.recall([f"{sql} of {summaries.serial}" for sql in asked.values()], ask)
    pairs = zip(order, answers, strict=True)
    return plain | {test: flags.copy() for test, flags in pairs if flags is not None}


def _seek(engine: Engine, summaries: Summaries, x: Expr, id: Expr) -> Flags:
    question = f"{x.sql} = {id.text} in {summaries.name('min', x.text)} of {summaries.serial}"
    (flags,) = engine.recall([question], lambda _: [may_equal(summaries, x.text, int(id.text))])
    return flags.copy()


def _by_cutoff(summaries: Summaries, condition: Expr, outcome: bool, zone: str) -> Flags | None:
    """Gives None unless it is a cutoff in a column of which only the ends are known."""
    if not (condition.args and condition.args[0].is_column()):
        return None
    name, table = condition.args[0].text, summaries.table
    if (cutoff := cutoff_of(condition, summaries.types[name], zone)) is None:
        return None
    is_late = cutoff.holds_after == outcome
    listed, end = summaries.name("values", name), summaries.name("max" if is_late else "min", name)
    if (listed and table[listed].null_count < len(table)) or not end:
        return None
    if not pa.types.is_timestamp(table[end].type) or table[end].type.unit != "us":
        return None
    unknown = np.iinfo(np.int64).max if is_late else np.iinfo(np.int64).min
    micros = summaries.kept(
        (end, name), lambda: table[end].cast(pa.int64()).fill_null(unknown).to_numpy()
    )
    return np.asarray(micros >= cutoff.micros if is_late else micros < cutoff.micros)


def _is_id(summaries: Summaries, condition: Expr) -> bool:
    """Whether it says that a column of integers equals a whole number."""
    if (condition.kind, condition.text) != ("operator", "="):
        return False
    x, y = condition.args
    if not (x.is_column() and y.is_whole and summaries.types[x.text] in SIGNED):
        return False
    names = filter(None, (summaries.name(each, x.text) for each in ("min", "max", "values")))
    kinds = (summaries.table.schema.field(name).type for name in names)
    return all(pa.types.is_signed_integer(getattr(kind, "value_type", kind)) for kind in kinds)


def _run(engine: Engine, summaries: pa.Table, asked: dict[Test, str]) -> dict[Test, Flags]:
    if len(asked) > _MOST_TESTS:
        tests = list(asked.items())
        batches = (dict(tests[i : i + _MOST_TESTS]) for i in range(0, len(tests), _MOST_TESTS))
        return dict(pair for batch in batches for pair in _run(engine, summaries, batch).items())
    items = ", ".join(f"{sql} AS p{i}" for i, sql in enumerate(asked.values()))
    try:
        result = engine.query(f"SELECT {items} FROM _summaries", _summaries=summaries)
    except QueryError:
        singles = [{test: sql} for test, sql in asked.items()] if len(asked) > 1 else []
        return dict(pair for one in singles for pair in _run(engine, summaries, one).items())
    return {test: np.asarray(flags) for test, flags in zip(asked, result.columns, strict=True)}


class _Prober:
    def __init__(self, summaries: Summaries, time_zone: str, uses_ends: bool) -> None:
        self._summaries, self._time_zone, self._uses_ends = summaries, time_zone, uses_ends
        self.read: set[str] = set()

    def sql(self, condition: Expr, outcome: bool) -> str | None:
        names = set(condition.columns())
        relations = {part.text for part in condition.walk() if part.kind == "name"}
        if len(names) != 1 or relations != {"t"} or condition.find("subquery"):
            return None
        name = names.pop()
        if condition.is_column() or condition.text == "IS NULL":
            return None
        by_values = self._by_values(name, condition, outcome)
        if by_values and self._summaries.is_complete("values", name):
            return by_values
        ways = [by_values, self._by_ends(name, condition, outcome) if self._uses_ends else None]
        return f"coalesce({', '.join(filter(None, ways))}, true)" if any(ways) else None

    def _statistic(self, statistic: str, name: str, type: str) -> str:
        found = self._summaries.name(statistic, name)
        if found:
            self.read.add(found)
        return f"CAST({found or 'NULL'} AS {type})"

    def _by_values(self, name: str, condition: Expr, outcome: bool) -> str | None:
        type = self._summaries.types[name]
        if not self._summaries.name("values", name) or type in FLOATS:  # -0.0 may be unlisted.
            return None

        def holds(value: str) -> str:
            tried = condition.replace(column("t", name), Expr("name", value))
            return f"(try(CAST({tried.sql} AS BOOLEAN) IS {outcome}) IS NOT false)"

        values = self._statistic("values", name, f"{type}[]")
        listed = f"list_contains(list_transform({values}, lambda _v: {holds('_v')}), true)"
        if not self._summaries.has_nulls(name):
            return listed
        has_nulls = f"{self._statistic('nulls', name, 'BIGINT')} IS DISTINCT FROM 0"
        return f"({listed} OR ({has_nulls} AND {holds(f'CAST(NULL AS {type})')}))"

    def _by_ends(self, name: str, condition: Expr, outcome: bool) -> str | None:
        symbol, type = condition.text, self._summaries.types[name]
        is_comparison = condition.kind == "operator" and symbol in MIRRORS
        if not (is_comparison or symbol == BETWEEN or (symbol == "IN" and outcome)):
            return None
        term, *constants = condition.args
        if is_comparison and not term.find("name"):
            symbol, term, constants = MIRRORS[symbol], constants[0], [term]
        is_fit = rises(term, type) and all(is_comparable(c, type) for c in constants)
        if not is_fit or len(constants) > _MOST_ITEMS or not self._summaries.name("min", name):
            return None
        is_mixed = len(constants) > 1 and not are_alike(constants)
        is_time = is_moment(type) and (term.kind != "call" or term.text in ("date", *TRUNCATIONS))
        if is_mixed and not is_time:  # `Inference` bounds numbers whatever their types
            return None
        low, high = self._statistic("min", name, type), self._statistic("max", name, type)
        if type in FLOATS:
            has_no_nan = f"NOT {self._statistic('nan', name, 'BOOLEAN')}"
            high = f"CASE WHEN {has_no_nan} THEN {high} ELSE CAST('nan' AS {type}) END"
        is_plain = term.is_column() and (
            type.endswith("ZONE") or all(c.string is not None for c in constants)
        )
        if is_moment(type) and self._time_zone != "UTC" and not is_plain:
            # Local time can step back or skip, but never by more than a day.
            low = f"CAST({low} - INTERVAL 25 HOUR AS {type})"
            high = f"CAST({high} + INTERVAL 25 HOUR AS {type})"
        low, high = (term.replace(column("t", name), Expr("name", end)).sql for end in (low, high))
        values = [c.sql for c in constants]
        if is_mixed:
            every = f"list_value({', '.join([low, *values])})"
            values = [f"{every}[{i + 2}]" for i in range(len(values))]
        if symbol == BETWEEN:
            inside = f"{high} >= {values[0]} AND {low} <= {values[1]}"
            return f"try({inside if outcome else f'{low} < {values[0]} OR {high} > {values[1]}'})"
        symbol = symbol if outcome else OPPOSITES[symbol]
        return f"try({' OR '.join(_reaches(low, high, symbol, value) for value in values)})"


def _reaches(low: str, high: str, symbol: str, constant: str) -> str:
    if symbol in ("=", "IN"):
        return f"({low} <= {constant} AND {high} >= {constant})"
    if symbol == "<>":
        return f"({low} <> {constant} OR {high} <> {constant})"
    return f"({high if symbol.startswith('>') else low} {symbol} {constant})"
