"""Getting tasks done on a pool whose workers are slow, late, wrong or gone.

All of it is state machines: time is passed in, and messages are passed out.

    tasks      the `TaskSet`, which owns attempts, lateness and loss for every kind of work
    blame      which worker is at fault for a failure, and when a job must fail
    dispatch   a job's one way to the workers, which gives each outcome to its task set
    pool       what is known of the workers; and `placement`, which of them gets what
    hosting    how a planner runs a job that is made of task sets
"""

from foresum.scheduler.dispatch import Dispatcher, WorkerOrder, WorkerOutlet
from foresum.scheduler.hosting import Execution, Host
from foresum.scheduler.machines import Machine
from foresum.scheduler.pool import Pool
from foresum.scheduler.tasks import Attempt, Policy, TaskSet

__all__ = [
    "Attempt",
    "Dispatcher",
    "Execution",
    "Host",
    "Machine",
    "Policy",
    "Pool",
    "TaskSet",
    "WorkerOrder",
    "WorkerOutlet",
]
