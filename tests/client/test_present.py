import datetime
import io
import json
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from foresum.client import present
from foresum.model.arrow.export import Exporter, distinct


@pytest.mark.parametrize(
    ("value", "low", "high", "shown"),
    [
        (1000, 985, 1012, "± 1.5%"),
        (1000, 999.99, 1000.01, "± 0.1%"),
        (-1000, -1020.1, -990, "± 2.1%"),
        (Decimal(5), Decimal(5), Decimal(5), "± 0"),
        (0.0, -0.25, 0.5, "-0.25 to 0.5"),
        (7, 5, None, "≥ 5"),
        (7, None, 9, "≤ 9"),
        (7, 7, None, "or more"),
        (7, None, None, "± ?"),
        (None, 0, 3, "0 to 3"),
        ("2026-11-02", "2026-11-01", "2026-11-02", "2026-11-01 to 2026-11-02"),
    ],
)
def test_a_margin_is_never_narrower_than_the_bounds(value, low, high, shown):
    assert present.margin(value, low, high) == shown


def test_keys_are_shown_as_they_are_and_exact_values_in_full():
    assert present.text(12345, is_measure=False) == "12345"
    assert present.text(12345.678901, rounded=False) == "12,345.678901"
    assert present.text(12345.678901) == "12,346"


def test_control_characters_are_spelt_out():
    assert present.harmless("é\x1b[2J\x9b\r\u202e") == r"é\x1b[2J\x9b\r\u202e"


def test_markup_in_a_key_or_a_name_is_text_in_a_notebook(manifest):
    estimate = manifest(names=["<i>", "spend"])
    cells = estimate.answer.cells.set_column(0, "v0", pa.array(["<script>", "b"]))
    page = present.as_html(estimate, cells)
    assert "&lt;script&gt;" in page
    assert "<script>" not in page
    assert "<i>" not in page


def test_a_ready_answer_says_what_it_covers_and_what_it_leaves_out(manifest):
    answer = replace(manifest().answer, ready=True, omitted=12_000)
    page = present.as_html(manifest(answer=answer, stale=("t <may> be stale",)), answer.cells)
    assert "READY covers 1 of 2 rows" in page
    assert "cut at 2 rows: 12,000 more" in page
    assert page.count("<tr style=") == 1
    assert "t &lt;may&gt; be stale" in page
    assert present.notes(manifest(answer=replace(answer, headline=[0, 1], omitted=0)), 2) == []


ODD = pa.table(
    {
        "big": pa.array([Decimal(10**30 + 1), None], pa.decimal128(38, 0)),
        "float": [float("nan"), float("-inf")],
        "list": [[1, 2], None],
        "day": [datetime.date(2026, 11, 1), None],
        "text": ['a,"b"\n', ""],
    }
)


def export(format, *pieces):
    exporter = Exporter(format)
    return b"".join([*map(exporter.add, map(exporter.prepare, pieces)), exporter.finish()])


def test_json_loses_no_digit_and_tells_nan_from_null():
    assert json.loads(export("json", ODD[:0], ODD[:1], ODD[1:])) == [
        {"big": 10**30 + 1, "float": "NaN", "list": [1, 2], "day": "2026-11-01", "text": 'a,"b"\n'},
        {"big": None, "float": "-Infinity", "list": None, "day": None, "text": ""},
    ]
    assert json.loads(export("json", ODD[:0])) == []


def test_json_written_in_bulk_reads_back_the_same():
    rows = pa.table(
        {
            'k"ey': ["é", None, ""],
            "slash": ["\\", "a", "b"],
            "x": [1e300, 0.1, None],
            "n": [-(2**63), 0, None],
            "ok": [True, None, False],
        }
    )
    assert (
        json.loads(export("json", pa.concat_tables([rows, rows])[1:])) == (rows.to_pylist() * 2)[1:]
    )
    tiny = pa.table({"d": pa.array([Decimal("1E-9"), Decimal("-0.5")], pa.decimal128(18, 9))})
    assert json.loads(export("json", tiny), parse_float=Decimal) == tiny.to_pylist()


def test_json_of_whole_decimals_that_fit_in_64_bits():
    rows = pa.table({"n": pa.arange(0, 70_000).cast(pa.decimal128(38))})
    assert json.loads(export("json", rows, rows[:1])) == [*rows.to_pylist(), {"n": 0}]


@pytest.mark.parametrize(
    ("kind", "text"),
    [
        ("DATE", "infinity"),
        ("TIMESTAMPTZ", "-infinity"),
        ("TIMESTAMP_NS", "2026-11-01 10:00:00.123456789"),
        ("INTERVAL", "14 months -2 days -30:00:00.5"),
        ("INTERVAL", "00:00:00"),
    ],
)
def test_times_are_written_as_duckdb_reads_them(kind, text):
    rows = duckdb.sql(f"SELECT '{text}'::{kind} AS t").to_arrow_table()
    assert json.loads(export("json", rows)) == [{"t": text}]
    assert export("csv", rows).decode() == f'"t"\n"{text}"\n'


def test_csv_has_one_header_and_tells_empty_from_null():
    assert export("csv", ODD[:1], ODD[1:]).decode() == (
        '"big","float","list","day","text"\n'
        '1000000000000000000000000000001,nan,"[1,2]","2026-11-01","a,""b""\n"\n'
        ',-inf,,,""\n'
    )


def test_parquet_and_arrow_come_back_as_they_went():
    rows = ODD.drop_columns("float")
    assert pq.read_table(io.BytesIO(export("parquet", rows[:1], rows[1:]))).equals(rows)
    assert pa.ipc.open_stream(export("arrow", rows[:1], rows[1:])).read_all().equals(rows)


def test_names_in_a_file_are_distinct():
    assert distinct(["x", "x", "x_1", "x"]) == ["x", "x_2", "x_1", "x_3"]


def test_text_written_in_pieces_has_one_header_and_keeps_its_order():
    rows = pa.table({"n": range(100_000)})
    lines = export("csv", rows[:0], rows[:70_000], rows[70_000:]).decode().splitlines()
    assert lines == ['"n"', *map(str, range(100_000))]
