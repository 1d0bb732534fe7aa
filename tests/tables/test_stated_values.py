"""A stated type changes no value in silence, at any depth."""

from decimal import Decimal

import pytest

from foresum.model.errors import ChunkError, TableError
from tests.tables.rig import add, ask, contents, table_of, write

LOCAL, OFFSET = "1970-01-01T10:00:00", "1970-01-01T10:00:00-05:00"


@pytest.mark.parametrize(
    ("suffix", "text", "kind"),
    [
        ("jsonl", f'{{"x":{{"t":"{LOCAL}"}}}}', "STRUCT(t TIMESTAMPTZ)"),
        ("jsonl", f'{{"x":{{"t":["{LOCAL}"]}}}}', "MAP(VARCHAR, TIMESTAMPTZ[])"),
        ("jsonl", f'{{"x":["{OFFSET}"]}}', "TIMESTAMP[]"),
        ("jsonl", '{"x":["01-03-26"]}', "DATE[]"),
        ("csv", f"x\n[{LOCAL}]\n", "TIMESTAMPTZ[]"),
        ("jsonl", '{"x":9007199254740993.0}', "BIGINT"),
        ("jsonl", '{"x":[9007199254740993.4]}', "BIGINT[]"),
    ],
)
def test_text_that_its_type_would_change_is_refused(engine, tmp_path, suffix, text, kind):
    with pytest.raises(TableError, match=r"stated to be|more digits"):
        table_of(engine, tmp_path, text, suffix=suffix, types={"x": kind})


def test_nested_times_that_fit_are_read(engine, tmp_path):
    text = f'{{"x":{{"At":"{OFFSET}","date":["{LOCAL}","{LOCAL}Z",null]}}}}\n{{"x":null}}'
    types = {"x": 'STRUCT("At" TIMESTAMPTZ, date TIMESTAMP[])'}
    table = table_of(engine, tmp_path, text, suffix="jsonl", types=types)
    found = ask(engine, table, "SELECT epoch(x.at), epoch(x.date[2]) FROM t")
    assert found == [(15 * 3600, 10 * 3600), (None, None)]


@pytest.mark.parametrize(("text", "kind"), [(OFFSET, "TIMESTAMP"), ("01-03-26", "DATE")])
def test_parquet_text_keeps_to_a_type_with_no_zone(engine, tmp_path, text, kind):
    table = add(engine, write(tmp_path / "a.parquet", {"x": [text]}), types={"x": kind})
    with pytest.raises(ChunkError, match="year first"):
        contents(engine, table)


def test_a_large_json_number_is_refused_only_if_no_double_is_it(engine, tmp_path):
    table = table_of(engine, tmp_path, '{"x":9500000000000002.0}', suffix="jsonl")
    assert contents(engine, table) == [(9500000000000002.0,)]
    with pytest.raises(TableError, match="more digits"):
        table_of(engine, tmp_path, '{"x":9007199254740993.4}', suffix="jsonl")


@pytest.mark.parametrize("kind", ["DOUBLE", "DECIMAL(9,3)"])
def test_only_another_point_settles_what_a_point_means(engine, tmp_path, kind):
    with pytest.raises(TableError, match="may part thousands"):
        table_of(engine, tmp_path, "k;x\na;1.125\n", "k;x\nb;900\n", types={"x": kind})
    table = table_of(engine, tmp_path, "k;x\na;1.125\n", "k;x\nb;0.5\n", types={"x": kind})
    assert contents(engine, table) == [("a", Decimal("1.125")), ("b", 0.5)]


@pytest.mark.parametrize(("part", "total"), [("0.33", "1.00"), ("33", "100")])
def test_a_small_total_of_rounded_values_is_refused(engine, tmp_path, part, total):
    with pytest.raises(TableError, match="row of totals"):
        table_of(engine, tmp_path, f"k,n\na,{part}\nb,{part}\nc,{part}\nTotal,{total}\n")
