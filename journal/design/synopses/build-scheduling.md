# Builds on a large or busy pool

## The problem

On 996 workers the first build never ended. One worker grew to 3 GB writing replies: up to 127 holders
asked it for each shallow pack at once, gave up after 5 s, and asked again. On two busy workers a build
was abandoned too, as its calls timed out after 120 s in a queue. In both cases the table said nothing.

## Placing the work

`experiments/synopses/sample_dealing.py` deals 20,000 chunks to 1,000 sleeping workers in the four classes. The
ideal is 12.5 s. One run each, side by side on a busy host; seconds, with the dealer's CPU seconds.

| Design | Shared storage | Two copies, placed evenly | Placed by speed |
| --- | --- | --- | --- |
| Fixed shares | 33.3 | 56.7 | 26.7 |
| A dealer of the build's own, as before | 13.4 (0.6) | 16.9 (1.5) | 18.3 (2.4) |
| The planner's `Scans` (chosen) | 13.1 (1.3) | 17.4 (1.6) | 18.8 (1.8) |

They are as good as each other, so the second scheduler went. `Scans` also brings what the dealer
lacked: it passes over a worker that has stopped answering, and its duplicates have a budget.

Builds do not go through the groups' schedulers. A worker is sent one call every few seconds, so
there are no messages to save, and a chunk's two copies nearly always lie in different groups, which
would end stealing between them. The front process therefore still takes in each chunk's summary. It
has to store those anyway. Rows and packs pass only between workers.

## Deadlines and shares

A deadline on the caller's side cannot tell a queue from a hang. The worker can, so it ends a call
that has *had the machine* for too long, and the caller waits for as long as the worker lives.

That alone ends nothing. As one user among sixty, a build gets a sixtieth of each worker, and only 15%
of that while urgent work waits, and the jobs that crowd it out are scanning for want of it. So it
keeps 30%. Sixty users on two workers of the cheapest class: a build of 3 million rows, beside another
table's review, ended in under a minute. The share was first unconditional, which would have slowed a
new table's first job by up to a fifth. It now applies only while several users wait.

## Spreading packs

| Option | Copies that one worker serves, of a pack with 128 holders | |
| --- | --- | --- |
| All ask the first holder, with flow control | 127 | Memory is safe, but 127 copies of 3 MB take 3 s of its network for each pack. |
| The coordinator sends waves | 3 | It must track each copy, and a restart needs it all again. |
| Each asks its parent, which asks its own (chosen) | 3, or 5 with a parent dead | No order to keep. It works the same when a job's read comes first. |

A parent is first asked to fetch, and only then for the bytes. Waiting inside a bulk reply's turn could
deadlock two trees.

More holders for a hot pack could be recorded in the synopsis. But a burst of jobs has pinned the old
one before a commit lands. So planners recruit readers by a shared hash, and nothing is recorded.

## Inventories

Each of three coordinators asked each worker for its whole stock every 5 s, and each build twice more.
Now a worker answers an open call when its stock changes. A wrong guess: that needs no limit. A build
changes every worker's stock several times a second, so the coordinator paces itself, at 200 a second.

A pack used to be safe from sweeps for 120 s after it was written, which kept a dropped table's rows on
disk. Now the build commits before it lets go, and a removal names the version of the stock that it
was worked out from.

## What large runs then showed

| On | Seen | Change |
| --- | --- | --- |
| 100 machines | Workers received 58 GB for a few GB of rollups | Staged rows were sent as plain Arrow. They now travel compressed, and are opened only in the executor. |
| 100 machines | Workers were 16 to 25% busy | Merging rollups is a chain of short steps, and now runs beside the layout. |
| 100 machines | A review took minutes, and ran through every timed stage | A rest of nine times its length follows it. |
| 100 machines | Tiny tasks waited 10 s and more | I suspected the build's share, and it was not the cause. With three chores begun a task did wait up to 0.8 s, so a worker now begins one at a time. |
| 1,000 workers | The first build ended, in 280 s under traffic. Two rebuilds failed | A chore that was put off for memory counted as failed. It now runs again. |
| 1,000 workers | The front process stalled while 20,000 files were added | Python's lock changes hands every 0.2 ms there, in place of 5. Beside a busy thread, 100 writes then took 8 ms in place of 157. |

The gain of each of these on a large pool has not been measured alone.
