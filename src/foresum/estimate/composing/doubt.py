"""Whether a row of a SELECT leaves together with a doubtful row that it was made from.

If it does, its bounds hold for as long as it is there. But it may outlast that row: an outer join
pads it with nulls, or another row takes the place, and the result does not show which one it is.
"""

from foresum.sql.syntax.drafting import conditions, leaves
from foresum.sql.syntax.parse import Node


class Ties:
    """What ties the rows of a SELECT to those of its sources."""

    def __init__(self, select: Node, *, is_of_stage: bool) -> None:
        """One that reads a stage itself only gives the columns their names and their own types."""
        self._padded: set[str] = set()
        self._conditions = conditions(select["where_clause"])
        self._read(select["from_table"])
        equal = [
            _names(each["left"]) | _names(each["right"])
            for each in self._conditions
            if each["type"] == "COMPARE_EQUAL"
        ]
        items = (
            item["child"] if is_of_stage and item["class"] == "CAST" else item
            for item in select["select_list"]
        )
        self._shown = {name for item in items for name in _names(item)}
        for names in equal * len(equal):
            if names & self._shown:
                self._shown |= names

    def leaves_with(self, alias: str, keys: list[str]) -> bool:
        """With a row of that source, which has these columns to be known by."""
        return alias not in self._padded and self._shown.issuperset(keys)

    def _read(self, source: Node) -> None:
        if source["type"] != "JOIN":
            return
        kind, left, right = source["join_type"], _aliases(source["left"]), _aliases(source["right"])
        self._padded |= {"INNER": set(), "LEFT": right, "RIGHT": left}.get(kind, left | right)
        self._conditions += conditions(source["condition"]) * (kind == "INNER")
        self._read(source["left"])
        self._read(source["right"])


def _names(x: Node) -> set[str]:
    """The column that it is, if nothing is done to that."""
    return set(x.get("column_names", ()))


def _aliases(source: Node) -> set[str]:
    return {leaf["alias"] for leaf in leaves(source)}
