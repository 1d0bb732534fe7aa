"""Signed requests to an S3 store, over connections that are kept open.

A scan makes a request for every few hundred KB, so their CPU counts. Signing here and sending with
`http.client` costs half of what botocore and urllib3 take: see
journal/design/files/s3-reads.md. botocore only finds and renews keys that the environment lacks.
"""

import hashlib
import hmac
import io
import os
import re
import ssl
import threading
import time
from collections import deque
from collections.abc import Mapping
from functools import lru_cache, partial
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection, IncompleteRead
from typing import Any, NamedTuple
from urllib.parse import quote, urlsplit

LAPSED = "the store no longer takes this worker's credentials, so renew them"
CONNECT_SECONDS = 5.0
ERROR_BYTES = 64 << 10
_DIGEST, _NO_BODY = "x-amz-content-sha256", hashlib.sha256().hexdigest()

Keys = tuple[str | None, ...]
"""The access key, the secret and the session's token."""


class Outage(OSError):
    """The store is away or overloaded, or wants new credentials."""


class NoCredentials(Outage):
    """The keys are unknown to the store, or there are none. They may never have been right."""


class Request(NamedTuple):
    method: str
    path: str
    """The bucket, and then any key."""
    query: Mapping[str, str] = {}
    headers: Mapping[str, str] = {}
    """With names in lower case."""
    most: int = 16 << 20
    """Of a body that is longer, one more byte is read."""
    body: bytes | None = None


class Reply(NamedTuple):
    status: int
    headers: dict[str, str]
    """With names in lower case."""
    body: bytes


class _WholeLines(io.BufferedReader):
    def readline(self, size: int | None = -1, /) -> bytes:
        if not (line := super().readline(size)).endswith(b"\n"):
            raise ConnectionResetError("the connection was closed")
        return line


class _Response(HTTPResponse):
    """`http.client` takes the end of a connection for the end of the headers."""

    def __init__(self, *args: Any, **options: Any) -> None:
        super().__init__(*args, **options)
        self.fp = _WholeLines(self.fp.detach())


class Client:
    """Safe to share between threads. With no `keys`, it looks for some until it has found them."""

    def __init__(self, endpoint: str | None, region: str, keys: Keys | None) -> None:
        amazon = f"s3.{region}.amazonaws.com" + ".cn" * region.startswith("cn-")
        base = endpoint or amazon
        self._base = urlsplit(base if "://" in base else f"https://{base}")
        self._is_amazon, self._region, self._keys = not endpoint, region, keys
        self._source: Any = None
        self._lock, self._idle = threading.Lock(), dict[str, deque[HTTPConnection]]()
        self._open: Any = HTTPConnection
        if self._base.scheme == "https":
            trust = ssl.create_default_context(cafile=os.environ.get("AWS_CA_BUNDLE"))
            self._open = partial(HTTPSConnection, context=trust)

    def send(self, request: Request, stall_seconds: float) -> Reply:
        """Raises `Outage` unless a whole reply comes."""
        host, path = self._locate(request.path)
        query = "&".join(f"{k}={quote(v, safe='')}" for k, v in sorted(request.query.items()))
        headers = {"host": host, **request.headers}
        if request.body:
            headers[_DIGEST] = hashlib.sha256(request.body).hexdigest()
        keys = self._keys or self._found_keys()
        if keys[0]:
            headers = signed(request.method, path, query, headers, keys, self._region, time.time())
        idle = self._idle.setdefault(host, deque())
        while True:
            try:
                connection, is_new = idle.pop(), False
            except IndexError:
                connection, is_new = self._open(host, timeout=CONNECT_SECONDS), True
            try:
                if is_new:
                    connection.response_class = _Response
                    connection.connect()
                connection.sock.settimeout(stall_seconds)
                target = path + (query and f"?{query}")
                connection.request(request.method, target, request.body, headers)
                return _receive(connection, request.most, idle)
            except (OSError, HTTPException) as error:
                connection.close()
                was_closed = isinstance(error, ConnectionError | ssl.SSLEOFError)
                if is_new or not was_closed:  # a store closes those that have been idle
                    raise Outage(f"no reply came, or an incomplete one: {error!r}") from error

    def access(self) -> tuple[str | None, str, Keys]:
        """The endpoint unless it is Amazon's, the region, and the keys as they are now."""
        endpoint = None if self._is_amazon else self._base.geturl()
        return endpoint, self._region, self._keys or self._found_keys()

    def _locate(self, path: str) -> tuple[str, str]:
        bucket, _, key = path.partition("/")
        if self._is_amazon and re.fullmatch(r"[a-z0-9-]+", bucket):  # a dot would fail TLS
            return f"{bucket}.{self._base.netloc}", f"/{quote(key)}"
        return self._base.netloc, f"{self._base.path.rstrip('/')}/{quote(path)}"

    def _found_keys(self) -> Keys:
        from botocore.exceptions import BotoCoreError, ClientError  # slow to import, and rare
        from botocore.session import Session

        try:
            with self._lock:
                self._source = self._source or Session().get_credentials()
                if not self._source:
                    raise RuntimeError("its source of keys has none")
                return tuple(self._source.get_frozen_credentials()[:3])
        except (BotoCoreError, ClientError, RuntimeError, OSError) as error:
            raise NoCredentials(f"{LAPSED} ({error})") from error


def _receive(connection: HTTPConnection, most: int, idle: deque[HTTPConnection]) -> Reply:
    with connection.getresponse() as reply:
        limit = most + 1 if reply.status < 300 else ERROR_BYTES
        body = reply.read(limit)
        if reply.length and len(body) < limit:
            raise IncompleteRead(b"", reply.length)
        is_reusable = reply.isclosed() and not reply.will_close
    if is_reusable:
        idle.append(connection)
    else:
        connection.close()
    return Reply(reply.status, {k.lower(): v for k, v in reply.headers.raw_items()}, body)


def signed(
    method: str, path: str, query: str, headers: dict[str, str], keys: Keys, region: str, now: float
) -> dict[str, str]:
    """The headers of a request, by Amazon's Signature Version 4."""
    (key, secret, token), stamp = keys, time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(now))
    headers = {_DIGEST: _NO_BODY} | headers | {"x-amz-date": stamp}
    headers |= {"x-amz-security-token": token} if token else {}
    names, scope = sorted(headers), f"{stamp[:8]}/{region}/s3/aws4_request"
    lines = [method, path, query, *(f"{n}:{headers[n]}" for n in names), "", ";".join(names)]
    digest = hashlib.sha256("\n".join([*lines, headers[_DIGEST]]).encode()).hexdigest()
    text = f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{digest}"
    signature = hmac.digest(_signing_key(secret, scope), text.encode(), "sha256").hex()
    fields = f"Credential={key}/{scope}, SignedHeaders={lines[-1]}, Signature={signature}"
    return headers | {"authorization": f"AWS4-HMAC-SHA256 {fields}"}


@lru_cache(maxsize=4)
def _signing_key(secret: str | None, scope: str) -> bytes:
    key = f"AWS4{secret}".encode()
    for part in scope.split("/"):
        key = hmac.digest(key, part.encode(), "sha256")
    return key
