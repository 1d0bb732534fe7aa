"""Checksums of an answer's rows, by which a job of fragments is verified.

The workers run the graph again and send only the checksums. The client computes the same ones from
the snapshot. They are sums of hashes of the values as text, so the rows' order does not count.
"""

from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from foresum.model.fragments import Fragment, FragmentGraph, Input, Partitioning
from foresum.model.job import Job
from foresum.model.table import Column


class Rerun(Struct, frozen=True):
    """To a planner: run the job's graph over all its chunks. The reply is the row of checksums."""

    is_cancellable = True

    job: Job
    basis: bytes = b""
    """With that of an early snapshot, only its slices are run, and the reply is its cells."""
    newest: dict[str, str] = {}
    """By each version that the job pinned, the one that says where its files are now."""


def digest_sql(relation: str, width: int) -> str:
    """A checksum of each column, then one of whole rows, then the count of rows, all as text."""
    names = [f"c{i}" for i in range(width)]
    hashes = [f"hash(CAST({name} AS VARCHAR))" for name in names]
    terms = [*hashes, f"hash([{', '.join(hashes)}])", "1"]
    return f"SELECT {_totals(terms)} FROM {relation} AS _answer({', '.join(names)})"


def digested(graph: FragmentGraph) -> FragmentGraph:
    """The graph whose answer is `digest_sql` of this one's."""
    *earlier, last = graph.fragments
    columns = tuple(Column(f"d{i}", "VARCHAR") for i in range(len(last.columns) + 2))
    width = len(last.columns)

    def checked(read: Input) -> Input:
        if not (read.thinning and (sql := read.thinning.then_sql)):
            return read
        return replace(
            read, thinning=replace(read.thinning, then_sql=digest_sql(f"({sql})", width))
        )

    own = tuple(map(checked, last.inputs))
    last = replace(last, sql=digest_sql(f"({last.sql})", width), columns=columns, inputs=own)
    sql = f"SELECT {_totals([column.name for column in columns])} FROM _digests"
    inputs = (Input("_digests", (last.id,), is_whole=True),)
    total = Fragment(last.id + 1, sql, columns, Partitioning("gather"), inputs=inputs)
    return replace(graph, fragments=(*earlier, last, total), columns=columns)


def _totals(terms: Sequence[str]) -> str:
    sums = (f"coalesce(sum(CAST({term} AS HUGEINT)), 0)" for term in terms)
    return ", ".join(f"CAST({each} AS VARCHAR) AS d{i}" for i, each in enumerate(sums))
