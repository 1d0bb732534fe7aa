"""Starts and supervises a coordinator's etcd member, so that a bad disk loses no write.

Raft assumes that a member never forgets. One that returns with an old or empty disk has, and its
vote could elect a leader that lacks acknowledged writes. So before every start:

1. If the others have a quorum, commit a barrier through them. A majority without this member
   then holds all that it ever acknowledged. If it has no log, or etcd found the one it has
   damaged, it leaves the cluster, comes back as a learner, and votes once it has caught up.
2. If they have none, wait to hear from every supervisor, and follow `standing.starters`. One that
   was stopped in good order may not have to: see `vouching`.
3. If no disk has ever seen the cluster work, found it together, under a new id.

A disk of another cluster counts as empty, and its own coordinator refuses to start. Nothing is
served from a member that has started until `comparing` has vetted its records.
"""

import asyncio
import logging
import secrets
import shutil
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from foresum.ledger.comparing import Comparer
from foresum.ledger.etcd import EtcdLedger, etcd_url
from foresum.ledger.pace import Pace
from foresum.ledger.process import Blame, Ending, former_url, is_open_port, run_etcd
from foresum.ledger.scrubbing import scrub
from foresum.ledger.sealing import Damaged
from foresum.ledger.standing import AskStanding, Standing, WriteOff, starters
from foresum.ledger.vouching import Vouching
from foresum.ledger.wal import log_opening, log_position
from foresum.model.config import Config, Member
from foresum.model.errors import Error, Unavailable
from foresum.system import drafted, sync
from foresum.wire import Channel, Handlers, tls

BARRIERS = "cluster/barrier/"
"""A member writes its own at each start: before it copies blobs if there is a quorum, and after."""
CLUSTER_ID = "cluster/id"
"""The id that a cluster which was founded without one has drawn since."""
SHORTEST_WAIT, LONGEST_WAIT = 0.05, 0.5
ALARM_SECONDS = 0.5
UNVETTED = "it has yet to be compared with the others'"
QUORUM_PATIENCE = 10.0
"""How long a joining member goes without a sign of the others' quorum before it starts over."""
log = logging.getLogger(__name__)


class EtcdMember:
    def __init__(
        self, config: Config, me: Member, folder: Path, catch_up: Callable[[int], Awaitable[None]]
    ) -> None:
        """`catch_up(number of members written off)` must succeed before each start."""
        if shutil.which("etcd") is None:
            raise Error("several coordinators need `etcd` (3.4 or newer) on the PATH")
        self._config, self._me, self._copy_blobs = config, me, catch_up
        folder.mkdir(exist_ok=True)
        sync(folder.parent)
        self._data, self._founded, self._joining, self._private, self._cluster = (
            folder / name for name in ("data", "founded", "joining", "private", "cluster")
        )
        self._proposed, self._moved = folder / "proposed", folder / "moved"
        self._tls = tls.node_context(config.certificates, server=False)
        others = [member for member in config.coordinators if member != me]
        self._supervisors = {m.name: Channel(m.address, self._tls) for m in others}
        self._ledgers = {m.name: EtcdLedger(m.etcd_client, self._tls) for m in others}
        self._written_off: set[str] = set()
        self._asked_after: int | None = None
        self._vouching, self._old_url = Vouching(me.name, self._supervisors), ""
        self._standing, self._blame = self._look(), Blame(folder)
        self.ledger, self._own = (EtcdLedger(me.etcd_client, self._tls) for _ in range(2))
        self.ledger.doubt = UNVETTED
        self._comparer = Comparer(self._own, self._ledgers.values(), self.ledger)
        self.pace = Pace(self._own, self._ledgers, folder / "probe")
        self.complaint = ""
        """Why etcd is not started."""
        self.recovered = asyncio.Event()
        self.alarms: Sequence[str] = ()
        """While etcd has any, it takes no writes."""
        self.handlers: Handlers = {
            **self._vouching.handlers,
            AskStanding: lambda _, __: replace(
                self._standing,
                ticket="" if self.ledger.doubt else self._vouching.ticket,
                seats=tuple(member.name for member in self._config.coordinators),
            ),
            WriteOff: lambda _, message: self._written_off.add(message.name),
        }

    async def run(self, is_orderly: bool = False) -> None:
        """With `is_orderly` it takes its leave when it is cancelled. Otherwise that is a crash."""
        try:
            wait = SHORTEST_WAIT
            while True:
                try:
                    await self._live_once()
                    wait = LONGEST_WAIT if self._standing.failing else SHORTEST_WAIT
                except (Unavailable, OSError) as error:
                    wait = min(1.1 * wait, LONGEST_WAIT)
                    if self.complaint != str(error):
                        log.info("etcd is not started yet: %s", error)
                    self.complaint = str(error)
                await asyncio.sleep(wait)
        finally:
            if is_orderly and not self.ledger.doubt:
                self.ledger.doubt = "it has stopped"
                with suppress(OSError):
                    if position := await asyncio.to_thread(log_position, self._data):
                        await self._vouching.leave(position, await self._ask_everyone())
            for channel in self._supervisors.values():
                channel.close()
            for ledger in (self._own, *self._ledgers.values()):
                await ledger.close()

    async def scrub(self, purge: int) -> None:
        """Members begin one after another, as each pauses while it defragments.

        One that does not serve may have copied from this one with no quorum, so its barrier is
        written for it. That is done once for each `purge` or start, or two that cannot hear each
        other would never be done.
        """
        await asyncio.sleep(self._config.coordinators.index(self._me))
        if self._asked_after != purge:
            serving = {name for name, each in (await self._ask_everyone()).items() if each.ticket}
            if silent := self._supervisors.keys() - serving:
                await self.ledger.commit({}, {BARRIERS + name: b"" for name in silent})
            self._asked_after = purge
        await scrub(self.ledger, self._data)

    async def _live_once(self) -> None:
        """Start etcd if that is safe, and return when it has stopped."""
        left, _, address = _read(self._moved).partition(" ")
        if left == self._me.etcd_peer:  # its barriers would keep its successor in every purge
            raise self._has_moved(address)
        everyone = await self._ask_everyone()
        absent = self._supervisors.keys() - everyone.keys()
        if not absent and not any(member.founded for member in everyone.values()):
            self._agree_on_cluster(everyone)
            await self._catch_up(0)
            return await self._run_etcd(None, self._found)
        await self._require_own_cluster(everyone)
        everyone = self._ours(everyone)
        if await self._barrier(everyone):
            await self._catch_up(len(absent & self._written_off))
            if self._standing.log is None or self._standing.damaged:
                await self._require_a_seat(everyone)
                await self._rejoin(everyone[next(iter(self._ledgers))].cluster)
            else:
                await self._run_etcd(None, self._resume)
        elif absent and await self._is_vouched_for():
            await self._catch_up(len(absent))
            if await self._is_vouched_for():  # catching up may have taken long
                await self._run_etcd(None, self._resume)
        elif awaited := absent - self._written_off:
            raise Unavailable(
                f"there is no quorum, so waiting for {', '.join(sorted(awaited))}, which may have "
                "the newest writes. For one that is gone for good, run `foresum write-off`"
            )
        elif self._may_start(everyone | dict.fromkeys(absent, Standing())):
            await self._catch_up(len(absent))
            now = self._ours(await self._ask_everyone())  # catching up may have taken long
            if now.keys() >= everyone.keys() and self._may_start(
                dict.fromkeys(absent, Standing()) | now
            ):
                await self._run_etcd(None, self._resume)
        else:
            raise Unavailable("waiting for the members with the longest logs to form a quorum")
        return None

    async def _catch_up(self, lost: int) -> None:
        if unheard := await self._vouching.announce() - self._written_off:
            raise Unavailable(f"cannot tell {' and '.join(sorted(unheard))} that it is starting")
        self._asked_after = None
        try:
            await self._copy_blobs(lost)
        except Unavailable:
            self._standing = replace(self._standing, failing=True)  # others may start in its place
            raise

    async def _is_vouched_for(self) -> bool:
        """Whether its log is as it left it, and another member is known to be sound too."""
        await self._vouching.announce()
        mine = self._standing
        if mine.damaged or mine.log is None or mine.log != self._vouching.log:
            return False
        return any(each.ticket for each in self._ours(await self._ask_everyone()).values())

    def _agree_on_cluster(self, everyone: dict[str, Standing]) -> None:
        """The first by name draws the id, unless a founding that was cut short has left one."""
        if known := {each.cluster for each in everyone.values() if each.cluster or each.log}:
            if self._standing.log is None:
                self._enter(min(known))
        elif self._me.name == min(everyone):
            self._enter(secrets.token_hex(8))
        else:
            raise Unavailable(f"waiting for {min(everyone)} to found the cluster")

    def _enter(self, cluster: str) -> None:
        if cluster != self._standing.cluster:
            _write(self._cluster, cluster)
            self._standing = replace(self._standing, cluster=cluster)

    def _ours(self, everyone: dict[str, Standing]) -> dict[str, Standing]:
        mine = self._standing
        return {n: Standing() if s.is_stranger_to(mine) else s for n, s in everyone.items()}

    async def _require_own_cluster(self, everyone: dict[str, Standing]) -> None:
        """It stays until the others work, so that after a full stop they need not wait for it."""
        strangers = {n: s for n, s in everyone.items() if s.is_stranger_to(self._standing)}
        if 2 * len(strangers) > len(self._config.coordinators):
            why = (
                f"{self._data.parents[1]} belongs to another cluster than that of "
                f"{' and '.join(sorted(strangers))}, perhaps one from before a restore. "
                f"Start {self._me.name} on its folder of theirs, or on an empty one"
            )
            raise Error(why) if await self._barrier(strangers) else Unavailable(why)

    async def _require_a_seat(self, everyone: dict[str, Standing]) -> None:
        """A further voter would have etcd want a larger quorum than `starters` ever starts."""
        mine = {member.name for member in self._config.coordinators}
        members = (await self._administer("list", {}))["members"]
        voters = {member["name"] for member in members if "name" in member}
        running = (set(each.seats) for each in everyone.values() if each.state == "running")
        for theirs in running if voters <= mine else [voters]:
            if theirs and theirs != mine:
                raise Error(
                    f"this cluster's coordinators are {', '.join(sorted(theirs))}. One that moves "
                    "keeps its name. To change their names or number, back the cluster up and "
                    "restore it into a new one"
                )

    def _may_start(self, everyone: dict[str, Standing]) -> bool:
        return self._me.name in starters(everyone)

    async def _found(self) -> None:
        """Nothing is served until all have a mark that forbids founding the cluster again."""
        await self._await_quorum()
        await self._await_everyone(lambda member: member.founded or member.state == "running")
        self._mark_founded()
        await self._await_everyone(lambda member: member.founded)
        await self._serve()

    async def _resume(self) -> None:
        await self._await_quorum()
        self._mark_founded()
        if self._old_url:
            await self._leave_old_url()
        await self._serve()

    async def _serve(self) -> None:
        await self._comparer.vet()
        self.recovered.set()
        await self._comparer.patrol()

    async def _take_an_id(self) -> None:
        """Give an id to a cluster that has none, so that other such clusters' disks are strangers.

        No member takes the id until all have noted it, so a crash makes a stranger of none.
        """
        while not self._standing.cluster:
            await asyncio.sleep(LONGEST_WAIT)
            with suppress(Unavailable, OSError):  # the ledger answers only once it is vetted
                if not self._standing.proposed:
                    drawn = secrets.token_hex(8).encode()
                    await self.ledger.commit({CLUSTER_ID: 0}, {CLUSTER_ID: drawn})
                    if record := await self.ledger.get(CLUSTER_ID):
                        _write(self._proposed, record.value.decode())
                        self._standing = replace(self._standing, proposed=record.value.decode())
                ids = [s.cluster or s.proposed for s in (await self._ask_everyone()).values()]
                if ids.count(self._standing.proposed) > len(self._supervisors):
                    self._enter(self._standing.proposed)

    async def _await_damage(self) -> None:
        raise await self.ledger.damage.get()

    async def _leave_old_url(self) -> None:
        """Have the others call it where they should. Until then it listens at both."""
        id = (await self._own.request("maintenance/status", {}))["header"]["member_id"]
        urls = [etcd_url(self._me.etcd_peer, None if is_open_port(self._old_url) else self._tls)]
        await self._own.request("cluster/member/update", {"ID": id, "peerURLs": urls})
        if is_open_port(self._old_url):
            _mark(self._private)
            raise Unavailable("it has moved to a private socket, and must close its port")

    async def _rejoin(self, id: str) -> None:
        """The barrier has made this member's log needless, and each step can be done again."""
        for member in (await self._administer("list", {}))["members"]:
            address = member["peerURLs"][0].partition("://")[2]
            has_moved = member.get("name") == self._me.name and address != self._me.etcd_peer
            if has_moved and self._standing.founded:
                _write(self._moved, f"{self._me.etcd_peer} {address}")
                raise self._has_moved(address)
        self._standing = replace(self._standing, log=None, damaged=False)
        _mark(self._joining)
        self._enter(id)
        await asyncio.to_thread(shutil.rmtree, self._data, ignore_errors=True)
        url = etcd_url(self._me.etcd_peer, self._tls)
        if any(other.state == "joining" for other in (await self._ask_everyone()).values()):
            raise Unavailable("waiting for another member to finish joining")
        for member in (await self._administer("list", {}))["members"]:
            is_me = member.get("name") == self._me.name or url in member["peerURLs"]
            if is_me or member.get("isLearner"):  # etcd allows one, and that one has given up
                await self._administer("remove", {"ID": member["ID"]})
        added = await self._administer("add", {"peerURLs": [url], "isLearner": True})
        log.info("joining etcd afresh")
        cluster = {
            self._me.name if url in m["peerURLs"] else m.get("name", m["ID"]): m["peerURLs"][0]
            for m in added["members"]
        }
        await self._run_etcd(cluster, lambda: self._earn_vote(added["member"]["ID"]))

    def _has_moved(self, address: str) -> Error:
        return Error(
            f"{self._me.name} is now the coordinator whose etcd is at {address}. "
            "To move it here, start it on an empty folder"
        )

    async def _earn_vote(self, id: str) -> None:
        deadline = time.monotonic() + QUORUM_PATIENCE
        while not await self._promote(id):
            if await self._barrier(await self._ask_everyone()):
                deadline = time.monotonic() + QUORUM_PATIENCE
            elif time.monotonic() > deadline:
                raise Unavailable("the others lost their quorum while this member was joining")
            await asyncio.sleep(0.1)
        self._joining.unlink()
        sync(self._joining.parent)
        self._standing = replace(self._standing, state="running")
        await self._resume()

    async def _promote(self, id: str) -> bool:
        """etcd refuses until the learner has caught up."""
        with suppress(Unavailable):
            members = (await self._administer("list", {}))["members"]
            if not any(m["ID"] == id and not m.get("isLearner") for m in members):
                await self._administer("promote", {"ID": id})
            return True
        return False

    async def _run_etcd(
        self, joining: dict[str, str] | None, beside: Callable[[], Coroutine[Any, Any, None]]
    ) -> None:
        """Run etcd until it stops, or until what is done `beside` it fails."""
        if self._standing.log is None:
            _mark(self._private)
        self._standing = replace(self._standing, state="joining" if joining else "running")
        self._vouching.log = None
        self.complaint = self._own.doubt = ""
        self.ledger.unsealed, self._own.unsealed = {}, {}
        while not self.ledger.damage.empty():
            self.ledger.damage.get_nowait()
        ending: Ending = "killed"
        try:
            facts = self._me, self._data, bool(self._tls), self._private.exists()
            self._old_url = await asyncio.to_thread(former_url, *facts)
            async with asyncio.TaskGroup() as group:
                steps = beside, self._follow_alarms, self._await_damage, self._take_an_id
                tasks = [group.create_task(step()) for step in steps]
                said = await run_etcd(
                    self._config,
                    self._me,
                    self._data,
                    joining,
                    old_url=self._old_url,
                    cluster=self._standing.cluster,
                )
                ending = self._blame.judge(said)
                for task in tasks:
                    task.cancel()
        except* Damaged as errors:
            log.error("stopped etcd, whose database is damaged: %s", errors.exceptions[0])
            ending = "damaged"
        except* (Unavailable, OSError) as errors:
            log.warning("stopped etcd: %s", errors.exceptions[0])
        self.ledger.doubt = UNVETTED
        if not is_open_port(self._old_url):  # a move to a socket is part of the same start
            self._written_off.clear()
        self._standing = await asyncio.to_thread(self._look, ending)

    async def _follow_alarms(self) -> None:
        while True:
            await asyncio.sleep(ALARM_SECONDS)
            with suppress(Unavailable):
                before, self.alarms = self.alarms, await self._own.alarms()
                if self.alarms and not before:
                    log.error("etcd takes no writes: it has the alarm %s", ", ".join(self.alarms))

    async def _ask_everyone(self) -> dict[str, Standing]:
        asks = [other.call(AskStanding(), Standing, 1.0) for other in self._supervisors.values()]
        replies = await asyncio.gather(*asks, return_exceptions=True)
        heard = {
            name: reply
            for name, reply in zip(self._supervisors, replies, strict=True)
            if isinstance(reply, Standing)
        }
        self._written_off -= heard.keys()
        return heard | {self._me.name: self._standing}

    async def _await_everyone(self, condition: Callable[[Standing], bool]) -> None:
        while sum(map(condition, (await self._ask_everyone()).values())) <= len(self._supervisors):
            await asyncio.sleep(0.02)

    async def _await_quorum(self) -> None:
        """By a write, after which a member whose revisions have parted has other records too."""
        while True:
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(2):
                    await self._own.commit({}, {BARRIERS + self._me.name: b""})
                return
            await asyncio.sleep(0.02)

    async def _barrier(self, everyone: dict[str, Standing]) -> bool:
        """Whether the others committed a write. The member that took it is asked first later."""
        for name, ledger in self._ledgers.items():
            if name in everyone and everyone[name].state == "running":
                with suppress(Unavailable, TimeoutError):
                    async with asyncio.timeout(2):
                        await ledger.commit({}, {BARRIERS + self._me.name: b""})
                    self._ledgers = {name: ledger} | self._ledgers
                    return True
        return False

    async def _administer(self, verb: str, body: dict[str, object]) -> Any:
        return await next(iter(self._ledgers.values())).request(f"cluster/member/{verb}", body)

    def _look(self, ending: Ending = "killed") -> Standing:
        position = None if self._joining.exists() else log_position(self._data)
        failing, damaged = ending != "killed", ending == "damaged"
        facts = position, self._founded.exists(), failing, damaged, _read(self._cluster)
        opening = log_opening(self._data) if position and not _read(self._cluster) else ()
        return Standing("stopped", *facts, proposed=_read(self._proposed), opening=opening)

    def _mark_founded(self) -> None:
        sync(self._data)
        _mark(self._founded)
        self._standing = replace(self._standing, founded=True)


def _read(path: Path) -> str:
    return path.read_text(errors="replace") if path.exists() else ""


def _write(path: Path, text: str) -> None:
    with drafted(path, durable=True) as draft:
        draft.write_text(text)


def _mark(path: Path) -> None:
    path.touch()
    sync(path.parent)
