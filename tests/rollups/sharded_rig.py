"""A small table with sharded rollups of one's own choosing, which are read as a worker would."""

from msgspec.structs import replace

from foresum import fold, scan
from foresum.model.job import Request
from foresum.model.messages.tasks import JobSpec
from foresum.model.snapshot import Run
from foresum.model.synopses.rollup import Bins, Demand
from foresum.model.synopses.shards import ShardedRollup
from foresum.model.tuning import RollupTuning
from foresum.model.units import shards_in
from foresum.scan.columns import is_inexact
from foresum.synopses.access import access_paths, pruned_by_summaries
from foresum.synopses.carrying import carry_over
from foresum.synopses.samples.loan import PackLoan
from foresum.synopses.shards import access
from foresum.synopses.shards.building.local import LocalShards
from foresum.synopses.shards.building.spans import new_name
from foresum.synopses.shards.rollups import upkeep
from foresum.synopses.shards.rollups.layout import columns_for
from foresum.worker.kinds import Context, Order, perform
from foresum.worker.work import Inputs
from tests.rollups.rig import ROWS, Rig, _rows

TUNING = RollupTuning(
    total_budget=1000,
    sharded_budget=900,
    budget=0,
    least_shards=8,
    least_sharded_rows=0,
    sharded_payback=0,
)
BINS = Bins("score", 0.25, -4.0, 16.0)


class ShardedRig(Rig):
    def __init__(self, folder, monkeypatch, dealt_rows=ROWS * 2, **options):
        super().__init__(folder, monkeypatch, **options)
        monkeypatch.setattr(access, "LEAST_SAVING", 0)
        monkeypatch.setattr(upkeep, "MOST_RATIO", 1)
        monkeypatch.setattr(upkeep, "DEALT_ROWS", dealt_rows)
        monkeypatch.setattr(upkeep, "PART_ROWS", dealt_rows / 3)

    def sharded(self, keys, bucketed="ts", width=86_400, limbs=range(-6, 5)):
        rollup = self.rollup(keys, bucketed, width)
        ranged = tuple(column for column in rollup.ranged if column.name == bucketed)
        rollup = replace(rollup, ranged=ranged, bins=(BINS,) * ("score" in keys))
        places = {j: limbs for j, measure in enumerate(rollup.measures) if is_inexact(measure)}
        return ShardedRollup(new_name(), rollup, columns_for(rollup, places, [0, 10]))

    def store_sharded(self, *rollups):
        self._monkeypatch.setattr(LocalShards, "choose_rollups", lambda *_: list(rollups))
        return self.keep(review=True, demands=[Demand("t", (), (), 1.0, (("", 1, 0.0),))])

    def follow(self):
        before = self.table
        self.synopsis = self.synopsis and carry_over(self.synopsis, before, self.survey())

    def keep(self, tuning=TUNING, **wanted):
        self.follow()
        return self.update(tuning=tuning, **wanted).shards.rollups

    def check_totals(self, sql, zone="UTC"):
        """Gives the chunks that totals served."""
        path = self.check_shards(sql, zone)
        return set(path.read.totals.chunks & path.chunks if path and path.read.totals else ())

    def check_shards(self, sql, zone="UTC"):
        """Gives the path through the shards, once its answer has matched a scan's bit for bit."""
        engine, table, (plan, lookups, _) = self.engine, self.table, self.paths(sql, zone)
        pruned = pruned_by_summaries(engine, plan, table, self.synopsis)
        wanted = table.everything - pruned
        path = access_paths(engine, plan, table, self.synopsis, wanted, pruned).shards

        def scanned(ids):
            chunks = [table.by_id[chunk] for chunk in ids]
            raw = scan.scan(engine, plan, table.layout, chunks, lookups, self.source)
            return fold.run_of(engine, plan, ids, raw)

        if not path:
            return None
        runs = [scanned(rest)] if (rest := wanted - path.chunks) else []
        runs += filter(None, [path.blank])
        idle = shards_in(path.blank.chunks) if path.blank else ()
        read = [shard for shard in range(self.synopsis.shards.sharding.count) if shard not in idle]
        for shards in filter(None, [read[:1], read[1:]]):
            task = replace(path.read, shards=list(shards), sole_key="", inline_rows=2**40)
            order = Order(
                "job", JobSpec("", 0.0, plan, table.layout, {}, 4), task, Inputs(lookups, [])
            )
            context = Context("", self.packs.parent, 2048, self.source, PackLoan())
            (run,) = perform(engine, context, [order])[0][0].runs
            assert len(run.chunks) == len(shards)
            runs.append(run)
        answers = [
            fold.finish(engine, plan, Run(wanted, run.state), Request(sql), lookups).cells
            for run in (fold.merge(engine, plan, runs), scanned(table.everything))
        ]
        assert answers[0].schema == answers[1].schema
        assert _rows(engine, answers[0]) == _rows(engine, answers[1]), sql
        return path
