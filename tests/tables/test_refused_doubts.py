"""A doubt that is noticed is a refusal, at the add and later, until an option settles it."""

import gzip
import json
import subprocess
import sys
from pathlib import Path

import pytest

import foresum
from foresum.model.errors import TableError
from foresum.tables import SHARED, Survey, list_files
from foresum.tables.doubts import doubts_of
from foresum.tables.inspection import inspect
from tests.tables.rig import add, ask, contents, table_of, types

PRICES = "id,price\n" + "".join(f"{n},123456\n" for n in range(60))


def lines(*rows):
    return "".join(f"{json.dumps(row)}\n" for row in rows)


def events(*values, key="int_value"):
    return lines(*({"params": [{"value": {key: value}}]} for value in values))


def left_out(engine, folder, before):
    survey = Survey("t", {SHARED: list_files(str(folder), Path())}, before, str(folder))
    survey.receive(SHARED, inspect(engine, survey.order(survey.wanted[SHARED]), Path()))
    assert survey.table(engine).chunks == before.chunks
    return " ".join(survey.left_out)


@pytest.mark.parametrize(
    ("suffix", "sound", "doubtful", "told"),
    [
        ("csv", PRICES, PRICES + "7,12", "no last line end.*`accept_unterminated`"),
        ("csv", PRICES, PRICES + "7,", "no last line end"),
        ("csv", PRICES, gzip.compress(f"{PRICES}7,12".encode()), "no last line end"),
        ("csv", gzip.compress(PRICES.encode()), PRICES + "7,12", "no last line end"),
        ("csv", PRICES, f"{PRICES}7,12".encode("utf-16"), "no last line end"),
        ("csv", "k,x\n1,a\n", "k,x\n1,\\N\n", "`nulls`"),
        ("csv", "k,x\n1,a\n", "k,x\n1,\\N\n2,b\n", "`nulls`"),
        ("tsv", "k\tx\n1\ta\n", "k\tx\n1\tMother\\'s Day\n", '`quoting` as "escaped"'),
        ("tsv", "k\tx\n1\ta\n", "k\tx\n1\ta\\tb\n2\t\\N\n", '`quoting` as "escaped"'),
        ("tsv", "k\tx\n1\ta\n", "k\tx\n1\ta\\\tb\n", '`quoting` as "escaped"'),
        ("tsv", "k\tx\na\t7\n", "k\tx\na\t900\nb\t1.200\n", "`decimal`"),
        ("jsonl", '{"x":1}', '{"x":"NA"}', "`nulls`"),
        ("jsonl", '{"x":true}', '{"x":"N/A"}', "`nulls`"),
        ("jsonl", '{"x":{"y":5}}', '{"x":"N/A"}', "`nulls`"),
    ],
    ids=lambda value: repr(value)[-24:],
)
def test_a_doubtful_file_is_refused_whenever_it_comes(
    engine, tmp_path, suffix, sound, doubtful, told
):
    before = table_of(engine, tmp_path, sound, suffix=suffix)
    data = doubtful if isinstance(doubtful, bytes) else doubtful.encode()
    (tmp_path / f"new.{suffix}").write_bytes(data)
    with pytest.raises(TableError, match=rf"new\.{suffix}.*{told}"):
        add(engine, tmp_path)
    assert f"new.{suffix}" in left_out(engine, tmp_path, before)


@pytest.mark.parametrize(
    ("suffix", "first", "second"),
    [("csv", PRICES + "7,12", PRICES), ("jsonl", '{"x":"NA"}', '{"x":1}')],
    ids=["cut", "word"],
)
def test_a_new_file_can_put_a_counted_one_in_doubt(engine, tmp_path, suffix, first, second):
    before = table_of(engine, tmp_path, first, suffix=suffix)
    (tmp_path / f"new.{suffix}").write_text(second)
    assert f"0.{suffix}" in left_out(engine, tmp_path, before)


def test_a_cut_file_is_refused_though_the_whole_ones_have_gone(engine, tmp_path):
    before = table_of(engine, tmp_path, PRICES)
    (tmp_path / "0.csv").write_text(PRICES + "7,12")
    assert "0.csv has no last line end" in left_out(engine, tmp_path, before)


@pytest.mark.parametrize(
    ("texts", "options", "rows"),
    [
        (["x\n1", "x\n2", "x\n", ""], {}, 2),
        (["x\n1\n", "x"], {}, 1),
        (["x\n1\n", "x\n2"], {"accept_unterminated": True}, 2),
        (["x\n" + "1\n" * 2046 + "12"], {"accept_unterminated": True}, 2047),
    ],
    ids=["none has one", "only a header", "stated", "at the end of a block"],
)
def test_other_files_with_no_last_line_end_count(engine, tmp_path, texts, options, rows):
    assert len(contents(engine, table_of(engine, tmp_path, *texts, **options))) == rows


@pytest.mark.parametrize("joint", ["\n", "|"], ids=["in one file", "in two"])
@pytest.mark.parametrize("value", ["1", "1.10", "true"])
def test_a_json_word_is_read_alike_however_the_rows_are_filed(engine, tmp_path, joint, value):
    texts = joint.join([f'{{"x":{value}}}', '{"x":"NA"}']).split("|")
    table = table_of(engine, tmp_path, *texts, suffix="jsonl", nulls=("NA",))
    assert contents(engine, table) == [(json.loads(value),), (None,)]
    assert set(contents(engine, add(engine, tmp_path, types={"x": "VARCHAR"}))) == {
        (value,),
        ("NA",),
    }


@pytest.mark.parametrize("value", ["1", "1.10", "true", '{"y":5}'])
def test_a_new_json_file_of_stated_nulls_leaves_a_columns_type(engine, tmp_path, value):
    texts = f'{{"x":{value}}}', '{"x":""}'
    before = table_of(engine, tmp_path, *texts, suffix="jsonl", nulls=("N/A",))
    (tmp_path / "2.jsonl").write_text('{"x":"N/A"}\n')
    for table in add(engine, tmp_path, before), add(engine, tmp_path, nulls=("N/A",)):
        assert types(table) == types(before)
        assert contents(engine, table) == [(json.loads(value),), (None,), (None,)]
    as_text = add(engine, tmp_path, types={"x": "VARCHAR"})
    assert contents(engine, as_text) == [(value,), ("",), ("N/A",)]


def test_null_markers_hold_in_every_csv_column(engine, tmp_path):
    texts = "at,n,page\n2026-03-01,900,/a\n-,1000,-\n", 'at,n,page\n-,-,"a-b"\n-,-,-\n'
    table = table_of(engine, tmp_path, *texts, nulls=("-", "?"))
    assert types(table) == {"at": "DATE", "n": "BIGINT", "page": "VARCHAR"}
    sql = "SELECT count(*), count(t.at), max(n), count(page) FROM t"
    assert ask(engine, table, sql) == [(4, 1, 1000, 2)] and not table.layout.notes


def test_the_marker_that_a_refusal_names_may_be_padded_as_in_a_spreadsheet(engine, tmp_path):
    (doubt,) = doubts_of(table_of(engine, tmp_path, "k,n\na, -   \n ,2\n").layout)
    assert "also '-'. State `nulls`" in doubt.note
    assert contents(engine, add(engine, tmp_path, nulls=("-",))) == [(" ", 2), ("a", None)]


def test_null_markers_are_whole_strings_of_json_and_no_keys(engine, tmp_path):
    row = {"N/A": {"n": ["N/A", 2]}, "s": 'say "N/A', "t": '"N/A"', "u": "", "v": "\\", "w": 1.10}
    text = lines(row).replace("/", "\\/").replace("1.1", "1.10")
    options = {"nulls": ("N/A", ""), "types": {"w": "VARCHAR"}}
    table = table_of(engine, tmp_path, gzip.compress(text.encode()), suffix="json.gz", **options)
    assert contents(engine, table) == [({"n": [None, 2]}, 'say "N/A', '"N/A"', None, "\\", "1.10")]


@pytest.mark.parametrize(
    ("written", "value"),
    [
        (r"Mother\'s Day", "Mother's Day"),
        (r"a\tb\nc\\t\\\n", "a\tb\nc\\t\\\n"),
        (r"\N", None),
        (r"\\N", "\\N"),
        ('"so" it is', '"so" it is'),
        (r"a\0\b\f", "a\0\b\f"),
        ("a\\\tb\\\nc\\\\", "a\tb\nc\\"),
    ],
)
def test_escaped_text_is_read(engine, tmp_path, written, value):
    text = f"n\ts\n1\t{written}\n\\N\tplain\n"
    table = table_of(engine, tmp_path, text, suffix="tsv", quoting="escaped")
    assert contents(engine, table) == [(1, value), (None, "plain")]
    assert table.layout.shapes[0].dialect.is_copied == ("\\0" in written or "\\\t" in written)


def test_an_unknown_escape_is_refused(engine, tmp_path):
    with pytest.raises(TableError, match=r"line 3: \\x is no escape"):
        table_of(engine, tmp_path, "n\ts\n1\ta\n2\t\\x41\n", suffix="tsv", quoting="escaped")


@pytest.mark.parametrize(
    ("value", "options"), [(r"C:\Users\tom", {}), (r"C:\temp", {"quoting": "none"})]
)
def test_other_backslashes_are_text(engine, tmp_path, value, options):
    table = table_of(engine, tmp_path, f"n\ts\n1\t{value}\n\\N\tb\n", suffix="tsv", **options)
    assert contents(engine, table) == [(1, value), (None, "b")]


@pytest.mark.parametrize(
    ("values", "greatest"),
    [
        (["900", "1200", None], 1200),
        (["9.5", "12"], 12.0),
        (["9", str(2**70)], 2**70),
        ([9, "12"], 12),
    ],
)
def test_quoted_numbers_are_read_as_stated(engine, tmp_path, values, greatest):
    sql = "SELECT max(params[1].value.int_value) FROM t"
    table = table_of(engine, tmp_path, events(*values), suffix="jsonl", quoted_numbers=True)
    assert ask(engine, table, sql) == [(greatest,)]
    assert isinstance(ask(engine, add(engine, tmp_path, quoted_numbers=False), sql)[0][0], str)


@pytest.mark.parametrize("texts", [["0.12345678901234567891"], [str(2**53 + 1), "0.5"]])
def test_quoted_numbers_are_not_rounded(engine, tmp_path, texts):
    with pytest.raises(TableError, match=r"more digits|would round"):
        table_of(engine, tmp_path, *map(events, texts), suffix="jsonl", quoted_numbers=True)


@pytest.mark.parametrize(
    ("key", "values", "is_noted"),
    [
        ("user_id", ["7", "12"], True),
        ("orderId", ["7", "12"], True),
        ("day", ["20260301", "20260302"], True),
        ("area", ["02134", "7"], False),
        ("term", ["7", "12", "shoes"], False),
    ],
)
def test_digits_that_are_labels_stay_text(engine, tmp_path, key, values, is_noted):
    table = table_of(engine, tmp_path, *(events(v, key=key) for v in values), suffix="jsonl")
    assert ask(engine, table, f"SELECT params[1].value.{key} FROM t") == [(v,) for v in values]
    assert (f"params.value.{key} is read as text" in str(table.layout.notes)) == is_noted


def test_text_stays_text_when_its_last_word_goes(engine, tmp_path):
    table = table_of(engine, tmp_path, events("shoes"), events("7", "12"), suffix="jsonl")
    (tmp_path / "0.jsonl").unlink()
    for number in range(2, 4):
        (tmp_path / f"{number}.jsonl").write_text(events(str(10**number)))
        assert len((table := add(engine, tmp_path, table)).chunks) == number


def test_the_command_states_null_markers(shared_cluster, db, tmp_path):
    (tmp_path / "a.tsv").write_text("k\tn\na\t900\n-\t-\nb\t?\nc\t1200\n")
    words = "tables", "add", "marked", str(tmp_path), "--url", shared_cluster.url, "--no-samples"
    done = subprocess.run([sys.executable, "-m", "foresum", *words, "--null", "-", "--null", "?"])
    assert done.returncode == 0
    found = db.submit("SELECT count(k) AS k, max(n) AS n FROM marked").result()
    assert found.to_pylist() == [{"k": 3, "n": 1200}]
    with pytest.raises(foresum.Error, match="nulls"):
        db.add_table("marked", tmp_path, replace=True, nulls=[","])
    db.table("marked").drop()


def test_a_table_is_stale_until_its_cut_file_is_ended(db, tmp_path):
    (tmp_path / "a.csv").write_text(PRICES)
    table, sql = db.add_table("cut", tmp_path, samples=False), "SELECT min(price) FROM cut"
    (tmp_path / "b.csv").write_text(PRICES + "7,12")
    with pytest.raises(TableError, match=r"b\.csv has no last line end"):
        table.refresh()
    with pytest.raises(foresum.Error, match=r"stale.*b\.csv.*`accept_unterminated`"):
        db.submit(sql).result()
    (tmp_path / "b.csv").write_text(PRICES + "7,123\n")
    table.refresh()
    assert db.submit(sql).result()[0].to_pylist() == [123]
    table.drop()
