"""How a CSV file is written: its encoding, its separator and its header.

DuckDB's sniffer is not used, as it guesses rows away: it takes lines that begin with `#` for
comments, and skips the lines above a ragged one. Here, unless the user states otherwise, the first
line that is not blank is the header, quotes are as in RFC 4180, and every other line is a row or
an error. A first line that looks like a row is refused.
"""

import codecs
import csv
import re
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from foresum.model.table import Dialect, ReaderOptions
from foresum.tables.sources.listing import ONLY_CODECS
from foresum.tables.text.records import INSIDE_QUOTES, Records, open_bytes, open_lines

SEPARATORS = ",;\t|"
RARE_SEPARATORS = "^~\x01\x1e\x1f\N{BROKEN BAR}\N{LATIN SMALL LETTER THORN}"
"""These are never guessed, but a file that they split evenly is not taken for one column."""
LINES_JUDGED = 50
MARKS = {codecs.BOM_UTF8: "utf-8", codecs.BOM_UTF16_LE: "utf-16", codecs.BOM_UTF16_BE: "utf-16"}
CODE = re.compile(r"[A-Z]{2,3}([-_][A-Z]{2,3})?|[a-z]{2}[-_][A-Z]{2}")
HEADING = re.compile(
    r"(?i)iso|id|cc|ccy|cur|cty|ctr|cod|cd|abv|key|ref|tag|sku|uom|lng|loc|"
    r"(.*[ _])?(name|code|description|label)|country|nation|currency|language|region|state|"
    r"province|city|airport|carrier|company|product|unit|title|category|type|status|value"
)
"""What heads a list of codes, and is seldom in one."""
CONGO = re.compile(r"(?i)\b[ck]ongo\b")
PLACES = {
    "ID": re.compile(r"(?i)(?<!bahasa )\bindon[eé]si(?!an\b)|\bidaho\b"),
    "CD": CONGO,
    "COD": CONGO,
    "CC": re.compile(r"(?i)\bcocos\b"),
}
"""By their standard codes, which are headings too."""
LANGUAGE = re.compile(r"(?i)\bindon[eé]si")
"""Its code is ID too."""
ADDRESS = re.compile(r"[^\s@]+@[^\s@]+\.\w+|\w+://\S+")
EXCEL_HINT = re.compile(r"sep=(.)\s*")
NUMBER = re.compile(r"[-+]?[\d.,]*\d([eE][-+]?\d+)?")
VALUE = re.compile(
    rf"{NUMBER.pattern}|\d{{4}}-\d\d-\d\d([ T]\d\d:.*)?|(?i:true|false|null|n/a)|NA|\\N"
)
"""What is seldom a name."""
DIGITS = re.compile(r"(?i)\b[\da-f]{8}[-\da-f]*|\d+")
"""A number, a hash or a UUID."""
QUOTED = re.compile(r'(?<![^\W_])"[^"]*"')
QUOTED_NUMBER = re.compile(rf'"({NUMBER.pattern})"')
MOST_WORDS = 3
"""So many on each line of a lone column may be a date, or a street and its number."""
STATE_HEADER = "State `header` as true or false, and with false, name the `columns`"


class Head(NamedTuple):
    dialect: Dialect
    names: list[str]
    """A file with no text has none."""
    quoted_numbers: set[int]
    """The columns that have numbers in quotes."""
    has_bare_numbers: bool
    first: list[str]
    """The fields of its first line, whatever names are stated."""


def read_head(path: Path, compression: str, stated: ReaderOptions, is_tsv: bool = False) -> Head:
    with open_bytes(path, compression) as stream:
        opening = stream.read(3)
    marked = (encoding for mark, encoding in MARKS.items() if opening.startswith(mark))
    dialect = Dialect(compression, encoding=next(marked, stated.encoding or "utf-8"))
    with open_lines(path, dialect) as text:
        lines, skip, separators = [], stated.skip, SEPARATORS
        for line in islice(text, skip, None):
            if hint := EXCEL_HINT.fullmatch(line):
                separators = hint[1]
            elif line.strip():
                lines = [line, *islice(text, LINES_JUDGED)]
                break
            skip += 1
    if not lines:
        return Head(Dialect(compression), [], set(), False, [])
    dialect = replace(dialect, skip=skip, quoting=stated.quoting or "double")
    candidates = [replace(dialect, separator=one) for one in stated.separator or separators]
    dialect = _best(lines, candidates, is_tsv, stated)
    if not stated.separator and dialect.separator not in lines[0]:
        _refuse_rare_separator(lines)
    _refuse_open_quote(lines, dialect)
    first = _unquoted(lines, dialect)[0].split(dialect.separator)
    is_spaced = len(first) > 1 and all(name.startswith(" ") for name in first[1:])
    is_spaced = is_spaced and dialect.quoting != "escaped"
    dialect = replace(dialect, is_spaced=is_spaced, has_header=stated.header is not False)
    rows = [[field.strip() for field in row] for row in _split(lines, dialect)]
    if stated.header is None:
        _refuse_unless_header(rows, lines[0], stated.columns)
    if stated.columns and len(stated.columns) != len(rows[0]):
        raise ValueError(f"it has {len(rows[0])} fields, but `columns` has {len(stated.columns)}")
    names = stated.columns or (rows[0] if dialect.has_header else [""] * len(rows[0]))
    quoted = _quoted_numbers(lines[dialect.has_header :], dialect)
    return Head(dialect, _tidy(names), *quoted, rows[0])


ARCHIVES = {b"\x1f\x8b\x08": "gzip", b"\x28\xb5\x2f": "zstd"}
OTHER_ARCHIVES = {
    "bzip2": rb"BZh[1-9](1AY&SY|\x17rE8P)",
    "xz": rb"\xfd7zXZ",
    "lz4": rb'\x04"M\x18',
    "snappy": rb"\xff\x06\0\0sNaPpY",
    "zip": rb"PK\x03\x04",
    "deflate": rb"x\x9c",
}


def compression_of(path: Path) -> str:
    """By its first bytes. Firehose passes on compressed records under names that do not say so."""
    with path.open("rb") as file:
        start = file.read(10)
    for codec in (codec for codec, mark in OTHER_ARCHIVES.items() if re.match(mark, start)):
        raise ValueError(f"it is compressed with {codec}. {ONLY_CODECS}")
    return ARCHIVES.get(start[:3], "none")


def verify_archive(path: Path, compression: str) -> None:
    """Raises `ValueError` if it is cut short or fails its checksum. DuckDB may notice neither."""
    with open_bytes(path, compression) as stream:
        try:
            while compression != "none" and stream.read(2**20):
                pass
        except OSError as error:
            if error.errno:
                raise
            raise ValueError(
                f"its {compression} archive is damaged, or has padding after its end: {error}"
            ) from None


def ends_of(path: Path, compression: str) -> tuple[bytes, bytes]:
    """Its first and last bytes, white space aside. The last is sought only after a bracket."""
    first = last = b""
    with open_bytes(path, compression) as stream:
        while first in (b"", b"[") and (piece := stream.read(2**20)):
            piece = piece.removeprefix(codecs.BOM_UTF8).strip()
            first, last = first or piece[:1], piece[-1:] or last
    return first, last


def _split(lines: Iterable[str], dialect: Dialect) -> Iterator[list[str]]:
    return Records(lines, dialect).read(strict=False)


def _unquoted(lines: list[str], dialect: Dialect) -> list[str]:
    """The lines without what is in quotes, whatever parts their fields."""
    text = "".join(lines)
    return (QUOTED.sub("q", text) if dialect.quoting in INSIDE_QUOTES else text).splitlines()


def _best(
    lines: list[str], candidates: list[Dialect], is_tsv: bool, stated: ReaderOptions
) -> Dialect:
    first = _unquoted(lines, candidates[0])[0]
    candidates = [one for one in candidates if one.separator in first] or candidates
    fits = {candidate: _fit(lines, candidate) for candidate in candidates}
    best = max(fits, key=fits.__getitem__)
    rivals = {c.separator: c for c, fit in fits.items() if fit[0] and fit[1] == fits[best][1]}
    rivals = {mark: c for mark, c in rivals.items() if fits[c][2] == len(stated.columns)} or rivals
    if is_tsv and "\t" in rivals:
        return rivals["\t"]
    if len(rivals) > 1 and fits[best][1] > (stated.header is not False):
        ways = (f"{fits[c][2]} fields by {mark!r}" for mark, c in rivals.items())
        raise ValueError(
            f"its lines split evenly into {', and into '.join(ways)}. State its `separator`"
        )
    return max(rivals.values(), key=fits.__getitem__, default=best)


def _refuse_rare_separator(lines: list[str]) -> None:
    filled = [line for line in lines if line.strip()]
    marks = [*RARE_SEPARATORS, *" " * _has_spaced_fields(filled)] if len(filled) > 1 else []
    for mark in marks:
        if mark in filled[0] and len({line.count(mark) for line in filled}) == 1:
            raise ValueError(
                f"{mark!r} seems to part its fields. State that as its `separator` or, if it has "
                'one column, state ","'
            )


def _has_spaced_fields(lines: list[str]) -> bool:
    """Words have spaces too, but seldom as many on each line, and a number in one place on all."""
    columns = list(zip(*(line.split() for line in lines[1:]), strict=False))
    return len(columns) > MOST_WORDS and any(all(map(NUMBER.fullmatch, c)) for c in columns)


def _refuse_open_quote(lines: list[str], dialect: Dialect) -> None:
    """A name may have text after its quotes, unless they take in other lines."""
    records = Records([*lines, "\n"], dialect)
    next(records.read(strict=False))
    try:
        if records.line > 1:
            next(Records(lines, dialect).read())
    except csv.Error as error:
        raise ValueError(
            f"line {dialect.skip + 1}: {error}. To leave out a title, state `skip`. "
            'If its quotes are only text, state `quoting` as "none"'
        ) from None


def _fit(lines: list[str], dialect: Dialect) -> tuple[bool, int, int]:
    """Best is one that splits the header, and the most lines into as many fields.

    Next is one that splits most lines: what is above them is then a title, to be refused.
    """
    widths = [len(row) for row in _split(lines, dialect)]
    if widths[0] == 1:
        return False, widths.count(1) < len(widths) / 2, 0
    return True, widths.count(widths[0]), widths[0]


def _refuse_unless_header(rows: list[list[str]], line: str, columns: tuple[str, ...]) -> None:
    """A name is suspect if it is a value, or has the form of one below it but for its digits."""
    names, opening = rows[0], f"its first line must name the columns, but is {line.strip()[:80]!r}"
    if columns and [name.lower() for name in names] == [name.lower() for name in columns]:
        return
    if columns:
        raise ValueError(f"its first line is not `columns`, and may be a row. {STATE_HEADER}")
    if names.count("") > len(names) / 2:
        raise ValueError(f"{opening}. To leave out a title, state `skip`. Or else: {STATE_HEADER}")
    if _is_like_its_rows(names, [row for row in rows[1:] if len(row) == len(names)]):
        raise ValueError(f"{opening}, which is written as the rows are. {STATE_HEADER}")
    for i, name in enumerate(names):
        below = {DIGITS.sub("0", row[i]) for row in rows[1:] if len(row) == len(names)}
        if i and not name and below - {""}:  # only a frame's index, which is first, has no name
            raise ValueError(f"{opening}, where field {i + 1} has no name. {STATE_HEADER}")
        if name and (
            VALUE.fullmatch(name) or ADDRESS.fullmatch(name) or DIGITS.sub("0", name) in below
        ):
            raise ValueError(f"{opening}, where {name[:40]!r} looks like a value. {STATE_HEADER}")


def _quoted_numbers(lines: list[str], dialect: Dialect) -> tuple[set[int], bool]:
    rows = list(_split((QUOTED_NUMBER.sub('"\x01"', line) for line in lines), dialect))
    has_bare = any(NUMBER.fullmatch(field) for row in rows for field in row)
    return {i for row in rows for i, field in enumerate(row) if field == "\x01"}, has_bare


def _is_like_its_rows(names: list[str], rows: list[list[str]]) -> bool:
    """Whether one name is a code above codes of its form, and none stands out from its column."""

    def case(text: str) -> tuple[bool, bool]:
        return text[:1].isupper(), text.isupper()

    if any(map(HEADING.fullmatch, names)) and not _explains_its_code(names):
        return False
    columns = list(zip(names, *rows, strict=True)) if rows else []
    has_codes = any(
        all(CODE.fullmatch(cell) and len(cell) == len(column[0]) for cell in column)
        for column in columns
    )
    return has_codes and all(
        case(name) in map(case, below) and not any(map(VALUE.fullmatch, below))
        for name, *below in columns
    )


def _explains_its_code(names: list[str]) -> bool:
    """Whether the line says what its code stands for. After other words, a language is a name."""
    words = [name for name in names if not CODE.fullmatch(name)]
    if "ID" in names and any(map(LANGUAGE.search, words[:1])):
        return True
    codes = PLACES.keys() & map(str.upper, names)
    return any(PLACES[code].search(word) for code in codes for word in words)


def _tidy(header: Iterable[str]) -> list[str]:
    names = [name or f"column{i}" for i, name in enumerate(header)]
    lowered = [name.lower() for name in names]
    if repeated := next((name for name in lowered if lowered.count(name) > 1), None):
        raise ValueError(f"its header names {repeated!r} twice. State other names in `columns`")
    return names
