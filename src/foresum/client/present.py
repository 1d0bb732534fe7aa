"""A snapshot in words, for terminals and notebooks alike.

An estimate is never shown bare: it has its ± (the wider side, rounded up), its one finite bound,
or a mark that it has none. Text from the data is shown with its control characters spelt out.
"""

import html
import math
import re
from dataclasses import dataclass
from decimal import ROUND_CEILING, ROUND_FLOOR, Context, Decimal
from typing import Any

import pyarrow as pa

from foresum.model.arrow.spelling import to_python
from foresum.model.forecast import COST_UNIT
from foresum.model.messages.outlook import Outlook, counted_from
from foresum.model.snapshot import Manifest

CONTROLS = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")
LOPSIDED, SMALL_MARGIN = 3, 0.02
"""Bounds are spelt out if one is so many times as far as the other, and the margin is not small."""
Number = int | float | Decimal


@dataclass(frozen=True)
class Column:
    name: str
    is_numeric: bool
    values: list[str]
    bounds: list[str] | None
    """None where the values are exact."""


def harmless(text: str, keep: str = "") -> str:
    """`text` with every character that a terminal might obey spelt out, but for those to `keep`."""
    return CONTROLS.sub(lambda m: m[0] if m[0] in keep else ascii(m[0])[1:-1], text)


def columns(manifest: Manifest, cells: pa.Table) -> list[Column]:
    bounds = zip(manifest.low(cells).columns, manifest.high(cells).columns, strict=True)
    ranges = dict(zip(manifest.measures, bounds, strict=True))
    shown = []
    for i, column in enumerate(manifest.values(cells).columns):
        values, margins = to_python(column), None
        if i in ranges and not manifest.exact:
            lows, highs = map(to_python, ranges[i])
            margins = list(map(margin, values, lows, highs))
        texts = [text(v, is_measure=i in ranges, rounded=not manifest.exact) for v in values]
        is_numeric = any(map(_is_number, values))
        shown.append(Column(harmless(manifest.names[i]), is_numeric, texts, margins))
    return shown


def text(value: Any, is_measure: bool = True, rounded: bool = True) -> str:
    if value is None:
        return "NULL"
    if isinstance(value, bool):
        return str(value).lower()
    if not (is_measure and _is_number(value)):
        return harmless(str(value))
    if rounded and not isinstance(value, int):
        return f"{value:,.0f}" if 1000 <= abs(value) < 1e21 else f"{float(value):.4g}"
    return f"{value:,}"


def margin(value: Any, low: Any, high: Any) -> str:
    least, most = _outwards(low, ROUND_FLOOR), _outwards(high, ROUND_CEILING)
    if low is None and high is None:
        return "± ?"
    if low is None:
        return "or less" if high == value and most == text(value) else f"≤ {most}"
    if high is None:
        return "or more" if low == value and least == text(value) else f"≥ {least}"
    if all(map(_is_number, (value, low, high))):
        nearest, widest = sorted([float(value) - float(low), float(high) - float(value)])
        is_lopsided = widest > max(LOPSIDED * nearest, SMALL_MARGIN * abs(float(value)))
        if widest <= abs(float(value)) and not is_lopsided:
            return f"± {math.ceil(widest / abs(float(value)) * 1000) / 10:g}%" if widest else "± 0"
    return f"{least} to {most}"


def _outwards(bound: Any, rounding: str) -> str:
    if not isinstance(bound, float | Decimal):
        return text(bound)
    digits = len(f"{abs(int(bound))}") if 1000 <= abs(float(bound)) < 1e21 else 4
    return text(Context(digits, rounding).create_decimal(str(bound)))


def status(manifest: Manifest) -> str:
    """What follows the snapshot's grade."""
    parts = [] if manifest.exact else [f"{manifest.confidence * 100:g}% bounds"]
    counts = manifest.counts()
    parts += [f"{len(manifest.stages)} stages"] if len(manifest.stages) > 1 else []
    del counts["scanned"]
    parts += [f"{count:,} chunks from {source}" for source, count in counted_from(manifest).items()]
    parts += [f"{count:,} chunks {state}" for state, count in counts.items() if count]
    return ", ".join([*parts, f"{manifest.elapsed:.2f} s"])


def cost(amount: float) -> str:
    return f"{Decimal(f'{amount:.2g}'):f} {COST_UNIT}"


def outlook(now: Outlook) -> str:
    parts = [f"{now.elapsed:,.0f} s so far"]
    parts += [] if now.left is None else [f"about {math.ceil(now.left):,} s left"]
    parts += ["taking longer than expected"] * now.is_late
    parts += [cost(now.cost)]
    parts += [f"behind {now.behind:,} job{'s' * (now.behind > 1)}"] if now.behind else []
    return ", ".join(parts)


def notes(manifest: Manifest, shown: int) -> list[str]:
    answer, found = manifest.answer, []
    if shown < manifest.num_rows:
        found.append(f"the first {shown:,} of {manifest.num_rows:,} rows")
    if manifest.exact:
        return found
    if answer.waiting_on and not answer.ready:
        found.append(f"waiting on: {harmless(answer.waiting_on)}")
    if answer.omitted:
        found.append(
            f"an early answer is cut at {manifest.num_rows:,} rows: "
            f"{answer.omitted:,} more have been seen, and the exact answer has them all"
        )
    if answer.ready and (covered := len(answer.headline)) < manifest.num_rows:
        found.append(
            f"READY covers {covered:,} of {manifest.num_rows:,} rows: "
            "the others, in grey, may miss the target"
        )
    if answer.in_doubt or answer.contenders:
        entering = len(answer.contenders or ())
        found.append(f"{len(answer.in_doubt)} rows (?) may yet leave, and {entering} others enter")
    if answer.unseen is None:
        found.append("groups not yet seen may be of any size")
    elif answer.unseen:
        found.append(f"a group not yet seen may hold {answer.unseen * 100:.2g}% of the total")
    return found


def minor_rows(manifest: Manifest, shown: int) -> set[int]:
    """Of the first rows, those that readiness does not speak of."""
    return set() if manifest.exact else set(range(shown)) - set(manifest.answer.headline)


def as_html(manifest: Manifest, cells: pa.Table) -> str:
    shown = columns(manifest, cells)
    head = "".join(f"<th>{html.escape(column.name)}</th>" for column in shown)
    rows, minor = [], minor_rows(manifest, len(cells))
    for row in range(len(cells)):
        line = "".join(
            f"<td>{html.escape(c.values[row])}"
            + (f" <small>{html.escape(c.bounds[row])}</small>" if c.bounds else "")
            + "</td>"
            for c in shown
        )
        doubt = "<td>?</td>" if row in manifest.answer.in_doubt else ""
        style = ' style="opacity: 0.6"' if row in minor else ""
        rows.append(f"<tr{style}>{line}{doubt}</tr>")
    footer = html.escape("; ".join([status(manifest), *notes(manifest, len(cells))]))
    warnings = "".join(f"<p><b>Warning</b>: {html.escape(line)}</p>" for line in manifest.warnings)
    return (
        f'<div class="tex2jax_ignore mathjax_ignore"><table><thead><tr>{head}</tr></thead>'
        f"<tbody>{''.join(rows)}</tbody></table><p><b>{manifest.grade}</b>: {footer}</p>"
        f"{warnings}</div>"
    )


def _is_number(value: object) -> bool:
    return isinstance(value, Number) and not isinstance(value, bool)
