"""Who may read a table, as the ledger records it. `foresum.coordinator.access` has the rules."""

from typing import NamedTuple

from msgspec import Struct

EVERYONE = "everyone"
"""The group that every caller is in."""
WITHHELD = "those who may read all its columns are told why"
NO_SOURCE = "(withheld)"
"""In place of a source, which is a path and so may tell of any column."""


class Token(Struct, frozen=True):
    """What a token says. Nothing here would let anyone use it."""

    id: str
    user: str
    operator: bool
    groups: tuple[str, ...]
    expires: float
    issuer: str = ""
    """Empty for the cluster's own."""
    first_used: float | None = None
    revoked: float | None = None
    """These two are Unix times, and are known only to the ledger."""


class Uncommitted(Struct, frozen=True):
    """What an open transaction has done so far to the one name that it writes."""

    name: str
    drops: bool = False
    """Whether it has dropped what is stored. Whatever it then creates has nothing of that."""
    view: str = ""
    """The query of the view that it has created."""
    job: str = ""
    """The job whose exact answer is the table that it has created."""
    kinds: tuple[tuple[str, str], ...] = ()
    """Of that table, as in its `Entry`."""
    rewritten: str = ""
    """That view's query in DuckDB's dialect, which tells the tables that it reads."""

    @property
    def has_effect(self) -> bool:
        return bool(self.drops or self.view or self.job)

    def is_of(self, name: str) -> bool:
        return name.lower() == self.name.lower()


class Caller(Struct, frozen=True):
    user: str
    manages_cluster: bool
    manages_all_jobs: bool
    """Whether it is an operator who speaks for nobody else, and so may also read everything."""
    is_everyone: bool = False
    """Whether it is the account behind every name of a cluster that has no tokens."""
    groups: frozenset[str] = frozenset()
    token: Token | None = None
    uncommitted: Uncommitted | None = None
    """Only this caller sees it. With it, a CREATE TABLE AS leaves its rows for a later commit."""

    def has_dropped(self, name: str) -> bool:
        return bool(self.uncommitted and self.uncommitted.drops and self.uncommitted.is_of(name))


class Guard(Struct, frozen=True, omit_defaults=True):
    """Set when a table is added or uploaded. Each job keeps a copy for each of its tables."""

    id: str = ""
    """Tells this table from earlier and later ones of its name. Grants hold for one id."""
    owner: str = ""
    private: bool = False
    era: int = 0
    """Rises with new rows, if the jobs so far must not follow them in being shared or private."""
    never_shared: bool = False
    """Whether it has been private for all of this era."""
    is_traced: bool = False
    """Whether this era began under a release that keeps a private guard when its table goes."""
    shows: "tuple[Seen, ...]" = ()
    """Of a table that is given at submit: what one must be able to read, to be given its rows."""
    renames: int = 0
    """How often its lake has renamed or dropped columns. A job's names are its own guard's."""
    is_made: bool = False
    """In a job's copy: whether a query made the table, so that values may name its columns."""


class Source(NamedTuple):
    """A private column that went into a made table."""

    table: str
    owner: str
    """Another's table may take the name of one that is dropped."""
    column: str
    renames: int = 0
    """As in its guard. With another count, the name may be another column's."""


class Seen(Struct, frozen=True):
    table: str
    guard: Guard
    columns: tuple[str, ...] | None
    """None is all."""


class Grant(Struct, frozen=True, omit_defaults=True):
    """To a user, or else to a group."""

    user: str = ""
    group: str = ""
    columns: tuple[str, ...] | None = None
    """None is all, with any that the table gains later."""

    @property
    def grantee(self) -> tuple[str, str]:
        return self.user, self.group


class Grants(Struct, frozen=True):
    guard: str
    """The id of the `Guard` that they were given under."""
    readers: frozenset[str] = frozenset()
    """The users who have been granted all of the table."""
    others: tuple[Grant, ...] = ()

    @classmethod
    def of(cls, guard: str, grants: list[Grant]) -> "Grants":
        readers = frozenset(grant.user for grant in grants if grant == Grant(grant.user))
        return cls(guard, readers, tuple(grant for grant in grants if grant.user not in readers))

    @property
    def all(self) -> list[Grant]:
        return [*map(Grant, sorted(self.readers)), *self.others]
