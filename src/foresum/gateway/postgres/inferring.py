"""The types that a client is told for the parameters that it left open.

Drivers such as asyncpg send values in the binary form of those types. One that is sent as text is
read by `untyped`, whatever was told. So a type is told only where the query's columns cannot turn
on it, and where all the parameter's places agree. Any other is told as text.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable

from foresum.gateway.postgres import types
from foresum.gateway.postgres.types import INT2, INT4, INT8, NUMERIC, TEXT, PgType
from foresum.gateway.postgres.untyped import Compared, cast_of, takes_array, word_at
from foresum.model.sql.lexing import Token

COUNTING = {"limit", "offset", "first", "next"}
EXACT = {INT2, INT4, INT8, NUMERIC}
NAMED = {each.name: each for each in types.TYPES} | {
    "int": INT4,
    "real": types.FLOAT4,
    "decimal": NUMERIC,
    "datetime": types.TIMESTAMP,
}


async def inferred(
    tokens: list[Token], oids: list[int], compare: Callable[[], Awaitable[Compared]]
) -> list[int]:
    """The type of each parameter."""
    kinds, bare = defaultdict[str, set[PgType]](set), Counter[str]()
    unknown = {f"${number}" for number, oid in enumerate(oids, 1) if oid in types.UNKNOWN}
    for at, token in enumerate(tokens):
        if token.text not in unknown or _is_null_test(tokens, at):
            continue
        if cast_of(tokens, at):
            kinds[token.text].add(_cast_to(tokens, at))
        elif word_at(tokens, at - 1) in COUNTING and word_at(tokens, at + 1) not in (
            "%",
            "percent",
        ):
            kinds[token.text].add(INT8)
        else:
            bare[token.text] += 1
    compared = await compare() if bare else {}
    for mark, count in bare.items():
        others = list(map(_named, compared.get(mark[1:], [])))
        # Beside an integer it is `numeric`, or asyncpg would cut 5.5 to 5.
        kinds[mark] |= {NUMERIC if kind in EXACT else kind for kind in others}
        kinds[mark] |= {TEXT} if len(others) < count else set()
    marks = (f"${number}" for number in range(1, len(oids) + 1))
    return [
        _agreed(kinds[m]).oid if m in unknown else oid for m, oid in zip(marks, oids, strict=True)
    ]


def _agreed(kinds: set[PgType]) -> PgType:
    return min(kinds) if len(kinds) == 1 else NUMERIC if set() < kinds <= EXACT else TEXT


def _is_null_test(tokens: list[Token], at: int) -> bool:
    after = [word_at(tokens, at + step) for step in (1, 2, 3)]
    is_alone = word_at(tokens, at - 1) in ("(", "where", "and", "or", "not", "when")
    return is_alone and (after[:2] == ["is", "null"] or after == ["is", "not", "null"])


def _cast_to(tokens: list[Token], at: int) -> PgType:
    """An array is text, as asyncpg would ask the catalog for more than it has."""
    if takes_array(tokens, at):
        return TEXT
    after = " ".join(word_at(tokens, place) for place in range(at + 3, at + 9))
    has_zone = re.match(r"(\( \d \) )?with time zone", after)
    if cast_of(tokens, at) == "float":
        bits = re.match(r"\( (\d+) \)", after)
        return types.FLOAT4 if bits and int(bits[1]) <= 24 else types.FLOAT8
    return _named(cast_of(tokens, at) + "tz" * bool(has_zone))


def _named(name: str) -> PgType:
    kind = NAMED.get(name.lower()) or types.type_named(name)
    return kind if types.has_binary_form(kind) else TEXT
