"""The shape and summaries of a JSON Lines file.

DuckDB's own detection is not used: it takes `23-10-4` for a date, rounds ids that share a field
with fractions, and forgets the fields of large objects. Its `json_structure` gives only JSON's
own types, so the types are built from the rows' structures, merged.

A structure does not say how long its numbers are. So it is taken again with `true` written over
each number that is too long for some type, and the fields whose type then changes hold such
numbers. The same digits inside a string change nothing.
"""

import re
from collections.abc import Container, Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import chain, compress
from json import loads
from pathlib import Path
from typing import Any

from msgspec import json
from msgspec.structs import replace

from foresum.engine import Engine, literal, quote
from foresum.model.table import Column, Dialect, Figures, ReaderOptions, Route, Shape
from foresum.tables.conversion import (
    DOUBLE_WHOLE,
    MOMENT_TYPE,
    WHOLE_TYPE,
    has_fractions,
    has_odd_times,
    inner_types,
    is_far,
    may_lose_fractions,
)
from foresum.tables.relation import json_rows, reader
from foresum.tables.schema import MOST_FIELDS, UNTYPED, is_temporal, type_at, widest
from foresum.tables.text import copies, figures, spelling
from foresum.tables.text.dialect import ends_of
from foresum.tables.text.inference import PROPOSING_ROWS, STREAMED_ROWS, Summary, TextFile, too_long
from foresum.tables.text.json_errors import MOST_LEVELS, TOO_DEEP, LoneSurrogate, explained
from foresum.tables.text.spelling import DECIMAL_POINT, NOTHING, TEXT, TIMES, Spelling, choose

MOST_COLUMNS = 2000
INTEGERS = ("BIGINT", "UBIGINT", "HUGEINT")
NUMBERS = (*INTEGERS, "DOUBLE")
LONG_FRACTION = r"[1-9][\d.]{17,}[1-9]0*|0\.0*[1-9]\d{16,}[1-9]0*|\d{14,}\.\d+[1-9]0*"
"""More digits than any DOUBLE is printed with, or cents where a DOUBLE is coarser."""


def _above(limit: int) -> str:
    """A pattern for the whole numbers above this one."""
    digits = str(limit)
    rest = len(digits) - 1
    same = [
        rf"{digits[:i]}[{int(d) + 1}-9]\d{{{rest - i}}}" for i, d in enumerate(digits) if d < "9"
    ]
    return "|".join([rf"\d{{{len(digits) + 1},}}", *same])


PAST_DOUBLE = rf"9\d{{14}}[13579]\.0+|\d{{17,}}\.0+|(?:{_above(DOUBLE_WHOLE)})\.\d*[1-9]0*"
"""With a point, where a DOUBLE has no fractions. Programs print the even ones of 16 digits so."""
TOO_LARGE, TOO_SMALL = "1e999", "1e-999"
"""Written over each number that a DOUBLE would make infinite or zero, as no pattern tells those."""
TOO_LONG = {
    "DOUBLE": f"{_above(DOUBLE_WHOLE)}|{LONG_FRACTION}|{PAST_DOUBLE}|{TOO_LARGE}|{TOO_SMALL}",
    "BIGINT": _above(2**63 - 1),
    "JSON": f"{LONG_FRACTION}|{PAST_DOUBLE}|{TOO_SMALL}",
}
ROUNDED = re.compile(f"-?(?:{TOO_LONG['JSON']})")
LENIENT = re.compile(r'(?i)("(?:[^"\\]|\\.)*")|(nan|inf(?:inity)?)|,(?=\s*[]}])')
"""A string, or what only DuckDB takes for JSON: a word for a number, and a trailing comma."""
TAKES_OBJECT = re.compile(rf"(?s)VARCHAR|JSON|{UNTYPED}|(STRUCT|MAP)\(.*\)")
FRACTIONAL = re.compile("DOUBLE|JSON")
_MARKED = r"""regexp_replace(json::VARCHAR, '("(?:[^"\\]|\\.)*")|\{\}', '\1' || chr(1), 'g')"""
FILLER = "\x01"
FILLED = (
    f"""if(contains(json::VARCHAR, '{{}}'), replace(replace({_MARKED}, '"' || chr(1), '"'), """
    f"chr(1), {literal(json.encode({FILLER: None}).decode())}), json::VARCHAR)"
)
"""A row, with a key in each empty object, which has no structure without one. A mark goes after
each string, and in place of those."""
EXTREME = r"[:,\[]\s*-?[\d.]+[eE][-+]?\d{3,}\s*[,}\]]|\d{200}"
"""A row without this has no number near the ends of a DOUBLE's range."""
FINE_NUMBER = r"[:,\[]\s*-?(\d[\d.]{16,}(?:[eE][-+]?\d+)?)"
COMPARED_NUMBERS, MISPRINTED = 100_000, 0.05
"""Some programs now and then print a DOUBLE with a last digit that is not the nearest."""
MAY_BE_TIMES = r"bool_and(regexp_matches(_, '^ *\d+[-/:]')) IS NOT false"
TOKEN = r'"(?:[^"\\]|\\.)*"|\d[-+\d.eE]*|[^"\d]+'


def examine(
    engine: Engine, path: Path, compression: str, options: ReaderOptions, stated: Mapping[str, str]
) -> tuple[Shape, Summary]:
    """`stated` has the types that the user gave, by lower-case name."""
    dialect = Dialect(compression, nulls=options.nulls, is_copied=True)
    if not copies.has_markers(path, dialect):
        with suppress(LoneSurrogate), explained(path, compression):
            return _examine(engine, path, compression, options, stated)
    with copies.normalised(engine, path, dialect) as copy, explained(copy, "none"):
        shape, summary = _examine(engine, copy, "none", options, stated)
    written = replace(shape.dialect, compression=compression, nulls=options.nulls, is_copied=True)
    return replace(shape, dialect=written), summary


def _examine(
    engine: Engine, path: Path, compression: str, options: ReaderOptions, stated: Mapping[str, str]
) -> tuple[Shape, Summary]:
    dialect = Dialect(compression)
    first, last = ends_of(path, compression)
    if first == b"[" and last != b"]":
        raise ValueError("its JSON array is malformed, as it has no end")
    filled, too_long_for, fractional = _structures(engine, path, compression)
    structure, empties = _unfilled(filled), _empties(filled)
    if not isinstance(structure, dict):
        if structure is not None:
            raise ValueError("its records must be objects that have keys")
        structure = {}
    found = {name: inner for name, inner in structure.items() if name.lower() not in stated}
    _refuse_unfit_keys(structure, found)
    _refuse_rounded(engine, structure, too_long_for["JSON"], stated)
    _refuse_changed(engine, path, dialect, structure, stated)
    leaves, long_numbers = {}, []
    for route, kind in _leaves(found, ()):
        if kind in NUMBERS and route in too_long_for["DOUBLE"]:
            if kind == "DOUBLE":
                raise ValueError(too_long(".".join(key for key in route if key is not None)))
            long_numbers.append(route)
        if kind in INTEGERS:
            kind = "HUGEINT" if route in too_long_for["BIGINT"] else "BIGINT"
        leaves[route] = UNTYPED if kind == "NULL" else kind

    def columns() -> tuple[Column, ...]:
        return tuple(
            Column(name, stated.get(name.lower()) or _type(engine, inner, (name,), leaves, empties))
            for name, inner in structure.items()
        )

    untimed = Shape(columns(), dialect)
    leaves |= (times := _nested_times(engine, path, untimed, leaves))
    far_times = _far_times(engine, path, untimed, times)
    typed = columns()
    read = tuple(
        Column(c.name, "VARCHAR") if c.type == "JSON" and c.name in found else c for c in typed
    )
    read, noted, long_strings = _with_quoted_numbers(engine, path, dialect, read, found, options)
    long_numbers += long_strings
    spellings = [_spellings(c, None if c.name in found else options) for c in read]
    nested = tuple(route for route in long_numbers if len(route) > 1)
    as_text = [c.name for c in read if c.name in fractional and _mixes(c, c.name not in found)]
    shape = Shape(read, replace(dialect, long_numbers=nested, fractions_as_text=tuple(as_text)))
    shape = replace(shape, dialect=replace(shape.dialect, far_times=far_times))
    types = {column.name.lower(): column.type for column in read}
    if copies.is_needed("jsonl", shape, types):
        with copies.copied(engine, path, "jsonl", shape, types) as copy:
            shape, summary = TextFile(engine, copy, "jsonl", shape, is_copy=True).settle(spellings)
    else:
        shape, summary = TextFile(engine, path, "jsonl", shape).settle(spellings)
    for i, column in enumerate(read):
        if column.type == UNTYPED:
            del summary[f"nulls{i}"]  # it may have empty objects, which are not null
    texts = {column.name for column in shape.columns if column.type != UNTYPED}
    noted = tuple(one for one in noted if one.route[0] in texts)
    return replace(shape, dialect=replace(shape.dialect, figures=noted)), summary


def _refuse_unfit_keys(structure: dict[str, Any], unstated: dict[str, Any]) -> None:
    if len(structure) > MOST_COLUMNS:
        raise ValueError(
            f"its rows have {len(structure)} different keys, and the most is {MOST_COLUMNS}"
        )
    if "" in structure:
        raise ValueError('a row has the key "", which cannot name a column. Rename that key')
    _refuse_twins(structure)
    for route in (route for route, _ in _leaves(unstated, ()) if len(route) > MOST_LEVELS):
        raise ValueError(f"{TOO_DEEP} under {route[0]}. State that column as JSON in `types`")


def _with_quoted_numbers(
    engine: Engine,
    path: Path,
    dialect: Dialect,
    columns: tuple[Column, ...],
    unstated: Container[str],
    options: ReaderOptions,
) -> tuple[tuple[Column, ...], tuple[Figures, ...], list[Route]]:
    """The columns, the places whose numbers stay text, and the others that pass 2**53."""
    if options.quoted_numbers is False:
        return columns, (), []
    rows = reader("jsonl", [str(path)], Shape(columns, dialect))
    texts = (figures.text_places((c.name,), c.type) for c in columns if c.name in unstated)
    noted = figures.find(engine, rows, places := dict(chain(*texts)))
    plain = (one.route for one in noted if not (one.words or one.form))
    places = {route: places[route] for route in plain if options.quoted_numbers}
    types = figures.number_types(engine, rows, places)
    if route := next((route for route, kind in types.items() if not kind), None):
        raise ValueError(too_long(".".join(key for key in route if key is not None)))
    return (
        tuple(Column(c.name, figures.retyped((c.name,), c.type, types)) for c in columns),
        tuple(one for one in noted if one.route not in types),
        figures.past_double(engine, rows, {route: places[route] for route in types}),
    )


def _mixes(column: Column, is_stated: bool) -> bool:
    """Whether the column may have text in the place of numbers."""
    kind = column.type.replace("MAP(VARCHAR", "MAP(")
    return kind == "VARCHAR" or ("VARCHAR" in kind and (is_stated or "MAP(" in kind))


def _refuse_rounded(
    engine: Engine, structure: dict[str, Any], routes: Iterable[Route], stated: Mapping[str, str]
) -> None:
    """A number with a point gets into a JSON value, or an integer, by way of a DOUBLE."""
    mixed = {route for route, kind in _leaves(structure, ()) if kind == "JSON"}
    for route in routes:
        if kind := stated.get((route[0] or "").lower()):
            inner = type_at(engine, kind, route[1:])
            is_rounded = inner == "JSON" or WHOLE_TYPE.fullmatch(inner) is not None
        else:
            is_rounded = any(route[:depth] in mixed for depth in range(2, len(route) + 1))
        if is_rounded:
            raise ValueError(too_long(".".join(key for key in route if key is not None)))


def _refuse_changed(
    engine: Engine,
    path: Path,
    dialect: Dialect,
    structure: dict[str, Any],
    stated: Mapping[str, str],
) -> None:
    for name, inner in structure.items():
        kind, stored = stated.get(name.lower(), ""), " ".join(k for _, k in _leaves(inner, ()))
        checks, value = [], quote(name)
        if may_lose_fractions(stored, kind):
            checks.append(
                (WHOLE_TYPE.sub("DOUBLE", kind), has_fractions(value, kind), "a fraction")
            )
        if inner_types(kind) and MOMENT_TYPE.search(kind):
            odd = "a time whose year is not first, or whose offset is missing or would be lost"
            checks.append((MOMENT_TYPE.sub("VARCHAR", kind), has_odd_times(value, kind), odd))
        for read_as, condition, what in checks:
            rows = reader("jsonl", [str(path)], Shape((Column(name, read_as),), dialect))
            if len(engine.query(f"SELECT 1 FROM {rows} WHERE {condition} LIMIT 1")):
                raise ValueError(f"{name} is stated to be {kind}, but has {what}")


def _spellings(column: Column, stated: ReaderOptions | None) -> list[Spelling]:
    """JSON tells numbers from strings itself. Only a string's meaning is left to find."""
    if stated is None:
        return [NOTHING, *TIMES, TEXT] if column.type == "VARCHAR" else [Spelling(column.type)]
    return (
        spelling.of_type(column.type, stated, [])
        if is_temporal(column.type)
        else [Spelling(column.type)]
    )


def _structures(
    engine: Engine, path: Path, compression: str
) -> tuple[Any, dict[str, set[Route]], set[str]]:
    """The structure of the filled rows, if any; by type, the fields with numbers that it lacks;
    and the columns that may have fractions."""
    items, rows = ["json_structure(row)"], json_rows(str(path), compression)
    marking = _marking_range("filled", _has_finer_numbers(engine, rows))
    for pattern in TOO_LONG.values():
        number = literal(rf"([:,\[]\s*)-?(?:{pattern})(\s*[,}}\]])")
        marked = rf"regexp_replace(row, {number}, '\1true\2', 'g')"
        items.append(f"if(regexp_matches(row, {number}), json_structure({marked}), NULL)")
    merged: list[Any] = [None] * len(items)
    is_mixed = """contains(json_structure(row)::VARCHAR, '"JSON"')"""
    items.append(f"if(regexp_matches(row, {number}), if({is_mixed}, row, NULL), NULL)")
    fractions, fractional = set[Route](), set[str]()
    for batch in engine.stream(
        f"SELECT {', '.join(items)} FROM (SELECT {marking} AS row "
        f"FROM (SELECT {FILLED} AS filled FROM {rows}))",
        STREAMED_ROWS,
    ):
        *structures, mixed = batch.columns
        for text in mixed.drop_null().to_pylist():  # a list of mixed items shows no change
            strict = LENIENT.sub(lambda found: found[1] or "0" * bool(found[2]), text)
            values = loads(strict, parse_float=ROUNDED.fullmatch, parse_int=str)
            fractions.update(_rounded(values, ()))
        for i, column in enumerate(structures):
            for text in column.unique().drop_null().to_pylist():
                row = json.decode(text)
                if not i and isinstance(row, dict):
                    new = row.keys() - fractional
                    fractional |= {key for key in new if FRACTIONAL.search(str(row[key]))}
                merged[i] = _merge(merged[i] or "NULL", row)
        pairs = batch.filter(structures[-1].is_valid()).columns[:-1]
        for own, marked in set(zip(pairs[0].to_pylist(), pairs[-1].to_pylist(), strict=True)):
            after, before = (set(_leaves(json.decode(each), ())) for each in (marked, own))
            fractions |= {route for route, _ in after - before}
    structure, *marks = merged
    too_long_for = {
        kind: {route for route, leaf in _leaves(marked, ()) if leaf in ("BOOLEAN", "JSON")}
        for kind, marked in zip(TOO_LONG, marks, strict=True)
    }
    return structure, too_long_for | {"JSON": fractions}, fractional


def _rounded(value: Any, route: Route) -> Iterator[Route]:
    """The places in a row that have a match of `ROUNDED`."""
    if isinstance(value, re.Match):
        yield route
    elif isinstance(value, dict):
        for key, inner in value.items():
            yield from _rounded(inner, (*route, key))
    elif isinstance(value, list):
        for inner in value:
            yield from _rounded(inner, (*route, None))


def _has_finer_numbers(engine: Engine, rows: str) -> bool:
    """Whether its fractions of 16 digits or more were not all printed from DOUBLEs."""
    numbers = f"unnest(regexp_extract_all(json::VARCHAR, {literal(FINE_NUMBER)}, 1)) AS _t"
    found = engine.query(
        f"SELECT avg(({spelling.is_rounded('_t', DECIMAL_POINT)})::INTEGER) > {MISPRINTED} FROM "
        f"(FROM (SELECT {numbers} FROM {rows}) WHERE contains(_t, '.') LIMIT {COMPARED_NUMBERS})"
    )
    return bool(found[0][0].as_py())


def _marking_range(row: str, has_finer_numbers: bool) -> str:
    """The row, with `TOO_LARGE` or `TOO_SMALL` for each such number, or one that loses digits."""
    is_lost = f"contains(_t, '.') AND {spelling.is_rounded('_t', DECIMAL_POINT)}"
    other = f"if(_t[1] BETWEEN '0' AND '9' AND {is_lost}, '{TOO_SMALL}', _t)"
    other, suspect = (other, f"{EXTREME}|{FINE_NUMBER}") if has_finer_numbers else ("_t", EXTREME)
    mark = (
        "CASE if(regexp_matches(_t, '^[0.]*[1-9]'), TRY_CAST(_t AS DOUBLE), NULL) "
        f"WHEN 'inf'::DOUBLE THEN '{TOO_LARGE}' WHEN 0 THEN '{TOO_SMALL}' ELSE {other} END"
    )
    marked = f"list_transform(regexp_extract_all({row}, {literal(TOKEN)}), lambda _t: {mark})"
    return f"if(regexp_matches({row}, {literal(suspect)}), array_to_string({marked}, ''), {row})"


def _unfilled(structure: Any) -> Any:
    if isinstance(structure, dict):
        return {key: _unfilled(one) for key, one in structure.items() if key != FILLER} or "NULL"
    return [_unfilled(structure[0])] if isinstance(structure, list) else structure


def _empties(filled: Any) -> list[Route]:
    """The places that have an empty object."""
    return [route[:-1] for route, _ in _leaves(filled, ()) if route[-1:] == (FILLER,)]


def _merge(known: Any, more: Any) -> Any:
    """The structure that holds both. It may change `known`.

    DuckDB's `json_group_structure` would do this, but it keeps every row in memory.
    """
    if more == "NULL" or known == more:
        return known
    if known == "NULL":
        return more
    if isinstance(known, dict) and isinstance(more, dict):
        for key, inner in more.items():
            if known.get(key) != inner:
                known[key] = _merge(known.get(key, "NULL"), inner)
        return known
    if isinstance(known, list) and isinstance(more, list):
        return [_merge(known[0], more[0])]
    if known in NUMBERS and more in NUMBERS:
        return "DOUBLE" if "DOUBLE" in (known, more) else "BIGINT"
    return "JSON"


def _leaves(structure: Any, route: Route) -> Iterator[tuple[Route, str]]:
    if isinstance(structure, dict):
        for key, inner in structure.items():
            yield from _leaves(inner, (*route, key))
    elif isinstance(structure, list):
        yield from _leaves(structure[0], (*route, None))
    else:
        yield route, structure


def _type(
    engine: Engine, structure: Any, route: Route, leaves: dict[Route, str], empties: list[Route]
) -> str:
    if isinstance(structure, list):
        return f"{_type(engine, structure[0], (*route, None), leaves, empties)}[]"
    if not isinstance(structure, dict):
        return leaves[route]
    fields = {k: _type(engine, one, (*route, k), leaves, empties) for k, one in structure.items()}
    if len(fields) > MOST_FIELDS or "" in fields:
        value, depth = widest(engine, fields.values(), is_text=True) or "VARCHAR", len(route)
        places = {each[depth + 1 :] for each in empties if each[:depth] == route and each[depth:]}
        fits = all(TAKES_OBJECT.fullmatch(type_at(engine, value, place)) for place in places)
        return f"MAP(VARCHAR, {value if fits else 'VARCHAR'})"
    _refuse_twins(fields)
    spelt = ", ".join(f"{quote(key)} {kind}" for key, kind in fields.items())
    return engine.describe(f"SELECT NULL::STRUCT({spelt})")[0].type


def _refuse_twins(keys: Mapping[str, Any]) -> None:
    first: dict[str, str] = {}
    for key in keys:
        if first.setdefault(key.lower(), key) != key:
            raise ValueError(f"its keys {first[key.lower()]} and {key} differ only in case")


def _nested_times(
    engine: Engine, path: Path, shape: Shape, leaves: dict[Route, str]
) -> dict[Route, str]:
    """The types of the strings inside objects and lists, where all are ISO dates or times."""
    flat = {column.name for column in shape.columns if "MAP(" not in column.type}
    routes = [r for r, kind in leaves.items() if kind == "VARCHAR" and r[1:] and r[0] in flat]
    rows, found = reader("jsonl", [str(path)], shape), {}
    for source in (f"(FROM {rows} LIMIT {PROPOSING_ROWS})", rows):
        places = {route: _values(route) for route in routes}
        routes = list(compress(routes, figures.for_each(engine, source, places, MAY_BE_TIMES)))
        starts = range(0, len(routes), spelling.CHOSEN_AT_ONCE)
        parts = (routes[start : start + spelling.CHOSEN_AT_ONCE] for start in starts)
        chosen = [one for some in parts for one in _times_at(engine, source, some)]
        found = {route: one.type for route, one in zip(routes, chosen, strict=True) if one != TEXT}
        routes = list(found)
    return found


def _times_at(engine: Engine, rows: str, routes: list[Route]) -> list[Spelling]:
    """Nothing but null may stand for null here, as DuckDB parses these itself."""
    lists = ", ".join(f"unnest({_values(route)}) AS v{i}" for i, route in enumerate(routes))
    fields = [f"if({spelling.is_absent(f'v{i}')}, '?', v{i})" for i in range(len(routes))]
    return choose(engine, f"(SELECT {lists} FROM {rows})", fields, [[*TIMES, TEXT]] * len(fields))


def _far_times(
    engine: Engine, path: Path, shape: Shape, times: dict[Route, str]
) -> tuple[Route, ...]:
    routes = [r for r, kind in times.items() if MOMENT_TYPE.fullmatch(kind) and "_NS" not in kind]
    if not routes:
        return ()
    tests = ((_values(route), is_far(f"TRY_CAST(_t AS {times[route]})")) for route in routes)
    flags = (f"bool_or(list_bool_or(list_transform({v}, lambda _t: {far})))" for v, far in tests)
    found = engine.query(f"SELECT [{', '.join(flags)}] FROM {reader('jsonl', [str(path)], shape)}")
    return tuple(compress(routes, found[0][0].as_py()))


def _values(route: Route) -> str:
    """The list of one row's values at the end of a route."""
    value, lists = quote(route[0] or ""), []
    for key in route[1:]:
        lists += [value] * (key is None)
        value = figures.ITEM if key is None else f"struct_extract({value}, {literal(key)})"
    return figures.gathered(lists, value)
