"""A connection's settings. Those that begin with `foresum.` are options of the jobs it submits.

Clients set many others as they connect. Those are remembered and shown, and change nothing. But one
that would change an answer or its spelling is refused, unless it asks for what is done anyway.
"""

import re
from functools import cache
from typing import Any
from zoneinfo import ZoneInfo, available_timezones

import msgspec
from msgspec.structs import asdict

from foresum.gateway.postgres.messages import SqlError
from foresum.model.job import Request, Tolerance
from foresum.model.sql.lexing import Token

VERSION = "15.0"
REPORTED = {
    "server_version": VERSION,
    "server_encoding": "UTF8",
    "client_encoding": "UTF8",
    "DateStyle": "ISO, MDY",
    "IntervalStyle": "postgres",
    "TimeZone": "UTC",
    "integer_datetimes": "on",
    "standard_conforming_strings": "on",
    "is_superuser": "off",
    "application_name": "",
}
"""Clients are told these at the start, and whenever they change."""
DEFAULTS = {name.lower(): value for name, value in REPORTED.items()} | {
    "server_version_num": "150000",
    "transaction_isolation": "read committed",
    "default_transaction_isolation": "read committed",
    "transaction_read_only": "off",
    "default_transaction_read_only": "off",
    "default_table_access_method": "heap",
    "search_path": "public",
    "lc_collate": "C",
    "max_identifier_length": "512",
    "max_index_keys": "32",
    "statement_timeout": "0",
}
FIXED = {
    "client_encoding": "'?(utf-?8|unicode|sql_ascii)'?",
    "datestyle": "iso.*",
    "intervalstyle": "postgres",
    "standard_conforming_strings": "on|true",
    "bytea_output": "hex",
    "server_version": "",
    "lc_collate": "c",
    "array_nulls": "on|true",
    "transform_null_equals": "off|false",
    "extra_float_digits": "[1-3]",
    "timezone_abbreviations": "default",
    "quote_all_identifiers": "off|false",
    "role": "none",
    "session_authorization": "",
    "time_zone": "",
    "calendar": "gregorian",
    "default_collation": "",
    "default_null_order": "nulls_?last",
    "null_order": "nulls_?last",
    "default_order": "asc(ending)?",
    "ieee_floating_point_ops": "on|true",
    "integer_division": "off|false",
    "old_implicit_casting": "off|false",
    "disable_timestamptz_casts": "off|false",
    "scalar_subquery_error_on_multiple_rows": "on|true",
    "preserve_identifier_case": "on|true",
    "schema": "public",
}
"""What each may be set to. From `calendar` on they are DuckDB's."""
LEVELS = "read uncommitted", "read committed", "repeatable read", "serializable"
ALIASES = {"time zone": "timezone", "transaction isolation level": "transaction_isolation"}
ALIASES |= {"session authorization": "session_authorization"}
TRUTHS = dict.fromkeys(("on", "true", "yes", "1"), True) | dict.fromkeys(
    ("off", "false", "no", "0"), False
)
OPTIONS = (
    "error",
    "confidence",
    "reuse",
    "seed",
    "headline",
    "simultaneous",
    "deadline",
    "max_cost",
    "allow_stale",
)
CHOICES = {"bounds": ("columns", "none"), "on_limit": ("error", "best")}
"""These are the connection's own. The first is the default."""
NAMES = *OPTIONS, "targets", *CHOICES
OURS = "foresum."
DURATION = re.compile(r" *\+?([0-9]{1,10}\.?[0-9]*|\.[0-9]+) *(us|ms|s|min|h|d|) *")
NO_OFFSET = re.compile(r"utc|(interval)?[+-]?00?(:00){0,2}(hour(tominute)?)?", re.I)
"""As the words of a `SET` are joined."""
SECONDS = {"": 1e-3, "us": 1e-6, "ms": 1e-3, "s": 1.0, "min": 60.0, "h": 3600.0, "d": 86400.0}
MOST, LONGEST = 256, 1000


class SessionSettings:
    def __init__(self, opening: dict[str, str]) -> None:
        """`opening` has what the client set as it connected, which a reset goes back to."""
        self.values = self._first = DEFAULTS | {OURS + option: "" for option in NAMES}
        for name, value in opening.items():
            self.set(name, value)
        self._first, self._stated = self.values, set(map(str.lower, opening))
        self._told: dict[str, str] = {}

    def inherit(self, options: dict[str, str]) -> None:
        """Begin with a group's options, but for those that the client set as it connected."""
        for name, value in options.items():
            if OURS + name.lower() not in self._stated:
                self.set(OURS + name, value)
        self._first = self.values

    def get(self, name: str) -> str:
        if name.lower() not in self.values:
            raise SqlError("42704", f"there is no setting {name}")
        return self.values[name.lower()]

    def set(self, name: str, value: str | None) -> None:
        """None resets it. `values` is replaced and never changed, so a copy is free."""
        name = name.lower()
        if value is None and name in FIXED:
            return
        value = self._first.get(name, "") if value is None else value
        value = value.lower() if name.endswith("transaction_isolation") else value
        if name == "timezone":
            value = "UTC" if NO_OFFSET.fullmatch(value) else _zones().get(value.lower(), value)
        if name.startswith(OURS) and name not in self.values:
            raise SqlError("42704", f"there is no {name}, only {', '.join(NAMES)}")
        if len(self.values.keys() | {name}) > MOST or len(name) + len(value) > LONGEST:
            raise SqlError("54000", "there are too many settings, or one is too long")
        if name in FIXED and not re.fullmatch(FIXED[name], value.lower()):
            raise SqlError("22023", f"{name} cannot be set to {value}")
        if name not in FIXED:
            values = self.values | {name: value}
            _check(values, name)
            self.values = values

    def is_on(self, name: str) -> bool:
        return TRUTHS[self.get(name).lower()]

    def reset(self) -> None:
        self.values = self._first

    def news(self) -> dict[str, str]:
        """The reported settings that the client has not been told."""
        told, self._told = self._told, {name: self.get(name) for name in REPORTED}
        return {name: value for name, value in self._told.items() if told.get(name) != value}

    @property
    def timeout(self) -> float | None:
        found = DURATION.fullmatch(self.get("statement_timeout"))
        return (round(float(found[1]) * SECONDS[found[2]], 3) or None) if found else None

    @property
    def has_bounds(self) -> bool:
        """Whether an answer has columns for its measures' bounds."""
        return self.request("").stop_when_ready and self.get(OURS + "bounds").lower() != "none"

    def request(self, sql: str) -> Request:
        """With an error target, the job stops when it is ready."""
        return _request(self.values, sql)


def setting_named(tokens: list[Token]) -> str:
    words = [token.name.lower() for token in tokens]
    if (name := ALIASES.get(" ".join(words))) is None and set(words[1::2]) - {"."}:
        raise SqlError("42704", f"there is no setting {' '.join(words)[:60]}")
    return name or "".join(words)


@cache
def _zones() -> dict[str, str]:
    return {name.lower(): name for name in available_timezones()}


def _request(values: dict[str, str], sql: str) -> Request:
    words = {"on": "true", "off": "false"}
    given = ((option, values[OURS + option].lower()) for option in OPTIONS)
    options: dict[str, Any] = {name: words.get(word, word) for name, word in given if word}
    for name, word in options.items():  # as JSON spells a number
        options[name] = re.sub(r"^(?=\.\d)", "0", word.removeprefix("+"))
    if re.fullmatch(r"0+\.?0*|\.0+", options.get("error", "")):
        del options["error"]
    if options.get("headline", "").isdecimal():
        options["headline"] = int(options["headline"])
    options |= {"sql": sql, "time_zone": values["timezone"], "stop_when_ready": "error" in options}
    options |= {"label": values["application_name"][:63], "awaits_exact": "error" not in options}
    pairs = (each.rpartition("=") for each in values[OURS + "targets"].split(",") if each.strip())
    options["targets"] = {name.strip(): asdict(Tolerance.of(text)) for name, _, text in pairs}
    return msgspec.convert(options, Request, strict=False)


def _check(values: dict[str, str], name: str) -> None:
    try:
        if name == "timezone":
            ZoneInfo(values[name])
        elif name == "statement_timeout" and not DURATION.fullmatch(values[name]):
            raise ValueError("it is a number of us, ms, s, min, h or d")
        elif name.endswith("_read_only") and values[name].lower() not in TRUTHS:
            raise ValueError("it is on or off")
        elif name.endswith("transaction_isolation") and values[name] not in LEVELS:
            raise ValueError(f"it is one of {', '.join(LEVELS)}")
        elif name == "search_path":
            if "public" not in (path := re.split(r'[\s,"]+', values[name].lower())):
                raise ValueError("it must have public, where every name without a schema is")
            if "pg_temp" in path[path.index("public") :]:
                raise ValueError("a temporary table is always looked for first")
        if name.startswith(OURS):
            _request(values, "")
            words = CHOICES.get(name.removeprefix(OURS))
            if words and values[name].lower() not in ("", *words):
                raise ValueError(f"it is {' or '.join(words)}")
    except (ValueError, KeyError, OSError) as error:
        raise SqlError("22023", f"{name} cannot be set to {values[name]}: {error}") from error
