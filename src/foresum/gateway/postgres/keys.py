"""A group's key that is cast to a bare `NUMERIC` and also divided, in a type that holds it.

Its casts must be alike to match, and no one type of DuckDB's holds both a 19-digit id and 1e-20.
So the binder is asked what is cast. Where it does not tell, `numerics` gives the key 18 places.
"""

import re
from collections.abc import Sequence

from foresum.gateway.postgres import grouping, inferring, numerics
from foresum.gateway.postgres.numerics import DIGITS, MOST_DIGITS, Cast
from foresum.gateway.postgres.untyped import word_at
from foresum.model.lexing import Token, spell, statements
from foresum.model.types import FLOATS, INTEGERS
from foresum.sql.functions import SCALARS

DECIMAL = re.compile(r"DECIMAL\((\d+), ?(\d+)\)")
WIDE = f"DECIMAL({MOST_DIGITS}, {DIGITS})"
FACTORS_PLACES = 9
"""With more, a product of two leaves under 20 digits before the point."""
ARITHMETIC = {"+", "-", "*", "%", "::"}
CALLS = SCALARS | {"cast", "try_cast", "coalesce"}


async def typed(tokens: list[Token], compile: inferring.Compile) -> list[Token]:
    chains, left = dict[Cast, list[str]](), inferring.MOST_PROBES
    for casts in numerics.divided_keys(tokens):
        is_value = tokens[casts[0].at - 2].kind in ("parameter", "string")  # its digits are known
        if not is_value and (left := left - len(casts)) >= 0:
            probes = (_probing(tokens, cast, casts) for cast in casts)
            kinds = [await inferring.compared_type(probe, compile) for probe in probes]
            chains |= _chains(tokens, casts, kinds)
    changed = list(tokens)
    for cast in sorted(chains, reverse=True):
        first, *rest = chains[cast]
        changed[cast.at] = tokens[cast.at]._replace(text=first)
        for kind in reversed(rest):
            (changed[cast.around[1] : cast.around[1]],) = statements(f"::{kind}")
    return changed


def _probing(tokens: list[Token], probed: Cast, casts: list[Cast]) -> list[Token]:
    """With its operand compared to a struct. The others are null, as they would match no key."""
    changed = list(tokens)
    (head,), (tail,) = statements(" CAST(("), statements(f") < NULL::{inferring.PROBE} AS INT)")
    (null,) = statements(" CAST(NULL AS INT)")
    for cast in reversed(casts):
        probe = [*head, *_operand(tokens, cast), *tail]
        changed[cast.around[0] + 1 : cast.around[1]] = probe if cast == probed else null
    return changed


def _operand(tokens: list[Token], cast: Cast) -> list[Token]:
    is_call = tokens[cast.at - 1].text != "::"
    return tokens[cast.around[0] + 1 + 2 * is_call : cast.at - 1]


def _chains(tokens: list[Token], casts: list[Cast], kinds: list[str]) -> dict[Cast, list[str]]:
    """The types that each is cast to in turn. Only those that are no key may add to the first.

    A group may not read a bare operand, so such a cast is known only by its key.
    """
    roles, chains = grouping.roles(tokens), dict[Cast, list[str]]()
    keys = {cast: kind for cast, kind in zip(casts, kinds, strict=True) if roles[cast.at].is_key}
    common = next(iter(keys.values())) if len(set(keys.values())) == 1 else ""
    spelt = {spell(_operand(tokens, key)): kind for key, kind in keys.items()}
    is_key_a_product = any(_is_factor(tokens, key, casts) for key in keys)
    for cast, kind in zip(casts, kinds, strict=True):
        kind = kind or common or spelt.get(spell(_operand(tokens, cast)), "")
        if not (chain := _holding(kind)):
            return {}
        is_factor, decimal = _is_factor(tokens, cast, casts), DECIMAL.fullmatch(chain[0])
        if kind in FLOATS and _is_computed(tokens, cast) and not (cast.divides or is_factor):
            if cast in keys:
                return {}
            chain += "VARCHAR", WIDE  # 0.29 * 100 is 29
        elif decimal and int(decimal[2]) > FACTORS_PLACES and is_factor and not is_key_a_product:
            chain.append("DOUBLE")
        chains[cast] = chain
    return chains


def _holding(kind: str) -> list[str]:
    """A decimal has over 18 digits, or a product could not. It leaves room for what it meets, as
    DuckDB drops places where two types together would pass 38 digits."""
    if kind in FLOATS:
        return ["DOUBLE"] if kind == "DOUBLE" else ["VARCHAR", "DOUBLE"]
    if decimal := DECIMAL.fullmatch(kind):
        digits, places = int(decimal[1]), int(decimal[2])
    elif kind in INTEGERS or kind == "BOOLEAN":
        digits, places = MOST_DIGITS if kind.endswith("HUGEINT") else 20, 0
    else:
        return [WIDE] if kind == "VARCHAR" else []
    if digits - places > MOST_DIGITS - FACTORS_PLACES:
        digits, places = MOST_DIGITS, FACTORS_PLACES
    return [f"DECIMAL({max(digits, DIGITS + 1)}, {places})"]


def _is_factor(tokens: list[Token], cast: Cast, casts: Sequence[Cast]) -> bool:
    signs = {at for at in cast.around if word_at(tokens, at) == "*"}
    return any(other != cast and not signs.isdisjoint(other.around) for other in casts)


def _is_computed(tokens: list[Token], cast: Cast) -> bool:
    """Whether it is more than shown, compared or sorted."""
    before, after = cast.around
    while word_at(tokens, before) == "(":
        if word_at(tokens, before - 1) in CALLS:
            return True
        if word_at(tokens, after) != ")":
            break
        before, after = before - 1, after + 1
    return not ARITHMETIC.isdisjoint(word_at(tokens, at) for at in (before, after))
