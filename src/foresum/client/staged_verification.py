"""Recomputes a snapshot of a job of several stages, or of none.

The query is cut up again here. Each stage is recomputed from the chunks and samples that it lists,
and must have been run with just the results that were recomputed before it. The answer is then
made of them as the job made it.
"""

from collections.abc import Callable, Iterator

import pyarrow as pa
from msgspec.structs import replace

from foresum.client.graph_verification import graph_faults
from foresum.client.snapshot import Snapshot
from foresum.client.transport import Transport, route
from foresum.client.verification import MEMORY_MB, Verification, differences
from foresum.engine import Engine
from foresum.estimate.composing import StageAnswer
from foresum.model.catalog.versions import load
from foresum.model.codec import table_from_bytes
from foresum.model.errors import Error, QueryError
from foresum.model.job import ANSWERS_EDITION
from foresum.model.messages.api import Compiled
from foresum.model.snapshot import Answer, ChunkStates
from foresum.model.table import Table
from foresum.planner.composite import scripts
from foresum.planner.composite.scripts import Question


class StagedVerification:
    def __init__(self, transport: Transport, compiled: Callable[[int], Compiled]) -> None:
        """`compiled` gives the job's plans for 0, and a stage's for its number."""
        self._transport, self._compiled, self._engine = transport, compiled, Engine(MEMORY_MB)
        self._job = job = compiled(0).job
        tables = [load(self._blob, pin.table, Table) for pin in job.pins]
        lookups = {name: self._rows(blob) for name, blob in job.lookups.items()}
        self._question = Question.of(job, tables, lookups)

    def faults(self, snapshot: Snapshot) -> Iterator[str]:
        engine, manifest, question = self._engine, snapshot.manifest, self._question
        if manifest.fragments:
            engine.use_time_zone(self._job.request.time_zone)
            yield from graph_faults(self._transport, engine, snapshot)
            return
        results, parts = dict[str, pa.Table](), dict[str, StageAnswer]()
        try:
            stage_plan = scripts.plan_stages(engine, question, results)
        except QueryError:
            question = question.over(self._rows(self._job.whole or ""))
            stage_plan = scripts.plan_stages(engine, question, results)
        for number, listed in enumerate(manifest.stages, 1):
            stage = next(
                (each for each in stage_plan.script.stages if each.name == listed.name), None
            )
            given = {name: blob for name, blob in listed.lookups.items() if name in results}
            is_same = all(self._rows(blob).equals(results[name]) for name, blob in given.items())
            if stage is None or stage.sql != listed.request.sql or not is_same:
                if self._job.edition < ANSWERS_EDITION:
                    raise Error("it cannot be recomputed, as an earlier release chose its stages")
                yield f"{listed.name} was not run with the results of the stages before it"
                return
            compiled = self._compiled(number)  # whose target may have been narrowed since
            compiled = replace(compiled, job=replace(compiled.job, request=listed.request))
            verification = Verification(self._transport, compiled)
            answer, faults = verification.recompute(listed.manifest)
            yield from (f"{listed.name}: {fault}" for fault in faults)
            parts[stage.name] = StageAnswer(answer, listed.manifest.measures, listed.manifest.exact)
            if listed.manifest.exact:
                results[stage.name] = scripts.result_of(engine, stage, answer.cells)
                stage_plan = scripts.plan_stages(engine, question, results)
        if len(parts) != len(stage_plan.script.stages) or (
            manifest.exact and len(results) < len(parts)
        ):
            yield "it does not rest on all its stages"
            return
        own = [each.manifest for each in manifest.stages if each.manifest.table == manifest.table]
        if own and ChunkStates.joint(own) != manifest.chunks:
            yield "it lists other chunks than its stages do"
        found: Answer | None
        if stage_plan.script.rest is None:
            found, is_ordered = answer, stage is not None and stage.is_ordered
        elif is_ordered := manifest.exact:
            found = scripts.exact_answer(engine, question, stage_plan, results)
        else:
            found = scripts.early_answer(engine, question, stage_plan, results, parts)
        if found is None:
            yield "no early answer can be made of its stages"
        else:
            yield from differences(engine, snapshot, found, is_ordered)

    def _rows(self, blob: str) -> pa.Table:
        return table_from_bytes(self._blob(blob))

    def _blob(self, id: str) -> bytes:
        return self._transport.call("GET", route("jobs", self._job.id, "blobs", id)).body
