# A coordinator that is slow, and one that is only busy

**Problem.** A slow leader of etcd slowed every job tenfold, and stayed the leader. Its beats still arrived, so it also kept its
jobs, and clients still sent it a third of the new ones.

## Telling which one is slow

| Signal | Verdict |
| --- | --- |
| How long each coordinator's commits take | A slow leader makes all of them slow. Not tried. |
| A ping to its front process | That is also late on a coordinator that merely has the most clients, and moving its jobs would add load. Not tried. |
| A status call to its etcd, timed by each of the others | Chosen. It passes through neither the log nor the front process. |
| A synced write of one byte, timed by itself | Added, as the call does not touch the disk. Its rule has a test, but no slow disk was tried. |

A coordinator names another whose median over nine probes is four times the rest's. The names travel in the beats, and a majority
decides. Leadership, jobs and clients must all move: a third of the jobs is far more than a 95th percentile allows.

Clients learn it from `/health`, which they already ask for when a submit is late. A slow coordinator does not refuse submits, as a
client may know no other address. So a process's first job may still be slow, and so is every job of a Postgres or plain HTTP client
that stays with that coordinator.

## Three wrong verdicts

The first guess was that a ratio alone cannot flap under a load that slows all alike. It did, in three ways.

1. With all three starved on one core, one was named after four minutes of overload. Overloaded machines differ by more than four
   times by chance. Now a coordinator names nobody unless some other one answers within 25 ms of its own best.
2. With all three stopped for 95 ms in every 100, two that fell into step saw each other as quick, and named the third. Set up on
   purpose, that gave a verdict within 30 s. Now a coordinator whose own thread oversleeps names nobody. The same trial gave no
   verdict in two runs.
3. In the harness's overload, each coordinator was named in turn, and 246 and 189 jobs changed owner in two runs. Their 100 Mbit/s
   links were full, which is the likely cause. Now each beat carries its writer's *vitals*: how late its thread wakes, and how long its
   disk takes. While 16 jobs wait to be ready, only the vitals count, and jobs move only ever on bad vitals. So a coordinator whose
   network alone is slow keeps the jobs that it has, and is not found during a crowd.

## Measured

`python -m faults slow --seconds 20`: three coordinators, three workers, 8 chunks of 20,000 rows, and four jobs a second, each by a new
connection. Other work kept the machine's load at 20 to 80 on 32 cores, so the usual figure moves. Each run checked 909 answers.
The figures are p95 to ready in seconds, as usual and then from 15 s into the fault. A star marks etcd's leader.

| Run | c0 stalled | c1 stalled | c2 stalled | All alike |
| --- | --- | --- | --- | --- |
| With no guard | 0.15, 0.15* | 0.14, 0.13* | 0.14, 0.13 | No verdict |
| With the first | 0.27, 0.22 | 0.24, 0.38* | 0.30, 0.36 | A wrong verdict |
| With the first two | 0.51, 0.52 | 0.50, 0.30* | 0.39, 0.35 | No verdict |

With `--harm starved`, nineteen loops in one session slowed the coordinator only two or three times, as Linux shares a core
between sessions first. With a session each, it was named within a few seconds. Its own beats then did not arrive, and they are its
clock, so it never found itself slow and kept its clients. Its health now goes by the others' last beats.

## Load that looked like a lost quorum

With a whole cluster on part of one core, a turn of a coordinator's loop takes half a second, and a call to etcd takes several turns.
Timeouts by the clock then ended every call and closed its connection, and the handshakes added to the load. `system.fair_timeout`
counts a timeout in up to 20 steps, so a late step counts for no more than one on time. An idle loop times out as before.

| `taskset -c N python -m faults overload`, one run each, on a shared core | By the clock | In steps |
| --- | --- | --- |
| Commits tried again for "cannot reach a majority" | 381 | 0 |
| Times that `/health` said that the quorum was lost | 1 | 0 |
| Adoptions of jobs, up to the end of the run | 240 | 3 |
| Jobs that became exact, of about 510 | 150 | 299 |
| Users whose calls failed | 480 | 411 |

That run still fails. Clients give up after a few silent seconds and make new handshakes, which a coordinator with no gateway
process must do itself, and new jobs were still slow 30 s later.

**Tests.** `tests/durability/test_slow.py`, `tests/client/test_slow.py` and `tests/ledger/test_busy_loop.py`.

## Clients that cannot move

A Postgres or plain HTTP client stays with its coordinator. A redirect would lose the token, and would fail a client that can reach no
other. To refuse new Postgres connections would move only clients that list several hosts. So a slow coordinator's gateways now pass
queries to a quick coordinator's front process, and `/health?quick=true` serves load balancers.

`python -m experiments.clients.slow_clients`, one run each, on a machine with a load of about 40. The figures are p95 seconds to the exact
answer, before the fault and then from 15 s into it. The first is probably inflated by cold caches.

| | HTTP | Postgres | Either, behind a load balancer |
| --- | --- | --- | --- |
| Before | 0.42, 2.54 | 0.39, 2.21 | 0.42 to 0.49, 2.5 to 2.6 |
| With the detour | 0.49, 0.58 | 0.48, 0.55 | 0.50, 0.26 to 0.28 |

Each call still crosses the stalled machine twice, and waits up to 95 ms each time. So without a load balancer, a job that usually
takes under 0.3 s is not back within twice that.

## On a quiet machine

One case on a busy machine had given 2.03 times the usual p95. So `python -m faults slow --seconds 20` ran at aefc2059 with three new seeds at once, on seven cores each. The figures are p95 to ready in seconds:
as usual, in the first 15 s, and after those.

| Seed | c0 stalled | c1 stalled, the leader | c2 stalled |
| --- | --- | --- | --- |
| 71 | 0.165, 0.27, 0.159 | 0.157, 0.87, 0.147 | 0.169, 0.16, 0.135 |
| 72 | 0.164, 1.22, 0.171 | 0.158, 0.62, 0.146 | 0.188, 1.30, 0.132 |
| 73 | 0.168, 0.19, 0.160 | 0.159, 1.12, 0.144 | 0.197, 0.23, 0.123 |

The worst of the nine is 1.04 times, so nothing was changed. A limit of 320 s ended all three runs before the harness gave its verdict, so they show times and not that the answers were right.
