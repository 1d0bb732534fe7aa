"""One run of the etcd program, with only flags that every release since 3.4 accepts.

When etcd gives up, its log is replaced only if etcd itself blames what is on the disk. Any other
refusal, such as an older program, a bad flag, a port in use or a full disk, would meet an empty
log too, and the one that it has may be the best of all. A full disk can make etcd fail in the words
of damage, so `Blame` believes those words only when they are repeated on a disk that has room.
"""

import asyncio
import logging
import mmap
import os
import re
import shutil
import socket
from collections import deque
from contextlib import suppress
from pathlib import Path
from typing import Literal

from foresum.ledger.base import MOST_RESTORED_MB
from foresum.ledger.etcd import etcd_url
from foresum.ledger.sockets import socket_folder
from foresum.model.config import Config, Member
from foresum.system import child, usable_cores
from foresum.wire import tls

TUNING = {
    "heartbeat-interval": 50,
    "election-timeout": 500,
    "pre-vote": "true",
    # The check refuses a learner while any member is down. Only a stopped member is ever removed.
    "strict-reconfig-check": "false",
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "1m",
    "snapshot-count": 5000,  # `scrubbing` must write so many entries to be rid of a log file
    # Its log makes a write durable. Each sync of the database costs more, and stalls later writes.
    "backend-batch-interval": "1s",
    "quota-backend-bytes": 8 << 30,
    "max-request-bytes": (MOST_RESTORED_MB << 20) + (1 << 19),
    "logger": "zap",
    "log-level": "error",
}
DAMAGE = re.compile(
    r"is out of range \[|raft log corrupted|state\.commit \d+ is out of range"  # an old log
    r"|\bwal(pb)?: |failed to (read|open) WAL|unexpected EOF|proto: "
    r"|\bsnap: |failed to recover v3 backend|database file \(.*\) of the backend is missing"
    r"|invalid database|checksum error|file size too small|bbolt[^\s/]*[./].*\.go:\d+"
    r"|has already been bootstrapped"
    r"|(failed to|cannot) unmarshal|(failed to|cannot) find rev|unexpected smaller revision"
    r"|unexpected fault address|/mvcc/\w+\.go:\d+"
)
NOT_DAMAGE = re.compile(
    r"downgrade|flag provided|invalid value|address already in use|no space left|quota exceeded"
    r"|permission denied|read-only file system|too many open files|already locked"
    r"|out of memory|cannot allocate memory|resource temporarily unavailable"
    r"|failed to repair WAL"  # etcd could not copy the file, as it does before it cuts a torn tail
)
THREADS = 2
"""With one for each core, Go spends a fifth of etcd's time in waking and parking them."""
ROOM_BYTES = 64 << 20
"""A disk with less counts as full. This is the size of one file of etcd's log."""
Ending = Literal["killed", "refused", "damaged"]
log = logging.getLogger(__name__)


class Blame:
    """Decides, from how each run of etcd ends, whether the member's files are to be given up."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._times = folder, 0

    def judge(self, ending: Ending) -> Ending:
        """Damage counts as a refusal until two runs in a row have ended so, with room to spare."""
        is_blamed = ending == "damaged" and shutil.disk_usage(self._folder).free >= ROOM_BYTES
        self._times = self._times + 1 if is_blamed else 0
        return "refused" if ending == "damaged" and self._times < 2 else ending


async def run_etcd(
    config: Config,
    me: Member,
    data: Path,
    joining: dict[str, str] | None,
    *,
    old_url: str,
    cluster: str,
) -> Ending:
    """`joining` is the peer URL of each member of the cluster that it has just been added to.

    It also listens at `old_url`, if that is how its peers still know it.
    etcd makes its ids from `cluster` as it is founded, and then talks to no member of another.
    """
    flags = await asyncio.to_thread(_flags, config, me, data, joining, old_url)
    if cluster:
        flags["initial-cluster-token"] = cluster
    sockets = socket_folder() if config.certificates is None or old_url else None
    if sockets:  # those of a killed etcd are in the way. No other can be live: we hold the ports
        for address in (me.etcd_client, me.etcd_peer):
            (sockets / address).unlink(missing_ok=True)
    async with child(
        "etcd",
        *(f"--{name}={value}" for name, value in flags.items()),
        # The rest is left out, as ETCD_* and proxies would override the flags.
        env={"PATH": os.environ.get("PATH", ""), "GOMAXPROCS": str(min(THREADS, usable_cores()))},
        cwd=sockets,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    ) as process:
        assert process.stdout is not None
        last_words: deque[bytes] = deque(maxlen=256)
        while output := await process.stdout.read(1024):
            last_words.append(output)
        code = await process.wait()
    words = b"".join(last_words).decode(errors="replace")
    log.warning("etcd ended with code %d: %s", code, words[-8192:])
    return ending(code, words)


def former_url(me: Member, data: Path, has_tls: bool, is_private: bool) -> str:
    """Where its peers may still call it, if that is not where they should.

    The first release's members met on plain ports, and a cluster may have gained certificates.
    """
    port = f"http://{_by_address(me).etcd_peer}"
    if not has_tls:
        return "" if is_private else port
    database = data / "member/snap/db"
    files = [database]
    if not _names(database, f'"https://{me.etcd_peer}"'):  # its log may have a later URL
        files += data.glob("member/wal/*.wal")
    if not is_private and any(_names(file, f'"http://{me.etcd_peer}"') for file in files):
        return port
    url = etcd_url(me.etcd_peer, None)
    return url if any(_names(file, f'"{url}"') for file in files) else ""


def is_open_port(url: str) -> bool:
    """A member leaves one for a socket even if it has certificates, as TLS needs the same port."""
    return url.startswith("http:")


def _names(path: Path, text: str) -> bool:
    with (
        suppress(FileNotFoundError, ValueError),
        path.open("rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as contents,
    ):
        return contents.find(text.encode()) >= 0
    return False


def ending(code: int, words: str) -> Ending:
    if code < 0:
        return "killed"
    if code == 0:  # how it leaves when the others have removed the member that its log is of
        return "damaged"
    fatal = "\n".join(line for line in words.splitlines() if '"level":"error"' not in line)
    return "damaged" if DAMAGE.search(fatal) and not NOT_DAMAGE.search(fatal) else "refused"


def _by_address(me: Member) -> Member:
    """etcd binds only to addresses."""
    return Member(me.name, socket.gethostbyname(me.host), me.port)


def _flags(
    config: Config, me: Member, data: Path, joining: dict[str, str] | None, old_url: str
) -> dict[str, object]:
    context = tls.node_context(config.certificates, server=False)
    cluster = joining or {m.name: etcd_url(m.etcd_peer, context) for m in config.coordinators}
    listener = _by_address(me) if context else me
    plain = f",{old_url}" if old_url else ""
    peer = etcd_url(listener.etcd_peer, context)
    if is_open_port(old_url):
        peer = etcd_url(me.etcd_peer, None)
    flags: dict[str, object] = {
        **TUNING,
        "name": me.name,
        "data-dir": data.absolute(),
        "listen-client-urls": etcd_url(listener.etcd_client, context),
        "listen-peer-urls": peer + plain,
        "advertise-client-urls": etcd_url(me.etcd_client, context),
        "initial-advertise-peer-urls": etcd_url(me.etcd_peer, context),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in cluster.items()),
        "initial-cluster-state": "existing" if joining else "new",
    }
    if config.certificates is not None:
        folder = Path(config.certificates)
        for side in ("", "peer-"):
            flags[f"{side}cert-file"] = folder / tls.CERTIFICATE
            flags[f"{side}key-file"] = folder / tls.KEY
            flags[f"{side}trusted-ca-file"] = folder / tls.AUTHORITY
            flags[f"{side}client-cert-auth"] = "true"
    return flags
