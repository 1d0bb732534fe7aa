"""Casts to a bare `NUMERIC`, which keeps every digit in Postgres and three places in DuckDB.

Drivers write such a cast by themselves, on a value and on a divisor. A value's is widened to hold
it. One beside a division is to `DOUBLE`, which the division would make of it anyway, unless
it is also a group's key, which must keep its digits.
So it is with a bare `FLOAT`, which has double precision in Postgres and single in DuckDB.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from decimal import Decimal
from typing import NamedTuple

from foresum.gateway.postgres import grouping, types
from foresum.gateway.postgres.untyped import word_at
from foresum.model.lexing import Token, spell
from foresum.model.parameters import Parameter, Typed

NAMES = "numeric", "decimal"
DIGITS, PLACES, MOST_DIGITS = 18, 3, 38
MEANS = {"avg", "mean", "stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop"}
"""Of exact numbers these are `numeric` in Postgres, and a `DOUBLE` in DuckDB."""
NUMBER = re.compile(r"-?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?", re.I | re.A)


class _Cast(NamedTuple):
    at: int
    """The place of its type."""
    operand: tuple[str, ...]
    divides: bool
    around: tuple[int, int]


class LongFraction(NamedTuple):
    at: int
    """The place of its type."""
    around: tuple[int, int]
    """The places just before its cast, and just after."""
    value: Decimal


def respelled(tokens: list[Token], params: Sequence[Parameter]) -> list[Token]:
    changed, casts = list(tokens), list(_casts(tokens))
    bare = [cast for cast in casts if _is_bare(tokens, cast.at)]
    doubled = {cast.at for cast in bare if cast.divides}
    keys = _matching(tokens, bare) if doubled else set()
    for cast in casts:
        is_float = word_at(tokens, cast.at) == "float" and word_at(tokens, cast.at + 1) != "("
        if cast.at in keys:  # by way of text, or a DOUBLE would gain digits
            link = "::" if tokens[cast.at - 1].text == "::" else ")::"
            exact = f"VARCHAR{link}DECIMAL({MOST_DIGITS}, {DIGITS}" + ")" * (link == "::")
            changed[cast.at] = tokens[cast.at]._replace(text=exact)
        elif is_float or cast.at in doubled:
            changed[cast.at] = tokens[cast.at]._replace(text="DOUBLE")
    for at in range(len(tokens)):
        if _is_cast(tokens, at) and (kind := _holding(_value(tokens, at, params))):
            changed[at + 2] = tokens[at + 2]._replace(text=kind)
    return changed


def undivided(tokens: list[Token], sign: str = "+") -> list[Token]:
    """With a sum for each `/ CAST(x AS NUMERIC)`, whose type is that of Postgres's quotient.

    So is a product's, which an interval allows too, but which may need too many digits.
    """
    changed = list(tokens)
    for cast in _casts(tokens):
        before = cast.around[0]
        is_divisor = _is_slash(tokens, before) and word_at(tokens, before + 1) == "cast"
        if is_divisor and word_at(tokens, cast.at) in NAMES:
            changed[before] = tokens[before]._replace(text=sign)
    return changed


def unaveraged(tokens: list[Token]) -> list[Token]:
    """With an extreme for each mean, so that it is exact just if its argument is."""
    return [
        token._replace(text="max")
        if word_at(tokens, at) in MEANS and word_at(tokens, at + 1) == "("
        else token
        for at, token in enumerate(tokens)
    ]


def long_fractions(tokens: list[Token], params: Sequence[Parameter]) -> list[LongFraction]:
    """The values whose bare casts become decimals of over 18 places."""
    found = []
    for cast in _casts(tokens):
        if _is_bare(tokens, cast.at) and not cast.divides:
            value = _value(tokens, cast.at - 2, params)
            numbers = list(_numbers(value))
            is_long = len(numbers) == 1 and -int(numbers[0].as_tuple().exponent) > DIGITS
            if is_long and _holding(value) != "DOUBLE":
                found.append(LongFraction(cast.at, cast.around, numbers[0]))
    return found


def _matching(tokens: list[Token], bare: list[_Cast]) -> set[int]:
    """A key's casts change together, where they would otherwise no longer match."""
    roles = grouping.roles(tokens)
    alike = defaultdict[tuple[int, tuple[str, ...]], list[_Cast]](list)
    for cast in bare:
        if role := roles.get(cast.at):
            alike[role.select, cast.operand].append(cast)
    found = set[int]()
    for casts in alike.values():
        uses = {(roles[cast.at].is_key, cast.divides) for cast in casts}
        if any(
            (True, divides) in uses and (False, not divides) in uses for divides in (True, False)
        ):
            found.update(cast.at for cast in casts)
    return found


def _casts(tokens: list[Token]) -> Iterator[_Cast]:
    opened: list[int] = []
    openers: dict[int, int] = {}
    for at, token in enumerate(tokens):
        word = word_at(tokens, at)
        if token.text in ("(", "["):
            opened.append(at)
        elif token.text in (")", "]") and opened:
            openers[at] = opened.pop()
        elif token.text == "::" and at:
            start = _start(tokens, at - 1, openers)
            yield _cast(tokens, tokens[start:at], at + 1, (start - 1, at + 2))
        elif word == "as" and opened and word_at(tokens, opened[-1] - 1) in ("cast", "try_cast"):
            start = opened[-1] + 1
            yield _cast(tokens, tokens[start:at], at + 1, (start - 3, at + 3))


def _cast(tokens: list[Token], operand: list[Token], at: int, around: tuple[int, int]) -> _Cast:
    is_last = word_at(tokens, around[1]) != "::"
    divides = is_last and any(_is_slash(tokens, place) for place in around)
    names = (  # `t.k` matches `k`
        token.name.lower()
        for place, token in enumerate(operand)
        if token.text not in ("(", ")", ".") and word_at(operand, place + 1) != "."
    )
    return _Cast(at, tuple(names), divides, around)


def _start(tokens: list[Token], at: int, openers: dict[int, int]) -> int:
    """Of the name, call or bracket that ends here."""
    if at in openers:
        at = openers[at]
        at -= at > 0 and tokens[at - 1].kind in ("word", "quoted") and not tokens[at].before
    is_part = word_at(tokens, at - 1) in (".", "::")
    return _start(tokens, at - 2, openers) if is_part and at > 1 else at


def turn_on_parameters(tokens: list[Token]) -> bool:
    return any(t.kind == "parameter" and _is_cast(tokens, at) for at, t in enumerate(tokens))


def _is_bare(tokens: list[Token], at: int) -> bool:
    return word_at(tokens, at) in NAMES and word_at(tokens, at + 1) != "("


def _is_cast(tokens: list[Token], at: int) -> bool:
    return _is_bare(tokens, at + 2) and word_at(tokens, at + 1) in ("::", "as")


def _is_slash(tokens: list[Token], at: int) -> bool:
    return [word_at(tokens, at + step) == "/" for step in (-1, 0, 1)] == [False, True, False]


def _value(tokens: list[Token], at: int, params: Sequence[Parameter]) -> Parameter:
    """That ends at this token, if it is all that is cast. A number may be several tokens."""
    cast, is_bracketed = word_at(tokens, at + 1), word_at(tokens, at) == ")"
    if is_bracketed:  # as JDBC writes ('0.5'::numeric) for a parameter
        at = max(at - (3 if _is_cast(tokens, at - 3) else 1), 0)
    starts = range(max(at - 5, 0), at + 1)
    start = next((n for n in starts if NUMBER.fullmatch(spell(tokens[n : at + 1]))), None)
    first, opening = at if start is None else start, ["cast", "("] * (cast == "as")
    opening += ["("] * is_bracketed
    if [word_at(tokens, n) for n in range(first - len(opening), first)] != opening:
        return None
    if (
        is_bracketed
        and first > 1
        and tokens[first - 2].kind == "word"
        and not tokens[first - 1].before
    ):
        return None  # the bracket is a function's
    if (token := tokens[at]).kind == "parameter":
        return params[number - 1] if 0 < (number := int(token.text[1:])) <= len(params) else None
    if start is not None:
        return spell(tokens[start : at + 1])
    return token.value if token.kind == "string" else None


def _numbers(value: object) -> Iterator[Decimal]:
    if isinstance(value, Typed):
        value = value.value
    with suppress(ValueError, ArithmeticError):
        if isinstance(value, str) and value.startswith("{"):
            value = types.text_array(types.TEXT, value)
        if isinstance(value, list):
            for item in value:
                yield from _numbers(item)
        elif (number := Decimal(str(value))).is_finite():
            yield number


def _holding(value: Parameter) -> str | None:
    """None if DuckDB's own type does. A product in 18 digits or fewer stays within 18."""
    numbers = list(_numbers(value))
    places = max([PLACES, *(-int(number.as_tuple().exponent) for number in numbers)])
    digits = places + max([1, *(number.adjusted() + 1 for number in numbers)])
    if digits > MOST_DIGITS:
        return "DOUBLE"
    if digits > DIGITS or places > PLACES:
        return f"DECIMAL({max(digits, DIGITS + 1)}, {places})"
    return None
