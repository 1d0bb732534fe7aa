"""Whether an aggregation's groups are a series: time buckets, or values that the query lists.

Whoever asks for a series reads every row of it, however small, so each is a headline row. Leaves,
stages and slices all ask here. A condition counts wherever in the query it stands, and whether the
binder has left it a comparison or made it a join.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import cache

from foresum.compiler.expressions import Expr, compared, function
from foresum.compiler.tree import (
    EQUALITIES,
    Filter,
    Join,
    Outer,
    Project,
    Rel,
    Scan,
    Series,
    SetOperation,
    Shared,
    Subquery,
    Tree,
    Unnest,
    Values,
    outer_columns,
)
from foresum.model.sql.types import is_moment

_MEMBERSHIP = ("contains", "list_contains", "array_contains", "list_has", "array_has")
_OPPOSITES = {"AND": "OR", "OR": "AND", "NOT": "AND", "<>": "=", "NOT IN": "IN"}
_OPPOSITES |= {"IS NOT NULL": "IS NULL", "IS DISTINCT FROM": "IS NOT DISTINCT FROM"}
_TUPLES = ("row", "struct_pack")


class Listed:
    """The values that a query lists.

    Each value has a number, which is the same under every name that it is given. Written out in
    full, values could grow by a factor at every step.
    """

    def __init__(self, tree: Tree) -> None:
        self._sources, self._marks = dict[Expr, Expr](), dict[Expr, list[Expr]]()
        self._items = dict[Expr, list[Expr]]()
        """By column of a union or of a generated relation, what its values come from."""
        self._scans, self._unions = dict[Expr, Rel](), list[Expr]()
        self._numbers, self._shapes = dict[Expr, int](), dict[tuple[object, ...], int]()
        self._listed = set[int]()
        self._met = set[Expr]()
        self._is_named, self._is_fixed = cache(self._names_all), cache(self._fixes)
        for top in (*tree.ctes.values(), tree.root):
            self._read(top)
        conditions = [x for top in (*tree.ctes.values(), tree.root) for x in _conditions(top)]
        known = -1
        while known < len(self._listed):  # a value that equals a listed one is listed too
            known, self._found = len(self._listed), dict[Expr, set[int]]()
            self._is_named.cache_clear()
            self._listed.update(*map(self._listed_by, conditions))
            for column in self._unions:
                if self._number(column) in self._listed:
                    self._listed.update(*map(self._parts, self._items[column]))

    def is_series(self, keys: Sequence[Expr]) -> bool:
        return bool(keys) and all(map(self._is_fixed, keys))

    def _read(self, rel: Rel) -> None:
        """A column is what it was first made as, so none rests on itself."""
        for each in rel.inputs:
            self._read(each)
        new = set(rel.columns) - self._met
        self._met |= new
        match rel:
            case Scan():
                self._scans |= dict.fromkeys(rel.names, rel)
            case Project(items=values) | Outer(items=values) | Shared(names=values):
                self._sources |= {c: x for c, x in values.items() if c in new and c != x}
            case SetOperation(outputs=columns, arms=rows) | Values(outputs=columns, rows=rows):
                own = {c: [row[i] for row in rows] for i, c in enumerate(columns) if c in new}
                self._items |= own
                self._unions += own if isinstance(rel, SetOperation) else []
            case Series():
                self._items |= {column: [rel.call] for column in new}
            case Unnest():
                self._items |= {column: [x] for column, x in rel.lists.items() if column in new}
            case Join(mark=Expr() as mark):
                self._marks[mark] = rel.conditions
            case Subquery():
                reads = [*(test.left for test in rel.tests), *outer_columns(rel.inputs[1])]
                self._sources[rel.column] = call = function(rel.column.sql, rel.column.type, *reads)
                if not rel.value:
                    tests = (compared(*test) for test in rel.tests)
                    self._marks[call] = [*tests, *_conditions(rel.inputs[1])]

    def _source(self, x: Expr) -> Expr:
        while x in self._sources:
            x = self._sources[x]
        return x

    def _number(self, value: Expr) -> int:
        left = [value := self._source(value)]
        while value not in self._numbers:
            args = list(map(self._source, left[-1].args))
            if unknown := [arg for arg in args if arg not in self._numbers]:
                left += unknown
            else:
                shape = left[-1].form, *(self._numbers[arg] for arg in args)
                self._numbers[left.pop()] = self._shapes.setdefault(shape, len(self._shapes))
        return self._numbers[value]

    def _listed_by(self, condition: Expr) -> set[int]:
        """The values that must be among some that the query names, for it to be true."""
        if (x := self._source(condition)) not in self._found:
            self._found[x] = set[int]().union(*self._lists_in(x))
        return self._found[x]

    def _lists_in(self, x: Expr) -> Iterator[set[int]]:
        match x.name, x.args:
            case _ if x in self._marks:
                yield from map(self._listed_by, self._marks[x])
            case "AND", parts:
                yield from map(self._listed_by, parts)
            case "OR", parts:
                yield set.intersection(*map(self._listed_by, parts))
            case "NOT", (inner,) if (test := self._source(inner)).name in _OPPOSITES:
                name = _OPPOSITES[test.name]
                negated = (function("NOT", x.type, part) for part in test.args)
                args = negated if test.name in ("AND", "OR") else test.args
                yield self._listed_by(function(name, x.type, *args))
            case "IN" | "IS NULL", (term, *items) if self._are_named(items):
                yield self._parts(term)
            case name, (items, term) if name in _MEMBERSHIP and self._are_named([items]):
                yield self._parts(term)
            case name, sides if name in EQUALITIES and any(self._are_named([a]) for a in sides):
                yield from map(self._parts, sides)
                for test, truth in sides, sides[::-1]:
                    if truth.sql in ("true", "CAST(true AS BOOLEAN)", "CAST('t' AS BOOLEAN)"):
                        yield self._listed_by(test)

    def _parts(self, value: Expr) -> set[int]:
        """To list a tuple lists its fields. A cast is how the binder compares unlike types."""
        found, left = set[int](), [value]
        while left:
            if (number := self._number(x := self._source(left.pop()))) not in found:
                found.add(number)
                left += x.args if x.name in (*_TUPLES, "cast") and x.type != "BOOLEAN" else ()
        return found

    def _open(self, values: Iterable[Expr], *, past_times: bool) -> Iterator[Expr]:
        """The columns, or else times, that these rest on and that are not listed."""
        left, seen = list(values), set[int]()
        while left:
            number = self._number(x := self._source(left.pop()))
            if number not in seen and number not in self._listed:
                seen.add(number)
                if x.is_column or (is_moment(x.type) and not past_times):
                    yield x
                else:
                    left += x.args

    def _are_named(self, values: Iterable[Expr]) -> bool:
        """Whether the query's text gives all that they can be."""
        return all(map(self._is_named, self._open(values, past_times=True)))

    def _names_all(self, column: Expr) -> bool:
        return column in self._items and self._are_named(self._items[column])

    def _fixes(self, key: Expr) -> bool:
        """An age, which compares the times of two rows, is no bucket."""
        clocks = set[Rel | Expr]()
        for x in self._open([key], past_times=False):
            if is_moment(x.type):
                rows = {self._scans.get(c, c) for c in self._open([x], past_times=True)}
                clocks |= rows if len(rows) < 2 else {x}
            elif x not in self._unions or not all(map(self._is_fixed, self._items[x])):
                return False
        return len(clocks) < 2


def _conditions(rel: Rel) -> Iterator[Expr]:
    """Those that rows must meet. A subquery's count only where its own column must be true."""
    left = [rel]
    while left:
        match rel := left.pop():
            case Filter() | Join(kind="INNER" | "SEMI"):
                yield from rel.conditions
            case Join(kind="LEFT" | "RIGHT"):
                padded = set(rel.inputs[rel.kind == "LEFT"].columns)
                if any(isinstance(x, Scan | Shared) for x in rel.inputs[rel.kind == "LEFT"].walk()):
                    yield from (x for x in rel.conditions if not padded.isdisjoint(x.walk()))
        left += rel.inputs[:1] if isinstance(rel, Subquery) and not rel.value else rel.inputs
