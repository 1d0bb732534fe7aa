"""When a job of a crowd may send the read that calls on every worker.

Such a job ends with its slowest worker. If a crowd's reads were all placed as they came, a worker
that then proved slow would hold up every one of them, while the others ran ahead to dearer jobs. So
a read waits at its planner until its turn is near, and is then placed by the queues as they are.

Planners agree on nothing. Each takes the others to have jobs like its own, and workers still serve
all that they have been sent in one order. So a wrong guess only makes their queues longer or
shorter. A job waits for no other group and no job of its own user, and for one job of each other
user at most. Workers' own rules therefore settle how those share the pool.
"""

from collections.abc import Iterable
from operator import attrgetter

from foresum.scheduler.dispatch import Dispatcher

LEAST_AHEAD = 2
"""So many of a planner's jobs may be ahead of one that is sent, whatever they are said to need."""
AGEING = 0.25
"""For each second that a job has waited, so many more seconds of work may be ahead of it."""
REPORTED = 1.0
"""A read shows in the workers' reports within so many seconds."""


def has_turn(job: Dispatcher, jobs: Iterable[Dispatcher], waited: float, now: float) -> bool:
    """`jobs` are all those of its planner."""
    rivals = (j for j in jobs if j.is_urgent and j.group == job.group and j.user != job.user)
    by_need = sorted((j for j in rivals if 0 < j.need < job.need), key=attrgetter("need"))
    if len(ahead := {each.user: each for each in by_need}.values()) <= LEAST_AHEAD:
        return True
    coming = sum(each.need for each in ahead if each.placed_at > now - REPORTED)
    placed, pool = sum(each.need for each in ahead) - coming, job.pool
    seconds = pool.planners * coming + min(pool.planners * placed, pool.usual_wait(now))
    return seconds < job.tuning.planner.lead + AGEING * waited
