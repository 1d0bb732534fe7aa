# How a client tells a slow coordinator from a stuck one

## The problem

A killed coordinator resets its connections, but a paused or cut-off one just says nothing.
Snapshots must resume within 5 s of the loss of a coordinator, and the job's adoption takes about
two of those, so the client has about two to notice. A fixed timeout cannot do it: on a 446 MB
table a healthy `add_table(...).wait()` took 3.4 s, and on a real one it takes minutes.

## Options

| Option | Verdict |
| --- | --- |
| One request under a fixed timeout | Too short for table work or too long for failover, as above. |
| Ping `/health` on a second connection while a call is out | Needs a thread for each call, as urllib3 cannot resume a read that has timed out. Not built. |
| Interim `100 Continue` replies as heartbeats | Rests on how `http.client` and proxies treat repeated interim replies. Not built. |
| Answer 202 each second, and let the client repeat the call under the same key | Chosen. It is plain HTTP, needs no thread, and one middleware covers every route. |

A coordinator that is cut off from its peers but not from the client could say 202 for ever, so it
must first get an answer from the ledger within 0.5 s. The client allows 1.75 s of silence. After a
full round of failures it allows as long as it has been failing, up to 16 s, so that overload does
not turn into a storm of retries. Work goes on across those retries, since they carry its key.

## Measured

`experiments/clients/failover.py`, three coordinators on loopback, on a 32-core machine that others were
loading. The time of one call whose coordinator has just failed, for each of the three:

| Fault | Seconds |
| --- | --- |
| SIGSTOP | 1.76, 1.76, 1.76 |
| SIGKILL | 0.66, 0.02, 0.53 |

## A submit cannot wait 1.75 s

That wait is paid once a connection, which seemed rare. But with 600 analysts most submits come on a
connection that has not met the fault yet. With one coordinator frozen, a third of the jobs took 1.8 s
to their first snapshot, and broad p95 to ready went from 0.45 to 1.92 s (26 local workers, 100 jobs).

| Option | Verdict |
| --- | --- |
| Ask for health before each submit | A round trip more for every job, faults or not. Not built. |
| Send the submit to a second coordinator after 40 ms | In a burst every submit is that late, so it doubles the work when there is least room. Not built. |
| After 40 ms ask the same coordinator for its health, after 40 more ask another, and leave only if the other wins clearly | Chosen. Of 694 submits on 100 machines, 600 of them at once, at most 7 were repeated. |

It made no difference at first: p95 was 1.83 s. The next call, for the table's chunk list, went to the
next coordinator in turn, and met the frozen one there. It now goes where the snapshot came from.
[many-machines.md](../../measurements/many-machines.md) has the result.

## What it asks of the rest

Every call must be safe to repeat on another coordinator. So the client picks the job's id, adding a
table again as it is refreshes it, and deleting what is already gone succeeds.

## In a crowd

Once coordinators accepted connections quickly (see [crowd.md](../jobs/crowd.md)), 600 clients sent 1,400 to
1,850 submits. I blamed the race, wrongly. Most repeats came from the 1.75 s read timeout, and the rest
from 503s when only a coordinator's own check of its quorum was late. Any recent call to the ledger now
counts as that check. The timeout took three more tries, and independent checks failed the first two.

These are submits sent for 690 jobs, and p95 seconds to ready, in `experiments/jobs/crowd.py` with 200
workers and `shallow`. The first three rows ran in turn, and the last later.

| Design | Submits | p95 | A paused coordinator is left after |
| --- | --- | --- | --- |
| 16 submits in 2 s are a crowd, and silence may last 5.25 s | 718, 756, 690 | 6.6, 6.4, 4.8 | 5.3 s at only 12 submits a second |
| 16 under way at once are a crowd; 3.5 s | 690, 690, 699 | 6.9, 6.4, 5.3 | 3.5 s, even with no crowd, if the one rival was electing or down |
| The same, with the usual 1.75 s | 1,743, 1,082, 796 | 13.6, 6.6, 4.6 | Not timed |
| The second, asking the others in turn (chosen) | 690, 723, 755 | 6.7, 7.7, 7.7 | 0.15 s; up to 1.6 s in an election; 3.5 s in a crowd |

The price is that last case: in a crowd, a submit waits twice as long for a paused coordinator as
other calls do.
