"""A real S3 server on loopback, and a proxy that makes it seem far away."""

import asyncio
import json
import os
import random
import re
import socket
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from unittest.mock import patch

import uvloop
from pyarrow import fs

KEY, SECRET = "analyst", "a-secret"


def free_ports(count: int) -> list[int]:
    """Below the range that the kernel hands out, or any new connection could take one first."""
    ports: set[int] = set()
    while len(ports) < count:
        with suppress(OSError):
            socket.create_server(("127.0.0.1", port := random.randrange(2_000, 7_000))).close()
            ports.add(port)
    return list(ports)


def environment(port: int, host: str = "127.0.0.1") -> dict[str, str]:
    return {
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ENDPOINT_URL_S3": f"http://{host}:{port}",
        "AWS_ACCESS_KEY_ID": KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET,
    }


@contextmanager
def seaweed(folder, volume_mb=64):
    """Gives its port and a client. It has the bucket `logs`."""
    identity = {
        "name": KEY,
        "credentials": [{"accessKey": KEY, "secretKey": SECRET}],
        "actions": ["Admin", "Read", "Write", "List"],
    }
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    names = [
        f"{part}.port{kind}"
        for part in ("s3", "master", "volume", "filer")
        for kind in ("", ".grpc")
    ]
    ports = dict(zip(names, free_ports(len(names)), strict=True))
    command = [
        *("weed", "-logtostderr", "server", "-s3", "-master.telemetry=false"),
        *("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-volume.max=100"),
        *("-dir=.", "-s3.config=s3.json", "-s3.port.iceberg=0"),
        f"-master.volumeSizeLimitMB={volume_mb}",
        *("-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-volume.minFreeSpace=0"),
        *(f"-{name}={port}" for name, port in ports.items()),
    ]
    with (folder / "log").open("w") as log:
        server = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
        try:
            yield ports["s3.port"], connect_when_up(server, ports["s3.port"])
        finally:
            server.kill()
            server.wait()


def connect_when_up(server: subprocess.Popen, port: int) -> fs.S3FileSystem:
    with patch.dict(os.environ, environment(port)):
        store = fs.S3FileSystem(
            endpoint_override=f"http://127.0.0.1:{port}",
            region="us-east-1",
            access_key=KEY,
            secret_key=SECRET,
            allow_bucket_creation=True,
        )
    while True:
        try:
            store.create_dir("logs")
            put(store, "s3://logs/ready", b"yes")
            return store
        except OSError:
            assert server.poll() is None
            time.sleep(0.2)


def put(store, url: str, data: bytes) -> None:
    with store.open_output_stream(url.removeprefix("s3://"), compression=None) as file:
        file.write(data)


class Proxy:
    """Holds each request for `delay` seconds. Requests must have no body."""

    def __init__(
        self, target: int, delay: float = 0.0, port: int = 0, host: str = "127.0.0.1"
    ) -> None:
        self._target, self.delay, self.on_request = target, delay, None
        self.requests = []
        """The path and the range of each."""
        self._waiting = self.most_waiting = 0
        self._listener = socket.create_server((host, port), backlog=4096, reuse_port=True)
        self.port = self._listener.getsockname()[1]

    def __enter__(self):
        self._loop = uvloop.new_event_loop()
        serving = asyncio.start_server(self._serve, sock=self._listener, backlog=4096)
        self._server = self._loop.run_until_complete(serving)
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self._loop.call_soon_threadsafe(self._server.close)

    async def _serve(self, reader, writer):
        upstream, _ = await self._loop.create_connection(
            lambda: Replies(writer.transport), "127.0.0.1", self._target
        )
        with suppress(OSError, asyncio.IncompleteReadError):
            while request := await reader.readuntil(b"\r\n\r\n"):
                method, path = request.decode().split()[:2]
                span = re.search(rb"(?i)range: bytes=(\d+)-(\d+)", request) or (0, 0, -1)
                self.requests.append((path, int(span[1]), int(span[2]) + 1))
                self._waiting += 1
                self.most_waiting = max(self.most_waiting, self._waiting)
                await asyncio.sleep(self.delay)
                self._waiting -= 1
                if self.on_request:
                    self.on_request(method)
                upstream.write(request)
        upstream.close()


class Replies(asyncio.Protocol):
    def __init__(self, client):
        self._client = client

    def data_received(self, data):
        if not self._client.is_closing():
            self._client.write(data)

    def connection_lost(self, _):
        self._client.close()
