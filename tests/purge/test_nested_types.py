"""Each container around each odd type, through an upload and a purge.

Every array here has four rows, of which only the second has the erased value.
"""

from decimal import Decimal
from itertools import product

import pyarrow as pa
import pytest

from foresum.coordinator.catalog.uploads.retyping import readable
from foresum.coordinator.purging.rewriting import rewritten
from foresum.engine import Engine
from foresum.model.arrow.intervals import with_intervals
from foresum.model.arrow.spelling import to_python
from foresum.model.codec import table_from_bytes, table_to_bytes
from foresum.model.errors import TableError

ERASED = "erased-and-too-long-to-be-inline"
WORDS = pa.array(["a", ERASED, None, "d" * 20])
NUMBERS = pa.array([1, 2, 3, 4])
SECOND = pa.array([False, True, False, False])


def struct(*members, mask=None):
    return pa.StructArray.from_arrays(members, list("xyz")[: len(members)], mask=mask)


def coded(values, second=1):
    return pa.DictionaryArray.from_arrays(pa.array([0, second, 2, 3], pa.int8()), values)


def sparse(values, second=0):
    return pa.UnionArray.from_sparse(pa.array([0, second, 0, 1], pa.int8()), [values, NUMBERS])


def dense(values, second=1):
    tags, places = pa.array([0, 0, 0, 1], pa.int8()), pa.array([0, second, 2, 3], pa.int32())
    return pa.UnionArray.from_dense(tags, places, [values, NUMBERS])


def runs(values):
    return pa.RunEndEncodedArray.from_arrays([1, 2, 3, 4], values)


def opaque(values):
    return pa.ExtensionArray.from_storage(pa.opaque(values.type, "t", "v"), values)


ODD = {
    "text": WORDS,
    "view": WORDS.cast(pa.string_view()),
    "coded": coded(WORDS),
    "coded views": coded(WORDS.cast(pa.string_view())),
    "coded rows": coded(struct(WORDS)),
    "coded rows of views": coded(struct(WORDS.cast(pa.binary_view()))),
    "runs": runs(WORDS),
    "union": sparse(WORDS),
    "union of views": sparse(WORDS.cast(pa.string_view())),
    "dense": dense(WORDS),
    "extension": opaque(WORDS),
    "interval": struct(WORDS, pa.array([(0, 1, 0)] * 4, pa.month_day_nano_interval())),
    "duration": struct(sparse(WORDS), NUMBERS.cast(pa.duration("s"))),
    "decimal": struct(sparse(WORDS), pa.array([Decimal(1)] * 4, pa.decimal256(5))),
    "nulls": struct(sparse(WORDS), pa.nulls(4)),
    "lists of nulls": struct(WORDS, pa.array([[None] * 3] * 4)),
    "lists with a null member": pa.array([[{"x": x, "y": None}] * 3 for x in WORDS.to_pylist()]),
}
BOUNDS = [0, 1, 2, 3, 4]
HIDING = {
    "struct": lambda v: struct(v, mask=SECOND),
    "beside coded rows": lambda v: struct(v, coded(struct(NUMBERS)), mask=SECOND),
    "list": lambda v: pa.ListArray.from_arrays(BOUNDS, v, mask=SECOND),
    "large list": lambda v: pa.LargeListArray.from_arrays(BOUNDS, v, mask=SECOND),
    "list view": lambda v: pa.ListViewArray.from_arrays([3, 1, 2, 0], [1] * 4, v, mask=SECOND),
    "array": lambda v: pa.FixedSizeListArray.from_arrays(v, 1, mask=SECOND),
    "map": lambda v: pa.MapArray.from_arrays(BOUNDS, NUMBERS, v, mask=SECOND),
    "union": lambda v: sparse(v, 1),
    "dense": lambda v: dense(v, 0),
    "coded": lambda v: coded(v, None),
    "runs": lambda v: runs(struct(v, mask=SECOND)),
    "extension": lambda v: opaque(struct(v, mask=SECOND)),
}


def can_be_sent(pair):
    """Arrow streams no dictionary of dictionaries, and cannot copy runs of some types."""
    container, odd = pair
    beyond = {"coded": ("coded",), "runs": ("coded rows", "extension")}
    return not odd.startswith(beyond.get(container, ()))


def check(column):
    sent = table_from_bytes(table_to_bytes(pa.table({"v": column})))
    assert sent[0].to_pylist() == column.to_pylist()
    stored = [sent]  # as an earlier release kept it
    try:
        stored.append(readable(spanned := with_intervals(sent)))
        assert stored[-1].to_pylist() == spanned.to_pylist()
    except TableError as error:
        if "which no query can read" not in str(error):
            raise
    for rows in stored:
        data = rewritten(table_to_bytes(rows))
        assert ERASED.encode() not in bytes(data)
        again = table_from_bytes(data)
        again.validate(full=True)
        assert again.to_pylist() == rows.to_pylist()


@pytest.mark.parametrize("odd", ODD)
def test_a_slice(odd):
    check(pa.chunked_array([ODD[odd][:1], ODD[odd][2:]]))


@pytest.mark.parametrize(("container", "odd"), [*filter(can_be_sent, product(HIDING, ODD))])
def test_in_a_container(container, odd):
    column = HIDING[container](ODD[odd])
    for rows in column, column[1:], column[:0], pa.chunked_array([column[2:], column[:2]]):
        check(rows)


@pytest.mark.parametrize("odd", ["coded", "coded views", "runs", "lists with a null member"])
@pytest.mark.parametrize("outer", [*sorted(HIDING.keys() - {"dense", "coded"}), "bare runs"])
def test_duckdb_reads_the_values(outer, odd):
    boxes, engine = HIDING | {"bare runs": runs, "none": lambda v: v}, Engine()
    for inner in "none", "struct", "list", "list view", "array", "map", "union", "bare runs":
        column = boxes[outer](boxes[inner](ODD[odd]))
        stored = table_to_bytes(readable(pa.table({"v": column})[1:]))
        for data in stored, rewritten(stored):
            found = engine.query("FROM t", t=table_from_bytes(data))
            assert found[0].to_pylist() == column[1:].to_pylist(), inner


def test_a_null_struct_with_a_union_is_spelt():
    assert to_python(struct(sparse(WORDS), mask=SECOND)[1:]) == [None, {"x": None}, {"x": 4}]


@pytest.mark.parametrize(
    "kind", [pa.int32(), pa.float64(), pa.timestamp("s"), pa.decimal128(38), pa.binary(16)], ids=str
)
def test_a_value_of_fixed_width_under_a_null(kind):
    erased, kept = b"Z" * kind.byte_width, bytes(kind.byte_width)
    buffers = [pa.py_buffer(b"\x05"), pa.py_buffer(kept + erased + kept)]
    rows = pa.table({"v": pa.Array.from_buffers(kind, 3, buffers)})
    assert erased in bytes(sent := table_to_bytes(rows))
    assert erased not in bytes(data := rewritten(sent))
    assert table_from_bytes(data) == rows
