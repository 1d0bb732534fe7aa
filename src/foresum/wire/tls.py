"""TLS between nodes. Both ends show a certificate that the cluster's authority signed."""

import ssl
from functools import cache
from ipaddress import ip_address
from pathlib import Path
from urllib.parse import urlsplit

from foresum.model.errors import Denied, Error

AUTHORITY, CERTIFICATE, KEY = "ca.pem", "node.pem", "node.key"


def is_loopback(host: str) -> bool:
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_private_url(url: str) -> bool:
    """Whether nobody on the network can read or alter a call to it."""
    parts = urlsplit(url)
    return parts.scheme == "https" or (parts.scheme == "http" and is_loopback(parts.hostname or ""))


def require_tls(certificates: str | None, host: str) -> None:
    """Refuse to listen or dial in the clear beyond this machine."""
    if certificates is None and not is_loopback(host):
        raise Denied(
            f"{host} is not a loopback address, so the cluster needs certificates: "
            "make them with `foresum certificates`"
        )


@cache
def node_context(certificates: str | None, *, server: bool) -> ssl.SSLContext | None:
    """None where the cluster has no certificates, and so is all on loopback."""
    if certificates is None:
        return None
    folder = Path(certificates)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False  # any node of the cluster is as trusted as any other
    context.verify_mode = ssl.CERT_REQUIRED
    if server:
        context.num_tickets = 0  # no node resumes a session, and they are half of a handshake
    try:
        context.load_verify_locations(folder / AUTHORITY)
        context.load_cert_chain(folder / CERTIFICATE, folder / KEY)
    except OSError as error:
        files = f"{AUTHORITY}, {CERTIFICATE} and {KEY} in {folder}"
        raise Error(f"cannot use the certificates {files}: {error}") from error
    return context
