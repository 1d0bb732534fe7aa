"""Puts DuckDB's errors about a JSON file in the terms of the file, and of Foresum's options."""

import io
import re
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from pathlib import Path

from foresum.model.errors import QueryError
from foresum.tables.text.records import open_bytes

MOST_LEVELS = 60
"""Arrow takes no type of over 64, and summaries and samples add a few."""
TOO_DEEP = f"it nests objects or arrays over {MOST_LEVELS} deep"
OPENING = "Invalid Input Error: "
"""These must follow it at once, as the rest of a message may quote the file."""
MALFORMED = re.compile(r"Malformed JSON in .*, at byte (\d+) in (line|record/value) (\d+): (.*)")
MISFIT = re.compile(r"JSON transform error in .*?, in (line|record/value) (\d+): (.*)")
TOO_LONG = re.compile(r'"maximum_object_size" of (\d+) bytes')


class LoneSurrogate(ValueError):
    """JSON's grammar allows half of a pair, but DuckDB's reader does not."""


@contextmanager
def explained(path: Path, compression: str) -> Iterator[None]:
    """DuckDB counts records and not lines, and one too many at a malformed one."""

    def place(unit: str, record: int) -> str:
        return (
            f"line {_line_of(path, compression, record)}" if unit == "line" else f"record {record}"
        )

    try:
        yield
    except RecursionError:
        raise ValueError(TOO_DEEP) from None
    except QueryError as error:
        if found := MALFORMED.match(str(error), len(OPENING)):
            where = place(found[2], int(found[3]) - 1)
            kind = LoneSurrogate if "surrogate" in found[4] else ValueError
            raise kind(f"Malformed JSON in {where}, at byte {found[1]}: {found[4]}") from None
        if found := MISFIT.match(str(error), len(OPENING)):
            advice = "" if "duplicate key" in found[3] else ". See the options `nulls` and `types`"
            raise ValueError(f"{place(found[1], int(found[2]))}: {found[3]}{advice}") from None
        if found := TOO_LONG.match(str(error), len(OPENING)):
            raise ValueError(
                f"it has a record of over {int(found[1]) >> 20} MiB, which is the most. If that "
                "holds many rows, write each on a line of its own, or as an item of one array"
            ) from None
        raise


def _line_of(path: Path, compression: str, record: int) -> int:
    with io.BufferedReader(open_bytes(path, compression)) as lines:
        filled = (number for number, line in enumerate(lines, 1) if line.strip())
        return next(islice(filled, record - 1, None), record)
