"""The coordinator program: it builds the parts, and runs them until it is told to stop.

It listens at once, because the others need its blobs and its standing in order to start. It
serves its gateways only when its ledger and blobs have caught up and its planners have attached. If
any part fails, the process ends: what it held is in the ledger, and its jobs are adopted.
"""

import asyncio
import logging
import secrets
import signal
import sys
from collections.abc import Mapping, Sequence
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path

import uvloop

from foresum.blobs import Blobs, LocalBlobStore
from foresum.coordinator.access.revocations import share_revocations
from foresum.coordinator.access.tokens import Tokens
from foresum.coordinator.audit.archive import Archive
from foresum.coordinator.audit.forgetting import Forgetting
from foresum.coordinator.audit.recorder import Recorder
from foresum.coordinator.backup import Backups
from foresum.coordinator.catalog.entries import TABLES, Entries
from foresum.coordinator.expiry import keep_expiring
from foresum.coordinator.folder import claim
from foresum.coordinator.gateways import Gateways, listening
from foresum.coordinator.jobs import rules
from foresum.coordinator.jobs.admission import Admission
from foresum.coordinator.jobs.copy_to import Unloads
from foresum.coordinator.jobs.failure_detector import FailureDetector
from foresum.coordinator.jobs.manifests import Manifests
from foresum.coordinator.jobs.new_samples import NewSamples
from foresum.coordinator.jobs.ownership import Ownership
from foresum.coordinator.jobs.service import Jobs
from foresum.coordinator.jobs.store import JobStore
from foresum.coordinator.jobs.stories import Stories
from foresum.coordinator.jobs.submitting import CROWD
from foresum.coordinator.memory import spare_survivors
from foresum.coordinator.planners.supervisor import Forked, Planners
from foresum.coordinator.pool import drains
from foresum.coordinator.pool.broadcast import Spreading
from foresum.coordinator.pool.cells import CellMap
from foresum.coordinator.pool.workers import Workers
from foresum.coordinator.purging.beginning import Beginning
from foresum.coordinator.purging.cleaning import Cleaner
from foresum.coordinator.purging.ended_tables import EndedTables
from foresum.coordinator.purging.inspecting import Inspector
from foresum.coordinator.purging.leftovers import Leftovers, of_table
from foresum.coordinator.purging.unlearning import Unlearning
from foresum.coordinator.replicas.repair import FileRepair
from foresum.coordinator.restoring import christen, why_closed
from foresum.coordinator.retention import Retention
from foresum.coordinator.room import Room
from foresum.coordinator.service.dispatch import Door
from foresum.coordinator.service.jobs import JobAnswers
from foresum.coordinator.service.metrics import Metrics
from foresum.coordinator.service.oversight import SYSTEM_TABLE, OversightAnswers
from foresum.coordinator.service.pool import PoolAnswers, Quorum
from foresum.coordinator.service.purges import PurgeAnswers
from foresum.coordinator.service.recount import RecountAnswers
from foresum.coordinator.service.system import SystemTables
from foresum.coordinator.service.tables import TableAnswers
from foresum.coordinator.synopses.pack_repair import PackRepair
from foresum.coordinator.synopses.shard_repair import ShardRepair
from foresum.coordinator.synopses.store_repair import StoreRepair
from foresum.coordinator.tables.health import Censuses
from foresum.coordinator.tables.service import Catalog
from foresum.coordinator.upgrade.records import upgrade_records
from foresum.coordinator.worker_names import Names
from foresum.coordinator.writes.litter import Litter
from foresum.coordinator.writes.restored import RestoredFiles
from foresum.folders import with_room
from foresum.ledger import EtcdMember, Ledger, Mirror, Record, SqliteLedger, decoded
from foresum.model.catalog.entry import Entry
from foresum.model.catalog.purge import PURGE_CLEARED, PURGES, Purge
from foresum.model.codec import decode
from foresum.model.config import Config
from foresum.model.errors import Error, Unavailable
from foresum.model.machine import Hello
from foresum.model.messages import control
from foresum.model.messages.lookups import GetLookup
from foresum.system import take_precedence
from foresum.tables.replicas import DrainEnded, FoundDamaged, HandOver, HandOverFiles, IsHolder
from foresum.tables.sources.watching import Stirred
from foresum.watchdog import watch_loop
from foresum.wire import Handlers, Link, bulk, listen
from foresum.wire.tls import node_context, require_tls

BYTE_SECONDS_OF_A_POOL = 1e-8
"""A worker of the standard class reads 100 MB a second."""
SPILL = "spill"
SWITCH_SECONDS = 2e-4
"""The event loop waits so long for Python's lock after each system call, while a thread surveys or
plans a build of a large table. At Python's own 5 ms, a turn of pings takes half a second."""
log = logging.getLogger(__name__)


class Coordinator:
    def __init__(
        self, config: Config, name: str, folder: Path, forked: Sequence[Forked] = ()
    ) -> None:
        members = {member.name: member for member in config.coordinators}
        self.config, self.member = config, members[name]
        peers = [member.address for member in config.coordinators if member.name != name]
        tls = node_context(config.certificates, server=False)
        self.blobs = Blobs(LocalBlobStore(folder / "blobs"), peers, tls)
        self._etcd: EtcdMember | None = None
        self._lone: SqliteLedger | None = None
        self.ledger: Ledger
        if peers:
            self._etcd = EtcdMember(config, self.member, folder / "etcd", self.blobs.catch_up)
            self.ledger = self._etcd.ledger
        else:
            self.ledger = self._lone = SqliteLedger(folder / "ledger.sqlite")
        self._sizes: dict[str, int] = {}
        self._preloads: dict[str, control.Preload] = {}
        """These two are by a table's key, with the one that changed last at the end."""
        self.mirror = Mirror(self.ledger)
        self.store = JobStore(self.mirror)
        manifests = Manifests(self.store, self.blobs)
        self.retention = Retention(config.limits, self.store, self.blobs, self._is_first_fit)
        self.workers = Workers()
        self._cells = CellMap(self.workers, config, self.member)
        self._names = Names(self.store, self.workers, self._is_holder)
        self._backups = Backups(self.store, self.blobs, self.retention, members)
        self._spreading = Spreading(self.blobs, self.workers)
        self.catalog = Catalog(
            self.ledger, self.mirror, self.blobs, self.workers, config, list(members).index(name)
        )
        self.planners = Planners(config, self.member, folder / SPILL, forked)
        self.catalog.columns.errands.planner = lambda: self.planners.least_busy().link
        self.mirror.listeners += [self._preload_tables, self._note_demands]
        self.detector = FailureDetector(
            config,
            self.member,
            self.ledger,
            self.mirror,
            self.workers,
            self._etcd.pace if self._etcd else None,
        )
        self.ownership = Ownership(
            config, self.member, self.store, manifests, self.planners, self.detector
        )
        self.ownership.unloads = self._unloads = Unloads(
            config.outputs, self.store, self.blobs, self.catalog.access, self.workers
        )
        self._stories = Stories(config, manifests, self.blobs, self.planners)
        self._admission = Admission(
            config, self.store, self.ownership.owned_jobs, self._scan_seconds
        )
        self._room = Room(self.blobs.local.free, self.detector, len(members))
        self._admission.require_disk = self.catalog.quotas.require_disk = self._room.require
        self._admission.count_fit = lambda: len(members) - self.detector.given_up
        self.retention.free = self._room.free
        self.jobs = Jobs(
            config.limits,
            self.store,
            self.blobs,
            manifests,
            self.catalog,
            self.ownership,
            self._stories,
            self._admission,
            self.retention.named,
        )
        if self._etcd:
            self._etcd.pace.is_busy = self._is_busy
        self.catalog.columns.describe = self.jobs.describe
        entries = Entries(self.ledger, self.blobs, self.catalog.columns.errands)
        shared = entries, self.store, self.workers
        self._new_samples = NewSamples(self.store, entries, self.ownership)
        catalog = self.catalog
        self._archive = Archive(config.audit, self.mirror, self.blobs)
        self.catalog.upgrades.uploads.only_uploaded = self._archive.only_uploaded
        self._outputs = config.outputs
        self._litter = Litter(self.store, entries, self.workers, config.limits.kept_files_hours)
        purging = frozenset(members), catalog.enrol, self._archive, config.outputs
        folders_of = partial(of_table, self.mirror.records, self._litter)
        beginning = Beginning(shared[0], self.store, catalog.refresher, *purging, folders_of)
        inspector = Inspector(*shared, catalog.synopsis_store)
        cleaning = inspector, self.planners, self._sweep, self._scrub, self._remask
        unlearning = Unlearning(*shared[:2], catalog.traffic, self.ownership)
        self._cleaner = Cleaner(name, folder, beginning, unlearning, *cleaning)
        self._leftovers = Leftovers(
            *(self.store, self.workers, self._litter, catalog.synopsis_store, self._archive),
            *(config.outputs, frozenset(members), self._cleaner.purges),
        )
        self._repair = FileRepair(catalog, shared[0], self.mirror, self.workers, self._is_first_fit)
        repairing = shared[0], self.mirror, self.workers, self._is_first_fit
        self._pack_repair = PackRepair(*repairing)
        self._shard_repair = ShardRepair(*repairing, self._pinned_synopses)
        self._store_repair = StoreRepair(*repairing, self._pinned_synopses, catalog.synopsis_store)
        self._tokens, self._recorder = Tokens(self.mirror), Recorder(self.mirror)
        checks = self._tokens, self._recorder, self.ownership.await_record
        self._door = Door(name, self.store, self.catalog, *checks)
        self._gateways = Gateways(config, self.member, folder / "blobs")

    async def _sweep(self) -> None:
        self.ownership.keeping.forget_all()
        await self._remask()
        await self.retention.sweep(at_once=True)

    async def _remask(self) -> None:
        facts = self.mirror.records, self.catalog.columns, self._outputs
        await self._archive.remask(await Forgetting.of(*facts))

    async def _scrub(self, purge: int) -> None:
        if self._etcd:
            await self._etcd.scrub(purge)
        if self._lone:
            await self._lone.scrub()

    async def _hand_over(self, worker: str) -> None:
        repairs = self._pack_repair, self._shard_repair, self._store_repair
        await asyncio.gather(*(repair.hand_over(worker) for repair in repairs))

    async def _is_holder(self, worker: str) -> bool:
        return await self._repair.is_holder(worker)

    def _is_busy(self) -> bool:
        waiting = sum(not progress.first_ready for _, progress in self.store.running.values())
        return waiting >= CROWD or self.jobs.is_crowded

    def _is_first_fit(self) -> bool:
        return self.detector.repairer == self.member.name

    def _dates(self) -> dict[str, float]:
        return self._archive.ends() | self._tokens.ends() | drains.dates(self.mirror.records)

    def _scan_seconds(self) -> float:
        largest = max(self._sizes.values(), default=0)
        return BYTE_SECONDS_OF_A_POOL * largest / max(len(self.workers.live), 1)

    def _trouble(self) -> str:
        if alarms := self._etcd.alarms if self._etcd else ():
            return f"the ledger takes no writes: etcd has the alarm {', '.join(alarms)}"
        if self._lone and self._lone.failure:
            return f"the ledger takes no writes: {self._lone.failure}"
        if why := self._etcd and (self._etcd.complaint or self._etcd.ledger.doubt):
            return f"its ledger is not served: {why}"
        return "" if self._door.is_open else "it is starting"

    async def run(self) -> None:
        """Runs until it is cancelled."""
        async with AsyncExitStack() as stack:
            stack.push_async_callback(self.ledger.close)
            stack.callback(self.blobs.close)
            tls, handlers = node_context(self.config.certificates, server=True), self._handlers()
            try:
                stack.callback((await listen(self.member.address, handlers, tls)).close)
                listeners = stack.enter_context(listening(self.member))
            except OSError as error:
                raise Error(f"{self.member.name} cannot listen: {error}") from error
            async with asyncio.TaskGroup() as parts:
                parts.create_task(self._gateways.run(listeners, handlers))
                parts.create_task(self.planners.run())
                parts.create_task(self.workers.run())
                parts.create_task(self._cells.run())
                parts.create_task(self._room.run())
                if self._etcd:
                    parts.create_task(self._etcd.run(is_orderly=True))
                    await self._etcd.recovered.wait()
                if self._lone:
                    parts.create_task(self._lone.probe())
                parts.create_task(self.mirror.run())
                await self.mirror.reach(0)
                await self._adopt_ledger()
                self._names.is_open.set()
                parts.create_task(self.detector.run(lambda: bool(self.planners.answering)))
                # This process outranks its planners, so its upkeep could starve their start.
                await self.planners.all_attached.wait()
                parts.create_task(self.catalog.run(self._pinned_synopses))
                parts.create_task(self.retention.run())
                parts.create_task(self._unloads.run(self._is_first_fit))
                parts.create_task(self._litter.run(self._is_first_fit))
                parts.create_task(self._unloads.note_mounts(self._is_first_fit))
                parts.create_task(self.jobs.drafting.leases.run(self.member.name))
                parts.create_task(self._cleaner.run())
                parts.create_task(share_revocations(self.mirror, self.workers, self._is_first_fit))
                parts.create_task(self._leftovers.run(self._is_first_fit))
                parts.create_task(self._repair.run())
                parts.create_task(self._pack_repair.run())
                parts.create_task(self._shard_repair.run())
                parts.create_task(self._store_repair.run())
                parts.create_task(self._store_repair.sweep())
                parts.create_task(self._archive.run(self._is_first_fit))
                parts.create_task(EndedTables(self.store, self._archive).run(self._is_first_fit))
                names = [member.name for member in self.config.coordinators]
                parts.create_task(keep_expiring(self.mirror, self._dates, self.member.name, names))
                parts.create_task(self.ownership.run())
                parts.create_task(self._admission.run())
                parts.create_task(self.jobs.governor.run(self._is_first_fit, self.workers.spent))
                self._door.is_open = True
                log.info("%s is ready", self.member.name)

    async def _adopt_ledger(self) -> None:
        while True:
            try:
                has_blobs = bool(await self.blobs.ids())
                await self.store.settle(
                    partial(christen, id=secrets.token_hex(8), has_blobs=has_blobs)
                )
                await upgrade_records(self.store)
                break
            except Unavailable as error:
                log.warning("cannot start yet: %s", error)
                await asyncio.sleep(1)
        if why := why_closed(self.mirror.records):
            log.error("clients are refused: %s", why)

    async def _pinned_synopses(self) -> set[str]:
        await self.mirror.sync()
        jobs = [job for job, _ in self.store.running.values()]
        jobs += (owned.job for owned in self.ownership.owned_jobs.values())
        return {pin.synopsis for job in jobs for pin in job.pins if pin.synopsis}

    def _note_demands(self, changes: Mapping[str, Record | None]) -> None:
        for key, record in changes.items():
            if record and key.startswith(PURGES):
                self.catalog.traffic.heed(decode(record.value, Purge))
            elif key == PURGE_CLEARED:
                self.catalog.traffic.cleared = record.revision if record else 0
            elif key.startswith(rules.SNAPSHOT):
                id = key.removeprefix(rules.SNAPSHOT).rpartition("/")[0]
                if record is None or id not in self.store.jobs:
                    self.catalog.traffic.forget(id)
                else:
                    stored, job = decode(record.value, rules.Stored), self.store.jobs[id].job
                    for stage, demand in enumerate([stored.demand, *stored.demands]):
                        if demand:
                            self.catalog.traffic.note(id, job.submitted, demand, stage)

    def _preload_tables(self, changes: Mapping[str, object]) -> None:
        view, keys = self.mirror.records, [key for key in changes if key.startswith(TABLES)]
        for key in keys:
            self._sizes.pop(key, None)
            self._preloads.pop(key, None)
        for key in sorted(filter(view.__contains__, keys), key=lambda key: view[key].revision):
            self._sizes[key] = (entry := decoded(view, key, Entry)).size
            if entry.table:
                self._preloads[key] = control.Preload(entry.table, entry.synopsis)
        if keys:
            self.planners.preload(list(self._preloads.values()))

    def _handlers(self) -> Handlers:
        return {
            **self.blobs.handlers,
            **self.ownership.keeping.handlers,
            **self._service(),
            **(self._etcd.handlers if self._etcd else {}),
            **self._backups.handlers,
            **RestoredFiles(self.store, self.catalog, self._unloads).handlers,
            Hello: self._greet,
            HandOver: lambda _, call: self._hand_over(call.name),
            HandOverFiles: lambda _, call: self._repair.hand_over(call),
            DrainEnded: lambda _, news: drains.note_end(self.mirror, self.workers, news),
            FoundDamaged: lambda _, news: self._repair.originals.hear(news),
            IsHolder: lambda _, call: self._repair.is_holder(call.name),
            Stirred: lambda _, news: self.catalog.following.hear(news),
            control.Attach: lambda link, attach: self.planners.attach(link, attach.number),
            control.Publish: lambda _, order: self.ownership.publish(order),
            control.Conclude: lambda _, order: self.ownership.conclude(order),
            control.Bill: lambda _, bill: self.ownership.bill(bill),
            control.Describe: lambda _, question: self._stories.ask_planners(question),
            control.GetBlob: bulk(lambda _, wanted: self.blobs.get(wanted.id)),
            GetLookup: bulk(lambda _, wanted: self._spreading.locate(wanted)),
            control.PutPage: lambda _, page: self.jobs.put_page(page),
        }

    def _service(self) -> Handlers:
        """What gateways ask."""
        access, quorum = self.catalog.access, Quorum(self.ledger, self.mirror)
        parts = self.store, self.jobs, self.workers, self.planners, self.detector
        pool = PoolAnswers(self.config, self.member.name, self._trouble, quorum, access, *parts)
        tables = TableAnswers(self.catalog, self.mirror)
        censuses = Censuses(self.blobs)
        metrics = Metrics(pool, self.catalog, censuses, self._cleaner.purges)
        system = SystemTables(pool, self.catalog, censuses, self._cleaner.purges)
        oversight = OversightAnswers(self.store, self._tokens, self._recorder, self._archive)
        self.jobs.resolver.providers |= system.providers | {SYSTEM_TABLE: oversight.system_table}
        handlers = self._door.handlers(
            {
                **system.answers,
                **JobAnswers(self.jobs, access, self.catalog.columns).answers,
                **tables.answers,
                **PurgeAnswers(self._cleaner, self._leftovers, pool, tables.attempt).answers,
                **RecountAnswers(
                    access, self.store, self.blobs, self.planners, self.workers
                ).answers,
                **pool.answers,
                **oversight.answers,
                **metrics.answers,
            }
        )
        return metrics.counting_refusals(handlers)

    async def _greet(self, link: Link, hello: Hello) -> control.Planners:
        if hello.tenancy:
            await self._names.admit(hello.name, hello.tenancy)
        if link.closed.done():
            raise Unavailable(f"{hello.name} has hung up")
        self.workers.join(link, hello)
        return self._cells.welcome()


def serve_coordinator(config: Config, name: str, folder: Path) -> None:
    """Runs until SIGTERM or SIGINT."""
    names = [member.name for member in config.coordinators]
    if name not in names:
        raise Error(f"the configuration has no coordinator {name}, only {', '.join(names)}")
    for member in config.coordinators:
        require_tls(config.certificates, member.host)

    async def main() -> None:
        watch_loop()
        node = with_room(partial(Coordinator, config, name, folder, forked))
        running = asyncio.create_task(node.run())
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, running.cancel)
        try:
            with suppress(asyncio.CancelledError):
                await running
        except ExceptionGroup as failures:
            if type(refusal := failures.exceptions[0]) is Error:
                raise refusal from None
            raise

    with claim(folder, name, len(names)):
        member = config.coordinators[names.index(name)]
        numbers = range(config.planners if config.tuning.planner.is_forked else 0)
        forked = [Forked(config, member, number, folder / SPILL) for number in numbers]
        take_precedence()  # etcd shares it. Planners and gateways, whose work has no bound, do not
        sys.setswitchinterval(SWITCH_SECONDS)
        spare_survivors()
        uvloop.run(main())
