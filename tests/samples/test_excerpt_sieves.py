"""Key samples and extremes that are taken from pieces hold the rows that SQL would pick."""

import pytest

from foresum import native
from foresum.model.synopses.excerpt import EDGE, KEY, KEYS, Extremes, Hashing, KeySample
from foresum.model.synopses.synopsis import Pack
from foresum.model.tuning import RollupTuning
from foresum.scan import pieces
from foresum.scan.source import ChunkSource
from foresum.synopses import lifecycle
from foresum.synopses.excerpts import extremes, keys

COLUMNS = """n, if(n % 7 = 0, NULL, hash(n) % 90000)::INTEGER AS id, 'u' || hash(n) % 70000 AS name,
    least(n % 1000, 900) AS capped, (hash(n) % 99999 / 7 - 5000)::DECIMAL(12, 2) AS cash,
    CASE n % 40000 WHEN 5 THEN 'nan' WHEN 6 THEN '-inf' ELSE sin(n) END::DOUBLE AS wild,
    if(n % 9000 = 0, n, 'nan'::FLOAT)::FLOAT AS mostly_nan, if(n % 90000 = 1, n, NULL) AS sparse,
    NULL::INTEGER AS nothing, n % 50000 = 0 AS flag, to_timestamp(n) AS rising"""


@pytest.fixture(params=["decoded", "streamed"])
def reading(lab, monkeypatch, request):
    native.wait()
    monkeypatch.setattr(pieces, "_streamed" if request.param == "decoded" else "MOST_CELLS", 0)
    table = lab.fill(1, COLUMNS, 300_000)
    return lab.engine, ChunkSource(lab.data), table.layout, table.chunks[0]


def test_extremes(lab, reading):
    (n, *columns), rate = reading[2].columns, 49.5 / reading[3].size
    views = [Extremes(c.name, end, (n, c), rate) for c in columns for end in ("min", "max")]
    for view, (rows,) in zip(views, extremes.derive(*reading, views), strict=True):
        x, sign = view.column, ">" if view.end == "max" else "<"
        edge = f"(SELECT {view.end}({x}, 51)[51] FROM s)"
        is_beyond = f"{x} NOTNULL AND ({x} {sign} {edge}) IS NOT FALSE"
        truth = lab.over_table(f"SELECT n, {edge}::VARCHAR FROM s WHERE {is_beyond} ORDER BY n")
        found = lab.engine.query(f'SELECT n, "{EDGE}"::VARCHAR FROM rows', rows=rows)
        assert list(zip(*found.to_pydict().values(), strict=True)) == truth, view


@pytest.mark.parametrize("column", ["id", "name"])
def test_key_samples(lab, reading, column):
    hashing = Hashing(column, 3, keys.hash_check(lab.engine))
    sample = KeySample(hashing, reading[2].columns[:1], (KEYS // 50,))
    (rows,) = keys.draw(*reading, sample)
    keyed = keys.keyed_sql(lab.engine, hashing, "s", KEYS // 50)
    truth = lab.over_table(f'SELECT n, "{KEY}" FROM {keyed} ORDER BY n')
    assert list(zip(rows["n"].to_pylist(), rows[KEY].to_pylist(), strict=True)) == truth != []


def test_a_key_sample_over_its_budget_sheds_layers():
    sample, tuning = KeySample(Hashing("id", 1, 0), (), (1, 3, 9)), RollupTuning()
    packs = [Pack("", "k", layer, None, 0, size, ()) for layer, size in enumerate([10, 20, 60])]
    for room, limits in (95, [(1, 3, 9)]), (80, [(1, 3)]), (20, [(1,)]), (5, []):
        kept = lifecycle._within_budget({"k": sample}, packs, room / tuning.key_budget, tuning)
        assert [view.limits for view in kept.values()] == limits
