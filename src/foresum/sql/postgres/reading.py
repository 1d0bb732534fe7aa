"""What a rule may ask about the query that it is rewriting, and how it writes its replacement."""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from contextlib import suppress
from functools import cached_property
from itertools import takewhile
from typing import Any

import pyarrow as pa

from foresum.engine import Engine, literal
from foresum.model.errors import QueryError
from foresum.model.sql.parameters import Parameter, Typed, as_inferred
from foresum.sql.postgres.binding import is_constant, operand_types
from foresum.sql.postgres.origins import Origins, Stored
from foresum.sql.syntax.parse import Node, children, name_items, parse, unnested, walk

Rule = Callable[["Reading", Node], Node | None]
"""Gives a node's replacement, or None to leave it. It raises `Mistake` to refuse it, and changes
no node."""
FLOATS = "DOUBLE", "FLOAT"
COMPARISONS = "COMPARISON", "BETWEEN", "COMPARE_IN", "COMPARE_NOT_IN"
_UNBOUND = "Over Postgres, a query whose types cannot be found beforehand is not supported."
LITERALS = "CONSTANT", "PARAMETER"
_UNPLANNED = "LAMBDA", "SHOW_REF", "typeof"
_SLOT, _TEXT = re.compile(r"_(\d+)"), re.compile("'[^']*'")
_OF_NUMBERS = *"+-*/", "sum", "avg", "min", "max", "abs", "nullif", "CASE", "OPERATOR_COALESCE"
MOST_REPEATED = 150
TURNS = 12


def form_of(node: Node) -> str:
    """A function's name in lower case, an operator's type, or another expression's class."""
    if "function_name" in node:
        return str(node["function_name"].lower())
    return str(node["type"] if node.get("class") == "OPERATOR" else node.get("class", ""))


def operands(node: Node) -> list[Node]:
    """Of a CASE, its results. Of a call, its arguments and then what it is ordered by."""
    if "function_name" in node:
        parts = [*node["arguments"], *node.get("order_bys", {}).get("orders", ())]
        return [part["expression"] for part in parts]
    if node["class"] == "CASE":
        return [*(check["then_expr"] for check in node["case_checks"]), node["else_expr"]]
    keys = "child", "left", "right", "input", "lower", "upper"
    return [*(node[key] for key in keys if node.get(key)), *node.get("children", ())]


def with_operands(node: Node, new: Mapping[int, Node]) -> Node:
    """A copy with other operands in place of some, which are given by their `id`."""

    def own_or_new(part: Node) -> Node | None:
        """What holds no new operand is shared, so that it changes as the original does."""
        return new.get(id(part)) or (None if any(id(x) in new for x in walk(part)) else part)

    copy: Node = _replaced(node, own_or_new)
    return copy


def refusing(value: str, what: str, hint: str, type: str = "VARCHAR") -> str:
    """SQL that fails on a row, as a query may not call `error`. The value keeps it from folding."""
    why = literal(f"{what} is not supported over Postgres. {hint}")
    return f"CAST(CAST({why} || left(CAST({value} AS VARCHAR), 0) AS INTEGER) AS {type})"


def _replaced(value: Any, replacement: Callable[[Node], Node | None]) -> Any:
    if isinstance(value, list):
        return [_replaced(item, replacement) for item in value]
    if not isinstance(value, dict):
        return value
    return replacement(value) or {key: _replaced(item, replacement) for key, item in value.items()}


def _is_real(value: object) -> bool:
    if isinstance(value, Typed):
        return value.type.startswith(("FLOAT", "REAL")) or _is_real(value.value)
    return isinstance(value, list) and any(map(_is_real, value))


def _height(node: Node) -> int:
    return ("class" in node) + max(map(_height, children(node)), default=0)


def _unites(query: Node) -> bool:
    """Whether its columns take their types from several arms or rows."""
    return "setop_type" in query or "values" in query.get("from_table", ())


class Reading:
    def __init__(
        self,
        engine: Engine,
        sql: str,
        params: Sequence[Parameter],
        columns: Mapping[str, Mapping[str, str]],
        given: Mapping[str, pa.Table],
        typed: Set[str],
        views: Mapping[str, str] = {},
        made: Mapping[str, Mapping[str, str]] = {},
    ) -> None:
        """`typed` has the forms whose operands' types may be asked for."""
        self._engine, self._text, self._params = engine, sql.encode(), params
        self._tables, self._typed = (columns, given), typed
        self.sql, self.query, self._views = sql, parse(engine, sql), views
        self.made = made
        """For each table that a query made over Postgres, the `Kind` of each column of numbers."""
        self.changes: dict[int, Node] = {}
        """By its `id`, the replacement of each node that has been rewritten."""
        self._read_views: dict[str, Reading] = {}
        self._hidden: dict[int, str] = {}
        """The types of the quoted texts that have been put in a lambda, which no plan shows."""
        self.is_tools = False
        """Whether a tool wrote it for the catalog, and so means it just as Postgres does."""
        self.is_view = self.is_table = False
        """Whether it is a view's query, whose readers are not yet known."""
        self.asked_for: dict[tuple[int, int], list[Node]] = {}
        """By a query and a value, the conditions of its reader. Many paths lead to one."""
        self.doubt = ""
        """Why the query must be refused, if a type was asked for and could not be had."""
        nodes = list(walk(self.query))
        self.marks = {node["identifier"] for node in nodes if node.get("class") == "PARAMETER"}
        self.origins = Origins(columns, self.above)
        self.note_new_items()

    def note_new_items(self) -> None:
        self._parents = {id(child): node for node in walk(self.query) for child in children(node)}
        self._plain: dict[int, bool] = {}
        self.origins.forget()
        vars(self).pop("columns_from", None)

    @cached_property
    def columns_from(self) -> dict[int, list[Node]]:
        """By an item's `id`, the columns that read it."""
        found = defaultdict[int, list[Node]](list)
        for node in (x for x in walk(self.query) if "column_names" in x):
            for source in self.origins.sources(node):
                found[id(source)].append(node)
        return found

    def layers(self) -> list[list[Node]]:
        """Every node, each in a later layer than all that its value comes from."""
        depths, layers = dict[int, int](), defaultdict[int, list[Node]](list)

        def depth(node: Node) -> int:
            if id(node) not in depths:
                depths[id(node)] = 0
                sources = [x for x in self.origins.sources(node) if not isinstance(x, Stored)]
                unions = [x for each in sources for x in self.above(each) if _unites(x)]
                around = set(map(id, self.above(node) if unions else ()))
                sources += {id(x): x for x in unions if id(x) not in around}.values()
                below = max(map(depth, (*children(node), *sources)), default=0)
                depths[id(node)] = below + ("class" in node or _unites(node))
                layers[depths[id(node)]].append(node)
            return depths[id(node)]

        depth(self.query)
        return [layers[each] for each in sorted(layers)]

    def change(self, changes: Mapping[int, Node]) -> None:
        """From now on, types are those of the query with these replacements too."""
        if changes:
            self.changes |= changes
            vars(self).pop("_types", None)

    def view(self, name: str) -> "Reading | None":
        if name in self._views and name not in self._read_views:
            parts = self._views[name], (), *self._tables, self._typed, self._views, self.made
            self._read_views[name] = Reading(self._engine, *parts)
        return self._read_views.get(name)

    def above(self, node: Node) -> Iterator[Node]:
        """The expressions and queries around a node, from the nearest on."""
        while id(node) in self._parents:
            if "class" in (node := self._parents[id(node)]) or "cte_map" in node:
                yield node

    def has(self, node: Node) -> bool:
        """False for a copy, and for what a rule has written."""
        return id(node) in self._parents

    def is_table_function(self, node: Node) -> bool:
        return self._parents[id(node)].get("function") is node

    def is_pivoted(self, aggregate: Node) -> bool:
        """Whether it may be a PIVOT's, which must stay a single aggregate."""
        return "pivots" in self.select_of(aggregate).get("from_table", ())

    def select_of(self, node: Node) -> Node:
        return next(each for each in self.above(node) if "cte_map" in each)

    def written(self, node: Node) -> str:
        """In lower case. An operator's text begins with its sign or its keyword."""
        start, length = node["query_location"], node["query_location_length"]
        return self._text[start : start + length].decode(errors="replace").lower() if length else ""

    def value(self, node: Node) -> Parameter:
        """Of a literal or a parameter, also if it is cast to text or an integer. Otherwise None."""
        if node["class"] == "CAST" and not node["type_expr"]["children"]:
            value, kind = self.value(node["child"]), node["type_expr"]["type_name"].upper()
            is_whole = "INT" in kind.removeprefix("INTERVAL") and re.fullmatch(r"-?\d+", str(value))
            return value if is_whole or kind in ("VARCHAR", "TEXT") else None
        if node["class"] == "PARAMETER" and node["identifier"].isdecimal():
            value = next(iter(self._params[int(node["identifier"]) - 1 :]), None)
            return value.value if isinstance(value, Typed) else value  # type: ignore[return-value]
        literal = node.get("literal", {})
        is_null = literal.get("kind", "NULL_LITERAL") == "NULL_LITERAL"
        return None if is_null else literal.get("text", "")

    def text(self, node: Node) -> str | None:
        return value if isinstance(value := self.value(node), str) else None

    def whole(self, node: Node) -> int | None:
        text = str(self.value(node))
        return int(text) if re.fullmatch(r"-?[0-9]{1,40}", text) else None

    def type_of(self, operand: Node | Stored) -> str:
        """DuckDB's, once it is rewritten. Empty for a literal, and for what is never evaluated."""
        return "LIST" if (type := self.full_type_of(operand)).endswith("[]") else type

    def full_type_of(self, operand: Node | Stored) -> str:
        """The same, but a list has its items' type, as in `FLOAT[]`."""
        if isinstance(operand, Stored):
            return self._tables[0][operand.table][operand.column]
        while self._is_link(operand):
            operand = operands(operand)[0]
        if operand.get("literal", {}).get("kind") == "BOOLEAN":
            return "BOOLEAN"
        if self._is_untyped(operand) or id(operand) not in self._asked:
            return ""
        if id(operand) not in self._types and not self._may_lack_type(operand):
            self.doubt = self.doubt or f"{_UNBOUND} Spell each copy of an expression alike."
        return self._types.get(id(operand), "")

    def types_apart(self, parts: Sequence[Node], changes: Mapping[int, Node] = {}) -> list[str]:
        """Full types from a plan of their own, with these changes too. Empty if not found."""
        asked = [(x, self.query) for x in parts if not self._is_untyped(x)]
        known, types = (self._params, *self._tables, self.changes | dict(changes)), {}
        with suppress(QueryError):
            types = operand_types(self._engine, self.query, asked, *known) if asked else {}
        return [types.get(id(x), "") for x in parts]

    def name_items(self, query: Node) -> None:
        """Each item of it that is named by its text gets that name as an alias."""
        while "setop_type" in query:
            query = query["children"][0]
        name_items(self._engine, query["select_list"])
        self.origins.forget()

    def is_quoted(self, node: Node) -> bool:
        """Whether it is a text that takes its type from its place."""
        if node.get("class") == "PARAMETER":
            return self._is_untyped(node) and self.text(node) is not None
        if node.get("literal", {}).get("kind") != "STRING":
            return False
        outer = self._parents.get(id(node), {})
        return outer.get("type") != "STRUCT_EXTRACT" or outer["children"][0] is node  # not a field

    def is_inferred(self, node: Node) -> bool:
        """Whether it is a parameter whose type was left open, and has been read off its text."""
        is_mark = node.get("class") == "PARAMETER" and node["identifier"].isdecimal()
        values = self._params[int(node["identifier"]) - 1 :][:1] if is_mark else ()
        return any(isinstance(x, Typed) and x == as_inferred(x) for x in values)

    def taken_as(self, text: Node) -> str:
        """The type that a quoted text is cast to. Empty if it stays text."""
        type = self._types.get(id(text)) or self._hidden.get(id(text), "")
        return "LIST" if type.endswith("[]") else type

    @cached_property
    def may_have_reals(self) -> bool:
        """Whether any column, parameter or cast is of single precision. It binds nothing."""
        return any(map(_is_real, self._params)) or self._mentions(
            "FLOAT", rb"(?i)real|float4|float\s*\("
        )

    @cached_property
    def may_have_decimals(self) -> bool:
        return self._mentions("DECIMAL", rb"(?i)numeric|dec|(\.|e-|\$)\d")

    def is_plain_number(self, value: Node | Stored) -> bool:
        """Whether it is seen to be a number, with no `real` in it. It binds nothing."""
        if isinstance(value, Stored):
            return bool(
                re.fullmatch(r"DOUBLE|DECIMAL\(.*\)|U?[A-Z]*INT(EGER)?", self.type_of(value))
            )
        if id(value) not in self._plain:
            parts = (
                operands(value) if form_of(value) in _OF_NUMBERS else self.origins.sources(value)
            )
            is_sure = value.get("literal", {}).get("kind") in ("INTEGER", "NUMERIC")
            is_sure |= form_of(value) in ("count", "count_star")
            self._plain[id(value)] = is_sure or bool(
                parts and all(map(self.is_plain_number, parts))
            )
        return self._plain[id(value)]

    def _mentions(self, type: str, pattern: bytes) -> bool:
        types = (each for table in self._tables[0].values() for each in table.values())
        return any(type in each for each in types) or bool(re.search(pattern, self._text))

    def origin(self, node: Node) -> Node:
        """The expression that a subquery gives for this column or value, or else the node."""
        match self.origins.sources(node):
            case [dict(source)]:
                return self.origin(source)
        return node

    def write(self, template: str, *parts: Node, most: float = MOST_REPEATED) -> Node:
        """An expression in which `_0`, `_1`, ... are those very nodes, and change as they do.

        If it would repeat a large one, it names each once, or nested calls would multiply.
        """
        slots = Counter(map(int, re.findall(r"\b_(\d+)\b", _TEXT.sub("", template))))
        if any(uses > 1 and self._size(parts[n]) > most for n, uses in slots.items()):
            self._hidden |= {id(x): self.taken_as(x) for x in parts if self.is_quoted(x)}
            own = [f"_{n}" for n in slots if not self._is_untyped(parts[n])]
            fields = ", ".join(f"part{slot} := {slot}" for slot in own)
            either = rf"{_TEXT.pattern}|\b({'|'.join(own)})\b"
            field = "(_parts).part{}".format  # a HAVING takes `_parts.part_0` for a column
            body = re.sub(either, lambda x: field(x[1]) if x[1] else x[0], template)
            template = f"list_transform([struct_pack({fields})], lambda _parts: {body})[1]"

        def part(node: Node) -> Node | None:
            slot = _SLOT.fullmatch(".".join(node.get("column_names", ())))
            return parts[int(slot[1])] if slot else None

        item: Node = _replaced(parse(self._engine, f"SELECT {template}")["select_list"][0], part)
        return item

    def copy(self, node: Node, new: Mapping[int, Node] = {}) -> Node:
        """As it has been rewritten so far, with others for some parts. It changes no further."""

        def rewritten(part: Node) -> Node | None:
            changed = self.changes.get(id(part))
            return new.get(id(part)) or (changed and _replaced(changed, rewritten))

        return {**_replaced(node, rewritten), "alias": ""}

    def _size(self, node: Node) -> int:
        """Its expressions, once it has been rewritten."""
        node = self.changes.get(id(node), node)
        return ("class" in node) + sum(map(self._size, children(node)))

    def _is_link(self, node: Node) -> bool:
        """Within a chain of `||` all have one type, and a mark on each would be too deep.

        It goes by what lies beneath, so that a chain still matches a group's key that it extends.
        """
        if form_of(node) != "||" or form_of(next(self.above(node))) != "||":
            return False
        return form_of(operands(node)[0]) == "||"

    def _may_lack_type(self, operand: Node) -> bool:
        """Whether its value is never used, or lies in a form that Postgres does not have."""
        for outer in self.above(operand):
            form = form_of(outer) or outer.get("from_table", {}).get("type")
            if form in _UNPLANNED or self._is_null(outer):
                return True
        return self.origins.is_unused(operand)

    def _is_null(self, node: Node) -> bool:
        """Whether the binder may fold it to a null, as it does most calls that are given one."""
        if form_of(node) in LITERALS:
            return self.value(node) is None
        is_call = node.get("class") in ("FUNCTION", "CAST", "OPERATOR")
        return is_call and any(map(self._is_null, operands(node)))

    def _is_untyped(self, node: Node) -> bool:
        """Such an operand takes its type from its place, or may not stand in a CASE."""
        if node["class"] == "PARAMETER" and node["identifier"].isdecimal():
            values = self._params[int(node["identifier"]) - 1 :]
            return isinstance(next(iter(values), None), str | None)
        is_empty = form_of(node) == "list_value" and not operands(node)  # as is a slice's open end
        return is_empty or form_of(node) in ("CONSTANT", "LAMBDA", "STAR", "TYPE", "row")

    @cached_property
    def _asked(self) -> dict[int, Node]:
        """The nodes whose types may be asked for."""
        asked: list[Node] = []
        for node in walk(self.query):
            asked += operands(node) if form_of(node) in self._typed else ()
            if len(sources := self.origins.sources(node)) > 1:
                asked += (source for source in sources if not isinstance(source, Stored))
            if node.get("subquery_type") == "ANY" and self.may_have_reals and not unnested(node):
                asked += (x for x in self.origins.among(node) if not isinstance(x, Stored))
            if self.is_quoted(node):  # the binder may fold it away with the constant that it is in
                asked += takewhile(lambda x: "class" in x and is_constant(x), self.above(node))
                asked += (x for x in self.origins.beside(node) if not isinstance(x, Stored))
        return {id(x): x for x in asked if not (self._is_untyped(x) or self._is_unmarked(x))}

    def _is_unmarked(self, node: Node) -> bool:
        return self._is_link(node) or self.is_table_function(node)

    @cached_property
    def _types(self) -> dict[int, str]:
        texts = [x for x in walk(self.query) if self.is_quoted(x) and id(x) not in self.changes]
        asked = [(x, self.select_of(x)) for x in (*self._asked.values(), *texts)]
        known = *self._tables, self.changes, {id(x): self.text(x) or "" for x in texts}
        around = {id(x): outer for x in texts if "class" in (outer := next(self.above(x)))}

        def types(some: list[tuple[Node, Node]]) -> dict[int, str]:
            return operand_types(self._engine, self.query, some, self._params, *known, around)

        try:
            try:
                return types(asked)
            except QueryError:
                if _height(self.query) < 2 * TURNS:
                    raise
            turns = defaultdict[int, list[tuple[Node, Node]]](list)
            for each in asked:  # marks add to a plan's depth, so each plan gets only some levels
                turns[_height(each[0]) % TURNS].append(each)
            return {at: type for some in turns.values() for at, type in types(some).items()}
        except QueryError as error:
            self.doubt = f"{_UNBOUND} DuckDB says: {error}"
            return {}
