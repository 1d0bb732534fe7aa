"""The types that a client is told for the parameters that it left open.

Drivers such as asyncpg send values in the binary form of those types. One that is sent as text is
read by `untyped`, whatever was told. So a type is told only where the query's columns cannot turn
on it, and where all the parameter's places agree. Any other is told as text.

DuckDB's binder gives up on all parameters if one is unclear. But it names the type of whatever a
struct cannot be compared with, so a query is compiled with a struct in the parameter's place.
"""

import re
from collections import defaultdict
from collections.abc import Awaitable, Callable

from foresum.gateway.postgres import types
from foresum.gateway.postgres.types import INT2, INT4, INT8, NUMERIC, TEXT, PgType
from foresum.gateway.postgres.untyped import (
    SUBQUERIES,
    cast_of,
    strict,
    takes_array,
    word_at,
)
from foresum.model.errors import QueryError
from foresum.model.lexing import Token

MOST_PROBES = 32
PROBE = "STRUCT(probe BOOLEAN)"
MISMATCH = re.compile(
    rf"Binder Error: Cannot (?:compare|mix) values of type "
    rf"(?:{re.escape(PROBE)} and (?:type )?(.+?)|(.+?) and (?:type )?{re.escape(PROBE)})"
    r"(?: in (?:BETWEEN|IN/ANY/ALL) clause)? - an explicit cast"
)
COMPARING = {"<", ">", "=", "between", "and", "in", "not", "is", "from", "!"}
COUNTING = {"limit", "offset", "first", "next"}
EXACT = {INT2, INT4, INT8, NUMERIC}
NAMED = {each.name: each for each in types.TYPES} | {
    "int": INT4,
    "integer_literal": INT4,
    "real": types.FLOAT4,
    "decimal": NUMERIC,
    "datetime": types.TIMESTAMP,
}

Compile = Callable[[list[Token]], Awaitable[object]]


async def inferred(tokens: list[Token], oids: list[int], compile: Compile) -> list[int]:
    """The type of each parameter. `compile` raises `QueryError` if a query's types do not fit."""
    probed: dict[int, PgType] = {}
    places, brackets = defaultdict[str, list[tuple[int, int]]](list), [-1]
    for at, token in enumerate(tokens):
        if token.text == "(":
            brackets.append(at)
        elif token.text == ")" and brackets[1:]:
            brackets.pop()
        elif token.kind == "parameter" and not _is_null_test(tokens, at):
            places[token.text].append((at, brackets[-1]))

    async def kind_at(at: int, bracket: int) -> PgType:
        if cast_of(tokens, at):
            return _cast_to(tokens, at)
        before, after = word_at(tokens, at - 1), word_at(tokens, at + 1)
        if before in COUNTING and after not in ("%", "percent"):
            return INT8
        if before in ("(", ",") and after in (")", ","):
            before = word_at(tokens, bracket - 1)
            if before == "in" and word_at(tokens, bracket + 1) not in SUBQUERIES:
                return await compared(bracket, _probing_list)
        return await compared(at, _probing) if {before, after} & COMPARING else TEXT

    async def compared(at: int, probing: Callable[[list[Token], int], list[Token]]) -> PgType:
        if at not in probed and len(probed) < MOST_PROBES:
            probed[at] = await _other_side(probing(tokens, at), compile)
        return probed.get(at, TEXT)

    async def oid_of(number: int) -> int:
        kinds = {await kind_at(*place) for place in places[f"${number + 1}"]}
        return (kinds.pop() if len(kinds) == 1 else NUMERIC if set() < kinds <= EXACT else TEXT).oid

    return [await oid_of(n) if oid in types.UNKNOWN else oid for n, oid in enumerate(oids)]


async def _other_side(probe: list[Token], compile: Compile) -> PgType:
    """Beside an integer it is `numeric`, or asyncpg would cut 5.5 to 5."""
    if not (other := await _compared_type(probe, compile)):
        return TEXT
    return NUMERIC if (kind := _named(other)) in EXACT else kind


async def _compared_type(probe: list[Token], compile: Compile) -> str:
    """Of what the `PROBE` in this query is compared with. Empty if that is not told."""
    try:
        await compile(probe)
    except QueryError as error:
        if found := MISMATCH.match(str(error)):
            return found[1] or found[2]
    return ""


def _probing(tokens: list[Token], at: int) -> list[Token]:
    probe = Token("sign", "struct_pack(probe :=", " "), tokens[at], Token("sign", " IS NULL)")
    tokens = strict(tokens, [at])
    return [*tokens[:at], *probe, *tokens[at + 1 :]]


def _probing_list(tokens: list[Token], start: int) -> list[Token]:
    """In place of the whole list after an IN."""
    end, depth = start, 1
    while depth and (end := end + 1) < len(tokens):
        depth += (word_at(tokens, end) == "(") - (word_at(tokens, end) == ")")
    head, tail = "BETWEEN NULL AND struct_pack(probe := row", " IS NULL)"
    probe = Token("sign", head, " "), *tokens[start : end + 1], Token("sign", tail)
    return [*tokens[: start - 1], *probe, *tokens[end + 1 :]]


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
