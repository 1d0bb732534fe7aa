"""The units of durations in tables that an earlier release added are found with no operator."""

import os
import re
from pathlib import Path

import pyarrow as pa
import pytest

import foresum
from tests.tables.rig import write
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*may differ from its files")
TABLES = {
    "mixed": ["ns", "us"],
    "mixed_pinned": ["ns", "us"],
    "alike": ["ms", "ms"],
    "drifted": ["ms", "ms"],
}


def put(path, unit):
    write(path, {"n": [int(path.stem)], "x": pa.array([5], pa.duration(unit))})


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("units")


@pytest.fixture(scope="module")
def db(folder):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent / "unitless"), os.pathsep)
        with foresum.LocalCluster(folder / "c", workers=1) as up, foresum.connect(up.url) as db:
            for name, units in TABLES.items():
                for number, unit in enumerate(units):
                    put(folder / name / f"{number}.parquet", unit)
                db.add_table(name, folder / name, pinned=name in ("mixed_pinned", "drifted"))
            assert total(db, "mixed") == 10
    (folder / "drifted/1.parquet").unlink()
    with foresum.LocalCluster(folder / "c", workers=1) as up, foresum.connect(up.url) as db:
        yield db


def total(db, rows, allow_stale=True):
    try:
        return db.submit(f"SELECT sum(x) FROM {rows}").result(allow_stale=allow_stale)[0][0].as_py()
    except foresum.TableError as error:
        return str(error)


def test_durations_that_the_last_release_mixed_are_found(db, folder):
    for name in "mixed", "mixed_pinned":
        assert "one unit" in total(db, name, allow_stale=False) and total(db, name) == 5
    put(folder / "mixed/1.parquet", "ns")
    eventually(lambda: total(db, "mixed") == 10)


def test_nor_is_a_new_file_mixed_with_its_old_ones(db, folder):
    assert total(db, "alike") == 10
    put(folder / "alike/2.parquet", "us")
    with pytest.raises(foresum.TableError, match="one unit"):
        db.table("alike").refresh()
    assert total(db, "alike") == 10


def test_a_pinned_file_that_has_gone_is_not_pruned_by_what_the_last_release_found(db):
    refusal = total(db, "drifted WHERE n = 0", allow_stale=False)
    assert re.search(r"1\.parquet: it is missing.*a refresh", refusal)
    assert total(db, "drifted WHERE n = 0") == 5
    db.table("drifted").refresh()
    assert total(db, "drifted WHERE n = 0") == 5
