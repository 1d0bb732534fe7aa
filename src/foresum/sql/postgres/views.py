"""A view that was made over Postgres keeps its own text, and is translated whenever it is read.

So it has Postgres's meaning for the types that its tables have then, for every client. Once it has
been written into its reader, the checks of its quotients get the reader's conditions too.
"""

from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache

import msgspec

from foresum.engine import Engine, quote
from foresum.model.catalog.entry import View
from foresum.model.errors import QueryError
from foresum.model.messages.control import Spelled, SpellOut
from foresum.model.messages.service import Translate, Translation
from foresum.sql.postgres import digits, earlier, translate, zeros
from foresum.sql.postgres.binding import is_constant, with_stand_ins
from foresum.sql.postgres.readers import is_only_given, sole_reader, uses
from foresum.sql.postgres.reading import Reading, form_of, operands
from foresum.sql.syntax.drafting import become, shape
from foresum.sql.syntax.hiding import spell_out_granted
from foresum.sql.syntax.parse import Node, table_key, unparse, walk
from foresum.sql.syntax.views import cte_name, spell_out

Types = Mapping[str, Mapping[str, str]]
_CHANGED = "does not have Postgres's meaning for its tables as they now are"


def translate_over_views(engine: Engine, ask: Translate) -> Translation:
    """A view that cannot be translated is left for the query's own submit to refuse."""
    views = _Views(engine, ask.views, ask.columns, ask.made)
    texts = {name: views.text(name) for name in ask.views}
    meant = translate(
        engine, ask.sql, ask.params, ask.columns, views=texts, made=ask.made, makes=ask.makes
    )
    return msgspec.structs.replace(meant, warnings=earlier.warnings(ask), assumed=ask.digest)


def spell_out_views(engine: Engine, order: SpellOut) -> Spelled:
    stored = {table_key(name): view for name, view in order.views.items()}
    views = _Views(engine, stored, order.columns, order.made)
    translated = [name for name, view in stored.items() if view.dialect == "postgres"]
    texts = {name: views.text(name) for name in stored}
    sql = spell_out_granted(engine, order.sql, texts, order.hidden, order.own, order.unseen)
    for name in translated:
        if refusal := views.meant(name).refusal:
            if name not in map(table_key, order.known):
                raise QueryError(f"A view in this query {_CHANGED}. It must be made again.")
            raise QueryError(f"The view {name} {_CHANGED}. Make it again. {refusal}")
    if any("/" in texts[name] for name in translated):
        sql = _rechecked(engine, sql, translated, _granted(order))
    return Spelled(sql, [name for name in stored if views.is_in_doubt(name)])


class _Views:
    def __init__(self, engine: Engine, views: Mapping[str, View], columns: Types, made: Types):
        """`columns` has the types of every table, and may have those of some views."""
        self._engine, self._views, self._columns, self._made = engine, views, columns, made
        self._meant: dict[str, Translation] = {}

    def text(self, name: str) -> str:
        """As DuckDB is to read it."""
        view = self._views[name]
        return self.meant(name).sql if view.dialect == "postgres" else view.sql

    def is_in_doubt(self, name: str) -> bool:
        if (view := self._views[name]).dialect:
            return False
        return earlier.may_differ(self._engine, view.sql, self.meant(name), self._made.get(name))

    def meant(self, name: str) -> Translation:
        """Its text with Postgres's meaning, for the columns that its maker had."""
        if name not in self._meant:
            view = self._views[name]
            self._meant[name] = Translation(view.sql)  # a circle is refused as it is spelled out
            beneath = list(self._beneath(view))
            texts = {each: self.text(each) for each in beneath if each in self._views}
            columns = {
                each: {c: t for c, t in types.items() if c in view.granted.get(each, types)}
                for each in beneath
                if (types := self._columns.get(each)) is not None
            }
            made = {each: self._made[each] for each in beneath if each in self._made}
            question = msgspec.msgpack.encode((view.sql, texts, columns, made))
            self._meant[name] = _translated(self._engine, question)
        return self._meant[name]

    def _beneath(self, view: View) -> Iterator[str]:
        for name in (due := list(dict.fromkeys(map(table_key, view.reads)))):
            yield name
            below = self._views[name].reads if name in self._views else ()
            due += [each for each in dict.fromkeys(map(table_key, below)) if each not in due]


@lru_cache(maxsize=64)
def _translated(engine: Engine, question: bytes) -> Translation:
    sql, texts, columns, made = msgspec.msgpack.decode(question)
    tables = {name: types for name, types in columns.items() if name not in texts}
    try:
        for name in texts.keys() - columns.keys():
            columns[name] = _types_of(engine, name, texts, tables)
        return translate(engine, sql, (), columns, views=texts, made=made, makes="view")
    except QueryError as error:
        return Translation(sql, refusal=str(error))


def _types_of(engine: Engine, view: str, texts: Mapping[str, str], tables: Types) -> dict[str, str]:
    sql = with_stand_ins(f"FROM ({spell_out(engine, f'FROM {quote(view)}', texts)})", tables)
    return {column.name: column.type for column in engine.describe(sql)}


def _granted(order: SpellOut) -> Types:
    """The columns that the reader's names can bind to."""
    hidden = {table_key(name): set(map(table_key, x)) for name, x in order.hidden.items()}
    return {
        name: {c: type for c, type in types.items() if table_key(c) not in hidden.get(name, ())}
        for name, types in order.columns.items()
    }


def _rechecked(engine: Engine, sql: str, views: list[str], tables: Types) -> str:
    """The spelled-out query, in which these views' checks heed what their readers ask of them."""
    reading = Reading(engine, sql, (), tables, {}, frozenset())
    names, query = set(map(cte_name, views)), reading.query
    entries = (entry for node in walk(query) for entry in node.get("cte_map", {}).get("map", ()))
    bodies = [entry["value"]["query_node"] for entry in entries if entry["key"] in names]
    quotients = [node for body in bodies for node in walk(body) if form_of(node) == "/"]
    due = [node for node in quotients if _uncheck(node, 1, zeros.is_check)]
    reading.note_new_items()
    long = [node for node in filter(reading.has, quotients) if _check_of(node, 0, digits.is_check)]
    for node, is_cut in [(node, digits.is_cut(reading, node)) for node in long]:
        _recheck_digits(reading, node, is_cut)
    reading.note_new_items()
    for node, new in list(zeros.checked(reading, filter(reading.has, due))):
        become(node, new | {"alias": node["alias"]})
    return unparse(engine, query)


def _recheck_digits(reading: Reading, quotient: Node, is_cut: bool) -> None:
    if not (check := _check_of(quotient, 0, digits.is_check)):
        return
    divisor = _unscaled(operands(quotient)[1], check is not operands(quotient)[0])
    is_shown = not is_cut and is_constant(operands(quotient)[1])
    is_shown = is_shown and digits.is_unit_of_total(reading, check["else_expr"], divisor)
    if is_shown or _is_only_added(reading, _as_item(reading, quotient)):
        _uncheck(quotient, 0, digits.is_check)
    elif is_cut:
        digits.without_allowance(check)


def _unscaled(operand: Node, is_scaled: bool = True) -> Node:
    while is_scaled and form_of(operand) in ("CAST", "*", "round"):
        operand = operands(operand)[0]
    return operand


def _check_of(quotient: Node, side: int, is_check: Callable[[Node], bool]) -> Node | None:
    return check if is_check(check := _unscaled(operands(quotient)[side])) else None


def _uncheck(quotient: Node, side: int, is_check: Callable[[Node], bool]) -> bool:
    """Take away the check of an operand, which may have been scaled. False if it has none."""
    if not (check := _check_of(quotient, side, is_check)):
        return False
    written = shape(check)
    for copy in [node for node in walk(quotient) if is_check(node) and shape(node) == written]:
        become(copy, copy["else_expr"])
    return True


def _as_item(reading: Reading, quotient: Node) -> Node:
    """With the casts that mark it as a `numeric`."""
    outer = next(reading.above(quotient))
    is_idle = outer.get("type_expr", {}).get("type_name") == "DOUBLE"
    return _as_item(reading, outer) if is_idle else quotient


def _is_only_added(reading: Reading, value: Node, query: Node | None = None) -> bool:
    """Whether each reader of this item rounds it anyway, as `sum(usd)` does."""
    query = query or reading.select_of(value)
    if not (reader := sole_reader(reading, query)) or not is_only_given(reading, query, value):
        return False
    is_item = any(x is value for _, sources in reading.origins.columns(query) for x in sources)
    if not is_item or (found := uses(reading, reader, value)) is None:
        return False
    return all(
        _is_only_added(reading, value, reader)
        if handed_on
        else digits.is_rounded_anyway(reading, use) or _is_only_added(reading, use)
        for use, handed_on in found
    )
