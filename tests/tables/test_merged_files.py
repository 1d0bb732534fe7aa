"""A file with just the rows of other files counts only once they have gone."""

import shutil

import numpy as np
import pyarrow as pa
import pytest

from foresum.model.errors import TableError
from foresum.tables.inspection import Inspect, inspect
from tests.tables.rig import PLAIN, write

pytestmark = pytest.mark.filterwarnings("ignore:.*may differ from its files")


def digest(engine, path):
    (group,) = inspect(engine, Inspect([str(path)], is_hashed=True), path.parent).groups
    return group.rows_digests[str(path)]


def put(path, values, **options):
    write(path.with_name(".draft"), {"x": values}, **options).rename(path)


def total(db, name, **options):
    return db.submit(f"SELECT sum(x) FROM {name}").result(**options)[0][0].as_py()


def test_a_digest_ignores_order_and_format_and_nothing_else(engine, tmp_path):
    days = pa.array(["2026-01-02", "2026-01-01"]).cast("date32")
    columns = {"N": pa.array([2, 1], pa.int32()), "s": [None, "a"], "day": days, "f": [0.5, 3.0]}
    wanted = digest(engine, write(tmp_path / "a.parquet", columns))
    texts = {
        "a.csv": "s,n,day,f\na,1,2026-01-01,3\n,2,2026-01-02,0.5\n",
        "a.jsonl": '{"n":1,"s":"a","day":"2026-01-01","f":3}\n{"n":2,"day":"2026-01-02","f":0.5}',
        "swapped.csv": "s,n,day,f\na,2,2026-01-01,3\n,1,2026-01-02,0.5\n",
        "renamed.csv": "s,f,day,n\na,1,2026-01-01,3\n,2,2026-01-02,0.5\n",
    }
    for name, text in texts.items():
        (tmp_path / name).write_text(text)
        assert (digest(engine, tmp_path / name) == wanted) == name.startswith("a."), name


def test_no_two_numbers_have_one_digest(engine, tmp_path):
    """DuckDB's hash of a wide integer is 0 if its halves are equal."""

    def of(value, kind):
        return digest(engine, write(tmp_path / "a.parquet", {"x": pa.array([value, 5], kind)}))

    wholes = [of(value, pa.int64()) for value in (0, -1, 1)]
    assert wholes == [of(value, pa.float64()) for value in (0, -1, 1)]
    assert of(1 << 63, pa.uint64()) == of(2.0**63, pa.float64())
    assert len({*wholes, of(2.0**64, pa.float64()), of(1 << 63, pa.uint64())}) == 5


@pytest.mark.parametrize(
    ("count", "rows", "merged"),
    [(5, 10, [0, 2, 3]), (40, 10, range(7, 31)), (4, 400_000, [1, 2, 3])],
)
def test_a_merged_file_waits_until_its_last_part_has_gone(db, tmp_path, count, rows, merged):
    parts = np.arange(count * rows).reshape(count, rows)
    for number, values in enumerate(parts):
        put(tmp_path / f"{number:02}.parquet", values, **PLAIN)
    table = db.add_table("compacted", tmp_path, samples=False, pinned=True)
    put(tmp_path / "merged.parquet", parts[list(merged)].ravel()[::-1], **PLAIN)
    told = r"merged\.parquet has just the rows of other files"
    with pytest.raises(TableError, match=told):
        db.add_table("both", tmp_path)
    for gone in [], merged[:1], merged[1:-1]:
        for number in gone:
            (tmp_path / f"{number:02}.parquet").unlink()
        with pytest.raises(TableError, match=told):
            table.refresh()
    assert total(db, "compacted", allow_stale=True) < int(parts.sum())
    (tmp_path / f"{merged[-1]:02}.parquet").unlink()
    table.refresh()
    assert total(db, "compacted") == int(parts.sum())
    table.drop()


@pytest.mark.parametrize(
    ("path", "values", "options"),
    [
        ("day=1/c", [1, 2, 3, 5], {}),
        ("day=2/c", [1, 2, 3, 4], {}),
        ("day=1/c", [1, 2, 3, 4], {"accept_duplicates": True}),
    ],
)
def test_other_files_count(db, tmp_path, path, values, options):
    for name, own in ("day=1/a", [1, 2]), ("day=1/b", [3, 4]), (path, values):
        write(tmp_path / f"{name}.parquet", {"x": own})
    table = db.add_table("apart", tmp_path, samples=False, **options)
    assert total(db, "apart") == 10 + sum(values)
    table.drop()


def test_files_that_repeat_one_row_are_no_parts_of_each_other(db, tmp_path):
    for count in 1, 2, 3:
        write(tmp_path / f"{count}.parquet", {"x": [1] * count})
    table = db.add_table("ones", tmp_path, samples=False)
    assert total(db, "ones") == 6
    table.drop()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no file's rows are a sum of others'")
def test_parts_that_are_sorted_into_several_files_count_once(db, tmp_path):
    for name, own in ("a", [1, 3]), ("b", [2, 4]), ("low", [1, 2]), ("high", [3, 4]):
        write(tmp_path / f"{name}.parquet", {"x": own})
    table = db.add_table("resorted", tmp_path, samples=False)
    found = total(db, "resorted")
    table.drop()
    assert found == 10


def test_an_erased_file_is_known_by_its_rows_and_a_kept_one_is_not(db, tmp_path):
    (folder := tmp_path / "t").mkdir()
    put(folder / "a.parquet", [1, 2])
    put(folder / "kept.parquet", [7, 8])
    db.add_table("rewritten", folder, samples=False).drop()
    (folder / "a.parquet").unlink()
    assert db.purge("rewritten").is_clean
    shutil.rmtree(folder)
    folder.mkdir()
    (folder / "kept.csv").write_text("x\n8\n7\n")
    table = db.add_table("rewritten", folder, samples=False, pinned=True)
    (folder / "back.csv").write_text("x\n2\n1\n")
    with pytest.raises(TableError, match=r"back\.csv has rows that were purged"):
        table.refresh()
    assert total(db, "rewritten", allow_stale=True) == 15
    table.refresh(accept_erased=True)
    assert total(db, "rewritten") == 18
    table.drop()
