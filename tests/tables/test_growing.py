"""Text files that a program appends to."""

import threading
from itertools import count

import pytest

import foresum
from foresum.model.errors import ChunkError, TableError
from foresum.tables import delimited, growing, storage, unfinished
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


@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be"])
def test_lines_may_be_added_in_utf_16(engine, tmp_path, encoding):
    (path := tmp_path / "a.csv").write_text("\ufeffi,name\r\n1,Ann\r\n", encoding)
    table = add(engine, path)
    with path.open("a", encoding=encoding) as file:
        print("2,Bob", file=file, flush=True)
        assert ask(engine, table, SUM) == [(1, 1)]
        table, whole = add(engine, path, table), path.stat().st_size
        print(
            "3,\u0100\u0a05\u0100\u010a", end="", file=file, flush=True
        )  # with a line end's bytes
        assert ask(engine, table, SUM) == [(2, 3)]
        assert growing.lines_end(path, path.stat().st_size) == whole


def keep_writing(monkeypatch, file, text):
    """Between the two readings of each inspection."""

    def tally(rows, real=delimited._tally):
        found = real(rows)
        print(text, end="", file=file, flush=True)
        return found

    monkeypatch.setattr(delimited, "_tally", tally)


@pytest.mark.parametrize(("begun", "text"), [("", "7,10\n"), ("7,1", "0\n7,1")])
@pytest.mark.xfail(raises=TableError, strict=True, reason="so does a file that is half copied")
def test_a_log_that_never_holds_still_can_be_added(engine, tmp_path, monkeypatch, begun, text):
    def await_last_line(*facts, real=unfinished.await_last_line):
        print(text, end="", file=file, flush=True)
        real(*facts)

    with begin(tmp_path / "a.csv", 3).open("a") as file:
        print(begun, end="", file=file, flush=True)
        keep_writing(monkeypatch, file, text)
        monkeypatch.setattr(unfinished, "await_last_line", await_last_line)
        table = add(engine, tmp_path)
    assert ask(engine, table, "SELECT DISTINCT i, v FROM t ORDER BY i") == [
        *((i, 1) for i in range(3)),
        (7, 10),
    ]


def test_a_refresh_says_that_a_rewritten_file_is_unfinished(engine, tmp_path, monkeypatch):
    table = add(engine, path := begin(tmp_path / "a.csv", 3))
    with path.open("w") as file:
        print("i,v\n9,9", file=file, flush=True)
        keep_writing(monkeypatch, file, "9,9\n")
        order = Inspect(
            [str(path)], earlier={c.path: (c.size, c.fingerprint) for c in table.chunks}
        )
        assert "still being written" in inspect(engine, order, tmp_path).problems[str(path)]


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
