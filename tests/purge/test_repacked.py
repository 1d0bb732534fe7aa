"""A text file is known by what it unpacks to, whether it was erased or is good."""

import uuid

import pyarrow as pa
import pytest

import foresum
from foresum.tables.inspection import content_of, identify
from foresum.tables.stores.storage import HASHED_WHOLE
from tests.purge import test_traces
from tests.purge.test_leftovers import purge

pytestmark = test_traces.pytestmark
out, cluster, db = test_traces.out, test_traces.cluster, test_traces.db
CODECS = {"": None, ".gz": "gzip", ".zst": "zstd"}
CHANGES = {"a": ("", ".gz"), "b": (".gz", ""), "c": (".zst", ".gz")}


def write(path, ending, data):
    with pa.output_stream(f"{path}{ending}", CODECS[ending]) as file:
        file.write(data)


def repack(folder, side):
    for key, endings in CHANGES.items():
        (folder / f"{key}.csv{endings[1 - side]}").unlink(missing_ok=True)
        write(folder / f"{key}.csv", endings[side], f"email,n\n{key},1\nzoe,2\n".encode())


@pytest.mark.parametrize("size", [9, HASHED_WHOLE, HASHED_WHOLE + 1])
def test_it_has_the_hash_of_the_plain_file(tmp_path, size):
    for ending in CODECS:
        write(tmp_path / "a", ending, b"x" * size)
    hashes = [identify(f"a{ending}", tmp_path).unpacked for ending in CODECS]
    assert hashes == ["", *[content_of(tmp_path / "a")] * 2]


def test_an_erased_file_stays_out_however_it_is_packed(db, tmp_path):
    (tmp_path / "kept.csv").write_text("email,n\nann,2\n")
    repack(tmp_path, 0)
    table = db.add_table(name := f"t{uuid.uuid4().hex}", tmp_path, samples=False, pinned=True)
    for path in tmp_path.glob("?.*"):
        path.unlink()
    assert purge(db, name).is_clean
    repack(tmp_path, 1)
    with pytest.raises(foresum.TableError, match="has rows that were purged"):
        table.refresh()
    assert db.table(name).info.rows == 1
    assert table.refresh(accept_erased=True).info.rows == 7


@pytest.mark.parametrize("is_dropped", [False, True])
def test_a_good_file_that_is_packed_anew_counts(db, tmp_path, is_dropped):
    repack(tmp_path, 0)
    table = db.add_table(name := f"t{uuid.uuid4().hex}", tmp_path, samples=False, pinned=True)
    repack(tmp_path, 1)
    if is_dropped:
        table.drop()
    assert purge(db, name).is_clean
    for side in 1, 0:
        repack(tmp_path, side)
        info = db.add_table(name, tmp_path, samples=False, pinned=True, replace=True).info
        assert (info.rows, info.stale) == (6, "")
