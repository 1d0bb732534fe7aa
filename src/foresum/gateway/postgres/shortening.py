"""A long fraction that is cast to `NUMERIC` and compared, with only the places that decide that.

DuckDB compares in one decimal of 38 digits, so 28 places leave no room for a large number. But an
integer or a decimal cannot tell apart two fractions that lie between the same two of its values.
"""

import math
import re
from collections import Counter
from collections.abc import Sequence
from decimal import Decimal
from fractions import Fraction

from foresum.gateway.postgres import grouping, inferring, numerics
from foresum.gateway.postgres.untyped import word_at
from foresum.model.lexing import Token
from foresum.model.parameters import Parameter
from foresum.model.types import INTEGERS

LEAST_PLACES = 12
COMPARISON = re.compile(r"[<>=]|[<>=!]=|<>")
SCALE = re.compile(r"DECIMAL\(\d+, ?(\d+)\)")


async def shortened(
    tokens: list[Token], params: Sequence[Parameter], compile: inferring.Compile
) -> list[Token]:
    found, tokens = numerics.long_fractions(tokens, params), list(tokens)
    if not found or any(token.name == "columns" for token in tokens):  # which has many types
        return tokens
    roles, counts = grouping.roles(tokens), Counter(each.value for each in found)
    keys = {each.value for each in found if (role := roles.get(each.at)) and role.is_key}
    for at, around, value in found[: inferring.MOST_PROBES]:
        must_match = value in keys and counts[value] > 1
        if must_match or not _is_compared(tokens, *around):
            continue
        probe = [*tokens[:at], tokens[at]._replace(text=inferring.PROBE), *tokens[at + 1 :]]
        other = await inferring.compared_type(probe, compile)
        if (decimal := SCALE.fullmatch(other)) or other in INTEGERS:
            places = _deciding(value, int(decimal[1]) if decimal else 0)
            if places < -int(value.as_tuple().exponent):
                kind = f"DECIMAL({numerics.MOST_DIGITS}, {places})"
                tokens[at] = tokens[at]._replace(text=kind)
    return tokens


def _is_compared(tokens: list[Token], before: int, after: int) -> bool:
    """Whether what lies between these places is all of one side, and is used for nothing else."""
    while (word_at(tokens, before), word_at(tokens, after)) == ("(", ")"):
        before, after = before - 1, after + 1
    if word_at(tokens, after) in ("between", "in", "not", "::", "["):
        return False
    signs = _signs(tokens, before, -1), _signs(tokens, after, 1)
    return word_at(tokens, before) in ("between", "and") or any(map(COMPARISON.fullmatch, signs))


def _signs(tokens: list[Token], at: int, step: int) -> str:
    """The operator that ends or begins here."""
    signs = []
    while word_at(tokens, at) in ("<", ">", "=", "!", ":", "-"):
        signs.append(tokens[at].text)
        at += step
    return "".join(signs[::step]).removesuffix("-")


def _deciding(value: Decimal, scale: int) -> int:
    """Enough places that rounding, either way, takes it to no other value that has this scale."""
    places = max(scale + 1, LEAST_PLACES)
    while (units := Fraction(value) * 10**places).denominator > 1:
        step = 10 ** (places - scale)
        if math.floor(units) % step and math.ceil(units) % step:
            break
        places += 1
    return places
