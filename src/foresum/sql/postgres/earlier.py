"""Views and tables that an earlier release made, perhaps over Postgres.

No release up to 0.5.0 kept a view's own text or said which port it came by, and one from another
port is meant as DuckDB means it. Nor can a table's digits be had again. So they cannot be mended.
"""

from collections.abc import Mapping

from foresum.engine import Engine
from foresum.model.messages.service import Translate, Translation
from foresum.sql.syntax.parse import parse, unparse

_WARNING = (
    "An earlier release made the table {}. If that was over Postgres, "
    "it may not give Postgres's values. Make it again."
)
_OF_SUMS_AND_MEANS = "DOUBLE", "DECIMAL", "HUGEINT"
_REWRITINGS = "CAST(", " // "
"""What was written for the types of its day, or wrongly, and yet passes for Postgres's own SQL."""


def warnings(ask: Translate) -> list[str]:
    return [
        _WARNING.format(name)
        for name in sorted(ask.earlier)
        if any(type.startswith(_OF_SUMS_AND_MEANS) for type in ask.columns[name].values())
    ]


def may_differ(
    engine: Engine, text: str, meant: Translation, kinds: Mapping[str, str] | None
) -> bool:
    """Whether a view may have been made over Postgres, and may not give Postgres's rows.

    `meant` is its text's translation today. `kinds` are its `Entry.kinds`, which 0.5.0 left empty
    unless the view came over Postgres and had a column of numbers.
    """
    if kinds is not None and not kinds and meant.kinds:
        return False
    if meant.refusal or meant.sql != text:
        return True
    return any(x in text for x in _REWRITINGS) and unparse(engine, parse(engine, text)) == text
