"""Where etcd listens when the cluster has no certificates: on Unix sockets in a private folder.

etcd cannot tell one account from another, so a plain port would give the ledger to all of them.
Each socket is named for the loopback address that it stands in for, as in `127.0.0.1:7402`. Like
those addresses, the folder is the same for all of an account's coordinators in one network
namespace. It is not in theirs, whose paths may be too long for a socket.
"""

import fcntl
import os
from functools import cache
from pathlib import Path

from foresum.model.errors import Error


@cache
def socket_folder() -> Path:
    own = Path(f"/tmp/foresum-{os.geteuid()}")
    own.mkdir(mode=0o700, exist_ok=True)
    facts = own.lstat()
    if facts.st_uid != os.geteuid() or facts.st_mode & 0o077:
        raise Error(f"{own} must be this account's alone: remove it, or use certificates")
    # systemd-tmpfiles leaves a locked folder alone, however old its files are.
    fcntl.flock(os.open(own, os.O_RDONLY), fcntl.LOCK_SH)
    folder = own / str(Path("/proc/self/ns/net").stat().st_ino)
    folder.mkdir(exist_ok=True)
    return folder
