"""The node's record of the objects that one executor remembers, so that each is sent only once.

An object goes by its `id`. Where it can be, it is held weakly, and the executor is told to forget
it once the node has. Otherwise it is held, which keeps its `id` from being used again.

Live objects are dropped only to make room for new ones. So a table that is over the budget by
itself outlasts the calls that name no table.
"""

import weakref
from collections import OrderedDict
from collections.abc import Iterable

from foresum.executors.executor import Preface
from foresum.executors.messages import Message

MOST_OBJECTS, MOST_BYTES = 4096, 128 << 20


class Known:
    def __init__(self, most_bytes: int = MOST_BYTES) -> None:
        self._entries: OrderedDict[int, tuple[object, int]] = OrderedDict()
        """Each is a hold on the object, and about how large its copy is."""
        self._bytes, self._most_bytes = 0, most_bytes
        self._dead: list[int] = []

    def compose(self, call: object, reused: Iterable[object], readable: tuple[str, ...]) -> Message:
        """The message for a call. It must then be sent."""
        wanted = {id(value): value for value in reused}
        stale = []
        while self._dead:
            if (key := self._dead.pop()) in self._entries:
                stale.append(self._drop(key))
        fresh = {key: value for key, value in wanted.items() if key not in self._entries}
        for key in wanted.keys() - fresh.keys():
            self._entries.move_to_end(key)
        while len(self._entries) > len(wanted) - len(fresh) and (
            len(self._entries) > MOST_OBJECTS or (fresh and self._bytes > self._most_bytes)
        ):
            stale.append(self._drop(next(iter(self._entries))))
        message = Message()
        message.add(Preface(fresh, stale, readable), wanted.keys() - fresh.keys())
        for key, value in fresh.items():
            self._entries[key] = self._hold(value), message.size // len(fresh)
            self._bytes += message.size // len(fresh)
        message.add(call, wanted)
        return message

    def _hold(self, value: object) -> object:
        key, dead = id(value), self._dead
        try:
            return weakref.ref(value, lambda _: dead.append(key))
        except TypeError:
            return value

    def _drop(self, key: int) -> int:
        self._bytes -= self._entries.pop(key)[1]
        return key
