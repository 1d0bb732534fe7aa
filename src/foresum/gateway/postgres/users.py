"""`current_user` and its like, in a query of a table. Each is a column if one has that name.

The engine refuses any other use, as a job is not told who asks. So where no column has the name,
the gateway writes its caller's in that place. A bare `user` is only ever a column.
"""

from collections.abc import Iterator

from foresum.gateway.postgres.catalog import CLAUSES, USERS
from foresum.gateway.postgres.untyped import word_at
from foresum.model.messages.service import TableColumns
from foresum.model.sql.lexing import Token, literal


def places(tokens: list[Token]) -> list[int]:
    """Of the words that may ask for the caller."""
    words = (at for at in range(len(tokens)) if word_at(tokens, at) in USERS)
    return [at for at in words if word_at(tokens, at - 1) not in ("as", ".")]


def with_user(tokens: list[Token], user: str, tables: list[TableColumns]) -> list[Token]:
    """For a query that does not compile as it is. `tables` are all that the caller may list."""
    names = {token.value.lower() for token in tokens}
    named = (table for table in tables if table.name.lower() in names)
    columns = {name.lower() for table in named for name in table.columns}
    changed, items = list(tokens), set(_whole_items(tokens))
    for at in places(tokens):
        if tokens[at].name not in columns:
            name = f" AS {tokens[at].name}" * (at in items)
            changed[at] = tokens[at]._replace(text=f"CAST({literal(user)} AS VARCHAR){name}")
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
