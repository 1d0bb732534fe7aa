"""Refuses a view whose rows depend on a column that is hidden from its reader.

A hidden column is left out of the schema that a query is compiled against. In a view whose maker
could read it, that could change the meaning: a name would bind to another table, or a NATURAL JOIN
match on less. So a view may do one thing with such a column, which is to pass it on in a plain `*`.
The same holds for a column that was hidden from its maker, and which its reader has.

The syntax decides, and errs towards refusing. What a relation *lacks* is the hidden columns that
it would have had, in lower case.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from itertools import pairwise

from foresum.engine import Engine
from foresum.model.errors import QueryError
from foresum.sql.syntax.mistake import Mistake, pointing_into
from foresum.sql.syntax.parse import Node, children, is_table, parse, place, table_key, walk
from foresum.sql.syntax.reads import is_all
from foresum.sql.syntax.views import spell_out, stored_tables

HIDDEN_IN_VIEW = "A view in this query reads a column that you have not been granted."
MADE_WITH_FEWER = (
    "A view in this query was made without some columns of its tables, and could mean something "
    "else with them. Make it again."
)
Lacks = frozenset[str]
Scope = list[tuple[str, Lacks]]
"""The relations that a name may belong to, by their aliases."""
NONE = Lacks()
CLASH = "\0"
"""Among what a subquery lacks, if another of its columns may have taken a hidden one's name."""
UNNAMED = "unnamed_subquery"
"""DuckDB's alias for one that has none. Any after the first have a number too."""
STAR_LISTS = "exclude_list", "qualified_exclude_list", "rename_list", "replace_list"


class _Depends(Exception):
    pass


def spell_out_granted(
    engine: Engine,
    sql: str,
    views: Mapping[str, str],
    hidden: Mapping[str, Collection[str]],
    own: Collection[str],
    unseen: Mapping[str, Mapping[str, Collection[str]]] = {},
) -> str:
    """As `spell_out`. `hidden` is by table, and `own` are the views that the reader made
    while the same columns were hidden from them. `unseen` has, for others, what was hidden from
    their makers.
    """
    texts = {table_key(name): text for name, text in views.items()}
    if hidden:
        known = _Views(engine, texts, set(map(table_key, own)), _lacking(hidden))
        with pointing_into(sql):
            for table in stored_tables(parse(engine, sql), frozenset()):
                try:
                    known.lacked_by(table_key(table["table_name"]), True)
                except _Depends:
                    raise Mistake(HIDDEN_IN_VIEW, place(table)) from None
    for view, columns in unseen.items():
        try:
            _Views(engine, texts, set(), _lacking(columns)).lacked_by(table_key(view), False)
        except _Depends:
            raise QueryError(MADE_WITH_FEWER) from None
    return spell_out(engine, sql, views)


def _lacking(columns: Mapping[str, Collection[str]]) -> dict[str, Lacks]:
    return {table_key(table): _lower(names) for table, names in columns.items()}


@dataclass
class _Views:
    engine: Engine
    texts: dict[str, str]
    own: set[str]
    tables: dict[str, Lacks]
    known: dict[tuple[str, bool], Lacks] = field(default_factory=dict)

    def lacked_by(self, name: str, is_own: bool) -> Lacks:
        """Beneath another's view, the reader's own must mean what it did to that one's maker."""
        if name not in self.texts:
            return self.tables.get(name, NONE)
        if (key := (name, is_own and name in self.own)) not in self.known:
            self.known[key] = NONE  # a circle is refused as it is spelled out
            query = parse(self.engine, self.texts[name])
            self.known[key] = _Text(self, key[1]).query(query, [], is_view=True)
        return self.known[key]


@dataclass
class _Text:
    views: _Views
    is_own: bool
    """Then a `*` means what it would in the reader's own query."""
    ctes: dict[str, Lacks] = field(default_factory=dict)

    def query(self, node: Node, outer: Scope, is_view: bool = False) -> Lacks:
        """A view's own columns are known to have different names."""
        text = _Text(self.views, self.is_own, dict(self.ctes))
        for entry in node["cte_map"]["map"]:
            lacks = text.ctes[table_key(entry["key"])] = text.query(
                entry["value"]["query_node"], outer
            )
            self._whole(lacks if entry["value"]["aliases"] else NONE)
        rest = {key: value for key, value in node.items() if key not in ("cte_map", "from_table")}
        if node["type"] != "SELECT_NODE":
            text._within(rest, outer)
            return NONE
        own = text._source(node["from_table"], outer)
        stars = [item for item in node["select_list"] if _is_plain_star(item)]
        rest["select_list"] = [item for item in node["select_list"] if not _is_plain_star(item)]
        lacks = NONE.union(*(_lacked(own, star["relation_name"]) for star in stars))
        for star in stars:
            _require_granted(_words({key: star[key] for key in STAR_LISTS}), own)
            rest["select_list"] += (item["value"] for item in star["replace_list"])
        self._whole(lacks if _goes_by_all_columns(node) else NONE)
        text._within(rest, outer + own)
        if is_view:
            self._whole(lacks & {CLASH})
            return lacks
        is_mixed = len(stars) > 1 or (len(own) > 1 and not all(s["relation_name"] for s in stars))
        items = (item for item in node["select_list"] if item["class"] != "STAR")
        names = _lower(item["alias"] or item.get("column_names", [""])[-1] for item in items)
        return lacks | {CLASH} if lacks and (is_mixed or lacks & names) else lacks

    def _source(self, node: Node, outer: Scope) -> Scope:
        if node["type"] == "JOIN":
            scope = self._source(node["left"], outer)
            scope += self._source(node["right"], outer + scope)
            _require_granted(node["using_columns"], scope)
            self._whole(_lacked(scope) if node["ref_type"] == "NATURAL" else NONE)
            self._within(
                {k: v for k, v in node.items() if k not in ("left", "right")}, outer + scope
            )
            scope += [(node["alias"].lower(), _lacked(scope))] if node["alias"] else []
            return scope
        lacks, name = NONE, table_key(node.get("table_name", ""))
        if is_table(node):
            is_cte = name in self.ctes
            lacks = self.ctes[name] if is_cte else self.views.lacked_by(name, self.is_own)
        elif node["type"] == "SUBQUERY":
            lacks, name = self.query(node["subquery"]["node"], outer), UNNAMED
        elif node["type"] == "PIVOT":
            scope = self._source(node["source"], outer)
            _require_granted(_words({k: v for k, v in node.items() if k != "source"}), scope)
            self._whole(NONE if node["groups"] else _lacked(scope))
            self._within({k: v for k, v in node.items() if k != "source"}, outer + scope)
        else:
            self._within(node, outer)
        self._whole(lacks if node.get("column_name_alias") else NONE)
        return [((node["alias"] or name).lower(), lacks)]

    def _within(self, parent: Node, scope: Scope) -> None:
        """Its expressions, and any queries whose columns it takes by their places."""
        for node in children(parent):
            if "cte_map" in node:
                self._whole(self.query(node, scope))
                continue
            if node.get("subquery_type") == "EXISTS":
                self.query(node["subquery"]["node"], scope)
                continue
            if node.get("class") in ("STAR", "POSITIONAL_REFERENCE") and not is_all(node):
                self._whole(_lacked(scope, node.get("relation_name", "")))
            elif node.get("class") == "COLUMN_REF":
                self._name(node["column_names"], scope)
            elif node.get("class") in ("FUNCTION", "WINDOW"):  # as in `email.upper()`
                self._name(node["qualified_name"]["path"][:-1], scope)
            self._within(node, scope)

    def _name(self, path: list[str], scope: Scope) -> None:
        _require_granted(path[:1], scope)
        if len(path) == 1:  # it may be a relation's whole row
            self._whole(_lacked(scope, path[0]))
        elif any(column.lower() in _lacked(scope, alias) for alias, column in pairwise(path)):
            raise _Depends

    def _whole(self, lacks: Lacks) -> None:
        """All of a relation's columns are used, or they are told apart by their places."""
        if lacks and not self.is_own:
            raise _Depends


def _lacked(scope: Scope, alias: str = "") -> Lacks:
    names = alias.lower(), UNNAMED if alias.lower().startswith(UNNAMED) else None
    return NONE.union(*(lacks for name, lacks in scope if not alias or name in names))


def _require_granted(names: Iterable[str], scope: Scope) -> None:
    if _lower(names) & _lacked(scope):
        raise _Depends


def _lower(names: Iterable[str]) -> Lacks:
    return frozenset(map(str.lower, names))


def _words(node: Node) -> list[str]:
    """The names in it that are not expressions."""
    values = (value for each in walk(node) if "class" not in each for value in each.values())
    items = (item for value in values for item in (value if isinstance(value, list) else [value]))
    return [item for item in items if isinstance(item, str)]


def _is_plain_star(item: Node) -> bool:
    return item["class"] == "STAR" and not (item["columns"] or item["expr"])


def _goes_by_all_columns(select: Node) -> bool:
    """Whether it compares whole rows, or names an output by its place."""
    keys = list(select["group_expressions"])
    for modifier in select["modifiers"]:
        if modifier["type"] == "DISTINCT_MODIFIER" and not modifier["distinct_on_targets"]:
            return True
        keys += modifier.get("distinct_on_targets", ())
        keys += (order["expression"] for order in modifier.get("orders", ()))
    by_place = any(key["class"] == "CONSTANT" or is_all(key) for key in keys)
    return by_place or select["aggregate_handling"] == "FORCE_AGGREGATES"
