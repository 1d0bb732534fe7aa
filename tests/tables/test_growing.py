"""Text files that a program appends to."""

import threading
from itertools import count

import pytest

import foresum
from foresum.model.errors import ChunkError
from foresum.tables import storage
from foresum.tables.inspection import Inspect, inspect
from tests.tables.rig import SOURCE, add, ask, flip
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|new version)")
SUM = "SELECT count(*), sum(i)::BIGINT FROM t"


def lines(form, numbers):
    return "".join(f"{i},1\n" if form == "csv" else f'{{"i":{i},"v":1}}\n' for i in numbers)


def begin(path, rows):
    form = path.suffix[1:]
    path.write_text("i,v\n" * (form == "csv") + lines(form, range(rows)))
    return path


def append(path, text):
    with path.open("a") as file:
        file.write(text)


@pytest.mark.parametrize("form", ["csv", "jsonl"])
def test_a_version_is_read_as_it_was_though_lines_are_added(engine, tmp_path, form):
    table = add(engine, path := begin(tmp_path / f"a.{form}", 3))
    append(path, lines(form, [3]))
    assert ask(engine, table, SUM) == [(3, 3)]
    SOURCE.require_unchanged(table.chunks)
    table = add(engine, path, table)
    with SOURCE.open(engine, table.layout, table.chunks, ["i"]) as rows:
        append(path, lines(form, [4]))
        assert len(engine.query(f"FROM {rows.sql}")) == 4
    flip(path, 5)
    with pytest.raises(ChunkError, match="has changed"):
        ask(engine, table, SUM)


def test_a_last_line_that_goes_on_is_a_change(engine, tmp_path):
    (path := tmp_path / "a.csv").write_text("i,v\n1,2")
    table = add(engine, path)
    append(path, "3\n")
    with pytest.raises(ChunkError, match="has changed"):
        ask(engine, table, SUM)


def test_a_large_file_is_read_so_only_once_all_its_bytes_are_hashed(engine, tmp_path, monkeypatch):
    monkeypatch.setattr(storage, "HASHED_WHOLE", 1000)
    monkeypatch.setattr(storage, "END_BYTES", 100)
    table = add(engine, path := begin(tmp_path / "a.csv", 1000))
    append(path, "0,1\n")
    with pytest.raises(ChunkError, match="has changed"):
        ask(engine, table, SUM)
    table = add(engine, path, table)
    append(path, "0,1\n")
    assert ask(engine, table, SUM) == [(1001, 499500)]
    flip(path, 2500)
    with pytest.raises(ChunkError, match="has changed"):
        ask(engine, table, SUM)


def test_the_whole_lines_before_one_that_is_being_written_are_taken(engine, tmp_path):
    (old,) = add(engine, path := begin(tmp_path / "a.csv", 3)).chunks
    order = Inspect([old.path], is_unasked=True, earlier={old.path: (old.size, old.fingerprint)})
    with path.open("a") as file:
        print("3,1\n4,", end="", file=file, flush=True)
        (group,) = inspect(engine, order, tmp_path).groups
    assert (group.summaries["rows"].to_pylist(), group.files[0].size) == ([4], old.size + 4)


@pytest.mark.parametrize("form", ["csv", "jsonl"])
def test_jobs_on_a_log_get_the_answer_of_a_state_that_it_had(shared_cluster, tmp_path, form):
    path, stop = begin(tmp_path / f"a.{form}", 20_000), threading.Event()

    def write():
        for i in count(20_000):
            append(path, lines(form, [i]))
            if stop.wait(0.005):
                return

    def rows():
        job = db.submit(f"SELECT count(*), sum(i) FROM {table.name} WHERE i % 7 >= 0")
        ((found, total),) = (row.values() for row in job.result(50).to_pylist())
        assert total == found * (found - 1) // 2
        return found

    with foresum.connect(shared_cluster.url) as db:
        table = db.add_table(f"growing_{form}", tmp_path)
        (writer := threading.Thread(target=write)).start()
        try:
            eventually(lambda: rows() > 20_000)
            joined = f"SELECT count(*) FROM {table.name} JOIN {table.name} AS b USING (i)"
            assert db.submit(joined).result(50)[0][0].as_py() > 20_000
        finally:
            stop.set()
            writer.join()
            table.drop()
