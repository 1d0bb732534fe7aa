"""Files that were read as other values with no word: now read rightly, refused, or named."""

import datetime as dt
import json
import random

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.client.uploading import rows_of
from foresum.coordinator.upgrade.reassembly import keeps_samples
from foresum.model.errors import TableError
from foresum.tables import amending, partitions
from tests.tables.rig import add, ask, contents, table_of, write
from tests.tables.upgrading import upgraded

LATE = "2026-12-31 23:59:59.999999900"


def note(table):
    return dict(table.layout.notes).get("", "")


def test_bare_separators_among_other_rows_are_rows_of_nulls(engine, tmp_path):
    (tmp_path / "a.csv").write_bytes(b"k,x,y\r\na,1,\r\n,,\r\nb,2,3\r\n,,\r\n")
    assert contents(engine, add(engine, tmp_path / "a.csv"))[2:] == [(None, None, None)] * 2


@pytest.mark.parametrize("end", ["\n", "\r\n"])
def test_empty_rows_below_a_spreadsheets_last_are_refused_unless_stated(engine, tmp_path, end):
    (path := tmp_path / "a.csv").write_text("k,x,y\na,1,\nb,2,3\n,,\n,,\n", newline=end)
    with pytest.raises(TableError, match=r"ends in 2 rows of only separators.*`all_rows`"):
        add(engine, path)
    table = add(engine, path, all_rows=True)
    assert (len(contents(engine, table)), note(table)) == (4, "")


@pytest.mark.parametrize(
    ("texts", "suffix", "told"),
    [
        (["k,x\na,1\n,\n,\n"], "csv", "0.csv has rows of only separators"),
        (["k,x\na,\n,1\n"], "csv", ""),
        (["Ann,Paris\nBob,Rome\n"], "csv", "its first line may be a row"),
        (["name,city\nBob,Rome\n"], "csv", ""),
        (['{"x":1}\n', '{"x":null}\n'], "jsonl", ""),
    ],
)
def test_bytes_with_two_meanings_are_named(engine, tmp_path, texts, suffix, told):
    found = note(table_of(engine, tmp_path, *texts, suffix=suffix))
    assert told in found and bool(told) == bool(found)


@pytest.mark.parametrize(("end", "named"), [("", 1), (",\n", 3)])
def test_a_note_follows_the_files_that_a_table_gains(engine, tmp_path, end, named):
    table = table_of(engine, tmp_path, "k,x\na,1\n", "k,x\na,1\n,\n", "k,x\na,2\n")
    before = amending.extract(table, [])
    (tmp_path / "2.csv").unlink()
    (tmp_path / "3.csv").write_text("k,x\na,3\n" + end)
    found = note(amending.splice(table, before, add(engine, tmp_path, before)))
    assert "1.csv has rows of only" in note(table) and f"{named}.csv has rows of only" in found


@pytest.mark.parametrize(
    "numbers", [[f"1772407800.{n:07}" for n in range(100)], ["1234567890123.4567"]]
)
@pytest.mark.parametrize("row", ['{"x": %s}\n', '{"x": {"y": [1.5, %s]}}\n'])
def test_json_numbers_of_17_digits_are_not_rounded(engine, tmp_path, numbers, row):
    with pytest.raises(TableError, match="more digits than a DOUBLE keeps"):
        table_of(engine, tmp_path, "".join(row % n for n in numbers), suffix="jsonl")


@pytest.mark.parametrize("printed", [repr, "{:.17g}".format, "{:.16e}".format])
def test_json_numbers_that_were_printed_from_doubles_are_read(engine, tmp_path, printed):
    dice = random.Random(1)
    numbers = sorted(dice.random() * 10 ** dice.randrange(-6, 12) for _ in range(500))
    lines = (f'{{"x": {printed(n)}, "id": "a:1234567890123.4567"}}\n' for n in numbers)
    table = table_of(engine, tmp_path, "".join(lines), suffix="jsonl")
    assert [x for (x,) in ask(engine, table, "SELECT x FROM t ORDER BY x")] == numbers


@pytest.mark.parametrize(
    ("kind", "bad", "good", "value"),
    [
        ("DOUBLE[]", "[1.5, $20]", "[1.5, NULL]", [1.5, None]),
        ("DATE[]", "[2026-02-30]", "[2026-02-01]", [dt.date(2026, 2, 1)]),
        ("STRUCT(n INTEGER)", "{n: 2x}", "{n: 2}", {"n": 2}),
        ("VARCHAR[]", json.dumps(["café"]), '["café"]', ["café"]),
        ("VARCHAR[]", json.dumps(["a\nb"]), json.dumps(["a\\nb"]), ["a\\nb"]),
    ],
)
def test_each_item_must_fit_a_stated_type(engine, tmp_path, kind, bad, good, value):
    def table(text):
        return table_of(
            engine, tmp_path, 'k,a\n1,"' + text.replace('"', '""') + '"\n', types={"a": kind}
        )

    assert contents(engine, table(good)) == [(1, value)]
    with pytest.raises(TableError, match="a is stated to be"):
        table(bad)


@pytest.mark.parametrize(
    ("values", "kind", "text"),
    [
        (pa.array([999_700], pa.timestamp("us", "UTC")), "TIMESTAMP_S", "1970-01-01 00:00:00"),
        (pa.array([999_700], pa.timestamp("us", "UTC")), "TIMESTAMP_MS", "1970-01-01 00:00:00.999"),
        (pa.array([-1], pa.timestamp("ns", "UTC")), "TIMESTAMP_S", "1969-12-31 23:59:59"),
        (pa.array([LATE]), "TIMESTAMP_S", LATE[:19]),
        (pa.array([86_399_999_999_900], "time64[ns]"), "TIME", "23:59:59.999999"),
    ],
)
def test_a_parquet_time_is_cut_to_its_stated_unit(engine, tmp_path, values, kind, text):
    table = add(engine, write(tmp_path / "a.parquet", {"a": values}), types={"a": kind})
    assert ask(engine, table, "SELECT a::VARCHAR FROM t") == [(text,)]
    if "min0" in table.summaries.column_names:
        least = engine.query("SELECT min0::VARCHAR FROM s", s=table.summaries)[0][0].as_py()
        assert least in (text, None)


@pytest.mark.parametrize("kind", ["DATE", "TIMESTAMP", "TIMESTAMP_MS"])
def test_so_is_a_time_in_text(engine, tmp_path, kind):
    form = "%Y-%m-%d %H:%M:%S.%n"
    table = table_of(engine, tmp_path, f"k,a\n1,{LATE}\n", types={"a": kind}, date_format=form)
    assert ask(engine, table, "SELECT year(a) FROM t") == [(2026,)]
    (path := tmp_path / "a.jsonl").write_text(json.dumps({"a": {"t": LATE}}))
    table = add(engine, path, types={"a": f"STRUCT(t {kind})"})
    assert ask(engine, table, "SELECT year(a.t) FROM t") == [(2026,)]


def test_parquet_text_in_a_zone_with_a_shared_name_is_refused(engine, tmp_path):
    path = write(tmp_path / "a.parquet", {"a": ["2026-07-01 10:00:00 BST"]})
    with pytest.raises(TableError, match="must have an offset"):
        contents(engine, add(engine, path, types={"a": "TIMESTAMPTZ"}))


def test_an_upload_heeds_a_units_multiplier_and_any_iterable():
    noon = dt.datetime(2026, 3, 1, 12)
    quarters = np.array([noon], "M8[s]").astype("M8[900s]")
    for column in (
        quarters,
        list(quarters),
        iter([noon.date(), noon]),
        {1: noon.date(), 2: noon}.values(),
    ):
        assert rows_of({"x": column})["x"][-1].as_py() == noon


def test_an_old_table_learns_that_flinks_folder_is_of_nulls(engine, tmp_path, monkeypatch):
    for name in "7", partitions.FLINK_NULL:
        write(tmp_path / f"k={name}/a.parquet", {"x": [1]})
    with monkeypatch.context() as patch:
        patch.setattr(partitions, "FLINK_NULL", "unknown then")
        old = add(engine, tmp_path)
    table = upgraded(engine, old)
    assert ask(engine, table, "SELECT count(k), count(*) FROM t") == [(1, 2)]
    assert not keeps_samples(old, table)


def test_an_old_table_learns_which_maps_repeat_a_key(engine, tmp_path):
    for n, entries in enumerate([[("k", 1)], [("k", 10), ("k", 20)]]):
        write(tmp_path / f"{n}.parquet", {"m": pa.array([entries], pa.map_("string", "int64"))})
    old = add(engine, tmp_path)
    layout = replace(old.layout, shapes=(old.layout.shapes[0],))
    old = replace(old, layout=layout, chunks=[replace(c, shape=0) for c in old.chunks])
    table = upgraded(engine, old)
    assert ask(engine, table, "SELECT sum(m['k']) FROM t") == [(21,)]
    assert not keeps_samples(old, table)
