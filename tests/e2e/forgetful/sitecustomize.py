"""On a local cluster's PYTHONPATH, a worker's first task of each stage deletes half of the runs
that it read, wherever they lie, before it reports. So the tasks that are sent after it fail."""

from foresum.fold.blocks import find_run
from foresum.fold.spill import job_folder
from foresum.worker.transfers import Transfers

usual, seen = Transfers.store, set()


async def store(self, order):
    pages, task, job = await usual(self, order), order.work.task, order.work.job.name
    if (job, task.step, task.stage) not in seen:
        seen.add((job, task.step, task.stage))
        for folder in self._held.folder.parents[1].glob("*/held"):
            for run in task.held[::2]:
                if path := find_run(job_folder(folder, job), run.id):
                    path.unlink(missing_ok=True)
    return pages


Transfers.store = store
