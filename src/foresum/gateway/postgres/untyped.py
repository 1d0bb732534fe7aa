"""Values that drivers send as text of no stated type, in a parameter or written into the query.

Postgres reads each as the type that its place calls for. So does DuckDB, but it spells arrays and
bytes otherwise, takes no date with an offset, and rounds a fraction to fit an integer. Such a text
could still be meant as text, so it is read as something else only where text cannot stand.
"""

import re
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import suppress
from decimal import Decimal

from foresum.gateway.postgres import types
from foresum.gateway.postgres.aside import aside
from foresum.gateway.postgres.messages import SqlError
from foresum.gateway.postgres.types import Argument, Untyped
from foresum.model.errors import QueryError
from foresum.model.sql.lexing import Token, literal
from foresum.model.sql.parameters import Parameter, Typed, as_inferred

FRACTION = re.compile(r"\s*[+-]?(\d+\.\d*|\.\d+|\d+(?=e))(e[+-]?\d{1,3})?\s*", re.I | re.A)
BYTES = re.compile(r"\\x([0-9a-f]{2})*", re.I)
ESCAPING = re.compile(r"[eE]'((?:[^'\\]|\\.|'')*+)'", re.S)
ESCAPE = re.compile(
    rb"(?P<points>(\\u[0-9a-fA-F]{0,4}|\\U[0-9a-fA-F]{0,8})+)"
    rb"|(?P<byte>\\([bfnrt]|[0-7]{1,3}))|\\x(?P<hex>[0-9a-fA-F]{1,2})|\\.|''",
    re.S,
)
TEXTS = {"text", "varchar", "char", "character", "bpchar", "string", "name", "json"}
BESIDE_TEXT = {"VARCHAR", "ENUM", "STRUCT", "MAP", "NULL", ""}
"""Text stays text where it is compared with one of these types."""
DATE, TIME, OFFSET = r"\d{4,}-\d\d-\d\d", r"\d\d:\d\d(:\d\d(\.\d+)?)?", r"(Z|[+-]\d\d(:?\d\d)*)"
ITEMS = {
    "BIGINT": r"[+-]?\d{1,18}",
    "NUMERIC": rf"[+-]?\d+|{FRACTION.pattern}",
    "BOOLEAN": "t|f|true|false",
    "DATE": DATE,
    "TIME": TIME,
    "TIMESTAMP": f"{DATE}([ T]{TIME})?",
    "TIMESTAMPTZ": f"{DATE}([ T]{TIME})? ?{OFFSET}?",
    "BLOB": BYTES.pattern,
    "UUID": "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}",
}
"""The first of these that all an array's items are written as is its type, where text is not."""
PARTS = {"DATE": DATE, "TIMESTAMP": ITEMS["TIMESTAMP"], "TIME": TIME}

Compared = Mapping[str, list[str]]
"""As `Translation.compared`."""


async def settled(
    tokens: list[Token],
    arguments: list[Argument],
    compile: Callable[[list[Parameter]], Awaitable[object]],
    compare: Callable[[list[Parameter]], Awaitable[Compared]],
) -> list[Parameter]:
    """Both calls raise `QueryError` for values whose types do not fit the query."""
    every = await aside(len(tokens) if arguments else 0, _all_readings, tokens, arguments)
    params = [each[0] for each in every]
    readings = {number: each for number, each in enumerate(every) if each[1:]}

    def trials(changes: Mapping[int, Parameter]) -> Iterator[list[Parameter]]:
        """The others in doubt are null meanwhile or, where a null will not do, not text."""
        for others in (dict.fromkeys(readings), {n: each[-1] for n, each in readings.items()}):
            yield [{**others, **changes}.get(n, param) for n, param in enumerate(params)]

    async def fits(number: int, value: Parameter) -> bool:
        for trial in trials({number: value}):
            with suppress(QueryError):
                await compile(trial)
                return True
        return False

    compared: Compared = {}
    for trial in trials({}) if readings else ():
        with suppress(QueryError):
            compared = await compare(trial)
            break

    async def reading(number: int) -> Parameter:
        """An equality would take any two types, so it counts by the other side's."""
        kinds = set(compared.get(str(number + 1), ()))
        if (array := _as_array_of(arguments[number], kinds)) or "FLOAT" in kinds:
            return array or params[number]  # a decimal would widen a `real`
        written, *rest = readings[number]
        written = Typed("VARCHAR", written) if isinstance(written, str) else written
        may_be_text = BESIDE_TEXT.issuperset(compared.get(str(number + 1), ()))
        if may_be_text and await fits(number, written):
            return params[number]
        for other in rest:
            # A date with an offset is still text, which a function may not take.
            for form in (other, *[Typed("TIMESTAMPTZ", str(other))] * isinstance(other, str)):
                if await fits(number, form):
                    return other
        await compile(params)  # the query may be at fault
        if isinstance(rest[0], list):  # a literal of a struct or a map is written in braces too
            return params[number]
        raise _unclear(number)

    return [await reading(n) if n in readings else param for n, param in enumerate(params)]


def _all_readings(tokens: list[Token], arguments: list[Argument]) -> list[list[Parameter]]:
    places = defaultdict[str, list[int]](list)
    for at, token in enumerate(tokens if arguments else ()):
        if token.kind == "parameter":
            places[token.text].append(at)
    return [
        _readings(tokens, places[f"${n + 1}"], n, each.text)
        if isinstance(each, Untyped)
        else [each]
        for n, each in enumerate(arguments)
    ]


def _readings(tokens: list[Token], places: list[int], number: int, text: str) -> list[Parameter]:
    """What that parameter may be. The first that fits is meant."""
    casts = {cast_of(tokens, at) for at in places}
    if text.startswith("{") and any(takes_array(tokens, at) for at in places):
        if casts == {""}:
            return _as_lists(_items(text))
        kinds = {_item_type(tokens, at) for at in places}
        return [[_item(x, *kinds) if x and len(kinds) == 1 else x for x in _items(text)]]
    if "" in casts and _is_array(text):
        if any(_takes_either(tokens, at) for at in places):
            raise _unclear(number)
        return [text, *_as_lists(_items(text))]
    if (other := _other_reading(text)) is None:
        return [text]
    return [other] if casts - {"", *TEXTS} else [text, other]


def _unclear(number: int) -> SqlError:
    return SqlError("42P18", f"the type of parameter ${number + 1} is not clear: cast it")


def respelled(tokens: list[Token]) -> list[Token]:
    """Literals of arrays and bytes, as a driver writes them that binds parameters itself."""
    tokens = list(tokens)
    for at, token in enumerate(tokens):
        if token.kind != "string" or token.text[0] == "$":
            continue
        text = token.value
        if token.text[0] != "'":
            if not (found := ESCAPING.fullmatch(token.text)):
                continue
            tokens[at] = token._replace(text=f" {literal(text := _unescaped(found[1]))}")
        is_bytes = "bytea" in (cast_of(tokens, at), word_at(tokens, at - 1))
        if text.startswith("{") and takes_array(tokens, at):
            items = ("NULL" if i is None else _literal(i, is_bytes) for i in _items(text))
            tokens[at] = token._replace(text=f"[{', '.join(items)}]")
        elif is_bytes:
            tokens[at] = token._replace(text=_literal(text, is_bytes))
    return tokens


def _unescaped(text: str) -> str:
    """Of an E'...' string. DuckDB takes some of its escapes for plain letters."""

    def meant(found: re.Match[bytes]) -> bytes:
        if found["points"]:
            halves = found[0].decode("unicode_escape").encode("utf-16", "surrogatepass")
            return halves.decode("utf-16").encode()
        if found["hex"]:
            return bytes([int(found["hex"], 16)])
        return (
            found[0].decode("unicode_escape").encode("latin-1") if found["byte"] else found[0][1:]
        )

    try:
        return ESCAPE.sub(meant, text.encode()).decode()
    except UnicodeError as error:
        raise SqlError("22021", "the escapes in a string do not spell valid text") from error


def _literal(text: str, is_bytes: bool) -> str:
    is_hex = is_bytes and BYTES.fullmatch(text)
    return literal(re.sub("(..)", r"\\x\1", text[2:]) if is_hex else text)


def _items(text: str) -> list[str | None]:
    try:
        return types.text_array(types.TEXT, text)
    except ValueError as error:
        raise SqlError("22P02", f"a value is not valid for an array: {error}") from error


def _is_array(text: str) -> bool:
    with suppress(ValueError):
        types.text_array(types.TEXT, text)
        return text.startswith("{")
    return False


def _as_lists(items: list[str | None]) -> list[Parameter]:
    """Of texts and, if they all look like another type, of that."""
    present = [item for item in items if item is not None]
    for kind, form in ITEMS.items() if present else ():
        if all(re.fullmatch(form, item, re.I | re.A) for item in present):
            if kind == "NUMERIC":
                return [list(items), types.as_parameter([x and Decimal(x) for x in items])]
            return [list(items), [x and Typed(kind, _item(x, kind)) for x in items]]
    return [list(items)]


def _as_array_of(given: Argument, compared: set[str]) -> Parameter:
    """Exact numbers go by their spelling, so that none is rounded to fit."""
    if not (isinstance(given, Untyped) and len(compared) == 1 and _is_array(given.text)):
        return None
    items, (array,) = _items(given.text), compared
    if (kind := array.removesuffix("[]")) == array:
        return None
    if kind in ("FLOAT", "DOUBLE", "BLOB", *PARTS, "TIMESTAMP WITH TIME ZONE"):
        return [x and Typed(kind, _item(x, kind)) for x in items]
    is_exact = re.fullmatch(r"DECIMAL\(.*\)|U?[A-Z]*INT(EGER)?", kind)
    return _as_lists(items)[-1] if is_exact else None


def _item(text: str, kind: str) -> str:
    """As DuckDB is to cast it. Postgres passes over what a time has besides that type's parts."""
    if kind == "BLOB" and BYTES.fullmatch(text):
        return re.sub("(..)", r"\\x\1", text[2:])
    found = kind in PARTS and re.fullmatch(rf"({PARTS[kind]})([ T]{TIME})? ?{OFFSET}?", text)
    return found[1] if found else text


def _item_type(tokens: list[Token], at: int) -> str:
    """Of the array that this token is cast to, where `_item` needs it."""
    after = " ".join(word_at(tokens, place) for place in range(at + 3, at + 9))
    kind = cast_of(tokens, at).upper().replace("BYTEA", "BLOB")
    return "" if re.match(r"(\( \d \) )?with ", after) else kind


def _other_reading(text: str) -> Parameter:
    if FRACTION.fullmatch(text):
        return as_inferred(types.as_parameter(Decimal(text)))
    if BYTES.fullmatch(text):
        return types.as_parameter(types.from_text(types.BYTEA, text))
    return types.midnight(text)


def word_at(tokens: list[Token], at: int) -> str:
    return tokens[at].name if 0 <= at < len(tokens) and tokens[at].kind != "quoted" else ""


def cast_of(tokens: list[Token], at: int) -> str:
    """The first word of the type that this token is cast to, if it is."""
    before = word_at(tokens, at - 2), word_at(tokens, at - 1)
    is_call = before in (("cast", "("), ("try_cast", "("))
    is_cast = word_at(tokens, at + 1) == (
        "as" if is_call and word_at(tokens, at + 1) != "::" else "::"
    )
    return tokens[at + 2].name.lower() if is_cast and at + 2 < len(tokens) else ""


def takes_array(tokens: list[Token], at: int) -> bool:
    if cast_of(tokens, at):
        after = " ".join(word_at(tokens, place) for place in range(at + 3, at + 14))
        more = r"((varying|precision|with|without|time|zone|\( [\d ,]+\)) )*"
        return bool(re.match(more + r"\[ \]", after))
    is_quantified = word_at(tokens, at - 2) in ("any", "all", "some", "unnest")
    if word_at(tokens, at - 1) == "in":
        return word_at(tokens, _opener(tokens, at) - 1) != "position"
    return is_quantified and word_at(tokens, at - 1) == "("


def _takes_either(tokens: list[Token], at: int) -> bool:
    """Whether DuckDB gives text another meaning there than a list, and Postgres gives it none."""
    before, after = word_at(tokens, at - 1), word_at(tokens, at + 1)
    if before == "(" and word_at(tokens, at - 2) in ("contains", "len"):
        return after in (",", ")")
    return after == "[" or (before, after, word_at(tokens, at + 2)) == ("(", ")", "[")


def _opener(tokens: list[Token], at: int) -> int:
    """The place of the bracket that encloses that token, or -1."""
    depth = 0
    while (at := at - 1) >= 0:
        depth += (word_at(tokens, at) == ")") - (word_at(tokens, at) == "(")
        if depth < 0:
            break
    return at
