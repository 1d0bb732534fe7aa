"""The faults that `run` plays, each with its pass mark."""

import itertools
import math
import random
import re
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from dataclasses import dataclass

import foresum
from benchmarks.failures import rig as r
from benchmarks.failures.rig import now
from foresum.model.messages.outlook import counted_from

SCAN = (
    "SELECT country, count(*) AS n, sum(price_micros) AS spend FROM events "
    "WHERE auction_id % 97 = {} GROUP BY 1"
)
"""No rollup or shard holds that column, so these read every file."""
PATIENCE = 150.0
SCENARIOS = {}


@dataclass
class Mark:
    """No job may fail, hang or be stale or wrong. p95 may be `times` the calm one, plus 1 s."""

    seconds: float
    times: float
    bad_until: float
    refused: float = 0.0


def scenario(seconds, times, bad_until, refused=0.0, before=lambda run: None):
    def add(function):
        function.before = before
        SCENARIOS[function.__name__] = function, Mark(seconds, times, bad_until, refused)
        return function

    return add


class Run:
    """One scenario's jobs. A scenario sets its fault going, and the fault lasts for `seconds`."""

    def __init__(self, world, seconds):
        self.world, self.rig, self.seconds = world, world.rig, seconds
        self.jobs, self.threads, self.notes = [], [], {}
        self.faults, self.over = ExitStack(), threading.Event()
        self.began, self.ended, self.unsound = now(), math.inf, 0.0

    def during(self, fault):
        self.faults.enter_context(fault)

    @property
    def left(self):
        return self.began + self.seconds - now()

    def spawn(self, function, *args):
        self.threads.append(thread := threading.Thread(target=function, args=args, daemon=True))
        thread.start()

    def ask(self, sql, user, group="steady"):
        self.jobs.append(job := {"sql": sql, "group": group, "at": now() - self.began})
        self.spawn(self._follow, job, user, now())

    def _follow(self, job, user, due):
        try:
            with self.rig.connect(user) as db:
                handle, version = db.submit(job["sql"], reuse=False), 0
                job["id"], job["submit"] = handle.id, now() - due
                for snapshot in handle.snapshots(timeout=self.seconds + PATIENCE):
                    job["wrong"] = job.get("wrong") or snapshot.version <= version
                    version, job["stale"] = snapshot.version, "; ".join(snapshot.stale)
                    if snapshot.ready:
                        job.setdefault("ready", now() - due)
                    if snapshot.exact:
                        job["exact"], job["rows"] = now() - due, snapshot.values
                        job["from"] = counted_from(snapshot.manifest)
        except foresum.Error as error:
            job["refused" if isinstance(error, foresum.Refused) else "failed"] = str(error)

    def traffic(self):
        arrivals = self.world.arrivals
        for lap in itertools.count():
            for each in arrivals:
                due = self.began + lap * arrivals[-1]["at_seconds"] + each["at_seconds"]
                if self.over.wait(due - now()):
                    return
                self.ask(each["sql"], each["analyst"])

    def watch(self):
        while not self.over.wait(2):
            if not self.world.is_sound():
                self.unsound = now() - self.began

    def scans(self, rate, user, group):
        """So many scans a second, while the fault lasts."""
        dice = random.Random(1)
        while self.left > 0:
            self.ask(SCAN.format(dice.randrange(8)), user or f"u{dice.randrange(600)}", group)
            time.sleep(dice.expovariate(rate))


@scenario(45, 1, 0)
def calm(run):
    """Nothing fails."""


@scenario(60, 1.5, 5)
def one_worker(run):
    """One worker loses power."""
    run.during(r.powered_off(run.rig, run.rig.ws[1:2]))


@scenario(600, 1.5, 5)
def long_absence(run):
    """The same, for ten minutes."""
    one_worker(run)


@scenario(60, 2, 10)
def five_percent(run):
    """Two workers lose power that hold one file (or one shard), as some of a random 150 do."""
    run.during(r.powered_off(run.rig, run.world.pair()))


@scenario(60, 3, 15)
def rack(run):
    """A third of the workers and a coordinator lose power."""
    nodes = [node for node in run.rig.cs + run.rig.ws if node.rack == 0]
    inside = {node.name for node in nodes}
    for kind, holders in run.world.holders().items():
        lost = sum(names <= inside for names in holders)
        run.notes[f"{kind} wholly in the rack"] = f"{lost} of {len(holders)}"
    run.during(r.powered_off(run.rig, nodes))


@scenario(60, 2, 0)
def churn(run):
    """Every 6 s a worker is killed, and an empty one of another name starts."""
    rig = run.rig
    while run.left > 0:
        r.kill([old := rig.ws[0]])
        run.world.discard(old)
        rig.new_worker().start()
        time.sleep(6)


@scenario(60, 2, 0)
def drained_churn(run):
    """The same, with notice: each gets SIGTERM, and up to 60 s."""
    rig, codes = run.rig, run.notes.setdefault("exits", [])

    def drain(node):
        began = now()
        codes.append((*r.stop([node]), round(now() - began)))
        run.world.discard(node)

    for old in rig.ws[: int(run.seconds // 6)]:
        run.spawn(drain, old)
        rig.new_worker().start()
        time.sleep(6)


def held_back(run, count):
    """New workers, started but cut off, as starting Python would take the cores of the others."""
    rig, gates = run.rig, []
    for _ in range(count):
        gates.append(gate := ExitStack())
        node = rig.new_worker()
        gate.enter_context(r.dropping([node.host], [other.host for other in rig.cs]))
        node.start()
        time.sleep(1.5)
    time.sleep(5)
    return gates


@scenario(45, 1.5, 0, before=lambda run: held_back(run, len(run.rig.ws)))
def double(run):
    """As many workers again join, one a second."""
    for gate in run.prepared:
        gate.close()
        time.sleep(1)


@scenario(45, 2.5, 0)
def halve(run):
    """Half of the workers get SIGTERM at once."""
    leaving = run.rig.ws[len(run.rig.ws) // 2 :]
    run.notes["exits"] = dict(Counter(r.stop(leaving)))
    run.notes["drained in"] = round(now() - run.began)
    for node in leaving:
        run.world.discard(node)


@scenario(45, 1.5, 10)
def slow_worker(run):
    """One worker has a tenth of its speed."""
    run.during(r.slowed(run.rig.ws[2], 0.015 if run.rig.machine == "cheap" else 0.1))


@scenario(45, 1.5, 10)
def slow_worker_disk(run):
    """One worker's opens, reads and syncs each take 50 ms."""
    run.during(r.slow_calls(run.rig.ws[3], "openat,pread64,fsync,fdatasync", 0.05))


@scenario(45, 1.5, 10)
def lossy_worker(run):
    """One worker loses a fifth of its packets, each way."""
    others = [node.host for node in run.rig.cs + run.rig.ws if node is not run.rig.ws[4]]
    run.during(r.dropping([run.rig.ws[4].host], others, 20, both_ways=True))


@scenario(45, 1.5, 10)
def deaf_worker(run):
    """Nothing that other workers send reaches one worker."""
    others = [node.host for node in run.rig.ws if node is not run.rig.ws[5]]
    run.during(r.dropping(others, [run.rig.ws[5].host]))


@scenario(45, 1.5, 10)
def half_cut_worker(run):
    """Nothing that one worker sends reaches the first coordinator."""
    run.during(r.dropping([run.rig.ws[5].host], [run.rig.cs[0].host]))


@scenario(60, 1.5, 10)
def half_cut_rack(run):
    """Nothing that one rack's workers send reaches the coordinator of another."""
    hosts = [node.host for node in run.rig.ws if node.rack == 1]
    run.during(r.dropping(hosts, [run.rig.cs[0].host]))


@scenario(60, 1.5, 10)
def half_cut_pair(run):
    """Nothing from the two holders of one file (or shard) reaches the last coordinator."""
    run.during(r.dropping([node.host for node in run.world.pair()], [run.rig.cs[2].host]))


@scenario(45, 2, 0)
def lossy_network(run):
    """2% of all packets between nodes are lost."""
    hosts = [node.host for node in run.rig.cs + run.rig.ws]
    run.during(r.dropping(hosts, hosts, 2))


@scenario(45, 1.5, 10)
def slow_coordinator(run):
    """The first coordinator has a tenth of its speed."""
    run.during(r.slowed(run.rig.cs[0]))


@scenario(45, 1.5, 10)
def slow_coordinator_disk(run):
    """The first coordinator's syncs each take 300 ms."""
    run.during(r.slow_calls(run.rig.cs[0], "fsync,fdatasync", 0.3))


@scenario(45, 1.5, 10)
def lossy_coordinator(run):
    """The first coordinator loses a fifth of its packets to and from other nodes."""
    others = [node.host for node in run.rig.cs[1:] + run.rig.ws]
    run.during(r.dropping([run.rig.cs[0].host], others, 20, both_ways=True))


@scenario(45, 1.5, 10)
def mute_coordinator(run):
    """Nothing that the first coordinator sends reaches the other two."""
    run.during(r.dropping([run.rig.cs[0].host], [node.host for node in run.rig.cs[1:]]))


@scenario(45, math.inf, 45)
def crowd(run):
    """200 analysts ask at once. It is the yardstick for `crowd_kill`."""
    for number, each in enumerate(run.world.arrivals[:200]):
        run.ask(each["sql"], f"a{number}", "crowd")


@scenario(45, math.inf, 45)
def crowd_kill(run):
    """The same, and 3 s later the coordinator with most jobs loses power. Mark: crowd's + 5 s."""
    crowd(run)
    time.sleep(3)
    pattern = re.compile(rb"^foresum_jobs_running\S* (\S+)", re.MULTILINE)
    pages = {node: run.rig.get(node, "/metrics") or b"" for node in run.rig.cs}
    loads = {node: sum(map(float, pattern.findall(page))) for node, page in pages.items()}
    run.notes["jobs"] = list(loads.values())
    run.during(r.powered_off(run.rig, [max(loads, key=loads.get)]))


def roll(run, nodes, batch):
    rig, codes = run.rig, Counter()
    for first in range(0, len(nodes), batch):
        codes.update(r.stop(some := nodes[first : first + batch]))
        for node in some:
            node.start()
        r.until(lambda: all(rig.is_up(node) for node in rig.cs), 25)
    run.notes.setdefault("exits", []).append(dict(codes))


@scenario(0, 2, 0)
def rolling_restart(run):
    """Each coordinator is restarted in turn, and then the workers, three at a time."""
    roll(run, run.rig.cs, 1)
    run.notes["coordinators took"] = round(now() - run.began)
    roll(run, run.rig.ws, 3)


@scenario(0, 2, 0)
def rolling_upgrade(run):
    """The same, from the release in --old, six workers at a time."""
    run.rig.env.pop("PYTHONPATH")
    roll(run, run.rig.cs, 1)
    run.notes["coordinators took"] = round(now() - run.began)
    roll(run, run.rig.ws, 6)


@scenario(45, math.inf, 45)
def restart_all(run):
    """Every node is killed and started again."""
    r.kill(run.rig.cs + run.rig.ws)
    run.rig.start()
    run.notes["all up in"] = round(now() - run.began)


@scenario(60, math.inf, 45)
def stopped_upgrade(run):
    """The manual's way from the release in --old: stop every node, and start them all."""
    run.notes["exits"] = dict(Counter(r.stop(run.rig.cs + run.rig.ws)))
    run.notes["all down in"] = round(now() - run.began)
    run.rig.env.pop("PYTHONPATH")
    run.rig.start()
    run.notes["all up in"] = round(now() - run.began)


def delay_s3(run, seconds):
    run.world.s3.delay.value = seconds
    run.faults.callback(setattr, run.world.s3.delay, "value", 0.0)


@scenario(60, 2, 0)
def s3_slow(run):
    """Each request to S3 takes 1 s."""
    delay_s3(run, 1.0)


@scenario(60, 2, 0)
def s3_down(run):
    """S3 answers 503. Jobs that the workers' own shards and rollups can answer need not wait."""
    delay_s3(run, -1.0)


def capacity(run):
    """Scans a second, from 24 analysts who each ask again when they have the exact answer."""
    done, end = [], now() + 25

    def analyst(number):
        with run.rig.connect(f"u{number}") as db:
            while now() < end:
                with suppress(foresum.Error):
                    db.submit(SCAN.format(number % 8), reuse=False).wait_exact()
                    done.append(now())

    threads = [threading.Thread(target=analyst, args=(n,)) for n in range(24)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return len(done) / (max(done) - end + 25)


@scenario(300, 3, 315, refused=0.05)
def overload(run):
    """Other analysts send twice as many scans as the pool can finish. The mark is for the rest."""
    run.notes["scans a second"] = round(rate := 2 * run.world.capacity, 1)
    run.scans(rate, None, "load")


@scenario(60, 1.5, 0)
def flood(run):
    """One user sends four times as many scans as the pool can finish. The mark is for the rest."""
    run.notes["scans a second"] = round(rate := 4 * run.world.capacity, 1)
    run.scans(rate, "flooder", "load")
