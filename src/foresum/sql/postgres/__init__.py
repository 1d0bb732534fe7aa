"""A query from a Postgres client, rewritten so that DuckDB gives it Postgres's meaning.

Most SQL means the same to both. A form that both accept with different values is rewritten to give
Postgres's, or is refused with what to write in its place. A form that only DuckDB accepts keeps
DuckDB's meaning. Rules run from the leaves up, and each sees the types that those below it left.
The result is plain SQL, so jobs and reuse know nothing of this package.
journal/bugs/clients/postgres-sql-had-duckdbs-meaning.md says how the forms were found.
"""

import re
from collections.abc import Iterator, Mapping, Sequence, Set
from contextlib import contextmanager, suppress
from hashlib import sha256
from itertools import chain, filterfalse

import pyarrow as pa

from foresum.engine import Engine, quote
from foresum.model.errors import QueryError
from foresum.model.messages.service import Translation
from foresum.model.sql.parameters import Parameter
from foresum.sql.postgres import (
    arithmetic,
    bounds,
    comparisons,
    documents,
    functions,
    inexact,
    lists,
    literals,
    means,
    mixed,
    names,
    numbers,
    ordering,
    places,
    precision,
    statistics,
    texts,
    times,
    zeros,
)
from foresum.sql.postgres.binding import filled, with_stand_ins
from foresum.sql.postgres.kinds import LISTING, TRACED, is_extract, kinds_of_columns
from foresum.sql.postgres.origins import output_name
from foresum.sql.postgres.reading import COMPARISONS, Reading, Rule, form_of, with_operands
from foresum.sql.syntax.check import check
from foresum.sql.syntax.drafting import become
from foresum.sql.syntax.mistake import pointing_into
from foresum.sql.syntax.parse import Node, keep_names, name_items, unparse, walk

_RULES: list[Mapping[str, Rule]] = [
    functions.RULES,
    documents.RULES,
    mixed.RULES,
    numbers.RULES,
    statistics.RULES,
    texts.RULES,
    times.RULES,
    means.RULES,
    lists.RULES,
    comparisons.RULES,
    inexact.RULES,
    literals.RULES,
    names.RULES,
]
_TYPED = TRACED.union(*_RULES, places.FORMS, LISTING)
_OF_THE_CATALOG = """CAST CONSTANT PARAMETER COLUMN_REF SUBQUERY CASE OPERATOR_COALESCE nullif + - &
    || ARRAY_CONSTRUCTOR ARRAY_EXTRACT list_value unnest array_agg array_to_string string_agg
    min max generate_series regexp_full_match ~~ !~~"""
"""With the catalog's texts, integers and lists of them, no rule for these turns on a type."""
_NEEDING_TYPES = _TYPED.difference(_OF_THE_CATALOG.split(), COMPARISONS)
NULL_TYPE, _NULL = '"NULL"', re.compile(r"(?i)\bnull\b")
_INEXACT = re.compile(r"(?i)dec|num|float|double|real|date$|time|interval|reltuples|current_[dt]")


def translate(
    engine: Engine,
    sql: str,
    params: Sequence[Parameter] = (),
    columns: Mapping[str, Mapping[str, str]] = {},
    given: Mapping[str, pa.Table] = {},
    also: Set[str] = frozenset(),
    views: Mapping[str, str] = {},
    is_tools: bool = False,
    made: Mapping[str, Mapping[str, str]] = {},
    makes: str = "",
) -> Translation:
    """`columns` has the types of each table and view that the query may read, by its name.

    It may also read the `given` rows, and the engine's own views. `also` is as for `check`.
    `views` has the queries of those among `columns`, and `made` the kinds of numbers in those that
    queries made. `makes` is "table" or "view" if this query is to become one, and else the verb
    of any statement that it is in.
    """
    with pointing_into(sql):
        reading = Reading(engine, sql, params, columns, given, _TYPED, views, made)
        reading.is_tools, reading.is_view = is_tools, makes == "view"
        reading.is_table = makes in ("table", "insert")
        sides = bounds.take_out(reading, is_shown=not makes)
        check(query := reading.query, also)
        is_renamed = bool(sides) | names.has_public(sql) | names.name_sought_items(reading)
        names.name_series(reading)
        is_renamed |= lists.type_steps(reading) | arithmetic.type_numbers(engine, reading)
        refusals: list[str] = []
        with _noting(sql, refusals):
            is_renamed |= names.put_keys_first(reading)
            is_renamed |= names.qualify_keys(reading) | names.qualify_outer_columns(reading)
        is_renamed |= mixed.split_lists(reading)
        layers, changes = reading.layers(), reading.changes
        quoted = list(filter(reading.is_quoted, walk(query)))  # their places give them their types
        for layer in (*(filterfalse(reading.is_quoted, each) for each in layers), quoted):
            found = ((node, _rewritten(reading, node, refusals)) for node in layer)
            reading.change({id(node): new for node, new in found if new})
        numerics = numbers.numeric_items(reading)
        long = precision.Precision(reading)
        shown, used = list(long.shown(numerics)) * (not makes or reading.is_table), long.due()
        is_renamed |= reading.is_table and bool(shown)  # its check goes by their names
        doubt = "" if is_tools and _needs_no_types(reading) else reading.doubt
        kinds = list(kinds_of_columns(reading)) if makes in ("table", "view") else []
        kinds += texts.bounded_columns(reading) if makes == "table" else ()
    with _noting(sql, refusals):
        for node, new in chain(ordering.nulls_first(reading), names.other_cases(reading)):
            changes[id(node)] = new
    changes |= {id(node): new for node, new in zeros.checked(reading, zeros.due(reading))}
    changes |= precision.checked(reading, used)
    items = [item for _, item, _ in kinds if makes == "table"]
    items += (item for name, item, _ in shown if not name)
    name_items(engine, [*numerics, *(x for x in items if isinstance(x, dict))])
    keep_names(engine, query, lambda item: any(id(node) in changes for node in walk(item)))
    for node in (node for layer in layers for node in layer if id(node) in changes):
        become(node, changes[id(node)] | {key: node[key] for key in node.keys() & {"alias"}})
    marks = {node["identifier"] for node in walk(query) if node.get("class") == "PARAMETER"}
    meant = _printed(engine, reading) if changes or is_renamed else sql
    if reading.is_table:
        meant, shown = precision.stored(meant, shown), []
    return Translation(
        sql=_with_nulls_as_text(engine, meant, columns, params) if makes == "table" else meant,
        spent=sorted(reading.marks - marks),
        numerics=[item["alias"] for item in numerics],
        limits={(name or output_name(item)).lower(): limit for name, item, limit in shown},
        sides=sides,
        refusal=next(iter(refusals), doubt),
        kinds={name or output_name(item): kind for name, item, kind in kinds},
    )


def _printed(engine: Engine, reading: Reading) -> str:
    """DuckDB prints `extract` as `date_part`, which a view's readers would take for a float."""
    stand_in = f"extract_{sha256(reading.sql.encode()).hexdigest()}"
    for node in walk(reading.query) if reading.is_view else ():
        if is_extract(reading, node):
            node |= {"function_name": stand_in, "qualified_name": {"path": [stand_in]}}
    return re.sub(rf"{stand_in}\(('[^']*'),", r"extract(\1 FROM", unparse(engine, reading.query))


def _with_nulls_as_text(
    engine: Engine, sql: str, columns: Mapping[str, Mapping[str, str]], params: Sequence[Parameter]
) -> str:
    """To DuckDB a column of bare nulls has a type of its own, which holds no value."""
    types = (type for table in columns.values() for type in table.values())
    if not (_NULL.search(sql) or None in params or NULL_TYPE in types):
        return sql
    with suppress(QueryError):  # its submit is to say what is wrong
        described = engine.describe(
            with_stand_ins(f"FROM ({filled(engine, sql, params)}\n)", columns)
        )
        names = [quote(column.name) for column in described if column.type == NULL_TYPE]
        if casts := ", ".join(f"CAST({name} AS VARCHAR) AS {name}" for name in names):
            return f"SELECT * REPLACE ({casts}) FROM (\n{sql}\n)"
    return sql


def _needs_no_types(reading: Reading) -> bool:
    """Whether a query of the catalog has no fraction or time, nor any form that could make one.

    The types cannot all be told in some that tools send, as where a macro drops its argument.
    """
    for node in walk(reading.query):
        if form_of(node) in _NEEDING_TYPES or node.get("literal", {}).get("kind") == "NUMERIC":
            return False
        if _INEXACT.match(node.get("type_name") or node.get("column_names", [""])[-1]):
            return False
    return True


def _rewritten(reading: Reading, node: Node, refusals: list[str]) -> Node | None:
    form = form_of(node)
    if node.get("schema", "") not in ("", "main") and "function_name" in node:
        return None  # DuckDB's `x.trim('a')`, whose first operand is parsed as a schema
    with _noting(reading.sql, refusals):
        new = next(filter(None, (x[form](reading, node) for x in _RULES if form in x)), None)
        casts = places.widened(reading, node)
        return with_operands(new or node, casts) if casts else new
    return None


@contextmanager
def _noting(sql: str, refusals: list[str]) -> Iterator[None]:
    try:
        with pointing_into(sql):
            yield
    except QueryError as error:
        refusals.append(str(error))
