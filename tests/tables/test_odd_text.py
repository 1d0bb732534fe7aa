"""Files as people and programs save them are read rightly, or refused by their cause."""

import datetime as dt
import gzip
import random
from decimal import Decimal

import pyarrow as pa
import pytest

from foresum.model.errors import ChunkError, TableError
from tests.tables.rig import add, ask, contents, table_of, write
from tests.tables.upgrading import as_of, upgraded

ROWS = [("x", 1), ("y", 2)]
WORDS = [a + b for a in "ghijklmn" for b in "opqrstuv"]


@pytest.mark.parametrize(
    ("text", "skip"),
    [
        ('k,"n\n(EUR)"\r\nx,1\r\ny,2\r\n', 0),
        ("sep=,\nk,n\r\nx,1\r\ny,2\r\n", 0),
        ("\nk,n\r\nx,1\r\ny,2\r\n", 0),
        ("Report\nk,n\r\nx,1\r\ny,2\r\n", 1),
        ("k,n\r\r\nx,1\r\r\ny,2\r\r\n", 0),
        ('"Report\nMarch"\nk,n\nx,1\ny,2\n', 2),
        ('"Acme" report\nk,n\nx,1\ny,2\n', 1),
        ('"k" name,n\nx,1\ny,2\n', 0),
        ("k,n\nx,1,\ny,2,\n", 0),
    ],
)
def test_no_row_is_lost_or_changed(engine, tmp_path, text, skip):
    assert contents(engine, table_of(engine, tmp_path, text, skip=skip)) == ROWS


def test_any_mix_of_line_ends_is_read_rightly(engine, tmp_path):
    dice = random.Random(0)
    for _ in range(60):
        lines = [*dice.choice([[], [""], ["sep=,"]]), "k,n", "x,1", *dice.choice([[], [""]]), "y,2"]
        text = "".join(line + dice.choice(["\n", "\r\n", "\r"]) for line in lines)
        assert contents(engine, table_of(engine, tmp_path, text)) == ROWS, repr(text)


@pytest.mark.parametrize(
    ("text", "reader", "cause"),
    [
        ("k,a,b\nx,900,\ny,1,200,\n", {}, "line 3: it has 4 fields"),
        ("day,v,note\nJan 5, 2026,5,\nJan 6, 2026,6,\n", {}, "may be one value"),
        ("price,v,note\n$1,200,5,\n($12,300.50),6,\n", {}, "may be one value"),
        ("price,v,note\nUSD 1,200,5,\n1,300 EUR,6,\n", {}, "may be one value"),
        ("k;price, net\nx;1,50\ny;2,25\n", {}, "`separator`"),
        ("x;1,50\ny;2,25\n", {"header": False}, "`separator`"),
        ("k;n\nx;1.500\n", {"types": {"n": "DECIMAL(9,2)"}}, "may part thousands"),
        ("k,n\nx,33.33\ny,33.33\nz,33.33\nTotal,100.00\n", {}, "row of totals"),
        ("k,n\nx,1\ny,2\nTotal ,3\n", {}, "row of totals"),
        ("k,n\nx,1\ny,2\nTotal,3\nz,4\nTotal,4\nGrand Total,7\n", {}, "row of totals"),
        ("d\n02/02/24\n", {"types": {"d": "DATE"}, "date_format": "%d/%m/%Y"}, "02/02/24"),
        ('k,l\nx,"[1, 0.4]"\n', {"types": {"l": "BIGINT[]"}}, r"0\.4"),
        ("DE,Germany\nFR,France\nIT,Italy\n", {}, "written as the rows are"),
        ("".join(f"{w}x,{w}y\n" for w in WORDS) + "gox,z\nz,goy\n", {}, "is found below it"),
        (2 * ("k,n\n" + 60 * "x,1\n"), {}, "header comes again"),
        (2 * ("\ufeff,k,n\n" + 60 * "0,x,1\n"), {}, "header comes again"),
        (2 * (",k,n\n" + 60 * "0,x,1\n"), {"header": True}, "header comes again"),
        ("Ann,ann@example.com\nBob,bob@example.com\n", {}, "looks like a value"),
    ],
)
def test_csv_that_is_in_doubt_is_refused(engine, tmp_path, text, reader, cause):
    with pytest.raises(TableError, match=cause):
        table_of(engine, tmp_path, text, **reader)


@pytest.mark.parametrize(
    "header", ["code,name", "Code,Name", "ISO,Country", "ID,name", "CC,COUNTRY"]
)
def test_ordinary_text_needs_no_option(engine, tmp_path, header):
    table = table_of(engine, tmp_path, f"{header}\nDE,Germany\nFR,France\n")
    assert contents(engine, table) == [("DE", "Germany"), ("FR", "France")]


@pytest.mark.xfail(reason="its bytes are also those of a file that has a header", strict=True)
def test_a_lone_file_of_plain_words_keeps_its_first_row(engine, tmp_path):
    assert len(contents(engine, table_of(engine, tmp_path, "Ann,Paris\nBob,Rome\n"))) == 2


def test_tabs_part_a_tsv_file_whose_lines_all_have_a_comma(engine, tmp_path):
    table = table_of(engine, tmp_path, "city, state\tn\nAustin, TX\t1\n", suffix="tsv")
    assert contents(engine, table) == [("Austin, TX", 1)]


@pytest.mark.parametrize(
    ("text", "types", "cause"),
    [
        ('{"x":0.4}', {"x": "BIGINT"}, "has a fraction"),
        ('{"x":[1,0.4]}', {"x": "BIGINT[]"}, "has a fraction"),
        ('[\n{"x":1},\n', {}, "has no end"),
    ],
)
def test_json_that_would_be_changed_is_refused(engine, tmp_path, text, types, cause):
    with pytest.raises(TableError, match=cause):
        table_of(engine, tmp_path, gzip.compress(text.encode()), suffix="json.gz", types=types)


@pytest.mark.parametrize(
    ("texts", "types", "values"),
    [
        (['{"x":{"/a/{}":41,"b":{},"c":"{}"}}'], {}, [{"/a/{}": 41, "b": "{}", "c": "{}"}]),
        (['{"x":""}', '{"x":5}'], {}, [None, 5]),
        (['{"x":3.0}'], {"x": "BIGINT"}, [3]),
        (['{"x":12345678901234567.88}'], {"x": "DECIMAL(38,2)"}, [Decimal("12345678901234567.88")]),
    ],
)
def test_odd_json_is_read_as_written(engine, tmp_path, texts, types, values):
    table = table_of(engine, tmp_path, *texts, suffix="jsonl", types=types)
    assert [row[0] for row in contents(engine, table)] == values


def test_parquet_text_keeps_its_offset_and_a_nested_time_is_utc(engine, tmp_path):
    columns = {"text": ["1970-01-01T00:00:00-05:00"], "s": [{"t": dt.datetime(1970, 1, 1)}]}
    types = {"text": "TIMESTAMPTZ", "s": "STRUCT(t TIMESTAMPTZ)"}
    table = add(engine, write(tmp_path / "a.parquet", columns), types=types)
    engine.use_time_zone("Asia/Tokyo")
    assert ask(engine, table, "SELECT epoch(text), epoch(s.t) FROM t") == [(5 * 3600, 0)]
    engine.use_time_zone("UTC")


@pytest.mark.parametrize(
    ("value", "kind", "cause"),
    [
        ("2024-03-01 23:30:00", "TIMESTAMPTZ", "must have an offset"),
        ("0.4", "BIGINT", "would round"),
        ([0.4], "BIGINT[]", "would round"),
    ],
)
def test_a_parquet_value_must_fit_its_stated_type(engine, tmp_path, value, kind, cause):
    table = add(engine, write(tmp_path / "a.parquet", {"x": [value]}), types={"x": kind})
    with pytest.raises(ChunkError, match=cause):
        contents(engine, table)


def test_a_decimal_of_many_places_is_not_rounded_to_a_double(engine, tmp_path):
    def beside_a_double(text):
        write(tmp_path / "b.parquet", {"x": pa.array([Decimal(text)], pa.decimal128(38, 18))})
        return contents(engine, add(engine, tmp_path))

    write(tmp_path / "a.parquet", {"x": [0.5]})
    assert beside_a_double("1234.1") == [(0.5,), (1234.1,)]
    with pytest.raises(TableError, match="would round"):
        beside_a_double("900719925474099.01")


def test_durations_of_two_units_are_not_mixed(engine, tmp_path):
    for name, count, unit in ("a", 5, "ns"), ("b", 6, "ns"), ("c", 5, "us"):
        write(tmp_path / f"{name}.parquet", {"x": pa.array([count], pa.duration(unit))})
    assert contents(engine, add(engine, tmp_path / "[ab].parquet")) == [(5,), (6,)]
    with pytest.raises(TableError, match=r"in ns in .* and in us in"):
        add(engine, tmp_path)


def test_text_that_the_last_release_inspected_is_inspected_again(engine, tmp_path):
    table = table_of(engine, tmp_path, "k,n\nx,1\n")
    assert upgraded(engine, as_of(1, table, columns=())).layout == table.layout
