"""A worker's share in adding or refreshing a table: it lists, inspects and reads files."""

import asyncio

import pyarrow as pa

from foresum.engine import Engine
from foresum.tables import HashWhole, Inspect, ListFiles, ReadWhole, hash_whole, inspect, list_files
from foresum.tables.mounts import CheckFolders, check_folders
from foresum.wire import Handlers
from foresum.worker.host import WorkerHost


def handlers(host: WorkerHost) -> Handlers:
    def read_whole(engine: Engine, order: ReadWhole) -> pa.Table:
        names = [column.name for column in order.layout.columns]
        with host.source.open(engine, order.layout, order.chunks, names) as rows:
            return engine.query(f"SELECT * EXCLUDE (_chunk) FROM {rows.sql}", **rows.tables)

    return {
        ListFiles: lambda _, order: asyncio.to_thread(list_files, order.source, host.data),
        Inspect: lambda _, order: host.background(lambda e: inspect(e, order, host.data)),
        CheckFolders: lambda _, order: asyncio.to_thread(check_folders, order, host.data),
        HashWhole: lambda _, order: asyncio.to_thread(hash_whole, order.path, host.data),
        ReadWhole: lambda _, order: host.background(lambda e: read_whole(e, order)),
    }
