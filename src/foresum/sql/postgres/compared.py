"""The types that a query's parameters are compared with, from one bound plan of DuckDB's.

DuckDB's own inference gives up on all parameters if one is unclear, so it is not used.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence, Set

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.messages.service import Translation
from foresum.model.sql.parameters import Parameter
from foresum.sql.postgres.binding import operand_types
from foresum.sql.postgres.reading import COMPARISONS, Reading, form_of, operands
from foresum.sql.syntax.check import check
from foresum.sql.syntax.mistake import pointing_into
from foresum.sql.syntax.parse import Node, unnested, walk

_COMPARING = *COMPARISONS, "nullif"


def compared_types(
    engine: Engine,
    sql: str,
    params: Sequence[Parameter],
    columns: Mapping[str, Mapping[str, str]] = {},
    given: Mapping[str, pa.Table] = {},
    also: Set[str] = frozenset(),
) -> Translation:
    """Fills in only `compared`. It takes what `translate` does, and raises if nothing binds."""
    with pointing_into(sql):
        reading = Reading(engine, sql, params, columns, given, frozenset())
        check(reading.query, also)
    pairs, found = list(_comparisons(reading)), defaultdict[str, list[str]](list)
    others = {id(other): (other, reading.select_of(other)) for _, other, _ in pairs}
    if others:
        types = operand_types(engine, reading.query, [*others.values()], params, columns, given)
        for mark, other, suffix in pairs:
            found[mark["identifier"]].append((type := types.get(id(other), "")) and type + suffix)
    return Translation(sql, compared=dict(found))


def _comparisons(reading: Reading) -> Iterator[tuple[Node, Node, str]]:
    """Each mark that is compared, with the first other operand that has a type of its own.

    The last is `[]` if that one is sought among the mark's items.
    """
    for node in walk(reading.query):
        parts, suffix = operands(node) if form_of(node) in _COMPARING else [], ""
        if (call := unnested(node)) and form_of(items := operands(call)[0]) == "PARAMETER":
            parts, suffix = (
                [items, *[node["child"]] * (form_of(node["child"]) != "PARAMETER")],
                "[]",
            )
        marks = [part for part in parts if part["class"] == "PARAMETER"]
        kinds = ((part, part.get("literal", {}).get("kind", part["class"])) for part in parts)
        typed = [
            x for x, kind in kinds if kind not in ("PARAMETER", "STRING", "NULL_LITERAL", "STAR")
        ]
        yield from ((mark, typed[0], suffix) for mark in marks if typed)
