"""How a job stands, chunk by chunk: from its planner, or else from its last snapshot."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from foresum.blobs import Blobs
from foresum.coordinator.jobs.manifests import Manifests
from foresum.coordinator.jobs.store import Status
from foresum.coordinator.planners.supervisor import Planners
from foresum.model.codec import ChunkSet, decode
from foresum.model.config import Config
from foresum.model.errors import NotFound, Unavailable
from foresum.model.messages.control import Describe, Story, access_column
from foresum.model.snapshot import Manifest
from foresum.model.table import Table
from foresum.wire import Channel
from foresum.wire.tls import node_context

SECONDS = 2.0


class Stories:
    def __init__(
        self, config: Config, manifests: Manifests, blobs: Blobs, planners: Planners
    ) -> None:
        self._manifests, self._blobs, self._planners = manifests, blobs, planners
        tls = node_context(config.certificates, server=False)
        self._owners = {m.name: Channel(m.address, tls) for m in config.coordinators}

    async def tell(self, status: Status) -> Story:
        if owner := self._owners.get(status.progress.owner):
            with suppress(NotFound, Unavailable):
                story = await owner.call(Describe(status.job.id), Story, SECONDS)
                is_anothers = story.submitted and story.submitted != status.job.submitted
                if not is_anothers and await self._is_of_its_table(story, status):
                    return story if status.progress.state == "running" else _at_rest(story)
        return await self._from_snapshot(status)

    async def ask_planners(self, question: Describe) -> Story:
        """The one that runs the job comes first. Another may remember an earlier epoch of it."""
        for planner in sorted(self._planners.answering, key=lambda p: question.job not in p.jobs):
            with suppress(NotFound):
                return await planner.link.call(question, Story, SECONDS)
        raise NotFound(f"no planner remembers job {question.job}")

    async def _is_of_its_table(self, story: Story, status: Status) -> bool:
        """A planner may remember the job from before it was moved to another version."""
        if not status.job.moves:
            return True
        table = await self._blobs.versions.load(status.job.table, Table)
        return np.array_equal(story.chunks["id"].to_numpy(), table.ids)

    async def _from_snapshot(self, status: Status) -> Story:
        ids = (await self._blobs.versions.load(status.job.table, Table)).ids
        states = np.full(len(ids), "waiting")
        pruned = rolled = laid = ChunkSet()
        if version := status.progress.version:
            last = decode(await self._manifests.get(status.job.id, version), Manifest)
            states[np.isin(ids, last.scanned.to_array())] = "scanned"
            states[np.isin(ids, last.pruned.to_array())] = "pruned"
            pruned, rolled, laid = last.pruned, last.rolled, last.laid
        chunks = {
            "id": ids,
            "significance": pa.nulls(len(ids), pa.float64()),
            "state": states,
            "machine": pa.nulls(len(ids), pa.string()),
            "access": access_column(ids, pruned, rolled, laid),
        }
        return Story(pa.table(chunks))


def _at_rest(story: Story) -> Story:
    """Nothing runs for a job that has ended, whatever was in hand at the time."""
    columns = {name: story.chunks[name] for name in story.chunks.column_names}
    was_running = pc.equal(columns["state"], "running")
    columns["state"] = pc.if_else(was_running, "waiting", columns["state"])
    columns["machine"] = pc.if_else(was_running, None, columns["machine"])
    return replace(story, chunks=pa.table(columns))
