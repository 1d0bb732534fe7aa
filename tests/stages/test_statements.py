"""The reader of a statement's opening words."""

import random
from contextlib import suppress

import pytest

from foresum.model.errors import QueryError
from foresum.model.sql.statements import Change, Statement, read_statement
from foresum.sql import table_names


@pytest.mark.parametrize(
    ("sql", "statement"),
    [
        ("SELECT 'drop', created FROM t", Statement("SELECT 'drop', created FROM t")),
        (
            '/* a */ Create OR replace VIEW "a ""b""" AS -- c\nFROM t;',
            Statement("-- c\nFROM t", Change("create", "view", 'a "b"', replaces=True)),
        ),
        (
            "create table if not exists Kept as select 1",
            Statement("select 1", Change("create", "table", "Kept", is_lenient=True)),
        ),
        ("DROP VIEW IF EXISTS v", Statement("", Change("drop", "view", "v", is_lenient=True))),
        (
            "PIVOT t ON a || 'x', b IN (1, 2) USING sum(c)",
            Statement("PIVOT t ON (a || 'x') IN _unlisted, b IN (1, 2) USING sum(c)"),
        ),
        (
            "FROM t PIVOT (sum(x) FOR a IN (1)) JOIN u ON true",
            Statement("FROM t PIVOT (sum(x) FOR a IN (1)) JOIN u ON true"),
        ),
    ],
)
def test_a_statement_is_read(sql, statement):
    assert read_statement(sql) == statement


def test_any_text_is_read_or_refused():
    words = "create drop or replace view table if not exists as pivot on in using for show tables"
    words += (
        " to ( ) ( ) , ; . public t \"t\" \" ' 'a' /* */ -- select from 1 case end [ ] $$ \n \0"
    )
    pick, changes = random.Random(1), 0
    for _ in range(5000):
        start = pick.choice(
            [
                "",
                "create view v",
                "drop table",
                "pivot t on",
                "create table t as",
                "explain",
                "copy",
                "copy t to '/a'",
            ]
        )
        sql = " ".join([start, *pick.choices(words.split(" "), k=pick.randint(0, 7))])
        with suppress(QueryError):
            query, change, *_ = read_statement(sql)
            changes += change is not None
            assert change is None or sql.lstrip().startswith(("create", "drop", "/*", "--", ";"))
            table_names(query)
    assert changes > 100
