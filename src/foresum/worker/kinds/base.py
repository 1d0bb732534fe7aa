"""What a kind of task tells the worker, and what it is given in an executor."""

from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Generic, TypeVar

import pyarrow as pa

from foresum import fold
from foresum.engine import Engine
from foresum.model.codec import ChunkSet
from foresum.model.messages.tasks import Held, JobSpec, Outcome, Scan, ShardRead, weight
from foresum.model.snapshot import Run
from foresum.model.synopses.synopsis import Pack
from foresum.model.table import Chunk, Layout
from foresum.pieces import PieceStore
from foresum.scan.source import ChunkSource
from foresum.synopses.samples.loan import PackLoan
from foresum.worker.work import Inputs, Job, Product

T = TypeVar("T")

PROCESS_IO = Path("/proc/self/io")


@dataclass
class Context:
    """The worker, as one slice sees it."""

    name: str
    folder: Path
    memory_mb: int
    source: ChunkSource
    packs: PackLoan
    bytes_read: int = 0
    """A kind adds what it reads from storage, and the throttle bills it."""

    @contextmanager
    def reading(
        self,
        layout: Layout,
        chunks: list[Chunk],
        columns: Collection[str],
        ahead: Sequence[Chunk] = (),
    ) -> Iterator[ChunkSource]:
        """A source for these chunks, whose bytes are then added to `bytes_read`."""
        size = sum(self.source.stored_bytes(layout, chunk, columns) for chunk in chunks)
        before = _bytes_read()
        with self.source.reading(chunks, ahead) as source:
            yield source
        # A scan skips the columns of a row group that footers or earlier conditions settle.
        self.bytes_read += min(size, _bytes_read() - before or size)


@dataclass(frozen=True)
class Order(Generic[T]):
    """One job's part in a slice. A scan's task has only the slice's chunks."""

    job: str
    spec: JobSpec
    task: T
    inputs: Inputs
    run: Run | None = None
    """A scan's unreported run, which its product must include."""
    cuts_first: bool = False
    ahead: Sequence[Chunk] = ()
    """The scan's next chunks, if they are worth fetching early."""
    is_frugal: bool = False
    """Whether a scan lists only a few rows at a time, or a fragment spills early."""
    is_urgent: bool = True


class Kind(Generic[T]):
    """`perform` runs in an executor. The rest runs in the worker's own process, and is cheap."""

    is_bulk = False
    """Whether it is part of the job's pass over its table, and is ranked by the size of all that.
    Otherwise it is ranked by its own size, and so passes long scans."""
    fetches_runs = False
    is_closing = False
    """Whether little or nothing of its job should be left after it."""
    settles = False
    """Whether it leaves much in its executor that the next of its kind would have to make."""
    is_optional = False
    """Whether the job can do without it, so that its failure is never the query's."""

    def cost(self, task: T, job: Job) -> tuple[float, float]:
        """About how many seconds of CPU it takes, and how many bytes it reads."""
        raise NotImplementedError

    def packs(self, task: T) -> Sequence[Pack]:
        """What must be fetched to this worker first. `Context.packs` then has them."""
        return ()

    def files(self, task: T) -> list[Chunk]:
        """The chunks whose files it reads."""
        return []

    def columns(self, task: T, spec: JobSpec) -> Sequence[str]:
        """Those that it reads of its packs."""
        return spec.plan.columns

    def describe(self, task: T) -> str:
        """For a message: "the query failed in ..."."""
        return f"a {type(task).__name__.lower()}"

    def perform(self, engine: Engine, context: Context, order: Order[T]) -> Product:
        raise NotImplementedError

    def perform_all(
        self, engine: Engine, context: Context, orders: list[Order[T]]
    ) -> list[Product]:
        return [self.perform(engine, context, order) for order in orders]

    def outcome(self, product: Product) -> Callable[..., Outcome]:
        """Its report to the planner, but for the fields that every outcome has."""
        raise NotImplementedError


def shuffle_of(engine: Engine, context: Context, order: Order[T]) -> fold.Shuffle:
    """For the job's large state. Its next owner may take over a run of chunks or of shards."""
    root = PieceStore(context.folder).root("job")
    lineage = order.spec.lineage if isinstance(order.task, Scan | ShardRead) else ""
    spill = fold.Spill.within(root, order.job, context.memory_mb, lineage)
    return fold.Shuffle(engine, order.spec.plan, spill, order.spec.partitions, context.name)


def send_or_hold(
    engine: Engine, context: Context, order: Order[Any], made: "Run | pa.Table"
) -> "Run | Held | pa.Table":
    """A run or a read's table is held if it weighs more than the task's `inline_rows`."""
    rows = made.state if isinstance(made, Run) else made
    if not len(rows) or weight(rows) <= order.task.inline_rows:
        return fold.narrowed(order.spec.plan, made) if isinstance(made, Run) else made
    shuffle = shuffle_of(engine, context, order)
    if isinstance(made, Run):
        return shuffle.hold(made)
    shuffle.spill.append(path := shuffle.spill.create(), fold.Block("table", made).encode())
    return shuffle.spill.commit(Held(path.name, context.name, ChunkSet(), len(made), made.nbytes))


def _bytes_read() -> int:
    """By this process so far, from the page cache or not. Only Linux counts them."""
    return int(PROCESS_IO.read_bytes().split()[1]) if PROCESS_IO.exists() else 0
