"""A worker holds the files that it lists only while jobs are losing files."""

from unittest.mock import AsyncMock, Mock

from foresum.tables import list_files
from foresum.tables.inspection import holdable
from foresum.tables.sources.watching import Look
from foresum.tables.stores import holding
from foresum.worker.sources import files


async def test_new_files_alone_do_not_keep_it_holding(tmp_path, monkeypatch):
    for name in "abc":
        (tmp_path / f"{name}.csv").write_text("x\n1\n")
    a, b, _ = holdable(listed := list_files(str(tmp_path), tmp_path)).values()
    held, clock = holding.Holdings(), Mock()
    monkeypatch.setattr(holding, "time", clock)
    monkeypatch.setattr(files, "HOLDINGS", held)

    async def hold(_, order):
        held.hold(order, tmp_path, tmp_path)

    monkeypatch.setattr(files.Holder, "hold", hold)
    handlers = files.handlers(Mock(data=tmp_path, folder=tmp_path))
    clock.monotonic.return_value = 0
    await hold(None, holding.HoldFiles([a]))
    for share, file in (0.6, listed[1]), (1.2, listed[2]):
        clock.monotonic.return_value = share * holding.UNUSED_SECONDS
        seen = Mock(files=[file], is_whole=False)
        monkeypatch.setattr(files.Watches, "look", AsyncMock(return_value=seen))
        await handlers[Look](None, Mock(source="/"))
    await hold(None, holding.HoldFiles([]))
    assert list(held.loan.files) == [b]
    held.let_go()


def test_jobs_are_lent_only_the_files_that_a_coordinator_wants(tmp_path):
    for name in "ab":
        (tmp_path / f"{name}.csv").write_text("x\n1\n")
    (a, b), held = holdable(list_files(str(tmp_path), tmp_path)).values(), holding.Holdings()
    held.hold(holding.HoldFiles([a]), tmp_path, tmp_path)
    held.hold(holding.HoldFiles([a, b], is_asked=False), tmp_path, tmp_path)
    (tmp_path / "b.csv").unlink()
    assert list(held.loan_to_jobs.files) == [a]
    held.hold(holding.HoldFiles([b]), tmp_path, tmp_path)
    assert list(held.loan_to_jobs.files) == [a, b]
    held.let_go()
