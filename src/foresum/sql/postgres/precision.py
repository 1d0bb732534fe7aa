"""A power, or a total in another unit, fails where the digits that its DOUBLE lost would show.

It may be large on its way, so each use is checked, and not the value. One that is only shown is
checked in the exact answer, which leaves the plan and its estimates as they are. A mean is a
`float8`, whose fraction may be short, so it is checked only once its whole digits are at stake. A
spread is checked only if it is made an exact number again.
"""

import math
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple

from foresum.engine import literal, quote
from foresum.model.sql.digits import TOO_LONG, WHOLE, at_place
from foresum.model.sql.types import decimal_scale
from foresum.sql.postgres import digits, means
from foresum.sql.postgres.kinds import LISTING, MEANS, TRACED, Kind, kind_of
from foresum.sql.postgres.numbers import LAST_BITS, ROUNDINGS
from foresum.sql.postgres.origins import Source, Stored, named, output_name, spelled
from foresum.sql.postgres.reading import COMPARISONS, Reading, form_of, operands
from foresum.sql.syntax.parse import Node, walk

_POWERS = "pow", "power", "^", "exp"
_SHORTENING = "sqrt", "ln", "log", "log10", "sign"
_SIXTEEN_DIGITS = 1e15
"""From here on a mean that is not whole may well be held as a whole number."""
_SIZE = "abs(CAST(_0 AS DOUBLE))"
_IS_LONG = f"({_SIZE} >= {WHOLE:.16e} OR CAST(printf('%.14e', {_SIZE}) AS DOUBLE) <> {_SIZE})"


class _Made(IntEnum):
    """Arithmetic gives the greatest of its operands'."""

    EXACTLY = 0
    AS_TOTAL = 1
    AS_QUOTIENT = 2
    """`digits` checks it."""
    AS_SPREAD = 3
    AS_MEAN = 4
    UNCHECKED = 5


class _Grain(NamedTuple):
    made: _Made = _Made.EXACTLY
    parts: float = 1
    """Postgres's value counts in so many parts of 1."""

    @property
    def limit(self) -> float:
        """The size from which digits are lost."""
        return min(WHOLE, max(digits.LARGE, WHOLE / self.parts))


class Precision:
    def __init__(self, reading: Reading) -> None:
        self._reading, self._known = reading, dict[int, _Grain]()

    def shown(self, numerics: list[Node]) -> Iterator[tuple[str, Source, float]]:
        """The name or place, if any, an item and the limit of each column that may lose digits."""
        reading = self._reading
        for name, sources in reading.origins.columns(reading.query):
            grain = _greatest([self._grain(reading, x) for x in sources])
            is_cast = any(x is y for x in sources for y in numerics)
            if grain.made < (_Made.AS_SPREAD if is_cast else _Made.AS_MEAN):
                continue
            is_numeric = max(map(self._kind, sources)) == Kind.NUMERIC
            if is_numeric and not all(self._is_held(x, is_cast) for x in sources):
                limit = WHOLE if grain.made == _Made.AS_MEAN and not is_cast else grain.limit
                yield name or self._place(sources[0]), sources[0], limit

    def _place(self, item: Source) -> str:
        """If it is sure, as an item's name would have to be printed."""
        items = [] if self._reading.is_table else self._reading.query.get("select_list", [])
        for at, each in enumerate(items):
            if each is item:
                return at_place(at)
            if any(form_of(x) in ("STAR", "unnest") for x in walk(each)):
                break
        return ""

    def due(self) -> list[tuple[Node, float, str, list[Node]]]:
        """Each operand to check, with its limit, what else makes it fail, and what that names."""
        uses = (use for node in walk(self._reading.query) for use in self._uses(node))
        return [use for use in uses if self._kind(use[0]) == Kind.NUMERIC]

    def _uses(self, node: Node) -> Iterator[tuple[Node, float, str, list[Node]]]:
        reading, form = self._reading, form_of(node)
        if not (form == "CAST" or form in COMPARISONS or form in (*ROUNDINGS, "-")):
            return
        for value in (parts := operands(node)):
            if (grain := self._grain(reading, value)).made < _Made.AS_SPREAD:
                continue
            if (places := _places_as_exact(reading, node)) is not None:
                yield value, _Grain(parts=10.0**places).limit, _IS_LONG, []
            elif grain.made == _Made.AS_SPREAD:
                continue
            elif form in COMPARISONS:
                limit = _SIXTEEN_DIGITS if grain.made == _Made.AS_MEAN else grain.limit
                others = parts[1:] if value is parts[0] else parts[:1]
                others = [x for x in others if digits.size_of(reading, x) >= limit / 2]
                if any(math.isinf(digits.size_of(reading, x)) for x in others) and _equates(node):
                    yield value, limit, _IS_LONG, []  # it stays a key that a join can hash
                elif others:
                    near = f"abs(_0 - CAST(_{{}} AS DOUBLE)) <= {_SIZE} * {LAST_BITS!r}".format
                    ties = " OR ".join(map(near, range(1, len(others) + 1)))
                    yield value, limit, f"({ties})", others
            elif grain.made == _Made.AS_MEAN:
                others = [x for x in parts if x is not value and form == "-"]
                if any(digits.size_of(reading, x) >= WHOLE / 2 for x in others):  # they may cancel
                    yield value, WHOLE, "true", []
            elif len(parts) == (2 if form == "-" else 1) and form != "CAST":
                own = reading.origin(value)  # `digits` checks a total that is divided and cut
                if form_of(own) != "/" or form_of(operands(own)[0]) != "sum":
                    yield value, grain.limit, "true", []

    def _kind(self, value: Source) -> Kind:
        """It binds nothing for plain arithmetic on a mean, or on a total in another unit."""
        reading = self._reading
        if self._grain(reading, value).made < _Made.AS_MEAN or not reading.is_plain_number(value):
            return kind_of(reading, value)
        return max([Kind.NUMERIC, *(kind_of(reading, x) for x in self._columns(value, set()))])

    def _columns(self, number: Source, seen: set[int]) -> Iterator[Stored]:
        """Those whose values it is made of."""
        if isinstance(number, Stored):
            yield number
        elif id(number) not in seen and form_of(number) != "count":
            seen.add(id(number))
            for part in (*operands(number), *self._reading.origins.sources(number)):
                yield from self._columns(part, seen)

    def _is_held(self, item: Source, is_cast: bool) -> bool:
        """A power of 10 is printed with its own digits, and a `float8` holds one of 2."""
        if isinstance(item, Stored) or form_of(item) not in _POWERS[:3]:
            return False
        base = digits.size_of(self._reading, operands(item)[0])
        return base == 10 or (base == 2 and not is_cast)

    def _grain(self, reading: Reading, value: Source) -> _Grain:
        if isinstance(value, Stored):
            if view := reading.view(value.table):
                sources = named(view.origins.columns(view.query), value.column) or ()
                return _greatest([self._grain(view, x) for x in sources])
            return _Grain(parts=10.0 ** decimal_scale(reading.type_of(value)))
        if id(value) not in self._known:
            self._known[id(value)] = _Grain()  # a query may be recursive
            self._known[id(value)] = self._of_expression(reading, value)
        return self._known[id(value)]

    def _of_expression(self, reading: Reading, node: Node) -> _Grain:
        if sources := reading.origins.sources(node):
            return _greatest([self._grain(reading, x) for x in sources])
        if (form := form_of(node)) == "CAST":
            target = node["type_expr"]
            is_kept = target["type_name"] in ("DECIMAL", "DOUBLE") and not target["children"]
            return self._grain(reading, node["child"]) if is_kept else _Grain()
        if form not in TRACED | LISTING or form in _SHORTENING or not (parts := operands(node)):
            return _Grain()
        grains = [self._grain(reading, x) for x in parts]
        (made, count), sizes = _greatest(grains), [digits.size_of(reading, x) for x in parts]
        if form == "avg":
            return _Grain() if means.is_exact(reading, node) else _Grain(_Made.AS_MEAN)
        if form in MEANS:
            return _Grain(_Made.AS_SPREAD)
        if form in _POWERS:
            return _Grain(_Made.UNCHECKED, grains[0].parts)
        if form == "sum":
            made = {_Made.EXACTLY: _Made.AS_TOTAL, _Made.AS_QUOTIENT: _Made.UNCHECKED}.get(
                made, made
            )
        elif form == "/" and 0 < sizes[-1] < math.inf:
            made = _Made.UNCHECKED if made == _Made.AS_TOTAL else max(made, _Made.AS_QUOTIENT)
            count = grains[0].parts * sizes[-1]
        elif form == "/":
            made, count = max(made, _Made.AS_QUOTIENT), 1
        elif form == "*" and 1 < min(sizes) < math.inf:
            count /= min(sizes)
        elif form in ROUNDINGS and made > _Made.AS_TOTAL:
            count = 10.0 ** min(9, max(0, [*map(reading.whole, parts[1:]), 0][0] or 0))
        return _Grain(made, max(count, 1))


def checked(reading: Reading, due: list[tuple[Node, float, str, list[Node]]]) -> dict[int, Node]:
    """By the `id` of each such operand, what is to stand for it. Other changes come before."""
    new = {}
    for value, limit, test, others in due:
        parts = [reading.changes.get(id(x), x) | {"alias": ""} for x in (value, *others)]
        new[id(value)] = reading.write(_check(limit, test), *parts)
    return new


def stored(sql: str, shown: list[tuple[str, Source, float]]) -> str:
    """A query whose rows are stored, made to fail on a value that would not be shown."""
    checks = []
    for key, item, limit in shown:
        name = quote(spelled(item) if key in ("", output_name(item)) else key)
        checks.append(f"{name.join(_check(limit, _IS_LONG).split('_0'))} AS {name}")
    return f"SELECT * REPLACE ({', '.join(checks)}) FROM (\n{sql}\n)" if checks else sql


def _check(limit: float, test: str) -> str:
    is_large = f"{_SIZE} >= {limit:.16e}"
    fails = f"{is_large} AND {_SIZE} <= 'inf' AND {test}"
    zero = f"CAST(CASE WHEN {fails} THEN {literal(TOO_LONG)} ELSE '0' END AS TINYINT)"
    return f"CASE WHEN {is_large} THEN _0 + {zero} ELSE _0 END"


def _greatest(grains: list[_Grain]) -> _Grain:
    return _Grain(max(x.made for x in grains), max(x.parts for x in grains)) if grains else _Grain()


def _equates(comparison: Node) -> bool:
    return "THAN" not in comparison["type"] and comparison["class"] != "BETWEEN"


def _places_as_exact(reading: Reading, node: Node) -> int | None:
    """Of a cast to an exact type that has over 15 digits."""
    match node.get("type_expr"):
        case {"type_name": "DECIMAL", "children": [width, *scale]}:
            places = next(map(reading.whole, scale), 0) or 0
            return places if (reading.whole(width) or 0) > 15 else None
        case {"type_name": name} if name.upper() in ("BIGINT", "INT8", "HUGEINT"):
            return 0
    return None
