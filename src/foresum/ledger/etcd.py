"""The replicated ledger: one etcd member, spoken to through its JSON gateway.

Keys and values travel in base64, and the gateway leaves out fields that are zero or empty.
Every request asks for a leader, so that a member cut off from the quorum refuses at once, and
ends its watches, where it would otherwise go silent.

Two of etcd's own promises are not relied on, as releases in common use break them:

- Before 3.4.42 and 3.5.28, a linearizable read can be stale after a member was paused. So a read
  here first passes through Raft's log, as a write that changes nothing.
- A watch that has fallen behind a compaction can skip revisions (before 3.4.31), or the deletions
  of the compacted one. So a watch here ends unless it has provably seen everything.
"""

import asyncio
import re
import ssl
from base64 import b64decode, b64encode
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from typing import Any, NamedTuple

import aiohttp
from msgspec import json

from foresum.ledger.base import (
    SYNC_TRIES,
    Record,
    Update,
    extra_seconds,
    require_committable,
    retried,
)
from foresum.ledger.sealing import TAG, Damaged, seal, unseal
from foresum.ledger.sockets import socket_folder
from foresum.model.errors import Refused, Unavailable
from foresum.system import fair_timeout

CALL_SECONDS, SLOW_SECONDS = 5.0, 600.0
FOR_EVER, UNTIMED = aiohttp.ClientTimeout(connect=5), aiohttp.ClientTimeout()
KEYS_A_PAGE = 2000
INVALID = re.compile(
    "too many operations in txn|duplicate key given in txn|request is too large|larger than max"
)
"""What etcd says of a commit that it has not logged, and never will."""
NO_KEY, PAST_ALL = "\0", b"\xff"


def etcd_url(address: str, tls: ssl.SSLContext | None) -> str:
    """As etcd's flags and membership have it."""
    return f"{'https' if tls else 'unix'}://{address}"


def _text(data: bytes) -> str:
    return b64encode(data).decode()


def _key(key: str) -> dict[str, str]:
    return {"key": _text(key.encode())}


def _span(prefix: str) -> dict[str, str]:
    """No key holds the byte 0xff, which is not UTF-8."""
    return {"key": _text(prefix.encode() or b"\0"), "range_end": _text(prefix.encode() + b"\xff")}


def _put(key: str, value: bytes) -> dict[str, str]:
    return _key(key) | {"value": _text(seal(key.encode(), value))}


class Page(NamedTuple):
    """Some records, as a member has them."""

    pairs: tuple[tuple[str, str, str], ...]
    """The key, value and revision of each, as the gateway gives them."""
    following: bytes
    """Where the next page starts. Empty after the last."""


def _pair(pair: Any) -> tuple[str, str, str]:
    return pair.get("key", ""), pair.get("value", ""), pair.get("mod_revision", "0")


def _page(reply: Any) -> Page:
    pairs = tuple(map(_pair, reply.get("kvs", ())))
    return Page(pairs, b64decode(pairs[-1][0]) + b"\0" if reply.get("more") else b"")


def _from(start: bytes, limit: int, end: bytes) -> dict[str, str]:
    """etcd walks every key up to the end, whatever the limit."""
    return {"key": _text(start), "range_end": _text(end), "limit": str(limit)}


OUT_OF_STEP = Page((), b"\xff")
"""From a member that has applied all that was committed, and yet lacks the revision asked for."""
COMPACTED = Page((), b"\xff\xff")
"""From a member that no longer keeps the revision asked for."""


class EtcdLedger:
    def __init__(self, address: str, tls: ssl.SSLContext | None) -> None:
        connector: aiohttp.BaseConnector
        if tls:
            self._url, connector = etcd_url(address, tls), aiohttp.TCPConnector(ssl=tls, limit=256)
        else:
            path = str(socket_folder() / address)
            self._url, connector = "http://localhost", aiohttp.UnixConnector(path, limit=256)
        headers = {"Grpc-Metadata-hasleader": "true"}
        self._session = aiohttp.ClientSession(connector=connector, headers=headers)
        self.doubt = ""
        """Why this member is not to be believed for now. Every call is refused meanwhile."""
        self.damage: asyncio.Queue[Damaged] = asyncio.Queue()
        """What reads have met, for its supervisor."""
        self.unsealed: dict[tuple[bytes, str], int] = {}
        """The hash of each value that has no checksum, by key and revision, as first read."""

    async def get(self, key: str) -> Record | None:
        pairs = (await self._range(_key(key), await self.revision())).get("kvs")
        return self._entry(*_pair(pairs[0]))[1] if pairs else None

    async def list(self, prefix: str) -> dict[str, Record]:
        return (await self._read(prefix))[1]

    async def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> int | None:
        require_committable(expect, put, delete)
        compare = [_key(k) | {"target": "MOD", "mod_revision": str(at)} for k, at in expect.items()]
        success = [{"request_put": _put(k, value)} for k, value in put.items()]
        success += [{"request_delete_range": _span(k) if k[-1] == "/" else _key(k)} for k in delete]
        body = {"compare": compare, "success": success}
        try:
            reply = await self._ask("kv/txn", body, CALL_SECONDS + extra_seconds(put))
        except Unavailable as error:
            if INVALID.search(str(error)):
                raise Refused(str(error)) from None
            raise
        return int(reply["header"]["revision"]) if reply.get("succeeded") else None

    async def revision(self) -> int:
        return int((await self.request("kv/deleterange", _key(NO_KEY)))["header"]["revision"])

    async def pad(self, size: int) -> None:
        """Add to the log an entry of about so many bytes, which changes nothing."""
        await self.request("kv/deleterange", _key(NO_KEY * (1 + size)))

    async def watch(self) -> AsyncIterator[Update]:
        revision, everything = await self._read("", is_slow=True)  # a page may be very large
        yield Update(revision, everything)
        create = {"create_request": _span("") | {"start_revision": str(revision + 1)}}
        async with self._post("watch", create, FOR_EVER) as response:
            while line := await response.content.readline(max_line_length=1 << 30):
                result = json.decode(line).get("result")
                if result is None or result.get("canceled"):
                    break
                if "events" in result:
                    update = await self._following(revision, result)
                    revision = update.revision
                    yield update
        raise Unavailable("etcd ended the watch")

    async def close(self) -> None:
        await self._session.close()

    async def request(self, method: str, body: Mapping[str, object], is_slow: bool = False) -> Any:
        """Any call of etcd's v3 API."""
        return await self._ask(method, body, SLOW_SECONDS if is_slow else CALL_SECONDS)

    async def alarms(self) -> Sequence[str]:
        """What this member says is wrong with the cluster, such as NOSPACE."""
        errors: Sequence[str] = (await self.request("maintenance/status", {})).get("errors", ())
        return sorted({alarm for error in errors for alarm in re.findall(r"alarm:(\w+)", error)})

    async def page(self, start: bytes, limit: int, end: bytes = PAST_ALL) -> tuple[int, Page]:
        """As of the last revision that this member has applied, and that revision."""
        revision = int((await self._range(_key(NO_KEY), 0))["header"]["revision"])
        return revision, _page(await self._range(_from(start, limit, end), revision))

    async def page_at(self, start: bytes, limit: int, revision: int, end: bytes = PAST_ALL) -> Page:
        """As of a revision that another member has applied."""
        with suppress(Unavailable):
            return _page(await self._range(_from(start, limit, end), revision))
        await self.revision()
        try:
            return _page(await self._range(_from(start, limit, end), revision))
        except Unavailable as error:
            if "required revision has been compacted" in str(error):
                return COMPACTED
            if "required revision" in str(error):
                return OUT_OF_STEP
            raise

    def check(self, page: Page) -> None:
        for pair in page.pairs:
            self._entry(*pair)

    def _entry(self, key: str, value: str, revision: str) -> tuple[str, Record]:
        name, stored = b64decode(key), b64decode(value)
        try:
            if stored and not stored.endswith(TAG):
                self._require_unchanged(name, revision, hash(stored))
            return name.decode(errors="replace"), Record(unseal(name, stored), int(revision))
        except Damaged as damage:
            self.doubt = str(damage)
            self.damage.put_nowait(damage)
            raise

    def _require_unchanged(self, key: bytes, revision: str, digest: int) -> None:
        if self.unsealed.setdefault((key, revision), digest) != digest:
            raise Damaged(f"the record {key!r} has changed since it was first read")

    async def _following(self, revision: int, result: Any) -> Update:
        """A watch's result, if it holds all that came after `revision`. Each has some event."""
        records: dict[str, Record | None] = {}
        last = revision
        for event in result["events"]:
            key, record = self._entry(*_pair(event["kv"]))
            if record.revision not in (last, last + 1):
                raise Unavailable(f"etcd's watch skipped from revision {last} to {record.revision}")
            records[key], last = None if event.get("type") == "DELETE" else record, record.revision
        if int(result["header"]["revision"]) > revision + 1:  # it was read from the history
            await self._range(_key(NO_KEY), revision)  # refused if a compaction has passed it
        return Update(last, records)

    async def _read(self, prefix: str, is_slow: bool = False) -> tuple[int, dict[str, Record]]:
        query = {**_span(prefix), "limit": str(KEYS_A_PAGE)}
        records: dict[str, Record] = {}
        revision = await self._revision_soon()
        while True:
            reply = await self._range(query, revision, is_slow)
            records.update(self._entry(*pair) for pair in _page(reply).pairs)
            if not reply.get("more"):
                return revision, records
            query |= _key(next(reversed(records)) + "\0")

    async def _revision_soon(self) -> int:
        """Until its watch has begun a coordinator sees no beats, and so adopts no job."""
        with suppress(TimeoutError):
            return await retried(self.revision, SYNC_TRIES)
        return await self.revision()

    async def _range(self, query: Mapping[str, str], revision: int, is_slow: bool = False) -> Any:
        """From this member's own copy. It refuses a revision that it does not have."""
        at = {"revision": str(revision), "serializable": True}
        if is_slow:
            return await self._ask("kv/range", {**query, **at}, SLOW_SECONDS)
        return await self.request("kv/range", {**query, **at})

    async def _ask(self, method: str, body: Mapping[str, object], seconds: float) -> Any:
        try:
            async with fair_timeout(seconds), self._post(method, body, UNTIMED) as response:
                return json.decode(await response.read())
        except TimeoutError as error:
            raise Unavailable("cannot reach the ledger: timed out") from error

    @asynccontextmanager
    async def _post(
        self, method: str, body: Mapping[str, object], timeout: aiohttp.ClientTimeout
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        if self.doubt:
            raise Unavailable(f"this coordinator's ledger is not served, as {self.doubt}")
        url = f"{self._url}/v3/{method}"
        try:
            async with self._session.post(url, data=json.encode(body), timeout=timeout) as response:
                if not response.ok:
                    raise Unavailable(f"the ledger refused: {(await response.text()).strip()}")
                yield response
        except (aiohttp.ClientError, OSError) as error:
            raise Unavailable(f"cannot reach the ledger: {str(error) or 'timed out'}") from error
