"""The scans of a stage that lists rows. It has no estimate: its one snapshot is the exact one.

Under a LIMIT, chunks are wanted a wave at a time, the likeliest first. After each report an
executor finds the chunks that are outranked, and those are never read. Waves grow with what has
been counted, so a job that needs the whole table is soon sweeping it, and one that needs little has
read at most a few times as much. With no LIMIT, all chunks are wanted at once.

The job fails as soon as its rows are more than an answer may have.
"""

from itertools import islice
from math import inf

from pyroaring import BitMap

from foresum.model.codec import ChunkSet
from foresum.model.errors import QueryError
from foresum.model.snapshot import Run
from foresum.planner.accumulator import Accumulator
from foresum.planner.context import Context
from foresum.planner.scans.lineup import GROWTH, Lineup, judge
from foresum.planner.scans.sweep import Sweep
from foresum.planner.scans.tasks import Scans


class Waves:
    def __init__(
        self,
        context: Context,
        accumulator: Accumulator,
        scans: Scans,
        sweep: Sweep,
        lineup: Lineup,
        floor: ChunkSet,
        sharded: ChunkSet,
    ) -> None:
        """`scans` wants nothing yet. An earlier owner listed `floor` as scanned, so it stays so.

        The chunks that are `sharded` are all counted, and are in no wave.
        """
        self._context, self._accumulator, self._scans = context, accumulator, scans
        self._lineup, self._sweep = lineup, sweep
        self._floor, self._sharded = floor | sharded, sharded
        """The first are never outranked, even if the shards are lost and their files scanned."""
        self._wanted, self._unwanted = BitMap(floor - sharded), BitMap(lineup.chunks) - self._floor
        self._first_wave = len(self._wanted | BitMap(lineup.chunks[: lineup.first_wave]))
        scans.add(floor - sharded)
        listing = context.plan.listing
        self._most = inf if listing is None or listing.most is None else listing.most
        self._outranked = ChunkSet()
        self._judged = 0
        """How many chunks were counted when that was found."""
        self._is_judging = False

    def review(self) -> ChunkSet:
        """The chunks that the stage wants now. It is done when it has counted them all."""
        runs, scans = self._accumulator, self._scans
        self._require_room()
        self._unwanted -= self._outranked
        left = self._wanted - runs.counted
        is_done = not self._unwanted and left <= self._outranked
        if dropped := left if is_done else scans.waiting & self._outranked:
            scans.withdraw(dropped)
            self._wanted -= dropped
        if not (is_done or self._is_judging):
            self._widen()
            if self._most < inf and len(runs.counted) != self._judged:
                self._judge()
        return self._sharded | self._wanted | self._unwanted

    def _widen(self) -> None:
        """Once most of the wanted chunks have proved too few. It waits for no straggler."""
        is_due = 2 * self._judged > len(self._wanted)
        room = (GROWTH * self._judged if is_due else self._first_wave) - len(self._wanted)
        if room > 0 and self._unwanted:
            wave = BitMap(islice(filter(self._unwanted.__contains__, self._lineup.chunks), room))
            self._wanted |= wave
            self._unwanted -= wave
            self._scans.add(wave)
            self._context.dispatcher.need = self._sweep.need(self._context.shared.clock())

    def _judge(self) -> None:
        def take(verdict: tuple[Run, ChunkSet]) -> None:
            if parts:
                runs.replace(parts, verdict[0])
            if fresh := (verdict[1] - self._outranked - runs.counted - self._floor) & (
                self._wanted | unwanted
            ):
                context.life.note(f"the rows so far outrank {len(fresh)} more chunks")
            self._outranked |= verdict[1] - self._floor
            self._judged, self._is_judging = counted, False

        context, runs, unwanted = self._context, self._accumulator, self._unwanted
        parts, counted, self._is_judging = list(runs.parts), len(runs.counted), True
        args = context.source, context.plan, parts, list(runs.held.values())
        context.compute.call("ranking rows", judge, args, take, context.source.reused)

    def _require_room(self) -> None:
        """Runs may hold more rows than a LIMIT leaves, and only its share of them counts."""
        runs, limits = self._accumulator, self._context.shared.limits
        makes, most_mb = self._context.source.job.makes, limits.result_mb
        if makes and makes.can_be_files:  # its owner starts it again, so the sooner the better
            most_mb = min(most_mb, 2 * limits.lookup_mb)
        rows = runs.rows + sum(run.rows for run in runs.held.values())
        size = runs.size * min(1.0, self._most / max(rows, 1))
        if max(size, self._lineup.least_bytes) > most_mb << 20:
            raise QueryError(
                f"the rows that this query lists take more than the {most_mb} MB that "
                "limits.result_mb allows. Narrow its WHERE, select fewer columns, or LIMIT it"
            )
