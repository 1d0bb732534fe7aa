"""A query, cut at its exchanges into a graph of fragments.

A fragment is SQL that plain DuckDB runs. A task runs it over a share of the fragment's rows, with
each relation that the SQL names in place, and an exchange takes the result to the tasks that read
it. Three promises make a graph safe to schedule:

- The answer does not depend on how chunks or partitions are shared among tasks, or on how many
  partitions there are, so long as each counts once.
- The rows that a task gives depend on which rows it reads, and not on their order, unless its scan
  `is_by_place`. So two attempts at a task give the same rows, bit for bit, though maybe in another
  order. The last fragment also gives them in the same order.
- Rows pass between fragments as Arrow, under DuckDB's default conversion. A fragment's SQL encodes
  the types that Arrow would harm, and casts what it reads.
"""

from typing import Literal

from msgspec import Struct

from foresum.model.table import Column


class TableRead(Struct, frozen=True):
    """A table that a fragment reads."""

    relation: str
    """The name by which the SQL reads it, which needs no quotes."""
    table: str
    columns: tuple[Column, ...]
    """The columns that the SQL reads, under their own names. There may be none."""
    filter: str | None = None
    """A condition over `t."name"`, as `Plan.filter` is, for pruning. The SQL drops the rows that
    do not meet it, so a reader may drop any of them sooner."""
    is_by_place: bool = False
    """Whether the SQL also reads `_chunk`, and needs each chunk's rows in their stored order."""


class Thinning(Struct, frozen=True):
    """How tasks may each shrink any share of an input's partition, as they do for a hot key."""

    sql: str
    """It is run in place of the fragment's SQL. The fragment then reads what the shares gave."""
    columns: tuple[Column, ...]
    is_alone: bool = False
    """Whether it reads nothing else. Otherwise each share reads the partition's other inputs."""
    then_sql: str | None = None
    """If those are no longer the input's columns, the fragment runs this in place of its own."""


class Input(Struct, frozen=True):
    """The output of earlier fragments, as a later one reads it."""

    relation: str
    """The name by which the SQL reads it, which needs no quotes. The SQL may read it twice."""
    fragments: tuple[int, ...]
    """The relation has the rows of all of these, whose columns and keys are alike."""
    is_whole: bool
    """Whether every task reads all of the rows, however they were partitioned. Otherwise a task
    reads its own partitions."""
    may_split: bool = False
    """Whether this input's rows may be shared among tasks in any way, as for a hot key. Each task
    must then read the other inputs' rows of its keys, and may read more of them, or all. Only one
    input may be split in any one partition."""
    thinning: Thinning | None = None


class KeyFilter(Struct, frozen=True):
    """Each row may be dropped whose keys are in no row of some earlier fragments' output."""

    keys: tuple[str, ...]
    """Columns of the output that is filtered."""
    fragments: tuple[int, ...]
    their_keys: tuple[str, ...]
    """Columns of those fragments' output, with the same types as `keys`."""


class Partitioning(Struct, frozen=True):
    """Where a fragment's rows go."""

    kind: Literal["hash", "range", "broadcast", "gather"]
    """`hash` puts rows with equal keys in one partition. `range` does too, and puts lesser keys in
    earlier partitions, wherever the cuts are. `broadcast` and `gather` make one partition, which
    many tasks read, or one."""
    keys: tuple[str, ...] = ()
    """Columns of the output. Those of `hash` are integers, booleans, text, bytes, dates or
    timestamps, so equal values have equal bytes, and the inputs of a fragment have the same types
    of keys. `range` has one key, a BLOB that is never null, and is ordered by its bytes."""
    spreads_nulls: bool = False
    """Whether a row with a null in any key may go to any one partition. Every attempt must choose
    the same one. Otherwise null is a value like any other."""
    filter: KeyFilter | None = None
    labels: tuple[str, ...] = ()
    """What to call each key in a message, such as `clicks.user_id`."""
    origins: tuple[str, ...] = ()
    """For each key, the column of the fragment's scan that it always equals, if there is one."""


class Fragment(Struct, frozen=True):
    """SQL, with what it reads and where its rows go.

    With a `scan`, a task takes any set of the table's chunks, and all inputs are whole. If no chunk
    is left to read, one task must run over no rows. Otherwise, if some inputs are not whole, they
    must have equally many partitions, and a task takes the same partitions of each: any set of
    them under `hash`, and consecutive ones under `range`. A task whose partitions are all empty
    may be left out, so long as one task runs. Any other fragment is a single task.
    """

    id: int
    """Its place in the graph."""
    sql: str
    columns: tuple[Column, ...]
    """What the SQL gives, keys included."""
    output: Partitioning
    scan: TableRead | None = None
    """The large table that it reads."""
    lookups: tuple[TableRead, ...] = ()
    """The small tables that it reads. Every task needs them whole."""
    inputs: tuple[Input, ...] = ()
    last_resort: str | None = None
    """Names the operation, such as `a window with no PARTITION BY`, for which a task reads whole
    inputs that may be large. Past a cap on their bytes, the job is refused with these words."""
    passing_sql: str | None = None
    """If `sql` ends in a partial aggregation, the same with each row passed on as a group of its
    own. Any task may run either. This costs less where few rows share a key."""
    adds_no_rows: bool = False
    """Whether it is sure to give no more rows than it reads, or else just one."""

    @property
    def is_partitioned(self) -> bool:
        return any(not each.is_whole for each in self.inputs)

    @property
    def is_single(self) -> bool:
        return self.scan is None and not self.is_partitioned


class FragmentGraph(Struct, frozen=True):
    """Fragments, each after those that it reads or is filtered by. Several may read one output.

    The answer is the last fragment's rows. That fragment has no scan, and its output is `gather`.
    If it is partitioned, the answer is its tasks' rows in the order of their partitions.
    """

    fragments: tuple[Fragment, ...]
    columns: tuple[Column, ...]
    """The answer's names, which may repeat, and types. The last fragment has these columns in
    this order, under other names."""
    time_zone: str = "UTC"
    """Every task runs in this zone, and with `asof_loop_join_threshold = 0`."""
