"""Values that drivers send as text of no stated type, in a parameter or written into the query.

Postgres reads each as the type that its place calls for. So does DuckDB, but it spells arrays and
bytes otherwise, takes no date with an offset, and rounds a fraction to fit an integer. Such a text
could still be meant as text, so it is read as something else only where text cannot stand.
"""

import re
from collections.abc import Awaitable, Callable, Mapping
from decimal import Decimal

from foresum.gateway.postgres import types
from foresum.gateway.postgres.messages import SqlError
from foresum.gateway.postgres.types import Argument, Untyped
from foresum.model.errors import QueryError
from foresum.model.lexing import Token, literal, spell
from foresum.model.parameters import Parameter, Typed

FRACTION = re.compile(r"\s*[+-]?(\d+\.\d*|\.\d+|\d+(?=e))(e[+-]?\d{1,3})?\s*", re.I | re.A)
BYTES = re.compile(r"\\x([0-9a-f]{2})*", re.I)
DAY = re.compile(r"(\d{4,}-\d\d-\d\d) ([+-]\d\d(:\d\d)*)", re.A)
TEXTS = {"text", "varchar", "char", "character", "bpchar", "string", "name", "json"}
SIGNS, SUBQUERIES, CASE = ("<", ">", ":", "!", "="), ("select", "with", "from"), ("case", "end")
EQUALITY = {"=", "<>", "!=", "==", "is distinct from", "is not distinct from"}

Compile = Callable[[list[Token], list[Parameter]], Awaitable[object]]


async def settled(
    tokens: list[Token], arguments: list[Argument], compile: Compile
) -> list[Parameter]:
    """`compile` raises `QueryError` for a query whose types do not fit."""
    params = [each.text if isinstance(each, Untyped) else each for each in arguments]
    doubtful: dict[int, Parameter] = {}
    for number, each in enumerate(arguments):
        if not isinstance(each, Untyped):
            continue
        places, other = _places_of(tokens, number), _other_reading(each.text)
        if each.text.startswith("{") and any(_takes_array(tokens, at) for at in places):
            params[number] = list(_items(each.text))
        elif other is not None and any(_cast_of(tokens, at) not in ("", *TEXTS) for at in places):
            params[number] = other
        elif other is not None:
            doubtful[number] = other

    async def fits(query: list[Token], changes: Mapping[int, Parameter]) -> bool:
        try:
            await compile(query, [changes.get(n, param) for n, param in enumerate(params)])
        except QueryError:
            return False
        return True

    async def reading(number: int, text: str) -> Parameter:
        """The others in doubt are null meanwhile or, where a null will not do, not text."""
        query = _strict(tokens, _places_of(tokens, number))
        for others in (dict.fromkeys(doubtful), doubtful):
            if await fits(query, others | {number: Typed("VARCHAR", text)}):
                return text
            if await fits(query, others | {number: doubtful[number]}):
                return doubtful[number]
        await compile(tokens, params)  # the query may be at fault
        raise SqlError("42P18", f"the type of parameter ${number + 1} is not clear: cast it")

    readings = {number: await reading(number, str(params[number])) for number in doubtful}
    return [readings.get(number, param) for number, param in enumerate(params)]


def _places_of(tokens: list[Token], number: int) -> list[int]:
    return [at for at, token in enumerate(tokens) if token[:2] == ("parameter", f"${number + 1}")]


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
    return f"{day[1]} 00:00:00{day[2]}" if (day := DAY.fullmatch(text)) else None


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
    if _word(tokens, at - 1) == "in":
        return _word(tokens, _opener(tokens, at) - 1) != "position"
    return is_quantified and _word(tokens, at - 1) == "("


def _opener(tokens: list[Token], at: int, pair: tuple[str, str] = ("(", ")")) -> int:
    """The place of the bracket that encloses that token, or -1."""
    depth = 0
    while (at := at - 1) >= 0:
        depth += (_word(tokens, at) == pair[1]) - (_word(tokens, at) == pair[0])
        if depth < 0:
            break
    return at


def _strict(tokens: list[Token], places: list[int]) -> list[Token]:
    """With an ordering for each test of those tokens' equality, which would take any types."""
    changed = list(tokens)

    def put(start: int, text: str, size: int = 1) -> None:
        changed[start : start + size] = [
            Token("sign", text, " "),
            *[Token("sign", "")] * (size - 1),
        ]

    def word(at: int) -> str:
        return _word(tokens, at)

    for at in places:
        before, after = at - 1, at + 1
        while (word(before), word(after)) == ("(", ")") and word(before - 1) != "in":
            before, after = before - 1, after + 1
        for size in (4, 3, 2, 1):
            sides = (start for start in (before + 1 - size, after) if word(start - 1) not in SIGNS)
            for start in sides:
                words = list(map(word, range(start, start + size)))
                if all(words) and {"".join(words), " ".join(words)} & EQUALITY:
                    put(start, "<", size)
        is_item = word(before) in ("(", ",") and word(after) in (")", ",")
        call = _opener(tokens, before + 1) - 1 if is_item else after + (word(after) == "not")
        if word(call) == "nullif":
            put(call, "greatest")
        elif (word(call), word(call + 1)) == ("in", "(") and word(call + 2) not in SUBQUERIES:
            put(call, "BETWEEN NULL AND greatest")
        if "when" in (word(before), word(after)) and (case := _opener(tokens, at, CASE)) >= 0:
            whens = [n for n in range(case, len(tokens)) if word(n) == "when"]
            own = [n for n in whens if _opener(tokens, n, CASE) == case]
            if own[0] > case + 1 and (word(after) == "then" or before == case):
                put(case, "CASE WHEN (")
                put(own[0], ") <")
                for later in own[1:]:
                    put(later, f"WHEN ({spell(tokens[case + 1 : own[0]])}) <")
    return changed
