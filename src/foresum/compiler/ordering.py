"""Refuses a query that orders text which may be meant as numbers or dates: see `tables.doubts`.

Such text is followed from its scan through all that hands on a value as it is. Whatever else a
query makes of it, as by a cast or by `|| ''`, is the analyst's own reading. A made table
keeps no doubts, so a write is refused if it stores such text that is likely to be amounts.
"""

import re
from collections.abc import Iterable, Mapping, Sequence

from foresum.compiler.expressions import Call, Expr, SortKey
from foresum.compiler.tree import (
    Aggregate,
    Join,
    Limit,
    Rel,
    Scan,
    Sort,
    Subquery,
    Tree,
    Window,
    made_by,
)
from foresum.engine import literal
from foresum.model.errors import QueryError
from foresum.tables.conversion import inner_types
from foresum.tables.doubts import Doubt

Held = set[tuple[tuple[str, ...], Doubt]]
"""The doubts in a value, each with the names of the fields that lead to it, as constants."""

_RANGES = {"<", "<=", ">", ">=", "BETWEEN"}
_ORDERS = re.compile(
    r"min|max|greatest|least|median|(approx_|reservoir_)?quantile\w*|(list|array)_\w*(sort|grade_up)"
)
_BY_SECOND = re.compile(r"arg_?(min|max)\w*|(min|max)_by")
_OF_LIST = re.compile(r"(list|array)_aggr(egate)?|aggregate")
_MAPS = re.compile(r"(list|array)_(apply|transform)|apply")
_HANDS_ON = re.compile(
    r"(try_)?cast|case|if|coalesce|nullif|[lr]?trim|replace|lower|upper|unpivot_list|row|"
    r"flatten|map_(extract\w*|values)|element_at|(list|array)_(?!to_string)\w+|filter|list|"
    r"first|last|any_value|arbitrary|mode|lag|lead|(first|last|nth)_value|arg_?(min|max)\w*|"
    r"(min|max)_by|min|max"
)
_TEXT = re.compile(r"(VARCHAR|JSON)(\[\d*\])*|TUPLE\(.*\)")
_DIGITS = re.compile(r"(?='|.* AS VARCHAR\)$)(?:\w*CAST\()*'?(\d+)(\.\d*)?'?( AS VARCHAR\))*")
"""A constant that is a number as text, by its quotes or by a cast."""
_OF_JSON = re.compile(r"->>?|json_(extract\w*|value)")
_KEY = r"[^\W\d]\w*"
_PLAIN_PATH = re.compile(rf"\d+|'({_KEY}|\$(\.{_KEY}|\[\d+\])*)'")


def refuse_doubtful_order(
    tree: Tree, doubts: Mapping[str, Sequence[Doubt]], is_stored: bool
) -> None:
    """`doubts` are by table. The answer `is_stored` if it becomes rows of a table."""
    tracer = _Tracer(doubts, tree.has_summary)
    for rel in (*tree.ctes.values(), tree.root):
        tracer.visit(rel)
    if is_stored:
        tracer.refuse_storing(tree.root.columns)


class _Tracer:
    def __init__(self, doubts: Mapping[str, Sequence[Doubt]], has_summary: bool) -> None:
        self._doubts, self._held, self._has_summary = doubts, dict[Expr, Held](), has_summary

    def visit(self, rel: Rel) -> None:
        for each in rel.inputs:
            self.visit(each)
        if isinstance(rel, Scan):
            for column, name in rel.names.items():
                own = (d for d in self._doubts.get(rel.table, ()) if d.route[0] == name)
                self._held[column] = {(_keys(doubt.route[1:]), doubt) for doubt in own}
        for value in rel.reads:
            self._of(value)
        for column, value in made_by(rel):
            self._held[column] = self._held.get(column, set()) | self._of(value)
        if isinstance(rel, Sort | Limit | Window):
            self._sorted_by(rel.order)
        if isinstance(rel, Aggregate | Window) and not self._is_summary(rel):
            self._held |= {column: self._of_call(call) for column, call in rel.calls.items()}
        if isinstance(rel, Join | Subquery):
            for left, operator, right in rel.pairs if isinstance(rel, Join) else rel.tests:
                self._of(Expr("", "BOOLEAN", (left, right), operator))

    def refuse_storing(self, columns: Iterable[Expr]) -> None:
        if found := {doubt for x in columns for _, doubt in self._of(x) if doubt.is_amount}:
            raise _refusal("This statement would store", "store", min(found, key=lambda d: d.name))

    def _is_summary(self, rel: Aggregate | Window) -> bool:
        """A SUMMARIZE shows each column's type beside its range."""
        calls = rel.calls.values()
        return self._has_summary and any(call.name == "approx_count_distinct" for call in calls)

    def _of(self, x: Expr) -> Held:
        if not x.args:
            return self._held.get(x, set())
        name, first = x.name.lower(), self._of(x.args[0])
        for each in (arg for arg in x.args if arg.type == "LAMBDA"):
            self._held |= {p: first for p in each.walk() if p.name == "parameter"}
        if "MAP(" in x.args[0].type and ("JSON" in x.type or _OF_JSON.fullmatch(name)):
            first = _anywhere(first)  # as JSON, a map's keys are steps of a path too
        held = [first, *map(self._of, x.args[1:])]
        if _OF_JSON.fullmatch(name):
            return _at_path(first, x.args[-1].sql)
        if name == "struct_extract" or _is_field(x):
            key = x.args[1].sql.lower()
            return {(keys[1:], doubt) for keys, doubt in first if keys[:1] == (key,)}
        if name == "struct_pack":
            fields = zip(_keys(inner_types(x.type)), held, strict=False)
            return {((key, *keys), doubt) for key, own in fields for keys, doubt in own}
        if x.type == "LAMBDA" or _MAPS.fullmatch(name):
            return held[-1]
        called = x.args[1].sql.strip("'").lower() if _OF_LIST.fullmatch(name) else name
        if x.name in _RANGES or _ORDERS.fullmatch(called):
            self._refuse(x.args, held)
        return _handed_on(name, x.type, held)

    def _of_call(self, call: Call) -> Held:
        name, held = call.name.lower(), list(map(self._of, call.args))
        self._sorted_by(call.order)
        if _ORDERS.fullmatch(name):
            self._refuse(call.args[:1], held[:1])
        if _BY_SECOND.fullmatch(name):
            self._refuse(call.args[1:2], held[1:2])
        return _handed_on(name, call.type, held[:1])

    def _sorted_by(self, order: Iterable[SortKey]) -> None:
        for value, _ in order:
            self._refuse([value], [self._of(value)])

    def _refuse(self, values: Sequence[Expr], held: Sequence[Held]) -> None:
        """The values are put in one order."""
        found = {
            doubt
            for x, own in zip(values, held, strict=True)
            for _, doubt in own
            if _TEXT.fullmatch(x.type)
        }
        widths = {len(digits[1]) for x in values if (digits := _DIGITS.fullmatch(x.sql))}
        widths |= {doubt.width for doubt in found}
        if found and (0 in widths or len(widths) > 1):
            doubt = min(found, key=lambda doubt: (doubt.width, doubt.name))
            raise _refusal("This query orders", "order", doubt)


def _refusal(opening: str, verb: str, doubt: Doubt) -> QueryError:
    return QueryError(
        f"{opening} {doubt.name}, which is text, so that 900 would be greater than "
        f"1200, and 12/31/2026 than 01/15/2027. Convert it, as with TRY_CAST({doubt.name} "
        f"AS DOUBLE) or strptime. To {verb} it as text, write {doubt.name} || ''."
        f"\n\n{doubt.note}"
    )


def _is_field(x: Expr) -> bool:
    """Whether it is a subscript such as `user['name']`."""
    is_subscript = x.name == "array_extract" and x.args[1].name == "constant"
    return is_subscript and x.args[1].sql.startswith("'") and not _TEXT.fullmatch(x.args[0].type)


def _at_path(held: Held, path: str) -> Held:
    """A path that is not plain may lead to any field."""
    if not _PLAIN_PATH.fullmatch(path):
        return _anywhere(held)
    steps = _keys(re.findall(_KEY, path))
    return {(k[len(steps) :], doubt) for k, doubt in held if k[: len(steps)] == steps[: len(k)]}


def _anywhere(held: Held) -> Held:
    return {((), doubt) for _, doubt in held}


def _keys(route: Iterable[str | None]) -> tuple[str, ...]:
    return tuple(literal(key.lower()) for key in route if key is not None)


def _handed_on(name: str, kind: str, held: Iterable[Held]) -> Held:
    has_text = "VARCHAR" in kind or "JSON" in kind
    return set().union(*held) if has_text and _HANDS_ON.fullmatch(name) else set()
