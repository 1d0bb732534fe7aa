"""Times written with Postgres's templates, as Superset writes them."""

import datetime as dt
import random

import pytest
from psycopg import errors

from foresum.gateway.postgres.templates import respelled
from foresum.model.sql.lexing import spell, statements


def test_a_time_range_gives_the_rows_of_its_literals_and_prunes_as_they_do(pg, db, true_answer):
    sql = """SELECT DATE_TRUNC('day', ts) AS ts, count(*) AS ranged FROM public.events
        WHERE ts >= {} AND ts < {} GROUP BY DATE_TRUNC('day', ts) ORDER BY 1"""
    start = "TO_TIMESTAMP('2026-11-02 09:30:00.000000', 'YYYY-MM-DD HH24:MI:SS.US')"
    rows = pg.execute(sql.format(start, "TO_DATE('2026-11-09', 'YYYY-MM-DD')")).fetchall()
    plain = sql.format("'2026-11-02 09:30'", "'2026-11-09'").replace("public.", "")
    assert rows == [tuple(row.values()) for row in true_answer(plain).to_pylist()]
    job = next(job for job in db.jobs() if "ranged" in job.request.sql)
    assert job.snapshot().chunks.pruned == db.submit(plain).wait_exact().chunks.pruned != []


def test_times_are_written_and_read_as_postgres_does(pg):
    row = pg.execute(
        """SELECT to_char(to_timestamp('2021-01-03T15:04:05.5', 'yyyy-mm-dd"T"hh24:mi:ss.us'),
            'Dy DD Mon YYYY, HH12:MI:SS.MS PM IYYY-IW DDD FMMonth'),
        to_date('03/02/2020', 'DD/MM/YYYY'), 'to_date(a, ''YYYY'')', epoch(to_timestamp(5))"""
    ).fetchone()
    written = "Sun 03 Jan 2021, 03:04:05.500 PM 2020-53 003 January"
    assert row == (written, dt.date(2020, 2, 3), "to_date(a, 'YYYY')", 5)


@pytest.mark.parametrize("template", ["YYYY-Q", "Month", "SSSS", "999.99", "%Y", 'DD"'])
def test_a_template_with_no_twin_is_refused(pg, template):
    with pytest.raises(errors.FeatureNotSupported, match="to_char"):
        pg.execute(f"SELECT to_char(now(), '{template}')")


def test_broken_calls_are_passed_on():
    dice, words = (
        random.Random(1),
        ["to_date", "to_char", "(", "(", ")", ")", ",", "'DD'", "''", "'"],
    )
    for _ in range(5000):
        for tokens in statements(" ".join(dice.choices(words, k=dice.randint(1, 9)))):
            text = spell(respelled(tokens))
            assert text == spell(tokens) or "'%d'" in text or "'%d|%Y'" in text


def test_twelve_with_no_meridiem_is_midnight(pg):
    row = pg.execute(
        """SELECT to_timestamp('2024-01-02 ' || '12:30', 'YYYY-MM-DD HH12:MI'),
        to_timestamp(%s, 'YYYY-MM-DD HH:MI'), to_date('2024-01-02 12', 'YYYY-MM-DD HH'),
        to_timestamp('2024-01-02 12:30 PM', 'YYYY-MM-DD HH:MI AM'), to_timestamp(NULL, 'HH'),
        to_char(TIMESTAMP '2024-01-02 00:30', 'HH:MI')""",
        ["2024-01-02 11:30"],
    ).fetchone()
    midnight, eleven, noon = (
        dt.datetime(2024, 1, 2, hour, 30, tzinfo=dt.UTC) for hour in (0, 11, 12)
    )
    assert row == (midnight, eleven, noon.date(), noon, None, "12:30")
