"""The values that steer scheduling, in one place.

No answer depends on them, only its time and cost. Nodes get them as `Config.tuning`, and the pure
cores as an argument, so a test or an experiment sets one without patching a module. Times are in
seconds. A value that follows from others is a property, which says how.
"""

from math import sqrt

from msgspec import Struct


class Section(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Defaults are left out when it is saved, so that a later release may change them."""


class PlannerTuning(Section, frozen=True):
    is_forked: bool = False
    """Whether a coordinator's first planners are copies of it, which start a second or two sooner.
    They then look like it in `ps`, so it is for clusters that live for one command: see
    journal/design/jobs/command-cache.md."""

    # Silent workers
    silence: float = 0.7
    """Without a report from a worker that has work, before that work is done elsewhere. It must
    be over twice the time between a busy worker's reports."""
    idle_silence: float = 2.0
    """The same, for one that has no work."""
    give_up: float = 10.0
    """Past a worker's due report, before its link is closed."""
    quick_pool: int = 250
    most_stretch: float = 4.0
    """In a pool of over `quick_pool` workers, reports and silences stretch in proportion."""
    correlated_least: int = 8
    correlated_share: float = 0.25
    """When more workers than both of these fall quiet together, the network is the likely cause."""

    # Stragglers and failures
    straggler_factor: float = 2.0
    straggler_slack: float = 0.2
    """A task is late after so many times its predicted time, and this much more."""
    duplicate_share: float = 0.2
    duplicate_memory: float = 10.0
    """Duplicates may add this share to the chunks and packs handed out in about so long, and one
    more a second for each worker."""
    tries: int = 3
    """Of a chunk on shared storage, a call that ends its executor, or the commit of a snapshot."""
    failure_rest: float = 1.0
    """A worker gets no scans of a job for so long after failing one for a reason of its own."""

    # Jobs on tables with rollups
    quick_scan: float = 0.08
    """If the pool can scan what rollups leave in this time, no sample is read: an estimate would
    come no sooner than the exact answer."""
    direct_wait: float = 0.5
    """Such a job, or one whose rollups are late, is estimated after all at this age."""
    deferral: float = 8.0
    """A job that passed over deeper samples for a cheap exact read makes them after all, if that
    read has taken so long, and so many times its prediction besides."""
    scouting_bar: float = 1.0
    """Multiplies the groups and rows that a top N must have to be scouted. At 0, a small one is."""

    # Priority scans
    priority_share: float = 0.3
    """A job that needs more of its chunks than this to be ready is swept, which shares scans."""
    horizon: float = 0.3
    """Ranked chunks are queued only so far ahead, so that re-ranking has something to change."""
    crowd_users: int = 8
    """With so many users waiting on the median worker, every job is swept."""

    # Members of a cell that fall behind a crowd
    moved_share: float = 0.13
    move_patience: float = 1.0
    """A read of shards is moved if it is among this last share of its peers, and is still queued so
    long after the others have ended. Each move costs messages, which slow the relays."""
    behind_seconds: float = 1.5
    """Its worker then counts as so far behind, and for so long."""

    # Crowds in a pool that has cells
    relay_crowd: int = 8
    busy_relay_cpu: float = 0.2
    """With so many jobs on a planner, or fewer on each of many planners, a relay's own tasks are
    taken to get so much of its core."""
    pace_trust: float = 1.0
    """The power of a worker's pace in crowds that counts. At 0 it is ignored."""
    lead: float = 2.5
    """A job's read of all its shards is sent once about so much work is left ahead of it."""
    levelling: float = 2.5
    """Reads are placed so as to level the workers' queues within about so long."""
    crowd_hedged_share: float = 0.1
    """What cells owe of a job's shards is duplicated only once it is down to this share."""

    # Deadlines and costs
    deadline_reserve: float = 0.2
    """The share of a deadline that is kept for the last fold, and for surprises."""
    budget_margin: float = 1.3
    """A choice of classes must fit the limits even if it takes this many times its prediction."""
    out_of_reach: float = 2.0
    """A limit is, if the job is predicted to need this many times what is left."""
    first_stake: float = 0.25
    """Until a job knows its pace it commits this share of its money, a chunk to a cheap worker."""

    # The planner's own time
    step: float = 0.004
    """Of planning, between two looks at the network."""
    burst: int = 32
    """The most long tasks that a task set sends in one step."""
    placed_chunks: int = 256
    """About the most chunks that a sweep places or assigns in one step."""
    planning_share: float = 0.2
    """Of the planner's time, that its jobs together may spend on placing and checking work."""
    checking_part: float = 0.15
    """Of that share, for straggler checks, most of which find nothing."""
    check_gap: float = 0.03
    """The least time between two straggler checks, as a share of the job's age."""
    round_gap: float = 0.05
    """The least time between two estimation rounds, as a share of the job's age."""
    longest_pause: float = 1.0
    """The most that any of those three may put a job's planning off."""
    sweep_rest: float = 3.0
    """Outside a priority scan, a round is followed by a rest of so many times its own length."""
    writes: int = 6000
    saved_writes: float = 2.0
    """A second, to workers, by all of a coordinator's planners; and the seconds of them that may be
    spent at once."""
    demotion: float = 0.25
    """The most that a ready job's planning waits behind that of jobs which are not ready."""
    head_start: float = 0.15
    """The most that a sweep waits for a first or ready answer, which may need the same cores."""
    crowd: int = 24
    """With more jobs on its planner, a job publishes no estimate that a deeper read will soon
    replace. Each snapshot costs the coordinators as much as a submit."""

    # Executors
    executors: int = 2
    """The quick calls that a planner runs at once. As many executors are always kept."""
    most_executors: int = 8
    """All its calls, slow ones too. One user may have half."""
    quick_call: float = 0.1
    """A call that has run for longer no longer keeps others waiting."""
    slow_call: float = 1.0
    """One that has had more CPU may be ended and put off, if no executor is left for others."""
    cancel_grace: float = 0.3
    """A call that is no longer wanted may end by itself in this time, which saves its executor."""

    # Snapshots
    snapshot_gap: float = 0.4
    least_snapshot_gap: float = 0.25
    longest_snapshot_gap: float = 60.0
    """The time between ordinary snapshots is this share of the job's age, within these limits."""
    progress_gap: float = 2.0
    """The least time between two messages that give a job's progress."""
    resume_bytes: int = 1 << 20
    """A snapshot carries a run of up to this size, for the job's next owner."""

    # Small state
    planner_rows: int = 1_000_000
    """The most groups that are finished on the coordinator."""
    sent_rows: int = 2_000_000
    """The most rows that the workers of a small pool together send in a round of reports."""
    kept_rows: int = 50_000
    """Any worker may keep a run of so many rows in memory until it is due to be reported."""

    # Merge trees
    few_senders: int = 8
    """A pool of up to so many is small: a merge on a worker would save the planner little."""
    job_rows: int = 400_000
    """In a larger pool, about the most rows that workers send for one scan or read of a job,
    however many they are. They hold the rest, to be merged."""
    merged_rows: int = 200_000
    """The largest run that is merged for an estimate."""
    merge_bytes: int = 16 << 20
    """About the most that one worker pulls for one merge."""
    round_seconds: float = 60.0
    """Estimation rounds may take in `job_rows` over the course of a scan, and again in so long."""

    def merges(self, workers: int) -> bool:
        return workers > self.few_senders

    def inline_rows(self, workers: int, senders: int, reports: float = 1) -> int:
        """For each result, where some of a pool's workers will each send so many."""
        if not self.merges(workers):
            return self.sent_rows // max(1, senders)
        return int(min(self.sent_rows, self.job_rows) / max(1, senders * reports))

    @property
    def digest_rows(self) -> int:
        """The most that a stage of finishing sends, from all its tasks together."""
        return min(self.planner_rows, self.job_rows)

    @property
    def bug_seconds(self) -> float:
        """For which a job's tasks may meet nothing but bugs: time for a worker's third try."""
        return (self.tries - 1) * self.failure_rest

    @property
    def least_check_gap(self) -> float:
        """A young job is checked after about each step of the planner."""
        return 1.25 * self.step

    @property
    def priority_sent_rows(self) -> int:
        """A priority scan has few workers reporting at once, so each may send a tenth of all."""
        return self.sent_rows // 10

    @property
    def longest_check_gap(self) -> float:
        """Between straggler checks that cost little: about the slack, so as not to double it."""
        return 1.25 * self.straggler_slack

    @property
    def last_estimate(self) -> float:
        """The time that a job at its limit has for one: with the grace, it is over in a second."""
        return 0.8 - self.cancel_grace

    @property
    def short_need(self) -> float:
        """A job that needs under a third of the horizon would be over before it re-ranked."""
        return self.horizon / 3

    @property
    def longest_placement_pause(self) -> float:
        """Half the horizon, so that a priority scan's queues are topped up before they run dry."""
        return self.horizon / 2


class CellTuning(Section, frozen=True):
    """How a large pool is grouped into cells."""

    size: int = 32
    """About the workers in a cell. Work for no more workers than this is not delegated."""
    least_cells: int = 4
    """A pool too small to fill so many cells has none: its planners can hear every worker."""
    member_rows: int = 4_000
    """The most that a member sends its relay's scheduler at once. It holds a larger result."""
    stretch: float = 2.0
    """A relay hears its members so many times less often than a small pool's planner does."""
    beat: float = 0.5
    """Between a busy relay's reports to a planner, and between a member's pings of its relay."""
    patience: float = 0.5
    """A member turns to its standby if a ping takes longer than this."""
    silence: float = 1.5
    """Without a report from a relay that has work, before a planner gives it up. One whose last
    reports were late is given up to three times as long."""
    longest_step: float = 0.1
    """Of a relay's scheduler that has fallen behind."""
    replaced_share: float = 0.25
    replacing_seconds: float = 10.0
    """A planner gives up at most this share of the relays for silence in so long, or two."""
    review_gap: float = 0.1
    """Between a planner's looks at the relays."""
    stuck: float = 8.0
    """A cell's work is late once it has been quiet for so much longer than it should take. Until
    then its members are judged by each other, which fails if most of them are stuck."""

    @property
    def least_pool(self) -> int:
        return self.least_cells * self.size


class WorkerTuning(Section, frozen=True):
    """Times that end in `_cpu` are of a full core, and so last longer on a throttled machine."""

    # The queue
    half_life: float = 60.0
    """Of the time that a user has been given, and of the time that their waiting work will need."""
    resting_half_life: float = 5.0
    """Of the urgent time that a user has been given, while they wait for no more."""
    short_cpu: float = 0.05
    """The top of the smallest size class. A task under it that scans nothing is short."""
    few_things: int = 8
    """A user who waits for n times as many urgent tasks and jobs as this has n times the usage."""
    light: float = 1.0
    """Urgent work whose usage is under this goes ahead of the floor, and counts as backlog."""
    floor: float = 0.15
    """The share of the machine that exact work keeps while urgent work waits."""
    floor_under_hog: float = 0.5
    """The same, while the urgent work is of another user, who has lately been given `hog`."""
    urgent_seconds: float = 5.0
    """A job that has had so much of a machine is no longer urgent beside one that needs less."""
    floor_delay: float = 2.0
    """Urgent work may have the whole machine for so long before the floor is owed."""
    ahead_of_samples: float = 0.2
    """The jobs that a table's first samples would make ready may delay those by this share."""
    crowd_users: int = 4
    crowd_seconds: float = 30.0
    """While so many users' jobs are not ready, the floor is owed this much later."""
    sharing_factor: float = 4.0
    """A job may join a scan if its usage is at most so many times that of the scan's leader."""

    # Slices
    slice_cpu: float = 0.1
    slice_seconds: float = 0.3
    """A scan's slice ends at either: the first is of computing, the second of machine time."""
    first_stretch: float = 0.25
    early_stretch: float = 0.5
    wide_stretch: float = 10.0
    """Multiples of those: while a job's speed is unknown; for ranked chunks, whose results steer
    the next ranking; and for large state, where groups that meet in a slice are sent only once."""
    pass_seconds: float = 3.0
    """About the most that other ready jobs may add to a read of shards, by sharing its bytes."""
    quantum: float = 0.1
    """How often the queue is looked at again while a slice runs."""

    # Executors
    executors: int = 4
    """The most slices that are computing or paused at once. At least three."""
    evict_after: float = 0.5
    """When all executors are taken, and none should be free so soon, a slice is killed for shorter
    work. One that is predicted to compute for longer counts as long."""
    overdue: float = 0.5
    overdue_factor: float = 8.0
    """A shared scan that has run for both so long and so many times its prediction is split.
    Jobs whose measured speeds differ by that factor do not share."""
    cancel_delay: float = 0.5
    """A shared scan may run so long after one of its jobs has ended. Then it starts again."""
    tries: int = 3
    """Of a task or chunk that ends its executor, even when it has one to itself."""
    open_reduces: int = 3
    """For each job. One is fetched, one folded and one stored."""

    @property
    def hog(self) -> float:
        """Under what half of the machine adds up to, so that a hog stays one while it goes on."""
        return self.half_life / 2


class StateTuning(Section, frozen=True):
    """For state that is held on workers."""

    least_partitions: int = 256
    most_partitions: int = 4096
    """That a run is cut into: powers of two. A task takes as many neighbours as suit its size."""
    task_bytes: int = 48 << 20
    """About the most that one task reduces or gathers. It fits in a worker of 512 MB."""
    fetch_rows: int = 30_000
    """A task takes about so many rows from each holder at least, as a fetch has a fixed cost."""
    haste: int = 5
    """A job that is not ready has up to so many times as many tasks, to use more workers' links."""
    few_holders: int = 128
    """A reducer calls on so many in less time than a gather would take."""
    many_holders: int = 256
    dial_bytes: int = 1 << 20
    """Between the two, runs are gathered unless each pair of workers would exchange this much,
    which costs about what their connection does."""
    sent_pairs: int = 20_000
    """The most rows that a worker sends of a distinct count. Those of different workers seldom
    merge, so the coordinator would have them all to count by itself."""
    thinned_rows: int = 500_000
    """A quantile's values or a top N's groups are thinned where they lie, if that may spare a
    reducer so many."""
    reduce_tries: int = 6
    reduce_patience: float = 30.0
    """A job fails when one of its reduces has met a bug so many times, and for so long."""

    def partitions(self, size: float) -> int:
        """For a job that reads `size` bytes, whose state is seldom twice that. Rows are put in
        fewer partitions more quickly."""
        wanted = 2 * int(size / self.task_bytes)
        return min(max(self.least_partitions, 1 << wanted.bit_length()), self.most_partitions)


class ExchangeTuning(Section, frozen=True):
    """For jobs that run as fragments. See docs/internals/exchange.md."""

    task_bytes: int = 48 << 20
    """About the most that one task reads. It fits in a worker of 512 MB."""
    grain_bytes: int = 512 << 10
    """The bytes whose work is worth a task's fixed cost."""
    most_partitions: int = 256
    """That one task writes."""
    most_sources: int = 256
    """That one task reads from. Past this, an exchange has a second level."""
    broadcast_bytes: int = 256 << 20
    one_node_bytes: int = 2 << 30
    """A job is refused if it has no way but to give more than these to every task, or to one."""

    def task_size(self, size: float) -> float:
        """The bytes for each task of a fragment that reads `size` in all. The square root balances
        the tasks' fixed costs against the time of the last one."""
        return min(self.task_bytes, max(self.grain_bytes, sqrt(size * self.grain_bytes)))


class RollupTuning(Section, frozen=True):
    total_budget: float = 1.0
    """The most that all of a table's synopses may take, as a share of its bytes. Two copies of its
    shards have what the others leave."""
    follows_traffic: bool = True
    """If this is off, recent jobs change the rollups and shards only when someone waits for the
    table. An operator can then keep that work to quiet hours."""
    thin_budget: float = 0.3
    """The most that thin shards may take, as a share of that budget."""
    shard_rows: int = 6_000_000
    least_shards: int = 32
    """A table is dealt into the fewest shards, from this many up, that have no more rows each."""
    most_direct: int = 200
    """If more workers than this deal rows to shards, they do so by way of relays."""
    least_sharded_rows: int = 2_000_000
    """A smaller table gets no shards, as it is scanned about as soon as they could be read."""
    sharded_budget: float = 0.15
    """The most that both copies of its sharded rollups may take, as a share of its bytes. They have
    only what the shards leave of the total budget."""
    sharded_payback: float = 50.0
    """One is built only if it should repay its build within so many times the jobs that it was
    chosen from. 0 waives that. See journal/design/synopses/few-segments.md."""
    budget: float = 0.045
    """The most that a table's rollups may take, as a share of its bytes."""
    first_share: float = 0.4
    first_count: int = 6
    """Of the budget, and how many, before any job has shown what is wanted. So a new table is built
    quickly."""
    most_count: int = 16
    most_ratio: float = 1 / 6
    """Of a chunk's rows. A larger rollup would be little quicker than a scan."""
    row_work: float = 2.0
    """Reading a rollup's row, against scanning one of the table's."""
    key_budget: float = 0.0125
    extremes_budget: float = 0.0025
    """As `budget`, for key samples and for extremes."""
    shallowest_key_rows: int = 100_000


class Tuning(Section, frozen=True):
    planner: PlannerTuning = PlannerTuning()
    worker: WorkerTuning = WorkerTuning()
    state: StateTuning = StateTuning()
    rollups: RollupTuning = RollupTuning()
    cells: CellTuning = CellTuning()
    exchange: ExchangeTuning = ExchangeTuning()
