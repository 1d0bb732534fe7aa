"""A backup has a purge that waits for an absent holder, who is back by the restore."""

import asyncio

import pytest

import foresum
from foresum.cluster import operate
from foresum.coordinator.jobs import rules
from foresum.coordinator.purging.cleaning import TICK
from foresum.model.messages.backup import LoadRecords
from tests.durability.test_restoring import patient, started
from tests.purge.test_leftovers import ERASED, is_over, purge, put, stop
from tests.waiting import eventually

pytestmark = pytest.mark.filterwarnings("ignore:.*(may differ from its files|is waiting)")


@pytest.fixture(scope="module")
def saved(tmp_path_factory):
    folder = tmp_path_factory.mktemp("saved")
    with started(folder / "cluster", workers=2) as (cluster, _), patient(cluster) as db:
        for node in cluster.nodes[1:]:
            put(node.folder / "chunks/people/a.parquet", [ERASED])
        db.add_table("people", "workers:people", samples=False)
        stop(db, cluster.nodes[-1])
        purge(db, "people")
        (job := db.submit("SELECT max(email) FROM people")).result()
        db.table("people").drop()
        operate.backup(cluster.config, folder / "backup.tar")
    return folder / "backup.tar", job.id


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_it_takes_the_jobs_that_are_loaded_after_it(saved, monkeypatch, is_interrupted):
    (backup, job), call = saved, operate.AnyCoordinator.call

    async def slowly(self, message, *rest):
        if isinstance(message, LoadRecords) and rules.PROGRESS + job in message.records:
            if is_interrupted:
                raise InterruptedError
            await asyncio.sleep(6 * TICK)  # in which nothing may happen
        return await call(self, message, *rest)

    with started(workers=2) as (cluster, _), patient(cluster) as db:
        with monkeypatch.context() as patch:
            patch.setattr(operate, "BATCH_RECORDS", 1)
            patch.setattr(operate.AnyCoordinator, "call", slowly)
            if is_interrupted:
                with pytest.raises(foresum.Error):
                    operate.restore(cluster.config, backup)
                patch.undo()
            operate.restore(cluster.config, backup)
        eventually(lambda: is_over(db, "people"))
        assert db.jobs() == []
