import asyncio
import gc
import weakref
from contextlib import suppress

import pyarrow as pa
from aiohttp.test_utils import make_mocked_request

from foresum.gateway.http.calls import CALLER, SlowCalls
from foresum.model.catalog.access import Caller
from foresum.model.errors import TableError


async def test_a_refused_calls_rows_are_freed_without_the_collector():
    async def refuse(_):
        rows = pa.table({"x": [1]})
        held.append(weakref.ref(rows))
        raise TableError("the name is taken")

    held, headers = [], {"Prefer": "respond-async", "Idempotency-Key": "1"}
    request = make_mocked_request("PUT", "/v1/tables/t/rows", headers)
    request[CALLER], request._read_bytes = Caller("ann", False, False), b""
    gc.disable()
    try:
        with suppress(TableError):
            await SlowCalls().answer(request, refuse)
        await asyncio.sleep(0)
        assert held[0]() is None
    finally:
        gc.enable()
