"""Random writes are played against a small model of who may read which job, by every route."""

import random
from dataclasses import dataclass, field
from itertools import count
from secrets import token_hex

import pyarrow as pa
import pytest
import urllib3

import foresum
from foresum.cluster import operate

USERS, ROOT, COLUMNS = ("ann", "bob", "cy"), None, frozenset("xy")
ROUTES = "", "/next?wait=0", "/manifests/1", "/chunks", "/story", "/log", "/snapshots"
ROUTES += "/snapshots/newest", "/snapshots/newest/rows?format=csv", "/snapshots/newest/chunks"
STEPS = 20


@dataclass(eq=False)
class Table:
    owner: str | None
    private: bool
    grants: dict[str, frozenset[str]] = field(default_factory=dict)


@dataclass
class Asked:
    id: str
    name: str
    table: Table
    columns: frozenset[str]
    closed: bool | None
    """None while it follows its table, which was shared when it ran."""

    def is_open_to(self, user):
        is_closed = self.table.private if self.closed is None else self.closed
        is_granted = self.columns <= self.table.grants.get(user, frozenset())
        return not is_closed or user in (ROOT, self.table.owner) or is_granted


class Game:
    def __init__(self, cluster, seed):
        self.chance, self.values, self.told = random.Random(seed), count(), []
        self.dbs = {user: foresum.connect(cluster.url, user) for user in (*USERS, ROOT)}
        self.names = [f"t{token_hex(4)}" for _ in range(2)]
        self.tables, self.jobs, self.purged = dict[str, Table](), list[Asked](), list[str]()

    def step(self):
        name = self.chance.choice(self.names)
        moves = [self.query] * 5 + [self.alter, self.grant] * 3 + [self.upload] * 2
        moves += [self.revoke, self.drop, self.purge]
        move = self.chance.choice(moves) if name in self.tables else self.upload
        self.told.append((move.__name__, name))
        move(name, self.tables.get(name))

    def settle(self, table, closed):
        for job in self.jobs:
            if job.table is table and job.closed is None:
                job.closed = closed

    def upload(self, name, old):
        user = self.chance.choice([old.owner, old.owner, ROOT] if old else USERS)
        private, rows = self.chance.random() < 0.4, pa.table({"x": [next(self.values)], "y": [0]})
        self.dbs[user].upload(name, rows, replace=True, private=private)
        if old and old.owner == user:
            if old.private or private:
                self.settle(old, old.private)
            old.private = private
        else:
            self.forget(name)
            self.tables[name] = Table(user, private)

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
        self.purged += (job.id for job in self.jobs if job.name == name)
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
        self.jobs.append(Asked(job.id, name, table, frozenset(columns), table.private or None))

    def check(self, url):
        for user in USERS:

            def get(path, user=user):
                return urllib3.request("GET", f"{url}/v1/{path}", headers={"Foresum-User": user})

            listed = {job["id"] for job in get("jobs?limit=10000").json()}
            shown = {row["id"] for row in get("system/jobs").json()}
            assert not (listed | shown) & set(self.purged), self.told
            for job in self.jobs:
                opened = {route: get(f"jobs/{job.id}{route}").status != 403 for route in ROUTES}
                opened |= {"list": job.id in listed, "system": job.id in shown}
                assert set(opened.values()) == {job.is_open_to(user)}, (user, job, self.told)


@pytest.fixture(scope="module")
def cluster():
    with foresum.LocalCluster(workers=0, planners=1, gateways=1) as cluster:
        yield cluster


def test_every_route_agrees_with_the_model_after_each_write_and_a_restore(cluster, tmp_path):
    games = [Game(cluster, seed) for seed in range(3)]
    for game in games:
        for _ in range(STEPS):
            game.step()
            game.check(cluster.url)
    assert any(job.closed and not job.table.grants for game in games for job in game.jobs)
    operate.backup(cluster.config, tmp_path / "backup")
    with foresum.LocalCluster(workers=0, planners=1, gateways=1) as restored:
        operate.restore(restored.config, tmp_path / "backup")
        for game in games:
            game.check(restored.url)
