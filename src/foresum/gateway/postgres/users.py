"""`user`, `current_user` and their like, in a job. DuckDB would give its own name for them.

Each may also be a column, even of a view whose columns the caller cannot list. So the binder is
asked: a struct's key must be a constant, and one that the struct lacks is named in the error.
"""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator

from foresum.gateway.postgres import grouping
from foresum.gateway.postgres.catalog import CLAUSES, USERS
from foresum.gateway.postgres.inferring import Compile
from foresum.gateway.postgres.untyped import word_at
from foresum.model.errors import NotFound, QueryError
from foresum.model.lexing import Token, literal
from foresum.model.service import TableColumns

PROBE = "struct_extract(struct_pack(probe := 1), CAST({} AS VARCHAR))"
IS_CALL = 'Could not find key "duckdb" in struct'
IS_COLUMN = '"struct_extract" must be a constant'
NO_VALUE = "Parser Error"
MOST_PLACES = 8
"""Of one word, as each costs a compile of the whole query."""


async def with_user(
    tokens: list[Token],
    user: str,
    compile: Compile,
    list_tables: Callable[[], Awaitable[list[TableColumns]]],
) -> list[Token]:
    """Where the binder does not tell, `user` stays, as it is a common name. The others go, unless
    they are seen to be a table's name. The planner refuses a call that stays."""

    async def errors(query: list[Token], places: Iterable[int]) -> dict[int, str]:
        return {at: await _error(_probing(query, at), compile) for at in places}

    places = list(_places(tokens))
    if {tokens[at].name for at in places} == {"user"} and not await _error(tokens, compile):
        return tokens
    told = await errors(tokens, _asked(tokens, places))
    calls = {at for at, error in told.items() if IS_CALL in error}
    if calls:  # one that is a group's key passes for a column, until that key is replaced
        told |= await errors(_replaced(tokens, calls, user), told.keys() - calls)
        calls = {at for at, error in told.items() if IS_CALL in error}
    columns = {at for at, error in told.items() if IS_COLUMN in error}
    names = {tokens[at].name for at in columns} - {tokens[at].name for at in calls}
    unclear = {at for at in {*places} - calls - columns if NO_VALUE not in told.get(at, "")}
    unclear = {at for at in unclear if tokens[at].name in USERS - names}
    if calls or unclear:
        listed = _listed(tokens, await list_tables())
        calls |= {at for at in unclear if tokens[at].name not in listed}
        taken = set[str]().union(*listed.values())  # DuckDB calls before it reads an outer query's
        calls = {at for at in calls if tokens[at].name not in taken}
    calls -= _hiding_an_alias(tokens, calls)
    for word in {tokens[at].name for at in calls}:
        if not await _error(_disguised(tokens, word), compile):
            calls = {at for at in calls if tokens[at].name != word}
    return _replaced(tokens, calls, user) if calls else tokens


def _replaced(tokens: list[Token], places: set[int], user: str) -> list[Token]:
    changed, items = list(tokens), set(_whole_items(tokens))
    for at in places:
        name = f" AS {tokens[at].name}" * (at in items)
        changed[at] = tokens[at]._replace(text=f"CAST({literal(user)} AS VARCHAR){name}")
    return changed


def _hiding_an_alias(tokens: list[Token], calls: set[int]) -> set[int]:
    """In HAVING and QUALIFY, DuckDB puts the call before an alias, and a job may not."""
    places = {at for at, token in enumerate(tokens) if token.name.lower() == "user"}
    strings = (
        at for at, t in enumerate(tokens) if t.kind == "string" and t.value.lower() == "user"
    )
    places |= {at for at in strings if word_at(tokens, at - 1) != "="}  # as in `AS 'user'`
    late = [at for at in range(len(tokens)) if word_at(tokens, at) in ("having", "qualify")]
    return {at for at in places if at > late[0]} if late and places - calls else set()


def _probing(tokens: list[Token], at: int) -> list[Token]:
    probe = tokens[at]._replace(text=PROBE.format(tokens[at].text))
    return [*tokens[:at], probe, *tokens[at + 1 :]]


def _places(tokens: list[Token]) -> Iterator[int]:
    for at, token in enumerate(tokens):
        if token.kind == "word" and (token.name == "user" or token.name in USERS):
            is_qualifier = word_at(tokens, at + 1) == "." and word_at(tokens, at + 3) != "("
            if word_at(tokens, at - 1) not in ("as", ".") and not is_qualifier:
                yield at


def _asked(tokens: list[Token], places: list[int]) -> Iterator[int]:
    """Of a word with too many, one that cannot match a group's key. For `user`, none."""
    words = defaultdict[str, list[int]](list)
    for at in places:
        words[tokens[at].name].append(at)
    for word, alike in words.items():
        if len(alike) <= MOST_PLACES:
            yield from alike
        elif word != "user":
            roles = grouping.roles(tokens)
            yield next((at for at in alike if at not in roles or roles[at].is_key), alike[0])


async def _error(probe: list[Token], compile: Compile) -> str:
    """Its first line, as the others quote the query."""
    try:
        await compile(probe)
    except (QueryError, NotFound) as error:
        return str(error).partition("\n")[0]
    return ""


def _listed(tokens: list[Token], tables: list[TableColumns]) -> dict[str, set[str]]:
    """The columns of each table that it may name. One that is hidden may be `user`."""
    names = {token.name.lower() for token in tokens}
    named = (table for table in tables if table.name.lower() in names)
    return {table.name.lower(): {*map(str.lower, table.columns)} for table in named}


def _disguised(tokens: list[Token], word: str) -> list[Token]:
    """This compiles just if the query itself gives the word its meaning."""
    return [
        Token("word", f"_{word}", token.before) if token.name.lower() == word else token
        for token in tokens
    ]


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
