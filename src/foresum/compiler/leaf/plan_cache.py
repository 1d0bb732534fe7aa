"""Puts a drill-down's plan together from the parts of earlier ones, with no parse and no bind.

Whole queries seldom come again, but their frames and conditions do: see `parts`. Each part is
learnt from an ordinary compile, and only if the parts give that very plan back. A condition's
constant is left open only if the plan has it just as it was written.
"""

from collections.abc import Hashable, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from foresum.compiler.leaf.parts import Condition, Parts, conjuncts_in, is_constant
from foresum.model.caching import SizedCache
from foresum.model.codec import encode
from foresum.model.plan import Plan
from foresum.model.shortcuts import CACHED_PLANS
from foresum.model.sql.lexing import Token, spell, statements

FRAME_BYTES, CONDITION_BYTES = 16 << 20, 4 << 20
MOST_LISTINGS = 8


class Frame(NamedTuple):
    columns: frozenset[str]
    """Those that its keys and aggregates read."""
    plans: dict[frozenset[str], Plan]
    """By `_listing`. Each has the filter of some query or other."""


Template = tuple[str | int, ...]
"""A condition's SQL in a plan. A number stands for that one of its constants."""


class PlanCache:
    """Each call has a `basis`: all that a plan depends on besides its query's tokens."""

    def __init__(self) -> None:
        self._frames = SizedCache[Hashable, Frame](FRAME_BYTES, _frame_bytes)
        self._conditions = SizedCache[Hashable, Template](CONDITION_BYTES)

    def recall(self, basis: bytes, parts: Parts, columns: Sequence[str]) -> Plan | None:
        """`columns` are the table's."""
        frame = self._frames.get((basis, parts.frame))
        if not (frame and _listing(parts, frame.columns) in frame.plans):
            return None
        templates = [
            self._conditions.get((basis, parts.source, each.shape))
            or self._conditions.get((basis, parts.source, each.text), ())
            for each in parts.conditions
        ]
        return _joined(frame, parts, templates, columns) if all(templates) else None

    def learn(self, basis: bytes, parts: Parts, columns: Sequence[str], plan: Plan) -> None:
        pieces = conjuncts_in(statements(plan.filter or "true")[0]) if parts.conditions else []
        if not CACHED_PLANS.applies_to(plan) or len(pieces) != len(parts.conditions):
            return
        pairs = list(zip(parts.conditions, _bracketed(plan, pieces), strict=True))
        if any(set(_columns_in(piece)) != {each.column} for each, piece in pairs):
            return
        below = [key.sql for key in plan.keys]
        below += [sql for each in plan.aggregates for sql in (each.argument, each.filter) if sql]
        own = frozenset(name for sql in below for name in _columns_in(statements(sql)[0]))
        earlier = self._frames.get((basis, parts.frame), Frame(own, {})).plans
        frame = Frame(own, dict([*earlier.items()][-MOST_LISTINGS:]) | {_listing(parts, own): plan})
        templates = [_template(each, piece) for each, piece in pairs]
        if _joined(frame, parts, templates, columns) != plan:
            return
        self._frames[basis, parts.frame] = frame
        for each, template in zip(parts.conditions, templates, strict=True):
            is_open = any(isinstance(piece, int) for piece in template)
            self._conditions[basis, parts.source, each.shape if is_open else each.text] = template


def _frame_bytes(frame: Frame) -> int:
    """A plan takes a few times as much in memory as when it is encoded."""
    return 4 * sum(len(encode(plan)) for plan in frame.plans.values())


def _listing(parts: Parts, columns: frozenset[str]) -> frozenset[str]:
    """The conditions that may decide whether the groups are a series."""
    return frozenset(c.shape for c in parts.conditions if c.may_list and c.column in columns)


def _joined(frame: Frame, parts: Parts, templates: list[Template], columns: Sequence[str]) -> Plan:
    texts = [
        "".join(each.constants[piece] if isinstance(piece, int) else piece for piece in template)
        for each, template in zip(parts.conditions, templates, strict=True)
    ]
    where = f"({' AND '.join(texts)})" if texts[1:] else "".join(texts) or "true"
    read = frame.columns.union(each.column for each in parts.conditions)
    own = tuple(name for name in columns if name in read)

    def filtered(plan: Plan) -> Plan:
        return replace(plan, filter=where if parts.has_where else None, columns=own)

    plan = frame.plans[_listing(parts, frame.columns)]
    return replace(filtered(plan), steps=(*map(filtered, plan.steps[:1]), *plan.steps[1:]))


def _bracketed(plan: Plan, pieces: list[list[Token]]) -> list[list[Token]]:
    """A lone condition keeps the brackets that `conjuncts_in` takes off."""
    return statements(plan.filter or "") if len(pieces) == 1 else pieces


def _template(condition: Condition, piece: list[Token]) -> Template:
    places = [at for at, token in enumerate(piece) if is_constant(token)]
    is_as_written = [piece[at].text for at in places] == condition.constants
    if not (is_as_written and len(set(condition.constants)) == len(places)):
        return (spell(piece),)
    holes = {places[number]: number for number in condition.holes}
    return tuple(
        part
        for at, token in enumerate(piece)
        for part in (token.before * bool(at), holes.get(at, token.text))
    )


def _columns_in(tokens: list[Token]) -> Iterator[str]:
    """A plan writes each as `t."name"`."""
    for (table, dot), name in zip(pairwise(tokens), tokens[2:], strict=False):
        if (table.text, dot.text, name.kind) == ("t", ".", "quoted"):
            yield name.name
