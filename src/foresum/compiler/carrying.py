"""The types in which values pass between fragments, where Arrow would harm their own."""

from foresum.model.sql.nesting import types_in, with_types
from foresum.sql.syntax.mistake import unsupported

_AS_TEXT = "INTERVAL", "UHUGEINT", "TIME WITH TIME ZONE", "BIT", "BIGNUM", "UUID", "JSON", "ENUM"


def carrier(type: str) -> str:
    """A type that Arrow holds whole. A value that is cast to it and back is unchanged."""
    if refused := types_in(type) & {"VARIANT", "UNION"}:
        hint = "Cast it to another type first."
        raise unsupported(f"Moving a {min(refused)} between workers", hint=hint)
    return "INTEGER" if type == '"NULL"' else with_types(type, dict.fromkeys(_AS_TEXT, "VARCHAR"))
