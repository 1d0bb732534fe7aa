"""How a job stands, chunk by chunk, for people to look at."""

import numpy as np
import pyarrow as pa
from pyroaring import AbstractBitMap

from foresum.model.control import Story
from foresum.planner.job import RunningJob


def tell(job: RunningJob) -> Story:
    ids = job.inputs.table.ids
    significance = np.full(len(ids), np.nan)
    state = np.full(len(ids), "waiting", object)
    machine = np.full(len(ids), None, object)

    def places(chunks: AbstractBitMap) -> np.ndarray:
        return np.searchsorted(ids, chunks.to_array())

    if ranking := job.first_ranking:
        significance[np.searchsorted(ids, ranking.order)] = ranking.significance
    for grant in job.scans.grants.values():
        at = places(grant.left)
        state[at], machine[at] = "running", grant.machine.hello.machine.name
    for kind, chunks in job.scans.scanners.items():
        machine[places(chunks)] = kind
    state[places(job.accumulator.counted)] = "scanned"
    state[places(job.estimator.pruned)] = "pruned"
    columns = {
        "id": ids,
        "significance": pa.array(significance, mask=np.isnan(significance)),
        "state": pa.array(state, pa.string()),
        "machine": pa.array(machine, pa.string()),
    }
    return Story(pa.table(columns))
