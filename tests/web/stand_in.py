"""A stand-in coordinator that holds its one job wherever a test likes."""

import json
import threading
from contextlib import suppress
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from foresum.web import STATIC

RUNNING = {"state": "running", "version": 0, "first_ready": None, "message": ""}
REQUEST = {"sql": "SELECT ...", "error": 0.02, "targets": {}}
BREAK = None
KEEPALIVE = 0.5


class Events:
    """Each stream has them all, as from a real coordinator. Only one meets each `BREAK`."""

    def __init__(self) -> None:
        self._all, self._breaks, self._news = [], set(), threading.Condition()
        self.is_silent = self.is_closed = False

    def put(self, event) -> None:
        with self._news:
            self._all.append(event)
            self._news.notify_all()

    def stream(self, after):
        place = 0
        while not self.is_closed:
            with self._news:
                has_news = self._news.wait_for(partial(self._has, place), KEEPALIVE)
            if not has_news:
                yield "" if self.is_silent else f"event: waiting\ndata: {json.dumps(RUNNING)}\n\n"
                continue
            event, place = self._all[place], place + 1
            if event is BREAK:
                if place not in self._breaks:
                    self._breaks.add(place)
                    yield 'event: snapshot\ndata: {"version": 99, "cut sh'
                    return
            elif "state" in event:
                yield f"event: end\ndata: {json.dumps(event)}\n\n"
                return
            elif event["version"] > after:
                yield f"event: snapshot\ndata: {json.dumps(event)}\n\n"

    def _has(self, place):
        return place < len(self._all)


class Coordinator(ThreadingHTTPServer):
    """Its one job is `j`, whose stream says what is put in `events`."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), partial(Handler, directory=STATIC.parent))
        self.url = f"http://127.0.0.1:{self.server_port}/#j"
        self.events, self.resumed_after, self.problem = Events(), [], ""
        self.is_deleted = False
        self.submits, self.lost_replies = [], 0
        self.failing = set()
        job = {"id": "j", "user": "ann", "request": REQUEST, "progress": RUNNING, "tables": ["T"]}
        self.replies = {"/v1/jobs/j": job, "/v1/jobs/j/story": story(4)}


class Handler(SimpleHTTPRequestHandler):
    def do_GET(self) -> None:
        url, server = urlsplit(self.path), self.server
        if not url.path.startswith("/v1/"):
            self.path = "/static/" if url.path == "/" else url.path
            super().do_GET()
        elif server.is_deleted and url.path.startswith("/v1/jobs/j"):
            self._reply(404, {"error": "NotFound", "message": "there is no job j"})
        elif problem := server.problem or "it is away" * (url.path in server.failing):
            self._reply(503, {"error": "Unavailable", "message": problem})
        elif url.path.endswith("/snapshots"):
            self._stream(*parse_qs(url.query)["after"])
        else:
            self._reply(200, server.replies.get(url.path, []))

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        if self.path.endswith("/cancel"):
            return self.do_GET()
        self.server.submits.append(self.path)
        if self.server.lost_replies:
            self.server.lost_replies -= 1
            self.send_response(200)
            self.send_header("Content-Length", "100")
            return self.end_headers()
        self.path = "/v1/jobs/j"
        return self.do_GET()

    do_PUT = do_POST

    def _reply(self, status, body):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def _stream(self, after):
        self.server.resumed_after.append(after)
        self.send_response(200)
        self.end_headers()
        with suppress(ConnectionError):
            for text in self.server.events.stream(int(after)):
                self.wfile.write(text.encode())

    def log_message(self, *_: object) -> None:
        pass


def snapshot(version, error, **changes):
    """Two rows: a headline one with that error, and a small one with no upper bound."""
    is_ready = error <= 0.02
    spend = {
        "values": [1000, 50],
        "low": [1000 - 1000 * error, 20],
        "high": [1000 + 500 * error, None],
    }
    columns = [{"name": "key", "values": ["a", "b"]}, {"name": "spend", "error": error, **spend}]
    return {
        "version": version,
        "grade": "ready" if is_ready else "estimate",
        "ready": is_ready,
        "exact": False,
        "confidence": 0.95,
        "cost": 0.1,
        "elapsed": version / 10,
        "chunks": {"scanned": 1, "sampled": 3, "pruned": 0, "unread": 0},
        "rows": 2,
        "offset": 0,
        "columns": columns,
        "headline": [0],
        "in_doubt": [],
        "unseen": 0,
        "waiting_on": "" if is_ready else "the bounds of spend are too wide",
    } | changes


def story(chunks):
    """A quarter of them in each state, and the last the most significant but for the pruned."""
    return {
        "id": list(range(chunks)),
        "path": [f"part-{n}" for n in range(chunks)],
        "significance": list(range(chunks)),
        "state": ["pruned", "waiting", "running", "scanned"] * (chunks // 4),
        "machine": [None, None, "slow", "fast"] * (chunks // 4),
    }
