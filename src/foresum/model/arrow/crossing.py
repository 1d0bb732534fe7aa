"""The types of DuckDB's that Arrow does not hold, and how their values cross whole all the same.

| Type | In Arrow |
| --- | --- |
| `TIMETZ`, `BIT`, `BIGNUM` | Text, as Arrow would lose the zone, or give inner bytes |
| `INTERVAL`, `UHUGEINT` | Arrow's own, which is smaller. A value that is too large is an error |
| `UNION` | Arrow's own, which takes a null member for a null. Such a member is an error |
| `VARIANT` | Parquet's encoding, which only a mark on its field tells from a struct |
| `UUID`, `JSON`, `ENUM`, `HUGEINT` | Text or a decimal, which hold every value but not the type |

A column with any of them, at any depth, notes its type in its field. Rows that are `as_stored` get
those types back whenever a query reads them.
"""

import re
from collections.abc import Collection, Sequence
from typing import Any

import pyarrow as pa

from foresum.model.sql.nesting import with_types

Kind = Any
"""One of DuckDB's type objects."""

_EXPORTED, STORED = b"foresum.exported", b"foresum.stored"
_VARIANT = pa.struct([pa.field("metadata", pa.binary(), nullable=False), ("value", pa.binary())])
"""No struct of DuckDB's has a member that cannot be null."""
_AS_TEXT = ("TIME WITH TIME ZONE", "BIT", "BIGNUM")
_LIMITS = {
    "INTERVAL": (
        f"abs(hour({{0}})) >= {2**63 // (3600 * 10**9)}",
        "an INTERVAL whose hours come to over 292 years. Count it in days, or cast it to VARCHAR",
    ),
    "UHUGEINT": (f"{{0}} >= {2**127}::UHUGEINT", "a UHUGEINT of 2^127 or more. Cast it to VARCHAR"),
    "UNION": ("", "a UNION whose member is null. Use union_tag(x), and its members"),
}
_NOTED = re.compile(rf"\b({'|'.join([*_AS_TEXT, *_LIMITS])}|UUID|JSON|ENUM|HUGEINT|TUPLE)\b")
_CHANGED = re.compile(rf"\b({'|'.join([*_AS_TEXT, *_LIMITS])})\b")


class Crossing:
    """The way of one query's rows into Arrow."""

    def __init__(
        self, names: Sequence[str], kinds: Sequence[Kind], as_text: Collection[int] = ()
    ) -> None:
        """The columns in `as_text` are given as text, however large their values are."""
        self._names, self._kinds, self._as_text = names, kinds, as_text
        self._noted = {i: text for i, text in enumerate(map(str, kinds)) if needs_note(text)}
        self._changed = [i for i, text in self._noted.items() if _CHANGED.search(text)]
        self._tests = [
            (i, leaf, test)
            for i in self._changed
            for leaf in _LIMITS
            if (i not in as_text or leaf == "UNION")  # its text would not tell its tag
            and (test := _any_sql(f"#{i + 1}", kinds[i], leaf))
        ]

    def sql(self, sql: str) -> str | None:
        """What to run in place of the query, unless that will do."""
        if not self._changed:
            return None
        items = [f"#{i + 1}" for i in range(len(self._kinds))]
        for i in self._changed:
            leaves = (*_AS_TEXT, *(_LIMITS if i in self._as_text else ()))
            kind = with_types(self._noted[i], dict.fromkeys({*leaves} - {"UNION"}, "VARCHAR"))
            items[i] = f"CAST({items[i]} AS {kind})"
        items += [test for _, _, test in self._tests]
        select = ", ".join(f"{item} AS c{i}" for i, item in enumerate(items))
        return f"SELECT {select} FROM (\n{sql.rstrip().rstrip(';')}\n)"

    def too_large(self, rows: pa.Table) -> dict[int, str]:
        """By column of what `sql` gave, what it holds that has not crossed."""
        found = zip(self._tests, rows.columns[len(self._kinds) :], strict=True)
        return {i: _LIMITS[leaf][1] for (i, leaf, _), flags in found if len(flags.filter(flags))}

    def finish(self, rows: pa.Table) -> pa.Table:
        if self._changed:
            rows = rows.select(range(len(self._kinds))).rename_columns(self._names)
        for i, text in self._noted.items():
            rows = _with_note(rows, i, _EXPORTED, text)
        return rows


def as_stored(rows: pa.Table) -> pa.Table:
    """Rows that a query gave, as a table that has the types that the query had."""
    for i, field in enumerate(rows.schema):
        if text := (field.metadata or {}).get(_EXPORTED):
            rows = _with_note(rows, i, STORED, text)
    return rows


def with_variants(rows: pa.Table) -> pa.Table:
    """A table that is built from another's columns has lost their marks."""
    for i, kind in enumerate(rows.schema.types):
        if kind.id == _VARIANT.id and kind == _VARIANT:
            rows = _with_note(rows, i, b"ARROW:extension:name", "arrow.parquet.variant")
    return rows


def noted_type(field: pa.Field) -> str:
    """Of rows that a query gave. Empty if Arrow's own type is the one."""
    return str((field.metadata or {}).get(_EXPORTED, b"").decode())


def needs_note(kind: str) -> bool:
    return bool(_NOTED.search(kind))


def stored_types(schema: pa.Schema) -> dict[str, str]:
    """By column, where Arrow's own type is not the one. An upload may note anything at all."""
    notes = ((field.name, (field.metadata or {}).get(STORED)) for field in schema)
    return {name: text.decode() for name, text in notes if text}


def _with_note(rows: pa.Table, i: int, key: bytes, text: str | bytes) -> pa.Table:
    field = rows.field(i)
    return rows.set_column(i, field.with_metadata((field.metadata or {}) | {key: text}), rows[i])


def _members(kind: Kind) -> list[tuple[str, Kind]]:
    """Each with its name, quoted. A union's tag is none."""
    members = kind.children[kind.id == "union" :]
    return [('"' + name.replace('"', '""') + '"' if name else "", each) for name, each in members]


def _any_sql(value: str, kind: Kind, leaf: str) -> str | None:
    """Whether the value holds one of type `leaf` that is too large. None if it cannot."""

    def any_item(items: str, each: Kind) -> str | None:
        item = f"item{len(items)}{len(str(each))}"
        test = _any_sql(item, each, leaf)
        return test and f"list_bool_or(list_transform({items}, lambda {item}: {test}))"

    if kind.id in ("list", "array"):
        return any_item(value, kind.children[0][1])
    if kind.id == "map":
        tests = [any_item(f"map_{name}s({value})", each) for name, each in kind.children]
    elif kind.id == "union":
        tests = [_any_sql(f"({value}).{name}", each, leaf) for name, each in _members(kind)]
        if leaf == "UNION":
            nulls = (f"({value}).{name} IS NULL" for name, _ in _members(kind))
            tests.append(f"({value} IS NOT NULL AND {' AND '.join(nulls)})")
    elif kind.id in ("struct", "tuple"):
        members = enumerate(kind.children, 1)
        tests = [_any_sql(f"struct_extract_at({value}, {n})", k, leaf) for n, (_, k) in members]
    else:
        return _LIMITS[leaf][0].format(value) if str(kind) == leaf else None
    return " OR ".join(filter(None, tests)) or None
