"""Large pages of an answer are stored compressed, and limits go by their full size."""

import pyarrow as pa
import pytest

from foresum.coordinator.jobs.pages import PageCount
from foresum.model.codec import packed_page, table_from_bytes, table_to_bytes
from foresum.model.errors import QueryError
from foresum.model.messages.control import PagePlace, PutPage

NUMBERS = pa.array(range(100_000))
ROWS = pa.table(
    {
        "sum": NUMBERS.cast(pa.decimal128(38, 0)),
        "name": pa.array(["a", None] * 50_000).dictionary_encode(),
        "list": [[{"x": 1.5}], []] * 50_000,
    }
)


def test_a_packed_page_is_smaller_and_has_the_same_rows():
    packed = packed_page(data := table_to_bytes(ROWS))
    assert len(packed) < len(data) / 2
    assert table_from_bytes(packed) == ROWS


def test_the_limit_on_an_answer_is_of_its_unpacked_size():
    data = table_to_bytes(ROWS)
    with pytest.raises(QueryError, match="limit of 1 MB"):
        PageCount(1).add(PutPage("job", packed_page(data), PagePlace(size=len(data))))
