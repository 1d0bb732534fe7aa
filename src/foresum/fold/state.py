"""The state of a run: a table with one row a key, whose rows combine exactly and in any order.

Its keys are the `k{i}` and `d{j}` of `scan.columns`. `min{i}` and `max{i}` combine as their names
say. Every other column is an integer that adds:

    _rows, n{i}, w{j}        counts. An absent `n{i}` equals `_rows`.
    sum{i}:{p}, sq{i}:{p}    limb p of a sum, or of a sum of squares. An absent one is zero.
    up{i}, down{i}           the infinities met, by sign; a NaN is one of each. Absent, zero.
    own{i}                   further distinct values, which no other run can have. Absent, zero.
    _spared                  only marks a state whose `_rows` leave out rows that add nothing.

Large state may also have doubles that are not yet added, since one row's limbs would take far more
room: `term{i}`, for a sum, and `root{i}`, for a sum and a sum of squares. Combining adds them.

So a state has just the columns that its values need, and combining first brings them into line.
Each may be absent by itself. Whatever reads a state, or leaves a column out, goes by `stand_in`.
"""

import re
from collections.abc import Collection, Container, Iterable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine, quote
from foresum.fold import doubles, limbs
from foresum.fold.compact import narrowed, share_dictionaries
from foresum.fold.limbs import Integers, Limbs
from foresum.fold.numbering import Positions, as_integers, has_integers, number_rows
from foresum.model.sql.types import FLOATS
from foresum.scan import from_state, to_state

SPARED = "_spared"

_PLAIN_TYPE = re.compile(
    r"U?(TINYINT|SMALLINT|INTEGER|BIGINT)|HUGEINT|DECIMAL\(\d+,\d+\)|BOOLEAN|VARCHAR|BLOB|UUID"
    r"|DATE|TIME|TIMESTAMP(_S|_MS|_NS| WITH TIME ZONE)?|FLOAT|DOUBLE"
)

_MOST_ARROW_BYTES = 96 << 20
"""Arrow groups with a twentieth of DuckDB's cost a call, but it cannot spill."""

_ZERO_IF_EMPTY = pc.ScalarAggregateOptions(min_count=0)


def stand_in(name: str) -> str | None:
    """For a column that adds, the one that it equals when absent. None if it is then zero."""
    return "_rows" if name[0] == "n" else None


def stored_as(name: str, stored: Container[str]) -> str | None:
    """Which of the `stored` columns has this one's values. None if they are all zero."""
    return name if name in stored else stand_in(name)


def integers(state: pa.Table, name: str) -> Integers:
    """A column that adds, whether or not it is stored."""
    if held := stored_as(name, state.column_names):
        return np.asarray(limbs.array_of(state[held]), np.int64)
    return np.zeros(len(state), np.int64)


def read_limbs(state: pa.Table, stem: str) -> Limbs:
    names = [name for name in state.column_names if name.startswith(f"{stem}:")]
    return {int(name.partition(":")[2]): integers(state, name) for name in names or [f"{stem}:0"]}


def limb_columns(stem: str, number: Limbs) -> dict[str, Integers]:
    return {f"{stem}:{place}": limb for place, limb in number.items()}


def stack(states: list[pa.Table]) -> pa.Table:
    """All their rows in one table, in which no sum of a column's rows can overflow."""
    states = share_dictionaries(states)
    first = states[0].schema
    if all(state.schema == first for state in states):
        table = pa.concat_tables(states)
    else:
        names = list(dict.fromkeys(name for state in states for name in state.column_names))
        filled = [_with_columns(state, names) for state in states]
        table = pa.concat_tables(filled, promote_options="permissive")
    full = [
        name for name in table.column_names if ":" in name and limbs.could_overflow(table[name])
    ]
    for stem in {name.partition(":")[0] for name in full}:
        number = read_limbs(table, stem)
        table = table.drop_columns(list(limb_columns(stem, number)))
        for name, limb in limb_columns(stem, limbs.shrink(number)).items():
            table = table.append_column(name, pa.array(limb))
    return table


def narrow(state: pa.Table, others: Collection[str]) -> pa.Table:
    """The state in fewer bytes: every column but `others` takes the least type that holds it."""
    names = state.column_names
    kept = {*others, *_unadded(state)}
    return pa.table(
        {name: state[name] if name in kept else narrowed(state[name]) for name in names}
    )


def settled(state: pa.Table) -> pa.Table:
    """The same rows, with each one's doubles added to its limbs."""
    if not (names := _unadded(state)):
        return state
    columns = dict(zip(state.column_names, state.columns, strict=True))
    for name, limb in _add_doubles(state, np.arange(len(state)), len(state)).items():
        columns[name] = limb + integers(state, name)
    return pa.table(columns).drop_columns(names)


def combine(
    engine: Engine,
    table: pa.Table,
    keys: dict[str, str],
    extremes: dict[str, str],
    ends: Sequence[int] = (),
) -> pa.Table:
    """Make one row of all that share their keys. Both dicts give DuckDB's types by column.

    `ends` are as `number_rows` takes them.
    """
    is_small = table.nbytes <= _MOST_ARROW_BYTES
    if is_small and keys and len(table) and can_add_up(table, keys, extremes):
        whole = table.select(list(keys)).combine_chunks()
        chosen, numbers = number_rows(whole.columns, ends)
        named = dict(zip(keys, pc.take(whole, chosen, boundscheck=False).columns, strict=True))
        return pa.table(named | add_up(table.drop_columns(list(keys)), numbers, len(chosen)))
    table = settled(table)
    kinds = [*keys.values(), *(k for name, k in extremes.items() if not _is_numbers(table[name]))]
    if is_small and are_plain(kinds) and FLOATS.isdisjoint(kinds):
        calls = {
            name: (name, name[:3], None) if name in extremes else (name, "sum", _ZERO_IF_EMPTY)
            for name in table.column_names
            if name not in keys
        }
        grouped = table.group_by(list(keys), use_threads=False).aggregate(list(calls.values()))
        return grouped.rename_columns([*keys, *calls])
    select = [f"{name} AS {name}" for name in keys] + totals_sql(table, keys, extremes)
    grouping = ", ".join(keys) or "()"
    return engine.query(f"SELECT {', '.join(select)} FROM state GROUP BY {grouping}", state=table)


def are_plain(kinds: Iterable[str]) -> bool:
    """Whether `number_rows` compares these types as DuckDB does. Arrow does too, but for floats."""
    return all(map(_PLAIN_TYPE.fullmatch, kinds))


def totals_sql(table: pa.Table, keys: dict[str, str], extremes: dict[str, str]) -> list[str]:
    """The select list that combines every column of `table` but its keys."""

    def total(name: str) -> str:
        if kind := extremes.get(name):
            return to_state(f"{name[:3]}({from_state(name, kind)})", kind)
        return f"coalesce(sum({quote(name)})::BIGINT, 0)"

    return [f"{total(name)} AS {quote(name)}" for name in table.column_names if name not in keys]


def _is_numbers(column: pa.ChunkedArray) -> bool:
    """Whether it holds floats but no NaN, which DuckDB takes for the greatest and Arrow skips."""
    return pa.types.is_floating(column.type) and not pc.any(pc.is_nan(column)).as_py()


def can_add_up(table: pa.Table, keys: dict[str, str], extremes: Iterable[str]) -> bool:
    """Whether `number_rows` takes its keys, and `add_up` its extremes."""
    kinds = (table[name].type for name in extremes if name in table.column_names)
    return are_plain(keys.values()) and all(map(has_integers, kinds))


def add_up(table: pa.Table, numbers: Positions, count: int) -> dict[str, Integers | pa.Array]:
    """Each column of a state with no keys, combined into `count` rows. Each row names its own."""
    columns = _add_doubles(table, numbers, count)
    for name in table.drop_columns(_unadded(table)).column_names:
        if name.startswith(("min", "max")):
            columns[name] = _extreme(table[name], numbers, count, is_max=name.startswith("max"))
        else:
            total = columns.setdefault(name, np.zeros(count, np.int64))
            np.add.at(total, numbers, integers(table, name))
    return columns


def _extreme(column: pa.ChunkedArray, numbers: Positions, count: int, *, is_max: bool) -> pa.Array:
    """A row that has it is taken, as the two zeros have one integer."""
    rows = np.flatnonzero(column.is_valid()) if column.null_count else np.arange(len(column))
    values = as_integers(column.drop_null()).to_numpy().astype(np.int64, copy=False)
    numbers, ends = numbers[rows] if column.null_count else numbers, np.iinfo(np.int64)
    best, leaders = np.full(count, ends.min if is_max else ends.max), np.full(count, -1)
    (np.maximum if is_max else np.minimum).at(best, numbers, values)
    winners = np.flatnonzero(values == best.take(numbers))
    leaders[numbers.take(winners)] = rows.take(winners)
    return column.combine_chunks().take(pa.array(leaders, mask=leaders < 0))


def _unadded(state: pa.Table) -> list[str]:
    return [name for name in state.column_names if name.startswith(("term", "root"))]


def _add_doubles(state: pa.Table, owners: Positions, count: int) -> dict[str, Integers]:
    columns: dict[str, Integers] = {}
    for name in _unadded(state):
        values, has_squares = limbs.array_of(state[name]), name.startswith("root")
        columns |= doubles.added(int(name[4:]), values, owners, count, with_squares=has_squares)
    return columns


def _with_columns(state: pa.Table, names: list[str]) -> pa.Table:
    held = dict(zip(state.column_names, state.columns, strict=True))
    if absent := [name for name in names if name not in held]:
        zeros = pa.array(np.zeros(len(state), np.int8))
        held |= {name: held[own] if (own := stand_in(name)) else zeros for name in absent}
    return pa.table({name: held[name] for name in names})
