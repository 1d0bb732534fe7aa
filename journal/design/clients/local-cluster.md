# Starting many nodes on one machine

## The problem

Tests and benchmarks want up to 1,000 workers on one machine, each a real process that can be
killed, from any script, with several clusters side by side and nothing left behind.

## Forked or fresh

`experiments/jobs/node_startup.py 50`, on 32 cores that others were loading:

| Way | All joined | Memory each (PSS) | CPU each, to join |
| --- | --- | --- | --- |
| A fresh interpreter for each | 1.8 s | 86 MB | 732 ms |
| Forked from a preloaded parent | 0.3 s | 10 MB | 2 ms |

A thousand fresh ones would need 86 GB. Forked, three coordinators and 1,000 throttled workers were
up in 9.0 s at 8 MB a worker, and gone in 1.0 s.

The parent is an interpreter of our own and not the user's process, which may have threads that a
fork would leave half-way. `multiprocessing`'s fork server imports the user's script again, and so
needs a `__main__` guard.

## Finding and ending a node's processes

A coordinator has etcd and planners as children, and they lose their parent when it is killed. So
each node leads a session, and `pids` lists the session. The first draft kept only the leader's
number, which after a kill could come to name a stranger. It now keeps the start time too.

## Ports

A coordinator needs the same consecutive ports after a restart, because etcd members know each other
by them. Asking the kernel for a free port gives one that an outgoing connection may take while the
node is down. Blocks are taken from below the ephemeral range, and held by binding the UDP port of
the same number: unlike a lock file, that works across users and needs no cleaning up.
