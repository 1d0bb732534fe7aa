"""The statements that take a query's rows in another way: COPY TO STDOUT, DECLARE and FETCH."""

import re
from typing import Literal, NamedTuple, cast

from foresum.gateway.postgres.messages import UNSUPPORTED, SqlError
from foresum.model.sql.lexing import Token
from foresum.model.sql.statements import copied_query, place_of_destination

Format = Literal["text", "csv", "binary"]
_OPTIONS = re.compile(r"(?:(?:format )?(text|csv|binary) |(header )(?:true |on |(false |off ))?)*")
_KINDS = re.compile("(insensitive )?(no scroll )?cursor( without hold)?")
_COUNT = re.compile("(?:forward |next )?(?:(all |[1-9][0-9]{0,17} ))?(?:from |in )?")


class Copy(NamedTuple):
    query: list[Token]
    format: Format
    has_header: bool


class Declare(NamedTuple):
    cursor: str
    query: list[Token]


class Fetch(NamedTuple):
    cursor: str
    most: int
    """Of rows, or 0 for all."""


def fetching_in(tokens: list[Token]) -> Copy | Declare | Fetch | None:
    """None for any other statement. Raises for a form of these that is not supported."""
    match words := [token.name if token.kind != "quoted" else "" for token in tokens]:
        case ["copy", *_] if not place_of_destination(tokens):
            return _copy(tokens, words)
        case ["declare", _, *rest] if "for" in rest[:-1]:
            if _KINDS.fullmatch(" ".join(rest[: (at := rest.index("for"))])):
                return Declare(tokens[1].name, tokens[at + 3 :])
        case ["fetch", *how, _] if found := _COUNT.fullmatch("".join(f"{word} " for word in how)):
            return Fetch(tokens[-1].name, 0 if found[1] == "all " else int(found[1] or 1))
    if words[:1] in (["declare"], ["fetch"]):
        raise _unsupported(tokens, "DECLARE name CURSOR FOR query, and FETCH count FROM name")
    return None


def _copy(tokens: list[Token], words: list[str]) -> Copy:
    ends = [at for at in range(2, len(words)) if words[at : at + 2] == ["to", "stdout"]]
    rest = (token.value.lower() for token in tokens[ends[-1] + 2 :]) if ends else ()
    options = _OPTIONS.fullmatch(
        "".join(f"{word} " for word in rest if word not in ("with", *"(,)"))
    )
    if not (ends and options) or (options[1] == "binary" and options[2]):
        raise _unsupported(tokens, "COPY (query) TO STDOUT, with FORMAT and HEADER at most")
    source, has_header = tokens[1 : ends[-1]], bool(options[2] and not options[3])
    return Copy(copied_query(source), cast(Format, options[1] or "text"), has_header)


def _unsupported(tokens: list[Token], forms: str) -> SqlError:
    return SqlError(UNSUPPORTED, f"this {tokens[0].name.upper()} is not supported. Write {forms}")
