"""The HTTP API of one coordinator, with no retries and no memory, so that it masks nothing."""

import json
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import psycopg
import urllib3

import foresum

PORT = 7400


class Failure(Exception):
    """`error` is the API's name for it, or `Silence` if no answer came."""

    def __init__(self, error: str, message: str) -> None:
        super().__init__(message)
        self.error = error


@dataclass(frozen=True)
class Access:
    """All that a client needs to reach a cluster."""

    url: str
    token: str | None = None
    ca: str | None = None

    def connect(self, user: str | None = None) -> foresum.Connection:
        return foresum.connect(self.url, user, token=self.token, ca=self.ca)

    def postgres(self) -> psycopg.Connection[Any]:
        """To the first coordinator. Keepalives notice a host that has lost its power."""
        tls = {"sslmode": "verify-full", "sslrootcert": self.ca} if self.ca else {}
        options: dict[str, Any] = {"user": "local", "password": self.token, **tls}
        url = f"postgresql://{self.url.partition('://')[2].partition(',')[0]}/foresum"
        return psycopg.connect(url, autocommit=True, keepalives_idle=5, **options)

    def coordinators(self) -> list["Coordinator"]:
        scheme, hosts = self.url.split("://")
        addresses = [host if ":" in host else f"{host}:{PORT}" for host in hosts.split(",")]
        return [Coordinator(f"{scheme}://{address}", self) for address in addresses]


class Coordinator:
    def __init__(self, url: str, access: Access) -> None:
        self.url = url
        self._headers = {"Authorization": f"Bearer {access.token}"} if access.token else {}
        self._pool = urllib3.PoolManager(maxsize=32, retries=False, ca_certs=access.ca)

    def call(
        self,
        method: str,
        path: str,
        body: Any = None,
        timeout: float = 3,
        headers: Mapping[str, str] = {},
    ) -> Any:
        """`body` goes as JSON unless it is bytes."""
        with self._open(method, path, body, timeout, headers) as response:
            return json.loads(response.read() or "null")

    def events(self, path: str) -> Iterator[tuple[str, Any]]:
        """The name and data of each server-sent event."""
        with self._open("GET", path, None, 3) as response:
            name = ""
            for line in response:
                field, _, value = line.decode().strip().partition(":")
                if field == "event":
                    name = value.strip()
                elif field == "data":
                    yield name, json.loads(value)

    def is_fit(self) -> bool:
        try:
            return bool(self.call("GET", "/health", timeout=2)["ok"])
        except Failure:
            return False

    @contextmanager
    def _open(
        self, method: str, path: str, body: Any, timeout: float, headers: Mapping[str, str] = {}
    ) -> Iterator[urllib3.BaseHTTPResponse]:
        try:
            with self._pool.request(
                method,
                self.url + path,
                body=body if body is None or isinstance(body, bytes) else json.dumps(body),
                headers={**self._headers, **headers},
                timeout=timeout,
                preload_content=False,
            ) as response:
                if response.status not in (200, 204):
                    raise _failure(response.status, response.read().decode())
                yield response
        except urllib3.exceptions.HTTPError as error:
            raise Failure("Silence", str(error)) from error


def _failure(status: int, text: str) -> Failure:
    try:
        body = json.loads(text)
        return Failure(body["error"], body["message"])
    except (ValueError, KeyError):
        return Failure(f"HTTP {status}", text[:300])
