# Groups, a queue for turns, and usage

## The problem

A trial found that nobody could limit, rank or bill anyone. A mistaken self-join stayed urgent until it was cancelled, and other
users' scans took up to eleven times as long beside it. One user's flood made others' median twelve times slower, over half of that in
the submit. Cost lasted only as long as its job. All of this had to cost a cheap job no commit.

The figures here are single runs on three cores of a busy machine.

## Usage

| Option | Why not |
| --- | --- |
| Add to a total as each job ends | Every job of an hour would compare and swap one key. |
| Flush totals from memory now and then | A failover loses them, or counts them twice. |
| **Move a job's cost as its record goes** | It was chosen. |

The cost is in the job's progress, then in its tombstone, then in its hour's record. Each move rides on a commit that retention made
anyway. Every coordinator keeps each group's total for the day from its mirror. With a coordinator killed, a group was stopped 0.3 to
0.5 s of the pool past its budget, in six runs.

Builds are priced by how long workers held their calls, which includes waiting. Workers know the true time, but not the table.

## Limits

A group's largest deadline could have been written into each request. But a deadline makes a job use cheap machines, and rules out
reuse. So one coordinator stops jobs from the ledger, which also covers every route and follows an operator's change.

**Wrong guess.** A job that was stopped so was at first a leader for reuse, as any stopped job is. The next user's job was then stopped
by another group's limit. Its cause now marks it.

## The queue

A job past its limit is recorded with `awaits="turn"`, and is adopted when it is due. Nothing else is stored, so the queue outlasts a
failover. A strict count across coordinators would need a shared key in every commit of the group. Instead, a race is undone afterwards.

The price is that a queued job's wrong column is reported late. To compile first would keep the cost that the flood showed.

With 6 workers and a flood of four times the capacity, the others' p95 was 0.68 s, against 0.39 s in calm, and none was refused.

## Weights

`benchmarks/load/shares.py` has two saturating groups with weights of 3 and 1. The heavier has two users, and the other six.

| Rule | The heavier group's share |
| --- | --- |
| Fair queueing in which an idle group is owed nothing, and any may lead by 1 s | 45% |
| And a group that is ahead may not join a shared scan | 44% |
| An idle group is owed up to 1 s, and a lead is 0.1 s | 69% |
| The same, with 12 scans under way in place of 4 | 69% |
| It is owed up to 2.5 s, even if it had lent nothing | 75% |
| Up to 2.5 s of what it lent | 73% |

The first rule was exact on a simulated worker with endless jobs, and I blamed shared scans for the miss. The cause was that a job waits
for its slowest worker, so a saturating group is often idle on the fastest one. Each time it lost what it was owed. Alone, the lighter
group had 100% of what both had.

To divide a user's usage by the group's weight was not tried. It gives a group more for having more users.

## Urgency

To demote a job once it is known never to be early would put every distinct count behind all exact work, and those count in the p95. So
a job loses its lead only after 5 s of a worker, and only to jobs that need less than that. Without the second condition, an endless
exact scan took 88% of the worker from it.

## Overload: a miss

With 600 light users who send twice the capacity in scans, 7 of 93 ordinary jobs were refused, and none that rollups answer. On another
rig it had been a third. The mark is 5%, with a p95 of 2.1 s. Ordinary jobs' median was 0.43 s, but a tenth of them, which read about
as much as the load's scans, took 2.5 to 11 s. Admission cannot tell those from the load before it has read a sample. To meet the mark,
the queue would have to be a tenth of `limits.queue_seconds`, or the load be shed after its first estimate. Neither was tried.

One scan that once took over 143 s beside a runaway did not do so again, and its cause was not found.
