# System tables and metrics are worked out when they are asked for

## The problem

An operator could not see what a user or a group had cost, which tables were stale, or whether a synopsis
earned its bytes. All that was added for operators could cost a small job 2 ms.

## Where a job's cost and hits come from

| Option | Outcome |
| --- | --- |
| Read each job's last manifest | Costs a job nothing. But a query would decode up to 10,000 manifests, some of them blobs, and the last one no longer shows that samples served the job. |
| Count in each coordinator's memory | Lost at a restart, and each coordinator has only its share. |
| **Two more fields in the job's progress** | They ride in the commit that publishes a snapshot, and every coordinator already holds them decoded. |

With 10,000 jobs, a query of `system.jobs` took 0.28 and 0.33 s, `system.synopses` 0.03 s, and a scrape 0.02 and
0.05 s. A manifest does not say which excerpts or merged rollups were read, so those share their siblings' rate.

`/metrics` has no token, so its gauges are sums over all tables, and an alert sends its reader to `foresum system`.
Labels by table would have shown private tables' names to anyone who can reach the port.

## What it costs a job

Two clusters of three coordinators and two workers ran side by side on a busy machine: one with purges, metrics
and system tables, and one without. One client gave each the same small job in turn, 400 times, and compared the
answers. Each row is a new pair of clusters. Times are milliseconds to ready.

| Median without | Median with | Median of the differences | p95 without | p95 with |
| --- | --- | --- | --- | --- |
| 32.4 | 32.2 | -0.33 | 45.7 | 46.2 |
| 34.7 | 35.4 | +0.35 | 42.1 | 41.5 |
| 35.4 | 35.7 | +0.36 | 44.0 | 43.3 |
| 45.9 | 46.6 | +0.17 | 86.2 | 88.3 |

Both had grants and the audit log, so this leaves out what those cost.
