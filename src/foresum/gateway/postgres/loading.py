"""An INSERT of many rows of VALUES, as dbt's seeds and pandas send.

Its rows are data, so they do not count towards `query_bytes`. They stay one token until they are
written, by as many INSERTs as it takes, all in the statement's transaction. Plain values go as one
text, with a cast for each column. A tree with a node for each would take minutes to bind.
"""

import json
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from decimal import Decimal
from itertools import chain, groupby

from foresum.gateway.postgres import types, untyped
from foresum.gateway.postgres.messages import SqlError
from foresum.gateway.postgres.types import Argument, Untyped
from foresum.model.codec import encode
from foresum.model.sql import writing
from foresum.model.sql.change import Change
from foresum.model.sql.lexing import Token, literal, spell, statements, tokens_in
from foresum.model.sql.parameters import Typed

LOADED = 128
"""So many times `query_bytes` may a message take, with its rows."""
FEW_TOKENS = 500
ROWS = "rows"
"""The kind of the token that holds them."""
_NUMBER = r"[+-]?(?:\d+\.?\d*|\.\d+)(?:e[+-]?\d{1,3})?"
_TYPE = r"[a-z]\w*(?: precision| varying)?(?: ?\(\d+(?:, ?\d+)?\))?(?: with(?:out)? time zone)?"
_PLAIN = re.compile(
    rf"(\()?({_NUMBER}|e?'.*'|\$\d+|null|default|true|false)(?:\s*::\s*({_TYPE}))?(?(1)\))",
    re.I | re.S | re.A,
)
_IS_NUMBER = re.compile(_NUMBER, re.I | re.A).fullmatch
_TAKES_NUMBERS = re.compile(r"(?i)(?!interval).*int|dec|num|double|float|real|varchar|text").match
_NESTED = re.compile(r".*\]|(STRUCT|MAP|UNION)\b.*", re.S).fullmatch
_LARGEST = dict.fromkeys(("REAL", "FLOAT4"), Decimal("3.4e38"))
"""As a text, a number past its range would be cast to infinity."""
_QUERY_WORDS = {"select", "from", "table"}

Row = list[list[Token]]
Cell = tuple[tuple[str, ...], str | None]
"""The types that a text is cast to in turn, before its column's."""


def too_long(most: int) -> SqlError:
    more = f"or {most * LOADED} with the rows of an INSERT ... VALUES"
    return SqlError("54000", f"a message may take {most} bytes at most, {more}")


def lexed(text: str, most: int) -> list[list[Token]]:
    """The statements of a message. All but its rows must fit in `most` bytes."""
    found, size = list[list[Token]](), 0
    for is_end, run in groupby(tokens_in(text), lambda token: token.text == ";"):
        for token in () if is_end else _gathered(run, found):
            size += len((token.before + token.text).encode()) * (token.kind != ROWS)
            if size > most:
                raise too_long(most)
    return found


def _gathered(run: Iterator[Token], found: list[list[Token]]) -> Iterator[Token]:
    """Adds a statement to those that are `found`, a token at a time."""
    found.append(statement := list[Token]())
    depth, may_load = 0, True
    for token in run:
        statement.append(token)
        yield token
        depth += (token.text == "(") - (token.text == ")")
        may_load &= statement[0].text.lower() == "insert" and token.text.lower() not in _QUERY_WORDS
        for rest in (
            _as_rows(run) if may_load and not depth and token.text.lower() == "values" else ()
        ):
            statement.append(rest)
            yield rest


def _as_rows(run: Iterator[Token]) -> Iterator[Token]:
    """One token, if they are many and are only rows, which read no table."""
    depth, parts, is_rows = 0, list[str](), True
    for token in run:
        is_rows &= (depth > 0 or token.text in "(,") and token.text.lower() not in _QUERY_WORDS
        depth += (token.text == "(") - (token.text == ")")
        parts.append(token.before + token.text)
    text = "".join(parts)
    is_many = len(parts) > FEW_TOKENS or len(text) > 10 * FEW_TOKENS
    yield from [Token(ROWS, text)] if is_rows and is_many and not depth else tokens_in(text)


def is_load(tokens: Sequence[Token]) -> bool:
    return bool(tokens) and tokens[-1].kind == ROWS


def size_of(tokens: list[Token], letters: int = 1) -> int:
    """Its rows count as a token for so many letters."""
    return len(tokens) + (len(tokens[-1].text) // letters if is_load(tokens) else 0)


def each_token(tokens: list[Token]) -> Iterable[Token]:
    return chain(tokens[:-1], tokens_in(tokens[-1].text)) if is_load(tokens) else tokens


def last_parameter(tokens: list[Token]) -> int:
    every = each_token(tokens) if is_load(tokens) and "$" in tokens[-1].text else tokens
    return max((int(token.text[1:]) for token in every if token.kind == "parameter"), default=0)


def opening(tokens: list[Token]) -> list[Token]:
    """With a row that stands for the others."""
    return [*tokens[:-1], *tokens_in(" (NULL)")] if is_load(tokens) else tokens


def batches(
    change: Change, rows: Token, arguments: list[Argument], kinds: Mapping[str, str], most: int
) -> list[tuple[str, list[Argument]]]:
    """INSERTs of those rows in turn. Once rewritten, each fits in a few times `most` bytes."""
    listed = [writing.in_either_dialect(x) for x in writing.listed_types(change, kinds).values()]
    cells = list[list[Cell]]()
    for row in _rows(rows.text, len(listed)):
        plain = [_cell(item, kind, arguments) for item, kind in zip(row, listed, strict=True)]
        if not all(plain):
            found = _as_written(_rows(rows.text, len(listed)), arguments, most)
            return [(writing.spelled(change, sql), own) for sql, own in found]
        cells.append(list(filter(None, plain)))
    return [(writing.spelled(change, sql), []) for sql in _as_text(cells, listed, most)]


def _rows(text: str, width: int) -> Iterator[Row]:
    row, depth, due = list[list[Token]](), 0, "("
    for token in tokens_in(text):
        if not depth:
            if token.text != due:
                raise SqlError("42601", f"syntax error in VALUES, at or near {token.text}")
            row, depth, due = [[]], int(due == "("), "," if due == "(" else "("
            continue
        depth += (token.text in ("(", "[", "{")) - (token.text in (")", "]", "}"))
        if not depth:
            if len(row) != width or not all(row):
                raise writing.wrong_count(width)
            yield row
        elif token.text == "," and depth == 1:
            row.append([])
        else:
            row[-1].append(token)
    if depth:
        raise SqlError("42601", "syntax error in VALUES: a bracket is not closed")


def _as_written(
    rows: Iterable[Row], arguments: list[Argument], most: int
) -> Iterator[tuple[str, list[Argument]]]:
    """Each with its own parameters, which are numbered anew."""
    texts, numbers, size = list[str](), dict[int, int](), 0

    def renumbered(token: Token) -> Token:
        if token.kind != "parameter":
            return token
        number = numbers.setdefault(_place(token.text, arguments), len(numbers) + 1)
        return token._replace(text=f"${number}")

    for row in rows:
        marks = (x.text for item in row for x in item if x.kind == "parameter")
        own = sum(len(spell(item).encode()) + 40 for item in row)  # each is to get a cast
        own += len(encode([arguments[_place(mark, arguments)] for mark in marks]))
        if own > 3 * most:
            raise _long_row(most)
        if texts and size + own > most:
            yield f"VALUES {', '.join(texts)}", [arguments[at] for at in numbers]
            texts, size = [], 0
            numbers.clear()
        texts.append(f"({', '.join(spell(list(map(renumbered, item))) for item in row)})")
        size += own
    yield f"VALUES {', '.join(texts)}", [arguments[at] for at in numbers]


def _long_row(most: int) -> SqlError:
    return SqlError("54000", f"a row of VALUES may take about {3 * most:,} bytes at most")


def _place(mark: str, arguments: list[Argument]) -> int:
    if not 0 < int(mark[1:]) <= len(arguments):
        raise SqlError("42P02", f"there is no parameter {mark}")
    return int(mark[1:]) - 1


def _cell(item: list[Token], column: str, arguments: list[Argument]) -> Cell | None:
    """None unless it is a constant, which its text gives again when it is cast so."""
    found = _PLAIN.fullmatch(spell(item))
    if not found or sum(token.kind == "string" for token in item) > 1:
        return None
    written, stated = found[2], [" ".join(found[3].upper().split())] if found[3] else []
    value: Argument | Decimal
    if written[0] == "$":
        value = arguments[_place(written, arguments)]
    elif written[-1] == "'":
        (quoted,) = (token for token in item if token.kind == "string")
        if quoted.text != written:
            return None
        value = Untyped(statements(spell(untyped.respelled([quoted])))[0][0].value)
    else:
        words = {"null": None, "default": None, "true": True, "false": False}
        value = words[written.lower()] if written.isalpha() else Decimal(written)
    return _of_value(value, stated, column)


def _of_value(value: Argument | Decimal, stated: list[str], column: str) -> Cell | None:
    if value is None or (isinstance(value, Typed) and value.value is None):
        return (), None
    if isinstance(value, list) or _NESTED(column):
        return None
    if isinstance(value, bool | float):
        return ("BOOLEAN" if isinstance(value, bool) else "FLOAT8", *stated), str(value).lower()
    if isinstance(value, Typed):
        if not isinstance(value.value, str):
            return None
        if not (value.type.startswith(("DECIMAL", "BIGINT", "DOUBLE")) and _IS_NUMBER(value.value)):
            return (writing.in_either_dialect(value.type), *stated), value.value
        value = Decimal(value.value)
    if isinstance(value, int | Decimal):
        stated = [] if stated in (["NUMERIC"], ["DECIMAL"]) else stated
        if Decimal(value).copy_abs() > _LARGEST.get([*stated, column][0], Decimal("inf")):
            return None
        text = f"{Decimal(value):f}" if value else f"{Decimal(value).copy_abs():f}"
        return (tuple(stated), text) if _TAKES_NUMBERS([*stated, column][0]) else None
    text, first = value.text if isinstance(value, Untyped) else value, [*stated, column][0]
    if first == "BYTEA":
        is_hex = untyped.BYTES.fullmatch(text)
        return (("BYTEA", *stated), re.sub("(..)", r"\\x\1", text[2:])) if is_hex else None
    return tuple(stated), (first.startswith(("DATE", "TIME")) and types.midnight(text)) or text


def _as_text(rows: list[list[Cell]], columns: list[str], most: int) -> Iterator[str]:
    """A row has a text for each way in which a column's values are cast."""
    ways = [
        list(dict.fromkeys(casts for casts, text in cells if text is not None)) or [()]
        for cells in zip(*rows, strict=True)
    ]
    items, count = list[str](), 0
    for column, own in zip(columns, ways, strict=True):
        parts = [_cast(f"texts[{at}]", (*casts, column)) for at, casts in enumerate(own, count + 1)]
        items.append(f"coalesce({', '.join(parts)})" if parts[1:] else parts[0])
        count += len(own)
    query = f"SELECT {', '.join(items)} FROM unnest(from_json(\n{{}}, '[[\"VARCHAR\"]]')) r(texts)"
    lines, size, room = list[str](), 0, 3 * most - min(10 * len(query), 2 * most)
    for row in rows:
        pairs = zip(row, ways, strict=True)
        texts = [text if way == casts else None for (casts, text), own in pairs for way in own]
        line = json.dumps(texts, ensure_ascii=False, separators=(",", ":"))
        if (own_size := len(literal(line).encode())) > 3 * most:
            raise _long_row(most)
        if lines and size + own_size > room:
            yield query.replace("{}", literal(f"[{','.join(lines)}]"))
            lines, size = [], 0
        lines.append(line)
        size += own_size
    yield query.replace("{}", literal(f"[{','.join(lines)}]"))


def _cast(value: str, kinds: Sequence[str]) -> str:
    for kind, _ in groupby(kinds):
        value = f"CAST({value} AS {kind})"
    return value
