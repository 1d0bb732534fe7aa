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
]
SCALARS = [
    "SELECT id, j, o, (SELECT {q} FROM t WHERE t.id = u.id) AS q FROM t u",
    "SELECT id, j, o, 1 + (SELECT {q} FROM t WHERE t.id = u.id + 1) AS q FROM t u",
    "SELECT id, j, o, (SELECT coalesce({q}, 7) FROM t WHERE t.id = u.id + 3) AS q FROM t u",
]
READERS = [
    "SELECT j, max(q) FROM {z} GROUP BY j HAVING j <> 0",
    "SELECT j, max(q) FROM {z} GROUP BY j HAVING j < 1",
    "SELECT id, CASE WHEN j <> 0 THEN q END FROM {z}",
    "SELECT max(q) FILTER (WHERE j <> 0), max(q) FROM {z}",
    "SELECT q FROM {z} JOIN t USING (id) WHERE t.j <> 0",
    "SELECT sum(q) FROM t JOIN {z} USING (id) WHERE z.j <> 0",
]


@pytest.fixture(scope="module")
def server():
    with real_postgres() as connection:
        yield connection


@pytest.mark.parametrize("source", UNIONS + SCALARS)
def test_it_fails_only_where_postgres_does(server, pg, db, tmp_path, source):
    table = dividing.add_table(db, tmp_path, "pg_guarded")
    trial = dividing.Trial(server, pg, "pg_guarded")
    for reader, form in zip(READERS, cycle(["within", "view", "with", "view"])):
        trial.compare(source, reader, ("f", "n"), form)
    pg.execute("DROP VIEW pg_divided")
    table.drop()
    assert not trial.wrong, "\n".join(trial.wrong)
    assert not trial.refused, "\n".join(trial.refused)
