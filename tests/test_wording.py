"""No decision of the product reads the words of a message, as they may quote anything."""

import ast
import re
from pathlib import Path

import pytest

import foresum
from foresum.gateway.postgres.messages import state_of

SORTERS = {
    "engine.py:_sorted",  # DuckDB
    "engine.py:is_unbound",
    "tables/text/json_errors.py:explained",
    "executors/executor.py:_errnos",  # a system call's error, within DuckDB's
    "tables/stores/storage.py:_number_of",
    "tables/stores/storage.py:is_passing",
    "executors/executor.py:_is_too_large",  # Arrow
    "ledger/etcd.py:page_at",
    "ledger/etcd.py:commit",
    "coordinator/audit/texts.py:may_quote_rows",  # an unknown error is recorded
    "tables/lakes/delta.py:read",
    "tables/stores/s3.py:_refusal",
    "model/causes.py:cause_of",  # SQL's `error()`
    "compiler/query.py:_explaining_text",  # only adds a hint to DuckDB's message
}
"""Where something gives only words, the one function that turns them into a type."""
ERROR = r"(\w+\.)*\w*(error|fault|failure|refusal|cause|exception|\be)_*"
WORDS = re.compile(
    rf"""(str|repr)\({ERROR}\) | {ERROR}\.(args\[0\]|strerror) | f'.*\{{{ERROR}\}}.*'
    | .*\.(message|obstacle|setback) | message | why | reason | problem | complaint | doubt""",
    re.VERBOSE,
)
READERS = "startswith", "endswith", "find", "count", "search", "match", "fullmatch"


def is_words(node):
    if WORDS.fullmatch(ast.unparse(node)):
        return True
    if isinstance(node, ast.Call) and isinstance(node.func, ast.Attribute):
        return hasattr(str, node.func.attr) and is_words(node.func.value)
    return isinstance(node, ast.Subscript | ast.NamedExpr) and is_words(node.value)


def reads_words(node):
    match node:
        case ast.Compare(ops=[ast.In() | ast.NotIn()], comparators=[text]):
            return is_words(text)
        case ast.Compare(left=text, comparators=[ast.Constant(str(phrase))]):
            return " " in phrase and is_words(text)
        case ast.Compare(left=text, comparators=[ast.Name(name)]):
            return name.isupper() and is_words(text)
        case ast.Call(ast.Attribute(subject, method), args) if method in READERS:
            return any(map(is_words, [subject, *args]))
    return False


def test_only_the_sorters_read_a_message():
    root = Path(foresum.__file__).parent
    readers = {
        f"{path.relative_to(root)}:{function.name}"
        for path in root.rglob("*.py")
        for function in ast.walk(ast.parse(path.read_text()))
        if isinstance(function, ast.FunctionDef | ast.AsyncFunctionDef)
        and any(map(reads_words, ast.walk(function)))
    }
    assert readers == SORTERS


@pytest.mark.parametrize(
    "code",
    [
        "WAITING in status.progress.message",
        "HELD_UP.search(progress.message)",
        "'expired' not in str(error).lower()",
        "str(error.__cause__).startswith('Binder')",
        "re.match('IO', error.args[0])",
        "outcome.message == 'it is gone'",
    ],
)
def test_each_way_to_read_one_is_found(code):
    assert any(map(reads_words, ast.walk(ast.parse(code))))


def test_a_quoted_value_does_not_choose_the_sqlstate():
    error = foresum.QueryError("Conversion Error: Could not convert string 'no table' to INT32")
    assert state_of(error) == "22P02"
