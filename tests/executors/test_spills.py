"""A sort that finds no room to spill is not short of memory."""

import shutil
import tempfile
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest

from foresum.engine import Engine
from foresum.executors import Executors
from foresum.model.disks import OutOfDisk
from foresum.model.errors import Unavailable


def sort(_, free):
    shutil.disk_usage = lambda _: SimpleNamespace(total=1 << 30, free=free)
    engine = Engine(40, Path(tempfile.gettempdir()))
    engine.execute("SET max_temp_directory_size = '1MB'")
    engine.query(
        "SELECT max(n) FROM (SELECT rank() OVER (ORDER BY hash(range)) n FROM range(9e6::INT))"
    )


@pytest.mark.parametrize(("free", "error"), [(1 << 29, OutOfDisk), (0, Unavailable)])
async def test_it_has_outgrown_the_disk_unless_something_else_has_filled_that(
    tmp_path, free, error
):
    executors = Executors(tmp_path / "spill", 1024, 128)
    with closing(executors), pytest.raises(error, match="disk"):
        await executors.start(sort, free).result
