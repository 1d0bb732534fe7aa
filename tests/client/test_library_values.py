"""Each type's extremes reach a cursor, pandas and Polars unchanged, or are refused by name."""

from types import SimpleNamespace

import pyarrow as pa
import pytest

from foresum import dbapi
from foresum.client.snapshot import Snapshot
from foresum.model.errors import TableError
from tests.client.extremes import CASES, ZONE, query_of


def by_cursor(rows):
    return [value for (value,) in dbapi._tuples(rows)]


def by_pandas(rows):
    return Snapshot.to_pandas(SimpleNamespace(to_arrow=lambda: rows)).iloc[:, 0]


def by_polars(rows):
    return Snapshot.to_polars(SimpleNamespace(to_arrow=lambda: rows)).to_arrow()[0].chunk(0)


def in_arrow(values, kind):
    if not isinstance(values, pa.Array):
        return pa.array(values, kind, from_pandas=False)
    if pa.types.is_duration(values.type):  # Polars has no intervals
        return pa.array([(0, 0, values[0].value * 1000)], kind)
    return values.cast(kind)


@pytest.mark.parametrize("form", ["{}", "[[{}]]", "{{'a': {}, 'b': 1}}", "MAP {{'k': {}}}"])
@pytest.mark.parametrize("convert", [by_cursor, by_pandas, by_polars])
def test_a_value_is_whole_or_refused(db, convert, form):
    rows, refused = db.query(query_of(form), time_zone=ZONE).to_arrow(), set()
    for name, (kind, text) in zip(rows.column_names, CASES, strict=True):
        column = rows[name].combine_chunks()
        try:
            values = convert(rows.select([name]))
        except TableError as error:
            assert name in str(error)
            refused.add(kind)
            continue
        if kind.startswith(("HUGEINT", "UHUGEINT", "ENUM")):  # Arrow does not take these back
            plain = values.to_pylist() if isinstance(values, pa.Array) else list(values)
            assert repr(text) in repr(plain) or repr(plain).count(text) == 1, (kind, plain)
        else:
            assert in_arrow(values, column.type).to_string() == column.to_string(), (kind, text)
    assert all(kind.startswith(("DATE", "TIME", "INTERVAL")) for kind in refused)
