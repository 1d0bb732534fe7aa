"""Refuses unknown fields in what a user sends.

The types themselves ignore unknown fields, because they are also stored, and a record that a
later release wrote must still open. But a misspelt option that was ignored would mislead.
"""

from typing import TypeVar

from msgspec import Struct, ValidationError

T = TypeVar("T")


def whole(sent: object, taken: T, path: str = "$") -> T:
    """`taken`, which was decoded from the plain value `sent`, unless a field was left out."""
    if isinstance(sent, dict) and isinstance(taken, Struct):
        names = dict(zip(taken.__struct_encode_fields__, taken.__struct_fields__, strict=True))
        for key in sent:
            if key in names:
                whole(sent[key], getattr(taken, names[key]), f"{path}.{key}")
            elif key != taken.__struct_config__.tag_field:
                raise ValidationError(f"Object contains unknown field `{key}` - at `{path}`")
    elif isinstance(sent, dict) and isinstance(taken, dict):
        for key in sent.keys() & taken.keys():
            whole(sent[key], taken[key], f"{path}.{key}")
    elif isinstance(sent, list | tuple) and isinstance(taken, list | tuple):
        for number, (part, kept) in enumerate(zip(sent, taken, strict=False)):
            whole(part, kept, f"{path}[{number}]")
    return taken
