"""Why something failed, in one word. It is found where the error is met, and travels beside it.

A job's message gains a hot key's value or a file's path on its way, so it cannot be sorted later.
"""

import re
from typing import Literal

from foresum.model import errors
from foresum.model.sql.statements import BY_SQL

Cause = Literal[
    "",
    "query",
    "syntax",
    "unsupported",
    "column",
    "table",
    "function",
    "conversion",
    "range",
    "length",
    "division",
    "read_only",
    "memory",
    "size",
    "stale",
    "files",
    "denied",
    "conflict",
    "overload",
    "limit",
    "unavailable",
    "internal",
]

_BY_CLASS: dict[type, Cause] = {
    errors.OutOfMemory: "memory",
    errors.Crashed: "internal",
    errors.Stale: "stale",
    errors.TableError: "files",
    errors.NotFound: "table",
    errors.Denied: "denied",
    errors.Fenced: "conflict",
    errors.Overloaded: "overload",
    errors.Refused: "limit",
    errors.Unavailable: "unavailable",
}
"""A subclass comes before its base."""
DUCKDB_WORDS: dict[Cause, str] = {"conversion": "Conversion Error", "range": "Out of Range Error"}
_BY_PHRASE: dict[str, Cause] = {words: cause for cause, words in DUCKDB_WORDS.items()} | {
    BY_SQL: "read_only",
    "the answer is stale": "stale",
    "Parser Error": "syntax",
    "is not supported": "unsupported",
    "or not supported": "unsupported",
    "no column": "column",
    "Referenced column": "column",
    "no table": "table",
    "Table with name": "table",
    "Function with name": "function",
    "No function matches": "function",
    "the answer is larger than the limit": "size",
    "the rows that this query lists take more": "size",
    "Division by zero": "division",
}
"""By the first in its message, as DuckDB and SQL's `error()` give only words."""
_IN_A_CAST = " is not supported over Postgres. "
"""A translated query refuses a row by casting a text that says this, so it comes as a quote."""
TOO_LONG = "value too long for type character varying"
"""An INSERT refuses a row in the same way."""
_QUOTED_DATA = re.compile(r"""(?s)\A(Invalid Input Error: [^'"]*).*""")


class _Sorted(errors.Error):
    """One that was sorted where it was met. Its cause does not cross a link."""

    def __init__(self, message: str, cause: Cause = "") -> None:
        super().__init__(message)
        self.cause: Cause = cause or "query"


class Sorted(_Sorted, errors.QueryError):
    pass


class JobFailed(_Sorted, errors.JobStopped):
    pass


def cause_of(error: BaseException) -> Cause:
    if isinstance(error, _Sorted):
        return error.cause
    known = next((cause for kind, cause in _BY_CLASS.items() if isinstance(error, kind)), None)
    if known or not isinstance(error, errors.QueryError):
        return known or "internal"
    if _IN_A_CAST in str(error):
        return "unsupported"
    if f"'{TOO_LONG}(" in str(error):
        return "length"
    first = re.search("|".join(map(re.escape, _BY_PHRASE)), _QUOTED_DATA.sub(r"\1", str(error)))
    return _BY_PHRASE[first[0]] if first else "query"
