"""What a gateway asks about tokens."""

from foresum.model.catalog.access import Token
from foresum.model.messages.service import Ask, UsersAsk


class ListTokens(UsersAsk[list[Token]], frozen=True):
    """The caller's own or, for an operator, everyone's."""


class RevokeToken(UsersAsk[None], frozen=True):
    id: str
    token: Token | None
    """If it was shown, and so need not have been used yet."""
    ticket: int


class CheckToken(UsersAsk[None], frozen=True):
    """Raises if the caller's is known to be revoked."""


class WhichRevoked(Ask[list[str]], frozen=True):
    ids: list[str]
