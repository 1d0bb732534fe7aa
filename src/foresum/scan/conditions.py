"""A plan's filter as a list of conditions, less those that hold for every row of a batch.

Most queries ask for a span of time, and most chunks lie wholly inside it. Dropping that condition
saves decoding the time column, and makes jobs that differ only in their span the same job. A
comparison with constants holds for all rows if it holds for the earliest and the latest, and
DuckDB finds those of a single Parquet file in its footer.
"""

from contextlib import ExitStack

from foresum.engine import Engine, quote
from foresum.model.plan import Plan
from foresum.model.table import Chunk, Layout
from foresum.model.types import is_moment
from foresum.scan.source import ChunkSource
from foresum.sql import Expr, read_expressions
from foresum.sql.expression import BETWEEN, TRUE, conjuncts, verbatim

_CONVEX = ("<", "<=", ">", ">=", "=", BETWEEN)


def time_columns(layout: Layout) -> set[str]:
    return {c.name for c in layout.columns if is_moment(c.type)}


def read_conditions(engine: Engine, plans: list[Plan]) -> list[list[Expr]]:
    """Each plan's conjuncts. A filter that would not print back as it was stays in one piece."""
    texts = list({plan.filter for plan in plans if plan.filter})
    trees = read_expressions(engine, texts) if texts else []
    parts: dict[str | None, list[Expr]] = {
        text: conjuncts(tree) if tree.sql == text else [Expr("form", verbatim(text))]
        for text, tree in zip(texts, trees, strict=True)
    }
    return [[c for c in parts.get(plan.filter, []) if c != TRUE] for plan in plans]


def always_true(
    engine: Engine, conditions: set[Expr], layout: Layout, chunks: list[Chunk], source: ChunkSource
) -> set[Expr]:
    """Those that are proved to hold for every row. The time zone must have no daylight saving."""
    times = time_columns(layout)
    spans = {c: name for c in conditions if (name := _compared_column(c)) in times}
    if not spans or layout.format != "parquet":
        return set()
    names = sorted(set(spans.values()))
    ends = ", ".join(
        f"min({name}) AS low{n}, max({name}) AS high{n}, count({name}) = count(*) AS is_full{n}"
        for n, name in enumerate(map(quote, names))
    )
    rows = ", ".join(
        f"unnest([low{n}, CASE WHEN is_full{n} THEN high{n} END]) AS {quote(name)}"
        for n, name in enumerate(names)
    )
    tests = ", ".join(f"bool_and({condition.sql} IS TRUE)" for condition in spans)
    with ExitStack() as files:
        opened = [files.enter_context(source.open(engine, layout, [c], names)) for c in chunks]
        each = " UNION ALL ".join(f"SELECT {ends} FROM {one.sql}" for one in opened)
        verdicts = engine.query(
            f"SELECT {tests} FROM (SELECT {rows} FROM ({each})) AS t",
            **{name: table for one in opened for name, table in one.tables.items()},
        )
    return {c for c, verdict in zip(spans, verdicts.columns, strict=True) if verdict[0].as_py()}


def _compared_column(condition: Expr) -> str:
    """The column that it compares with constants, itself or by its date. Empty if there is none."""
    if condition.kind not in ("operator", "form") or condition.text not in _CONVEX:
        return ""
    subject, *bounds = condition.args
    if (subject.kind, subject.text) == ("cast", "DATE"):
        subject = subject.args[0]
    is_fixed = not any(bound.find("name", "subquery", "form") for bound in bounds)
    return subject.text if subject.is_column() and is_fixed else ""
