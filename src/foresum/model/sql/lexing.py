"""Just enough of SQL's spelling to split a text into statements, and to tell words from strings.

Nothing here judges a statement. That is left to DuckDB's parser.
"""

import re
from collections.abc import Iterator
from itertools import groupby
from typing import NamedTuple

TOKEN = re.compile(
    r"""(?P<space>\s+|--[^\n\r]*)
    |(?P<comment>/\*)
    |(?P<string>[eE]'(?:[^'\\]|\\.|'')*+'?|'(?:[^']|'')*+'?
        |\$(?P<tag>(?:[^\W\d]\w*)?)\$.*?(?:\$(?P=tag)\$|\Z))
    |(?P<quoted>"(?:[^"]|"")*+"?)
    |(?P<parameter>\$[0-9]{1,5}(?![0-9]))
    |(?P<word>[^\W\d][\w$]*)
    |(?P<sign>::|[0-9]+(?:\.[0-9]*)?|.)""",
    re.VERBOSE | re.DOTALL,
)
STORED = "/* public. */"
"""In views that releases up to 0.6.0 stored, it stands for the schema before a table's name."""
SHORT = 2000
"""So many characters are lexed in a few milliseconds at worst, and may be on an event loop."""
NESTING = re.compile(r"/\*|\*/")


class Token(NamedTuple):
    kind: str
    text: str
    before: str = ""
    """The space and comments that precede it."""

    @property
    def name(self) -> str:
        """A word in lower case, a quoted name without its quotes, or else the text."""
        if self.kind == "quoted":
            return self.text[1:-1].replace('""', '"')
        return self.text.lower() if self.kind == "word" else self.text

    @property
    def value(self) -> str:
        return self.text[1:-1].replace("''", "'") if self.text[:1] == "'" else self.name


def statements(text: str) -> list[list[Token]]:
    """Those that are not empty."""
    runs = groupby(tokens_in(text), lambda token: token.text == ";")
    return [list(tokens) for is_end, tokens in runs if not is_end]


def first_word(text: str) -> str:
    """In lower case, or empty if it begins with something else. No more of the text is read."""
    first = next((token for token in tokens_in(text) if token.text != ";"), None)
    return first.name if first and first.kind == "word" else ""


def spell(tokens: list[Token]) -> str:
    return "".join(token.before + token.text for token in tokens).strip()


def beginning(tokens: list[Token], count: int) -> str:
    """To name a statement in a message. dbt puts a long comment before each."""
    return spell([token._replace(before=" " * bool(token.before)) for token in tokens[:count]])[:60]


def literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def tokens_in(text: str) -> Iterator[Token]:
    at = end = 0
    while found := TOKEN.match(text, at):
        at = _end_of_comment(text, at) if found.lastgroup == "comment" else found.end()
        if at < 0:  # DuckDB will say that it does not end
            yield Token("sign", text[found.start() :], text[end : found.start()])
            return
        if found.lastgroup not in ("space", "comment"):
            yield Token(str(found.lastgroup), found[0], text[end : found.start()])
            end = at


def _end_of_comment(text: str, start: int) -> int:
    depth = 0
    for mark in NESTING.finditer(text, start):
        if not (depth := depth + (1 if mark[0] == "/*" else -1)):
            return mark.end()
    return -1
