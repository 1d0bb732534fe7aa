"""Whether a partition's values can be read back. They are only in folders' names, with no type.

To store them in the files too would not help: DuckDB prefers the folder, and Arrow then fails.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from urllib.parse import unquote

from foresum.model.errors import QueryError
from foresum.model.unload import StagedFile
from foresum.tables.conversion import NULL_WORDS
from foresum.tables.partitions import FLINK_NULL, FOLDER_TYPES, HIVE_NULL, are_codes

_SEEMS_TYPED = re.compile(
    r"(?i)\s*([-+]?\d[\d_]{0,18}|0x[\da-f]{1,16}|0b[01]+|-?inf(inity)?|epoch"
    r"|-?\d+([-/\\ ])\d\d?\3\d\d?([ T]\d.*| \(BC\).*)?)\s*"
)
"""All that Foresum or DuckDB may take for a number or a time."""


def text_of(folder: str) -> str | None:
    text = folder.partition("=")[2]
    return None if text == HIVE_NULL else unquote(text)


def escaped(folder: str) -> str:
    """So that no reader takes a text for null."""
    key, _, text = folder.partition("=")
    return f"{key}=%{ord(text[0]):X}{text[1:]}" if text in ("NULL", FLINK_NULL) else folder


def require_legible(files: Sequence[StagedFile]) -> None:
    """A reader goes by all the values of a key, so no one task can tell."""
    found = defaultdict[tuple[str, str], set[str]](set)
    for file in files:
        for folder, kind in zip(file.partition.split("/"), file.kinds, strict=False):
            if (text := text_of(folder)) is not None and text not in NULL_WORDS:
                found[unquote(folder.partition("=")[0]), kind].add(text)
    for (key, kind), texts in found.items():
        if form := FOLDER_TYPES.get(kind):
            if odd := [text for text in texts if not form.fullmatch(text)]:
                raise QueryError(f"The folder {key}={min(odd)} would be read back as text.")
        elif all(map(_SEEMS_TYPED.fullmatch, texts)) and not are_codes(texts):
            raise QueryError(
                f"{key} is text, but folders such as {key}={max(texts)} would be read back as "
                "numbers or times. Cast it to BIGINT, DATE or TIMESTAMP, or put a letter before it."
            )
