"""HTTP calls that find a working coordinator by themselves.

Every call is safe to repeat, so the one policy is to repeat it elsewhere until it is answered.
A healthy coordinator shows a sign of life each `KEEPALIVE_SECONDS`: it answers 202 while work is
under way, and the same call, under the same key, picks that work up again. Silence for a little
longer therefore means a paused or cut-off coordinator. After a full round of failures the silence
allowed grows, so that an overloaded cluster is not buried in retries. It is also longer while the
cluster says that it is in a crowd, and signs of life are then asked for less often. One that is
overloaded also says for how long, and the call waits that out, within a budget.

An attempt that was given up on may still be carried out, much later. So a write to a table carries
the ledger's revision as well as its key, and is refused if the table has been written since then.
"""

import os
import random
import ssl
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from itertools import count, zip_longest
from math import inf
from pathlib import Path
from typing import NamedTuple, TypeVar
from urllib.parse import quote, urlsplit

import msgspec
import urllib3

from foresum.client import crowds, slow
from foresum.client.race import race
from foresum.client.shelter import sheltered
from foresum.model.errors import (
    Denied,
    Error,
    Fenced,
    Overloaded,
    Refused,
    Unavailable,
    rebuild,
)
from foresum.model.messages.api import (
    CROWD_KEEPALIVE_SECONDS,
    CROWDED_HEADER,
    KEEPALIVE_SECONDS,
    KEY_HEADER,
    SINCE_HEADER,
    USER_HEADER,
    Failure,
    checked_token,
)
from foresum.wire.tls import is_loopback

K = TypeVar("K")
T = TypeVar("T")

SILENCE, LONGEST_SILENCE = KEEPALIVE_SECONDS + 0.75, 16.0
RACED = 2
"""An urgent call has a quicker way to find a stuck coordinator, so it allows this many times the
silence."""
CROWDED = 5
"""Any call to a cluster that is in a crowd allows this many times the silence."""
PATIENT = {"Prefer": f"respond-async, wait={CROWD_KEEPALIVE_SECONDS}"}
SHUNNED = 10.0
"""The seconds for which a coordinator that failed is tried last."""
WRONG_ADDRESS = 8.0
"""The seconds after which a cluster that has never been reached is taken not to exist. One of
several coordinators may be restarting, and is waited for."""
RETRIES, RETRY_SECONDS = 2, 15.0
"""The budget of a call to an overloaded cluster. With more, a crowd would outlast its cause."""
DEFAULT_PORT = 7400
IDLE_SOCKETS = 256


class Reply(NamedTuple):
    body: bytes
    coordinator: int

    def json(self, kind: type[T]) -> T:
        try:
            return msgspec.json.decode(self.body, type=kind)
        except msgspec.DecodeError as error:
            raise Error(f"the reply is not one that this client understands: {error}") from error


def route(*parts: object) -> str:
    return "/v1/" + "/".join(quote(str(part), safe="") for part in parts)


def ahead(fetch: Callable[[K], T], keys: Iterable[K], width: int) -> Iterator[T]:
    """The results in order, with at most `width` fetched before they are wanted."""
    with ThreadPoolExecutor(width) as threads:
        coming: deque[Future[T]] = deque()
        for key in keys:
            coming.append(threads.submit(fetch, key))
            if len(coming) > width:
                yield coming.popleft().result()
        while coming:
            yield coming.popleft().result()


def parse_url(url: str) -> tuple[str, list[tuple[str, int]]]:
    """The scheme and the coordinators of `http://a:7400,b:7400`."""
    scheme, _, hosts = url.partition("://")
    try:
        parts = [urlsplit("//" + host.strip().rpartition("://")[2]) for host in hosts.split(",")]
        addresses = [(part.hostname or "", part.port or DEFAULT_PORT) for part in parts]
    except ValueError:
        addresses = [("", 0)]
    if scheme not in ("http", "https") or not all(host for host, _ in addresses):
        raise Error(f"{url!r} is not a URL like http://127.0.0.1:7400 or https://a:7400,b:7400")
    return scheme, addresses


class Transport:
    def __init__(
        self, url: str, user: str | None, token: str | None, ca: str | None, timeout: float
    ) -> None:
        self.url = url
        self.identity = url, hash((user, token))
        """The same for connections that a cluster cannot tell apart."""
        scheme, addresses = parse_url(url)
        self._headers = {"Prefer": "respond-async"}
        if user is not None:
            self._headers[USER_HEADER] = quote(user)
        if token is not None:
            if scheme == "http" and not all(is_loopback(host) for host, _ in addresses):
                raise Denied("a token is never sent in the clear: use an https:// URL")
            self._headers["Authorization"] = f"Bearer {checked_token(token.strip())}"
        tls = _trusting(ca) if scheme == "https" else None
        self._addresses, self._tls = addresses, tls
        self._pid, self._own_pools = os.getpid(), [_pool(*each, tls) for each in addresses]
        self._timeout = timeout
        self._turns = count(random.randrange(len(addresses)))
        self._shunned_until = [0.0] * len(addresses)
        self._closed = False
        self._exists = False
        """Whether any coordinator has ever answered, or kept silent as a paused one does."""

    @property
    def _pools(self) -> list[urllib3.HTTPConnectionPool]:
        """A fork must not use its parent's sockets, or either might read the other's reply."""
        if self._pid != os.getpid():
            self._own_pools = [_pool(*address, self._tls) for address in self._addresses]
            self._pid = os.getpid()
        return self._own_pools

    def close(self) -> None:
        self._closed = True
        for pool in self._pools:
            pool.close()

    def write(self, method: str, path: str, body: object = None) -> Reply:
        """A call that changes a table. It takes effect once, and not after any later one."""
        key = uuid.uuid4().hex
        while True:
            now = self.call("GET", route("revision"))
            headers = {KEY_HEADER: key, SINCE_HEADER: str(now.json(int))}
            with noting_interrupts(path), suppress(Fenced):  # another client's write came between
                return self.call(method, path, body, now.coordinator, headers=headers)

    def call(
        self,
        method: str,
        path: str,
        body: object = None,
        near: int | None = None,
        *,
        is_urgent: bool = False,
        headers: dict[str, str] | None = None,
        until: float = inf,
        is_copy: bool = False,
    ) -> Reply:
        """`body` goes as JSON unless it is bytes. The coordinator `near` is tried first.

        An urgent call leaves a silent coordinator as soon as another is seen to answer. Nothing is
        tried again once the monotonic clock has passed `until`. The refusal of a COPY leaves no
        receipt, and so settles no earlier attempt.
        """
        headers = {**self._headers, KEY_HEADER: uuid.uuid4().hex, **(headers or {})}
        if body is not None and not isinstance(body, bytes):
            body, headers["Content-Type"] = msgspec.json.encode(body), "application/json"
        silence, failing_since, refused_since = SILENCE * (RACED if is_urgent else 1), None, None
        began, refusals, is_in_doubt = time.monotonic(), 0, False
        is_submit = method == "PUT" and path.startswith(route("jobs"))
        for number, following in self._rounds(near):
            ask = partial(
                self._ask, number, method, path, body, headers, silence=silence, until=until
            )
            taken_at = None
            try:
                if is_urgent and following is not None:
                    others = [following, *(set(range(len(self._pools))) - {number, following})]
                    own, *rivals = (partial(self._is_crowded, n) for n in (number, *others))
                    patiently = partial(ask, silence=CROWDED * SILENCE)
                    signs = partial(crowds.is_crowded, self.url), partial(self._has_lost, following)
                    with crowds.submitting(self.url):
                        data = race((self.url, number), patiently, own, rivals, silence, *signs)
                else:
                    data = sheltered(ask)
                while data is None:
                    failing_since, taken_at = None, taken_at or time.monotonic()
                    data = sheltered(ask)
                return Reply(data, number)
            except Overloaded as error:
                refusals, waited = refusals + 1, time.monotonic() + error.retry_after - began
                if refusals > RETRIES or waited > min(self._timeout, RETRY_SECONDS, until - began):
                    if is_in_doubt and (is_submit or SINCE_HEADER in headers):
                        raise _doubt(path, error) from error
                    raise
                time.sleep(error.retry_after)
            except Denied as error:
                may_land = is_in_doubt or bool(taken_at and error.bad_token)
                may_land &= is_submit or SINCE_HEADER in headers
                raise (Denied(str(_doubt(path, error))) if may_land else error) from error.__cause__
            except Unavailable as error:
                is_unsent = isinstance(error.__cause__, urllib3.exceptions.ConnectTimeoutError)
                self._exists |= is_in_doubt and is_unsent  # it took the call, and has died since
                is_in_doubt |= bool(taken_at) or not is_unsent
                may_land = is_in_doubt and (is_submit or SINCE_HEADER in headers)
                told = _doubt(path, error) if may_land else error
                now = time.monotonic()
                self._shunned_until[number] = now + SHUNNED
                failing_since = failing_since or now
                is_work = method != "GET" or path.endswith("/sampled")
                if taken_at and is_work and error.__cause__ is None:
                    # The work itself failed, as when storage is down. Its 202s were no progress.
                    self._check_patience(now - (refused_since or now), told)
                    refused_since = refused_since or now
                if following is None:
                    is_urgent = False
                    self._check_patience(inf if now > until else now - failing_since, told)
                    silence = min(max(SILENCE, now - failing_since), LONGEST_SILENCE)
                    time.sleep(random.uniform(0.05, 0.25))
            except Error as error:
                is_unsettled = is_copy or (is_submit and isinstance(error, Refused))  # by a limit
                if is_in_doubt and is_unsettled:
                    raise _doubt(path, error) from error
                raise
        raise Error("the connection is closed")

    def _check_patience(self, failing_for: float, error: Unavailable) -> None:
        if failing_for >= self._timeout:
            raise Unavailable(f"no coordinator could answer: {error}") from error
        if failing_for >= WRONG_ADDRESS and not (self._exists or self._may_be_restarting(error)):
            advice = "check the URL, and whether it should begin with https"
            raise Unavailable(f"no cluster is there ({advice}): {error}") from error

    def _may_be_restarting(self, error: Unavailable) -> bool:
        cause, kinds = error.__cause__, urllib3.exceptions
        is_down = isinstance(cause, kinds.ConnectTimeoutError)
        return (
            len(self._addresses) > 1
            and is_down
            and not isinstance(cause, kinds.NameResolutionError)
        )

    def _rounds(self, near: int | None) -> Iterator[tuple[int, int | None]]:
        """Each coordinator to try, and the next one unless it ends a round."""
        size = len(self._pools)
        first = next(self._turns) if near is None else near
        while not self._closed:
            now = time.monotonic()
            order = [(first + step) % size for step in range(size)]
            if crowds.is_crowded(self.url):  # or all who lose one would turn to its neighbour
                order[1:] = random.sample(order[1:], size - 1)
            order.sort(key=lambda n: (self._is_slow(n), max(self._shunned_until[n], now)))
            yield from zip_longest(order, order[1:])

    def _is_slow(self, number: int) -> bool:
        return slow.is_slow(self._addresses[number], partial(self._is_crowded, number))

    def _has_lost(self, number: int) -> bool:
        """Whether that coordinator finds another unfit."""
        return bool(self._health(number).get("unfit"))

    def _is_crowded(self, number: int) -> bool:
        return bool(self._health(number).get("crowded"))

    def _health(self, number: int) -> dict[str, object]:
        try:
            health = self._ask(number, "GET", "/health", None, {}, RACED * SILENCE) or b""
        except Unavailable as error:
            if isinstance(error.__cause__, urllib3.exceptions.ReadTimeoutError):
                slow.note(self._addresses[number], True)
            raise
        facts = Reply(health, number).json(dict[str, object])
        slow.note(self._addresses[number], bool(facts.get("slow")))
        if facts.get("crowded"):
            crowds.note(self.url)
        return facts

    def _ask(
        self,
        number: int,
        method: str,
        path: str,
        body: bytes | None,
        headers: dict[str, str],
        silence: float,
        until: float = inf,
    ) -> bytes | None:
        """None while the work is still under way."""
        if crowds.is_crowded(self.url):
            headers, silence = headers | PATIENT, max(silence, CROWDED * SILENCE)
        pool, silence = self._pools[number], min(silence, max(SILENCE, until - time.monotonic()))
        try:
            response = pool.urlopen(
                method, path, body, headers, retries=False, redirect=False, timeout=silence
            )
        except urllib3.exceptions.HTTPError as error:
            if error.args and isinstance(error.args[0], ssl.SSLCertVerificationError):
                advice = "give the cluster's ca.pem as `ca` or in FORESUM_CA"
                raise Denied(f"{pool.host} is not trusted ({error}): {advice}") from error
            self._exists |= isinstance(error, urllib3.exceptions.ReadTimeoutError)
            raise Unavailable(f"{pool.host}:{pool.port}: {error.__cause__ or error}") from error
        self._exists = True
        if CROWDED_HEADER in response.headers:
            crowds.note(self.url)
        is_empty = response.status in (202, 204) or response.headers.get("Content-Length") == "0"
        if not (response.data or is_empty):
            raise Unavailable(f"{pool.host}:{pool.port}: the reply was cut short")
        if response.status >= 300:
            raise _failure(response)
        return None if response.status == 202 else response.data


@contextmanager
def noting_interrupts(path: str) -> Iterator[None]:
    try:
        yield
    except KeyboardInterrupt as interrupt:
        interrupt.add_note(f"the write to {path} has been sent, and may yet take effect")
        raise


def _doubt(path: str, refusal: Error) -> Unavailable:
    """A lack of room, a quorum or a token does not settle what became of an earlier attempt."""
    earlier = f"an earlier attempt at {path} had no answer, and may yet take effect"
    return Unavailable(f"{earlier}. Then: {refusal}")


def _pool(host: str, port: int, tls: ssl.SSLContext | None) -> urllib3.HTTPConnectionPool:
    pool = (
        urllib3.HTTPSConnectionPool(host, port, ssl_context=tls)
        if tls
        else urllib3.HTTPConnectionPool(host, port)
    )
    assert pool.pool is not None
    pool.pool.maxsize = IDLE_SOCKETS  # given as an option, it costs a step for each empty place
    return pool


def _trusting(ca: str | None) -> ssl.SSLContext:
    try:
        return _context(ca, Path(ca).read_bytes() if ca else b"")
    except OSError as error:
        raise Error(f"cannot read the certificate {ca}: {error}") from error


@lru_cache(maxsize=8)
def _context(ca: str | None, contents: bytes) -> ssl.SSLContext:
    """Loading the machine's authorities takes longer than many jobs do."""
    return ssl.create_default_context(cafile=ca)


def _failure(response: urllib3.BaseHTTPResponse) -> Error:
    try:
        failure = msgspec.json.decode(response.data, type=Failure)
    except msgspec.DecodeError:
        kind = Unavailable if response.status >= 500 else Error
        return kind(f"HTTP {response.status} {response.reason}")
    return rebuild(failure.error, failure.message, msgspec.structs.asdict(failure))
