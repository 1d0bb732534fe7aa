"""Cuts a drill-down's tokens into its *frame*, which is all but its WHERE, and its conditions.

It takes one SELECT of one table, whose conditions each name one column. Such a condition means the
same in any frame. It lists what it handles, and gives None for any other query.
"""

import re
from bisect import bisect
from collections.abc import Iterator, Mapping
from contextlib import suppress
from datetime import datetime
from itertools import accumulate, pairwise
from typing import NamedTuple

from foresum.model.sql.lexing import SHORT, Token, literal, spell, statements
from foresum.model.sql.parameters import Parameters
from foresum.model.sql.types import is_moment
from foresum.sql.syntax.check import may_read_clock
from foresum.sql.syntax.parse import table_key

_NAMES = "word", "quoted"
_CLAUSES = {"group", "having", "window", "qualify", "order", "limit", "offset"}
_OTHER_QUERIES = {"select", "union", "except", "intersect", "with", "pivot", "unpivot", "values"}
_WORDS = {"and", "or", "not", "in", "between", "is", "null", "true", "false", "like", "ilike"}
_WORDS |= {"as"}
_PREFIXES = "date", "timestamp"
_SIGNS = {*"-+*/%=<>!(),", "::"}
_VALUE = r"(?:-?|date|timestamp)#"
_COMPARISON = re.compile(
    rf"\(*@(?P<term>[-+*/%]#)?(?:(?P<range><>|!=|[<>]=?){_VALUE}|==?{_VALUE}"
    rf"|(?:not)?in\({_VALUE}(?:,{_VALUE})*\)|(?P<between>(?:not)?between){_VALUE}and{_VALUE})\)*"
)
"""Of a condition's outline, in which `@` is the column and `#` is a constant."""
_UNHANDLED = re.compile(r"\?|->|=>|[(,]\*|[-+*/%=<>!]$")
"""An arrow binds more loosely than AND, and a star stands for other columns."""
_NUMBER = re.compile(r"(0|[1-9][0-9]{0,17})(\.[0-9]{1,15})?")
_TIME = re.compile(r"(19|2[01])\d\d-\d\d-\d\d( ([01]\d|2[0-3]):\d\d:\d\d)?", re.ASCII)
_WIDTHS = [2**bits + more for bits in (7, 8, 15, 16, 31, 32) for more in (0, 1)]
"""The numbers at which some type of integer ceases to hold a constant, or its negative."""


class Condition(NamedTuple):
    column: str
    text: str
    shape: str
    """The text with each of its `holes` named only by its kind."""
    constants: list[str]
    """The SQL of all of them."""
    holes: list[int]
    """The places of those for which any other of the same kind binds alike, and cannot fail."""
    may_list: bool
    """Whether it may confine a key to some values, which makes the groups a series."""


class Parts(NamedTuple):
    frame: str
    source: str
    """Its FROM clause."""
    conditions: list[Condition]
    has_where: bool


class _Unhandled(Exception):
    pass


def parts_of(sql: str, params: Parameters | None, types: Mapping[str, str]) -> Parts | None:
    """`types` has the table's columns."""
    is_plain = len(sql) + len(repr(params)) <= SHORT and "\0" not in sql
    if is_plain and not (may_read_clock(sql) or isinstance(params, Mapping)):
        with suppress(_Unhandled):
            return _parts(_filled(sql, params or []), types)
    return None


def conjuncts_in(tokens: list[Token]) -> list[list[Token]]:
    """Those that an AND joins, within any brackets round them all. With an OR, they are one."""
    depths = _depths(tokens)
    while len(tokens) > 2 and tokens[0].text == "(" and depths.index(0) == len(tokens) - 1:
        tokens, depths = tokens[1:-1], [depth - 1 for depth in depths[1:-1]]
    found, is_between = [list[Token]()], False
    for token, depth in zip(tokens, depths, strict=True):
        word = token.name if token.kind == "word" and not depth else ""
        if word == "or":
            return [[Token("sign", "("), *tokens, Token("sign", ")")]]
        if word == "and" and not is_between:
            found.append([])
        else:
            found[-1].append(token)
            is_between = word == "between" or (is_between and word != "and")
    return found


def is_constant(token: Token) -> bool:
    return token.kind in ("string", "parameter") or token.text[0] in "0123456789"


def _filled(sql: str, params: Parameters) -> list[Token]:
    """Each mark becomes a token whose text is its value, and which has the mark before it."""
    found = statements(sql)
    if len(found) != 1 or sql.count(";") > sql.rstrip(" \t\r\n").endswith(";"):
        raise _Unhandled
    tokens = found[0]
    if spell(tokens) != sql.strip(" \t\r\n").removesuffix(";").rstrip(" \t\r\n"):
        raise _Unhandled  # it ends in a comment, or in space that DuckDB may not know
    marks = [at for at, t in enumerate(tokens) if t.kind == "parameter" or t.text == "?"]
    is_numbered = all(tokens[at].text != "?" for at in marks)
    numbers = [int(tokens[at].text[1:] or n) for n, at in enumerate(marks, 1)]
    is_plain = is_numbered or all(tokens[at].text == "?" for at in marks)
    if not is_plain or set(numbers) != set(range(1, len(params) + 1)):
        raise _Unhandled
    for at, number in zip(marks, numbers, strict=True):
        value = list(params)[number - 1]
        text = literal(value) if isinstance(value, str) else repr(value)
        text = text if type(value) in (str, int) else f"?{text}"
        tokens[at] = Token("parameter", text, f"{tokens[at].before}{tokens[at].text}\0")
    return tokens


def _parts(tokens: list[Token], types: Mapping[str, str]) -> Parts:
    words = [token.name if token.kind == "word" else "" for token in tokens]
    if words[0] != "select" or not _OTHER_QUERIES.isdisjoint(words[1:]):
        raise _Unhandled
    top = [word if not depth else "" for word, depth in zip(words, _depths(tokens), strict=True)]
    if top.count("from") != 1 or top.count("where") > 1:
        raise _Unhandled
    start = top.index("from")
    end = next((at for at in range(start, len(top)) if top[at] in _CLAUSES), len(top))
    where = top.index("where") if "where" in top else end
    source = tokens[start + 1 : where]
    names = [table_key(t.name) for t in source if t.kind == "quoted" or t.name != "as"]
    if not 0 < len(names) <= 2 or where > end or any(t.kind not in _NAMES for t in source):
        raise _Unhandled
    columns = {table_key(name): name for name in types if table_key(name) not in names}
    tested = tokens[where + 1 : end]
    parts = [] if where == end or words[where + 1 : end] == ["true"] else conjuncts_in(tested)
    conditions = [_condition(part, names[-1], columns, types) for part in parts]
    return Parts(
        f"{_key(tokens[:where])}\0{_key(tokens[end:])}", _key(source), conditions, where < end
    )


def _condition(
    tokens: list[Token], table: str, columns: Mapping[str, str], types: Mapping[str, str]
) -> Condition:
    named, outline = set[str](), ""
    for before, token, after in _with_neighbours(tokens):
        name = table_key(token.name)
        if is_constant(token):
            is_plain = token.kind != "string" or token.text[0] == "'"
            outline += "#" if is_plain and not is_constant(after) else "?"
        elif token.kind not in _NAMES:
            outline += "" if token.text == "." else token.text if token.text in _SIGNS else "?"
        elif after.text == ".":
            outline += "" if name == table and before.text != "." else "?"
        elif before.text.lower() in ("::", "as"):
            outline += "type"
        elif token.kind == "word" and before.text != "." and _is_keyword(name, after):
            outline += name
        elif after.text == "(":
            outline += "?" if before.text == "." or name == "columns" else "f"
        elif name in columns:
            outline += "@"
            named.add(columns[name])
        else:
            raise _Unhandled
    dots = ((a, b) for a, token, b in _with_neighbours(tokens) if token.text == ".")
    has_stray_dot = any(each.kind not in _NAMES for pair in dots for each in pair)
    if len(named) != 1 or has_stray_dot or _UNHANDLED.search(outline):
        raise _Unhandled
    (column,), form = named, _COMPARISON.fullmatch(outline)
    places, shape, holes = [at for at, t in enumerate(tokens) if is_constant(t)], [*tokens], []
    has_term = bool(form and form["term"])
    for number, at in [*enumerate(places)][has_term:] if form else ():
        is_bare = tokens[at - 1].name not in (*_PREFIXES, "-")
        own = "" if has_term or (types[column] == "VARCHAR" and not is_bare) else types[column]
        if kind := _kind(tokens[at].text, own):
            shape[at] = tokens[at]._replace(text=f"\0{kind}\0")
            holes.append(number)
    may_list = not (form and (form["range"] or form["between"]))
    constants = [tokens[at].text for at in places]
    return Condition(column, _key(tokens), _key(shape), constants, holes, may_list)


def _is_keyword(word: str, after: Token) -> bool:
    return word in _WORDS or (word in _PREFIXES and after.kind == "string")


def _kind(constant: str, other: str) -> str | None:
    """Beside a value of the `other` type. None if no other constant is known to bind as it does."""
    if number := _NUMBER.fullmatch(constant):
        whole, fraction = int(number[1]), len(number[2] or "")
        kind = whole > 0, len(number[1]), fraction, bisect(_WIDTHS, whole)
        return str(kind) if float(constant) else None
    if not (constant.startswith("'") and constant == literal(Token("", constant).value)):
        return None
    if is_moment(other) and _TIME.fullmatch(constant[1:-1]):
        with suppress(ValueError):
            return "time" if datetime.fromisoformat(constant[1:-1]) and " " in constant else "day"
    return "text" if other == "VARCHAR" and constant.isprintable() else None


def _with_neighbours(tokens: list[Token]) -> Iterator[tuple[Token, Token, Token]]:
    edge = Token("sign", " ")
    return zip([edge, *tokens], tokens, [*tokens[1:], edge], strict=False)


def _depths(tokens: list[Token]) -> list[int]:
    """How many brackets are open after each."""
    steps = ((t.text in ("(", "[", "{")) - (t.text in (")", "]", "}")) for t in tokens)
    depths = list(accumulate(steps))
    if not depths or depths[-1] or min(depths) < 0:
        raise _Unhandled
    return depths


def _key(tokens: list[Token]) -> str:
    """Equal for texts that differ only in how much plain space there is between their tokens."""
    if any(a.kind == b.kind == "string" for a, b in pairwise(tokens)):
        raise _Unhandled  # a new line between them makes them one
    spaced = (t.before if t.before.strip(" \t\r\n") else " " * bool(t.before) for t in tokens)
    return "".join(space + t.text for space, t in zip(spaced, tokens, strict=True)).lstrip(" ")
