"""The names of partitions' folders, which have no types.

Each file's footer gives the types, for Foresum. Other readers guess, so a name is spelled in such a
way that DuckDB's guess keeps the value. To store the columns in the files too would not help:
DuckDB prefers the folder, and Arrow then fails.
"""

import re
from urllib.parse import quote

from foresum.model.table import Column
from foresum.tables.partitions import FLINK_NULL, FOLDER_TYPES, HIVE_NULL
from foresum.tables.sources.asides import SCRATCH

_SEEMS_TYPED = re.compile(
    r"(?i)-?\d(_?\d){0,18}|0x[0_]*([\da-f]_?){1,16}|0b[01_]+|-?(inf(inity)?|epoch)"
    r"|-0[\d_]+|-?\d+-\d\d?-\d\d?(T\d.*)?"
)
"""What DuckDB may take for a number or a time. It takes nothing so that has an escape."""
_UNFIT_IN_A_KEY = re.compile(r"""^\.|[\x00-\x1f\x7f"#%'*/:<=>?\[\\\]^{|}]""")


def as_text(value: str, key: Column) -> str:
    """SQL for the text in a folder's name. An instant has one name, whatever the job's zone."""
    text = f"CAST({value} AS VARCHAR)"
    if key.type != "TIMESTAMP WITH TIME ZONE":
        return text
    return f"if(isfinite({value}), CAST(timezone('UTC', {value}) AS VARCHAR) || '+00', {text})"


def folder_name(key: Column, text: str | None) -> str:
    """DuckDB does not undo the escapes in a key, so that has as few as it can."""
    name = _UNFIT_IN_A_KEY.sub(lambda found: _escape(found[0]), key.name)
    if SCRATCH.match(name):  # or it would be left out as a spare copy
        name = _escape(name[0]) + name[1:]
    if text is None:
        return f"{name}={HIVE_NULL}"
    value = quote(text, safe=" :" if key.type == "TIMESTAMP" else "")
    if key.type in ("VARCHAR", "BLOB", "FLOAT", "DOUBLE") and _would_be_changed(value):
        value = _escape(value[0]) + value[1:]
    return f"{name}={value}"


def _would_be_changed(text: str) -> bool:
    if text.upper() in ("NULL", HIVE_NULL, FLINK_NULL):
        return True
    is_plain = any(form.fullmatch(text) for form in FOLDER_TYPES.values())
    return bool(_SEEMS_TYPED.fullmatch(text)) and (not is_plain or text.startswith("0000-"))


def _escape(letter: str) -> str:
    return f"%{ord(letter):02X}"
