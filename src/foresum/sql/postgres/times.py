"""Parts and differences of times, and time zones."""

import re

from foresum.engine import literal
from foresum.sql.postgres.kinds import AS_NUMERIC, WHOLE, Kind, kind_of
from foresum.sql.postgres.origins import Source, Stored
from foresum.sql.postgres.reading import Reading, Rule, form_of, operands, refusing, with_operands
from foresum.sql.syntax.mistake import unsupported
from foresum.sql.syntax.parse import Node, place, walk

_MICROSECONDS = dict.fromkeys(("second", "seconds", "sec", "secs", "s"), 10**6)
_MICROSECONDS |= dict.fromkeys(("millisecond", "milliseconds", "msec", "msecs", "ms"), 10**3)
ZONES = r"[a-z]+/\S*|UTC|GMT|UCT|Z|Zulu|EST|MST|HST|Japan|Egypt|Libya|Cuba|Eire|Iran|[a-z-]{6,}"
"""Those that mean the same to both. To Postgres, CET has no summer time and UTC+3 lies west."""
_NAME_A_PLACE = "Name a place, such as Europe/Paris, or a fixed zone, such as Etc/GMT-1."
_CLOCK_UNIT = "(?i:hour|min|sec|millisec|microsec)[a-zA-Z]*"
_CLOCK = """(date_part('hour', {0}) * 60 + date_part('minute', {0})) * 60000000
    + date_part('microseconds', {0})"""
"""The microseconds of an interval, but for its months and days."""
_YEAR_2000 = 946684800
_INSTANT = "TIMESTAMP WITH TIME ZONE"
_NAIVE = "TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMP_MS", "TIMESTAMP_S"


def _unit(reading: Reading, node: Node) -> str:
    parts = operands(node)
    return (reading.text(parts[0]) or "").lower() if len(parts) == 2 else ""


def _part(reading: Reading, node: Node) -> Node | None:
    if (
        len(parts := operands(node)) == 2
        and not _unit(reading, node)
        and reading.type_of(parts[0]) == "VARCHAR"
    ):
        what = "Over Postgres, date_part of a unit that is not a constant"
        raise unsupported(what, place(node), "Write a CASE with a call for each unit.")
    if _unit(reading, node) not in _MICROSECONDS:
        return None
    size = _MICROSECONDS[_unit(reading, node)]
    kind = AS_NUMERIC if kind_of(reading, node) == Kind.NUMERIC else "{}"
    return reading.write(kind.format(f"date_part('microseconds', _1) / {size}"), *operands(node))


def _truncate(reading: Reading, node: Node) -> Node | None:
    """Postgres takes a date for its local midnight, and its centuries begin in year 1."""
    if len(parts := operands(node)) != 2 or (type := reading.type_of(parts[1])) == "INTERVAL":
        return None
    time = "CAST(_1 AS TIMESTAMPTZ)" if type == "DATE" else "_1"
    if _unit(reading, node) in ("century", "centuries", "millennium", "millennia"):
        return reading.write(f"date_trunc(_0, {time} - to_years(1)) + to_years(1)", *parts)
    return reading.write(f"date_trunc(_0, {time})", *parts) if type == "DATE" else None


def _shift(reading: Reading, node: Node) -> Node | None:
    """Postgres adds months, then days, then the time. DuckDB takes a negative time off first.

    If the days lead to an hour that the clocks show twice, Postgres takes the later one.
    """
    parts = operands(node)
    if any(map(reading.is_plain_number, parts)):
        return None
    if len(parts) != 2 or any(_is_by_the_clock(reading, part) for part in parts):
        return None
    by_type = {
        reading.type_of(part) or "INTERVAL" * reading.is_quoted(part): part for part in parts
    }
    if by_type.keys() != {_INSTANT, "INTERVAL"}:
        return None
    _, shifted = _shifted("_0", form_of(node), "CAST(_1 AS INTERVAL)")
    return reading.write(shifted, by_type[_INSTANT], by_type["INTERVAL"])


def _shifted(start: str, sign: str, span: str) -> tuple[str, str]:
    """SQL for whether the span has no months or days, and for where it leads."""
    time = f"to_microseconds({_CLOCK.format(span)})"
    days = f"({span} - {time})"
    has_none = f"CAST({days} AS VARCHAR) = '00:00:00'"  # as intervals, a month equals 30 days
    later = f"CAST(CAST({start} {sign} {days} AS TIMESTAMP) AS TIMESTAMPTZ)"
    return has_none, f"CASE WHEN {has_none} THEN {start} ELSE {later} END {sign} {time}"


def _is_by_the_clock(reading: Reading, node: Node) -> bool:
    """Whether it is written as a number of one unit that is less than a day, or of none."""
    if form_of(node) in ("CAST", "*"):
        return any(_is_by_the_clock(reading, x) for x in operands(node) if reading.whole(x) is None)
    is_call = re.fullmatch(f"to_{_CLOCK_UNIT}", form_of(node))
    return bool(
        is_call or re.fullmatch(rf"\s*-?\d+\s*({_CLOCK_UNIT})?\s*", reading.text(node) or "")
    )


def _subtract(reading: Reading, node: Node) -> Node | None:
    if any(map(reading.is_plain_number, operands(node))):
        return None
    return _elapsed(reading, node) or _shift(reading, node)


def _elapsed(reading: Reading, node: Node) -> Node | None:
    """Postgres gives the time that has passed. DuckDB leaves out a change of the clocks."""
    types = [
        reading.type_of(part) or _INSTANT * bool(re.match(r"\d{4}-", reading.text(part) or ""))
        for part in operands(node)
    ]
    if _INSTANT not in map(reading.type_of, operands(node)):
        return None
    if len(types) != 2 or not {*types} <= {_INSTANT, "DATE", *_NAIVE}:
        return None
    in_utc = "timezone('UTC', CAST(_{} AS TIMESTAMPTZ))".format
    return reading.write(f"{in_utc(0)} - {in_utc(1)}", *operands(node))


def _at_time_zone(reading: Reading, node: Node) -> Node | None:
    if len(parts := operands(node)) != 2:
        return None
    time = "CAST(_1 AS TIMESTAMPTZ)" if reading.type_of(parts[1]) == "DATE" else "_1"
    if (zone := reading.text(parts[0])) is not None:
        _require_shared(zone, parts[0])
        return None if time == "_1" else reading.write(f"timezone(_0, {time})", *parts)
    unknown = f"_0 || {literal(f' is not supported over Postgres. {_NAME_A_PLACE}')}"
    checked = f"CASE WHEN regexp_full_match(_0, '(?i){ZONES}') THEN _0 ELSE {unknown} END"
    return reading.write(f"timezone({checked}, {time})", *parts)


def _require_shared(zone: str, node: Node) -> Node | None:
    if not re.fullmatch(ZONES, zone, re.I):
        raise unsupported(f"Over Postgres, the time zone {zone[:60]}", place(node), _NAME_A_PLACE)
    return None


def of_instants(reading: Reading, node: Node) -> Node | None:
    """Postgres has no form of this call for dates, and so takes each for its local midnight."""
    parts = operands(node)
    if len(parts) != 3 and not any(map(reading.is_quoted, parts)):
        return None
    if not set(map(reading.type_of, parts)).isdisjoint(_NAIVE):
        return None
    dates = (part for part in parts if reading.type_of(part) == "DATE")
    new = {id(date): reading.write("CAST(_0 AS TIMESTAMPTZ)", date) for date in dates}
    return with_operands(node, new) if new else None


def stepped(reading: Reading, series: Node) -> Node | None:
    """A series of instants as a list, if a step of days may lead to an hour that is shown twice.

    Postgres then takes the later one, and DuckDB the one with the offset that it had.
    """
    if len(parts := operands(series)) != 3 or not _is_of_days(reading, parts[2]):
        return None
    if not _are_instants(reading, parts[:2]):
        return None
    span, end = "CAST(_2 AS INTERVAL)", "CAST(_1 AS TIMESTAMPTZ)"
    return reading.write(
        f"""list_transform([(CAST(_0 AS TIMESTAMPTZ), {end}, {span})], lambda _of: list_filter(
            list_transform(generate_series(_of[1], _of[2], _of[3]), lambda _at:
                CASE WHEN _at = _of[1] THEN _at
                ELSE CAST(CAST(_at AS TIMESTAMP) AS TIMESTAMPTZ) END),
            lambda _at: _at <= greatest(_of[1], _of[2])))[1]""",
        *parts,
    )


def checked_series(reading: Reading, series: Node) -> Node | None:
    """One of instants with any other step. It fails if a step would lead Postgres elsewhere."""
    if len(parts := operands(series)) != 3 or _is_by_the_clock(reading, parts[2]):
        return None
    if not _are_instants(reading, parts[:2]):
        return None
    has_none, shifted = _shifted("_at", "+", "_of[3]")
    what = "A series whose step of days meets a change of the clocks"
    refusal = refusing("_of[3]", what, "Write a step such as '1 day', or timestamps.", "INTERVAL")
    ends = "CAST(_0 AS TIMESTAMPTZ), CAST(_1 AS TIMESTAMPTZ)"
    return reading.write(
        f"""generate_series({ends}, list_transform([({ends}, CAST(_2 AS INTERVAL))],
        lambda _of: CASE WHEN len(list_filter(
            generate_series(_of[1], CASE WHEN {has_none} THEN _of[1] ELSE _of[2] END, _of[3]),
            lambda _at: _at + _of[3] <> {shifted})) > 0 THEN {refusal} ELSE _of[3] END)[1])""",
        *parts,
    )


def _are_instants(reading: Reading, ends: list[Node]) -> bool:
    types = set(map(reading.type_of, ends))
    return _INSTANT in types or ("DATE" in types and types.isdisjoint(_NAIVE))


def _is_of_days(reading: Reading, step: Node) -> bool:
    """Whether it is written in units of a day or more. Such a series is short enough for a list."""
    if form_of(step) == "CAST":
        return _is_of_days(reading, step["child"])
    unit = "(?i:day|week|mon|quarter|year|[dwy]$)[a-zA-Z]*"
    is_call = re.fullmatch(f"to_{unit}", form_of(step))
    text = (reading.text(step) or "").removesuffix(" 0 microseconds")  # as a parameter has
    return bool(is_call or re.fullmatch(rf"(\s*-?\d+\s*{unit})+", text))


def _extreme(reading: Reading, node: Node) -> Node | None:
    """DuckDB's takes a month for longer than any number of days."""
    parts = operands(node)
    if any(reading.whole(x) is not None for x in parts):  # which saves binding the query
        return None
    if "INTERVAL" not in map(reading.type_of, parts):
        return None
    sign = ">" if form_of(node) == "greatest" else "<"
    slots = ", ".join(f"_{n}" for n in range(len(parts)))
    choice = f"CASE WHEN _kept IS NULL OR _next {sign} _kept THEN _next ELSE _kept END"
    return reading.write(f"list_reduce([{slots}], lambda _kept, _next: {choice})", *parts)


def _mean(reading: Reading, node: Node) -> Node | None:
    """Postgres rounds what is left of the months and of the days, where DuckDB cuts it off."""
    if len(node["arguments"]) != 1 or reading.is_pivoted(node):
        return None
    span = operands(node)[0]
    if not _may_be_interval(reading, span) or reading.type_of(span) != "INTERVAL":
        return None
    if node.get("distinct"):
        hint = "Write the DISTINCT in a subquery."
        raise unsupported("Over Postgres, avg(DISTINCT ...) of intervals", place(node), hint)
    fields = "date_part('year', _0) * 12 + date_part('month', _0)", "date_part('day', _0)"
    means = (
        with_operands(node, {id(span): reading.write(field, span)}) | {"alias": ""}
        for field in (*fields, _CLOCK.format("_0"))
    )
    days = "round((_0 - trunc(_0)) * 30, 6)"
    seconds = f"round((_1 - trunc(_1) + {days} - trunc({days})) * 86400, 6)"
    return reading.write(
        f"""to_months(CAST(trunc(_0) AS INTEGER))
        + to_days(CAST(trunc(_1) + trunc({days}) + trunc({seconds} / 86400) AS INTEGER))
        + to_microseconds(CAST(_2 + {seconds} % 86400 * 1e6 AS BIGINT))""",
        *means,
    )


def _may_be_interval(reading: Reading, value: Source) -> bool:
    """It binds nothing."""
    if isinstance(value, Stored):
        return reading.type_of(value) == "INTERVAL"
    if form_of(value) == "CAST":
        return bool(value["type_expr"]["type_name"].upper() == "INTERVAL")
    parts = (*operands(value), *reading.origins.sources(value))
    is_made = form_of(value) in ("-", "age") or form_of(value).startswith("to_")
    return is_made or any(_may_be_interval(reading, part) for part in parts)


def _of_epoch(reading: Reading, node: Node) -> Node | None:
    """Postgres counts from the year 2000 before it rounds to microseconds."""
    if len(parts := operands(node)) != 1 or kind_of(reading, parts[0]) in WHOLE:
        return None
    divisor = reading.text(operands(parts[0])[-1]) if form_of(parts[0]) == "/" else None
    if re.fullmatch(r"1(0{0,6}(\.0*)?|e[0-6])", divisor or ""):  # it still prunes
        return None
    whole = f"round_even((CAST(_0 AS DOUBLE) - {_YEAR_2000}) * 1e6, 0)"
    return reading.write(f"to_timestamp(({whole} + {_YEAR_2000}e6) / 1e6)", *parts)


def _cast(reading: Reading, node: Node) -> Node | None:
    """DuckDB has no cast of an instant to its local time of day."""
    if re.match(r"time(stamp)?(tz)?\s*\(\s*[1245]", reading.written(target := node["type_expr"])):
        hint = "Write 0, 3 or 6."
        raise unsupported("Over Postgres, a time with that many places", place(target), hint)
    units = (re.match(r"interval\s+\w", reading.written(x)) for x in walk(target) if "class" in x)
    whole = re.fullmatch(r"-?\d+ ([a-z]+?)s?", reading.text(node["child"]) or "")
    if any(units) and not (whole and reading.written(target).split() == ["interval", whole[1]]):
        hint = "Write interval '90' minute, or date_trunc."
        raise unsupported("Over Postgres, a cast to an interval of some unit", place(node), hint)
    if target["type_name"].upper() == "TIME" and reading.type_of(node["child"]) == _INSTANT:
        return node | {"child": reading.write("CAST(_0 AS TIMESTAMP)", node["child"])}
    return None


RULES: dict[str, Rule] = {"date_part": _part, "date_trunc": _truncate, "timezone": _at_time_zone}
RULES |= {"age": of_instants, "+": _shift, "avg": _mean, "to_timestamp": _of_epoch}
RULES |= {"-": _subtract, "CAST": _cast, "greatest": _extreme, "least": _extreme}
