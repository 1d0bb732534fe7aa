"""Cut expressions at the aggregation: keys become `k0`, `k1`, ... and aggregates `a0`, `a1`, ..."""

from copy import copy

from foresum.compiler.leaf.reduce import Primitive, reduce
from foresum.model.plan import Listing
from foresum.model.sql.macros import ROUNDED_SUM
from foresum.sql.expressions.expression import NULL, Expr, cast, operator


class Cut:
    """One aggregation. It gains aggregates as it meets them."""

    def __init__(self, groups: list[Expr], sets: list[list[int]]) -> None:
        """Each of `sets` lists places in `groups`."""
        self.listing: Listing | None = None
        """Set if each row is a group of its own."""
        self.keys = {key: i for i, key in enumerate(dict.fromkeys(groups))}
        self.sets = tuple(tuple(sorted({self.keys[groups[i]] for i in each})) for each in sets)
        self.primitives: dict[Primitive, int] = {}

    @property
    def is_plain(self) -> bool:
        """Whether it has one grouping set, of all the keys."""
        return len(self.sets) == 1

    @property
    def names(self) -> list[str]:
        """Of the columns that tell its groups apart."""
        return [f"k{i}" for i in range(len(self.keys))] + ["_set"] * (not self.is_plain)

    def copy(self) -> "Cut":
        other = copy(self)
        other.keys, other.primitives = dict(self.keys), dict(self.primitives)
        return other

    def key(self, value: Expr) -> Expr:
        return Expr("name", f"k{self.keys[value]}")

    def above(self, value: Expr) -> Expr:
        """`value`, with each aggregate in terms of the plan's."""
        if value.kind == "aggregate":
            return reduce(value, self._use)
        if (value.kind, value.text) == ("call", ROUNDED_SUM) and len(value.args) == 3:
            plain, term = value.args[0], int(value.args[2].number or 0)
            if (plain.kind, plain.text) == ("aggregate", "sum"):
                return reduce(plain, lambda each: self._use(each._replace(term=term)))
        return value.map(self.above)

    def below(self, value: Expr) -> Expr:
        """`value`, which names no aggregate, over the rows."""
        for key, number in self.keys.items():
            value = value.replace(Expr("name", f"k{number}"), key)
        return value

    def adopt(self, value: Expr) -> Expr:
        """`value`, with each column of a lookup made a key. The other keys must determine it."""
        if value.kind == "field" and value.args[0].kind == "name" and value.args[0].text[0] == "l":
            return Expr("name", f"k{self.keys.setdefault(value, len(self.keys))}")
        return value.map(self.adopt)

    def _use(self, primitive: Primitive) -> Expr:
        return Expr("name", f"a{self.primitives.setdefault(primitive, len(self.primitives))}")

    def grouping(self, values: list[Expr]) -> Expr:
        """`GROUPING()` of some keys."""
        masks, keys = [], [self.keys[value] for value in values]
        for present in self.sets:
            bits = "".join("0" if key in present else "1" for key in keys)
            masks.append(Expr("literal", str(int(bits or "0", 2))))
        if len(masks) == 1:
            return cast(masks[0], "BIGINT")
        branches: list[Expr] = []
        for number, mask in enumerate(masks):
            branches += [operator("=", Expr("name", "_set"), Expr("literal", str(number))), mask]
        return cast(operator("CASE", *branches, NULL), "BIGINT")


def aggregate_number(value: Expr) -> int | None:
    is_aggregate = value.kind == "name" and value.text[0] == "a"
    return int(value.text[1:]) if is_aggregate else None
