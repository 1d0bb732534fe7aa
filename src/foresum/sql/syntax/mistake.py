"""Faults in a query, shown at their place in its text."""

import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from difflib import get_close_matches

from foresum.model.errors import QueryError

CONTEXT = 60
"""The most characters shown on each side of a fault."""


class Mistake(QueryError):
    def __init__(self, message: str, at: int | None = None) -> None:
        super().__init__(message)
        self.at = at
        """A byte offset into the query. DuckDB gives a huge one where it has none."""


def unsupported(what: str, at: int | None = None, hint: str = "") -> Mistake:
    mistake = Mistake(f"{what} is not supported. {hint}".strip(), at)
    mistake.is_unsupported = True
    return mistake


def suggest(name: str, known: Iterable[str]) -> str:
    """A sentence that offers the known names nearest to `name`, or with a word near it."""
    spelling = {each.lower(): each for each in known}
    near = get_close_matches(name.lower(), spelling)
    if not near:
        words = {word: each for each in spelling for word in re.split(r"[\W_]", each)}
        near = [words[word] for word in get_close_matches(name.lower(), words, 1, cutoff=0.75)]
    return f" Did you mean {' or '.join(spelling[each] for each in near)}?" if near else ""


@contextmanager
def pointing_into(sql: str) -> Iterator[None]:
    """Give each mistake the line that it is on, and a caret."""
    try:
        yield
    except Mistake as mistake:
        error = QueryError(f"{mistake}{_excerpt(sql, mistake.at)}")
        error.is_unsupported = mistake.is_unsupported
        raise error from None
    except RecursionError:
        raise QueryError("The query is nested too deeply.") from None


def _excerpt(sql: str, at: int | None) -> str:
    text = sql.encode()
    if at is None or at > len(text):
        return ""
    *earlier, before = text[:at].decode(errors="ignore").split("\n")
    after = text[at:].decode(errors="ignore").split("\n")[0].rstrip()
    start = f"LINE {len(earlier) + 1}: {before[-CONTEXT:]}".replace("\t", " ")
    return f"\n\n{start}{after[:CONTEXT]}\n{' ' * len(start)}^"
