"""A frame as Arrow rows that mean what it meant. Left to itself, Arrow changes some times."""

import datetime as dt
import math
from collections import Counter, deque
from collections.abc import Iterator, KeysView, Mapping, Set, ValuesView
from numbers import Real
from typing import Any

import numpy as np
import pyarrow as pa

from foresum.model.arrow.intervals import with_intervals
from foresum.model.libraries import if_imported

CLOCK_PARTS = "hours", "minutes", "seconds", "milliseconds", "microseconds"


def rows_of(frame: Any) -> pa.Table:
    """Raises `ValueError`, or what Arrow raises."""
    pandas, polars = if_imported("pandas"), if_imported("polars")
    if pandas and isinstance(frame, pandas.DataFrame):
        frame = _with_index(frame)
        for place, (name, column) in enumerate(frame.items()):
            frame.isetitem(place, _column(name, column))
    elif polars and isinstance(frame, polars.DataFrame) and polars.Object in frame.dtypes:
        frame = {  # Polars would give the objects' addresses
            each.name: _column(each.name, each.to_list())
            if each.dtype == polars.Object
            else pa.table(each.to_frame())[0]
            for each in frame
        }
    elif isinstance(frame, Mapping):
        _refuse_unaligned(frame)
        frame = {name: _column(name, column) for name, column in frame.items()}
    return with_intervals(pa.table(frame))


def _refuse_unaligned(columns: Mapping[Any, Any]) -> None:
    """pandas would pair their values by label, and Arrow by place."""
    labelled = (Mapping, *([pandas.Series] if (pandas := if_imported("pandas")) else []))
    series = [(n, v.keys()) for n, v in columns.items() if isinstance(v, labelled)]
    for name, index in series[1:]:
        first = series[0][1]
        is_same = hasattr(index, "equals") and index.equals(first)
        if not (is_same or _labels(index) == _labels(first)):
            raise ValueError(
                f"{series[0][0]} and {name} have different indexes. To pair them by label, make "
                "a DataFrame of them. To pair them by place, give each one's values as a list"
            )


def _labels(index: Any) -> list[list[object]]:
    """Each level's values. `Index.equals` also tells apart their dtypes, zones and nulls."""
    if isinstance(index, KeysView):
        return [list(index)]
    levels = map(index.get_level_values, range(index.nlevels))
    return [
        np.where(level.isna(), np.array(None), level.astype(object)).tolist() for level in levels
    ]


def _with_index(frame: Any) -> Any:
    """A copy, in which each level of the index is a column, unless it only numbers the rows."""
    index, frame, kept = frame.index, frame.reset_index(drop=True), []
    for place, name in enumerate(index.names):
        level = index.get_level_values(place).to_series().reset_index(drop=True)
        is_taken = name is not None and name in list(frame.columns)
        if is_taken and frame[name].equals(level):
            continue
        if name is None and level.dtype.kind in "iu" and (index.nlevels == 1 or _counts(level)):
            continue
        kept.append(level.rename(f"__index_level_{place}__" if name is None or is_taken else name))
    return if_imported("pandas").concat([frame, *kept], axis=1) if kept else frame


def _counts(level: Any) -> bool:
    """Whether it has each number from zero up. Beside other levels, any others may be keys."""
    return set(level) == set(range(level.nunique()))


def _column(name: object, values: Any) -> Any:
    pandas, kind = if_imported("pandas"), getattr(values, "dtype", None)
    if pandas and isinstance(kind, pandas.CategoricalDtype | pandas.PeriodDtype):
        inner = kind.categories.dtype if isinstance(kind, pandas.CategoricalDtype) else kind
        if isinstance(inner, pandas.PeriodDtype) or inner == np.dtype(object):
            plain = pandas.Series(values).astype(object)
            is_text = all(isinstance(value, str) for value in plain.dropna())
            return values if is_text else _column(name, plain.where(plain.notna(), None))
    if isinstance(values, Mapping):  # Arrow would give its labels. pandas writes a gap as NaN
        values = [None if isinstance(v, float) and v != v else v for v in values.values()]
    if isinstance(values, np.ndarray) and values.dtype.kind in "SU":  # or cut these at a zero
        return pa.array(values.tolist(), pa.from_numpy_dtype(values.dtype))
    if isinstance(values, Iterator | ValuesView | Set | deque):
        values = list(values)
    values = _in_plain_units(values)
    if not (isinstance(values, list | tuple) or kind is np.dtype(object)):
        return values
    alike = _alike(name, list(values))
    is_series = pandas and isinstance(values, pandas.Series)
    return pandas.Series(alike, values.index, object) if pandas and is_series else alike


def _alike(name: object, values: list[Any]) -> list[Any]:
    """Arrow takes a type from the first value, at each depth, and makes the others fit."""
    if lists := list(filter(_holds_objects, values)):
        items = iter(_alike(name, [item for each in lists for item in each]))
        return [[next(items) for _ in v] if _holds_objects(v) else v for v in values]
    if rows := [v for v in values if isinstance(v, dict)]:
        keys = dict.fromkeys(key for row in rows for key in row)
        fields = {key: iter(_alike(name, [r[key] for r in rows if key in r])) for key in keys}
        return [{k: next(fields[k]) for k in v} if isinstance(v, dict) else v for v in values]
    if pandas := if_imported("pandas"):
        values = [str(v) if isinstance(v, pandas.Period) else v for v in values]
        values = [None if v is pandas.NaT else v for v in values]
        values = [_spelt_out(name, v) if type(v) is pandas.DateOffset else v for v in values]
    return _alike_times(name, list(map(_in_plain_units, values)))


def _in_plain_units(value: Any) -> Any:
    """Arrow ignores the multiplier of a unit such as that of `datetime64[900s]`."""
    if isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "mM":
        unit, multiplier = np.datetime_data(value.dtype.str)
        return value if multiplier == 1 else value.astype(f"{value.dtype.kind}8[{unit}]")
    return value


def _spelt_out(name: object, offset: Any) -> Any:
    """Arrow leaves out a `DateOffset`'s multiplier, fractions, and parts such as `day=31`."""
    if not all(part.endswith("s") for part in offset.kwds) or offset.normalize:
        raise ValueError(f"{name} has {offset}, which is no length of time")
    parts = Counter({part: n * offset.n for part, n in (offset.kwds or {"days": 1}).items()})
    fraction, days = math.modf(7 * parts["weeks"] + parts["days"])
    clock = dt.timedelta(fraction, **{part: float(parts[part]) for part in CLOCK_PARTS})
    return type(offset)(
        months=int(12 * parts["years"] + parts["months"]),
        days=int(days),
        microseconds=clock // dt.timedelta.resolution,
        nanoseconds=int(parts["nanoseconds"]),
    )


def _alike_times(name: object, values: list[Any]) -> list[Any]:
    kinds = set(map(type, values))
    if not any(issubclass(kind, dt.date | dt.time | dt.timedelta) for kind in kinds):
        return values
    if any(isinstance(v, Real) and v == v and not isinstance(v, np.timedelta64) for v in values):
        raise ValueError(f"{name} has both times and numbers")
    if any(isinstance(v, dt.timedelta) and getattr(v, "nanoseconds", 0) for v in values):
        raise ValueError(
            f"{name} has durations with nanoseconds, which an INTERVAL would lose. Round them "
            'to microseconds, as with .floor("us"), or upload a number'
        )
    times = [v for v in values if isinstance(v, dt.date | dt.time)]
    if any(isinstance(time, dt.time) and time.tzinfo for time in times):
        raise ValueError(f"{name} has times of day with a zone. Make them text")
    if len({getattr(time, "tzinfo", None) is None for time in times}) > 1:
        raise ValueError(f"{name} has times both with and without a zone")
    if not any(isinstance(time, dt.datetime) for time in times):
        return values
    if fine := next((time for time in times if getattr(time, "nanosecond", 0)), None):
        return _in_nanoseconds(name, values, fine)
    return [dt.datetime.combine(v, dt.time()) if type(v) is dt.date else v for v in values]


def _in_nanoseconds(name: object, values: list[Any], fine: Any) -> list[Any]:
    """Arrow would cut objects to microseconds. `fine` is one of them that has more."""
    pandas, kind = if_imported("pandas"), pa.array([fine]).type

    def whole(time: dt.date) -> Any:
        try:
            stamp = pandas.Timestamp(time).as_unit("ns")
        except pandas.errors.OutOfBoundsDatetime:
            raise ValueError(
                f"{name} has {time}, which nanoseconds do not reach, and {fine}, which needs "
                'them. Cut them off with `floor("us")`, or make the times text'
            ) from None
        return pa.scalar(stamp.value, pa.timestamp("ns", kind.tz)) if kind.tz else stamp.asm8

    return [whole(v) if isinstance(v, dt.date) else v for v in values]


def _holds_objects(value: object) -> bool:
    is_array = isinstance(value, np.ndarray) and value.dtype == object
    return is_array or (
        isinstance(value, list | tuple | set) and not isinstance(value, pa.MonthDayNano)
    )
