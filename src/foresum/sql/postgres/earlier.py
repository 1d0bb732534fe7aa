"""Views and tables that an earlier release made are named to their readers, if they may be wrong.

No release recorded which port a statement came by, and one from another port is meant as DuckDB
means it. Nor can a table's digits be had again. So they cannot be mended.
"""

from contextlib import suppress
from hashlib import sha256

import msgspec
from msgspec.structs import replace

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.model.messages.service import Translate, Translation
from foresum.sql.postgres import translate

_WARNING = (
    "An earlier release made the {} {}. If that was over Postgres, "
    "it may not give Postgres's values. Make it again."
)
_OF_SUMS_AND_MEANS = "DOUBLE", "DECIMAL", "HUGEINT"
_WAS_NUMERIC = " AS DOUBLE)"
"""0.4.0 wrote this for a cast of a float to `numeric`, which then passes for a float."""


def translate_and_warn(engine: Engine, ask: Translate) -> Translation:
    known = msgspec.json.encode((ask.columns, ask.views, ask.made), order="sorted")
    if (assumed := sha256(known).digest()) == ask.assumed:
        return Translation("", assumed=assumed)
    meant = translate(
        engine, ask.sql, ask.params, ask.columns, views=ask.views, made=ask.made, makes=ask.makes
    )
    warnings = [
        _WARNING.format("view" if name in ask.views else "table", name)
        for name in sorted(ask.earlier)
        if _may_differ(engine, ask, name)
    ]
    return replace(meant, warnings=warnings, assumed=assumed)


def _may_differ(engine: Engine, ask: Translate, name: str) -> bool:
    if (text := ask.views.get(name)) is None:
        return any(type.startswith(_OF_SUMS_AND_MEANS) for type in ask.columns[name].values())
    with suppress(QueryError):
        now = translate(engine, text, (), ask.columns, views=ask.views, made=ask.made, makes="view")
        return now.sql != text or bool(now.refusal) or _WAS_NUMERIC in text
    return True
