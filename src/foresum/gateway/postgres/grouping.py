"""Which of a query's tokens spell a group's key, and which may have to match one."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from foresum.gateway.postgres.catalog import CLAUSES
from foresum.gateway.postgres.untyped import word_at
from foresum.model.lexing import Token
from foresum.sql.functions import AGGREGATES

OF_GROUPS = "select", "having", "window", "qualify", "order"
BEFORE_KEYS = "by", ",", "(", "rollup", "cube", "sets"
AFTER_KEYS = "", ",", ")", "union", "except", "intersect", "offset", "fetch", *CLAUSES


class Role(NamedTuple):
    select: int
    """The place of its SELECT, or of the one whose keys that may read as a subquery."""
    is_key: bool


@dataclass
class _Select:
    at: int
    is_correlated: bool = False
    items: list[list[int]] = field(default_factory=lambda: [[]])
    keys: set[int] = field(default_factory=set)
    """The tokens of its GROUP BY."""
    terms: set[str] = field(default_factory=set)
    """Those that are a key by themselves: a position, a name or `ALL`."""
    others: set[int] = field(default_factory=set)
    """Those that are read once for each group, so outside any aggregate."""


class _Level(NamedTuple):
    select: _Select
    clause: str
    is_top: bool = True
    lists_keys: bool = True
    is_aggregated: bool = False


def roles(tokens: list[Token]) -> dict[int, Role]:
    """By place. A token that is read for each row, as in WHERE or an aggregate, has none."""
    found = dict[int, Role]()
    for select in _selects(tokens):
        found |= dict.fromkeys(select.others, Role(select.at, False))
        found |= dict.fromkeys([*select.keys, *_named(tokens, select)], Role(select.at, True))
    return found


def _selects(tokens: list[Token]) -> list[_Select]:
    selects, ends = list[_Select](), _ends(tokens)
    levels = [_Level(_Select(-1), "")]
    for at, token in enumerate(tokens):
        level, (before, word, after) = levels[-1], (word_at(tokens, at + n) for n in (-1, 0, 1))
        select, is_keyword = level.select, before not in (".", "as")
        is_created = before == "as" and not level.clause
        if word == "select" and (is_keyword or is_created):
            is_correlated = not level.is_top and _reads_groups(level)
            selects.append(_Select(select.at if is_correlated else at, is_correlated))
            levels[-1] = _Level(selects[-1], word)
        elif level.is_top and is_keyword and _is_clause(before, word):
            levels[-1] = level._replace(clause=word)
        elif level.is_top and (level.clause, word) == ("select", ","):
            select.items.append([])
        else:
            if level.clause == "select":
                select.items[-1].append(at)
            if level.clause == "group":
                select.keys.add(at)
                if level.lists_keys and before in BEFORE_KEYS and after in AFTER_KEYS:
                    select.terms.add(token.name.lower())
            elif _reads_groups(level):
                select.others.add(at)
        if at in ends:
            lists_keys = level.lists_keys and before in BEFORE_KEYS
            is_aggregated = level.is_aggregated or _opens_aggregate(tokens, at, ends)
            levels.append(_Level(select, level.clause, False, lists_keys, is_aggregated))
        elif word in (")", "]", "}") and len(levels) > 1:
            levels.pop()
            if not levels[-1].clause:  # an ORDER BY may follow a query in brackets
                levels[-1] = levels[-1]._replace(select=select)
    return selects


def _reads_groups(level: _Level) -> bool:
    return (level.clause in OF_GROUPS or level.select.is_correlated) and not level.is_aggregated


def _is_clause(before: str, word: str) -> bool:
    return word in ("from", *CLAUSES) and before not in ("distinct", "within")


def _ends(tokens: list[Token]) -> dict[int, int]:
    """Of each bracket, by its start."""
    opened, ends = list[int](), {}
    for at, token in enumerate(tokens):
        if token.text in ("(", "[", "{"):
            opened.append(at)
        elif token.text in (")", "]", "}") and opened:
            ends[opened.pop()] = at
    return ends


def _opens_aggregate(tokens: list[Token], at: int, ends: dict[int, int]) -> bool:
    """Or its FILTER or WITHIN GROUP. A window's function is read after the groups are made."""
    after = ends[at] + 1
    if word_at(tokens, after) == "filter":
        after = ends.get(after + 1, after) + 1
    name = word_at(tokens, at - 1)
    is_call = tokens[at].text == "(" and (name in AGGREGATES or name in ("filter", "group"))
    return is_call and word_at(tokens, after) != "over"


def _named(tokens: list[Token], select: _Select) -> Iterator[int]:
    """The tokens of the items that GROUP BY gives by position, by alias or as `ALL`."""
    for number, item in enumerate(select.items, 1):
        is_plain = all(at in select.others and word_at(tokens, at) != "over" for at in item)
        names = {str(number), "all", *_aliases([tokens[at] for at in item])}
        if is_plain and not select.terms.isdisjoint(names):
            yield from item


def _aliases(item: list[Token]) -> list[str]:
    """Not one that the item also reads, as a column of that name comes first."""
    if len(item) < 3:
        return []
    names = [token.name.lower() for token in item]
    if item[1].text == ":":
        alias = 0
    elif item[-2].kind != "sign" or item[-2].text[0] in ")]}0123456789":
        alias = -1
    else:
        return []
    is_name = item[alias].kind in ("word", "quoted") and names.count(names[alias]) == 1
    return [names[alias]] if is_name else []
