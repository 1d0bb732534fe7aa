"""Which peers' pieces a worker reads in place."""

from msgspec.structs import replace

from foresum.model.pieces import Locate
from foresum.wire import dial, listen
from foresum.worker.network.neighbours import Neighbours, location_of
from foresum.worker.storage.pieces import WorkerPieces


async def test_only_a_live_peer_whose_own_folder_is_in_sight_is_a_neighbour(tmp_path):
    contained = replace(location_of(tmp_path), inode=0)
    handlers = {
        "near": WorkerPieces(tmp_path, None).handlers,
        "contained": {Locate: lambda *_: contained},
        "dead": {},
    }
    servers = {name: await listen("127.0.0.1:0", own, None) for name, own in handlers.items()}
    peers = {name: f"127.0.0.1:{s.sockets[0].getsockname()[1]}" for name, s in servers.items()}
    servers["dead"].close()
    links = []

    async def connect(address):
        links.append(await dial(address, {}, None))
        return links[-1]

    found = await Neighbours(connect).among(peers)
    for each in (*links, *servers.values()):
        each.close()
    assert {name: store.folder for name, store in found.items()} == {"near": tmp_path}
