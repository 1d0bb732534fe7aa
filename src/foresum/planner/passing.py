"""Whether a scan is so small that it would pass the jobs for which the pool counts as overloaded.

Workers share their time out by user, so such a scan is held up by about its own size for each user
who is waiting, and its user's share is split among that user's jobs. So a flood of small scans is
still refused, as each makes the next one's share less.

Size is judged by bytes, which do not show a costly query or a slow network. So no scan passes while
a crowd of those that did are overdue.

Workers also serve the smallest job first. So a light user's scan of any size passes if a crowd of
larger jobs is waiting, and hardly any other has waited long. A flood's scans are alike, and do not.
"""

from collections import Counter

from foresum.model.codec import ChunkSet
from foresum.model.config import Config
from foresum.model.table import BYTE_SECONDS
from foresum.planner.compute.computations import Prepared, Quick, bulks, is_quick
from foresum.planner.inputs import Source
from foresum.planner.job import AggregateJob, RunningJob
from foresum.planner.planner import Planner
from foresum.scheduler.machines import usual_users

PASSING_SECONDS = 2.0
LEAST_SECONDS = 0.02
"""Of the pool, that any job is taken to need: its bytes do not show what it costs to start."""
LARGER = 1.25
"""A job of so many times another's size should be served after it."""


def would_pass(
    config: Config,
    planner: Planner,
    source: Source,
    prepared: Prepared,
    chunks: ChunkSet,
    now: float,
) -> bool:
    """`chunks` are those that it would scan. The planner remembers one that passes."""
    if not chunks:
        return True
    machines, planners = planner.pool.usable(now), config.planners * len(config.coordinators)
    waiting = [each for each in planner.jobs.values() if not each.publisher.is_ready]
    unready, crowd = [each.inputs.job for each in waiting], config.tuning.planner.crowd_users
    own, few, bulk = Counter(job.user for job in unready), max(2, crowd / planners), 0.0
    if (path := prepared.paths.shards) and source.synopsis and source.synopsis.shards:
        bulk = path.cpu * source.synopsis.shards.sharding.count / BYTE_SECONDS
        chunks = chunks - path.chunks
    size = bulk + bulks(prepared.plan, source.table, chunks).sum()
    peers = [each for each in waiting if _size(each) <= LARGER * size]
    slow = sum(each.life.age > PASSING_SECONDS for each in peers)
    if not own[source.job.user] and slow < few <= len(waiting) - len(peers):
        return True
    overdue = {j.user for j in unready if now - planner.passed.get(j.id, now) > 2 * PASSING_SECONDS}
    if len(overdue) >= few:
        return False
    seconds = PASSING_SECONDS / (1 + max(usual_users(machines), planners * len(own)))
    seconds /= 1 + planners * own[source.job.user]
    paces = [seconds * machine.speed / BYTE_SECONDS for machine in machines.values()]
    quick = Quick(sum(paces) - bulk, max(paces, default=0.0))
    is_small = is_quick(prepared.plan, source.table, chunks, quick)
    if passes := is_small and seconds >= LEAST_SECONDS:
        planner.passed[source.job.id] = now
    return passes


def _size(job: RunningJob) -> float:
    """As in `bulks`, for all that it began with. It is 0 if that is not known."""
    if not isinstance(job, AggregateJob):
        return 0.0
    stage, shards = job.output, job.output.shards
    files = stage.wanted - stage.rollups.chunks - shards.chunks
    laid = shards.path.cpu * shards.total / BYTE_SECONDS if shards.chunks else 0.0
    return laid + float(bulks(stage.plan, stage.table, files).sum())
