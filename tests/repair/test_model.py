"""Random changes and faults, on two hosts of two workers each, against a model of the files."""

import os

import pytest

from faults.replicas import Broken, Model
from tests.repair.rig import quick_cluster

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
SEED, STEPS = int(os.environ.get("COPIES_SEED", "1")), int(os.environ.get("COPIES_STEPS", "15"))


def test_no_file_is_lost_and_no_fresh_answer_is_wrong(tmp_path):
    (tmp_path / "hosts").touch()
    with quick_cluster(tmp_path) as cluster:
        Model(cluster, SEED).run(STEPS)


def test_a_planted_early_deletion_is_caught(tmp_path):
    with quick_cluster(tmp_path, workers=3) as cluster:
        model = Model(cluster, SEED)
        model.drain()
        for replica in cluster.folder.glob("*/file-copies/all/*/[!.]*"):
            replica.unlink()
        with pytest.raises(Broken, match="no disk has"):
            model.settle()
