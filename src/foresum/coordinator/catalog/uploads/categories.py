"""DuckDB ignores the order of an Arrow dictionary, so ordered texts are noted as an ENUM.

A stored ENUM lists either all the categories that were declared, or only values of its own column,
so it tells nothing of any other column. But DuckDB compares two ENUMs as text unless they are the
same. So each notes which part of the categories it has, and a job gives one ENUM to all the parts
that it may read, and to no part of other categories. That ENUM lasts no longer than the job.
"""

import hashlib
import re
from collections import ChainMap, Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import islice, pairwise
from typing import NamedTuple

import msgspec
import pyarrow as pa

from foresum.coordinator.catalog.uploads.ordering import (
    TEXTS,
    is_ordered_text,
    nests_ordered_text,
    type_around,
)
from foresum.model.arrow.crossing import STORED
from foresum.model.arrow.nesting import children
from foresum.model.arrow.scales import mark
from foresum.model.arrow.taking import taken
from foresum.model.errors import QueryError, TableError
from foresum.model.job import ColumnsByTable, Loan
from foresum.model.sql.lexing import Token, literal, spell, statements
from foresum.sql.syntax.intake import enum_names

PART = b"foresum.part"
MOST_UNUSED = 1_000
MOST_LISTED = 100_000
"""Every query of the table pays for each category of each column."""
_CODED = pa.dictionary(pa.int32(), pa.large_string())
_NAME_OR_ENUM = re.compile(r"""("[^"]*"|ENUM\((?:'[^']*'|, )*+\))""")
_DESCRIBES = re.compile(r"\s*(describe|desc|show)\b", re.IGNORECASE)
"""Such a query compares no values, and so needs no mark."""


class CategoryRanks(NamedTuple):
    whole: str
    """The digest of all the categories."""
    ranks: dict[str, int]
    is_whole: bool = False
    """Whether it has them all because they were declared, and not for the rows that have them."""

    def only(self, names: set[str]) -> "CategoryRanks":
        ranks = {name: rank for name, rank in self.ranks.items() if name in names}
        return self if ranks == self.ranks else CategoryRanks(self.whole, ranks)

    def sql(self) -> str:
        names = ", ".join(map(literal, sorted(self.ranks, key=self.ranks.__getitem__)))
        return f"ENUM({names})" if names else "VARCHAR"


Spelling = list[str | CategoryRanks]
"""A column's type, in pieces. Parts may lie in a list or a struct."""
Changes = list[tuple[int, Spelling]]
"""By the column's place."""


def noted(rows: pa.Table, may_refuse: bool = True, sent: pa.Table | None = None) -> pa.Table:
    """With all the categories, unless very many are unused. Very many in text's order stay text.

    So do too many in another order, if they may not be refused. The rows as they were `sent`
    still have the nested dictionaries that have been decoded since.
    """
    parts, fuller = (dict[tuple[int, int], CategoryRanks]() for _ in range(2))
    spellings = dict(_declared_types(rows, rows if sent is None else sent, may_refuse))
    for place, spelling in spellings.items():
        texts = _texts(rows[place])
        for at, part in enumerate(spelling):
            if isinstance(part, CategoryRanks):
                used = parts[place, at] = part.only(texts)
                is_sparse = len(part.ranks) - len(used.ranks) > MOST_UNUSED
                fuller[place, at] = used if is_sparse else part
    earlier = _parts([rows.schema])
    while parts and (listed := _listed([*earlier, *parts.values()])) > MOST_LISTED:
        (place, _), largest = max(parts.items(), key=lambda item: len(item[1].ranks))
        if may_refuse:
            raise TableError(
                f"{rows.field(place).name} uses {len(largest.ranks):,} ordered categories. The "
                f"ENUMs of all columns would list {listed:,}, and may list {MOST_LISTED:,}. "
                "Make them unordered, and add their codes as a column"
            )
        parts = {place: part for place, part in parts.items() if part.whole != largest.whole}
    if _listed([*earlier, *(fuller[place] for place in parts)]) <= MOST_LISTED:
        parts = {place: fuller[place] for place in parts}
    for place in {place for place, _ in parts}:
        own = [
            each if isinstance(each, str) else parts.get((place, at), "VARCHAR")
            for at, each in enumerate(spellings[place])
        ]
        rows = changed(rows, [(place, own)])
    return rows


def narrowed(rows: pa.Table) -> pa.Table:
    """For a purge: each column without the categories that none of its rows has.

    The order is then in the notes alone, as a purge makes each dictionary anew.
    """
    rows = noted(rows, may_refuse=False)  # an earlier release's upload
    for place, field in enumerate(rows.schema):
        if spelling := _spelling(field):
            used = _texts(rows[place])
            own = [each if isinstance(each, str) else each.only(used) for each in spelling]
            rows = changed(rows, [(place, own)])
        if is_ordered_text(field.type):
            coded = rows[place].cast(_CODED)
            rows = rows.set_column(place, rows.field(place).with_type(_CODED), coded)
    return rows


def are_whole(schemas: Iterable[pa.Schema]) -> bool:
    return all(part.is_whole for part in _parts(schemas))


def changes(
    schemas: Mapping[str, pa.Schema],
    sql: str = "",
    types: Iterable[str] = (),
    makes_table: bool = False,
) -> dict[str, Changes]:
    """By table, what makes a job's parts compare as their wholes would.

    They may also meet an ENUM that its query spells out, or one in the `types` of its other tables.
    """
    shared, found = _shared(_parts(schemas.values())), defaultdict[str, Changes](list)
    others = (text for schema in schemas.values() for text in _unparted(schema))
    shared |= {part.whole: part for text in (sql, *types, *others) for part in _spelt(text)}
    if makes_table or not _DESCRIBES.match(sql):
        shared = _told_apart(shared, makes_table)
    for name, schema in schemas.items():
        for place, spelling in enumerate(map(_spelling, schema)):
            if any(
                p.ranks != shared[p.whole].ranks for p in spelling if isinstance(p, CategoryRanks)
            ):
                wider = [each if isinstance(each, str) else shared[each.whole] for each in spelling]
                found[name].append((place, wider))
    return dict(found)


def loans(
    schemas: Mapping[str, pa.Schema],
    types: Mapping[str, Mapping[str, str]],
    changes: Mapping[str, Changes],
) -> tuple[Loan, ...]:
    """One for each list of categories that these changes draw on. `types` are of other tables."""
    takers, givers = (defaultdict[str, ColumnsByTable](dict) for _ in range(2))

    def note(found: dict[str, ColumnsByTable], table: str, column: str, own: Spelling) -> None:
        parts = (p for each in own for p in (_spelt(each) if isinstance(each, str) else [each]))
        for whole in {part.whole for part in parts}:
            found[whole][table.lower()] = (*found[whole].get(table.lower(), ()), column)

    for table, schema in schemas.items():
        for place, spelling in changes.get(table, ()):
            note(takers, table, schema.field(place).name, spelling)
        for field in schema:
            note(givers, table, field.name, _spelling_or_type(field))
    for table, columns in types.items():
        for column, kind in columns.items():
            note(givers, table, column, [kind])
    return tuple(Loan(takers[whole], givers[whole]) for whole in sorted(takers))


def changed(rows: pa.Table, changes: Changes) -> pa.Table:
    for place, spelling in changes:
        text = "".join(each if isinstance(each, str) else each.sql() for each in spelling)
        notes = {PART: msgspec.json.encode(spelling, order="sorted"), STORED: text.encode()}
        field = rows.field(place)
        field = field.with_metadata((field.metadata or {}) | notes)
        rows = rows.set_column(place, field, rows[place])
    return rows


def inherited(rows: pa.Table, schemas: Iterable[pa.Schema]) -> pa.Table:
    """A query's ENUM is a part if it is one that its job had. Unless that is whole, it narrows."""
    read = {part.sql(): part for part in _shared(_parts(schemas)).values() if part.ranks}
    for place, field in enumerate(rows.schema):
        pieces = _NAME_OR_ENUM.split((field.metadata or {}).get(STORED, b"").decode())
        if found := read.keys() & pieces:
            used = _texts(rows[place])
            own = {t: read[t] if read[t].is_whole else read[t].only(used) for t in found}
            rows = changed(rows, [(place, [own.get(text, text) for text in pieces if text])])
    return rows


def _shared(parts: Iterable[CategoryRanks]) -> dict[str, CategoryRanks]:
    """By digest."""
    found = defaultdict[str, list[CategoryRanks]](list)
    for part in parts:
        found[part.whole].append(part)
    return {
        whole: CategoryRanks(
            whole, dict(ChainMap(*(p.ranks for p in own))), all(p.is_whole for p in own)
        )
        for whole, own in found.items()
    }


def _told_apart(shared: dict[str, CategoryRanks], makes_table: bool) -> dict[str, CategoryRanks]:
    """Only its type tells whose categories a query's column has, so each needs one of its own.

    A part that lacks that gets a mark. One with no category has nothing to compare, and needs a
    mark only to be known in a table that is made of it.
    """
    counts = Counter(part.sql() for part in shared.values())
    return shared | {
        whole: CategoryRanks(
            whole, part.ranks | {mark(whole): max(part.ranks.values(), default=0) + 1}
        )
        for whole, part in shared.items()
        if not part.is_whole and (counts[part.sql()] > 1 if part.ranks else makes_table)
    }


def _listed(parts: list[CategoryRanks]) -> int:
    """How many categories their ENUMs list, in a job that has them all."""
    shared = _shared(parts)
    return sum(len(shared[part.whole].ranks) for part in parts)


def _declared_types(
    rows: pa.Table, sent: pa.Table, may_refuse: bool
) -> Iterator[tuple[int, Spelling]]:
    """Of the columns that have ordered texts, and no note of their order yet."""
    for place, field in enumerate(rows.schema):
        if is_ordered_text(field.type) and not _spelling(field):
            yield place, [_declared(rows[place]) or "VARCHAR"]
        elif nests_ordered_text(sent[place].type) and not any(_spelling_or_type(field)):
            with suppress(*[] if may_refuse else [TableError]):
                own = type_around(field.name, sent[place], field.type)
                yield place, [p if isinstance(p, str) else _declared(p) or "VARCHAR" for p in own]


def _declared(column: "pa.ChunkedArray") -> CategoryRanks | None:
    """None if they are to stay text."""
    wide = pa.dictionary(pa.int32(), pa.large_string(), ordered=True)
    every = column.cast(wide).combine_chunks().dictionary.drop_null().unique().to_pylist()
    is_many = len(every) > MOST_UNUSED and every == sorted(every)
    if is_many or not every or any("\0" in name for name in every):
        return None
    return _whole(every)


def _spelt(sql: str) -> Iterator[CategoryRanks]:
    """The ENUMs that a query or a type lists."""
    for tokens in statements(sql) if "enum" in sql.lower() else ():
        for at, (word, bracket) in enumerate(pairwise(tokens)):
            if (word.name.lower(), bracket.text) == ("enum", "("):
                with suppress(QueryError):  # it is no type
                    yield _whole(_names(_bracketed(islice(tokens, at + 2, None))))


def _bracketed(tokens: Iterable[Token]) -> list[Token]:
    """Up to the end of a bracket that is open."""
    inside, depth = list[Token](), 1
    for token in tokens:
        if not (depth := depth + (token.text == "(") - (token.text == ")")):
            break
        inside.append(token)
    return inside


def _names(listed: list[Token]) -> list[str]:
    """A stored type has plain strings, and may have too many to be parsed for each job."""
    if all(t.text[0] == "'" for t in listed[::2]) and all(t.text == "," for t in listed[1::2]):
        return [token.value for token in listed[::2]]
    return enum_names(spell(listed))


def _unparted(schema: pa.Schema) -> Iterator[str]:
    """What its columns' types say besides their parts."""
    for field in schema:
        yield from (each for each in _spelling_or_type(field) if isinstance(each, str))


def _spelling_or_type(field: "pa.Field") -> Spelling:
    return _spelling(field) or [(field.metadata or {}).get(STORED, b"").decode()]


def _whole(every: list[str]) -> CategoryRanks:
    whole = hashlib.sha256(msgspec.json.encode(every)).hexdigest()[:16]
    return CategoryRanks(whole, {name: rank for rank, name in enumerate(every)}, is_whole=True)


def _texts(column: "pa.ChunkedArray") -> set[str]:
    """All that its rows have, at any depth."""
    found, arrays = set[str](), list(map(taken, column.chunks))
    while arrays:
        kind = (array := arrays.pop()).type
        if pa.types.is_dictionary(kind):
            arrays.append(taken(array.dictionary, array.indices.unique()))
        elif kind in TEXTS:
            found.update(array.cast(pa.large_string()).unique().drop_null().to_pylist())
        elif kind.num_fields:
            arrays += children(array)
    return found


def _parts(schemas: Iterable[pa.Schema]) -> list[CategoryRanks]:
    pieces = (each for schema in schemas for field in schema for each in _spelling(field))
    return [each for each in pieces if isinstance(each, CategoryRanks)]


def _spelling(field: "pa.Field") -> Spelling:
    """Empty if it has no part. An upload may note anything at all."""
    with suppress(KeyError, ValueError):
        return msgspec.json.decode((field.metadata or {})[PART], type=Spelling)
    return []
