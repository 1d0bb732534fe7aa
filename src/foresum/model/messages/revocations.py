"""See `coordinator.access.revocations`."""

from msgspec import Struct

from foresum.model.catalog.access import Token


class KeepRevoked(Struct, frozen=True):
    """The reply lists the others that the worker has, of those that expire `after` this time."""

    tokens: list[Token]
    after: float
