"""What a statement asks of the catalog."""

from typing import Literal, NamedTuple

Verb = Literal["create", "drop", "insert", "delete", "rename", "limit"]
Kind = Literal["view", "table", "schema"]


def quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


class Change(NamedTuple):
    verb: Verb
    kind: Kind
    name: str
    """That of a table in a schema has the schema's name and a dot before its own."""
    replaces: bool = False
    is_lenient: bool = False
    """Whether it says IF EXISTS, or IF NOT EXISTS."""
    schema: str = ""
    """The one that it names, unless that is `public`."""
    is_temporary: bool = False
    is_iceberg: bool = False
    """Whether the table is to be stored as files, however small it is."""
    is_blank: bool = False
    """Whether it declares columns, and has no query of its own."""
    columns: tuple[str, ...] = ()
    """Those that an INSERT lists."""
    to: str = ""
    """The new name of a table, or the owner of a new schema."""
    cascades: bool = False
    quota: tuple[tuple[str, int], ...] = ()

    @property
    def tag(self) -> str:
        if self.is_edit:
            return self.verb.upper()
        return f"{self.verb if self.verb in ('create', 'drop') else 'alter'} {self.kind}".upper()

    @property
    def is_edit(self) -> bool:
        """Whether it changes only a table's rows."""
        return self.verb in ("insert", "delete")

    @property
    def has_rows(self) -> bool:
        """Whether a job must work them out first."""
        return self.is_edit or self.tag == "CREATE TABLE"

    @property
    def names(self) -> tuple[str, ...]:
        """The tables and views that it writes."""
        if self.kind == "schema":
            return ()
        return (self.name, self.to) if self.verb == "rename" else (self.name,)

    @property
    def dated(self) -> tuple[str, ...]:
        """The names under which it takes its turn. A schema's ends in a dot."""
        return self.names or (f"{self.name}.",)

    @property
    def quoted(self) -> str:
        if not self.schema:
            return quoted(self.name)
        return f"{quoted(self.schema)}.{quoted(self.name[len(self.schema) + 1 :])}"
