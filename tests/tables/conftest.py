from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from foresum.engine import Engine


@pytest.fixture(scope="session")
def engine() -> Engine:
    return Engine()


@pytest.fixture
def in_memory() -> Iterator[Path]:
    """A folder on tmpfs, where a write through a mapping changes none of a file's times."""
    with TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)
