"""A store that lists in pages, and that throttles."""

from itertools import count
from pathlib import Path
from urllib.parse import quote_plus

import pytest
from deltalake import DeltaTable, write_deltalake

from foresum.model.errors import TableError
from foresum.tables import list_files
from foresum.tables.stores import s3
from tests.tables.rig import add, write
from tests.tables.test_lakes import rows
from tests.tables.test_logs import Bucket, bucket, lister  # noqa: F401 (a fixture)

PAGE = 5


@pytest.fixture
def store(bucket, monkeypatch):  # noqa: F811
    """It counts its `pages`, and refuses a request with the status that `refuses` gives."""

    def listing(_, objects, query):
        names = "prefix", "continuation-token", "start-after"
        prefix, token, after = (query.get(name, [""])[0] for name in names)
        keys = [key for key in sorted(objects) if key.startswith(prefix)]
        keys = [key for key in keys if "delimiter" not in query or "/" not in key[len(prefix) :]]
        keys = [key for key in keys if key > (bytes.fromhex(token).decode() or after)]
        bucket.pages += bool(keys)
        spell = quote_plus if "encoding-type" in query else str
        parts = [
            f"<Contents><Key>{spell(key)}</Key><Size>{len(objects[key])}</Size>"
            "<LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
            for key in keys[:PAGE]
        ]
        parts += ["<EncodingType>url</EncodingType>"] * ("encoding-type" in query)
        if len(keys) > PAGE:
            token = (
                f"<NextContinuationToken>{keys[PAGE - 1].encode().hex()}</NextContinuationToken>"
            )
            parts.append(f"<IsTruncated>true</IsTruncated>{token}")
        return f"<ListBucketResult>{''.join(parts)}</ListBucketResult>"

    def serve(handler, real=Bucket.do_GET):
        status = bucket.refuses(handler.path)
        return handler.reply(status, b"") if status else real(handler)

    bucket.pages, bucket.refuses = 0, lambda _: None
    for name, method in ("listing", listing), ("do_GET", serve), ("do_HEAD", serve):
        monkeypatch.setattr(Bucket, name, method)
    monkeypatch.setattr(s3, "LONGEST_PAUSE", 0.01)
    return bucket


def names(source):
    return [
        file.path.removeprefix("s3://logs/") for file in list_files(f"s3://logs/{source}", Path())
    ]


@pytest.mark.parametrize("status", [500, 503])
def test_a_listing_goes_on_from_the_page_that_failed(store, status):
    store.markers, tries = [f"t/{n:02}.parquet" for n in range(3 * PAGE)], count()
    store.refuses = lambda path: "continuation" in path and next(tries) < 10 and status
    assert (names("t"), store.pages) == (store.markers, 3)


def test_an_add_backs_off_while_the_store_serves_only_some_requests(
    engine, store, tmp_path, monkeypatch
):
    for number in range(4):
        write(tmp_path / f"t/{number}.parquet", rows(number))
    monkeypatch.setattr(s3, "THROTTLED_SECONDS", 20)
    requests = count()
    store.refuses = lambda _: next(requests) % 8 and 503
    assert len(add(engine, "s3://logs/t").chunks) == 4


@pytest.mark.parametrize("glob", ["eu/day=2*/*.parquet", "*/day=2/*", "e?/*=2"])
def test_a_glob_lists_little_of_what_cannot_match(store, glob):
    others = "_temporary", "eu/day=1", "eu/day=3"
    store.markers = [f"t/{folder}/{n}.parquet" for folder in others for n in range(20 * PAGE)]
    store.markers += (wanted := [f"t/eu/day=2/{n}.parquet" for n in range(PAGE + 1)])
    assert names(f"t/{glob}") == wanted and store.pages <= 5


@pytest.mark.parametrize("log", ["_delta_log/0.json", "metadata/v1.metadata.json"])
@pytest.mark.parametrize("glob", ["day=*/*", "*=1/*"])
def test_a_narrow_listing_still_finds_a_log(store, log, glob):
    store.markers = ["t/day=1/a.parquet", f"t/{log}", *(f"t/metadata/{n}.avro" for n in range(20))]
    with pytest.raises(TableError, match="only the log"):
        names(f"t/{glob}")


def test_a_key_that_xml_cannot_hold_is_listed(store):
    store.markers = ["t/a b+%41.parquet", "t/b\x04.parquet"]
    assert names("t") == store.markers


def test_a_delta_log_is_listed_from_its_checkpoint(store, tmp_path):
    for number in range(2):
        write_deltalake(tmp_path / "t", rows(number), mode="append")
    DeltaTable(tmp_path / "t").create_checkpoint()
    store.markers = [f"t/_delta_log/{0:020}.{n}.old" for n in range(40 * PAGE)]
    assert len((listing := lister("s3://logs/t"))().files) == 2
    write_deltalake(tmp_path / "t", rows(2), mode="append")
    assert len(listing().files) == 3 and store.pages < 20


def test_a_lake_is_read_though_its_folder_cannot_be_listed(store, tmp_path):
    write_deltalake(tmp_path / "t", rows(1))
    store.refuses = lambda path: "list-type" in path and path.endswith("prefix=t%2F") and 405
    assert len(lister("s3://logs/t")().files) == 1
