"""In a versioned bucket, a purge deletes the versions that the cluster's deletions left."""

import shutil

import pytest
from botocore.session import Session

from benchmarks.rig.seaweed import environment, seaweed
from tests.purge.test_folders import erase, started, write
from tests.purge.test_leftovers import ERASED, purge
from tests.writes.rig import run


@pytest.fixture
def s3(tmp_path, monkeypatch):
    if not shutil.which("weed"):
        pytest.skip("SeaweedFS is not installed")
    with seaweed(tmp_path) as (port, _):
        monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)
        for name, value in environment(port).items():
            monkeypatch.setenv(name, value)
        client = Session().create_client("s3", "us-east-1", endpoint_url=f"http://127.0.0.1:{port}")
        client.create_bucket(Bucket="kept")
        client.put_bucket_versioning(Bucket="kept", VersioningConfiguration={"Status": "Enabled"})
        yield client


def versions(s3):
    listed = s3.list_object_versions(Bucket="kept").get("Versions", ())
    return {
        (key, id): s3.get_object(Bucket="kept", Key=key, VersionId=id)["Body"].read()
        for key, id in ((each["Key"], each["VersionId"]) for each in listed)
    }


def test_no_version_has_the_row_and_the_users_own_versions_stay(s3):
    s3.put_object(Bucket="kept", Key="out/theirs", Body=b"theirs")
    s3.delete_object(Bucket="kept", Key="out/theirs")
    with started("s3://kept/out") as (_, db):
        write(db, "t")
        assert any(ERASED.encode() in data for data in versions(s3).values())
        erase(db, "t")
        assert purge(db, "t").is_clean and run(db, "FROM t") == [("kept",)]
        assert not any(ERASED.encode() in data for data in versions(s3).values())
        assert b"theirs" in versions(s3).values()
