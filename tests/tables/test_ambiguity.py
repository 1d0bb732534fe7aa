"""Text that could be read in two ways is refused with its cause, and read once that is stated."""

import gzip
import json
import re
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pytest

import foresum
from foresum.engine import Engine
from foresum.model.errors import ChunkError, TableError
from foresum.tables import ambiguity
from tests.tables.rig import INT96, add, ask, contents, table_of, types, write

HEADERLESS = {"header": False, "columns": ("k", "v")}
CASES = {
    "numbers": (["pt,3\n", "se,4\n"], "'3' looks like", HEADERLESS, [("pt", 3), ("se", 4)]),
    "dates": (["a,2024-05-06\n"], "header", HEADERLESS, [("a", date(2024, 5, 6))]),
    "codes": (["a,u17\nb,u9\n"], "'u17' looks like", HEADERLESS, [("a", "u17"), ("b", "u9")]),
    "repeats": (["a,web\nb,web\n"], "'web' looks like", HEADERLESS, [("a", "web"), ("b", "web")]),
    "words": (["a,b\n", "a,d\n"], "first line of", {"header": False}, [("a", "b"), ("a", "d")]),
    "gaps": (["a,\nb,1\n"], "has no name", HEADERLESS, [("a", None), ("b", 1)]),
    "nulls": (["a,NA\nb,1\n"], "'NA' looks like", HEADERLESS, [("a", None), ("b", 1)]),
    "one column": (['k\r"a\rb"\r'], "quoting", {"quoting": "none"}, [('"a',), ('b"',)]),
    "all quoted": (
        ['k\n"2.2"\n"2.20"\n'],
        "quotes",
        {"types": {"k": "text"}},
        [("2.2",), ("2.20",)],
    ),
    "years": (["k,2023\na,1\n"], "header", {"header": True}, [("a", 1)]),
    "title": (["Sales\nk;v\na;1\nb;2\n"], "`skip`", {"skip": 1}, [("a", 1), ("b", 2)]),
    "twins": (["k,K\na,1\n"], "`columns`", {"header": True, "columns": ("k", "v")}, [("a", 1)]),
    "thousands": (
        ["v\tk\n2.000\ta\n", "v\tk\n0,5\tb\n"],
        "thousands",
        {"decimal": ","},
        [(2000, "a"), (0.5, "b")],
    ),
    "semicolons": (["v;k\n2.500;a\n"], "thousands", {"decimal": "."}, [(2.5, "a")]),
    "inches": (['k\tv\n"a\t1\nb"\t2\n'], "quoting", {"quoting": "none"}, [('"a', 1), ('b"', 2)]),
    "lines": (['k\tv\n"a\t1\nb"\t2\n'], "quoting", {"quoting": "double"}, [("a\t1\nb", 2)]),
    "open quote": (['k\tv\n"a\t1\n'], '"none"', {"quoting": "none"}, [('"a', 1)]),
    "escapes": (['k,v\n"\\"a\\" b",1\n'], "backslash", {"quoting": "backslash"}, [('"a" b', 1)]),
    "versions": (['k,v\n"2.20",1\n'], '"2.20" in quotes', {"types": {"k": "text"}}, [("2.20", 1)]),
    "long ids": ([f"k\n{3**90}\n"], "more digits", {"types": {"k": "text"}}, [(str(3**90),)]),
    "ids and floats": (
        [f"v\n{2**53 + 1}\n", "v\n0.5\n"],
        "would round",
        {"types": {"v": "DECIMAL(20,1)"}},
        [(2**53 + 1,), (0.5,)],
    ),
    "cents and floats": (
        ["v\n0.1000000000000000001\n", "v\n0.5\n"],
        "would round",
        {"types": {"v": "DOUBLE"}},
        [(0.1,), (0.5,)],
    ),
    "Latin-1": (["k\né\n".encode("latin-1")], "`encoding`", {"encoding": "latin-1"}, [("é",)]),
}


@pytest.mark.parametrize(("texts", "cause", "stated", "rows"), CASES.values(), ids=CASES)
def test_ambiguous_csv_is_read_only_as_stated(engine, tmp_path, texts, cause, stated, rows):
    with pytest.raises(TableError, match=cause):
        table_of(engine, tmp_path, *texts)
    assert contents(engine, table_of(engine, tmp_path, *texts, **stated)) == rows


def test_common_headers_and_quoted_prices_need_nothing_stated(engine, tmp_path):
    table = table_of(engine, tmp_path, ',d365,q1,\n"0","1.50","2",\n"1","2.25","3",\n')
    assert contents(engine, table) == [(0, 1.5, 2, None), (1, 2.25, 3, None)]


def test_json_rows_with_no_keys_are_not_dropped(engine, tmp_path):
    assert contents(engine, table_of(engine, tmp_path, '{"a": 1}\n{}', suffix="jsonl")) == [
        (1,),
        (None,),
    ]
    with pytest.raises(TableError, match="objects that have keys"):
        table_of(engine, tmp_path, '{"a": 1}', "{}", suffix="jsonl")


def test_columns_alone_must_be_the_header(engine, tmp_path):
    assert contents(engine, table_of(engine, tmp_path, "K,v\na,1\n", columns=("k", "v"))) == [
        ("a", 1)
    ]
    with pytest.raises(TableError, match="may be a row"):
        table_of(engine, tmp_path, "a,b\n", columns=("k", "v"))
    with pytest.raises(TableError, match="has 3 fields, but `columns` has 2"):
        table_of(engine, tmp_path, "a,b,c\n", **HEADERLESS)


@pytest.mark.parametrize(
    ("value", "kind", "stated", "expected"),
    [
        ("007", "INTEGER", {}, 7),
        ("1,500", "BIGINT", {"decimal": "."}, 1500),
        ("1.500", "BIGINT", {"decimal": ","}, 1500),
        ("1,234.5", "DECIMAL(9,2)", {"decimal": "."}, Decimal("1234.50")),
        ("0,25", "FLOAT", {}, 0.25),
        ("02/03/2024", "DATE", {"date_format": "%d/%m/%Y"}, date(2024, 3, 2)),
        ("2024-03-02", "DATE", {"date_format": "%d/%m/%Y"}, date(2024, 3, 2)),
        (
            "2.3.24 +0100",
            "TIMESTAMPTZ",
            {"date_format": "%d.%m.%y %z"},
            datetime(2024, 3, 1, 23, tzinfo=UTC),
        ),
    ],
)
def test_a_stated_type_reads_local_spellings(engine, tmp_path, value, kind, stated, expected):
    table = table_of(engine, tmp_path, f"k|v\na|{value}\nb|NA\n", types={"V": kind}, **stated)
    assert contents(engine, table) == [("a", expected), ("b", None)]


@pytest.mark.parametrize(
    ("value", "kind"),
    [
        ("1.5", "BIGINT"),
        ("1.500", "BIGINT"),
        ("300", "TINYINT"),
        ("1,500", "DOUBLE"),
        ("01/02/03", "DATE"),
        ("2024-01-01 10:00", "TIMESTAMPTZ"),
        ("oops", "UUID"),
    ],
)
def test_a_value_that_a_stated_type_would_change_is_shown(engine, tmp_path, value, kind):
    with pytest.raises(TableError, match=f"v is stated to be .* has the value '{value}'"):
        table_of(engine, tmp_path, "k|v\n" + "a|\n" * 3000 + f"b|{value}\n", types={"v": kind})


@pytest.mark.parametrize(
    ("values", "kind"),
    [
        (["0.30000000000000004", "0.10000000000000001", "1.500000000000000000e+00"], "DOUBLE"),
        (["98765432109876543.21", "1.5"], "DECIMAL(38,2)"),
        (["9007199254740993", "-0.5"], "DECIMAL(38,1)"),
        (["2024-01-01 00:00:00.0000001", "2024-01-01"], "TIMESTAMP_NS"),
        (["2024-01-01T00:00:00.000000001Z", "2024-01-01T00:00:00Z"], "TIMESTAMPTZ_NS"),
        (["2024-01-01 00:00:00.1234560"], "TIMESTAMP"),
        (["10:00:00.000000001", "10:00:00"], "TIME_NS"),
    ],
)
def test_csv_keeps_every_digit(engine, tmp_path, values, kind):
    table = table_of(engine, tmp_path, "\n".join(["v", *values]))
    assert types(table) == {"v": kind}
    same = " + ".join(f"count_if(v = '{value}'::{kind})" for value in values)
    assert ask(engine, table, f"SELECT count(DISTINCT v), {same} FROM t") == [(len(values),) * 2]


@pytest.mark.parametrize(
    ("far", "zone"),
    [("9999-12-31", ""), ("0001-01-01 00:00:00", ""), ("9999-12-31 00:00:00", "Z")],
)
def test_a_time_beyond_a_finer_type_is_refused_with_its_remedy(engine, tmp_path, far, zone):
    texts = f"t\n2024-01-01 00:00:00.000000001{zone}\n", f"t\n{far}{zone}\n"
    with pytest.raises(TableError, match=r"1\.csv has others") as refusal:
        table_of(engine, tmp_path, *texts)
    kind = re.search("as ([A-Z ]+),", str(refusal.value))[1]
    table = table_of(engine, tmp_path, types={"t": kind})
    assert ask(engine, table, "SELECT year(t) FROM t ORDER BY _chunk") == [(2024,), (int(far[:4]),)]


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    ("far", "zone"), [("9999-12-31", ""), ("0001-01-01T00:00:00", ""), ("9999-12-31T00:00:00", "Z")]
)
def test_a_nested_json_time_beyond_a_finer_type_is_refused(engine, tmp_path, far, zone, step):
    def line(time):
        return json.dumps({"s": [{"t": time + zone, "until": "9999-12-31"}, None]}) + "\n"

    old, new = [line("2024-01-01T00:00:00.000000001"), line(far)][::step]
    before = table_of(engine, tmp_path, old, line("2024-01-01T00:00:00"), suffix="jsonl")
    (tmp_path / "2.jsonl").write_text(new)
    with pytest.raises(TableError, match=r"s\.t is .*\.jsonl has others"):
        add(engine, tmp_path)
    assert ask(engine, add(engine, tmp_path, before), "SELECT count(s[1].t) FROM t") == [(2,)]
    kind = f"STRUCT(t TIMESTAMP{'TZ' * len(zone)}, until DATE)[]"
    table = add(engine, tmp_path, types={"s": kind})
    assert ask(engine, table, "SELECT count(s[1].t) FROM t") == [(3,)]


NESTINGS = {
    "STRUCT(n BIGINT, t {})": lambda t: pa.StructArray.from_arrays([pa.array([1]), t], "nt"),
    "{}[]": lambda t: pa.ListArray.from_arrays([0, 1], t),
    "MAP(VARCHAR, {})": lambda t: pa.MapArray.from_arrays([0, 1], ["k"], t),
}
FINE = pa.array([1], pa.timestamp("ns"))


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("kind", NESTINGS)
@pytest.mark.parametrize(
    "far", [[date(9999, 12, 31)], [datetime(1, 1, 1)], pa.array([10**13], pa.timestamp("ms"))]
)
def test_a_nested_parquet_time_beyond_a_finer_type_is_refused(engine, tmp_path, far, kind, step):
    old, new = ({"s": NESTINGS[kind](times)} for times in [FINE, pa.array(far)][::step])
    write(tmp_path / "0.parquet", old)
    write(tmp_path / "1.parquet", {"s": NESTINGS[kind](pa.array([datetime(2262, 1, 1)]))})
    before = add(engine, tmp_path)
    write(tmp_path / "2.parquet", new)
    with pytest.raises(TableError, match=r"s(\.t)? is TIMESTAMP_NS.*\.parquet has others"):
        add(engine, tmp_path)
    assert len(contents(engine, add(engine, tmp_path, before))) == 2
    assert len(contents(engine, add(engine, tmp_path, types={"s": kind.format("TIMESTAMP")}))) == 3


def test_a_table_that_has_nested_far_times_already_takes_new_files(engine, tmp_path, monkeypatch):
    for number, times in enumerate([FINE, pa.array([date(9999, 12, 31)])]):
        write(tmp_path / f"{number}.parquet", {"n": [1], "s": NESTINGS["{}[]"](times)})
    with monkeypatch.context() as earlier:
        earlier.setattr(ambiguity, "refuse_nested_far_times", lambda *_: None)
        before = add(engine, tmp_path)
    write(tmp_path / "2.parquet", {"n": [1]})
    assert ask(engine, add(engine, tmp_path, before), "SELECT sum(n) FROM t", ["n"]) == [(3,)]


@pytest.mark.parametrize("step", [1, -1])
def test_a_new_file_whose_times_no_type_would_hold_is_left_out(engine, tmp_path, step):
    old, new = [pa.array([1], pa.timestamp("ns")), [datetime(9999, 12, 31)]][::step]
    write(tmp_path / "old.parquet", {"t": old})
    before = add(engine, tmp_path)
    write(tmp_path / "new.parquet", {"t": new})
    assert ask(engine, add(engine, tmp_path, before), "SELECT count(t) FROM t") == [(1,)]


def test_a_far_time_keeps_out_no_other_file_of_its_shape(engine, tmp_path):
    write(tmp_path / "fine.parquet", {"t": pa.array([1], pa.timestamp("ns"))})
    table = add(engine, tmp_path)
    for years in (2024,), (9999, 2025), (1, 9998, 2026):
        for year in years:
            write(tmp_path / f"{year}.parquet", {"t": [datetime(year, 1, 1)]})
        table = add(engine, tmp_path, table)
    found = ask(engine, table, "SELECT year(t) FROM t ORDER BY t")
    assert found == [(1970,), (2024,), (2025,), (2026,)]


def test_a_time_beyond_a_finer_type_fails_and_is_not_null(engine, tmp_path, monkeypatch):
    """An earlier release took such a table."""
    monkeypatch.setattr(ambiguity, "refuse_far_times", lambda *_: None)
    table = table_of(engine, tmp_path, "t\n2024-01-01 00:00:00.000000001\n", "t\n9999-12-31\n")
    with pytest.raises(ChunkError, match=r"1\.csv"):
        ask(engine, table, "SELECT count(t) FROM t")


def test_a_row_of_totals_is_refused_and_a_row_named_total_is_not(engine, tmp_path):
    assert len(contents(engine, table_of(engine, tmp_path, "k,v\nBP,1\nEni,2\nTotal,4\n"))) == 3
    with pytest.raises(TableError, match="row of totals, so v would be counted twice"):
        table_of(engine, tmp_path, "k;v\nBP;0,1\nEni;0,2\nTotal;0,3\n")


def test_a_padded_archive_is_named_as_such(engine, tmp_path):
    with pytest.raises(TableError, match=r"gzip archive .* padding"):
        table_of(engine, tmp_path, gzip.compress(b"v\n1\n") + bytes(99), suffix="csv.gz")


def lines(*rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


WIDE = {f"k{n}": 0.5 for n in range(300)}
WIDER = {f"j{n}": 0.5 for n in range(800)}


@pytest.mark.parametrize(
    ("files", "value", "expected"),
    [
        ([[{"a": {"b": [{"N": 1}]}}], [{"a": {"B": [{"n": 2}]}}]], "a.b[1].n", [1, 2]),
        ([[{"a": [{"v": "24-1-5"}]}]], "a[1].v", ["24-1-5"]),
        ([[{"a": [{"v": "2024-01-05"}]}]], "a[1].v", [date(2024, 1, 5)]),
        ([[{"a": {"v": "2024-01-05"}}, {"a": {"v": ""}}]], "a.v", ["2024-01-05", ""]),
        ([[{"a": {"v": "2024-01-05"}}], [{"a": {"v": "soon"}}]], "a.v", ["2024-01-05", "soon"]),
        ([[{"a": {"id": 2**61 + 1, **WIDE}}]], "a.id", [2**61 + 1]),
        ([[{"a": [2**63]}, {"a": [-1]}]], "a[1]", [2**63, -1]),
        ([[{"a": []}], [{"a": [{"n": 1}]}]], "a[1].n", [None, 1]),
        ([[{"a": {"b": {}}}], [{"a": {"b": {"n": 1}}}]], "a.b.n", [None, 1]),
        ([[{"a": {"b": None}}], [{"a": {"b": [2]}}]], "a.b[1]", [None, 2]),
        ([[{"a": WIDE}], [{"a": {"k7": 2}}]], "a.k7", [0.5, 2]),
        ([[{"a": WIDE}], [{"a": {"K7": 2, "s": "x"}}]], "a.k7", [0.5, 2]),
        ([[{"a": WIDE}], [{"a": WIDER}]], "cardinality(a)", [300, 800]),
        ([[{"a": WIDE | WIDER}], [{"a": {"k7": 2}}]], "a.k7", [0.5, 2]),
        ([[WIDE], [{"k7": 2}]], "k7", [0.5, 2]),
        ([[{"a": 0.1 + 0.2, "s": f"[{3**50}]"}]], "a", [0.1 + 0.2]),
    ],
)
def test_nested_json_keeps_its_values(engine, tmp_path, files, value, expected):
    table = table_of(engine, tmp_path, *(lines(*rows) for rows in files), suffix="jsonl")
    assert ask(engine, table, f"SELECT {value} FROM t") == [(one,) for one in expected]


@pytest.mark.parametrize(
    "texts",
    [
        ['{"a": 9007199254740993}\n{"a": 0.5}'],
        ['{"a": 9007199254740993}', '{"a": 0.5}'],
        ['{"a": {"b": [1, 9007199254740993, 0.5]}}'],
        ['{"a": [{"b": -9007199254740993}]}', '{"a": [{"B": 0.5}]}'],
        ['{"a": {"k1": 9007199254740993}}', lines({"a": WIDE | WIDER})],
        ['{"a": 98765432109876543.21}'],
        [lines({"a": 3**50})],
    ],
)
def test_json_numbers_that_a_double_would_round_are_refused(engine, tmp_path, texts):
    with pytest.raises(TableError, match=r"DOUBLE.*`types`"):
        table_of(engine, tmp_path, *texts, suffix="jsonl")


def test_json_is_typed_in_less_memory_than_its_parsed_rows_take(tmp_path):
    text = lines({f"key{n}": n for n in range(20)}) * 150_000 + '{"late": [1]}'
    table = table_of(Engine(memory_mb=128), tmp_path, text, suffix="jsonl")
    assert types(table)["late"] == "BIGINT[]"


def test_json_is_read_as_its_stated_types(engine, tmp_path):
    text = '{"a": 98765432109876543.21, "d": "2.3.2024", "s": {"n": 1}}'
    stated = {"a": "DECIMAL(20,2)", "d": "DATE", "s": "STRUCT(n TINYINT, m DATE)"}
    table = table_of(engine, tmp_path, text, suffix="jsonl", types=stated, date_format="%d.%m.%Y")
    assert contents(engine, table) == [
        (Decimal("98765432109876543.21"), date(2024, 3, 2), {"n": 1, "m": None})
    ]


@pytest.mark.filterwarnings("ignore:.*is read as text")
def test_a_query_that_fails_on_text_says_why_it_is_text(db, tmp_path):
    (tmp_path / "a.csv").write_text("price,tax\n1,\n2 each,\n3,\n")
    db.add_table("prices", tmp_path, samples=False)
    for column, cause in (("price", "a.csv has '2 each'"), ("tax", "has no values")):
        with pytest.raises(foresum.Error, match=cause):
            db.submit(f"SELECT sum({column}) FROM prices")


def test_what_is_stated_holds_for_later_files(db, tmp_path):
    (tmp_path / "part-0").write_text("a;1,5\n")
    stated = {"format": "csv", "decimal": ",", "types": {"v": "DECIMAL(5,1)"}, **HEADERLESS}
    db.add_table("parts", tmp_path, separator=";", **stated)
    (tmp_path / "part-1").write_text("b;1.000\n")
    db.add_table("parts", tmp_path, separator=";", **stated).wait()
    assert db.submit("SELECT sum(v) AS v FROM parts").result()["v"].to_pylist() == [1001.5]
    with pytest.raises(TableError, match="added differently"):
        db.add_table("parts", tmp_path)
    with pytest.raises(foresum.Error, match="heder"):
        db.add_table("parts", tmp_path, heder=False)


def test_a_far_time_with_no_range_is_refused_or_read(engine, tmp_path):
    write(tmp_path / "0.parquet", {"t": FINE})
    write(tmp_path / "1.parquet", {"t": [datetime(9999, 12, 31)]}, write_statistics=False)
    try:
        table = add(engine, tmp_path)
    except TableError as refusal:
        assert "1.parquet has others" in str(refusal)
    else:
        assert ask(engine, table, "SELECT count(t) FROM t") == [(2,)]


@pytest.mark.parametrize("kind", ["{}", *NESTINGS])
@pytest.mark.parametrize("options", [{"write_statistics": False}, INT96], ids=["bare", "int96"])
def test_so_is_one_that_is_nested_or_int96(engine, tmp_path, kind, options):
    nested = NESTINGS.get(kind, lambda times: times)
    write(tmp_path / "0.parquet", {"t": nested(FINE)})
    write(tmp_path / "1.parquet", {"t": nested(pa.array([datetime(2000, 1, 1)]))}, **options)
    assert len(contents(engine, add(engine, tmp_path))) == 2
    write(tmp_path / "2.parquet", {"t": nested(pa.array([datetime(9999, 1, 1)]))}, **options)
    with pytest.raises(TableError, match=r"2\.parquet has others"):
        add(engine, tmp_path)
    assert len(contents(engine, add(engine, tmp_path, types={"t": kind.format("TIMESTAMP")}))) == 3
