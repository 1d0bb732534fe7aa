"""Ordinary files load, or get a message that names the cause. No stated type changes a value."""

import json

import pytest

from foresum.engine import Engine
from foresum.model.errors import Error, TableError
from tests.tables.rig import add, ask, contents, table_of, write


def read(engine, folder, source, value, kind):
    if source == "csv":
        (folder / "a.csv").write_text(f"n,x\n1,{value}\n")
    elif source == "parquet":
        write(folder / "a.parquet", {"x": [value]})
    elif source == "nested":
        write(folder / "a.parquet", {"x": [[value]]})
    else:
        write(folder / f"x={value}/a.parquet", {"n": [1]})
    table = add(engine, folder, types={"x": kind + "[]" * (source == "nested")})
    return ask(engine, table, f"SELECT x{'[1]' * (source == 'nested')}::VARCHAR FROM t")[0][0]


@pytest.mark.parametrize("source", ["csv", "parquet", "nested", "folder"])
@pytest.mark.parametrize(
    ("kind", "plain", "value", "odd"),
    [
        ("TIME", "2026-01-01 13:30:00", "13:30:00", "2026-01-01 01:30:00 PM"),
        ("TIME", "5:00:00Z", "05:00:00", "10:00:00+05:00"),
        ("BIGINT", "12", "12", "1_2"),
        ("INTEGER", "-031", "-31", "0x1F"),
        ("DOUBLE", "1e3", "1000.0", "1_0.5"),
    ],
)
def test_text_must_plainly_be_of_its_type(
    engine, tmp_path_factory, source, kind, plain, value, odd
):
    assert read(engine, tmp_path_factory.mktemp("plain"), source, plain, kind) == value
    with pytest.raises(Error, match=r"stated to be|does not hold"):
        read(engine, tmp_path_factory.mktemp("odd"), source, odd, kind)


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="it is read as infinity")
def test_a_number_that_is_too_large_for_a_stated_double_is_refused(engine, tmp_path):
    with pytest.raises(Error, match=r"stated to be|does not hold"):
        read(engine, tmp_path, "csv", "1e999", "DOUBLE")


def test_only_0_and_1_are_booleans(engine, tmp_path):
    path, options = tmp_path / "a.parquet", {"types": {"x": "BOOLEAN"}}
    table = add(engine, write(path, {"x": [0, 1, None]}), **options)
    assert contents(engine, table) == [(False,), (True,), (None,)]
    with pytest.raises(Error, match="must be 0 or 1"):
        contents(engine, add(engine, write(path, {"x": [0.5]}), **options))


def test_fields_that_spaces_part_are_not_one_column(engine, tmp_path):
    rows = "".join(f"2 eni-{n} 443 {n}00 ACCEPT\n" for n in (1, 2))
    with pytest.raises(TableError, match=r"' ' seems to part.*`separator`"):
        table_of(engine, tmp_path, f"version interface port bytes action\n{rows}")
    assert ask(engine, add(engine, tmp_path, separator=" "), "SELECT sum(bytes) FROM t") == [(300,)]


@pytest.mark.parametrize("text", ["Date of birth\n5 Jan 2026\n", "a b c d\nto be or not\n"])
def test_words_are_one_column(engine, tmp_path, text):
    assert len(table_of(engine, tmp_path, text).layout.columns) == 1


def test_a_line_that_is_too_long_is_refused_in_few_words(engine, tmp_path):
    with pytest.raises(TableError, match="a line of over 2 MiB") as refusal:
        table_of(engine, tmp_path, f"id,a,b\n1,u,v\n2,{'x' * 1_500_000},{'y' * 1_500_000}\n")
    assert len(str(refusal.value)) < 500


@pytest.mark.parametrize("wrap", [lambda views: views, lambda views: [views]], ids=["bare", "list"])
def test_an_object_with_ids_for_keys_takes_little_memory(tmp_path, wrap):
    rows = ({"x": n, "views": wrap({f"page{n}": {"n": 1, "at": "a"}})} for n in range(900))
    text, engine = "".join(f"{json.dumps(row)}\n" for row in rows), Engine(256)
    table = table_of(engine, tmp_path, text, suffix="jsonl")
    assert ask(engine, table, "SELECT sum(x) FROM t", ["x"]) == [(404550,)]
