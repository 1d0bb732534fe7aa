"""Keeps a copy of the revoked tokens on each worker's disk.

A restore goes back to the revocations that its backup had. Any worker of the old cluster then tells
it of the later ones.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from weakref import WeakKeyDictionary

from foresum.coordinator.access.tokens import GRACE_SECONDS, REVOKED
from foresum.coordinator.pool.workers import Worker, Workers
from foresum.ledger import Change, Mirror, keys_under
from foresum.model.catalog.access import Token
from foresum.model.codec import decode, encode
from foresum.model.errors import Error
from foresum.model.messages.revocations import KeepRevoked

TICK, CALL_SECONDS, AT_ONCE = 0.5, 5.0, 64


async def share_revocations(
    mirror: Mirror, workers: Workers, is_my_turn: Callable[[], bool]
) -> None:
    told, view = WeakKeyDictionary[Worker, frozenset[str]](), mirror.records

    async def tell(keys: frozenset[str], tokens: list[Token], worker: Worker) -> None:
        with suppress(Error):
            order = KeepRevoked(tokens, time.time() - GRACE_SECONDS)
            for token in await worker.link.call(order, list[Token], CALL_SECONDS):
                if (key := REVOKED + token.id) not in view:
                    await mirror.commit(Change({key: 0}, {key: encode(token)}))
            told[worker] = keys

    known = frozenset[str]()
    while True:
        await asyncio.sleep(TICK)
        if not is_my_turn():
            continue
        if (keys := frozenset(keys_under(view, REVOKED))) != known:
            known = keys
        due = [w for w in workers.live.values() if w.is_answering and told.get(w) is not known]
        tokens = [decode(view[key].value, Token) for key in known] if due else []
        await asyncio.gather(*map(partial(tell, known, tokens), due[:AT_ONCE]))
