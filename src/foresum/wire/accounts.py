"""Which account is at the other end of a loopback connection.

A cluster without certificates reads files with its owner's rights, so it deals only with its
owner, and with root, who can read them anyway. Both ends of such a connection are sockets of this
kernel, which knows who opened each. So callers need no secret, and curl and browsers just work.

The kernel is asked through netlink's `sock_diag`, which is one hash lookup. Where that is absent,
as under gVisor, the same facts are read from /proc, which walks every socket.
"""

import asyncio
import os
import socket
import struct
import sys
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from foresum.model.errors import Unavailable

Address = tuple[bytes, int]

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
REQUEST = struct.Struct("=IHHII BBxxI HH16s16sIq")
"""`nlmsghdr`, `inet_diag_req_v2` and its `inet_diag_sockid`."""
REPLY = struct.Struct("=4xH10x xB62x II")
"""The type from `nlmsghdr`, and the state, uid and inode from `inet_diag_msg`."""
ANY_STATE, NO_COOKIE, LISTENING = 0xFFFFFFFF, -1, 10


class Socket(NamedTuple):
    state: int
    uid: int
    inode: int
    """0 while no process holds it: before it is accepted, or once closed. The uid is then void."""


def is_ours(transport: asyncio.BaseTransport, *, is_dialled: bool = False) -> bool:
    """Whether the other end is this account's or root's. `is_dialled` if this end called it.

    Raises `Unavailable` if this process has no descriptor with which to ask.
    """
    ends = transport.get_extra_info("peername"), transport.get_extra_info("sockname")
    if None in ends:
        return False
    family = socket.AF_INET6 if ":" in ends[0][0] else socket.AF_INET
    there, here = ((socket.inet_pton(family, host), port) for host, port, *_ in ends)
    found = _find(family, there, here)
    if is_dialled and not (found and found.inode):
        found = _find(family, there, (bytes(len(here[0])), 0))  # its listener
    if found is None or not found.inode or (found.state == LISTENING and not is_dialled):
        return False
    return found.uid in (os.geteuid(), 0)


def _find(family: int, local: Address, remote: Address) -> Socket | None:
    try:
        return _ask_netlink(family, local, remote) or _read_proc(local, remote)
    except OSError as error:
        raise Unavailable(f"cannot tell whose a connection is: {error.strerror}") from error


def _ask_netlink(family: int, local: Address, remote: Address) -> Socket | None:
    request = REQUEST.pack(
        *(REQUEST.size, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0),
        *(family, socket.IPPROTO_TCP, ANY_STATE),
        *(socket.htons(local[1]), socket.htons(remote[1]), local[0], remote[0], 0, NO_COOKIE),
    )
    with (
        suppress(OSError, struct.error),
        socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel,
    ):
        kernel.send(request)
        kind, *facts = REPLY.unpack_from(kernel.recv(4096))
        if kind == SOCK_DIAG_BY_FAMILY:
            return Socket(*facts)
    return None


def _read_proc(local: Address, remote: Address) -> Socket | None:
    for table, width in (("tcp", 4), ("tcp6", 16)):
        wanted = [_as_in_proc(address, width) for address in (local, remote)]
        with suppress(FileNotFoundError, PermissionError), Path("/proc/net", table).open() as lines:
            for fields in map(str.split, lines):
                if fields[1:3] == wanted:
                    return Socket(int(fields[3], 16), int(fields[7]), int(fields[9]))
    return None


def _as_in_proc(address: Address, width: int) -> str:
    host, port = address
    if len(host) < width:  # an IPv6 socket that has dialled an IPv4 address, as Java's do
        host = bytes(10) + b"\xff\xff" + host
    words = (int.from_bytes(host[at : at + 4], sys.byteorder) for at in range(0, len(host), 4))
    return "".join(f"{word:08X}" for word in words) + f":{port:04X}"
