"""Storage that cannot be reached for now makes a job wait. It is not the file's fault."""

import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import duckdb
import psutil
import pytest

import foresum
from foresum.model.errors import ChunkError, QueryError, TableError, Unavailable
from foresum.tables.sources import listing
from foresum.tables.stores import storage
from tests.tables.rig import SOURCE, add, ask, write
from tests.waiting import eventually

SUM = "SELECT sum(x) AS x FROM t"
URL = "s3://logs/a.parquet"


class OneObject(BaseHTTPRequestHandler):
    """As much of S3 as reading one object takes. `server.trouble` is a status, or 0 to hang up."""

    def do_GET(self):
        data, trouble = self.server.data, self.server.trouble
        if trouble == 0:
            return
        first, _, last = self.headers.get("Range", "0-").removeprefix("bytes=").partition("-")
        body = b"" if trouble else data[int(first) : int(last or len(data)) + 1]
        if refusal := self.server.refusals.get(self.headers.get("X-Amz-Security-Token")):
            trouble, body = refusal[0], b"<Error><Code>%b</Code></Error>" % refusal[1]
        self.send_response(trouble or 200)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"one"')
        self.send_header("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")
        self.end_headers()
        if self.command == "GET":
            self.server.is_flowing.wait()
            with suppress(ConnectionError):
                self.wfile.write(body)

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


@pytest.fixture
def s3(tmp_path, monkeypatch):
    with ThreadingHTTPServer(("127.0.0.1", 0), OneObject) as server:
        server.data, server.trouble = write(tmp_path / "a", {"x": [1, 2]}).read_bytes(), None
        server.refusals, server.is_flowing = {}, threading.Event()
        server.is_flowing.set()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.is_flowing.set()
        server.shutdown()


@pytest.mark.parametrize(
    ("trouble", "raised"),
    [(0, Unavailable), (403, ChunkError), (404, ChunkError)]
    + [(status, Unavailable) for status in (408, 429, 500, 502, 503, 504)],
)
def test_only_a_refusal_or_an_absence_is_blamed_on_an_object(engine, s3, trouble, raised):
    table = add(engine, URL)
    s3.trouble = trouble
    with pytest.raises(raised, match=URL):
        ask(engine, table, SUM)


@pytest.mark.parametrize(
    ("trouble", "raised"), [(408, Unavailable), (503, Unavailable), (403, TableError)]
)
def test_a_listing_waits_for_the_same_troubles(engine, s3, trouble, raised):
    s3.trouble = trouble
    with pytest.raises(raised, match=f"cannot list {URL}"):
        add(engine, URL)


def test_adding_a_table_waits_out_an_outage(s3):
    with foresum.LocalCluster(workers=1, planners=1) as cluster, ThreadPoolExecutor() as threads:
        s3.trouble = 503
        adding = threads.submit(foresum.connect(cluster.url).add_table, "t", URL, samples=False)
        eventually(lambda: "cannot list" in (cluster.nodes[0].folder / "node.log").read_text())
        s3.trouble = None
        assert adding.result().info.rows == 2


def test_a_download_that_stalls_is_dropped(engine, s3, monkeypatch):
    monkeypatch.setattr("foresum.tables.stores.s3.STALL_SECONDS", 1.0)
    table = add(engine, URL)
    s3.is_flowing.clear()
    with pytest.raises(Unavailable, match=URL):
        ask(engine, table, SUM)


@pytest.mark.parametrize(
    ("refusal", "at_a_listing"),
    [((400, b"ExpiredToken"), Unavailable), ((403, b"InvalidAccessKeyId"), TableError)],
)
def test_lapsed_credentials_are_named_and_new_ones_are_taken_up(
    engine, s3, tmp_path, monkeypatch, refusal, at_a_listing
):
    def issue(token):
        keys = f"aws_access_key_id=a\naws_secret_access_key=b\naws_session_token={token}"
        (tmp_path / "credentials").write_text(f"[default]\n{keys}\n")

    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    issue("first")
    s3.refusals[None] = 403, b"AccessDenied"
    table = add(engine, URL)
    s3.refusals["first"] = refusal
    with pytest.raises(at_a_listing, match="credentials, so renew them"):
        add(engine, URL)
    with pytest.raises(Unavailable, match="credentials, so renew them"):
        ask(engine, table, SUM)
    (tmp_path / "credentials").write_text("")  # as it may be for a moment
    with pytest.raises(Unavailable, match="credentials, so renew them"):
        ask(engine, table, SUM)
    issue("second")
    assert ask(engine, table, SUM) == [(3,)]


def test_a_job_waits_out_an_outage_and_says_so(s3):
    def recover(message: str) -> None:
        told.append(message)
        s3.trouble = None

    told: list[str] = []
    with foresum.LocalCluster(workers=2, planners=1) as cluster, foresum.connect(cluster.url) as db:
        db.add_table("t", URL, samples=False)
        s3.trouble = 503
        *_, last = db.submit(SUM).snapshots(on_wait=recover)
    assert URL in told[0] and "503" in told[0]
    assert (last.exact, last.values["x"].to_pylist()) == (True, [3])


@pytest.mark.parametrize(
    ("number", "raised"),
    [(errno.ESTALE, Unavailable), (errno.EMFILE, Unavailable), (errno.EIO, ChunkError)],
)
def test_a_file_systems_error(number, raised):
    with pytest.raises(raised, match=r"a\.parquet"), storage.blame("a.parquet"):
        raise OSError(number, os.strerror(number))


@pytest.mark.parametrize(
    ("cause", "raised"),
    [(duckdb.IOException, Unavailable), (duckdb.ConversionException, QueryError)],
)
def test_the_same_words_count_from_duckdbs_reader_but_not_from_the_data(
    engine, tmp_path, cause, raised
):
    table, words = add(engine, write(tmp_path / "a.parquet", {"x": [1]})), os.strerror(errno.ESTALE)
    with pytest.raises(raised), SOURCE.open(engine, table.layout, table.chunks, ["x"]):
        raise QueryError(words) from cause(words)


@pytest.mark.parametrize(("kind", "may_pass"), [("nfs4", True), ("ext4", False)])
def test_eio_is_a_timeout_on_a_network_mount_and_damage_on_a_disk(
    tmp_path, monkeypatch, kind, may_pass
):
    def time_out(*_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    (tmp_path / "mount").mkdir()
    (tmp_path / "link").symlink_to("mount")
    mounts = {"/": "ext4", str(tmp_path / "mount"): kind}
    found = [SimpleNamespace(mountpoint=place, fstype=kind) for place, kind in mounts.items()]
    monkeypatch.setattr(psutil, "disk_partitions", lambda all: found)
    path = str(tmp_path / "link" / "a.parquet")
    with pytest.raises(Unavailable if may_pass else ChunkError), storage.blame(path):
        time_out()
    words = f'IO Error: Could not read from file "{path}": {os.strerror(errno.EIO)}'
    assert storage.is_passing(duckdb.IOException(words)) == may_pass
    with monkeypatch.context() as patch, pytest.raises(Unavailable if may_pass else TableError):
        patch.setattr(os, "listdir", time_out)
        listing.list_files(str(tmp_path / "link"), tmp_path)
