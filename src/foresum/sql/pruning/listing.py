"""Which chunks can still give one of the first rows of a query that lists rows under a LIMIT.

Once the scanned chunks have given as many rows as are needed, the last of those is a *threshold*.
A chunk is *outranked* if its summaries prove that every row in it sorts after that one. Only the
first sort key is judged, as a condition that pruning is asked about, so a tie outranks nothing.
With no ORDER BY, rows sort by their chunk's id and their place in it, and the proof is plain.

The order in which chunks are tried is only a guess, made from the ends of their ranges.
"""

from collections.abc import Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine, literal
from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.messages.tasks import Held
from foresum.model.plan import PLACE_BITS, Order, Plan
from foresum.model.rows import Rows
from foresum.model.sql.types import FLOATS, is_moment, is_numeric
from foresum.model.table import Table
from foresum.sql.expressions.expression import Expr, column
from foresum.sql.expressions.read import read_expressions, sort_key
from foresum.sql.pruning.limit import prune
from foresum.sql.pruning.summary import Summaries


class Contest:
    """Between the chunks of a table, for a plan whose listing has a limit."""

    def __init__(self, engine: Engine, plan: Plan, table: Table, summaries: pa.Table) -> None:
        assert plan.listing and plan.listing.most is not None
        self._engine, self._plan, self._table, self._summaries = engine, plan, table, summaries
        self._most, self._is_sorted = plan.listing.most, bool(plan.listing.order)
        if self._is_sorted:
            self._first = plan.listing.order[0]
            self._key = plan.keys[int(self._first.sql[1:])]

    def likeliest_first(self) -> list[int]:
        """The ids of all chunks."""
        places = np.arange(len(self._table.ids))
        if self._is_sorted and (ends := self._ends()) is not None:
            best = "greatest(low, high)" if self._first.descending else "least(low, high)"
            sql = f"SELECT place FROM _ends ORDER BY {self._sorting(best)}, place"
            places = self._engine.query(sql, _ends=ends)[0].to_numpy()
        return list(self._table.ids[places].tolist())

    def outranked(self, rows: pa.Table, held: Sequence[Held] = ()) -> ChunkSet:
        """Given the state of a run, and other runs of which only the labels are known."""
        table = self._table
        if not self._most:
            return table.everything
        if len(rows) + sum(run.rows for run in held) < self._most:
            return ChunkSet()
        if not self._is_sorted:
            return ChunkSet(table.ids[table.ids > self._last_chunk(rows, held)].tolist())
        outranked = ChunkSet()
        if _has_literals(self._key.type):
            for some in [[], held] if held else [[]]:
                if condition := self._within_threshold(rows, some):
                    outranked |= self._with_none(condition.format(self._key.sql))
        return outranked

    def _last_chunk(self, rows: pa.Table, held: Sequence[Held]) -> int:
        own = rows["k0"].to_numpy().astype(np.int64) >> PLACE_BITS
        chunks = np.concatenate([own, np.array([run.chunks.max() for run in held], np.int64)])
        counts = np.concatenate([np.ones(len(own)), [run.rows for run in held]])
        order = np.argsort(chunks)
        return int(chunks[order][np.searchsorted(np.cumsum(counts[order]), self._most)])

    def _within_threshold(self, rows: pa.Table, held: Sequence[Held]) -> str | None:
        """A condition on `{0}` that enough of these runs' rows are proved to meet.

        A held run's rows are taken to be at the worst end of its chunks, which is then checked.
        """
        kind, values = self._key.type, rows.select([self._first.sql]).rename_columns(["v"])
        evidence, tables = f"SELECT CAST(v AS {kind}) AS v, 1 AS n FROM _values", {}
        if held:
            if (ends := self._ends()) is None:
                return None
            pairs = [(i, run.rows, chunk) for i, run in enumerate(held) for chunk in run.chunks]
            runs, counts, chunks = zip(*pairs, strict=True)
            at = np.searchsorted(self._table.ids, chunks)
            tables["_held"] = (
                ends.take(at).append_column("run", [runs]).append_column("n", [counts])
            )
            worst = (
                "min(least(low, high))" if self._first.descending else "max(greatest(low, high))"
            )
            evidence += f" UNION ALL SELECT CAST({worst} AS {kind}), max(n) FROM _held GROUP BY run"
        before = f"sum(n) OVER (ORDER BY {self._sorting('v')} ROWS UNBOUNDED PRECEDING)"
        sql = f"SELECT {_text_sql(kind)} FROM ({evidence}) QUALIFY {before} >= {self._most}"
        sql += f" ORDER BY {self._sorting('v')} LIMIT 1"
        found = self._engine.query(sql, _values=values, **tables)[0].to_pylist()
        if not found or (condition := _no_later_than(self._first, kind, found[0])) is None:
            return None
        own = condition.format(f"CAST(v AS {kind})")
        sql = f"SELECT count(*) FILTER ({own}) FROM _values"
        count = self._engine.query(sql, _values=values)[0][0].as_py()
        if held:
            nulls = "false" if self._first.nulls_first else "{0} IS NULL"
            inside = self._with_none(f"NOT ({condition}) OR {nulls}".format(self._key.sql))
            count += sum(run.rows for run in held if run.chunks <= inside)
        return condition if count >= self._most else None

    def _with_none(self, condition: str) -> ChunkSet:
        """The chunks in which no row meets it."""
        table, plan = self._table, replace(self._plan, filter=condition)
        is_pruned = prune(self._engine, plan, table.layout, self._summaries)
        return ChunkSet(table.ids[is_pruned].tolist())

    def _sorting(self, sql: str) -> str:
        return sort_key(replace(self._first, sql=sql))

    def _ends(self) -> pa.Table | None:
        """By chunk, the sort key with every column at its least, and at its greatest."""
        known = Summaries(self._table.layout, self._summaries)
        (key,) = read_expressions(self._engine, [self._key.sql])
        items, read = [], set[str]()
        for statistic, end in (("min", "low"), ("max", "high")):
            value = key
            for name in set(key.columns()):
                if (stored := known.name(statistic, name)) is None:
                    return None
                read.add(stored)
                at_end = Expr("name", f"CAST({stored} AS {known.types[name]})")
                value = value.replace(column("t", name), at_end)
            items.append(f"try({value.sql}) AS {end}")
        places = pa.arange(0, len(known.table))
        summaries = known.table.select(sorted(read)).append_column("place", places)
        with suppress(QueryError):  # it reads a lookup too
            sql = f"SELECT place, {', '.join(items)} FROM _summaries ORDER BY place"
            return self._engine.query(sql, _summaries=summaries)
        return None


def cut_off(engine: Engine, plan: Plan, rows: Rows, lookups: dict[str, pa.Table]) -> Plan:
    """The plan with a filter that leaves out most of these rows that are not among its first.

    It takes a pass over the columns of the filter and the first sort key. That pays where they
    are under half of all, as the others are then read only for the few rows that are left.
    """
    if plan.listing is None or not (plan.listing.order and plan.listing.most):
        return plan
    first = plan.listing.order[0]
    key = plan.keys[int(first.sql[1:])]
    text = f"{plan.filter} {plan.joins} {key.sql}"
    read = sum(column("t", name).sql in text for name in plan.columns)
    if 2 * read >= len(plan.columns) or not _has_literals(key.type):
        return plan
    values = f"SELECT {key.sql} AS v {plan.rows(rows.sql)}"
    last = f"ORDER BY {sort_key(replace(first, sql='v'))} LIMIT 1 OFFSET {plan.listing.most - 1}"
    sql = f"SELECT {_text_sql(key.type)} FROM ({values} {last})"
    found = engine.query(sql, **rows.tables, **lookups)[0].to_pylist()
    if not (found and (condition := _no_later_than(first, key.type, found[0]))):
        return plan
    return replace(plan, filter=f"({plan.filter or 'true'}) AND ({condition.format(key.sql)})")


def _has_literals(kind: str) -> bool:
    return kind == "VARCHAR" or is_numeric(kind) or is_moment(kind)


def _text_sql(kind: str) -> str:
    return "v::DOUBLE::VARCHAR" if kind in FLOATS else "v::VARCHAR"


def _no_later_than(first: Order, kind: str, text: str | None) -> str | None:
    """A condition on `{0}`: that it sorts no later than the value with this text."""
    if text is None:
        return "{0} IS NULL" if first.nulls_first else None
    if "\0" in text:
        return None
    if kind == "VARCHAR":
        value = literal(text)
    elif not (is_numeric(kind) and text[-1].isdigit()):
        value = f"CAST({literal(text)} AS {kind})"
    else:
        value = text + "e0" * (kind in FLOATS and "e" not in text)
    value = value.replace("{", "{{").replace("}", "}}")
    return f"{{0}} {'>=' if first.descending else '<='} {value}" + (
        " OR {0} IS NULL" * first.nulls_first
    )
