"""The files that 0.5.0 had only as replicas all count. `make_aside.py` has the fixture."""

import shutil
from pathlib import Path

import pytest

import foresum
from foresum.cluster import operate

pytestmark = [
    pytest.mark.parametrize("release", ["aside-6"], indirect=True),
    pytest.mark.filterwarnings("ignore::UserWarning"),
]


def answer(db, table):
    last = db.submit(f"SELECT sum(x) FROM {table} WHERE sin(x) < 2").wait_exact(90)
    return last.values[0][0].as_py(), last.stale


@pytest.mark.parametrize("is_restored", [False, True])
def test_whether_in_use_in_doubt_or_set_aside(is_restored):
    labels = Path("one").glob("*/file-copies/all/*/.label")
    last_copies = [label.parent for label in labels if b"/2." in label.read_bytes()]
    if is_restored:
        for folder in Path("one").glob("coordinator*"):
            shutil.rmtree(folder)
    with foresum.LocalCluster("one", workers=2, planners=1) as cluster:
        if is_restored:
            operate.restore(cluster.config, Path("one.tar"))
        db = foresum.connect(cluster.url)
        assert [answer(db, name)[0] for name in ("logs", "packed", "pinned")] == [111] * 3
        total, stale = answer(db, "doubted")
        assert total == 111 and "doubted/0.parquet" in str(stale)
        db.add_table("dropped", "workers:dropped", samples=False, forget_absent=True)
        assert answer(db, "dropped")[0] == 111
    assert len(last_copies) == 10 and all(folder.exists() for folder in last_copies)
