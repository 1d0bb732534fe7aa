"""A checksum on each value in etcd, whose database has none. It covers the key too.

A sealed value ends in the checksum and a tag. Earlier releases' values have neither, and cannot be
given them without taking new revisions. A value that has only one of the two is damaged.
"""

from hashlib import blake2b

from foresum.model.errors import Unavailable

SIZE = 8
TAG = b"\xc1seal\xc1\xff1"
"""No text ends so, as it is not UTF-8."""


class Damaged(Unavailable):
    """This member's copy of the ledger is not what was committed."""


def seal(key: bytes, value: bytes) -> bytes:
    return value + _checksum(key, value) + TAG


def unseal(key: bytes, stored: bytes) -> bytes:
    value, checksum = stored[: -SIZE - len(TAG)], stored[-SIZE - len(TAG) : -len(TAG)]
    matches = checksum == _checksum(key, value)
    if matches != stored.endswith(TAG):
        raise Damaged(f"the record {key!r} does not match its checksum")
    return value if matches else stored


def _checksum(key: bytes, value: bytes) -> bytes:
    return blake2b(b"%d %b%b" % (len(key), key, value), digest_size=SIZE).digest()
