"""What 0.6.0's statements made opens whole. `make_written.py` has the fixture."""

import json
import shutil
from pathlib import Path

import pytest

import foresum
from faults.decoding import files_with
from foresum.cluster import operate
from tests.purge.test_leftovers import purge
from tests.upgrade.make_written import GONE, PLACES, state
from tests.writes.rig import run

pytestmark = [
    pytest.mark.parametrize("release", ["written-7"], indirect=True),
    pytest.mark.filterwarnings("ignore::UserWarning"),
]


def check_whole(db):
    assert state(db) == json.loads(Path("one.json").read_text())
    for name in "lab.days", "final", "small":
        run(db, f"INSERT INTO {name} VALUES ('new', 1)")
        assert run(db, f"DELETE FROM {name} WHERE k = 'new'") == [(1,)]
    with pytest.raises(foresum.Error, match="schema lab is not empty"):
        run(db, "DROP SCHEMA lab")


def test_the_folder_and_a_backup_of_it():
    with foresum.LocalCluster("one", workers=2, planners=1) as cluster:
        check_whole(db := foresum.connect(cluster.url))
        db.table("logs").wait()
        operate.backup(cluster.config, Path("later.tar"))
    shutil.rmtree("out")
    for folder in Path("one").glob("coordinator*"):
        shutil.rmtree(folder)
    with foresum.LocalCluster("one", workers=2, planners=1) as cluster:
        operate.restore(cluster.config, Path("later.tar"))
        check_whole(foresum.connect(cluster.url))


def test_its_backup_restores_from_the_files_that_it_names():
    for worker in ("worker-0", "worker-1"):
        shutil.copytree(f"one/{worker}/chunks", f"new/{worker}/chunks")
    old = list(Path("out/_foresum").iterdir())
    with foresum.LocalCluster("new", workers=2, planners=1, **PLACES) as cluster:
        assert not operate.restore(cluster.config, Path("one.tar")).missing
        db = foresum.connect(cluster.url)
        assert files_with(GONE, "out") and not purge(db, "lab.days").is_clean
        for folder in old:
            shutil.rmtree(folder)
        assert not files_with(GONE, "out")
        check_whole(db)
