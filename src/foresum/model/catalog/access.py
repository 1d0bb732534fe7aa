"""Who may read a table, as the ledger records it. `foresum.coordinator.access` has the rules."""

from typing import NamedTuple

from msgspec import Struct

from foresum.model.catalog.view import View
from foresum.model.sql.change import Change

EVERYONE = "everyone"
"""The group that every caller is in."""
UNCOMMITTED = "uncommitted"
"""The id of the guard of a table that only one connection sees."""
ENDED = "ended"
"""In place of the id of a source that is gone."""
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


class Step(Struct, frozen=True, omit_defaults=True):
    """One statement that writes, with all that it takes to carry it out."""

    change: Change
    job: str = ""
    """The job whose exact answer has its rows. A CREATE that found its name taken has none."""
    view: View | None = None
    kinds: tuple[tuple[str, str], ...] = ()
    """Of the table that it creates, as in its `Entry`."""


class Uncommitted(Struct, frozen=True):
    """What a connection has written, and only it sees."""

    steps: tuple[Step, ...] = ()
    """Those that made its temporary tables, and those of its open transaction."""

    @property
    def lasting(self) -> list[Step]:
        """Those that a commit would carry out."""
        return [step for step in self.steps if not step.change.is_temporary]

    @property
    def temporary(self) -> dict[str, list[Step]]:
        """By name in lower case, the steps of each temporary table that has not been dropped."""
        tables: dict[str, list[Step]] = {}
        for step in (step for step in self.steps if step.change.is_temporary):
            if step.change.is_edit:
                tables[step.change.name.lower()].append(step)
            elif step.change.verb == "drop":
                tables.pop(step.change.name.lower(), None)
            elif step.job or step.view:
                tables[step.change.name.lower()] = [step]
        return tables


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
    """With it, a statement's job leaves its rows for a later commit."""


class Guard(Struct, frozen=True, omit_defaults=True):
    """Set when a table is added or uploaded. Each job keeps a copy for each of its tables."""

    id: str = ""
    """Tells this table from all others, whatever their names. Grants hold for one id."""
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
    id: str = ""
    """Its table's, or `ENDED`. Earlier releases kept none. Each name that it has had is listed."""


class Seen(Struct, frozen=True, omit_defaults=True):
    table: str
    guard: Guard
    columns: tuple[str, ...] | None
    """None is all."""
    made_from: tuple[Source, ...] = ()
    """The table's, if what is seen may go into another."""
    is_unlisted: bool = False
    """Whether its rows were read with no list of the columns. A view's never are."""
    is_beneath: bool = False
    """Whether it is the stored form of an uncommitted table, and so is read in the same columns."""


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
