"""A top N among millions of groups, without moving those that cannot be in it.

This is TPUT (Cao and Wang, 2004), over buckets of keys so that no run need be grouped first. It
takes the same two passes as `thinning`. A group's *score* is the aggregate that it is ranked by: a
count, a sum of values that are not negative, or an extreme. So no part of a group scores more than
the whole, and no group more than the bucket that its keys hash to.

1. A *sketch* of some runs lists their best buckets, a floor that the others do not pass, and the
   best groups in those. Over all sketches, the groups give a score that N groups certainly reach,
   and the buckets give the most that any group in each can score.
2. `keep` drops the rows of every bucket that falls short, so the groups that are left are whole.

Scores are doubles, and a bucket is kept if it is within a margin that covers all rounding.
"""

import re
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from foresum.engine import Engine
from foresum.fold import limbs
from foresum.fold.cutting import hashed
from foresum.fold.limbs import Floats
from foresum.fold.numbering import Positions, number_groups
from foresum.fold.state import are_plain, integers, read_limbs, stack
from foresum.fold.thinning import NUMBER_TYPE, numbers_of
from foresum.model.plan import Plan
from foresum.model.shortcuts import LEADERS
from foresum.scan.columns import key_types

BUCKETS = 1 << 18
MOST_WANTED = 1000
SEARCHED = 4
"""A sketch looks for the best groups in so many buckets for each that is wanted."""
MARGIN = 1e-5
LEAST_SCORE, MOST_SCORE = 1e-20, 1e20
"""Between these, scaling by a factor of `_RANK` cannot overflow or underflow, and so make ties."""
_RANK = re.compile(r"a(\d+)|\(a(\d+) [*/] (?=[0.]*[1-9])(\d{1,10}(\.\d{1,9})?|1e\d)\)")
_BARE = re.compile(r"[ak]\d+")

Sketch = dict[str, pa.Table]


class Race(NamedTuple):
    """How a plan ranks its groups."""

    keys: list[str]
    aggregate: int
    function: str
    wanted: int
    nulls_first: bool = False

    @property
    def combine(self) -> np.ufunc:
        return np.add if self.function in ("count", "sum") else np.maximum

    @property
    def nothing(self) -> float:
        return 0.0 if self.combine is np.add else -np.inf

    def scores(self, rows: pa.Table) -> Floats:
        """Of rows of state. A sum's is NaN where it has met an infinity."""
        i, names = self.aggregate, rows.column_names
        if self.function == "count":
            return integers(rows, f"n{i}").astype(np.float64)
        if self.function == "sum":
            scores = limbs.to_floats(read_limbs(rows, f"sum{i}"))
            scores += limbs.array_of(rows[f"term{i}"]) if f"term{i}" in names else 0.0
            for name in {f"up{i}", f"down{i}"}.intersection(names):
                scores[integers(rows, name) > 0] = np.nan
            return scores
        column, scores = rows[f"{self.function}{i}"], np.full(len(rows), -np.inf)
        if len(values := column.drop_null()):
            sign = 1 if self.function == "max" else -1
            scores[limbs.array_of(column.is_valid())] = sign * numbers_of(values)
        return scores

    def has_nulls(self, rows: pa.Table) -> bool:
        """Whether any of these rows of state has no value, so that its group's may be null."""
        if self.function in ("min", "max"):
            return bool(rows[f"{self.function}{self.aggregate}"].null_count)
        return self.function == "sum" and not integers(rows, f"n{self.aggregate}").all()

    def best_groups(self, groups: pa.Table, count: int) -> pa.Table:
        """From rows with the keys and a `score`."""
        chosen, numbers = number_groups(groups.select(self.keys), len(groups))
        scores = np.full(len(chosen), self.nothing)
        self.combine.at(scores, numbers, limbs.array_of(groups["score"]))
        best = _highest(scores, count)
        return groups.select(self.keys).take(chosen[best]).append_column("score", [scores[best]])


def ranked_by(plan: Plan) -> int | None:
    """Gives the aggregate that orders the groups, if nothing but bare columns breaks its ties."""
    if not (plan.order and (found := _RANK.fullmatch(plan.order[0].sql))):
        return None
    is_plain = all(_BARE.fullmatch(term.sql) for term in plan.order[1:])
    return int(found[1] or found[2]) if is_plain else None


def race_of(plan: Plan) -> Race | None:
    """None unless the plan keeps a few groups, by a score."""
    if not (plan.limit and plan.keys and LEADERS.applies_to(plan)):
        return None
    if (i := ranked_by(plan)) is None:
        return None
    first, aggregate, keys = plan.order[0], plan.aggregates[i], key_types(plan)
    functions = ("count", "sum", "max") if first.descending else ("min",)
    is_scored = aggregate.function in functions and NUMBER_TYPE.fullmatch(aggregate.type)
    wanted = plan.limit + plan.offset
    if is_scored and are_plain(keys.values()) and wanted <= MOST_WANTED:
        return Race(list(keys), i, aggregate.function, wanted, first.nulls_first)
    return None


@np.errstate(over="ignore")
def sketch(
    engine: Engine, race: Race, parts: Callable[[], Iterable[pa.Table]], most: int
) -> Sketch:
    """In about `most` rows. It is empty if a sum has a value that is negative or not finite.

    It is empty too if nulls come first, and a group's value may be null.
    """
    bounds = np.full(BUCKETS, race.nothing)
    for rows in parts():
        scores = race.scores(rows)
        if race.function == "sum" and not (scores.min() >= 0 and scores.max() < np.inf):
            return {}
        if race.nulls_first and race.has_nulls(rows):
            return {}
        race.combine.at(bounds, _buckets(engine, race, rows), scores)
    count = min(SEARCHED * race.wanted, most // 2 + 1)
    filled = np.append(np.flatnonzero(bounds > race.nothing), bounds.argmin())
    listed = filled[_highest(bounds[filled], max(most - count, count) + 1)]
    listed = listed[: 1 + np.count_nonzero(bounds[listed[:-1]] > bounds[listed[-1]])]
    is_searched, found = _flags(listed[:-1][:count]), list[pa.Table]()
    for rows in parts():
        if len(rows := rows.filter(is_searched[_buckets(engine, race, rows)])):
            scored = rows.select(race.keys).append_column("score", [race.scores(rows)])
            found.append(race.best_groups(scored, SEARCHED * count))
    buckets = pa.table({"bucket": listed.astype(np.uint32), "bound": bounds[listed]})
    return {"buckets": buckets} | ({"best": race.best_groups(stack(found), count)} if found else {})


@np.errstate(over="ignore")
def hopefuls(race: Race, sketches: list[Sketch]) -> pa.Table | None:
    """From the sketches of all the runs: the buckets to keep, unless that may be any."""
    if not (all(sketches) and (found := [each["best"] for each in sketches if "best" in each])):
        return None
    best = race.best_groups(stack(found), race.wanted)["score"]
    if len(best) < race.wanted or not LEAST_SCORE < abs(score := best[-1].as_py()) < MOST_SCORE:
        return None
    bounds, floors, least = (
        np.full(BUCKETS, race.nothing),
        race.nothing,
        score - MARGIN * abs(score),
    )
    for each in sketches:
        buckets, own = (limbs.array_of(column) for column in each["buckets"].columns)
        if (floors := race.combine(floors, own[-1])) >= least:
            return None
        race.combine.at(bounds, buckets, own - own[-1] if race.combine is np.add else own)
    return pa.table({"bucket": np.flatnonzero(race.combine(bounds, floors) >= least)})


def keep(
    engine: Engine, race: Race, parts: Iterable[pa.Table], hopeful: pa.Table
) -> Iterable[pa.Table]:
    is_kept = _flags(limbs.array_of(hopeful["bucket"]))
    return filter(len, (rows.filter(is_kept[_buckets(engine, race, rows)]) for rows in parts))


def are_beaten(
    race: Race, rows: pa.Table, is_whole: npt.NDArray[np.bool_]
) -> npt.NDArray[np.bool_]:
    """Says which rows of state cannot be in the top. A row that `is_whole` is all of its group."""
    scores, is_null = race.scores(rows), np.zeros(len(rows), np.bool_)
    if race.function in ("min", "max"):
        is_null = limbs.array_of(rows[f"{race.function}{race.aggregate}"].is_null())
    elif race.function == "sum":
        is_null = integers(rows, f"n{race.aggregate}") == 0
    is_ranked = is_whole & ~is_null & np.isfinite(scores)
    if len(ranked := scores[is_ranked]) < race.wanted:
        return np.zeros(len(rows), np.bool_)
    score = np.partition(ranked, -race.wanted)[-race.wanted]
    least = score - MARGIN * abs(score) if LEAST_SCORE < abs(score) < MOST_SCORE else -np.inf
    return np.asarray(is_ranked & (scores < least) | is_whole & is_null & (not race.nulls_first))


def _buckets(engine: Engine, race: Race, rows: pa.Table) -> Positions:
    """They refine the partitions, so a run's rows meet them nearly in order."""
    return hashed(engine, rows, race.keys, 0, BUCKETS, np.intp)


def _flags(buckets: Positions) -> npt.NDArray[np.bool_]:
    flags = np.zeros(BUCKETS, np.bool_)
    flags[buckets] = True
    return flags


def _highest(scores: Floats, count: int) -> Positions:
    """The best first."""
    count = min(count, len(scores))
    some = np.argpartition(-scores, count - 1)[:count]
    return some[np.argsort(-scores[some])]
