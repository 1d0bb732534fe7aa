"""The small, strongly consistent store that says what has been committed."""

from foresum.ledger.base import (
    Change,
    Ledger,
    Record,
    Update,
    View,
    extra_seconds,
    fits,
    require_fit,
    revision_of,
)
from foresum.ledger.etcd import EtcdLedger
from foresum.ledger.indexed import decoded, keys_under
from foresum.ledger.member import BARRIERS, EtcdMember
from foresum.ledger.memory import MemoryLedger
from foresum.ledger.mirror import Mirror
from foresum.ledger.pace import Pace
from foresum.ledger.sqlite import SqliteLedger
from foresum.ledger.standing import WriteOff

__all__ = [
    "BARRIERS",
    "Change",
    "EtcdLedger",
    "EtcdMember",
    "Ledger",
    "MemoryLedger",
    "Mirror",
    "Pace",
    "Record",
    "SqliteLedger",
    "Update",
    "View",
    "WriteOff",
    "decoded",
    "extra_seconds",
    "fits",
    "keys_under",
    "require_fit",
    "revision_of",
]
