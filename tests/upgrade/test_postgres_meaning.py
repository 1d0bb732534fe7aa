"""What a release made over Postgres. `make_postgres.py` has the fixture."""

import psycopg
import pytest

import foresum
from foresum.engine import Engine
from foresum.model.catalog.entry import View
from foresum.model.messages.control import SpellOut
from foresum.sql.postgres.views import spell_out_views
from tests.upgrade.make_postgres import RIGHT, WRONG

VIEWS = [name for name, statement in WRONG.items() if statement.startswith("VIEW")]


@pytest.mark.filterwarnings("ignore:.*earlier release made this view")
@pytest.mark.parametrize("release", ["postgres-5", "postgres-6"], indirect=True)
def test_a_view_that_may_be_wrong_is_stale_for_every_client_until_it_is_made_again():
    with (
        foresum.LocalCluster("one", workers=1, planners=1) as cluster,
        foresum.connect(cluster.url) as db,
        psycopg.connect(cluster.postgres_url, autocommit=True) as pg,
    ):
        pg.execute("CREATE VIEW above AS FROM united")
        for name in "above", *VIEWS:
            with pytest.raises(foresum.Stale, match="earlier release made this view"):
                db.submit(f"FROM {name}").result()
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="Make it again"):
                pg.execute(f"FROM {name}")
            assert db.submit(f"FROM {name}").result(allow_stale=True)
        assert len(db.submit("FROM plain").result()) == 2
        confirmed = f"CREATE OR REPLACE VIEW floated AS {db.table('floated').info.view}"
        db.submit(confirmed).result()
        assert len(db.submit("FROM floated").result()) == 2
        for name in set(VIEWS) - {"floated"}:
            pg.execute(f"CREATE OR REPLACE {WRONG[name]}")
            assert db.submit(f"FROM {name}").result()
        assert float(pg.execute("SELECT max(x) FROM above").fetchone()[0]) == 1.05


@pytest.mark.parametrize(
    ("text", "kinds", "is_doubted"),
    [
        ("SELECT f / i AS q FROM u", None, True),
        ("SELECT f / i AS q FROM u", {"q": "FLOAT"}, True),
        ("SELECT f / i AS q FROM u", {}, False),
        ("SELECT s FROM u WHERE f / i > 1", {}, True),
        ("SELECT (f // 2) AS q FROM u", {"q": "INTEGER"}, True),
        ("SELECT s, sum(f) AS f FROM u GROUP BY 1", None, False),
    ],
)
def test_which_old_views_are_doubted(text, kinds, is_doubted):
    columns = {"u": {"i": "INTEGER", "f": "DOUBLE", "s": "VARCHAR"}}
    views, made = {"v": View(text, ("u",), {})}, {} if kinds is None else {"v": kinds}
    order = SpellOut("ann", "FROM v", views, columns=columns, made=made)
    assert spell_out_views(Engine(), order).doubted == ["v"] * is_doubted


@pytest.mark.parametrize("release", ["postgres-5"], indirect=True)
def test_such_a_table_is_named_to_its_readers_until_it_is_made_again():
    cluster, told = foresum.LocalCluster("one", workers=1, planners=1), []
    with cluster, psycopg.connect(cluster.postgres_url, autocommit=True) as pg:
        pg.add_notice_handler(lambda notice: told.append(notice.message_primary))

        def named(sql):
            told.clear()
            pg.execute(sql)
            return [each.split(".")[0].split()[-1] for each in told if "earlier release" in each]

        assert named("CREATE TABLE copied AS FROM mean") == ["mean"]
        for name in "u", *RIGHT:
            assert named(f"FROM {name}") == []
        for name in WRONG.keys() - VIEWS:
            assert named(f"FROM {name}") == [name]
            pg.execute(f"CREATE OR REPLACE {WRONG[name]}")
            assert named(f"FROM {name}") == []
