"""Makes a cluster's secrets: an authority, a certificate for each host, and the token key.

    FOLDER/ca.pem       what clients trust
    FOLDER/ca.key       signs certificates; no node needs it
    FOLDER/tokens.key   signs tokens
    FOLDER/HOST/        all that the nodes on HOST need

Running it again keeps the authority and the token key, so it also adds hosts and renews them.
"""

import os
import re
import secrets
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from foresum.gateway import tokens
from foresum.model.errors import Error
from foresum.wire.tls import AUTHORITY, CERTIFICATE, KEY

AUTHORITY_KEY = "ca.key"
SECRETS = AUTHORITY, AUTHORITY_KEY, tokens.KEY
AUTHORITY_DAYS = 3650
LOOPBACK = x509.IPAddress(ip_address("127.0.0.1")), x509.DNSName("localhost")
PEM = serialization.Encoding.PEM
Key = ec.EllipticCurvePrivateKey


def make(folder: Path, hosts: Iterable[str], days: int) -> None:
    names = {host: _alternative_name(host) for host in hosts}
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    missing = [name for name in SECRETS if not (folder / name).exists()]
    if len(missing) == len(SECRETS):
        _found_authority(folder)
    elif missing:
        raise Error(
            f"{folder} lacks {' and '.join(missing)}. Put back what is missing: each host's folder "
            f"has {AUTHORITY} and {tokens.KEY}. For a new authority, use an empty folder"
        )
    authority = x509.load_pem_x509_certificate((folder / AUTHORITY).read_bytes())
    signer = serialization.load_pem_private_key((folder / AUTHORITY_KEY).read_bytes(), None)
    assert isinstance(signer, Key)
    for host, name in names.items():
        key = ec.generate_private_key(ec.SECP256R1())
        uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        certificate = (
            _draft(_name("foresum node"), authority.subject, key, signer, days)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
            .add_extension(x509.SubjectAlternativeName({name, *LOOPBACK}), critical=False)
            .sign(signer, hashes.SHA256())
        )
        (folder / host).mkdir(mode=0o700, exist_ok=True)
        _write(folder / host / KEY, _pem(key))
        _write(folder / host / CERTIFICATE, certificate.public_bytes(PEM))
        for shared in (AUTHORITY, tokens.KEY):
            _write(folder / host / shared, (folder / shared).read_bytes())


def _found_authority(folder: Path) -> None:
    key, name = ec.generate_private_key(ec.SECP256R1()), _name(f"foresum {secrets.token_hex(4)}")
    signs_only = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
    certificate = (
        _draft(name, name, key, key, AUTHORITY_DAYS)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_only, critical=True)
        .sign(key, hashes.SHA256())
    )
    _write(folder / AUTHORITY_KEY, _pem(key))
    _write(folder / tokens.KEY, secrets.token_hex(32).encode())
    _write(folder / AUTHORITY, certificate.public_bytes(PEM))
    (folder / AUTHORITY).chmod(0o644)


def _draft(
    subject: x509.Name, issuer: x509.Name, key: Key, signer: Key, days: int
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    signed_by = x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key())
    return (
        x509.CertificateBuilder(issuer, subject, key.public_key(), x509.random_serial_number())
        .not_valid_before(now - timedelta(days=1))  # clocks differ
        .not_valid_after(now + timedelta(days=days))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(signed_by, critical=False)
    )


def _name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text)])


def _alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ip_address(host))
    except ValueError:
        if not re.fullmatch(r"\w[\w.-]*", host, re.ASCII):
            raise Error(f"{host!r} is neither a host name nor an IP address") from None
        return x509.DNSName(host)


def _pem(key: Key) -> bytes:
    return key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def _write(path: Path, data: bytes) -> None:
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(data)
