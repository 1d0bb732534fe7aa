"""How a job stands, chunk by chunk, for people to look at."""

from dataclasses import dataclass

import numpy as np
import numpy.typing as npt
import pyarrow as pa
from pyroaring import AbstractBitMap, BitMap

from foresum.estimate import Ranking
from foresum.model.messages.control import Event, Story, access_column
from foresum.planner.job import AggregateJob, RunningJob


@dataclass(frozen=True)
class Record:
    """All that a story needs. It is small and quick to take, so one is kept of each ended job."""

    ids: npt.NDArray[np.uint32]
    ranking: Ranking | None
    running: list[tuple[str, BitMap]]
    scanners: dict[str, BitMap]
    """These two are by machine class."""
    counted: AbstractBitMap
    pruned: AbstractBitMap
    rolled: AbstractBitMap
    laid: AbstractBitMap
    events: list[Event]
    submitted: float

    @classmethod
    def of(cls, job: RunningJob) -> "Record":
        if not isinstance(job, AggregateJob):
            none, ids, submitted = BitMap(), np.empty(0, np.uint32), job.inputs.job.submitted
            return cls(ids, None, [], {}, none, none, none, none, job.life.events(), submitted)
        stage = job.output
        tasks = stage.scans.tasks.values()
        return cls(
            stage.table.ids,
            stage.first_ranking,
            [(task.machine.hello.machine.name, task.left) for task in tasks],
            stage.scans.scanners,
            stage.counted,
            stage.pruned,
            stage.rollups.chunks,
            job.laid,
            job.life.events(),
            job.inputs.job.submitted,
        )

    def tell(self) -> Story:
        ids = self.ids
        significance = np.full(len(ids), np.nan)
        state = np.full(len(ids), "waiting", object)
        machine = np.full(len(ids), None, object)

        def places(chunks: AbstractBitMap) -> np.ndarray:
            return np.searchsorted(ids, chunks.to_array())

        if ranking := self.ranking:
            significance[np.searchsorted(ids, ranking.order)] = ranking.significance
        for kind, chunks in self.running:
            at = places(chunks)
            state[at], machine[at] = "running", kind
        for kind, chunks in self.scanners.items():
            machine[places(chunks)] = kind
        state[places(self.counted)] = "scanned"
        state[places(self.pruned)] = "pruned"
        columns = {
            "id": ids,
            "significance": pa.array(significance, mask=np.isnan(significance)),
            "state": pa.array(state, pa.string()),
            "machine": pa.array(machine, pa.string()),
            "access": access_column(ids, self.pruned, self.rolled, self.laid),
        }
        return Story(pa.table(columns), self.events, self.submitted)
