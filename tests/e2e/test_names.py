"""A table's name is only a name: whatever it looks like, it reaches no file and no other table."""

import pyarrow as pa
import pytest

import foresum
from foresum.engine import quote

LABELS = pa.table({"device": ["tv", "phone"]})
KELVIN = "\N{KELVIN SIGN}"
"""Python takes it for a capital k, and DuckDB does not."""


def test_dropping_a_name_that_ends_in_a_slash_spares_the_names_below_it(db):
    below = db.upload("logs/2024", LABELS)
    db.upload("logs/", LABELS).drop()
    assert db.table("logs/2024").info.rows == 2
    below.drop()


@pytest.mark.parametrize("as_cte", [True, False])
def test_a_name_that_only_looks_like_a_files_does_not_open_it(db, tmp_path, as_cte):
    (tmp_path / "k.csv").write_text("private\n1\n")
    file, twin = (quote(f"{tmp_path}/{stem}.csv") for stem in ("k", KELVIN))
    sql = f"SELECT f.*, count(*) FROM events, {twin} AS g, {file} AS f GROUP BY ALL"
    if as_cte:
        with pytest.raises(foresum.NotFound, match="no table"):
            db.submit(f"WITH {twin} AS (SELECT 1) {sql}")
    else:
        upload = db.upload(f"{tmp_path}/{KELVIN}.csv", LABELS)
        assert db.submit(sql).result().column_names[0] == "device"
        upload.drop()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT device, count(*) FROM events GROUP BY 1 "
        "HAVING (SELECT count(*) FROM groups) = 2 ORDER BY 1",
        "SELECT max(n) FROM (SELECT device, count(*) AS n FROM events GROUP BY 1) "
        "JOIN groups USING (device)",
    ],
)
def test_a_lookup_may_be_named_groups(db, true_answer, sql):
    lookup = db.upload("groups", LABELS)
    expected = true_answer(f"WITH groups(device) AS (VALUES ('tv'), ('phone')) {sql}")
    assert len(expected) and db.submit(sql).result() == expected
    lookup.drop()


def test_a_lookup_named_like_an_inner_relation_is_refused(db):
    lookup = db.upload("_packs", LABELS)
    with pytest.raises(foresum.QueryError, match="begins with an underscore"):
        db.submit("SELECT count(*) FROM events JOIN _packs USING (device)")
    lookup.drop()


def test_every_coordinator_refuses_that_name_alike(ad_log):
    """Only the first gives a new job epoch 1, so an epoch does not show that a job is resumed."""
    with foresum.LocalCluster(None, 3, 1, planners=1) as cluster:
        with foresum.connect(cluster.url) as db:
            db.add_table("events", ad_log, samples=False)
            db.upload("_packs", LABELS)
        for member in reversed(cluster.config.coordinators):
            refused = pytest.raises(foresum.QueryError, match="begins with an underscore")
            with foresum.connect(f"http://{member.host}:{member.port}") as db, refused:
                db.submit("SELECT count(*) FROM events JOIN _packs USING (device)")
