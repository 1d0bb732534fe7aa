"""Whether a row of a SELECT leaves together with a doubtful row that it was made from.

If it does, its bounds hold for as long as it is there. But it may outlast that row: an outer join
pads it with nulls, or another row takes the place, and the result does not show which one it is.
"""

from foresum.sql.syntax.drafting import conditions, leaves
from foresum.sql.syntax.parse import Node

Name = tuple[str, str]
"""A column's relation, if that is given, and its name, in lower case. A star's is `*`."""


class Ties:
    """What ties the rows of a SELECT to those of its sources."""

    def __init__(self, select: Node, *, is_of_stage: bool) -> None:
        """One that reads a stage itself only gives the columns their names and their own types."""
        self._padded: set[str] = set()
        self._using: dict[str, set[Name]] = {}
        self._equal: list[set[Name]] = []
        self._conditions = conditions(select["where_clause"])
        self._read(select["from_table"])
        for each in self._conditions:
            if each["type"] == "COMPARE_EQUAL":
                self._equal.append(self._names(each["left"]) | self._names(each["right"]))
        items = (
            item["child"] if is_of_stage and item["class"] == "CAST" else item
            for item in select["select_list"]
        )
        self._shown = {name for item in items for name in self._names(item)}
        for names in self._equal * len(self._equal):
            if any(map(self._shows, names)):
                self._shown |= names

    def leaves_with(self, alias: str, keys: list[str]) -> bool:
        """With a row of that source, which has these columns to be known by."""
        return alias not in self._padded and all(self._shows((alias, key)) for key in keys)

    def _shows(self, name: Name) -> bool:
        alias, column = name
        return not self._shown.isdisjoint([name, ("", column), (alias, "*"), ("", "*")])

    def _read(self, source: Node) -> None:
        if source["type"] != "JOIN":
            return
        kind, left, right = source["join_type"], _aliases(source["left"]), _aliases(source["right"])
        self._padded |= {"INNER": set(), "LEFT": right, "RIGHT": left}.get(kind, left | right)
        for column in map(str.lower, source["using_columns"]):
            names = {(alias, column) for alias in left | right}
            self._using.setdefault(column, set()).update(names)
            self._equal += [names] * (kind == "INNER")
        self._conditions += conditions(source["condition"]) * (kind == "INNER")
        self._read(source["left"])
        self._read(source["right"])

    def _names(self, x: Node) -> set[Name]:
        """The columns that it is, with nothing done to them."""
        if x["class"] == "STAR":
            return {(x["relation_name"].lower(), "*")}
        match [name.lower() for name in x.get("column_names", ())]:
            case [column]:
                return self._using.get(column, {("", column)})
            case [alias, column]:
                return {(alias, column)}
        return set()


def _aliases(source: Node) -> set[str]:
    return {(leaf["alias"] or leaf.get("table_name", "")).lower() for leaf in leaves(source)} - {""}
