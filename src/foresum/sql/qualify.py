"""Names become the expressions that they stand for, by DuckDB's rules.

A column wins over an alias of the same name. In HAVING, outside any aggregate, that holds only
for a column that is itself a key.
"""

from collections.abc import Container, Mapping
from dataclasses import dataclass, replace
from typing import NamedTuple

from foresum.sql.expression import Expr, unaliased
from foresum.sql.mistake import Misnamed, suggest
from foresum.sql.parse import table_key


class Binding(NamedTuple):
    """One column that a FROM clause offers."""

    relation: str
    """As `table_key` gives it."""
    name: str
    value: Expr
    is_merged: bool = False
    """Whether USING has merged it into another, so that only its full name reaches it."""
    is_alias: bool = False
    """Whether a select list gave it this name."""
    is_column: bool = False
    """Whether a select list shows it as it is, under its own name."""
    is_using: bool = False
    """Whether it is the column of a USING, which wins over all others of its name."""

    def is_named(self, name: str) -> bool:
        return table_key(self.name) == table_key(name)


@dataclass(frozen=True)
class Scope:
    bindings: list[Binding]
    aliases: Mapping[str, Expr]

    def qualify(self, value: Expr) -> Expr:
        if value.kind == "name":
            found = self.column(value) or self.aliases.get(table_key(value.text))
            if found is None:
                hint = suggest(value.text, [*(b.name for b in self.bindings), *self.aliases])
                raise Misnamed(f"There is no column {value.text}.{hint}", value.at)
            return found
        if value.kind == "field" and value.args[0].kind == "name":
            relation = value.args[0]
            offered = [b for b in self.bindings if b.relation == table_key(relation.text)]
            for binding in offered:
                if binding.is_named(value.text):
                    return replace(binding.value, at=value.at)
            if offered and not self.column(relation):
                hint = suggest(value.text, [b.name for b in offered])
                raise Misnamed(f"{relation.text} has no column {value.text}.{hint}", value.at)
        if value.kind == "field" and (name := _parameter(value.args[0])) is not None:
            written = replace(value, args=(Expr("name", name),))
            own = replace(value, args=(replace(value.args[0], args=()),))
            return self.qualify(written) if self.is_column(written) else own
        qualified = value.map(self.qualify)
        return unaliased(qualified) if value.kind == "aggregate" else qualified

    def qualify_having(self, value: Expr, keys: Container[Expr]) -> Expr:
        if value.kind not in ("name", "field", "aggregate"):
            return value.map(lambda arg: self.qualify_having(arg, keys))
        plain = self.qualify(value)
        if value.kind == "name" and plain not in keys:
            return self.aliases.get(table_key(value.text), plain)
        return plain

    def is_column(self, written: Expr) -> bool:
        """Whether it is a name, with or without its relation, and not a struct's field."""
        if written.kind != "field" or (base := written.args[0]).kind != "name":
            return written.kind == "name"
        relation = table_key(base.text)
        return any(b.relation == relation and b.is_named(written.text) for b in self.bindings)

    def reached_by(self, name: str) -> list[Binding]:
        named = [b for b in self.bindings if b.is_named(name)]
        return [b for b in named if b.is_using] or [b for b in named if not b.is_merged]

    def column(self, name: Expr) -> Expr | None:
        found = self.reached_by(name.text)
        if len({binding.relation for binding in found}) > 1:
            choices = " or ".join(f"{b.relation}.{b.name}" for b in found)
            raise Misnamed(f"The column {name.text} is ambiguous. Write {choices}.", name.at)
        return replace(found[0].value, at=name.at) if found else None


def _parameter(value: Expr) -> str | None:
    """Its name as it was written, if it is a lambda's parameter before a dot."""
    is_parameter = value.kind == "form" and value.text.startswith("_p") and value.args
    return value.args[0].string if is_parameter else None
