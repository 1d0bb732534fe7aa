"""Unions, padded joins, clashing names and the manual's rules, on each path that a query can take.

A case that begins with `ordered` is compared in order. `«ours¦DuckDB's»` spells out a rule.
"""

import re
from pathlib import Path

import pytest

from foresum.model.errors import QueryError
from foresum.model.statements import read_statement
from tests.differential.nested import LARGE, write_tables
from tests.differential.nesting import spelled
from tests.sql.desk import Desk
from tests.sql.messy import difference

CASES = dict(re.findall(r"-- (.*)\n([^;]*);", Path(__file__).with_name("nested.sql").read_text()))


def with_union(sql):
    union = "WITH u AS (FROM events UNION ALL FROM archive)"
    return f"{union}, {sql[5:]}" if sql.startswith("WITH") else f"{union} {sql}"


@pytest.fixture(scope="module")
def places(tmp_path_factory):
    folder = tmp_path_factory.mktemp("nested")
    duck, lookups = write_tables(folder, seed=1)
    return Desk({name: folder / name for name in LARGE}, lookups), duck


@pytest.mark.parametrize("case", CASES)
def test_it_gives_duckdbs_answer(places, case):
    (desk, duck), sql = places, with_union(CASES[case])
    truth = duck.sql(spelled(sql, 2)).to_arrow_table()
    assert not difference(desk.answer(spelled(sql, 1)), truth, case.startswith("ordered"))


@pytest.mark.parametrize(
    ("sql", "name"),
    [
        ("SELECT DISTINCT k, count(*) OVER (PARTITION BY k) FROM u", "A window over rows"),
        ("SELECT DISTINCT k FROM u QUALIFY count(*) OVER (PARTITION BY k) > 9", "A window"),
        ("SELECT DISTINCT count(*) OVER () FROM tiers LEFT JOIN events USING (k)", "A window"),
        ("SELECT DISTINCT count(*) OVER () FROM events", "A window over rows"),
        ("SELECT DISTINCT ON (k) k, id FROM u", "DISTINCT ON"),
        ("SELECT stddev(id) FROM tiers LEFT JOIN u USING (k)", "stddev over a UNION ALL"),
        ("SELECT quantile_cont(cash, 0.1 ORDER BY cash DESC) FROM events", "descending"),
        ("SELECT last(DISTINCT k) FROM (FROM events ORDER BY id)", "last"),
        ("SELECT e FROM events e", "no column e"),
    ],
)
def test_what_is_not_handled_is_refused_so_that_a_small_table_runs_whole(places, sql, name):
    with pytest.raises(QueryError, match=name) as refusal:
        places[0].answer(with_union(sql))
    assert refusal.value.is_unsupported


def test_a_column_may_be_called_pivot():
    sql = "SELECT k AS pivot, t.pivot FROM events JOIN tiers t ON true"
    assert read_statement(sql).query == sql
