"""Small chunks that are read together get just what each would get alone."""

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.model import shortcuts
from foresum.model.codec import ChunkSet
from foresum.model.plan import Aggregate
from foresum.model.synopses.excerpt import KEYS, Extremes, Hashing, KeySample
from foresum.model.synopses.rollup import WHOLE, Rollup
from foresum.model.synopses.synopsis import Recipe
from foresum.scan.source import ChunkSource
from foresum.synopses import bundles, kinds
from foresum.synopses.excerpts.keys import hash_check
from foresum.synopses.reading import draw_chunk, read_chunk
from foresum.synopses.samples.calls import Reading
from foresum.synopses.samples.draw import profile, profiles

MESSY = """if(n % 7 = 0 AND n > 1500, 1, hash(n) % 900)::BIGINT AS user_id,
    ['nan', '-inf', '2.5', NULL, '-1', '.2'][(hash(n) % (1 + n // 700 % 6) + 1)::INT]::DOUBLE AS x,
    (hash(n, 2) % 1000 / 100)::DECIMAL(9, 2) AS price, n % 300 * 7 - 900 AS few, n % 40 AS dense,
    if(n = 777, repeat('z', 500), ['a', 'é', NULL][n % 3 + 1]) AS kind, 'v' || n AS texts,
    TIMESTAMP '2024-01-01' + n * INTERVAL 1 MINUTE AS ts, n % 5 = 0 AS flag,
    if(n > 2500, n, NULL)::INTEGER AS late"""
NESTED = MESSY + ", {'a': x, 'b': late} AS s, [n] AS l, INTERVAL (n) DAY AS i, hash(n) AS wide"
RECIPE = Recipe(1, {"price": 4.0}, {"rank": [0.05], "estimate": [0.2]}, {"kind": {"é": 2.0}})


def views_of(lab):
    c = {column.name: column for column in lab.table.layout.columns}
    measures = (
        Aggregate("avg", 't."price"', c["price"].type, "DOUBLE"),
        Aggregate("max", 't."x"', "DOUBLE", "DOUBLE"),
    )
    hashing = Hashing("user_id", 5, hash_check(lab.engine))
    return {
        "hourly": Rollup((c["kind"], c["flag"]), (c["ts"],), "ts", 3600, measures),
        "total": Rollup((), (c["ts"],), "", WHOLE, measures),
        "users": KeySample(hashing, (c["kind"],), (KEYS // 4, KEYS - 1)),
        **{
            f"{end}{name}": Extremes(name, end, (c[name], c["kind"]), rate)
            for end in ("min", "max")
            for name, rate in (("x", 0.01), ("price", 0.001), ("late", 0.001), ("few", 1))
        },
    }


@pytest.mark.parametrize("without", ["", "kernel"])
@pytest.mark.parametrize(
    ("columns", "to"), [(MESSY, "parquet"), (NESTED, "parquet"), (MESSY, "csv")]
)
def test_a_bundle_gives_what_its_chunks_do(lab, tmp_path, monkeypatch, columns, to, without):
    monkeypatch.setattr(shortcuts, "_TURNED_OFF", {without})
    table = lab.fill(7, columns, rows=700, to=to)
    at, chunks = (lab.engine, ChunkSource(lab.data), table.layout), table.chunks
    reading = Reading(
        True, replace(RECIPE, rates={"rank": [0.1], "estimate": [0.3]}), views_of(lab)
    )
    found, views = bundles.read(*at, chunks, reading, tmp_path / "kept")
    alone = [read_chunk(*at, chunk, reading, tmp_path / "unused") for chunk in chunks]

    summaries = pa.concat_tables(each.summary for each, _ in alone)
    assert found.summaries.schema == summaries.schema
    for name in summaries.column_names:
        ours, theirs = found.summaries[name].to_pylist(), summaries[name].to_pylist()
        assert ours == pytest.approx(theirs) if "mass" in name else str(ours) == str(theirs), name
    for name, view in reading.views.items():
        assert found.counts[name] == [each.counts[name] for each, _ in alone]
        for layer, rows in enumerate(views[name]):
            theirs = kinds.pack_of(table.layout, view, [own[name][layer] for _, own in alone])
            assert kinds.pack_of(table.layout, view, [rows]) == theirs, name

    drawn = [draw_chunk(*at, chunk, RECIPE, None) for chunk in chunks]
    for kept in ({}, {tmp_path / "kept": ChunkSet([1, 2, 5])}, {tmp_path / "gone": ChunkSet([1])}):
        ours = bundles.draw(*at, chunks, RECIPE, kept)
        assert str(ours.sort_by("_chunk").to_pylist()) == str(pa.concat_tables(drawn).to_pylist())
        assert profiles(ours, RECIPE, chunks) == [profile(rows, RECIPE) for rows in drawn]
