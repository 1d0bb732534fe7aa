"""A full disk costs no member its log, and the cluster comes back once there is room."""

import asyncio
import os
import shutil

import pytest

from foresum.ledger import process
from tests.ledger.rig import insist, kill, recovered, replicas
from tests.ledger.test_etcd_faults import member_id
from tests.waiting import eventually

CRASH = "unexpected fault address 0x7f3a5c001000"
"""This is all that etcd says when the disk has no block for a page that it has mapped."""


def tear_without_room(replica):
    """Cuts the log inside its last entry. etcd's copy of that file will meet ENOSPC."""
    (wal,) = replica.folder.glob("etcd/data/member/wal/*.wal")
    data, end = wal.read_bytes(), 0
    while size := int.from_bytes(data[end : end + 7], "little"):
        end += 8 + size + -size % 8
    wal.write_bytes(data[:end] + (4096).to_bytes(8, "little") + b"torn")
    (copy := wal.with_suffix(".wal.broken")).symlink_to("/dev/full")
    return copy


@pytest.mark.parametrize("count", [1, 2])
async def test_a_torn_tail_that_cannot_be_mended_for_now_costs_no_log(tmp_path, caplog, count):
    async with replicas(tmp_path, 3) as everyone:
        full = everyone[:count]
        await insist(lambda: full[0].ledger.commit({}, {"kept": b"1"}))
        ids = [await member_id(each) for each in full]
        await kill(*full)
        copies = [tear_without_room(each) for each in full]
        for each in full:
            each.start()
        await asyncio.to_thread(eventually, lambda: caplog.text.count("failed to repair WAL") > 4)
        assert "joining etcd afresh" not in caplog.text
        for copy in copies:
            copy.unlink()
        await recovered(*full)
        assert [await member_id(each) for each in full] == ids
        assert (await insist(lambda: full[0].ledger.get("kept"))).value == b"1"


@pytest.mark.parametrize(("room", "crashes"), [(1 << 62, 3), (0, 1)], ids=["full", "once"])
async def test_a_crash_on_a_full_disk_or_one_that_does_not_recur_costs_no_log(
    tmp_path, monkeypatch, room, crashes
):
    async with replicas(tmp_path, 3) as (*_, last):
        id = await member_id(last)
        await kill(last)
        program, tries = tmp_path / "etcd", tmp_path / "tries"
        program.write_text(
            f"#!/bin/sh\necho >> {tries}\n"
            f'[ $(wc -l < {tries}) -gt {crashes} ] && exec {shutil.which("etcd")} "$@"\n'
            f"echo {CRASH}; exit 2\n"
        )
        program.chmod(0o755)
        monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
        monkeypatch.setattr(process, "ROOM_BYTES", room)
        last.start()
        await recovered(last)
        assert await member_id(last) == id
