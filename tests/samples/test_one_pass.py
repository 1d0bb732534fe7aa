"""A build reads each chunk once, and its samples do not depend on how well it guessed."""

from collections import Counter

import pytest

from foresum import native
from foresum.engine import quote
from foresum.scan import decode, pieces
from foresum.scan.source import ChunkSource
from foresum.synopses import lifecycle
from foresum.synopses.lifecycle import Wanted
from foresum.synopses.local import build_here
from foresum.synopses.samples import Sizes, build, candidates
from tests.samples.lab import SALES, down_to
from tests.samples.oracle import weight_sql

SIZES = Sizes(budget=0.05, shallowest_rows=2000, pack_rows=20_000)
PLAIN = SALES.replace("hash(n) AS order_id", "(hash(n) >> 1)::BIGINT AS order_id")
ROWS, FILES = 60_000, 24


@pytest.fixture(autouse=True)
def compiled():
    native.wait()


@pytest.fixture
def opened(monkeypatch):
    """How often each chunk's file is opened, by the decoder or by DuckDB."""
    counts, decoded, streamed = Counter(), decode.open_chunk, ChunkSource.open

    def by_decoder(source, layout, chunk, *rest, **named):
        counts[chunk.id] += 1
        return decoded(source, layout, chunk, *rest, **named)

    def by_duckdb(source, engine, layout, chunks, *rest, **named):
        counts.update(chunk.id for chunk in chunks)
        return streamed(source, engine, layout, chunks, *rest, **named)

    monkeypatch.setattr(decode, "open_chunk", by_decoder)
    monkeypatch.setattr(ChunkSource, "open", by_duckdb)
    return counts


def build_all(lab, previous=None):
    source = ChunkSource(lab.data)
    return build_here(lab.engine, source, lab.survey(), 1, lab.store, SIZES, previous, Wanted(1))


@pytest.mark.parametrize("to", ["parquet", "csv"])
def test_a_first_build_and_a_refresh_read_all_but_a_few_chunks_once(lab, opened, to):
    lab.fill(FILES, PLAIN, ROWS, to)
    first = build_all(lab)
    assert first.has_rollups and first.recipe
    assert len(opened) == FILES
    assert sum(count > 1 for count in opened.values()) <= lifecycle.LEAST_PILOT + build.TRIAL_CHUNKS
    opened.clear()
    lab.write(FILES, PLAIN, ROWS, to)
    assert build_all(lab, first).recipe == first.recipe
    assert opened == {FILES: 1}


@pytest.mark.parametrize("place", [1, 2], ids=["odd", "even"])
@pytest.mark.parametrize(
    "odd",
    [
        PLAIN.replace("1e4", "1e7"),
        PLAIN.replace("1e4 /", "if(n % 20000 = 7, 'nan'::DOUBLE, 1e4) /"),
        PLAIN.replace("'rare'", "'new'"),
        PLAIN.replace("% 500 = 0", "% 2 = 0"),
    ],
    ids=["a heavy chunk", "NaN", "a new value", "a burst of flags"],
)
def test_the_samples_are_those_of_a_second_reading(lab, monkeypatch, odd, place):
    """The pilot takes every other chunk, so it sees the odd one out in only one of the places."""
    for number in range(8):
        lab.write(number, odd if number == place else PLAIN, ROWS)
    guessed = lab.build(sizes=SIZES)
    members = [lab.members(down_to(guessed, sample)) for sample in ("rank", "estimate")]
    monkeypatch.setattr(build, "guess", lambda *_: None)
    plain = lab.build(sizes=SIZES)
    assert guessed == plain
    assert members == [lab.members(down_to(plain, sample)) for sample in ("rank", "estimate")]


@pytest.mark.parametrize("margin", [0.3, 0.7, 0.9])
def test_a_guess_that_falls_short_costs_only_time(lab, monkeypatch, margin):
    lab.fill(6, PLAIN, ROWS)
    usual = lab.build(sizes=SIZES)
    monkeypatch.setattr(candidates, "MARGIN", margin)
    assert lab.build(sizes=SIZES).packs == usual.packs


KINDS = """n, (n % 7 - 3)::TINYINT AS tiny, if(n % 5 = 0, NULL, n * 3)::UINTEGER AS holey,
    (n % 90 * 1000)::INTEGER AS sparse, ((n - 9000) / 7)::DECIMAL(12, 3) AS cash,
    CASE n WHEN 5 THEN 'nan' WHEN 70000 THEN '-inf' ELSE 1e4 / (n + 1) END::DOUBLE AS wild,
    (n / 3)::FLOAT AS single, n % 100 = 0 AS flag, NULL::DOUBLE AS nothing,
    to_timestamp(n) AS zoned, make_timestamp_ns(n) AS fine, DATE '2020-01-01' + n::INT // 999 AS d,
    ['', 'é', 'a', NULL][1 + (n % 500 > 0)::INT + n % 3] AS few, md5(n::VARCHAR) AS many,
    'v' || n // 200 AS creeping"""


@pytest.mark.parametrize("by_decoder", [True, False])
def test_summaries_and_weights_over_many_pieces_are_what_sql_gives(lab, monkeypatch, by_decoder):
    table = lab.fill(1, KINDS, 300_000)
    monkeypatch.setattr(pieces, "_streamed" if by_decoder else "MOST_CELLS", 0)
    synopsis = lab.build(sizes=SIZES)
    for i, column in enumerate(table.layout.columns):
        x, is_float = quote(column.name), column.type in ("FLOAT", "DOUBLE")
        ordered, finite = (f"if({test}({x}), {x}, NULL)" for test in ("NOT isnan", "isfinite"))
        ordered, finite = (ordered, finite) if is_float else (x, x)
        terms = {
            "min": f"min({ordered})",
            "max": f"max({ordered})",
            "nulls": f"countif({x} ISNULL)",
        }
        terms |= {"mass": f"coalesce(sum(abs({finite}::DOUBLE)), 0)", "nan": f"bool_or(isnan({x}))"}
        for stem, sql in terms.items():
            if (name := f"{stem}{i}") in synopsis.summaries.column_names:
                ((truth,),) = lab.over_table(f"SELECT ({sql})::VARCHAR FROM s")
                found = lab.engine.query(f"SELECT {name}::VARCHAR FROM s", s=synopsis.summaries)
                found, truth = found[0][0].as_py(), (truth or "false") if stem == "nan" else truth
                assert found == truth or float(found) == pytest.approx(float(truth)), name
    row = synopsis.summaries.to_pylist()[0]
    counted = lab.over_table("SELECT few, count(*) FROM s WHERE few NOTNULL GROUP BY 1 ORDER BY 1")
    assert list(zip(row["values12"], row["counts12"], strict=True)) == counted
    assert (row["values3"], row["values14"]) == (list(range(0, 90_000, 1000)), None)
    ratio = f"_weight / {weight_sql(synopsis.recipe)}"
    ((least, most),) = lab.over_packs(
        down_to(synopsis), f"SELECT min({ratio}), max({ratio}) FROM s"
    )
    assert 1 <= least <= most <= 1.125
    assert 5 in lab.members(down_to(synopsis, depth=0))


def test_readers_begin_again_if_the_decoder_declines_halfway(lab):
    lab.fill(1, "if(n = 250000, 1::UBIGINT << 63, n::UBIGINT) AS n", 300_000)
    synopsis = lab.build(sizes=Sizes(budget=0.3))
    assert synopsis.summaries["rows"].to_pylist() == [300_000]
    assert synopsis.summaries["max0"].to_pylist() == [2**63]
    members = lab.members(down_to(synopsis))
    assert len(set(members)) == len(members) > 1000
