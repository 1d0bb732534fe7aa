"""Text that DuckDB would misread is read as it is written, from a plain copy."""

import csv
import gzip
import io
import random
import tempfile

import pytest

from foresum.coordinator.upgrade.reassembly import keeps_samples
from foresum.model.errors import TableError
from tests.tables.rig import add, ask, contents, table_of, write
from tests.tables.upgrading import upgraded

ROWS = [("x", 1), ("y", 2)]
ZONED = {"types": {"t": "TIMESTAMPTZ"}, "date_format": "%d/%m/%Y %H:%M %Z"}
TITLES = [[], [], ["Report"], ['"Acme" spend'], ['"open'], ['"two', 'lines"'], ["a,b;c", "d"]]


def in_order(engine, table):
    return ask(engine, table, "SELECT * EXCLUDE (_chunk) FROM t")


@pytest.mark.parametrize("seed", range(100))
def test_what_pythons_writer_saves_is_read_back(engine, tmp_path, seed):
    dice = random.Random(seed)
    width, separator, title = dice.randint(1, 3), dice.choice(",;\t|"), dice.choice(TITLES)
    ends = dice.sample(["\n", "\r\n", "\r", "\r\r\n"], dice.choice([1, 1, 2, 3]))
    bits = [*"abé \"'\\#\n\r", "\r\n", separator]
    quoting = dice.choice(["double", "double", "backslash"])

    def line(row):
        if quoting == "backslash":
            escaped = (field.replace("\\", "\\\\").replace('"', '\\"') for field in row)
            return separator.join(f'"{field}"' for field in escaped)
        style = dice.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
        csv.writer(text := io.StringIO(), delimiter=separator, quoting=style).writerow(row)
        return text.getvalue().removesuffix("\r\n")

    names = [f"h{i}" + dice.choice(["", "", "\n(EUR)"]) for i in range(width)]
    rows = [
        ["".join(dice.choices(bits, k=dice.randrange(5))) for _ in names]
        for _ in range(dice.randint(1, 5))
    ]
    lines = [*title, *map(line, [names, *rows])]
    if width > 1:
        lines.insert(dice.randint(len(title), len(lines)), dice.choice(["", "  "]))
    text = "".join(each + dice.choice(ends) for each in lines)
    data = text.encode(dice.choice(["utf-8", "utf-8", "utf-8-sig", "utf-16"]))
    stated = {"skip": len(title), "separator": separator, "quoting": quoting, "header": True}
    table = table_of(engine, tmp_path, data, **stated)
    assert in_order(engine, table) == [tuple(field or None for field in row) for row in rows]
    assert ask(engine, table, "SELECT count(*) FROM t", []) == [(len(rows),)]


@pytest.mark.parametrize(
    ("data", "reader"),
    [
        ("\ufeffk,n\nx,1\ny,2\n".encode("utf-16-be"), {}),
        ("\ufeffk,n\nx,1\ny,2\n".encode("utf-16-be"), {"encoding": "utf-16"}),
        ("\ufeffk,n\nx,1\ny,2\n".encode(), {"encoding": "latin-1"}),
        ('"open\nk,n\nx,1\ny,2\n', {"skip": 1}),
        ("Report\r\r\nMarch\r\r\nk,n\r\r\nx,1\r\r\ny,2\r\r\n", {"skip": 2}),
        ('k,n\r\r\n  "x" ,1\r\r\n"y", "2"\r\r\n', {}),
        ("k,n\r\nx,1,\ny,2,\r\n", {}),
    ],
)
def test_it_reads_as_a_clean_file_does(engine, tmp_path, data, reader):
    table = table_of(engine, tmp_path, data, **reader)
    assert ask(engine, table, "SELECT k, n FROM t") == ROWS


@pytest.mark.parametrize(
    ("texts", "reader", "cause"),
    [
        (['"k,n\nx,1\ny,2\n'], {}, "line 1: unexpected end"),
        (['k,"n\nx,1\n"y",2\nz,3\n'], {}, "line 1: .* `quoting`"),
        (['k,"n\nx,1\ny,2"\nz,3\n'], {}, "`quoting`"),
        (["k,a,b\nx,1,200,\n"], {}, "line 2: it has 4 fields"),
        (["k,a,b\nx,1,200,\ny,900,\n"], {}, "line 2: it has 4 fields"),
        (["k,a,b\nDoe, Ann,5,\nRoe, Bob,6,\n"], {}, "line 2: it has 4 fields"),
        (["x;1,50\n"], {"header": False}, "`separator`"),
        (["k\n5 €\n".encode("cp1252")], {"encoding": "latin-1"}, "not LATIN-1"),
        (["k,n\nx,5\nTotal,5\n"], {}, "row of totals"),
        (["k,n\nx,1\ny,2\nEast Total,3\nz,4\nWest Total,4\nGrand Total,7\n"], {}, "row of totals"),
        (["k,n\nx,1\n", "bolt,unknown\nnut,5\n"], {}, "`header`"),
        (
            ["t\n1/7/2024 10:00 BST\n"],
            ZONED,
            "BST",
        ),
        (["t\n1/7/2024 10:00 PST\n"], ZONED, "PST"),
        (["t\n1/7/2024 10:00 cet\n"], ZONED, "cet"),
        (["x\n1e40\n"], {"types": {"x": "FLOAT"}}, "1e40"),
    ],
)
def test_what_is_in_doubt_is_refused(engine, tmp_path, texts, reader, cause):
    with pytest.raises(TableError, match=cause):
        table_of(engine, tmp_path, *texts, **reader)


@pytest.mark.parametrize(
    ("text", "reader", "expected"),
    [
        ("t\n2024-01-01 23:59:59.9\n", {"types": {"t": "TIMESTAMP_S"}}, ["2024-01-01 23:59:59"]),
        (
            "t\n1960-01-01 23:59:59.9999\n",
            {"types": {"t": "TIMESTAMP_MS"}},
            ["1960-01-01 23:59:59.999"],
        ),
        (
            "t\n1/1/2024 23:59:59.999999999\n",
            {"types": {"t": "TIMESTAMP_S"}, "date_format": "%d/%m/%Y %H:%M:%S.%n"},
            ["2024-01-01 23:59:59"],
        ),
        ("t\n1/1/2024 10:00 PST\n", ZONED, ["2024-01-01 18:00:00+00"]),
        ("t\ninf\n1e30\n", {"types": {"t": "FLOAT"}}, ["inf", "1e+30"]),
        ('n, t\n1, "  x"\n2,   y\n3, " "\n4, \n', {}, ["  x", "y", " ", None]),
    ],
)
def test_a_value_is_read_as_it_is_written(engine, tmp_path, text, reader, expected):
    table = table_of(engine, tmp_path, text, **reader)
    assert [value for (value,) in ask(engine, table, "SELECT t::VARCHAR FROM t")] == expected


@pytest.mark.parametrize(
    "number",
    [
        "1e400",
        "-2.5E+308",
        "1e-400",
        "123e307",
        "1e-324",
        "-0.01e-322",
        "1.7976931348623159e308",
        "1e0400",
        pytest.param(f"0.{'0' * 330}1", id="zeros"),
        pytest.param(f"1{'0' * 250}e60", id="digits"),
    ],
)
def test_a_json_number_that_is_out_of_range_is_refused(engine, tmp_path, number):
    (tmp_path / "a.jsonl").write_text(f'{{"y":0e-400,"x":1}}\n{{"y":5e-324,"x":{number}}}\n')
    with pytest.raises(TableError, match=r"\bx has"):
        add(engine, tmp_path)


@pytest.mark.parametrize(
    "value", ["[1,1e-324,123e307]", '{"z": -123e307 }', '[{"z":1e-324}]', '["a",1e-324]']
)
def test_a_nested_json_number_that_is_out_of_range_is_refused(engine, tmp_path, value):
    with pytest.raises(TableError, match=r"\bx(\.z)? has"):
        table_of(engine, tmp_path, f'{{"y":1e300,"x":{value}}}\n', suffix="jsonl")


@pytest.mark.parametrize(
    "number", ["1.7976931348623157e308", "0.001e310", "1000e-326", "3e-324", "-0.0e999", "1e100"]
)
def test_a_json_number_that_is_just_in_range_is_read(engine, tmp_path, number):
    text = 'é \\", 123e307, \\\\'
    table = table_of(engine, tmp_path, f'{{"1e999":"{text}","x":{number}}}\n', suffix="jsonl")
    assert in_order(engine, table) == [('é ", 123e307, \\', float(number))]


def test_a_separator_in_quotes_is_no_rival(engine, tmp_path):
    table = table_of(engine, tmp_path, 'k;"price, net"\nx;"1,50"\n')
    assert contents(engine, table) == [("x", 1.5)]


LONG = "12345678901234567.88"


@pytest.mark.parametrize(
    ("texts", "types", "values"),
    [
        ([f'{{"x":{LONG}}}'], {"x": "VARCHAR"}, [LONG]),
        ([f'{{"x":{LONG}}}\n{{"x":"none"}}\n{{"x":true}}'], {}, [LONG, "none", "true"]),
        ([f'[{{"x":{{"y": {LONG}}}}}, {{"x":1}}]'], {}, [f'{{"y":{LONG}}}', "1"]),
        (['{"x":1.10}\n{"x":1.1}\n{"x":1e3}', '{"X":"2b"}'], {}, ["1.10", "1.1", "1e3", "2b"]),
        (['{"x":[1.10, null]}'], {"x": "VARCHAR[]"}, [["1.10", None]]),
        (
            ['{"x":{"V":1.10,"n":0.50}}', '{"x":{"v":"a"}}'],
            {},
            [{"V": "1.10", "n": 0.5}, {"V": "a", "n": None}],
        ),
    ],
)
def test_json_numbers_in_text_are_as_written(engine, tmp_path, texts, types, values):
    data = (gzip.compress(text.encode()) for text in texts)
    table = table_of(engine, tmp_path, *data, suffix="json.gz", types=types)
    assert ask(engine, table, "SELECT x FROM t") == [(value,) for value in values]


@pytest.mark.parametrize(
    "text", ['{"x":9007199254740993.0}', f'{{"x":{{"y":{LONG}}}}}\n{{"x":{{"y":"a"}}}}']
)
def test_a_json_number_that_must_be_a_double_is_not_rounded(engine, tmp_path, text):
    with pytest.raises(TableError, match="more digits"):
        table_of(engine, tmp_path, text, suffix="jsonl")


def test_an_empty_object_beside_a_number_makes_text(engine, tmp_path):
    table = table_of(engine, tmp_path, '{"x":1}\n{"x":{}}', suffix="jsonl")
    assert contents(engine, table) == [("1",), ("{}",)]


def test_a_copy_is_made_only_where_needed_and_is_removed(engine, tmp_path, monkeypatch):
    (scratch := tmp_path / "_scratch").mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(scratch))
    unended = "\ufeffk,n\ny,2".encode("utf-16-be")
    table = table_of(engine, tmp_path, "k,n\r\nx,1\r\n", unended, accept_unterminated=True)
    assert [shape.dialect.is_copied for shape in table.layout.shapes] == [False, True]
    assert contents(engine, table) == ROWS
    assert not list(scratch.iterdir())


def test_workers_scan_sample_and_join_such_files(db, tmp_path):
    (tmp_path / "a.csv").write_bytes(b'k,"n\n(EUR)"\r\n' + b"1.10,1\r\n" * 1000)
    (tmp_path / "b.jsonl").write_text('{"k":1.10,"v":3}\n{"k":1.1,"v":5}\n')
    db.add_table("wrapped", tmp_path / "a.csv", types={"k": "VARCHAR"}).wait()
    db.add_table("versions", tmp_path / "b.jsonl", types={"k": "VARCHAR"}).wait()
    job = db.submit('SELECT sum("n\n(EUR)" * v) AS s FROM wrapped JOIN versions USING (k)')
    assert job.result()["s"].to_pylist() == [3000]


def test_a_folders_long_number_is_not_rounded_to_a_stored_double(engine, tmp_path):
    write(tmp_path / f"id={2**53 + 1}" / "a.parquet", {"n": [1]})
    write(tmp_path / "b.parquet", {"n": [1], "id": [0.5]})
    with pytest.raises(TableError, match="would round"):
        add(engine, tmp_path)


def test_what_the_last_release_derived_from_reprinted_numbers_is_not_kept(engine, tmp_path):
    table = table_of(engine, tmp_path, '{"x":1.10}', '{"x":"a"}', suffix="jsonl")
    assert not keeps_samples(table, upgraded(engine, table))


def test_a_year_that_two_rows_share_is_no_total(engine, tmp_path):
    table = table_of(engine, tmp_path, "firm,year,n\nEni,2024,3\nTotal,2024,5\n")
    assert len(contents(engine, table)) == 2


def test_random_json_numbers_are_text_as_written(engine, tmp_path):
    dice = random.Random(0)

    def number():
        whole, places = dice.randrange(10 ** dice.randrange(22)), dice.randrange(18)
        fraction = f".{dice.randrange(10 ** dice.randint(0, places)):0{places}}" * bool(places)
        return f"{dice.choice(['', '-'])}{whole}{fraction}{dice.choice(['', '', '', 'E+2'])}"

    numbers = [number() for _ in range(20_000)]
    text = "[" + ",\n".join(f'{{\n "x": {one}\n}}' for one in numbers) + "]"
    table = table_of(engine, tmp_path, text, suffix="json", types={"x": "VARCHAR"})
    assert in_order(engine, table) == [(one,) for one in numbers]


@pytest.mark.parametrize("space", ["\xa0", "\u2003", "\u3000"])
@pytest.mark.parametrize("row", ["{0}x, {0}y", 'x, "{0}y"', "x,{0}y", "x, {0} y", "x, {0}"])
def test_only_plain_spaces_after_a_comma_are_padding(engine, tmp_path, space, row):
    line = row.format(space)
    table = table_of(engine, tmp_path, f"k, v, n\n{line}, 1\n")
    (expected,) = csv.reader([line], skipinitialspace=True)
    assert in_order(engine, table) == [(*expected, 1)]


@pytest.mark.parametrize("value", ['["a",%s]', '[{"y":"a"},{"y":-%s}]', '[1,{"y":[%s]}]'])
def test_a_long_fraction_in_a_list_of_mixed_items_is_not_rounded(engine, tmp_path, value):
    for stated in {}, {"x": "JSON"}:
        with pytest.raises(TableError, match=r"\bx(\.y)? has"):
            table_of(engine, tmp_path, f'{{"x":{value % LONG}}}\n', suffix="jsonl", types=stated)
    assert in_order(engine, add(engine, tmp_path, types={"x": "VARCHAR"})) == [(value % LONG,)]
    row = f'{{"x":{value % 1.5},"text":"[{LONG}]","n":{LONG}}}\n'
    table = table_of(engine, tmp_path, row, suffix="jsonl", types={"n": "DOUBLE"})
    assert ask(engine, table, "SELECT len(x), text FROM t") == [(2, f"[{LONG}]")]


@pytest.mark.parametrize("end", [',"z":nan}', ',"z":-inf}', ',"z":[Infinity,]}', ',"z":"nan,]", }'])
def test_a_mixed_list_is_judged_in_any_row_that_duckdb_reads(engine, tmp_path, end):
    table = table_of(engine, tmp_path, f'{{"x":["a",1],"y":"[{LONG}]"{end}\n', suffix="jsonl")
    assert ask(engine, table, "SELECT y FROM t") == [(f"[{LONG}]",)]
    with pytest.raises(TableError, match=r"\bx has"):
        table_of(engine, tmp_path, f'{{"x":["a",{LONG}]{end}\n', suffix="jsonl")
