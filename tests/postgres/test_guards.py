"""A zero divisor that an outer query passes over fails nothing, and any other fails."""

from itertools import cycle

import pytest

from tests.postgres import dividing
from tests.postgres.server import INITDB, real_postgres

pytestmark = pytest.mark.skipif(not INITDB, reason="needs a PostgreSQL server")

OWN = "SELECT id, j, o, {q} AS q FROM t"
UNIONS = [
    f"{OWN} UNION ALL SELECT -id, 1, o, f FROM t",
    "SELECT -id AS id, 1 AS j, o, f AS q FROM t UNION ALL SELECT id, j AS k, o, {q} FROM t",
    f"{OWN} UNION SELECT -id, 1, o, f FROM t UNION ALL {OWN}",
    "SELECT id, 1 AS j, o, f AS q FROM t UNION ALL SELECT j, id, o, {q} FROM t",
    f"{OWN} UNION ALL SELECT -id, 1, o, f FROM t ORDER BY q DESC NULLS LAST, id LIMIT 2",
    f"SELECT id, j, o, f AS q FROM t EXCEPT {OWN}",
    f"{OWN} UNION ALL SELECT -id, 0.5, o, f FROM t",
    f"SELECT * FROM ({OWN} UNION ALL SELECT -id, 1, o, f FROM t) y",
]
SCALARS = [
    "SELECT id, j, o, (SELECT {q} FROM t WHERE t.id = u.id) AS q FROM t u",
    "SELECT id, j, o, 1 + (SELECT {q} FROM t WHERE t.id = u.id + 1) AS q FROM t u",
    "SELECT id, j, o, (SELECT coalesce({q}, 7) FROM t WHERE t.id = u.id + 3) AS q FROM t u",
    "SELECT id, j, o, (SELECT {total} FROM t WHERE t.id = u.id) AS q FROM t u",
]
READERS = [
    "SELECT j, max(q) FROM {z} GROUP BY j HAVING j <> 0",
    "SELECT j, max(q) FROM {z} GROUP BY j HAVING j < 1",
    "SELECT id, CASE WHEN j <> 0 THEN q END FROM {z}",
    "SELECT max(q) FILTER (WHERE j <> 0), max(q) FROM {z}",
    "SELECT q FROM {z} JOIN t USING (id) WHERE t.j <> 0",
    "SELECT sum(q) FROM t JOIN {z} USING (id) WHERE z.j <> 0",
    "SELECT CASE WHEN t.j <> 0 THEN q END FROM {z} JOIN t USING (id)",
    "SELECT CASE WHEN t.j < 1 THEN q END FROM {z} JOIN t USING (id)",
    "SELECT max(q) FILTER (WHERE t.j <> 0), count(*) FROM {z} JOIN t USING (id)",
    "SELECT max(q) FILTER (WHERE t.j <> 0), min(q) FROM {z} JOIN t USING (id)",
]


@pytest.fixture(scope="module")
def server():
    with real_postgres() as connection:
        yield connection


@pytest.fixture
def trial(server, pg, db, tmp_path):
    table = dividing.add_table(db, tmp_path, "pg_guarded")
    yield dividing.Trial(server, pg, "pg_guarded")
    pg.execute("DROP VIEW IF EXISTS pg_divided")
    table.drop()


@pytest.mark.parametrize("source", [OWN, *UNIONS, *SCALARS])
def test_it_fails_only_where_postgres_does(trial, source):
    for reader, form in zip(READERS, cycle(["within", "view", "with", "view"])):
        trial.compare(source, reader, ("f", "n"), form)
    assert not trial.wrong, "\n".join(trial.wrong)
    assert not trial.refused, "\n".join(trial.refused)


def test_a_case_guards_a_subquery_of_totals(trial):
    total = "(SELECT {} FROM t WHERE id = 3)".format
    source = f"SELECT CASE WHEN {total('sum(j)')} <> 0 THEN {total('{total}')} END AS q"
    trial.compare(source, "SELECT q FROM {z}", ("f", "n"), "within")
    assert trial.counts == {"same": 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all groups are added up beforehand")
def test_a_join_guards_a_quotient_within_a_subquerys_aggregate(trial):
    source = "SELECT id, (SELECT max({q}) FROM t WHERE t.id = u.id) AS q FROM t u"
    trial.compare(source, "SELECT q FROM {z} JOIN t USING (id) WHERE t.j <> 0", ("f", "n"), "with")
    assert trial.counts == {"same": 1}
