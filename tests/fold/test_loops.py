"""The compiled loops and compact keys give what the plain ways do."""

import numpy as np
import pyarrow as pa
import pytest

from foresum.engine import Engine
from foresum.fold import loops, numbering, texts
from foresum.fold.compact import compact
from foresum.fold.cutting import arrange, places
from foresum.fold.numbering import number_rows
from foresum.fold.state import stack


def table(seed, rows=3000):
    random = np.random.default_rng(seed)

    def some(values, kind=None, nulls=0.0):
        chosen = [values[n] for n in random.integers(len(values), size=rows)]
        return pa.array(chosen, kind, mask=random.random(rows) < nulls)

    return pa.table(
        {
            "tiny": some([-128, -1, 0, 127], pa.int8()),
            "short": some([-(2**15), 0, 256 << seed], pa.int32(), nulls=0.1),
            "long": some([-(2**63), -1, 0, 2**32, 2**63 - 1]),
            "unsigned": some([0, 2**63, 2**64 - 1], pa.uint64()),
            "flag": some([True, False], nulls=0.1),
            "text": some(["", *(f"t{n * seed}" for n in range(100))], nulls=0.1),
            "id": some(["", "é" * 300, *(f"u{n}" for n in range(5000))]),
            "day": some([0, 1, 19_000 + seed], pa.date32(), nulls=0.1),
            "moment": some([0, 10**15 * seed], pa.timestamp("us", "UTC")),
        }
    )[7:]


KEYS = [
    ["tiny"],
    ["long"],
    ["tiny", "flag"],
    ["short", "text"],
    ["tiny", "id"],
    table(1).column_names,
]


@pytest.fixture(params=[1, 10**9], ids=["compiled", "numpy"])
def _either_way(request, monkeypatch):
    monkeypatch.setattr(loops, "LEAST_ROWS", request.param)


@pytest.mark.usefixtures("_either_way")
@pytest.mark.parametrize("keys", KEYS)
def test_rows_are_cut_and_numbered_by_their_keys_however_those_are_encoded(keys):
    plain = [table(seed) for seed in (1, 2, 3, 4, 5)]
    rows = stack([*(compact(part, part.column_names) for part in plain[:4]), plain[4]])
    whole, engine = pa.concat_tables(plain), Engine()
    assert pa.types.is_dictionary(rows["text"].type) and rows.cast(whole.schema) == whole

    at = places(engine, rows, keys, 0, 16)
    assert at.tolist() == places(engine, whole, keys, 0, 16).tolist()
    arranged, ends = arrange(rows, at, 16)
    assert arranged.cast(whole.schema) == whole.take(np.argsort(at, kind="stable"))

    tuples = list(zip(*(arranged[key].to_pylist() for key in keys), strict=True))
    for stretches in (), ends:
        chosen, numbers = number_rows(arranged.select(keys).columns, stretches)
        assert len(chosen) == len(set(tuples))
        assert [tuples[row] for row in chosen[numbers]] == tuples


@pytest.mark.usefixtures("_either_way")
@pytest.mark.parametrize("keys", KEYS)
def test_rows_that_come_in_runs_are_numbered_as_any_others(keys, monkeypatch):
    parts = [table(seed).take(np.arange(400).repeat(8)) for seed in (1, 2, 1)]
    rows = stack([compact(part, part.column_names) for part in parts]).select(keys)
    met, number = [], numbering._number
    monkeypatch.setattr(numbering, "_number", lambda k, e: met.append(len(k[0])) or number(k, e))
    for some, ends in (rows, ()), arrange(rows, places(Engine(), rows, keys, 0, 16), 16):
        chosen, numbers = number_rows(some.columns, ends)
        tuples = list(zip(*some.to_pydict().values(), strict=True))
        assert len(chosen) == len(set(tuples))
        assert [tuples[row] for row in chosen[numbers]] == tuples
    assert min(met) < len(rows) / 2


def test_texts_whose_hashes_collide_stay_apart(monkeypatch):
    monkeypatch.setattr(texts, "_WEIGHTS", np.ones(256, np.int64))
    chosen, numbers = number_rows([pa.chunked_array([["ab", "ba", "", None] * 1000])])
    assert len(chosen) == 4 == len(set(numbers[:4]))


def test_coded_floats_that_are_all_null_are_one_group():
    key = pa.chunked_array([pa.array([None] * 3, pa.float64()).dictionary_encode()])
    chosen, numbers = number_rows([key])
    assert (len(chosen), numbers.tolist()) == (1, [0, 0, 0])
