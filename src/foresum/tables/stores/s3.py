"""Objects in S3, or in any store that speaks its protocol.

An object's fingerprint is its ETag. Each request for a range names it in `If-Match`, and the reply
counts only if it has that ETag, that range and every byte of it. So what is read is of one version.

The standard environment variables give the endpoint, and either fixed keys or a source of keys that
can be renewed. Without one of them requests are anonymous, and a node never asks a cloud's metadata
service unless it is told to.

Credentials that have lapsed are no fault of an object's: the work waits, and the next request looks
for new ones.
"""

import os
import random
import re
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from datetime import datetime
from email.utils import parsedate_to_datetime
from functools import cache
from itertools import count
from typing import NamedTuple
from urllib.parse import quote, unquote_plus
from xml.etree import ElementTree

from foresum.model.errors import TableError, Unavailable
from foresum.model.table import number_of
from foresum.tables.stores.s3_client import (
    LAPSED,
    Client,
    Keys,
    NoCredentials,
    Outage,
    Reply,
    Request,
)

SCHEME = "s3://"
CHANGED = "it has changed since the table was added or refreshed"
EXPIRED = re.compile(r"ExpiredToken|TokenRefreshRequired|InvalidToken|[Tt]oken.* expired")
WRONG_KEY = re.compile(r"InvalidAccessKeyId|SignatureDoesNotMatch")
BUSY = re.compile(r"status (408|429|5\d\d)|RequestTimeout|RequestConflict|SlowDown|Throttl")
THROTTLED = re.compile(r"status (429|503)|SlowDown|Throttl")
RENEWABLE = (
    *("AWS_PROFILE", "AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"),
    *("AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"),
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
)
"""Any of these has botocore find the keys, and renew them as they expire."""
STALL_SECONDS = 10.0
"""A request that brings nothing for so long is dropped."""
PUT_SECONDS = 120.0
"""For all of a body to be sent, or an object to be copied."""
PAUSES = (0.05, 0.2)
"""Before each further try of a request that may yet succeed."""
THROTTLED_SECONDS, LISTING_SECONDS, LONGEST_PAUSE = 3.0, 30.0, 2.0
"""A throttled request backs off until the store has served this process nothing for the first of
these. A listing that has begun is given the second, and no request is given more."""
LAST_CHARACTER = "\U0010ffff"
CONNECTIONS = 192
"""The most requests that a process has under way."""
_LISTED = ("Key", "Size", "LastModified", "ETag")
_served = [0.0]
"""The monotonic time of the last reply that was no refusal."""

Identity = tuple[str, int, int, int]
"""An object's URL, size and change time, and a number for its ETag, or 0 if it has none."""
Skips = Callable[[str], str]
"""Given an object's URL, a folder above it whose other objects are not needed, if there is one."""


class Version(NamedTuple):
    """An object, as it was at some time."""

    url: str
    etag: str
    size: int


def is_url(path: str) -> bool:
    return path.startswith(SCHEME)


def walk(url: str, start: str = "", skips: Skips | None = None) -> Iterator[tuple[str, int, int]]:
    """The URL, size and change time of each of the `objects`. A missing bucket has none."""
    try:
        return (entry[:3] for entry in objects(url, start, skips))
    except TableError as error:
        if not isinstance(error.__cause__, NoBucket):
            raise
        return iter(())


def objects(url: str, start: str = "", skips: Skips | None = None) -> list[Identity]:
    """The object at `url`, or each one below it.

    An empty object that has others below its name only marks a folder. Of those below, only the
    names that begin with `start` are listed.
    """
    own, refusal = [], None
    with listing(url):
        try:
            own = [identify(url)]
        except FileNotFoundError:
            pass
        except Outage:
            raise
        except OSError as error:  # keys may reach only what lies below
            refusal = error
        if own and own[0][1]:
            return own
        found = list(_list(url, start, {}, skips))
        if refusal and not found:
            raise refusal
    empty = {path for path, size, *_ in found if not size}
    above = {path[:at] for path, *_ in found if empty for at in _slashes(path)}
    return [entry for entry in found if entry[1] or entry[0] not in above] or own


def inside(url: str, start: str = "", after: str = "") -> list[Identity]:
    """The objects that lie directly in a folder.

    Their names begin with `start`, and sort later than `after`.
    """
    options = {"start-after": f"{url}/{after}".split("/", 3)[3]} if after else {}
    with listing(url):
        return list(_list(url, start, options | {"delimiter": "/"}))


def describe(url: str) -> tuple[str, int, int]:
    """As `walk` gives it, for one object."""
    return identify(url)[:3]


def identify(url: str) -> Identity:
    headers = _head(url)
    changed = parsedate_to_datetime(headers.get("last-modified", ""))
    size = int(headers.get("content-length", ""))
    return url, size, _nanoseconds(changed), number_of(_etag(headers))


def current(url: str) -> Version:
    headers = _head(url)
    if not (etag := _etag(headers)):
        raise ValueError("the store gives it no ETag, so its versions cannot be told apart")
    return Version(url, etag, int(headers.get("content-length", "")))


def read(version: Version, start: int, end: int) -> bytes:
    """Some bytes of just that version. Raises `ValueError` if the object has another."""

    def check(reply: Reply) -> None:
        if (_etag(reply.headers) or current(version.url).etag) != version.etag:
            raise ValueError(CHANGED)
        given = reply.headers.get("content-range")  # a store that ignores ranges sends too much
        if given and not re.fullmatch(rf"bytes {span}/({version.size}|\*)", given):
            raise _Misread(f"the store's reply for bytes {span} is short or misplaced: {given}")
        if len(reply.body) != end - start:
            raise _Misread(f"the store's reply for bytes {span} is incomplete or too long")

    span = f"{start}-{end - 1}"
    headers = {"range": f"bytes={span}", "if-match": f'"{version.etag}"'}
    path = version.url.removeprefix(SCHEME)
    return _send(Request("GET", path, {}, headers, end - start), check).body


def contents(url: str) -> bytes:
    version = current(url)
    return read(version, 0, version.size) if version.size else b""


def put(url: str, data: bytes) -> None:
    _send(Request("PUT", url.removeprefix(SCHEME), body=data))


def put_once(url: str, data: bytes) -> bytes:
    """Write the object unless there is one. Gives what it then holds."""
    try:
        with suppress(ValueError):
            _send(Request("PUT", url.removeprefix(SCHEME), {}, {"if-none-match": "*"}, body=data))
    except _Unimplemented as error:
        raise OSError(f"the store lacks conditional writes (If-None-Match): {error}") from None
    return contents(url)


def copy(source: str, url: str) -> None:
    def check(reply: Reply) -> None:
        if b"<CopyObjectResult" not in reply.body:  # a copy can fail after its status is sent
            raise Outage("the store did not finish a copy")

    origin = {"x-amz-copy-source": quote(f"/{source.removeprefix(SCHEME)}")}
    _send(Request("PUT", url.removeprefix(SCHEME), {}, origin), check)


def delete(url: str) -> None:
    with suppress(FileNotFoundError):
        _send(Request("DELETE", url.removeprefix(SCHEME)))


def send(request: Request) -> Reply:
    """For a kind of request that another module knows."""
    return _send(request)


def access() -> tuple[str | None, str, Keys]:
    """For a library that makes requests of its own."""
    return _client().access()


class NoBucket(FileNotFoundError):
    """Its argument is a URL in that bucket."""

    def __str__(self) -> str:
        return f"there is no bucket {self.args[0].removeprefix(SCHEME).partition('/')[0]}"


class _Throttled(Outage):
    """The store asks for fewer requests."""


class _Unimplemented(OSError):
    """The store never serves such a request."""


class _Misread(Outage):
    """The store, or something before it, is at fault, and not the object."""


@contextmanager
def listing(url: str) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, ElementTree.ParseError) as error:
        may_pass = isinstance(error, Outage) and not isinstance(error, NoCredentials)
        raise (Unavailable if may_pass else TableError)(f"cannot list {url}: {error}") from error


def _slashes(path: str) -> list[int]:
    return [match.start() for match in re.finditer("/", path)]


def _head(url: str) -> Mapping[str, str]:
    if url.endswith("/") or "/" not in url.removeprefix(SCHEME):
        raise FileNotFoundError(url)
    headers = _send(Request("HEAD", url.removeprefix(SCHEME))).headers
    if headers.get("content-type", "").startswith(("application/x-directory", "httpd/unix-dir")):
        raise FileNotFoundError(url)
    return headers


def _list(
    url: str, start: str, options: Mapping[str, str], skips: Skips | None = None
) -> Iterator[Identity]:
    bucket, _, folder = url.removeprefix(SCHEME).rstrip("/").partition("/")
    query = {"list-type": "2", "prefix": (folder and f"{folder}/") + start, **options}
    root, place = f"{SCHEME}{bucket}/", dict[str, str]()
    while True:
        try:
            request = Request("GET", bucket, query | place)
            page = ElementTree.fromstring(_send(request, is_midway=bool(place)).body)
        except FileNotFoundError as error:
            if place or isinstance(error, NoBucket):
                raise
            return
        except ElementTree.ParseError:  # XML cannot hold every key, and stores differ in escapes
            if "encoding-type" in query:
                raise
            query["encoding-type"] = "url"
            continue
        if not page.tag.endswith("ListBucketResult"):
            raise ValueError("the store's reply is not a listing")
        key, is_escaped = "", page.findtext("{*}EncodingType") == "url"
        for entry in page.iterfind("{*}Contents"):
            key, size, changed, etag = (entry.findtext(f"{{*}}{name}", "") for name in _LISTED)
            key = unquote_plus(key) if is_escaped else key
            if not key.endswith("/"):
                stamp = _nanoseconds(datetime.fromisoformat(changed))
                yield root + key, int(size), stamp, number_of(etag)
        if page.findtext("{*}IsTruncated") != "true":
            return
        if not (token := page.findtext("{*}NextContinuationToken")):
            raise ValueError("the store's listing is incomplete")
        skipped = skips(root + key) if skips and key else ""
        beyond = {"start-after": f"{skipped.removeprefix(root)}/{LAST_CHARACTER}"}
        if place == beyond:
            raise ValueError("the store's listing does not heed start-after")
        place = beyond if skipped else {"continuation-token": token}


def _etag(headers: Mapping[str, str]) -> str:
    """A proxy may mark it as weak."""
    return headers.get("etag", "").removeprefix("W/").strip('"')


def _nanoseconds(moment: datetime) -> int:
    """In whole seconds: some stores list a finer time than a header can give."""
    return int(moment.timestamp()) * 10**9


def _send(
    request: Request, check: Callable[[Reply], None] = lambda _: None, is_midway: bool = False
) -> Reply:
    """A successful reply that has passed `check`. A listing that `is_midway` has work to lose."""

    def attempt() -> Reply:
        seconds = PUT_SECONDS if request.method == "PUT" else STALL_SECONDS
        reply, url = _client().send(request, seconds), SCHEME + request.path
        if request.method == "HEAD" and reply.status in (400, 401, 403):  # no body says why
            probe = Request("GET", request.path, {}, {"range": "bytes=0-0"}, 1)
            again = _client().send(probe, STALL_SECONDS)
            if again.status < 300 or again.status in (404, 416):  # its keys may have been renewed
                reply = _client().send(request, seconds)
            reply = reply._replace(body=again.body) if again.status >= 400 else reply
        if request.method == "GET" and reply.status == 412:
            now = _head(url).get("etag")  # some stores say that of a missing object too
            if now == f"W/{request.headers.get('if-match')}":  # no weak ETag ever matches
                plain = {name: v for name, v in request.headers.items() if name != "if-match"}
                reply = _client().send(request._replace(headers=plain), seconds)
        if reply.status >= 300:
            raise _refusal(url, reply)
        _served[0] = time.monotonic()
        check(reply)
        return reply

    began, tries = time.monotonic(), count()
    while True:
        try:
            return attempt()
        except Outage as error:
            number, now = next(tries), time.monotonic()
            is_slowed = (
                isinstance(error, _Throttled) and now < max(began, *_served) + THROTTLED_SECONDS
            )
            if (is_slowed or is_midway) and now < began + LISTING_SECONDS:
                time.sleep(random.uniform(0, min(0.1 * 2**number, LONGEST_PAUSE)))
            elif number < len(PAUSES) and not isinstance(error.__cause__, TimeoutError):
                time.sleep(PAUSES[number])
            else:
                raise


def _refusal(url: str, reply: Reply) -> Exception:
    said = re.findall(r"<(?:Code|Message)>([^<]{0,300})", reply.body.decode(errors="replace"))
    reason = ": ".join([f"the store answers with status {reply.status}", *said])
    if reply.status == 404:
        return NoBucket(url) if "NoSuchBucket" in said else FileNotFoundError(url)
    if reply.status in (412, 416):
        return ValueError(CHANGED)
    if EXPIRED.search(reason) or WRONG_KEY.search(reason):
        _connect.cache_clear()
        return (Outage if EXPIRED.search(reason) else NoCredentials)(f"{LAPSED} ({reason})")
    if reply.status in (301, 307, 400) and (region := reply.headers.get("x-amz-bucket-region")):
        reason += f". The bucket is in {region}, which AWS_REGION must name"
    if reply.status == 501 or "NotImplemented" in said:
        return _Unimplemented(reason)
    if not BUSY.search(reason):
        return OSError(reason)
    return (_Throttled if THROTTLED.search(reason) else Outage)(reason)


def _client() -> Client:
    setting = os.environ.get
    has_role = setting("AWS_EC2_METADATA_DISABLED", "").lower() == "false"
    if not has_role:
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"  # botocore reads this
    keys = tuple(map(setting, ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN")))
    with _connecting:
        return _connect(
            setting("AWS_ENDPOINT_URL_S3") or setting("AWS_ENDPOINT_URL"),
            setting("AWS_REGION") or setting("AWS_DEFAULT_REGION") or "us-east-1",
            None if keys[0] is None and (has_role or any(map(setting, RENEWABLE))) else keys,
        )


_connect, _connecting = cache(Client), threading.Lock()
os.register_at_fork(after_in_child=_connect.cache_clear)
