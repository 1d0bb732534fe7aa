"""A text file that cannot be read is refused in its own terms, with a remedy that exists."""

import bz2
import gzip
import json
import lzma
import zlib

import pytest

from foresum.model.errors import TableError
from tests.tables.rig import contents, table_of, types

GOOD = '{"n":1}\n'


def nested(levels):
    return '{"a":' * levels + "1" + "}" * levels


@pytest.mark.parametrize(
    ("text", "told"),
    [
        (GOOD * 4999 + '{"n": x}\n' + GOOD, "Malformed JSON in line 5000, at byte 7"),
        (GOOD + "\n\n" + GOOD + '{"n":', "Malformed JSON in line 5,"),
        (GOOD + '{"s":"\\ud83d"}\n{"n": x}\n', "Malformed JSON in line 3,"),
        ('[{"n":1},\n{"n": x}]', "Malformed JSON in record 2,"),
        (GOOD + '\n{"n":1,"n":2}\n', 'line 3: .* duplicate key "n"$'),
        (GOOD + '{"":2}', 'a row has the key ""'),
        (json.dumps({"a": "x" * (40 << 20)}), "it has a record of over 16 MiB"),
        (nested(150), "it nests .* over 60 deep under a. State that column as JSON"),
        ('{"a":' + "[" * 70 + "]" * 70 + "}", "it nests .* over 60 deep"),
        (nested(5000), "it nests .* over 60 deep"),
    ],
    ids=lambda value: value[-20:],
)
def test_bad_json_names_its_place_and_cause(engine, tmp_path, text, told):
    with pytest.raises(TableError, match=rf"0\.json\.gz: {told}"):
        table_of(engine, tmp_path, gzip.compress(text.encode(), 1), suffix="json.gz")


def test_deep_json_is_read_as_the_refusal_says(engine, tmp_path):
    table = table_of(engine, tmp_path, nested(150), suffix="jsonl", types={"a": "JSON"})
    assert contents(engine, table) == [(nested(149),)]
    assert len(contents(engine, table_of(engine, tmp_path, nested(60), suffix="jsonl"))) == 1


@pytest.mark.parametrize(
    ("suffix", "text"), [("csv", "k,n\n1,5\n2,-\n"), ("jsonl", '{"k":1,"n":5}\n{"k":2,"n":"-"}')]
)
def test_a_dash_under_a_stated_type_is_read_as_the_refusal_says(engine, tmp_path, suffix, text):
    with pytest.raises(TableError, match="`nulls`"):
        table_of(engine, tmp_path, text, suffix=suffix, types={"n": "BIGINT"})
    table = table_of(engine, tmp_path, types={"n": "BIGINT"}, nulls=("-",))
    assert contents(engine, table) == [(1, 5), (2, None)]


def test_half_an_emoji_is_a_replacement_character(engine, tmp_path):
    text = r'{"s":"a\ud83d","t":{"u":"\\ud83d \ud83d\ude00\uDE00\ud83d\u0041"}}'
    table = table_of(engine, tmp_path, text, '{"s":"b"}', suffix="jsonl")
    whole = "\\ud83d \N{GRINNING FACE}\ufffd\ufffdA"
    assert contents(engine, table) == [("a\ufffd", {"u": whole}), ("b", None)]


@pytest.mark.parametrize(
    ("values", "told"), [([0.5, "NaN", 0.25], "has 'NaN'"), (["7", "12"], "are in quotes")]
)
def test_a_warning_blames_no_good_number(engine, tmp_path, values, told):
    text = "\n".join(json.dumps({"id": value}) for value in values)
    assert told in dict(table_of(engine, tmp_path, text, suffix="jsonl").layout.notes)["id"]


@pytest.mark.parametrize("mark", ["^", "\x01"])
@pytest.mark.parametrize("last", ["a", "a,b;c", "a^b,c"])
def test_a_rare_separator_is_asked_for(engine, tmp_path, mark, last):
    with pytest.raises(TableError, match="`separator`"):
        table_of(engine, tmp_path, f"n{mark}s\n1{mark}{last}\n")
    if mark not in last:
        assert contents(engine, table_of(engine, tmp_path, separator=mark)) == [(1, last)]


def test_stated_columns_choose_between_two_separators(engine, tmp_path):
    with pytest.raises(TableError, match=r"into 2 fields by ';', and into 3 fields by '\\t'"):
        table_of(engine, tmp_path, "a;b\t1\t2\nc;d\t3\t4\n", header=False)
    for names in "xy", "xyz":
        table = table_of(engine, tmp_path, header=False, columns=tuple(names))
        assert "".join(types(table)) == names


@pytest.mark.parametrize("stated", [None, "jsonl"])
@pytest.mark.parametrize("codec", ["bz2", "snappy", "lz4", "deflate"])
def test_another_codec_is_named(engine, tmp_path, codec, stated):
    with pytest.raises(TableError, match=f"compressed as .{codec}.*gzip or zstd"):
        table_of(engine, tmp_path, b"\0\0\0\x08", suffix=f"json.{codec}", format=stated)


@pytest.mark.parametrize(("codec", "name"), [(bz2, "bzip2"), (lzma, "xz"), (zlib, "deflate")])
def test_so_it_is_under_a_plain_name(engine, tmp_path, codec, name):
    with pytest.raises(TableError, match=f"compressed with {name}.*gzip or zstd"):
        table_of(engine, tmp_path, codec.compress(GOOD.encode()), suffix="json")
