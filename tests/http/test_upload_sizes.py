"""An upload that names its values many times over is measured before it is spelt out."""

import numpy as np
import pyarrow as pa
import pytest

from foresum.coordinator.catalog.uploads.sizing import spelt_bytes
from foresum.model.errors import Refused

MANY = 100_000
NUMBERS = pa.array(np.arange(MANY))
LIST = pa.ListArray.from_arrays([0, MANY], NUMBERS)


def repeated(value, times=MANY):
    return pa.DictionaryArray.from_arrays(np.zeros(times, np.int8), value)


BOMBS = {
    "dictionary": repeated(LIST),
    "runs": pa.RunEndEncodedArray.from_arrays([MANY], LIST),
    "in a struct": pa.StructArray.from_arrays([repeated(LIST)], ["a"]),
    "twice": repeated(pa.ListArray.from_arrays([0, 1000], repeated(LIST, 1000)), 100),
    "fixed": pa.FixedSizeListArray.from_arrays(repeated(pa.array(["x" * 8 * MANY])), 10),
    "views": pa.ListViewArray.from_arrays([0] * MANY, [MANY] * MANY, repeated(NUMBERS)),
}


@pytest.mark.parametrize("name", BOMBS)
def test_one_that_would_take_80_gb_is_refused(db, name):
    assert spelt_bytes(BOMBS[name]) == pytest.approx(8 * MANY**2, rel=0.01)
    with pytest.raises(Refused, match="larger than"):
        db.upload("bomb", pa.table({"v": BOMBS[name]}))


@pytest.mark.parametrize("text", [pa.string(), pa.large_string(), pa.string_view()])
@pytest.mark.parametrize("of", [pa.list_, pa.large_list, pa.list_view, pa.large_list_view])
def test_a_slice_counts_only_its_own_rows(text, of):
    rows = pa.array([["x" * 1000], None, ["y" * 50, None], [], ["z" * 1000]], of(text))
    assert spelt_bytes(rows[1:4]) == 50 + 5 * 4
