"""`current_user` and its like, in a job. DuckDB would give its own name for them."""

from collections.abc import Iterator, Set

from foresum.gateway.postgres.catalog import CLAUSES, USERS
from foresum.gateway.postgres.untyped import word_at
from foresum.model.lexing import Token, literal
from foresum.model.service import TableColumns


def words_in(tokens: list[Token], tables: list[TableColumns]) -> set[str]:
    """Those that it has, but for the names of its tables and their columns."""
    words = {token.name for token in tokens if token.kind == "word"} & USERS
    names = {token.name.lower() for token in tokens}
    for table in tables:
        if table.name.lower() in names:
            words -= {name.lower() for name in (table.name, *table.columns)}
    return words


def disguised(tokens: list[Token], words: Set[str]) -> list[Token]:
    """This compiles just if the query itself gives each of them its meaning."""
    return [
        Token("word", f"_{token.name}", token.before) if token.name.lower() in words else token
        for token in tokens
    ]


def with_user(tokens: list[Token], words: Set[str], user: str) -> list[Token]:
    changed, items = list(tokens), set(_whole_items(tokens))
    for at, token in enumerate(tokens):
        if word_at(tokens, at) in words and word_at(tokens, at - 1) not in ("as", "."):
            name = f" AS {token.name}" * (at in items)
            changed[at] = token._replace(text=f"CAST({literal(user)} AS VARCHAR){name}")
    return changed


def _whole_items(tokens: list[Token]) -> Iterator[int]:
    """The places of those that are each an item of a select list, and so name a column."""
    clauses = [""]
    for at in range(len(tokens)):
        if (word := word_at(tokens, at)) in ("(", "[", "{"):
            clauses.append("")
        elif word in (")", "]", "}") and clauses[1:]:
            clauses.pop()
        elif word in ("from", *CLAUSES):
            clauses[-1] = word
        elif clauses[-1] == "select" and word_at(tokens, at - 1) in ("select", "distinct", ","):
            is_last = at + 1 == len(tokens)
            if is_last or word_at(tokens, at + 1) in (",", ")", "from", "union"):
                yield at
