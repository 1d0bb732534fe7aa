"""Windows that give the same values in whatever order the groups come.

Such windows need no sort beforehand, and groups that differ in a key that all of them are
partitioned by need never meet. A window that numbers or picks rows becomes one by taking the keys
as its last sort keys, which only settles its ties. A sum of floats never does, as it rounds in an
order of DuckDB's choosing.
"""

import re
from collections.abc import Callable
from dataclasses import replace

from foresum.compiler.leaf.block import Block
from foresum.model.sql.types import FLOATS
from foresum.sql.expressions.expression import Expr

BY_PEERS = {"rank", "dense_rank", "percent_rank", "cume_dist"}
_BY_PLACE = {"row_number", "ntile", "lag", "lead", "first_value"}
_IN_FRAME = {"last_value", "nth_value"}
_OF_SETS = {"count", "count_star", "count_if", "min", "max", "bool_and", "bool_or"}
_OF_NUMBERS = {"sum", "avg"}
_WHOLE_FRAME = " ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
_WINDOW = re.compile(
    r"(?P<call>(?P<name>\w+)\(.*) OVER \((?P<partitions>PARTITION BY [{}, ]*\})?"
    r"(?P<order> ?ORDER BY .* NULLS (FIRST|LAST))?(?P<frame>.*)\)"
)


class _Unsettled(Exception):
    pass


def settle(block: Block, type_of: Callable[[Expr], str]) -> tuple[Block, tuple[int, ...]] | None:
    """The block with all its windows made so, and the keys that they share. None if they cannot."""
    assert block.cut
    shared = list(range(len(block.cut.keys)))
    keys = [Expr("name", name) for name in block.cut.names]

    def settled(x: Expr) -> Expr:
        if x.kind != "window":
            return x.map(settled)
        x, partitions = _settled(x, keys, type_of)
        shared[:] = [i for i in shared if keys[i] in partitions]
        return x

    try:
        block = block.map(settled)
    except _Unsettled:
        return None
    return block, tuple(shared)


def _settled(
    x: Expr, keys: list[Expr], type_of: Callable[[Expr], str]
) -> tuple[Expr, tuple[Expr, ...]]:
    """The window, and what it is partitioned by."""
    if not (parts := _WINDOW.fullmatch(x.text)) or "ORDER BY" in parts["call"]:
        raise _Unsettled
    name, partitions, order = parts["name"], parts["partitions"] or "", parts["order"] or ""
    frame, first = f" {parts['frame'].strip()}".rstrip(), parts["call"].count("{}")
    middle = first + partitions.count("{}")
    end, is_by_rows = middle + order.count("{}"), frame.startswith(" ROWS") and "EXCL" not in frame
    is_of_set = name in _OF_SETS or (name in _OF_NUMBERS and _is_exact(type_of(x.args[0])))
    if name in BY_PEERS or (is_of_set and (frame == _WHOLE_FRAME or "ROWS" not in frame)):
        return x, x.args[first:middle]
    if name == "first_value" and "IGNORE NULLS" in parts["call"] and not is_by_rows:
        raise _Unsettled  # more sort keys would take a row's peers out of its frame
    is_in_frame = is_by_rows and (is_of_set or name in _IN_FRAME)
    if not (is_in_frame or (name in _BY_PLACE and (is_by_rows or not frame))):
        raise _Unsettled
    ties = tuple(key for key in keys if key not in x.args[first:end])
    for _ in ties:
        order += f"{',' if order else ' ORDER BY'} {{}} ASC NULLS LAST"
    text = f"{parts['call']} OVER ({partitions}{order}{frame})"
    return replace(x, text=text, args=(*x.args[:end], *ties, *x.args[end:])), x.args[first:middle]


def _is_exact(kind: str) -> bool:
    return kind not in (*FLOATS, "UHUGEINT")
