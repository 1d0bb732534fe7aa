"""What a survey costs a coordinator must not grow with the workers times the files."""

from unittest.mock import patch

from msgspec.structs import replace

from foresum.coordinator.files import listings
from foresum.model.table import NO_TABLE, Chunk
from foresum.tables.sources.watching import Seen


def test_a_whole_listing_is_compared_with_its_holders_files_alone():
    chunks = [
        Chunk(n, f"{n}.parquet", "", 1, (f"w{n % 100}", f"w{(n + 1) % 100}"), (1, 1))
        for n in range(2000)
    ]
    chunks.append(Chunk(2000, "replica.parquet", "", 1, ("w1", "w0"), (1,)))
    table = replace(NO_TABLE, chunks=chunks)
    missing, *files = listings.as_listings(table)["w0"]
    seen = Seen(0, files, [], is_whole=True, age=0, took=0, is_watched=False, clock=0)
    with patch.object(listings, "copy_of", wraps=listings.copy_of) as compared:
        assert listings.differences(table, "w0", seen) == ([], [missing.path], [])
    assert compared.call_count == 40
