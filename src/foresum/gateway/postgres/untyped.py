"""Values that drivers send as text of no stated type, in a parameter or written into the query.

Postgres reads each as the type that its place calls for. So does DuckDB, but it spells arrays and
bytes otherwise, takes no date with an offset, and rounds a fraction to fit an integer. Such a text
could still be meant as text, so it is read as something else only where text cannot stand.
"""

import re
from collections.abc import Awaitable, Callable
from decimal import Decimal

from foresum.gateway.postgres import types
from foresum.gateway.postgres.messages import SqlError
from foresum.gateway.postgres.types import Argument, Untyped
from foresum.model.errors import QueryError
from foresum.model.lexing import Token, literal
from foresum.model.parameters import Parameter, Typed

FRACTION = re.compile(r"\s*[+-]?(\d+\.\d*|\.\d+|\d+(?=e))(e[+-]?\d{1,3})?\s*", re.I | re.A)
BYTES = re.compile(r"\\x([0-9a-f]{2})*", re.I)
DAY = re.compile(r"(\d{4,}-\d\d-\d\d) [+-]\d\d(:\d\d)*", re.A)
TEXTS = {"text", "varchar", "char", "character", "bpchar", "string", "name", "json"}
EQUALITY = {"=", "<>", "!=", "==", "is distinct from", "is not distinct from"}

Compile = Callable[[list[Token], list[Parameter]], Awaitable[object]]


async def settled(
    tokens: list[Token], arguments: list[Argument], compile: Compile
) -> list[Parameter]:
    """`compile` raises `QueryError` for a query whose types do not fit."""
    params = [each.text if isinstance(each, Untyped) else each for each in arguments]
    blank = [None if isinstance(each, Untyped) else each for each in arguments]

    async def fits(number: int, value: Parameter, places: list[int]) -> bool:
        try:
            await compile(_strict(tokens, places), [*blank[:number], value, *blank[number + 1 :]])
        except QueryError:
            return False
        return True

    for number, each in enumerate(arguments):
        if not isinstance(each, Untyped):
            continue
        mark = Token("parameter", f"${number + 1}")
        places = [at for at, token in enumerate(tokens) if token[:2] == mark[:2]]
        if each.text.startswith("{") and any(_takes_array(tokens, at) for at in places):
            params[number] = list(_items(each.text))
        elif (other := _other_reading(each.text)) is not None and (
            any(_cast_of(tokens, at) not in ("", *TEXTS) for at in places)
            or (
                not await fits(number, Typed("VARCHAR", each.text), places)
                and await fits(number, other, [])
            )
        ):
            params[number] = other
    return params


def respelled(tokens: list[Token]) -> list[Token]:
    """Literals of arrays and bytes, as a driver writes them that binds parameters itself."""
    tokens = list(tokens)
    for at, token in enumerate(tokens):
        if token.kind != "string" or token.text[0] == "$":
            continue
        text = token.value if token.text[0] == "'" else token.text[2:-1].replace("''", "'")
        if token.text[0] != "'":  # drivers double the backslashes, and use no other escape
            if "\\" in text.replace("\\\\", ""):
                continue
            text = text.replace("\\\\", "\\")
        is_bytes = _cast_of(tokens, at) == "bytea"
        if text.startswith("{") and _takes_array(tokens, at):
            items = ("NULL" if i is None else _literal(i, is_bytes) for i in _items(text))
            tokens[at] = token._replace(text=f"[{', '.join(items)}]")
        elif is_bytes:
            tokens[at] = token._replace(text=_literal(text, is_bytes))
    return tokens


def _literal(text: str, is_bytes: bool) -> str:
    is_hex = is_bytes and BYTES.fullmatch(text)
    return literal(re.sub("(..)", r"\\x\1", text[2:]) if is_hex else text)


def _items(text: str) -> list[str | None]:
    try:
        return types.text_array(types.TEXT, text)
    except ValueError as error:
        raise SqlError("22P02", f"a value is not valid for an array: {error}") from error


def _other_reading(text: str) -> Parameter:
    if FRACTION.fullmatch(text):
        return types.as_parameter(Decimal(text))
    if BYTES.fullmatch(text):
        return types.as_parameter(types.from_text(types.BYTEA, text))
    return day[1] if (day := DAY.fullmatch(text)) else None


def _word(tokens: list[Token], at: int) -> str:
    return tokens[at].name if 0 <= at < len(tokens) and tokens[at].kind != "quoted" else ""


def _cast_of(tokens: list[Token], at: int) -> str:
    """The first word of the type that this token is cast to, if it is."""
    before = _word(tokens, at - 2), _word(tokens, at - 1)
    is_call = before in (("cast", "("), ("try_cast", "("))
    is_cast = _word(tokens, at + 1) == ("as" if is_call and _word(tokens, at + 1) != "::" else "::")
    return tokens[at + 2].name.lower() if is_cast and at + 2 < len(tokens) else ""


def _takes_array(tokens: list[Token], at: int) -> bool:
    if _cast_of(tokens, at):
        after = " ".join(_word(tokens, place) for place in range(at + 3, at + 14))
        more = r"((varying|precision|with|without|time|zone|\( [\d ,]+\)) )*"
        return bool(re.match(more + r"\[ \]", after))
    is_quantified = _word(tokens, at - 2) in ("any", "all", "some", "unnest")
    return _word(tokens, at - 1) == "in" or (is_quantified and _word(tokens, at - 1) == "(")


def _strict(tokens: list[Token], places: list[int]) -> list[Token]:
    """With an ordering for each test of those tokens' equality, which would take any types."""
    tokens = list(tokens)

    def put(start: int, end: int, text: str) -> None:
        tokens[start:end] = [Token("sign", text, " "), *[Token("sign", "")] * (end - start - 1)]

    for at in places:
        for size in (4, 3, 2, 1):
            for start in (at - size, at + 1):
                words = [_word(tokens, place) for place in range(start, start + size)]
                is_part = _word(tokens, start - 1) in ("<", ">", ":") or "" in words
                if not is_part and {"".join(words), " ".join(words)} & EQUALITY:
                    put(start, start + size, "<")
        opener, depth = at, 0
        while opener >= 0 and depth >= 0:
            depth += (tokens[opener].text == ")") - (tokens[opener].text == "(")
            opener -= 1
        is_item = _word(tokens, at - 1) in ("(", ",") and _word(tokens, at + 1) in (")", ",")
        if is_item and _word(tokens, opener) == "nullif":
            put(opener, opener + 1, "greatest")
        elif is_item and _word(tokens, opener) == "in":
            put(opener - (_word(tokens, opener - 1) == "not"), opener + 1, "< greatest")
    return tokens
