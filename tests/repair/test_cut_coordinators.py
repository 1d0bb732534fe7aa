"""A worker that one coordinator cannot reach is not absent, while another can."""

import pytest

import foresum
from faults.replicas import cuts
from tests.tables.rig import PLAIN, write
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_it_neither_ends_nor_forgets_nor_refuses_that_workers_files():
    with foresum.LocalCluster(coordinators=3, workers=2, planners=1) as cluster:
        near, far = cluster.nodes[3:]

        def put(path, x, *workers):
            for worker in workers:
                write(worker.folder / "chunks" / f"{path}.parquet", {"x": [x]}, **PLAIN)

        def is_refused(call, *args, **options):
            try:
                call(*args, **options)
            except foresum.Error as error:
                return "cannot reach worker-1, which another can" in str(error)
            return False

        put("watched/a", 1, near)
        put("watched/b", 10, near, far)
        put("announced/a", 1, near)
        put("announced/b", 10, far)
        with foresum.connect(cluster.url) as db, cuts.at(cluster, 0) as first:
            for name in "watched", "announced":
                db.add_table(name, f"workers:{name}", samples=False, follow=name)
            with cuts.cut(cluster, far, 0), cuts.at(cluster, 1) as second:
                eventually(lambda: len(first.pool().workers) == 1)
                eventually(lambda: len(second.pool().workers) == 2)
                eventually(lambda: is_refused(first.drain, far.name))
                db.table("watched").refresh()
                (near.folder / "chunks/watched/b.parquet").unlink()
                is_refused(first.table("watched").refresh)  # unless another has taken it
                assert db.table("watched").refresh().info.chunks == 2
                put("announced/c", 100, far)
                table = first.table("announced")
                assert is_refused(table.refresh, forget_absent=True)
                assert is_refused(table.announce, "announced/c.parquet")
                assert db.table("announced").announce("announced/c.parquet").info.chunks == 3
