import tarfile
from pathlib import Path

import pytest


@pytest.fixture(autouse=True, params=[f"format-{number}" for number in range(1, 8)])
def release(request, tmp_path, monkeypatch):
    with tarfile.open(Path(__file__).with_name(f"{request.param}.tar.xz")) as tar:
        tar.extraction_filter = getattr(tarfile, "data_filter", None)
        tar.extractall(tmp_path)
    monkeypatch.chdir(tmp_path)
    return request.param
