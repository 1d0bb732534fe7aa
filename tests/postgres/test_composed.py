"""All that Foresum shares with Postgres, against a real server."""

import pytest

from foresum.sql.postgres.functions import NAMESAKES, SHARED
from foresum.sql.syntax.functions import AGGREGATES, SCALARS, WINDOWS
from tests.postgres import dividing
from tests.postgres.composed import Trial
from tests.postgres.server import INITDB, real_postgres

pytestmark = pytest.mark.skipif(not INITDB, reason="needs a PostgreSQL server")


@pytest.fixture(scope="module")
def server():
    with real_postgres() as connection:
        yield connection


def test_each_function_that_both_have_is_listed(server):
    rows = server.execute("SELECT proname FROM pg_proc UNION SELECT oprname FROM pg_operator")
    assert {name for (name,) in rows} & (SCALARS | AGGREGATES | WINDOWS) == SHARED | NAMESAKES


@pytest.mark.parametrize("seed", range(3))
def test_each_expression_gives_postgress_value_or_is_refused(server, seed):
    (trial := Trial(server)).run(seed, 500)
    assert not trial.differences, "\n".join(trial.differences)
    assert trial.counts["refused"] < 75


def test_no_answer_turns_on_a_division_by_zero(server, pg, db, tmp_path):
    table = dividing.add_table(db, tmp_path, "pg_zeros")
    (trial := dividing.Trial(server, pg, "pg_zeros")).run(0, 150)
    pg.execute("DROP VIEW pg_divided")
    table.drop()
    assert not trial.wrong, "\n".join(trial.wrong)
    assert trial.counts["refused"] < min(8, trial.counts["same"] / 10)
    assert trial.counts["same"] >= 50
