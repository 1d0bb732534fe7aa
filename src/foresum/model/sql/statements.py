"""What a statement asks besides a query: to write a table, a view or a schema, or files.

Only its opening words are read here. The query within it is left to DuckDB's parser, which gives
no tree for any other statement, nor for a PIVOT whose values are not listed. So such a PIVOT is
given a mark in the place of its list.
"""

import re
from collections.abc import Iterator
from itertools import accumulate, pairwise
from typing import NamedTuple, cast, get_args

from foresum.model.errors import QueryError
from foresum.model.sql import writing
from foresum.model.sql.change import Change as Change
from foresum.model.sql.lexing import Token, first_word, spell, statements
from foresum.model.unload import Compression, Destination

SHOW_TABLES = (
    "SELECT concat_ws('.', nullif(table_schema, 'public'), table_name) AS name "
    "FROM information_schema.tables ORDER BY 1"
)
BY_SQL = "SQL cannot drop, replace or change one"
MOST_PIVOTS, MOST_SEARCHED = 16, 1_000_000
"""Each may have all the tokens after it searched."""
_WORTH_READING = re.compile(
    rf"(?i)\b({'|'.join(writing.FORMS)}|copy|explain|show|pivot|pivot_wider)\b"
)
_AFTER_ON = {"using", "group", "order", "limit", "offset", "union", "except", "intersect"}
_UNLOAD = (
    "COPY (query) TO 'folder' (FORMAT parquet, PARTITION_BY (columns), COMPRESSION snappy, zstd, "
    "gzip or uncompressed), where each option may be left out"
)
_TEXT_NAME = re.compile(r"(?i)\.([ct]sv|(nd)?jsonl?)(\.gz|\.zst)?$")
_NOT_EXPLAINED = {"analyze", "analyse", "verbose", "format", "costs", "explain"}
_NOT_EXPLAINED |= {*writing.FORMS, "copy"}


class Statement(NamedTuple):
    query: str
    """Empty if it has none, as a DROP has not."""
    change: Change | None = None
    destination: Destination | None = None
    is_explained: bool = False
    around: tuple[str, str] = "", ""
    """The text of a COPY or an EXPLAIN before its query, and after it."""

    def spelled(self, query: str) -> str:
        """The same statement about another query."""
        return writing.spelled(self.change, query) if self.change else query.join(self.around)


def read_statement(sql: str) -> Statement:
    """Any text that is not understood is taken for a query."""
    if is_plain_query(sql) or len(found := statements(sql)) != 1:
        return Statement(sql)
    tokens = found[0]
    if [token.name for token in tokens] in (["show", "tables"], ["show", "all", "tables"]):
        return Statement(SHOW_TABLES)
    if tokens[0].kind == "word" and tokens[0].name in writing.FORMS:
        change, query = writing.read_write(tokens)
        return Statement(spell(_marked(query)), change)
    if tokens[0].kind == "word" and tokens[0].name == "explain":
        return _explain(tokens)
    if at := place_of_destination(tokens):
        return _unload(tokens, at)
    marked = _marked(tokens)
    return Statement(sql if marked == tokens else spell(marked))


def is_plain_query(sql: str) -> bool:
    """If so, it need not be lexed."""
    return not _WORTH_READING.search(sql)


def opens_a_change(sql: str) -> bool:
    """Whether it is a CREATE, an INSERT or such, sound or not. Its length costs nothing."""
    return first_word(sql) in writing.FORMS


def opens_a_write(sql: str) -> bool:
    return opens_a_change(sql) or first_word(sql) == "copy"


def place_of_destination(tokens: list[Token]) -> int | None:
    """Which token is the path, if they are a `COPY ... TO 'path'`."""
    pairs = enumerate(pairwise(tokens), 1) if tokens and tokens[0].text.lower() == "copy" else ()
    places = [at for at, (a, b) in pairs if a.text.lower() == "to" and b.text.startswith("'")]
    depths = list(accumulate((t.text == "(") - (t.text == ")") for t in tokens)) if places else []
    return next((at for at in places if not depths[at]), None)


def copied_query(source: list[Token]) -> list[Token]:
    """The query that `(query)`, `table` or `table (columns)` stands for after COPY."""
    opening = next((at for at, token in enumerate(source) if token.text == "("), len(source))
    table, within = spell(source[:opening]), spell(source[opening + 1 : -1])
    if not source or (source[opening:] and (source[-1].text != ")" or not within)):
        raise QueryError("Parser Error: write COPY (query) or COPY table (columns)")
    return statements(f"SELECT {within or '*'} FROM {table}" if table else within)[0]


def _explain(tokens: list[Token]) -> Statement:
    words = [token.name for token in tokens[1:3] if token.kind == "word"][:1]
    if not tokens[1:] or not _NOT_EXPLAINED.isdisjoint(words):
        raise QueryError(
            "EXPLAIN takes only a query, with no options. To see how a job ran, use "
            "`foresum explain --job`."
        )
    return Statement(spell(_marked(tokens[1:])), is_explained=True, around=("EXPLAIN ", ""))


def _unload(tokens: list[Token], at: int) -> Statement:
    path = tokens[at].value.rstrip("/")
    names = path.removeprefix("s3:/").split("/")
    if names[0] or not names[1:] or "\0" in path or {"", ".", ".."} & {*names[1:]}:
        raise QueryError("COPY writes to an absolute path or an s3:// URL, with no . or .. in it.")
    options = _options(tokens[at + 1 :])
    codec = "".join(options.pop("compression", ["snappy"])).lower()
    keys, form = options.pop("partition_by", []), "".join(options.pop("format", ["parquet"]))
    is_parquet = form.lower() == "parquet" and not _TEXT_NAME.search(path)
    if options or not is_parquet or codec not in get_args(Compression):
        raise QueryError(f"This COPY is not supported. Write {_UNLOAD}.")
    destination = Destination(path, tuple(keys), cast(Compression, codec))
    around = "COPY (", f"\n) {spell(tokens[at - 1 :])}"
    return Statement(
        spell(_marked(copied_query(tokens[1 : at - 1]))), None, destination, False, around
    )


def _options(tokens: list[Token]) -> dict[str, list[str]]:
    """The values of each, in `[WITH] (name value, name (value, ...))`."""
    tokens = tokens[1:] if tokens and tokens[0].name == "with" else tokens
    items, depth = [list[str]()], 0
    for token in tokens:
        depth += (token.text == "(") - (token.text == ")")
        if token.text == "," and depth == 1:
            items.append([])
        elif token.text not in ("(", ",", ")"):
            items[-1].append(token.value)
    options = {name.lower(): values for name, *values in filter(None, items) if values}
    if tokens and (depth or tokens[0].text != "(" or len(options) < len(items)):
        raise QueryError(f"This COPY is not supported. Write {_UNLOAD}.")
    return options


def _marked(tokens: list[Token]) -> list[Token]:
    marked, pivots = list(tokens), 0
    for at, token in enumerate(tokens):
        is_name = at > 0 and tokens[at - 1].text.lower() in ("as", ".")
        if token.kind == "word" and token.name in ("pivot", "pivot_wider") and not is_name:
            if (pivots := pivots + 1) > MOST_PIVOTS and pivots * len(tokens) > MOST_SEARCHED:
                raise QueryError(f"A query of this length may have {MOST_PIVOTS} PIVOTs at most.")
            for first, last in _unlisted(tokens, at + 1):
                marked[first] = marked[first]._replace(text=f"({marked[first].text}")
                marked[last] = marked[last]._replace(text=f"{marked[last].text}) IN _unlisted")
    return marked


def _unlisted(tokens: list[Token], start: int) -> Iterator[tuple[int, int]]:
    """The first and the last token of each item after ON that has no IN."""
    depth, first, is_on, is_listed = 0, start, False, False
    joins = 0  # so many of the source's joins still lack their conditions
    for at, token in enumerate([*tokens[start:], Token("sign", ")")], start):
        word = token.name if token.kind != "quoted" else ""
        depth += (word in ("(", "[", "case")) - (word in (")", "]", "end"))
        is_last = depth < 0 or (depth == 0 and is_on and word in _AFTER_ON)
        if is_on and (is_last or (depth == 0 and word == ",")):
            yield from [(first, at - 1)] if first < at and not is_listed else []
            first, is_listed = at + 1, False
        if is_last or (word == "for" and depth == 1 and not is_on):  # the standard's own form
            return
        if is_on and depth == 0 and word == "in":
            is_listed, following = True, [each.text.lower() for each in tokens[at + 1 : at + 3]]
            if following in (["(", "select"], ["(", "from"], ["(", "with"]):
                hint = "List the values, or leave out IN."
                raise QueryError(f"A PIVOT with a subquery after IN is not supported. {hint}")
        if depth == 0 and not is_on:
            first, is_on = at + 1, word == "on" and joins <= 0
            joins += (word == "join") - (word in ("on", "using", "cross", "natural", "positional"))
