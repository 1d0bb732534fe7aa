"""Parquet columns as codes into a dictionary, straight from the pages.

    if decode.can_read(layout, chunk, ["country"]):
        texts = decode.Texts()
        with decode.open_chunk(source, layout, chunk, ["country"], texts) as file:
            for groups in file.batches():
                vector = file.read("country", groups)
                kind = decode.arrow_type(engine, "VARCHAR")
                first_rows = decode.to_arrow(vector.take(np.arange(9, dtype="u4")), kind, texts)

Whatever is unusual raises `Unsupported`, and the caller then asks DuckDB. That includes corrupt
pages, so that a file is always found at fault by the same reader, in the same words.
"""

from foresum.scan.decode.arrow import arrow_type, from_arrow, to_arrow
from foresum.scan.decode.file import Bounds, ParquetChunk, can_read, open_chunk
from foresum.scan.decode.numbering import Numbering, Texts
from foresum.scan.decode.vector import Unsupported, Vector, is_held

__all__ = [
    "Bounds",
    "Numbering",
    "ParquetChunk",
    "Texts",
    "Unsupported",
    "Vector",
    "arrow_type",
    "can_read",
    "from_arrow",
    "is_held",
    "open_chunk",
    "to_arrow",
]
