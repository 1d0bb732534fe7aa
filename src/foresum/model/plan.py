"""A query, cut at its aggregation.

Below the cut, SQL is over the table's rows as `t`, and each column is written `t."name"`.
Above it, SQL is over a relation `groups` that has a row for each group, with these columns:
`k0`, `k1`, ... (the keys), `a0`, `a1`, ... (the aggregates), `_rows` (the matching rows) and,
under grouping sets, `_set` (the place of the row's set in `Plan.grouping_sets`).
"""

from typing import Literal

from msgspec import Struct

Function = Literal[
    "count",
    "sum",
    "avg",
    "min",
    "max",
    "count_distinct",
    "var_pop",
    "var_samp",
    "quantile_cont",
    "quantile_disc",
    "holistic",
]

PLACE_BITS = 32


UNKNOWN_KEY = "NULL"
"""The `sql` of a key that is no expression of the plan's table. It is not a constant."""


class Key(Struct, frozen=True):
    sql: str
    type: str
    spelling: int | None = None
    """Of an interval, the aggregate that has its least text: `1 day` equals `24:00:00`."""


class Aggregate(Struct, frozen=True):
    function: Function
    argument: str
    """`1` for `count(*)`."""
    argument_type: str
    type: str
    """The type of DuckDB's own result."""
    filter: str | None = None
    quantile: float | None = None
    formula: str | None = None
    """Of a holistic one: an aggregate over its argument's distinct values."""
    centre: tuple[int, int, int] | None = None
    """Makes an `avg` of `x * y` their covariance. These are the aggregates that average x, y, and
    what that product loses to rounding, over the same rows."""
    term: int = 0
    """Makes a `sum` of floats what is left of the exact sum after so many roundings."""
    finish: str | None = None
    """Makes a holistic one's value of `{0}`, its formula's."""

    def holistic_sql(self, value: str, times: str, only: str = "") -> str:
        """Over a row for each distinct value. `only` is a FILTER clause."""
        assert self.formula
        return (self.finish or "{0}").format(self.formula.format(value, times) + only)


class Output(Struct, frozen=True):
    name: str
    sql: str
    is_measure: bool
    """Whether it depends on an aggregate."""
    subtotal: int | None = None
    """The aggregate's number, if this is a bare SUM or COUNT."""


class Order(Struct, frozen=True):
    sql: str
    descending: bool
    nulls_first: bool


class Listing(Struct, frozen=True):
    """Of a plan whose "groups" are single rows. Its keys are their values, and never combine.

    With no ORDER BY, the first key is the row's place: its chunk's id, above `PLACE_BITS`.
    """

    order: tuple[Order, ...] = ()
    """Each is a key. Rows that tie are in the order of all their keys."""
    most: int | None = None
    """Only so many of the first rows are needed."""
    is_by_place: bool = False
    """Whether the rows' places decide which are in the answer, as under a LIMIT with no order."""
    items: tuple[str, ...] = ()
    """What is joined to one row goes by these places in its unnested lists, and then by values."""


class Plan(Struct, frozen=True):
    table: str
    columns: tuple[str, ...]
    """The table's columns that the query reads."""
    filter: str | None
    keys: tuple[Key, ...]
    aggregates: tuple[Aggregate, ...]
    outputs: tuple[Output, ...]
    having: str | None = None
    order: tuple[Order, ...] = ()
    limit: int | None = None
    offset: int = 0
    grouping_sets: tuple[tuple[int, ...], ...] | None = None
    has_windows: bool = False
    """Whether an output or sort key looks at other groups."""
    joins: str = ""
    """The text that follows `FROM ... AS t`. It names only the relations in `lookups`."""
    lookups: tuple[str, ...] = ()
    time_zone: str = "UTC"
    qualify: str | None = None
    """A condition on windows. It applies after `having`, and sets `has_windows`."""
    outer: str | None = None
    """For a query whose rows are not the groups: a SELECT over `_all_groups` that gives the
    answer in order, as `v0`, `v1`, ... It may name `lookups`. The outputs then name those
    columns, there is no `having`, `order` or `limit`, and `has_windows` is set."""
    fanout: int = 1
    """The most rows that the joins can make of one row of the table."""
    lookup_ranges: tuple[tuple[str, float, float], ...] = ()
    """The SQL, least value and greatest value of lookups' numeric columns, where finite."""
    is_series: bool = False
    """Whether each key is a time bucket, or has values that the filter lists."""
    steps: tuple["Plan", ...] = ()
    """The same query, in a form that many workers can finish. The first has this plan's groups.
    Each later one aggregates the rows of the one before, whose columns are `v0`, `v1`, ...
    If there are several, `outer` is the empty string."""
    window_keys: tuple[int, ...] | None = None
    """Of a step with windows that do not depend on the order in which groups come: the keys that
    they are all partitioned by, if any."""
    listing: Listing | None = None
    is_part: bool = False
    """Whether it is a stage of a job, whose bounds may turn on whether any group is unseen."""

    @property
    def is_cut(self) -> bool:
        """Whether a LIMIT or an OFFSET may leave groups out."""
        return self.limit is not None or self.offset > 0

    @property
    def shows_keys(self) -> bool:
        """Whether a row of the answer says which group it is."""
        return {f"k{i}" for i in range(len(self.keys))} <= {each.sql for each in self.outputs}

    @property
    def has_aggregates(self) -> bool:
        """Other than those that only spell its keys. With none, it is a list of values."""
        return len(self.aggregates) > sum(key.spelling is not None for key in self.keys)

    @property
    def counts_distinct(self) -> bool:
        return any(aggregate.function == "count_distinct" for aggregate in self.aggregates)

    def rows(self, relation: str) -> str:
        """The FROM and WHERE clauses that give the matching rows of `relation`."""
        return f"FROM {relation} AS t {self.joins} WHERE ({self.filter or 'true'})"
