"""Deleting the outputs that no task will read again, so that a long job needs less disk.

If a reader's own output is later lost, its deleted inputs must be made again too. So a job keeps
all its outputs while they are small, or while it is losing workers.
"""

from collections.abc import Mapping, Sequence

from foresum.model.fragments import FragmentGraph
from foresum.scheduler.fragments.datasets import Dataset
from foresum.scheduler.fragments.stage import Outputs, Stage
from foresum.scheduler.fragments.stepping import WAIT, Planning, for_each

KEPT_TASKS = 4
"""A stage's outputs are kept if they are under so many times `task_bytes` for each worker."""


def release_outputs(
    graph: FragmentGraph,
    datasets: Mapping[int, Dataset],
    stages: Sequence[Stage],
    outputs: Outputs,
    task_bytes: int,
) -> Planning[None]:
    """Runs until the graph is done. `datasets` and `stages` grow meanwhile."""
    readers: dict[int, set[int]] = {fragment.id: set() for fragment in graph.fragments}
    for fragment in graph.fragments:
        rare = fragment.output.filter.fragments if fragment.output.filter else ()
        for id in (*rare, *(id for read in fragment.inputs for id in read.fragments)):
            readers[id].add(fragment.id)
    measured, released = set[int](), set[Stage]()
    while graph.fragments[-1].id not in (now := {i for i, d in datasets.items() if d.is_measured}):
        if now == measured or outputs.lineage.lost_holders:
            yield WAIT
            continue
        measured, done = now, set(now)
        for id in reversed(readers):  # one that ran in its reader's tasks has no dataset
            if readers[id] and readers[id] <= done:
                done.add(id)
        for stage in [each for each in stages if each not in released]:
            id = stage.program.fragment
            is_read = readers[id] <= done if stage.fills(datasets.get(id)) else id in done
            if is_read and id in done:
                released.add(stage)
                if stage.size > KEPT_TASKS * task_bytes * outputs.workers:
                    yield from for_each(stage.outputs(), outputs.lineage.release)
