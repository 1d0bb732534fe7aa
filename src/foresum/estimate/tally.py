"""All that is known of each group: its exact partials, and the moments of the other chunks.

A group is here only if a scanned or sampled row belongs to it, so every one is real. Each array has
one more place at its end, with nothing in it. That stands for any group not yet seen, and gets its
bounds by the same arithmetic as the others.
"""

from collections.abc import Sequence
from copy import copy
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from foresum.engine import Engine
from foresum.estimate.cells import Cells, find_rows
from foresum.estimate.domain import Axis, Domain
from foresum.estimate.gamma import Flags, Floats, Places
from foresum.estimate.measure import BIN_COLUMNS, combine_extremes_sql, key_names, moment_names
from foresum.estimate.quantiles import Bins, Distribution
from foresum.estimate.reach import Room
from foresum.estimate.terms import COUNT, ROWS, SUM, terms_of
from foresum.model.plan import Plan
from foresum.scan.columns import value_numbers


class Scanned(NamedTuple):
    """The exact side of an estimate."""

    groups: pa.Table
    state: pa.Table
    is_closed: bool = False
    """Whether these are the only groups wanted."""
    is_rounded: bool = False
    """Whether its sums and means were worked out in doubles, and not as the exact answer's are."""
    left_out: int = 0
    """So many more groups were scanned. Nothing is known of them, and none is ruled out."""


class Rest(NamedTuple):
    """By group, the uncertain rows of a control that do not count for a term."""

    whole: Floats
    """Their true total and the term's together."""
    total: Floats
    variance: Floats
    tau: float
    trust: Floats
    """The weight of `whole - total` in the term's estimate."""


class Pointed(NamedTuple):
    """By group, a term's total by pointers. It stands in for the sample's where `is_pointed`."""

    is_pointed: Flags
    total: Floats
    covariances: dict[int, Floats]
    """By term, for those that are pointed. The sample is sure of any other that it meets."""
    tau: Floats
    """Side × group."""


class Drawn(NamedTuple):
    """By group, what a key sample holds of one distinct count."""

    ids: Floats
    chance: Floats
    """That each id had."""
    bots: Floats
    """How many more ids were drawn, and may count for rows that were not kept."""


class Contest(NamedTuple):
    """A MIN or a MAX, in scores that rise as values get more extreme."""

    best: Floats
    """By group, the best seen, or NaN."""
    limits: Floats
    """By chunk, the best that an unseen row can be. It is -inf where there is none."""


class Tally:
    def __init__(
        self,
        engine: Engine,
        plan: Plan,
        scanned: Scanned,
        cells: Cells | None,
        counts: Flags,
        room: Room,
        axes: list[Axis],
        excerpted: Sequence[pa.Table] = (),
    ) -> None:
        """`counts` says which cells count. `excerpted` lists groups, and may have `seen{i}`."""
        self.plan, self.terms, self.room = plan, terms_of(plan), room
        self.tau: Floats = room.taus.max(axis=2, initial=0)
        """Term × side."""
        self.is_rounded, self.exact = scanned.is_rounded, scanned.groups
        """By group, without the last place: its keys, and its aggregates over scanned chunks."""
        self.left_out = scanned.left_out
        self.cells = np.flatnonzero(counts)
        self.group_of_cell: Places = np.zeros(len(self.cells), np.intp)
        if cells is not None and cells.keys is not None:
            self._match_groups(engine, cells, scanned.is_closed)
        met = [self._with_numbers(engine, groups, scanned.is_closed) for groups in excerpted]
        self.size = len(self.exact) + 1
        self.domain = Domain(engine, plan, axes, self.exact, room.live)
        self.moments = {
            name: self._add_up(cells.moments[name]) if cells else np.zeros(self.size)
            for name in (cells.moments if cells else moment_names(self.terms))
        }
        self.subtotals = [term_total(plan, self.exact, t) for t in range(len(self.terms.totals))]
        """By term, over the scanned chunks."""
        self.known = [total + self.moments[f"sure{t}"] for t, total in enumerate(self.subtotals)]
        """By term, the part that is not in doubt."""
        self.rests: dict[int, Rest] = {}
        """For the terms that are part of a known total, if that was measured."""
        self.pointed: dict[int, Pointed] = {}
        """By term."""
        self.drawn: dict[int, Drawn] = {}
        self.contests: dict[int, Contest] = {}
        """These two are by aggregate."""
        self.extremes = self._extremes(engine, cells, met) if self.terms.extremes else None
        """By group, `seen{i}`: the most extreme value in any scanned or sampled row."""
        self.distributions = {
            i: self._distribution(engine, i, scanned.state, cells) for i in self.terms.quantiles
        }

    def at(self, z: Floats) -> "Tally":
        """The same, with variances that are safe at these scores. Those of many units are."""
        return self

    def thinned(self, room: Room, part: float) -> "Tally":
        """As it should be with this part of its variances, and that room. It bounds nothing."""
        tally = copy(self)
        tally.room, tally.tau = room, room.taus.max(axis=2, initial=0)
        tally.moments = {
            name: own * (part if "var" in name or "cov" in name else 1)
            for name, own in self.moments.items()
        }
        return tally

    def with_pointed(self, pointed: dict[int, Pointed]) -> "Tally":
        tally = copy(self)
        tally.pointed = pointed
        return tally

    def group_tau(self, t: int) -> Floats:
        """Side × group."""
        tau, own = np.broadcast_to(self.tau[t, :, None], (2, self.size)), self.pointed.get(t)
        return np.where(own.is_pointed, own.tau, tau) if own else tau

    def slack(self, t: int) -> Floats | float:
        """By group, how far `known` may be out, either way."""
        return 0.0

    def most_unseen(self) -> float:
        """How many unseen groups the bounds must hold for. There may be one for every row."""
        return float(self.moments[f"up{ROWS}"].sum() + np.nan_to_num(self.tau[ROWS, 0], posinf=0))

    def total(self, t: int) -> Floats:
        total = self.known[t] + self.moments[f"up{t}"] - self.moments.get(f"down{t}", 0)
        return np.where(own.is_pointed, own.total, total) if (own := self.pointed.get(t)) else total

    def covariance(self, s: int, t: int) -> Floats:
        if s == t:
            plain = self.moments[f"upvar{t}"] + self.moments.get(f"downvar{t}", 0)
        else:
            plain = self.moments[f"cov{min(s, t)}_{max(s, t)}"]
        own = self.pointed.get(t)
        return np.where(own.is_pointed, own.covariances.get(s, 0), plain) if own else plain

    def seen(self, i: int) -> pa.ChunkedArray:
        """By group, aggregate i over the scanned rows and, for an extreme, all that were met."""
        if self.extremes is not None and i in self.terms.extremes:
            return self.extremes[f"seen{i}"]
        return self.exact[f"a{i}"]

    def sizes(self) -> Floats:
        """Group × measure of size."""
        sizes = np.abs(np.array([self.total(t) for t in self.terms.sizes]).T)
        return np.where(np.isfinite(sizes), sizes, 0)

    def _match_groups(self, engine: Engine, cells: Cells, is_closed: bool) -> None:
        assert cells.keys is not None
        group = cells.group[self.cells]
        number = find_rows(engine, self.exact, cells.keys)
        if not is_closed:
            is_met = np.bincount(group, minlength=len(cells.keys)) > 0
            new = np.flatnonzero(is_met & (number < 0))
            number[new] = len(self.exact) + np.arange(len(new))
            self.exact = with_rows(self.exact, cells.keys.take(new))
        is_wanted = number[group] >= 0
        self.cells, self.group_of_cell = self.cells[is_wanted], number[group][is_wanted]

    def _with_numbers(self, engine: Engine, groups: pa.Table, is_closed: bool) -> pa.Table:
        """Those of them that are wanted, with their numbers as `g`. Each is there once."""
        keys, number = groups.select(key_names(self.plan)), np.zeros(len(groups), np.intp)
        if self.plan.keys:
            number = find_rows(engine, self.exact, keys)
            if not is_closed:
                new = np.flatnonzero(number < 0)
                number[new] = len(self.exact) + np.arange(len(new))
                self.exact = with_rows(self.exact, keys.take(new))
        return groups.append_column("g", pa.array(number)).filter(number >= 0)

    def _add_up(self, moment: Floats) -> Floats:
        sums = np.bincount(self.group_of_cell, moment[self.cells], self.size)
        return sums.astype(np.float64, copy=False)

    def _extremes(self, engine: Engine, cells: Cells | None, others: list[pa.Table]) -> pa.Table:
        own = {f"seen{i}": self.exact[f"a{i}"] for i in self.terms.extremes}
        if all(self.plan.aggregates[i].function == "count_distinct" for i in self.terms.extremes):
            counts = {name: floats(column, 0)[:-1] for name, column in own.items()}
            for name, most in counts.items():
                sampled = floats(cells.table[name], 0)[self.cells] if cells else most[:0]
                np.maximum.at(most, self.group_of_cell, sampled)
            return pa.table({name: most.astype(np.int64) for name, most in counts.items()})
        tables = {"own": pa.table(own | {"g": np.arange(len(self.exact))})}
        if cells is not None:
            met = cells.table.select(list(own)).take(self.cells)
            tables["met"] = met.append_column("g", pa.array(self.group_of_cell))
        for j, groups in enumerate(others):
            if names := [name for name in groups.column_names if name in own]:
                tables[f"other{j}"] = groups.select([*names, "g"])
        both = " UNION ALL BY NAME ".join(f"FROM {name}" for name in tables)
        select = ", ".join(combine_extremes_sql(self.plan, self.terms))
        return engine.query(f"SELECT {select} FROM ({both}) GROUP BY g ORDER BY g", **tables)

    def _distribution(
        self, engine: Engine, i: int, state: pa.Table, cells: Cells | None
    ) -> Distribution:
        j, names = value_numbers(self.plan)[i], key_names(self.plan)
        state = state.filter(state[f"d{j}"].is_valid())
        group = np.zeros(len(state), np.intp)
        group = find_rows(engine, self.exact, state.select(names)) if names else group
        values, counts = (floats(state[f"{name}{j}"], 0)[:-1] for name in "dw")
        values = np.fmin(values, np.inf)  # NaN sorts last
        columns = np.array([values, values, counts, 0 * counts])
        if cells is not None and "bin" in cells.table.column_names:
            is_own = floats(cells.table["bin"], -1)[self.cells] == i
            sampled = self._sampled_bins(i, cells, is_own)
            group = np.concatenate([group, sampled.group])
            columns = np.hstack([columns, np.array(sampled[1:])])
        return Distribution(Bins(group[group >= 0], *columns[:, group >= 0]), self.size)

    def _sampled_bins(self, i: int, cells: Cells, is_own: Flags) -> Bins:
        """They are merged, so that the estimate is the same however the reads were split."""
        columns = (floats(cells.table[name], 0)[self.cells[is_own]] for name in BIN_COLUMNS)
        return Bins(self.group_of_cell[is_own], *columns).merged()


def term_total(plan: Plan, groups: pa.Table, t: int) -> Floats:
    """The total of term t in each row of `fold.groups`, and zero in one more place."""
    terms = terms_of(plan)
    i, power = terms.owners[t], terms.totals[t].power
    if i is None:
        return floats(groups["_rows"], 0)
    function = plan.aggregates[i].function
    value = floats(groups[f"a{i}"], 0)
    if function in ("count", "sum"):
        return value
    count = floats(groups[f"n{i}"], 0)
    if power == COUNT:
        return count
    mean = floats(groups[f"m{i}"], 0) if f"m{i}" in groups.column_names else value
    if power == SUM:
        return count * mean
    return value * (count - (function == "var_samp")) + count * mean**2


def with_rows(groups: pa.Table, keys: pa.Table) -> pa.Table:
    """`groups`, and then groups with these keys that no scanned chunk holds."""
    if not len(keys):
        return groups
    columns = [
        keys[field.name].cast(field.type)
        if field.name in keys.column_names
        else pa.nulls(len(keys), field.type)
        for field in groups.schema
    ]
    return pa.concat_tables([groups, pa.table(columns, schema=groups.schema)]).combine_chunks()


def floats(column: pa.ChunkedArray, null: float) -> Floats:
    """The column's numbers, with `null` for each null and in the place of the unseen group."""
    return np.append(column.cast(pa.float64(), safe=False).fill_null(null).to_numpy(), null)


def is_number(kind: pa.DataType) -> bool:
    types = pa.types
    return any(is_a(kind) for is_a in (types.is_integer, types.is_floating, types.is_decimal))
