"""A log is read again whenever it may have changed, and a store's habits hide none of it."""

import gzip
import hashlib
import os
import shutil
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlparse

import pytest
from deltalake import write_deltalake
from msgspec.structs import replace

from foresum.model.errors import TableError, Unavailable
from foresum.tables import list_files
from foresum.tables.lakes.finding import Source
from foresum.tables.stores import s3
from tests.tables.rig import add, ask, write
from tests.tables.test_lakes import catalog_in, hinted, iceberg, read, rows


class Bucket(BaseHTTPRequestHandler):
    """The files in `server.folder` and the empty `server.markers`, all written in one second."""

    def do_GET(self):
        url, folder = urlparse(self.path), self.server.folder
        files = (path for path in folder.rglob("*") if path.is_file())
        objects = {str(path.relative_to(folder)): path.read_bytes() for path in files}
        objects |= dict.fromkeys(self.server.markers, b"")
        key, query = unquote(url.path).removeprefix("/logs/"), parse_qs(url.query)
        if "list-type" in query:
            return self.reply(200, self.listing(objects, query).encode())
        if self.server.refusal or key not in objects:
            return self.reply(self.server.refusal or 404, b"")
        data = objects[key]
        if not (span := self.headers.get("Range")):
            return self.reply(200, data, ETag=tag(data))
        start, last = map(int, span.removeprefix("bytes=").split("-"))
        given = {"Content-Range": f"bytes {start}-{last}/{len(data)}"}
        return self.reply(206, data[start : last + 1], ETag=tag(data), **given)

    do_HEAD = do_GET

    def listing(self, objects, query):
        prefix, after = (query.get(name, [""])[0] for name in ("prefix", "start-after"))
        keys = [key for key in sorted(objects) if key.startswith(prefix) and key > after]
        entries = (
            f"<Contents><Key>{key}</Key><Size>{len(objects[key])}</Size><ETag>{tag(objects[key])}"
            "</ETag><LastModified>2024-01-01T00:00:00.750Z</LastModified></Contents>"
            for key in keys
            if "delimiter" not in query or "/" not in key.removeprefix(prefix)
        )
        return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>"

    def reply(self, status, body, **headers):
        self.send_response(status)
        headers |= {"Content-Length": len(body), "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    def log_message(self, *_):
        pass


def tag(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


@pytest.fixture
def bucket(tmp_path, monkeypatch):
    with ThreadingHTTPServer(("127.0.0.1", 0), Bucket) as server:
        server.folder, server.markers, server.refusal = tmp_path, [], None
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def lister(source):
    kept = Source(str(source))
    return lambda: kept.list(lambda: list_files(str(source), Path()))


@pytest.mark.parametrize("is_of_an_old_release", [False, True])
def test_a_rewrite_of_one_size_and_time_is_noticed(engine, bucket, tmp_path, is_of_an_old_release):
    write(path := tmp_path / "t/a.parquet", {"x": [1]})
    table = add(engine, "s3://logs/t")
    if is_of_an_old_release:
        table = replace(table, chunks=[replace(table.chunks[0], inodes=())])
    assert add(engine, "s3://logs/t", table).everything == table.everything
    assert write(path, {"x": [2]}).stat().st_size == table.chunks[0].size
    assert ask(engine, add(engine, "s3://logs/t", table), "SELECT x FROM t") == [(2,)]


def test_a_listing_with_milliseconds_agrees_with_an_objects_headers(bucket, tmp_path):
    write(tmp_path / "t/a.parquet", {"x": [1]})
    assert list(s3.walk("s3://logs/t")) == [s3.describe("s3://logs/t/a.parquet")]


def test_an_object_that_marks_a_folder_hides_nothing(bucket, tmp_path):
    bucket.markers = ["t/_delta_log", "t/k=a", "t", "plain", "plain/k=a"]
    write_deltalake(tmp_path / "t", rows(1, k=["a"]), partition_by=["k"])
    listing = lister("s3://logs/t")
    before = listing().files
    write_deltalake(tmp_path / "t", rows(2, k=["a"]), mode="overwrite")
    assert len(after := listing().files) == 1 and after != before
    with pytest.raises(TableError, match="Delta Lake"):
        lister("s3://logs/t/k=a")()
    write(tmp_path / "plain/k=a/a.parquet", {"x": [1]})
    assert [f.path for f in lister("s3://logs/plain")().files] == ["s3://logs/plain/k=a/a.parquet"]


def test_keys_need_only_list_what_lies_below_a_folder(bucket, tmp_path):
    write(tmp_path / "plain/a.parquet", {"x": [1]})
    write_deltalake(tmp_path / "t", rows(1, k=["a"]), partition_by=["k"])
    bucket.refusal = 403
    assert len(lister("s3://logs/plain")().files) == 1
    with pytest.raises(TableError, match="Delta Lake"):
        lister("s3://logs/t/k=a")()
    with pytest.raises(TableError, match="403"):
        lister("s3://logs/plain/a.parquet")()


@pytest.mark.parametrize(
    ("status", "raised"), [(503, Unavailable), (429, Unavailable), (403, TableError)]
)
def test_a_delta_log_that_is_throttled_is_waited_for(bucket, tmp_path, status, raised):
    write_deltalake(tmp_path / "t", rows(1))
    (listing := lister("s3://logs/t"))()
    write_deltalake(tmp_path / "t", rows(2), mode="append")
    bucket.refusal = status
    with pytest.raises(raised, match="cannot read the Delta Lake table"):
        listing()


def test_a_hint_that_is_rewritten_within_a_second_is_read_again(bucket, tmp_path):
    own = iceberg(catalog_in(tmp_path), rows(1))
    own.append(rows(2))
    listing = lister("s3://logs/n/t")
    for number in 1, 2:
        (tmp_path / "n/t/metadata/version-hint.text").write_text(str(number))
        assert len(listing().files) == number


def test_a_hint_that_may_lag_is_a_doubt(db, tmp_path):
    own = iceberg(catalog_in(tmp_path), rows(1))
    table = db.add_table("lagging", hinted(own), samples=False)
    own.append(rows(2))
    assert "is later than the file that version-hint.text names" in table.refresh().info.stale
    hinted(own)
    assert (table.refresh().info.stale, table.info.rows) == ("", 2)
    table.drop()


@pytest.mark.parametrize("name", ["v2.metadata.json.gz", "v2.gzip.metadata.json", "v2.json"])
def test_no_newer_metadata_file_is_passed_over_for_its_name(engine, tmp_path, name):
    own = iceberg(catalog_in(tmp_path), rows(1))
    first = Path(own.metadata_location.removeprefix("file://"))
    own.append(rows(2))
    second = Path(own.metadata_location.removeprefix("file://"))
    first.with_name(name).write_bytes(gzip.compress(second.read_bytes()))
    first.rename(first.with_name("v1.metadata.json"))
    first.with_name("version-hint.text").write_text("2")
    for path in first.parent.glob("0*.metadata.json"):
        path.unlink()
    if name == "v2.json":
        with pytest.raises(TableError, match="does not tell"):
            add(engine, own.location())
    else:
        assert read(engine, add(engine, own.location())) == [{"x": 1}, {"x": 2}]


@pytest.mark.parametrize("late", ["_delta_log", "metadata"])
def test_a_lake_that_gains_a_second_log_is_refused(tmp_path, late):
    hinted(iceberg(catalog_in(tmp_path), rows(1)))
    write_deltalake(tmp_path / "delta", rows(2))
    shutil.copytree(tmp_path / "delta", folder := tmp_path / "n/t", dirs_exist_ok=True)
    (folder / late).rename(tmp_path / "away")
    listing = lister(folder)
    assert listing().files
    (tmp_path / "away").rename(folder / late)
    with pytest.raises(TableError, match="two logs"):
        listing()
