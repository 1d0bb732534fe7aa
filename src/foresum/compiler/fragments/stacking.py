"""The fragments that give the rows of some stored parts, one part after another."""

from collections.abc import Sequence

from foresum.compiler.carrying import carrier
from foresum.compiler.determinism.order import sort_key
from foresum.compiler.expressions import SortKey, constant
from foresum.model.fragments import Fragment, Input, Partitioning, TableRead
from foresum.model.table import Column

_PLACE = Column("_place", "BLOB")


def in_turn(parts: Sequence[str], columns: tuple[Column, ...]) -> tuple[Fragment, ...]:
    """Each part is a lookup. No task reads two, so together they may be of any size."""
    reads, gather = [TableRead(name, name, columns) for name in parts], Partitioning("gather")
    if len(parts) == 1:
        sql = f"SELECT {_typed(columns)} FROM {parts[0]}"
        return (Fragment(0, sql, columns, gather, lookups=tuple(reads)),)
    carried = [Column(column.name, carrier(column.type)) for column in columns]
    by_place, senders = Partitioning("range", (_PLACE.name,)), []
    for number, read in enumerate(reads):
        terms = f"{number}::BIGINT", "row_number() OVER ()"
        place = sort_key(SortKey(constant(term, "BIGINT")) for term in terms)
        rows = f"SELECT {_typed(columns)}, {place.sql} AS {_PLACE.name} FROM {read.relation}"
        sql = f"SELECT {_typed(carried)}, {_PLACE.name} FROM ({rows})"
        senders.append(Fragment(number, sql, (*carried, _PLACE), by_place, lookups=(read,)))
    every = Input("_parts", tuple(range(len(parts))), is_whole=False)
    sql = f"SELECT {_typed(columns)} FROM {every.relation} ORDER BY {_PLACE.name}"
    return *senders, Fragment(len(parts), sql, columns, gather, inputs=(every,))


def _typed(columns: Sequence[Column]) -> str:
    return ", ".join(f"CAST({c.name} AS {c.type}) AS {c.name}" for c in columns)
