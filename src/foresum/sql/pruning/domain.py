"""The values that a group key can have in each chunk, proved from summaries alone.

It takes a key that is a function of one column. That column's values are cut into *atoms*, over
each of which the key is constant: the values that the summaries list, the whole numbers or days in
a chunk's range, or the hours, say, in its range of times. DuckDB gives the key of each atom, and
drops the atoms that the filter rules out.
"""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.plan import Key, Plan
from foresum.model.sql.types import FLOATS, INTEGERS, is_moment
from foresum.model.table import Layout
from foresum.sql.expressions.ends import DAY, ZONED, Grains, only_column, thresholds
from foresum.sql.expressions.expression import Expr, column, conjuncts
from foresum.sql.expressions.read import read_expressions
from foresum.sql.pruning.infer import simplify
from foresum.sql.pruning.span import Flags, Floats
from foresum.sql.pruning.summary import Summaries

Places = npt.NDArray[np.intp]

MOST_ATOMS = 50_000
MOST_PAIRS = 100_000
"""With more pairs of a chunk and an atom, every chunk is taken to hold every atom."""


class KeyValues(NamedTuple):
    values: pa.ChunkedArray
    """By atom, its key. A value may be here more than once."""
    chunk: Places
    atom: Places
    """These two list the pairs of a chunk, by its place, and an atom that it may hold."""
    holds_any: Flags
    """By chunk: it may hold every atom."""
    is_unknown: Flags
    """By chunk: it may hold other values too."""


class _Atoms(NamedTuple):
    items: pa.Array
    """The last is null."""
    ends: tuple[str, str]
    """SQL over `item` for an atom's first and last value."""
    chunk: Places
    atom: Places
    holds_any: Flags
    is_unknown: Flags
    seconds: int = 0
    """The length of an atom, if it is more than one value."""


@np.errstate(all="ignore")
def key_values(
    engine: Engine, plan: Plan, layout: Layout, summaries: pa.Table, wanted: Flags
) -> list[KeyValues | None]:
    """For each key, in the `wanted` chunks. None where the summaries do not tell."""
    engine.use_time_zone(plan.time_zone)
    where, *trees = read_expressions(engine, [plan.filter or "true", *(k.sql for k in plan.keys)])
    finder = _Finder(engine, plan, Summaries(layout, summaries), wanted)
    conditions = conjuncts(simplify(where))
    return [finder.find(key, tree, conditions) for key, tree in zip(plan.keys, trees, strict=True)]


class _Finder:
    def __init__(self, engine: Engine, plan: Plan, summaries: Summaries, wanted: Flags) -> None:
        self._engine, self._plan, self._summaries, self._wanted = engine, plan, summaries, wanted
        self._grains = Grains(engine, summaries.types, plan.time_zone)

    def find(self, key: Key, tree: Expr, conditions: list[Expr]) -> KeyValues | None:
        name = only_column(tree)
        is_plain = key.type in (*INTEGERS, "VARCHAR", "BOOLEAN") or is_moment(key.type)
        if name is None or not is_plain or "HUGE" in key.type:
            return None
        try:
            atoms = self._atoms(name, tree)
            own = [each for each in conditions if only_column(each) == name]
            return atoms and self._evaluate(name, key, tree, own, atoms)
        except QueryError:  # such as a date out of range
            return None

    def _atoms(self, name: str, tree: Expr) -> _Atoms | None:
        known, type = self._summaries, self._summaries.types[name]
        ends = (f"CAST(item AS {type})",) * 2
        if is_moment(type):
            step = DAY if type == "DATE" else self._grains.of(tree)
            if not step:
                return None
            first, last = (f"make_timestamp({s})" for s in _microseconds(step))
            if type.endswith(ZONED):
                first, last = (f"timezone('UTC', {end})" for end in (first, last))
            span = known.seconds(name)
            ends = (f"CAST({first} AS DATE)",) * 2 if type == "DATE" else (first, last)
            atoms = self._from_ranges(name, span.low // step, span.high // step, ends)
            return atoms and atoms._replace(seconds=0 if type == "DATE" else step)
        lists = known.name("values", name) if type not in FLOATS else None
        listed = self._from_lists(name, known.table[lists], ends) if lists else None
        if (listed is None or listed.is_unknown.any()) and (type in INTEGERS or type == "BOOLEAN"):
            span = known.span(name)
            return self._from_ranges(name, span.low, span.high, ends) or listed
        return listed

    def _from_lists(self, name: str, lists: pa.ChunkedArray, ends: tuple[str, str]) -> _Atoms:
        wanted = lists.filter(self._wanted).combine_chunks()
        codes = pc.dictionary_encode(pc.list_flatten(wanted))
        chunk = np.flatnonzero(self._wanted)[pc.list_parent_indices(wanted).to_numpy()]
        is_unknown = self._wanted & lists.is_null().to_numpy()
        atom = codes.indices.to_numpy().astype(np.intp)
        atoms = _Atoms(codes.dictionary, ends, chunk, atom, is_unknown, is_unknown)
        if len(atom) > MOST_PAIRS:
            atoms = atoms._replace(chunk=chunk[:0], atom=atom[:0], holds_any=self._wanted)
        return self._with_null(name, atoms)

    def _from_ranges(
        self, name: str, low: Floats, high: Floats, ends: tuple[str, str]
    ) -> _Atoms | None:
        has_values = self._wanted & np.isfinite(self._summaries.span(name).weight)
        is_known = has_values & (np.abs(low) < 2**53) & (np.abs(high) < 2**53)
        if not is_known.any() or high[is_known].max() - low[is_known].min() >= MOST_ATOMS:
            return None
        first, last = low[is_known].astype(np.intp), high[is_known].astype(np.intp)
        items, counts = pa.array(np.arange(first.min(), last.max() + 1)), last - first + 1
        is_unknown = holds_any = has_values & ~is_known
        if counts.sum() > MOST_PAIRS:
            counts, holds_any = 0 * counts, has_values
        starts = first - first.min() - (np.cumsum(counts) - counts)
        atom = np.repeat(starts, counts) + np.arange(counts.sum())
        chunk = np.repeat(np.flatnonzero(is_known), counts)
        return self._with_null(name, _Atoms(items, ends, chunk, atom, holds_any, is_unknown))

    def _with_null(self, name: str, atoms: _Atoms) -> _Atoms:
        chunks = np.flatnonzero(self._wanted & self._summaries.span(name).nullable)
        if not len(chunks):
            return atoms
        return atoms._replace(
            items=pa.concat_arrays([atoms.items, pa.nulls(1, atoms.items.type)]),
            chunk=np.append(atoms.chunk, chunks),
            atom=np.append(atoms.atom, np.full(len(chunks), len(atoms.items))),
        )

    def _evaluate(
        self, name: str, key: Key, tree: Expr, conditions: list[Expr], atoms: _Atoms
    ) -> KeyValues | None:
        is_as_listed = tree.is_column() and not (conditions or is_moment(key.type))
        if is_as_listed and key.type != "BOOLEAN":  # a call to DuckDB costs more than all the rest
            values = pa.chunked_array([atoms.items])
            return KeyValues(values, atoms.chunk, atoms.atom, atoms.holds_any, atoms.is_unknown)

        def at_ends(x: Expr, type: str) -> list[str]:
            ends = (x.replace(column("t", name), Expr("name", end)) for end in atoms.ends)
            return [f"try(CAST({end.sql} AS {type}))" for end in ends]

        deciding = [c for c in conditions if self._decides(c, self._summaries.types[name], atoms)]
        tests = [" OR ".join(at_ends(condition, "BOOLEAN")) for condition in deciding]
        first, last = at_ends(tree, key.type)
        passes = f"coalesce(({') AND ('.join(tests) or 'true'}), false)"
        sql = f"SELECT {first} AS first, {passes}, first IS DISTINCT FROM {last} FROM atoms"
        values, kept, varies = self._engine.query(
            sql, atoms=pa.table({"item": atoms.items})
        ).columns
        if pc.any(varies).as_py():
            return None
        is_kept = kept.to_numpy()
        pairs, number = is_kept[atoms.atom], np.cumsum(is_kept) - 1
        chunk, atom = atoms.chunk[pairs], number[atoms.atom[pairs]]
        return KeyValues(values.filter(kept), chunk, atom, atoms.holds_any, atoms.is_unknown)

    def _decides(self, condition: Expr, type: str, atoms: _Atoms) -> bool:
        """Whether it holds nowhere in an atom, if it holds at neither end."""
        if not atoms.seconds:
            return True
        if thresholds(condition, type, self._plan.time_zone) == [condition]:
            return True
        grain = self._grains.of(condition)
        return grain is not None and grain % atoms.seconds == 0


def _microseconds(step: int) -> tuple[str, str]:
    """The first and last moment of the atom `item`, of `step` seconds."""
    return f"item * {step * 10**6}", f"(item + 1) * {step * 10**6} - 1"
