"""Random changes and faults, on two hosts of two workers each, against a model of the files."""

import os
from pathlib import Path

import pytest

import faults
import foresum
from faults.replicas.calls import CallsModel
from faults.replicas.model import Broken, Model
from faults.replicas.unwatched import UnwatchedModel
from tests.repair.rig import quick_cluster
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
SEED, STEPS = int(os.environ.get("COPIES_SEED", "1")), int(os.environ.get("COPIES_STEPS", "17"))


def test_no_file_is_lost_and_no_fresh_answer_is_wrong(tmp_path):
    (tmp_path / "hosts").touch()
    with quick_cluster(tmp_path) as cluster:
        Model(cluster, SEED).run(STEPS)


@pytest.mark.parametrize(
    "kinds",
    [
        ("miss_a_compaction", "cover_a_correction", "roll_back", "reboot", "move"),
        ("delete_as_a_holder_dies", "change_while_dropped", "restore_past_changes"),
        ("expire", "gain_while_absent"),
    ],
    ids=lambda kinds: kinds[0],
)
def test_an_operator_need_only_settle_what_nobody_watched(tmp_path, kinds):
    with quick_cluster(tmp_path) as cluster:
        UnwatchedModel(cluster, SEED).run(len(kinds), kinds)


def test_no_call_loses_a_file_that_it_does_not_name(tmp_path):
    kinds = "set_aside", "set_aside_twice", "compact", "convert", "restore_announced", "rot"
    with quick_cluster(tmp_path) as cluster:
        CallsModel(cluster, SEED).run(len(kinds), kinds)


def test_a_planted_early_deletion_is_caught(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(faults.__file__).with_name("plants")), os.pathsep)
    monkeypatch.setenv("FORESUM_PLANT", "early_deletion")
    with foresum.LocalCluster(workers=3, planners=1) as cluster:
        model = Model(cluster, SEED)
        with pytest.raises(Broken, match=r"no disk has|a drain left"):
            model.drain()
            eventually(lambda: model._short(1))
            model.settle()
