"""Which excerpts a table should have, and with which columns. No operator declares one.

Each column that jobs count or rank gets a part of the budget by its share of those jobs. A guess
from the data stands in for a few jobs more, and is all that a new table has. An excerpt then keeps
another column if the jobs that need it outweigh the rows that its bytes would have bought: a job
that lacks a column is only scanned, but fewer rows make every job's bounds wider.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine, quote
from foresum.model.sql.types import FLOATS, INTEGERS, is_moment, is_numeric
from foresum.model.synopses.excerpt import KEYS, Extremes, Hashing, KeySample, Use
from foresum.model.synopses.synopsis import Choice
from foresum.model.table import Column
from foresum.scan.source import ChunkSource
from foresum.synopses.excerpts import extremes, keys
from foresum.synopses.excerpts.layout import arrange, can_keep
from foresum.synopses.excerpts.needs import serves
from foresum.synopses.samples.packfile import PackFile, encode_pack
from foresum.synopses.samples.weights import names_a_thing

V = TypeVar("V", KeySample, Extremes)

FILL = 0.9
"""Of the budget, as sizes are only estimates."""
PACK_OVERHEAD, LEAST_BUDGET = 3000, 30_000
GUESSED_JOBS, GUESSED_NEEDS = 5, 20
"""How many jobs a guess is worth: of the columns that are counted, and of those beside them."""
LEAST_SHARE, MOST_VIEWS = 0.12, 4
"""A column gets an excerpt if it has this share of the jobs that ask for that kind."""
MOST_COLUMNS = 64
USUAL_NEED, TIME_NEED, DIGITS_NEED = 0.045, 0.7, 0.01
"""The share of jobs that are guessed to need a column; a time; and all of a float's digits."""
GAIN_OF_ROWS = 0.2
"""About the share of jobs that are ready early only with e times as many rows."""
TRIAL_ROWS, USUAL_ROW_BYTES = 40_000, 10
LEAST_KEYS = 1500
"""An id with fewer in its sample has so few values that an exact count of them is cheap."""
MOST_RATE, LAYER_RATIO = 1 / 4, 3
SURVEYED_ROWS, THINNING = 2_000_000, 16
LEAST_EXTREMES = 16
"""For each chunk."""


class Fit(NamedTuple):
    columns: tuple[Column, ...]
    rounded: tuple[str, ...]
    row_bytes: float


def key_samples(
    engine: Engine, source: ChunkSource, choice: Choice, budget: float
) -> list[KeySample]:
    """The most useful first. `budget` is in bytes."""
    if budget < LEAST_BUDGET:
        return []
    uses = [use for use in choice.uses if use.function == "count_distinct"]
    asked, check = Counter(use.column for use in uses), keys.hash_check(engine)
    ids = [c for c in choice.layout.columns if c.type in (*INTEGERS, "VARCHAR", "UUID", "BLOB")]
    ids = sorted(ids, key=lambda c: (-asked[c.name], not names_a_thing(c.name)))[:MOST_COLUMNS]
    census = _census(engine, source, choice, ids)
    guess = {
        c.name: (1.0 if names_a_thing(c.name) else 0.05 if c.type in INTEGERS else 0.1)
        * (0.05 if census[c.name].is_unique else 1.0)
        for c in ids
        if census[c.name].values * min(budget / choice.rows / USUAL_ROW_BYTES, MOST_RATE)
        >= LEAST_KEYS
    }
    shares = _shares(guess, {name: count for name, count in asked.items() if name in guess})
    samples = []
    for name, share in shares.items():
        own, hashing = (
            [use for use in uses if use.column == name],
            Hashing(name, choice.seed, check),
        )
        rate = min(1.0, TRIAL_ROWS / census[name].rows)
        trial = KeySample(hashing, _candidates(choice, own), (math.ceil(rate * KEYS),))
        parts = [keys.draw(engine, source, choice.layout, c, trial)[0] for c in choice.chunks]
        fit = _fit(choice, trial, parts, own, ())
        rows = choice.rows * census[name].filled
        kept = share * FILL * budget / fit.row_bytes
        layers = 1 + max(0, round(math.log(kept / choice.tuning.shallowest_key_rows, LAYER_RATIO)))
        rate = min((kept - layers * PACK_OVERHEAD / fit.row_bytes) / rows, MOST_RATE)
        if rate * census[name].values >= LEAST_KEYS / 2:
            limits = tuple(math.ceil(rate * KEYS / LAYER_RATIO**n) for n in range(layers)[::-1])
            samples.append(KeySample(hashing, fit.columns, limits, fit.rounded))
    return _steady(samples, choice, budget, lambda s: (s.hashing, s.limits[-1]))


def extreme_rows(
    engine: Engine, source: ChunkSource, choice: Choice, budget: float
) -> list[Extremes]:
    """As `key_samples`. The guess is the highest rows of the columns that look like measures."""
    if budget < LEAST_BUDGET:
        return []
    able = {c.name: c for c in choice.layout.columns if can_keep(c)}
    uses = [u for u in choice.uses if u.function != "count_distinct" and u.column in able]
    measures = [n for n, c in able.items() if is_numeric(c.type) and not names_a_thing(n)]
    guess: dict[tuple[str, str], float] = {(name, "max"): 1.0 for name in measures[:MOST_VIEWS]}
    shares = _shares(guess, Counter((use.column, str(use.function)) for use in uses))
    chunk, trials = choice.chunks[0], []
    own = {end: [use for use in uses if (use.column, use.function) == end] for end in shares}
    for name, end in shares:
        columns = tuple(dict.fromkeys([able[name], *_candidates(choice, own[name, end])]))
        rows = min(budget * shares[name, end] / choice.size / 16, TRIAL_ROWS / chunk.size)
        trials.append(Extremes(name, "max" if end == "max" else "min", columns, rows))
    if not trials:
        return []
    parts = [extremes.derive(engine, source, choice.layout, c, trials) for c in choice.chunks]
    views = []
    for (end, share), trial, *layers in zip(shares.items(), trials, *parts, strict=True):
        if found := [rows for each in layers for rows in each or () if len(rows)]:
            fit = _fit(choice, trial, found, own[end], (trial.column,))
            rows = (share * FILL * budget - PACK_OVERHEAD) / fit.row_bytes / choice.size
            views.append(replace(trial, columns=fit.columns, rows_a_byte=rows, rounded=fit.rounded))
    views = [view for view in views if extremes.rows_of(view, chunk) >= LEAST_EXTREMES]
    return _steady(views, choice, budget, lambda v: ((v.column, v.end), v.rows_a_byte))


class _Census(NamedTuple):
    rows: int
    """Of the trial chunks."""
    filled: float
    """The share of them that have a value."""
    values: float
    """About how many the table has."""
    is_unique: bool


def _census(
    engine: Engine, source: ChunkSource, choice: Choice, ids: list[Column]
) -> dict[str, _Census]:
    """From a key sample of the trial chunks. Values met once and twice tell of those not met."""
    lists = ["count(*)"]
    for id in (f"t.{quote(column.name)}" for column in ids):
        lists += [f"count({id})", f"list(hash({id})) FILTER (hash({id}) % {THINNING} = 1)"]
    found = []
    for chunk in choice.chunks:
        with source.open(engine, choice.layout, [chunk], [c.name for c in ids]) as rows:
            sql = f"SELECT {', '.join(lists)} FROM (FROM {rows.sql} LIMIT {SURVEYED_ROWS}) AS t"
            found.append(engine.query(sql, **rows.tables))
    total, census = max(1, sum(table[0][0].as_py() for table in found)), {}
    for i, column in enumerate(ids):
        filled = sum(table[1 + 2 * i][0].as_py() for table in found) / total
        hashes = np.concatenate([t[2 + 2 * i].combine_chunks().flatten() for t in found])
        counts = np.unique(hashes, return_counts=True)[1]
        once, twice = float(np.sum(counts == 1)), float(np.sum(counts == 2))
        unmet = min(once**2 / (2 * twice + 1), once * max(choice.rows / total - 1, 0))
        is_unique = once >= 0.999 * len(counts)
        census[column.name] = _Census(total, filled, THINNING * (len(counts) + unmet), is_unique)
    return census


K = TypeVar("K")


def _shares(guess: dict[K, float], asked: dict[K, int]) -> dict[K, float]:
    """Of the budget, the largest first."""
    weights = {each: GUESSED_JOBS * weight / sum(guess.values()) for each, weight in guess.items()}
    weights |= {each: weights.get(each, 0.0) + jobs for each, jobs in asked.items()}
    best = sorted(weights, key=lambda each: -weights[each])[:MOST_VIEWS]
    best = [each for each in best if weights[each] >= LEAST_SHARE * sum(map(weights.get, best))]  # type: ignore[arg-type]
    return {each: weights[each] / sum(weights[other] for other in best) for each in best}


def _need(column: Column, uses: list[Use]) -> float:
    guess = TIME_NEED if is_moment(column.type) else USUAL_NEED
    return _share(guess, [column.name in use.others for use in uses])


def _share(guess: float, jobs: list[bool]) -> float:
    return (sum(jobs) + GUESSED_NEEDS * guess) / (len(jobs) + GUESSED_NEEDS)


def _candidates(choice: Choice, uses: list[Use]) -> tuple[Column, ...]:
    able = filter(can_keep, choice.layout.columns)
    return tuple(sorted(able, key=lambda column: -_need(column, uses))[:MOST_COLUMNS])


def _fit(
    choice: Choice, trial: V, parts: list[pa.Table], uses: list[Use], must: Collection[str]
) -> Fit:
    """The columns that are worth their bytes, beside those that are more so."""

    def sizes_of(view: V) -> dict[str, int]:
        return PackFile(encode_pack(*arrange(choice.layout, view, parts))).sizes()

    def is_worth(need: float, size: int) -> bool:
        return need >= GAIN_OF_ROWS * math.log1p(max(size, 0) / sum(kept.values()))

    needs = {c.name: _need(c, uses) for c in trial.columns if c.name not in must}
    floats = [c.name for c in trial.columns if c.type in FLOATS and c.name in needs]
    whole, sizes = sizes_of(trial), sizes_of(replace(trial, rounded=tuple(floats)))
    kept: dict[str, int] = {name: size for name, size in sizes.items() if name not in needs}
    for name in sorted(needs, key=lambda name: sizes[name] / needs[name]):
        kept |= {name: sizes[name]} if is_worth(needs[name], sizes[name]) else {}
    rounded = []
    for name in filter(kept.__contains__, floats):
        jobs = [name in use.others and name not in use.compared for use in uses]
        if is_worth(_share(DIGITS_NEED, jobs), whole[name] - sizes[name]):
            kept[name] = whole[name]
        else:
            rounded.append(name)
    columns = tuple(column for column in trial.columns if column.name in kept)
    return Fit(columns, tuple(rounded), sum(kept.values()) / max(sum(map(len, parts)), 1))


def _steady(
    views: list[V], choice: Choice, budget: float, depth: Callable[[V], tuple[object, float]]
) -> list[V]:
    """The present views if they are nearly as good, since a change costs a pass over the table."""
    present = {view: size for view, size in choice.views if views and type(view) is type(views[0])}
    old: dict[object, V] = {depth(view)[0]: view for view in present}
    for view in views:
        subject, rows = depth(view)
        if subject not in old or depth(old[subject])[1] < 0.7 * rows:
            return views
        if any(serves(view, use) and not serves(old[subject], use) for use in choice.uses):
            return views
    is_within = sum(present.values()) <= budget
    return [old[depth(view)[0]] for view in views] if is_within else views
