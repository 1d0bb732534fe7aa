"""The grammar of the statements that write. The queries within them are left to DuckDB's parser."""

import re
from collections.abc import Iterator, Mapping, Sequence
from itertools import accumulate

from foresum.model.errors import QueryError
from foresum.model.sql.change import Change, Kind, quoted
from foresum.model.sql.lexing import Token, beginning, spell, statements
from foresum.model.sql.nesting import with_types

FORMS = {
    "create": "CREATE [OR REPLACE] [TEMPORARY] VIEW or TABLE [IF NOT EXISTS] name AS SELECT ..., "
    "CREATE TABLE name (column type, ...) with no constraints, or CREATE SCHEMA name",
    "drop": "DROP VIEW, TABLE or SCHEMA [IF EXISTS] name",
    "insert": "INSERT INTO name [(columns)] and a query or VALUES",
    "delete": "DELETE FROM name [WHERE condition], with EXISTS in place of USING",
    "truncate": "TRUNCATE [TABLE] name",
    "alter": "ALTER TABLE or VIEW name RENAME TO name, "
    "or ALTER SCHEMA name SET (tables = number, mb = number)",
}
"""By the word that each begins with."""
DATABASE, PUBLIC, TEMPORARY = "foresum", "public", "pg_temp"
QUOTAS = "tables", "mb"
_KINDS: tuple[Kind, ...] = "view", "table", "schema"
_CONSTRAINTS = {"not", "default", "primary", "unique", "check", "references", "foreign", "like"}
_CONSTRAINTS |= {"constraint", "generated", "collate", "exclude"}
_QUERY_WORDS = {"select", "with", "values", "from", "table", "("}
_OPENINGS = {*_QUERY_WORDS, "describe", "desc", "show", "summarize"} - {"("}
_OPENINGS |= {"pivot", "unpivot", "pivot_wider", "pivot_longer"}
_CLAUSES = {",", "union", "except", "intersect", "order", "limit", "offset", "fetch", "returning"}
_NO_DIGITS = re.compile(r"(?i)\b(numeric|decimal|dec)\b(?!\s*\()")
OPEN, OPEN_KIND = "NUMERIC", "OPEN"
"""The type of a column that Postgres would give any number of places, and its `Entry.kinds`."""
_MATCHING = re.compile(r"""SELECT 1 (AS \S+ )?(?=FROM )""")


def read_write(tokens: list[Token]) -> tuple[Change, list[Token]]:
    """With its query, if it has one. That of a DELETE gives a row for each that is to go."""
    text = _Text(tokens)
    verbs = {"create": _create, "drop": _drop, "insert": _insert, "delete": _delete}
    return (verbs | {"truncate": _truncate, "alter": _alter})[tokens[0].name](text)


def spelled(change: Change, query: str) -> str:
    """The statement that makes this change with another query."""
    if change.verb == "insert":
        columns = f" ({', '.join(map(quoted, change.columns))})" * bool(change.columns)
        return f"INSERT INTO {change.quoted}{columns} {query}"
    if change.verb == "delete":
        if not (start := _MATCHING.match(query)):
            raise QueryError("A DELETE with this condition is not supported.")
        return f"DELETE {query[start.end() :]}"
    words = "CREATE", "OR REPLACE" * change.replaces, "TEMPORARY" * change.is_temporary
    lenient, using = "IF NOT EXISTS" * change.is_lenient, "USING iceberg" * change.is_iceberg
    parts = *words, change.kind.upper(), lenient, change.quoted, using, "AS", query
    return " ".join(filter(None, parts))


def deletion_of(matching: str) -> tuple[str, str]:
    """The table of a DELETE's query, with its alias, and the condition."""
    (tokens,) = statements(matching)
    at = _place_of("where", tokens)
    return spell(tokens[3:at]), spell(tokens[at + 1 :])


def listed_types(change: Change, types: Mapping[str, str]) -> dict[str, str]:
    """Of the columns that an INSERT fills, in its order. `types` are the table's."""
    spelling = {name.lower(): name for name in types}
    if unknown := [name for name in change.columns if name.lower() not in spelling]:
        raise QueryError(f"{change.name} has no column {unknown[0]}.")
    listed = [spelling[name.lower()] for name in change.columns] or list(types)
    if len(set(listed)) < len(listed):
        raise QueryError("An INSERT may list each column only once.")
    return {name: types[name] for name in listed}


def assigned_types(types: Mapping[str, str], kinds: Mapping[str, str]) -> dict[str, str]:
    """What Postgres would cast each column's values to. `kinds` are the table's `Entry.kinds`."""
    return {name: OPEN if is_open(name, kind, kinds) else kind for name, kind in types.items()}


def is_open(column: str, type: str, kinds: Mapping[str, str]) -> bool:
    """Whether Postgres has it as a `numeric` of any places, or as a float while we do not."""
    kind = {name.lower(): kind for name, kind in kinds.items()}.get(column.lower())
    return kind == OPEN_KIND or (kind == "FLOAT" and type not in ("FLOAT", "DOUBLE"))


def in_either_dialect(type: str) -> str:
    return with_types(type, {"FLOAT": "REAL", "BLOB": "BYTEA"})


def with_casts(query: str, types: Sequence[str]) -> str:
    """An INSERT's query with its columns' casts, for a translation to give them their meaning.

    Any further column is kept, and text is not made bytes, so that both are refused later.
    """
    if (values := with_cast_values(query, types)) is not None:
        return values
    names = [f"c{number}" for number in range(len(types))]
    items = (
        name if kind in (OPEN, "BLOB") else f"CAST({name} AS {in_either_dialect(kind)}) AS {name}"
        for name, kind in zip(names, types, strict=True)
    )
    listed = ", ".join(names)
    return f"SELECT {', '.join(items)}, * EXCLUDE ({listed}) FROM (\n{query}\n) AS given({listed})"


def with_cast_values(query: str, types: Sequence[str]) -> str | None:
    """Each of a plain VALUES takes its column's type. Left alone, `'007'` beside 1 would be 7."""
    (tokens,) = statements(query)
    while _is_bracketed(tokens) and tokens[2:]:
        tokens = tokens[1:-1]
    if tokens[0].text.lower() != "values" or not all(map(_is_bracketed, _listed(tokens[1:]))):
        return None
    rows = [_listed(row[1:-1]) for row in _listed(tokens[1:])]
    if any(len(row) != len(types) or not all(row) for row in rows):
        raise wrong_count(len(types))
    kinds = list(map(in_either_dialect, types))

    def cast(item: list[Token], kind: str) -> str:
        is_default = spell(item).lower() == "default"
        is_cast = item[0].name == "cast" and _is_bracketed(item[1:])
        if is_cast and spell(item).endswith(f" AS {kind})"):
            return spell(item)
        return f"CAST({'NULL' if is_default else spell(item)} AS {kind})"

    return "VALUES " + ", ".join(f"({', '.join(map(cast, row, kinds))})" for row in rows)


def bounded_text(length: int) -> str:
    """As `Entry.kinds` has it."""
    return f"VARCHAR({length})"


def length_in(kind: str) -> int | None:
    return int(found[1]) if (found := re.fullmatch(r"VARCHAR\((\d+)\)", kind)) else None


def wrong_count(columns: int) -> QueryError:
    return QueryError(f"Each row of this INSERT must have {columns} values, one for each column.")


class _Text:
    def __init__(self, tokens: list[Token]) -> None:
        self._tokens, self.rest = tokens, tokens[1:]

    def refusal(self) -> QueryError:
        opening, verb = beginning(self._tokens, 3), self._tokens[0].name
        return QueryError(f"{opening} is not supported in this form. Write {FORMS[verb]}.")

    def takes(self, *words: str) -> bool:
        is_next = tuple(token.text.lower() for token in self.rest[: len(words)]) == words
        del self.rest[: len(words) * is_next]
        return is_next

    def expects(self, *words: str) -> None:
        if not self.takes(*words):
            raise self.refusal()

    def ends(self) -> list[Token]:
        if self.rest:
            raise self.refusal()
        return []

    def kind(self) -> Kind:
        if (kind := next((each for each in _KINDS if self.takes(each)), None)) is None:
            raise self.refusal()
        return kind

    def word(self) -> str:
        if not self.rest or self.rest[0].kind not in ("word", "quoted"):
            raise self.refusal()
        token = self.rest.pop(0)
        return token.text if token.kind == "word" else token.name

    def named(self, change: Change) -> Change:
        path = [self.word()]
        while self.takes("."):
            path.append(self.word())
        *above, name = path
        depth = 0 if change.kind == "schema" else 1
        if [each.lower() for each in above[: max(len(above) - depth, 0)]] not in ([], [DATABASE]):
            raise QueryError(f"The name {'.'.join(path)} is not supported.")
        if not (above and depth) or above[-1].lower() == PUBLIC:
            return change._replace(name=name)
        if above[-1].lower() == TEMPORARY:
            return change._replace(name=name, is_temporary=True)
        return change._replace(name=f"{above[-1]}.{name}", schema=above[-1])

    def bracketed(self) -> list[list[Token]]:
        """The items of the list that comes next, if one does."""
        if not self.rest or self.rest[0].text != "(":
            return []
        end = next((at for at, depth in enumerate(_depths(self.rest)) if not depth), 0)
        items, self.rest = _items(self.rest[1:end]), self.rest[end + 1 :]
        if not all(items):
            raise self.refusal()
        return items

    def query(self) -> list[Token]:
        if not self.rest or min(_depths(self.rest)) < 0:
            raise self.refusal()
        return self.rest


def _create(text: _Text) -> tuple[Change, list[Token]]:
    replaces = text.takes("or", "replace")
    is_temporary = text.takes("temporary") or text.takes("temp")
    change = Change("create", text.kind(), "", replaces, text.takes("if", "not", "exists"))
    change = text.named(change._replace(is_temporary=is_temporary))
    if change.is_temporary and (change.kind == "schema" or change.schema):
        raise text.refusal()
    if change.kind == "schema":
        owner = text.word() if text.takes("authorization") else ""
        if replaces:
            raise text.refusal()
        return change._replace(to=owner), text.ends()
    columns = text.bracketed()
    if change.kind == "table" and text.takes("using", "iceberg"):
        change = change._replace(is_iceberg=True)
    if text.takes("as"):
        query, names = text.query(), ", ".join(map(spell, columns))
        return change, _lexed(f"SELECT * FROM ({spell(query)}) AS q({names})") if names else query
    words = {token.name for item in columns for token in item if token.kind == "word"}
    if change.kind == "view" or min(map(len, columns), default=0) < 2 or words & _CONSTRAINTS:
        raise text.refusal()
    for name, *_ in (item for item in columns if _NO_DIGITS.search(spell(item[1:]))):
        why = "is not supported, as it would round. Write numeric(38, 9), say, or float8"
        raise QueryError(f"The column {name.name}, a numeric with no digits stated, {why}.")
    nulls = (f"CAST(NULL AS {spell(kind)}) AS {name.text}" for name, *kind in columns)
    return change._replace(is_blank=True), text.ends() + _lexed(
        f"SELECT {', '.join(nulls)} WHERE false"
    )


def _drop(text: _Text) -> tuple[Change, list[Token]]:
    change = text.named(Change("drop", text.kind(), "", False, text.takes("if", "exists")))
    return change._replace(
        cascades=not text.takes("restrict") and text.takes("cascade")
    ), text.ends()


def _alter(text: _Text) -> tuple[Change, list[Token]]:
    change = text.named(Change("rename", text.kind(), "", False, text.takes("if", "exists")))
    if change.kind != "schema":
        text.expects("rename", "to")
        name = text.word()
        return change._replace(to=f"{change.schema}.{name}" if change.schema else name), text.ends()
    text.expects("set")
    pairs = [[token.name for token in item] for item in text.bracketed()]
    quota = [(each[0], each[-1]) for each in pairs if each[1:-1] == ["="] and each[0] in QUOTAS]
    if not 0 < len(quota) == len(pairs) or not all(re.fullmatch(r"\d{1,15}", n) for _, n in quota):
        raise text.refusal()
    return change._replace(verb="limit", quota=tuple((k, int(n)) for k, n in quota)), text.ends()


def _insert(text: _Text) -> tuple[Change, list[Token]]:
    text.expects("into")
    change = text.named(Change("insert", "table", ""))
    first, second = ([token.text.lower() for token in text.rest[1:3]] + ["", ""])[:2]
    is_listed = first not in _QUERY_WORDS or (first == "values" and second != "(")
    columns = text.bracketed() if is_listed else []
    words = [token.text.lower() for token in text.query()]
    is_odd = _place_of("returning", text.rest) < len(words) or " on conflict " in " ".join(words)
    if is_odd or words[0] not in _QUERY_WORDS or any(len(item) > 1 for item in columns):
        raise text.refusal()
    return change._replace(columns=tuple(item[0].name for item in columns)), text.rest


def _delete(text: _Text) -> tuple[Change, list[Token]]:
    """A slip must not pass for an alias, nor become a subquery or a row once it has brackets."""
    text.expects("from")
    change, alias, condition = text.named(Change("delete", "table", "")), "", "true"
    if text.takes("as") or [token.text.lower() for token in text.rest[1:2]] == ["where"]:
        alias = f" AS {quoted(text.word())}"
        text.query()
    if text.rest:
        text.expects("where")
        words = [token.text.lower() for token in text.query()]
        outside = {word for word, depth in zip(words, _depths(text.rest), strict=True) if not depth}
        if words[0] in _OPENINGS or outside & _CLAUSES:
            raise text.refusal()
        condition = spell(text.rest)
    return change, _lexed(f"SELECT 1 FROM {change.quoted}{alias} WHERE ({condition})")


def _truncate(text: _Text) -> tuple[Change, list[Token]]:
    text.takes("table")
    change = text.named(Change("delete", "table", ""))
    return change, text.ends() + _lexed(f"SELECT 1 FROM {change.quoted} WHERE (true)")


def _lexed(sql: str) -> list[Token]:
    return statements(sql)[0]


def _depths(tokens: list[Token]) -> Iterator[int]:
    """After each."""
    return accumulate((t.text in ("(", "[", "{")) - (t.text in (")", "]", "}")) for t in tokens)


def _place_of(word: str, tokens: list[Token]) -> int:
    """Outside all brackets. If it is not there, their end."""
    pairs = enumerate(zip(tokens, _depths(tokens), strict=True))
    return next((at for at, (t, d) in pairs if not d and t.text.lower() == word), len(tokens))


def _items(tokens: list[Token]) -> list[list[Token]]:
    items = [list[Token]()]
    for token, depth in zip(tokens, _depths(tokens), strict=True):
        if token.text == "," and not depth:
            items.append([])
        else:
            items[-1].append(token if items[-1] else token._replace(before=""))
    return items


def _listed(tokens: list[Token]) -> list[list[Token]]:
    """DuckDB allows a comma after the last."""
    *first, last = _items(tokens)
    return first if first and not last else [*first, last]


def _is_bracketed(tokens: list[Token]) -> bool:
    return bool(tokens) and tokens[0].text == "(" and list(_depths(tokens)).count(0) == 1
