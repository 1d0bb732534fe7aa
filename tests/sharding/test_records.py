"""Rows come out of their blocks as they went in, whatever the widths, nulls and texts."""

import numpy as np
import pyarrow as pa
import pytest

from foresum.engine import Engine
from foresum.model.table import Column
from foresum.scan.decode import Texts, from_arrow
from foresum.synopses.shards.building import records, writer


def random_rows(draw, count):
    def holed(values):
        return pa.array(values, mask=draw.random(count) < draw.choice([0, 0, 0.4, 1]))

    columns = {}
    for width in 0, 1, 7, 14, 15, 33, 56, 57, 64:
        low = int(draw.integers(-(2**63), 2**63 - 2**width, endpoint=True)) >> draw.choice([0, 55])
        low = min(int(low), 2**63 - 2**width)
        columns[f"n{width}"] = holed(draw.integers(low, low + 2**width, count))
    columns["float"] = holed(draw.choice([-0.0, 1.5, np.inf, np.nan, -1e-310], count))
    columns["few"] = holed(draw.choice(["", "é", "x" * 300], count))
    columns["many"] = holed(draw.integers(0, 10**6, count).astype(str))
    return pa.table(columns | {"_chunk": np.full(count, 7), "_spread": draw.random(count) < 0.1})


@pytest.mark.parametrize("slots", [1, 3, 40])
@pytest.mark.parametrize("seed", range(4))
def test_joined_parts_give_back_each_slots_rows(seed, slots):
    draw, engine = np.random.default_rng(seed), Engine()
    parts, dealt = [b""] * slots, []
    for counts in [900, 0, 333], [1], [60, 60]:
        pieces = [(draw.integers(0, slots + 1, n, np.uint32), random_rows(draw, n)) for n in counts]
        names = pieces[0][1].column_names
        texts = {names.index(name): Texts() for name in ("few", "many")}
        vectors = [
            (own, [from_arrow(column, texts.get(n)) for n, column in enumerate(rows.columns)])
            for own, rows in pieces
        ]
        for slot, part in records.pack(vectors, texts, slots):
            parts[slot] += part
        dealt += pieces
    kinds = {"float": "DOUBLE", "few": "VARCHAR", "many": "VARCHAR"}
    columns = [Column(name, kinds.get(name, "BIGINT")) for name in names[:-2]]
    for slot, part in enumerate(parts):
        expected = pa.concat_tables(rows.filter(own == slot) for own, rows in dealt)
        taken = writer.from_parts(engine, columns, [memoryview(part)])
        assert repr(taken.to_pylist()) == repr(expected.to_pylist())
    assert writer.from_parts(engine, columns, []).shape == (0, len(names))
