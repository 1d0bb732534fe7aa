"""A stand-in coordinator that says whatever a test tells it to, and manifests for it to send."""

import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow as pa
import pytest
from msgspec.structs import replace

from foresum.model.codec import ChunkSet
from foresum.model.snapshot import Answer, Manifest


class Scripted(ThreadingHTTPServer):
    """`script(path)` gives a status and a body, or None to stay silent as a paused process does."""

    def __init__(self, script: Callable[[str], tuple[int, bytes] | None]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.script, self.calls, self.released = script, [], threading.Event()
        self.health_checks = []
        """Those that `calls` leaves out."""
        self.address = f"127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()


class Handler(BaseHTTPRequestHandler):
    def answer(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        record = self.server.health_checks if self.path == "/health" else self.server.calls
        record.append((self.path, self.headers["Idempotency-Key"]))
        if (reply := self.server.script(self.path)) is None:
            self.server.released.wait()
            return
        self.send_response(reply[0])
        self.send_header("Content-Length", str(len(reply[1])))
        self.end_headers()
        self.wfile.write(reply[1])

    do_GET = do_PUT = do_POST = do_DELETE = answer

    def log_message(self, *_: object) -> None:
        pass


@pytest.fixture
def scripted() -> Iterator[Callable[..., Scripted]]:
    servers = []
    yield lambda script: servers.append(Scripted(script)) or servers[-1]
    for server in servers:
        server.released.set()
        server.shutdown()
        server.server_close()


@pytest.fixture
def manifest() -> Callable[..., Manifest]:
    """By default, an estimate of one sum for two keys."""
    cells = pa.table(
        {
            "v0": ["a", "b"],
            "v1": [1000.0, 50.0],
            "lo1": [985.0, 20.0],
            "hi1": [1012.0, None],
            "sub1": [400, 20],
        }
    )
    base = Manifest(
        job="j",
        version=1,
        table="t",
        names=["key", "spend"],
        measures=[1],
        subtotals=[1],
        answer=Answer(cells, headline=[0], ready=False),
        exact=False,
        confidence=0.95,
        scanned=ChunkSet([0]),
        sampled=ChunkSet([1]),
        pruned=ChunkSet([2]),
        cost=0.0,
        elapsed=0.1,
    )
    return lambda **changes: replace(base, **changes)
