"""Whether an operator's rows for a key follow from that key's rows alone, and how many they are."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from math import inf, prod
from typing import NamedTuple

from foresum.compiler.expressions import Expr, cast, function
from foresum.compiler.printer import tree_sql
from foresum.compiler.slicing.amounts import (
    Amount,
    amount_of,
    amount_of_call,
    branches,
    either,
    is_null,
)
from foresum.compiler.tree import (
    EQUALITIES,
    NULL_SAFE,
    Aggregate,
    Filter,
    Join,
    Project,
    Rel,
    Scan,
    SetOperation,
    Shared,
    Sort,
    Tree,
    Window,
    adding,
)
from foresum.model.sql.types import INTEGERS

_WITHIN_A_DAY = ("'day'", "'hour'", "'minute'")


class NoSlice(Exception):
    """The query has no early answer. The message says why, as a clause."""

    measures: Sequence[int] = ()
    """The places of the outputs that it would estimate, if its tables had other synopses."""


class WrongKey(NoSlice):
    """The query does not go by the columns that were tried, though it may by others."""


class Unbounded(NoSlice):
    """The facts that were given do not limit what one key can add."""


class KeyFacts(NamedTuple):
    """What is known of the light keys of one large table."""

    column: str
    rows: float = inf
    """The most that one key has."""
    amounts: Mapping[str, Amount] = {}
    has_nulls: bool = True
    """Whether any row's key may be null."""
    daily: Mapping[str, float] = {}
    """By column of times, the most rows that one key has in a day."""


Ask = Callable[[str], float]
"""Gives the one value of a query over the small tables, or infinity if that is not to be had."""


@dataclass(frozen=True)
class Local:
    """A relation each of whose rows comes from one key."""

    rel: Rel
    """It has the columns that the query gave it, and `key`."""
    key: Expr
    aliases: frozenset[Expr]
    """These columns equal the key in every row. `key` is one of them."""
    rows: float
    """The most that one key has."""
    amounts: Mapping[Expr, Amount]
    grain: frozenset[Expr] | None = None
    """No two rows of one key agree in all these columns."""
    masked: frozenset[Expr] = frozenset()
    """These columns are the key or else null, as that of an outer join's padded side is."""
    numbers: Mapping[Expr, frozenset[Expr]] = field(default_factory=dict)
    """Each of these columns numbers the rows of a key that agree in some other columns."""
    daily: Mapping[Expr, float] = field(default_factory=dict)
    """By column of times or dates, the most rows that one key has in a day, or with a null."""

    def is_key(self, x: Expr) -> bool:
        is_widened = x.form.startswith("CAST({}") and {x.type, x.args[0].type} <= INTEGERS
        return x in self.aliases or (is_widened and self.is_key(x.args[0]))

    def is_key_or_null(self, x: Expr) -> bool:
        if x.name == "CASE":
            return all(is_null(each) or self.is_key_or_null(each) for each in branches(x.args))
        return x in self.masked or self.is_key(x)

    def amount(self, x: Expr) -> Amount:
        return amount_of(x, self.amounts, self.rows)

    def rows_by(self, columns: Iterable[Expr]) -> float:
        """Gives the most rows of one key that agree in these columns."""
        known = set(columns)
        if self.grain is not None and self.grain <= known:
            return 1.0
        return min([self.rows, *map(self.rows_a_day, known)])

    def rows_a_day(self, x: Expr) -> float:
        is_day = x.name == "cast" and x.type == "DATE"
        if is_day or (x.name == "date_trunc" and x.args[0].sql in _WITHIN_A_DAY):
            return self.rows_a_day(x.args[-1])
        return self.daily.get(x, inf)


class Localizer:
    def __init__(self, tree: Tree, facts: Mapping[str, KeyFacts], ask: Ask | None = None) -> None:
        """`facts` has each large table, with the column that is tried as its key."""
        self._tree, self._facts, self._ask = tree, facts, ask
        self.ctes: dict[int, Local] = {}

    def is_large(self, rel: Rel) -> bool:
        return any(
            self.is_large(self._tree.ctes[each.cte])
            if isinstance(each, Shared)
            else isinstance(each, Scan) and each.table in self._facts
            for each in rel.walk()
        )

    def of(self, rel: Rel) -> Local:
        """Raises `NoSlice` unless the relation is local."""
        match rel:
            case Scan() if rel.table in self._facts:
                return self._scan(rel)
            case Shared():
                if rel.cte not in self.ctes:
                    self.ctes[rel.cte] = self.of(self._tree.ctes[rel.cte])
                local = self.projected(self.ctes[rel.cte], rel.names)
                names = rel.names | {local.key: self.ctes[rel.cte].key}
                return replace(local, rel=replace(rel, names=names))
            case Project():
                return self.projected(self.of(rel.inputs[0]), rel.items)
            case Filter():
                return _filter(rel, self.of(rel.inputs[0]))
            case Sort():
                below = self.of(rel.inputs[0])
                return replace(below, rel=rel.over(below.rel))
            case Window():
                return _window(rel, self.of(rel.inputs[0]))
            case Aggregate(sets=None):
                return _aggregate(rel, self.of(rel.inputs[0]))
            case Join():
                return self._join(rel)
            case SetOperation():
                return self._set_operation(rel, [self.of(each) for each in rel.inputs])
        raise NoSlice("a step of the query needs the rows of all keys together")

    def projected(self, below: Local, items: dict[Expr, Expr]) -> Local:
        key = self._tree.fresh(below.key.type)
        items, names = items | {key: below.key}, {x: column for column, x in items.items()}
        aliases = frozenset(column for column, x in items.items() if below.is_key(x))
        amounts = {column: below.amount(x) for column, x in items.items()}
        grain = None
        if below.grain is not None and below.grain <= names.keys():
            grain = frozenset(names[x] for x in below.grain)
        numbers = {
            names[number]: frozenset(names[x] for x in within)
            for number, within in below.numbers.items()
            if names.keys() >= {number, *within}
        }
        masked = frozenset(column for column, x in items.items() if below.is_key_or_null(x))
        daily = {column: n for column, x in items.items() if (n := below.rows_a_day(x)) < inf}
        rel = Project([below.rel], items)
        return Local(rel, key, aliases, below.rows, amounts, grain, masked, numbers, daily)

    def _scan(self, scan: Scan) -> Local:
        facts = self._facts[scan.table]
        keys = [column for column, name in scan.names.items() if name == facts.column]
        if not keys:
            raise WrongKey(f"the query does not go by {scan.table}.{facts.column}")
        amounts = {c: facts.amounts.get(name, Amount()) for c, name in scan.names.items()}
        daily = {c: facts.daily[name] for c, name in scan.names.items() if name in facts.daily}
        return Local(scan, keys[0], frozenset(keys), facts.rows, amounts, daily=daily)

    def _join(self, join: Join) -> Local:
        if not all(map(self.is_large, join.inputs)):
            return self._lookup(join)
        left, right = map(self.of, join.inputs)
        equal = [pair for pair in join.pairs if pair.operator in EQUALITIES]
        # The mark of an IN is null wherever the other side has a null, of whichever key.
        has_nulls = any(each.has_nulls for each in self._facts.values())
        is_plain = all(left.is_key(a) and right.is_key(b) for a, _, b in join.pairs)
        ways = (NULL_SAFE,) if join.mark and (has_nulls or not is_plain) else EQUALITIES
        tests = {"=": Local.is_key_or_null, NULL_SAFE: Local.is_key}
        on = [
            a for a, way, b in equal if way in ways and tests[way](left, a) and tests[way](right, b)
        ]
        if not on:
            raise WrongKey("its joins do not all go by one id")
        matches = 1.0 if _matches_once(join) else right.rows_by(pair.right for pair in equal)
        copies = left.rows_by(pair.left for pair in equal)
        amounts = {c: x.repeated(matches) for c, x in left.amounts.items()}
        amounts |= {c: x.repeated(copies) for c, x in right.amounts.items()}
        rel: Rel = join.over(left.rel, right.rel)
        masked = left.aliases | left.masked | right.aliases | right.masked
        if join.kind in ("RIGHT", "FULL"):
            kind = on[0].type
            key, both = self._tree.fresh(kind), function("COALESCE", kind, left.key, right.key)
            pairs = (function("COALESCE", kind, a, b) for a in left.aliases for b in right.aliases)
            aliases = frozenset([key, *pairs, *(right.aliases if join.kind == "RIGHT" else ())])
            rows = left.rows * matches + right.rows
            is_plain = (
                all(left.is_key(a) and right.is_key(b) for a, _, b in equal) and not join.rest
            )
            if is_plain and len(join.pairs) == left.rows == right.rows == 1:
                rows = 1.0
            return Local(adding(rel, {key: both}), key, aliases, rows, amounts, None, masked)
        grain = left.grain
        if matches > 1:
            grain = None if grain is None or right.grain is None else grain | right.grain
        aliases = left.aliases | right.aliases if join.kind == "INNER" else left.aliases
        rows = min(left.rows * matches, right.rows * copies if join.kind == "INNER" else inf)
        daily = {column: n * matches for column, n in left.daily.items()}
        daily |= {column: n * copies for column, n in right.daily.items() if join.kind == "INNER"}
        return Local(rel, left.key, aliases, rows, amounts, grain, masked, daily=daily)

    def _lookup(self, join: Join) -> Local:
        """Every slice has the whole of the small side, whose own rows must not be kept."""
        side = int(not self.is_large(join.inputs[0]))
        allowed = join.kind in ("INNER", "RIGHT") and not join.is_asof
        if not (allowed if side else join.kind not in ("RIGHT", "FULL")):
            raise NoSlice("a join keeps the rows of a small table")
        large, inputs = self.of(join.inputs[side]), list(join.inputs)
        inputs[side] = large.rel
        if _matches_once(join) or (matches := self._most_matches(join, 1 - side)) <= 1:
            return replace(large, rel=join.over(*inputs))
        amounts = {column: x.repeated(matches) for column, x in large.amounts.items()}
        return Local(join.over(*inputs), large.key, large.aliases, large.rows * matches, amounts)

    def _most_matches(self, join: Join, side: int) -> float:
        """Gives the most rows of a join's small side that agree in all its equalities."""
        tree, pairs = self._tree, (pair for pair in join.pairs if pair.operator in EQUALITIES)
        if not self._ask:
            return inf
        items = {tree.fresh(x.type): x for x in (b if side else a for a, _, b in pairs)}
        ctes = {number: rel for number, rel in tree.ctes.items() if not self.is_large(rel)}
        rows = tree_sql(replace(tree, root=Project([join.inputs[side]], items), ctes=ctes))
        return self._ask(f"SELECT max(n) FROM (SELECT *, count(*) AS n FROM ({rows}) GROUP BY ALL)")

    def _set_operation(self, rel: SetOperation, inputs: list[Local]) -> Local:
        places = dict(zip(rel.outputs, zip(*rel.arms, strict=True), strict=True))
        keys = [c for c, xs in places.items() if all(map(Local.is_key, inputs, xs))]
        amounts = {c: either(map(Local.amount, inputs, xs)) for c, xs in places.items()}
        rel = rel.over(*(each.rel for each in inputs))
        if rel.operator == "UNION ALL":
            kinds = {each.key.type for each in inputs}
            key = self._tree.fresh(kinds.pop() if len(kinds) == 1 else "HUGEINT")
            arms = [[*arm, cast(x.key, key.type)] for arm, x in zip(rel.arms, inputs, strict=True)]
            rel, rows = (
                replace(rel, outputs=[*rel.outputs, key], arms=arms),
                sum(x.rows for x in inputs),
            )
            return Local(rel, key, frozenset([key, *keys]), rows, amounts)
        if not keys:
            raise WrongKey(f"an {rel.operator} does not compare the id that the rest goes by")
        grain = None if rel.operator.endswith("ALL") else frozenset(rel.outputs) - {*keys}
        rows = 1.0 if grain == frozenset() else inputs[0].rows
        return Local(rel, keys[0], frozenset(keys), rows, amounts, grain)


def _matches_once(join: Join) -> bool:
    return join.is_asof or join.kind in ("SEMI", "ANTI", "MARK", "SINGLE")


def _filter(rel: Filter, below: Local) -> Local:
    """A condition on a row's number leaves few rows of each key, as a deduplication does."""
    rows, grain = below.rows, below.grain
    for x in rel.conditions:
        if (
            x.name in ("=", "<=", "<")
            and x.args[0] in below.numbers
            and x.args[1].name == "constant"
        ):
            within = below.numbers[x.args[0]]
            kept = 1.0 if x.name == "=" else max(below.amount(x.args[1]).high, 1.0)
            rows, grain = rows if within else min(rows, kept), within if kept == 1 else grain
    return replace(below, rel=rel.over(below.rel), rows=rows, grain=grain)


def _window(window: Window, below: Local) -> Local:
    if not any(map(below.is_key, window.partition)):
        raise WrongKey("a window is not partitioned by an id that the whole query goes by")
    own = {c: amount_of_call(call, below.amounts, below.rows) for c, call in window.calls.items()}
    within = frozenset(x for x in window.partition if not below.is_key(x))
    numbers = {c: within for c, call in window.calls.items() if call.name == "row_number"}
    amounts = {**below.amounts, **own}
    return replace(below, rel=window.over(below.rel), amounts=amounts, numbers=numbers)


def _most_values(column: Expr, amount: Amount) -> float:
    """Counts null as one."""
    return max(amount.high - amount.low + 2, 1) if column.type in (*INTEGERS, "BOOLEAN") else inf


def _aggregate(rel: Aggregate, below: Local) -> Local:
    if not (keys := list(filter(below.is_key, rel.keys))):
        raise WrongKey("an inner aggregation is not by an id that the whole query goes by")
    amounts = {c: amount_of_call(call, below.amounts, below.rows) for c, call in rel.calls.items()}
    amounts |= {column: below.amount(column) for column in rel.keys}
    grain = frozenset(rel.keys) - {*keys}
    rows = min(below.rows, prod(_most_values(column, amounts[column]) for column in grain))
    return Local(rel.over(below.rel), keys[0], frozenset(keys), rows, amounts, grain)
