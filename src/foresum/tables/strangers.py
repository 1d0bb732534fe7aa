"""Refuses files that lie among a table's, but seem to hold none of its rows.

Read with the others, each of their rows would count as one more event, mostly of nulls.
"""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Sequence, Set

from foresum.model.errors import TableError
from foresum.model.table import Chunk, Shape

SIDE_PART = re.compile(r"\.(keys|headers)(?=\.[^/]+$)")
Names = frozenset[str]


def refuse_strangers(
    chunks: Sequence[Chunk], shapes: Sequence[Shape], stated: Set[str], taken: Collection[Shape]
) -> None:
    """Files with the columns of a shape that the table has `taken` before are not doubted."""
    by_shape = {number: _names(shapes[number]) for number in {chunk.shape for chunk in chunks}}
    known, kinds = set(map(_names, taken)), set(filter(None, by_shape.values()))
    if len(kinds) > 1 and not kinds <= known:
        columns = {c.path: by_shape[c.shape] for c in chunks if by_shape[c.shape]}
        _refuse_side_parts(columns, known)
        _refuse_unrelated(columns, known, stated)


def _refuse_side_parts(columns: dict[str, Names], known: Set[Names]) -> None:
    for path, names in columns.items():
        if names not in known and columns.get(values := SIDE_PART.sub("", path), names) != names:
            raise TableError(
                f"{path} seems to hold the keys or headers of the rows of {values}. Use a glob "
                "that leaves it out, or rename it"
            )


def _refuse_unrelated(columns: dict[str, Names], known: Set[Names], stated: Set[str]) -> None:
    """Those that share no column with most files, even by way of others."""
    counts, examples = Counter(columns.values()), {own: p for p, own in reversed(columns.items())}
    main, *others = sorted(
        _families(counts), key=lambda kin: (known.isdisjoint(kin), -sum(counts[n] for n in kin))
    )
    for family in others:
        if known.isdisjoint(family) and all(map(stated.isdisjoint, family)):
            raise TableError(
                f"{examples[family[0]]} shares no column with {examples[main[0]]}. Use a glob that "
                "leaves one out or, if both have rows of this table, state the type of "
                f"{min(family[0])} in `types`"
            )


def _families(kinds: Iterable[Names]) -> Iterable[list[Names]]:
    """Each has the sets of columns that overlap, directly or not."""
    families: dict[Names, list[Names]] = {}
    for names in kinds:
        kin = [union for union in families if not union.isdisjoint(names)]
        members = [member for union in kin for member in families.pop(union)]
        members.append(names)
        families[names.union(*kin)] = members
    return families.values()


def _names(shape: Shape) -> Names:
    return frozenset(column.name.lower() for column in shape.columns)
