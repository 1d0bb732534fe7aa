"""A query from a Postgres client, rewritten so that DuckDB gives it Postgres's meaning.

Most SQL means the same to both. A form that both accept with different values is rewritten to give
Postgres's, or is refused with what to write in its place. A form that only DuckDB accepts keeps
DuckDB's meaning. The result is plain SQL, so jobs, views and reuse know nothing of this package.
journal/bug-postgres-sql-had-duckdbs-meaning.md says how the forms were found.
"""

from collections.abc import Mapping, Sequence, Set

import pyarrow as pa

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.messages.service import Translation
from foresum.model.sql.parameters import Parameter
from foresum.sql.postgres import comparisons, lists, numbers, ordering, texts, times
from foresum.sql.postgres.kinds import TRACED
from foresum.sql.postgres.reading import Reading, Rule, form_of
from foresum.sql.syntax.check import check
from foresum.sql.syntax.drafting import become
from foresum.sql.syntax.mistake import pointing_into
from foresum.sql.syntax.parse import Node, keep_names, name_items, unparse, walk

_RULES: list[Mapping[str, Rule]] = [
    numbers.RULES,
    texts.RULES,
    times.RULES,
    lists.RULES,
    comparisons.RULES,
]
_TYPED = TRACED.union(*_RULES)


def translate(
    engine: Engine,
    sql: str,
    params: Sequence[Parameter] = (),
    columns: Mapping[str, Mapping[str, str]] = {},
    given: Mapping[str, pa.Table] = {},
    also: Set[str] = frozenset(),
) -> Translation:
    """`columns` has the types of each table and view that the query may read, by its name.

    It may also read the `given` rows, and the engine's own views. `also` is as for `check`.
    """
    with pointing_into(sql):
        reading = Reading(engine, sql, params, columns, given, _TYPED)
        check(reading.query, also)
    query, refusal = reading.query, ""
    changes = {id(node): (node, new) for node, new in ordering.nulls_first(reading)}
    for node in walk(query):  # no rule sees another's work
        try:
            with pointing_into(sql):
                if new := _rewritten(reading, node):
                    changes[id(node)] = node, new
        except QueryError as error:
            refusal = refusal or str(error)
    numerics = numbers.numeric_items(reading)
    name_items(engine, numerics)
    keep_names(engine, query, lambda item: any(id(node) in changes for node in walk(item)))
    for node, new in reversed(changes.values()):
        become(node, new | {key: node[key] for key in node.keys() & {"alias"}})
    used = {node["identifier"] for node in walk(query) if node.get("class") == "PARAMETER"}
    return Translation(
        sql=unparse(engine, query) if changes else sql,
        spent=sorted(reading.marks - used),
        numerics=[item["alias"] for item in numerics],
        refusal=refusal or reading.doubt,
    )


def _rewritten(reading: Reading, node: Node) -> Node | None:
    found = (rules[form](reading, node) for rules in _RULES if (form := form_of(node)) in rules)
    return next(filter(None, found), None)
