"""On a local cluster's PYTHONPATH, a worker's first task of each stage deletes half of the runs
that it read, wherever they lie, before it reports. So the tasks that are sent after it fail."""

from foresum.model.pieces import job_lease
from foresum.pieces import PieceStore
from foresum.worker.storage.transfers import Transfers

usual, seen = Transfers.store, set()


async def store(self, order):
    pages, task, job = await usual(self, order), order.work.task, order.work.job.name
    if (job, task.step, task.stage) not in seen:
        seen.add((job, task.step, task.stage))
        for folder in self._host.folder.parent.glob("*/held"):
            for run in task.held[::2]:
                PieceStore(folder.parent).of(job_lease(job)).path(run.id).unlink(missing_ok=True)
    return pages


Transfers.store = store
