"""Which shards a table should have. No operator declares them.

All is chosen from a sample of the rows and from recent jobs. A guess from the columns stands in for
a few jobs more, and is all that a new table has. The sample is written as a segment, to learn what
each column costs. Columns are then dropped, those first that lose the fewest jobs for their bytes,
until the rest fit. Whatever the table has now stays, unless the new choice is a good deal better.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from math import ceil, log2, prod, sqrt
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.sql.types import is_moment, is_numeric
from foresum.model.synopses.shards import SPREAD, Design, Sharding, Span
from foresum.model.synopses.synopsis import Choice
from foresum.model.table import Column
from foresum.scan.decode import Texts, Unsupported, from_arrow
from foresum.scan.source import ChunkSource
from foresum.synopses.samples.packfile import PackFile, conformed
from foresum.synopses.samples.weights import names_a_thing
from foresum.synopses.shards import dealing, segments
from foresum.synopses.shards.building import thin_choice, writer
from foresum.synopses.shards.building.calls import Chosen, Lesson
from foresum.synopses.shards.building.spans import new_name
from foresum.synopses.shards.building.upkeep import SAMPLE_ROWS, STRETCH

MOST_COLUMNS, MOST_HEAVY = 48, 256
"""Each heavy key adds a row of state to every group of a distinct count, so there are few."""
HALF_LIFE = 300
"""A job counts half as much as one that came so many jobs later."""
ROLLED_WEIGHT = 0.05
"""A job that rollups served counts for this much, as they may not always serve it."""
GUESSED_JOBS = 5
"""The guesses from the columns are worth so many jobs that rollups missed."""
USUAL_NEED, TIME_NEED, RARE_NEED = 0.1, 0.7, 0.02
"""These shares of jobs are guessed to need a column, the main time, and a unique id."""
LEAST_KEYS, LEAST_REPEATS = 16, 1.15
"""A key has so many values for each shard. One that is guessed has so many rows for each value."""
GUESSED_KEYS, AMPLE_KEYS = 500, 250_000
"""A guessed key has so many values for each shard, unless each has fewer rows than that. Shards of
a few large keys would be poor samples. The second number in all will do for any table, as the
sample shows only a tenth of the values of a skewed id that has millions."""
TEXT_APPEAL, NUMBER_APPEAL = 0.1, 0.03
"""If a column is not named like an id, each of its values counts for this much in a guess."""
HEAVY_SHARE, HEAVY_RATIO, HEAVY_SIGHTINGS = 1 / 256, 8, 4
"""A heavy key has this share of a shard's rows, so many times the rows of an average key, and so
many rows in the sample."""
MOST_GROWTH = 4
"""A table is dealt afresh once its shards have so many times their planned rows."""
REKEYING_JOBS, REKEYING_RATIO = 6, 3
"""Or once so many jobs have counted another id, and so many times as many as counted its key."""
LEAST_GAIN, LEAST_SHIFT, LEAST_JOBS = 0.03, 0.4, 10
"""Spans are made again for columns that would serve this share more of the jobs, or if the shares
that filter by each column have moved so far in all. There must be so many jobs' worth of evidence.
"""
NOISE = 5
"""Two samples of n jobs from the same traffic seldom differ by more than this over √n."""
DENSITY = 0.8
"""A whole segment is hoped to take this share of the bytes a row that the sample does. To err so is
cheap, as a column is dropped without reading any file."""
USUAL_OVERRUN, OLD_SHARE = 0.04, 0.25
"""Columns are ordered for shedding as if at least this share of the bytes had to go. This share of
what jobs read is taken to be of any age, and the rest to be the newest chunks."""
SCAN_WEIGHT = 3
"""To scan all of a table's files counts as losing so many jobs, as most read only a window."""
_BY_ORDER = re.compile(r" ([<>]=?|BETWEEN) ")


class _Job(NamedTuple):
    weight: float
    columns: frozenset[str]
    filtered: frozenset[str]
    ranged: frozenset[str]
    share: float
    """It read this share of the table's chunks."""


class _Id(NamedTuple):
    """What the sample shows of a column that could be the key."""

    marks: np.ndarray
    sightings: np.ndarray
    values: float
    """The whole table has about so many distinct ones."""
    repeats: float
    """It has about so many rows for each."""
    recurs: bool
    """Whether its values come back far apart in the table, as users do and orders do not."""


def choose(
    engine: Engine,
    source: ChunkSource,
    choice: Choice,
    lesson: Lesson,
    packs: Sequence[bytes | memoryview],
    scratch: Path,
) -> Chosen | None:
    """`packs` are those of the lesson's sample. A trial segment is written at `scratch`."""
    jobs = _weighed(lesson)
    if not (columns := _storable(choice, jobs)):
        return None
    shallow = packs[: len(packs) - lesson.deeper]
    rows = _sample(engine, source, choice, lesson.rate, shallow, [c.name for c in columns])
    columns = [column for column in columns if _fits(rows[column.name])]
    if not (len(rows) and columns):
        return None
    ids = {c: _survey(rows, c.name, choice.rows) for c in columns if c.type in dealing.KEY_TYPES}
    sharding = _sharding(choice, ids, lesson.present.sharding if lesson.present else None)
    if lesson.deeper and sharding.key and sharding != (lesson.present and lesson.present.sharding):
        key = _resurveyed(ids[sharding.key], engine, choice, lesson, packs, sharding.key.name)
        sharding = replace(sharding, heavy=_heavy(key, sharding.bits))
    if lesson.joined:
        joined = {
            c: _as_thin_key(id, len(rows)) for c, id in ids.items() if c.name in lesson.joined
        }
        trial = Sharding("", None, 0), Span("", ChunkSet(), tuple(columns))
        thin = thin_choice.choose_thin(
            choice, sharding, joined, _row_bytes(rows, *trial, ids, scratch)
        )
        return Chosen(sharding, Design(), tuple(thin))
    needs = {column.name: _guessed_need(column, ids.get(column)) for column in columns}
    if times := [column.name for column in columns if is_moment(column.type)]:
        needs[max(times, key=lambda name: name in (choice.ranged or ()))] = TIME_NEED
    order = _order(columns, needs, sharding.key, jobs)
    sizes = _row_bytes(rows, sharding, Span("", ChunkSet(), tuple(columns), order), ids, scratch)
    fixed = {"_chunk", *([sharding.key.name] if sharding.key else [])}
    old = lesson.present.design if lesson.present and lesson.present.sharding == sharding else None
    had = fixed.union(column.name for column in (old.columns if old else ()) if column in columns)
    scale = lesson.row_bytes / sum(map(sizes.__getitem__, had)) if old else 0
    sizes = {name: size * (scale or DENSITY) for name, size in sizes.items()}
    room = STRETCH * lesson.room / choice.rows
    kept = _pick(sizes, fixed, room if scale else room / STRETCH, jobs, needs)
    if old:
        is_due = _is_gain(_served(jobs, kept) - _served(jobs, had), jobs)
        if not is_due and sum(map(sizes.__getitem__, had)) <= room:
            kept = had
        order = order if _has_shifted(old.order, order, kept, jobs) else old.order
    if not (stored := tuple(column for column in columns if column.name in kept)):
        return None
    order = {name: share for name, share in order.items() if name in kept}
    ranged = tuple(column.name for column in stored if _is_ranged(column, jobs))
    total = sum(map(sizes.__getitem__, kept))
    over = max(total - room / STRETCH, USUAL_OVERRUN * total)
    losses = {name: _scanned(name, sizes[name], over, jobs, needs) for name in sorted(kept - fixed)}
    names = sorted(losses, key=losses.__getitem__)[:-1]
    if old and kept == had and (before := [name for name, _ in old.spare if name in kept]):
        spared = SCAN_WEIGHT * (losses[before[0]] - min(losses.values()))
        names = names if _is_gain(spared, jobs) else before
    spare = tuple((name, sizes[name] / (1 if scale else DENSITY)) for name in names)
    return Chosen(sharding, Design(stored, order, sum(map(sizes.__getitem__, kept)), ranged, spare))


def _scanned(
    name: str, size: float, over: float, jobs: list[_Job], needs: dict[str, float]
) -> float:
    """Gives the tables' worth of files that jobs would scan if a column freed `over` bytes a row.

    A wide column leaves only the very oldest chunks, which few jobs' windows reach.
    """
    shed = min(over / size, 1)
    found = GUESSED_JOBS * needs[name] * OLD_SHARE * shed
    for job in jobs:
        if name in job.columns:
            found += job.weight * max(job.share + shed - 1, OLD_SHARE * job.share * shed)
    return found * max(over / size, 1)


def _is_gain(gain: float, jobs: list[_Job]) -> bool:
    return gain > LEAST_GAIN * max(sum(job.weight for job in jobs), 4 * LEAST_JOBS)


def _weighed(lesson: Lesson) -> list[_Job]:
    """A job that pruned most chunks counts in full, as in a shard only the order prunes for it."""
    return [
        _Job(
            max(each.unrolled, ROLLED_WEIGHT) * 0.5 ** (age / HALF_LIFE),
            frozenset(each.columns),
            frozenset(name for name, _ in each.conditions),
            frozenset(name for name, sql in each.conditions if _BY_ORDER.search(sql)),
            each.share,
        )
        for age, each in enumerate(reversed(lesson.footprints))
    ]


def _storable(choice: Choice, jobs: list[_Job]) -> list[Column]:
    """Of very many, it takes those that jobs use, then ids and times, and then the smallest."""
    layout, uses = choice.layout, Counter(name for job in jobs for name in job.columns)

    def rank(column: Column) -> tuple[int, bool, float]:
        is_usual = names_a_thing(column.name) or is_moment(column.type)
        return -uses[column.name], not is_usual, layout.share([column.name])

    able = [column for column in layout.columns if segments.can_store(column.type)]
    able = [column for column in able if column.name.lower() not in ("_chunk", SPREAD)]
    best = set(sorted(able, key=rank)[:MOST_COLUMNS])
    return [column for column in able if column in best]


def _sample(
    engine: Engine,
    source: ChunkSource,
    choice: Choice,
    rate: float,
    packs: Sequence[bytes | memoryview],
    names: list[str],
) -> pa.Table:
    """Gives rows that were all about as likely to be drawn. With no packs, it reads some chunks."""
    if not packs:
        with source.open(engine, choice.layout, choice.chunks, names) as all_rows:
            sql = f"FROM {all_rows.sql} USING SAMPLE reservoir({SAMPLE_ROWS} ROWS) REPEATABLE (1)"
            return engine.query(sql, **all_rows.tables)
    files = (PackFile(conformed(engine, choice.layout, data)) for data in packs)
    wanted = [*names, "_chunk", "_weight"]
    rows = pa.concat_tables(file.read(wanted, keep_dictionaries=False) for file in files)
    chances = np.minimum(1, rate * rows["_weight"].to_numpy().astype(np.float64))
    is_kept = np.random.default_rng(choice.seed).random(len(rows)) * chances < rate
    return rows.filter(is_kept).sort_by("_chunk")


def _fits(values: pa.ChunkedArray) -> bool:
    with suppress(Unsupported):
        return bool(from_arrow(values, Texts()))
    return False


def _survey(sample: pa.Table, name: str, table_rows: int) -> _Id:
    """The values that were met once and twice tell of those that were not met."""
    rows = sample.select([name, "_chunk"]).drop_null()
    hashed, chunks = dealing.hashes(rows[0].combine_chunks()), rows[1].to_numpy().astype(np.int64)
    distinct, first, numbers, sightings = np.unique(hashed, True, True, True)
    once, twice = (int(np.count_nonzero(sightings == times)) for times in (1, 2))
    share = min(len(sample) / table_rows, 1 - 1e-9)
    values = len(distinct) + once**2 / max(2 * max(twice - 1, 0) + once * share / (1 - share), 1e-9)
    repeats, gaps = len(hashed) / share / max(values, 1), np.abs(chunks - chunks[first[numbers]])
    recurs = repeats >= LEAST_REPEATS and 4 * gaps.sum() >= (len(rows) - len(first)) * chunks.std()
    return _Id(dealing.marks(distinct), sightings, values, repeats, bool(recurs))


def _resurveyed(
    id: _Id,
    engine: Engine,
    choice: Choice,
    lesson: Lesson,
    packs: Sequence[bytes | memoryview],
    name: str,
) -> _Id:
    """Counts sightings in all the packs. Each counts for less, as chance gives more of them."""
    marks, shares, rate = list[np.ndarray](), list[np.ndarray](), lesson.deeper_rate
    for data in packs:
        file = PackFile(conformed(engine, choice.layout, data))
        rows = file.read([name, "_weight"], keep_dictionaries=False).drop_null()
        marks.append(dealing.marks(dealing.hashes(rows[0].combine_chunks())))
        shares.append(rate / np.minimum(1, rate * rows[1].to_numpy().astype(np.float64)))
    distinct, numbers = np.unique(np.concatenate(marks), return_inverse=True)
    sightings = np.bincount(numbers, np.concatenate(shares)) * (lesson.rate / rate) ** 0.5
    return id._replace(marks=distinct, sightings=sightings)


def _sharding(choice: Choice, ids: dict[Column, _Id], present: Sharding | None) -> Sharding:
    tuning = choice.tuning
    count = max(choice.rows / tuning.shard_rows, tuning.least_shards, 1)
    bits = min(ceil(log2(count)), dealing.MOST_BITS)
    counted = Counter(use.column for use in choice.uses if use.function == "count_distinct")

    def guess(column: Column) -> float:
        id, is_text = ids[column], column.type == "VARCHAR"
        is_id = names_a_thing(column.name)
        score = id.values * (1 if is_id else TEXT_APPEAL if is_text else NUMBER_APPEAL)
        least = min(GUESSED_KEYS << bits, choice.rows / GUESSED_KEYS, AMPLE_KEYS)
        least = max(least, LEAST_KEYS << bits)
        is_able = id.repeats >= LEAST_REPEATS and column.name not in (choice.ranged or ())
        return score if is_able and (id.values if is_text else score) >= least else 0.0

    def appeal(column: Column) -> tuple[int, bool, float]:
        return counted[column.name], ids[column].recurs, guess(column)

    able = [column for column, id in ids.items() if id.values >= LEAST_KEYS << bits]
    able = [column for column in able if counted[column.name] or guess(column)]
    key = max(able, key=appeal, default=None)
    if present and (present.key is None or present.key in ids):
        old, new = (counted[each.name] if each else 0 for each in (present.key, key))
        is_rekeyed = new >= max(REKEYING_JOBS, REKEYING_RATIO * old)
        is_outgrown = bits > present.bits and count > MOST_GROWTH * present.count
        if not (is_rekeyed or is_outgrown):
            return present
    return Sharding(new_name(), key, bits, _heavy(ids[key], bits) if key else b"")


def _heavy(id: _Id, bits: int) -> bytes:
    share = max(HEAVY_SHARE / (1 << bits), HEAVY_RATIO / max(id.values, 1))
    most = np.argsort(-id.sightings, kind="stable")[:MOST_HEAVY]
    most = most[id.sightings[most] >= max(HEAVY_SIGHTINGS, share * id.sightings.sum())]
    return bytes(np.unique(id.marks[most]))


def _as_thin_key(id: _Id, sampled: int) -> thin_choice.Id:
    heavy = _heavy(id, dealing.MOST_BITS)
    light = id.sightings[~np.isin(id.marks, np.frombuffer(heavy, np.uint32))].sum()
    return thin_choice.Id(id.values, heavy, 1 - float(light) / sampled)


def _guessed_need(column: Column, id: _Id | None) -> float:
    is_label = column.type == "VARCHAR" or names_a_thing(column.name)
    return RARE_NEED if id and is_label and id.repeats < LEAST_REPEATS else USUAL_NEED


def _is_measure(column: Column) -> bool:
    return is_numeric(column.type) and not names_a_thing(column.name)


def _is_ranged(column: Column, jobs: list[_Job]) -> bool:
    votes = [column.name in job.ranged for job in jobs if column.name in job.filtered]
    return 2 * sum(votes) + _is_measure(column) > len(votes)


def _order(
    columns: list[Column], needs: dict[str, float], key: Column | None, jobs: list[_Job]
) -> dict[str, float]:
    """Gives the share of jobs that filter by each column."""
    weights = defaultdict[str, float](float)
    for column in columns:
        guess = RARE_NEED if _is_measure(column) or column == key else needs[column.name]
        weights[column.name] = GUESSED_JOBS * guess
    for job in jobs:
        for name in job.filtered:
            weights[name] += job.weight
    total = GUESSED_JOBS + sum(job.weight for job in jobs)
    return {column.name: round(weights[column.name] / total, 3) for column in columns}


def _has_shifted(
    old: dict[str, float], new: dict[str, float], names: Collection[str], jobs: list[_Job]
) -> bool:
    shift = sum(abs(old.get(name, 0.0) - new.get(name, 0.0)) for name in names)
    evidence = sum(job.weight for job in jobs)
    return evidence >= LEAST_JOBS and shift > max(LEAST_SHIFT, NOISE / sqrt(evidence))


def _row_bytes(
    rows: pa.Table, sharding: Sharding, span: Span, ids: dict[Column, _Id], scratch: Path
) -> dict[str, float]:
    """Gives what each column adds to a stored row. Keys repeat more in a shard than in a sample."""
    try:
        writer.write(scratch, sharding, span, rows.append_column(SPREAD, [[False] * len(rows)]))
        stored = segments.Segment(scratch).sizes
        sizes = {name: max(size, 1) / len(rows) for name, size in stored.items()}
    finally:
        scratch.unlink(missing_ok=True)
    if key := sharding.key:
        code = min(sizes[key.name], log2(ids[key].values / sharding.count + 2) / 8)
        sizes[key.name] = code + (sizes[key.name] - code) * min(1, 2 / (ids[key].repeats or 1))
    return sizes


def _served(jobs: list[_Job], names: set[str]) -> float:
    return sum(job.weight for job in jobs if job.columns <= names)


def _pick(
    sizes: dict[str, float], fixed: set[str], room: float, jobs: list[_Job], needs: dict[str, float]
) -> set[str]:
    """Gives the columns to store, or none if only the `fixed` ones would fit.

    An id that never repeats is large and seldom used, so it is stored only once a job has used it.
    """
    used = fixed.union(*(job.columns for job in jobs))
    kept = {name for name in sizes if name in used or needs[name] > RARE_NEED}
    spare = _least_useful(set(kept), sizes, fixed, jobs, needs)
    while sum(map(sizes.__getitem__, kept)) > room:
        if (name := next(spare, None)) is None:
            return set()
        kept.remove(name)
    return kept


def _least_useful(
    kept: set[str],
    sizes: dict[str, float],
    fixed: set[str],
    jobs: list[_Job],
    needs: dict[str, float],
) -> Iterator[str]:
    """Gives in turn the column that loses the fewest jobs for its bytes, until one is left."""

    def worth(names: set[str]) -> float:
        guessed = prod(1 - needs[name] for name in sizes.keys() - names)
        return _served(jobs, names) + GUESSED_JOBS * guessed

    while len(kept - fixed) > 1:
        jobs, now = [job for job in jobs if job.columns <= kept], worth(kept)
        yield (
            name := min(sorted(kept - fixed), key=lambda n: (now - worth(kept - {n})) / sizes[n])
        )
        kept = kept - {name}
