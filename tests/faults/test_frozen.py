import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from faults import frozen

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")

SERVER = """
import signal, socket, sys
server = socket.create_server(("127.0.0.1", 0))
print(flush=True)
while sys.argv[1] == "serves":
    server.accept()[0].close()
signal.pause()
"""


@pytest.mark.parametrize("state", ["serves", "frozen", "paused"])
def test_only_a_frozen_process_is_reported_and_has_its_stacks_saved(
    state: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def pids() -> list[int]:
        if not next(looks):
            over.set()
        return [server.pid]

    monkeypatch.setattr(frozen, "KNOCK_SECONDS", 1.0)
    over, looks, stacks = threading.Event(), reversed(range(4)), tmp_path / "stacks"
    with subprocess.Popen([sys.executable, "-c", SERVER, state], stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout and server.stdout.readline()
            if state == "paused":
                server.send_signal(signal.SIGSTOP)
            found = list(frozen.freezes(pids, stacks, over, (3, 3)))
        finally:
            server.kill()
    assert len(found) == stacks.exists() == (state == "frozen")
    assert not found or f"thread {server.pid} is in" in stacks.read_text()
