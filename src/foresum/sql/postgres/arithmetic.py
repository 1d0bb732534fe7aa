"""A number in quotes, or in a parameter of no stated type, that is an operand of arithmetic.

Postgres gives it the other operand's type. DuckDB makes floats of both, or finds several operators
that fit. So it is written as a number before any type is asked.
"""

import re

from foresum.engine import Engine
from foresum.sql.postgres.reading import Reading, form_of, operands
from foresum.sql.syntax.drafting import become
from foresum.sql.syntax.parse import Node, keep_names, walk

_NUMBER = re.compile(r"\s*\+?(-?(?:\d+\.?\d*|\.\d+)(?:e[+-]?\d{1,3})?)\s*", re.I | re.A)


def type_numbers(engine: Engine, reading: Reading) -> bool:
    """False if there is none. One that is added to a time is an interval, and stays as it is."""
    found = [each for node in walk(reading.query) for each in _quoted(reading, node)]
    if not found:
        return False
    new = {id(own): reading.write(text) for _, own, _, text in found}
    types = reading.types_apart([other for _, _, other, _ in found], new)
    calls = [next(reading.above(own)) for _, own, _, _ in found]
    may_be_time = not (any(types) or any(reading.types_apart(calls, new)))  # as nothing binds
    keep_names(engine, reading.query, lambda item: any(id(node) in new for node in walk(item)))
    for (form, own, _, text), type in zip(found, types, strict=True):
        if not (may_be_time and form in "+-"):
            is_real = type == "FLOAT"
            become(own, reading.write(f"CAST('{text}' AS REAL)") if is_real else new[id(own)])
    reading.note_new_items()
    return True


def _quoted(reading: Reading, node: Node) -> list[tuple[str, Node, Node, str]]:
    """The operator, such an operand, the other one, and the number."""
    if (form := form_of(node)) not in (*"+-*/%", "mod") or len(parts := operands(node)) != 2:
        return []
    return [
        (form, own, other, number[1])
        for own, other in (parts, parts[::-1])
        if reading.is_quoted(own) or (reading.is_inferred(own) and reading.may_have_reals)
        if not reading.is_quoted(other)
        if (number := _NUMBER.fullmatch(reading.text(own) or ""))
    ]
