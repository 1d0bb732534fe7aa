"""The real scheduler and the real exchange in one process, with a folder for each worker."""

from functools import partial
from pathlib import Path

import pyarrow as pa

from foresum import exchange
from foresum.model.codec import decode, encode, table_from_bytes
from foresum.model.errors import QueryError
from foresum.model.messages.exchange import RunFragment, TaskOutput
from foresum.model.messages.tasks import Failed, Produced, Reduced
from foresum.model.pieces import Parts, PiecesMissing, job_lease
from foresum.model.sealing import read_sealed
from foresum.model.snapshot import Page
from foresum.model.tuning import Tuning
from foresum.pieces import PieceStore
from foresum.scan.source import ChunkSource
from foresum.synopses.shards.rows import HeldShards
from simulation.exchanges import Play


class Rig(Play):
    buffer_bytes = 1 << 18

    def __init__(self, engine, folder, job, tuning, workers=4, seed=0, lookups=None, packs=None):
        """`packs` is a folder with every worker's segments."""
        self._shards = HeldShards(engine, packs, 1 << 28)
        super().__init__(job, workers, self._run, Tuning(exchange=tuning), seed)
        self._engine, self._folder, self._lookups, self._pages = engine, folder, lookups, []

    def pieces(self, worker):
        return PieceStore(self._folder / worker).of(job_lease("job"))

    def result(self):
        answer = self.run()
        pages = [self._pages[int(page.blob)] for page in answer.pages]
        return pa.concat_tables([answer.cells, *pages])

    def _run(self, worker, task):
        task = decode(encode(task), RunFragment)
        try:
            space = self._workspace(worker, task)
            made = exchange.run_fragment(self._engine, task, space)
        except PiecesMissing as error:
            return partial(Failed, "missing", str(error), missing=error.ids)
        except QueryError as error:
            return partial(Failed, "query", str(error))
        if isinstance(made, TaskOutput):
            return partial(Produced, [made])
        pages = []
        for path, rows in made.pages:
            pages.append(Page(str(len(self._pages)), rows))
            self._pages.append(table_from_bytes(read_sealed(path)))
        return partial(Reduced, made.digest, pages)

    def keep_copy(self, worker, source):
        theirs = self.pieces(self.holder(source)).open(source.id)
        with self.pieces(worker.name).draft() as draft:
            draft.extend(theirs.parts())
            draft.commit(source.id, theirs.piece.label)
        super().keep_copy(worker, source)

    def _workspace(self, worker, task):
        fetched = {
            (read.relation, s.id): self.pieces(self.holder(s))
            .open(s.id)
            .select(Parts(read.first, read.end))
            for read in task.reads
            for s in read.sources
            if not read.is_broadcast
        }
        lookups = {name: self._lookups[blob] for name, blob in task.lookups.items()}
        return exchange.Workspace(
            self.pieces(worker),
            fetched,
            lookups,
            ChunkSource(Path()),
            self.buffer_bytes,
            {},
            self._shards,
        )
