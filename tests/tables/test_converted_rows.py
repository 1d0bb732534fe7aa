"""The rows that 0.4.0 stored of a table with stated times are read again, once."""

from unittest.mock import AsyncMock, Mock

import pytest

from foresum.coordinator.catalog.upgrading import Upgrades
from foresum.model.catalog.entry import Entry
from tests.tables.rig import table_of


@pytest.mark.parametrize(
    ("types", "was_done", "is_dropped"),
    [({"t": "TIMESTAMP_S"}, False, True), ({"t": "TIMESTAMP_S"}, True, False), ({}, False, False)],
)
async def test_stored_rows_go_if_their_times_were_converted(
    engine, tmp_path, types, was_done, is_dropped
):
    table = table_of(engine, tmp_path, "k,t\n1,2026-01-01 23:59:59.7\n", types=types)
    entries = AsyncMock()
    entries.require.return_value = Entry(name="t", table="v", lookup="rows", is_retyped=was_done), 1
    entries.load.return_value = table
    await Upgrades(entries, Mock(), Mock())._drop_converted_rows("t")
    assert [call.args[0].lookup for call in entries.write.call_args_list] == [None] * is_dropped
