"""A job's run over some chunks, from the packs of a rollup.

The job's own filter, joins and keys are applied to the rollup's rows. Every column of a state adds,
or is a minimum or a maximum, so each column of the job's state is one plain aggregate of the
rollup's. Nothing is rounded, and the run is the one that a scan would give.
"""

from collections.abc import Collection

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum import fold, scan
from foresum.engine import Engine, quote
from foresum.fold import limbs
from foresum.fold.limbs import Integers, Limbs
from foresum.fold.state import limb_columns, read_limbs, stored_as
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import RollupRead
from foresum.model.plan import Aggregate, Key, Plan
from foresum.model.snapshot import Run
from foresum.model.sql.types import decimal_scale
from foresum.model.synopses.rollup import Derivation, Rollup
from foresum.model.synopses.synopsis import Pack
from foresum.scan.columns import QUANTILES, counts_every_row, filtered, value_numbers
from foresum.synopses.rollups.layout import SHORT, STATE
from foresum.synopses.samples.loan import PackLoan

BY_CHUNK = Key(f"t.{quote(STATE + '_chunk')}", "UINTEGER")
"""A key that only a plan over a rollup can have."""
_STEMS = {"count": ["n"], "min": ["min"], "max": ["max"]}
_SUM_STEMS = ["n", "sum", "up", "down"]


def columns_of(plan: Plan, task: RollupRead) -> list[str]:
    """What the task may read of a pack. `sum3` stands for all its limbs."""
    states = [
        f"{stem}{derivation.measure}"
        for aggregate, derivation in zip(plan.aggregates, task.derivations, strict=True)
        for stem in _STEMS.get(aggregate.function, _SUM_STEMS)
        if derivation.measure is not None
    ]
    return [*key_names(plan, task.rollup, task.derivations), "_chunk", "_rows", *states]


def read(
    engine: Engine, plan: Plan, task: RollupRead, loan: PackLoan, lookups: dict[str, pa.Table]
) -> Run:
    runs = [_read_pack(engine, plan, task, pack, loan, lookups) for pack in task.packs]
    return fold.merge(engine, plan, runs)


def key_names(plan: Plan, rollup: Rollup, derivations: list[Derivation]) -> dict[str, str]:
    """The table's name for each of the pack's keys that the job reads."""
    texts = [plan.filter, plan.joins, *(key.sql for key in plan.keys)]
    for aggregate, each in zip(plan.aggregates, derivations, strict=True):
        texts += [each.condition, each.padding]
        texts += [aggregate.argument, aggregate.filter] if each.measure is None else []
    text, columns = " ".join(filter(None, texts)), (*rollup.keys, *rollup.ranged)
    return {f"k{i}": c.name for i, c in enumerate(columns) if f"t.{quote(c.name)}" in text}


def _read_pack(
    engine: Engine,
    plan: Plan,
    task: RollupRead,
    pack: Pack,
    loan: PackLoan,
    lookups: dict[str, pa.Table],
) -> Run:
    names, keys = (
        loan.names(pack.id, columns_of(plan, task)),
        key_names(plan, task.rollup, task.derivations),
    )
    rows = pa.table(loan.columns(pack.id, names), names)
    chunks = pack.chunks & task.chunks
    rows = _rows_of(rows, ChunkSet(span.min() for span in pack.spans) or chunks)
    rows = rows if BY_CHUNK in plan.keys else rows.drop_columns("_chunk")
    query = Rewrite(plan, task.derivations, rows.column_names)
    rows = rows.rename_columns([keys.get(name, STATE + name) for name in rows.column_names])
    derived = query.plan(tuple(rows.column_names))
    raw = scan.aggregate_table(engine, derived, rows, lookups)
    return Run(chunks, query.state(fold.run_of(engine, derived, chunks, raw).state))


def _rows_of(rows: pa.Table, chunks: ChunkSet) -> pa.Table:
    ids, wanted = rows["_chunk"].to_numpy(), np.asarray(chunks.to_array(), np.uint32)
    starts, ends = np.searchsorted(ids, wanted), np.searchsorted(ids, wanted, "right")
    if np.array_equal(starts[1:], ends[:-1]):
        return rows[starts[0] : ends[-1]]
    return pa.concat_tables(rows[a:b] for a, b in zip(starts, ends, strict=True)).combine_chunks()


def _column(name: str) -> str:
    return f"t.{quote(STATE + name)}"


class Rewrite:
    """The aggregates to ask of a pack that has these columns, and how they make the job's state."""

    def __init__(self, plan: Plan, derivations: list[Derivation], stored: Collection[str]) -> None:
        self._plan, self._stored = plan, stored
        self._asked: dict[Aggregate, int] = {}
        self._counts: dict[str, list[int]] = {"_rows": [self._total("_rows", None)]}
        """These three give, for a column of the job's state, the places of what it is made of."""
        self._sums: dict[str, list[tuple[int, int]]] = {}
        self._extremes: dict[str, int] = {}
        for i, (aggregate, each) in enumerate(zip(plan.aggregates, derivations, strict=True)):
            if each.measure is not None:
                self._from_measure(i, aggregate, each)
            elif i not in value_numbers(plan):
                self._from_keys(i, aggregate)

    def plan(self, columns: tuple[str, ...]) -> Plan:
        plan = self._plan
        valued = [plan.aggregates[i] for i in value_numbers(plan)][:1]
        values = (Key(filtered(a.argument, a.filter), a.argument_type) for a in valued)
        keys = (*plan.keys, *values)
        return replace(plan, columns=columns, keys=keys, aggregates=tuple(self._asked))

    @property
    def text(self) -> str:
        """It names each column of the state that is used."""
        return " ".join(aggregate.argument for aggregate in self._asked)

    def state(self, found: pa.Table) -> pa.Table:
        plan, count = self._plan, len(self._plan.keys)
        columns = {f"k{i}": found[f"k{i}"] for i in range(count)}
        if value_numbers(plan):
            columns["d0"] = found[f"k{count}"]
        for name, places in self._counts.items():
            columns[name] = sum(_whole(read_limbs(found, f"sum{place}")) for place in places)
        if any(aggregate.function in QUANTILES for aggregate in plan.aggregates):
            columns["w0"] = pc.if_else(columns["d0"].is_valid(), columns["_rows"], 0)
        for stem, parts in self._sums.items():
            shifted = [_shifted(read_limbs(found, f"sum{place}"), by) for place, by in parts]
            columns |= limb_columns(stem, limbs.add([{0: 0 * columns["_rows"]}, *shifted]))
        for name, place in self._extremes.items():
            columns[name] = found[f"{name[:3]}{place}"]
        return pa.table(columns)

    def _from_measure(self, i: int, aggregate: Aggregate, derivation: Derivation) -> None:
        function, j, only = aggregate.function, derivation.measure, derivation.condition
        if function in ("min", "max"):
            asked = replace(aggregate, argument=_column(f"{function}{j}"), filter=only)
            self._extremes[f"{function}{i}"] = self._ask(asked)
            return
        counts = (stored_as(name, self._stored) for name in (f"n{j}", f"{SHORT}{j}"))
        self._counts[f"n{i}"] = [self._total(name, only) for name in counts if name]
        if derivation.padding:
            self._counts[f"n{i}"].append(self._total("_rows", derivation.padding))
        for name in self._stored if function != "count" else ():
            stem, _, place = name.partition(":")
            if stem == f"sum{j}":
                self._sums.setdefault(f"sum{i}", []).append((self._total(name, only), int(place)))
            elif name in (f"up{j}", f"down{j}"):
                self._counts[name.removesuffix(str(j)) + str(i)] = [self._total(name, only)]

    def _from_keys(self, i: int, aggregate: Aggregate) -> None:
        function, argument, only = aggregate.function, aggregate.argument, aggregate.filter
        if function in ("min", "max"):
            self._extremes[f"{function}{i}"] = self._ask(aggregate)
            return
        tests = [only] if argument == "1" else [only, f"{argument} IS NOT NULL"]
        counted = " AND ".join(f"({test})" for test in tests if test)
        if not counts_every_row(aggregate):
            self._counts[f"n{i}"] = [self._total("_rows", counted)]
        if function != "count":
            scale = decimal_scale(aggregate.argument_type)
            whole = "HUGEINT" if "BIGINT" in aggregate.argument_type else "BIGINT"
            kind = f"DECIMAL(38,{scale})" if "DECIMAL" in aggregate.argument_type else whole
            product = f"(CAST({argument} AS {kind}) * {_column('_rows')})"
            total = "HUGEINT" if kind == whole else kind
            self._sums[f"sum{i}"] = [(self._ask(Aggregate("sum", product, kind, total, only)), 0)]

    def _total(self, name: str, condition: str | None) -> int:
        return self._ask(Aggregate("sum", _column(name), "BIGINT", "HUGEINT", condition))

    def _ask(self, aggregate: Aggregate) -> int:
        return self._asked.setdefault(aggregate, len(self._asked))


def _whole(number: Limbs) -> Integers:
    """A count, which fits in one limb however it comes."""
    return np.sum([limb << limbs.BITS * place for place, limb in number.items() if place < 2], 0)  # type: ignore[no-any-return]


def _shifted(number: Limbs, places: int) -> Limbs:
    """Times 2^(32 × places), in limbs that are small enough for a few to be added."""
    if any(np.abs(limb, dtype=np.float64).max(initial=0) >= 2**60 for limb in number.values()):
        number = limbs.shrink(number)
    return {place + places: limb for place, limb in number.items()}
