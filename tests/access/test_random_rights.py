"""Random writes are played against a small model of who may read which job, by every route."""

import asyncio
import random
from contextlib import ExitStack
from dataclasses import dataclass, field
from itertools import count
from secrets import token_hex

import psycopg
import pyarrow as pa
import pytest
import urllib3
from msgspec.structs import replace

import foresum
from foresum.cluster import operate
from foresum.coordinator.jobs.rules import JOB
from foresum.ledger import SqliteLedger
from foresum.model.catalog.access import Guard
from foresum.model.catalog.entry import TABLES, TOMBSTONES, Entry
from foresum.model.codec import decode, encode
from foresum.model.job import Job
from tests.postgres.test_portals import Wire, fetch

USERS, ROOT, COLUMNS = ("ann", "bob", "cy"), None, frozenset("xy")
ROUTES = "", "/next?wait=0", "/manifests/1", "/chunks", "/story", "/log", "/snapshots"
ROUTES += "/snapshots/newest", "/snapshots/newest/chunks"
FORMATS = "csv", "arrow", "json", "parquet"
"""Each user downloads in the next of them after each step."""
STEPS = 20
ROWS = STEPS + 2
"""So that a portal has a row left for each step."""


@dataclass(eq=False)
class Table:
    owner: str | None
    private: bool
    value: int
    grants: dict[str, frozenset[str]] = field(default_factory=dict)

    def allowed(self, user, is_closed):
        is_free = not is_closed or user in (ROOT, self.owner)
        return COLUMNS if is_free else self.grants.get(user, frozenset())


@dataclass
class Asked:
    id: str
    name: str
    table: Table
    columns: frozenset[str]
    closed: bool | None
    """None while it follows its table, which was shared when it ran."""
    blob: str
    """Of all its table's rows, or of those columns that its user had."""
    has_view: bool = False
    was_shared: bool = False

    def is_open_to(self, user, columns=None):
        is_closed = self.table.private if self.closed is None else self.closed
        return (columns or self.columns) <= self.table.allowed(user, is_closed)


class Game:
    def __init__(self, cluster, seed, stack):
        self.cluster, self.stack, self.portals, self.met = cluster, stack, [], set()
        self.chance, self.values, self.told = random.Random(seed), count(), []
        self.dbs = {user: foresum.connect(cluster.url, user) for user in (*USERS, ROOT)}
        self.names = [f"t{token_hex(4)}" for _ in range(2)]
        self.tables, self.jobs, self.purged = dict[str, Table](), list[Asked](), list[Asked]()
        (idle := self.dbs[ROOT].submit("SELECT 1")).result(120)
        self.idle = idle.id

    def step(self):
        name = self.chance.choice(self.names)
        moves = [self.query] * 5 + [self.alter, self.grant] * 3 + [self.upload] * 2
        moves += [self.revoke, self.drop, self.purge]
        move = self.chance.choice(moves) if name in self.tables else self.upload
        self.told.append((move.__name__, name))
        move(name, self.tables.get(name))

    def play(self, steps):
        for _ in range(steps):
            self.step()
            self.check_portals()
            self.check(self.cluster)

    def upgrade(self):
        """Nothing says whether a shared table that has gone was private by then."""
        self.told.append("upgrade")
        self.portals.clear()
        for job in self.jobs:
            if job.was_shared and job.closed is not None:
                self.met.add(("unknown", job.closed))
                job.table, job.closed = Table(job.table.owner, True, job.table.value), True

    def settle(self, table, closed):
        for job in self.jobs:
            if job.table is table and job.closed is None:
                job.closed = closed

    def upload(self, name, old):
        user = self.chance.choice([old.owner, old.owner, ROOT] if old else USERS)
        private, value = self.chance.random() < 0.4, next(self.values)
        rows = pa.table({"x": [value] * ROWS, "y": [0] * ROWS})
        self.dbs[user].upload(name, rows, replace=True, private=private)
        if old and old.owner == user:
            if old.private or private:
                self.settle(old, old.private)
            old.private, old.value = private, value
        else:
            self.forget(name)
            self.tables[name] = Table(user, private, value)

    def forget(self, name):
        if table := self.tables.pop(name, None):
            self.settle(table, table.private)
            table.grants.clear()

    def drop(self, name, table):
        db = self.dbs[table.owner]
        db.table(name).drop() if self.chance.random() < 0.5 else db.submit(f"DROP TABLE {name}")
        self.forget(name)

    def alter(self, name, table):
        table.private = not table.private
        self.dbs[self.chance.choice([table.owner, ROOT])].table(name).alter(private=table.private)

    def grant(self, name, table):
        user, columns = self.chance.choice(USERS), self.chance.choice([None, ["x"]])
        if table.private and user != table.owner:
            self.dbs[table.owner].grant(name, user, columns=columns)
            table.grants[user] = frozenset(columns or COLUMNS)

    def revoke(self, name, table):
        if table.grants:
            del table.grants[user := self.chance.choice(sorted(table.grants))]
            self.dbs[table.owner].revoke(name, user)

    def purge(self, name, _):
        self.dbs[ROOT].purge(name)
        self.purged += (job for job in self.jobs if job.name == name)
        self.jobs = [job for job in self.jobs if job.name != name]

    def query(self, name, table):
        db, view = self.dbs[table.owner], f"v{token_hex(4)}"
        sql, columns = self.chance.choice(
            [
                (f"SELECT x FROM {name}", "x"),
                (f"SELECT x FROM {name} WHERE y = 0", "xy"),
                (f"WITH u AS (SELECT x, y FROM {name}) SELECT 1", "xy"),
                (f"FROM {view}", "x"),
            ]
        )
        if view in sql:
            db.submit(f"CREATE VIEW {view} AS SELECT x FROM {name}")
        (job := db.submit(sql)).result(120)
        blob = self.dbs[ROOT].job(job.id).compiled().job.lookups.get(name, "")
        closed = table.private or None
        facts = frozenset(columns), closed, blob, view in sql, not table.private
        self.jobs.append(Asked(job.id, name, table, *facts))
        self.open_portals(self.jobs[-1])

    def open_portals(self, job):
        """Each reader opens a Postgres portal, and takes one row of it after each step.

        Its job is of the same table at the same moment, and so is closed and purged with this one.
        """
        for user in (user for user in USERS if job.is_open_to(user, {"x"})):
            wire = Wire(self.cluster, user)
            self.stack.enter_context(wire.socket), self.stack.enter_context(wire.file)
            wire.open(f"SELECT x FROM {job.name}")
            assert wire.ask(fetch(1)) == "DsZ", self.told
            self.portals.append((wire, user, job))

    def check_portals(self):
        for portal in list(self.portals):
            wire, user, job = portal
            is_open = job in self.jobs and job.is_open_to(user, {"x"})
            assert wire.ask(fetch(1)) == ("DsZ" if is_open else "EZ"), (user, job, self.told)
            self.met.add(("portal", is_open))
            if not is_open:
                self.portals.remove(portal)

    def expected(self, job, user):
        """Whether each route is open."""
        is_open, is_whole = job.is_open_to(user), job.is_open_to(user, COLUMNS)
        live = self.tables.get(job.name)
        knows_view = is_whole and bool(live) and live.allowed(user, live.private) == COLUMNS
        has_plan = is_open and (not job.has_view or user == job.table.owner or knows_view)
        self.met |= {("whole", is_open, is_whole), ("plan", is_open, has_plan)}
        kind = FORMATS[(len(self.told) + USERS.index(user)) % len(FORMATS)]
        routes = dict.fromkeys((*ROUTES, f"/snapshots/newest/rows?format={kind}"), is_open)
        routes["/plan"] = has_plan
        return routes | ({f"/blobs/{job.blob}": is_whole} if job.blob else {})

    def check(self, cluster):
        for user in USERS:
            with psycopg.connect(cluster.postgres_url, user=user, autocommit=True) as pg:
                self.check_jobs(cluster.url, pg, user)
                self.check_repeats(pg, user)

    def check_jobs(self, url, pg, user):
        def get(path):
            return urllib3.request("GET", f"{url}/v1/{path}", headers={"Foresum-User": user})

        lists = [{job["id"] for job in get(p).json()} for p in ("jobs?limit=10000", "system/jobs")]
        lists.append({id for (id,) in pg.execute("SELECT id FROM system.jobs")})
        for job in self.jobs + self.purged:
            is_purged, routes = job in self.purged, self.expected(job, user)
            wanted = {r: 404 if is_purged else 200 if routes[r] else 403 for r in routes}
            given = {route: get(f"jobs/{job.id}{route}").status for route in routes}
            assert given == wanted, (user, job, self.told)
            is_listed = job.is_open_to(user) and not is_purged
            assert [job.id in ids for ids in lists] == [is_listed] * 3, (user, job, self.told)
            assert not job.blob or get(f"jobs/{self.idle}/blobs/{job.blob}").status == 404

    def check_repeats(self, pg, user):
        """To ask again is a route to an earlier job, whose answer may be reused."""
        for name, table in self.tables.items():
            allowed = table.allowed(user, table.private)
            for condition, columns in ("", {"x"}), (" WHERE y = 0", COLUMNS):
                sql = f"SELECT x FROM {name}{condition}"
                if columns <= allowed:
                    assert pg.execute(sql).fetchall() == [(table.value,)] * ROWS, self.told
                else:
                    with pytest.raises(
                        psycopg.Error, match="no column y" if allowed else "private"
                    ):
                        pg.execute(sql)


def upgrade(cluster):
    """Start again on the ledger that 0.2.0 would have left.

    Its guards had no eras, a shared table got a new one for private rows, and a drop left no trace.
    """

    async def age(ledger):
        records = await ledger.list("")
        entries = {k: decode(r.value, Entry) for k, r in records.items() if k.startswith(TABLES)}
        live = {(entry.guard.id, entry.guard.era) for entry in entries.values()}

        def aged(guard):
            is_gone = not guard.private and (guard.id, guard.era) not in live
            return Guard(guard.id + "-gone" * is_gone, guard.owner, guard.private)

        put = {key: replace(entry, guard=aged(entry.guard)) for key, entry in entries.items()}
        for key in filter(lambda key: key.startswith(JOB), records):
            job = decode(records[key].value, Job)
            guards = {name: aged(guard) for name, guard in job.guards.items()}
            put[key] = replace(job, guards=guards, edition=3)
        await ledger.commit({}, {}, [TOMBSTONES])
        for key, value in put.items():
            await ledger.commit({}, {key: encode(value)})
        await ledger.close()

    (node := cluster.nodes[0]).kill()
    asyncio.run(age(SqliteLedger(node.folder / "ledger.sqlite")))
    node.start()
    cluster.wait()


def closed_and_dropped(cluster, stack):
    """A game that is sure to have a job that was closed with a table that has gone."""
    game = Game(cluster, 4, stack)
    game.upload(name := game.names[0], None)
    if (table := game.tables[name]).private:
        game.alter(name, table)
    for move in game.query, game.alter, game.drop:
        move(name, table)
    return game


def granted_in_part(cluster, stack):
    """A game that is sure to have readers of only one column."""
    game = Game(cluster, 3, stack)
    game.upload(name := game.names[0], None)
    if not (table := game.tables[name]).private:
        game.alter(name, table)
    for user in sorted(set(USERS) - {table.owner}):
        game.dbs[table.owner].grant(name, user, columns=["x"])
        table.grants[user] = frozenset("x")
    for move in *[game.query] * 3, game.revoke:
        move(name, table)
        game.check_portals()
        game.check(cluster)
    return game


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=0, planners=1, gateways=1) as cluster:
        yield cluster


def test_every_route_agrees_with_the_model_after_each_write_an_upgrade_and_a_restore(
    cluster, tmp_path
):
    with ExitStack() as stack:
        games = [Game(cluster, seed, stack) for seed in range(3)]
        for game in games:
            game.play(STEPS // 2)
        dropped = closed_and_dropped(cluster, stack)
        upgrade(cluster)
        dropped.upgrade()
        dropped.check(cluster)
        for game in games:
            game.upgrade()
            game.check(cluster)
            game.play(STEPS - STEPS // 2)
        games += dropped, granted_in_part(cluster, stack)
    met = set().union(*(game.met for game in games))
    assert met >= {
        ("portal", True),
        ("portal", False),
        ("whole", True, False),
        ("plan", True, False),
        ("unknown", True),
        ("unknown", False),
    }
    assert any(game.purged for game in games)
    assert any(job.closed and not job.table.grants for game in games for job in game.jobs)
    operate.backup(cluster.config, tmp_path / "backup")
    with foresum.LocalCluster(workers=0, planners=1, gateways=1) as restored:
        operate.restore(restored.config, tmp_path / "backup")
        for game in games:
            game.check(restored)
