"""What a repair has found is committed, however many writers have come first."""

from types import SimpleNamespace

from msgspec.structs import replace

from foresum.coordinator.files.copy_records import State, record
from foresum.model.catalog.entry import Entry, SourceState
from foresum.model.table import NO_TABLE, Chunk

A, B, C, D = (Chunk(n, name, name, 1, ("w",), (1,)) for n, name in enumerate("abcd"))


def state(chunks, **places):
    return State(replace(NO_TABLE, chunks=chunks), SourceState(**places))


def copied(chunk, keeper="keeper"):
    return replace(chunk, holders=("w", keeper), piece=chunk.path)


class Writers:
    """One of them commits before each amendment, until they have all done so."""

    def __init__(self, *versions):
        self.versions, self.now = list(versions), 1

    async def require(self, name):
        return Entry(name=name, surveys=self.now), 0

    async def table(self, entry):
        return self.versions[entry.surveys].table

    async def places(self, entry):
        return self.versions[entry.surveys].places

    async def amend(self, entry, table, places):
        self.now += 1
        if self.now < len(self.versions):
            return None
        self.committed = State(table, places)
        return SimpleNamespace()


async def test_it_is_played_onto_the_newest_version_chunk_by_chunk():
    lost = {"lost": {"w": {"d": "."}}, "pending": {"w": ["d"]}}
    writers = Writers(
        state([A, B, C], rotten={"x": ["old"]}),
        state([A, B, C, D], rotten={"x": ["old"]}),
        state([A, copied(C, "other"), D], rotten={"x": ["old"]}, drained={"y": "1"}, **lost),
    )
    own = {"lost": {"w": {"a": ".", "b": "."}}, "pending": {"w": ["a", "b"]}}
    ours = state([copied(A), copied(B), copied(C)], rotten={"z": ["a"]}, **own)
    _, is_whole = await record(writers, writers, Entry(name="t"), ours)
    table, places = writers.committed
    assert table.chunks == [copied(A), copied(C, "other"), D] and not is_whole
    assert (places.lost, places.pending) == ({"w": {"a": ".", "d": "."}}, {"w": ["a", "d"]})
    assert (places.rotten, places.drained) == ({"z": ["a"]}, {"y": "1"})
