"""A backup's file has no name until it is whole."""

import errno
import os
import signal
import subprocess
import sys
import tarfile

import pytest

from foresum.cluster import operate

KILLED = """
import io, pathlib, signal, sys, tarfile
from foresum.cluster import operate

async def save(_, tar, __):
    (member := tarfile.TarInfo("blob")).size = 1 << 20
    tar.addfile(member, io.BytesIO(bytes(member.size)))
    signal.raise_signal(signal.SIGKILL)

operate._save = save
operate.backup(None, pathlib.Path(sys.argv[1]))
"""


def test_a_killed_backup_leaves_only_the_one_before(tmp_path):
    try:
        os.close(os.open(tmp_path, os.O_TMPFILE | os.O_WRONLY))
    except OSError:
        pytest.skip("this file system has no files without names")
    (path := tmp_path / "b.tar").write_text("the last one")
    done = subprocess.run([sys.executable, "-c", KILLED, path], timeout=60, check=False)
    assert done.returncode == -signal.SIGKILL
    assert list(tmp_path.iterdir()) == [path] and path.read_text() == "the last one"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="NFS has no files without names")
def test_a_killed_backup_leaves_nothing_on_nfs(tmp_path):
    program = f"import os; os.O_TMPFILE = os.O_DIRECTORY  # which cannot be written{KILLED}"
    subprocess.run([sys.executable, "-c", program, tmp_path / "b.tar"], timeout=60, check=False)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("is_nfs", [False, True])
def test_a_whole_one_takes_its_place_and_is_private(tmp_path, monkeypatch, is_nfs):
    async def save(_, tar, __):
        tar.addfile(tarfile.TarInfo("ledger"))

    def opening(path, flags, *rest, real=os.open):
        if is_nfs and flags & os.O_TMPFILE == os.O_TMPFILE:
            raise OSError(errno.EOPNOTSUPP, "not supported")
        return real(path, flags, *rest)

    monkeypatch.setattr(operate, "_save", save)
    monkeypatch.setattr(os, "open", opening)
    (path := tmp_path / "b.tar").write_text("the last one")
    operate.backup(None, path)
    with tarfile.open(path) as tar:
        assert tar.getnames() == ["ledger"]
    assert list(tmp_path.iterdir()) == [path] and path.stat().st_mode & 0o777 == 0o600
