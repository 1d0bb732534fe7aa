"""Rollups that are made together, or from each other, are those that scans would give."""

from itertools import pairwise

import numpy as np
import pyarrow as pa
import pytest

from foresum import native
from foresum.fold.state import read_limbs
from foresum.scan.decode import file
from foresum.synopses.reading import read_chunk
from foresum.synopses.rollups import building, cube
from foresum.synopses.rollups.ordering import sort_keys
from foresum.synopses.samples.calls import Reading
from tests.rollups.rig import COLUMNS, MEASURES, Rig


def canonical(state):
    stems = {name.partition(":")[0] for name in state.column_names if ":" in name}
    columns = {name: state[name].to_pylist() for name in state.column_names if ":" not in name}
    for stem in stems:
        limbs = read_limbs(state, stem).items()
        columns[stem] = sum(limb.astype(object) << 32 * (p + 40) for p, limb in limbs).tolist()
    is_implied = {"n": columns["_rows"], "u": [0] * len(state), "d": [0] * len(state)}
    return {name: repr(own) for name, own in columns.items() if own != is_implied.get(name[0])}


@pytest.mark.parametrize("has_room", [True, False])
def test_a_family_of_rollups_matches_a_scan_of_each(tmp_path, monkeypatch, has_room):
    native.wait()
    rig = Rig(tmp_path, monkeypatch, chunks=1)
    rows, path = f"SELECT {COLUMNS} FROM range(20000) r(n)", rig.data / "000.parquet"
    rig.engine.execute(f"COPY ({rows}) TO '{path}' (ROW_GROUP_SIZE 6000)")
    layout, (chunk,) = rig.survey().layout, rig.table.chunks
    rollups = [
        rig.rollup("colour", "ts", 86_400),
        rig.rollup("shop colour paid", "ts", 3600, MEASURES[:2]),
        rig.rollup("", measures=MEASURES[3:]),
        rig.rollup("shop colour", "zoned", 3600, MEASURES[5:]),
        rig.rollup("discount colour", measures=[]),
    ]
    expected = building.roll_up(rig.engine, rig.source, layout, chunk, rollups)
    monkeypatch.setattr(file, "BATCH_ROWS", 1)
    if has_room:
        monkeypatch.setattr(building, "roll_up", lambda *_: pytest.fail("it fell back on a scan"))
    else:
        monkeypatch.setattr(cube, "MOST_BYTES", 0)
    reading = Reading(views={str(n): rollup for n, rollup in enumerate(rollups)})
    _, made = read_chunk(rig.engine, rig.source, layout, chunk, reading, tmp_path / "unused")
    assert [canonical(rows) for (rows,) in made.values()] == list(map(canonical, expected))


@pytest.mark.parametrize("wide_keys", [0, 5, 9])
def test_keys_sort_as_in_arrow_however_many_bits_they_need(wide_keys):
    draw = np.random.default_rng(1)
    columns = [
        pa.array(draw.choice(["b", "", "a", None], 900)),
        pa.array(draw.integers(-128, 128, 900).astype(np.int8)),
        pa.array(draw.random(900) < 0.5),
        *(pa.array(draw.integers(-(2**63), 2**63, 900)) for _ in range(wide_keys)),
    ]
    rows = pa.table(columns, list(map(str, range(len(columns))))).take(draw.integers(0, 900, 2000))
    order, ranks = sort_keys([rows[0].dictionary_encode(), *rows.columns[1:]])
    expected = rows.sort_by([(name, "ascending") for name in rows.column_names]).to_pylist()
    assert rows.take(order).to_pylist() == expected
    assert list(np.diff(ranks) > 0) == [a != b for a, b in pairwise(expected)]
