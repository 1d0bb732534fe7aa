"""Cut a tree at its exchanges, and write each piece as a fragment."""

from functools import partial

from msgspec.structs import replace

from foresum.compiler.carrying import carrier
from foresum.compiler.checking import everywhere, require, through
from foresum.compiler.determinism.intervals import with_extremes_spelled
from foresum.compiler.determinism.running import without_sorted_frames
from foresum.compiler.determinism.sums import make_exact
from foresum.compiler.determinism.ties import break_ties
from foresum.compiler.expressions import (
    Expr,
    columns_in,
    constant,
    escaped,
    function,
    not_null,
    only_if,
)
from foresum.compiler.fragments.asking import with_only_asked_keys
from foresum.compiler.fragments.exchanges import Exchange, Exchanges
from foresum.compiler.fragments.exclusions import with_exclusions_shared
from foresum.compiler.fragments.partials import row_by_row
from foresum.compiler.fragments.placing import Placer
from foresum.compiler.fragments.reads import origin_of, splittable, table_reads
from foresum.compiler.fragments.sizes import Sizes
from foresum.compiler.fragments.thinning import thinned
from foresum.compiler.pivoting import with_cells_grouped
from foresum.compiler.printer import to_sql
from foresum.compiler.simplifying import (
    with_few_filters,
    with_filters_merged,
    with_strict_keys,
    with_totals_joined,
)
from foresum.compiler.tree import (
    Aggregate,
    Filter,
    Limit,
    Project,
    Received,
    Rel,
    Scan,
    SetOperation,
    Shared,
    Sort,
    Tree,
    Window,
)
from foresum.compiler.trimming import trim
from foresum.model.fragments import (
    Fragment,
    FragmentGraph,
    Input,
    KeyFilter,
    Partitioning,
    Thinning,
)
from foresum.model.sql.types import INTEGERS, is_moment
from foresum.model.table import Column
from foresum.sql.syntax.mistake import Mistake

SMALL_BYTES = 2 << 20
_HASHED_AS_THEY_ARE = (INTEGERS - {"HUGEINT", "UHUGEINT"}) | {"BOOLEAN", "VARCHAR", "BLOB"}


def cut(
    tree: Tree, time_zone: str = "UTC", small_bytes: int = SMALL_BYTES, is_unloaded: bool = False
) -> FragmentGraph:
    """A relation that is sure to be within `small_bytes` is broadcast or gathered, not hashed."""
    tree = through(
        tree,
        with_strict_keys,
        with_exclusions_shared,
        with_only_asked_keys,
        with_extremes_spelled,
        everywhere(partial(with_cells_grouped, fresh=tree.fresh)),
        partial(break_ties, is_unloaded=is_unloaded),
        with_totals_joined,
        everywhere(partial(without_sorted_frames, fresh=tree.fresh)),
        make_exact,
        trim,
        everywhere(with_few_filters),
    )
    exchanges = Exchanges(Sizes(tree, small_bytes), tree.fresh)
    placed = Placer(tree, exchanges).place(tree.root)
    if placed.branches[1:]:  # a UNION ALL that no sort follows, though one fragment must end it
        placed = exchanges.hashed(placed, placed.branches[0].columns)
    answer, writer = placed.rel, _Writer(tree, exchanges.made)
    pairs = zip(answer.columns, tree.columns, strict=True)
    items = {tree.fresh(column.type): _exactly(x, column.type) for x, column in pairs}
    writer.write(answer, items, Partitioning("gather"))
    return FragmentGraph(tuple(writer.fragments), tuple(tree.columns), time_zone)


class _Writer:
    def __init__(self, tree: Tree, exchanges: list[Exchange]) -> None:
        self._tree, self._exchanges, self._labels = tree, exchanges, _labels(tree)
        self._senders: dict[int, tuple[int, ...]] = {}
        self.fragments: list[Fragment] = []

    def write(self, rows: Rel, items: dict[Expr, Expr], output: Partitioning) -> int:
        """Add a fragment that gives these values of the rows, and any it needs. Gives its id."""
        rel, passing = Project([rows], items), row_by_row(rows)
        received = {each.relation: each for each in rel.walk() if isinstance(each, Received)}
        free, reads = splittable(rel), table_reads(self._tree, rel)

        def printed(whole: Rel) -> str:
            merged = through(self._tree.under(whole), everywhere(with_filters_merged)).root
            return to_sql(merged, lambda table: reads[table].relation)

        def thinning(each: Received) -> Thinning | None:
            senders = self._exchanges[each.exchange].branches
            if not (found := thinned(rel, each, senders, self._tree.fresh)):
                return None
            try:
                share = Project([found.share], _carried(found.share))
            except Mistake:  # it has a value that cannot pass between tasks
                return None
            then = printed(found.then) if found.then else None
            return Thinning(printed(share), _described(share), found.is_alone, then)

        inputs = tuple(
            Input(name, self._sent(each.exchange), each.is_whole, name in free, thinning(each))
            for name, each in received.items()
        )
        large = [read for read in reads.values() if self._tree.tables[read.table].is_large]
        whole = (self._exchanges[each.exchange] for each in received.values() if each.is_whole)

        if large and output.kind == "hash":
            keys = (Expr(key, "", name="column") for key in output.keys)
            origins = tuple(origin_of(rows, key, large[0].table) for key in keys)
            output = replace(output, origins=origins)

        fragment = Fragment(
            id=len(self.fragments),
            sql=printed(rel),
            passing_sql=printed(rel.over(passing)) if passing and output.kind == "hash" else None,
            columns=_described(rel),
            output=output,
            scan=large[0] if large else None,
            lookups=tuple(read for read in reads.values() if read not in large),
            inputs=inputs,
            last_resort=next((each.last_resort for each in whole if each.last_resort), None),
            adds_no_rows=not any(map(_may_add_rows, rel.walk())),
        )
        self._check(fragment, len(large))
        self.fragments.append(fragment)
        return fragment.id

    def _check(self, fragment: Fragment, scans: int) -> None:
        """Rows that must meet are in one task only if all its inputs were cut by like keys."""
        require(scans + fragment.is_partitioned <= 1, "a fragment's rows are shared in two ways")
        ways = set()
        for number in (n for each in fragment.inputs if not each.is_whole for n in each.fragments):
            sender = self.fragments[number]
            types = {column.name: column.type for column in sender.columns}
            ways.add((sender.output.kind, *(types[key] for key in sender.output.keys)))
        require(len(ways) <= 1, "a fragment's inputs are hashed by unlike keys")

    def _sent(self, number: int) -> tuple[int, ...]:
        """The fragments that send to an exchange."""
        if number not in self._senders:
            exchange, fresh = self._exchanges[number], self._tree.fresh
            items = _carried(exchange.branches[0])
            values = [_hashable(x) for x in exchange.keys]
            keys = [x if x.is_column else fresh(x.type) for x in values]
            items |= {key: _exactly(x, x.type) for key, x in zip(keys, values, strict=True)}
            items = items or {fresh("BOOLEAN"): constant("true", "BOOLEAN")}
            names = tuple(key.sql for key in keys)
            output = Partitioning(
                exchange.kind,
                names,
                exchange.spreads_nulls,
                self._key_filter(names, exchange.filtered_by),
                tuple(_label(x, self._labels) or "a computed value" for x in exchange.keys),
            )
            senders = (self.write(each, items, output) for each in exchange.branches)
            self._senders[number] = tuple(senders)
        return self._senders[number]

    def _key_filter(self, keys: tuple[str, ...], by: int | None) -> KeyFilter | None:
        if by is None:
            return None
        senders = self._sent(by)
        return KeyFilter(keys, senders, self.fragments[senders[0]].output.keys)


def _carried(rel: Rel) -> dict[Expr, Expr]:
    """Its columns, in the types in which they pass between tasks."""
    return {
        Expr(c.form, carrier(c.type), name="column"): _exactly(c, carrier(c.type))
        for c in rel.columns
    }


def _described(rel: Rel) -> tuple[Column, ...]:
    return tuple(Column(column.sql, column.type) for column in rel.columns)


def _may_add_rows(rel: Rel) -> bool:
    if isinstance(rel, Aggregate):
        return bool(rel.sets)
    return not isinstance(rel, Received | Scan | Project | Filter | Window | Limit | Sort)


def _exactly(x: Expr, type: str) -> Expr:
    """A cast that is printed even if it should do nothing, so that a column has its stated type."""
    return Expr(f"CAST({{}} AS {escaped(type)})", type, (x,), "cast")


def _hashable(x: Expr) -> Expr:
    """A key whose equal values have equal bytes, which two zeros or two intervals may not."""
    if x.type in _HASHED_AS_THEY_ARE or is_moment(x.type):
        return x
    return only_if(not_null(x), function("hash", "UBIGINT", x))


def _labels(tree: Tree) -> dict[Expr, str]:
    """By column, the tables' columns that it is made of."""
    labels: dict[Expr, str] = {}
    for root in (*tree.ctes.values(), tree.root):
        for rel in reversed(list(root.walk())):
            match rel:
                case Scan():
                    labels |= {c: f"{rel.table}.{name}" for c, name in rel.names.items()}
                case Project(items=items) | Shared(names=items):
                    labels |= {column: _label(x, labels) for column, x in items.items()}
                case SetOperation():
                    pairs = zip(rel.outputs, rel.arms[0], strict=True)
                    labels |= {column: _label(x, labels) for column, x in pairs}
    return labels


def _label(x: Expr, labels: dict[Expr, str]) -> str:
    return next(filter(None, map(labels.get, columns_in([x]))), "")
