"""Objects in S3, or in any store that speaks its protocol.

The standard environment variables give the endpoint, and either fixed keys or a source of keys that
can be renewed. Without one of them requests are anonymous, and a node never asks a cloud's metadata
service unless it is told to. An object's fingerprint is its ETag.

Credentials that have lapsed are no fault of an object's: the work waits, and the next request looks
for new ones.
"""

import os
import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any

import pyarrow as pa

from foresum.model.errors import TableError, Unavailable

SCHEME = "s3://"
EXPIRED = re.compile(r"ExpiredToken|TokenRefreshRequired|InvalidToken|[Tt]oken.* expired")
WRONG_KEY = re.compile(r"INVALID_ACCESS_KEY_ID|SIGNATURE_DOES_NOT_MATCH")
UNSIGNED = "ACCESS_DENIED during ListObjects"
"""What follows when the SDK's source of keys fails: it goes on with none."""
LAPSED = "the store no longer takes this worker's credentials, so renew them"
OUTAGE = re.compile(
    r"AWS Error (NETWORK_CONNECTION|REQUEST_TIMEOUT|INTERNAL_FAILURE|SERVICE_UNAVAILABLE|SLOW_DOWN"
    rf"|THROTTLING|UNKNOWN \(HTTP status (408|429|5\d\d)\))|{LAPSED}"
)
"""How Arrow says that the store is away or overloaded."""
BARE_REFUSAL = re.compile(r"(ACCESS_DENIED|HTTP status 40[013]\)) during HeadObject")
"""The reply to a HEAD has no body, and so gives no reason."""
RENEWABLE = (
    *("AWS_PROFILE", "AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"),
    *("AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"),
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
)
"""Any of these has Amazon's SDK find the keys, and renew them as they expire."""
STALL_SECONDS = 10.0
"""A request that brings nothing for so long is dropped."""
CONNECTIONS = 192
"""The most that a process has open to the store."""
_connecting = threading.Lock()


def is_url(path: str) -> bool:
    return path.startswith(SCHEME)


def walk(url: str, recursive: bool = True) -> Iterator[tuple[str, int, int]]:
    """The URL, size and change time of the object at `url`, or of each one below it."""
    from pyarrow import fs  # slow to import, and most nodes never need it

    path = url.removeprefix(SCHEME)
    try:
        with _store(path) as store:
            entries = [store.get_file_info(path)]
            if not entries[0].is_file:
                selector = fs.FileSelector(path, recursive=recursive, allow_not_found=True)
                entries = store.get_file_info(selector)
    except (OSError, ValueError) as error:
        is_refused = WRONG_KEY.search(str(error)) or UNSIGNED in str(error)
        may_pass = OUTAGE.search(str(error)) and not is_refused
        raise (Unavailable if may_pass else TableError)(f"cannot list {url}: {error}") from error
    return ((SCHEME + e.path, e.size, e.mtime_ns) for e in entries if e.is_file)


def describe(url: str) -> tuple[str, int, int]:
    """As `walk` gives it, for one object."""
    with _store(path := url.removeprefix(SCHEME)) as store:
        entry = store.get_file_info(path)
    if not entry.is_file:
        raise FileNotFoundError(url)
    return url, entry.size, entry.mtime_ns


@contextmanager
def open_object(url: str) -> Iterator[tuple[Any, str]]:
    """The object, for random reads, and its fingerprint."""
    with _store(path := url.removeprefix(SCHEME)) as store, store.open_input_file(path) as remote:
        yield remote, remote.metadata()["ETag"].decode().strip('"')


@contextmanager
def _store(path: str) -> Iterator[Any]:
    """The store, for requests about `path`."""
    endpoint, region, keys = _settings()
    with _connecting:
        store = _connect(endpoint, region, keys)
    try:
        yield store
    except OSError as error:
        reason = _reason(store, path) if BARE_REFUSAL.search(str(error)) else str(error)
        is_unsigned = keys is None and UNSIGNED in reason
        if not (is_unsigned or EXPIRED.search(reason) or WRONG_KEY.search(reason)):
            raise
        _connect.cache_clear()
        raise OSError(f"{LAPSED} ({reason})") from error


def _reason(store: Any, path: str) -> str:
    """Credentials are checked before rights, so a listing shows a fault in them whoever asks."""
    from pyarrow import fs

    try:
        store.get_file_info(fs.FileSelector(path, allow_not_found=True))
    except OSError as error:
        return str(error)
    return ""


def _settings() -> tuple[str | None, str, tuple[str | None, ...] | None]:
    """The endpoint, the region, and the keys unless the SDK is to find them."""
    setting = os.environ.get
    has_role = setting("AWS_EC2_METADATA_DISABLED", "").lower() == "false"
    if not has_role:
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"  # the SDK reads this as it starts
    keys = tuple(map(setting, ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN")))
    return (
        setting("AWS_ENDPOINT_URL_S3") or setting("AWS_ENDPOINT_URL"),
        setting("AWS_REGION") or setting("AWS_DEFAULT_REGION") or "us-east-1",
        None if keys[0] is None and (has_role or any(map(setting, RENEWABLE))) else keys,
    )


@cache
def _connect(endpoint: str | None, region: str, keys: tuple[str | None, ...] | None) -> Any:
    from pyarrow import fs

    pa.set_io_thread_count(CONNECTIONS)  # Arrow gives a client so many, and starts no thread yet
    key, secret, token = keys or (None, None, None)
    return fs.S3FileSystem(
        endpoint_override=endpoint,
        region=region,
        anonymous=keys is not None and key is None,
        access_key=key,
        secret_key=secret,
        session_token=token,
        connect_timeout=5,
        request_timeout=STALL_SECONDS,
    )
