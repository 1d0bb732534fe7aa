import psutil
import pytest

from tests.waiting import eventually


def keepers(cache):
    every = psutil.process_iter(["cmdline"])
    return [p for p in every if any(str(cache) in word for word in p.info["cmdline"] or ())]


def settle(cache):
    eventually(lambda: not keepers(cache))


@pytest.fixture(autouse=True)
def _default_cache(_no_ambient_cluster, monkeypatch, tmp_path_factory):
    """Commands have the cache that users get, in a folder of the test's."""
    monkeypatch.delenv("FORESUM_CACHE_MB")
    monkeypatch.setenv("FORESUM_CACHE_FOLDER", str(folder := tmp_path_factory.mktemp("cache")))
    yield
    settle(folder)
