"""However much shared data the caches keep, a process has descriptors left for its work."""

import resource
from contextlib import closing

import psutil
import pyarrow as pa

from foresum.executors import Executors, Shared


def doubled(_, columns):
    return [Shared.of(pa.concat_tables([each.table] * 2)) for each in columns]


async def test_more_columns_than_open_files_go_to_an_executor_and_back(tmp_path):
    before = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = 1024 + 4 * psutil.Process().num_fds()
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, before[1]))
    try:
        with closing(Executors(tmp_path, 1024, 128)) as executors:
            columns = [Shared.of(pa.table({"n": [n]})) for n in range(2 * limit)]
            made = await executors.run(doubled, columns, reused=columns)
            assert [each.table[0].to_pylist() for each in made] == [
                [n, n] for n in range(2 * limit)
            ]
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, before)
