"""A node that stops just after its start, as a refused worker does, stops quietly."""

import os
import select
import signal
import socket
import sys

from foresum.executors import fork_server
from foresum.executors.fork_server import ForkServer, Settings


def test_the_parent_of_executors_ends_quietly_if_its_news_was_never_read(tmp_path, capfd):
    server = ForkServer(Settings(tmp_path / "spill", 256, 64, lambda _: None))
    ours, theirs = socket.socketpair()
    with ours, theirs:
        server.start(0, theirs)
        assert select.select([server.orders], [], [], 120)[0]
        os.kill(server.pid, signal.SIGSTOP)  # so that it sees the close, not only the shutdown
        os.waitpid(server.pid, os.WUNTRACED)
        server.orders.close()
        os.kill(server.pid, signal.SIGCONT)
        server.close()
    assert "Traceback" not in capfd.readouterr().err


def test_or_if_an_executors_death_is_signalled_as_it_leaves(tmp_path, capfd, monkeypatch):
    run = fork_server._Server.run

    def then_a_child_dies(self):
        run(self)
        signal.raise_signal(signal.SIGCHLD)

    monkeypatch.setattr(fork_server._Server, "run", then_a_child_dies)
    monkeypatch.setattr(sys, "unraisablehook", lambda _: os.write(2, b"Traceback"))
    ForkServer(Settings(tmp_path / "spill", 256, 64, lambda _: None)).close()
    assert "Traceback" not in capfd.readouterr().err
