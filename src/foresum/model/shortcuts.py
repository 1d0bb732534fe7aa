"""Which features of a plan or a job each way of skipping work is known to be right for.

A feature is a field that does not have its default, as `Plan.joins`, or one value of a field that
is a choice of words, as `Aggregate.function=sum`. Fields of nested structs count too. A shortcut
applies only where it lists every feature in use as safe, so one that is added later turns the
shortcut off for the queries that use it. A test fails until each shortcut calls it safe or unsafe.

FORESUM_WITHOUT names shortcuts that a node never takes, as in `fusing,pruning`. It is unset by
default, as it only costs time. Set it to learn whether a shortcut is the cause of a wrong answer:
see journal/design/sql/differential-test.md.
"""

import os
from collections.abc import Iterator
from functools import cache
from typing import Any, Literal, NamedTuple, get_args, get_origin

from msgspec import NODEFAULT, Struct, structs

from foresum.model.job import Job
from foresum.model.plan import Plan

_TURNED_OFF = set(filter(None, os.environ.get("FORESUM_WITHOUT", "").split(",")))


class Shortcut(NamedTuple):
    subject: type[Struct]
    safe: frozenset[str]
    unsafe: frozenset[str] = frozenset()
    """Known to rule it out. Only `unclassified` reads this."""
    name: str = ""

    def applies_to(self, value: Struct) -> bool:
        return self.name not in _TURNED_OFF and self.safe >= _features_in(value)

    def unclassified(self) -> set[str]:
        """The features that the subject may have, and that are in neither list."""
        return set(possible_features(self.subject)) - self.safe - self.unsafe


_last: tuple[Struct | None, frozenset[str]] = None, frozenset()


def _features_in(value: Struct) -> frozenset[str]:
    """Several shortcuts ask about one plan in turn. Every subject is frozen."""
    global _last
    if (last := _last)[0] is not value:
        last = _last = value, frozenset(features_of(value))
    return last[1]


def features(prefix: str, names: str) -> frozenset[str]:
    """`features("Key.", "sql type")` is `Key.sql` and `Key.type`."""
    return frozenset(prefix + name for name in names.split())


def features_of(value: object) -> Iterator[str]:
    if isinstance(value, Struct):
        for field in _fields(type(value)):
            content = getattr(value, field.name)
            if field.is_choice:
                yield f"{field.feature}={content}"
            elif content != field.default:
                yield field.feature
                if type(content) is not str:
                    yield from features_of(content)
    elif isinstance(value, tuple | list | dict):
        for item in value.values() if isinstance(value, dict) else value:
            yield from features_of(item)


def possible_features(kind: Any, within: tuple[type, ...] = ()) -> Iterator[str]:
    if isinstance(kind, type) and issubclass(kind, Struct) and kind not in within:
        for field in _fields(kind):
            if field.is_choice:
                yield from (f"{field.feature}={word}" for word in get_args(field.type))
            else:
                yield field.feature
                yield from possible_features(field.type, (*within, kind))
    else:
        for part in get_args(kind):
            yield from possible_features(part, within)


class _Field(NamedTuple):
    name: str
    feature: str
    type: Any
    default: object
    is_choice: bool


@cache
def _fields(kind: type[Struct]) -> list[_Field]:
    return [
        _Field(
            field.name,
            f"{kind.__name__}.{field.name}",
            field.type,
            field.default if field.default_factory is NODEFAULT else field.default_factory(),
            get_origin(field.type) is Literal,
        )
        for field in structs.fields(kind)
    ]


ABOVE_THE_CUT = (
    features("Plan.", "outputs having qualify order limit offset grouping_sets has_windows outer")
    | features("Plan.", "is_series steps window_keys is_part")
    | features("Output.", "name sql is_measure subtotal")
    | features("Order.", "sql descending nulls_first")
    | features("Aggregate.", "centre term")
    | features("Key.", "spelling")
)
"""These act on finished groups, so they cannot change what a chunk adds to them."""

_AGGREGATION = (
    features("Plan.", "table columns filter keys aggregates time_zone")
    | features("Key.", "sql type")
    | features("Aggregate.", "argument argument_type type filter quantile")
    | features("Aggregate.function=", "count sum avg min max var_pop var_samp")
    | features("Aggregate.function=", "count_distinct quantile_cont quantile_disc")
)
_JOINS = features("Plan.", "joins lookups fanout lookup_ranges")
_LISTING = features("Plan.", "listing") | features("Listing.", "order most is_by_place items")
_LISTING |= features("Aggregate.", "function=holistic formula finish")
"""The state lists rows, or values of any type."""

FUSING = Shortcut(Plan, safe=_AGGREGATION | ABOVE_THE_CUT, unsafe=_JOINS | _LISTING, name="fusing")
"""Many plans scan a chunk together, from one decode of it."""

KERNEL = Shortcut(Plan, safe=_AGGREGATION | ABOVE_THE_CUT, unsafe=_JOINS | _LISTING, name="kernel")
"""Compiled loops scan in DuckDB's place."""

PRUNING = Shortcut(Plan, safe=_AGGREGATION | ABOVE_THE_CUT | _JOINS | _LISTING, name="pruning")
"""Summaries prove what a chunk's rows can be. Each joined row comes from one row of the table."""

_VARIANCES = features("Aggregate.function=", "var_pop var_samp")

ROLLUPS = Shortcut(
    Plan,
    safe=_AGGREGATION - _VARIANCES | ABOVE_THE_CUT | _JOINS,
    unsafe=_VARIANCES | _LISTING,
    name="rollups",
)
"""Rows that share a rollup's keys are added up beforehand. They keep no squares for a variance."""

PARTIALS = Shortcut(
    Plan, safe=_AGGREGATION | ABOVE_THE_CUT | _JOINS, unsafe=_LISTING, name="partials"
)
"""A repeated query takes its last job's runs. All of the plan but its window is in their key."""

_VALUES = features("Aggregate.function=", "count_distinct quantile_cont quantile_disc")
_TOP = features("Plan.", "outputs order limit offset is_series is_part") | frozenset(
    name for name in ABOVE_THE_CUT if name.startswith(("Output.", "Order."))
)

LEADERS = Shortcut(
    Plan,
    safe=_AGGREGATION - _VALUES | _TOP | _JOINS,
    unsafe=ABOVE_THE_CUT - _TOP | _VALUES | _LISTING,
    name="leaders",
)
"""A top N drops the groups that are proved to rank lower, before they are moved."""

_TESTED = _TOP | features("Plan.", "having outer")
FLOORS = Shortcut(Plan, LEADERS.safe | _TESTED, LEADERS.unsafe - _TESTED, name="floors")
"""A shard drops the ids whose counts fail the HAVING, before they are moved."""

_SIFTED = _AGGREGATION | _TOP | {"Plan.having"}
SIFTING = Shortcut(Plan, safe=_SIFTED, unsafe=PRUNING.safe - _SIFTED, name="sifting")
"""A shard finishes the groups of its own ids, and drops those that fail any HAVING or top N."""

_SPARED = _AGGREGATION - _VARIANCES - _VALUES | _TOP | {"Aggregate.function=count_distinct"}
SPARING = Shortcut(Plan, safe=_SPARED, unsafe=PRUNING.safe - _SPARED, name="sparing")
"""A read of shards leaves out rows that add nothing to any aggregate."""

_COMPUTED = features("Plan.", "having qualify outer has_windows window_keys")
PLAIN = Shortcut(Plan, safe=PRUNING.safe - _COMPUTED, unsafe=_COMPUTED, name="plain")
"""A small answer is picked from its groups and sorted by Arrow, in DuckDB's place."""

CACHED_PLANS = Shortcut(Plan, safe=PRUNING.safe - _JOINS, unsafe=_JOINS, name="cached_plans")
"""A plan takes another filter. A safe field must not depend on that, or be set by `plan_cache`."""

REUSE = Shortcut(
    Job,
    safe=features("Job.", "id user submitted request table synopsis lookups edition format stale")
    | features("Job.", "guards lineage checked absent aside moves follows began_cold")
    | features("Job.", "groups visible reads route")
    | features("Job.", "others whole written originals loans")
    | features("Loan.", "takers givers")
    | features("Job.", "origins rests_on_types allowance began versions")
    | features("Allowance.", "group weight cost round")
    | features("Request.", "label awaits_exact")
    | features("Pin.", "table synopsis lineage follows")
    | features("Guard.", "id owner private era never_shared is_traced is_made shows renames")
    | features("Seen.", "table guard columns made_from is_unlisted is_beneath")
    | features("Request.", "sql params time_zone seed reuse stop_when_ready allow_stale")
    | features("Request.", "error confidence targets headline simultaneous")
    | features("Request.order=", "significance random")
    | features("Typed.", "type value")
    | features("Tolerance.", "relative absolute"),
    unsafe=features("Request.", "deadline max_cost")
    | features("Job.", "makes made_from is_input left rehomed unloads")
    | features("Destination.", "path partition_by token volume is_table")
    | features("Destination.compression=", "snappy zstd gzip uncompressed"),
    name="reuse",
)
"""A job copies another's snapshots. A safe field must be equal in both, but for those that
`jobs.reuse.question` blanks. A budget is spent by one job, and cannot be shared. A job that has
`left` a version has snapshots of that one too."""
