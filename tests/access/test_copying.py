"""`COPY ... TO` and `EXPLAIN` are checked and audited as reads are."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import foresum
from tests.waiting import eventually

VISITS = pa.table({"country": ["DE", "US"], "email": ["a@example.com", "b@example.com"]})


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    outputs = [tmp_path_factory.getbasetemp()]
    with foresum.LocalCluster(workers=2, planners=1, gateways=1, outputs=outputs) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def holder(cluster):
    """Only this worker has the table's file, so jobs wait while it is down."""
    (folder := cluster.nodes[-1].folder / "chunks/visits").mkdir(parents=True)
    pq.write_table(VISITS, folder / "0.parquet")
    return cluster.nodes[-1]


@pytest.fixture
def root(cluster, holder, name):
    with foresum.connect(cluster.url) as root:
        root.add_table(name, "workers:visits", private=True, samples=False)
        yield root


@pytest.fixture
def bob(cluster):
    with foresum.connect(cluster.url, "bob") as bob:
        yield bob


def test_only_granted_columns_are_written(root, bob, name, tmp_path):
    copy = f"COPY (FROM {name} WHERE country <> 'US') TO '{tmp_path}/out'"
    for sql in copy, f"EXPLAIN FROM {name}":
        with pytest.raises(foresum.Denied):
            bob.submit(sql)
    root.grant(name, "bob", without=["email"])
    with pytest.raises(foresum.QueryError, match=r'column "?email'):
        bob.submit(f"COPY {name} (email) TO '{tmp_path}/out'")
    assert not list(tmp_path.iterdir())
    (job := bob.submit(copy)).result(60)
    assert pq.read_table(tmp_path / "out").to_pydict() == {"country": ["DE"]}
    [record] = root.audit(job=job.id, action="query").to_pylist()
    assert (record["user"], record["columns"]) == ("bob", [f"{name}.country"])
    assert "COPY" in record["sql"] and "US" not in record["sql"]


def test_a_revoke_stops_a_copy_that_is_under_way(root, bob, holder, name, tmp_path):
    root.grant(name, "bob")
    holder.kill()
    job = bob.submit(f"COPY {name} TO '{tmp_path}/out'")
    root.revoke(name, "bob")
    holder.start()
    with pytest.raises(foresum.JobStopped, match="bob may not read"):
        root.job(job.id).result(60)
    eventually(lambda: not list(tmp_path.iterdir()))


def test_stale_rows_are_written_only_if_that_is_allowed(root, tmp_path):
    (logs := tmp_path / "logs").mkdir()
    pq.write_table(VISITS, logs / "0.parquet")
    table = root.add_table("torn", logs, samples=False)
    (logs / "1.parquet").write_bytes(b"PAR1 torn PAR1")
    with pytest.raises(foresum.Error, match=r"1\.parquet"):
        table.refresh()
    copy = f"COPY torn TO '{tmp_path}/out'"
    with pytest.raises(foresum.JobStopped, match="allow_stale"):
        root.submit(copy).result(60)
    assert not (tmp_path / "out").exists()
    with pytest.warns(match="may differ"):
        root.submit(copy, allow_stale=True).result(60)
    assert pq.read_table(tmp_path / "out").sort_by("country") == VISITS
