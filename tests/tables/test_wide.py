"""A text file of many columns is inspected a few at a time, with the same findings."""

import json
import re

import pytest

from foresum.engine import Engine
from foresum.model.errors import TableError
from foresum.tables.text import inference as text
from foresum.tables.text import spelling
from tests.tables.rig import contents, summary, table_of, types

KINDS = ["BIGINT", "DOUBLE", "VARCHAR", "DATE"]


@pytest.fixture
def in_pairs(monkeypatch):
    monkeypatch.setattr(spelling, "CHOSEN_AT_ONCE", 2)
    monkeypatch.setattr(text, "SUMMARISED_AT_ONCE", 2)


def row_of(r, width):
    return {f"q{i}": [r + i, r + 0.5, f"w{r}", f"2024-01-0{r + 1}"][i % 4] for i in range(width)}


@pytest.mark.parametrize("suffix", ["csv", "jsonl"])
def test_no_query_asks_about_every_column(engine, tmp_path, monkeypatch, suffix):
    """The time to plan one grows with the square of their number."""
    rows, asked, query = [row_of(r, 208) for r in range(3)], [], Engine.query
    monkeypatch.setattr(Engine, "query", lambda e, q, **t: asked.append(q) or query(e, q, **t))
    lines = [",".join(map(str, line)) for line in (rows[0], *(row.values() for row in rows))]
    lines = lines if suffix == "csv" else map(json.dumps, rows)
    table = table_of(engine, tmp_path, "\n".join(lines) + "\n", suffix=suffix)
    assert list(types(table).values()) == KINDS * 52
    assert [summary(table, fact, "q204") for fact in ("min", "max", "nulls")] == [[204], [206], [0]]
    assert 0 < max(len(re.findall(r"\[\] AS c\d", sql)) for sql in asked) <= 50
    assert 0 < max(len(re.findall(r" AS fits\d", sql)) for sql in asked) <= 200


def test_a_late_value_types_its_own_column_again(engine, tmp_path, in_pairs):
    table = table_of(engine, tmp_path, "a,b,c,d,e\n" + "1,2,3,4,5\n" * 2100 + "1,2,3.5,4,x\n")
    assert list(types(table).values()) == ["BIGINT", "BIGINT", "DOUBLE", "BIGINT", "VARCHAR"]
    assert (1, 2, 3.5, 4, "x") in contents(engine, table)


@pytest.mark.parametrize("last", ["Total,30,z,z", "z,30,z,Total"])
def test_a_total_is_found_by_a_label_in_any_column(engine, tmp_path, in_pairs, last):
    with pytest.raises(TableError, match="a row of totals"):
        table_of(engine, tmp_path, f"a,n,b,c\nx,10,x,x\ny,13,y,y\nw,7,w,w\n{last}\n")


def test_a_name_like_a_total_costs_no_filter_for_each_column(engine, tmp_path, monkeypatch):
    """DuckDB's memory grows with the square of their number."""
    asked, query = [], Engine.query
    monkeypatch.setattr(Engine, "query", lambda e, q, **t: asked.append(q) or query(e, q, **t))
    lines = [["shop", *(f"d{j}" for j in range(40))]]
    for i, shop in enumerate(["Aldi", "Total Wine", "Costco", "Target"]):
        lines.append([shop, *(str(i + j + 1) for j in range(40))])
    table = table_of(engine, tmp_path, "".join(",".join(line) + "\n" for line in lines))
    assert len(contents(engine, table)) == 4
    assert max(sql.count("FILTER") for sql in asked if "max(" in sql and " AS fits" not in sql) < 9


def test_a_total_is_found_in_one_column_of_many(engine, tmp_path, in_pairs):
    rows = "x,1,5,2,10\ny,2,6,3,13\nw,4,7,5,7\nTotal,2.3,6,3.3,30\n"
    with pytest.raises(TableError, match="a row of totals, so e would"):
        table_of(engine, tmp_path, f"a,b,c,d,e\n{rows}")
