"""The columns that `key=value` folders give to the files below them.

A folder never replaces values that a file stores: it may be coarser than they are, as a day is
beside its times, or be there by chance. It supplies a column only to files that lack it. One that
the source itself lies in does so only if they all do.

Where a table has a log, that gives the values, and folders' names mean nothing.
"""

import re
from collections.abc import Collection, Mapping, Sequence
from urllib.parse import unquote

import pyarrow as pa
from msgspec import DecodeError, json

from foresum.engine import Engine
from foresum.model.errors import TableError
from foresum.model.sql.types import INTEGERS, is_moment
from foresum.model.table import TYPED_EARLIER, Chunk, Column, Figures, Layout, Quirk, Shape
from foresum.model.unload import KEY_TYPE, KEY_TYPES
from foresum.tables.conversion import NULL_WORDS, given_column, has_odd_times, is_misspelt
from foresum.tables.schema import UNTYPED, is_instant, stays_typed
from foresum.tables.sources import asides
from foresum.tables.sources.listing import root_of
from foresum.tables.text.figures import MOST_WORDS

HIVE_NULL, FLINK_NULL = "__HIVE_DEFAULT_PARTITION__", "__DEFAULT_PARTITION__"
PADDED, MOST_PADDED_DIGITS = re.compile(r"0\d+"), 3
"""Months, hours and days of the year have no more. A longer one is a code, as zip codes are."""
MANY_ROWS = 1 << 40
FOLDER_TYPES = {
    "BIGINT": re.compile(r"\d{1,18}|-[1-9]\d{0,17}"),
    "DATE": re.compile(r"\d{4}-\d\d-\d\d"),
    "TIMESTAMP": re.compile(r"\d{4}-\d\d-\d\d([ T]\d\d:\d\d(:\d\d(\.\d{1,6})?)?)?"),
}


def partition_keys(path: str, stored: Sequence[Column], worded: Collection[str]) -> tuple[str, ...]:
    """The keys that give a file a column.

    A stored one with no type has no values either, unless it is `worded`: as text, `NA` is one.
    """
    names = {c.name.lower() for c in stored if c.type != UNTYPED or c.name in worded}
    return tuple(key for key in _texts(path) if key.lower() not in names)


def key_types(marks: Mapping[bytes, bytes] | None) -> tuple[Column, ...]:
    """What COPY has noted in a footer."""
    try:
        noted = json.decode((marks or {}).get(KEY_TYPES.encode(), b"{}"), type=dict[str, str])
    except DecodeError:
        return ()
    return tuple(Column(key, kind) for key, kind in noted.items() if KEY_TYPE.fullmatch(kind))


def quirks_of(path: str, keys: Collection[str]) -> tuple[tuple[str, Quirk], ...]:
    return tuple((key, "unfiled") for key in keys if _texts(path)[key] == FLINK_NULL)


def folders(chunk: Chunk, shape: Shape, as_text: Collection[str]) -> dict[str, str | None]:
    """The values of a file's keys. `NULL` is null, but in the columns of `as_text`."""
    if chunk.logged:
        return {key: value for key, value in chunk.logged.values if key in shape.partitions}

    def is_null(key: str, text: str) -> bool:
        is_word = text == "NULL" and key.lower() not in as_text
        return text == HIVE_NULL or is_word or (key, "unfiled") in (shape.quirks or ())

    return {
        key: None if is_null(key, text) else unquote(text)
        for key, text in (_texts(chunk.path) if shape.partitions else {}).items()
        if key in shape.partitions
    }


def refuse_words(chunk: Chunk, shape: Shape, before: Mapping[str, str]) -> None:
    """Raises `TableError` if a new file's folder would turn one of these types into text."""
    for key, text in folders(chunk, shape, ()).items():
        kind = before.get(key.lower(), "")
        form = FOLDER_TYPES.get("TIMESTAMP" if kind == "DATE" else kind)
        if form and text and text not in NULL_WORDS and not form.fullmatch(text):
            raise TableError(
                f"cannot take {chunk.path}: its folder has {key}={text}, and {stays_typed(kind)}"
            )


def folder_values(
    engine: Engine,
    chunks: Sequence[Chunk],
    shapes: Sequence[Shape],
    as_text: Collection[str],
    before: Mapping[str, str] = {},
) -> dict[Column, pa.Table]:
    """For each key, by chunk: whether it is `given`, and its `value`. `before` has old types."""
    by_path = [folders(c, shapes[c.shape], as_text) for c in chunks]
    found, types = {}, [{key.name: key.type for key in shape.key_types} for shape in shapes]
    for key in dict.fromkeys(key for values in by_path for key in values):
        texts = [values.get(key) for values in by_path]
        nulls = (c for c, values in zip(chunks, by_path, strict=True) if values.get(key, 0) is None)
        names = {_texts(chunk.path)[key] for chunk in nulls if not chunk.logged}
        if "NULL" in names and len(names) > 1:
            raise TableError(
                f"there are folders {key}=NULL and {key}={max(names)}, so NULL may be text. "
                f"If it is, state {key} as VARCHAR in `types`. If not, merge the folders"
            )
        column = pa.table(
            {"given": [key in values for values in by_path], "value": pa.array(texts, pa.string())}
        )
        noted = [types[chunk.shape].get(key) for chunk in chunks]
        kind = _noted_type(engine, column, noted, old := before.get(key.lower()))
        found[Column(key, kind or _folder_type(engine, column, old))] = column
    return found


def figures(by_folder: Mapping[Column, pa.Table]) -> tuple[Figures, ...]:
    """Of these keys, which are text, those that have only whole numbers and a word or so."""
    found = []
    for key, values in by_folder.items():
        texts = set(values["value"].unique().drop_null().to_pylist()).difference(NULL_WORDS)
        widths = {len(text) for text in texts if text.isdecimal()}
        words = [text for text in texts if not text.isdecimal()]
        if widths and len(words) <= MOST_WORDS and not re.search(r"\d", "".join(words)):
            found.append(Figures((key.name,), min(widths) * (len(widths) == 1), (), "folders"))
    return tuple(found)


def typed_earlier(engine: Engine, by_folder: Mapping[Column, pa.Table]) -> dict[str, str]:
    """A note on each of these keys, which are text, that a new table would have as numbers."""
    return {
        key.name: f"{key.name} is read as text, {TYPED_EARLIER}. If it holds numbers, add the "
        "table again with `replace`. If not, state its type in `types`"
        for key, values in by_folder.items()
        if key.type == "VARCHAR" and _folder_type(engine, values, None) == "BIGINT"
        if any(map(PADDED.fullmatch, values["value"].unique().drop_null().to_pylist()))
    }


def summaries_by_folders(engine: Engine, layout: Layout, paths: Sequence[str]) -> pa.Table:
    """Of files that cannot be read. A key is known only if all the table's files go by their
    folders for it, and the folder plainly has a value of its type."""
    shapes, texts = layout.shapes, [_texts(path) for path in paths]
    columns, outputs = {"rows": pa.array([MANY_ROWS] * len(paths))}, ['"rows"']
    for i, column in enumerate(layout.columns):
        kind = "BIGINT" if column.type in INTEGERS else column.type
        form = re.compile(".+") if kind == "VARCHAR" else FOLDER_TYPES.get(kind)
        if form and shapes and all(column.name in shape.partitions for shape in shapes):
            given = (unquote(own.get(column.name, "")) for own in texts)
            odd = HIVE_NULL, FLINK_NULL, "NULL", *NULL_WORDS
            values = [text if form.fullmatch(text) and text not in odd else None for text in given]
            columns[f"text{i}"] = pa.array(values, pa.string())
            value = f"TRY_CAST(text{i} AS {column.type})"
            outputs += [f"{value} AS min{i}", f"{value} AS max{i}"]
            outputs.append(f"if({value} IS NULL, NULL, 0)::BIGINT AS nulls{i}")
    return engine.query(f"SELECT {', '.join(outputs)} FROM folders", folders=pa.table(columns))


def refuse_misfits(
    engine: Engine,
    by_folder: Mapping[Column, pa.Table],
    stated: Mapping[str, str],
    zoneless: Collection[str] | None = None,
) -> None:
    """A folder's text, or a log's, must be a value of its column's stated type, in only one way.

    A log also gives its `zoneless` keys. Their times are in UTC, as those of stored columns are.
    """
    for key, values in by_folder.items():
        if (kind := stated.get(key.name.lower())) is None:
            continue
        cast, advice = f"TRY_CAST(value AS {kind})", ""
        fits = f"{cast} IS NOT NULL"
        fits += f" AND NOT ({is_misspelt('value', kind) or 'false'})"
        if kind in INTEGERS:
            fits += f" AND coalesce(TRY_CAST(value AS DOUBLE) = {cast}::DOUBLE, true)"
        elif is_instant(kind) and key.name.lower() in (zoneless or ()):
            fits += f" AND NOT {has_odd_times('value', 'DATE')}"
        elif is_moment(kind):
            fits += f" AND NOT {has_odd_times('value', kind)}"
            advice = f" with the year first and {'an' if is_instant(kind) else 'no'} offset"
        sql = f"SELECT min({given_column(kind)}) FROM folders WHERE NOT ({fits})"
        if (text := engine.query(sql, folders=values)[0][0].as_py()) is not None:
            place = "folder" if zoneless is None else "partition"
            raise TableError(
                f"the {place} {key.name}={text} does not hold a {kind}{advice}. "
                f"State another type for {key.name}, such as VARCHAR, and convert it in the query"
            )


def refuse_half_stored(examples: Mapping[Shape, str], source: str) -> None:
    """A folder above the source must not fill in for a column that only some files lack."""
    given = {key: path for shape, path in examples.items() for key in shape.partitions}
    for key, path in given.items():  # a worker may hold only a copy, and others the partitions
        is_below = key in _texts(path.removeprefix(root_of(source, path)))
        if is_below and key not in source and asides.may_be_copy(key, given.keys() - _texts(path)):
            raise asides.refusal(path)
    for shape, path in examples.items():
        below = _texts(path.removeprefix(root_of(source, path)))
        for key in (given.keys() & _texts(path).keys()) - {*shape.partitions, *below}:
            raise TableError(
                f"{key} is stored in {path}, but not in {given[key]}, and the source lies in a "
                f"{key}= folder. To fill it in from the folder, put a wildcard in the folder's name"
            )


def are_codes(texts: set[str]) -> bool:
    """Whether their leading zeros keep them from being read as numbers."""
    padded = set(filter(PADDED.fullmatch, texts))
    is_twice = any((text.lstrip("0") or "0") in texts for text in padded)
    return is_twice or padded == texts or any(len(text) > MOST_PADDED_DIGITS for text in padded)


def _texts(path: str) -> dict[str, str]:
    pairs = (part.partition("=") for part in path.split("/")[:-1] if "=" in part[1:])
    return {unquote(key): text for key, _, text in pairs}


def _noted_type(
    engine: Engine, column: pa.Table, noted: list[str | None], before: str | None
) -> str | None:
    """The type that all the files give. Once a table has it, others' folders may just fit it."""
    if len(kinds := set(filter(None, noted))) != 1:
        return None
    (kind,) = kinds
    cast = f"TRY_CAST({(value := given_column(kind))} AS {kind})"
    fits = f"if(noted IS NULL, {before == kind} AND {cast}::VARCHAR = value, {cast} IS NOT NULL)"
    sql = f"SELECT bool_and({value} IS NULL OR ({fits}) IS TRUE) FROM folders"
    folders = column.append_column("noted", pa.array(noted, pa.string()))
    return kind if engine.query(sql, folders=folders)[0][0].as_py() else None


def _folder_type(engine: Engine, column: pa.Table, before: str | None) -> str:
    if not (texts := set(column["value"].unique().drop_null().to_pylist())):
        return UNTYPED
    words, padded = texts.intersection(NULL_WORDS), set(filter(PADDED.fullmatch, texts))
    texts -= words
    if before in (None, "VARCHAR"):
        if are_codes(texts) or (before and (words or padded)):
            return "VARCHAR"
    elif not texts:
        return UNTYPED
    for kind, form in FOLDER_TYPES.items():
        if all(map(form.fullmatch, texts)):
            value = given_column(kind)
            fits = f"SELECT count({value}) = count(TRY_CAST({value} AS {kind})) FROM folders"
            if engine.query(fits, folders=column)[0][0].as_py():
                return kind
    return "VARCHAR"
