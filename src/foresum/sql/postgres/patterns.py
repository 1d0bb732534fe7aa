"""Regular expressions, spelled so that DuckDB finds the match that Postgres does.

Of the matches that begin at one place, Postgres takes the longest, or the shortest if the pattern's
first quantifier is lazy. DuckDB takes the first in the order in which the pattern is written, and
has no option for another. So the pattern's automaton is run both ways over every text at once, to
see whether the two can differ. If so, the longer alternatives are put first and it is run again.
"""

import math
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from contextlib import suppress
from itertools import count, takewhile
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

PART = re.compile(
    r"\\x[0-9a-fA-F]{2}|\\.|\[\^?\]?(?:\[:\w+:\]|\\.|[^]])*\]|\(\?(?::|\w+\))?|\{\d+,?\d*\}|.",
    re.DOTALL,
)
"""An escape, a class in brackets, the start of a group, flags, a bound, or one character."""
MOST_STEPS, MOST_DEPTH, MOST_STATES = 1_000_000, 50, 20_000
"""A pattern that takes more is not known to agree."""
_QUANTIFIER = re.compile(r"[*+?]|\{(\d+)(,?)(\d*)\}")
_STARTS, _ENDS, _MATCH = ("^", r"\A"), ("$", r"\z"), 0


class _Piece(NamedTuple):
    atom: str
    """Of a group, its opening."""
    branches: "Branches" = ()
    number: int = 0
    """Of a group that captures, as it was written."""
    quantifier: str = ""

    @property
    def is_lazy(self) -> bool:
        return len(self.quantifier) > 1 and self.quantifier.endswith("?")

    @property
    def times(self) -> tuple[int, float]:
        if not (found := _QUANTIFIER.match(self.quantifier)):
            return 1, 1
        if found[1]:
            return int(found[1]), float(found[3] or ("inf" if found[2] else found[1]))
        return int(found[0] == "+"), 1 if found[0] == "?" else math.inf


Branch = tuple[_Piece, ...]
Branches = tuple[Branch, ...]


class Pattern(NamedTuple):
    text: str
    numbers: Mapping[int, int] = {}
    """What each group's number has become."""
    may_trail: bool = False
    """Whether an empty match may follow a longer one at once. Each engine has its own rule then."""
    optional: Mapping[int, bool] = {}
    """For each group that may take no part in a match, whether it may also match no text."""


def agreeing(text: str, flags: str, read: Set[int]) -> Pattern | None:
    """None if no spelling was found for it and the groups that are `read`.

    One that is not valid is left for DuckDB to refuse.
    """
    parts, depth = PART.findall(text), 0
    lead = parts.pop(0) if parts and re.fullmatch(r"\(\?\w+\)", parts[0]) else ""
    for part in parts:
        if (depth := depth + (part in ("(", "(?:")) - (part == ")")) < 0:
            break
        if depth > MOST_DEPTH:
            return None
    if depth or "(?" in parts:
        return Pattern(text)
    written, reads_groups = _parsed(iter(parts), count(1)), bool(read)
    for piece in (x for x in _pieces(written) if x.times[1] > 1):  # Postgres splits it from its end
        is_read = any(x.number in read for x in _pieces(((piece,),)))
        if is_read and not _splits_one_way(piece.branches, lead + flags):
            return None
        if not read.isdisjoint(_optional(piece.branches)):  # DuckDB keeps an earlier round's text
            return None
    loose = (x for x in written if x and (x[0].atom not in _STARTS or "m" in lead))
    longest = max(_lengths(x)[1] for x in written)
    may_trail = longest > 0 and any(_lengths(x)[0] == 0 for x in loose)
    spellings = [written, *(_ordered(written, reads_groups, x) for x in (False, True))]
    for branches in *spellings, *([_ending_soon(written)] if _is_lazy(written) else ()):
        groups: list[Branches] = [((x,),) for x in _pieces(branches) if x.branches and reads_groups]
        groups += [x.branches for x in _pieces(branches) if x.quantifier and reads_groups]
        try:
            if all(_agrees(each, lead + flags) for each in (branches, *groups)):
                order = enumerate((x.number for x in _pieces(branches) if x.number), 1)
                numbers = {old: new for new, old in order}
                return Pattern(lead + _spelled(branches), numbers, may_trail, _optional(written))
        except pa.ArrowInvalid:
            return Pattern(text)
    return None


def _parsed(parts: Iterator[str], numbers: Iterator[int]) -> Branches:
    branches: list[list[_Piece]] = [[]]
    for part in takewhile(")".__ne__, parts):
        if part == "|":
            branches.append([])
        elif (branch := branches[-1]) and _QUANTIFIER.fullmatch(part):
            branch[-1] = branch[-1]._replace(quantifier=branch[-1].quantifier + part)
        elif part in ("(", "(?:"):
            number = next(numbers) if part == "(" else 0
            branch.append(_Piece(part, _parsed(parts, numbers), number))
        else:
            branch.append(_Piece(part))
    return tuple(map(tuple, branches))


def _spelled(branches: Branches) -> str:
    def of(piece: _Piece) -> str:
        return piece.atom + f"{_spelled(piece.branches)})" * bool(piece.branches) + piece.quantifier

    return "|".join("".join(map(of, branch)) for branch in branches)


def _pieces(branches: Branches) -> Iterator[_Piece]:
    for piece in (piece for branch in branches for piece in branch):
        yield from (piece, *_pieces(piece.branches))


def _optional(branches: Branches, may_be_skipped: bool = False) -> dict[int, bool]:
    found = {}
    for piece in (piece for branch in branches for piece in branch):
        is_optional = may_be_skipped or len(branches) > 1 or not piece.times[0]
        if is_optional and piece.number:
            found[piece.number] = any(_lengths(x)[0] == 0 for x in piece.branches)
        found |= _optional(piece.branches, is_optional)
    return found


def _lengths(branch: Branch) -> tuple[float, float]:
    """Of its shortest match and its longest."""
    least = most = 0.0
    for piece in branch:
        own = float(piece.atom not in (*_STARTS, *_ENDS))
        lows, highs = zip(*[*map(_lengths, piece.branches)] or [(own, own)], strict=True)
        least += min(lows) * piece.times[0]
        most += max(highs) and piece.times[1] and max(highs) * piece.times[1]
    return least, most


def _ordered(branches: Branches, reads_groups: bool, by_least: bool) -> Branches:
    """Of two alternatives that match the same text, the first gives the groups their values."""
    own = [
        tuple(x._replace(branches=_ordered(x.branches, reads_groups, by_least)) for x in branch)
        for branch in branches
    ]
    lengths = list(map(_lengths, own))
    order = sorted(
        range(len(own)), key=lambda n: lengths[n][:: 1 if by_least else -1], reverse=True
    )
    if reads_groups and any(piece.number for piece in _pieces(branches)):
        passed = ((a, b) for at, a in enumerate(order) for b in order[at:] if b < a)
        if any(lengths[a][0] <= lengths[b][1] for a, b in passed):
            return tuple(own)
    return tuple(own[n] for n in order)


def _ending_soon(branches: Branches) -> Branches:
    """With its last quantifier lazy, as that has the least say in where the groups lie."""
    if len(branches) != 1 or not branches[0]:
        return branches
    *earlier, last = branches[0]
    if not last.quantifier:
        last = last._replace(branches=_ending_soon(last.branches))
    elif not (last.is_lazy or last.branches):
        last = last._replace(quantifier=f"{last.quantifier}?")
    return ((*earlier, last),)


def _is_lazy(branches: Branches) -> bool | None:
    """Whether Postgres wants its shortest match. None if nothing in it has a preference."""
    if len(branches) != 1:
        return False if branches else None
    for piece in branches[0]:
        if piece.quantifier and not re.match(r"\{\d+\}", piece.quantifier):
            return piece.is_lazy
        if (within := _is_lazy(piece.branches)) is not None:
            return within
    return None


class _TooLarge(Exception):
    pass


class _Automaton:
    def __init__(self, branches: Branches) -> None:
        self.states: list[tuple[str, list[int]]] = [("", [])]
        """What each must meet, if anything, and the states that follow, in DuckDB's order."""
        self.start, self._steps = self._either(branches, _MATCH), 0

    def _add(self, atom: str, following: list[int]) -> int:
        if len(self.states) > MOST_STATES:
            raise _TooLarge
        self.states.append((atom, following))
        return len(self.states) - 1

    def _either(self, branches: Branches, end: int) -> int:
        starts = [end] * len(branches)
        for n, branch in enumerate(branches):
            for piece in reversed(branch):
                starts[n] = self._repeated(piece, starts[n])
        return self._add("", starts)

    def _repeated(self, piece: _Piece, end: int) -> int:
        def once(end: int) -> int:
            return (
                self._either(piece.branches, end)
                if piece.branches
                else self._add(piece.atom, [end])
            )

        (least, most), way, start = piece.times, -1 if piece.is_lazy else 1, end
        if most == math.inf:
            start = self._add("", [])
            self.states[start][1].extend([once(start), end][::way])
        for _ in range(0 if most == math.inf else int(most) - least):
            start = self._add("", [once(start), end][::way])
        for _ in range(least):
            start = once(start)
        return start

    def reached(self, states: Iterable[int], anchors: Sequence[str]) -> list[int]:
        """In order, the match and the states that wait for a character, if these anchors hold."""
        due, seen, found = list(states)[::-1], set[int](), []
        while due:
            if (state := due.pop()) not in seen:
                seen.add(state)
                atom, following = self.states[state]
                if state != _MATCH and (not atom or atom in anchors):
                    due += reversed(following)
                else:
                    found.append(state)
        self._steps += len(seen)
        if self._steps > MOST_STEPS:
            raise _TooLarge
        return found

    def after(self, states: Iterable[int], atoms: frozenset[str]) -> tuple[int, ...]:
        return tuple(self.states[x][1][0] for x in states if self.states[x][0] in atoms)


def _agrees(branches: Branches, flags: str) -> bool:
    pieces = list(_pieces(branches))
    is_chain = not any(x.is_lazy or x.branches[1:] or (x.branches and x.quantifier) for x in pieces)
    if is_chain and len(branches) < 2:  # a longer match would cross the first, which would take it
        return True
    atoms = {x.atom for x in pieces if not x.branches}.difference(_STARTS, _ENDS)
    try:
        return _never_differs(_Automaton(branches), _kinds(atoms, flags), bool(_is_lazy(branches)))
    except _TooLarge:
        return False


def _splits_one_way(branches: Branches, flags: str) -> bool:
    """Of a repeated group. It does if no match of it begins another, or if none ends another."""
    if len({n for x in branches for n in _lengths(x)}) < 2:
        return True
    atoms = {x.atom for x in _pieces(branches) if not x.branches}.difference(_STARTS, _ENDS)
    with suppress(_TooLarge, pa.ArrowInvalid):
        kinds = _kinds(atoms, flags)
        return any(_ends_once(_Automaton(x), kinds) for x in (branches, _backwards(branches)))
    return False


def _backwards(branches: Branches) -> Branches:
    return tuple(
        tuple(x._replace(branches=_backwards(x.branches)) for x in reversed(branch))
        for branch in branches
    )


def _ends_once(automaton: _Automaton, kinds: set[frozenset[str]]) -> bool:
    seen = set(due := [frozenset((automaton.start,))])
    while due:
        states = automaton.reached(due.pop(), (*_STARTS, *_ENDS))
        if _MATCH in states and len(states) > 1:
            return False
        due += (new := {frozenset(automaton.after(states, kind)) for kind in kinds} - seen)
        seen |= new
    return True


def _kinds(atoms: set[str], flags: str) -> set[frozenset[str]]:
    """For each kind of character, the atoms that take it. A line's end may also have a `$`."""
    codes = {ord(letter) + step for atom in atoms for letter in atom for step in (-1, 0, 1)}
    letters = [chr(x) for x in {*range(256), *codes} if 0 <= x < 0xD800 or 0xE000 <= x < 0x110000]
    mode, column = "(?si)" if "i" in flags else "(?s)", pa.array(letters)
    taken = {x: pc.match_substring_regex(column, mode + x).to_pylist() for x in atoms}
    if "m" in flags:
        taken["$"] = [letter == "\n" for letter in letters]
    return {frozenset(x for x in taken if taken[x][n]) for n in range(len(letters))}


def _never_differs(automaton: _Automaton, kinds: set[frozenset[str]], is_lazy: bool) -> bool:
    """DuckDB follows only the paths that come before the last match. `every` has all paths."""
    first = (automaton.start,)
    due: list[tuple[tuple[int, ...], frozenset[int], tuple[str, ...], bool]]
    due = [(first, frozenset(first), starts, False) for starts in (_STARTS, ("^",), ())]
    seen = set(due)
    while due:
        followed, every, starts, has_matched = due.pop()
        for ends in (), ("$",), _ENDS:
            own, others = (automaton.reached(x, (*starts, *ends)) for x in (followed, every))
            if (has_matched and _MATCH in own) if is_lazy else (_MATCH in {*others} - {*own}):
                return False
            before = list(takewhile(_MATCH.__ne__, own))
            for kind in (x for x in kinds if ends == ("$",) * ("$" in x)):
                paths = automaton.after(before, kind - {"$"})
                rest = frozenset(() if is_lazy else automaton.after(others, kind - {"$"}))
                matched = is_lazy and (has_matched or _MATCH in own)
                if (state := (paths, rest, ("^",) * len(ends), matched)) not in seen:
                    seen.add(state)
                    due.append(state)
    return True
