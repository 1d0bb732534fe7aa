"""A Parquet table that the last release added is held to what this one checks, pinned or not."""

import os
import struct
from pathlib import Path

import numpy as np
import pytest

import foresum
from foresum.tables.sources import listing
from tests.tables.rig import write
from tests.tables.test_proving import falsify

pytestmark = pytest.mark.filterwarnings("ignore:.*may differ from its files")
FOLDERS = {
    "spare": ["day=1", "day=2", "_tmp_day=2"],
    "doubtful": ["day=1", "_site=a"],
    "true": ["_day=1", "_day=2"],
    "rounded": ["id=9007199254740993"],
}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("old")


@pytest.fixture(scope="module")
def db(folder):
    for name, parts in FOLDERS.items():
        for part in parts:
            write(folder / f"t/{name}/{part}/a.parquet", {"x": [10]})
    write(folder / "t/rounded/a.parquet", {"x": [10], "id": [0.5]})
    write(folder / "t/ranged/b.parquet", {"x": [0]})
    path = write(folder / "t/ranged/a.parquet", {"x": np.arange(5000)})
    falsify(path, struct.pack("<q", 4999), struct.pack("<q", 10))
    path = write(folder / "t/late/a.parquet", {"x": np.arange(5000, dtype="int32")})
    falsify(path, struct.pack("<i", 4999), struct.pack("<i", 10))
    nulls = b"\x16%c\x28\x08"
    falsify(write(folder / "t/nulled/a.parquet", {"x": [7.0] * 20}), nulls % 0, nulls % 40)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(__file__).parent / "trusting"), os.pathsep)
        with foresum.LocalCluster(folder / "c", workers=1) as up, foresum.connect(up.url) as db:
            for source in (folder / "t").iterdir():
                for pinned in False, True:
                    db.add_table(f"{source.name}_{pinned}", source, samples=False, pinned=pinned)
            assert total(db, "spare_True") == 30 and total(db, "ranged_True WHERE x > 4998") is None
    (folder / "t/late").rename(folder / "away")
    (folder / "t/late").mkdir()  # a disk that is yet to be mounted
    with foresum.LocalCluster(folder / "c", workers=1) as up, foresum.connect(up.url) as db:
        yield db


def total(db, rows):
    return db.submit(f"SELECT sum(x) FROM {rows}").result(60)[0][0].as_py()


@pytest.mark.parametrize("pinned", [False, True])
def test_a_false_range_hides_no_row(db, pinned):
    assert total(db, f"ranged_{pinned} WHERE x > 4998") == 4999
    assert db.table(f"ranged_{pinned}").refresh().info.rows == 5001
    assert total(db, f"ranged_{pinned} WHERE x > 4997") == 4999 + 4998


def test_nor_does_that_of_a_file_that_was_away_at_the_upgrade(db, folder):
    names = "late_False", "late_True"
    for name in names:
        with pytest.raises(foresum.TableError, match=r"older release.*a\.parquet: it is missing"):
            total(db, f"{name} WHERE x > 4998")
    (folder / "away").rename(folder / "t/late")
    assert [total(db, f"{name} WHERE x > 4998") for name in names] == [4999, 4999]


@pytest.mark.parametrize("pinned", [False, True])
def test_a_spare_copy_is_left_out(db, pinned):
    assert total(db, f"spare_{pinned}") == total(db, f"true_{pinned}") == 20
    assert db.submit(f"FROM spare_{pinned}").result(60).column_names == ["x", "day"]
    assert db.table(f"spare_{pinned}").refresh().info.rows == 2
    assert not db.submit(f"SELECT max(day) FROM spare_{pinned}").wait_exact().stale


@pytest.mark.parametrize("pinned", [False, True])
@pytest.mark.parametrize(
    ("name", "why"),
    [("doubtful", "spare copy"), ("rounded", "long numbers"), ("nulled", "all null")],
)
def test_what_would_now_be_refused_fails_its_jobs(db, name, why, pinned):
    with pytest.raises(foresum.TableError, match=f"older release.*{why}"):
        total(db, f"{name}_{pinned}")


@pytest.mark.parametrize(
    ("source", "root", "spare"),
    [
        ("/d[1]", "/d[1]/", 1),
        ("/_tmp_a=1/d/**/*.parquet", "/_tmp_a=1/d/", 1),
        ("s3://logs/t/", "s3://logs/t/", 1),
        ("s3://logs/*/*/a.parquet", "s3://logs/t/", 1),
        ("workers:t", "t/", 1),
        ("workers:*", "t/", 1),
        ("workers:.", "", 1),
        ("/d/_tmp_day=*", "/d/", 0),
    ],
)
def test_a_copy_is_known_by_its_path_below_the_source(source, root, spare):
    paths = [f"{root}{folder}/a.parquet" for folder in ["_tmp_day=1", "day=1"][: 1 + spare]]
    assert listing.set_aside(source, paths) == paths[:spare]
    if spare:
        assert listing.set_aside(source, [f"{root}_day=1/a.parquet"]) == []
