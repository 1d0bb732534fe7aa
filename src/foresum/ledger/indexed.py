"""A mirror's records, with an index for the few kinds of key that are listed again and again.

Nearly all the keys of a lasting cluster are its jobs'. To go through them takes milliseconds.
"""

from collections.abc import Mapping
from typing import Any, TypeVar

from foresum.ledger.base import Record, View
from foresum.model.codec import decode

T = TypeVar("T")


class Records(dict[str, Record]):
    """Change it only by `apply`."""

    def __init__(self) -> None:
        self._under: dict[tuple[str, ...], dict[str, None]] = {}
        self._prefixes: tuple[str, ...] = ()
        self._decoded: dict[str, tuple[Record, Any]] = {}

    def apply(self, changes: Mapping[str, Record | None]) -> None:
        for key, record in changes.items():
            self._decoded.pop(key, None)
            if key.startswith(self._prefixes) and (record is not None) != (key in self):
                self._index(key, is_new=record is not None)
            if record is None:
                self.pop(key, None)
            else:
                self[key] = record

    def under(self, prefixes: tuple[str, ...]) -> list[str]:
        if prefixes not in self._under:
            self._under[prefixes] = {key: None for key in self if key.startswith(prefixes)}
            self._prefixes += prefixes
        return list(self._under[prefixes])

    def decoded(self, key: str, kind: type[T]) -> T:
        record, known = self[key], self._decoded.get(key)
        if known is None or known[0] is not record:
            known = self._decoded[key] = record, decode(record.value, kind)
        value: T = known[1]
        return value

    def _index(self, key: str, is_new: bool) -> None:
        for keys in (keys for prefixes, keys in self._under.items() if key.startswith(prefixes)):
            if is_new:
                keys[key] = None
            else:
                del keys[key]


def keys_under(view: View, *prefixes: str) -> list[str]:
    """Those that start with any of these, which must be constants: each is indexed for good."""
    if isinstance(view, Records):
        return view.under(prefixes)
    return [key for key in view if key.startswith(prefixes)]


def decoded(view: View, key: str, kind: type[T]) -> T:
    """A record's value, which is kept until it changes. All callers share it."""
    return view.decoded(key, kind) if isinstance(view, Records) else decode(view[key].value, kind)
