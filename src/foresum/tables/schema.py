"""One schema for files that differ.

Columns are matched by name, whatever their case or order. Each gets a type that holds the values
of every file, which does not depend on the order of the files. Where Parquet files disagree
beyond that (a number here and text there) the table is refused. Text has no declared types, so
there the column is text. But a refresh never makes it so, as that would change what queries mean.
"""

import json
import re
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

from foresum.engine import Engine, literal, quote
from foresum.model.errors import QueryError, TableError
from foresum.model.table import Column, Quirk, Shape

UNTYPED = '"NULL"'
"""The type of a column in which a file has no value at all."""
UNTYPED_PART = re.compile(rf"{UNTYPED}(?! )")
"""A field that is named NULL has a space after it."""
RESERVED = ("_chunk", "_block", "_weight")
MOST_FIELDS = 1000
"""A JSON object with more keys is a MAP."""
FAMILIES = {
    "number": re.compile(r"U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\(\d+,\d+\)"),
    "time": re.compile(r"DATE|TIMESTAMP(_S|_MS|_NS)?"),
    "instant": re.compile(r"TIMESTAMP WITH TIME ZONE|TIMESTAMPTZ(_NS)?"),
    "clock": re.compile(r"TIME(_NS)?"),
    "list": re.compile(r".*\[\]", re.DOTALL),
    "struct": re.compile(r"STRUCT\(.*\)", re.DOTALL),
    "map": re.compile(r"MAP\(VARCHAR, .*\)", re.DOTALL),
}


class _Holder(NamedTuple):
    """A column as some files have it, with the name of one of them."""

    column: Column
    quirks: set[Quirk]
    path: str


@lru_cache(maxsize=1024)
def _family(kind: str) -> str:
    return next((name for name, form in FAMILIES.items() if form.fullmatch(kind)), kind)


def is_ordered(kind: str) -> bool:
    """Whether summaries keep a minimum and maximum for this type."""
    return _family(kind) in ("number", "time", "instant", "VARCHAR", "BOOLEAN")


def is_temporal(kind: str) -> bool:
    return _family(kind) in ("time", "instant", "clock")


def is_instant(kind: str) -> bool:
    return _family(kind) == "instant"


def stated_types(engine: Engine, types: Mapping[str, str]) -> dict[str, str]:
    """By lower-case name."""
    return {name.lower(): _spell_type(engine, name, text) for name, text in types.items()}


def _spell_type(engine: Engine, column: str, text: str) -> str:
    """A type that a user gave, as DuckDB prints it. The text is never run as SQL."""
    try:
        return engine.describe(f"SELECT from_json('null', {literal(json.dumps(text))})")[0].type
    except QueryError:
        raise TableError(f"{text!r}, given for {column} in `types`, is not a type") from None


def keeps_order(engine: Engine, before: str, after: str) -> bool:
    """Whether a minimum is still the minimum once it is cast."""
    return is_ordered(before) and widest(engine, {before, after}, is_text=False) == after


def widest(engine: Engine, kinds: Iterable[str], is_text: bool) -> str | None:
    """The type that holds the values of all these, if there is one."""
    typed = sorted(set(kinds) - {UNTYPED})
    if len(typed) <= 1:
        return typed[0] if typed else UNTYPED
    families = {_family(kind) for kind in typed}
    if families == {"list"}:
        item = widest(engine, (kind.removesuffix("[]") for kind in typed), is_text)
        return item and f"{item}[]"
    if families == {"struct"}:
        return _widest_struct(engine, typed, is_text)
    if families == {"map"} or (is_text and families == {"map", "struct"}):
        values = (member.type for kind in typed for member in _members(engine, kind))
        value = widest(engine, values, is_text)
        return value and f"MAP(VARCHAR, {value})"
    if is_text and families == {"number"} and "DOUBLE" not in typed and any(map(_scale, typed)):
        return f"DECIMAL(38,{max(map(_scale, typed))})"
    if families in ({"number"}, {"time"}, {"instant"}, {"clock"}):
        return _widest_scalar(engine, typed)
    if not is_text:
        return None
    return "JSON" if "JSON" in typed and "VARCHAR" not in typed else "VARCHAR"


def type_at(engine: Engine, kind: str, route: Sequence[str | None]) -> str:
    """The type inside `kind` that these keys lead to. None stands for a list's items."""
    for key in route:
        members = _members(engine, kind)
        inner = (m.type for m in members if m.name.lower() in ("", (key or "").lower()))
        kind = next(inner, kind)
    return kind


def _members(engine: Engine, kind: str) -> list[Column]:
    """A struct's fields, or, with no name, a list's items or a map's values."""
    match _family(kind):
        case "list":
            return [Column("", kind.removesuffix("[]"))]
        case "map":
            return [Column("", kind.removeprefix("MAP(VARCHAR, ")[:-1])]
        case "struct":
            return engine.describe(f"SELECT unnest(NULL::{kind})")
    return []


def _widest_struct(engine: Engine, kinds: list[str], is_text: bool) -> str | None:
    fields: dict[bytes, list[Column]] = {}
    for kind in kinds:
        for field in _members(engine, kind):  # DuckDB ignores the case of ASCII letters only
            fields.setdefault(field.name.encode().lower(), []).append(field)
    if is_text and len(fields) > MOST_FIELDS:
        value = widest(engine, (field.type for same in fields.values() for field in same), is_text)
        return value and f"MAP(VARCHAR, {value})"
    merged = []
    for same in fields.values():
        if (wide := widest(engine, (field.type for field in same), is_text)) is None:
            return None
        merged.append(f"{quote(same[0].name)} {wide}")
    return engine.describe(f"SELECT NULL::STRUCT({', '.join(merged)})")[0].type


def _widest_scalar(engine: Engine, kinds: list[str]) -> str | None:
    if "FLOAT" in kinds:  # DuckDB would round integers and decimals to single precision
        return "DOUBLE"
    wide = engine.describe(" UNION ALL ".join(f"SELECT NULL::{kind}" for kind in kinds))[0].type
    would_round = wide != "DOUBLE" and _scale(wide) < max(map(_scale, kinds))  # past 38 digits
    return None if would_round else wide


def _scale(kind: str) -> int:
    return int(kind.partition(",")[2].removesuffix(")") or 0)


def unify(
    engine: Engine,
    examples: Mapping[Shape, str],
    is_text: bool,
    partitions: Sequence[Column],
    stated: Mapping[str, str],
    before: Mapping[str, str],
) -> tuple[Column, ...]:
    """The table's columns, from each shape with the name of one file.

    The `stated` types, and those that the columns had `before`, are by lower-case name.
    """
    holders: dict[str, list[_Holder]] = {}
    for shape, path in examples.items():
        overridden = {key.lower() for key in shape.partitions}
        for column in shape.with_index:
            found = holders.setdefault(column.name.lower(), [])
            if column.name.lower() not in overridden:
                found.append(_Holder(column, shape.quirks_of(column.name), path))
    for column in partitions:
        found = holders.setdefault(column.name.lower(), [])
        if all(holder.column.type != "VARCHAR" for holder in found):  # a folder's name is text too
            found.append(_Holder(column, set(), f"the {column.name}= folders"))
    if not holders:
        raise TableError("every file of the source is empty, so it has no columns")
    if unknown := [name for name in stated if name not in holders]:
        raise TableError(f"`types` names {unknown[0]}, but the columns are {', '.join(holders)}")
    refuse_mixed_units(examples)
    return tuple(
        _unified(engine, found, is_text, stated.get(key), before.get(key))
        for key, found in holders.items()
    )


def refuse_mixed_units(examples: Mapping[Shape, str]) -> None:
    columns: dict[str, dict[str, str]] = {}
    for shape, path in examples.items():
        for name in dict(shape.quirks or ()):
            if unit := " and ".join(sorted(q for q in shape.quirks_of(name) if q[:3] == "in ")):
                units = columns.setdefault(name.lower(), {})
                units[unit] = path
                if len(units) > 1:
                    where = " and ".join(map(" in ".join, units.items()))
                    raise TableError(
                        f"the durations of {name} are {where}. Rewrite them in one unit"
                    )


def _unified(
    engine: Engine, holders: list[_Holder], is_text: bool, stated: str | None, before: str | None
) -> Column:
    name = holders[0].column.name
    has_zone = any(is_instant(holder.column.type) for holder in holders)
    files: dict[str, str] = {}
    for column, quirks, path in holders:
        kind = column.type
        if "int96" in quirks and kind == "TIMESTAMP" and has_zone:
            kind = "TIMESTAMP WITH TIME ZONE"  # as Spark and Hive mean it
        files.setdefault(kind, f"{path} (as INT96)" if "int96" in quirks else path)
    twin = next((holder for holder in holders if "twin" in holder.quirks), None)
    if twin and (other := next((h for h in holders if h.column != twin.column), None)):
        raise TableError(
            f"{twin.path} has two columns or fields named as {name} but for case, so it cannot "
            f"be matched to {other.path}, which has them in another order or lacks one"
        )
    renamed = {"renamed" in holder.quirks: holder.path for holder in holders}
    if len(renamed) > 1:
        raise TableError(
            f"{renamed[False]} has a column {name}, and in {renamed[True]} that name was given to "
            "another, whose own is empty or is there twice"
        )
    wide = stated or widest(engine, files, is_text)
    where = " and ".join(f"{kind} in {path}" for kind, path in files.items())
    if wide is None or name.lower() in RESERVED:
        why = "its name is reserved" if wide else "no one type holds them all. State one in `types`"
        raise TableError(f"column {name} is {where}: {why}")
    if before and wide == UNTYPED:
        return Column(name, before)
    if before and not stated and _gains_text(engine, before, wide):
        raise TableError(f"column {name} is {where}, and {stays_typed(before)}")
    return Column(name, UNTYPED_PART.sub("VARCHAR", wide))


def stays_typed(kind: str) -> str:
    return (
        f"a refresh never turns {kind} into text. Correct the values, or add the table again with "
        "`replace`: with `nulls` for words that mean null, or as it is if the column is text"
    )


def _gains_text(engine: Engine, before: str, after: str) -> bool:
    """Whether a type, or a member of it at any depth, has become text."""
    if before in (after, "VARCHAR", "JSON"):
        return False
    now = {member.name.lower(): member.type for member in _members(engine, after)}
    return after in ("VARCHAR", "JSON") or any(
        _gains_text(engine, old.type, now.get(old.name.lower()) or now.get("", old.type))
        for old in _members(engine, before)
    )
