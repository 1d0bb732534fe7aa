"""What coordinators and peers ask of a worker about synopses. Each class names its reply."""

import pyarrow as pa
from msgspec import Struct

from foresum.model.pieces import StagedRows
from foresum.model.synopses.synopsis import Choice, Pack, Recipe, View
from foresum.model.table import Chunk, Layout


class Reading(Struct, frozen=True):
    """What to make of one pass over a chunk."""

    summarise: bool = False
    guess: Recipe | None = None
    """By which to keep candidates for the samples. They need the summary."""
    views: dict[str, View] = {}


class Findings(Struct, frozen=True):
    summary: pa.Table | None
    counts: dict[str, list[int]]
    """By view, the rows of each layer."""
    has_candidates: bool


class ReadChunk(Struct, frozen=True):
    """Stage what is made of a chunk until the build ends. Reply: `Findings`."""

    build: str
    layout: Layout
    chunk: Chunk
    reading: Reading
    ahead: list[Chunk] = []
    """Those that this worker will be asked for next."""


class ExpectSamples(Struct, frozen=True):
    """A table's first samples are being drawn, so its jobs are to give way. It has no reply."""

    build: str
    lineage: str
    size: float
    """The worker should read about so many bytes for them. Zero says that they are done."""


class TryOut(Struct, frozen=True):
    """Reply: `Trial`."""

    build: str
    layout: Layout
    chunk: Chunk
    recipe: Recipe


class Draw(Struct, frozen=True):
    """Draw a chunk, and stage its rows until the build ends. Reply: its profile."""

    build: str
    layout: Layout
    chunk: Chunk
    recipe: Recipe


class BundleFindings(Struct, frozen=True):
    summaries: pa.Table | None
    counts: dict[str, list[list[int]]]
    """By view and then in the order of the chunks, the rows of each layer."""
    has_candidates: bool


class ReadBundle(Struct, frozen=True):
    """As `ReadChunk`. Reply: `BundleFindings`."""

    build: str
    layout: Layout
    chunks: list[Chunk]
    reading: Reading


class DrawBundle(Struct, frozen=True):
    """As `Draw`. Reply: each chunk's profile."""

    build: str
    layout: Layout
    chunks: list[Chunk]
    recipe: Recipe


class ChooseViews(Struct, frozen=True):
    """Reply: a list of `View`."""

    choice: Choice
    kind: int


class WritePack(Struct, frozen=True):
    """Gather rows from peers, and keep them on disk as a pack. Reply: `Written`."""

    build: str
    layout: Layout
    id: str
    sources: dict[str, StagedRows]
    """By the peer's address."""
    view: View | None = None


class MergePacks(Struct, frozen=True):
    """Keep on disk, as a pack, what `parts` hold of the order's chunks. Reply: `Written`."""

    build: str
    layout: Layout
    order: Pack
    parts: list[Pack]
    peers: dict[str, str]
    view: View | None = None


class Adopt(Struct, frozen=True):
    """Put a pack on disk, from this worker's memory or else from one of its holders."""

    build: str
    id: str
    holders: dict[str, str] = {}
    """Addresses by name."""


class Written(Struct, frozen=True):
    rows: int = 0
    size: int = 0
    failed: list[str] = []
    """The peers that did not give their rows. If there are any, nothing was written."""


class KeepPacks(Struct, frozen=True):
    """These packs are about to be committed, so they must outlast the build."""

    build: str
    ids: list[str]


class EndBuild(Struct, frozen=True):
    """Remove what the build left here, but for the packs to `KeepPacks`. So does a closing link."""

    build: str


class TakeCosts(Struct, frozen=True):
    """Reply: the CPU seconds of each kind of chore, since the worker was last asked."""


class Hold(Struct, frozen=True):
    """Fetch and decode packs ahead of any query, while there is room for them."""

    packs: list[Pack]
    peers: dict[str, str]
    build: str = ""
    """One that has yet to commit them. Only then does the reply wait for the work."""


class TakeStock(Struct, frozen=True):
    """Reply: `Stock`."""

    unless: int | None = None
    """The reply waits until the stock has another version than this."""


class Stock(Struct, frozen=True):
    version: int
    on_disk: set[str]
    in_memory: set[str]
    met: set[str]
    """Read or written since the worker started. It may still have decoded columns of these."""
    fresh: set[str]
    """Of a build that is under way, and so may not have been committed yet."""
    tried: set[str]
    """It is about to fetch these, or lately could not."""


class Remove(Struct, frozen=True):
    ids: set[str]
    version: int
    """Of the stock that showed them."""
