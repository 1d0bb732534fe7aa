"""The places in a table that are text, but hold numbers or dates, which text sorts otherwise.

Nothing tells a label from an amount, so such a place stays text, as it was written. Only a query
that orders it is refused: see `compiler.ordering`.
"""

import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from foresum.model.sql.types import is_numeric
from foresum.model.table import Column, Figures, Layout, Route
from foresum.tables.conversion import inner_types
from foresum.tables.schema import UNTYPED, is_temporal

_LABEL = re.compile(
    r"(?:^|[\W_])(?i:u?u?ids?|guid|key|code|zip|postal|phone|sku|version|ver|build|name|string)"
    r"(?:$|[\W_]|(?<=[a-z])[A-Z]|[A-Z][a-z])|[a-z](?:Id|ID|Key|Code|Version|Name)s?$|"
    r"(?i:zipcode|postcode|userid)"
)
"""A name under which digits may be copied into a table as text."""


class Doubt(NamedTuple):
    route: Route
    width: int
    """If all its numbers have so many digits, text sorts them rightly among themselves. Else 0."""
    reason: str
    remedy: str
    is_amount: bool = False
    """Whether it has plain numbers that text would misorder, and no label's name."""

    @property
    def name(self) -> str:
        return ".".join(filter(None, self.route))

    @property
    def note(self) -> str:
        return f"{self.name} is read as text, as {self.reason}. {self.remedy}"


def has_figures(layout: Layout) -> bool:
    return bool(layout.figures) or any(shape.dialect.figures for shape in layout.shapes)


def doubts_of(layout: Layout) -> Iterator[Doubt]:
    """A place where some file has other text is plainly text."""
    spelt = {c.name.lower(): c.name for c in layout.columns if c.name not in layout.stated}
    places = defaultdict[Route, dict[int, Figures]](dict)
    for number, shape in enumerate(layout.shapes):
        for one in shape.dialect.figures:
            places[tuple(key and key.lower() for key in one.route)][number] = one
    for route, found in places.items():
        others = (shape for n, shape in enumerate(layout.shapes) if n not in found)
        kinds = {kind_at(shape.columns, route) for shape in others} - {"", UNTYPED}
        is_text = not all(is_numeric(kind) or is_temporal(kind) for kind in kinds)
        widths = {one.width for one in found.values() if one.width is not None}
        if (name := spelt.get(route[0] or "")) and (widths or kinds) and not is_text:
            one = max(found.values(), key=lambda one: (one.form, one.words))
            width = 0 if kinds or len(widths) > 1 or one.words else min(widths)
            is_label = _LABEL.search(next(key for key in reversed(one.route) if key is not None))
            is_amount = not (width or one.form or is_label or any(map(is_temporal, kinds)))
            yield Doubt((name, *one.route[1:]), width, *_explained(one, layout), is_amount)
    for one in layout.figures:
        if name := spelt.get((one.route[0] or "").lower()):
            yield Doubt((name,), one.width or 0, *_explained(one, layout))


def _explained(one: Figures, layout: Layout) -> tuple[str, str]:
    state = "State its type in `types`"
    if one.form == "dates":
        return "its dates do not begin with the year", f"{state}, and `date_format`"
    if one.form == "marked":
        return "its numbers have separators or symbols", f"{state}, and `decimal`"
    if one.words or one.form == "worded":
        words = " and ".join(map(repr, one.words)) or "a word"
        return (
            f"it has numbers, but also {words}",
            "State `nulls`, or its type in `types`",
        )
    if one.form == "folders":
        return "its folders' numbers are padded, or beside words", state
    if layout.format == "jsonl":
        return "its numbers are in quotes", f"{state}, or `quoted_numbers` as true or false"
    return "its numbers could be read in two ways", f"{state}, and `decimal`"


def kind_at(columns: Sequence[Column], route: Sequence[str | None]) -> str:
    inner: dict[str | None, str] = {column.name.lower(): column.type for column in columns}
    for key in route:
        kind = inner.get(key and key.lower()) or inner.get(None, "")
        inner = inner_types(kind)
    return kind
