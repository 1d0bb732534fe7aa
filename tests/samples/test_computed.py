"""The ranges of JSON fields and lengths hold every value that DuckDB computes."""

import random

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from foresum import native
from foresum.bench.calibration import Bench, misses_too_often
from foresum.bench.calibration_cases import SUITES
from foresum.engine import Engine
from foresum.model.table import Column, Layout
from foresum.sql import read_expressions
from foresum.sql.pruning.infer import Inference
from foresum.sql.pruning.summary import Summaries
from foresum.synopses.samples.json_numbers import KIND, MOST_KEYS, JsonNumbers
from foresum.tables import ends

NUMBERS = ["0", "-0.0", "7", "-12.5", "1e3", "2.5E-2", "-4e+5", '"33"', '"-1.5e2"', "null"]
ODD = [
    "true",
    "NaN",
    "nan",
    "-Infinity",
    "1e400",
    "1e-400",
    "9" * 40,
    '"0x1F"',
    '" 900"',
    '"1_000"',
]
ODD += ['""', '"5e"', "[800]", '{"a":600}', '"\\u0039"', '"x\\":99,\\"a\\":"', "12abc", '"+700"']
KEYS = ['"a"', '"b"', '"A"', '"a" ', '"b\\\\"', '"\\u0061"']
FIELDS = [
    "t.j ->> 'a'",
    "json_extract(t.j, 'a')",
    "t.j ->> '$.b.a'",
    "json_extract(t.j, 'b') ->> 'a'",
]


def span_of(engine, texts, sql):
    (numbers := JsonNumbers()).add(pa.array(texts))
    summaries = pa.table({"rows": [len(texts)], "numbers0": pa.array([numbers.finish()], KIND)})
    known = Summaries(Layout("parquet", (Column("j", "VARCHAR"),)), summaries)
    inference = Inference(known, None, {}, {})
    with np.errstate(all="ignore"):
        span = inference.value(read_expressions(engine, [sql])[0], inference.all_rows)
    return span.low[0], span.high[0]


def test_a_fields_range_holds_whatever_duckdb_casts():
    engine, chance, closed = Engine(), random.Random(1), 0

    def value(depth):
        if depth and chance.random() < 0.2:
            return record(depth - 1)
        return chance.choice(ODD if chance.random() < 0.06 else NUMBERS)

    def record(depth=1):
        keys = chance.choices(KEYS, [10, 10, 3, 2, 0.2, 0.2], k=chance.randrange(4))
        return (
            "{" + ", ".join(f"{key}:{chance.choice(['', ' '])}{value(depth)}" for key in keys) + "}"
        )

    for _ in range(400):
        texts = [record() for _ in range(4)]
        sql = f"TRY_CAST({chance.choice(FIELDS)} AS {chance.choice(['INTEGER', 'DOUBLE'])})"
        low, high = span_of(engine, texts, sql)
        query = f"SELECT {sql}::DOUBLE FROM t WHERE json_valid(j)"
        for found in engine.query(query, t=pa.table({"j": texts}))[0].drop_null().to_pylist():
            assert low <= found <= high or (np.isnan(found) and high == np.inf), (texts, sql)
            closed += np.isfinite(high - low)
    assert closed > 100


@pytest.mark.parametrize(
    "sql",
    [
        "t.j ->> 'a'",
        "CAST((t.j ->> 'b') ->> 'a' AS INTEGER)",
        "CAST(t.j ->> '$.c[0]' AS INTEGER)",
        "CAST(t.j ->> 'c' AS INTEGER)",
    ],
)
def test_text_and_what_lies_in_a_string_or_a_list_have_no_range(sql):
    texts = ['{"a": 1, "b": "{\\"a\\": 50}", "c": [60]}']
    assert span_of(Engine(), texts, sql) == (-np.inf, np.inf)


def test_too_many_keys_leave_all_unknown():
    (numbers := JsonNumbers()).add(pa.array([f'{{"k{n}": 1}}' for n in range(MOST_KEYS + 1)]))
    assert numbers.finish() is None


@pytest.mark.parametrize("kind", [pa.string(), pa.large_binary(), pa.int32(), pa.float64()])
def test_the_ends_of_runs_are_arrows(kind):
    native.wait()
    chance, sizes = np.random.default_rng(3), np.array([1, 3000, 2500])
    values = pa.array(chance.integers(-(10**9), 10**9, sizes.sum() + 5))
    if not pa.types.is_primitive(kind):
        stems = pa.array(["", "shared prefix \u00e9", "shared prefix z"]).take(
            pc.bit_wise_and(values, 1)
        )
        values = pc.binary_join_element_wise(stems, pc.divide(values, 10**7).cast("string"), "")
    values = values.cast(kind)[5:]
    places = ends.places_of_ends(values, sizes)
    for start, size, own in zip(sizes.cumsum() - sizes, sizes, places, strict=True):
        assert values.take(own).to_pylist() == [
            *pc.min_max(values.slice(start, size)).as_py().values()
        ]


def test_bounds_of_computed_numbers_hold_and_are_ready_early(tmp_path):
    SUITES["computed"].write(tmp_path)
    names = "a field with vast rare numbers", "one long list", "tags that go together"
    trials = list(Bench("computed", tmp_path, names).trials(0, ["warm"]))
    assert len(trials) == 3 and all(trial.ready and trial.ready.scanned < 0.5 for trial in trials)
    assert not misses_too_often([trial.first for trial in trials])
    assert not misses_too_often([trial.ready for trial in trials])
