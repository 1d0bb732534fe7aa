"""What coordinators and peers ask of a worker about synopses. Each class names its reply."""

from msgspec import Struct

from foresum.model.codec import ChunkSet
from foresum.model.synopsis import Choice, Pack, Recipe, View
from foresum.model.table import Chunk, Layout


class Summarise(Struct, frozen=True):
    """Reply: a table of one row."""

    layout: Layout
    chunk: Chunk


class TryOut(Struct, frozen=True):
    """Reply: `Trial`."""

    layout: Layout
    chunk: Chunk
    recipe: Recipe


class Draw(Struct, frozen=True):
    """Draw a chunk, and stage its rows until the build ends. Reply: its profile."""

    build: str
    layout: Layout
    chunk: Chunk
    recipe: Recipe


class ChooseViews(Struct, frozen=True):
    """Reply: a list of `View`."""

    choice: Choice


class Derive(Struct, frozen=True):
    """Stage a chunk's rows of some views. Reply: by view, the rows of each layer."""

    build: str
    layout: Layout
    chunk: Chunk
    views: dict[str, View]


class TakeRows(Struct, frozen=True):
    """From a peer. Reply: tables of the staged rows. A sample's are within `rates` in priority."""

    build: str
    chunks: ChunkSet
    part: str
    layer: int
    rates: tuple[float, float] | None


class WritePack(Struct, frozen=True):
    """Gather rows from peers, and keep them on disk as a pack. Reply: `Written`."""

    build: str
    layout: Layout
    id: str
    sources: dict[str, TakeRows]
    """By the peer's address."""
    view: View | None = None


class MergePacks(Struct, frozen=True):
    """Keep on disk, as a pack, what `parts` hold of `chunks`. Reply: `Written`."""

    build: str
    layout: Layout
    id: str
    chunks: ChunkSet
    parts: list[Pack]
    peers: dict[str, str]
    view: View | None = None


class Adopt(Struct, frozen=True):
    """Put a pack that is in memory on disk."""

    build: str
    id: str


class Written(Struct, frozen=True):
    rows: int = 0
    size: int = 0
    failed: list[str] = []
    """The peers that did not give their rows. If there are any, nothing was written."""


class EndBuild(Struct, frozen=True):
    """Remove what the build left here, but for the packs in `keep`. So does a closing link."""

    build: str
    keep: list[str]


class GetPack(Struct, frozen=True):
    """From a peer. Reply: the pack's bytes."""

    id: str


class Hold(Struct, frozen=True):
    """Fetch and decode packs ahead of any query, in this order, while there is room for them."""

    packs: list[Pack]
    peers: dict[str, str]


class TakeStock(Struct, frozen=True):
    """Reply: `Stock`."""


class Stock(Struct, frozen=True):
    on_disk: set[str]
    in_memory: set[str]
    met: set[str]
    """Read or written since the worker started. It may still have decoded columns of these."""
    fresh: set[str]
    """Written by a build that may not have been committed yet."""


class Remove(Struct, frozen=True):
    ids: set[str]
