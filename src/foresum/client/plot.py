"""A snapshot as a figure: a panel for each measure, with its bounds.

A first key that is a time gives lines, one for each value of the other keys. Any other gives bars.
A value with an open bound may be far off, so it is only marked, and no line or bar leads to it.
"""

from collections import defaultdict
from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from foresum.model.errors import Error
from foresum.model.snapshot import Manifest

try:
    from matplotlib import pyplot, rc_context
    from matplotlib.axes import Axes
    from matplotlib.figure import Figure
except ImportError as error:
    raise Error("to plot, install Matplotlib: pip install 'foresum[plot]'") from error

__all__ = ["MOST_ROWS", "Figure", "figure_of"]

MOST_ROWS, MOST_BARS, MOST_LINES, MOST_PANELS = 10_000, 40, 10, 6
Floats = npt.NDArray[np.float64]


def figure_of(manifest: Manifest, cells: pa.Table) -> Figure:
    names, kinds = manifest.names, manifest.values(cells).schema.types
    measures = [place for place in manifest.measures if _is_number(kinds[place])][:MOST_PANELS]
    if not measures:
        raise Error("there is nothing to plot, as no column is a number from an aggregate")
    places = [place for place in range(len(names)) if place not in manifest.measures]
    keys = [cells[f"v{place}"].to_pylist() for place in places]
    first = kinds[places[0]] if places else pa.null()
    is_series = pa.types.is_timestamp(first) or pa.types.is_date(first)
    with rc_context({"text.parse_math": False}):  # a value may have dollar signs
        figure = pyplot.figure(figsize=(8, 3.5 * len(measures)), layout="constrained")
        for number, place in enumerate(measures, 1):
            axes = figure.add_subplot(len(measures), 1, number)
            sides = ("v",) * 3 if manifest.exact else ("v", "lo", "hi")
            figures = np.array([_floats(cells[f"{side}{place}"]) for side in sides])
            shown = (_lines if is_series else _bars)(axes, keys, figures)
            axes.set_title(names[place])
        part = f", {shown:,} of {manifest.num_rows:,} rows" * (shown < manifest.num_rows)
        bounds = f", with {100 * manifest.confidence:g}% bounds" * (not manifest.exact)
        figure.suptitle(f"{manifest.grade}{bounds}{part}")
    pyplot.close(figure)  # or a notebook would show it twice
    return figure


def _is_number(kind: pa.DataType) -> bool:
    return bool(
        pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind)
    )


def _floats(column: pa.ChunkedArray) -> Floats:
    return np.array([np.nan if x is None else float(x) for x in column.to_pylist()])


def _label(keys: list[list[Any]], row: int) -> str:
    return ", ".join("null" if key[row] is None else str(key[row])[:40] for key in keys)


def _bars(axes: Axes, keys: list[list[Any]], figures: Floats) -> int:
    """Gives how many rows it shows."""
    value, low, high = figures = figures[:, :MOST_BARS]
    rows, is_bounded = np.arange(len(value)), np.isfinite(figures).all(axis=0)
    axes.barh(rows[is_bounded], value[is_bounded], alpha=0.6)
    axes.hlines(rows[is_bounded], low[is_bounded], high[is_bounded], color="black")
    axes.plot(value[~is_bounded], rows[~is_bounded], "x", color="gray")
    axes.set_yticks(rows, [_label(keys, int(row)) for row in rows])
    axes.invert_yaxis()
    return len(rows)


def _lines(axes: Axes, keys: list[list[Any]], figures: Floats) -> int:
    (times, *others), series = keys, defaultdict[str, list[int]](list)
    for row in sorted((n for n, at in enumerate(times) if at is not None), key=times.__getitem__):
        series[_label(others, row)].append(row)
    largest = sorted(series, key=lambda name: -np.nansum(np.abs(figures[0, series[name]])))
    for name in largest[:MOST_LINES]:
        at, own = [times[row] for row in series[name]], figures[:, series[name]]
        value, low, high = np.where(is_bounded := np.isfinite(own).all(axis=0), own, np.nan)
        (line,) = axes.plot(at, value, marker=".", label=name)
        axes.fill_between(at, low, high, color=line.get_color(), alpha=0.25, linewidth=0)
        axes.plot(at, np.where(is_bounded, np.nan, own[0]), "x", color=line.get_color())
    if others and series:
        axes.legend()
    return sum(len(series[name]) for name in largest[:MOST_LINES])
