"""An output is named by its whole task. Only what is listed here is left out.

Two runs under one job's id share their pieces by name, even if they are of different versions of a
table. So a field that is forgotten here costs a second scan, and never a wrong row.
"""

from collections.abc import Mapping
from dataclasses import fields, is_dataclass

from msgspec.structs import replace

from foresum.model.table import Chunk
from foresum.scheduler.fragments.datasets import Relation, ShardedChunks
from foresum.scheduler.fragments.lineage import Bundle, digest_of


def name_for(*parts: object) -> str:
    return digest_of(_content(parts))


def _content(part: object) -> object:
    match part:
        case int() | str():
            return part
        case Chunk():
            return replace(part, holders=(), stamps=(), inodes=(), wanted=0, piece="")
        case ShardedChunks():
            return list(part._replace(holders=(), checked=()))
        case Bundle():
            return part.digest
        case Relation():  # A read's bundle tells which of its rows are taken.
            return part.name, part.columns
        case Mapping():
            return _content(sorted(part.items()))
        case tuple() | list():
            return list(map(_content, part))
    return [_content(getattr(part, f.name)) for f in fields(part)] if is_dataclass(part) else part
