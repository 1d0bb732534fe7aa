"""Decimals that must take one type, as the results of a CASE or the arms of a union do.

If they need over 38 digits between them, DuckDB gives up places, and every sum has 38. So the wide
ones are cast to the most places of any. A value that is too large for that fails its cast.
"""

import re
from collections.abc import Iterator, Sequence

from foresum.engine import quote
from foresum.model.sql.types import INTEGERS
from foresum.sql.postgres.binding import loose_shape
from foresum.sql.postgres.kinds import Kind, kind_of, may_be_inexact
from foresum.sql.postgres.numbers import CHOICES, MOST_DIGITS
from foresum.sql.postgres.origins import Source, Stored, named, spelled
from foresum.sql.postgres.reading import (
    LITERALS,
    Reading,
    form_of,
    operands,
    with_operands,
)
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place, table_key, unnested, walk

_OF_LISTS = "array_append", "array_prepend", "array_position", "array_cat", "||", "@>", "<@", "&&"
FORMS = frozenset((*CHOICES, *_OF_LISTS, "ARRAY_CONSTRUCTOR", "%", "mod"))
_NUMBER = re.compile(r"\s*[+-]?(\d*)\.?(\d*)\s*")


def widened(reading: Reading, node: Node) -> dict[int, Node]:
    """By its `id`, a cast for each of the node's operands, arms or cells that needs one."""
    if "setop_type" in node and (reading.may_have_decimals or reading.may_have_reals):
        return {} if "NAME" in node["setop_type"] else _of_queries(reading, node, node["children"])
    if reading.may_have_decimals or reading.may_have_reals:
        for join in _full_joins(node.get("from_table", {})):
            _require_alike_keys(reading, join)
    if not reading.may_have_decimals:
        return {}
    if node.get("subquery_type") == "ANY" and not unnested(node):
        sought = operands(node["child"]) if form_of(node["child"]) == "row" else [node["child"]]
        return _of_queries(reading, node, [node["subquery"]["node"]], sought)
    new: dict[int, Node] = {}
    for parts in _alike(node):
        if len(parts) > 1 and any(_may_have_places(reading, x) for x in parts):
            if form_of(node) in FORMS:
                types = list(map(reading.full_type_of, parts))
            else:
                types = reading.types_apart(parts)
            if "cte_map" in node and reading.may_have_reals:
                new |= _as_reals(reading, [*parts], types, [[x] for x in parts])
            if form_of(node) != "||" or any(type.endswith("[]") for type in types):
                new |= _cast(reading, parts, types)
    return new


def _full_joins(source: Node) -> Iterator[Node]:
    if source.get("type") == "JOIN":
        yield from (*_full_joins(source["left"]), *_full_joins(source["right"]))
        yield from [source] * (source["join_type"] == "FULL")


def _require_alike_keys(reading: Reading, join: Node) -> None:
    """The key that it gives is a choice between two, and no expression that could be cast."""
    sides = [reading.origins.joined(join[side]) for side in ("left", "right")]
    keys = [name for name, _ in sides[0]] if join["ref_type"] == "NATURAL" else []
    for key in keys or join["using_columns"]:
        both = [named(side, key) or [] for side in sides]
        sources = [source for side in both for source in side]
        may_narrow = reading.may_have_reals and any(may_be_inexact(reading, x) for x in sources)
        if not all(both) or not (may_narrow or any(_may_have_places(reading, x) for x in sources)):
            continue
        parts = [x for x in sources if not isinstance(x, Stored)]
        stored = [reading.type_of(x) for x in sources if isinstance(x, Stored)]
        found = [*reading.types_apart(parts), *stored]
        types = [x for x in found if x.startswith("DECIMAL")]
        is_narrowed = may_narrow and {"FLOAT", "DOUBLE"} <= {*found}
        if is_narrowed or _cast(reading, [reading.write("NULL") for _ in types], types):
            what = "Over Postgres, a FULL JOIN by name of numbers with different places"
            raise unsupported(what, place(join), "Write ON, and a coalesce of the two keys.")


def _alike(node: Node) -> Iterator[Sequence[Node]]:
    if (form := form_of(node)) in FORMS:
        yield operands(node)
    elif form in ("lag", "lead"):
        yield operands(node)[:3:2]
    elif call := unnested(node):
        yield node["child"], *operands(call)
    if "EXPR" in (ends := f"{node.get('start')} {node.get('end')}") and "RANGE" in ends:
        offsets = filter(None, (node["start_expr"], node["end_expr"]))
        yield *(order["expression"] for order in node["orders"]), *offsets
    yield from zip(*node.get("from_table", {}).get("values", ()), strict=False)


def _may_have_places(reading: Reading, number: Source) -> bool:
    """It binds nothing."""
    if isinstance(number, Stored):
        return bool(re.match(r"DECIMAL\(\d+, ?[1-9]", reading.full_type_of(number)))
    if form_of(number) in LITERALS:
        return bool(re.search(r"\.\d|\d[eE]-|Decimal", repr(reading.value(number))))
    if form_of(number) == "CAST":
        target = number["type_expr"]
        return any(x.get("type_name") == "DECIMAL" for x in (target, *target["children"]))
    parts = (*operands(number), *reading.origins.sources(number))
    return any(_may_have_places(reading, part) for part in parts)


def _digits(reading: Reading, part: Node, type: str) -> tuple[int, int] | None:
    """Before the point and after it, of an exact number or a list of them."""
    if found := re.fullmatch(r"DECIMAL\((\d+),(\d+)\)(\[\])?", type):
        return int(found[1]) - int(found[2]), int(found[2])
    if type.removesuffix("[]") in INTEGERS:
        return MOST_DIGITS if "HUGE" in type else 20 if "BIG" in type else 10, 0
    found = _NUMBER.fullmatch(reading.text(part) or "x") if not type else None
    return (len(found[1]), len(found[2])) if found else None


def _cast(reading: Reading, parts: Sequence[Node], types: Sequence[str]) -> dict[int, Node]:
    digits = [_digits(reading, *each) for each in zip(parts, types, strict=True)]
    if any(type.startswith(("DOUBLE", "FLOAT")) for type in types):
        return {}
    places = max((each[1] for each in digits if each), default=0)
    wide = f"DECIMAL({MOST_DIGITS}, {places})"
    return {
        id(part): reading.write(f"CAST(_0 AS {wide}{'[]' * type.endswith('[]')})", part)
        for part, type, own in zip(parts, types, digits, strict=True)
        if own and own[1] < places < MOST_DIGITS and own[0] + places > MOST_DIGITS
    }


def _of_queries(
    reading: Reading, node: Node, queries: list[Node], sought: Sequence[Node] = ()
) -> dict[int, Node]:
    """A query's items may be its keys too, so it is its columns that are typed and cast."""
    columns = [[sources for _, sources in reading.origins.columns(x)] for x in queries]
    alike = zip(*columns, *([[[x] for x in sought]] if sought else ()), strict=False)
    has_reals = reading.may_have_reals and not sought
    wanted = [
        n
        for n, sources in enumerate(alike)
        if any(
            _may_have_places(reading, x) or (has_reals and may_be_inexact(reading, x))
            for each in sources
            for x in each
        )
    ]
    if not wanted:
        return {}
    cells = [{n: reading.write(f"_column{n}") for n in wanted} for _ in queries]
    probes = {id(x): _around(reading, x, own) for x, own in zip(queries, cells, strict=True)}
    rows = [*([own[n] for n in wanted] for own in cells), [sought[n] for n in wanted if sought]]
    asked = [x for row in rows for x in row]
    is_key = bool(sought) and _is_repeated_key(reading, node)
    copies = _copies(reading, node) if is_key else [node]
    types = reading.types_apart(asked, dict.fromkeys(map(id, copies), with_operands(node, probes)))
    for at, sources in enumerate(own[n] for own in columns for n in wanted):
        if len(sources) == 1 and isinstance(text := sources[0], dict) and reading.is_quoted(text):
            asked[at], types[at] = text, ""  # it is yet to become a number
    new: dict[int, Node] = {}
    for n in range(len(wanted)):
        parts, own_types = asked[n :: len(wanted)], types[n :: len(wanted)]
        new |= _cast(reading, parts, own_types)
        if has_reals:
            new |= _as_reals(reading, parts, own_types, [own[wanted[n]] for own in columns])
    if is_key and (not any(types) or (new and len(copies) > 1)):
        what = "Over Postgres, repeating a group's key that seeks a numeric in a subquery"
        raise unsupported(what, place(node), "Write the key's position in the GROUP BY.")
    for query, own in zip(queries, cells, strict=True):
        if casts := {n: new[id(x)] for n, x in own.items() if id(x) in new}:
            new[id(query)] = _around(reading, query, casts, is_kept=True)
    return new


def _is_repeated_key(reading: Reading, node: Node) -> bool:
    """One copy cannot be given types by itself, as it would then match no other."""
    keys = reading.select_of(node).get("group_expressions", ())
    return any(x.get("subquery_type") == "ANY" for key in keys for x in walk(key))


def _copies(reading: Reading, node: Node) -> list[Node]:
    others = (x for x in walk(reading.select_of(node)) if x.get("subquery_type") == "ANY")
    return [x for x in others if loose_shape(x) == loose_shape(node)]


def _as_reals(
    reading: Reading, parts: list[Node], types: list[str], arms: list[list[Source]]
) -> dict[int, Node]:
    """A `numeric` that is united with a `real` becomes one, though it is held in a DOUBLE."""
    doubles = [n for n, type in enumerate(types) if type == "DOUBLE" and "FLOAT" in types]
    if any(kind_of(reading, x, "DOUBLE") == Kind.FLOAT for n in doubles for x in arms[n]):
        return {}
    return {id(parts[n]): reading.write("CAST(_0 AS FLOAT)", parts[n]) for n in doubles}


def _around(reading: Reading, query: Node, new: dict[int, Node], is_kept: bool = False) -> Node:
    """The query with other values in some places. They read its columns by their numbers."""
    if is_kept:
        reading.name_items(query)
    names = [
        quote(next((x for x in map(spelled, sources) if x and table_key(x) == key), key or f"c{n}"))
        for n, (key, sources) in enumerate(reading.origins.columns(query)[: max(new) + 1])
    ]
    numbered = ", ".join(f"_column{n}" for n in range(len(names)))
    replaced = ", ".join(f"_{slot} AS _column{n}" for slot, n in enumerate(new))
    inner = f"SELECT * REPLACE ({replaced}) FROM (SELECT 1) _arm ({numbered})"
    written = reading.write(f"(FROM ({inner}) _arm ({', '.join(names)}))", *new.values())
    outer: Node = written["subquery"]["node"]
    outer["from_table"]["subquery"]["node"]["from_table"]["subquery"]["node"] = query
    return outer
