"""How long an empty disk takes to catch up, and then to copy the rest of the history.

    python -m experiments.durability.durability_catch_up FOLDER BLOBS BYTES_EACH

Another process serves one full disk, and stands for both of the other coordinators.
"""

import asyncio
import multiprocessing
import os
import sys
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path

import uvloop

from foresum.blobs import Blobs, LocalBlobStore
from foresum.blobs.local import blob_id
from foresum.wire import listen


def serve(folder: Path, count: int, size: int, parent: Connection) -> None:
    async def answer() -> None:
        server = await listen("127.0.0.1:0", Blobs(local, [], None).handlers, None)
        parent.send(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        await server.serve_forever()

    local = LocalBlobStore(folder)
    for _ in range(count):
        local.write(blob_id(data := os.urandom(size), "job"), data)
    uvloop.run(answer())


async def measure(empty: LocalBlobStore, full: LocalBlobStore, address: str) -> None:
    blobs, history = Blobs(empty, [address, address], None), full.ids()
    began = time.monotonic()
    await blobs.catch_up()
    print(f"may serve after {time.monotonic() - began:.2f} s")
    await blobs.restore(history - await asyncio.to_thread(empty.ids))
    print(f"holds {len(empty.ids())} blobs after {time.monotonic() - began:.2f} s")
    blobs.close()


def main(parent: str, count: int, size: int) -> None:
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        full, (ours, theirs) = Path(folder, "full"), multiprocessing.Pipe()
        server = multiprocessing.Process(target=serve, args=(full, count, size, theirs))
        server.start()
        try:
            address = ours.recv()
            uvloop.run(
                measure(LocalBlobStore(Path(folder, "empty")), LocalBlobStore(full), address)
            )
        finally:
            server.kill()


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
