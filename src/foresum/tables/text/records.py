"""The rows of a CSV file, by Python's reader. This reading is the one that counts.

DuckDB's is much faster, but it takes the first line break for the file's line end, even one in
quotes, and can then lose or change rows without a word. So it reads a file only if inspection has
shown that it finds these very rows. Otherwise it is given a copy of them.
"""

import csv
import io
import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import islice
from pathlib import Path

import pyarrow as pa

from foresum.model.table import Dialect
from foresum.tables.text import escapes

TITLE_LINES = 10
INSIDE_QUOTES = {"double": r'(?:[^"]|"")*+', "backslash": r'(?s:[^"\\]|\\.)*+'}
ESCAPE = re.compile(r'\\(["\\])')
NOT_LATIN = re.compile("[\x80-\x9f]")
"""Control codes in Latin-1, so the file is in some other encoding."""
STRAY_COMMA = re.compile(
    r"\W*([A-Z]{1,3}[ $]\W*)?[1-9]\d{0,2},\d{3}(\.\d+)?([^\w,:/-]+[^\W\d]*)?|[^,]+, [^\s,][^,]*"
)
"""Two fields that may be one value: `1,200`, `$1,200`, `Doe, Ann` or `Jan 5, 2026`."""
ROWS_WITH_A_ZERO = 20
"""Among so many numbers with thousands, one is likely to be like `1,050` or `2,000`."""

csv.field_size_limit(2 * 2**20)  # DuckDB's limit for a line


def open_bytes(path: Path, compression: str) -> pa.NativeFile:
    return pa.input_stream(str(path), compression=None if compression == "none" else compression)


@contextmanager
def open_lines(path: Path, dialect: Dialect) -> Iterator[Iterator[str]]:
    encoding = "utf-8-sig" if dialect.encoding == "utf-8" else dialect.encoding
    try:
        with io.TextIOWrapper(open_bytes(path, dialect.compression), encoding, newline="") as text:
            yield _joined(map(_latin, text) if encoding == "latin-1" else text)
    except UnicodeDecodeError as error:
        near = error.object[max(0, error.start - 20) : error.end + 20]
        raise ValueError(
            f"it is not {dialect.encoding.upper()} near {near!r}. "
            "Save it as UTF-8, or state its `encoding`"
        ) from None


class Records:
    """Parts lines into fields. Spaces around a quoted field are not part of it."""

    def __init__(self, lines: Iterable[str], dialect: Dialect) -> None:
        self._lines, self._dialect = iter(lines), dialect
        self.line = self._start = 0
        """How many lines have been read, and how many lie above the record that is being read."""
        self.text = ""
        """The last line that was read."""
        separator = re.escape(dialect.separator)
        pad = "" if dialect.separator == " " else " *"
        inside = INSIDE_QUOTES.get(dialect.quoting, "")
        self._quoted = re.compile(
            rf'(?<![^{separator}]){pad}"({inside})(?:(")(?:{pad}(?![^{separator}\r\n]))?|\Z)'
        )

    @property
    def start(self) -> int:
        """The number of the first line of the last record, or of the one that failed."""
        return self._start + 1

    def read(self, strict: bool = True) -> Iterator[list[str]]:
        """Goes on from the last record that was taken."""
        quote = None if self._dialect.quoting == "none" else '"'
        self._start = self.line
        if self._dialect.quoting == "escaped":
            found = escapes.rows(self._plain(), self._dialect.separator, strict)
        else:
            found = csv.reader(
                self._plain(),
                delimiter=self._dialect.separator,
                quotechar=quote,
                skipinitialspace=self._dialect.is_spaced,
                strict=strict,
            )
        for row in found:
            yield row
            self._start = self.line

    def _plain(self) -> Iterator[str]:
        """The lines, as RFC 4180 has them."""
        has_quotes, has_escapes = (
            self._dialect.quoting in INSIDE_QUOTES,
            self._dialect.quoting == "backslash",
        )
        for line in self._lines:
            is_open, self.line = self.line > self._start, self.line + 1
            self.text = line
            is_padded = has_quotes and '"' in line and (' "' in line or '" ' in line)
            if is_padded or (has_escapes and "\\" in line):
                yield self._quoted.sub(self._plain_field, '"' * is_open + line)[is_open:]
            else:
                yield line

    def _plain_field(self, field: re.Match[str]) -> str:
        text = field[1]
        if self._dialect.quoting == "backslash":
            text = ESCAPE.sub(r"\1", text).replace('"', '""')
        return f'"{text}{field[2] or ""}'


def rows(path: Path, dialect: Dialect, width: int) -> Iterator[list[str]]:
    """Those below the header. All may end in a separator. Raises `ValueError` at a bad line."""
    with open_lines(path, dialect) as lines:
        records = Records(islice(lines, dialect.skip, None), dialect)
        first_line, first_width = 0, 0
        try:
            if dialect.has_header and len(header := next(records.read(False), [])) != width:
                raise csv.Error(_widths(len(header), width))
            for row in records.read():
                if len(row) == first_width == width:
                    yield row
                elif width == 1 or len(row) > 1 or "".join(row).strip():
                    fields = row or [""]
                    if not first_line:
                        first_line, first_width = records.start, len(fields)
                    if len(fields) == width < first_width:
                        break
                    if len(fields) != max(first_width, width) or any(fields[width:]):
                        raise csv.Error(_widths(len(fields), width))
                    yield fields[:width]
            else:
                return
            line, problem = first_line, _widths(first_width, width)
        except csv.Error as error:
            line, problem = records.start, str(error)
    raise ValueError(_advised(path, dialect, dialect.skip + line, problem, width))


def refuse_stray_commas(path: Path, dialect: Dialect, width: int) -> None:
    """A comma after every row may instead be that of an empty last field, if each row has, in one
    place, what looks like a comma inside a value."""
    places, zeros, count, line = set(range(width - 1)), set[int](), 0, 0
    with open_lines(path, dialect) as lines:
        records = Records(islice(lines, dialect.skip, None), dialect)
        for row in islice(records.read(False), dialect.has_header, None):
            if len(row) < 2:
                continue
            pairs = {i: f"{row[i]},{row[i + 1]}" for i in places if len(row) > width}
            places = {i for i, p in pairs.items() if STRAY_COMMA.fullmatch(p) and p in records.text}
            if not places:
                return
            zeros |= {i for i in places if row[i + 1][0] in "0 "}
            count, line = count + 1, line or dialect.skip + records.start
    if count and places and (places & zeros or count < ROWS_WITH_A_ZERO):
        raise ValueError(
            f"line {line}: {_widths(width + 1, width)}, and {pairs[min(places)]!r} may be one "
            "value. If so, put it in quotes. If each row only ends in a comma, state `separator`"
        )


def _widths(found: int, width: int) -> str:
    return f"it has {found} fields, but the header has {width}"


def _advised(path: Path, dialect: Dialect, line: int, problem: str, width: int) -> str:
    with open_lines(path, dialect) as lines:
        bad = next(islice(lines, line - 1, None), "")
    if dialect.quoting != "escaped" and re.search(r"\\(\t|\r?\n)", bad):
        problem += '. If a backslash escapes its tabs and line breaks, state `quoting` as "escaped"'
    elif '\\"' in bad:
        problem += '. If a backslash escapes its quotes, state `quoting` as "backslash"'
    elif '"' in bad:
        problem += '. If its quotes are only text, state `quoting` as "none" or "escaped"'
    elif line <= TITLE_LINES:
        problem += ". To leave out a title, state `skip`"
    if width == 1:
        problem += ". If another character parts its fields, state `separator`"
    return f"line {line}: {problem}"


def _joined(lines: Iterable[str]) -> Iterator[str]:
    """CR CR LF is one line end. Python's writer leaves it on Windows, unless told otherwise."""
    held = ""
    for line in lines:
        if held and line != "\r\n":
            yield held
            held = ""
        if line[-1] == "\r":
            held = line
        else:
            yield held + line
            held = ""
    if held:
        yield held


def _latin(line: str) -> str:
    if odd := NOT_LATIN.search(line):
        raise UnicodeDecodeError("latin-1", line.encode("latin-1"), *odd.span(), "a control code")
    return line
