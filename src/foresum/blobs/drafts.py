"""Blobs that are not yet stored, as the commit that is to name them may never be made.

An attempt at a commit is `owning_drafts`: all that it makes or reads stay in memory until it ends.
The latest few are also kept as spares for a next attempt. To lose those costs only time.
"""

from collections.abc import Awaitable, Callable, Coroutine, Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import wraps
from typing import Any, ParamSpec, TypeVar
from weakref import WeakValueDictionary

from cachetools import TTLCache

P = ParamSpec("P")
T = TypeVar("T")

SPARE_BYTES, SPARE_SECONDS = 512 << 20, 600.0
FEWEST_SPARES, MOST_SPARES = 2, 256
"""So many are kept however large they are, and no more however small."""


@dataclass(eq=False)
class _Draft:
    data: bytes | memoryview
    parts: "list[_Draft]" = field(default_factory=list)


@dataclass
class _Owner:
    drafts: set[_Draft] | None
    """None once it has ended. A task that it started may outlive it."""


_owner: ContextVar[_Owner | None] = ContextVar("owner of drafts", default=None)


@contextmanager
def owning_drafts() -> Iterator[None]:
    token = _owner.set(owner := _Owner(set()))
    try:
        yield
    finally:
        owner.drafts = None
        _owner.reset(token)


def owns_drafts(
    attempt: Callable[P, Awaitable[T]],
) -> Callable[P, Coroutine[Any, Any, T]]:
    @wraps(attempt)
    async def owning(*arguments: P.args, **options: P.kwargs) -> T:
        with owning_drafts():
            return await attempt(*arguments, **options)

    return owning


def _own(draft: _Draft) -> None:
    if (owner := _owner.get()) and owner.drafts is not None:
        owner.drafts.add(draft)


def _weight(draft: _Draft) -> int:
    size = sum(len(each.data) for each in (draft, *draft.parts))
    return min(max(size, SPARE_BYTES // MOST_SPARES), SPARE_BYTES // FEWEST_SPARES)


class Drafts:
    def __init__(self) -> None:
        self._all = WeakValueDictionary[str, _Draft]()
        self._spares: TTLCache[str, _Draft] = TTLCache(
            SPARE_BYTES, SPARE_SECONDS, getsizeof=_weight
        )

    def __len__(self) -> int:
        return len(self._all)

    def add(self, id: str, blobs: Mapping[str, bytes | memoryview], is_spare: bool = True) -> None:
        """`blobs` has that one and its parts, by id."""
        made = {name: self._all.setdefault(name, _Draft(data)) for name, data in blobs.items()}
        draft = made.pop(id)
        draft.parts = list({*draft.parts, *made.values()})
        _own(draft)
        if is_spare:
            self._spares[id] = draft

    def get(self, id: str) -> bytes | memoryview | None:
        if draft := self._all.get(id):
            _own(draft)
        return draft.data if draft else None

    def discard(self, id: str) -> None:
        """No later attempt needs it."""
        self._spares.pop(id, None)
