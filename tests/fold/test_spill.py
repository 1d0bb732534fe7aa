"""A full disk fails the job that filled it, and no other."""

import errno
import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from foresum.fold import Spill
from foresum.model.errors import QueryError, Unavailable
from foresum.pieces import room

DISK = 100_000


@pytest.fixture
def disk(tmp_path, monkeypatch):
    """Its `others` bytes are no job's."""
    disk = SimpleNamespace(others=0)

    def usage(_):
        used = sum(path.stat().st_size for path in tmp_path.glob("*/*"))
        return SimpleNamespace(total=DISK, free=max(0, DISK - disk.others - used))

    monkeypatch.setattr(room.shutil, "disk_usage", usage)
    return disk


def write(root, job, size):
    files = Spill(root, job)
    files.append(path := files.create(), [bytes(size)])
    return path


def test_the_job_that_fills_it_frees_it_and_fails_if_it_keeps_doing_so(tmp_path, disk):
    small = write(tmp_path, "small", 5_000)
    for error in Unavailable, Unavailable, QueryError:
        with pytest.raises(error, match="has filled a worker's disk"):
            for _ in range(20):
                write(tmp_path, "vast", 10_000)
        assert list(tmp_path.glob("*/*")) == [small]
        for mark in tmp_path.glob("vast.*"):
            os.utime(mark, (0, 0))


def test_a_small_job_that_meets_the_end_of_it_goes_on(tmp_path, disk):
    write(tmp_path, "vast", 97_000)
    assert write(tmp_path, "small", 5_000).stat().st_size == 5_000
    with pytest.raises(Unavailable, match="has filled a worker's disk"):
        write(tmp_path, "vast", 1)
    Spill(tmp_path, "vast").discard(tmp_path / "trash")
    assert [path.name for path in tmp_path.iterdir()] == ["small"]


def test_a_disk_that_something_else_filled_fails_no_job(tmp_path, disk):
    kept = write(tmp_path, "one", 20_000)
    disk.others = DISK
    with pytest.raises(Unavailable, match="disk is full"):
        write(tmp_path, "another", 5_000)
    assert kept.exists()


def test_a_write_that_the_system_refuses_is_made_again_whole(tmp_path, monkeypatch):
    def full_once(path, *args, **options):
        if refusals:
            with real_open(path, "ab") as file:
                file.write(b"a part")
            raise refusals.pop()
        return real_open(path, *args, **options)

    write(tmp_path, "vast", 50_000)
    path, real_open = write(tmp_path, "small", 3), Path.open
    refusals = [OSError(errno.ENOSPC, "No space left on device")]
    monkeypatch.setattr(room, "MOST_RESERVE", 1000)
    monkeypatch.setattr(Path, "open", full_once)
    Spill(tmp_path, "small").append(path, [b"whole"])
    assert path.read_bytes() == bytes(3) + b"whole"
    assert list(tmp_path.glob("*/*")) == [path]


def test_files_that_are_taken_from_under_a_writer_are_only_lost_work(tmp_path):
    path = write(tmp_path, "job", 3)
    Spill(tmp_path, "job").discard(tmp_path / "trash")
    with pytest.raises(Unavailable, match="have left this worker"):
        Spill(tmp_path, "job").append(path, [b"more"])
