"""A catalog is only asked for the committed metadata file, and its faults pass."""

import json
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from pyiceberg import catalog as catalogs
from pyiceberg.io.pyarrow import PyArrowFileIO

from foresum.model.errors import HasDeletes, TableError, Unavailable
from foresum.tables.lakes.iceberg_catalogs import _catalog
from foresum.tables.stores import s3
from tests.tables.rig import add
from tests.tables.test_lakes import catalog, iceberg, read, rows

__all__ = ["catalog"]


@pytest.fixture
def described(monkeypatch):
    """Gives the source of `n.t` in a catalog at that address."""

    def source(uri):
        _catalog.cache_clear()
        monkeypatch.setattr(catalogs._ENV_CONFIG, "get_catalog_config", lambda _: {"uri": uri})
        return f"iceberg://{uuid.uuid4().hex if uri.startswith('http') else 'lake'}/n.t"

    return source


@pytest.fixture
def rest(catalog, described):
    """A REST catalog of one table. It meets each of its `faults` once."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            fault = server.faults.pop() if server.faults and "/tables/" in self.path else 200
            if fault == "silence":
                ended.wait()
            if isinstance(fault, str):
                return
            location = server.table.metadata_location
            metadata = json.loads(Path(location.removeprefix("file://")).read_text())
            body = {"metadata-location": location, "metadata": metadata}
            body |= server.extra
            self.send_response(fault)
            self.end_headers()
            self.wfile.write(json.dumps({"defaults": {}, "overrides": {}} | body).encode())

    ended = threading.Event()
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.table, server.faults, server.extra = iceberg(catalog, rows(1)), [], {}
        server.source = described(f"http://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        ended.set(), server.shutdown()


def test_a_rest_catalogs_commits_are_followed(engine, rest):
    table = add(engine, rest.source)
    rest.table.append(rows(2))
    assert read(engine, add(engine, rest.source, table)) == [{"x": 1}, {"x": 2}]
    rest.faults.append(404)
    with pytest.raises(TableError, match="NoSuchTable"):
        add(engine, rest.source, table)


FILTER = {"required-row-filter": {"type": "lt", "term": "x", "value": 0}}
MASK = {"required-column-projections": [{"field-id": 1, "action": "replace-with-null"}]}
BY_SERVER = {"scan-planning-mode": "server"}


@pytest.mark.parametrize(
    "extra, named",
    [
        ({"read-restrictions": FILTER}, "required-row-filter"),
        ({"read-restrictions": {"required-row-filter": False}}, "required-row-filter"),
        ({"read-restrictions": MASK}, "required-column-projections"),
        ({"read-restrictions": {"required-novelty": 1}}, "required-novelty"),
        ({"config": BY_SERVER}, "scan-planning-mode"),
    ],
)
def test_what_a_rest_catalog_demands_of_a_reader_is_refused(engine, rest, extra, named):
    table, rest.extra = add(engine, rest.source), extra
    for previous in None, table:  # though it has no new commit
        with pytest.raises(HasDeletes, match=named):
            add(engine, rest.source, previous)


def test_a_table_may_be_exempt_from_its_catalogs_demands(engine, rest):
    rest.extra = {"defaults": BY_SERVER}
    with pytest.raises(HasDeletes, match="scan-planning-mode"):
        add(engine, rest.source)
    nothing = {"required-row-filter": True, "required-column-projections": []}
    rest.extra = {"config": {"scan-planning-mode": "client"}, "read-restrictions": nothing}
    assert read(engine, add(engine, rest.source)) == [{"x": 1}]


@pytest.mark.parametrize("fault", [429, 500, 502, 503, 504, "hang-up", "silence"])
def test_a_rest_catalogs_faults_pass(engine, rest, monkeypatch, fault):
    table = add(engine, rest.source)
    rest.faults.append(fault)
    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        if fault == "silence":
            patch.setattr(s3, "STALL_SECONDS", 0.2)
        add(engine, rest.source, table)
    rest.faults.clear()
    assert read(engine, add(engine, rest.source, table)) == [{"x": 1}]


@pytest.mark.parametrize("name", ["ServerError", "SlowDown"])
def test_a_tables_name_is_no_sign_of_an_outage(engine, catalog, described, tmp_path, name):
    with pytest.raises(TableError, match="NoSuchTable"):
        add(engine, described(catalog.properties["uri"]).replace("n.t", f"n.{name}"))
    (log := tmp_path / name / "metadata").mkdir(parents=True)
    with pytest.raises(TableError):
        add(engine, log / "v1.metadata.json")


def test_a_catalog_reads_no_file_by_itself(engine, catalog, described, monkeypatch):
    """It would look for credentials of its own, and for Amazon's S3."""
    iceberg(catalog, rows(1))
    monkeypatch.setattr(PyArrowFileIO, "new_input", None)
    assert read(engine, add(engine, described(catalog.properties["uri"]))) == [{"x": 1}]


def edited(table, edit):
    """Rewrites its metadata file in place."""
    path = Path(table.metadata_location.removeprefix("file://"))
    metadata = json.loads(path.read_text()) | {"format-version": 3, "next-row-id": 1}
    edit(metadata)
    path.write_text(json.dumps(metadata))
    return path


def with_variant(metadata):
    kind = {"type": "list", "element-id": 3, "element": "variant", "element-required": False}
    fields = [*metadata["schemas"][0]["fields"], {"id": 2, "name": "v", "type": kind}]
    metadata["schemas"].append({"type": "struct", "schema-id": 1, "fields": fields})


def with_transforms_of_two_columns(metadata):
    key = {"source-ids": [1, 1], "name": "z", "field-id": 1000, "transform": "zorder"}
    metadata["partition-specs"].append({"spec-id": 1, "fields": [key]})
    order = key | {"direction": "asc", "null-order": "nulls-last"}
    metadata["sort-orders"].append({"order-id": 1, "fields": [order]})
    metadata |= {"default-spec-id": 1, "default-sort-order-id": 1}


def with_inline_manifests(metadata):
    metadata["snapshots"].append({"snapshot-id": 7, "timestamp-ms": 0, "manifests": ["/gone.avro"]})


@pytest.mark.parametrize(
    "edit", [with_variant, with_transforms_of_two_columns, with_inline_manifests]
)
def test_what_the_current_snapshot_does_not_need_is_ignored(engine, catalog, described, rest, edit):
    path = edited(rest.table, edit)
    assert read(engine, add(engine, rest.source)) == [{"x": 1}]
    for source in path, described(catalog.properties["uri"]):
        assert read(engine, add(engine, source)) == [{"x": 1}]


@pytest.mark.parametrize(
    "edit, change, named",
    [
        (with_variant, {"current-schema-id": 1}, "the type variant in v.element"),
        (with_inline_manifests, {"current-snapshot-id": 7}, "no manifest list"),
        (dict, {"format-version": 4}, "format version 4"),
    ],
)
def test_what_it_needs_and_pyiceberg_lacks_is_named(engine, catalog, edit, change, named):
    path = edited(iceberg(catalog, rows(1)), lambda each: (edit(each), each.update(change)))
    with pytest.raises(TableError, match=named):
        add(engine, path)


def test_version_3_is_read(engine, catalog):
    path = Path(iceberg(catalog, rows(1)).metadata_location.removeprefix("file://"))
    metadata = json.loads(path.read_text()) | {"format-version": 3, "next-row-id": 1}
    added = {"id": 2, "name": "at", "type": "timestamp_ns", "required": False}
    metadata["schemas"][0]["fields"] += [added, added | {"id": 3, "name": "u", "type": "unknown"}]
    path.write_text(json.dumps(metadata | {"last-column-id": 3}))
    assert read(engine, add(engine, path)) == [{"x": 1, "at": None, "u": None}]
