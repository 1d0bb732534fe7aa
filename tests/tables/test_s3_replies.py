"""A reply counts only if it is all of what was asked for, of the version in the table."""

import hashlib
import os
import re
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlparse

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from deltalake.exceptions import TableNotFoundError

import foresum
from foresum.model.errors import ChunkError, QueryError, TableError, Unavailable
from foresum.model.unload import Destination
from foresum.tables.lakes import delta
from foresum.tables.stores import s3
from foresum.tables.stores.s3_client import signed
from foresum.unload.committing import using
from tests.tables.rig import PLAIN, add, ask, write

URL, ROWS = "s3://logs/a.parquet", 60_000


class Store(BaseHTTPRequestHandler):
    """One object. Each request for a range meets the next of `server.faults`."""

    def do_GET(self):
        if not self.path.startswith("/logs"):
            return self.reply(404, {}, b"<Error><Code>NoSuchBucket</Code></Error>")
        if "list-type" in self.path:
            token = parse_qs(urlparse(self.path).query).get("continuation-token", ["0"])[0]
            return self.reply(200, {}, self.server.pages[int(token)].encode())
        if self.path != "/logs/a.parquet":
            return self.reply(404, {}, b"")
        asked = re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        fault = self.server.faults.pop(0) if asked and self.server.faults else None
        data = self.server.other if fault in ("other", "other, unasked") else self.server.data
        headers = {"ETag": f'"{hashlib.md5(data).hexdigest()}"'}
        if self.server.proxy:
            headers["ETag"] = f"W/{headers['ETag']}"
        if self.server.proxy == "compares" and "If-Match" in self.headers:
            return self.reply(412, {}, b"")
        if self.headers.get("If-Match", headers["ETag"]) != headers["ETag"] and fault == "other":
            return self.reply(412, {}, b"")
        headers["Last-Modified"] = "Mon, 01 Jan 2024 00:00:00 GMT"
        if not asked or fault == "whole":
            return self.reply(200, headers, data)
        start, end = int(asked[1]), int(asked[2]) + 1
        start, end = (
            start + 8 * (fault == "shifted"),
            end + {"shifted": 8, "short": -8}.get(fault, 0),
        )
        headers["Content-Range"] = f"bytes {start}-{end - 1}/{len(data)}"
        if fault in ("cut", "cut, of no length"):
            headers["Content-Length"] = end - start if fault == "cut" else None
            end -= 8
        return self.reply(206, headers, data[start:end])

    do_HEAD = do_GET

    def do_PUT(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        if "If-None-Match" in self.headers:
            return self.reply(501, {}, b"<Error><Code>NotImplemented</Code></Error>")
        return self.reply(200, {}, b"") if self.path.startswith("/logs") else self.do_GET()

    def setup(self):
        super().setup()
        self.server.connections += 1

    def reply(self, status, headers, body):
        self.send_response(status)
        for name, value in ({"Content-Length": len(body)} | headers).items():
            if value is not None:
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body if self.command != "HEAD" else b"")

    def log_message(self, *_):
        pass


@pytest.fixture
def store(tmp_path, monkeypatch):
    with ThreadingHTTPServer(("127.0.0.1", 0), Store) as server:
        server.data, server.other = (
            write(tmp_path / "a", {"x": [n] * ROWS}, write_statistics=False, **PLAIN).read_bytes()
            for n in (1, 2)
        )
        server.faults, server.pages, server.connections = [], ["<ListBucketResult/>"], 0
        server.proxy = None
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("fault", ["other", "other, unasked"])
def test_a_range_of_an_object_that_is_replaced_and_put_back_is_refused(engine, store, fault):
    table = add(engine, URL)
    store.faults = [fault]
    with pytest.raises(ChunkError, match="it has changed"):
        ask(engine, table, "SELECT sum(x) FROM t")


@pytest.mark.parametrize("fault", ["short", "shifted", "whole", "cut, of no length", "cut"])
def test_a_reply_with_other_bytes_than_were_asked_for_is_never_used(engine, store, fault):
    table = add(engine, URL)
    store.faults = [fault]
    assert ask(engine, table, "SELECT sum(x) FROM t") == [(ROWS,)]
    assert not store.faults
    store.faults = [fault] * 9
    with pytest.raises(Unavailable, match=r"short|incomplete"):
        ask(engine, table, "SELECT sum(x) FROM t")


@pytest.mark.parametrize("proxy", ["passes", "compares"])
def test_a_weak_etag_still_tells_versions_apart(engine, store, proxy):
    store.proxy = proxy
    table = add(engine, URL)
    assert ask(engine, table, "SELECT sum(x) FROM t") == [(ROWS,)]
    store.faults = ["other, unasked"] * 2
    with pytest.raises(ChunkError, match="it has changed"):
        ask(engine, table, "SELECT sum(x) FROM t")


@pytest.mark.parametrize("path", ["", "/events", "/events/*.parquet", "/a.parquet"])
def test_a_missing_bucket_is_named(engine, store, path):
    with pytest.raises(TableError, match="there is no bucket lgos"):
        add(engine, f"s3://lgos{path}")


def test_a_copy_names_what_its_store_lacks(store):
    with (
        pytest.raises(QueryError, match="no bucket lgos"),
        using(Destination("s3://lgos/a")) as out,
    ):
        out.open()
    with pytest.raises(QueryError, match="lacks conditional writes"), using(Destination(URL)):
        s3.put_once(URL, b"claim")


def test_jobs_that_overlap_get_no_wrong_answer_from_a_store_that_keeps_slipping(store):
    def total(n):
        with foresum.connect(cluster.url, f"user{n % 6}") as db:
            return db.submit(f"SELECT sum(x) + {n} FROM t").result(120)[0][0].as_py() - n

    with foresum.LocalCluster(workers=2, planners=1) as cluster, ThreadPoolExecutor(6) as users:
        with foresum.connect(cluster.url) as db:
            db.add_table("t", URL, samples=False)
        store.faults = faults = ["short", None, "cut", None, "shifted", None, "whole", None] * 99
        totals = list(users.map(total, range(30)))
    assert totals == [ROWS] * 30
    assert len(faults) < 8 * 98


def test_a_count_that_needs_only_a_kept_footer_still_sees_a_change(engine, store):
    table = add(engine, URL)
    store.data = store.other
    with pytest.raises(ChunkError, match="it has changed"):
        ask(engine, table, "SELECT count(*) FROM t", [])


def test_requests_in_turn_share_a_connection(store, monkeypatch):
    monkeypatch.setattr(Store, "protocol_version", "HTTP/1.1")
    for _ in range(3):
        assert list(s3.walk("s3://logs/none")) == []
        assert s3.read(s3.current(URL), 0, 4) == b"PAR1"
    assert store.connections == 1


def test_connections_that_the_store_has_closed_cost_no_tries(store, monkeypatch):
    def reply_and_hang_up(self, *args):
        everyone.wait()
        reply(self, *args)
        self.close_connection = True

    reply, everyone = Store.reply, threading.Barrier(5)
    monkeypatch.setattr(Store, "protocol_version", "HTTP/1.1")
    with monkeypatch.context() as patch, ThreadPoolExecutor(5) as threads:
        patch.setattr(Store, "reply", reply_and_hang_up)
        (version,) = set(threads.map(s3.current, [URL] * 5))
    assert s3.read(version, 0, 4) == b"PAR1"


@pytest.mark.parametrize("token", [None, "a/token+=="])
def test_a_signature_is_the_one_that_amazons_library_makes(token):
    keys, path, query = ("key", "secret", token), "/logs/a%20b%2B%C3%A9", "a=1&prefix=t%2F"
    given = {"host": "127.0.0.1:9000", "range": "bytes=0-3"}
    theirs = AWSRequest("GET", f"http://127.0.0.1:9000{path}?{query}", given)
    S3SigV4Auth(Credentials(*keys), "s3", "eu-west-1").add_auth(theirs)
    now = datetime.fromisoformat(theirs.headers["x-amz-date"]).timestamp()
    ours = signed("GET", path, query, given, keys, "eu-west-1", now)
    assert ours == {name.lower(): value for name, value in theirs.headers.items()}


def test_a_store_is_used_over_tls_only_if_its_certificate_is_trusted(store, tmp_path, monkeypatch):
    key, certificate = tmp_path / "key", tmp_path / "certificate"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=store -addext"
    extras = ["subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate]
    subprocess.run([*command.split(), *extras], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    store.socket = context.wrap_socket(store.socket, server_side=True)
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"https://127.0.0.1:{store.server_port}")
    with pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED"):
        s3.current(URL)
    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate))
    monkeypatch.setenv("AWS_REGION", "eu-west-1")  # which makes a new client
    assert s3.read(s3.current(URL), 0, len(store.data)) == store.data


def test_a_listing_is_followed_to_its_end_or_refused(store):
    def page(key, more):
        entry = f"<Key>t/{key}</Key><Size>7</Size><LastModified>1970-01-01T00:00:01Z</LastModified>"
        return f"<ListBucketResult><Contents>{entry}</Contents>{more}</ListBucketResult>"

    cut = "<IsTruncated>true</IsTruncated>"
    store.pages = [page("a&amp;b", f"{cut}<NextContinuationToken>1</NextContinuationToken>")] * 2
    store.pages[1] = page("c", "")
    assert list(s3.walk("s3://logs/t")) == [(f"s3://logs/t/{k}", 7, 10**9) for k in ("a&b", "c")]
    for last in (page("c", cut), page("c", "")[:-9], "<html/>"):
        store.pages[1] = last
        with pytest.raises(TableError, match="cannot list"):
            s3.walk("s3://logs/t")


@pytest.mark.parametrize("kept", [17, 30, 37, -2])
def test_a_reply_that_is_cut_inside_its_headers_is_asked_for_again(store, monkeypatch, kept):
    def cut_once(self):
        monkeypatch.setattr(Store, "do_HEAD", Store.do_GET)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 12\r\nETag: x\r\n\r\n"[:kept])

    whole = s3.describe(URL)
    monkeypatch.setattr(Store, "do_HEAD", cut_once)
    assert s3.describe(URL) == whole


def test_a_head_is_sent_again_if_its_keys_have_been_renewed_since(store, monkeypatch):
    def lapsed(self):
        monkeypatch.setattr(Store, "do_HEAD", Store.do_GET)
        self.reply(400, {}, b"")

    monkeypatch.setattr(Store, "do_HEAD", lapsed)
    assert s3.current(URL).size == len(store.data)


def test_a_delta_log_is_read_under_any_certificate_of_the_bundle(store, tmp_path, monkeypatch):
    for name in "other", "store":
        command = (
            f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout key -out {name}"
        )
        extras = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        subprocess.run(f"{command} {extras}".split(), check=True, capture_output=True, cwd=tmp_path)
    bundle = (tmp_path / "other").read_text() + (tmp_path / "store").read_text()
    (tmp_path / "bundle").write_text(bundle)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "store", tmp_path / "key")
    store.socket = context.wrap_socket(store.socket, server_side=True)
    store.pages = ["<ListBucketResult></ListBucketResult>"]
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"https://127.0.0.1:{store.server_port}")
    monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "bundle"))
    with pytest.raises(TableNotFoundError):  # which the store has said
        delta.read("s3://logs/lake")
