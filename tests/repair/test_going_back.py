"""The manual's way back to an earlier release, whose workers start on new folders."""

import re
import shutil

import pytest

from tests.repair import rig
from tests.repair.test_last_copies import retire

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
cluster, pool = rig.cluster, rig.pool


def test_a_replica_can_be_copied_out_by_hand_to_the_path_in_its_label(pool):
    pool.put([0], "day=1/a.parquet", x=[1])
    pool.put([1], "b.parquet", x=[10])
    table = pool.add()
    retire(pool, 0)
    (keeper,) = pool.keepers()
    (replica,) = pool.replicas(keeper)
    (path,) = re.findall(rb"t[0-9a-f]{8}/[ -~]+\.parquet", (replica / ".label").read_bytes())
    (home := pool.workers[keeper].folder / "chunks" / path.decode()).parent.mkdir(0o777, True)
    shutil.copyfile(replica / replica.name, home)
    table.drop()
    pool.workers[keeper].kill()
    shutil.rmtree(replica.parent.parent)
    pool.start_all()
    pool.add()
    assert pool.total() == 11 and home == pool.path(keeper, "day=1/a.parquet")
