"""A cluster without certificates deals only with the account that runs it."""

import asyncio
import json
import os
import socket
import stat
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from types import SimpleNamespace

import psutil
import pytest

import foresum
from foresum.ledger.sockets import socket_folder
from foresum.model.codec import encode
from foresum.model.errors import Unavailable
from foresum.wire import WHILE_ALIVE, Ping, accounts, dial
from foresum.wire.stream import PROTOCOL, frame

OTHER = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another account")


def socket_of(uid, family=socket.AF_INET):
    made = socket.socket(family)
    os.fchown(made.fileno(), uid, -1)
    made.settimeout(30)
    return made


def is_ours(end, **options):
    names = {"peername": end.getpeername(), "sockname": end.getsockname()}
    return accounts.is_ours(SimpleNamespace(get_extra_info=names.get), **options)


@pytest.fixture(params=["_ask_netlink", "_read_proc"])
def _either_way(request, monkeypatch):
    monkeypatch.setattr(accounts, request.param, lambda *_: None)


@contextmanager
def accepted(caller, host="127.0.0.1"):
    with caller, socket.create_server(("127.0.0.1", 0)) as server:
        caller.connect((host, server.getsockname()[1]))
        with server.accept()[0] as end:
            yield end


@pytest.mark.usefixtures("_either_way")
def test_our_own_sockets_are_known_from_both_ends():
    server = socket.create_server(("127.0.0.1", 0))
    with server, socket.create_connection(server.getsockname()) as caller:
        assert is_ours(caller, is_dialled=True)  # before it is accepted
        with server.accept()[0] as end:
            assert is_ours(end) and is_ours(caller, is_dialled=True)


@needs_root
@pytest.mark.usefixtures("_either_way")
def test_another_account_is_known_even_once_it_has_hung_up():
    with accepted(caller := socket_of(OTHER)) as end:
        assert not is_ours(end)
        caller.close()  # the kernel now gives its uid as 0
        assert not is_ours(end)


@needs_root
async def test_a_node_does_not_obey_another_account_that_took_a_free_port():
    with socket_of(OTHER) as squatter:
        squatter.bind(("127.0.0.1", 0))
        squatter.listen()
        link = await dial(f"127.0.0.1:{squatter.getsockname()[1]}", {}, None)
        with pytest.raises(Unavailable, match="not run by this account"):
            await link.call(Ping(), type(None), WHILE_ALIVE)
        await asyncio.sleep(0)


def ask(uid, port, method, path, body=None):
    with closing(HTTPConnection("127.0.0.1", port)) as http:
        http.sock = socket_of(uid)
        http.sock.connect(("127.0.0.1", port))
        http.request(method, path, body and json.dumps(body))
        reply = http.getresponse()
        return reply.status, reply.read().decode()


def answers_a_ping(uid, port):
    with socket_of(uid) as caller, suppress(ConnectionError):
        caller.connect(("127.0.0.1", port))
        caller.sendall(b"".join(frame(b"Ping", 0, encode(Ping(PROTOCOL)))))
        return bool(caller.recv(100))
    return False


@needs_root
def test_no_port_or_file_of_a_default_cluster_is_open_to_another_account(tmp_path):
    (private := tmp_path / "private.csv").write_text("x\n1\n")
    with foresum.LocalCluster(tmp_path / "c", coordinators=3, workers=1, planners=1) as cluster:
        db = foresum.connect(cluster.url)
        db.add_table("t", private).wait()
        job = db.submit("SELECT max(x) FROM t")
        job.result()
        fronts = {member.port for member in cluster.config.coordinators}
        for port in fronts:
            for call in (
                ("PUT", "/v1/tables/mine", {"source": str(private)}),
                ("POST", "/v1/jobs", {"sql": "SELECT max(x) FROM t"}),
                ("GET", f"/v1/jobs/{job.id}"),
            ):
                status, text = ask(OTHER, port, *call)
                assert status == 403 and "only the account that runs it" in text
            assert ask(0, port, "GET", f"/v1/jobs/{job.id}")[0] == 200
            assert ask(OTHER, port, "GET", "/metrics")[0] == 200

        pids = [pid for node in cluster.nodes for pid in node.pids]
        sockets = [s for s in psutil.net_connections("tcp") if s.pid in pids]
        links = {s.laddr.port for s in sockets if s.status == "LISTEN"} - fronts
        assert len(links) == 3 + 3 + 1  # coordinators, planners and the worker, but not etcd
        for port in links:
            assert answers_a_ping(0, port) and not answers_a_ping(OTHER, port)

        written = [path for node in cluster.nodes for path in node.folder.rglob("*")]
        for path in (cluster.folder, socket_folder().parent, *written):
            with suppress(FileNotFoundError):
                assert not stat.S_IMODE(path.stat().st_mode) & 0o077, path
