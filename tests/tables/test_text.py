"""CSV and JSON Lines as people save them read as a clean file does, or name their fault."""

import gzip
from datetime import UTC, date, datetime, time

import pyarrow as pa
import pytest

from foresum.model.errors import TableError
from tests.tables.rig import add, ask, contents, summary, table_of, types

CLEAN = 'n,name,price,day\n1,"a, ""b""",1.5,2024-03-01\n2,"two\nlines",,2024-03-02\n3,é,-2.25,\n'
ROWS = [
    (1, 'a, "b"', 1.5, date(2024, 3, 1)),
    (2, "two\nlines", None, date(2024, 3, 2)),
    (3, "é", -2.25, None),
]
SEMICOLONS = CLEAN.replace(",", ";").replace("a;", "a,")
SAVED = {
    "clean": CLEAN.encode(),
    "semicolons": SEMICOLONS.encode(),
    "decimal commas": SEMICOLONS.replace(".", ",").encode(),
    "tabs": SEMICOLONS.replace(";", "\t").encode(),
    "Excel's hint": f"sep=;\n{SEMICOLONS}".encode(),
    "byte-order mark": CLEAN.encode("utf-8-sig"),
    "mark and quoted header": CLEAN.replace("n,", '"n",', 1).encode("utf-8-sig"),
    "UTF-16": CLEAN.encode("utf-16"),
    "CRLF": CLEAN.replace("\n", "\r\n").replace("two\r", "two").encode(),
    "mixed line ends": CLEAN.replace("01\n", "01\r\n").encode(),
    "blank lines": ("\n\n" + CLEAN.replace("01\n", "01\n\n") + "\n\n").encode(),
    "a line of spaces": CLEAN.replace("01\n", "01\n  \n").encode(),
    "no last line end": CLEAN.strip().encode(),
    "spaces after commas": SEMICOLONS.replace(";", ", ").encode(),
    "NA": CLEAN.replace(",,", ",NA,").encode(),
    "NA and mixed line ends": CLEAN.replace(",,", ",NA,").replace("01\n", "01\r\n").encode(),
}


@pytest.mark.parametrize("way", SAVED)
def test_csv_as_people_save_it(engine, tmp_path, way):
    table = table_of(engine, tmp_path, SAVED[way])
    assert types(table) == {"n": "BIGINT", "name": "VARCHAR", "price": "DOUBLE", "day": "DATE"}
    assert contents(engine, table) == ROWS
    assert ask(engine, table, "SELECT count(*) FROM t", []) == [(3,)]
    assert ask(engine, table, "SELECT count(*), count(try_cast(name AS INT)) FROM t") == [(3, 0)]
    assert [summary(table, fact, "price") for fact in ("min", "max", "nulls", "nan")] == [
        [-2.25],
        [1.5],
        [1],
        [False],
    ]


def test_every_way_at_once_makes_one_table(engine, tmp_path):
    table = table_of(engine, tmp_path, *SAVED.values(), accept_unterminated=True)
    assert contents(engine, table) == ROWS * len(SAVED)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("a,b\n1,2\n3\n4,5,6\n", "line 3: it has 1 fields, but the header has 2"),
        ("a,b\n1,2\r\n3,4,5\n", "line 3: it has 3 fields"),
        ('a,b\n1,"x\n2,y\n', "line 2: unexpected end of data"),
        ("Report for May\na;b\n1;2\n3;4\n", "line 2: it has 2 fields, but the header has 1"),
        ("Report,,\na,b,c\n1,2,3\n", "first line must name the columns"),
        ("1,2\n3,4\n", "first line must name the columns"),
        ("a,A\n1,2\n", "names 'a' twice"),
        ("a,b\n1,é\n".encode("cp1252"), "not UTF-8"),
        (("a,b\n" + "1,x\n" * 9000 + "1,é\n").encode("cp1252"), "not UTF-8"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_a_bad_csv_names_the_file_and_the_cause(engine, tmp_path, text, cause):
    with pytest.raises(TableError, match=rf"0\.csv: .*{cause}"):
        table_of(engine, tmp_path, text)


def test_a_row_that_looks_like_a_comment_is_a_row(engine, tmp_path):
    table = table_of(engine, tmp_path, "tag,n\n#1,2\n3,4\n5,6\n")
    assert contents(engine, table) == [("#1", 2), ("3", 4), ("5", 6)]


@pytest.mark.parametrize(
    ("suffix", "head", "line"), [("csv", "x\n", "{}\n"), ("jsonl", "", '{{"x": {}}}\n')]
)
def test_a_late_fraction_is_not_rounded(engine, tmp_path, suffix, head, line):
    text = head + line.format(1) * 30_000 + line.format(1.5)
    table = table_of(engine, tmp_path, head + line.format(2), text, suffix=suffix)
    assert ask(engine, table, "SELECT sum(x) FROM t") == [(30_003.5,)]
    assert summary(table, "max", "x") == [2, 1.5]


def test_a_column_that_is_text_anywhere_keeps_its_spelling_everywhere(engine, tmp_path):
    table = table_of(engine, tmp_path, "x,y\n1.50,NA\n9,NA\n", "y,x\nEU,oops\n")
    assert contents(engine, table) == [("1.50", "NA"), ("9", "NA"), ("oops", "EU")]
    assert summary(table, "min", "x") == [None, "oops"]
    assert summary(table, "nulls", "y") == [None, 0]
    ((_, warning),) = table.layout.notes
    assert warning.startswith("x is read as text") and "1.csv" in warning and "oops" in warning


@pytest.mark.parametrize("value", ["01/02/2024", "007", "1,234", "2024-02-30", "3 Mar 2024"])
def test_a_doubtful_value_stays_text_with_a_warning(engine, tmp_path, value):
    table = table_of(engine, tmp_path, f"x;y\n{value};a\n")
    assert contents(engine, table) == [(value, "a")]
    assert value in dict(table.layout.notes)["x"]


def test_a_point_beside_decimal_commas_is_doubtful(engine, tmp_path):
    table = table_of(engine, tmp_path, "clicks;price\n1.200;1.234,5\n")
    assert contents(engine, table) == [("1.200", 1234.5)]


def test_csv_types(engine, tmp_path):
    table = table_of(
        engine,
        tmp_path,
        f"b,big,f,t,z\nTRUE,{2**70},NaN,2024-01-01T10:00:00,2024-01-01 10:00:00+02\n"
        "false,1,1e3,2024-01-01 10:00:00.5,2024-01-01T10:00:00Z\n",
    )
    assert ask(engine, table, "SELECT count_if(b), sum(big), min(f), max(t), min(z) FROM t") == [
        (
            1,
            2**70 + 1,
            1000,
            datetime(2024, 1, 1, 10, 0, 0, 500_000),
            datetime(2024, 1, 1, 8, tzinfo=UTC),
        )
    ]
    assert (summary(table, "max", "f"), summary(table, "nan", "f")) == ([1000], [True])


@pytest.mark.parametrize(
    ("suffix", "texts"), [("csv", ["", "x\n", "x\n4\n"]), ("jsonl", ["", "\n", '{"x": 4}'])]
)
def test_empty_files_are_chunks_with_no_rows(engine, tmp_path, suffix, texts):
    table = table_of(engine, tmp_path, *texts, suffix=suffix)
    assert table.summaries["rows"].to_pylist() == [0, 0, 1]
    assert ask(engine, table, "SELECT * FROM t", blocks=lambda _, n: range(n)) == [(4, 2, 0)]


@pytest.mark.parametrize(("name", "text"), [("csv", "x\n5\n"), ("jsonl", '{"x": 5}\n')])
def test_plain_and_compressed_files_mix(engine, tmp_path, name, text):
    (tmp_path / f"0.{name}").write_text(text)
    for suffix, codec in [("gz", "gzip"), ("zst", "zstd")]:
        with pa.output_stream(tmp_path / f"1.{name}.{suffix}", compression=codec) as file:
            file.write(text.encode())
    assert contents(engine, add(engine, tmp_path)) == [(5,)] * 3


@pytest.mark.parametrize("codec", ["gz", "zst"])
@pytest.mark.parametrize(
    ("name", "head", "line"), [("csv", "x\n", "%d\n"), ("jsonl", "", '{"x":%d}\n')]
)
def test_a_cut_off_archive_is_refused(engine, tmp_path, codec, name, head, line):
    text = (head + "".join(line % n for n in range(200_000))).encode()
    data = gzip.compress(text) if codec == "gz" else pa.compress(text, "zstd", asbytes=True)
    with pytest.raises(TableError, match=rf"0\.{name}\.{codec}"):
        table_of(engine, tmp_path, data[: len(data) // 2], suffix=f"{name}.{codec}")


def test_an_archive_that_fails_its_checksum_is_refused(engine, tmp_path):
    data = gzip.compress(b"x\n" + b"1111\n" * 100_000 + b"5555\n", compresslevel=0)
    with pytest.raises(TableError, match=r"0\.csv\.gz"):
        table_of(engine, tmp_path, data.replace(b"5555", b"5556"), suffix="csv.gz")


def test_json_keys_and_nested_fields_may_differ(engine, tmp_path):
    table = table_of(
        engine,
        tmp_path,
        '{"n": 1, "geo": {"zip": 1}, "at": "2024-01-01T10:00:00", "u": null, "tags": []}\n',
        '\ufeff{"geo": {"city": "a", "zip": 2.5}, "n": 2, "u": 7, "tags": ["x"]}\r\n\r\n'
        '{"n": 3, "at": "2024-01-02 00:00:00.25", "code": "01-02-2024"}',
        suffix="jsonl",
    )
    assert ask(
        engine, table, 'SELECT geo.zip, geo.city, "at", u, code, tags FROM t ORDER BY n'
    ) == [
        (1.0, None, datetime(2024, 1, 1, 10), None, None, []),
        (2.5, "a", None, 7, None, ["x"]),
        (None, None, datetime(2024, 1, 2, 0, 0, 0, 250_000), None, "01-02-2024", None),
    ]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('{"a": 1}\n{"a": \n{"a": 3}\n', "Malformed JSON"),
        ('{"a": 1}\n{"a": 2', "Malformed JSON"),
        ('{"a": 1}\n{"A": 2}\n', "differ only in case"),
        ("1\n2\n", "records"),
    ],
)
def test_bad_json_names_the_file_and_the_cause(engine, tmp_path, text, cause):
    with pytest.raises(TableError, match=rf"0\.jsonl: .*{cause}"):
        table_of(engine, tmp_path, text, suffix="jsonl")


def test_json_strings_that_all_look_absent_stay_text(engine, tmp_path):
    table = table_of(engine, tmp_path, '{"region": "NA"}\n{"region": ""}\n', suffix="jsonl")
    assert contents(engine, table) == [("",), ("NA",)]


def test_yes_and_no_are_booleans_only_where_every_file_agrees(engine, tmp_path):
    table = table_of(engine, tmp_path, "paid,sex,at\nYes,F,9:30\n", "paid,sex,at\nf,M,10:00\n")
    assert contents(engine, table) == [(True, "F", time(9, 30)), (False, "M", time(10))]
