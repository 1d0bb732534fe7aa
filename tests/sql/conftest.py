import pytest

from tests.sql.harness import Bench
from tests.sql.messy import write_messy


@pytest.fixture(scope="package")
def messy(tmp_path_factory) -> Bench:
    folder = tmp_path_factory.mktemp("messy")
    write_messy(folder, seed=1, chunks=12)
    return Bench(folder)
