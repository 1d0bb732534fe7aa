"""An output is written however its table is spelled, and can be added as a table."""

import psycopg
import pyarrow.parquet as pq
import pytest

import foresum


@pytest.fixture(scope="module")
def out(tmp_path_factory):
    return tmp_path_factory.mktemp("out")


@pytest.fixture(scope="module")
def cluster(out):
    with foresum.LocalCluster(None, 1, 1, outputs=[out], planners=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def db(cluster):
    with foresum.connect(cluster.url) as db:
        db.upload("t", {"n": [1, 2], "k": ["a", "b"]})
        yield db


@pytest.mark.parametrize(
    "form",
    ["public.t TO {}", 'PUBLIC."t" (n) TO {}', "public.t TO {} WITH (PARTITION_BY (k))"],
)
def test_postgres_copies_a_table_that_is_named_with_its_schema(cluster, db, out, tmp_path, form):
    path = out / tmp_path.name
    with psycopg.connect(cluster.postgres_url) as pg:
        assert pg.execute("COPY " + form.format(f"'{path}'")).statusmessage == "COPY 2"
        with pg.cursor().copy("COPY public.t (n) TO STDOUT WITH CSV") as copy:
            assert b"".join(copy) == b"1\n2\n"
    assert sorted(pq.read_table(path)["n"].to_pylist()) == [1, 2]


@pytest.mark.parametrize(
    ("key", "folder"), [("_tmp_k", "%5Ftmp_k=a"), ("_BAK-k", "%5FBAK-k=a"), ("_k", "_k=a")]
)
def test_a_partition_does_not_pass_for_a_spare_copy(db, out, key, folder):
    db.query(f"""COPY (SELECT n, k AS "{key}" FROM t) TO '{out}/of{key}' (PARTITION_BY "{key}")""")
    db.add_table("back", out / f"of{key}", samples=False, replace=True)
    rows = db.submit("FROM back ORDER BY n").result(60)
    assert rows.to_pydict() == {"n": [1, 2], key: ["a", "b"]}
    assert (out / f"of{key}" / folder).is_dir()


@pytest.mark.xfail(raises=foresum.TableError, strict=True, reason="it has no partition, so no file")
def test_no_rows_in_partitions_keep_their_columns(db, out):
    db.query(f"COPY (FROM t WHERE n < 0) TO '{out}/none' (PARTITION_BY k)")
    assert [*db.add_table("none", out / "none", samples=False).columns()] == ["n", "k"]
