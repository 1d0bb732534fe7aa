"""A rewriting for Postgres loses no column and renumbers no group. The rows are PostgreSQL 15's."""

import pytest

DAYS = "(VALUES (30, 1)) d(spend, day)"


@pytest.mark.parametrize(
    "join",
    [
        f"generate_series(1, 1) AS day LEFT JOIN {DAYS} USING (day)",
        f"unnest(ARRAY[1, 2]) AS day JOIN {DAYS} USING (day)",
        f"{DAYS} NATURAL JOIN generate_series(1, 2) AS day",
    ],
)
def test_a_join_to_a_series_has_all_its_columns(pg, join):
    assert pg.execute(f"SELECT * FROM {join}").fetchall() == [(1, 30)]


def test_the_star_of_an_exists_needs_no_order(pg):
    join = f"{DAYS} JOIN (VALUES (1)) a(day) USING (day) JOIN (VALUES (1)) b(day) ON b.day = d.day"
    assert pg.execute(f"SELECT EXISTS (SELECT * FROM {join})").fetchone() == (True,)


@pytest.mark.parametrize(
    ("item", "value"),
    [
        (r"regexp_replace('al', '(l)|(l)(o)', '<\1,\2,\3>')", "a<l,,>"),
        ("substring('al' from '(l)|(l)o')", "l"),
        ("regexp_replace('alo', '(l)|(l)(o)', '')", "a"),
        ("regexp_replace('AB', '(?i)a|ab', 'X')", "X"),
        (r"regexp_replace('alo', '(l)|(l)(o)', '<\1,\2,\3>')", "a<,l,o>"),
        ("substring('alo' from '(l)|(l)o')", None),
    ],
)
def test_alternatives_keep_their_groups_and_flags(pg, item, value):
    assert pg.execute(f"SELECT {item}").fetchone() == (value,)
